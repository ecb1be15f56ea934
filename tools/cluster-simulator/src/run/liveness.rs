//! The liveness mode: only as many machines survive the storm as guarantee 7 asks for.
//!
//! Healing everything hides a machine that gets on only with another's help. So here one replica of
//! each shard and a bare majority of the log servers survive, and all others are lost for good. A
//! survivor may be the worst one to be left with: it has slept through everything, or has lost its disk.

use std::time::Duration;

use ledgerline_simulator::Promise;
use ledgerline_simulator::shared::millis;
use reqwest::Method;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use super::clients::success_of;
use super::faults::Remedy;
use super::machines::Role;
use super::scenario::Scenario;
use super::story::{describe, log_servers_left, reach, say, weather_storm, work_left};
use super::{World, operator, proofs, world};

/// Machines are named by their place in `World::machines`.
struct Cast {
    nodes: Fates,
    log_servers: Fates,
}

#[derive(Clone, Default)]
struct Fates {
    survivors: Vec<usize>,
    doomed: Vec<usize>,
}

/// Takes the place of a run's first two steps.
pub async fn survive(scenario: &'static Scenario) {
    // A new order log is created only once every log server is there.
    reach("creating the order log", async || log_servers_left(&[]).await).await;
    let Cast { nodes, log_servers } = world(World::draw_cast);
    // One peer that is awake, or only half dead, can tell the rest what they have missed. So in a
    // harsh run every survivor sleeps through many checkpoints, and all others then die.
    let is_harsh = world(|world| world.dice.one_in(3));
    let (nap, sleepy_percent) = world(|World { dice, .. }| match is_harsh {
        true => (millis(dice.pick(&[6_000, 15_000])), 100),
        false => (millis(dice.pick(&[0, 2_000, 8_000, 70_000])), dice.pick(&[0, 50, 100])),
    });
    // The storm restarts many a sleeper, which then has nothing to unlearn. So most harsh runs wait.
    let sleeps_late = is_harsh && world(|world| !world.dice.one_in(4));
    let in_storm = || world(|world| world.dice.up_to(scenario.storm));
    let bedtime = || if sleeps_late { scenario.storm + millis(1_000) } else { in_storm() };
    let mut sleepers = Vec::new();
    for &index in nodes.survivors.iter().chain(&log_servers.survivors[..1]) {
        // A sleeper falls behind only if the others can do without it.
        if world(|world| world.has_stand_in(index) && world.dice.percent(sleepy_percent)) {
            sleepers.push(later(bedtime(), move |world| world.put_to_sleep(index, is_harsh)));
        }
    }
    let is_early = || world(|world| world.dice.one_in(5) && !is_harsh);
    let (early, late): (Vec<_>, Vec<_>) = nodes.doomed.iter().partition(|_| is_early());
    for index in early {
        later(in_storm(), move |world| world.put_out_of_action(index));
    }
    let early_loss = is_early().then(|| {
        let (fates, delay) = (log_servers.clone(), in_storm());
        tokio::spawn(async move {
            sleep(delay).await;
            lose_log_servers(&fates).await
        })
    });
    weather_storm(scenario).await;

    // Checkpoints let the order log be trimmed, and peers forget what the sleepers lack.
    world(|world| {
        world.plan_traffic(scenario.storm_events / 4, nap);
        let snapshots = if is_harsh { 12 } else { world.dice.pick(&[0, 8]) };
        for _ in 0..snapshots {
            world.plan_traffic(1, nap);
            world.plan(nap, World::want_snapshot);
        }
    });
    sleep(nap).await;
    let loss = match early_loss {
        Some(loss) => loss.await.expect("it does not panic"),
        None => lose_log_servers(&log_servers).await,
    };
    say("only the survivors are left");
    world(|world| {
        for index in late {
            match is_harsh {
                true => _ = world.crash(index, true),
                false => _ = world.put_out_of_action(index),
            }
        }
        nodes.doomed.iter().for_each(|&index| world.machines[index].is_doomed = true);
    });
    let is_kafka_lost = scenario.brokers > 0 && world(|world| world.dice.one_in(4));
    let mut kafka = world(|world| if is_kafka_lost { world.lose_kafka() } else { Vec::new() });
    sleep(world(|world| world.dice.any_scale_up_to(millis(5_000)))).await;
    for sleeper in sleepers {
        let remedies = sleeper.await.expect("it does not panic");
        world(|world| world.apply_all(remedies));
    }
    regain_majority(&log_servers, loss).await;
    let giving_up = tokio::spawn(operator::go_on_without_replicas(nodes.doomed.clone()));
    // A lane that has resumed needs Kafka once, as a witness, and after that no longer.
    if is_kafka_lost && world(|world| world.has_resumed()) {
        world(|world| world.apply_all(std::mem::take(&mut kafka)));
        expect_answers().await;
        kafka = world(World::lose_kafka);
    }
    expect_answers().await;
    world(|world| {
        world.apply_all(kafka);
        world.plan_traffic(scenario.storm_events / 4, scenario.storm / 4);
    });
    reach("finishing with the survivors", work_left).await;

    // One that was only cut off may have helped so far.
    say("the doomed machines die");
    let doomed = nodes.doomed.into_iter().chain(log_servers.doomed.clone());
    world(|world| doomed.for_each(|index| _ = world.crash(index, true)));
    expect_answers().await;

    giving_up.abort();
    let kafka = world(|world| if is_kafka_lost { world.lose_kafka() } else { Vec::new() });
    proofs::restart_log_servers(&log_servers.doomed, expect_answers).await;
    let is_given_up = world(|world| world.witness.has_noted("log servers given up"));
    if scenario.log_servers == 3 && !is_given_up && world(|world| world.dice.one_in(2)) {
        proofs::cut_power_beside_a_dead_server(&log_servers.survivors, expect_answers).await;
    }
    world(|world| world.apply_all(kafka));
}

fn later<T: Send + 'static>(
    delay: Duration,
    act: impl FnOnce(&mut World) -> T + Send + 'static,
) -> JoinHandle<T> {
    tokio::spawn(async move {
        sleep(delay).await;
        world(act)
    })
}

/// What became of the log servers when the doomed ones were lost.
struct Loss {
    /// The doubts about the survivors so far, if each of them counted toward its lanes' majorities then.
    counting: Option<Vec<u32>>,
    remedies: Vec<Remedy>,
}

async fn lose_log_servers(Fates { survivors, doomed }: &Fates) -> Loss {
    let mut counting = world(|world| world.doubts_of(survivors));
    for &index in survivors {
        let (starts, role) = world(|it| (it.machines[index].starts, it.machines[index].role));
        let probe = world(|world| world.request(Method::GET, role, "/readyz"));
        // A first process has counted from the start, also if it sleeps now. So has one with proofs.
        if starts > 1 && world(|world| world.has_doubts()) && success_of(probe).await.is_none() {
            counting = None;
        }
    }
    let remedies = world(|world| {
        doomed.iter().for_each(|&index| world.machines[index].is_doomed = true);
        doomed.iter().flat_map(|&index| world.put_out_of_action(index)).collect()
    });
    Loss { counting, remedies }
}

/// A log server without proofs counts only once a majority has taken it in. If the survivors
/// are therefore no majority, this does what guarantee 7 then asks for. Otherwise they get no help.
async fn regain_majority(fates: &Fates, Loss { counting, remedies }: Loss) {
    let is_majority =
        counting.is_some() && counting == world(|world| world.doubts_of(&fates.survivors));
    if fates.doomed.is_empty() {
        return;
    } else if is_majority {
        return world(|world| world.note("bare majorities"));
    }
    // Going on without a server counts as the loss of its disk, and the log bears no more of those.
    let has_disks = |it: &World| fates.survivors.iter().all(|&at| !it.machines[at].has_lost_disk);
    if world(|world| has_disks(world) && !world.dice.one_in(3)) {
        return go_on_without(&fates.doomed, remedies).await;
    }
    say("every log server runs once more");
    world(|world| {
        world.note("log servers called back");
        fates.doomed.iter().for_each(|&index| world.machines[index].is_doomed = false);
        world.apply_all(remedies);
    });
    reach("the log servers' return", async || log_servers_left(&[]).await).await;
    world(World::settle_doubts);
    lose_log_servers(fates).await;
}

async fn go_on_without(doomed: &[usize], remedies: Vec<Remedy>) {
    say("the operator goes on without the lost log servers");
    let names: Vec<_> = world(|it| doomed.iter().map(|&at| it.machines[at].role.name()).collect());
    let stops: Vec<_> = world(|world| doomed.iter().map(|&it| world.crash(it, true)).collect());
    if let Err(error) = operator::go_on_without(&names).await {
        let evidence = format!("cannot go on without {names:?}: {error:#}{}", describe().await);
        world(|world| world.fail(Promise::Progress, evidence));
    }
    world(|world| {
        world.note("log servers given up");
        // One that comes back after all must do no harm, and nothing may come to depend on it.
        if world.dice.one_in(3) {
            world.apply_all(remedies);
            world.apply_all(stops);
        }
    });
}

/// A posted event needs no result, as its client may give up. So this posts until one gets one.
pub async fn expect_answers() {
    let first = world(|world| world.history.next_id());
    let has_answer = move |world: &mut World| {
        let mut posted = world.clients.requests.iter().map(|request| request.ids.start);
        posted.any(|id| id >= first && world.history.epoch_of(id).is_some())
    };
    let client = tokio::spawn(async {
        loop {
            world(|world| world.post_once(millis(0)));
            sleep(millis(1_000)).await;
        }
    });
    reach("answering a new request", async || u64::from(!world(has_answer))).await;
    client.abort();
}

impl World {
    fn draw_cast(&mut self) -> Cast {
        let (mut nodes, mut log_servers) = (Fates::default(), Fates::default());
        let turns: Vec<_> = self.machines.iter().map(|_| self.dice.index(30)).collect();
        let servers = self.scenario.log_servers;
        for (index, machine) in self.machines.iter().enumerate() {
            let (fates, survives) = match machine.role {
                // It must be a replica that its shard has in every configuration.
                Role::Node(id) => {
                    let shapes = self.scenario.shapes.iter().filter(|it| id.shard.0 < it.shards);
                    let fewest = shapes.map(|it| usize::from(it.replicas)).min().unwrap_or(1);
                    let turn = turns[servers + usize::from(id.shard.0)];
                    (&mut nodes, usize::from(id.replica) == turn % fewest)
                }
                Role::LogServer(_) => {
                    (&mut log_servers, (index + turns[0]) % servers <= servers / 2)
                }
            };
            if survives { &mut fates.survivors } else { &mut fates.doomed }.push(index);
        }
        Cast { nodes, log_servers }
    }

    fn has_stand_in(&self, index: usize) -> bool {
        match self.machines[index].role {
            Role::Node(_) => self.scenario.shapes.iter().any(|shape| shape.replicas > 1),
            Role::LogServer(_) => self.scenario.log_servers > 1,
        }
    }

    /// A process that is still there when it wakes has the most to unlearn.
    fn put_to_sleep(&mut self, index: usize, is_harsh: bool) -> Vec<Remedy> {
        self.note("sleepers");
        match self.dice.within(0..=3) {
            _ if is_harsh => self.suspend(index),
            0 => self.suspend(index),
            1 => vec![self.pause(index)],
            _ => self.put_out_of_action(index),
        }
    }

    /// The doubts about each machine so far, unless one is down or stopping and there are any.
    fn doubts_of(&self, machines: &[usize]) -> Option<Vec<u32>> {
        let doubts_of = |&index: &usize| {
            let machine = &self.machines[index];
            let runs = machine.process.as_ref().is_some_and(|it| !it.is_asked_to_end);
            (runs || !self.has_doubts()).then_some(machine.doubts)
        };
        machines.iter().map(doubts_of).collect()
    }
}
