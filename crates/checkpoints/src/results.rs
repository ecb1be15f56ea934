//! Results are saved with each part, so that a publisher can fill a results partition that is
//! behind the checkpoint, or has lost its tail.
//!
//! A results file is a series of Zstandard segments, each of one partition. The part's document
//! says where each lies, which results it holds, and its checksum.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_protocol::{Checkpoint, Epoch, LaneState, OutputKind, Partition, Results};
use ledgerline_support::packing::Probe;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};
use zstd::zstd_safe::CParameter;

use super::layer::LayerName;
use super::objects::{REQUESTS_AT_ONCE, spawn_blocking};
use super::part::PartRecord;
use super::uploads::Uploads;
use super::{CheckpointStore, CheckpointStoreError, KnownResults, PARTS, Result};

pub(super) const SEGMENT_BYTES: usize = 4 << 20;
const FILE_BYTES: usize = 16 << 20;
/// How many later parts a publisher that catches up looks into for more results.
const PARTS_AHEAD: usize = 32;

/// Consecutive results of one partition.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ResultsSegment {
    pub partition: Partition,
    pub counts: Range<u64>,
    pub path: String,
    pub range: Range<u64>,
    pub raw_bytes: usize,
    pub checksum: u64,
}

impl CheckpointStore {
    /// A few MiB of a partition's results, in order. The first element holds result number `count`,
    /// and may start before it. Empty if the newest complete checkpoint does not reach that far.
    ///
    /// Fails with [`CheckpointStoreError::Missing`] if the result was released and collected.
    pub async fn results_from(&self, partition: Partition, count: u64) -> Result<Vec<Results>> {
        self.results_after(partition, count, None).await
    }

    /// Like [`CheckpointStore::results_from`], but it looks first in the checkpoints from `epoch`
    /// on, oldest first, and joins the small pieces of several. A publisher that has days to catch
    /// up on thus reads each part about once.
    pub async fn results_after(
        &self,
        partition: Partition,
        count: u64,
        epoch: Option<Epoch>,
    ) -> Result<Vec<Results>> {
        let mut results =
            self.results_around(partition, count, epoch, &KnownResults::default()).await?;
        results.retain(|results| results.end() > count);
        Ok(results.iter().map(Results::rendered).collect())
    }

    /// As [`CheckpointStore::results_after`], with the earlier results that were read along with
    /// those, and perhaps compact. It notes the partition's segments that it has `passed`.
    pub(super) async fn results_around(
        &self,
        partition: Partition,
        count: u64,
        epoch: Option<Epoch>,
        passed: &KnownResults,
    ) -> Result<Vec<Results>> {
        for parcel in self.objects.outbox.parcels() {
            let holds =
                |it: &&ResultsSegment| it.partition == partition && it.counts.contains(&count);
            if let Some(segment) = parcel.results.get().and_then(|all| all.iter().find(holds)) {
                return self.read_segment(segment.clone()).await;
            }
        }
        match self.results_in_parts(partition, count, epoch, passed).await {
            Err(error) if error.is_damage() => {
                self.tail_around(partition, count).await?.ok_or(error)
            }
            found => found,
        }
    }

    async fn results_in_parts(
        &self,
        partition: Partition,
        count: u64,
        epoch: Option<Epoch>,
        passed: &KnownResults,
    ) -> Result<Vec<Results>> {
        let newest = self.newest_manifest().await?;
        let mut counts = newest.checkpoint.lanes.iter().flat_map(LaneState::result_counts);
        let Some((_, end)) = counts.find(|&(it, end)| it == partition && end > count) else {
            return Ok(Vec::new());
        };
        let sequencer =
            newest.layout.slots_of(newest.layout.sequencer_of(newest.layout.lane_of(partition)));
        let listed = self.objects.list(PARTS).await?;
        let mut names: Vec<_> =
            listed.iter().filter_map(|it| LayerName::parse(it.stem())).collect();
        names.sort_by_key(|name| {
            let soon_after = epoch.filter(|&epoch| epoch <= name.to).map(|_| Reverse(name.to));
            (name.slots != sequencer, Reverse(soon_after), Reverse(name.to))
        });
        let mut parts = stream::iter(names)
            .map(|name| async move { self.objects.find::<PartRecord>(&name.index_path()).await })
            .buffered(REQUESTS_AT_ONCE);
        let (mut found, mut next, mut bytes) = (Vec::new(), count, 0);
        let mut parts_left = if epoch.is_some() { PARTS_AHEAD } else { 1 };
        let mut corrupt = None;
        while let Some(part) = parts.next().await {
            let part = match part {
                Err(error) if error.is_damage() => {
                    corrupt = Some(error);
                    None
                }
                part => part?,
            };
            for segment in part.into_iter().flat_map(|part| part.results) {
                if segment.partition == partition && segment.counts.end <= end {
                    passed.note(&segment);
                }
                let fits = found.is_empty()
                    || (segment.counts.start == next && bytes + segment.raw_bytes <= SEGMENT_BYTES);
                if segment.partition == partition && segment.counts.contains(&next) && fits {
                    (next, bytes) = (segment.counts.end, bytes + segment.raw_bytes);
                    found.push(segment);
                }
            }
            parts_left -= usize::from(!found.is_empty());
            if parts_left == 0 || next >= end || bytes > SEGMENT_BYTES / 2 {
                break;
            }
        }
        if !found.is_empty() {
            return self.read_segments(found).await;
        }
        let (url, stream, index) = (self.url(), partition.stream.0, partition.index);
        let (kind, topic) = match partition.output {
            OutputKind::Results => ("result", "stream"),
            OutputKind::Posted => ("posted result", "stream"),
            OutputKind::Emitted => ("record", "output"),
        };
        let what = format!("{kind} {count} of {topic} {stream}, partition {index}, in {url}");
        Err(corrupt.unwrap_or(CheckpointStoreError::Missing { what }))
    }

    /// For each partition that has had results, the number of the first from which on all are kept.
    pub async fn oldest_results(&self) -> Result<BTreeMap<Partition, u64>> {
        let newest = self.newest_manifest().await?.checkpoint;
        let listed = self.objects.list(PARTS).await?;
        let parts = stream::iter(listed.iter().filter_map(|it| LayerName::parse(it.stem())))
            .map(|name| async move { self.objects.find::<PartRecord>(&name.index_path()).await });
        let parts: Vec<_> = parts.buffered(REQUESTS_AT_ONCE).try_collect().await?;
        let mut segments: Vec<_> = parts.into_iter().flatten().flat_map(|it| it.results).collect();
        segments.extend(self.tails().await?);
        Ok(oldest_in(segments, &newest))
    }

    /// Fails unless the results of a part's posted events are as they were written.
    pub(super) async fn check_posted_results(&self, index_path: &str) -> Result<()> {
        let record: Option<PartRecord> = self.objects.find(index_path).await?;
        let segments = record.into_iter().flat_map(|it| it.results);
        for ResultsSegment { path, range, checksum, .. } in
            segments.filter(|it| it.partition.is_posted())
        {
            self.objects.get_checked(&path, range, checksum).await?;
        }
        Ok(())
    }

    pub(super) async fn read_segments(
        &self,
        segments: Vec<ResultsSegment>,
    ) -> Result<Vec<Results>> {
        let reads = stream::iter(segments).map(|segment| self.read_segment(segment));
        reads.buffered(REQUESTS_AT_ONCE).try_concat().await
    }

    pub(super) async fn read_segment(&self, segment: ResultsSegment) -> Result<Vec<Results>> {
        let ResultsSegment { path, range, checksum, .. } = &segment;
        let stored = self.objects.get_checked(path, range.clone(), *checksum).await?;
        let objects = self.objects.clone();
        let decode = move || segment.decode(&stored).map_err(|e| objects.corrupt(&segment.path, e));
        spawn_blocking(decode).await
    }
}

/// For each partition of a checkpoint, the first result from which on `segments` hold all.
pub(super) fn oldest_in(
    mut segments: Vec<ResultsSegment>,
    checkpoint: &Checkpoint,
) -> BTreeMap<Partition, u64> {
    let mut oldest: BTreeMap<_, _> =
        checkpoint.lanes.iter().flat_map(LaneState::result_counts).collect();
    segments.sort_by_key(|segment| Reverse(segment.counts.end));
    for ResultsSegment { partition, counts, .. } in segments {
        if let Some(first) = oldest.get_mut(&partition).filter(|first| **first <= counts.end) {
            *first = counts.start.min(*first);
        }
    }
    oldest
}

impl ResultsSegment {
    fn decode(&self, stored: &[u8]) -> Result<Vec<Results>, String> {
        let raw = zstd::bulk::decompress(stored, self.raw_bytes).map_err(|e| e.to_string())?;
        Results::decode_all(&raw.into()).map_err(|error| error.to_string())
    }
}

pub(super) fn digest_results(results: &[Results]) -> u64 {
    // The digest does not depend on how results are cut, since replicas may cut them differently.
    let mut hasher = Xxh3::new();
    for pieces in results.chunk_by(|a, b| (a.epoch, a.partition) == (b.epoch, b.partition)) {
        Results::encode_joined(pieces, |bytes| hasher.update(bytes));
    }
    hasher.digest()
}

/// Uploads a part's results, and shows each file to `keep`. It blocks.
pub(super) fn write_results(
    uploads: &mut Uploads,
    name: &LayerName,
    results: &[Results],
    keep: impl Fn(&str, &[u8]),
) -> Result<Vec<ResultsSegment>> {
    let mut sorted: Vec<&Results> = results.iter().collect();
    sorted.sort_by_key(|results| (results.partition, results.first));
    let mut rest = sorted.as_slice();
    let (mut segments, mut encoded) = (Vec::new(), Vec::new());
    while !rest.is_empty() {
        let (mut file, first_segment) = (Vec::new(), segments.len());
        while !rest.is_empty() && file.len() < FILE_BYTES {
            let segment = take_segment(&mut rest, &mut file, &mut encoded);
            segments.push(segment.expect("any bytes can be compressed"));
        }
        let path = name.file_path(xxh3_64(&file), "results");
        keep(&path, &file);
        uploads.send_twice(&path, Bytes::from(file))?;
        segments[first_segment..].iter_mut().for_each(|segment| segment.path.clone_from(&path));
    }
    Ok(segments)
}

/// Moves one segment's worth of `rest` to the end of `file`, which has no path yet.
pub(super) fn take_segment(
    rest: &mut &[&Results],
    file: &mut Vec<u8>,
    encoded: &mut Vec<u8>,
) -> io::Result<ResultsSegment> {
    let (partition, mut counts) = (rest[0].partition, rest[0].first..rest[0].first);
    encoded.clear();
    while let Some((results, later)) = rest.split_first()
        && (results.partition, results.first) == (partition, counts.end)
        && encoded.len() < SEGMENT_BYTES
    {
        results.encode(encoded);
        (counts.end, *rest) = (results.end(), later);
    }
    let (start, raw_bytes) = (file.len(), encoded.len());
    let mut compressor = match Probe::default().finds_repeats(encoded) {
        true => compressor()?,
        false => zstd::bulk::Compressor::new(zstd::zstd_safe::min_c_level())?,
    };
    file.extend_from_slice(&compressor.compress(encoded)?);
    let (range, checksum) = (start as u64..file.len() as u64, xxh3_64(&file[start..]));
    Ok(ResultsSegment { partition, counts, path: String::new(), range, raw_bytes, checksum })
}

/// A compressor that suits events and results.
pub(super) fn compressor() -> io::Result<zstd::bulk::Compressor<'static>> {
    let mut compressor = zstd::bulk::Compressor::new(1)?;
    // Short matches in random ids are accidental, and cost both time and bytes. Real repeats lie
    // close together.
    compressor.set_parameter(CParameter::MinMatch(7))?;
    compressor.set_parameter(CParameter::HashLog(12))?;
    Ok(compressor)
}
