//! Prints what each stage of an epoch costs beside its floor, for events posted to one real replica.
//!
//! All of it runs on one thread, with the order log in memory and every row made up when it is
//! fetched. So the figures are the engine's own work, without disks, sockets or waiting.
//! Only a part of `hub` is serial.

mod bank;
mod floors;
mod statements;

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use clap::Parser;
use ledgerline_api::Application;
use ledgerline_api::erased::{Declaration, EventPayload, StreamId, TableSchema, table_of};
use ledgerline_engine::{Fetch, Input, LogCommand, Output, Replica, Setup};
use ledgerline_protocol::{
    Checkpoint, Epoch, LaneId, Layout, NodeId, Post, Request, RequestKey, Settings, ShardId, Ticket,
};
use ledgerline_trials::load::{Accounts, Generator, Preset};
use rustix::time::{ClockId, clock_gettime};

use crate::floors::Specimen;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const NODE: NodeId = NodeId { shard: ShardId(0), replica: 0 };
const LINES_PER_REQUEST: usize = 1000;
const EPOCH_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Parser)]
struct Arguments {
    /// The events in an epoch.
    #[arg(long, default_value_t = 8000)]
    events: usize,
    /// How many epochs to run. The first third is not counted.
    #[arg(long, default_value_t = 150)]
    epochs: u32,
    /// The shape of the load.
    #[arg(long, value_enum, default_value = "standard")]
    load: Preset,
    /// Also makes the records for Kafka.
    #[arg(long)]
    publish: bool,
    /// Runs a plain bank in place of Tallyway. Its events have so many members that it ignores.
    #[arg(long, value_name = "MEMBERS")]
    bank: Option<usize>,
    /// Has that bank parse its events ahead.
    #[arg(long, requires = "bank")]
    parse_ahead: bool,
    /// Runs a bank that appends to statements and looks rows up.
    #[arg(long, conflicts_with = "bank")]
    statements: bool,
}

struct Rig {
    application: Arc<Application>,
    replica: Replica,
    inputs: VecDeque<Input>,
    /// The batches that have not been read back, and whether the replica has asked for them.
    log: (Vec<(i64, Bytes)>, bool),
    appended: i64,
    /// Every account is made up in the currency of the first event that names it.
    currencies: HashMap<Vec<u8>, [u8; 3]>,
    /// For each stage of the current epoch, the time of all its jobs and of the longest.
    spent: BTreeMap<&'static str, (Duration, Duration)>,
    rejected: u32,
    /// The events of the last epoch.
    specimens: Vec<Specimen>,
}

fn main() {
    let arguments = Arguments::parse();
    let mut rig = Rig::new(&arguments);
    let accounts = Accounts::new(40_000_000).expect("that is the standard size");
    let mut generator = Generator::new(accounts, arguments.load.load(), 1).expect("it is a preset");
    let mut number = 0;
    let mut next_event = || {
        number += 1;
        if arguments.statements {
            return ("transfers", statements::order(number));
        }
        let Some(members) = arguments.bank else {
            let draft = generator.next(1_798_761_600_000);
            return (draft.stream.name(), draft.json());
        };
        ("transfers", bank::transfer(number, members))
    };
    let mut samples: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for epoch in 0..arguments.epochs {
        let now = EPOCH_INTERVAL * (epoch + 1);
        // The first batches are small, and each may be twice the one before.
        rig.post(&mut next_event, arguments.events.min(128 << epoch.min(16)), epoch);
        rig.settle(now);
        for (stage, times) in std::mem::take(&mut rig.spent) {
            samples
                .entry(stage)
                .or_default()
                .extend((epoch > arguments.epochs / 3).then_some(times));
        }
    }
    let floors = floors::measure(&rig.specimens);
    println!("CPU ns an event best tenth  median  longest job  floor");
    for (stage, times) in samples.into_iter().filter(|(_, times)| !times.is_empty()) {
        let (mut all, mut longest): (Vec<_>, Vec<_>) = times.into_iter().unzip();
        all.sort();
        longest.sort();
        let [best, median, longest] =
            [all[all.len() / 10], all[all.len() / 2], longest[all.len() / 10]]
                .map(|time| time.as_nanos() / arguments.events as u128);
        let floor = floors.get(stage).unwrap_or(&0);
        println!("{stage:<15} {best:>10} {median:>7} {longest:>12} {floor:>6}");
    }
    let events = arguments.events as f64 * f64::from(arguments.epochs);
    println!("{:.1}% of the events were rejected", 100.0 * f64::from(rig.rejected) / events);
}

impl Rig {
    fn new(arguments: &Arguments) -> Rig {
        let application = Arc::new(match arguments.bank {
            Some(_) => bank::application(arguments.parse_ahead),
            None if arguments.statements => statements::application(),
            None => tallyway::application(),
        });
        let layout = Layout::new(&application, 1, 1, 1);
        let checkpoint = Checkpoint::genesis(&layout, []);
        let settings = Settings {
            checkpoint_interval: Duration::from_secs(3600),
            checkpoint_bytes: u64::MAX,
            unsaved_bytes: u64::MAX,
            batch_events: 60_000,
            batch_bytes: 64 << 20,
            batch_keys: 1 << 22,
            publishes: arguments.publish,
            ..Settings::default()
        };
        let setup = Setup {
            application: application.clone(),
            ledger: 1,
            configuration: 0,
            node: NODE,
            layout,
            settings,
            spill: Default::default(),
            filter: Default::default(),
            issuer: Default::default(),
        };
        let keys =
            ledgerline_engine::RestoredKeys::new(&checkpoint, &setup.layout, setup.node.shard);
        Rig {
            application,
            replica: Replica::resume(setup, &checkpoint, keys, Duration::ZERO),
            inputs: [Input::Log { lane: LaneId(0), records: Vec::new(), at_end: true }].into(),
            log: Default::default(),
            appended: 0,
            currencies: HashMap::new(),
            spent: BTreeMap::new(),
            rejected: 0,
            specimens: Vec::new(),
        }
    }

    /// Queues the requests of one epoch.
    fn post(
        &mut self,
        mut next_event: impl FnMut() -> (&'static str, String),
        events: usize,
        epoch: u32,
    ) {
        let mut streams: BTreeMap<StreamId, Vec<String>> = BTreeMap::new();
        let mut declaration = Declaration::default();
        self.currencies.clear();
        self.specimens.clear();
        for _ in 0..events {
            let (stream, json) = next_event();
            let stream = self.application.stream_named(stream).expect("it is there");
            let event = EventPayload::Value(json.as_bytes());
            self.application.declare(stream, event, &mut declaration);
            let fields: serde_json::Value = serde_json::from_str(&json).expect("it is JSON");
            let payer =
                if fields["payment"].is_null() { ["from", "wallet"] } else { ["merchant"; 2] };
            for (key, _) in declaration.keys() {
                let table = &self.application.tables()[usize::from(table_of(key).0)];
                if ["wallets", "merchants"].contains(&table.name()) {
                    let id: u64 = table
                        .key_to_text(key)
                        .ok()
                        .and_then(|id| id.parse().ok())
                        .expect("it is a number");
                    let pays = payer.iter().any(|name| fields[name] == id);
                    let side = if pays || fields["fx"].is_null() { &fields } else { &fields["fx"] };
                    let code = side["currency"].as_str().and_then(|it| it.as_bytes().first_chunk());
                    self.currencies.entry(key.to_vec()).or_insert(*code.expect("it has one"));
                }
            }
            let keys = declaration.keys().map(|(key, _)| key.to_vec()).collect();
            self.specimens.push(Specimen { json: json.clone(), keys });
            streams.entry(stream).or_default().push(json);
        }
        for (stream, events) in streams {
            for lines in events.chunks(LINES_PER_REQUEST) {
                let number = u64::from(epoch) << 32 | self.inputs.len() as u64;
                let request = Request {
                    ticket: Ticket { node: NODE, number },
                    key: RequestKey([number, 0]),
                    is_keyed: true,
                    fingerprint: 0,
                    stream,
                    lines: lines.len() as u16,
                    sent_ms: None,
                    after: Epoch(self.appended as u64),
                };
                let post = Post::new(request, lines.iter().map(String::as_bytes));
                self.inputs.push_back(Input::Post { post, is_new: true });
            }
        }
    }

    /// Runs the replica until it has nothing to do.
    fn settle(&mut self, now: Duration) {
        loop {
            let start = cpu_time();
            self.inputs.drain(..).for_each(|input| self.replica.handle(input, now));
            let outputs: Vec<_> = std::iter::from_fn(|| self.replica.poll(now)).collect();
            self.note("engine's thread", start);
            outputs.into_iter().for_each(|output| self.carry_out(output));
            if self.log.1 && !self.log.0.is_empty() {
                let (records, _) = std::mem::take(&mut self.log);
                self.inputs.push_back(Input::Log { lane: LaneId(0), records, at_end: true });
            }
            if self.inputs.is_empty() {
                return;
            }
        }
    }

    fn carry_out(&mut self, output: Output) {
        match output {
            Output::Job(job) => {
                let start = cpu_time();
                let mut finished = job.run();
                self.note(finished.stage(), start);
                let sequel = finished.take_sequel();
                self.inputs.push_back(Input::Finished(finished));
                sequel.into_iter().for_each(|job| self.carry_out(Output::Job(job)));
            }
            Output::Fetch(fetch) => self.fetch(&fetch),
            Output::Log(LogCommand::ReadLog { .. }) => self.log.1 = true,
            Output::Log(LogCommand::Append { batch, .. }) => {
                self.log.0.push((self.appended, batch));
                self.appended += 1;
            }
            Output::Done(trace) => {
                self.rejected +=
                    trace.streams.values().flat_map(|it| it.rejections.values()).sum::<u32>()
            }
            Output::Stop(stop) => panic!("{stop}"),
            _ => {}
        }
    }

    fn fetch(&mut self, fetch: &Fetch) {
        let rows: Vec<_> = self.application.tables().iter().map(made_up_row).collect();
        let mut fetched = fetch.answer();
        for key in fetch.keys() {
            let mut row = rows[usize::from(table_of(key).0)].clone();
            if let (Some(row), Some(code)) = (&mut row, self.currencies.get(key)) {
                row[..3].copy_from_slice(code);
            }
            fetched.push(row.as_deref());
        }
        self.inputs.push_back(Input::Fetched(fetched));
    }

    fn note(&mut self, stage: &'static str, start: Duration) {
        self.add(stage, cpu_time() - start);
    }

    fn add(&mut self, stage: &'static str, time: Duration) {
        let (all, longest) = self.spent.entry(stage).or_default();
        (*all, *longest) = (*all + time, time.max(*longest));
    }
}

fn made_up_row(table: &TableSchema) -> Option<Vec<u8>> {
    let line = match table.name() {
        "entries" | "holders" | "transfers" | "transfers_outcomes" => return None,
        "limits" => "0,7000000000,0,0",
        "fx_positions" => "USD,100000000000000,0",
        _ => "0,USD,1000000000",
    };
    let mut row = Vec::new();
    table.encode_text(line.split(','), &mut Vec::new(), &mut row).expect("it fits the table");
    Some(row)
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is never negative")
}
