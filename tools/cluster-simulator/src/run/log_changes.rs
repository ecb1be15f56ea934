//! Changing the log servers and moving the checkpoint store, beside a voter that has been dropped.
//!
//! The operator repeats commands while earlier ones are only delayed, wipes a server as soon as a
//! command allows it, and forgets some log servers' files when the store moves. None of that may
//! lose a record. If it does, a node halts the ledger or the lanes stall, and the run fails.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::Result;
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::{Config, LogServerConfig};
use ledgerline_runtime::log::order;
use ledgerline_simulated_os as os;
use ledgerline_simulator::Promise;
use ledgerline_simulator::shared::millis;
use reqwest::Method;
use tokio::time::{sleep, timeout};

use super::backup::command;
use super::clients::success_of;
use super::disks::replace_folder;
use super::faults::Remedy;
use super::liveness::expect_answers;
use super::machines::{Machine, Role};
use super::object_store::{BUCKET, UNMOVED};
use super::proofs::DROPPED_WITHIN_MS;
use super::story::{describe, reach, say, work_left};
use super::{World, address, after, world};

const APPLIED_WITHIN_MS: u64 = 120_000;
const FOUNDED_WITHIN_MS: u64 = 6_000;

/// What the operator has changed so far.
#[derive(Default)]
pub struct LogChanges {
    /// The machines of the log servers that the newest file lists, once that has changed.
    listed: Option<Vec<usize>>,
    /// Those whose file has the store's new address.
    edited: BTreeSet<usize>,
}

pub async fn tell() {
    for _ in 0..3 {
        reach("all listed log servers' counting", unready).await;
        match world(|world| world.dice.index(5)) {
            0 => move_store().await,
            1 | 2 => change_servers().await,
            _ => found_a_pair_twice().await,
        }
        expect_answers().await;
        reach("the work after a change", work_left).await;
    }
}

async fn unready() -> u64 {
    let mut left = 0;
    for index in world(World::listed) {
        let ask =
            |world: &mut World| world.request(Method::GET, world.machines[index].role, "/readyz");
        left += u64::from(success_of(world(ask)).await.is_none());
    }
    left
}

async fn with_traffic(span_ms: u64) {
    world(|world| world.plan_traffic(10, millis(span_ms)));
    sleep(millis(span_ms)).await;
}

async fn move_store() {
    if world(|world| world.bucket.left.is_some()) {
        return;
    }
    say("the checkpoint store moves");
    let stopped = world(|world| {
        let nodes =
            Vec::from_iter((0..world.machines.len()).filter(|&at| world.machines[at].is_node()));
        Vec::from_iter(nodes.into_iter().map(|node| world.kill(node)))
    });
    // The nodes' last requests take effect before the copy is made.
    sleep(millis(2_000)).await;
    world(|world| {
        world.note("stores moved");
        world.bucket.left = Some(world.bucket.objects.clone());
        for index in world.listed() {
            world.perhaps_edit_file(index);
        }
        world.apply_all(stopped);
    });
}

/// One voter goes on with the dropped server. It then loses its disk, and meets only the other voter.
async fn found_a_pair_twice() {
    say("a pair's voters are away in turn");
    let [away, stayer, dropped] = world(|world| {
        let (listed, first, step) = (world.listed(), world.dice.index(3), 1 + world.dice.index(2));
        [0, 1, 2].map(|place| listed[(first + place * step) % 3])
    });
    let return_of_dropped = world(|world| world.kill(dropped));
    with_traffic(DROPPED_WITHIN_MS).await;
    let return_of_away = world(|world| world.kill(away));
    if world(|world| world.dice.percent(70)) {
        move_store().await;
    }
    world(|world| world.apply(return_of_dropped));
    with_traffic(FOUNDED_WITHIN_MS).await;
    let return_of_dropped = world(|world| {
        world.note("pairs' voters away in turn");
        let remedies = [world.kill(dropped), world.wipe(stayer)];
        let [return_of_dropped, return_of_stayer] = remedies;
        [away, stayer].into_iter().for_each(|index| world.perhaps_edit_file(index));
        world.apply_all(vec![return_of_stayer, return_of_away]);
        return_of_dropped
    });
    with_traffic(FOUNDED_WITHIN_MS).await;
    world(|world| {
        world.listed().into_iter().for_each(|index| world.edit_file(index));
        world.apply(return_of_dropped);
    });
}

/// Replaces any of the three servers, while one of them may be dead, and newcomers may fall silent.
async fn change_servers() {
    let before = world(World::listed);
    let dead = world(|world| world.dice.percent(70).then(|| world.dice.pick(&before)));
    let return_of_dead = dead.map(|dead| world(|world| world.kill(dead)));
    with_traffic(world(|world| {
        world.dice.pick(&[100, 19_500, DROPPED_WITHIN_MS, DROPPED_WITHIN_MS])
    }))
    .await;
    let (config, delay) = world(|world| {
        let replaced = world.dice.within(1..=7);
        let choose =
            |(place, &old)| if replaced >> place & 1 == 1 { world.add_log_server() } else { old };
        let listed = Vec::from_iter((0u64..).zip(&before).map(choose));
        world
            .witness
            .say(format_args!("=== the log servers change from machines {before:?} to {listed:?}"));
        world.log_changes.listed = Some(listed);
        let config = world.operators_file(world.configuration);
        let repeated = config.clone();
        world.delay_command(async move || apply(&repeated).await);
        (config, world.dice.any_scale_up_to(millis(3_000)))
    });
    sleep(delay).await;
    let succeed = async {
        while let Err(error) = apply(&config).await {
            say(&format!("`order-log apply` is repeated: {error:#}"));
            sleep(millis(500)).await;
        }
    };
    world(|world| world.plan_traffic(10, millis(2_000)));
    if timeout(millis(APPLIED_WITHIN_MS), succeed).await.is_err() {
        let evidence = format!("`order-log apply` does not end{}", describe().await);
        world(|world| world.fail(Promise::Progress, evidence));
    }
    world(|world| {
        world.note(if dead.is_some() {
            "changes beside a dead log server"
        } else {
            "changes of log servers"
        });
        let listed = world.listed();
        for &index in before.iter().filter(|index| !listed.contains(index)) {
            world.wipe(index);
            world.machines[index].is_doomed = true;
        }
    });
    expect_answers().await;
    world(|world| world.apply_all(Vec::from_iter(return_of_dead)));
}

async fn apply(config: &Config) -> Result<()> {
    order::apply(config, &CheckpointStore::open(&config.checkpoints)?).await
}

impl World {
    fn listed(&mut self) -> Vec<usize> {
        self.log_changes.listed.clone().unwrap_or_else(|| vec![0, 1, 2])
    }

    /// The file with which the operator runs commands for one of the scenario's shapes.
    pub(super) fn operators_file(&self, shape: usize) -> Config {
        self.with_changes(self.scenario.config(self.scenario.shapes[shape], 0, "".as_ref()), None)
    }

    /// A file of the scenario as this machine has it by now, or else the operator.
    pub(super) fn with_changes(&self, mut config: Config, machine: Option<usize>) -> Config {
        let is_edited =
            |at: usize| self.machines[at].is_node() || self.log_changes.edited.contains(&at);
        let has_moved = self.bucket.left.is_some() && machine.is_none_or(is_edited);
        let bucket = if self.scenario.changes_log && !has_moved { UNMOVED } else { BUCKET };
        config.checkpoints.url = format!("s3://{bucket}");
        if let Some(listed) = &self.log_changes.listed {
            let entry = |&index: &usize| {
                let role = self.machines[index].role;
                let [http, address] = [0, 1].map(|next| address(role.http_port() + next));
                LogServerConfig {
                    name: role.name(),
                    http,
                    address,
                    ..config.log_servers[0].clone()
                }
            };
            config.log_servers = listed.iter().map(entry).collect();
        }
        config
    }

    /// Writes the file in which a log server looks for a move of the store, if the store may move.
    pub(super) fn write_file(&self, index: usize) -> Option<PathBuf> {
        let machine = Some(&self.machines[index]).filter(|_| self.scenario.changes_log)?;
        let config = self.with_changes(self.operators_file(0), Some(index));
        let file = machine.disk().with_extension("toml");
        let text = toml::to_string(&config).expect("a configuration is plain data");
        std::fs::write(&file, text).expect("a simulated disk can be written");
        Some(file)
    }

    fn edit_file(&mut self, index: usize) {
        if self.bucket.left.is_some() && self.log_changes.edited.insert(index) {
            let name = self.machines[index].role.name();
            self.witness.say(format_args!("=== {name} is given the store's new address"));
            self.write_file(index);
        }
    }

    fn perhaps_edit_file(&mut self, index: usize) {
        if self.dice.one_in(2) {
            self.edit_file(index);
        }
    }

    /// Runs a command in a process of its own, which stands still for a while at some point.
    pub(super) fn delay_command(&mut self, run: impl AsyncFnOnce() -> Result<()> + 'static) {
        // It may well fail, as when it has been overtaken.
        let (process, _) =
            command(self, ("a delayed command", 0), async || Ok(run().await.is_ok()));
        let pause_after = self.dice.up_to(self.scenario.store_latency * 12 + millis(50));
        let pause = self.dice.any_scale_up_to(millis(10_000));
        after(pause_after, move |_| os::set_paused(process, true));
        after(pause_after + pause + millis(1), move |_| os::set_paused(process, false));
        self.note("commands delayed");
    }

    fn add_log_server(&mut self) -> usize {
        let number = self.machines.iter().filter(|machine| !machine.is_node()).count();
        let (index, role) = (self.machines.len(), Role::LogServer(number as u16));
        self.machines.push(Machine::new(index, role, false));
        (0..2).for_each(|next| os::route(role.http_port() + next, self.machines[index].id));
        if self.dice.one_in(3) {
            after(self.dice.any_scale_up_to(millis(2_000)), move |world| {
                let remedy = world.pause(index);
                after(millis(DROPPED_WITHIN_MS), |world| world.apply(remedy));
            });
        }
        index
    }

    /// Unlike a crash of the storm, this never costs a disk or a proof.
    fn kill(&mut self, index: usize) -> Remedy {
        self.check_ending(index);
        let machine = &mut self.machines[index];
        self.witness.say(format_args!("=== {} is killed", machine.role.name()));
        machine.downs += 1;
        machine.process.take().into_iter().for_each(|process| os::kill(process.id));
        Remedy::Start { index, had_no_power: false }
    }

    fn wipe(&mut self, index: usize) -> Remedy {
        let remedy = self.kill(index);
        self.machines[index].lose_memory();
        replace_folder(&self.machines[index].disk(), Path::new("nothing"));
        remedy
    }
}
