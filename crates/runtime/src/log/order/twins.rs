//! Undoing what another process has written under this node's name.
//!
//! A *twin*, such as a node that was started twice by mistake, replaces three things in the checkpoint
//! store. Without this node's token, its peers take it to use another copy. Without its deposition, a
//! lane that resumes does not wait for it. Without its build, another build's placements go unchecked.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use ledgerline_checkpoints::Deposition;
use ledgerline_protocol::LaneId;
use tokio::sync::watch;

use super::witnesses::Witnesses;
use crate::log::cluster::Setup;

const INTERVAL: Duration = Duration::from_secs(5);

/// Runs for ever, once this node has left its first `token`.
pub(super) async fn undo(
    witnesses: Arc<Witnesses>,
    token: watch::Sender<Option<u64>>,
) -> Result<()> {
    let _ = token.subscribe().wait_for(Option::is_some).await;
    // A twin begins by replacing the deposition, which a survey of the store shows.
    let mut poller = witnesses.setup.checkpoint_store.poller();
    loop {
        poller.next(INTERVAL).await;
        if let Err(error) = look(&witnesses, &token).await {
            poller.repeat();
            tracing::debug!("cannot check this node's own records in the store: {error:#}");
        }
    }
}

async fn look(witnesses: &Witnesses, token: &watch::Sender<Option<u64>>) -> Result<()> {
    let Setup { identity, own, checkpoint_store: store, .. } = &*witnesses.setup;
    let build = crate::poison::build().await?;
    let left = token.borrow().unwrap_or_default();
    let lacks_token = !store.has_token(&own.name, left).await?;
    let has_other_build = store.last_build(&own.name).await?.is_some_and(|it| it != build);
    let lacks_deposition = lacks_deposition(witnesses).await?;
    if !(lacks_token || has_other_build || lacks_deposition) {
        return Ok(());
    }
    let is_ours = store.identity().await?.is_some_and(|it| it.ledger == identity.ledger);
    ensure!(is_ours, "it no longer holds this ledger");
    tracing::warn!(
        "this node's own records in the checkpoint store were replaced, so it writes them again. \
         Check that no other process runs under the name {}",
        own.name
    );
    if lacks_deposition {
        witnesses.depose(&[]).await?;
    }
    if has_other_build {
        store.note_build(&own.name, build, store.newest_manifest().await?.epoch()).await?;
    }
    if lacks_token {
        // Peers that have missed the old one do not look for it again.
        let new = rand::random();
        store.leave_token(&own.name, new).await?;
        token.send_replace(Some(new));
    }
    Ok(())
}

/// It does not count while a lane has resumed without this node, as an operator may have given it up.
async fn lacks_deposition(witnesses: &Witnesses) -> Result<bool> {
    let Setup { identity, own, checkpoint_store, .. } = &*witnesses.setup;
    let deposed = witnesses.deposed.lock().await.clone();
    let accepted = witnesses.accepted_losses.load(Relaxed);
    let (stored, _) = checkpoint_store.deposition(&own.name, accepted).await?;
    // One that names fewer timelines, as a damaged one does, would have lanes wait for this node.
    if matches!(stored, Deposition::Reading(it) if deposed.values().all(|own| it.contains(own))) {
        return Ok(false);
    }
    let is_current = |lane: LaneId| {
        let named = deposed.get(&lane).copied();
        async move { named == Some(witnesses.client.history(lane.0).await.timeline()) }
    };
    Ok(join_all(identity.layout.all_lanes().map(is_current)).await.into_iter().all(|it| it))
}
