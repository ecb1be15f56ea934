//! Moving the ledger to a made-up next release, whose format encodes messages, batches and checkpoints
//! otherwise. The machines go forward, back and forward again, and the operator then finishes.

use std::time::Duration;

use ledgerline_checkpoints::CheckpointStore;
use ledgerline_runtime::upgrade::{self, Rollout, Step};
use ledgerline_simulator::Promise;
use ledgerline_simulator::shared::millis;
use reqwest::Method;
use tokio::time::{sleep, timeout};

use super::clients::success_of;
use super::machines::Role;
use super::scenario::Scenario;
use super::story::{describe, reach, say};
use super::{World, world};

const DIRECTIONS: [bool; 3] = [true, false, true];
const TOO_OLD: &str = "a later release has used this ledger";
const PATIENCE: Duration = millis(90_000);
const RETRY: Duration = millis(200);

#[derive(Default)]
pub struct Upgrade {
    /// Whether followers and commands are of the next release.
    pub has_new_commands: bool,
    /// Whether the format may have been raised.
    is_finishing: bool,
}

impl World {
    /// Restarts a machine's process with the next release, or with this one.
    fn install(&mut self, index: usize, is_new: bool) {
        let name = self.machines[index].role.name();
        self.witness.say(format_args!(
            "=== {name} gets the {} release",
            if is_new { "new" } else { "old" }
        ));
        self.machines[index].has_next_release = is_new;
        let remedy = self.ask_to_stop(index);
        self.apply(remedy);
    }

    /// The log servers, one replica of every shard, and then the others.
    fn order_of_restarts(&self) -> Vec<usize> {
        let mut order = Vec::from_iter(0..self.machines.len());
        order.sort_by_key(|&index| match self.machines[index].role {
            Role::LogServer(_) => None,
            Role::Node(id) => Some(id.replica),
        });
        order
    }

    /// Whether a process has rightly ended with this error. Its machine then gets the next release.
    pub(super) fn has_turned_away(&mut self, index: usize, was_new: bool, error: &str) -> bool {
        let is_right = self.upgrade.is_finishing && !was_new && error.contains(TOO_OLD);
        if is_right {
            self.note("old binaries turned away");
            self.machines[index].has_next_release = true;
        }
        is_right
    }
}

/// Once the storm is over, the operator must get through.
pub async fn carry_through_storm(scenario: &'static Scenario) {
    roll_carelessly(scenario).await;
    if timeout(scenario.storm + PATIENCE, finish(scenario)).await.is_err() {
        let evidence = format!("the upgrade is never finished{}", describe().await);
        world(|world| world.fail(Promise::Progress, evidence));
    }
}

/// Takes up to the storm's length. It waits for no process, and often keeps no order.
async fn roll_carelessly(scenario: &'static Scenario) {
    let span = world(|world| scenario.storm / world.dice.pick(&[3, 3, 6]));
    for is_new in DIRECTIONS {
        let mut order = world(|world| world.order_of_restarts());
        if world(|world| world.dice.one_in(2)) {
            order.sort_by_cached_key(|_| world(|world| world.dice.index(1_000)));
        }
        for &index in &order {
            sleep(span / order.len() as u32).await;
            world(|world| world.install(index, is_new));
        }
    }
    world(|world| {
        // A twin may have started meanwhile.
        for index in 0..world.machines.len() {
            if !world.machines[index].has_next_release {
                world.install(index, true);
            }
        }
        world.upgrade.has_new_commands = true;
        world.restart_followers();
    });
}

/// As the guide has it, each restart once the last process is ready.
pub async fn roll_with_care(scenario: &'static Scenario) {
    for is_new in DIRECTIONS {
        for index in world(|world| world.order_of_restarts()) {
            let starts = world(|world| {
                world.install(index, is_new);
                world.machines[index].starts
            });
            while world(|world| world.machines[index].starts) == starts {
                sleep(millis(10)).await;
            }
            reach("a restart", unready).await;
        }
    }
    finish(scenario).await;
}

async fn unready() -> u64 {
    let mut count = 0;
    for role in world(|world| Vec::from_iter(world.machines.iter().map(|machine| machine.role))) {
        let request = world(|world| world.request(Method::GET, role, "/readyz"));
        count += u64::from(success_of(request).await.is_none());
    }
    count
}

/// Repeats `upgrade finish` until it succeeds. A careless operator may start an old binary just then.
async fn finish(scenario: &'static Scenario) {
    let config = scenario.config(scenario.shapes[0], 0, "".as_ref());
    let store = CheckpointStore::open(&config.checkpoints).expect("the bucket can be opened");
    let mut is_careless = scenario.mishap.is_none() && world(|world| world.dice.one_in(2));
    loop {
        let rollout = Rollout::survey(&config, &store).await;
        match rollout.map(|rollout| rollout.next_step(ledgerline_release::Formats::own())) {
            Ok(Step::First(advice)) => say(&format!("the upgrade waits: {advice}")),
            Err(error) => say(&format!("the upgrade waits: {error:#}")),
            Ok(Step::Finish | Step::Nothing) => {
                world(|world| world.upgrade.is_finishing = true);
                let slip = async {
                    if std::mem::take(&mut is_careless) {
                        sleep(world(|world| world.dice.any_scale_up_to(millis(2_000)))).await;
                        let index = world(|world| world.dice.index(world.machines.len()));
                        world(|world| world.install(index, false));
                        sleep(millis(3_000)).await;
                        world(|world| world.install(index, true));
                    }
                };
                match tokio::join!(upgrade::finish(&config, &store), slip).0 {
                    Ok(_) => return world(|world| world.note("upgrades finished")),
                    Err(error) => say(&format!("the upgrade is not finished: {error:#}")),
                }
            }
        }
        sleep(RETRY).await;
    }
}
