//! The mark that says that a ledger's order log has been created, and which servers hold it now.
//!
//! A log server with an empty disk cannot know whether its ledger is new or its data is lost. This
//! mark tells the two apart: lanes are created only while it is absent, and used only once it exists.

use ledgerline_config::LogServers;

use super::{CheckpointStore, ORDER_LOG, Result, document};

impl CheckpointStore {
    /// The servers that hold the order log, or `None` if its lanes have yet to be created.
    pub async fn log_servers(&self) -> Result<Option<LogServers>> {
        self.objects.find(ORDER_LOG).await
    }

    /// Marks the order log as created on these servers, unless somebody has.
    pub async fn mark_order_log(&self, servers: &LogServers) -> Result<()> {
        self.objects.create(ORDER_LOG, document::encode(servers)).await.map(drop)
    }

    /// Records a change of the servers of an order log that exists.
    pub async fn replace_log_servers(&self, servers: &LogServers) -> Result<()> {
        self.objects.put(ORDER_LOG, document::encode(servers)).await
    }
}
