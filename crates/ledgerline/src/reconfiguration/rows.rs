//! Comparing the stored rows under two versions, since an activation cannot be undone.

use std::sync::Arc;

use anyhow::{Context, Result};
use ledgerline_api::erased::SLOTS;
use ledgerline_protocol::Epoch;
use ledgerline_runtime::poison;
use ledgerline_runtime::stored_rows::{
    check_placements, compare_versions, placed_tables, retyped_tables,
};

use super::{REFUSED, Reconfiguration};
use crate::{Application, snapshot};

impl Reconfiguration<'_> {
    /// Fails if `next` would misread a row or a timer, or miss one. Returns the running version, and the
    /// checkpoint after which the nodes must go on comparing.
    pub(super) async fn compare_rows(
        &self,
        (current, next): (&Arc<Application>, &Arc<Application>),
        progress: &mut impl FnMut(&str),
    ) -> Result<Option<(u32, Epoch)>> {
        let store = &self.checkpoint_store;
        let is_retyped = !retyped_tables(current, next).is_empty();
        let is_placed = !placed_tables(next).is_empty();
        if !is_retyped && !is_placed {
            return Ok(None);
        }
        progress("comparing the stored rows under both versions");
        // Nodes that run this build have tried its placements on the keys that were there at their start.
        let mut placed = store.placements_of(poison::build().await?).await?.map(|it| it.through);
        let mut read = None;
        // The first pass may take long, and the second has only the rows that changed meanwhile.
        for _ in 0..2 {
            snapshot::take_checkpoint(&self.running, self.config).await?;
            if is_placed {
                let checked = check_placements(store, vec![next.clone()], placed).await;
                placed = Some(checked.context(REFUSED)?);
            }
            if is_retyped {
                let compared = compare_versions(store, (current, next), 0..SLOTS, read).await;
                read = Some(compared.context(REFUSED)?);
            }
        }
        Ok(read.map(|epoch| (current.version(), epoch)))
    }

    /// Until the new version's first checkpoint, a node that starts needs both versions to compare
    /// rows. An idle ledger would never take that checkpoint by itself.
    pub(super) async fn end_comparing(&self, has_compared: bool, mut progress: impl FnMut(&str)) {
        if has_compared
            && let Err(error) = snapshot::take_checkpoint(&self.running, self.config).await
        {
            progress(&format!(
                "keep both versions in the build until the next checkpoint: {error:#}"
            ));
        }
    }
}
