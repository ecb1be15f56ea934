//! Refusing a build whose `placed_by` would hide stored rows.
//!
//! The fingerprint tries a placement on made-up keys, and so misses an edit that moves only rare
//! ones. So the first node of a shard to run a build tries it on every key that the shard has. That
//! is repeated where other code may have stored keys since: when a later version is activated, and on
//! each node that has run another build until now.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Result, bail};
use ledgerline_api::Application;
use ledgerline_api::erased::TableId;
use ledgerline_checkpoints::{CheckpointStore, CheckpointStoreError, patiently};
use ledgerline_support::background;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A collection may delete a file while it is read. Repeated misses mean that it is lost.
const TRIES_WITH_FILES_MISSING: u32 = 4;

/// Checks every version of `application` from the one that `runs` on, so that none is activated in vain.
pub(super) async fn check(
    (application, runs): (&Arc<Application>, u32),
    (node, slots): (&str, &Range<u16>),
    checkpoint_store: &CheckpointStore,
) -> Result<()> {
    if !application.tables().iter().any(|table| table.is_placed()) {
        return Ok(());
    }
    let build = crate::poison::build().await?;
    let last_build = patiently(|| checkpoint_store.last_build(node)).await?;
    let code = xxh3_64_with_seed(&runs.to_le_bytes(), build);
    if last_build.is_none_or(|last| last == build)
        && patiently(|| checkpoint_store.has_placements_of(code, slots)).await?
    {
        return Ok(());
    }
    let versions =
        Vec::from_iter(application.versions().filter(|it| it.version() >= runs).cloned());
    let mut tries = 1;
    let hidden = loop {
        match patiently(|| find_hidden(&versions, slots, checkpoint_store)).await {
            Err(error)
                if tries < TRIES_WITH_FILES_MISSING
                    && error.downcast_ref().is_some_and(CheckpointStoreError::is_missing) =>
            {
                tries += 1
            }
            found => break found?,
        }
    };
    if let Some((version, table)) = hidden {
        patiently(|| checkpoint_store.forget_placements(slots, None)).await?;
        bail!(
            "version {version} of this build would not find some stored rows of table {table}, as \
             its `placed_by` puts their keys elsewhere. Undo that edit; to place rows differently, \
             export the tables with the old build, and start a new ledger from them"
        );
    }
    patiently(|| checkpoint_store.note_placements(code, slots)).await
}

/// A version, and the name of a table in which it misses a row.
async fn find_hidden(
    versions: &[Arc<Application>],
    slots: &Range<u16>,
    checkpoint_store: &CheckpointStore,
) -> Result<Option<(u32, &'static str)>, CheckpointStoreError> {
    let newest = checkpoint_store.newest_manifest().await?;
    let is_placed =
        |id: TableId| versions[0].tables().get(usize::from(id.0)).is_some_and(|it| it.is_placed());
    let from = |table| (!is_placed(table)).then_some(newest.epoch());
    let plan = checkpoint_store.plan_by_table(slots.clone(), from, &newest).await?;
    let (versions, checkpoint_store) = (versions.to_vec(), checkpoint_store.clone());
    let search = move || {
        let plan = plan;
        for piece in &plan.pieces {
            let mut rows = checkpoint_store.read(piece);
            while let Some((key, _)) = rows.next_row()? {
                for version in &versions {
                    let table = version.tables().get(usize::from(piece.table.0));
                    if let Some(table) = table.filter(|table| table.moves(key)) {
                        return Ok(Some((version.version(), table.name())));
                    }
                }
            }
        }
        Ok(None)
    };
    background::run("placements", search).await
}
