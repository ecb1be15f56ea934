//! One replica of each shard in this process, in a temporary folder, for commands that replay.

use std::fs::{self, File, Permissions};
use std::io;
use std::net::{Ipv4Addr, TcpListener};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use futures::future::join_all;
use ledgerline_api::Application;
use ledgerline_checkpoints::{CheckpointStore, overdue_step};
use ledgerline_config::identity::Identity;
use ledgerline_config::{Config, LEAST_MEMORY_MIB, machine_memory_bytes};
use ledgerline_protocol::Epoch;
use ledgerline_support::folders::lock_patiently;
use tempfile::TempDir;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::Node;
use crate::gateway::Gateway;
use crate::log::cluster::Replay;
use crate::log::order::LAST_READ_FILE;
use crate::status::{Phase, Status};

const FOLDER_PREFIX: &str = "ledgerline-replay-";
/// How often to look at replicas that replay.
pub const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// How long the replicas may wait without finishing an epoch.
const STALL_PATIENCE: Duration = Duration::from_secs(60);

/// Runs the replicas of one configuration, and says whether their `goal` was reached. If not, that
/// configuration may have ended, and the caller should try again in the newest.
pub async fn run_replicas(
    application: &Arc<Application>,
    (config, checkpoint_store): (&Config, &CheckpointStore),
    (identity, replay): (&Identity, &Replay),
    goal: impl AsyncFnOnce(&[Arc<Gateway>]) -> Result<()>,
) -> Result<bool> {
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
    let work = async {
        let _stop_all = stop.clone().drop_guard();
        let has_ended = identity.configuration.has_ended;
        tokio::select! {
            reached = goal(&gateways) => reached.map(|()| true),
            stall = until_stalled(&gateways, replay.ends_after), if !has_ended => bail!(stall),
            step = until_overdue() => bail!(step),
            ended = until_ended(checkpoint_store, identity) => ended.map(|()| false),
            () = stop.cancelled() => Ok(false),
        }
    };
    let (ran, is_done) = tokio::join!(join_all(running), work);
    match ran.into_iter().collect::<Result<()>>() {
        // Another process has taken a port between our choosing it and listening on it.
        Err(error) if is_port_taken(&error) => {
            tracing::info!("replaying again: {error:#}");
            Ok(false)
        }
        ran => ran.and(is_done),
    }
}

fn is_port_taken(error: &anyhow::Error) -> bool {
    error.downcast_ref::<io::Error>().is_some_and(|it| it.kind() == io::ErrorKind::AddrInUse)
}

/// A folder that only this user can read. It first deletes the tables that killed replays have left.
pub fn temporary_folder() -> Result<TempDir> {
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

/// Gives the nodes folders, addresses and shares of the memory on this machine.
pub fn move_here(config: &mut Config, identity: &Identity, folder: &Path) -> Result<()> {
    let share_bytes = machine_memory_bytes() / 2 / u64::from(identity.layout.shards);
    // A node refuses to start with less, and seldom needs all that it may have.
    let share_mib = (share_bytes >> 20).max(LEAST_MEMORY_MIB);
    config.tuning.memory_mib = Some(share_mib.min(config.memory_bytes() >> 20));
    // The nodes' own folders are witnesses of the order log, as far as they are on this machine.
    let notes = config.nodes.iter().flat_map(|node| fs::read(node.dir.join(LAST_READ_FILE)));
    let (notes, mut reserved) = (notes.collect::<Vec<_>>().concat(), Vec::new());
    for node in &mut config.nodes {
        if let Some(mesh) = &mut node.mesh {
            let port = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
            *mesh = port.local_addr()?.to_string();
            reserved.push(port);
        }
        node.dir = folder.join(&node.name);
        fs::create_dir_all(&node.dir)?;
        fs::write(node.dir.join(LAST_READ_FILE), &notes)?;
    }
    Ok(())
}

/// An embedded ledger's order log is in its folder, which `serve` locks likewise.
pub fn lock(folder: &Path) -> Result<File> {
    let lock = || anyhow::Ok(File::open(folder).map(|it| lock_patiently(&it).map(|()| it))??);
    lock().with_context(|| format!("cannot lock {}; is `serve` starting?", folder.display()))
}

/// Returns once the checkpoint of this epoch, or a later one, is complete.
pub async fn until_saved(checkpoint_store: &CheckpointStore, epoch: Epoch) -> Result<()> {
    while checkpoint_store.checkpoints().await?.pop() < Some(epoch) {
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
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
pub async fn until_ended(checkpoint_store: &CheckpointStore, identity: &Identity) -> Result<()> {
    while checkpoint_store.newest_manifest().await?.configuration == identity.configuration.number {
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

/// What each replica says of itself.
pub async fn statuses(gateways: &[Arc<Gateway>]) -> Vec<Status> {
    join_all(gateways.iter().map(|gateway| gateway.status())).await
}
