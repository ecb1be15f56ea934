//! Comparing the stored rows under two versions, since an activation cannot be undone.

use std::sync::Arc;

use anyhow::{Context, Result};
use ledgerline_api::erased::SLOTS;
use ledgerline_engine::Epoch;
use ledgerline_runtime::stored_rows::{compare_versions, retyped_tables};

use super::Reconfiguration;
use crate::{Application, snapshot};

impl Reconfiguration<'_> {
    /// Fails if `next` would misread a row. Returns the running version, and the checkpoint after
    /// which the nodes must go on comparing.
    pub(super) async fn compare_rows(
        &self,
        application: &Arc<Application>,
        next: &Arc<Application>,
        progress: &mut impl FnMut(&str),
    ) -> Result<Option<(u32, Epoch)>> {
        let (current, store) = (self.running.version_in(application)?, &self.checkpoint_store);
        // A proposal that is resumed has been through this, and any other is in the way.
        if let Some(pending) = store.proposal_after(self.running.configuration.number).await? {
            return Ok(pending.identity.configuration.rows_compared);
        }
        if retyped_tables(current, next).is_empty() {
            return Ok(None);
        }
        progress("comparing the stored rows under both versions");
        let mut since = None;
        // The first pass may take long, and the second has only the rows that changed meanwhile.
        for _ in 0..2 {
            snapshot::take_checkpoint(&self.running, self.config).await?;
            let compared = compare_versions(store, (current, next), 0..SLOTS, since).await;
            since = Some(compared.context("nothing is activated, and the ledger stays as it was")?);
        }
        Ok(since.map(|epoch| (current.version(), epoch)))
    }
}
