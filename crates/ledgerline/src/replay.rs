//! Replaying a stopped ledger's order log into a checkpoint, so that a copy lacks no event.
//!
//! This process runs one replica of each shard, in a temporary folder. They take no new events, as
//! they have no HTTP API and read no source. In all else they are nodes: they check the order log
//! as any node does, and publish the results that Kafka lacks, if it can be reached. Only the
//! replay of a halted ledger does neither.

use std::sync::Arc;

use anyhow::{Result, ensure};
use futures::future::BoxFuture;
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::identity::Identity;
use ledgerline_config::{Config, NodeConfig};
use ledgerline_protocol::ShardId;
use ledgerline_runtime::gateway::{Gateway, LONGEST_CHECKPOINT_WAIT};
use ledgerline_runtime::log::cluster::Replay;
use ledgerline_runtime::log::order::{LAST_READ_FILE, awaited_replicas, connect, last_whole_epoch};
use ledgerline_runtime::replay::{
    POLL_INTERVAL, lock, move_here, run_replicas, statuses, temporary_folder, until_saved,
};
use tokio::time::sleep;

use crate::Application;
use crate::ending::{Goal, Results, approve_end};

/// Returns once the newest checkpoint holds all of the order log, and `goal` is met.
// The box keeps this code from being compiled again in each crate that awaits an export.
#[inline(never)]
pub(crate) fn replay<'a>(
    application: &'a Arc<Application>,
    config: &'a Config,
    checkpoint_store: &'a CheckpointStore,
    goal: Goal,
) -> BoxFuture<'a, Result<()>> {
    Box::pin(replay_each_configuration(application, config, checkpoint_store, goal))
}

async fn replay_each_configuration(
    application: &Arc<Application>,
    config: &Config,
    checkpoint_store: &CheckpointStore,
    goal: Goal,
) -> Result<()> {
    // The order log may end in a later configuration, which has other nodes.
    loop {
        let identity = checkpoint_store.identity_to_run().await?;
        let has_ended = identity.configuration.has_ended;
        let results = || Results::newest(application, config, checkpoint_store);
        if has_ended && (goal.is_copy() || results().await?.count_unpublished().await? == 0) {
            return Ok(());
        }
        let mut halted_after = None;
        if goal == Goal::Salvage {
            let Some(last) = last_whole_epoch(config, checkpoint_store).await? else {
                return Ok(());
            };
            halted_after = Some(last);
        }
        let (mut config, folder) = (identity.configure(config), temporary_folder()?);
        let _lock = lock(if config.is_cluster() { folder.path() } else { &config.nodes[0].dir })?;
        let at_hand = config.nodes.iter().filter(|it| has_notes_here(it)).map(|it| it.name.clone());
        let replay = Replay {
            at_hand: at_hand.collect(),
            spares_kafka: goal.accepts_missing_results(),
            ends_after: halted_after,
            backup: None,
        };
        if config.is_cluster() {
            if !has_ended && halted_after.is_none() {
                check_witnesses_are_here(&config, &identity, checkpoint_store).await?;
            }
            move_here(&mut config, &identity, folder.path())?;
        }
        let reach_goal = async |gateways: &[Arc<Gateway>]| {
            match halted_after {
                Some(last) => until_saved(checkpoint_store, last).await?,
                None if has_ended => until_restored(gateways).await,
                None => save_all(gateways).await,
            }
            // Publishing comes before the end too, while nodes can still cure what is in its way.
            results().await?.await_publishing(goal).await?;
            if goal.is_copy() || has_ended {
                return Ok(());
            }
            approve_end(application, checkpoint_store, &identity).await?;
            gateways.iter().for_each(|gateway| gateway.prompt());
            std::future::pending().await
        };
        let place = (&config, checkpoint_store);
        if run_replicas(application, place, (&identity, &replay), reach_goal).await? {
            return Ok(());
        }
    }
}

/// A lane that has resumed may have done so on old disks, which perhaps only the nodes' folders can
/// show. A checkpoint of such a history would make the loss permanent. So the first to append to
/// that lane must have those folders at hand. This refuses early if it has none. The replicas judge
/// those that are here, and wait for the rest.
async fn check_witnesses_are_here(
    config: &Config,
    identity: &Identity,
    checkpoint_store: &CheckpointStore,
) -> Result<()> {
    let is_here = |shard: &ShardId| {
        config.nodes.iter().any(|node| node.shard == shard.0 && has_notes_here(node))
    };
    let shards = Vec::from_iter(identity.layout.all_shards().filter(|shard| !is_here(shard)));
    if shards.is_empty() || checkpoint_store.log_servers().await?.is_none() {
        return Ok(());
    }
    let client = connect(config, identity.ledger, checkpoint_store).await?;
    for shard in shards {
        let awaited = awaited_replicas(&client, (identity, shard), checkpoint_store).await?;
        ensure!(
            awaited.is_empty(),
            "the log servers have restarted since node {} last ran, and only the nodes' folders can \
             show whether they came back on old disks. Run this command where those folders are, or \
             start the nodes and run it while they run. Give up a node that is gone for good with \
             `order-log recover --without NAME`",
            awaited.join(" and ")
        );
    }
    Ok(())
}

fn has_notes_here(node: &NodeConfig) -> bool {
    node.dir.join(LAST_READ_FILE).exists()
}

/// Returns once a checkpoint holds all of the order log.
async fn save_all(gateways: &[Arc<Gateway>]) {
    let end = loop {
        let reports = statuses(gateways).await.into_iter().map(|status| status.engine);
        let ends = reports.map(|report| report.filter(|it| it.caught_up).map(|it| it.begun));
        match ends.collect::<Option<Vec<_>>>() {
            Some(ends) => break ends.into_iter().max().unwrap_or_default(),
            None => sleep(POLL_INTERVAL).await,
        }
    };
    while !gateways[0].checkpoint(LONGEST_CHECKPOINT_WAIT).await.is_ok_and(|epoch| epoch >= end) {
        sleep(POLL_INTERVAL).await;
    }
}

/// A replica publishes nothing until its tables are restored, which may take any time.
async fn until_restored(gateways: &[Arc<Gateway>]) {
    while statuses(gateways).await.iter().any(|status| status.engine.is_none()) {
        sleep(POLL_INTERVAL).await;
    }
}
