//! Replaying a stopped ledger's order log into a checkpoint, so that a copy lacks no event.
//!
//! This process runs one replica of each shard, in a temporary folder. They take no new events, as
//! they have no HTTP API and read no source. In all else they are nodes: they check the order log
//! as any node does, and publish the results that Kafka lacks, if it can be reached. Only the
//! replay of a halted ledger does neither.

use std::fs::{self, File, Permissions};
use std::io;
use std::net::{Ipv4Addr, TcpListener};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use ledgerline_checkpoints::{CheckpointStore, overdue_step};
use ledgerline_config::identity::Identity;
use ledgerline_config::{Config, LEAST_MEMORY_MIB, NodeConfig, machine_memory_bytes};
use ledgerline_protocol::{Epoch, ShardId};
use ledgerline_runtime::Node;
use ledgerline_runtime::gateway::Gateway;
use ledgerline_runtime::log::cluster::Replay;
use ledgerline_runtime::log::order::{LAST_READ_FILE, awaited_replicas, connect, last_whole_epoch};
use ledgerline_runtime::status::{Phase, Status};
use ledgerline_support::folders::lock_patiently;
use tempfile::TempDir;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::Application;
use crate::ending::{Goal, Results, approve_end};

const FOLDER_PREFIX: &str = "ledgerline-replay-";
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// How long the replicas may wait without finishing an epoch.
const STALL_PATIENCE: Duration = Duration::from_secs(60);

/// Returns once the newest checkpoint holds all of the order log, and `goal` is met.
pub(crate) async fn replay(
    application: &Arc<Application>,
    config: &Config,
    checkpoint_store: &CheckpointStore,
    goal: Goal,
) -> Result<()> {
    // The order log may end in a later configuration, which has other nodes.
    loop {
        let identity = checkpoint_store.current_identity().await?;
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
            halted_after,
        };
        if config.is_cluster() {
            if !has_ended && halted_after.is_none() {
                check_witnesses_are_here(&config, &identity, checkpoint_store).await?;
            }
            move_here(&mut config, &identity, folder.path())?;
        }
        let first_replicas = identity.configuration.members.iter().filter(|it| it.id.replica == 0);
        let nodes = first_replicas.map(|member| {
            let node = Node::new(application.clone(), config.clone(), &member.name)?;
            Ok(node.only_replaying(replay.clone()))
        });
        let nodes = nodes.collect::<Result<Vec<_>>>()?;
        let gateways: Vec<_> = nodes.iter().map(Node::gateway).collect();
        let stop = CancellationToken::new();
        let running = nodes.into_iter().map(|node| async {
            let _stop_all = stop.clone().drop_guard();
            node.run(stop.cancelled(), async || ()).await
        });
        let reach_goal = async {
            match halted_after {
                Some(last) => until_saved(checkpoint_store, last).await?,
                None if has_ended => until_restored(&gateways).await,
                None => save_all(&gateways).await,
            }
            // Publishing comes before the end too, while nodes can still cure what is in its way.
            results().await?.await_publishing(goal).await?;
            if goal.is_copy() || has_ended {
                return Ok(true);
            }
            approve_end(application, checkpoint_store, &identity).await?;
            gateways.iter().for_each(|gateway| gateway.prompt());
            std::future::pending().await
        };
        let work = async {
            let _stop_all = stop.clone().drop_guard();
            tokio::select! {
                reached = reach_goal => reached,
                stall = until_stalled(&gateways, halted_after), if !has_ended => bail!(stall),
                step = until_overdue() => bail!(step),
                ended = until_ended(checkpoint_store, &identity) => ended.map(|()| false),
                () = stop.cancelled() => Ok(false),
            }
        };
        let (ran, is_done) = tokio::join!(join_all(running), work);
        match ran.into_iter().collect::<Result<()>>() {
            // Another process has taken a port between our choosing it and listening on it.
            Err(error) if is_port_taken(&error) => tracing::info!("replaying again: {error:#}"),
            Err(error) => return Err(error),
            Ok(()) if is_done? => return Ok(()),
            Ok(()) => {}
        }
    }
}

fn is_port_taken(error: &anyhow::Error) -> bool {
    error.downcast_ref::<io::Error>().is_some_and(|it| it.kind() == io::ErrorKind::AddrInUse)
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

/// A folder that only this user can read. It first deletes the tables that killed replays have left.
pub(crate) fn temporary_folder() -> Result<TempDir> {
    let entries = fs::read_dir(std::env::temp_dir()).into_iter().flatten().flatten();
    for entry in entries.filter(|it| it.file_name().to_string_lossy().starts_with(FOLDER_PREFIX)) {
        // A replay locks its folder before it puts anything there.
        if fs::read_dir(entry.path()).is_ok_and(|mut files| files.next().is_some())
            && File::open(entry.path()).is_ok_and(|folder| folder.try_lock().is_ok())
        {
            let _ = fs::remove_dir_all(entry.path());
        }
    }
    let private = Permissions::from_mode(0o700);
    Ok(tempfile::Builder::new().prefix(FOLDER_PREFIX).permissions(private).tempdir()?)
}

/// Gives a cluster's nodes folders, addresses and shares of the memory on this machine.
fn move_here(config: &mut Config, identity: &Identity, folder: &Path) -> Result<()> {
    let share_bytes = machine_memory_bytes() / 2 / u64::from(identity.layout.shards);
    // A node refuses to start with less, and seldom needs all that it may have.
    let share_mib = (share_bytes >> 20).max(LEAST_MEMORY_MIB);
    config.tuning.memory_mib = Some(share_mib.min(config.memory_bytes() >> 20));
    // The nodes' own folders are witnesses of the order log, as far as they are on this machine.
    let notes = config.nodes.iter().flat_map(|node| fs::read(node.dir.join(LAST_READ_FILE)));
    let (notes, mut reserved) = (notes.collect::<Vec<_>>().concat(), Vec::new());
    for node in &mut config.nodes {
        let port = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        (node.dir, node.mesh) = (folder.join(&node.name), Some(port.local_addr()?.to_string()));
        reserved.push(port);
        fs::create_dir_all(&node.dir)?;
        fs::write(node.dir.join(LAST_READ_FILE), &notes)?;
    }
    Ok(())
}

/// An embedded ledger's order log is in its folder, which `serve` locks likewise.
pub(crate) fn lock(folder: &Path) -> Result<File> {
    let lock = || anyhow::Ok(File::open(folder).map(|it| lock_patiently(&it).map(|()| it))??);
    lock().with_context(|| format!("cannot lock {}; is `serve` starting?", folder.display()))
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
    while !gateways[0].checkpoint().await.is_ok_and(|epoch| epoch >= end) {
        sleep(POLL_INTERVAL).await;
    }
}

async fn until_saved(checkpoint_store: &CheckpointStore, epoch: Epoch) -> Result<()> {
    while checkpoint_store.checkpoints().await?.pop() < Some(epoch) {
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

/// A replica publishes nothing until its tables are restored, which may take any time.
async fn until_restored(gateways: &[Arc<Gateway>]) {
    while statuses(gateways).await.iter().any(|status| status.engine.is_none()) {
        sleep(POLL_INTERVAL).await;
    }
}

/// Says what the replicas wait for, once they have waited too long. Restoring may take any time.
/// No epoch after `last` is expected to run.
async fn until_stalled(gateways: &[Arc<Gateway>], last: Option<Epoch>) -> String {
    let (mut reached, mut moved_at) = (Vec::<Epoch>::new(), Instant::now());
    loop {
        let statuses = statuses(gateways).await;
        let reports = statuses.iter().flat_map(|status| &status.engine);
        let done: Vec<_> = reports.clone().map(|report| report.done).collect();
        let waits = reports.clone().any(|report| match last {
            Some(last) => report.done < last,
            None => !report.caught_up || report.begun > report.done,
        });
        let restores = statuses.iter().any(|status| status.phase == Phase::Restoring);
        if restores || !waits || done != reached {
            (reached, moved_at) = (done, Instant::now());
        } else if moved_at.elapsed() > STALL_PATIENCE {
            let alerts = statuses.iter().flat_map(|it| &it.alerts).map(|it| &it.message);
            let causes = alerts.chain(statuses.iter().flat_map(|status| &status.problems));
            return causes
                .fold("the replay has stalled".into(), |all, it| format!("{all}\n  {it}"));
        }
        sleep(POLL_INTERVAL).await;
    }
}

async fn until_overdue() -> String {
    loop {
        match overdue_step() {
            Some(step) => return step,
            None => sleep(POLL_INTERVAL).await,
        }
    }
}

/// Returns once a later configuration has begun.
pub(crate) async fn until_ended(
    checkpoint_store: &CheckpointStore,
    identity: &Identity,
) -> Result<()> {
    while checkpoint_store.newest_manifest().await?.configuration == identity.configuration.number {
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

async fn statuses(gateways: &[Arc<Gateway>]) -> Vec<Status> {
    join_all(gateways.iter().map(|gateway| gateway.status())).await
}
