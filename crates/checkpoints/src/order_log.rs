//! The mark that says that a ledger's order log has been created on its log servers.
//!
//! A log server with an empty disk cannot know whether its ledger is new or its data is lost. This
//! mark tells the two apart: lanes are created only while it is absent, and used only once it exists.

use super::{CheckpointStore, ORDER_LOG, Result, document};

/// Why a ledger is halted while its order log may lack batches that were run.
pub const ORDER_LOG_IN_DOUBT: &str = "its order log may have lost batches that were run. Follow \
    \"Losing a majority\" in docs/order-log.md: `order-log recover` lifts this halt if the log \
    covers every published result";

impl CheckpointStore {
    /// Whether the order log's lanes have been created.
    pub async fn has_order_log(&self) -> Result<bool> {
        Ok(self.objects.find::<()>(ORDER_LOG).await?.is_some())
    }

    /// Marks the order log as created, unless somebody has.
    pub async fn mark_order_log(&self) -> Result<()> {
        self.objects.create(ORDER_LOG, document::encode(&())).await.map(drop)
    }
}
