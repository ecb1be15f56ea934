//! Refusing a build whose `placed_by` would hide stored rows.
//!
//! The fingerprint tries a placement on made-up keys, and so misses an edit that moves only rare
//! ones. So the first node to run a build tries it on every stored key, of all shards, since its
//! events may name any. Later starts try it on the keys that other code may have stored since: another
//! build on any node, or an earlier version. The engine checks the keys that come after the checkpoint.

use std::sync::Arc;

use anyhow::Result;
use futures::future::try_join_all;
use ledgerline_api::Application;
use ledgerline_checkpoints::{CheckpointStore, PlacementsChecked, patiently};
use ledgerline_config::identity::{Configuration, Member};

use super::prepare::Occasion;
use crate::stored_rows::{check_placements, placed_tables};

/// Checks every version of `application` from the running one on, so that none is activated in vain.
/// The checkpoint that the replica starts from must be complete already, or it might be newer than was checked.
pub(super) async fn check(
    (application, runs): (&Arc<Application>, u32),
    (node, Configuration { members, .. }): (&str, &Configuration),
    occasion: Occasion,
    checkpoint_store: &CheckpointStore,
) -> Result<()> {
    if placed_tables(application).is_empty() {
        return Ok(());
    }
    let build = crate::poison::build().await?;
    let last_builds =
        || try_join_all(members.iter().map(|it| checkpoint_store.last_build(&it.name)));
    let checked = patiently(|| checkpoint_store.placements_of(build));
    let (last_builds, checked) = occasion.both(patiently(last_builds), checked).await?;
    let last_builds = members.iter().zip(last_builds);
    let others = last_builds.filter(|(_, last)| last.is_some_and(|last| last != build));
    let others: Vec<&Member> = others.map(|(member, _)| member).collect();
    if others.is_empty() && checked.is_some_and(|it| it.alone_in == Some(runs)) {
        return Ok(());
    }

    let versions =
        Vec::from_iter(application.versions().filter(|it| it.version() >= runs).cloned());
    let through =
        check_placements(checkpoint_store, versions, checked.map(|it| it.through)).await?;
    let alone_in = others.iter().all(|member| member.name == node).then_some(runs);
    let note = PlacementsChecked { through, alone_in };
    // With this build's note in place, no other build has one that must go first.
    if occasion.is_switch() && checked.is_some() {
        let store = checkpoint_store.clone();
        tokio::spawn(async move { store.note_placements(build, note).await });
        return Ok(());
    }
    patiently(|| checkpoint_store.note_placements(build, note)).await
}
