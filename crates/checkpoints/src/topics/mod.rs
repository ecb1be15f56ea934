//! The records of the topics that a ledger serves itself: recent ones in memory, and all of them in
//! *segments* in the checkpoint store.
//!
//! ```text
//! topics/SHELF/EPOCH-TIME-DIGEST.segment
//! topics/spare-indexes/SHELF/EPOCH-TIME-DIGEST.segment.indexes
//! ```
//!
//! At each checkpoint a sequencer [saves](Shelf::save) the new batches of all its partitions
//! together, in *blocks* of about a MiB. Each partition has a [`Catalog`] of a few dozen links,
//! which belongs in the checkpoint. When it has sixteen links of one height, they become an *index*
//! in the same segment, and one link of the next height. So any offset or time of a week is a few
//! range reads away, and a reader never lists. A lost index would hide the intact segments below it,
//! so a segment's indexes are stored a second time.
//!
//! Segments follow from the catalogs and the batches alone, and are named by their content. Replicas
//! therefore write the same objects, and any of them may do so, even late or twice. Only an embedded
//! ledger also makes segments of its order log's files, from which blocks take `loans`.
//!
//! A [`Shelf`] is a folder of segments with one retention. It never looks inside a batch, so one can
//! hold topics, and another the order log's records. [`TopicLog`] is one partition as a node sees it.

mod cache;
mod catalog;
mod linked;
mod loans;
mod log;
mod retention;
mod saved;
mod segment;
mod spare_indexes;

use std::sync::Arc;

use futures::future::{join_all, try_join_all};
use ledgerline_protocol::Epoch;
use ledgerline_protocol::topics::TopicBatch;
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use xxhash_rust::xxh3::xxh3_64;

use self::cache::Cache;
pub use self::catalog::Catalog;
use self::catalog::Link;
pub(crate) use self::linked::HOLES;
pub use self::linked::{FollowedLinks, Holes};
use self::loans::Loans;
pub use self::log::TopicLog;
pub use self::retention::TopicRetention;
pub use self::saved::TopicsFile;
pub(crate) use self::saved::{TopicNotes, digest_topics};
use self::segment::{SegmentWriter, Stored};
use crate::objects::{Objects, REQUESTS_AT_ONCE, spawn_blocking};
use crate::uploads::Uploads;
use crate::{CheckpointStore, Result, TOPICS};

const SPARE_SUFFIX: &str = ".indexes";

/// A folder of segments. Cloning is cheap.
#[derive(Clone)]
pub struct Shelf {
    objects: Objects,
    folder: Arc<str>,
    /// The folder with the second copies of indexes.
    spares: Arc<str>,
    indexes: Arc<Mutex<Cache<Link>>>,
    blocks: Arc<Mutex<Cache<TopicBatch>>>,
    /// The batches that it need not copy when it saves them.
    loans: Arc<Loans>,
}

impl CheckpointStore {
    /// The shelf of this name, which keeps up to `cache_bytes` of what it has read.
    pub fn shelf(&self, name: &str, cache_bytes: usize) -> Shelf {
        Shelf {
            objects: self.objects.clone(),
            folder: format!("{TOPICS}/{name}").into(),
            spares: format!("{TOPICS}/spare-indexes/{name}").into(),
            // Apart, so that a reader's blocks do not push out the indexes that lead to its next ones.
            indexes: Arc::new(Mutex::new(Cache::new(cache_bytes / 8))),
            blocks: Arc::new(Mutex::new(Cache::new(cache_bytes - cache_bytes / 8))),
            loans: Arc::default(),
        }
    }
}

impl Shelf {
    /// Durably adds batches to partitions, for the checkpoint at `epoch`, whose calendar time is
    /// `time_ms`. Returns the partitions' new catalogs, in the same order.
    ///
    /// # Panics
    /// If a partition's batches do not continue its catalog.
    pub async fn save(
        &self,
        epoch: Epoch,
        time_ms: u64,
        mut additions: Vec<(Catalog, Vec<TopicBatch>)>,
    ) -> Result<Vec<Catalog>> {
        let (mut uploads, folder) = (Uploads::new(&self.objects), self.folder.clone());
        let (spares, loans) = (self.spares.clone(), self.loans.clone());
        let save = move || {
            let mut writer = SegmentWriter::new(epoch, time_ms, &loans);
            let mut upload = |writer: &mut SegmentWriter, all: &mut [(Catalog, _)]| {
                let Some((name, bytes)) = writer.finish() else { return Ok(()) };
                all.iter_mut().for_each(|(catalog, _)| catalog.name_newest_segment(name));
                if let Some(indexes) = writer.take_indexes() {
                    uploads.send(name.path(&spares) + SPARE_SUFFIX, indexes)?;
                }
                uploads.send(name.path(&folder), bytes)
            };
            for index in 0..additions.len() {
                let batches = std::mem::take(&mut additions[index].1);
                for block in segment::blocks(additions[index].0.partition(), &batches, &loans) {
                    additions[index].0.add(block, &mut writer);
                    if writer.is_full() {
                        upload(&mut writer, &mut additions)?;
                    }
                }
            }
            upload(&mut writer, &mut additions)?;
            uploads.finish()?;
            Ok(additions.into_iter().map(|(catalog, _)| catalog).collect())
        };
        spawn_blocking(save).await
    }

    /// Consecutive batches, from the first that ends after `offset`. They take at most `most_bytes`, unless
    /// the first does, and end before any damage. Empty if the catalog does not hold that offset.
    pub async fn read(
        &self,
        catalog: &Catalog,
        offset: u64,
        most_bytes: usize,
    ) -> Result<Vec<TopicBatch>> {
        if !catalog.offsets().contains(&offset) {
            return Ok(Vec::new());
        }
        let (mut unvisited, mut blocks, mut bytes) = (catalog.newest_first(), Vec::new(), 0);
        // A quiet partition has a small block for each checkpoint.
        while (blocks.is_empty() || bytes < most_bytes as u64) && blocks.len() < REQUESTS_AT_ONCE {
            let block = match self.next_block(&mut unvisited, |link| link.end > offset).await {
                Ok(Some(block)) => block,
                Err(error) if blocks.is_empty() => return Err(error),
                Ok(None) | Err(_) => break,
            };
            let wanted = block.end - offset.max(block.first);
            bytes += block.raw_bytes.saturating_mul(wanted) / (block.end - block.first);
            blocks.push(block);
        }
        let mut read =
            join_all(blocks.iter().map(|link| self.block(catalog, link))).await.into_iter();
        let first = read.next().transpose()?;
        let blocks = Vec::from_iter(first.into_iter().chain(read.map_while(Result::ok)));
        let batches = blocks.iter().flat_map(|block| block.iter());
        Ok(take_within(batches.skip_while(|batch| batch.end() <= offset), most_bytes))
    }

    /// The first batch that has a record of this timestamp or a later one.
    pub async fn first_since(
        &self,
        catalog: &Catalog,
        timestamp_ms: i64,
    ) -> Result<Option<TopicBatch>> {
        let start = catalog.offsets().start;
        let is_wanted = |it: &Link| it.end > start && it.newest_timestamp_ms >= timestamp_ms;
        let Some(link) = self.next_block(&mut catalog.newest_first(), is_wanted).await? else {
            return Ok(None);
        };
        let block = self.block(catalog, &link).await?;
        Ok(block.iter().find(|batch| batch.newest_timestamp_ms >= timestamp_ms).cloned())
    }

    /// An offset in any block, or under the first damaged index on the way there. Offsets cannot be
    /// drawn evenly, since nearly all may lie in a gap.
    async fn any_offset(&self, catalog: &Catalog) -> Result<Option<u64>> {
        let start = catalog.offsets().start;
        let mut links = catalog.newest_first();
        loop {
            links.retain(|link| link.end > start);
            let Ok(&link) = links.choose_weighted(&mut rand::rng(), Link::blocks) else {
                return Ok(None);
            };
            let offset = Some(link.first.max(start));
            if link.height == 0 {
                return Ok(offset);
            }
            match self.index(link).await {
                Err(error) if error.is_damage() => return Ok(offset),
                index => links = index?.to_vec(),
            }
        }
    }

    /// Walks on to the next block, and enters only links that are wanted.
    async fn next_block(
        &self,
        unvisited: &mut Vec<Link>,
        mut is_wanted: impl FnMut(&Link) -> bool,
    ) -> Result<Option<Link>> {
        while let Some(link) = unvisited.pop() {
            match link.height {
                _ if !is_wanted(&link) => {}
                0 => return Ok(Some(link)),
                _ => unvisited.extend(self.index(link).await?.iter().rev()),
            }
        }
        Ok(None)
    }

    async fn index(&self, link: Link) -> Result<Arc<[Link]>> {
        let damage = match self.own_index(link).await {
            Err(error) if error.is_damage() => error,
            loaded => return loaded,
        };
        let copy =
            self.objects.once().get(&(link.segment.path(&self.spares) + SPARE_SUFFIX)).await?;
        let find = move || segment::find_index(&link, &copy?);
        let index: Arc<[Link]> = spawn_blocking(find).await.ok_or(damage)?.into();
        self.indexes.lock().insert(&link, index.clone());
        Ok(index)
    }

    async fn own_index(&self, link: Link) -> Result<Arc<[Link]>> {
        if let Some(index) = self.indexes.lock().get(&link) {
            return Ok(index);
        }
        let index: Arc<[Link]> = self.load(link, segment::read_index).await?.into();
        self.indexes.lock().insert(&link, index.clone());
        Ok(index)
    }

    async fn block(&self, catalog: &Catalog, link: &Link) -> Result<Arc<[TopicBatch]>> {
        if let Some(block) = self.blocks.lock().get(link) {
            return Ok(block);
        }
        let partition = catalog.partition();
        let decode = move |link: &Link, stored: &[u8]| segment::read_block(partition, link, stored);
        let stored = self.load(*link, decode).await?.into_iter();
        let block: Arc<[_]> = try_join_all(stored.map(|it| self.whole(link, it))).await?.into();
        self.blocks.lock().insert(link, block.clone());
        Ok(block)
    }

    /// A batch of this block, with its bytes even if they are borrowed.
    async fn whole(&self, block: &Link, (batch, loan): Stored) -> Result<TopicBatch> {
        let Some((loan, lender)) = loan.zip(block.lender()) else { return Ok(batch) };
        let (path, end) = (lender.path(&self.folder), loan.position + loan.key.bytes as u64);
        let bytes = self.objects.get_range(&path, loan.position..end).await?;
        if xxh3_64(&bytes) != loan.key.checksum {
            return Err(self.objects.corrupt(&path, "a batch in it fails its checksum"));
        }
        Ok(TopicBatch { bytes, ..batch })
    }

    async fn load<T: Send + 'static>(
        &self,
        link: Link,
        decode: impl FnOnce(&Link, &[u8]) -> Result<Vec<T>, String> + Send + 'static,
    ) -> Result<Vec<T>> {
        let path = link.segment.path(&self.folder);
        let stored = self.objects.get_range(&path, link.range()).await?;
        let decoded = spawn_blocking(move || decode(&link, &stored)).await;
        decoded.map_err(|why| self.objects.corrupt(&path, why))
    }
}

/// The first batch, and as many more as fit into `most_bytes` with it.
fn take_within<'a>(
    batches: impl Iterator<Item = &'a TopicBatch>,
    most_bytes: usize,
) -> Vec<TopicBatch> {
    let mut bytes = 0;
    let fits = |(index, batch): &(usize, &TopicBatch)| {
        bytes += batch.bytes.len();
        *index == 0 || bytes <= most_bytes
    };
    batches.enumerate().take_while(fits).map(|(_, batch)| batch.clone()).collect()
}
