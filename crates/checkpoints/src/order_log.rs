//! The mark that says that a ledger's order log has been created on its log servers.
//!
//! A log server with an empty disk cannot know whether its ledger is new or its data is lost. This
//! mark tells the two apart: lanes are created only while it is absent, and used only once it exists.

use serde::{Deserialize, Serialize};

use super::{CheckpointStore, ORDER_LOG, Result, document};

/// Why a ledger is halted while its order log may lack batches that were run.
pub const ORDER_LOG_IN_DOUBT: &str = "its order log may have lost batches that were run. Follow \
    \"Losing a majority\" in docs/order-log.md: `order-log recover` lifts this halt if the log \
    covers every published result";

/// Where the order log on the log servers begins.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderLogOrigin {
    /// For each lane, what is added to a log server's offset to give the one in checkpoints. It is
    /// 0 unless the ledger once kept its order log elsewhere.
    pub base_offsets: Vec<i64>,
}

impl CheckpointStore {
    /// The order log's origin, or `None` if its lanes have yet to be created.
    pub async fn order_log_origin(&self) -> Result<Option<OrderLogOrigin>> {
        self.objects.find(ORDER_LOG).await
    }

    /// Marks the order log as created, unless somebody has. Returns the origin that stands.
    pub async fn mark_order_log(&self, origin: &OrderLogOrigin) -> Result<OrderLogOrigin> {
        let stands = self.objects.create(ORDER_LOG, document::encode(origin)).await?;
        self.objects.decode(ORDER_LOG, &stands)
    }
}
