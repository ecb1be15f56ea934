//! Consistent snapshots of a running ledger.
//!
//! A snapshot is a checkpoint, read from the object store. The nodes are asked only to make one,
//! so exporting neither stops nor loads them.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::identity::Identity;
use ledgerline_config::security::Role;
use ledgerline_config::{Config, NodeConfig};
use ledgerline_engine::Epoch;
use ledgerline_tables as tables;
pub use ledgerline_tables::{CsvStream, Format, Snapshot};
use serde::Deserialize;
use tokio::time::{sleep, timeout};

use crate::Application;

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
    format: Format,
) -> Result<Snapshot> {
    let checkpoint_store = open_after_checkpoint(&application, config).await?;
    write(application, checkpoint_store, out, format).await
}

/// As [`export`], but of the newest checkpoint that exists, without asking any node. It works on a
/// stopped ledger, and may lack events that already have a result.
pub async fn export_last_checkpoint(
    application: Arc<Application>,
    config: &Config,
    out: &Path,
    format: Format,
) -> Result<Snapshot> {
    let (checkpoint_store, _) = open(&application, config).await?;
    write(application, checkpoint_store, out, format).await
}

/// The snapshot that [`export`] would write, to be read without writing it.
pub async fn stream(application: &Arc<Application>, config: &Config) -> Result<CsvStream> {
    CsvStream::open(open_after_checkpoint(application, config).await?).await
}

async fn open_after_checkpoint(
    application: &Arc<Application>,
    config: &Config,
) -> Result<CheckpointStore> {
    let (checkpoint_store, identity) = open(application, config).await?;
    let epoch = take_checkpoint(&identity.configure(config)).await?;
    ensure!(
        checkpoint_store.newest_manifest().await?.epoch() >= epoch,
        "a node completed checkpoint {epoch}, but {} lacks it; use the nodes' own configuration",
        checkpoint_store.url(),
    );
    Ok(checkpoint_store)
}

/// Returns a complete checkpoint that includes every result seen before the call.
pub(crate) async fn take_checkpoint(config: &Config) -> Result<Epoch> {
    timeout(CHECKPOINT_TIMEOUT, request_checkpoint(config)).await.with_context(|| {
        let seconds = CHECKPOINT_TIMEOUT.as_secs();
        format!("no checkpoint was completed in {seconds} s; see `status` for what holds it up")
    })?
}

pub(crate) async fn open(
    application: &Arc<Application>,
    config: &Config,
) -> Result<(CheckpointStore, Identity)> {
    let checkpoint_store = CheckpointStore::open(&config.checkpoints)?;
    checkpoint_store.identity_in(0).await?.check(application, config)?;
    let identity = checkpoint_store.current_identity().await?;
    identity.version_in(application)?;
    Ok((checkpoint_store, identity))
}

async fn write(
    application: Arc<Application>,
    checkpoint_store: CheckpointStore,
    out: &Path,
    format: Format,
) -> Result<Snapshot> {
    let out = out.to_owned();
    let export = move || tables::export_newest(&application, &checkpoint_store, &out, format);
    tokio::task::spawn_blocking(export).await?
}

/// Asks every node at once and takes the first answer, so a dead or paused node delays nothing.
async fn request_checkpoint(config: &Config) -> Result<Epoch> {
    let client = config.security.client(Role::Admin)?;
    let client = &client.connect_timeout(CONNECT_TIMEOUT).build()?;
    let requests = config
        .nodes
        .iter()
        .map(|node| async move { (node, ask(client, &config.security.url(&node.http)).await) });
    let mut answers: FuturesUnordered<_> = requests.collect();
    let mut failures = String::new();
    while let Some((NodeConfig { name, http, .. }, answer)) = answers.next().await {
        match answer {
            Ok(epoch) => return Ok(epoch),
            Err(error) => failures += &format!("\n  {name} at {http}: {}", error.root_cause()),
        }
    }
    bail!(
        "no node can make a checkpoint; start the ledger, or pass --last-checkpoint to export \
         what it last saved{failures}"
    )
}

/// Keeps asking for as long as the node says that it is catching up or busy.
async fn ask(client: &reqwest::Client, url: &str) -> Result<Epoch> {
    #[derive(Deserialize)]
    struct Answer {
        epoch: Epoch,
    }
    loop {
        let response = client.post(format!("{url}/v1/checkpoints")).send().await?;
        match response.status().as_u16() {
            429 | 503 | 504 => sleep(RETRY_INTERVAL).await,
            _ => return Ok(response.error_for_status()?.json::<Answer>().await?.epoch),
        }
    }
}
