//! Consistent snapshots of a ledger.
//!
//! A snapshot is a checkpoint, read from the object store. The nodes are asked only to make one,
//! so exporting neither stops nor loads them. If no node runs, this process makes the checkpoint,
//! by replaying the order log.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::identity::Identity;
use ledgerline_config::security::Role;
use ledgerline_config::{CheckpointsConfig, Config, NodeConfig};
use ledgerline_protocol::Epoch;
use ledgerline_runtime::log::order::last_whole_epoch;
use ledgerline_runtime::replay::until_ended;
use ledgerline_runtime::status::{accepted, addressed_to, listening};
use ledgerline_tables as tables;
pub use ledgerline_tables::{CsvStream, Format, Selection, Snapshot, scan_starting_table};
use serde::Deserialize;
use tokio::time::{sleep, timeout};

use crate::Application;
use crate::ending::{Goal, Results, Unpublished, approve_end};
use crate::replay::replay;

pub(crate) const MAY_LACK_EVENTS: &str = "The last checkpoint may lack events that were \
    acknowledged. To copy it without them, pass --accept-missing-events";

const SALVAGE_PREFIX: &str = ".ledgerline-salvaged-";
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// Long enough for a shard to recover and then make the checkpoint.
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(120);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// Writes the tables and then `snapshot.json` into the folder `out`. The snapshot includes every
/// event whose result was seen before the call.
pub async fn export(
    application: Arc<Application>,
    config: &Config,
    out: &Path,
    selection: impl Into<Selection>,
) -> Result<Snapshot> {
    let checkpoint_store = open_up_to_date(&application, config, false).await?;
    write(application, (checkpoint_store, Some(&config.checkpoints)), out, selection).await
}

/// As [`export`], but a replay goes on without Kafka even if the log servers have restarted. Should
/// their disks be old, it can lack events whose results only Kafka remembers.
pub async fn export_accepting_missing_results(
    application: Arc<Application>,
    config: &Config,
    out: &Path,
    selection: impl Into<Selection>,
) -> Result<Snapshot> {
    let checkpoint_store = open_up_to_date(&application, config, true).await?;
    write(application, (checkpoint_store, Some(&config.checkpoints)), out, selection).await
}

/// As [`export`], for a ledger that is meant to run on. It fails if no node runs.
pub async fn export_running(
    application: Arc<Application>,
    config: &Config,
    out: &Path,
    selection: impl Into<Selection>,
) -> Result<Snapshot> {
    let checkpoint_store = open_after_checkpoint(&application, config).await?;
    write(application, (checkpoint_store, Some(&config.checkpoints)), out, selection).await
}

/// As [`export`], but of the newest checkpoint that exists, which needs nothing but the checkpoint
/// store. It may lack events that were acknowledged.
pub async fn export_accepting_missing_events(
    application: Arc<Application>,
    config: &Config,
    out: &Path,
    selection: impl Into<Selection>,
) -> Result<Snapshot> {
    let (checkpoint_store, _) = open(&application, config).await?;
    write(application, (checkpoint_store, Some(&config.checkpoints)), out, selection).await
}

/// As [`export_accepting_missing_events`]. But if the ledger is halted because its order log has lost
/// batches, this also holds the events that the log still has, as far as they can be replayed. It
/// changes nothing in the order log, in the checkpoints or in Kafka. The replay's checkpoint is
/// kept in a hidden folder of the export, so that a new ledger can continue it.
pub async fn export_what_is_left(
    application: Arc<Application>,
    config: &Config,
    out: &Path,
    selection: impl Into<Selection>,
) -> Result<Snapshot> {
    let (checkpoint_store, _) = open(&application, config).await?;
    if !checkpoint_store.is_halted_for_order_log().await? {
        note_published(&application, config, &checkpoint_store).await;
        return write(application, (checkpoint_store, Some(&config.checkpoints)), out, selection)
            .await;
    }
    let salvage = async {
        ensure!(has_running_log_server(config, &checkpoint_store).await?, "no log server runs");
        if last_whole_epoch(config, &checkpoint_store).await?.is_none() {
            return Ok(None);
        }
        eprintln!("The ledger is halted, so this process replays what is left of the order log.");
        std::fs::create_dir_all(out)?;
        let folder = tempfile::Builder::new().prefix(SALVAGE_PREFIX).tempdir_in(out)?;
        let checkpoints = checkpoint_store.copy_without_halt(folder.path()).await?;
        let copy = CheckpointStore::open(&checkpoints)?;
        let config = Config { checkpoints, ..config.clone() };
        replay(&application, &config, &copy, Goal::Salvage).await?;
        anyhow::Ok(Some((copy, config.checkpoints, folder)))
    };
    let salvaged = salvage.await.unwrap_or_else(|error| {
        eprintln!(
            "Warning: exporting the last checkpoint, though the order log may hold later events. To \
             get those too, cure this and export again: {error:#}"
        );
        None
    });
    let exported = salvaged.as_ref().map_or(&checkpoint_store, |(copy, ..)| copy);
    note_published(&application, config, exported).await;
    let Some((copy, location, folder)) = salvaged else {
        return write(application, (checkpoint_store, Some(&config.checkpoints)), out, selection)
            .await;
    };
    let snapshot = write(application, (copy, Some(&location)), out, selection).await?;
    let kept = folder.keep();
    for entry in std::fs::read_dir(out)?.flatten() {
        let name = entry.file_name();
        if name.to_string_lossy().starts_with(SALVAGE_PREFIX) && Some(&*name) != kept.file_name() {
            std::fs::remove_dir_all(entry.path())?;
        }
    }
    Ok(snapshot)
}

/// Spares a successor of the newest checkpoint the records that an outside Kafka holds.
pub(crate) async fn note_published(
    application: &Arc<Application>,
    config: &Config,
    store: &CheckpointStore,
) {
    let noted = async { Results::newest(application, config, store).await?.note_published().await };
    if let Err(error) = noted.await {
        tracing::warn!("a successor may publish this ledger's last results again: {error:#}");
    }
}

/// The snapshot that [`export`] would write, to be read without writing it.
pub async fn stream(application: &Arc<Application>, config: &Config) -> Result<CsvStream> {
    CsvStream::open(open_after_checkpoint(application, config).await?).await
}

/// Opens the checkpoint store, once its newest checkpoint holds every event that was acknowledged
/// before the call.
pub(crate) async fn open_up_to_date(
    application: &Arc<Application>,
    config: &Config,
    accepts_missing_results: bool,
) -> Result<CheckpointStore> {
    let (checkpoint_store, identity) = open(application, config).await?;
    if identity.configuration.has_ended {
        return Ok(checkpoint_store);
    }
    if has_running_node(&identity, config).await {
        eprintln!("A node runs, so this copy may lack events that are acknowledged from now on.");
        return open_after_checkpoint(application, config).await;
    }
    if has_run(&checkpoint_store).await? {
        let goal = Goal::Copy { accepts_missing_results };
        replay_here(application, config, &checkpoint_store, goal).await?;
    }
    Ok(checkpoint_store)
}

/// Ends the ledger for good, so that its next export is final: it holds every event that was ever
/// acknowledged. It fails if Kafka may lack some of their results, unless that is accepted. It is
/// safe to interrupt and to repeat, and a repeat publishes any results that Kafka has lost since.
pub async fn end_ledger(
    application: &Arc<Application>,
    config: &Config,
    accepts_missing_results: bool,
) -> Result<()> {
    let (checkpoint_store, mut identity) = open(application, config).await?;
    let goal = Goal::End { accepts_missing_results };
    // Nodes that run spare this process the loading of their tables.
    while !identity.configuration.has_ended && has_running_node(&identity, config).await {
        eprintln!("A node runs, so the nodes end the ledger, and then stop.");
        if let Err(error) = open_after_checkpoint(application, config).await {
            // An interrupted run may have approved the end, which the nodes have reached just now.
            identity = checkpoint_store.current_identity().await?;
            ensure!(identity.configuration.has_ended, error);
            break;
        }
        let results = Results::newest(application, config, &checkpoint_store).await?;
        results.await_publishing(goal).await?;
        approve_end(application, &checkpoint_store, &identity).await?;
        timeout(CHECKPOINT_TIMEOUT, until_ended(&checkpoint_store, &identity)).await.context(
            "the end is approved, but the nodes have not reached it. See `status`, and run this \
             command again",
        )??;
        identity = checkpoint_store.current_identity().await?;
    }
    match identity.configuration.has_ended {
        true => replay(application, config, &checkpoint_store, goal).await?,
        false => replay_here(application, config, &checkpoint_store, goal).await?,
    }
    let end = checkpoint_store.newest_manifest().await?.epoch();
    if accepts_missing_results {
        checkpoint_store.doubt_all_published().await?;
        Results::newest(application, config, &checkpoint_store).await?.note_published().await?;
    } else if config.kafka.is_some() {
        checkpoint_store.mark_all_published(end).await?;
    }
    Ok(checkpoint_store.mark_final(end).await?)
}

/// A node that is out of reach, or starts later, is missed. So a no must be the safe answer.
pub(crate) async fn has_running_node(identity: &Identity, config: &Config) -> bool {
    !listening(identity.configure(config).nodes.iter().map(|it| &it.http)).await.is_empty()
}

async fn has_running_log_server(config: &Config, store: &CheckpointStore) -> Result<bool> {
    let servers = store.log_servers().await?.unwrap_or_default().update(&config.log_servers);
    Ok(!listening(servers.iter().map(|server| &server.address)).await.is_empty())
}

async fn replay_here(
    application: &Arc<Application>,
    config: &Config,
    checkpoint_store: &CheckpointStore,
    goal: Goal,
) -> Result<()> {
    ensure!(
        !config.is_cluster() || has_running_log_server(config, checkpoint_store).await?,
        "no node or log server runs. Start the log servers, so that the order log can be \
         replayed. {MAY_LACK_EVENTS}"
    );
    eprintln!("No node runs, so this process replays the order log to its end.");
    match replay(application, config, checkpoint_store, goal).await {
        Err(error) if checkpoint_store.is_halted_for_order_log().await.unwrap_or(false) => {
            Err(error.context(
                "cannot replay the whole order log. If its lost batches cannot be put back, pass \
                 --accept-missing-events to `snapshot export`, which then holds what is left",
            ))
        }
        Err(error) if !error.is::<Unpublished>() => Err(error.context(format!(
            "cannot replay the order log. Cure the cause below, with the help of `status`, and try \
             again. Failing that, only a checkpoint is left. {MAY_LACK_EVENTS}"
        ))),
        outcome => outcome,
    }
}

/// Whether the ledger may have events that its first checkpoint lacks.
pub(crate) async fn has_run(checkpoint_store: &CheckpointStore) -> Result<bool> {
    let is_embedded = !checkpoint_store.identity_in(0).await?.is_cluster();
    Ok(is_embedded || checkpoint_store.has_used_log_servers().await?)
}

async fn open_after_checkpoint(
    application: &Arc<Application>,
    config: &Config,
) -> Result<CheckpointStore> {
    let (checkpoint_store, identity) = open(application, config).await?;
    let before = checkpoint_store.newest_manifest().await?.epoch();
    let epoch = take_checkpoint(&identity, config).await?;
    // The request goes through the order log, so even an idle ledger makes a new checkpoint.
    ensure!(
        before < epoch && epoch <= checkpoint_store.newest_manifest().await?.epoch(),
        "a node completed checkpoint {epoch}, but not in {}, so it runs another ledger. Use that \
         node's own configuration, or stop it",
        checkpoint_store.url(),
    );
    Ok(checkpoint_store)
}

/// Returns a complete checkpoint that includes every result seen before the call.
pub(crate) async fn take_checkpoint(identity: &Identity, config: &Config) -> Result<Epoch> {
    let config = identity.configure(config);
    timeout(CHECKPOINT_TIMEOUT, request_checkpoint(&config, identity.ledger)).await.with_context(
        || {
            let seconds = CHECKPOINT_TIMEOUT.as_secs();
            format!("no checkpoint was completed in {seconds} s; see `status` for what holds it up")
        },
    )?
}

pub(crate) async fn open(
    application: &Arc<Application>,
    config: &Config,
) -> Result<(CheckpointStore, Identity)> {
    let checkpoint_store = CheckpointStore::open(&config.checkpoints)?.for_a_long_command();
    checkpoint_store.identity_in(0).await?.check(application, config)?;
    let identity = checkpoint_store.identity_to_run().await?;
    let version = identity.version_in(application)?;
    checkpoint_store.check_forms(&identity, version).await?;
    ledgerline_runtime::defaults::check(&checkpoint_store, version).await?;
    Ok((checkpoint_store, identity))
}

/// Exports the newest checkpoint of a `store`, and names its `location` unless it is temporary.
pub(crate) async fn write(
    application: Arc<Application>,
    (store, location): (CheckpointStore, Option<&CheckpointsConfig>),
    out: &Path,
    selection: impl Into<Selection>,
) -> Result<Snapshot> {
    let address = location.map(|location| tables::StoreAddress::all_of(location, out));
    let address = address.transpose()?.unwrap_or_default();
    let out = out.to_owned();
    let selection = selection.into();
    let export =
        move || tables::export_newest_of(&application, (&store, &address), &out, selection);
    tokio::task::spawn_blocking(export).await?
}

/// Asks every node at once and takes the first answer, so a dead or paused node delays nothing.
async fn request_checkpoint(config: &Config, ledger: u64) -> Result<Epoch> {
    let client = config.security.client(Role::Admin)?.default_headers(addressed_to(ledger));
    let client = &client.connect_timeout(CONNECT_TIMEOUT).build()?;
    let requests = config
        .nodes
        .iter()
        .map(|node| async move { (node, ask(client, &config.security.url(&node.http)).await) });
    let mut answers: FuturesUnordered<_> = requests.collect();
    let mut failed = NoCheckpoint { failures: String::new(), is_refused: true };
    while let Some((NodeConfig { name, http, .. }, answer)) = answers.next().await {
        let Err(error) = answer else { return answer };
        let status = error.downcast_ref().and_then(reqwest::Error::status);
        failed.is_refused &= status.is_some_and(|status| status.is_client_error());
        failed.failures += &format!("\n  {name} at {http}: {}", error.root_cause());
    }
    bail!(failed)
}

#[derive(Debug, thiserror::Error)]
#[error("no node can make a checkpoint; start the nodes, and see `status`{failures}")]
pub(crate) struct NoCheckpoint {
    failures: String,
    /// Whether every node has refused the request, so that waiting is no use.
    pub is_refused: bool,
}

/// Keeps asking for as long as the node says that it is catching up or busy.
async fn ask(client: &reqwest::Client, url: &str) -> Result<Epoch> {
    #[derive(Deserialize)]
    struct Answer {
        epoch: Epoch,
    }
    // A repeat asks for a newer checkpoint, so one request must be able to outlast a slow one.
    let url = format!("{url}/v1/checkpoints?wait_ms={}", CHECKPOINT_TIMEOUT.as_millis());
    loop {
        let response = client.post(&url).send().await?;
        match response.status().as_u16() {
            429 | 503 | 504 => sleep(RETRY_INTERVAL).await,
            _ => return Ok(accepted(response)?.json::<Answer>().await?.epoch),
        }
    }
}
