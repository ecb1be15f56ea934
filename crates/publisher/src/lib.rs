//! Writes each result to its results partition exactly once, and in order.
//!
//! A lane's replicas share one producer id, and each batch continues that producer's sequence. So
//! the broker appends a batch only if no other has come since its sender counted the results there.
//! Racing is then safe, and merely wasteful: the leading replica publishes at once, and the others
//! hedge when it is late.
//!
//! Offsets say nothing about that count, as anybody may write to the partition. It comes from
//! the broker's acknowledgements, or from reading on from a [`Mark`]. Where neither proves it, the
//! partition is [held](Hold), and its results wait in the checkpoints.
//!
//! A broker that has forgotten the producer accepts *any* sequence, and one that lost power may
//! have lost acknowledged results. So a batch goes out only if the partition's end
//!
//! - was learnt from the same leader, on the same connection, with no error since;
//! - was learnt recently, counting from when it was asked for, which rules out a pause between;
//! - has been counted up to, so that no sibling's batch that was under way is overlooked.
//!
//! The one exception is a batch that is stuck above the high watermark. It is sent again as it is,
//! for as long as the broker is sure to remember it, also by a replica that has started since. If
//! it is another writer's, the broker's memory of the ledger's sequence stands in for the count.
//!
//! Ends are also read while idle. A result stays in memory until it is both published and in a
//! complete checkpoint; after that a lost tail is recalled from the checkpoints. Unpublished results
//! are left to the checkpoints too, if their partition has stalled or they take too much memory.
//!
//! Each broker has at most one request under way, which carries all of its ready partitions.

#[macro_use]
extern crate ledgerline_planted;

mod io;
mod outlet;
mod survey;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ledgerline_protocol::{
    Checkpoint, Decision, Epoch, LaneState, Layout, OutputKind, Partition, Results, ShardId,
    StreamTopic,
};

pub use io::{
    Author, Batch, Broker, Doubt, End, Found, Hold, Input, Leader, Look, Outcome, Output, Request,
    Settings, Stored,
};
pub use ledgerline_protocol::{Mark, Marks, Published, Sequence, TopicOffset};
use outlet::{Need, Outlet, RECALL_BYTES};

/// So many partitions may recall results at once, however little memory there is.
const LEAST_RECALLS: u64 = 4;

/// The publishing side of one node. Times are spans since any fixed moment.
pub struct Publisher {
    settings: Settings,
    outlets: BTreeMap<Partition, Outlet>,
    links: BTreeMap<Broker, Link>,
    lost: Vec<StreamTopic>,
    outputs: VecDeque<Output>,
    /// Results of posted events that no outlet has yet, each with whether this replica leads.
    lingering: Vec<(Results, bool)>,
    linger_until: Duration,
    checkpointed: Epoch,
    backlogged: bool,
    /// Whether a request has failed since leaders were last asked for.
    leaders_in_doubt: bool,
    find_leaders_not_before: Duration,
}

#[derive(Default)]
struct Link {
    under_way: Option<Sent>,
    /// Reads and writes take turns when both are due, so that neither starves.
    wrote_last: bool,
}

struct Sent {
    at: Duration,
    /// Each partition with the leader that it had then, and the counts and the sequence of the
    /// batch that was written to it.
    partitions: Vec<(Partition, Leader, std::ops::Range<u64>, Sequence)>,
}

impl Publisher {
    /// A publisher for a replica of `shard` that resumes after `checkpoint`.
    pub fn new(
        settings: Settings,
        layout: &Layout,
        shard: ShardId,
        checkpoint: &Checkpoint,
    ) -> Publisher {
        let lanes = checkpoint.lanes.iter().filter(|lane| layout.sequencer_of(lane.lane) == shard);
        let counts = lanes.clone().flat_map(LaneState::result_counts);
        let counts = counts.filter(|(partition, _)| layout.publishes(*partition));
        let mut publisher = Publisher {
            outlets: counts.map(|(partition, count)| (partition, Outlet::new(count))).collect(),
            settings,
            links: BTreeMap::new(),
            lost: Vec::new(),
            outputs: VecDeque::new(),
            lingering: Vec::new(),
            linger_until: Duration::ZERO,
            checkpointed: checkpoint.epoch,
            backlogged: false,
            leaders_in_doubt: true,
            find_leaders_not_before: Duration::ZERO,
        };
        let replacements = lanes.clone().flat_map(|lane| &lane.replacements);
        for &(partition, origin) in replacements.flat_map(|it| &it.origins) {
            publisher.outlet(partition).begin_at(origin);
        }
        for decision in lanes.flat_map(|lane| &lane.decisions) {
            if let &Decision::ReleaseResults { partition, mark } = decision {
                publisher.outlet(partition).release(mark);
            }
        }
        publisher
    }

    /// What the checkpoint store should keep about a partition. It changes along with
    /// [`Output::Published`] and [`Output::Flushed`].
    pub fn marks(&self, partition: Partition) -> Option<Marks> {
        self.outlets.get(&partition)?.marks()
    }

    /// Where a partition will end once it has all results so far, unless that is not known yet.
    pub fn final_offset(&self, partition: Partition) -> Option<u64> {
        self.outlets.get(&partition)?.final_offset()
    }

    /// Takes in something that happened. Call [`Publisher::poll`] afterwards.
    pub fn handle(&mut self, input: Input, now: Duration) {
        match input {
            Input::Publish { results, leading } => {
                for results in results {
                    match results.partition.output {
                        OutputKind::Posted => self.lingering.push((results, leading)),
                        OutputKind::Results | OutputKind::Emitted => {
                            self.outlet(results.partition).keep(results, leading, now)
                        }
                    }
                }
            }
            Input::Skipped(counts) => {
                counts
                    .into_iter()
                    .for_each(|(partition, count)| self.outlet(partition).skip_to(count));
            }
            Input::PublishedElsewhere(all) => {
                for published in all {
                    self.outlets.entry(published.partition).and_modify(|it| it.hint(published));
                }
            }
            Input::Remembered(all) => all
                .into_iter()
                .for_each(|(partition, marks)| self.outlet(partition).remember(marks)),
            Input::Released(partition, mark) => self.outlet(partition).release(mark),
            Input::Collected(partition, count) => self.outlet(partition).collected(count),
            Input::Checkpointed(epoch) => self.checkpointed = self.checkpointed.max(epoch),
            Input::Leaders(leaders) => {
                for (partition, leader) in leaders {
                    self.links.entry(leader.broker).or_default();
                    self.outlet(partition).follow(leader);
                }
            }
            Input::Rewound(partition) => self.outlet(partition).forget_leader(),
            Input::Lost(topics) => self.lost = topics,
            Input::Ends(broker, ends) => self.handle_ends(broker, &ends, now),
            Input::Produced(broker, outcomes) => self.handle_produced(broker, &outcomes, now),
            Input::Disconnected(broker) => {
                self.take_sent(broker);
                self.leaders_in_doubt = true;
                for outlet in self.outlets.values_mut().filter(|outlet| outlet.is_on(broker)) {
                    outlet.failed(now, &self.settings);
                }
            }
            Input::Recalled(partition, results) => {
                if let Some(outlet) = self.outlets.get_mut(&partition) {
                    outlet.recalled(results, now, &self.settings);
                }
            }
        }
    }

    /// The next thing for the shell to do. Call it until it gives `None`.
    pub fn poll(&mut self, now: Duration) -> Option<Output> {
        if self.outputs.is_empty() {
            self.end_linger(now);
            self.leave_lost_topics();
            self.send_requests(now);
            self.recall(now);
            self.report(now);
            if self.find_leaders_at() <= now {
                self.leaders_in_doubt = false;
                self.find_leaders_not_before = now + self.settings.find_leaders_interval;
                self.outputs.push_back(Output::FindLeaders);
            }
        }
        self.outputs.pop_front()
    }

    /// When to poll again if no input comes first; [`Duration::MAX`] if there is no need.
    /// Ask once [`Publisher::poll`] has given `None`.
    pub fn deadline(&self) -> Duration {
        let is_free = |leader: Leader| self.links[&leader.broker].under_way.is_none();
        let free = self.outlets.values().filter(|outlet| outlet.leader().is_some_and(is_free));
        free.map(|outlet| outlet.read_at(&self.settings))
            .chain((!self.lingering.is_empty()).then_some(self.linger_until))
            .fold(self.find_leaders_at(), Duration::min)
    }

    /// Hands the results of posted events to their outlets, at most once in each linger. Their
    /// clients have had their answers, so nobody waits for them, and brokers pay for each request.
    fn end_linger(&mut self, now: Duration) {
        if self.lingering.is_empty() || now < self.linger_until {
            return;
        }
        self.linger_until = now + self.settings.posted_linger;
        // The leading sibling may hold the same results for a whole linger more.
        let hedge_from = self.linger_until;
        for (results, leading) in std::mem::take(&mut self.lingering) {
            self.outlet(results.partition).keep(results, leading, hedge_from);
        }
    }

    fn leave_lost_topics(&mut self) {
        for &topic in &self.lost {
            let outlets = self.outlets.iter_mut();
            let lost =
                outlets.filter(|(partition, _)| StreamTopic::for_results_of(**partition) == topic);
            lost.for_each(|(_, outlet)| outlet.lose_topic());
        }
    }

    fn outlet(&mut self, partition: Partition) -> &mut Outlet {
        self.outlets.entry(partition).or_default()
    }

    fn take_sent(&mut self, broker: Broker) -> Option<Sent> {
        self.links.get_mut(&broker)?.under_way.take()
    }

    fn handle_ends(&mut self, broker: Broker, ends: &BTreeMap<Partition, End>, now: Duration) {
        let Some(sent) = self.take_sent(broker) else { return };
        for (partition, leader, ..) in sent.partitions {
            let Some(outlet) = led_by(&mut self.outlets, partition, leader) else { continue };
            match ends.get(&partition) {
                Some(end) => outlet.read(end, sent.at, now, &self.settings),
                None => {
                    outlet.failed(now, &self.settings);
                    self.leaders_in_doubt = true;
                }
            }
        }
    }

    fn handle_produced(
        &mut self,
        broker: Broker,
        outcomes: &BTreeMap<Partition, Outcome>,
        now: Duration,
    ) {
        let Some(sent) = self.take_sent(broker) else { return };
        for (partition, leader, counts, sequence) in sent.partitions {
            let Some(outlet) = led_by(&mut self.outlets, partition, leader) else { continue };
            match outcomes.get(&partition) {
                Some(&Outcome::Committed { offset }) if !outlet.has_counted(offset) => {
                    let records = counts.end - counts.start;
                    let place =
                        TopicOffset { offset: offset + records, leader_epoch: Some(leader.epoch) };
                    let mark = Mark { count: counts.end, place, next: sequence.after(records) };
                    outlet.wrote(mark, sent.at, now, &self.settings)
                }
                Some(Outcome::Committed { .. } | Outcome::Unconfirmed) => {
                    outlet.unconfirmed(counts, now)
                }
                Some(Outcome::Denied) => outlet.denied(now, &self.settings),
                Some(Outcome::OutOfSequence) => outlet.refused(counts.start, now, &self.settings),
                None => {
                    outlet.failed(now, &self.settings);
                    self.leaders_in_doubt = true;
                }
            }
        }
    }

    fn send_requests(&mut self, now: Duration) {
        let settings = &self.settings;
        for (&broker, link) in self.links.iter_mut().filter(|(_, link)| link.under_way.is_none()) {
            let led = || {
                self.outlets.iter().filter_map(|(&partition, outlet)| {
                    let leader = outlet.leader().filter(|leader| leader.broker == broker)?;
                    Some((partition, leader, outlet))
                })
            };
            let ready = || led().filter(|(.., outlet)| outlet.need(now, settings) == Need::Write);
            let read_is_due = led().any(|(.., outlet)| outlet.read_at(settings) <= now);
            let ready_count = ready().count();
            let mut partitions = Vec::new();
            let request = if ready_count > 0 && !(read_is_due && link.wrote_last) {
                let limit_bytes = settings.batch_bytes.min(settings.request_bytes / ready_count);
                let (mut batches, mut expires) = (Vec::new(), Duration::MAX);
                for (partition, leader, outlet) in ready() {
                    let batch = outlet.batch(partition, limit_bytes);
                    partitions.push((partition, leader, batch.first..batch.end(), batch.sequence));
                    expires = expires.min(outlet.fresh_until(settings));
                    batches.push(batch);
                }
                Request::Produce { batches, expires }
            } else if read_is_due {
                let looks = self.outlets.iter_mut().filter_map(|(&partition, outlet)| {
                    let leader = outlet.leader().filter(|leader| leader.broker == broker)?;
                    partitions.push((partition, leader, 0..0, Sequence::default()));
                    Some(outlet.look(partition, leader))
                });
                Request::ReadEnds(looks.collect())
            } else {
                continue;
            };
            link.wrote_last = matches!(request, Request::Produce { .. });
            link.under_way = Some(Sent { at: now, partitions });
            self.outputs.push_back(Output::Send(broker, request));
        }
    }

    /// Recalled results get as much memory as a backlog. Beyond that, partitions take turns.
    fn recall(&mut self, now: Duration) {
        let settings = &self.settings;
        let mut waiting = Vec::new();
        for (&partition, outlet) in &self.outlets {
            if let Need::Recall { first } = outlet.need(now, settings) {
                waiting.push((outlet.recalled_at, partition, first));
            }
        }
        if waiting.is_empty() {
            return;
        }
        waiting.sort();
        let room_bytes = settings.backlog_bytes.max(LEAST_RECALLS * RECALL_BYTES);
        self.outlets.values_mut().for_each(Outlet::free_recalled);
        if self.outlets.values().map(Outlet::recalled_bytes).sum::<u64>() >= room_bytes {
            self.outlets.values_mut().for_each(|outlet| outlet.give_way(now, settings));
        }
        let mut used_bytes: u64 = self.outlets.values().map(Outlet::recalled_bytes).sum();
        for (_, partition, first) in waiting {
            let outlet = self.outlet(partition);
            if used_bytes < room_bytes || outlet.is_amid_a_recall() {
                used_bytes += RECALL_BYTES;
                outlet.recalling();
                self.outputs.push_back(Output::Recall { partition, first });
            }
        }
    }

    /// Frees what is safe elsewhere, and says what has changed.
    fn report(&mut self, now: Duration) {
        let (mut published, mut flushed, mut waiting_bytes) = (Vec::new(), Vec::new(), 0);
        let mut dropped = Vec::new();
        // Results that are too few to hold back any event need not depend on the checkpoint store.
        // All partitions count, so that one which stalls during an outage of it changes nothing.
        let room_bytes = self.settings.backlog_bytes / 4;
        let recallable = self.outlets.values().map(|it| it.recallable_bytes(self.checkpointed));
        let recallable_bytes: u64 = recallable.sum();
        // A backlog holds back neither posted events, nor other shards, nor a sibling that leads.
        let is_overrun = recallable_bytes / 2 > self.settings.backlog_bytes;
        let share_bytes = match recallable_bytes > room_bytes {
            true => room_bytes / self.outlets.len() as u64,
            false => room_bytes,
        };
        for (&partition, outlet) in &mut self.outlets {
            // The clients of posted events do not wait for Kafka, so neither does their memory.
            let is_stalled = partition.is_posted() || outlet.is_stalled(now, &self.settings);
            let is_over_share = outlet.recallable_bytes(self.checkpointed) > share_bytes;
            outlet.free(self.checkpointed, is_stalled && is_over_share, &mut dropped);
            if is_overrun && is_over_share {
                outlet.shed(self.checkpointed, &mut dropped);
            }
            self.outputs.extend(outlet.newly_foreign().map(|it| Output::Foreign(partition, it)));
            self.outputs.extend(outlet.newly_held().map(|hold| Output::Held(partition, hold)));
            published.extend(outlet.newly_published(partition));
            flushed.extend(outlet.newly_flushed().map(|count| (partition, count)));
            // A stalled partition's later results go with the next checkpoint, if they are many.
            waiting_bytes += match is_stalled {
                true => outlet.recallable_bytes(self.checkpointed),
                false => outlet.unpublished_bytes(),
            };
        }
        self.outputs.extend((!dropped.is_empty()).then_some(Output::Dropped(dropped)));
        self.outputs.extend((!published.is_empty()).then_some(Output::Published(published)));
        self.outputs.extend((!flushed.is_empty()).then_some(Output::Flushed(flushed)));
        let bound_bytes = self.settings.backlog_bytes / if self.backlogged { 2 } else { 1 };
        if self.backlogged != (waiting_bytes > bound_bytes) {
            self.backlogged = !self.backlogged;
            self.outputs.push_back(Output::Backlog(self.backlogged));
        }
    }

    /// A paused broker gives no error, so a slow answer also casts doubt on the leaders.
    fn find_leaders_at(&self) -> Duration {
        let is_lost = |outlet: &Outlet| outlet.leader().is_none() && !outlet.is_lost;
        if self.leaders_in_doubt || self.outlets.values().any(is_lost) {
            return self.find_leaders_not_before;
        }
        let oldest = self.links.values().filter_map(|link| Some(link.under_way.as_ref()?.at)).min();
        oldest.map_or(Duration::MAX, |sent_at| {
            (sent_at + self.settings.find_leaders_interval).max(self.find_leaders_not_before)
        })
    }
}

/// The partition's outlet, unless its leader has changed, which voids whatever the old one says.
fn led_by(
    outlets: &mut BTreeMap<Partition, Outlet>,
    partition: Partition,
    leader: Leader,
) -> Option<&mut Outlet> {
    outlets.get_mut(&partition).filter(|outlet| outlet.leader() == Some(leader))
}
