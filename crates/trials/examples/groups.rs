//! Measures the largest group, and the CPU time of planning and executing, with and without
//! credits that commute. Eight real replicas run on one thread, with the log and mesh in memory.
//!
//! Run it with `cargo run --release -p ledgerline-trials --example groups [EVENTS_PER_EPOCH]`.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_api::Application;
use ledgerline_api::erased::{Declaration, Payload, StreamId, table_of};
use ledgerline_engine::*;
use ledgerline_trials::Stream;
use ledgerline_trials::load::{Accounts, Draft, Generator, Load, Preset};

const SHARDS: u16 = 8;
/// Refunds start after half a second.
const WARM_EPOCHS: u64 = 70;
const EPOCHS: u64 = 170;

fn main() {
    let events = std::env::args().nth(1).map_or(6_000, |text| text.parse().expect("a number"));
    let without_fx = Load { fx_share: 0.0, ..Load::STANDARD };
    println!(
        "| load | commute | largest group | executors | busiest executor | all executors | other jobs |"
    );
    for (name, load, refunds_first) in [
        ("standard", Load::STANDARD, false),
        ("hot-merchant", Preset::HotMerchant.load(), false),
        ("all-fx", Preset::AllFx.load(), false),
        ("one-group", Preset::OneGroup.load(), false),
        ("standard without FX", without_fx, false),
        ("standard, refunds first", Load::STANDARD, true),
        ("one-group, refunds first", Preset::OneGroup.load(), true),
    ] {
        for (commute, epochs) in [false, true].into_iter().zip(compare(load, events, refunds_first))
        {
            let median = |of: fn(&Measured) -> f64| {
                let mut values: Vec<f64> = epochs.iter().map(of).collect();
                values.sort_by(f64::total_cmp);
                values[values.len() / 2]
            };
            println!(
                "| {name} | {commute} | {:.1}% | {} | {:.2} ms | {:.2} ms | {:.2} ms |",
                median(|epoch| epoch.largest_percent),
                median(|epoch| epoch.executors_ms.len() as f64),
                median(|epoch| epoch.executors_ms.iter().copied().fold(0.0, f64::max)),
                median(|epoch| epoch.executors_ms.iter().sum()),
                median(|epoch| epoch.others_ms),
            );
        }
    }
}

/// The two clusters take turns at the same epochs, so that a busy machine slows both alike.
fn compare(load: Load, events: usize, refunds_first: bool) -> [Vec<Measured>; 2] {
    let mut generator = Generator::new(Accounts::new(40_000_000).unwrap(), load, 1).unwrap();
    let mut runs = [false, true].map(|commute| (Cluster::new(commute, refunds_first), Vec::new()));
    for epoch in 0..EPOCHS {
        let drafts: Vec<_> =
            (0..events).map(|_| generator.next(1_798_761_600_000 + epoch * 10)).collect();
        for (cluster, measured) in &mut runs {
            cluster.feed(drafts.iter().copied());
            // Events arrive just before their epoch may begin, so that it holds them all.
            cluster.settle(Duration::from_millis(epoch * 20));
            let figures = cluster.settle(Duration::from_millis(epoch * 20 + 20));
            measured.extend((epoch >= WARM_EPOCHS).then_some(figures));
        }
    }
    runs.map(|(_, measured)| measured)
}

#[derive(Default)]
struct Measured {
    largest_percent: f64,
    executors_ms: Vec<f64>,
    others_ms: f64,
}

struct Cluster {
    application: Arc<Application>,
    layout: Layout,
    /// Gives lane 0 to refunds alone, so that they come first in every epoch.
    refunds_first: bool,
    replicas: Vec<Replica>,
    inputs: VecDeque<(usize, Input)>,
    /// For each lane, the unread records, the next offset, and whether a read waits.
    logs: Vec<(Vec<(i64, Bytes)>, i64, bool)>,
    positions: BTreeMap<Partition, Position>,
    store: HashMap<Vec<u8>, Vec<u8>>,
}

impl Cluster {
    fn new(credits_commute: bool, refunds_first: bool) -> Cluster {
        let application = Arc::new(tallyway::application());
        let layout = Layout { credits_commute, ..Layout::new(&application, SHARDS, 1, SHARDS) };
        let settings = Settings {
            checkpoint_interval: Duration::from_secs(3600),
            publishes: false,
            ..Settings::default()
        };
        let replica = |node| {
            let (application, layout, settings) =
                (application.clone(), layout.clone(), settings.clone());
            let genesis = Checkpoint::genesis(&layout, []);
            let setup = Setup { application, ledger: 1, era: 0, layout, node, settings };
            Replica::new(setup, &genesis, Duration::ZERO)
        };
        let replicas = layout.all_nodes().map(replica).collect();
        let at_end =
            |lane: LaneId| (lane.0.into(), Input::Log { lane, records: Vec::new(), at_end: true });
        let inputs = layout.all_lanes().map(at_end).collect();
        let logs = vec![Default::default(); SHARDS.into()];
        let (positions, store) = Default::default();
        Cluster { application, layout, refunds_first, replicas, inputs, logs, positions, store }
    }

    fn feed(&mut self, drafts: impl Iterator<Item = Draft>) {
        let mut chunks: BTreeMap<Partition, (ChunkBuilder, i64)> = BTreeMap::new();
        for draft in drafts {
            let stream = self.application.stream_named(draft.stream.name()).unwrap();
            let json = draft.json();
            self.open_accounts(stream, &json);
            let mut partition = Partition { stream, index: draft.partition };
            while self.refunds_first
                && (self.layout.lane_of(partition).0 == 0) != (draft.stream == Stream::Refunds)
            {
                partition.index += 1;
            }
            let first = self.positions.get(&partition).map_or(0, |position| position.offset);
            let (chunk, offset) =
                chunks.entry(partition).or_insert((ChunkBuilder::default(), first));
            chunk.push(*offset, Some(json.as_bytes()), None);
            *offset += 1;
        }
        for (partition, (chunk, offset)) in chunks {
            let to = Position { leader_epoch: 0, offset };
            let from = self.positions.insert(partition, to).unwrap_or_default();
            let home = self.layout.lane_of(partition).0.into();
            self.inputs.push_back((home, Input::Source(chunk.finish(partition, from, to))));
        }
    }

    /// Makes up rows that let the event be applied, which is quicker than loading 40 million.
    fn open_accounts(&mut self, stream: StreamId, json: &str) {
        let mut declaration = Declaration::default();
        self.application.declare(stream, Payload::Value(json.as_bytes()), &mut declaration);
        let currencies: Vec<_> =
            json.split(r#""currency":""#).skip(1).map(|rest| &rest[..3]).collect();
        for (index, (key, _)) in declaration.keys().enumerate() {
            let table = &self.application.tables()[usize::from(table_of(key).0)];
            let line = match table.name() {
                "entries" => continue,
                "limits" => "0,1000000000,20819,0".to_owned(),
                "fx_positions" => "USD,1000000000000,0".to_owned(),
                _ => format!("0,{},5000000000", currencies[(index - 1).min(currencies.len() - 1)]),
            };
            let mut row = Vec::new();
            table.encode_text(line.split(','), &mut Vec::new(), &mut row).unwrap();
            self.store.entry(key.to_vec()).or_insert(row);
        }
    }

    /// Runs until nothing is left to do at this time.
    fn settle(&mut self, now: Duration) -> Measured {
        let mut measured = Measured::default();
        loop {
            for node in 0..self.replicas.len() {
                while let Some(output) = self.replicas[node].poll(now) {
                    self.carry_out(node, output, &mut measured);
                }
            }
            if self.inputs.is_empty() {
                return measured;
            }
            self.inputs.drain(..).for_each(|(node, input)| self.replicas[node].handle(input, now));
        }
    }

    fn carry_out(&mut self, node: usize, output: Output, measured: &mut Measured) {
        match output {
            Output::Mesh(MeshCommand::Send(to, message)) => {
                let from = NodeId { shard: ShardId(node as u16), replica: 0 };
                self.inputs.push_back((to.shard.0.into(), Input::Peer(from, message)));
            }
            Output::Job(job) => {
                let (executes, started_ms) = (job.is_urgent(), cpu_ms());
                self.inputs.push_back((node, Input::Finished(job.run())));
                match executes {
                    true => measured.executors_ms.push(cpu_ms() - started_ms),
                    false => measured.others_ms += cpu_ms() - started_ms,
                }
            }
            Output::Fetch(fetch) => {
                let mut fetched = fetch.answer();
                fetch.keys().for_each(|key| fetched.push(self.store.get(key).map(Vec::as_slice)));
                self.inputs.push_back((node, Input::Fetched(fetched)));
            }
            Output::Log(LogCommand::ReadLog { .. }) => self.logs[node].2 = true,
            Output::Log(LogCommand::Append { batch, .. }) => {
                let (unread, offset, _) = &mut self.logs[node];
                unread.push((*offset, batch));
                *offset += 1;
            }
            Output::Done(trace) => {
                measured.largest_percent =
                    100.0 * f64::from(trace.largest_group) / f64::from(trace.all_events);
            }
            Output::Stop(stop) => panic!("{stop}"),
            _ => {}
        }
        if let (unread, _, waits @ true) = &mut self.logs[node]
            && !unread.is_empty()
        {
            *waits = false;
            let (lane, records) = (LaneId(node as u16), std::mem::take(unread));
            self.inputs.push_back((node, Input::Log { lane, records, at_end: true }));
        }
    }
}

fn cpu_ms() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e3 + time.tv_nsec as f64 / 1e6
}
