//! Going back to the last checkpoint that no replica has contradicted.
//!
//! The first replica to upload makes a checkpoint complete, and it may be the faulty one. So each
//! node that halts over a disagreement names the newest checkpoint that it can vouch for. Once
//! `HALTED` is deleted, one node discards all that is newer than the oldest of those, and the
//! replicas compute and compare it again.
//!
//! ```text
//! disputed/EPOCH   some node vouches for no checkpoint after this one
//! disputed/claim   the name of the node that discards them, which no other may do meanwhile
//! ```

use bytes::Bytes;
use ledgerline_protocol::Epoch;

use super::layer::LayerName;
use super::manifest::manifest_path;
use super::{CheckpointStore, CheckpointStoreError, LAYERS, MANIFESTS, PARTS, Result, Retention};

const DISPUTED: &str = "disputed";
const CLAIM: &str = "disputed/claim";

fn dispute_path(trusted: Epoch) -> String {
    format!("{DISPUTED}/{:020}", trusted.0)
}

impl CheckpointStore {
    /// Halts the ledger, and puts every checkpoint after `trusted` in doubt.
    pub async fn halt_and_dispute(&self, reason: &str, trusted: Epoch) -> Result<()> {
        // A node that finds a dispute and no halt takes it that an operator has looked.
        self.halt(reason).await?;
        self.objects.once().put(&dispute_path(trusted), format!("{reason}\n").into()).await
    }

    /// Whether [settling the disputes](Self::settle_disputes) now would discard a checkpoint.
    pub async fn will_discard(&self) -> Result<bool> {
        let Some(trusted) = self.disputes().await?.into_iter().next() else { return Ok(false) };
        let newest = self.checkpoints().await?.pop();
        Ok(newest > Some(trusted) && self.halt_reason().await?.is_none())
    }

    /// Discards the checkpoints that are in doubt, unless the ledger is still halted. `node` is this
    /// process's name. If another node is at it, the error is one to try again after.
    pub async fn settle_disputes(&self, node: &str) -> Result<()> {
        if self.disputes().await?.is_empty() || self.halt_reason().await?.is_some() {
            return Ok(());
        }
        let owner = self.objects.once().create(CLAIM, Bytes::from(node.to_owned())).await?;
        if owner != node {
            return Err(CheckpointStoreError::Unavailable {
                action: "take",
                object: self.objects.locate(CLAIM),
                reason: format!(
                    "node {} is discarding the checkpoints that replicas disagreed on. If it is \
                     down, start it, or delete that object",
                    String::from_utf8_lossy(&owner)
                ),
            });
        }
        // Another node may have settled them since they were listed.
        let disputes = self.disputes().await?;
        if let Some(&trusted) = disputes.first() {
            self.discard_after(trusted).await?;
        }
        // The oldest goes last, so that a repeat never stops short of it.
        for &trusted in disputes.iter().rev() {
            self.objects.once().delete(vec![dispute_path(trusted)]).await?;
            self.objects.settle(DISPUTED).await?;
        }
        self.objects.once().delete(vec![CLAIM.into()]).await
    }

    /// Fails while some checkpoints are in doubt.
    pub(super) async fn check_not_disputed(&self) -> Result<()> {
        let Some(trusted) = self.disputes().await?.into_iter().next() else { return Ok(()) };
        Err(CheckpointStoreError::Refused(format!(
            "the ledger was halted, and its checkpoints after epoch {trusted} are in doubt. Stop \
             every node and start them again, which computes those checkpoints anew"
        )))
    }

    /// Oldest first.
    pub(super) async fn disputes(&self) -> Result<Vec<Epoch>> {
        let listed = self.objects.once().list(DISPUTED).await?;
        let epochs = listed.iter().filter_map(|object| {
            object.stem().parse().ok().map(Epoch).filter(|&it| object.path == dispute_path(it))
        });
        Ok(epochs.collect())
    }

    async fn discard_after(&self, trusted: Epoch) -> Result<()> {
        let (kept, newest) = (self.checkpoints().await?, self.newest_manifest().await?);
        // A reader's pin keeps an older checkpoint, but perhaps not the order log after it.
        let mut replayable = kept.iter().rev().take(Retention::default().checkpoints);
        if !replayable.any(|&epoch| epoch == trusted)
            || self.manifest(trusted).await?.configuration != newest.configuration
        {
            self.objects.once().delete(vec![CLAIM.into()]).await?;
            return Err(CheckpointStoreError::Refused(format!(
                "when the ledger was halted, a node could vouch for no checkpoint after epoch \
                 {trusted}. The ledger cannot go back to that one, as it is too old or is of \
                 an earlier configuration. The newer ones may hold a faulty replica's rows. Restore \
                 the checkpoint store from a backup, or to go on from them anyway, delete {}",
                self.objects.locate(&dispute_path(trusted))
            )));
        }
        tracing::warn!("discarding the checkpoints after epoch {trusted}, which are in doubt");
        // Manifests go first, from the newest, so that those that are left can always be restored.
        for &epoch in kept.iter().rev().filter(|&&epoch| epoch > trusted) {
            self.objects.once().delete(vec![manifest_path(epoch)]).await?;
            self.objects.settle(MANIFESTS).await?;
        }
        self.discard_parts_after(trusted).await
    }

    /// Their files count no longer, and are collected in time.
    pub(super) async fn discard_parts_after(&self, trusted: Epoch) -> Result<()> {
        for folder in [LAYERS, PARTS] {
            let mut indexes = self.objects.list(folder).await?;
            indexes.retain(|it| LayerName::parse(it.stem()).is_some_and(|name| name.to > trusted));
            self.objects.delete(indexes.into_iter().map(|it| it.path).collect()).await?;
            self.objects.settle(folder).await?;
        }
        Ok(())
    }
}
