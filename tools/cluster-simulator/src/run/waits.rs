//! Times a steady load through one partial failure or planned change.
//!
//! The ledger is the manual's for three zones, with default settings. The simulated clock is exact and
//! threads take no time, so a long wait here is a timeout of the protocol, and never a busy machine.

use std::time::Duration;

use ledgerline_config::Tuning;
use ledgerline_protocol::{NodeId, ShardId};
use ledgerline_simulated_os::{self as os, Cut, MachineId, Weather};
use ledgerline_simulator::Promise;
use ledgerline_simulator::shared::millis;
use tokio::time::{sleep, timeout};

use super::faults::Remedy;
use super::machines::{MOST_MACHINES, Role, ZONES};
use super::scenario::{Scenario, Shape};
use super::story::{describe, log_servers_left, reach, say};
use super::{operator, steady_client, world};

const LONGEST_WAIT: Duration = millis(500);
const PARTITIONS: u32 = 6;
/// The client has one request under way for each partition, so it takes this many to keep lanes busy.
const BUSY_PARTITIONS: u32 = 24;
/// With such syncs, a batch is in the log only after the next has been cut.
const BUSY_SYNC: Duration = millis(15);
const WARM_UP: Duration = millis(1_000);
/// For how long a fault lasts. Every timeout that could end it early is shorter.
const SPAN: Duration = millis(5_000);
/// For how long the load goes on after it.
const AFTERMATH: Duration = millis(3_000);
const LONGEST_RUN: Duration = millis(60_000);

/// What befalls the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mishap {
    Nothing,
    /// A zone falls silent, and returns.
    CutZone,
    /// A zone loses power, and returns.
    CrashZone,
    /// A zone is silent, and a shard's last replica pauses again and again.
    LastReplicaPauses,
    /// No node reaches one log server, which its peers still hear.
    NodesLoseLogServer,
    /// One node reaches no log server.
    NodeLosesLog,
    /// A node stands still for most of the time, in short or long slices.
    SlowNode,
    /// So does a log server.
    SlowLogServer,
    /// A log server's syncs take 50 ms or 2 s, or stall now and then.
    SlowSyncs,
    /// A zone loses one packet in twenty.
    LossyZone,
    /// A zone falls silent for 0.3 s of every second.
    FlappingZone,
    /// Two zones cannot reach each other, and all else can reach both.
    ZonesPart,
    /// The same, while every lane has several batches under way. Only `--busy-split` picks it.
    BusyZonesPart,
    /// A log server and then a node are stopped and started.
    Restarts,
    /// The ledger gets a fourth shard.
    Resize,
    /// The application's next version is activated.
    Activation,
    /// Every process gets the next release, this one, and the next again. Only `--upgrade` picks it.
    Upgrade,
}

impl Mishap {
    const ALL: [Mishap; 15] = {
        use Mishap::*;
        [
            Nothing,
            CutZone,
            CrashZone,
            LastReplicaPauses,
            NodesLoseLogServer,
            NodeLosesLog,
            SlowNode,
            SlowLogServer,
            SlowSyncs,
            LossyZone,
            FlappingZone,
            ZonesPart,
            Restarts,
            Resize,
            Activation,
        ]
    };
}

/// Seeds take the mishaps in turn. Of the drawn scenario only the workload stays.
pub fn scenario(seed: u64, is_busy_split: bool, drawn: Scenario) -> Scenario {
    let mishap = Mishap::ALL[seed as usize % Mishap::ALL.len()];
    let mishap = if drawn.upgrades { Mishap::Upgrade } else { mishap };
    let mishap = if is_busy_split { Mishap::BusyZonesPart } else { mishap };
    let first = Shape { shards: 3, replicas: 2, version: 1, lanes: None, balances: false };
    let next = match mishap {
        Mishap::Resize => Some(Shape { shards: 4, ..first }),
        Mishap::Activation => Some(Shape { version: 2, ..first }),
        _ => None,
    };
    let tuning = Tuning {
        memory_mib: Some(1_024),
        allow_exceeding_memory: true,
        cores: Some(2),
        ..Tuning::default()
    };
    Scenario {
        mishap: Some(mishap),
        shapes: [first].into_iter().chain(next).collect(),
        lanes: 3,
        log_servers: 3,
        has_zones: true,
        brokers: 0,
        has_native_topics: true,
        may_stall: true,
        partitions: vec![if is_busy_split { BUSY_PARTITIONS } else { PARTITIONS }],
        tunings: vec![tuning],
        idempotency_window: millis(120_000),
        lifetime: None,
        wrong_clock: None,
        has_large_rows: false,
        squeezes_tables: false,
        appends_rows: false,
        storm: millis(1_000),
        storm_events: 60,
        store_latency: millis(20),
        weather: Weather {
            network: Duration::from_micros(900),
            sync: millis(1),
            window_bytes: 1 << 20,
            ..Weather::default()
        },
        ..drawn
    }
}

pub async fn time(scenario: &'static Scenario, mishap: Mishap) {
    reach("the log servers' start", async || log_servers_left(&[]).await).await;
    if mishap == Mishap::BusyZonesPart {
        for id in ids(&those(|role| matches!(role, Role::LogServer(_)))) {
            os::with_machine(id, |machine| machine.sync_delay = BUSY_SYNC);
        }
    }
    let mut began_at = Duration::ZERO;
    let course = async {
        sleep(2 * WARM_UP).await;
        say(&format!("{mishap:?} begins"));
        began_at = os::now();
        befall(scenario, mishap).await;
        say(&format!("{mishap:?} is over"));
        sleep(AFTERMATH).await;
    };
    // An upgrade restarts every process three times.
    let longest_run = LONGEST_RUN * if mishap == Mishap::Upgrade { 3 } else { 1 };
    let load = steady_client::run(scenario.partitions[0], course);
    let Ok(mut waits) = timeout(longest_run, load).await else {
        let evidence = format!("{mishap:?} has left events unanswered{}", describe().await);
        return world(|world| world.fail(Promise::Progress, evidence));
    };
    waits.retain(|(due_at, _)| *due_at + WARM_UP >= began_at);
    waits.sort_by_key(|(_, wait)| *wait);
    let in_ms = |percent: usize| waits[(waits.len() - 1) * percent / 100].1.as_secs_f64() * 1e3;
    let [median_ms, p99_ms, longest_ms] = [50, 99, 100].map(in_ms);
    let (due_at, longest) = waits[waits.len() - 1];
    world(|world| {
        world.note("loads timed");
        world.witness.report_waits(format!(
            "{mishap:?}: p50 {median_ms:.1}, p99 {p99_ms:.0}, longest {longest_ms:.0} ms"
        ));
        if longest > LONGEST_WAIT {
            let evidence = format!("the event of {due_at:.3?} waited {longest_ms:.0} ms");
            world.fail(Promise::Progress, evidence);
        }
    });
}

async fn befall(scenario: &'static Scenario, mishap: Mishap) {
    let (zone, way) = world(|world| (world.dice.index(ZONES.into()) as u16, world.dice.index(3)));
    let in_zone = |zone: u16| those(|role| role.zone() == zone % ZONES);
    // The zone's node that leads its lane, or the other one. The sibling of the first is in the next zone.
    let node_of = |shard: u16, replica| {
        those(|role| role == Role::Node(NodeId { shard: ShardId(shard), replica }))[0]
    };
    let node = node_of(zone, world(|world| world.dice.index(2)) as u8);
    let log_server = those(|role| role == Role::LogServer(zone))[0];
    let slices = [(6, 4), (60, 40), (300, 200)][way];
    let remedies = match mishap {
        Mishap::Nothing => Vec::new(),
        Mishap::CutZone => silence(&in_zone(zone)),
        Mishap::CrashZone => {
            let mut remedies = Vec::new();
            for index in in_zone(zone) {
                remedies.push(world(|world| world.crash(index, true)));
            }
            remedies
        }
        Mishap::LastReplicaPauses => {
            let remedies = silence(&in_zone(zone));
            sleep(millis(1_500)).await;
            let last = node_of(zone, 1);
            repeat((250, 350), || vec![world(|world| world.pause(last))]).await;
            return world(|world| world.apply_all(remedies));
        }
        Mishap::NodesLoseLogServer => {
            part(ids(&[log_server]), ids(&those(|role| matches!(role, Role::Node(_)))))
        }
        Mishap::NodeLosesLog => {
            part(ids(&[node]), ids(&those(|role| matches!(role, Role::LogServer(_)))))
        }
        Mishap::SlowNode => return repeat(slices, || vec![world(|it| it.pause(node))]).await,
        Mishap::SlowLogServer => {
            return repeat(slices, || vec![world(|world| world.pause(log_server))]).await;
        }
        Mishap::SlowSyncs => return slow_syncs(ids(&[log_server])[0], way).await,
        Mishap::LossyZone => {
            let lose = |loss_ppm| {
                for id in ids(&in_zone(zone)) {
                    os::with_machine(id, |machine| machine.loss_ppm = loss_ppm);
                }
            };
            lose(50_000);
            sleep(SPAN).await;
            return lose(0);
        }
        Mishap::FlappingZone => return repeat((300, 700), || silence(&in_zone(zone))).await,
        Mishap::ZonesPart | Mishap::BusyZonesPart => {
            part(ids(&in_zone(zone)), ids(&in_zone(zone + 1)))
        }
        Mishap::Restarts => {
            for index in [log_server, node] {
                let remedy = world(|world| world.ask_to_stop(index));
                sleep(SPAN / 4).await;
                world(|world| world.apply(remedy));
                sleep(SPAN / 4).await;
            }
            return;
        }
        Mishap::Upgrade => return super::upgrade::roll_with_care(scenario).await,
        Mishap::Resize | Mishap::Activation => {
            return operator::reconfigure(scenario).await.expect("it can be proposed");
        }
    };
    sleep(SPAN).await;
    world(|world| world.apply_all(remedies));
}

async fn slow_syncs(machine: MachineId, way: usize) {
    let delay = [millis(50), millis(2_000), Duration::ZERO][way];
    os::with_machine(machine, |machine| machine.sync_delay = delay);
    let stall = || {
        os::with_machine(machine, |it| it.syncs_stalled_until = os::now() + millis(300));
        Vec::new()
    };
    repeat((300, 400), stall).await;
    os::with_machine(machine, |machine| machine.sync_delay = Duration::ZERO);
}

/// Inflicts a fault again and again for the [`SPAN`], each time with a rest after it.
async fn repeat((fault_ms, rest_ms): (u64, u64), inflict: impl Fn() -> Vec<Remedy>) {
    let end = os::now() + SPAN;
    while os::now() < end {
        let remedies = inflict();
        sleep(millis(fault_ms)).await;
        world(|world| world.apply_all(remedies));
        sleep(millis(rest_ms)).await;
    }
}

/// The places of some machines in `World::machines`.
fn those(is_wanted: impl Fn(Role) -> bool) -> Vec<usize> {
    let roles = world(|world| Vec::from_iter(world.machines.iter().map(|machine| machine.role)));
    (0..roles.len()).filter(|&index| is_wanted(roles[index])).collect()
}

fn ids(indexes: &[usize]) -> Vec<MachineId> {
    world(|world| indexes.iter().map(|&index| world.machines[index].id).collect())
}

/// Cuts these machines off from all others, and from the clients.
fn silence(indexes: &[usize]) -> Vec<Remedy> {
    let inside = ids(indexes);
    part((0..MOST_MACHINES).filter(|id| !inside.contains(id)).collect(), inside)
}

fn part(one: Vec<MachineId>, other: Vec<MachineId>) -> Vec<Remedy> {
    say(&format!("the machines {other:?} are parted from {} others", one.len()));
    let cuts = [Cut { from: one.clone(), to: other.clone() }, Cut { from: other, to: one }];
    cuts.map(os::cut).map(Remedy::Heal).into()
}
