//! Starting a ledger from another ledger's checkpoint, between their checkpoint stores.
//!
//! Rows are already sorted by slot, so they are only merged and cut for the new layout's shards.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use ledgerline_api::Application;
use ledgerline_api::erased::{SLOTS, TableSchema};
use ledgerline_checkpoints::{
    CheckpointStore, Manifest, Plan, StagedTable, StartingTables, block_on,
};
use ledgerline_config::identity::Identity;
use ledgerline_protocol::{Epoch, Layout};

use super::{MAX_RESTARTS, cut_slots, is_missing, progress_bar, workers};

/// How many ranges a table is cut into. It is fixed, so that an interrupted copy can resume.
const RANGES: u64 = 256;
/// A table smaller than this is cut only where shards end.
const SMALL_TABLE_BYTES: u64 = 256 << 20;

/// Writes the rows of the checkpoint `epoch` in `source`, or of its newest, to `checkpoint_store`,
/// as [`import`](super::import) writes those of a folder. Also returns that checkpoint's manifest.
/// It blocks.
pub fn copy_checkpoint(
    application: &Application,
    layout: &Layout,
    source: &CheckpointStore,
    epoch: Option<Epoch>,
    checkpoint_store: &CheckpointStore,
) -> Result<(StartingTables, Manifest)> {
    block_on(checkpoint_store.claim())?;
    let copy = || copy_once(application, layout, source, epoch, checkpoint_store);
    for _ in 0..MAX_RESTARTS {
        match copy() {
            // The newest checkpoint may have been collected before it was pinned.
            Err(error) if is_missing(&error) && epoch.is_none() => {}
            outcome => return outcome,
        }
    }
    copy()
}

/// The manifest of the checkpoint `epoch` in `source`, or of its newest. It blocks.
pub fn checkpoint_to_copy(source: &CheckpointStore, epoch: Option<Epoch>) -> Result<Manifest> {
    let url = source.url();
    block_on(source.identity())?.with_context(|| format!("{url} holds no ledger"))?;
    Ok(match epoch {
        None => block_on(source.newest_manifest())?,
        Some(epoch) => {
            let kept = block_on(source.checkpoints())?;
            let list = kept.iter().map(Epoch::to_string).collect::<Vec<_>>().join(", ");
            ensure!(kept.contains(&epoch), "{url} lacks checkpoint {epoch}; name one of: {list}");
            block_on(source.manifest(epoch))?
        }
    })
}

/// What [`copy_checkpoint`] makes the [`StartingTables::digest`] of a copy of this ledger. It leaves
/// out the epoch, since the newest moves on.
///
/// It does say whether the copy is of the ledger's end. Copies by earlier releases all pass for that.
pub fn digest_of_copy(original: &Identity, is_final: bool) -> u64 {
    if is_final { original.ledger } else { !original.ledger }
}

fn copy_once(
    application: &Application,
    layout: &Layout,
    source: &CheckpointStore,
    epoch: Option<Epoch>,
    checkpoint_store: &CheckpointStore,
) -> Result<(StartingTables, Manifest)> {
    let url = source.url();
    let manifest = checkpoint_to_copy(source, epoch)?;
    let old = block_on(source.identity_in(manifest.configuration))?;
    let is_partial = application.with_partial_entries().is_some_and(|partial| old.is_of(partial));
    let rebuilt = if is_partial { application.indexes_to_rebuild() } else { Vec::new() };
    ensure!(
        old.is_of(application) || is_partial,
        "{url} was written by another application or version; \
         run a binary whose newest version is the one that wrote it",
    );
    block_on(source.check_forms(&old, application))?;
    let mut plan = block_on(source.plan(0..SLOTS, None, &manifest))?;
    let origin = format!("ledger {} at epoch {}", old.ledger, manifest.epoch());
    let mut tables = StartingTables::of(application, layout, manifest.checkpoint.time());
    tables.digest = digest_of_copy(&old, old.configuration.has_ended);
    for table in application.tables().iter().filter(|table| !rebuilt.contains(&table.id())) {
        let pieces = plan.pieces.iter().filter(|piece| piece.table == table.id());
        let is_small = pieces.map(|piece| piece.bytes).sum::<u64>() < SMALL_TABLE_BYTES;
        let ranges = cut_slots(layout, if is_small { 1 } else { RANGES });
        let staged = checkpoint_store.staged_table(layout, table.id(), &origin);
        for restarts in 0.. {
            match copy_table(source, &plan, table, &staged, &ranges) {
                // A pin keeps the checkpoint, but a merge that was under way may replace its layers.
                Err(error) if is_missing(&error) && restarts < MAX_RESTARTS => {
                    plan = block_on(source.plan(0..SLOTS, None, &manifest))?;
                }
                Err(error) => return Err(error),
                Ok(()) => break,
            }
        }
        tables.add(&staged, &ranges)?;
    }
    block_on(plan.finish());
    let is_rebuilt = |index| rebuilt.contains(&index);
    super::index::add_indexes((application, is_rebuilt), layout, checkpoint_store, &mut tables)?;
    Ok((tables, manifest))
}

/// Writes those of a table's ranges that are not staged yet.
fn copy_table(
    source: &CheckpointStore,
    plan: &Plan,
    table: &TableSchema,
    staged: &StagedTable,
    ranges: &[Range<u16>],
) -> Result<()> {
    let pieces: Vec<_> = plan.pieces.iter().filter(|piece| piece.table == table.id()).collect();
    let missing = staged.missing(ranges)?;
    let progress = progress_bar(missing.len() as u64);
    progress.set_message(format!("copying {}", table.name()));
    workers::run(workers::cores(), missing.iter(), |(): &mut (), slots| {
        let (mut writer, mut checks_width) = (staged.writer(slots), table.had_partial_key_form());
        for piece in pieces.iter().filter_map(|piece| piece.within(slots)) {
            let mut rows = source.read(&piece);
            while let Some((key, value)) = rows.next_row()? {
                // The old ledger may not have recorded the width of these keys, which all share one.
                ensure!(
                    !std::mem::take(&mut checks_width) || table.key_to_text(key).is_ok(),
                    "this build cannot read the stored keys of table {}; run a build in which that key \
                     has its earlier type and width",
                    table.name()
                );
                let earlier = value.and_then(|row| table.bring_forward(key, row));
                writer.push(key, earlier.as_deref().or(value))?;
            }
        }
        progress.inc(1);
        Ok(staged.record(slots, writer)?)
    })?;
    Ok(())
}
