//! Two replicas that cannot hear each other race to order events whose schemas they must look up.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_api::erased::{StreamId, read_headers};
use ledgerline_api::{Application, Event, Fields, Keys, Rejection, Transaction};
use ledgerline_engine::{Input, LogCommand, Output, Replica, RestoredKeys, Setup};
use ledgerline_formats::avro::{self, Field, Type};
use ledgerline_formats::{Decoder, Encoder, Format, Schema, Target};
use ledgerline_protocol::schemas::TopicSchema;
use ledgerline_protocol::{
    Checkpoint, ChunkBuilder, LaneId, Layout, NodeId, OutputId, Partition, Position, Results,
    Settings, ShardId, StreamRoute, StreamTopic,
};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

const LANE: LaneId = LaneId(0);
const COPIES: ledgerline_api::Output<Note> = ledgerline_api::Output::new("copies");
const COPIED: OutputId = OutputId(0);
const NEVER_REGISTERED: u32 = 1_000_000;
/// The output's schema has too small a type for it.
const LARGE: u64 = 1 << 40;

#[derive(Clone, Serialize, Deserialize)]
struct Note {
    number: u64,
}

impl Event for Note {
    type Output = Note;

    fn declare(&self, _: &mut Keys) {}

    fn apply(&self, transaction: &mut Transaction) -> Result<Note, Rejection> {
        transaction.emit(COPIES, "", self);
        Ok(self.clone())
    }
}

/// Where `number` lies depends on the id, so a wrong schema shows.
fn target(id: u32, kind: Type) -> Target {
    let names = (0..id % 5).map(|it| format!("padding{it}")).chain(["number".into()]);
    let fields = names.map(|name| Field { name: name.into(), kind: 0, default: None }).collect();
    let schema = avro::Schema { types: vec![kind, Type::Record(fields)], root: 1 };
    Target {
        id,
        schema: Schema::new(Format::Avro(schema)).unwrap(),
        message: Vec::new(),
        leaves_out: Vec::new(),
    }
}

fn partition(index: usize) -> Partition {
    Partition::of_source(StreamId(0), index as u32)
}

struct Node {
    replica: Replica,
    appends: VecDeque<Bytes>,
    reads_log_at: Option<i64>,
    /// For each source partition that it follows, how far it has read.
    readers: BTreeMap<usize, usize>,
    /// Each id, after the time from which it may be looked up.
    look_ups: BTreeSet<(Duration, u32)>,
    reaches_registry: bool,
}

impl Node {
    fn start(replica: u8, now: Duration) -> Node {
        let application = Application::builder("desk", 1).stream::<Note>("notes", 2);
        let application = application.output(COPIES, 1).build().unwrap();
        let route =
            StreamRoute { uses_registry: true, ..StreamRoute::from_source(StreamId(0), "notes") };
        let topic = StreamTopic::Output(COPIED);
        let schemas = vec![TopicSchema { topic, origin: 0, target: target(0, Type::Int) }];
        let layout = Layout { routes: vec![route], schemas, ..Layout::new(&application, 1, 2, 1) };
        let genesis =
            Checkpoint::genesis(&layout, [0, 1].map(|it| (partition(it), Position::new(0, 0))));
        let setup = Setup {
            application: Arc::new(application),
            ledger: 1,
            configuration: 0,
            layout,
            node: NodeId { shard: ShardId(0), replica },
            settings: Settings {
                publishes: true,
                checkpoint_interval: Duration::from_secs(1 << 20),
                ..Settings::default()
            },
            spill: Default::default(),
            filter: Default::default(),
            issuer: Default::default(),
        };
        let keys = RestoredKeys::new(&genesis, &setup.layout, ShardId(0));
        let replica = Replica::resume(setup, &genesis, keys, now);
        let (appends, reads_log_at, readers, look_ups) = Default::default();
        Node { replica, appends, reads_log_at, readers, look_ups, reaches_registry: true }
    }
}

struct World {
    nodes: [Node; 2],
    now: Duration,
    random: SmallRng,
    log: Vec<Bytes>,
    sources: [Vec<Vec<u8>>; 2],
    /// The registry has the ids up to this.
    registered: u32,
    /// Each record's value, and whether it has the header of a misfit.
    published: BTreeMap<(Partition, u64), (Vec<u8>, bool)>,
}

impl World {
    fn new(seed: u64) -> World {
        let (now, log, sources, published) = Default::default();
        let (nodes, random) =
            ([0, 1].map(|it| Node::start(it, now)), SmallRng::seed_from_u64(seed));
        World { nodes, now, random, log, sources, registered: 1, published }
    }

    fn produce(&mut self, index: usize, id: u32, number: u64) -> (Partition, u64) {
        let event =
            json!({"padding0": 0, "padding1": 1, "padding2": 2, "padding3": 3, "number": number});
        let (target, event) = (target(id, Type::Long), event.to_string());
        self.sources[index]
            .push(Encoder::default().encode(&target, event.as_bytes()).unwrap().record.into());
        (partition(index), self.sources[index].len() as u64 - 1)
    }

    fn result(&self, event: (Partition, u64)) -> Value {
        self.published.get(&event).map_or(Value::Null, |it| serde_json::from_slice(&it.0).unwrap())
    }

    fn run(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            self.now += Duration::from_millis(self.random.random_range(0..8));
            let node = self.random.random_range(0..2);
            let input = self.draw_input(node);
            self.give(node, input);
        }
    }

    fn draw_input(&mut self, node: usize) -> Option<Input> {
        let node = &mut self.nodes[node];
        match self.random.random_range(0..5) {
            index @ (0 | 1) => {
                let (records, mut chunk) = (&self.sources[index], ChunkBuilder::default());
                let from = std::mem::replace(node.readers.get_mut(&index)?, records.len());
                (from..records.len()).for_each(|it| chunk.push(it as i64, Some(&records[it])));
                let [from, to] = [from, records.len()].map(|it| Position::new(0, it as i64));
                (from < to).then(|| Input::Source(chunk.finish(partition(index), from, to)))
            }
            2 => {
                self.log.extend(node.appends.drain(..));
                None
            }
            3 => {
                let from = node.reads_log_at.take()?;
                let records = (0..).zip(&self.log).skip(from as usize);
                let records = records.map(|(offset, it)| (offset, it.clone())).collect();
                Some(Input::Log { lane: LANE, records, at_end: true })
            }
            _ => {
                node.look_ups.first().filter(|it| it.0 <= self.now && node.reaches_registry)?;
                let (_, id) = node.look_ups.pop_first()?;
                let schema = (id <= self.registered).then(|| target(id, Type::Long).schema);
                Some(Input::Schema { lane: LANE, id, resolution: schema.ok_or("missing".into()) })
            }
        }
    }

    fn give(&mut self, index: usize, input: Option<Input>) {
        input.into_iter().for_each(|input| self.nodes[index].replica.handle(input, self.now));
        while let Some(output) = self.nodes[index].replica.poll(self.now) {
            let node = &mut self.nodes[index];
            match output {
                Output::Job(job) => node.replica.handle(Input::Finished(job.run()), self.now),
                Output::Log(LogCommand::Append { batch, .. }) => node.appends.push_back(batch),
                Output::Log(LogCommand::ReadLog { offset, .. }) => node.reads_log_at = Some(offset),
                Output::Log(LogCommand::Follow { partition, from }) => {
                    let reader = node.readers.entry(partition.index as usize).or_default();
                    *reader = (from.offset as usize).max(*reader);
                }
                Output::Log(LogCommand::Publish { results, .. }) => {
                    results.iter().for_each(|results| self.publish(results));
                }
                Output::LookUpSchema { id, after, .. } => {
                    _ = node.look_ups.insert((self.now + after, id))
                }
                Output::Stop(stop) => panic!("{stop}"),
                _ => {}
            }
        }
    }

    fn publish(&mut self, results: &Results) {
        for (number, record) in (results.first..).zip(results.whole_records()) {
            let is_misfit = read_headers(record.raw_headers).any(|it| it.0 == b"ledgerline-misfit");
            let record = (record.value.unwrap().to_vec(), is_misfit);
            let first = self.published.entry((results.partition, number)).or_insert(record.clone());
            assert_eq!(*first, record);
        }
    }
}

const WHILE: Duration = Duration::from_secs(10);

#[test]
fn every_event_gets_its_own_schema_through_races_outages_restarts_and_more_ids_than_a_lane_keeps() {
    for seed in 0..10 {
        let (mut world, mut sent) = (World::new(seed), Vec::new());
        for number in 0..1000 {
            let node = world.random.random_range(0..2);
            let id = match world.random.random_range(0..10) {
                0 => NEVER_REGISTERED + world.random.random_range(0..3),
                1..5 => world.random.random_range(1..=world.registered),
                _ => {
                    world.registered += 1;
                    world.registered
                }
            };
            sent.push((world.produce(node, id, number), id));
            match world.random.random_range(0..300) {
                0 => world.nodes[node] = Node::start(node as u8, world.now),
                1..10 => world.nodes[node].reaches_registry ^= true,
                _ => world.run(Duration::from_millis(100)),
            }
        }
        world.nodes.iter_mut().for_each(|node| node.reaches_registry = true);
        world.run(10 * WHILE);
        for (number, (event, id)) in sent.into_iter().enumerate() {
            let result = world.result(event);
            let is_right = if id < NEVER_REGISTERED {
                result["number"] == number
            } else {
                result["detail"] == "missing"
            };
            assert!(is_right, "seed {seed}: event {number} of schema {id} got {result}");
        }
    }
}

#[test]
fn a_silent_registry_holds_only_the_partition_that_needs_it_and_no_replay() {
    let mut world = World::new(0);
    world.produce(0, 1, 0);
    world.run(WHILE);
    (world.nodes, world.registered) = ([0, 1].map(|it| Node::start(it, world.now)), 2);
    world.nodes.iter_mut().for_each(|node| node.reaches_registry = false);
    let events = [(0, 1), (0, 2), (0, 1), (1, 1)].map(|(index, id)| world.produce(index, id, 7));
    (0..10_000).for_each(|it| _ = world.produce(0, NEVER_REGISTERED + it, 0));
    world.run(10 * WHILE);
    let numbers = |world: &World| events.map(|it| world.result(it).get("number").cloned());
    assert_eq!(numbers(&world), [Some(json!(7)), None, None, Some(json!(7))]);
    assert!(world.result(events[1]).is_null());
    assert!(world.nodes.iter().all(|node| node.look_ups.len() <= 32));

    world.nodes[1].reaches_registry = true;
    world.run(WHILE);
    assert!(numbers(&world).iter().all(|it| *it == Some(json!(7))));
}

#[test]
fn an_id_that_was_used_before_it_was_registered_serves_later_events() {
    let mut world = World::new(0);
    let early = [0, 1].map(|index| world.produce(index, 2, 7));
    world.run(WHILE);
    world.registered = 2;
    let late = world.produce(0, 2, 7);
    world.run(WHILE);
    assert!(early.iter().all(|&it| world.result(it)["reason"] == "malformed"));
    assert_eq!(world.result(late)["number"], 7);
}

#[test]
fn plain_json_still_runs_and_a_record_that_poses_as_decoded_does_not() {
    let mut world = World::new(0);
    world.produce(0, 1, 7);
    let (schema, record) = (target(1, Type::Long).schema, &world.sources[0][0]);
    let fields = Decoder::default().decode(&schema, record).unwrap().to_vec();
    world.sources[1] = vec![br#"{"number":7}"#.into(), fields];
    world.run(WHILE);
    assert_eq!(world.result((partition(1), 0))["number"], 7);
    assert_eq!(world.result((partition(1), 1))["reason"], "malformed");
}

#[test]
fn an_output_is_written_in_its_schema_and_a_record_that_does_not_fit_stays_json() {
    let mut world = World::new(0);
    world.produce(0, 1, 7);
    world.produce(0, 1, LARGE);
    world.run(WHILE);
    let [fit, misfit] = [0, 1].map(|it| (COPIED.partition(0), it));
    let (schema, mut decoder) = (target(0, Type::Int).schema, Decoder::default());
    let fields = Fields::of(decoder.decode(&schema, &world.published[&fit].0).unwrap()).unwrap();
    assert_eq!((fields.deserialize::<Note>().unwrap().number, world.published[&fit].1), (7, false));
    assert_eq!(
        (world.result(misfit), world.published[&misfit].1),
        (json!({"number": LARGE}), true)
    );
}
