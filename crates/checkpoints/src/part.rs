//! Uploading a shard's part of a checkpoint, and completing the checkpoint.
//!
//! Files are named by their content, so replicas can write them at once. The first replica to
//! create the part's document wins, and the others compare theirs with it. Every uploader then
//! looks for all the parts, so the last of them is sure to see them all and write the manifest.

use std::iter;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use futures::future::{OptionFuture, try_join};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use ledgerline_engine::{KeyRecords, Part, TopicsPart};
use ledgerline_protocol::topics::PartitionId;
use ledgerline_protocol::{Build, Checkpoint, Epoch, LaneId, LaneState, Results, ShardId};
use ledgerline_support::background;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::joining::MOST_SHARDS_UNCLAIMED;
use super::keys::{KeysFile, digest_keys, write_keys};
use super::layer::{LayerName, LayerWriter};
use super::manifest::manifest_path;
use super::objects::{REQUESTS_AT_ONCE, spawn_blocking};
use super::outbox::Parcel;
use super::results::{ResultsSegment, digest_results, write_results};
use super::row_file::{RowFile, Summing};
use super::sorter::RangeSorter;
use super::topics::{Catalog, TopicsFile, digest_topics};
use super::{
    CheckpointStore, CheckpointStoreError, Delta, Manifest, PARTS, Result, TOPICS, document,
};

/// How many parts an uploader must find one by one before it lists them all.
const PARTS_TRIED: usize = 5;
/// Threads share a table's writes in runs of this size or more. Each run has files of its own.
const LEAST_RUN_BYTES: u64 = 32 << 20;

/// One shard's share of a checkpoint, ready for the checkpoint store. Cloning is cheap.
#[derive(Clone)]
pub struct SortedPart {
    /// The last epoch that it includes.
    pub epoch: Epoch,
    /// The checkpoint before it.
    pub previous: Epoch,
    /// Whether it is the last of its configuration.
    pub ends_configuration: bool,
    /// The lanes that the shard is the sequencer of.
    pub lanes: Vec<LaneState>,
    /// Those lanes' results since `previous`, by epoch.
    pub results: Vec<Results>,
    /// The keys of the requests that those lanes have ordered since `previous`, by epoch.
    pub keys: Vec<KeyRecords>,
    /// As [`Part::topics`].
    pub topics: Option<Arc<TopicsPart>>,
    /// As [`Part::build`].
    pub build: Option<Build>,
    /// The rows changed since `previous`.
    pub delta: Arc<Delta>,
    /// If it has been [set aside](CheckpointStore::set_aside), this stands for its rows, results, keys and records.
    pub on_disk: Option<Arc<OnDisk>>,
}

/// A part's finished files, and the document that lists them.
pub struct OnDisk {
    summary: Summary,
    document: Bytes,
    files: Arc<Parcel>,
    /// Those of its shard's topics, which may link to this node's own segments of earlier parts.
    pub catalogs: Vec<Catalog>,
}

impl SortedPart {
    /// Takes a replica's part. This blocks, above all if its rows are too large for memory.
    pub fn new(part: &Part) -> Self {
        Self {
            epoch: part.epoch,
            previous: part.previous,
            ends_configuration: part.ends_configuration,
            lanes: part.lanes.clone(),
            results: part.results.clone(),
            keys: part.keys.clone(),
            topics: part.topics.clone(),
            build: part.build,
            delta: Arc::new(Delta::of(&part.rows)),
            on_disk: None,
        }
    }

    /// Unless it is set aside, that has no sum of its rows yet. This blocks.
    fn summary(&self) -> Summary {
        let summarize = || Summary {
            previous: self.previous,
            lanes: self.lanes.clone(),
            rows_digest: None,
            row_sum: None,
            results_digest: digest_results(&self.results),
            keys_digest: digest_keys(&self.keys),
            topics_digest: self.topics.as_deref().map(digest_topics),
        };
        self.on_disk.as_ref().map_or_else(summarize, |it| it.summary.clone())
    }
}

/// The document that makes a part count.
#[derive(Serialize, Deserialize)]
pub(super) struct PartRecord {
    summary: Summary,
    /// A part in the older format does not say.
    #[serde(default)]
    ends_configuration: Option<bool>,
    /// The build that computed it, if that is known.
    #[serde(default)]
    build: Option<Build>,
    /// The delta, each file with its table.
    pub files: Vec<(u8, RowFile)>,
    pub results: Vec<ResultsSegment>,
    pub keys: Vec<KeysFile>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    topics: Option<TopicsFile>,
}

impl PartRecord {
    /// Whether its shard was that lane's sequencer.
    pub fn has_lane(&self, lane: LaneId) -> bool {
        self.summary.lanes.iter().any(|state| state.lane == lane)
    }
}

/// What all replicas must agree on.
#[derive(Clone, Serialize, Deserialize)]
struct Summary {
    previous: Epoch,
    lanes: Vec<LaneState>,
    /// Parts of earlier releases have this [hash](Delta::hash_of_rows), and no [sum](super::row_sum).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    rows_digest: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    row_sum: Option<u64>,
    results_digest: u64,
    keys_digest: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    topics_digest: Option<u64>,
}

impl Summary {
    fn difference(&self, other: &Summary) -> Option<&'static str> {
        let rows = |summary: &Summary| (summary.rows_digest, summary.row_sum);
        let checks = [
            (self.lanes != other.lanes, "where their lanes stand"),
            (rows(self) != rows(other), "the changed rows"),
            (self.results_digest != other.results_digest, "the results"),
            (self.keys_digest != other.keys_digest, "the keys of posted requests"),
            (self.topics_digest != other.topics_digest, "the producers of topics"),
        ];
        checks.into_iter().find_map(|(differs, what)| differs.then_some(what))
    }
}

impl CheckpointStore {
    /// Uploads a part, unless another replica has, and completes the checkpoint if all its parts
    /// are there. Returns whether the checkpoint is now known to be complete.
    ///
    /// Fails with [`CheckpointStoreError::Diverged`] if another replica's part differs, or with
    /// [`CheckpointStoreError::OfAnotherBuild`] if that replica's build does too.
    pub async fn upload_part(&self, shard: ShardId, part: &SortedPart) -> Result<bool> {
        let outcome = self.try_part(shard, part).await;
        *self.upload_failure.lock() = outcome.as_ref().err().map(ToString::to_string);
        outcome
    }

    /// Writes the files of a part with these slots into `dir`, without any request. What it returns
    /// takes next to no memory, and uploads as the part would. Until that is dropped, this process
    /// can read the part's results and records. `catalogs` are those of the checkpoint before.
    pub async fn set_aside(
        &self,
        part: &SortedPart,
        slots: Range<u16>,
        catalogs: Vec<Catalog>,
        dir: PathBuf,
    ) -> Result<SortedPart> {
        let (mut this, part, outbox) = (self.clone(), part.clone(), self.objects.outbox.clone());
        let files = spawn_blocking(move || outbox.new_parcel(&dir)).await?;
        this.objects.parcel = Some(files.clone());
        let (writer, whole) = (this.clone(), part.clone());
        let record = spawn_blocking(move || {
            let name = name_of(slots, whole.previous, whole.epoch);
            write(&writer, &name, &whole, whole.summary(), Summing::StoredBlocks)
        });
        let topics = part.topics.clone().unwrap_or_default();
        let (record, catalogs) =
            try_join(record, this.shelve(catalogs, part.epoch, topics)).await?;
        let document = document::encode(&record);
        let without_records =
            |it: Arc<TopicsPart>| Arc::new(TopicsPart { shown: Vec::new(), ..(*it).clone() });
        Ok(SortedPart {
            results: Vec::new(),
            keys: Vec::new(),
            topics: part.topics.map(without_records),
            delta: Arc::new(Delta::new([])),
            on_disk: Some(Arc::new(OnDisk { summary: record.summary, document, files, catalogs })),
            ..part
        })
    }

    /// Why this process's last [upload of a part](Self::upload_part) failed, if it did.
    pub fn upload_failure(&self) -> Option<String> {
        self.upload_failure.lock().clone()
    }

    /// Says that the failed upload will not be tried again, as its replica has ended.
    pub fn forget_upload_failure(&self) {
        *self.upload_failure.lock() = None;
    }

    async fn try_part(&self, shard: ShardId, part: &SortedPart) -> Result<bool> {
        let newest = self.newest_manifest_since(part.previous).await?;
        // Whichever replica's part wins, this node's later catalogs link to its own segments.
        if let Some(on_disk) = part.on_disk.clone() {
            let objects = self.objects.clone();
            spawn_blocking(move || on_disk.files.upload(&objects, TOPICS)).await?;
        }
        let is_complete = newest.epoch() >= part.epoch;
        if !is_complete && newest.epoch() != part.previous {
            return Err(self.objects.missing(&manifest_path(part.previous)));
        }
        // A late part may be of an earlier configuration, and is named by that configuration's
        // layout.
        let earlier = match is_complete && newest.configuration > 0 {
            true => match self.manifest(part.previous).await {
                Err(error) if error.is_damage() => return Ok(true),
                found => Some(found?),
            },
            false => None,
        };
        let name = part_name(earlier.as_ref().unwrap_or(&newest), shard, part.previous, part.epoch);
        let path = name.index_path();
        let summarized = part.clone();
        let mut summary = spawn_blocking(move || summarized.summary()).await;
        let first: PartRecord = match self.objects.find(&path).await {
            Ok(Some(first)) => first,
            Err(error) if !error.is_damage() => return Err(error),
            _ if is_complete => return Ok(true),
            found => {
                self.save_marks().await?;
                let ends_configuration = part.ends_configuration;
                let ahead = part.on_disk.as_ref().map(|it| &it.catalogs[..]);
                let topics = part
                    .topics
                    .clone()
                    .map(|it| self.save_topics((&newest, shard), &name, it, ahead));
                let topics = OptionFuture::from(topics).map(Option::transpose);
                let (this, part, name) = (self.clone(), part.clone(), name.clone());
                let summing = match newest.layout.replicas {
                    1 => Summing::GivenRows,
                    _ => Summing::StoredBlocks,
                };
                let record = spawn_blocking(move || write(&this, &name, &part, summary, summing));
                let (record, topics) = try_join(record, topics).await?;
                summary = record.summary.clone();
                let own = self.objects.encode(&PartRecord { topics, ..record });
                let stored = match found {
                    Err(error) => {
                        tracing::warn!("replacing a part of an unfinished checkpoint: {error}");
                        self.objects.put(&path, own.clone()).await?;
                        self.objects.create(&path, own).await?
                    }
                    Ok(_) if ends_configuration => self.objects.create_missing(&path, own).await?,
                    Ok(_) => self.objects.create(&path, own).await?,
                };
                self.objects.decode(&path, &stored)?
            }
        };
        if first.summary.row_sum.is_none() {
            // A part that is set aside has no rows at hand. Its receipts have vouched for them.
            let delta = part.on_disk.is_none().then(|| part.delta.clone());
            let hash = spawn_blocking(move || delta.map(|delta| delta.hash_of_rows())).await;
            (summary.rows_digest, summary.row_sum) = (hash.or(first.summary.rows_digest), None);
        } else if summary.row_sum.is_none() {
            let (delta, threads) = (part.delta.clone(), self.threads);
            summary.row_sum = Some(spawn_blocking(move || delta.row_sum(threads)).await);
        }
        if let Some(what) = first.summary.difference(&summary) {
            let SortedPart { epoch, previous, build, .. } = *part;
            if build.is_none() || build != first.build {
                return Err(CheckpointStoreError::OfAnotherBuild { shard, epoch, what });
            }
            return Err(CheckpointStoreError::Diverged { shard, epoch, previous, what });
        }
        if !part.keys.is_empty() {
            let (this, keys) = (self.clone(), part.keys.clone());
            spawn_blocking(move || this.keep_keys(&name, &keys, &document::encode(&first))).await;
        }
        Ok(is_complete || self.complete(newest, shard, part).await?)
    }

    async fn complete(&self, previous: Manifest, own: ShardId, part: &SortedPart) -> Result<bool> {
        // Events wait for a configuration's last checkpoint, so that waits for no listing, and for
        // no claim to lapse.
        let paths = part_paths(&previous, part.epoch);
        let may_have_all = match part.ends_configuration {
            true if previous.layout.shards <= MOST_SHARDS_UNCLAIMED => true,
            true => self.has_likely_late(&paths, own).await?,
            false => self.has_likely_late(&paths, own).await? && self.has_all(&paths).await?,
        };
        if !may_have_all {
            return Ok(false);
        }
        let claims = previous.layout.shards > MOST_SHARDS_UNCLAIMED && !part.ends_configuration;
        if claims && !self.claim_joining(part.epoch).await? {
            return Ok(false);
        }
        // Each builder of an index reads its whole table, so the other shards leave that to the first.
        let joiner = Self { indexer: self.indexer.clone().filter(|_| own.0 == 0), ..self.clone() };
        // Only the parts of a complete checkpoint are ever deleted.
        match joiner.join_parts(previous, part.epoch, Some(part.ends_configuration)).await {
            Ok(None) => Ok(!part.ends_configuration),
            Err(CheckpointStoreError::IndexAwaited) => Ok(false),
            Ok(Some(manifest)) => {
                if part.ends_configuration {
                    self.objects.settle(PARTS).await?;
                }
                let path = manifest_path(part.epoch);
                self.objects.once().create(&path, self.objects.encode(&manifest)).await?;
                if claims && let Err(error) = self.clear_claims(part.epoch).await {
                    tracing::debug!(%error, "the next checkpoint clears this one's claims");
                }
                Ok(true)
            }
            // That part's shard uploads it again.
            Err(error @ CheckpointStoreError::Corrupt { .. }) => {
                tracing::warn!("checkpoint {} cannot be completed yet: {error}", part.epoch);
                Ok(false)
            }
            Err(error) => Err(error),
        }
    }

    /// The manifest of `epoch`, which follows from the one before and the parts, unless one of
    /// those is gone. If the caller does not know whether it `ends_configuration`, a part must say.
    pub(super) async fn join_parts(
        &self,
        mut previous: Manifest,
        epoch: Epoch,
        ends_configuration: Option<bool>,
    ) -> Result<Option<Manifest>> {
        let paths = stream::iter(part_paths(&previous, epoch));
        let reads = paths.map(|path| async move { self.objects.find(&path).await });
        let records: Vec<Option<PartRecord>> =
            reads.buffered(REQUESTS_AT_ONCE).try_collect().await?;
        let Some(records) = records.into_iter().collect::<Option<Vec<_>>>() else {
            return Ok(None);
        };
        let Some(ends_configuration) =
            ends_configuration.or(records.iter().find_map(|part| part.ends_configuration))
        else {
            return Ok(None);
        };
        let summaries: Vec<_> = records.iter().map(|part| &part.summary).collect();
        previous.lineage.extend(epoch, &document::encode(&summaries));
        previous.topics = records.iter().filter_map(|part| part.topics.clone()).collect();
        let mut lanes: Vec<_> = records.into_iter().flat_map(|part| part.summary.lanes).collect();
        lanes.sort_by_key(|state| state.lane);
        if !lanes.iter().map(|state| state.lane).eq(previous.layout.all_lanes()) {
            let parts = format!("{PARTS}/{:020}_*", epoch.0);
            return Err(self.objects.corrupt(&parts, "the parts do not name each lane once"));
        }
        let manifest = Manifest { checkpoint: Checkpoint { epoch, lanes }, ..previous };
        match ends_configuration {
            true => self.open_next_configuration(manifest).await.map(Some),
            false => Ok(Some(manifest)),
        }
    }

    /// Whether a few parts are there that may well be missing. Every uploader asks, and asking for
    /// them all grows with the shards.
    async fn has_likely_late(&self, paths: &[String], own: ShardId) -> Result<bool> {
        let neighbours = (1..paths.len()).map(|step| usize::from(own.0) + step);
        for shard in iter::once(self.late_shard.load(Relaxed)).chain(neighbours).take(PARTS_TRIED) {
            if self.objects.once().get(&paths[shard % paths.len()]).await?.is_none() {
                self.late_shard.store(shard, Relaxed);
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether every shard's part is there, and durable.
    async fn has_all(&self, paths: &[String]) -> Result<bool> {
        let listed = self.objects.list(PARTS).await?;
        let is_missing = |path: &String| listed.binary_search_by(|it| it.path.cmp(path)).is_err();
        let late_shard = paths.iter().position(is_missing);
        late_shard.inspect(|&shard| self.late_shard.store(shard, Relaxed));
        Ok(late_shard.is_none())
    }
}

pub(super) fn part_name(manifest: &Manifest, shard: ShardId, from: Epoch, to: Epoch) -> LayerName {
    name_of(manifest.layout.slots_of(shard), from, to)
}

fn name_of(slots: Range<u16>, from: Epoch, to: Epoch) -> LayerName {
    LayerName { from: Some(from), to, slots, table: None, attempt: 0 }
}

/// Where each shard's part of the checkpoint after `previous` goes.
fn part_paths(previous: &Manifest, epoch: Epoch) -> Vec<String> {
    let shards = previous.layout.all_shards();
    shards.map(|shard| part_name(previous, shard, previous.epoch(), epoch).index_path()).collect()
}

/// Writes the files, and returns the document that lists them, with the sum of their rows.
fn write(
    CheckpointStore { objects, threads, spares, .. }: &CheckpointStore,
    name: &LayerName,
    part: &SortedPart,
    summary: Summary,
    summing: Summing,
) -> Result<PartRecord> {
    if let Some(OnDisk { document, files, .. }) = part.on_disk.as_deref() {
        files.upload(objects, "")?;
        return objects.decode(&name.index_path(), document);
    }
    let (ends_configuration, (files, results, keys)) =
        (Some(part.ends_configuration), Default::default());
    let record = Mutex::new(PartRecord {
        summary,
        ends_configuration,
        build: part.build,
        files,
        results,
        keys,
        topics: None,
    });
    // Native topics keep their own results. Retries of posted requests still look for theirs here.
    let is_shelved =
        |it: &Results| part.topics.is_some() && PartitionId::of_output(it.partition).is_some();
    let unshelved = part.results.iter().filter(|it| it.partition.is_posted() || !is_shelved(it));
    let unshelved = Vec::from_iter(unshelved.cloned());
    // Each thread takes the results, or a run of rows, at a time. So the files don't depend on the threads.
    let tasks = Mutex::new(iter::once(None).chain(part.delta.runs(LEAST_RUN_BYTES).map(Some)));
    let row_sum = AtomicU64::new(0);
    background::share(*threads, 0..*threads, |_| {
        let mut writer = LayerWriter::new(objects, name.clone()).summing(summing);
        let mut sorter = RangeSorter::default();
        for task in iter::from_fn(|| tasks.lock().next()) {
            let Some(run) = task else {
                // Without keys there is no request to answer again.
                let keep = |path: &str, file: &[u8]| {
                    if !part.keys.is_empty() {
                        spares.lock().results.keep(part.epoch, path, file);
                    }
                };
                let results = write_results(&mut writer.uploads, name, &unshelved, keep)?;
                let keys = write_keys(&mut writer.uploads, name, &part.keys)?;
                let record = &mut *record.lock();
                (record.results, record.keys) = (results, keys);
                continue;
            };
            for section in run {
                part.delta.visit(section, &mut sorter, |rows| writer.push_encoded(rows))?;
            }
            let table = run[0].table();
            let files = writer.end_table()?;
            record.lock().files.extend(files.into_iter().map(|file| (table.0, file)));
        }
        row_sum.fetch_add(writer.row_sum(), Relaxed);
        writer.uploads.finish()
    })?;
    let mut record = record.into_inner();
    record.summary.row_sum = Some(row_sum.into_inner());
    record.files.sort_by_key(|(table, file)| (*table, file.slots.start));
    if let Some(parcel) = &objects.parcel {
        parcel.results.get_or_init(|| record.results.clone());
    }
    Ok(record)
}
