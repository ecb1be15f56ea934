//! What a checkpoint holds of native topics, beside their segments.
//!
//! ```text
//! file = "LLP" version | count | catalog* | count | (partition sequences)*
//! ```
//!
//! Each shard's part has one such file with all of its partitions, and the manifest lists them. A
//! shard reads whichever files hold its partitions, so a new layout copies nothing. It is small, and
//! nothing else could stand in for it, so it is stored twice.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use ledgerline_engine::TopicsPart;
use ledgerline_protocol::codec::{Malformed, Put, Reader};
use ledgerline_protocol::topics::{LEAST_LEAP, PartitionId, Sequences, TopicBatch};
use ledgerline_protocol::{Epoch, LaneState, Partition, ShardId};
use ledgerline_support::lenders::Lenders;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{Catalog, Shelf, TopicRetention};
use crate::copies::copies_of;
use crate::layer::LayerName;
use crate::objects::spawn_blocking;
use crate::{CheckpointStore, Manifest, Result};

const HEAD: &[u8] = b"LLP\x01";
const SHELF: &str = "records";
/// A part's records are compressed by one thread for each so many bytes, up to a limit.
const BYTES_PER_THREAD: usize = 96 << 20;
const MOST_THREADS: usize = 4;

/// One shard's catalogs and producers at a checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TopicsFile {
    pub(crate) path: String,
    checksum: u64,
    /// The outputs that it covers. One of results stands for its source too.
    pub(crate) partitions: Vec<Partition>,
    /// None of its catalogs needs a segment of an earlier checkpoint than this.
    pub(crate) cut: Epoch,
    /// As [`TopicsPart::time_ms`].
    time_ms: u64,
}

/// What a process remembers of topics between two checkpoints.
#[derive(Default)]
pub(crate) struct TopicNotes {
    /// The files that it has read last, by their paths. The next checkpoint is made from them, even
    /// if the store has lost them since.
    files: BTreeMap<String, Bytes>,
    /// The oldest checkpoint whose records the retention keeps.
    cut: Epoch,
    /// The segments before this checkpoint have outlived the retention, whatever the calendar of the
    /// newest checkpoint says.
    outlived: Epoch,
    /// The segments before this checkpoint are known to be deleted.
    deleted: Epoch,
    /// An offset that cannot be read, and why.
    lost: Option<(PartitionId, u64, String)>,
}

impl Manifest {
    fn holds(&self, shard: ShardId, partition: Partition) -> bool {
        let layout = &self.layout;
        layout.knows(partition) && layout.sequencer_of(layout.lane_of(partition)) == shard
    }

    pub(crate) fn topic_files_of(&self, shard: ShardId) -> impl Iterator<Item = &TopicsFile> {
        let is_needed =
            move |it: &&TopicsFile| it.partitions.iter().any(|&it| self.holds(shard, it));
        self.topics.iter().filter(is_needed)
    }
}

impl CheckpointStore {
    /// Where the records of the ledger's topics are. It keeps up to `cache_bytes` of what it has read.
    pub fn topics_shelf(&self, cache_bytes: usize) -> Shelf {
        self.shelf(SHELF, cache_bytes)
    }

    /// Where this process's order log lists the files that segments may borrow records from.
    pub fn lenders(&self) -> Arc<Lenders> {
        self.lenders.clone()
    }

    /// The catalogs of the partitions that `shard` has from this checkpoint on.
    pub async fn catalogs_at(&self, manifest: &Manifest, shard: ShardId) -> Result<Vec<Catalog>> {
        let mut all = self.read_topics(manifest, shard, |it| it.list(Catalog::read)).await?;
        all.retain(|it| it.partition().partition().is_some_and(|it| manifest.holds(shard, it)));
        Ok(all)
    }

    /// Where each partition of results or outputs ends in a native topic. After a leap, that is not
    /// its count of records.
    pub async fn ends_of_topics(&self, manifest: &Manifest) -> Result<BTreeMap<Partition, u64>> {
        let counts = manifest.checkpoint.lanes.iter().flat_map(LaneState::result_counts);
        let mut ends = BTreeMap::from_iter(counts);
        for shard in manifest.layout.all_shards() {
            let catalogs = self.catalogs_at(manifest, shard).await?;
            ends.extend(catalogs.iter().filter_map(|catalog| {
                Some((catalog.partition().partition()?, catalog.offsets().end))
            }));
        }
        Ok(ends)
    }

    /// The producers of the source partitions that `shard` has from this checkpoint on.
    pub async fn sequences_at(
        &self,
        manifest: &Manifest,
        shard: ShardId,
    ) -> Result<BTreeMap<Partition, Sequences>> {
        let read = |reader: &mut Reader| {
            reader.list(Catalog::read)?;
            reader.list(|reader| Ok((reader.partition()?, Sequences::read(reader)?)))
        };
        let all = self.read_topics(manifest, shard, read).await?;
        Ok(all.into_iter().filter(|(partition, _)| manifest.holds(shard, *partition)).collect())
    }

    /// Finds the records that `retention` no longer keeps, so that this process's next part leaves
    /// them out. Deletes those that no kept checkpoint has any more.
    ///
    /// A record must be too old both by the ledger's calendar and by its running time, so no wrong
    /// clock deletes any.
    pub async fn retain_topics(&self, retention: TopicRetention) -> Result<()> {
        let (shelf, kept) = (self.topics_shelf(0), self.checkpoints().await?);
        let Some((&oldest, &newest)) = kept.first().zip(kept.last()) else { return Ok(()) };
        let manifest = self.manifest(oldest).await;
        // A collector may have retired it since the listing. The next checkpoint brings another turn.
        if manifest.is_err() && !self.checkpoints().await?.contains(&oldest) {
            return Ok(());
        }
        let files = manifest?.topics;
        let unneeded =
            files.iter().filter(|file| !file.partitions.is_empty()).map(|file| file.cut).min();
        let deleted = self.topic_notes.lock().deleted;
        if let Some(unneeded) = unneeded.filter(|&it| it > deleted) {
            shelf.delete_before(unneeded).await?;
            self.topic_notes.lock().deleted = unneeded;
        }
        let now_ms = self.manifest(newest).await?.topics.first().map_or(0, |file| file.time_ms);
        let aged = self.complete_for(retention.age, newest).await?;
        let cut = shelf.find_cut(retention, (now_ms, aged), newest).await?;
        let mut notes = self.topic_notes.lock();
        notes.cut = cut;
        notes.outlived = aged.map_or(cut, |aged| aged.next().max(cut));
        Ok(())
    }

    /// Whether [`Self::retain_topics`] has found records that only further checkpoints can remove. Those
    /// bring the calendar's time, apply the cut, and retire the checkpoints that have the records.
    pub async fn has_overdue_records(&self) -> Result<bool> {
        let overdue = {
            let notes = self.topic_notes.lock();
            notes.deleted..notes.outlived
        };
        Ok(!self.segments_of(overdue).await?.is_empty())
    }

    /// Durably adds a part's records to the catalogs of the checkpoint before it. A part that was
    /// `set_aside` has its records in those catalogs already.
    pub(crate) async fn save_topics(
        &self,
        (previous, shard): (&Manifest, ShardId),
        name: &LayerName,
        part: Arc<TopicsPart>,
        set_aside: Option<&[Catalog]>,
    ) -> Result<TopicsFile> {
        let (shelf, mut catalogs) =
            (self.topics_shelf(0), self.catalogs_at(previous, shard).await?);
        let wanted_cut = self.topic_notes.lock().cut.min(name.to);
        let mut cut = previous.topic_files_of(shard).map(|it| it.cut).min().unwrap_or(wanted_cut);
        if let Some(own) = set_aside {
            // A sibling's part may have moved the cut since.
            let starts = catalogs.iter().map(|saved| (saved.partition(), saved.offsets().start));
            let starts = BTreeMap::from_iter(starts);
            let trim = |own: &Catalog| match starts.get(&own.partition()) {
                Some(&start) if start > own.offsets().start => own.starting_at(start),
                _ => own.clone(),
            };
            catalogs = own.iter().map(trim).collect();
        }
        if wanted_cut > cut {
            let trimmed = try_join_all(catalogs.iter().map(|it| shelf.trim(it, wanted_cut))).await;
            match trimmed {
                Err(error) if error.is_damage() => {
                    tracing::warn!("old records of topics are kept for longer: {error}");
                }
                trimmed => (catalogs, cut) = (trimmed?, wanted_cut),
            }
        }
        let time_ms = part.time_ms;
        let catalogs = self.shelve(catalogs, name.to, part.clone()).await?;
        let mut file = HEAD.to_vec();
        file.put_list(&catalogs, |out, catalog| catalog.encode(out));
        let file = spawn_blocking(move || with_sequences(file, &part)).await;
        let mut partitions =
            Vec::from_iter(catalogs.iter().filter_map(|it| it.partition().partition()));
        partitions.sort();
        partitions.dedup();
        let checksum = xxh3_64(&file);
        let path = name.file_path(checksum, "topics");
        let (file, copies) = (Bytes::from(file), copies_of(&path));
        try_join_all(copies.iter().map(|path| self.objects.upload(path, file.clone()))).await?;
        Ok(TopicsFile { path, checksum, partitions, cut, time_ms })
    }

    /// Writes a part's records into segments, and returns the catalogs with them.
    pub(crate) async fn shelve(
        &self,
        catalogs: Vec<Catalog>,
        epoch: Epoch,
        part: Arc<TopicsPart>,
    ) -> Result<Vec<Catalog>> {
        let (mut shelf, time_ms, lenders) =
            (self.topics_shelf(0), part.time_ms, self.lenders.clone());
        let prepare = move || {
            shelf.loans = Arc::new(shelf.borrow(&lenders, epoch, &part));
            (shelf, share_out(catalogs, &part))
        };
        let (shelf, shares) = spawn_blocking(prepare).await;
        let saves = shares.into_iter().map(|share| shelf.save(epoch, time_ms, share));
        Ok(try_join_all(saves).await?.concat())
    }

    async fn read_topics<T>(
        &self,
        manifest: &Manifest,
        shard: ShardId,
        read: impl Fn(&mut Reader) -> Result<Vec<T>, Malformed>,
    ) -> Result<Vec<T>> {
        let (mut items, mut files) = (Vec::new(), BTreeMap::new());
        for TopicsFile { path, checksum, .. } in Vec::from_iter(manifest.topic_files_of(shard)) {
            let noted = self.topic_notes.lock().files.get(path).cloned();
            let bytes = match noted {
                Some(bytes) => bytes,
                None => self.whole_copy_of(path, *checksum).await?,
            };
            let unknown = Malformed("it is in a format that this binary does not read");
            let found =
                bytes.strip_prefix(HEAD).ok_or(unknown).and_then(|it| read(&mut Reader(it)));
            items.extend(found.map_err(|error| self.objects.corrupt(path, error))?);
            self.spares.lock().keys.keep(manifest.epoch(), path, &bytes);
            files.insert(path.clone(), bytes);
        }
        self.topic_notes.lock().files = files;
        Ok(items)
    }

    async fn whole_copy_of(&self, path: &str, checksum: u64) -> Result<Bytes> {
        let mut damage = self.objects.missing(path);
        for copy in copies_of(path) {
            match self.objects.once().get(&copy).await? {
                Some(bytes) if xxh3_64(&bytes) == checksum => return Ok(bytes),
                Some(_) => damage = self.objects.corrupt(&copy, "it fails its checksum"),
                None => {}
            }
        }
        Err(damage)
    }

    /// Reads one block of these catalogs back: the one that was last found damaged, for as long as it
    /// is kept, and otherwise any. A week of records is too much to read whole.
    pub async fn sample_records(&self, catalogs: &[Catalog]) -> Result<()> {
        let known = self.topic_notes.lock().lost.as_ref().and_then(|&(id, offset, _)| {
            let holds = |it: &&Catalog| it.partition() == id && it.offsets().contains(&offset);
            Some((catalogs.iter().find(holds)?, offset))
        });
        let shelf = self.topics_shelf(0);
        let any = catalogs.choose_weighted(&mut rand::rng(), Catalog::blocks).ok();
        let sample = match (known, any) {
            (None, Some(catalog)) => {
                shelf.any_offset(catalog).await?.map(|offset| (catalog, offset))
            }
            _ => known,
        };
        let mut lost = None;
        if let Some((catalog, offset)) = sample {
            match shelf.read(catalog, offset, 0).await {
                Err(error) if error.is_damage() => {
                    lost = Some((catalog.partition(), offset, error.to_string()));
                }
                read => _ = read?,
            }
        }
        self.topic_notes.lock().lost = lost;
        Ok(())
    }

    /// What is wrong with the records of topics, as far as this node's samples have shown.
    pub fn lost_records(&self) -> Option<String> {
        self.topic_notes.lock().lost.as_ref().map(|(.., problem)| problem.clone())
    }
}

/// What replicas compare. Their lanes' states and their results cover the offsets and the records.
pub(crate) fn digest_topics(part: &TopicsPart) -> u64 {
    xxh3_64(&with_sequences(Vec::new(), part))
}

fn with_sequences(mut out: Vec<u8>, part: &TopicsPart) -> Vec<u8> {
    out.reserve_exact(part.sequences.values().map(Sequences::memory_bytes).sum());
    out.put_count(part.sequences.len());
    for (&partition, table) in &part.sequences {
        out.put_partition(partition);
        table.encode(&mut out);
    }
    out
}

/// Every catalog with its new batches, in one share for each thread.
fn share_out(catalogs: Vec<Catalog>, part: &TopicsPart) -> Vec<Vec<(Catalog, Vec<TopicBatch>)>> {
    let mut all =
        BTreeMap::from_iter(catalogs.into_iter().map(|it| (it.partition(), (it, Vec::new()))));
    let mut bytes = 0;
    // A partition that has leapt before its first record still begins at 0, where its readers wait.
    let new =
        |id, first| (Catalog::new(id, if first < LEAST_LEAP { first } else { 0 }), Vec::new());
    for (id, batch) in part.shown.iter().flat_map(|shown| shown.iter()) {
        let (_, batches) = all.entry(*id).or_insert_with(|| match batch.count {
            0 => (Catalog::new(*id, batch.first), Vec::new()),
            _ => new(*id, batch.first),
        });
        batches.extend((batch.count > 0).then(|| batch.clone()));
        bytes += batch.bytes.len();
    }
    // A partition may have met producers and taken nothing, and its file must still be found.
    for (&partition, table) in &part.sequences {
        let id = PartitionId::of_events(partition);
        all.entry(id).or_insert_with(|| new(id, table.next_offset()));
    }
    let threads = bytes.div_ceil(BYTES_PER_THREAD).clamp(1, MOST_THREADS);
    let mut shares = vec![Vec::new(); threads];
    all.into_values().enumerate().for_each(|(index, it)| shares[index % threads].push(it));
    shares
}
