//! A *handover* is a checkpoint after which the ledger may run other logic than before it: another build
//! has started from it, or an operator has accepted changed results.
//!
//! No build may be able to replay across it. So a backup needs that very checkpoint, and collectors keep
//! it, with all later ones, until it is released. Its mark lies among the pins, which they list anyway,
//! but it needs no renewal.

use bytes::Bytes;
use ledgerline_protocol::Epoch;

use super::layer::LayerName;
use super::objects::Listed;
use super::{CheckpointStore, DATA, PINS, Result};

fn mark_path(epoch: Epoch) -> String {
    format!("{PINS}/{:020}.handover", epoch.0)
}

/// `None` for an object that marks no handover.
pub(super) fn epoch_of(mark: &Listed) -> Option<Epoch> {
    let epoch = Epoch(mark.path.strip_suffix(".handover")?.rsplit('/').next()?.parse().ok()?);
    (mark_path(epoch) == mark.path).then_some(epoch)
}

impl CheckpointStore {
    /// Keeps this checkpoint for the ledger's backups, as the logic may change after it.
    pub async fn keep_handover(&self, epoch: Epoch) -> Result<()> {
        self.objects.put(&mark_path(epoch), Bytes::new()).await
    }

    /// The checkpoints that are kept so, oldest first.
    pub async fn handovers(&self) -> Result<Vec<Epoch>> {
        Ok(self.objects.list(PINS).await?.iter().filter_map(epoch_of).collect())
    }

    /// Lets collectors have one of them.
    pub async fn release_handover(&self, epoch: Epoch) -> Result<()> {
        self.objects.delete(vec![mark_path(epoch)]).await
    }

    /// By how much the files of rows and results have grown since a checkpoint that is kept.
    pub async fn bytes_since(&self, epoch: Epoch) -> Result<u64> {
        let is_later =
            |file: &&Listed| LayerName::parse(file.stem()).is_some_and(|name| name.to > epoch);
        Ok(self
            .objects
            .once()
            .list(DATA)
            .await?
            .iter()
            .filter(is_later)
            .map(|file| file.bytes)
            .sum())
    }
}
