//! The last step of a run: reading the checkpoint store's past, and comparing all with the serial run.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use bytes::Bytes;
use ledgerline_api::erased::{LedgerTime, SLOTS};
use ledgerline_checkpoints::{CheckpointStore, Manifest};
use ledgerline_config::CheckpointsConfig;
use ledgerline_protocol::{Epoch, LaneState, Layout};
use ledgerline_simulated_os::{self as os, Weather};
use ledgerline_simulator::shared::Tables;
use ledgerline_simulator::{Coverage, Promise};

use super::object_store::{EVER, PAST};
use super::scenario::Scenario;
use super::story::{reach, work_left};
use super::{World, backup, world};

/// How many moments of the checkpoint store's past are restored from, beside its last.
const MOMENTS: usize = 10;
/// How many of the newest checkpoints must be whole at any moment.
const KEPT_CHECKPOINTS: usize = 3;
/// How often in a row the audit may find a newer checkpoint that has no new result.
const MOST_EMPTY_ROUNDS: u32 = 8;

pub async fn check(scenario: &'static Scenario) {
    let fail = |promise, error| world(|world| world.fail(promise, format!("{error:#}")));
    // Requests whose clients gave up may still be running, and a newer checkpoint then has their results.
    let (manifests, mut taken) = (|| Some(world(|world| world.bucket.past.len())), None);
    let (mut counts, mut empty_rounds) = (BTreeMap::new(), 0);
    while std::mem::replace(&mut taken, manifests()) != taken {
        if empty_rounds == MOST_EMPTY_ROUNDS {
            let evidence = "checkpoints keep coming with no new result";
            world(|world| world.fail(Promise::Conduct, evidence.into()));
        }
        let before: u64 = counts.values().sum();
        let results = take_saved_results(scenario, &mut counts).await;
        results.unwrap_or_else(|error: anyhow::Error| fail(Promise::ExactlyOnce, error));
        empty_rounds = if counts.values().sum::<u64>() > before { 0 } else { empty_rounds + 1 };
        reach("publishing what the last checkpoint holds", work_left).await;
    }

    os::set_weather(Weather { window_bytes: 1 << 20, ..Weather::default() });
    let moments = world(|world| {
        let processes = world.machines.iter_mut().flat_map(|machine| {
            machine.downs += 1;
            machine.process.take()
        });
        processes.for_each(|process| os::kill(process.id));
        world.bucket.past.push(world.bucket.objects.clone());
        // Before the first manifest there is nothing to restore.
        let mut moments: Vec<_> = (1..world.bucket.past.len()).collect();
        while moments.len() > MOMENTS + 1 {
            moments.remove(world.dice.index(moments.len() - 1));
        }
        moments
    });
    let mut checkpoints = backup::restore_all(scenario).await;
    for moment in moments {
        let restored = restore_any(open(scenario, &format!("{PAST}{moment}"))).await;
        checkpoints.push(restored.unwrap_or_else(|error| {
            let error =
                error.context(format!("a checkpoint was not whole before manifest {moment}"));
            world(|world| world.fail(Promise::Durable, format!("{error:#}")))
        }));
    }
    let versions = versions(open(scenario, EVER)).await.expect("every manifest can be read");
    world(|world| world.check_serial(&checkpoints, &versions));
}

pub fn location(scenario: &Scenario, bucket: &str) -> CheckpointsConfig {
    let own = scenario.config(scenario.shapes[0], 0, "".as_ref()).checkpoints;
    CheckpointsConfig { url: format!("s3://{bucket}"), ..own }
}

fn open(scenario: &Scenario, bucket: &str) -> CheckpointStore {
    CheckpointStore::open(&location(scenario, bucket)).expect("the bucket can be opened")
}

/// Any result that the last checkpoint counts must have been saved, and be the one that was given.
/// `counts` says how many of each partition have been checked already.
async fn take_saved_results(
    scenario: &Scenario,
    counts: &mut BTreeMap<ledgerline_protocol::Partition, u64>,
) -> Result<()> {
    let store = open(scenario, EVER);
    let lanes = store.newest_manifest().await?.checkpoint.lanes;
    for (partition, count) in lanes.iter().flat_map(LaneState::result_counts) {
        // Only segments hold the results of produced events, and consumers have read them all.
        let is_consumed = scenario.has_native_topics && !partition.is_posted();
        let checked = counts.insert(partition, count).unwrap_or(0);
        let mut next =
            if is_consumed { world(|it| it.history.result_count(partition)) } else { checked };
        while next < count {
            let saved = store.results_from(partition, next).await?;
            let end = saved.last().map_or(next, |results| results.end());
            ensure!(end > next, "{partition:?} has {next} of its {count} results saved");
            next = end;
            world(|world| {
                let verdict = saved.iter().try_for_each(|results| match scenario.brokers {
                    0 if !scenario.has_native_topics => world.history.saving(results),
                    _ => world.history.publishing(results),
                });
                world.expect(verdict);
            });
        }
    }
    Ok(())
}

/// Reads all rows of one of the checkpoints that are kept.
pub async fn restore_any(store: CheckpointStore) -> Result<(Epoch, Tables)> {
    let mut kept = store.checkpoints().await?;
    kept.drain(..kept.len().saturating_sub(KEPT_CHECKPOINTS));
    let manifest = store.manifest(world(|world| world.dice.pick(&kept))).await?;
    let Manifest { checkpoint, layout, .. } = &manifest;
    for shard in layout.all_shards() {
        store.keys_at(checkpoint, layout, shard).await?;
        store.sequences_at(&manifest, shard).await?;
    }
    let plan = store.plan(0..SLOTS, None, &manifest).await?;
    let read = move || {
        let mut tables = Tables::new();
        for piece in &plan.pieces {
            let mut rows = store.read(piece);
            while let Some((key, row)) = rows.next_row()? {
                let copy = Bytes::copy_from_slice;
                tables.extend(row.map(|row| (copy(key), copy(row))));
            }
        }
        anyhow::Ok(tables)
    };
    Ok((manifest.epoch(), tokio::task::spawn_blocking(read).await??))
}

/// The application's version after each checkpoint at which it changed.
async fn versions(store: CheckpointStore) -> Result<BTreeMap<Epoch, u32>> {
    let (mut versions, mut configuration) = (BTreeMap::from([(Epoch(0), 1)]), 0);
    for epoch in store.checkpoints().await? {
        let next = store.manifest(epoch).await?.configuration;
        if std::mem::replace(&mut configuration, next) != next {
            versions.insert(epoch, store.identity_in(next).await?.configuration.version);
        }
    }
    Ok(versions)
}

impl World {
    /// Checks the times of the epochs that nodes have done, and returns the newest.
    pub(super) fn note_times(&mut self) -> LedgerTime {
        for (epoch, time, at) in self.witness.take_epochs() {
            let verdict = self.history.times.note(epoch, time, at);
            self.expect(verdict);
        }
        self.history.times.of(self.witness.newest_epoch()).expect("that epoch was just noted")
    }

    fn check_serial(&mut self, checkpoints: &[(Epoch, Tables)], versions: &BTreeMap<Epoch, u32>) {
        self.note_times();
        self.expect(self.history.check_all_published());
        self.check_refusals();
        let versions: Vec<_> =
            versions.iter().map(|(at, it)| (at, self.scenario.version(*it))).collect();
        let no_outputs = Layout::default();
        let version_of = |epoch: Epoch| {
            let begun = versions.iter().rfind(|(after, _)| **after <= epoch.minus(1));
            (begun.expect("the first version begins at epoch 0").1.clone(), &no_outputs)
        };
        let model = self.starting_model();
        let checkpoints = checkpoints.iter().map(|(epoch, tables)| (*epoch, tables));
        let mut outcomes = Coverage::default();
        self.expect(self.history.check_serial(model, checkpoints, version_of, &mut outcomes));
        self.witness.add(&outcomes);
    }
}
