//! The mark that says that a ledger's order log has been created, and which servers hold it now.
//!
//! A log server with an empty disk cannot know whether its ledger is new or its data is lost. This
//! mark tells the two apart: lanes are created only while it is absent, and used only once it exists.
//!
//! Each change of the servers takes the next revision by a conditional create, so a command learns
//! when another has overtaken it. The mark then gets a copy, which only saves readers a search.

use ledgerline_config::{Config, LogServers};
use ledgerline_protocol::Epoch;

use super::{CONFIGURATIONS, CheckpointStore, ORDER_LOG, Result, document};

const PLANNED: &str = "planned-log-servers.json";

fn revision_path(revision: u64) -> String {
    format!("{CONFIGURATIONS}/{revision:010}.log-servers.json")
}

impl CheckpointStore {
    /// The servers that hold the order log, or `None` if its lanes have yet to be created.
    pub async fn log_servers(&self) -> Result<Option<LogServers>> {
        let Some(mut servers) = self.objects.find::<LogServers>(ORDER_LOG).await? else {
            return Ok(None);
        };
        for revision in servers.revision.saturating_add(1)..u64::MAX {
            let Some(later) = self.objects.find(&revision_path(revision)).await? else { break };
            servers = later;
        }
        Ok(Some(servers))
    }

    /// The servers that the ledger's creator had in its file, unless that listed none or was of an
    /// earlier release. They count only until the order log is created.
    pub async fn planned_log_servers(&self) -> Result<Option<LogServers>> {
        Ok(self.objects.find(PLANNED).await?.flatten())
    }

    pub(super) async fn plan_log_servers(&self, file: &Config) -> Result<()> {
        let planned = (!file.log_servers.is_empty()).then(|| LogServers::listed_in(file));
        self.objects.put(PLANNED, document::encode(&planned)).await
    }

    /// Whether this is a cluster whose nodes have run. If the mark is lost, a checkpoint after the
    /// one that it began with shows that, or else the deposition that a node makes before it reads
    /// the order log.
    pub async fn has_used_log_servers(&self) -> Result<bool> {
        if self.log_servers().await?.is_some() || self.has_depositions().await? {
            return Ok(true);
        }
        let Some(newest) = self.checkpoints().await?.pop() else { return Ok(false) };
        let identity = self.identity_in(0).await?;
        let first = identity.configuration.ancestry.map_or(Epoch(0), |ancestry| ancestry.epoch);
        Ok(newest > first && identity.is_cluster())
    }

    /// Whether the record of the log servers has a later revision than this.
    pub async fn log_servers_changed_since(&self, revision: u64) -> Result<bool> {
        Ok(self.objects.get(&revision_path(revision.saturating_add(1))).await?.is_some())
    }

    /// The same in one request, which misses a revision whose original is lost or not yet written.
    pub async fn log_servers_seem_changed_since(&self, revision: u64) -> Result<bool> {
        Ok(self.objects.once().get(&revision_path(revision.saturating_add(1))).await?.is_some())
    }

    /// Marks the order log as created on these servers, unless somebody has.
    pub async fn mark_order_log(&self, servers: &LogServers) -> Result<()> {
        self.objects.create(ORDER_LOG, document::encode(servers)).await.map(drop)
    }

    /// Makes `servers` the revision after the one that it was read as. Returns `false`, and records
    /// nothing, if somebody else has changed the record since.
    pub async fn replace_log_servers(&self, servers: &mut LogServers) -> Result<bool> {
        servers.revision = servers.revision.saturating_add(1);
        let wanted = document::encode(servers);
        if self.objects.create(&revision_path(servers.revision), wanted.clone()).await? != wanted {
            return Ok(false);
        }
        self.objects.put(ORDER_LOG, wanted).await.map(|()| true)
    }
}
