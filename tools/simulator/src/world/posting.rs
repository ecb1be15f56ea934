//! Clients that post requests: without a key, or with one and then with retries, hedges, late
//! copies and rivals that use the same key for another body.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use ledgerline_api::erased::StreamId;
use ledgerline_engine::Input;
use ledgerline_protocol::{
    Epoch, Layout, LineResults, Partition, Post, PostOutcome, PostReply, Request, RequestKey, Seal,
    Ticket,
};

use super::World;
use super::clients::Purpose;
use super::machine::MachineId;
use super::process::ProcessId;
use crate::dice::millis;
use crate::scenario::Course;
use crate::verdict::{Verdict, broken, check};

const RETRY_AFTER: Duration = millis(700);
/// A client gives up after being turned away this often.
const MOST_REFUSALS: u32 = 3;
/// No scenario has more epochs in flight.
const MOST_IN_FLIGHT: u64 = 16;

#[derive(Default)]
pub struct Posting {
    requests: Vec<Posted>,
    /// The copies that wait for their answers, by ticket number.
    copies: BTreeMap<u64, Copy>,
    tickets: u64,
    /// The keys for which a gateway has asked for a seal.
    sealed: BTreeSet<RequestKey>,
    /// When each epoch was first done anywhere.
    pub done_at: BTreeMap<Epoch, Duration>,
}

struct Posted {
    post: Post,
    /// Its events in the history.
    ids: Range<usize>,
    /// When its key was first sent, with this body or another.
    sent_at: Duration,
    /// Whether its client still wants an answer.
    is_open: bool,
    /// The most lines that any of its copies has had answered.
    answered_lines: u16,
    /// Its copies that have not been told that they had no effect.
    unrefused: u32,
    refusals: u32,
    /// The first event of another request with the same key.
    rival: Option<usize>,
    /// Whether its time is from a wrong clock. Only then may it be refused within its window.
    is_misdated: bool,
    /// The newest epoch that was done when its client was told that it had expired.
    expired_in: Option<Epoch>,
}

struct Copy {
    request: usize,
    post: Post,
    process: ProcessId,
    machine: MachineId,
    answered_lines: u16,
}

impl World<'_> {
    pub(super) fn post_request(&mut self, lines: u64) {
        let is_failover = matches!(self.scenario.course, Course::Failover | Course::HubOutage(1));
        let is_rollout = matches!(self.scenario.course, Course::Rollout(_));
        let is_keyed = is_failover || is_rollout || !self.dice.one_in(3);
        // A clock that leaps shortens the window, and then only a client's time protects it.
        let is_timed = is_keyed && (self.scenario.lifetime.is_some() || self.dice.one_in(2));
        let is_misdated = self.scenario.wrong_clock.is_some()
            && (0..self.machines.len()).any(|machine| self.has_wrong_clock(machine))
            && self.dice.one_in(2);
        let request = Request {
            ticket: Ticket { node: self.machines[0].node, number: 0 },
            key: RequestKey([self.dice.any(), self.dice.any()]),
            is_keyed,
            fingerprint: 0,
            stream: StreamId(self.dice.index(self.layout.first_lanes.len()) as u16),
            lines: lines as u16,
            sent_ms: is_timed.then_some(self.wall_clock_ms(is_misdated)),
            after: Epoch(0),
        };
        let index = self.add_request(request, self.now, is_misdated && is_timed);
        let live = self.live_processes();
        if is_failover || is_rollout && !live.is_empty() {
            let first = self.dice.index(live.len());
            (first..first + 2).for_each(|at| self.send_copy(index, live[at % live.len()]));
        }
        if is_failover {
            return;
        }
        // In a rollout, both of those nodes may be replaced before they answer.
        self.retry(index);
        if !is_keyed || is_rollout {
            return;
        }
        if self.scenario.has_seals && self.dice.one_in(2) {
            let span = self.dice.any_scale_up_to(millis(2_000));
            self.plan(span, move |world| world.seal(index));
        }
        let repeated = if self.dice.one_in(8) { self.add_rival(index) } else { index };
        for _ in 0..self.dice.pick(&[0, 1, 1, 3]) {
            let latest = millis(if self.now < self.storm_ends_at { 8_000 } else { 1_000 });
            let delay = self.dice.any_scale_up_to(latest);
            self.clients.planned += 1;
            self.after(delay, move |world| {
                world.clients.planned -= 1;
                world.send_anywhere(repeated);
                Ok(())
            });
        }
    }

    /// Has any gateway ask once for a request's seal.
    fn seal(&mut self, index: usize) {
        let Some(id) = self.any_process() else { return };
        let Request { key, sent_ms, .. } = self.posting.requests[index].post.request;
        let node = self.process(id).node;
        let ticket = self.ticket(node, Purpose::Seal(index));
        self.posting.sealed.insert(key);
        self.give_later(id, Duration::ZERO, Input::Seal(Seal { ticket, key, sent_ms }));
    }

    /// A read that is sent from now on may be ordered in the very next epoch.
    pub(super) fn take_seal(&mut self, index: usize) {
        let done = self.posting.done_at.keys().next_back().copied().unwrap_or_default();
        self.posting.requests[index].expired_in.get_or_insert(done);
        self.coverage.note("requests sealed");
    }

    fn add_request(&mut self, request: Request, sent_at: Duration, is_misdated: bool) -> usize {
        let (first, index) = (self.history.next_id(), self.posting.requests.len());
        let partition_in =
            |layout: &Layout| Partition::posted(request.stream, layout.lane_of_key(request.key));
        for partition in self.configurations.iter().map(|it| partition_in(&it.layout)) {
            if !self.results.partitions.contains_key(&partition) {
                self.results.create(partition, &mut self.dice);
            }
        }
        let partition = partition_in(&self.layout);
        let mut events = Vec::new();
        for line in 0..usize::from(request.lines) {
            let content =
                self.scenario.workload.content(&mut self.dice, (first + line) as u64, true);
            events.push(super::sources::value_of(&content).expect("a script has a value"));
            self.sizes.note_event(&content);
            self.history.posted(partition, line > 0, content, self.now);
        }
        let request = Request { fingerprint: index as u128, ..request };
        self.posting.requests.push(Posted {
            post: Post::new(request, events.iter().map(|event| &event[..])),
            ids: first..self.history.next_id(),
            sent_at,
            is_open: true,
            answered_lines: 0,
            unrefused: 0,
            refusals: 0,
            rival: None,
            is_misdated,
            expired_in: None,
        });
        index
    }

    fn add_rival(&mut self, first: usize) -> usize {
        let Posted { post, sent_at, is_misdated, .. } = &self.posting.requests[first];
        let lines = self.dice.within(1..=3) as u16;
        let rival = self.add_request(Request { lines, ..post.request }, *sent_at, *is_misdated);
        let requests = &mut self.posting.requests;
        requests[first].rival = Some(requests[rival].ids.start);
        requests[rival].rival = Some(requests[first].ids.start);
        requests[rival].is_open = false;
        self.history.are_rivals(requests[first].ids.start, requests[rival].ids.start);
        rival
    }

    fn retry(&mut self, index: usize) {
        if !self.posting.requests[index].is_open {
            return;
        }
        self.send_anywhere(index);
        self.after(RETRY_AFTER, move |world| {
            world.retry(index);
            Ok(())
        });
    }

    /// Sends a copy, unless the promises would no longer cover it.
    fn send_anywhere(&mut self, index: usize) {
        let window = self.shortest(|settings| settings.key_window);
        let process = self.any_process();
        let Posted { post, sent_at, is_open, .. } = &mut self.posting.requests[index];
        let request = post.request;
        let may_send =
            !request.is_keyed || request.sent_ms.is_some() || self.now < *sent_at + window;
        *is_open &= may_send;
        let knows = |id: &ProcessId| self.knows(*id, Partition::of_source(request.stream, 0));
        if let Some(id) = process.filter(knows).filter(|_| may_send) {
            self.posting.requests[index].is_open &= request.is_keyed;
            self.send_copy(index, id);
        }
    }

    fn send_copy(&mut self, request: usize, id: ProcessId) {
        let process = self.process(id);
        let (node, machine) = (process.node, process.machine);
        let after = process.done.max(process.checkpointer.complete);
        if self.refuses_time(machine, request) {
            return;
        }
        let (number, posted) = (self.posting.tickets, &mut self.posting.requests[request]);
        self.posting.tickets += 1;
        posted.unrefused += 1;
        let mut post = posted.post.clone();
        (post.request.ticket, post.request.after) = (Ticket { node, number }, after);
        let copy = Copy { request, post: post.clone(), process: id, machine, answered_lines: 0 };
        self.posting.copies.insert(number, copy);
        self.give_later(id, Duration::ZERO, Input::Post { post, is_new: true });
        if self.dice.one_in(10)
            && !matches!(
                self.scenario.course,
                Course::Failover | Course::HubOutage(1) | Course::Rollout(_)
            )
        {
            let patience = millis(5) + self.dice.any_scale_up_to(RETRY_AFTER);
            self.later(id, patience, move |world| {
                if world.posting.copies.remove(&number).is_none() {
                    return Ok(());
                }
                world.later(id, millis(3), move |world| world.give(id, Input::Withdraw(number)));
                Ok(())
            });
        }
    }

    /// Whether a gateway refuses a copy for its time. A wrong clock may hurt only its own machine's
    /// clients, or those of a ledger that has no other machine.
    fn refuses_time(&mut self, gateway: MachineId, index: usize) -> bool {
        let Posted { post, is_misdated, .. } = &self.posting.requests[index];
        let (sent_ms, is_misdated) = (post.request.sent_ms, *is_misdated);
        if self.scenario.wrong_clock.is_none() || sent_ms.is_none_or(|it| self.admits(gateway, it))
        {
            if is_misdated {
                self.coverage.note("wrong times admitted");
            }
            return false;
        }
        self.coverage.note("times refused");
        self.posting.requests[index].is_open = false;
        let is_alone = self.scenario.is_embedded() && self.has_wrong_clock(gateway);
        let is_excused = is_misdated || is_alone || self.has_left_window(index);
        self.after(Duration::ZERO, move |_| {
            check!(is_excused, Progress, "request {index} is refused for another machine's clock");
            Ok(())
        });
        true
    }

    /// A node gives its next replica the requests that the last one left, unless it has crashed.
    pub(super) fn hand_over_posts(&mut self, id: ProcessId) {
        let (machine, survives) = (self.process(id).machine, self.dice.one_in(2));
        self.posting.copies.retain(|_, copy| survives || copy.machine != machine);
        let mut posts = Vec::new();
        for copy in self.posting.copies.values_mut().filter(|copy| copy.machine == machine) {
            (copy.process, copy.answered_lines) = (id, 0);
            posts.push(copy.post.clone());
        }
        for post in posts {
            self.coverage.note("posts handed over");
            self.give_later(id, Duration::ZERO, Input::Post { post, is_new: false });
        }
    }

    /// The requests whose clients will go on until they have an answer.
    pub(super) fn open_requests(&self) -> u64 {
        self.posting.requests.iter().filter(|request| request.is_open).count() as u64
    }

    /// The lines that live replicas owe their copies. A long request can take hundreds of epochs,
    /// and each of its pieces is progress.
    pub(super) fn unanswered_lines(&self) -> u64 {
        let copies = self.posting.copies.values().filter(|it| self.processes[it.process].is_some());
        copies.map(|copy| u64::from(copy.post.request.lines - copy.answered_lines).max(1)).sum()
    }

    /// The posted lines that have had an answer, however many copies were sent of each.
    pub(super) fn lines_answered_once(&self) -> u64 {
        self.posting.requests.iter().map(|request| u64::from(request.answered_lines)).sum()
    }

    pub(super) fn posts_replied(&mut self, id: ProcessId, replies: Vec<PostReply>) -> Verdict {
        for PostReply { number, outcome } in replies {
            let Some(mut copy) = self.posting.copies.remove(&number) else { continue };
            check!(copy.process == id, Conduct, "ticket {number} was answered at another node");
            if self.take_outcome(&mut copy, outcome)? {
                self.posting.copies.insert(number, copy);
            }
        }
        Ok(())
    }

    /// Returns whether the copy waits for more.
    fn take_outcome(&mut self, copy: &mut Copy, outcome: PostOutcome) -> Verdict<bool> {
        let index = copy.request;
        let posted = &mut self.posting.requests[index];
        match outcome {
            PostOutcome::Ran { first_line, count, results } => {
                check!(first_line == copy.answered_lines, Conduct, "request {index} skips a line");
                let (first_id, sent_at) =
                    (posted.ids.start + usize::from(first_line), posted.sent_at);
                copy.answered_lines += count;
                posted.answered_lines = posted.answered_lines.max(copy.answered_lines);
                let is_whole = copy.answered_lines == copy.post.request.lines;
                if is_whole && std::mem::take(&mut posted.is_open) {
                    self.history.longest_wait = self.history.longest_wait.max(self.now - sent_at);
                }
                self.coverage.note(if first_line > 0 {
                    "requests split"
                } else {
                    "events replied to"
                });
                let text = self.text_of(results, count);
                let lines: Vec<_> = text.split_inclusive(|&byte| byte == b'\n').collect();
                check!(lines.len() == usize::from(count), Durable, "request {index} lacks results");
                for (id, line) in (first_id..).zip(lines) {
                    self.history.resulted(id, &line[..line.len() - 1])?;
                }
                return Ok(!is_whole);
            }
            PostOutcome::KeyReused => {
                self.coverage.note("keys reused");
                let Some(rival) = posted.rival else {
                    broken!(Conduct, "request {index} has no rival, yet is refused");
                };
                (posted.unrefused, posted.is_open) = (posted.unrefused - 1, false);
                // A ledger that publishes nothing shows its results only in its checkpoints.
                let has_run = self.history.epoch_of(rival).is_some() || !self.publishes();
                check!(has_run, Conduct, "request {index} is refused for a rival that has not run");
            }
            PostOutcome::Busy => {
                self.coverage.note("posts turned away");
                (posted.unrefused, posted.refusals) = (posted.unrefused - 1, posted.refusals + 1);
                posted.is_open &= posted.refusals < MOST_REFUSALS;
            }
            PostOutcome::Expired => {
                self.coverage.note("copies expired");
                posted.is_open = false;
                let is_old = posted.is_misdated
                    || self.posting.sealed.contains(&copy.post.request.key)
                    || self.has_left_window(index)
                    || self.history.times.leaps > 0;
                check!(is_old, Progress, "a fresh copy of request {index} is said to have expired");
            }
            PostOutcome::Stale => {
                self.coverage.note("copies stale");
                let is_old = self.names_old_epoch(copy) || self.history.times.leaps > 0;
                check!(is_old, Progress, "a copy of request {index} is wrongly said to be stale");
            }
            PostOutcome::Wanted => broken!(Conduct, "a gateway passed on a wish for events"),
        }
        Ok(false)
    }

    fn text_of(&mut self, results: LineResults, count: u16) -> Vec<u8> {
        let (partition, first) = match results {
            LineResults::Text(text) => return text.into_memory().into(),
            LineResults::Stored { partition, first } => (partition, first),
        };
        self.coverage.note("answers from checkpoints");
        let mut text = Vec::new();
        for results in self.checkpoint_store.results_saved(partition) {
            results.write_lines(first..first + u64::from(count), &mut text);
        }
        text
    }

    fn has_left_window(&self, request: usize) -> bool {
        let sent_at = self.posting.requests[request].sent_at;
        self.now >= sent_at + self.shortest(|settings| settings.key_window)
    }

    /// Whether the copy's epoch is older than the grace period.
    fn names_old_epoch(&self, copy: &Copy) -> bool {
        let epoch = copy.post.request.after.minus(MOST_IN_FLIGHT);
        let since = self.posting.done_at.get(&epoch).copied().unwrap_or_default();
        self.now >= since + self.shortest(|settings| settings.key_grace)
    }

    pub(super) fn shortest(
        &self,
        of: impl Fn(&ledgerline_protocol::Settings) -> Duration,
    ) -> Duration {
        self.scenario.settings.iter().map(|(settings, _)| of(settings)).min().unwrap_or_default()
    }

    /// A request whose copies were all refused must have had no effect, and one that has expired
    /// none after that.
    pub(super) fn check_refusals(&self) -> Verdict {
        for (index, Posted { ids, unrefused, expired_in, .. }) in
            self.posting.requests.iter().enumerate()
        {
            let has_run = self.history.epoch_of(ids.start).is_some();
            check!(*unrefused > 0 || !has_run, ExactlyOnce, "request {index} was refused, and ran");
            let last = ids.clone().filter_map(|id| self.history.epoch_of(id)).max();
            let is_final = expired_in.is_none() || last <= *expired_in;
            check!(is_final, ExactlyOnce, "request {index} expired, and then ran");
        }
        Ok(())
    }
}
