//! A *handover* is a checkpoint from which another build has started than the one that made it.
//!
//! After a hotfix, neither build can replay across it. So a backup needs that very checkpoint, and
//! collectors keep it, with all later ones, until it is released. Its mark lies among the pins, which
//! they list anyway, but it needs no renewal.
//!
//! The mark is empty at first. Once the handover is old, a collector writes an inventory into it. From
//! then on collectors spare only the files that the inventory names.

use std::collections::HashSet;

use bytes::Bytes;
use ledgerline_protocol::Epoch;
use serde::{Deserialize, Serialize};

use super::layer::LayerName;
use super::objects::Listed;
use super::{CheckpointStore, Contents, DATA, Documents, PINS, Result, document};

/// Each kept checkpoint lengthens the nodes' listings, so after this many only a handover's files stay.
pub(super) const MOST_CHECKPOINTS_AFTER: usize = 720;

#[derive(Serialize, Deserialize)]
struct Inventory {
    contents: Contents,
    indexes: Documents,
}

fn mark_path(epoch: Epoch) -> String {
    format!("{PINS}/{:020}.handover", epoch.0)
}

/// `None` for an object that marks no handover.
pub(super) fn epoch_of(mark: &Listed) -> Option<Epoch> {
    let epoch = Epoch(mark.path.strip_suffix(".handover")?.rsplit('/').next()?.parse().ok()?);
    (mark_path(epoch) == mark.path).then_some(epoch)
}

impl CheckpointStore {
    /// Keeps this checkpoint for the ledger's backups, as another build starts from it.
    pub async fn keep_handover(&self, epoch: Epoch) -> Result<()> {
        self.objects.put(&mark_path(epoch), Bytes::new()).await
    }

    /// The checkpoints that are kept so, oldest first.
    pub async fn handovers(&self) -> Result<Vec<Epoch>> {
        Ok(self.objects.list(PINS).await?.iter().filter_map(epoch_of).collect())
    }

    /// What is left of an old handover, whose manifest and indexes have been collected.
    pub async fn remains_of_handover(&self, epoch: Epoch) -> Result<Contents> {
        let Inventory { mut contents, mut indexes } = self.objects.read(&mark_path(epoch)).await?;
        for index in &mut contents.indexes {
            index.bytes = indexes.remove(&index.path).unwrap_or_default().into();
        }
        Ok(contents)
    }

    /// The paths of the files of the handovers among these `pins` that are not `recent`. A collector
    /// calls this before it deletes their manifests.
    pub(super) async fn files_of_old_handovers(
        &self,
        pins: &[Listed],
        recent: &[Epoch],
    ) -> Result<HashSet<String>> {
        let mut paths = HashSet::new();
        for mark in pins {
            let Some(epoch) = epoch_of(mark).filter(|epoch| Some(epoch) < recent.first()) else {
                continue;
            };
            if mark.bytes == 0 {
                match self.take_inventory(epoch).await {
                    // Another collector has got there first.
                    Err(error) if error.is_damage() => {}
                    taken => taken?,
                }
            }
            match async { self.remains_of_handover(epoch).await?.files(&self.files()) }.await {
                Err(error) if error.is_damage() => tracing::debug!(%error, "a handover is gone"),
                files => paths.extend(files?.into_iter().map(|file| file.path)),
            }
        }
        Ok(paths)
    }

    async fn take_inventory(&self, epoch: Epoch) -> Result<()> {
        let manifest = self.manifest(epoch).await?;
        let publishes = self.identity_in(0).await?.kafka.is_some();
        let (contents, _hold) = self.contents(manifest, publishes, &mut Default::default()).await?;
        let inventory = Inventory { indexes: contents.documents().collect(), contents };
        self.objects.put(&mark_path(epoch), document::encode(&inventory)).await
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
