//! Refusing a build whose `placed_by` would hide stored rows.
//!
//! The fingerprint tries a placement on made-up keys, and so misses an edit that moves only rare
//! ones. So the first node to run a build tries it on every stored key, of all shards, since its
//! events may name any. Later starts try it on the keys that other code may have stored since: another
//! build on any node, or an earlier version. The engine checks the keys that come after the checkpoint.

use std::sync::Arc;

use anyhow::{Result, bail};
use futures::future::try_join_all;
use ledgerline_api::Application;
use ledgerline_api::erased::{SLOTS, TableId};
use ledgerline_checkpoints::{CheckpointStore, PlacementsChecked, patiently};
use ledgerline_config::identity::{Configuration, Member};

use crate::stored_rows::{Scope, search};

/// Checks every version of `application` from the running one on, so that none is activated in vain.
/// The node must have restored its checkpoint, or it might restore a newer one than was checked.
pub(super) async fn check(
    (application, runs): (&Arc<Application>, u32),
    (node, Configuration { members, .. }): (&str, &Configuration),
    checkpoint_store: &CheckpointStore,
) -> Result<()> {
    let placed = application.tables().iter().filter(|it| it.is_placed());
    let tables = Vec::from_iter(placed.map(|it| it.id()));
    if tables.is_empty() {
        return Ok(());
    }
    let build = crate::poison::build().await?;
    let last_builds =
        || try_join_all(members.iter().map(|it| checkpoint_store.last_build(&it.name)));
    let last_builds = members.iter().zip(patiently(last_builds).await?);
    let others = last_builds.filter(|(_, last)| last.is_some_and(|last| last != build));
    let others: Vec<&Member> = others.map(|(member, _)| member).collect();
    let checked = patiently(|| checkpoint_store.placements_of(build)).await?;
    if others.is_empty() && checked.is_some_and(|it| it.alone_in == Some(runs)) {
        return Ok(());
    }

    let versions =
        Vec::from_iter(application.versions().filter(|it| it.version() >= runs).cloned());
    let misses = move |table: TableId, key: &[u8], _: &[u8]| {
        versions.iter().find_map(|version| {
            let table = version.tables().get(usize::from(table.0))?;
            table.moves(key).then(|| (version.version(), table.name()))
        })
    };
    let scope = Scope { tables, slots: 0..SLOTS, since: checked.map(|it| it.through) };
    let (hidden, through) = search(checkpoint_store, &scope, misses).await?;
    if let Some((version, table)) = hidden {
        bail!(
            "version {version} of this build would not find some stored rows of table {table}, as \
             its `placed_by` puts their keys elsewhere. Undo that edit; to place rows differently, \
             export the tables with the old build, and start a new ledger from them"
        );
    }
    let alone_in = others.iter().all(|member| member.name == node).then_some(runs);
    let checked = PlacementsChecked { through, alone_in };
    patiently(|| checkpoint_store.note_placements(build, checked)).await
}
