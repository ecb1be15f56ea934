//! Going on after a lane has lost a majority of its log servers' disks.
//!
//! The best copy that is left may lack batches that were run. Their events would be ordered anew,
//! and could get other results than those that are out. So the ledger is halted first, and may start
//! again only if the recovered log reaches as far as every published result and uploaded checkpoint.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use ledgerline_api::Application;
use ledgerline_checkpoints::{CheckpointStore, Finding, ORDER_LOG_IN_DOUBT};
use ledgerline_config::Config;
use ledgerline_config::identity::Identity;
use ledgerline_engine::{Chain, Checkpoint, Epoch, LaneId};
use ledgerline_kafka_connector::published_epochs;
use ledgerline_order_log::{Client, ReadError, Recovered};
use tokio::time::timeout;

use super::{Unpacker, connect, require_stopped_nodes};

const PATIENCE: Duration = Duration::from_secs(60);

/// What became of a recovery after which the ledger may start.
pub struct Recovery {
    /// The lanes that had no majority.
    pub lanes: Vec<Recovered>,
    /// The last epoch of which every lane has its batch.
    pub epoch: Epoch,
}

/// Makes the lanes without a majority go on from their best copies. The ledger stays halted unless
/// this succeeds.
pub async fn recover(
    config: &Config,
    application: &Application,
    checkpoint_store: &CheckpointStore,
) -> Result<Recovery> {
    let identity = checkpoint_store.current_identity().await?;
    let client = connect(config, identity.ledger, checkpoint_store).await?;
    require_stopped_nodes(&identity.configure(config)).await?;
    checkpoint_store.halt(ORDER_LOG_IN_DOUBT).await?;
    let lanes = client.recover_accepting_data_loss(PATIENCE).await?;

    let checkpoint = checkpoint_store.newest_manifest().await?.checkpoint;
    let ends = identity.layout.all_lanes().map(|lane| {
        last_epoch(&client, Chain::after(identity.ledger, &checkpoint, lane), &checkpoint, lane)
    });
    let ends = timeout(PATIENCE, try_join_all(ends)).await.context("a lane cannot be read")??;
    let epoch = ends.into_iter().min().expect("there is a lane");
    let needed = newest_epoch_out(config, application, &identity, checkpoint_store).await?;
    ensure!(
        needed <= epoch,
        "the recovered order log is whole only up to epoch {epoch}, and results or tables of epoch \
         {needed} are out. Going on could contradict them, so the ledger stays halted. The tables \
         of epoch {} are safe: follow \"Starting over\" in docs/operations.md",
        checkpoint.epoch,
    );
    checkpoint_store.lift_halt(ORDER_LOG_IN_DOUBT).await?;
    Ok(Recovery { lanes, epoch })
}

async fn last_epoch(
    client: &Client,
    mut chain: Chain,
    checkpoint: &Checkpoint,
    lane: LaneId,
) -> Result<Epoch> {
    let from = checkpoint.lanes[usize::from(lane.0)].log_offset;
    let (mut reader, mut unpacker) = (client.read(lane.0, from), Unpacker::default());
    loop {
        let read = match reader.next().await {
            Err(ReadError::Lost { .. }) => bail!(
                "the best copy of lane {lane} ends before the newest checkpoint, so the ledger stays \
                 halted. The tables of epoch {} are safe: follow \"Starting over\" in \
                 docs/operations.md",
                checkpoint.epoch
            ),
            read => read?,
        };
        for (_, record) in read.records {
            chain.accept(&unpacker.unpack(record))?;
        }
        if read.at_end {
            return Ok(chain.epoch());
        }
    }
}

/// The newest epoch of which a result is in Kafka, or a shard's tables or a verdict on a poison event
/// are in the checkpoint store.
async fn newest_epoch_out(
    config: &Config,
    application: &Application,
    identity: &Identity,
    checkpoint_store: &CheckpointStore,
) -> Result<Epoch> {
    let mut epochs: Vec<_> =
        checkpoint_store.uploaded_parts().await?.into_iter().map(|it| it.1).collect();
    // A verdict names its event by its place, and would reject any other that came to be there.
    let cases = checkpoint_store.cases(&[]).await?.into_iter();
    epochs.extend(cases.filter(|it| it.finding == Some(Finding::Poison)).map(|it| it.call.epoch));
    if let Some(kafka) = &config.kafka {
        let published = timeout(PATIENCE, published_epochs(kafka, application, identity)).await;
        epochs.extend(published.context("Kafka does not say what is published")??.into_values());
    }
    Ok(epochs.into_iter().max().unwrap_or_default())
}
