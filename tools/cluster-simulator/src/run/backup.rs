//! Two followers that keep a backup through the storm, and restores from what a disaster leaves.
//!
//! A disaster destroys all but the backup's bucket. So a copy of that bucket stands for one, and the
//! run goes on to show what the ledger would have answered. Each restore reads only its copy.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ledgerline_backup::{Backup, Keep, Moment, Settings, Span};
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::{CheckpointsConfig, Config};
use ledgerline_protocol::Epoch;
use ledgerline_runtime::backup::follow;
use ledgerline_runtime::creation::{
    CreationPlan, NewLedger, Provenance, StartingPoint, Succession,
};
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

pub const FOLLOWERS: [MachineId; 2] = [MOST_MACHINES - 1, MOST_MACHINES - 2];
const OTHER_REGION: MachineId = MOST_MACHINES - 3;
/// The name of each process that restores.
pub const RESTORER: &str = "restore";
pub const ARCHIVE_GIVEN_UP: &str = "archives given up";
const DISASTERS: usize = 3;
const FOLLOWER_STARTS_WITHIN: Duration = millis(5_000);

#[derive(Default)]
pub struct Followers {
    processes: [Option<ProcessId>; 2],
    keep: Option<Duration>,
    began_in_calm: bool,
}

/// Runs a command as a process of its own. It holds the outcome once it has ended.
pub fn command<T: 'static>(
    world: &World,
    (name, machine): (&'static str, MachineId),
    main: impl AsyncFnOnce() -> Result<T> + 'static,
) -> (ProcessId, Arc<Mutex<Option<T>>>) {
    let (witness, outcome) = (world.witness, Arc::new(Mutex::new(None)));
    let told = outcome.clone();
    let is_next_release = world.upgrade.has_new_commands;
    let id = os::spawn(machine, move || {
        if is_next_release {
            ledgerline_upgrades::become_next_release();
        }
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

pub async fn in_other_region<T: 'static>(main: impl AsyncFnOnce() -> Result<T> + 'static) -> T {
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
        self.followers.began_in_calm = self.followers.processes[0].is_some();
        after(self.dice.up_to(storm / 2), World::keep_a_follower);
        for _ in 0..DISASTERS {
            after(self.dice.up_to(storm * 5 / 4), World::note_disaster);
        }
        for _ in 0..if self.scenario.faults.is_empty() { 0 } else { storm_faults / 2 } {
            after(self.dice.up_to(storm), World::strike_follower);
        }
        after(storm + millis(1), World::keep_a_follower);
    }

    fn keep_a_follower(&mut self) {
        if self.followers.processes == [None; 2] {
            self.restart_follower(0);
        }
    }

    /// A backup that the nodes knew before the storm gets no gap, unless one said that it might.
    fn check_gaps(&self) {
        let mut stretches = self.bucket.backup.iter().filter(|it| it.0.starts_with("stretches/"));
        let Some((_, (second, _))) = stretches.nth(1) else { return };
        self.note("gaps in backups");
        if self.followers.began_in_calm && !self.witness.has_noted(ARCHIVE_GIVEN_UP) {
            let text = String::from_utf8_lossy(second).replace('\n', "");
            let cause = text.rsplit("\"cause\"").next().unwrap_or_default();
            self.fail(Promise::Durable, format!("the backup has a gap{cause}"));
        }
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

    /// Those that run.
    pub(super) fn restart_followers(&mut self) {
        for index in 0..FOLLOWERS.len() {
            if self.followers.processes[index].is_some() {
                self.restart_follower(index);
            }
        }
    }

    fn restart_follower(&mut self, index: usize) {
        self.kill_follower(index);
        let (scenario, disk) = (self.scenario, self.machines[0].disk());
        let keep =
            *self.followers.keep.get_or_insert(millis(self.dice.pick(&[8_000, 1 << 30, 1 << 30])));
        let settings = Settings {
            keep: Keep::AtLeast(keep),
            archive_for: millis(1 << 30),
            archive_bytes: 1 << 30,
            has_chosen_on_lease: true,
        };
        let main = async move || {
            let config = scenario.config(scenario.shapes[0], 0, &disk);
            follow(&config, &location(scenario, BACKUP), settings, std::future::pending()).await
        };
        let place = (["follower-0", "follower-1"][index], FOLLOWERS[index]);
        self.followers.processes[index] = Some(command(self, place, main).0);
    }
}

/// How many of the epochs up to `wanted` the backup in this bucket lacks at its end.
async fn epochs_left(scenario: &Scenario, bucket: &str, wanted: Epoch) -> u64 {
    let spans = async { Backup::open(&location(scenario, bucket)).await?.spans().await };
    let next = spans.await.ok().and_then(|spans| Some(spans.last()?.epochs.end().next()));
    wanted.next().0.saturating_sub(next.unwrap_or_default().0)
}

/// Leaves one healthy follower, and waits until it has caught up.
pub async fn calm_down(scenario: &'static Scenario) {
    let wanted = world(|world| {
        world.kill_follower(1);
        world.restart_follower(0);
        world.history.newest_epoch()
    });
    sleep(FOLLOWER_STARTS_WITHIN).await;
    reach("the backup's catching up", async || epochs_left(scenario, BACKUP, wanted).await).await;
}

/// A disaster in a second from now must cost no epoch that any client has heard of.
pub async fn expect_little_lag(scenario: &'static Scenario) {
    let wanted = world(|world| world.history.newest_epoch());
    sleep(millis(1_000)).await;
    let number = world(|world| world.bucket.disasters.len());
    world(World::note_disaster);
    if let left @ 1.. = epochs_left(scenario, &format!("{DISASTER}{number}"), wanted).await {
        let evidence = format!("after a second, the backup lacks {left} epochs up to {wanted}");
        world(|world| world.fail(Promise::Durable, evidence));
    }
}

/// The tables of new ledgers in any layout: after each disaster, of the latest epoch and of any other.
pub async fn restore_all(scenario: &'static Scenario) -> Vec<(Epoch, Tables)> {
    world(|world| {
        world.followers.processes.iter_mut().flat_map(Option::take).for_each(os::kill);
        world.note_disaster();
        world.check_gaps();
    });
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
    let application = &scenario.application(None);
    let store = &CheckpointStore::open(&config.checkpoints)?;
    let new = NewLedger { application, config, store, id: 1, start: None, fixes_topics: false };
    let from = StartingPoint::Backup(location.clone().into(), moment);
    let provenance = Provenance { from, accepts_missing_events: true, ..Provenance::default() };
    let CreationPlan::Succeed(old) = provenance.plan(new).await? else {
        unreachable!("a backup is never loaded")
    };
    Succession::prepare(new, old, true).await?.finish().await.map(drop)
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
