//! What a lane does while a shard, the order log or Kafka is away, in simulated time.

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_api::erased::{LedgerTime, StreamId};
use ledgerline_api::{Application, Event, Keys, Rejection, Table, Transaction};
use ledgerline_engine::{
    Input, Issuer, LogCommand, MeshCommand, Output, Replica, RestoredKeys, Setup, Stop,
};
use ledgerline_protocol::batch::Batch;
use ledgerline_protocol::posted::Retention;
use ledgerline_protocol::{
    Build, Checkpoint, Epoch, KeyWindow, LaneId, Layout, NodeId, Pedigree, Post, PostOutcome,
    Receipts, Request, RequestKey, Seal, Settings, ShardId, Ticket,
};

const SHARDS: u16 = 4;
const RECORDS_PER_READ: usize = 10;
const TICK: Duration = Duration::from_millis(50);

#[derive(serde::Deserialize)]
struct Note;

thread_local! {
    /// What every event gives. It stands for the application's logic.
    static FEE: Cell<u32> = const { Cell::new(0) };
    /// The number of the configuration that replicas start in.
    static CONFIGURATION: Cell<u32> = const { Cell::new(0) };
    /// Whether the application has a table that expires.
    static EXPIRES: Cell<bool> = const { Cell::new(false) };
}

#[derive(serde::Serialize, serde::Deserialize)]
struct Charge {
    fee: u32,
}

impl Event for Note {
    type Output = Charge;

    fn declare(&self, _: &mut Keys) {}

    fn apply(&self, _: &mut Transaction) -> Result<Charge, Rejection> {
        Ok(Charge { fee: FEE.get() })
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Away {
    Shard(u16),
    Log,
    /// The lane's reader gets as far as the first receipt.
    Receipts(LaneId),
}

/// One replica of each shard. No checkpoint completes, and nothing is published.
#[derive(Default)]
struct Ledger {
    replicas: Vec<(Replica, VecDeque<Input>)>,
    now: Duration,
    away: Option<Away>,
    layout: Layout,
    pedigree: Pedigree,
    /// The lanes share it, as each passes over the others' records.
    log: Vec<Bytes>,
    wanted_offsets: BTreeMap<LaneId, usize>,
    loses_receipts: bool,
    /// How many jobs have been handed out, and which of them finishes only once it is let go.
    jobs: usize,
    slow_job: Option<usize>,
    unfinished: Option<(u16, Input)>,
    /// The lane that orders the next request.
    lane: u16,
    stop: Option<Stop>,
    /// The ledger's time in the last epoch that the sequencer has done.
    time_s: u64,
    newest_done: u64,
    saved_parts: usize,
    /// The last word on each request.
    outcomes: BTreeMap<u64, Option<PostOutcome>>,
}

fn node(shard: u16) -> NodeId {
    NodeId { shard: ShardId(shard), replica: 0 }
}

impl Ledger {
    fn new(settings: Settings) -> Ledger {
        Ledger::after_losing_keys(settings, KeyWindow::default())
    }

    /// Its lane remembers `window`, and the checkpoint store has none of those keys.
    fn after_losing_keys(settings: Settings, window: KeyWindow) -> Ledger {
        Ledger::replaying((window, Vec::new()), settings, Issuer::default())
    }

    fn replaying(start: (KeyWindow, Vec<Bytes>), settings: Settings, issuer: Issuer) -> Ledger {
        Ledger::with_lanes(1, start, settings, issuer)
    }

    fn with_lanes(
        lanes: u16,
        (window, log): (KeyWindow, Vec<Bytes>),
        settings: Settings,
        issuer: Issuer,
    ) -> Ledger {
        let mut application = Application::builder("desk", 1).stream::<Note>("notes", 1);
        if EXPIRES.get() {
            let seen = Table::<u64, Charge>::new("seen", &["id"]);
            application = application.table(seen.expires_after(Duration::from_secs(20)));
        }
        let application = Arc::new(application.build().unwrap());
        let layout = Layout::new(&application, SHARDS, 1, lanes);
        let mut checkpoint = Checkpoint::genesis(&layout, []);
        checkpoint.lanes[0].keys = window;
        let start = |shard| {
            let setup = Setup {
                application: application.clone(),
                ledger: 1,
                configuration: CONFIGURATION.get(),
                layout: layout.clone(),
                node: node(shard),
                settings: settings.clone(),
                spill: Default::default(),
                filter: Default::default(),
                issuer: issuer.clone(),
            };
            let mut keys = RestoredKeys::new(&checkpoint, &layout, ShardId(shard));
            keys.give_up_missing();
            (Replica::resume(setup, &checkpoint, keys, Duration::ZERO), VecDeque::new())
        };
        let replicas = (0..SHARDS).map(start).collect();
        let pedigree = Pedigree { build: issuer.build, since: Epoch(0) };
        let mut ledger = Ledger { replicas, layout, pedigree, ..Ledger::default() };
        ledger.run_for(TICK);
        for lane in (0..lanes).map(LaneId) {
            ledger.give_records(lane, Vec::new(), log.is_empty());
        }
        ledger.log = log;
        ledger
    }

    fn give(&mut self, shard: u16, input: Input) {
        self.replicas[usize::from(shard)].1.push_back(input);
    }

    fn give_records(&mut self, lane: LaneId, records: Vec<(i64, Bytes)>, at_end: bool) {
        self.wanted_offsets.remove(&lane);
        self.give(self.layout.sequencer_of(lane).0, Input::Log { lane, records, at_end });
    }

    fn post(&mut self, gateway: u16, lines: u16) {
        self.post_as(gateway, lines, true);
    }

    fn post_as(&mut self, gateway: u16, lines: u16, is_keyed: bool) {
        let number = self.outcomes.len() as u64;
        self.outcomes.insert(number, None);
        let first_slot = self.layout.key_slots_of(LaneId(self.lane)).start;
        let request = Request {
            ticket: Ticket { node: node(gateway), number },
            key: RequestKey([u64::from(first_slot) + number, number]),
            is_keyed,
            fingerprint: 0,
            stream: StreamId(0),
            lines,
            sent_ms: None,
            after: Epoch(self.newest_done),
        };
        let post = Post::new(request, std::iter::repeat_n(&b"null"[..], lines.into()));
        self.give(gateway, Input::Post { post, is_new: true });
    }

    fn run_for(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            self.now += TICK;
            while (0..SHARDS).any(|shard| self.step(shard)) || self.read_log() {}
        }
    }

    fn read_log(&mut self) -> bool {
        let end_for = |lane| match self.away {
            Some(Away::Log) => 0,
            Some(Away::Receipts(slow)) if slow == lane => {
                self.log.iter().take_while(|record| !Receipts::are_in(record)).count()
            }
            _ => self.log.len(),
        };
        let wanted = self.wanted_offsets.iter().find(|&(&lane, &offset)| offset < end_for(lane));
        let Some((&lane, &offset)) = wanted else { return false };
        let end = end_for(lane).min(offset + RECORDS_PER_READ);
        let records = (offset as i64..).zip(self.log[offset..end].to_vec()).collect();
        self.give_records(lane, records, end == self.log.len());
        true
    }

    fn step(&mut self, shard: u16) -> bool {
        if self.away == Some(Away::Shard(shard)) {
            return false;
        }
        let (replica, inputs) = &mut self.replicas[usize::from(shard)];
        inputs.drain(..).for_each(|input| replica.handle(input, self.now));
        let Some(output) = replica.poll(self.now) else { return false };
        match output {
            Output::Job(job) => {
                let finished = Input::Finished(job.run());
                match self.slow_job == Some(self.jobs) {
                    true => self.unfinished = Some((shard, finished)),
                    false => inputs.push_back(finished),
                }
                self.jobs += 1;
            }
            Output::Log(LogCommand::Append { batch, .. })
                if self.loses_receipts && Receipts::are_in(&batch) => {}
            Output::Log(LogCommand::Append { batch, .. }) => self.log.push(batch),
            Output::Log(LogCommand::ReadLog { lane, offset, .. }) => {
                self.wanted_offsets.insert(lane, offset as usize);
            }
            Output::Mesh(MeshCommand::Send(to, message)) => {
                self.give(to.shard.0, Input::Peer(node(shard), self.pedigree, message));
            }
            Output::Done(trace) if shard == 0 => {
                (self.time_s, self.newest_done) = (trace.time.0 / 1000, trace.epoch.0);
            }
            Output::Save(_) => self.saved_parts += 1,
            Output::Posted(replies) => {
                self.outcomes.extend(replies.into_iter().map(|it| (it.number, Some(it.outcome))));
            }
            Output::Stop(stop @ (Stop::Changed(_) | Stop::Disagrees(_))) => self.stop = Some(stop),
            // Its peers stop with its words, and may be stepped first.
            Output::Stop(Stop::Diverged(why)) if why.contains("gives other results") => {}
            Output::Stop(stop) => panic!("{stop}"),
            _ => {}
        }
        true
    }

    fn time_after_an_event_s(&mut self) -> u64 {
        self.post(0, 1);
        self.run_for(Duration::from_secs(1));
        assert_eq!(self.ran_and_refused(), (self.outcomes.len(), 0));
        self.time_s
    }

    fn ran_and_refused(&self) -> (usize, usize) {
        let outcomes = || self.outcomes.values().flatten();
        let ran = outcomes().filter(|it| matches!(it, PostOutcome::Ran { .. })).count();
        (ran, outcomes().filter(|it| **it == PostOutcome::Busy).count())
    }
}

/// Requests that come late only ask their lane, which is too busy for them. So these are all sent.
fn settings_that_never_refuse() -> Settings {
    let key_window = Duration::from_secs(3600);
    Settings { takeover_after: key_window, key_window, ..Settings::default() }
}

#[test]
fn a_stall_adds_at_most_a_minute_however_many_batches_are_cut_in_it() {
    for away in [Away::Shard(1), Away::Shard(3), Away::Log] {
        for pause in [15, 70].map(Duration::from_secs) {
            let mut ledger = Ledger::new(settings_that_never_refuse());
            let before_s = ledger.time_after_an_event_s();
            ledger.away = Some(away);
            for _ in 0..10 {
                ledger.run_for(pause);
                ledger.post(0, 1);
            }
            ledger.away = None;
            ledger.run_for(Duration::from_secs(3));
            let added_s = ledger.time_after_an_event_s() - before_s;
            assert!(added_s <= 60 + 4, "{added_s} s without {away:?}, with pauses of {pause:?}");
        }
    }
}

#[test]
fn an_outage_uses_up_no_lifetime_whether_or_not_events_wait_in_it() {
    EXPIRES.set(true);
    for away in [Away::Shard(0), Away::Shard(1), Away::Shard(3), Away::Log] {
        for is_idle in [true, false] {
            let mut ledger = Ledger::new(settings_that_never_refuse());
            let before_s = ledger.time_after_an_event_s();
            ledger.away = Some(away);
            if is_idle {
                ledger.give(0, Input::LogIsReached(away != Away::Log));
            } else {
                ledger.post(0, 1);
            }
            ledger.run_for(Duration::from_secs(25));
            ledger.away = None;
            ledger.give(0, Input::LogIsReached(true));
            ledger.run_for(Duration::from_secs(2));
            let after_s = ledger.time_after_an_event_s();
            let added_s = after_s - before_s;
            assert!(added_s <= 3 + 4, "{added_s} s without {away:?}; idle: {is_idle}");

            ledger.run_for(Duration::from_secs(19));
            assert!(ledger.time_after_an_event_s().abs_diff(after_s + 20) <= 1, "{away:?}");
        }
    }
}

#[test]
fn a_lapsed_lease_uses_up_no_lifetime_of_an_idle_ledger() {
    EXPIRES.set(true);
    let mut ledger = Ledger::new(settings_that_never_refuse());
    let before_s = ledger.time_after_an_event_s();
    ledger.give(0, Input::LeaseHasLapsed(true));
    ledger.run_for(Duration::from_secs(25));
    ledger.give(0, Input::LeaseHasLapsed(false));
    ledger.run_for(Duration::from_secs(5));
    assert!(ledger.time_after_an_event_s().abs_diff(before_s + 6) <= 1);
}

#[test]
fn the_time_keeps_pace_while_epochs_finish_though_no_checkpoint_does() {
    let mut ledger = Ledger::new(settings_that_never_refuse());
    for _ in 0..10 {
        ledger.run_for(Duration::from_secs(29));
        assert!(ledger.time_after_an_event_s().abs_diff(ledger.now.as_secs()) <= 1);
    }
}

fn with_backlog_of(most_unpublished: u64) -> Ledger {
    Ledger::new(Settings { most_unpublished, ..Settings::default() })
}

#[test]
fn clients_that_take_turns_are_refused_before_the_backlog_passes_its_bound() {
    let mut ledger = with_backlog_of(100);
    for number in 0..20 {
        ledger.post(number % SHARDS, 10);
        ledger.run_for(Duration::from_secs(1));
    }
    assert_eq!(ledger.ran_and_refused(), (9, 11));
}

#[test]
fn requests_that_were_sent_before_the_backlog_was_full_run_and_the_next_are_refused() {
    let mut ledger = with_backlog_of(100);
    for _ in 0..3 {
        (0..SHARDS).for_each(|gateway| ledger.post(gateway, 1000));
        ledger.run_for(Duration::from_secs(2));
    }
    let (ran, refused) = ledger.ran_and_refused();
    assert!(ran + refused == 12 && refused >= 4, "{ran} ran, and {refused} were refused");
}

#[test]
fn a_lane_that_has_lost_keys_runs_no_keyed_request_until_their_window_has_passed() {
    let (mut window, key) = (KeyWindow::default(), RequestKey([0, 0]));
    let mut piece = Seal { ticket: Ticket::FIRST, key, sent_ms: None }.as_piece();
    piece.is_keyed = true;
    let retention = Retention { window_ms: 60_000, grace_ms: 10_000, most_traces: 0 };
    let cohort = window.cohort_for(&piece, retention, (Epoch(0), LedgerTime(0)));
    window.count(cohort, &piece, retention);
    let mut ledger = Ledger::after_losing_keys(Settings::default(), window);
    let lacks_keys = |ledger: &Ledger| ledger.replicas[0].0.report().lacks_keys;

    // The first is a retry of the lost one.
    ledger.post(1, 1);
    ledger.post_as(1, 1, false);
    for _ in 0..3 {
        ledger.run_for(Duration::from_secs(20));
        assert!(lacks_keys(&ledger) && ledger.ran_and_refused() == (1, 0));
        ledger.post(1, 1);
    }
    // Nothing but the requests that wait moves the lane's time.
    ledger.run_for(Duration::from_secs(20));
    assert!(!lacks_keys(&ledger) && ledger.ran_and_refused() == (1, 0));
    ledger.post(1, 1);
    ledger.run_for(Duration::from_secs(1));
    assert_eq!(ledger.ran_and_refused(), (2, 0));
}

/// Only a checkpoint frees that memory, and the usual one is far off.
#[test]
fn a_node_asks_for_a_checkpoint_well_before_what_is_unsaved_reaches_its_bound() {
    let checkpoint_interval = Duration::from_secs(3600);
    for (unsaved_bytes, saved_parts) in [(1 << 30, 0), (1 << 20, SHARDS.into())] {
        let mut ledger =
            Ledger::new(Settings { unsaved_bytes, checkpoint_interval, ..Settings::default() });
        while ledger.replicas[0].0.report().unsaved_bytes < 1 << 19 {
            ledger.post(0, 1000);
            ledger.run_for(Duration::from_secs(1));
            assert_eq!(ledger.ran_and_refused(), (ledger.outcomes.len(), 0));
        }
        assert_eq!(ledger.saved_parts, saved_parts);
    }
}

#[test]
fn an_answer_waits_until_the_order_log_has_its_receipt() {
    let mut ledger = Ledger { loses_receipts: true, ..Ledger::new(settings_that_never_refuse()) };
    ledger.post(1, 1);
    ledger.run_for(Duration::from_secs(5));
    assert_eq!(ledger.ran_and_refused(), (0, 0));
    ledger.loses_receipts = false;
    ledger.run_for(Duration::from_secs(1));
    assert_eq!(ledger.ran_and_refused(), (1, 0));
}

#[test]
fn a_replay_is_held_to_the_first_receipts_of_its_round_however_far_ahead_they_are() {
    let mut ledger = Ledger::new(settings_that_never_refuse());
    let epochs = 3 * Settings::default().window_epochs;
    (0..epochs).for_each(|_| _ = ledger.time_after_an_event_s());
    // The receipts of round 1 come after all the batches.
    for (waivers, fee, agrees) in [(0, 1, false), (1, 1, true), (1, 0, false), (0, 0, true)] {
        FEE.set(fee);
        let issuer = Issuer { waivers, ..Issuer::default() };
        ledger = Ledger::replaying(
            (KeyWindow::default(), ledger.log),
            settings_that_never_refuse(),
            issuer,
        );
        ledger.run_for(Duration::from_secs(1));
        let done = ledger.replicas[0].0.report().done;
        let expected = if agrees { (true, false) } else { (false, true) };
        assert_eq!((done >= Epoch(epochs), ledger.stop.is_some()), expected, "{waivers}, {fee}");
    }
}

#[test]
fn a_replay_is_still_checked_if_the_store_has_lost_its_count_of_waivers() {
    let start = |log, fee, waivers| {
        FEE.set(fee);
        let issuer = Issuer { waivers, ..Issuer::default() };
        Ledger::replaying((KeyWindow::default(), log), settings_that_never_refuse(), issuer)
    };
    let mut first = start(Vec::new(), 0, 1);
    first.time_after_an_event_s();
    for (fee, is_refused) in [(1, true), (0, false)] {
        let mut replay = start(first.log.clone(), fee, 0);
        replay.run_for(Duration::from_secs(1));
        assert_eq!(replay.stop.is_some(), is_refused, "with a fee of {fee}");
    }
}

#[test]
fn a_fenced_replay_that_stands_still_finds_the_last_receipt_of_the_log() {
    // With a waiver, the store has lost count of it by the time of the replay.
    for waivers in [0, 1] {
        let (start, issuer) = (Default::default(), Issuer { waivers, ..Issuer::default() });
        let mut ledger = Ledger::replaying(start, settings_that_never_refuse(), issuer);
        let epochs = 3 * Settings::default().window_epochs;
        (0..epochs).for_each(|_| _ = ledger.time_after_an_event_s());
        // A verdict voids the receipts, but their answers have left all the same.
        let issuer = Issuer { is_fenced: true, verdicts: vec![Epoch(1)], ..Issuer::default() };
        let log = (KeyWindow::default(), ledger.log);
        ledger = Ledger::replaying(log, settings_that_never_refuse(), issuer);
        ledger.away = Some(Away::Shard(1));
        ledger.run_for(Duration::from_secs(1));
        let told = ledger.replicas[0].0.report().answered_earlier;
        assert!(matches!(told[..], [(_, epoch)] if epoch >= Epoch(epochs)), "{waivers}: {told:?}");
    }
}

/// Each lane waits to hear that the shorter ones have caught up with it.
#[test]
fn lanes_of_unequal_length_go_on_without_waiting_for_the_usual_progress_reports() {
    let start = |log| {
        let start = (KeyWindow::default(), log);
        Ledger::with_lanes(SHARDS, start, settings_that_never_refuse(), Issuer::default())
    };
    let mut first = start(Vec::new());
    (0..SHARDS).for_each(|_| _ = first.time_after_an_event_s());
    for lengths in [[4, 4, 4, 4], [1, 4, 4, 4], [1, 2, 3, 4], [4, 3, 2, 1], [4, 0, 2, 2]] {
        let is_kept = |record: &&Bytes| {
            let header = Batch::decode(1, record).unwrap().map(|batch| batch.header);
            header.is_some_and(|it| it.epoch.0 <= lengths[usize::from(it.lane.0)])
        };
        let mut ledger = start(first.log.iter().filter(is_kept).cloned().collect());
        ledger.outcomes = first.outcomes.keys().map(|&number| (number, None)).collect();
        ledger.post(0, 1);
        ledger.run_for(Settings::default().progress_interval / 2);
        assert_eq!(ledger.ran_and_refused(), (1, 0), "{lengths:?}");
    }
}

/// The job that makes the changed answer may lose its core for longer than a new epoch takes.
#[test]
fn a_hotfix_answers_no_new_request_before_every_lane_has_checked_its_replay() {
    let start = |log, fee| {
        FEE.set(fee);
        let issuer = Issuer { build: Build(fee.into()), ..Issuer::default() };
        Ledger::with_lanes(2, (KeyWindow::default(), log), settings_that_never_refuse(), issuer)
    };
    let mut first = start(Vec::new(), 0);
    first.time_after_an_event_s();
    // A batch may be cut in one configuration, and be run and answered in the next.
    for (job, configuration) in (0..first.jobs).flat_map(|job| [(job, 0), (job, 1)]) {
        CONFIGURATION.set(configuration);
        let mut hotfix = Ledger { slow_job: Some(job), lane: 1, ..start(first.log.clone(), 1) };
        hotfix.post(3, 1);
        hotfix.run_for(Duration::from_secs(5));
        hotfix.unfinished.take().into_iter().for_each(|(shard, it)| hotfix.give(shard, it));
        hotfix.run_for(Duration::from_secs(1));
        assert_eq!(hotfix.ran_and_refused(), (0, 0), "job {job}");
        assert!(matches!(hotfix.stop, Some(Stop::Disagrees(_))), "job {job}: {:?}", hotfix.stop);

        let mut earlier = Ledger { lane: 1, ..start(hotfix.log, 0) };
        earlier.post(3, 1);
        earlier.run_for(Duration::from_secs(2));
        assert_eq!((earlier.ran_and_refused(), earlier.stop), ((1, 0), None), "job {job}");
    }
}

#[test]
fn a_hotfix_that_one_lane_refuses_leaves_no_answer_or_receipt_in_another() {
    let start = |log, fee, waivers| {
        FEE.set(fee);
        let issuer = Issuer { build: Build(fee.into()), waivers, ..Issuer::default() };
        Ledger::with_lanes(2, (KeyWindow::default(), log), settings_that_never_refuse(), issuer)
    };
    let is_refused = |ledger: &mut Ledger| {
        ledger.run_for(Duration::from_secs(1));
        ledger.stop.is_some()
    };
    let traces = [[0, 1], [1, 0]].map(|lanes| {
        let mut first = start(Vec::new(), 0, 0);
        for lane in lanes {
            first.lane = lane;
            first.post(0, 1);
            assert!(!is_refused(&mut first));
        }
        // The nodes are killed when both batches are in the log, and only lane 0's receipt.
        first.log.retain(|record| Receipts::decode(1, LaneId(1), record).unwrap().is_none());
        // That may lie any distance behind its batch, and the new run is slow to read it.
        first.log.sort_by_key(|record| Receipts::are_in(record));

        let mut hotfix = Ledger { away: Some(Away::Receipts(LaneId(0))), ..start(first.log, 1, 0) };
        assert!(!is_refused(&mut hotfix));
        // Lane 1's client tries again, under the key with that request's number.
        (hotfix.lane, hotfix.outcomes) = (1, (0..lanes[1].into()).map(|it| (it, None)).collect());
        hotfix.post(3, 1);
        assert!(!is_refused(&mut hotfix));
        hotfix.away = None;
        assert!(is_refused(&mut hotfix) && matches!(hotfix.stop, Some(Stop::Disagrees(_))));

        assert!(!is_refused(&mut start(hotfix.log.clone(), 0, 1)), "accepting changes fails");
        (hotfix.ran_and_refused().0, is_refused(&mut start(hotfix.log, 0, 0)))
    });
    assert!(traces == [(0, false); 2], "its answers, and whether going back halts: {traces:?}");
}
