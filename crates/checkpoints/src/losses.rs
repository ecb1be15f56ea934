//! Halting a ledger whose order log has lost batches, and lifting that halt.

use std::path::Path;

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_config::CheckpointsConfig;
use ledgerline_protocol::{Epoch, LogPosition};
use serde::{Deserialize, Serialize};

use super::objects::Objects;
use super::{CheckpointStore, HALTED, Result, document};

pub(super) const LOSSES: &str = "losses.json";
/// How the reason for such a halt begins.
pub(super) const ORDER_LOG_IN_DOUBT: &str = "its order log may have lost batches that were run";
const COPIES_AT_ONCE: usize = 8;

/// What is known of the order log's losses.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogLosses {
    /// How many an operator has accepted. What a node read before the last of them no longer counts.
    pub accepted: u64,
    /// The records that halted the ledger. They are kept here, as their witnesses may be lost too.
    pub unresolved: Vec<LogPosition>,
    /// Likewise the last epoch that has run, if the ledger was halted because a lane lacks it.
    #[serde(default)]
    pub unresolved_epoch: Epoch,
}

/// What a witness shows to have been in the order log.
#[derive(Clone, Copy, Debug)]
pub enum Lost {
    /// This record of one lane.
    Record(LogPosition),
    /// Every lane's batch of this epoch.
    Epoch(Epoch),
}

impl CheckpointStore {
    /// What is known of the order log's losses.
    pub async fn log_losses(&self) -> Result<LogLosses> {
        Ok(self.objects.find(LOSSES).await?.unwrap_or_default())
    }

    /// Halts the ledger because of its order log, and notes what is lost, if that is known.
    pub async fn halt_for_order_log(&self, why: &str, lost: Option<Lost>) -> Result<()> {
        self.halt(&format!("{ORDER_LOG_IN_DOUBT}: {why}")).await?;
        let Some(lost) = lost else { return Ok(()) };
        let mut losses = self.log_losses().await?;
        match lost {
            Lost::Record(position) => losses.unresolved.push(position),
            Lost::Epoch(epoch) => losses.unresolved_epoch = epoch.max(losses.unresolved_epoch),
        }
        self.objects.put(LOSSES, document::encode(&losses)).await
    }

    /// Whether the ledger is halted, and because of its order log.
    pub async fn is_halted_for_order_log(&self) -> Result<bool> {
        let reason = self.halt_reason().await?;
        Ok(reason.is_some_and(|it| it.starts_with(ORDER_LOG_IN_DOUBT.as_bytes())))
    }

    /// Copies all but the halt into a folder, so that a replay can run without changing this store.
    pub async fn copy_without_halt(&self, folder: &Path) -> Result<CheckpointsConfig> {
        let mut copies = Vec::new();
        for (index, from) in self.objects.apart().enumerate() {
            let url = folder.join(index.to_string()).display().to_string();
            let copy = CheckpointsConfig { url, ..CheckpointsConfig::default() };
            let (from, to) = (&from, &Objects::open(&copy)?);
            let paths = from.all_paths().await?.into_iter().filter(|path| path != HALTED);
            let copy_one = |path: String| async move {
                match from.once().get(&path).await? {
                    Some(bytes) => to.upload(&path, bytes).await,
                    None => Ok(()),
                }
            };
            let copied = stream::iter(paths).map(copy_one).buffer_unordered(COPIES_AT_ONCE);
            copied.try_collect::<()>().await?;
            copies.push(copy);
        }
        let more = copies.split_off(1);
        Ok(CheckpointsConfig { more, ..copies.remove(0) })
    }

    /// Lets nodes start again, unless the ledger is halted for another reason.
    pub async fn lift_order_log_halt(&self, accepts_loss: bool) -> Result<()> {
        let accepted = self.log_losses().await?.accepted + u64::from(accepts_loss);
        let losses = LogLosses { accepted, ..LogLosses::default() };
        self.objects.put(LOSSES, document::encode(&losses)).await?;
        // Checkpoints that are in doubt do not count, as the next node to start deals with those.
        match self.halt_reason().await? {
            Some(reason) if !reason.starts_with(ORDER_LOG_IN_DOUBT.as_bytes()) => {
                self.check_not_halted().await
            }
            Some(_) => self.objects.once().delete(vec![HALTED.into()]).await,
            None => Ok(()),
        }
    }
}
