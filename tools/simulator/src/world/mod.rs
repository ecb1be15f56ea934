//! Everything around the engine, simulated: one clock, and an agenda of what happens next.
//!
//! Each file plays one part of the shell, or of what the shell stands on, and does only what that
//! part's contract in the engine's `io.rs` demands. `story.rs` has the course of a run.

mod agenda;
mod bounds;
mod builds;
mod checkpoint_store;
mod clients;
mod clocks;
mod configurations;
mod consumer_groups;
mod expiry;
mod fan_out;
mod faults;
mod filter;
mod forgery;
mod liveness;
mod machine;
mod native_topics;
mod network;
mod order_log;
mod other_writers;
mod payloads;
mod posting;
mod process;
mod residence;
mod results_log;
mod results_topic;
mod scans;
mod searches;
mod sources;
mod story;
mod timers;
mod trace;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_api::Application;
use ledgerline_protocol::{Claim, Epoch, LaneId, Layout, NodeId, Partition};

use self::agenda::Agenda;
use self::bounds::Sizes;
use self::checkpoint_store::CheckpointStore;
use self::clients::Clients;
use self::configurations::{Configuration, all_configurations};
use self::fan_out::Tally;
use self::machine::{Machine, MachineId};
use self::native_topics::NativeTopics;
use self::network::Network;
use self::order_log::Lane;
use self::posting::Posting;
use self::process::{Process, ProcessId};
use self::results_topic::ResultsTopic;
use self::sources::Source;
pub use self::sources::value_of;
use self::trace::Trace;
use crate::Scenario;
use crate::dice::{Dice, millis};
use crate::history::History;
use crate::model::{Model, Row};
use crate::script::Key;
use crate::verdict::{Coverage, Verdict};

/// Nothing that arrives at all takes longer than this.
pub const LONGEST_DELAY: Duration = millis(1_500);
/// A broker forgets a producer that has been silent for this long.
pub const PRODUCER_EXPIRY: Duration = millis(5_000);
/// A power loss takes only results that are younger than this.
pub const FLUSH_TIME: Duration = millis(3_000);

pub struct World<'a> {
    scenario: &'a Scenario,
    /// The first version. All have the same tables.
    application: Arc<Application>,
    /// The layout of the newest complete checkpoint.
    layout: Layout,
    configurations: Vec<Configuration>,
    approved_configuration: usize,
    /// The highest claim under which any receipt has counted.
    last_to_answer: Claim,
    starting_rows: Vec<(Key, Row)>,

    dice: Dice,
    now: Duration,
    agenda: Agenda,
    /// Until then things get lost, doubled and late.
    storm_ends_at: Duration,

    /// One for each node of any configuration, and then those of twins.
    machines: Vec<Machine>,
    /// The machine that peers dial for each node.
    listeners: BTreeMap<NodeId, MachineId>,
    /// Every process that ever ran; `None` once it has ended.
    processes: Vec<Option<Box<Process>>>,
    network: Network,
    sources: BTreeMap<Partition, Source>,
    lanes: Vec<Lane>,
    results: ResultsTopic,
    checkpoint_store: CheckpointStore,
    clients: Clients,
    posting: Posting,
    topics: NativeTopics,

    history: History,
    sizes: Sizes,
    coverage: Coverage,
    /// The most slices of each batch's outcomes that any replica has been seen with.
    furthest_slices: BTreeMap<(Epoch, LaneId), usize>,
    /// The most transactions in any batch that the order log has taken for an epoch and a lane.
    most_transactions: BTreeMap<(Epoch, LaneId), usize>,
    tally: Tally,
    trace: Trace,
}

impl<'a> World<'a> {
    pub fn new(scenario: &'a Scenario) -> World<'a> {
        let mut dice = Dice::new(scenario.seed);
        let configurations = all_configurations(scenario);
        let (application, layout) =
            (configurations[0].application.clone(), configurations[0].layout.clone());
        let nodes: BTreeSet<NodeId> = configurations
            .iter()
            .flat_map(|configuration| configuration.layout.all_nodes())
            .collect();
        let lanes = configurations[configurations.len() - 1].layout.lanes_ever();
        let mut history = History::default();
        history.hides_lanes = configurations.iter().any(|it| it.layout.lanes != layout.lanes);
        World {
            scenario,
            starting_rows: scenario.workload.starting_rows(&mut dice),
            dice,
            now: Duration::ZERO,
            agenda: Agenda::default(),
            storm_ends_at: scenario.storm,
            machines: nodes.iter().copied().map(Machine::new).collect(),
            listeners: nodes.into_iter().zip(0..).collect(),
            processes: Vec::new(),
            network: Network::default(),
            sources: BTreeMap::new(),
            lanes: (0..lanes).map(|_| Lane::default()).collect(),
            results: ResultsTopic::new(scenario.brokers),
            checkpoint_store: CheckpointStore::default(),
            clients: Clients::default(),
            posting: Posting::default(),
            topics: NativeTopics::default(),
            history,
            sizes: Sizes::new(scenario.timed_streams),
            coverage: Coverage::default(),
            furthest_slices: BTreeMap::new(),
            most_transactions: BTreeMap::new(),
            tally: Tally::default(),
            trace: Trace::new(scenario.prints_trace),
            application,
            layout,
            configurations,
            approved_configuration: 0,
            last_to_answer: Claim { term: 0, build: builds::name_of(0) },
        }
    }

    fn starting_model(&self) -> Model {
        let mut model =
            Model::new(self.application.clone(), &self.starting_rows, self.scenario.limits);
        model.schedule.streams = self.scenario.timed_streams;
        model.has_verdicts = self.scenario.has_verdicts;
        model
    }

    /// Whether results go to results partitions in Kafka. An embedded ledger has none.
    fn publishes(&self) -> bool {
        !self.scenario.is_embedded() && !self.scenario.has_native_topics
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
