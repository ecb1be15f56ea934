//! Keeping the order log whole while a node uses a copy of the checkpoint store that others have left.
//!
//! Such a node may never meet a peer, but it shares the order log with them. So each lane's label
//! holds the address at which the store was last used, and a random *mark*. A node that finds the
//! store at another address leaves a new mark in it, and then in the label. The copy that was left
//! behind lacks that mark, so its nodes neither trim the lane nor change the label.

use anyhow::Result;
use ledgerline_checkpoints::{CheckpointStore, CheckpointStoreError, patiently};
use ledgerline_order_log::{Client, Label};
use ledgerline_protocol::LaneId;
use ledgerline_support::Alert;

/// The mark before the first move, which every copy counts as having.
const UNMOVED: u64 = 0;

pub(super) fn mark_and_address(label: Label) -> (u64, u64) {
    ((label >> 64) as u64, label as u64)
}

/// Makes this node's store the lane's, unless it has been left behind. One `new_mark` may serve many lanes.
pub(super) async fn claim(
    client: &Client,
    lane: LaneId,
    store: &CheckpointStore,
    mut new_mark: u64,
) -> Result<()> {
    let (address, mut label) = (store.address(), client.label(lane.0).await);
    while mark_and_address(label).1 != address
        && patiently(|| missing_marks(label, store)).await?.is_empty()
    {
        let mark = if label == 0 { UNMOVED } else { new_mark };
        if mark != UNMOVED {
            patiently(|| store.mark_move(mark)).await?;
        }
        let (left, own) = (label, Label::from(mark) << 64 | Label::from(address));
        label = client.relabel(lane.0, left, own).await;
        if left != 0 && label != left {
            patiently(|| store.retire_label(lane.0, left)).await?;
        }
        // A rival may have replaced this very label already, and a retired one must never return.
        if label != own {
            new_mark = rand::random();
        }
    }
    Ok(())
}

/// The objects whose lack shows that this store has been left behind, if any of the lanes says so.
pub(super) async fn signs_of_a_move(
    client: &Client,
    lanes: impl Iterator<Item = LaneId>,
    store: &CheckpointStore,
) -> Result<Vec<String>> {
    let mut missing = Vec::new();
    for lane in lanes {
        let label = client.label(lane.0).await;
        missing.extend(patiently(|| missing_marks(label, store)).await?);
    }
    missing.sort();
    missing.dedup();
    Ok(missing)
}

pub(super) async fn missing_marks(
    label: Label,
    store: &CheckpointStore,
) -> Result<Vec<String>, CheckpointStoreError> {
    match mark_and_address(label).0 {
        UNMOVED => Ok(Vec::new()),
        mark => store.missing_marks_of_move(mark).await,
    }
}

pub(super) fn alert(url: &str, missing: &[String]) -> Option<Alert> {
    let message = format!(
        "the checkpoint store has moved, and {url} is a copy that was left behind, so the order log \
         is not trimmed. Give this node the new [checkpoints], and restart it. If this copy is meant \
         to stay after all, create the empty object {}",
        missing.join(" and ")
    );
    let subject = "checkpoint store".into();
    (!missing.is_empty()).then(|| Alert { kind: "split_store".into(), subject, message })
}
