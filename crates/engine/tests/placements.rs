//! Two shards whose builds place one rare key in different slots never answer from both.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use ledgerline_api::erased::{LedgerTime, StreamId};
use ledgerline_api::{Application, Event, Keys, Placement, Rejection, Table, Transaction};
use ledgerline_engine::{
    Input, LogCommand, MeshCommand, Output, Replica, RestoredKeys, Setup, Spill, SpillStore, Stop,
};
use ledgerline_protocol::batch::{Batch, Header, Sections};
use ledgerline_protocol::boundary::Boundary;
use ledgerline_protocol::{
    Checkpoint, ChunkBuilder, Epoch, LaneId, Layout, NodeId, Partition, Position, Receipt,
    Settings, ShardId,
};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

const RARE: &str = "a rare key";

/// What an epoch may declare and still be planned.
const DECLARED_BYTES: usize = 200_000;

const fn marks<const IS_EDITED: bool>() -> Table<String, Mark> {
    Table::new("marks", &["id"]).placed_by(|key| match IS_EDITED && key == RARE {
        true => Placement::of(&0),
        false => Placement::of(key),
    })
}

#[derive(Serialize, Deserialize)]
struct Mark {
    is_set: bool,
}

#[derive(Deserialize)]
struct Touch<const IS_EDITED: bool> {
    writes: Option<String>,
    reads: Option<String>,
}

impl<const IS_EDITED: bool> Event for Touch<IS_EDITED> {
    type Output = ();

    fn declare(&self, keys: &mut Keys) {
        self.writes.as_ref().inspect(|key| _ = keys.read_write(marks::<IS_EDITED>(), *key));
        self.reads.as_ref().inspect(|key| _ = keys.read(marks::<IS_EDITED>(), *key));
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<(), Rejection> {
        let mark = Mark { is_set: true };
        self.writes.as_ref().inspect(|key| transaction.put(marks::<IS_EDITED>(), *key, &mark));
        Ok(())
    }
}

fn build<const IS_EDITED: bool>() -> Application {
    let application = Application::builder("desk", 1).table(marks::<IS_EDITED>());
    application.stream::<Touch<IS_EDITED>>("touches", 64).build().unwrap()
}

/// Counts the bytes that it is given.
struct CountingSpill(Arc<AtomicUsize>);

impl SpillStore for CountingSpill {
    fn keep(self: Arc<Self>, bytes: Bytes) -> Bytes {
        self.0.fetch_add(bytes.len(), Relaxed);
        bytes
    }

    fn note_reading(&self, _: usize) {}
}

/// One replica and one lane for each shard.
struct Cluster {
    replicas: Vec<Replica>,
    stops: Vec<Stop>,
    is_unplanned: bool,
    spilled_bytes: Arc<AtomicUsize>,
}

impl Cluster {
    /// Runs one epoch, in which only lane 0 has events.
    fn run(builds: impl ExactSizeIterator<Item = Application>, events: &[Value]) -> Cluster {
        let (shards, spilled_bytes) = (builds.len() as u16, Arc::<AtomicUsize>::default());
        let start = |(shard, application)| {
            let mut setup = Setup {
                layout: Layout::new(&application, shards, 1, shards),
                application: Arc::new(application),
                ledger: 1,
                configuration: 0,
                node: node(shard),
                settings: Settings::default(),
                spill: Spill::new(CountingSpill(spilled_bytes.clone())),
                threads: Default::default(),
                filter: Default::default(),
                issuer: Default::default(),
            };
            setup.layout.limits.declared_bytes = DECLARED_BYTES;
            let genesis = Checkpoint::genesis(&setup.layout, []);
            let keys = RestoredKeys::new(&genesis, &setup.layout, setup.node.shard);
            Replica::resume(setup, &genesis, keys, Duration::ZERO)
        };
        let replicas = (0..).zip(builds).map(start).collect();
        let mut this = Cluster { replicas, stops: Vec::new(), is_unplanned: false, spilled_bytes };
        for lane in 0..shards {
            this.give(lane, first_batch(lane, if lane == 0 { events } else { &[] }));
        }
        this
    }

    fn give(&mut self, shard: u16, input: Input) {
        let mut inputs = VecDeque::from([(shard, input)]);
        while let Some((shard, input)) = inputs.pop_front() {
            let replica = &mut self.replicas[usize::from(shard)];
            replica.handle(input, Duration::ZERO);
            while let Some(output) = replica.poll(Duration::ZERO) {
                match output {
                    Output::Job(job) => inputs.push_back((shard, Input::Finished(job.run()))),
                    Output::Fetch(fetch) => {
                        let mut fetched = fetch.answer();
                        fetch.keys().for_each(|_| fetched.push(None));
                        inputs.push_back((shard, Input::Fetched(fetched)));
                    }
                    Output::Mesh(MeshCommand::Send(to, message)) => {
                        inputs.push_back((to.shard.0, Input::Peer(node(shard), message)));
                    }
                    Output::Log(LogCommand::Append { lane, batch }) if Receipt::are_in(&batch) => {
                        let records = vec![(1, batch)];
                        inputs.push_back((shard, Input::Log { lane, records, at_end: true }));
                    }
                    Output::Done(trace) => self.is_unplanned |= trace.unplanned,
                    Output::Stop(stop) => self.stops.push(stop),
                    _ => {}
                }
            }
        }
    }

    fn is_done(&self) -> bool {
        self.stops.is_empty() && self.replicas.iter().all(|it| it.report().done == Epoch(1))
    }
}

fn node(shard: u16) -> NodeId {
    NodeId { shard: ShardId(shard), replica: 0 }
}

fn first_batch(lane: u16, events: &[Value]) -> Input {
    let header = Header {
        configuration: 0,
        lane: LaneId(lane),
        epoch: Epoch(1),
        follows: 0,
        leading_replica: 0,
        boundary: Boundary::None,
        time: LedgerTime::START,
    };
    let (mut chunk, end) = (ChunkBuilder::default(), events.len() as i64);
    for (offset, event) in (0..).zip(events) {
        chunk.push(offset, Some(event.to_string().as_bytes()));
    }
    let [from, to] = [0, end].map(|offset| Position { offset, ..Position::START });
    let partition = Partition { stream: StreamId(0), index: lane.into() };
    let runs = Vec::from_iter((end > 0).then(|| vec![chunk.finish(partition, from, to)]));
    let (batch, _) = Batch::encode(1, header, Sections { runs: &runs, ..Sections::default() });
    Input::Log { lane: LaneId(lane), records: vec![(0, batch)], at_end: true }
}

fn after_common_keys(count: u32, last: Value) -> Vec<Value> {
    (0..count).map(|key| json!({"writes": format!("{key:0100}")})).chain([last]).collect()
}

#[test]
fn a_shard_stops_at_a_key_that_it_places_elsewhere_however_many_come_before_it() {
    // The lists are short, too long for a plan, of an epoch that declares too much, and spilled.
    for usage in ["writes", "reads"] {
        for (shards, count) in [(2, 0), (2, 300), (2, 1_000), (4, 1_000), (16, 40)] {
            let events = after_common_keys(count, json!({usage: RARE}));
            for edited in 0..shards {
                let builds = (0..shards)
                    .map(|it| [build::<false>, build::<true>][usize::from(it == edited)]());
                let Cluster { stops, .. } = Cluster::run(builds, &events);
                let case = format!("{usage} after {count} keys, edited on {edited} of {shards}");
                assert_eq!(stops.first(), Some(&Stop::Misplaced("marks".into())), "{case}");
            }
            assert!(Cluster::run((0..shards).map(|_| build::<true>()), &events).is_done());
        }
    }
}

#[test]
fn many_copies_of_a_list_are_spilled_and_leave_their_epoch_planned() {
    for (shards, is_spilled) in [(2, false), (16, true)] {
        let events = after_common_keys(40, json!({}));
        let cluster = Cluster::run((0..shards).map(|_| build::<false>()), &events);
        assert!(cluster.is_done() && !cluster.is_unplanned);
        assert_eq!(cluster.spilled_bytes.load(Relaxed) > 0, is_spilled);
    }
}
