//! Halting a ledger whose order log has lost batches, and lifting that halt.

use ledgerline_engine::LogPosition;
use serde::{Deserialize, Serialize};

use super::{CheckpointStore, HALTED, Result, document};

const LOSSES: &str = "losses.json";
/// How the reason for such a halt begins.
pub(super) const ORDER_LOG_IN_DOUBT: &str = "its order log may have lost batches that were run";

/// What is known of the order log's losses.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogLosses {
    /// How many an operator has accepted. What a node read before the last of them no longer counts.
    pub accepted: u64,
    /// The records that halted the ledger. They are kept here, as their witnesses may be lost too.
    pub unresolved: Vec<LogPosition>,
}

impl CheckpointStore {
    /// What is known of the order log's losses.
    pub async fn log_losses(&self) -> Result<LogLosses> {
        Ok(self.objects.find(LOSSES).await?.unwrap_or_default())
    }

    /// Halts the ledger because of its order log, and notes the record that is lost, if one is known.
    pub async fn halt_for_order_log(&self, why: &str, lost: Option<LogPosition>) -> Result<()> {
        self.halt(&format!("{ORDER_LOG_IN_DOUBT}: {why}")).await?;
        let Some(lost) = lost else { return Ok(()) };
        let mut losses = self.log_losses().await?;
        losses.unresolved.push(lost);
        self.objects.put(LOSSES, document::encode(&losses)).await
    }

    /// Lets nodes start again, unless the ledger is halted for another reason.
    pub async fn lift_order_log_halt(&self, accepts_loss: bool) -> Result<()> {
        let accepted = self.log_losses().await?.accepted + u64::from(accepts_loss);
        let losses = LogLosses { accepted, unresolved: Vec::new() };
        self.objects.put(LOSSES, document::encode(&losses)).await?;
        // Checkpoints that are in doubt do not count, as the next node to start deals with those.
        match self.objects.get(HALTED).await? {
            Some(reason) if !reason.starts_with(ORDER_LOG_IN_DOUBT.as_bytes()) => {
                self.check_not_halted().await
            }
            Some(_) => self.objects.delete(vec![HALTED.into()]).await,
            None => Ok(()),
        }
    }
}
