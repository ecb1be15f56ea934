//! The course of a run.
//!
//! 1. A storm: traffic under faults, and perhaps reconfigurations. The ledger may stall, but never err.
//! 2. Some replicas stay out of action. The others must finish the storm's work, and more.
//! 3. All come back. They must catch up, answer every request, take a snapshot and come to rest.
//! 4. All that was ever answered, published or saved is compared with the serial run.
//!
//! In the liveness mode, the machines that step 2 loses never come back. See `liveness.rs`.
//! Where waits are timed, `waits.rs` takes the place of steps 1 and 2.

use std::fmt::Write;
use std::time::Duration;

use ledgerline_simulated_os as os;
use ledgerline_simulator::Promise;
use ledgerline_simulator::shared::millis;
use reqwest::Method;
use tokio::time::sleep;

use super::clients::success_of;
use super::machines::{self, Role};
use super::operator::{self, status_of};
use super::posting::{MOST_SKEW, outwait_listeners};
use super::scenario::Scenario;
use super::{
    World, audit, backup, kafka, liveness, log_changes, object_store, proofs, upgrade, world,
};

/// How often a goal is looked at.
const GLANCE: Duration = millis(100);
/// The ledger has stalled if this passes without one step towards a goal.
const PATIENCE: Duration = millis(30_000);
/// The object that says that the order log has been created.
const CREATED: &str = "order-log.json";
const REST: Duration = millis(1_500);
const WRONG_CLOCK_LEAD: Duration = Duration::from_secs(365 * 24 * 3600);
const IDLE: Duration = millis(40_000);

pub async fn tell() {
    let scenario = world(|world| world.scenario);
    os::set_weather(scenario.calm_weather());
    object_store::start().await;
    kafka::start(scenario.brokers).await;
    operator::create_ledger(scenario).await.expect("a ledger can be created");
    if scenario.upgrades {
        // The ledger has this release's format, and the operator and the audit must read both.
        ledgerline_upgrades::become_next_release();
    }
    world(|world| {
        for machine in &world.machines {
            os::with_machine(machine.id, |it| it.wall_clock_lead = world.dice.up_to(MOST_SKEW));
        }
        // It must show in no answer, and expire no row.
        if let Some(number) = scenario.wrong_clock {
            let machine = world.machines[number % world.machines.len()].id;
            os::with_machine(machine, |it| it.wall_clock_lead += WRONG_CLOCK_LEAD);
            world.note("wrong clocks");
        }
    });
    tokio::spawn(machines::supervise());
    // Some storms strike a ledger that is starting for the first time.
    if scenario.flaw.is_some() || scenario.mishap.is_some() || !world(|world| world.dice.one_in(5))
    {
        reach("starting", catching_up_left).await;
    } else if !scenario.tests_liveness {
        world(World::doubt_log_servers);
    }
    if scenario.flaw.is_some() {
        return expect_halt().await;
    }
    if let Some(mishap) = scenario.mishap {
        super::waits::time(scenario, mishap).await;
    } else if scenario.tests_liveness {
        liveness::survive(scenario).await;
    } else if scenario.upgrades {
        tokio::join!(weather_storm(scenario), upgrade::carry_through_storm(scenario));
        do_without_replicas(scenario).await;
    } else {
        weather_storm(scenario).await;
        do_without_replicas(scenario).await;
    }
    if scenario.changes_log {
        log_changes::tell().await;
    }
    finish(scenario).await;
    world(|world| world.check_foundings());
    audit::check(scenario).await;
    if scenario.has_backup {
        super::failover::expect_one_ledger_to_answer(scenario).await;
    }
}

pub fn say(line: &str) {
    world(|world| world.witness.say(format_args!("=== {line}")));
}

pub async fn weather_storm(scenario: &'static Scenario) {
    if scenario.has_backup && !world(|world| world.dice.one_in(4)) {
        backup::calm_down(scenario).await;
    }
    say("the storm begins");
    os::set_weather(scenario.weather);
    world(|world| {
        world.is_stormy = true;
        world.plan_traffic(scenario.storm_events, scenario.storm);
        world.plan_faults();
        if scenario.has_backup {
            world.plan_backup();
        }
        if scenario.brokers > 0 {
            operator::release_holds(world);
        }
    });
    tokio::spawn(async { operator::reconfigure(scenario).await.expect("it can be proposed") });
    sleep(scenario.storm + millis(5)).await;

    say("the storm is over");
    os::set_weather(scenario.calm_weather());
    world(|world| world.is_stormy = false);
}

async fn do_without_replicas(scenario: &'static Scenario) {
    // A log server that has restarted counts only once it has caught up.
    reach("the log servers' return", async || log_servers_left(&[]).await).await;
    world(World::settle_doubts);
    let (lost, remedies) =
        world(|it| if scenario.loses_replicas { it.lose_replicas() } else { Default::default() });
    world(|world| correct_clock_if_undecidable(world, &lost));
    let giving_up = tokio::spawn(operator::go_on_without_replicas(lost.clone()));
    world(|world| world.plan_traffic(scenario.storm_events / 4, scenario.storm / 4));
    // A lane of five copies is added only on four servers or more, so that is owed once they are back.
    let lacks_two = scenario.log_servers == 5 && lost.iter().filter(|&&it| it < 5).count() > 1;
    let put_off =
        |it: &mut World| u64::from(lacks_two && it.adds_lanes()) * it.reconfigurations_left();
    reach("finishing with the replicas that are left", async || work_left().await - world(put_off))
        .await;
    world(|world| world.plan_traffic(scenario.lull.as_secs(), scenario.lull));
    sleep(scenario.lull).await;

    giving_up.abort();
    if scenario.log_servers > 0 && !lost.is_empty() && world(|world| world.dice.one_in(3)) {
        proofs::restart_log_servers(&lost, liveness::expect_answers).await;
    }
    say("every replica is back");
    world(|world| {
        world.apply_all(remedies);
        // These reach nodes that are still far behind.
        for _ in 0..20 {
            let span = world.dice.any_scale_up_to(millis(300));
            world.plan(span, |world| world.post_request(1));
        }
    });
}

/// A node without a count of the time waits while it hears only two clocks that disagree, and the manual
/// says to correct one. No node need have a count before the first result.
fn correct_clock_if_undecidable(world: &mut World, lost: &[usize]) {
    let Some(number) = world.scenario.wrong_clock else { return };
    let wrong = number % world.machines.len();
    let left =
        Vec::from_iter((0..world.scenario.log_servers).filter(|index| !lost.contains(index)));
    let is_tied = left.len() == 2 && left.contains(&wrong);
    if is_tied && world.history.newest_epoch().0 == 0 {
        world.witness.say(format_args!("=== the wrong clock is corrected"));
        os::with_machine(world.machines[wrong].id, |machine| {
            machine.wall_clock_lead = Duration::ZERO
        });
    }
}

async fn finish(scenario: &'static Scenario) {
    reach("catching up", async || catching_up_left().await + log_servers_left(&[]).await).await;
    world(World::settle_doubts);
    if scenario.has_backup {
        backup::calm_down(scenario).await;
    }
    world(|world| world.plan_traffic(scenario.storm_events / 10, millis(100)));
    reach("the last traffic", work_left).await;
    if scenario.has_backup {
        backup::expect_little_lag(scenario).await;
    }
    if scenario.lifetime.is_none() {
        expect_rest().await;
        let is_alone = scenario.brokers == 0 && !scenario.has_backup && scenario.mishap.is_none();
        if scenario.has_zones && is_alone && world(|world| world.dice.one_in(2)) {
            expect_few_requests(scenario).await;
        }
    } else if world(|world| world.dice.one_in(8)) {
        expect_time_to_pass().await;
    }
    world(|world| {
        if world.dice.one_in(4) {
            let delay = world.dice.any_scale_up_to(REST);
            world.post_once(delay);
        }
    });
    // Requests whose clients gave up may run unseen, so only a checkpoint has all results. It must
    // come after the last one that a client sees.
    outwait_listeners().await;
    world(|world| world.want_checkpoint(world.witness.newest_epoch()));
    reach("a snapshot", async || work_left().await + catching_up_left().await).await;
}

/// The flaw may show in one event only, and in no result. The ledger must halt all the same.
async fn expect_halt() {
    world(|world| {
        let script = r#"{"id":0,"declared":[[{"Cell":999},"Write"]],"steps":[{"Set":999}]}"#;
        tokio::spawn(world.post_anywhere("/v1/streams/stream-0/events").body(script).send());
    });
    let is_left = |it: &&machines::Machine| it.is_node() && !it.has_halted;
    let end = os::now() + PATIENCE;
    while let running @ 1.. = world(|world| world.machines.iter().filter(is_left).count()) {
        if os::now() > end {
            world(|world| world.fail(Promise::Halts, format!("{running} nodes still run")));
        }
        sleep(GLANCE).await;
    }
    world(|world| match world.bucket.objects.contains_key("HALTED") {
        true => world.note("halts"),
        false => world.fail(Promise::Halts, "the nodes stopped, and left no marker".into()),
    });
}

/// Requests that were sent again may still be queued, and a checkpoint may still be due. After that
/// no more epochs may begin. Under small limits the queue drains slowly, so the patience begins with
/// its last event. It begins anew at most once for each event that still lacks a result.
async fn expect_rest() {
    let newest = || world(|world| world.witness.newest_epoch());
    let events_run = || world(|world| world.witness.events_run());
    let (mut renewals, mut waits) = (world(|world| world.history.without_result()), 0);
    while waits < 8 {
        let (before, events_before) = (newest(), events_run());
        sleep(REST).await;
        if newest() == before {
            return;
        }
        waits += 1;
        if events_run() > events_before && renewals > 0 {
            (renewals, waits) = (renewals - 1, 0);
        }
    }
    world(|world| world.fail(Promise::Conduct, "epochs keep running with no traffic".into()));
}

/// One node watches the store for all, so an idle one asks it hardly anything.
async fn expect_few_requests(scenario: &Scenario) {
    sleep(IDLE * 2).await;
    let before = world(|world| world.bucket.requests);
    sleep(IDLE).await;
    world(|world| {
        let rate = (world.bucket.requests - before) as f64 / IDLE.as_secs_f64();
        let nodes = scenario.shapes[world.configuration].nodes().count();
        let others = world.machines.iter().filter(|it| it.is_node()).count() - nodes;
        let most = 2.0 + 0.15 * nodes as f64 + 0.3 * others as f64 + scenario.log_servers as f64;
        world.note("idle ledgers measured");
        if rate > most * 1.1 {
            world.fail(
                Promise::Conduct,
                format!("{nodes} idle nodes made {rate} requests a second"),
            );
        }
    });
}

/// With no traffic at all, epochs must still show the time passing if tables expire.
async fn expect_time_to_pass() {
    let before = world(World::note_times);
    sleep(IDLE).await;
    let after = world(World::note_times);
    if after < before.plus(IDLE / 2) {
        world(|it| it.fail(Promise::Time, format!("idle, it went from {before:?} to {after:?}")));
    }
}

/// Runs until nothing is left of a goal. What is left must keep reaching new lows.
pub async fn reach(goal: &str, left: impl AsyncFn() -> u64) {
    let (mut least, mut since) = (u64::MAX, os::now());
    loop {
        match left().await {
            _ if world(|world| world.clients.planned > 0) => (least, since) = (u64::MAX, os::now()),
            0 => return say(&format!("done with {goal}")),
            left if left < least => (least, since) = (left, os::now()),
            _ if os::now() < since + PATIENCE => {}
            _ => {
                let evidence = format!("stalled on {goal}{}", describe().await);
                world(|world| world.fail(Promise::Progress, evidence));
            }
        }
        sleep(GLANCE).await;
    }
}

impl World {
    fn open_requests(&self) -> u64 {
        self.clients.requests.iter().filter(|request| request.is_open).count() as u64
    }

    /// Whether the next reconfiguration needs a lane that no layout has had.
    pub(super) fn adds_lanes(&self) -> bool {
        let lanes = self.scenario.shapes.iter().map(|it| it.lanes.unwrap_or(self.scenario.lanes));
        lanes.clone().nth(self.configuration + 1) > lanes.take(self.configuration + 1).max()
    }

    /// One reconfiguration outweighs all other work, so that finishing it always counts as a step.
    fn reconfigurations_left(&self) -> u64 {
        ((self.scenario.shapes.len() - 1 - self.configuration) as u64) << 32
    }
}

pub async fn work_left() -> u64 {
    world(|world| {
        // With small limits a long request takes hundreds of epochs, and each of its pieces is a step.
        let unrun = (world.history.next_id() as u64).saturating_sub(world.witness.events_run());
        // After an outage, a snapshot waits behind the parts that were set aside. Only those are steps.
        let (wanted, newest) =
            (world.clients.wanted_checkpoint.0, world.bucket.newest_checkpoint());
        let set_aside = world.witness.newest_set_aside().filter(|_| newest < wanted);
        let unsaved = set_aside.map_or(0, |last| wanted - newest.min(last));
        // An event that gets its result may then be unpublished, and that must count as a step.
        2 * world.history.unanswered as u64
            + world.unpublished()
            + world.clients.waiting
            + unsaved
            + world.open_requests()
            + if world.open_requests() > 0 { unrun } else { 0 }
            + world.reconfigurations_left()
    })
}

/// Log servers come first among the machines, so `spared` names them by their numbers too.
pub async fn log_servers_left(spared: &[usize]) -> u64 {
    // A new order log is created only once every log server is there.
    let mut left = world(|world| {
        u64::from(world.scenario.log_servers > 0 && !world.bucket.objects.contains_key(CREATED))
    });
    let servers = (0..world(|world| world.scenario.log_servers)).filter(|it| !spared.contains(it));
    for role in servers.map(|it| Role::LogServer(it as u16)).filter(is_expected) {
        let request = world(|world| world.request(Method::GET, role, "/readyz"));
        left += u64::from(success_of(request).await.is_none());
    }
    left
}

fn is_expected(role: &Role) -> bool {
    !world(|world| world.is_doomed(*role))
}

async fn catching_up_left() -> u64 {
    let (shape, epoch, checkpoint) = world(|world| {
        let shape = world.scenario.shapes[world.configuration];
        (shape, world.history.newest_epoch().0, world.bucket.newest_checkpoint())
    });
    let mut left = 0;
    for role in shape.nodes().filter(is_expected) {
        let status = status_of(role).await.filter(|it| it.version == Some(shape.version));
        left += match status.as_ref().and_then(|it| Some((it, it.engine.as_ref()?))) {
            None => epoch + 3,
            Some((status, engine)) => {
                epoch.saturating_sub(engine.done.0)
                    + u64::from(!status.is_ready())
                    + u64::from(engine.stored.0 < checkpoint)
            }
        };
    }
    left
}

pub async fn describe() -> String {
    let mut text = world(|world| {
        let unpublished = world.unpublished();
        format!(
            ": {} events, {} results, {} reads or snapshots, {} requests and {} reconfigurations \
             are owed; checkpoint {} is complete",
            world.history.unanswered,
            unpublished,
            world.clients.waiting,
            world.open_requests(),
            world.reconfigurations_left() >> 32,
            world.bucket.newest_checkpoint(),
        )
    });
    let roles: Vec<_> =
        world(|it| it.machines.iter().filter(|it| !it.is_twin).map(|it| it.role).collect());
    for role in roles {
        let status = match role {
            Role::Node(_) => status_of(role).await.map(|it| {
                format!("{:?} {:?} {:?} {:?}", it.phase, it.problems, it.alerts, it.engine)
            }),
            Role::LogServer(_) => {
                let body =
                    success_of(world(|it| it.request(Method::GET, role, "/v1/status"))).await;
                body.map(|body| String::from_utf8_lossy(&body).into())
            }
        };
        let _ = write!(text, "\n  {}: {}", role.name(), status.as_deref().unwrap_or("no answer"));
    }
    text
}
