//! Two followers that keep a backup through the storm, and restores from what a disaster leaves.
//!
//! A disaster destroys all but the backup's bucket. So a copy of that bucket stands for one, and the
//! run goes on to show what the ledger would have answered. Each restore reads only its copy.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ledgerline_backup::{Backup, Moment, Settings, Span};
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::{CheckpointsConfig, Config};
use ledgerline_protocol::Epoch;
use ledgerline_runtime::backup::{Restore, follow};
use ledgerline_simulated_os::{self as os, MachineId, ProcessId};
use ledgerline_simulator::Promise;
use ledgerline_simulator::shared::{Tables, millis};
use tokio::time::sleep;

use super::audit::{location, restore_any};
use super::machines::MOST_MACHINES;
use super::object_store::{BACKUP, DISASTER};
use super::scenario::{Scenario, Shape};
use super::story::{reach, say};
use super::{World, after, world};

const FOLLOWERS: [MachineId; 2] = [MOST_MACHINES - 1, MOST_MACHINES - 2];
const OTHER_REGION: MachineId = MOST_MACHINES - 3;
/// The name of each process that restores.
pub const RESTORER: &str = "restore";
const DISASTERS: usize = 3;

#[derive(Default)]
pub struct Followers {
    processes: [Option<ProcessId>; 2],
    keep: Duration,
}

/// Runs a command as a process of its own. It holds the outcome once it has ended.
fn command<T: 'static>(
    world: &World,
    (name, machine): (&'static str, MachineId),
    main: impl AsyncFnOnce() -> Result<T> + 'static,
) -> (ProcessId, Arc<Mutex<Option<T>>>) {
    let (witness, outcome) = (world.witness, Arc::new(Mutex::new(None)));
    let told = outcome.clone();
    let id = os::spawn(machine, move || {
        witness.watch_process(name);
        let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build();
        let runtime = runtime.expect("a runtime starts");
        let ended = runtime.block_on(main()).unwrap_or_else(|error| {
            let (promise, evidence) = (Promise::Durable, format!("{name} failed: {error:#}"));
            witness.conclude(Some(ledgerline_simulator::Failure { promise, evidence }))
        });
        runtime.shutdown_background();
        *told.lock().expect("nobody panics") = Some(ended);
    });
    (id, outcome)
}

async fn in_other_region<T: 'static>(main: impl AsyncFnOnce() -> Result<T> + 'static) -> T {
    let (_, outcome) = world(|world| command(world, (RESTORER, OTHER_REGION), main));
    loop {
        sleep(millis(50)).await;
        if let Some(ended) = outcome.lock().expect("nobody panics").take() {
            return ended;
        }
    }
}

impl World {
    /// The backup begins before the storm or in it. Its followers are killed, paused and doubled.
    pub(super) fn plan_backup(&mut self) {
        let Scenario { storm, storm_faults, .. } = *self.scenario;
        self.followers.keep = millis(self.dice.pick(&[8_000, 1 << 30, 1 << 30]));
        let begins = if self.dice.one_in(3) { self.dice.up_to(storm / 2) } else { Duration::ZERO };
        after(begins, |world| world.restart_follower(0));
        for _ in 0..DISASTERS {
            after(self.dice.up_to(storm * 5 / 4), World::note_disaster);
        }
        for _ in 0..if self.scenario.faults.is_empty() { 0 } else { storm_faults / 2 } {
            after(self.dice.up_to(storm), World::strike_follower);
        }
        after(storm + millis(1), |world| {
            if world.followers.processes == [None; 2] {
                world.restart_follower(0);
            }
        });
    }

    fn note_disaster(&mut self) {
        self.bucket.disasters.push(self.bucket.backup.clone());
    }

    fn strike_follower(&mut self) {
        let index = self.dice.index(FOLLOWERS.len());
        match (self.followers.processes[index], self.dice.index(3)) {
            (Some(_), 0) => self.kill_follower(index),
            (Some(process), 1) => {
                self.note("followers paused");
                os::set_paused(process, true);
                after(self.dice.any_scale_up_to(millis(8_000)), move |world| {
                    if world.followers.processes[index] == Some(process) {
                        os::set_paused(process, false);
                    }
                });
            }
            _ => self.restart_follower(index),
        }
    }

    fn kill_follower(&mut self, index: usize) {
        if let Some(process) = self.followers.processes[index].take() {
            self.witness.say(format_args!("=== follower {index} is killed"));
            self.note("followers killed");
            os::kill(process);
        }
    }

    fn restart_follower(&mut self, index: usize) {
        self.kill_follower(index);
        let (scenario, disk, keep) = (self.scenario, self.machines[0].disk(), self.followers.keep);
        let settings = Settings { keep, archive_for: millis(1 << 30), archive_bytes: 1 << 30 };
        let main = async move || {
            let config = scenario.config(scenario.shapes[0], 0, &disk);
            follow(&config, &location(scenario, BACKUP), settings, std::future::pending()).await
        };
        let place = (["follower-0", "follower-1"][index], FOLLOWERS[index]);
        self.followers.processes[index] = Some(command(self, place, main).0);
    }
}

/// Waits until the backup has every epoch that any client has heard of, and ends the followers.
pub async fn finish(scenario: &'static Scenario) {
    let wanted = world(|world| world.history.newest_epoch().0 + 1);
    let left = async || {
        let spans = async { Backup::open(&location(scenario, BACKUP)).await?.spans().await };
        let last = spans.await.ok().and_then(|spans| Some(spans.last()?.epochs.end().0 + 1));
        wanted.saturating_sub(last.unwrap_or(0))
    };
    reach("the backup's catching up", left).await;
    world(|world| {
        world.followers.processes.iter_mut().flat_map(Option::take).for_each(os::kill);
        world.note_disaster();
    });
}

/// The tables of new ledgers in any layout: after each disaster, of the latest epoch and of any other.
pub async fn restore_all(scenario: &'static Scenario) -> Vec<(Epoch, Tables)> {
    let mut restored = Vec::new();
    for number in 0..world(|world| world.bucket.disasters.len()) {
        let has_point = |key: &String| key.starts_with("points/");
        if !world(|world| world.bucket.disasters[number].keys().any(has_point)) {
            continue;
        }
        let left = move || location(scenario, &format!("{DISASTER}{number}"));
        let spans = in_other_region(async move || verify(&left()).await).await;
        say(&format!("after disaster {number}: {}", Span::describe(&spans)));
        let any = world(|world| {
            spans[1..].iter().for_each(|_| world.note("gaps in backups"));
            let epochs = &spans[world.dice.index(spans.len())].epochs;
            Epoch(world.dice.within(epochs.start().0..=epochs.end().0))
        });
        for moment in [Moment::Latest, Moment::Epoch(any)] {
            let config = world(|world| world.new_region(restored.len()));
            let store = config.checkpoints.clone();
            let main = async move || {
                let restored = restore(scenario, (&left(), moment), &config).await;
                restored.with_context(|| format!("{moment} after disaster {number}"))
            };
            in_other_region(main).await;
            let tables = async { restore_any(CheckpointStore::open(&store)?).await }.await;
            restored.push(tables.unwrap_or_else(|error| {
                let evidence = format!("{moment} after disaster {number} is not whole: {error:#}");
                world(|world| world.fail(Promise::Durable, evidence))
            }));
            world(|world| world.note("moments restored"));
        }
    }
    restored
}

async fn verify(location: &CheckpointsConfig) -> Result<Vec<Span>> {
    let findings = Backup::open(location).await?.verify().await?;
    ensure!(findings.problems.is_empty(), "{}: {:?}", location.url, findings.problems);
    Ok(findings.spans)
}

/// What `init --from-backup` does.
async fn restore(
    scenario: &Scenario,
    (location, moment): (&CheckpointsConfig, Moment),
    config: &Config,
) -> Result<()> {
    let (backup, application) = (Backup::open(location).await?, scenario.application(None));
    let mut restore = Restore::find(&application, backup, moment).await?;
    let target = CheckpointStore::open(&config.checkpoints)?;
    target.claim().await?;
    restore.replay(&config.tuning, Some(&target)).await?;
    restore.create_ledger((config, &target), 1, None).await
}

impl World {
    /// Another layout, without Kafka, whose checkpoint store is a folder.
    fn new_region(&mut self, number: usize) -> Config {
        let (scenario, mut shape) = (self.scenario, self.scenario.shapes[0]);
        if scenario.log_servers > 0 {
            let [shards, lanes] = [(); 2].map(|()| self.dice.within(1..=5) as u16);
            shape = Shape { shards, lanes: Some(lanes), ..shape };
        }
        let checkpoints = toml::from_str(&format!("url = 'restored-{number}'"));
        let checkpoints = checkpoints.expect("it is well formed");
        Config { checkpoints, kafka: None, ..scenario.config(shape, 0, "".as_ref()) }
    }
}
