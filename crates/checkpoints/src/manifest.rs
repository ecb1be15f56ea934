//! A checkpoint is complete when its manifest exists.

use std::collections::BTreeMap;

use ledgerline_api::erased::TableId;
use ledgerline_protocol::{Checkpoint, Epoch, LaneState, Layout, ShardId};
use serde::{Deserialize, Serialize};

use super::layer::LayerName;
use super::part::part_name;
use super::topics::TopicsFile;
use super::{CheckpointStore, CheckpointStoreError, Lineage, MANIFESTS, PARTS, Result};

/// A complete checkpoint: all that is needed to resume from it, or to find its rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The epoch, and where every lane stood.
    pub checkpoint: Checkpoint,
    /// The number of the configuration that the epochs after it belong to.
    pub configuration: u32,
    /// The ledger's shape from this checkpoint on.
    pub layout: Layout,
    /// The tables' names, by id.
    pub tables: Vec<String>,
    /// The tables whose rows end in a deadline.
    pub expiring: Vec<TableId>,
    /// Which history it belongs to.
    pub lineage: Lineage,
    /// Where the catalogs and the producers of its native topics are.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub topics: Vec<TopicsFile>,
    /// Each index that was added to a table with rows, and the checkpoint of its first base. No delta
    /// leads there.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub indexed: Vec<(TableId, Epoch)>,
}

impl Manifest {
    /// The last epoch that the checkpoint includes.
    pub fn epoch(&self) -> Epoch {
        self.checkpoint.epoch
    }

    /// What a shard's parts up to this checkpoint are called, newest first, if it has always had
    /// its present slots. That spares a reader the listing of every shard's parts.
    pub(super) fn expected_parts(&self, shard: ShardId) -> impl Iterator<Item = LayerName> + '_ {
        self.lineage.steps().map(move |(from, to)| part_name(self, shard, from, to))
    }

    /// Retries may need the keys, results and producers of the parts from this epoch on.
    pub(super) fn oldest_epoch_with_keys(&self) -> Epoch {
        let oldest = self.checkpoint.lanes.iter().filter_map(|lane| lane.keys.oldest_epoch());
        oldest.chain(self.topics.first().map(|_| self.epoch())).min().unwrap_or(self.epoch().next())
    }
}

pub(super) fn manifest_path(epoch: Epoch) -> String {
    format!("{MANIFESTS}/{:020}.json", epoch.0)
}

impl CheckpointStore {
    /// The complete checkpoints that are kept, oldest first. It takes one request.
    pub async fn checkpoints(&self) -> Result<Vec<Epoch>> {
        let manifests = self.objects.once().list(MANIFESTS).await?;
        Ok(manifests.iter().filter_map(|object| object.stem().parse().ok()).map(Epoch).collect())
    }

    /// The newest complete checkpoint. A ledger always has one.
    pub async fn newest_manifest(&self) -> Result<Manifest> {
        let mut collected = None;
        loop {
            let mut kept = self.checkpoints().await?;
            let Some(newest) = kept.pop() else { return self.finish_creating().await };
            match self.manifest(newest).await {
                Err(CheckpointStoreError::Missing { .. }) if collected < Some(newest) => {
                    collected = Some(newest);
                }
                Err(error @ CheckpointStoreError::Corrupt { .. }) => {
                    return match self.make_manifest_again(newest, kept.pop()).await {
                        Ok(Some(manifest)) => {
                            tracing::warn!("a manifest was made again from its parts: {error}");
                            Ok(manifest)
                        }
                        Err(outage) if outage.is_retryable() => Err(outage),
                        // The whole store may be in another format, which the identity tells.
                        Ok(None) | Err(_) => self.identity().await.and(Err(error)),
                    };
                }
                found => return found,
            }
        }
    }

    /// As [`Self::newest_manifest`], but it first completes every later checkpoint that has all its
    /// parts. The store may have lost that manifest, and the ledger cannot always compute it again.
    pub async fn mend_manifests(&self) -> Result<Manifest> {
        loop {
            let newest = self.newest_manifest().await?;
            if !self.join_successor(&newest).await? {
                return Ok(newest);
            }
        }
    }

    /// The newest checkpoint, for a caller that knows that the one at `epoch` was complete.
    pub async fn newest_manifest_since(&self, epoch: Epoch) -> Result<Manifest> {
        let mut newest = self.newest_manifest().await?;
        if newest.epoch() < epoch {
            let path = manifest_path(epoch);
            newest = self.mend_manifests().await?;
            if newest.epoch() < epoch {
                return Err(self.objects.missing(&path));
            }
            let object = self.objects.locate(&path);
            tracing::warn!("a manifest was made again from its parts: {object} was lost");
        }
        Ok(newest)
    }

    /// Writes the manifest after `previous` if all its parts are there, and says whether it did.
    async fn join_successor(&self, previous: &Manifest) -> Result<bool> {
        let edge = |epoch: u64| format!("{PARTS}/{epoch:020}");
        let later = edge(previous.epoch().0.saturating_add(1))..edge(u64::MAX);
        let mut counts = BTreeMap::<Epoch, usize>::new();
        for part in self.objects.list_between(PARTS, later).await? {
            let name = LayerName::parse(part.stem());
            if let Some(name) = name.filter(|name| name.from == Some(previous.epoch())) {
                *counts.entry(name.to).or_default() += 1;
            }
        }
        counts.retain(|_, count| *count >= usize::from(previous.layout.shards));
        for epoch in counts.into_keys() {
            // After a halt, manifests are deleted on purpose, and their parts only afterwards.
            match self.check_not_halted().await {
                Err(CheckpointStoreError::Refused(_)) => break,
                checked => checked?,
            }
            // An index that has yet to be built shows that no manifest was lost.
            let joiner = Self { indexer: None, ..self.clone() };
            match joiner.join_parts(previous.clone(), epoch, None).await {
                Ok(Some(manifest)) => {
                    self.objects
                        .once()
                        .create(&manifest_path(epoch), self.objects.encode(&manifest))
                        .await?;
                    tracing::info!(%epoch, "completed a checkpoint that lacked only its manifest");
                    return Ok(true);
                }
                Ok(None) | Err(CheckpointStoreError::IndexAwaited) => {}
                Err(error) if error.is_damage() => {}
                Err(error) => return Err(error),
            }
        }
        Ok(false)
    }

    /// No checkpoint can follow one whose manifest is unreadable, and no backup is that recent.
    async fn make_manifest_again(
        &self,
        epoch: Epoch,
        previous: Option<Epoch>,
    ) -> Result<Option<Manifest>> {
        let manifest = match previous {
            Some(previous) => self.join_parts(self.manifest(previous).await?, epoch, None).await?,
            None => Some(self.first_manifest().await?),
        };
        let Some(manifest) = manifest.filter(|it| it.epoch() == epoch) else { return Ok(None) };
        self.objects.once().put(&manifest_path(epoch), self.objects.encode(&manifest)).await?;
        Ok(Some(manifest))
    }

    /// One checkpoint. It is [`CheckpointStoreError::Missing`] if it is incomplete or collected.
    pub async fn manifest(&self, epoch: Epoch) -> Result<Manifest> {
        let path = manifest_path(epoch);
        let manifest: Manifest = self.objects.once().read(&path).await?;
        if manifest.epoch() != epoch {
            return Err(self.objects.corrupt(&path, "it describes another epoch"));
        }
        let Manifest { checkpoint, layout, .. } = &manifest;
        let is_known = |lane: &LaneState| lane.result_counts().all(|(it, _)| layout.knows(it));
        if !layout.is_sound() || !checkpoint.lanes.iter().all(is_known) {
            return Err(self.objects.corrupt(&path, "its layout is impossible"));
        }
        self.objects.settle(MANIFESTS).await?;
        Ok(manifest)
    }
}
