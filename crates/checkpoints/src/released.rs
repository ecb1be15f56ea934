//! Which results may leave their parts, and the *tails* into which a partition's last ones move.
//!
//! Kafka can lose a partition's last results however old they are, so the checkpoint store keeps
//! those for good. In a quiet partition they lie in thousands of old parts. So a collector copies
//! them to a tail before it deletes a part.
//!
//! A tail is one segment in a file of its own, whose name says all that a part's document would.

use std::cmp::Reverse;
use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_api::erased::StreamId;
use ledgerline_protocol::{Partition, Results, ShardId};
use serde::{Deserialize, Serialize};

use super::layer::LayerName;
use super::objects::{Listed, spawn_blocking};
use super::part::PartRecord;
use super::results::{ResultsSegment, SEGMENT_BYTES, take_segment};
use super::{CheckpointStore, RELEASED, Result, TAILS, document};

/// A reader can miss a tail while a collector replaces it, so it looks this many times.
const LOOKS: usize = 3;
const SEGMENTS_AT_ONCE: usize = 4;

/// How many of a partition's results may be deleted, and how many may leave their parts.
#[derive(Clone, Copy, Default)]
pub(super) struct Released {
    deletable: u64,
    movable: u64,
}

/// [`Released`] in a document. Ledgers before format 4 moved no results.
#[derive(Serialize, Deserialize)]
struct Shared(Partition, u64, #[serde(default)] u64);

impl CheckpointStore {
    /// Lets collections through this checkpoint store and its clones delete a partition's first
    /// `count` results. Until then they are kept, however old they are.
    pub fn release_results(&self, partition: Partition, count: u64) {
        self.release_results_before(partition, count..count);
    }

    /// Releases the results before `tail`. Those in it are kept, but no longer keep their parts.
    pub fn release_results_before(&self, partition: Partition, tail: Range<u64>) {
        let released = Released { deletable: tail.start, movable: tail.end };
        self.released.lock().insert(partition, released);
    }

    fn released(&self, partition: Partition) -> Released {
        self.released.lock().get(&partition).copied().unwrap_or_default()
    }

    fn is_needed(&self, segment: &ResultsSegment) -> bool {
        self.released(segment.partition).deletable < segment.counts.end
    }

    /// Shares how many results each sequencer has released. After a reconfiguration, one old part
    /// can hold results that now belong to several sequencers, and only each of them knows which of
    /// its own may be deleted. So every sequencer writes its counts, and a collector of such parts,
    /// which `listens`, reads them.
    pub(super) async fn share_released(&self, shard: ShardId, listens: bool) -> Result<()> {
        let own = self.released.lock().clone().into_iter();
        let own = Vec::from_iter(own.map(|(of, it)| Shared(of, it.deletable, it.movable)));
        self.objects
            .once()
            .put(&format!("{RELEASED}/{shard}.json"), document::encode(&own))
            .await?;
        if !listens {
            return Ok(());
        }
        for object in self.objects.once().list(RELEASED).await? {
            let theirs: Vec<Shared> =
                self.objects.find_whole(&object.path).await?.unwrap_or_default();
            let mut released = self.released.lock();
            for Shared(partition, deletable, movable) in theirs {
                let known = released.entry(partition).or_default();
                known.deletable = known.deletable.max(deletable);
                known.movable = known.movable.max(movable).max(deletable);
            }
        }
        Ok(())
    }

    /// The segments that must move to tails before a part is deleted, or `None` if it must stay.
    ///
    /// Hundreds of parts may be waiting, and each is checked after every checkpoint. So the count
    /// that a part waits for is cached, and the part is read again only once that is released.
    pub(super) async fn results_to_move(
        &self,
        part: &LayerName,
    ) -> Result<Option<Vec<ResultsSegment>>> {
        let is_held = |&(partition, end): &(Partition, u64)| self.released(partition).movable < end;
        if self.awaited.lock().get(part).is_some_and(is_held) {
            return Ok(None);
        }
        let record: Option<PartRecord> = match self.objects.find(&part.index_path()).await {
            // Its results may be unpublished, and a backup can make them readable again.
            Err(error) if error.is_damage() => {
                tracing::warn!("{error}, or delete it to give up its results");
                return Ok(None);
            }
            found => found?,
        };
        let mut segments = record.map_or_else(Vec::new, |it| it.results);
        let held = segments.iter().map(|it| (it.partition, it.counts.end)).find(is_held);
        self.awaited.lock().extend(held.map(|held| (part.clone(), held)));
        segments.retain(|segment| self.is_needed(segment));
        Ok(held.is_none().then_some(segments))
    }

    /// Copies these segments to tails, and deletes the tails that are no longer needed.
    pub(super) async fn move_to_tails(&self, mut moved: Vec<ResultsSegment>) -> Result<()> {
        let has_tail = |it: &Released| it.deletable < it.movable;
        if moved.is_empty() && !self.released.lock().values().any(has_tail) {
            return Ok(());
        }
        let (tails, spent): (Vec<_>, Vec<_>) =
            self.tails().await?.into_iter().partition(|tail| self.is_needed(tail));
        self.objects.once().delete(spent.into_iter().map(|tail| tail.path).collect()).await?;
        moved.sort_by_key(|segment| segment.partition);
        for segments in moved.chunk_by(|a, b| a.partition == b.partition) {
            let is_short = |tail: &&ResultsSegment| {
                tail.partition == segments[0].partition && tail.raw_bytes < SEGMENT_BYTES
            };
            let short = Vec::from_iter(tails.iter().filter(is_short).cloned());
            let from = self.released(segments[0].partition).deletable;
            let written = self.join([&short, segments].concat(), from).await?;
            // As with layers, only a higher rank supersedes, so two collectors never delete each
            // other's tails.
            let rank = |counts: &Range<u64>| (counts.end, Reverse(counts.start));
            let superseded = short.into_iter().filter(|ResultsSegment { counts: old, .. }| {
                written.iter().any(|new| new.start <= old.start.max(from) && rank(new) > rank(old))
            });
            self.objects.once().delete(superseded.map(|tail| tail.path).collect()).await?;
        }
        Ok(())
    }

    /// Writes one partition's results from number `from` on as few tails, and returns their counts.
    async fn join(&self, mut segments: Vec<ResultsSegment>, from: u64) -> Result<Vec<Range<u64>>> {
        segments.sort_by_key(|segment| segment.counts.start);
        let reads = stream::iter(segments).map(|segment| async move {
            match self.read_segment(segment).await {
                // Another collector has moved it. Or else it is lost, and keeping its part is no use.
                Err(error) if error.is_missing() => Ok(Vec::new()),
                Err(error) if error.is_damage() => {
                    tracing::warn!("giving up the copy of results that Kafka has: {error}");
                    Ok(Vec::new())
                }
                read => read,
            }
        });
        let mut reads = reads.buffered(SEGMENTS_AT_ONCE);
        let (mut written, mut run, mut bytes, mut end) = (Vec::new(), Vec::new(), 0, from);
        while let Some(read) = reads.try_next().await? {
            for results in read {
                if results.end() <= end {
                    continue;
                }
                if !run.is_empty() && (results.first != end || bytes >= SEGMENT_BYTES) {
                    written.extend(self.write_tails(std::mem::take(&mut run)).await?);
                    bytes = 0;
                }
                (bytes, end) = (bytes + results.bytes(), results.end());
                run.push(results);
            }
        }
        written.extend(self.write_tails(run).await?);
        Ok(written)
    }

    async fn write_tails(&self, run: Vec<Results>) -> Result<Vec<Range<u64>>> {
        let encode = move || {
            let (all, mut tails) = (Vec::from_iter(&run), Vec::new());
            let mut rest = all.as_slice();
            while !rest.is_empty() {
                let mut file = Vec::new();
                let segment = take_segment(&mut rest, &mut file, &mut Vec::new());
                tails.push((segment.expect("any bytes can be compressed"), file));
            }
            tails
        };
        let mut written = Vec::new();
        for (segment, file) in spawn_blocking(encode).await {
            self.objects.once().put(&tail_path(&segment), file.into()).await?;
            written.push(segment.counts);
        }
        Ok(written)
    }

    /// Results only move from parts to tails, so list these after the parts.
    pub(super) async fn tails(&self) -> Result<Vec<ResultsSegment>> {
        Ok(self.objects.once().list(TAILS).await?.into_iter().filter_map(parse_tail).collect())
    }

    /// The results of a tail that holds number `count`, if there is one.
    pub(super) async fn tail_around(
        &self,
        partition: Partition,
        count: u64,
    ) -> Result<Option<Vec<Results>>> {
        for _ in 0..LOOKS {
            let holds =
                |it: &ResultsSegment| it.partition == partition && it.counts.contains(&count);
            let Some(tail) = self.tails().await?.into_iter().find(holds) else { continue };
            match self.read_segment(tail).await {
                Err(error) if error.is_missing() => {}
                read => return read.map(Some),
            }
        }
        Ok(None)
    }
}

fn tail_path(
    ResultsSegment { partition, counts, raw_bytes, checksum, .. }: &ResultsSegment,
) -> String {
    let (stream, code, Range { start, end }) = (partition.stream.0, partition.code(), counts);
    format!("{TAILS}/{stream}_{code}_{start}_{end}_{raw_bytes}_{checksum}.results")
}

fn parse_tail(file: Listed) -> Option<ResultsSegment> {
    let numbers: Option<Vec<u64>> = file.stem().split('_').map(|it| it.parse().ok()).collect();
    let [stream, code, start, end, raw_bytes, checksum] = numbers?.try_into().ok()?;
    let tail = ResultsSegment {
        partition: Partition::from_code(StreamId(stream as u16), code as u32),
        counts: start..end,
        range: 0..file.bytes,
        path: file.path,
        raw_bytes: u32::try_from(raw_bytes).ok()? as usize,
        checksum,
    };
    (tail_path(&tail) == tail.path).then_some(tail)
}
