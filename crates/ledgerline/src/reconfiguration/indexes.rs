//! Trying the indexes that a version adds to tables with rows. The nodes build them at the switch,
//! while events wait, so a refusal or a long wait is better found beforehand.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use ledgerline_api::erased::TableId;
use ledgerline_checkpoints::Indexing;
use ledgerline_support::background;

use super::{REFUSED, Reconfiguration};
use crate::{Application, snapshot};

/// How long new indexes may take to build, unless an operator allows more.
pub const USUAL_INDEX_PAUSE: Duration = Duration::from_secs(10);

/// The indexes that `next` adds to tables that `current` has, and those that it must rebuild.
pub(super) fn added_indexes(current: &Application, next: &Application) -> Vec<TableId> {
    let (kept, added) = next.tables().split_at(current.tables().len());
    let is_kept = |table: TableId| usize::from(table.0) < kept.len();
    let indexes = added.iter().filter(|it| it.index().is_some_and(|index| is_kept(index.table())));
    let mut rebuilt = next.indexes_to_rebuild();
    rebuilt.retain(|&index| current.has_partial_entries() && is_kept(index));
    rebuilt.into_iter().chain(indexes.map(|index| index.id())).collect()
}

impl Reconfiguration<'_> {
    /// Fails if one of these indexes cannot be built from the rows as they are now, or not in time.
    pub(super) async fn try_indexes(
        &self,
        (next, indexes): (&Arc<Application>, &[TableId]),
        longest_pause: Duration,
        progress: &mut impl FnMut(&str),
    ) -> Result<()> {
        let store = &self.checkpoint_store;
        if indexes.is_empty() {
            return Ok(());
        }
        snapshot::take_checkpoint(&self.running, self.config).await?;
        let began = Instant::now();
        for &index in indexes {
            progress(&format!("trying index {}", next.tables()[usize::from(index.0)].name()));
            let (next, store, newest) =
                (next.clone(), store.clone(), store.newest_manifest().await?);
            let build = move || ledgerline_tables::try_index(&next, index, &store, &newest);
            background::run("index", build).await.context(REFUSED)?;
        }
        let (pause, seconds) = (began.elapsed(), began.elapsed().as_secs_f64());
        ensure!(
            pause <= longest_pause,
            "{REFUSED}: events would wait {seconds:.1} s or more while the nodes build the new indexes. \
             To accept that, pass --max-index-pause-s {}",
            2 * pause.as_secs() + 2
        );
        progress(&format!(
            "events will wait {seconds:.1} s or more while the nodes build the indexes"
        ));
        Ok(())
    }

    /// Fails if the nodes could not build the indexes of the switch that has just been made.
    pub(super) async fn check_indexes_built(&self) -> Result<()> {
        let store = &self.checkpoint_store;
        if let Some(made) = store.proposal_after(self.running.configuration.number).await?
            && let Some(Indexing::Refused(reason)) = store.indexing(made.configuration()).await?
        {
            bail!("{REFUSED}: {reason}");
        }
        Ok(())
    }
}
