//! Lifting the halt of a ledger whose order log was in doubt.
//!
//! It makes the nodes' own checks, but waits for every witness that it can reach: the checkpoint
//! store, with what the halting nodes had read, and Kafka. Nodes check their disks when they start.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use ledgerline_api::Application;
use ledgerline_checkpoints::{CheckpointStore, LogLosses, patiently};
use ledgerline_config::Config;
use ledgerline_kafka_connector::Published;
use ledgerline_order_log::Recovered;
use ledgerline_protocol::Epoch;
use tokio::time::timeout;

use super::connect;
use super::judge::{Judge, Loss, Saved};
use crate::status::listening;

const PATIENCE: Duration = Duration::from_secs(60);

/// What became of a recovery after which the ledger may start.
pub struct Recovery {
    /// The lanes that had no majority.
    pub lanes: Vec<Recovered>,
    /// The last epoch of which every lane has its batch.
    pub epoch: Epoch,
}

/// Lifts the halt unless a witness contradicts the order log.
///
/// Accepting data loss first makes the lanes without a majority go on from their best copies, and
/// gives up what only nodes have seen. It never goes against Kafka or a checkpoint.
pub async fn recover(
    config: &Config,
    application: &Application,
    checkpoint_store: &CheckpointStore,
    accepts_data_loss: bool,
) -> Result<Recovery> {
    let identity = checkpoint_store.current_identity().await?;
    let client = connect(config, identity.ledger, checkpoint_store).await?;
    let (mut saved, mut lanes) = (Saved::ask(checkpoint_store).await?, Vec::new());
    if accepts_data_loss {
        let running = listening(identity.configure(config).nodes.iter().map(|it| &it.http)).await;
        ensure!(running.is_empty(), "stop every node first; some run at {}", running.join(", "));
        checkpoint_store.halt_for_order_log("`order-log recover` has not succeeded", None).await?;
        lanes = client.recover_accepting_data_loss(PATIENCE).await?;
        saved = Saved { losses: LogLosses::default(), ..Saved::ask(checkpoint_store).await? };
    } else {
        ensure!(
            checkpoint_store.check_not_halted().await.is_err(),
            "the ledger is not halted. If a lane has lost a majority of its disks, follow \"Losing a \
             majority\" in docs/how-to/recover-order-log.md, which says when to pass --accept-data-loss"
        );
    }

    let all = Vec::from_iter(saved.checkpoint.lanes.iter().map(|state| state.lane));
    let safe = saved.checkpoint.epoch;
    let check = async {
        let mut judge = Judge::new(&client, identity.ledger, &all, &saved.checkpoint).await?;
        if let Some(kafka) = &config.kafka {
            let published = Published::new(kafka, application, &identity)?;
            for (partition, last) in published.last_results().await {
                judge.published(last, &published.name(partition)).await?;
            }
        }
        judge.saved(saved).await?;
        judge.last_epoch().await
    };
    let checked = timeout(PATIENCE, check).await.context(
        "the ledger stays halted, as a lane or a results partition cannot be read. Start every log \
         server and broker, see what `status` says, and repeat this command",
    )?;
    let epoch = checked.map_err(|error| match error.downcast::<Loss>() {
        Ok(loss) => anyhow!(
            "{loss}. Going on could contradict that, so the ledger stays halted. The tables of epoch \
             {safe} are safe. \"When old disks come back\" in docs/how-to/recover-order-log.md says how to put newer \
             disks back, and when only \"Starting over\" is left"
        ),
        Err(other) => other,
    })?;
    if accepts_data_loss {
        checkpoint_store.begin_history_after(epoch).await?;
    }
    checkpoint_store.lift_order_log_halt(accepts_data_loss).await?;
    Ok(Recovery { lanes, epoch })
}

/// Halts the ledger unless the order log reaches the newest checkpoint. Discarding that checkpoint
/// would otherwise lose the only record of its events. It waits out any outage of the log.
pub(crate) async fn check_log_holds_newest(
    config: &Config,
    checkpoint_store: &CheckpointStore,
) -> Result<()> {
    tracing::info!("asking the log servers whether the checkpoints in doubt can be computed again");
    let newest = patiently(|| checkpoint_store.newest_manifest()).await?;
    let identity = patiently(|| checkpoint_store.identity_in(newest.configuration)).await?;
    let client = connect(config, identity.ledger, checkpoint_store).await?;
    let layout = &identity.layout;
    let mut lanes = Vec::from_iter(layout.all_shards().flat_map(|shard| layout.lanes_of(shard)));
    lanes.retain(|lane| usize::from(lane.0) < newest.checkpoint.lanes.len());
    let Err(error) = Judge::new(&client, identity.ledger, &lanes, &newest.checkpoint).await else {
        return Ok(());
    };
    let why = error.downcast::<Loss>()?.to_string();
    patiently(|| checkpoint_store.halt_for_order_log(&why, None)).await?;
    patiently(|| checkpoint_store.check_not_halted()).await
}
