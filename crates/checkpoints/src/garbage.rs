//! Deleting what no kept checkpoint needs, with any number of collectors and no lock.
//!
//! Safety rests on names and conditional writes, never on time:
//! - A layer goes only when a better one stands in for it, which stays true for ever.
//! - An index goes before its files, so a listed layer is whole. But a part that stays only for its
//!   results loses its rows, which no plan will choose again.
//! - Files with no index go only once their writer cannot make them count: a better layer exists,
//!   or the collector has itself created their index, empty. And as a lost or emptied index looks
//!   just like that, they go only if their table can be restored without them.
//!
//! Time decides only when to stop waiting for a reader or a writer. It is the checkpoint store's
//! own, as of the newest manifest.

use std::collections::HashMap;
use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use ledgerline_api::erased::TableId;
use ledgerline_protocol::{Epoch, ShardId};

use super::copies::copy_of;
use super::handovers;
use super::layer::{Catalog, LayerName, ROWS, parse_slots};
use super::manifest::manifest_path;
use super::objects::Listed;
use super::pin::Pin;
use super::samples::SAMPLES;
use super::{
    CheckpointStore, DATA, LAYERS, MANIFESTS, MARKS, Manifest, PARTS, PINS, RELEASED, Result,
    TAILS, folder,
};

/// How much the checkpoint store keeps.
#[derive(Clone, Copy, Debug)]
pub struct Retention {
    /// How many of the newest checkpoints can be restored; at least one is.
    pub checkpoints: usize,
    /// How long a pin lasts without being renewed, and how long files without an index are left for
    /// their writer to finish.
    pub grace: Duration,
}

impl Default for Retention {
    fn default() -> Self {
        Self { checkpoints: 3, grace: Duration::from_secs(60) }
    }
}

/// What a call to [`CheckpointStore::collect_garbage`] did.
#[derive(Clone, Debug)]
pub struct Collected {
    /// The oldest checkpoint that is kept.
    pub oldest: Manifest,
    /// How many row and results files were deleted.
    pub files: usize,
    /// Their size.
    pub bytes: u64,
}

/// One collection's view of the checkpoint store.
struct Survey {
    oldest: Manifest,
    /// No checkpoint before this one is needed.
    horizon: Epoch,
    /// Whatever was last written before this has been given up.
    stale_before: SystemTime,
}

impl CheckpointStore {
    /// Collects a shard's share of the garbage. Any replica may call it at any time.
    pub async fn collect_garbage(&self, shard: ShardId, retention: Retention) -> Result<Collected> {
        let survey = self.retire_checkpoints(retention).await?;
        // Just after a reconfiguration, the oldest kept checkpoint still has the previous layout,
        // so its slots decide which shard collects what.
        let layout = &survey.oldest.layout;
        let slots = if shard.0 < layout.shards { layout.slots_of(shard) } else { 0..0 };
        let folders = self.data_folders(&slots).await?;
        // Files are listed before indexes, so that no finished layer is seen without its index.
        let mut files: HashMap<LayerName, Vec<Listed>> = HashMap::new();
        for folder in &folders {
            for file in self.objects.once().list(folder).await? {
                if let Some(name) = LayerName::parse(file.stem()) {
                    files.entry(name).or_default().push(file);
                }
            }
        }
        let mut catalog = self.objects.catalog(&(slots.start..u16::MAX)).await?;
        if survey.oldest.configuration > 0 {
            let mut parts = catalog.layers.iter().filter(|name| name.table.is_none());
            let has_inherited =
                parts.any(|it| slots.contains(&it.slots.start) && it.slots != slots);
            self.share_released(shard, has_inherited).await?;
        }
        self.delete_indexes(&mut catalog, &slots, &survey).await?;
        let mut garbage = Vec::new();
        for (name, files) in files {
            if self.are_garbage(&name, &files, &catalog, &survey).await? {
                garbage.extend(files);
            } else if name.table.is_none() && survey.is_superseded(&name, &catalog) {
                garbage.extend(files.into_iter().filter(|file| file.path.ends_with(ROWS)));
            }
        }
        let (files, bytes) = (garbage.len(), garbage.iter().map(|file| file.bytes).sum());
        self.objects.once().delete(garbage.into_iter().map(|file| file.path).collect()).await?;
        for folder in
            folders.iter().map(String::as_str).chain([MANIFESTS, PARTS, LAYERS, PINS, TAILS])
        {
            self.objects.sweep(folder, survey.stale_before).await?;
        }
        if shard.0 == 0 {
            self.sweep_small_files(&survey).await?;
        }
        Ok(Collected { oldest: survey.oldest, files, bytes })
    }

    async fn sweep_small_files(&self, survey: &Survey) -> Result<()> {
        let before = survey.stale_before;
        for name in [SAMPLES, MARKS, RELEASED] {
            let sweep = move |path: PathBuf| folder::sweep_documents(&path, before);
            self.objects.in_folder("clean", name, sweep).await?;
            self.objects.in_folder("clean", &copy_of(name), sweep).await?;
        }
        self.delete_old_marks(&survey.oldest.checkpoint).await
    }

    /// The checkpoint before which nothing needs the order log, unless that is `known` or older.
    ///
    /// Pins do not count. A reader of an old checkpoint needs only its files, and a node that has
    /// restored one goes on from the newest.
    pub async fn start_of_order_log(
        &self,
        retention: Retention,
        known: Option<Epoch>,
    ) -> Result<Option<Manifest>> {
        let epochs = self.checkpoints().await?;
        match epochs.get(epochs.len().saturating_sub(retention.checkpoints.max(1))) {
            Some(&epoch) if known < Some(epoch) => self.manifest(epoch).await.map(Some),
            _ => Ok(None),
        }
    }

    /// The folders of files whose slots start within `slots`: each is one shard's to look after.
    pub(super) async fn data_folders(&self, slots: &Range<u16>) -> Result<Vec<String>> {
        let mut folders = self.objects.list_folders(DATA).await?;
        folders.retain(|folder| {
            let own = folder.rsplit('/').next().and_then(parse_slots);
            own.is_some_and(|own| slots.contains(&own.start))
        });
        Ok(folders)
    }

    /// Deletes the manifests that are neither among the newest nor pinned, and lapsed pins.
    async fn retire_checkpoints(&self, retention: Retention) -> Result<Survey> {
        let listed = self.objects.once().list(MANIFESTS).await?;
        let now = listed.iter().map(|it| it.written).max().unwrap_or(SystemTime::UNIX_EPOCH);
        let stale_before = now.checked_sub(retention.grace).unwrap_or(SystemTime::UNIX_EPOCH);
        let epochs: Vec<_> =
            listed.iter().filter_map(|it| it.stem().parse().ok()).map(Epoch).collect();
        let pins = self.objects.list(PINS).await?;
        let handover = pins.iter().filter_map(handovers::epoch_of).find(|at| epochs.contains(at));
        let pins = pins.into_iter().filter(|pin| Pin::epoch_of(pin).is_some());
        let (lapsed, pins): (Vec<_>, Vec<_>) = pins.partition(|pin| pin.written < stale_before);
        let by_count = epochs.get(epochs.len().saturating_sub(retention.checkpoints.max(1)));
        let by_count = *by_count.ok_or_else(|| self.objects.missing("manifests/*.json"))?;
        let horizon =
            pins.iter().filter_map(Pin::epoch_of).chain(handover).fold(by_count, Epoch::min);
        let (retired, kept) = epochs.split_at(epochs.partition_point(|&epoch| epoch < horizon));
        let oldest = self.manifest(kept[0]).await?;
        let retired = retired.iter().map(|&epoch| manifest_path(epoch));
        self.objects
            .once()
            .delete(retired.chain(lapsed.into_iter().map(|pin| pin.path)).collect())
            .await?;
        self.objects.settle(MANIFESTS).await?;
        Ok(Survey { oldest, horizon, stale_before })
    }

    /// Deletes the superseded indexes that start within `slots`, also from `catalog`.
    async fn delete_indexes(
        &self,
        catalog: &mut Catalog,
        slots: &Range<u16>,
        survey: &Survey,
    ) -> Result<()> {
        let (mut deleted, mut moved) = (Vec::new(), Vec::new());
        for name in catalog.layers.iter().chain(&catalog.abandoned) {
            if !slots.contains(&name.slots.start) || !survey.is_superseded(name, catalog) {
                continue;
            }
            if name.table.is_some() {
                deleted.push(name.clone());
            } else if !survey.remembers_keys_of(name)
                && let Some(segments) = self.results_to_move(name).await?
            {
                moved.extend(segments);
                deleted.push(name.clone());
            }
        }
        self.move_to_tails(moved).await?;
        self.objects.delete(deleted.iter().map(LayerName::index_path).collect()).await?;
        catalog.layers.retain(|name| !deleted.contains(name));
        self.awaited.lock().retain(|part, _| catalog.layers.contains(part));
        Ok(())
    }

    async fn are_garbage(
        &self,
        name: &LayerName,
        files: &[Listed],
        catalog: &Catalog,
        survey: &Survey,
    ) -> Result<bool> {
        if catalog.layers.contains(name) {
            return Ok(false);
        }
        if survey.is_superseded(name, catalog) {
            return Ok(true);
        }
        // A part's files are never abandoned, because its checkpoint must still complete and every
        // replica writes these same files.
        let Some(table) = name.table.map(TableId) else { return Ok(false) };
        let is_abandoned = catalog.abandoned.contains(name);
        if !is_abandoned && files.iter().any(|file| file.written >= survey.stale_before) {
            return Ok(false);
        }
        self.check_table(table, &name.slots, &self.newest_manifest().await?, "").await?;
        Ok(self.objects.create(&name.index_path(), Bytes::new()).await?.is_empty())
    }
}

impl Survey {
    /// Whether a kept checkpoint may remember keys of this part, and so need their results too.
    fn remembers_keys_of(&self, part: &LayerName) -> bool {
        let mut lanes = self.oldest.checkpoint.lanes.iter();
        let reaches = |oldest| (oldest <= part.to) != planted!("remembered-keys-are-collected");
        lanes.any(|lane| lane.keys.oldest_epoch().is_some_and(reaches))
    }

    fn is_superseded(&self, name: &LayerName, catalog: &Catalog) -> bool {
        let tables = (0..=u8::MAX).take(self.oldest.tables.len()).map(TableId);
        let mut held = tables.filter(|&table| name.holds(table)).peekable();
        // The part at the horizon itself is kept, so that slower replicas can compare theirs with
        // it.
        (name.table.is_some() || name.to < self.horizon)
            && held.peek().is_some()
            && held.all(|table| name.is_superseded(table, &catalog.layers, self.horizon))
    }
}
