//! All that a seed decides before a run starts.
//!
//! Each run has only some kinds of fault and some tiny bounds. With everything at once, runs would
//! spend their time stalled in the same way, and few would get far enough to be interesting.

use std::time::Duration;

use ledgerline_protocol::{Layout, Limits, Settings};
use ledgerline_publisher as publisher;

use crate::dice::{Dice, millis};
use crate::resends::Resends;
use crate::verdict::{Failure, Summary};
use crate::workload::Workload;
use crate::world::World;
use crate::{Fault, Flaw, world};

/// A reconfiguration of a running ledger. It may leave the layout as it is.
#[derive(Clone, Copy, Debug)]
pub struct Reconfiguration {
    /// How many shards there are afterwards.
    pub shards: u16,
    /// How many replicas each then has.
    pub replicas: u8,
    /// Whether it activates the next version, which has other results and one more stream.
    pub upgrades: bool,
    /// How many lanes there are afterwards, if not as many as at first.
    pub lanes: Option<u16>,
    /// Seeds the loads by which the source partitions are dealt out anew, if they are.
    pub balances: Option<u64>,
}

/// One machine's wall clock, which its node, its log server and its clients all read.
#[derive(Clone, Debug)]
pub(crate) struct WrongClock {
    pub machine: usize,
    pub error_ms: i64,
    pub during: std::ops::Range<Duration>,
}

/// One run's cluster, traffic and weather. A test may change the public fields before it runs.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// Decides all that happens during the run.
    pub seed: u64,
    /// How many shards there are.
    pub shards: u16,
    /// How many replicas each has.
    pub replicas: u8,
    /// How many lanes there are.
    pub lanes: u16,
    /// How many epochs owners lend at once.
    pub lent_epochs: u8,
    /// The bounds on an epoch's bytes, which are mostly tiny.
    pub limits: Limits,
    /// The reconfigurations that are approved during the storm, in order.
    pub reconfigurations: Vec<Reconfiguration>,
    /// The kinds of fault in the storm.
    pub faults: Vec<Fault>,
    /// Whether some replicas then stay out of action while the rest must carry on.
    pub loses_replicas: bool,
    /// The share of messages and requests that are lost in the storm.
    pub lost_percent: u64,
    /// The share that come twice.
    pub doubled_percent: u64,
    /// One in so many messages and batches is changed, and given a valid digest.
    pub forged_one_in: Option<u64>,
    /// The share of messages, requests and jobs that take up to seconds.
    pub late_percent: u64,
    /// How the last replica of each shard differs from the others. The run must then halt.
    pub flaw: Option<Flaw>,
    /// The builds that are deployed in any order during the storm, if there are several. Each is a
    /// [hotfix](Flaw::Hotfix) for one script in so many, or has the first build's logic.
    pub builds: Vec<Option<u64>>,
    /// About how long rows live, if two of the three tables expire.
    pub lifetime: Option<Duration>,
    /// If events are sent again, how their streams run each id once.
    pub resends: Option<Resends>,
    /// Whether scripts emit records, and some tables have a change feed.
    pub has_outputs: bool,
    /// How many of the first streams have timers.
    pub timed_streams: usize,
    /// Whether an operator has rejected some events as poison.
    pub has_verdicts: bool,
    /// Whether gateways seal some requests at any age, as one with a wrong clock would.
    pub has_seals: bool,
    /// Whether clients produce to the ledger itself, and not to Kafka.
    pub has_native_topics: bool,
    /// Whether to print every input and output.
    pub prints_trace: bool,

    /// How many partitions each stream starts with.
    pub(crate) partitions: Vec<u32>,
    pub(crate) brokers: usize,
    pub(crate) wrong_clock: Option<WrongClock>,
    pub(crate) course: Course,
    /// Each process takes one of these at its start, as nodes may differ in their settings.
    pub(crate) settings: Vec<(Settings, publisher::Settings)>,
    pub(crate) workload: Workload,
    pub(crate) storm: Duration,
    pub(crate) storm_events: u64,
    pub(crate) storm_faults: u64,
    pub(crate) latencies: Latencies,
}

/// What a run does before it finishes as all do.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Course {
    Storm,
    Liveness,
    Failover,
    /// The first so many replicas of the hub are lost together, and come back.
    HubOutage(u8),
    Rollout(Rollout),
    FanOut {
        groups: usize,
    },
}

/// The order in which a second build replaces the nodes, each as soon as the probes allow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Rollout {
    /// One replica of every shard, and then the next.
    ByReplica,
    /// Any order.
    Shuffled,
    /// It is a hotfix that disagrees, and replaces some replicas, but never a shard's first.
    Canaries,
}

/// The longest that things take when nothing is wrong.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Latencies {
    pub mesh: Duration,
    pub kafka: Duration,
    pub job: Duration,
    pub fetch: Duration,
    pub store: Duration,
}

impl Scenario {
    /// The scenario that a seed stands for.
    pub fn from_seed(seed: u64) -> Scenario {
        let dice = &mut Dice::new(seed.rotate_left(32) ^ 1);
        let (shards, replicas) = draw_shape(dice);
        let scenario = Scenario::with_shape(seed, shards, replicas);
        if replicas > 1 && dice.one_in(100) {
            return scenario.with_flaw(dice.pick(&Flaw::ALL));
        }
        if dice.one_in(4) { scenario.with_other_writers() } else { scenario }
    }

    /// The same scenario, in which others also write to results partitions or delete from them.
    pub fn with_other_writers(mut self) -> Scenario {
        let dice = &mut Dice::new(self.seed.rotate_left(24) ^ 4);
        let faults = Fault::OF_OTHER_WRITERS.into_iter();
        self.faults.extend(faults.filter(|&it| it == Fault::ForeignWriter || dice.one_in(2)));
        self
    }

    /// A scenario with this many shards and replicas, in which the seed decides the rest.
    pub fn with_shape(seed: u64, shards: u16, replicas: u8) -> Scenario {
        let mut scenario = Scenario::draw(seed, shards, replicas);
        let dice = &mut Dice::new(seed.rotate_left(24) ^ 4);
        let forgets_soon = dice.one_in(2);
        for (settings, _) in &mut scenario.settings {
            draw_posting_settings(dice, forgets_soon, settings);
        }
        for (settings, _) in &mut scenario.settings {
            settings.most_traces = dice.pick(&[0, 1, 8, settings.most_traces]);
        }
        for (settings, _) in &mut scenario.settings {
            settings.rows_per_job = dice.pick(&[0, 0, 8, settings.rows_per_job]);
        }
        for (settings, _) in &mut scenario.settings {
            settings.window_bytes = usual_or(dice, settings.window_bytes, &[0, 2_000, 50_000]);
        }
        scenario
    }

    fn draw(seed: u64, shards: u16, replicas: u8) -> Scenario {
        let dice = &mut Dice::new(!seed);
        let lanes = dice.pick(&[1, 2, 3, 4, 8, shards.min(12)]);
        // The cost of an epoch grows with the nodes, so large clusters get shorter runs.
        let brevity = 1 + u64::from(shards) * u64::from(replicas) / 16;
        let fault_percent = dice.pick(&[0, 15, 30, 30, 60, 100]);
        let chunk_events = dice.pick(&[1, 3, 10, Limits::default().chunk_events]);
        let mut scenario = Scenario {
            seed,
            limits: Limits::default(),
            shards,
            replicas,
            lanes,
            lent_epochs: dice.pick(&[1, 2, 3, 5, 9]),
            faults: Fault::ALL.into_iter().filter(|_| dice.percent(fault_percent)).collect(),
            loses_replicas: dice.percent(70),
            lost_percent: dice.pick(&[0, 0, 1, 5, 20]),
            doubled_percent: dice.pick(&[0, 2, 20]),
            forged_one_in: None,
            late_percent: dice.pick(&[0, 1, 5]),
            reconfigurations: Vec::new(),
            flaw: None,
            builds: vec![None],
            lifetime: None,
            resends: None,
            timed_streams: 0,
            wrong_clock: None,
            has_outputs: false,
            has_verdicts: false,
            has_seals: false,
            has_native_topics: false,
            prints_trace: false,
            partitions: (0..dice.within(1..=3)).map(|_| dice.within(1..=4) as u32).collect(),
            course: Course::Storm,
            brokers: dice.pick(&[1, 3]),
            settings: (0..dice.pick(&[1, 1, 3]))
                .map(|_| (draw_settings(dice), draw_publisher_settings(dice)))
                .collect(),
            workload: Workload::draw(dice),
            storm: millis(dice.pick(&[500, 2_000, 4_000, 10_000]) / brevity),
            storm_events: dice.pick(&[60, 300, 1_500]) / brevity,
            storm_faults: dice.pick(&[3, 10, 30]),
            latencies: Latencies {
                mesh: Duration::from_micros(dice.pick(&[100, 1_000, 8_000])),
                kafka: millis(dice.pick(&[1, 8, 40])),
                job: Duration::from_micros(dice.pick(&[50, 1_000, 15_000])),
                fetch: Duration::from_micros(dice.pick(&[50, 2_000, 60_000])),
                store: millis(dice.pick(&[2, 50, 400])),
            },
        };
        scenario.limits = Limits { chunk_events, ..draw_limits(dice) };
        for (settings, _) in &mut scenario.settings {
            settings.batch_work_bytes = usual_or(dice, settings.batch_work_bytes, &[300, 5_000]);
            settings.ahead_bytes = usual_or(dice, settings.ahead_bytes, &[0, 500]);
            settings.lane_buffer_bytes = settings.source_buffer_bytes * 2;
        }
        scenario
    }

    /// Steady traffic with the usual settings, during which one replica is lost and comes back.
    /// [`Summary::longest_wait`] then tells whether clients could notice.
    pub fn failover(seed: u64, shards: u16, replicas: u8) -> Scenario {
        let [mesh, kafka, job, fetch, store] = [1, 8, 1, 2, 100].map(millis);
        let settings = Settings { checkpoint_interval: millis(2_000), ..Settings::default() };
        Scenario {
            course: Course::Failover,
            lent_epochs: Layout::default().lent_epochs,
            limits: Limits::default(),
            storm: Duration::ZERO,
            settings: vec![(settings, usual_publisher_settings())],
            latencies: Latencies { mesh, kafka, job, fetch, store },
            ..Scenario::with_shape(seed, shards, replicas).without_faults()
        }
    }

    /// As a [failover](Scenario::failover), but so many of the hub's two replicas are lost together.
    pub fn hub_outage(seed: u64, shards: u16, lost: u8) -> Scenario {
        Scenario { course: Course::HubOutage(lost), ..Scenario::failover(seed, shards, 2) }
    }

    /// The same scenario with the widest window, and jobs so slow that many epochs' are under way at once.
    pub fn with_slow_jobs(mut self) -> Scenario {
        (self.latencies.job, self.lent_epochs) = (millis(60), 9);
        self
    }

    /// Steady traffic with the usual settings, during which a second build is rolled out.
    /// It has 1 to 4 shards, and the seed modulo 3 gives the order.
    pub fn any_rollout(seed: u64) -> Scenario {
        let dice = &mut Dice::new(seed.rotate_left(20) ^ 9);
        let order = [Rollout::ByReplica, Rollout::Shuffled, Rollout::Canaries][(seed % 3) as usize];
        let fewest = if order == Rollout::Shuffled { 1 } else { 2 };
        let (shards, replicas) = (dice.within(1..=4) as u16, dice.pick(&[fewest, 2, 3]));
        let builds = vec![None, (order == Rollout::Canaries).then_some(40)];
        Scenario {
            course: Course::Rollout(order),
            builds,
            ..Scenario::failover(seed, shards, replicas)
        }
    }

    /// The same scenario with two or three builds, which may disagree, and no flaw.
    pub fn with_builds(self) -> Scenario {
        let dice = &mut Dice::new(self.seed.rotate_left(12) ^ 8);
        let (count, hotfixes) = (dice.pick(&[1, 1, 2]), [None, Some(3), Some(20), Some(150)]);
        let builds = [None].into_iter().chain((0..count).map(|_| dice.pick(&hotfixes)));
        Scenario { builds: builds.collect(), flaw: None, ..self }
    }

    /// Whether some builds disagree.
    pub(crate) fn has_hotfix(&self) -> bool {
        self.builds.iter().any(Option::is_some)
    }

    /// Two replicas, eight lanes and the usual settings, under traffic in this many groups that each
    /// use rows of every shard. It fills in [`Summary::busiest_node_messages`].
    pub fn fan_out(shards: u16, groups: usize) -> Scenario {
        Scenario {
            course: Course::FanOut { groups },
            lanes: 8,
            partitions: vec![8],
            settings: vec![(Settings::default(), usual_publisher_settings())],
            ..Scenario::failover(0, shards, 2)
        }
    }

    /// The same scenario with no fault and no lost message. Messages still overtake each other.
    pub fn without_faults(self) -> Scenario {
        Scenario { faults: Vec::new(), loses_replicas: false, lost_percent: 0, ..self }
    }

    /// The same scenario with a few reconfigurations, and no flaw.
    pub fn with_reconfigurations(self) -> Scenario {
        let dice = &mut Dice::new(self.seed.rotate_left(16) ^ 2);
        let mut shape = (self.shards, self.replicas);
        let reconfigurations = (0..dice.within(1..=3)).map(|_| {
            if !self.is_embedded() && !dice.one_in(5) {
                let (shards, replicas) = draw_shape(dice);
                shape = (dice.pick(&[shape.0, shards.min(12), shards.min(12)]), replicas);
            }
            let ((shards, replicas), upgrades) = (shape, dice.one_in(2));
            Reconfiguration { shards, replicas, upgrades, lanes: None, balances: None }
        });
        Scenario { reconfigurations: reconfigurations.collect(), flaw: None, ..self }
    }

    /// The same scenario with up to six reconfigurations, most of which deal the lanes anew.
    pub fn with_lane_changes(self) -> Scenario {
        let mut scenario = self.with_reconfigurations();
        if scenario.is_embedded() {
            return scenario;
        }
        let dice = &mut Dice::new(scenario.seed.rotate_left(48) ^ 6);
        let (mut lanes, all) = (scenario.lanes, &mut scenario.reconfigurations);
        let last = Reconfiguration { upgrades: false, ..all[all.len() - 1] };
        all.extend((0..dice.within(0..=3)).map(|_| last));
        for it in all {
            lanes = dice.pick(&[1, 2, 3, 5, 8, it.shards.min(12), lanes]);
            (it.lanes, it.balances) = (Some(lanes), dice.one_in(3).then(|| dice.any()));
        }
        scenario
    }

    /// The same scenario with tables that expire and clocks that leap, and no flaw.
    pub fn with_expiry(self) -> Scenario {
        let dice = &mut Dice::new(self.seed.rotate_left(8) ^ 3);
        let lifetime = millis(dice.pick(&[4, 40, 400, 4_000, 70_000]));
        Scenario { lifetime: Some(lifetime), flaw: None, ..self }
    }

    /// The same scenario with [expiry](Self::with_expiry), and events that are sent again to
    /// streams that run each id once.
    pub fn with_resends(self) -> Scenario {
        let dice = &mut Dice::new(self.seed.rotate_left(8) ^ 11);
        let window = millis(dice.pick(&[40, 400, 4_000, 70_000]));
        let upgrades = self.reconfigurations.iter().any(|it| it.upgrades);
        let from_version = 1 + u32::from(upgrades && dice.one_in(2));
        Scenario { resends: Some(Resends { from_version, window }), ..self.with_expiry() }
    }

    /// The same scenario with outputs, a change feed that each configuration draws anew, and no flaw.
    pub fn with_outputs(self) -> Scenario {
        Scenario { has_outputs: true, flaw: None, ..self }
    }

    /// The same scenario with native topics in place of Kafka's, and no flaw.
    pub fn with_native_topics(mut self) -> Scenario {
        self.faults.retain(|fault| !Fault::OF_OTHER_WRITERS.contains(fault));
        Scenario { has_native_topics: true, flaw: None, ..self }
    }

    /// The same scenario with scripts that set timers and enqueue events, and no flaw.
    pub fn with_timers(mut self) -> Scenario {
        let dice = &mut Dice::new(self.seed.rotate_left(28) ^ 21);
        for (settings, _) in &mut self.settings {
            settings.timer_bytes = usual_or(dice, settings.timer_bytes, &[1, 3_000]);
        }
        Scenario { timed_streams: self.partitions.len().min(2), flaw: None, ..self }
    }

    /// The same scenario with an ordered table that clients read pages of, and no flaw.
    pub fn with_pages(mut self) -> Scenario {
        self.workload.has_pages = true;
        Scenario { flaw: None, ..self }
    }

    /// The same scenario with [pages](Self::with_pages), and scripts that scan, append and look rows up.
    pub fn with_scopes(mut self) -> Scenario {
        self.workload.add_scopes(self.seed);
        self.with_pages()
    }

    /// The same scenario with [scopes](Self::with_scopes), and long runs of scripts that name no row.
    pub fn with_spells(mut self) -> Scenario {
        self.workload.has_spells = true;
        self.with_scopes()
    }

    /// The same scenario with [pages](Self::with_pages), some indexes, and scripts that use them.
    pub fn with_indexes(mut self) -> Scenario {
        self.workload.add_indexes(self.seed);
        self.with_pages()
    }

    /// A short calm run with indexes and scopes, whose scripts come close to the limits on those.
    pub fn at_limits_of_indexes(seed: u64) -> Scenario {
        let mut scenario = Scenario::with_shape(seed, 2, 1).with_indexes().with_scopes();
        scenario.workload.tests_limits = true;
        Scenario { storm_events: 40, limits: Limits::default(), ..scenario.without_faults() }
    }

    /// The same storm, which only one replica of each shard survives, and no flaw.
    pub fn with_lone_survivors(self) -> Scenario {
        Scenario { course: Course::Liveness, flaw: None, ..self }
    }

    /// The same scenario with one machine's wall clock wrong, for a while or for good, and no flaw.
    pub fn with_wrong_clock(self) -> Scenario {
        const YEAR_MS: i64 = 365 * 24 * 3_600_000;
        let dice = &mut Dice::new(self.seed.rotate_left(40) ^ 5);
        // With one clock and few traces, requests are refused once the time that it showed has come.
        let size_ms =
            if self.is_embedded() { YEAR_MS } else { dice.pick(&[15, 250, 5_000, YEAR_MS]) };
        let from = dice.up_to(self.storm / 2);
        let until = if dice.one_in(2) { from + dice.up_to(self.storm / 2) } else { Duration::MAX };
        let (machine, error_ms) = (dice.index(4), dice.pick(&[1, 1, -1]) * size_ms);
        let wrong_clock = Some(WrongClock { machine, error_ms, during: from..until });
        Scenario { wrong_clock, flaw: None, ..self }
    }

    /// An embedded ledger whose clock is ahead at first, by so little that those times really come.
    pub fn with_one_clock_put_right(seed: u64) -> Scenario {
        let dice = &mut Dice::new(seed.rotate_left(40) ^ 7);
        let mut scenario = Scenario::with_shape(seed, 1, 1);
        for (settings, _) in &mut scenario.settings {
            (settings.key_window, settings.key_grace) = (millis(300), millis(100));
            settings.most_traces = Settings::default().most_traces;
        }
        let (error_ms, until) = (dice.pick(&[1_000, 2_000]), millis(dice.pick(&[300, 2_000])));
        let wrong_clock = Some(WrongClock { machine: 0, error_ms, during: Duration::ZERO..until });
        Scenario { lanes: 1, storm: millis(5_000), wrong_clock, ..scenario }
    }

    /// An embedded ledger has no sources, and gives results only to its clients.
    pub(crate) fn is_embedded(&self) -> bool {
        (self.shards, self.replicas, self.lanes) == (1, 1, 1)
    }

    /// The same cluster without faults, but each shard's last replica has this flaw. It must halt.
    pub fn with_flaw(self, flaw: Flaw) -> Scenario {
        Scenario { flaw: Some(flaw), ..self.without_faults() }
    }

    /// Runs the scenario and checks what happened.
    pub fn run(&self) -> Result<Summary, Failure> {
        World::new(self).run()
    }
}

fn draw_shape(dice: &mut Dice) -> (u16, u8) {
    let shards = match dice.within(0..=99) {
        0..=14 => 1,
        15..=84 => dice.within(2..=4),
        85..=97 => dice.within(5..=12),
        _ => dice.pick(&[16, 31, 64]),
    };
    (shards as u16, dice.pick(&[1, 2, 2, 3]))
}

fn draw_limits(dice: &mut Dice) -> Limits {
    if dice.one_in(4) { Limits::default() } else { draw_small_limits(dice) }
}

/// Rows have a few bytes, or now and then a few thousand.
pub fn draw_small_limits(dice: &mut Dice) -> Limits {
    let usual = Limits::default();
    Limits {
        transaction_bytes: dice.pick(&[30, 300, 5_000, usual.transaction_bytes]),
        slice_bytes: dice.pick(&[100, 400, 2_000, 20_000]),
        small_row_bytes: dice.pick(&[0, 4]),
        declared_bytes: dice.pick(&[600, 6_000, usual.declared_bytes, usual.declared_bytes]),
        read_bytes: dice.pick(&[20, 8_192]),
        replies_bytes: dice.pick(&[1, 500]),
        ..usual
    }
}

fn draw_settings(dice: &mut Dice) -> Settings {
    let usual = Settings::default();
    let epochs_in_flight = dice.pick(&[1, 2, 5, 5, 16]);
    let drawn = Settings {
        epoch_interval: millis(dice.pick(&[2, 10, 10, 25])),
        epochs_in_flight,
        window_epochs: epochs_in_flight + dice.pick(&[1, 4, 27]),
        batch_events: usual_or(dice, usual.batch_events, &[2, 5, 20]),
        batch_bytes: usual_or(dice, usual.batch_bytes, &[300, 2_000]),
        batch_keys: usual_or(dice, usual.batch_keys, &[8, 40]),
        source_buffer_bytes: usual_or(dice, usual.source_buffer_bytes, &[1, 1_000]),
        takeover_after: usual_or(dice, usual.takeover_after, &[millis(2), millis(100)]),
        append_again_after: usual_or(dice, usual.append_again_after, &[millis(30)]),
        offer_from_bytes: usual_or(dice, usual.offer_from_bytes, &[0, 5]),
        ask_after: usual_or(dice, usual.ask_after, &[millis(20)]),
        state_sync_after: dice.pick(&[millis(50), millis(400), usual.state_sync_after]),
        checkpoint_interval: dice.pick(&[millis(50), millis(500), usual.checkpoint_interval]),
        unsaved_bytes: usual_or(dice, usual.unsaved_bytes, &[4_000, 40_000]),
        ..usual
    };
    Settings { hurries_full_batches: drawn.window_epochs - epochs_in_flight >= 3, ..drawn }
}

/// A lane with room for few keys goes on only if it forgets them soon.
fn draw_posting_settings(dice: &mut Dice, forgets_soon: bool, settings: &mut Settings) {
    settings.post_buffer_bytes = usual_or(dice, settings.post_buffer_bytes, &[1, 3_000]);
    settings.inquire_after = usual_or(dice, settings.inquire_after, &[millis(4), millis(200)]);
    settings.most_unpublished = usual_or(dice, settings.most_unpublished, &[1, 20]);
    if forgets_soon {
        settings.key_window = millis(dice.pick(&[100, 800, 3_000]));
        settings.key_grace = millis(dice.pick(&[20, 300, 2_000]));
        settings.most_keys = usual_or(dice, settings.most_keys, &[2, 16]);
    }
}

/// Simulated brokers flush and forget sooner than real ones, so that runs can be short.
fn usual_publisher_settings() -> publisher::Settings {
    publisher::Settings {
        fresh_for: world::PRODUCER_EXPIRY - world::LONGEST_DELAY * 2,
        remembered_for: world::PRODUCER_EXPIRY - world::LONGEST_DELAY * 2,
        flushed_after: world::FLUSH_TIME,
        ..publisher::Settings::default()
    }
}

fn draw_publisher_settings(dice: &mut Dice) -> publisher::Settings {
    let usual = usual_publisher_settings();
    publisher::Settings {
        hedge_after: usual_or(dice, usual.hedge_after, &[millis(1)]),
        batch_bytes: usual_or(dice, usual.batch_bytes, &[1, 400]),
        backlog_bytes: usual_or(dice, usual.backlog_bytes, &[1_000]),
        ..usual
    }
}

fn usual_or<T: Copy>(dice: &mut Dice, usual: T, unusual: &[T]) -> T {
    if dice.one_in(3) { dice.pick(unusual) } else { usual }
}
