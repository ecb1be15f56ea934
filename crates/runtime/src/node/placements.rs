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
use ledgerline_checkpoints::{CheckpointStore, patiently};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::stored_rows::{Scope, search};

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
    let placed = application.tables().iter().filter(|it| it.is_placed()).map(|it| it.id());
    let scope = Scope { tables: placed.collect(), slots: slots.clone(), since: None };
    let misses = move |table: TableId, key: &[u8], _: &[u8]| {
        versions.iter().find_map(|version| {
            let table = version.tables().get(usize::from(table.0))?;
            table.moves(key).then(|| (version.version(), table.name()))
        })
    };
    let (hidden, _) = search(checkpoint_store, &scope, misses).await?;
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
