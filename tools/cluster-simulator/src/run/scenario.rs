//! All that a seed decides before a run starts.
//!
//! Each run has only some kinds of fault. With all at once, runs would spend their time stalled in
//! the same way. Nodes are set up only by what a configuration file can say, unless their limits
//! are scaled down.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_api::Application;
use ledgerline_config::{ScaledDown, Tuning};
use ledgerline_protocol::Limits;
use ledgerline_simulated_os::Weather;
use ledgerline_simulator::Flaw;
use ledgerline_simulator::shared::{
    Dice, Key, Row, Workload, build_upgrading, draw_small_limits, millis,
};

use super::faults::Fault;
use super::waits::{self, Mishap};
use crate::Arguments;

/// How many partitions the stream has that each version adds.
const ADDED_PARTITIONS: u32 = 2;

/// What one configuration of the ledger is to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shape {
    pub shards: u16,
    pub replicas: u8,
    pub version: u32,
    /// How many lanes it has, if not [`Scenario::lanes`].
    pub lanes: Option<u16>,
    /// Whether the source partitions are dealt out anew, by made-up loads.
    pub balances: bool,
}

#[derive(Debug)]
pub struct Scenario {
    /// The first configuration, and those that the operator moves to during the storm.
    pub shapes: Vec<Shape>,
    pub lanes: u16,
    /// An embedded ledger has none.
    pub log_servers: usize,
    /// Whether the nodes and log servers stand in three zones.
    pub has_zones: bool,
    /// Whether followers keep a backup. See `backup.rs`.
    pub has_backup: bool,
    /// Whether the log servers change and the store moves. See `log_changes.rs`.
    pub changes_log: bool,
    /// Whether the ledger moves to the next release. See `upgrade.rs`.
    pub upgrades: bool,
    /// Whether all wall clocks lose time in the storm.
    pub has_slow_clocks: bool,
    /// With none, all events are posted, unless there are native topics.
    pub brokers: usize,
    /// Whether the nodes take events from Kafka clients themselves.
    pub has_native_topics: bool,
    /// Whether a fault or a flaw may stall the ledger at any time.
    pub may_stall: bool,
    /// How many partitions each stream of the first version starts with.
    pub partitions: Vec<u32>,
    /// Each process takes one of these at its start. They agree on what all nodes must.
    pub tunings: Vec<Tuning>,
    pub idempotency_window: Duration,
    /// About how long rows live, if two of the three tables expire. Clocks then leap.
    pub lifetime: Option<Duration>,
    /// Picks a node or log server whose wall clock is a year ahead.
    pub wrong_clock: Option<usize>,
    /// How the last replica of each shard differs from the others. The run must then halt.
    pub flaw: Option<Flaw>,
    pub workload: Workload,
    /// Whether one table has hundreds of large rows, and nodes run short of memory.
    pub has_large_rows: bool,
    /// Whether, beside the faults, one node's RocksDB cannot write its manifest for a while.
    pub jams_state_store: bool,
    /// Whether nodes lose the memory for their resident tables now and then.
    pub squeezes_tables: bool,
    /// Whether most nodes' processes append to row files, which tables this small would not.
    pub appends_rows: bool,

    /// What befalls a steady load whose waits are timed, in place of the storm. See `waits.rs`.
    pub mishap: Option<Mishap>,
    pub faults: Vec<Fault>,
    pub storm: Duration,
    pub storm_events: u64,
    pub storm_faults: u64,
    /// Whether some replicas then stay out of action while the rest must carry on.
    pub loses_replicas: bool,
    /// Whether only as many machines survive the storm as the ledger needs. See `liveness.rs`.
    pub tests_liveness: bool,
    /// For how much longer lost replicas stay lost. The longest outlasts keys and pins.
    pub lull: Duration,
    /// The share of requests to the object store that fail in the storm, before or after their effect.
    pub failed_percent: u64,
    /// The share of its requests, and of Kafka's, that take up to seconds.
    pub late_percent: u64,
    pub store_latency: Duration,
    pub kafka_latency: Duration,
    /// The weather in the storm. Otherwise nothing is late or broken.
    pub weather: Weather,
}

impl Scenario {
    pub fn from_seed(seed: u64, arguments: &Arguments) -> Scenario {
        let mut scenario = Scenario::draw(seed, arguments);
        if arguments.waits {
            scenario = waits::scenario(seed, arguments.busy_split, scenario);
        }
        scenario.workload.has_pages = arguments.pages;
        if arguments.indexes {
            scenario.workload.add_indexes(seed);
        }
        if arguments.scopes {
            scenario.workload.add_scopes(seed);
        }
        if arguments.small_limits {
            scenario.scale_down(&mut Dice::new(seed.rotate_left(32)));
        }
        scenario
    }

    /// Nodes share the engine's limits, and may differ in their memory.
    fn scale_down(&mut self, dice: &mut Dice) {
        let limits = draw_small_limits(dice);
        let limits = Limits { chunk_events: dice.pick(&[1, 3, limits.chunk_events]), ..limits };
        for tuning in &mut self.tunings {
            tuning.scaled_down = Some(ScaledDown {
                limits,
                unsaved_bytes: dice.pick(&[1_000, 4_000, 40_000, 400_000]),
                spill_bytes: dice.pick(&[100, 2_000]),
                kept_bytes: dice.pick(&[4_000, 100_000]),
                backlog_bytes: dice.pick(&[2_000, 100_000]),
            });
        }
    }

    pub fn limits(&self) -> Limits {
        self.tunings[0].scaled_down.map_or_else(Limits::default, |it| it.limits)
    }

    fn draw(seed: u64, arguments: &Arguments) -> Scenario {
        let Arguments { without_faults, flawed, liveness, change_lanes, .. } = *arguments;
        let dice = &mut Dice::new(!seed);
        let log_servers = dice.pick(&[0, 1, 1, 1, 3, 3, 3, 3]);
        let log_servers = log_servers.max(usize::from(flawed));
        let log_servers = if change_lanes && log_servers == 0 { 3 } else { log_servers };
        // An embedded ledger has nothing to do without.
        let log_servers = if liveness && log_servers == 0 { 5 } else { log_servers };
        let has_zones = arguments.zones;
        let log_servers = if has_zones { dice.pick(&[3, 3, 5, 6]) } else { log_servers };
        let log_servers = if arguments.change_log { 3 } else { log_servers };
        let mut shapes = draw_shapes(dice, log_servers == 0);
        if has_zones || liveness && !dice.one_in(4) {
            shapes.iter_mut().for_each(|shape| shape.replicas = shape.replicas.max(2));
            shapes.dedup();
        }
        if change_lanes {
            shapes.extend(vec![shapes[shapes.len() - 1]; dice.within(1..=3) as usize]);
            for shape in &mut shapes[1..] {
                (shape.lanes, shape.balances) = (Some(dice.within(1..=5) as u16), dice.one_in(3));
            }
        }
        let flaw = flawed.then(|| dice.pick(&Flaw::ALL));
        if flawed {
            shapes = vec![Shape { replicas: shapes[0].replicas.max(2), ..shapes[0] }];
        }
        let brokers =
            if log_servers == 0 || arguments.native { 0 } else { dice.pick(&[0, 0, 1, 3]) };
        let (is_calm, percent) = (without_faults || flaw.is_some(), dice.pick(&[10, 25, 50, 100]));
        let has_other_writers = dice.one_in(4);
        let faults = Fault::ALL.into_iter().filter(|_| dice.percent(percent) && !is_calm);
        let fits = |fault: &Fault| fault.fits(log_servers, brokers, has_other_writers);
        let of_zones = Fault::OF_ZONES.into_iter().filter(|_| has_zones && !is_calm);
        let faults = faults.filter(fits).chain(of_zones).collect();
        let idempotency_window = Duration::from_secs(dice.pick(&[1, 5, 120, 120]));
        let shared = Tuning {
            idempotency_window_s: Some(idempotency_window.as_secs()),
            lent_epochs: Some(dice.pick(&[1, 2, 6, 10])),
            ..Tuning::default()
        };
        let stormy = |dice: &mut Dice, choices: &[u32]| dice.pick(choices) * u32::from(!is_calm);
        let micros = |dice: &mut Dice, choices: &[u64]| Duration::from_micros(dice.pick(choices));
        let lifetime = dice.one_in(5).then(|| millis(dice.pick(&[4, 40, 400, 4_000, 70_000])));
        Scenario {
            shapes,
            lanes: match log_servers {
                0 => 1,
                // A server without a lane is never ready.
                6 => dice.pick(&[2, 3, 4]),
                _ => dice.pick(&[1, 2, 2, 3, 4]),
            },
            log_servers,
            has_zones,
            has_backup: arguments.backup,
            changes_log: arguments.change_log,
            upgrades: arguments.upgrade,
            has_slow_clocks: arguments.slow_clocks,
            brokers,
            has_native_topics: arguments.native,
            may_stall: !without_faults
                || flaw.is_some()
                || liveness
                || has_zones
                || arguments.slow_clocks
                || arguments.change_log,
            partitions: (0..dice.within(1..=2)).map(|_| dice.within(1..=3) as u32).collect(),
            tunings: (0..dice.pick(&[1, 3])).map(|_| draw_tuning(dice, &shared)).collect(),
            idempotency_window,
            lifetime: lifetime.filter(|_| flaw.is_none()),
            wrong_clock: (log_servers >= 3 && seed.is_multiple_of(3)).then_some(seed as usize / 3),
            flaw,
            workload: Workload::draw(dice),
            mishap: None,
            faults,
            storm: millis(dice.pick(&[1_000, 3_000, 6_000, 15_000])),
            storm_events: dice.pick(&[60, 300, 1_000]),
            storm_faults: dice.pick(&[3, 8, 20]),
            loses_replicas: dice.percent(70) && !is_calm,
            tests_liveness: liveness,
            lull: millis(if dice.one_in(12) { 70_000 } else { dice.pick(&[0, 0, 6_000]) }),
            failed_percent: stormy(dice, &[0, 0, 2, 20]).into(),
            late_percent: stormy(dice, &[0, 1, 5]).into(),
            store_latency: millis(dice.pick(&[1, 5, 40])),
            kafka_latency: millis(dice.pick(&[1, 8, 40])),
            weather: Weather {
                network: micros(dice, &[100, 500, 4_000]),
                sync: micros(dice, &[100, 2_000, 10_000]),
                scheduling: micros(dice, &[50, 500, 4_000]),
                held_up_ppm: dice.pick(&[0, 20_000, 200_000]),
                late_ppm: stormy(dice, &[0, 300, 5_000]),
                reset_ppm: stormy(dice, &[0, 0, 300, 5_000]),
                window_bytes: dice.pick(&[16 << 10, 1 << 20]),
            },
            has_large_rows: dice.one_in(10),
            jams_state_store: dice.one_in(5) && !is_calm,
            squeezes_tables: seed.is_multiple_of(3),
            appends_rows: seed % 4 == 1,
        }
    }

    pub fn starting_rows(&self, dice: &mut Dice) -> Vec<(Key, Row)> {
        let mut rows = self.workload.starting_rows(dice);
        // An entry of an index has at most 1,024 bytes, so no ledger could hold a larger note then.
        let words = if self.workload.shape().indexes.hold_texts() { 190 } else { 4_000 };
        let large = |number| (Key::Note(number, 1), Row::Text("large".repeat(words)));
        rows.extend((0..if self.has_large_rows { 500 } else { 0 }).map(large));
        rows
    }

    pub fn calm_weather(&self) -> Weather {
        Weather { late_ppm: 0, reset_ppm: 0, ..self.weather }
    }

    /// A binary that holds every version of the run.
    pub fn application(&self, flaw: Option<Flaw>) -> Arc<Application> {
        let (mut partitions, mut earlier) = (self.partitions.clone(), None);
        for version in 1..=self.shapes[self.shapes.len() - 1].version {
            let tables = (self.lifetime, self.workload.shape());
            earlier = Some(build_upgrading(earlier, version, &partitions, tables, flaw));
            partitions.push(ADDED_PARTITIONS);
        }
        Arc::new(earlier.expect("there is a first version"))
    }

    /// One of those versions.
    pub fn version(&self, version: u32) -> Arc<Application> {
        let all = self.application(None);
        all.versions().find(|it| it.version() == version).expect("the binary holds it").clone()
    }

    /// How many streams a configuration has.
    pub fn streams(&self, configuration: usize) -> usize {
        self.partitions.len() + self.shapes[configuration].version as usize - 1
    }
}

fn draw_shapes(dice: &mut Dice, is_embedded: bool) -> Vec<Shape> {
    let draw = |dice: &mut Dice, version| match is_embedded {
        true => Shape { shards: 1, replicas: 1, version, lanes: None, balances: false },
        false => {
            let shards = dice.pick(&[1, 1, 2, 2, 2, 2, 3, 5]);
            Shape {
                shards,
                replicas: dice.pick(&[1, 2, 2, if shards < 3 { 3 } else { 2 }]),
                version,
                lanes: None,
                balances: false,
            }
        }
    };
    let mut shapes = vec![draw(dice, 1)];
    for _ in 0..dice.pick(&[0, 0, 0, 1, 1, 2]) {
        let last = shapes[shapes.len() - 1];
        let next = if dice.one_in(3) { last } else { draw(dice, last.version) };
        shapes.push(Shape { version: last.version + u32::from(next == last), ..next });
    }
    shapes
}

fn draw_tuning(dice: &mut Dice, shared: &Tuning) -> Tuning {
    Tuning {
        memory_mib: Some(dice.pick(&[64, 256, 1_024])),
        allow_exceeding_memory: true,
        cores: Some(dice.pick(&[1, 2, 4, 8])),
        epoch_interval_ms: Some(dice.pick(&[2, 10, 10, 25])),
        epoch_events: dice.pick(&[None, None, Some(12), Some(60)]),
        epochs_in_flight: Some(dice.pick(&[1, 2, 5, 8, 16])),
        offer_from_bytes: dice.pick(&[None, None, Some(0), Some(5)]),
        checkpoint_interval_ms: Some(dice.pick(&[100, 400, 400, 2_000, 10_000])),
        ..shared.clone()
    }
}
