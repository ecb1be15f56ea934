//! How far a replica gets while its guard holds calls back. A verdict on a poison event needs a
//! replay to get as far as the first run did, and no event to run under another's name.

mod ahead;
mod appends;
mod bursts;
mod floods;
mod pins;
mod producers;
mod put_off;
mod records;
mod scouts;
mod slow_epochs;
mod spills;
mod state_syncs;
mod successors;
mod timers;
mod unheard_siblings;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_api::erased::{CalendarTime, LedgerTime, StreamId};
use ledgerline_api::{Application, Event, Keys, Rejection, Table, Transaction};
use ledgerline_engine::{
    Call, CallId, CallKind, Finished, Guard, Input, Job, LogCommand, MeshCommand, Output, Replica,
    RestoredKeys, Ruling, Setup, Trace,
};
use ledgerline_protocol::batch::{Batch, Header, Sections};
use ledgerline_protocol::boundary::Boundary;
use ledgerline_protocol::{
    Checkpoint, ChunkBuilder, Epoch, LaneId, Layout, NodeId, Partition, Position, Receipts,
    Settings, ShardId,
};
use ledgerline_release::Format;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

const MARKS: Table<u32, Mark> = Table::new("marks", &["id"]);

#[derive(Serialize, Deserialize)]
struct Mark {
    is_set: bool,
}

#[derive(Deserialize)]
struct Touch {
    writes: Option<u32>,
    reads: Option<u32>,
}

thread_local! {
    /// Where in the stack each call of `declare` has been. The stack grows downwards.
    static DECLARED_AT: RefCell<Vec<usize>> = const { RefCell::new(Vec::new()) };
}

impl Event for Touch {
    type Output = &'static str;

    fn declare(&self, keys: &mut Keys) {
        DECLARED_AT.with_borrow_mut(|all| all.push((&raw const all).addr()));
        self.writes.inspect(|key| _ = keys.read_write(MARKS, key));
        self.reads.inspect(|key| _ = keys.read(MARKS, key));
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<&'static str, Rejection> {
        self.writes.inspect(|key| transaction.put(MARKS, key, &Mark { is_set: true }));
        // Its frame has 18 bytes, by which the tests choose where a slice ends.
        Ok("padded")
    }
}

/// Holds some events back from being applied, and notes each that it is asked about. They go by
/// epoch and position.
#[derive(Default)]
struct Holding {
    held: Vec<(u64, u64)>,
    reached: RefCell<BTreeSet<(u64, u64)>>,
    /// How many events it has let be parsed ahead of their turn.
    parsed_ahead: Cell<usize>,
}

impl Guard for Holding {
    fn enter(&self, call: &Call) -> Ruling {
        let event = (call.id.epoch.0, call.id.position);
        if call.id.kind != CallKind::Apply {
            return Ruling::Run;
        }
        self.reached.borrow_mut().insert(event);
        if self.held.contains(&event) { Ruling::Hold } else { Ruling::Run }
    }

    fn enter_ahead(&self, _: &Call) -> bool {
        self.parsed_ahead.update(|count| count + 1);
        true
    }

    fn held_calls(&self) -> Vec<CallId> {
        let call =
            |&(epoch, position)| CallId { epoch: Epoch(epoch), position, kind: CallKind::Apply };
        self.held.iter().map(call).collect()
    }

    fn leave(&self) -> bool {
        true
    }
}

/// A lone replica, with one source partition for each lane.
struct Bench {
    replica: Replica,
    guard: Holding,
    /// For each lane, the epoch and digest of its last batch, and its partition's next offset.
    heads: Vec<(Epoch, u64, i64)>,
    /// How many records the lanes have together.
    logged: i64,
    /// Those records, each with its offset.
    records: Vec<(LaneId, i64, Bytes)>,
    now: Duration,
    /// The stage whose finished jobs are kept in `delayed`, and not given back.
    delays: Option<&'static str>,
    delayed: Vec<Finished>,
    /// Whether the hub's next job is kept in `turn`, and not run. Later epochs then come early for their turns.
    delays_turn: bool,
    turn: Option<Job>,
    /// The records of receipts that it has appended.
    receipts: Vec<(LaneId, Bytes)>,
    /// The batches that it has cut itself. They never reach its log.
    appended: Vec<Bytes>,
    /// Whether its batches have the version before this release's.
    logs_old_batches: bool,
    /// Those of its next batch.
    time: LedgerTime,
    calendar: CalendarTime,
    format: Format,
    /// What it has asked of the mesh.
    mesh: Vec<MeshCommand>,
    done: Vec<Trace>,
    published: Vec<ledgerline_protocol::Results>,
}

impl Bench {
    fn new(lanes: u16, held: &[(u64, u64)], adjust: impl FnOnce(&mut Setup)) -> Bench {
        let application = Application::builder("desk", 1).table(MARKS);
        let application = application.stream::<Touch>("touches", lanes.into()).build().unwrap();
        let mut setup = Setup {
            layout: Layout::new(&application, 1, 1, lanes),
            application: Arc::new(application),
            ledger: 1,
            configuration: 0,
            node: NodeId { shard: ShardId(0), replica: 0 },
            settings: Settings::default(),
            spill: Default::default(),
            filter: Default::default(),
            issuer: Default::default(),
        };
        adjust(&mut setup);
        let genesis = Checkpoint::genesis(&setup.layout, []);
        let keys = RestoredKeys::new(&genesis, &setup.layout, setup.node.shard);
        Bench {
            replica: Replica::resume(setup, &genesis, keys, Duration::ZERO),
            guard: Holding { held: held.to_vec(), ..Holding::default() },
            heads: vec![(Epoch(0), 0, 0); lanes.into()],
            logged: 0,
            records: Vec::new(),
            now: Duration::ZERO,
            delays: None,
            delayed: Vec::new(),
            delays_turn: false,
            turn: None,
            receipts: Vec::new(),
            appended: Vec::new(),
            logs_old_batches: false,
            time: LedgerTime::START,
            calendar: CalendarTime(0),
            format: Format::default(),
            mesh: Vec::new(),
            done: Vec::new(),
            published: Vec::new(),
        }
    }

    /// Has the replica read a lane's next batch from the log.
    fn order(&mut self, lane: u16, boundary: Boundary, events: &[Value]) {
        let (epoch, follows, offset) = self.heads[usize::from(lane)];
        let header = Header {
            format: self.format,
            configuration: 0,
            lane: LaneId(lane),
            epoch: epoch.next(),
            follows,
            leading_replica: 0,
            boundary,
            time: self.time,
        };
        let (mut chunk, end) = (ChunkBuilder::default(), offset + events.len() as i64);
        for (offset, event) in (offset..).zip(events) {
            chunk.push(offset, Some(event.to_string().as_bytes()));
        }
        let [from, to] = [offset, end].map(|offset| Position { offset, ..Position::START });
        let partition = Partition::of_source(StreamId(0), lane.into());
        let runs = Vec::from_iter((end > offset).then(|| vec![chunk.finish(partition, from, to)]));
        let sections = Sections { runs: &runs, calendar: self.calendar, ..Sections::default() };
        let (batch, digest) = Batch::encode(1, header, sections);
        self.heads[usize::from(lane)] = (epoch.next(), digest, end);
        let version = self.logs_old_batches.then_some(4);
        let old = version.map(|version| [b"LLB", &[version][..], &batch[4..]].concat().into());
        let input = self.log(LaneId(lane), old.unwrap_or(batch));
        self.give(input);
    }

    fn log(&mut self, lane: LaneId, record: Bytes) -> Input {
        self.logged += 1;
        self.records.push((lane, self.logged, record.clone()));
        Input::Log { lane, records: vec![(self.logged, record)], at_end: true }
    }

    /// Runs the hub's job that was kept, and all that follows.
    fn take_turn(&mut self) {
        let finished = self.turn.take().and_then(|job| job.run_guarded(&self.guard));
        finished.into_iter().for_each(|it| self.give(Input::Finished(it)));
    }

    /// Runs all that follows from an input, one job after another.
    fn give(&mut self, input: Input) {
        let mut inputs = VecDeque::from([input]);
        while let Some(input) = inputs.pop_front() {
            self.replica.handle(input, self.now);
            while let Some(output) = self.replica.poll(self.now) {
                match output {
                    Output::FindTimers(search) => {
                        inputs.extend(search.run(|_, _| Ok::<_, ()>(())).map(Input::TimersFound))
                    }
                    Output::Job(job) if self.delays_turn && job.rank() == 0 => {
                        (self.delays_turn, self.turn) = (false, Some(job));
                    }
                    Output::Job(job) => match job.run_guarded(&self.guard) {
                        Some(it) if self.delays == Some(it.stage()) => self.delayed.push(it),
                        finished => inputs.extend(finished.map(Input::Finished)),
                    },
                    Output::Fetch(fetch) => {
                        let mut fetched = fetch.answer();
                        fetch.keys().for_each(|_| fetched.push(None));
                        inputs.push_back(Input::Fetched(fetched));
                    }
                    Output::Log(LogCommand::Append { lane, batch }) if Receipts::are_in(&batch) => {
                        self.receipts.push((lane, batch.clone()));
                        inputs.push_back(self.log(lane, batch));
                    }
                    Output::Log(LogCommand::Append { batch, .. }) => self.appended.push(batch),
                    Output::Log(LogCommand::Publish { results, .. }) => {
                        self.published.extend(results)
                    }
                    Output::Mesh(command) => self.mesh.push(command),
                    Output::Done(trace) => self.done.push(trace),
                    Output::Stop(stop) => panic!("{stop}"),
                    _ => {}
                }
            }
        }
    }
}

#[test]
fn a_backlog_behind_a_held_event_gets_as_far_in_whatever_order_its_lanes_are_read() {
    const EPOCHS: usize = 8;
    // Lanes 0 and 1 wait for the held event's row, and lane 2 has nothing to wait for.
    let released_after = |lanes: Vec<u16>| {
        let mut bench = Bench::new(3, &[(1, 0)], |setup| {
            setup.layout.limits.declared_bytes = 60_000;
            (setup.settings.ahead_bytes, setup.settings.batch_bytes) = (100_000, 2_000);
        });
        for lane in lanes {
            let events = vec![json!({"writes": 1}); if lane < 2 { 100 } else { 0 }];
            bench.order(lane, Boundary::None, &events);
        }
        bench.replica.report().released
    };
    let by_epoch = released_after([0, 1, 2].repeat(EPOCHS));
    assert!((Epoch(2)..Epoch(EPOCHS as u64)).contains(&by_epoch[2].1), "{by_epoch:?}");
    for lanes in [[0, 1, 2], [2, 1, 0], [1, 2, 0]] {
        let by_lane = lanes.into_iter().flat_map(|lane| [lane; EPOCHS]).collect();
        assert_eq!(released_after(by_lane), by_epoch, "{lanes:?}");
    }
}

#[test]
fn a_replay_tells_of_an_earlier_answer_that_it_has_no_room_for_or_has_yet_to_read() {
    // Lane 1's only event is in epoch 2, and reads what the held one writes.
    let run = |held: &[(u64, u64)], ahead_bytes, epochs| {
        let mut bench = Bench::new(2, held, |setup| setup.settings.ahead_bytes = ahead_bytes);
        let batches = [[vec![json!({"writes": 1})], vec![]], [vec![], vec![json!({"reads": 1})]]];
        for (lane, events) in batches.iter().take(epochs).flat_map(|it| (0..).zip(it)) {
            bench.order(lane, Boundary::None, events);
        }
        bench
    };
    // Only lane 1's receipt is given, as if the other lane were another shard's.
    let (lane, receipt) = run(&[], usize::MAX, 2).receipts.pop().unwrap();
    let told = |bench: &Bench| bench.replica.report().answered_earlier;
    for (ahead_bytes, epochs) in [(usize::MAX, 2), (1, 2), (usize::MAX, 1)] {
        let mut replay = run(&[(1, 0)], ahead_bytes, epochs);
        // A lane that ends without it, as after a loss of the log's tail, has no such answer.
        assert_eq!(told(&replay), []);
        let input = replay.log(lane, receipt.clone());
        replay.give(input);
        assert_eq!(told(&replay), [(LaneId(1), Epoch(2))], "{ahead_bytes} bytes, {epochs} epochs");
    }
    let unread = run(&[(1, 0)], usize::MAX, 0);
    assert_eq!(told(&unread), [(LaneId(0), Epoch(1)), (LaneId(1), Epoch(1))]);
}

#[test]
fn a_held_event_keeps_no_other_chunk_from_coming_to_its_own() {
    // No two events share a row, and each of four chunks has a quarter of them.
    let event = |key: u32| json!({"writes": key});
    let held = [(1, 50), (1, 101), (1, 195)];
    let mut bench = Bench::new(1, &held, |setup| setup.layout.limits.chunk_events = 50);
    bench.order(0, Boundary::None, &Vec::from_iter((0..200).map(event)));
    let reached = bench.guard.reached.take();
    assert!(held.iter().all(|event| reached.contains(event)), "{reached:?}");
    assert_eq!(bench.replica.report().released, [(LaneId(0), Epoch(0))]);
}

#[test]
fn an_event_without_rows_does_not_run_before_its_configuration_is_known_to_last() {
    for (boundary, runs) in [(Boundary::None, true), (Boundary::Configuration, false)] {
        let mut bench = Bench::new(1, &[], |_| {});
        bench.delays = Some("declare");
        bench.order(0, boundary, &[]);
        bench.order(0, Boundary::None, &[json!({})]);
        // The later batch is declared first. A shard without lane 0 learns of the end only from its keys.
        while let Some(declared) = bench.delayed.pop() {
            assert_eq!(bench.guard.reached.borrow().len(), 0);
            bench.give(Input::Finished(declared));
        }
        assert_eq!(bench.guard.reached.borrow().contains(&(2, 0)), runs);
    }
}

#[test]
fn a_run_that_is_early_enough_for_parts_gets_as_far_before_a_held_event_as_any_other() {
    // The events are four groups, and the first slice ends between lane 0's events and the held one.
    let event = |key: u32| json!({"writes": key % 4});
    let run = |held: &[(u64, u64)], end, is_early| {
        let mut bench = Bench::new(2, held, |setup| {
            (setup.layout.limits.slice_bytes, setup.layout.limits.small_row_bytes) = (2_700, 0);
            setup.settings.rows_per_job = 0;
        });
        bench.delays_turn = is_early;
        (0..2).for_each(|lane| bench.order(lane, Boundary::None, &[json!({"writes": 9})]));
        bench.order(0, Boundary::None, &Vec::from_iter((0..100).map(event)));
        bench.order(1, Boundary::None, &Vec::from_iter((100..end).map(event)));
        bench.take_turn();
        bench
    };
    for (end, is_early) in [(600, false), (600, true), (210, false), (210, true)] {
        assert_eq!(run(&[], end, is_early).done[1].parts > 1, is_early);
        for held in [(2, 1_000_100), (2, 1_000_101)] {
            let released = run(&[held], end, is_early).replica.report().released;
            let expected = [(LaneId(0), Epoch(2)), (LaneId(1), Epoch(1))];
            assert_eq!(released, expected, "{end}, {held:?}, {is_early}");
        }
    }
}

#[test]
fn an_event_that_is_declared_again_has_no_less_stack_than_at_first() {
    // Only the first call is guarded, so an overflow in the second would name no event.
    let mut bench = Bench::new(1, &[], |setup| setup.layout.limits.declared_bytes = 1);
    DECLARED_AT.take();
    bench.order(0, Boundary::None, &[json!({"writes": 1})]);
    let places = DECLARED_AT.take();
    assert!(places.len() > 1 && places[1..].iter().all(|&it| it >= places[0]), "{places:?}");
}
