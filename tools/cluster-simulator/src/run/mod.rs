//! One run. Process 0 plays the world around the ledger, as tasks of one thread that share a
//! [`World`]. `story.rs` has the course of a run.

mod audit;
mod backup;
mod clients;
mod disks;
mod failover;
mod faults;
mod kafka;
mod liveness;
mod log_changes;
mod machines;
mod native_topics;
mod object_store;
mod operator;
mod posting;
mod proofs;
mod scenario;
mod steady_client;
mod story;
mod upgrade;
mod waits;
mod witness;

use std::cell::RefCell;
use std::time::Duration;

use ledgerline_simulated_os as os;
use ledgerline_simulator::shared::{Dice, History, Key, Model, Row, millis};
use ledgerline_simulator::{Failure, Promise};
use rlimit::Resource;

use self::clients::Clients;
use self::kafka::Kafka;
use self::machines::Machine;
use self::object_store::Bucket;
use self::scenario::Scenario;
use self::witness::Witness;
use crate::Arguments;

/// A run that takes this much real CPU time is in a loop that never waits.
const MOST_CPU_SECONDS: u64 = 300;
/// Nothing that the world answers at all takes longer than this.
const LONGEST_DELAY: Duration = millis(1_500);
/// For how long after a switch of configurations, or a clock's leap, a client may hear of a stall.
const STALL_AFTERMATH: Duration = millis(5_000);

pub struct World {
    scenario: &'static Scenario,
    witness: &'static Witness,
    dice: Dice,
    /// While it lasts, requests fail and come late.
    is_stormy: bool,
    starting_rows: Vec<(Key, Row)>,
    machines: Vec<Machine>,
    bucket: Bucket,
    followers: backup::Followers,
    log_changes: log_changes::LogChanges,
    settled: proofs::Settled,
    upgrade: upgrade::Upgrade,
    kafka: Kafka,
    clients: Clients,
    history: History,
    /// Which of the scenario's configurations is known to have begun.
    configuration: usize,
    /// Until when a switch of configurations, or a clock's leap, excuses a stall.
    stall_excused_until: Duration,
    /// When the wall clocks were first set back.
    clocks_set_back_at: Option<Duration>,
}

thread_local!(static WORLD: RefCell<Option<World>> = const { RefCell::new(None) });

/// Acts on the world, from one of its tasks.
fn world<T>(act: impl FnOnce(&mut World) -> T) -> T {
    WORLD.with_borrow_mut(|world| act(world.as_mut().expect("this is the world's thread")))
}

/// Runs a seed, writes its report, and ends the process.
pub fn run(arguments: Arguments, prints_trace: bool) -> ! {
    let seed = arguments.seeds.start;
    // Processes that are killed leave their files open.
    let _ = rlimit::increase_nofile_limit(1 << 20);
    let _ = Resource::CPU.set(MOST_CPU_SECONDS, MOST_CPU_SECONDS);
    os::run(seed, machines::MOST_MACHINES, move || {
        let witness = Witness::start(prints_trace, arguments.small_limits);
        witness.watch_process("world");
        let scenario: &Scenario = Box::leak(Box::new(Scenario::from_seed(seed, &arguments)));
        witness.say(format_args!("{scenario:#?}"));
        let mut dice = Dice::new(seed);
        let mut history = History::default();
        history.hides_lanes = true;
        WORLD.set(Some(World {
            scenario,
            witness,
            starting_rows: scenario.starting_rows(&mut dice),
            dice,
            is_stormy: false,
            machines: machines::all(scenario),
            bucket: Bucket::default(),
            followers: Default::default(),
            log_changes: Default::default(),
            settled: Default::default(),
            upgrade: Default::default(),
            kafka: Kafka::new(scenario.brokers, seed),
            clients: Clients::default(),
            history,
            configuration: 0,
            stall_excused_until: Duration::ZERO,
            clocks_set_back_at: None,
        }));
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        runtime.expect("the world's runtime starts").block_on(story::tell());
        witness.conclude(None)
    })
}

impl World {
    /// Ends the run with a broken promise.
    fn fail(&self, promise: Promise, evidence: String) -> ! {
        self.witness.conclude(Some(Failure { promise, evidence }))
    }

    fn expect(&self, verdict: Result<(), Failure>) {
        if let Err(failure) = verdict {
            self.witness.conclude(Some(failure));
        }
    }

    fn starting_model(&self) -> Model {
        Model::new(self.scenario.version(1), &self.starting_rows, self.scenario.limits())
    }

    fn note(&self, what: &'static str) {
        self.witness.note(what);
    }

    fn may_stall(&self) -> bool {
        self.scenario.may_stall || os::now() < self.stall_excused_until
    }

    fn in_storm(&mut self, percent: u64) -> bool {
        self.is_stormy && self.dice.percent(percent)
    }

    /// How long something takes that usually takes up to `usual`.
    fn delay(&mut self, usual: Duration) -> Duration {
        match self.in_storm(self.scenario.late_percent) {
            true => self.dice.any_scale_up_to(LONGEST_DELAY),
            false => self.dice.up_to(usual),
        }
    }
}

/// Acts on the world after a while.
fn after(delay: Duration, act: impl FnOnce(&mut World) + Send + 'static) {
    tokio::spawn(async move {
        tokio::time::sleep(delay).await;
        world(act);
    });
}

fn address(port: u16) -> String {
    format!("127.0.0.1:{port}")
}

async fn listen(port: u16, machine: os::MachineId) -> tokio::net::TcpListener {
    os::route(port, machine);
    tokio::net::TcpListener::bind(address(port)).await.expect("each port has one listener")
}
