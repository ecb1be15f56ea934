//! Everything around the engine, simulated: one clock, and an agenda of what happens next.
//!
//! Each file plays one part of the shell, or of what the shell stands on, and does only what that
//! part's contract in the engine's `io.rs` demands. `story.rs` has the course of a run.

mod agenda;
mod archive;
mod clients;
mod faults;
mod forgery;
mod network;
mod order_log;
mod process;
mod results_topic;
mod sources;
mod story;
mod trace;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_api::Application;
use ledgerline_engine::{Layout, Partition};

use self::agenda::Agenda;
use self::archive::Archive;
use self::clients::Clients;
use self::network::Network;
use self::order_log::Lane;
use self::process::{Machine, Process, ProcessId};
use self::results_topic::ResultsTopic;
use self::sources::Source;
use self::trace::Trace;
use crate::dice::{Dice, millis};
use crate::history::History;
use crate::model::{Model, Row};
use crate::script::Key;
use crate::verdict::{Coverage, Verdict};
use crate::{Scenario, application};

/// Nothing that arrives at all takes longer than this.
pub const LONGEST_DELAY: Duration = millis(1_500);
/// A broker forgets a producer that has been silent for this long.
pub const PRODUCER_EXPIRY: Duration = millis(5_000);
/// A power loss takes only results that are younger than this.
pub const FLUSH_TIME: Duration = millis(3_000);

pub struct World<'a> {
    scenario: &'a Scenario,
    application: Arc<Application>,
    layout: Layout,
    starting_rows: Vec<(Key, Row)>,

    dice: Dice,
    now: Duration,
    agenda: Agenda,
    /// Until then things get lost, doubled and late.
    storm_ends_at: Duration,

    /// One for each node, in the layout's order, and then those of twins.
    machines: Vec<Machine>,
    /// Every process that ever ran; `None` once it has ended.
    processes: Vec<Option<Box<Process>>>,
    network: Network,
    sources: BTreeMap<Partition, Source>,
    lanes: Vec<Lane>,
    results: ResultsTopic,
    archive: Archive,
    clients: Clients,

    history: History,
    coverage: Coverage,
    trace: Trace,
}

impl<'a> World<'a> {
    pub fn new(scenario: &'a Scenario) -> World<'a> {
        let mut dice = Dice::new(scenario.seed);
        let application = Arc::new(application::build(&scenario.partitions, None));
        let layout = Layout {
            events_per_executor: scenario.events_per_executor,
            relay_above_shards: scenario.relay_above_shards,
            ..Layout::new(&application, scenario.shards, scenario.replicas, scenario.lanes)
        };
        World {
            scenario,
            starting_rows: scenario.workload.starting_rows(&mut dice),
            dice,
            now: Duration::ZERO,
            agenda: Agenda::default(),
            storm_ends_at: scenario.storm,
            machines: layout.all_nodes().map(Machine::new).collect(),
            processes: Vec::new(),
            network: Network::default(),
            sources: BTreeMap::new(),
            lanes: layout.all_lanes().map(|_| Lane::default()).collect(),
            results: ResultsTopic::new(scenario.brokers),
            archive: Archive::default(),
            clients: Clients::default(),
            history: History::default(),
            coverage: Coverage::default(),
            trace: Trace::new(scenario.prints_trace),
            application,
            layout,
        }
    }

    fn starting_model(&self) -> Model {
        Model::new(self.application.clone(), &self.starting_rows)
    }

    /// Whether results go to results partitions. An embedded ledger has none.
    fn publishes(&self) -> bool {
        (self.layout.shards, self.layout.replicas, self.layout.lanes) != (1, 1, 1)
    }

    fn after(&mut self, delay: Duration, action: impl FnOnce(&mut World) -> Verdict + 'static) {
        self.agenda.add(self.now + delay, Box::new(action));
    }

    /// Like [`World::after`], for a task of a process: it waits out a pause and ends with a crash.
    fn later(
        &mut self,
        id: ProcessId,
        delay: Duration,
        task: impl FnOnce(&mut World) -> Verdict + 'static,
    ) {
        self.after(delay, move |world| world.within(id, task));
    }

    /// How long something takes that usually takes up to `usual`.
    fn delay(&mut self, usual: Duration) -> Duration {
        if self.in_storm(self.scenario.late_percent) {
            self.dice.any_scale_up_to(LONGEST_DELAY)
        } else {
            usual / 8 + self.dice.up_to(usual * 7 / 8)
        }
    }

    fn kafka_delay(&mut self) -> Duration {
        self.delay(self.scenario.latencies.kafka)
    }

    /// How many times something that is sent once arrives.
    fn copies(&mut self) -> usize {
        if self.in_storm(self.scenario.lost_percent) {
            0
        } else {
            1 + usize::from(self.in_storm(self.scenario.doubled_percent))
        }
    }

    fn in_storm(&mut self, percent: u64) -> bool {
        self.now < self.storm_ends_at && self.dice.percent(percent)
    }
}
