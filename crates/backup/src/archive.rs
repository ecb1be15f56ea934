//! The *archive*: trimmed records of the order log that a backup still lacks, in the ledger's own store.
//!
//! The log holds under a minute, and must not wait for a follower. So a node that is about to trim a
//! lane first copies what some backup lacks to `backups/log/LANE/FROM-TO.log`. While the backups keep
//! up, that is nothing. Any replica may do so, also twice.
//!
//! ```text
//! piece = "LLA" version | checksum of the rest | (offset record)*
//! ```

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use ledgerline_checkpoints::{CheckpointStore, Files};
use ledgerline_order_log::{ReadError, Records};
use ledgerline_protocol::LaneId;
use ledgerline_protocol::codec::{Malformed, Put, Reader};
use xxhash_rust::xxh3::xxh3_64;

use crate::{LogSource, Report};

const MAGIC: &[u8] = b"LLA\x01";
const PIECE_BYTES: usize = 4 << 20;
const PIECES_AHEAD: usize = 2;

/// A file with all of a lane's records in a range of offsets.
struct Piece {
    path: String,
    offsets: Range<i64>,
    bytes: u64,
}

fn folder(lane: LaneId) -> String {
    format!("backups/log/{:04}", lane.0)
}

/// Oldest first.
async fn pieces(files: &Files, lane: LaneId) -> Result<Vec<Piece>> {
    let pieces = files.once().list(&folder(lane)).await?.into_iter().filter_map(|object| {
        let (from, to) = object.stem().split_once('-')?;
        let offsets = from.parse().ok()?..to.parse().ok()?;
        Some(Piece { offsets, path: object.path, bytes: object.bytes })
    });
    Ok(pieces.collect())
}

fn lacks_from(report: &Report, lane: LaneId) -> i64 {
    report.offsets.get(usize::from(lane.0)).copied().unwrap_or(0)
}

/// Whether trimming a lane before `offset` would take records from this backup.
pub fn is_due(report: &Report, lane: LaneId, offset: i64) -> bool {
    lacks_from(report, lane) < offset
}

/// Deletes the pieces of a lane that no backup lacks, and says whether any is left.
pub async fn shed(files: &Files, reports: &[Report], lane: LaneId) -> Result<bool> {
    let needed = reports.iter().map(|report| lacks_from(report, lane)).min().unwrap_or(i64::MAX);
    let (kept, spent): (Vec<_>, Vec<_>) =
        pieces(files, lane).await?.into_iter().partition(|piece| piece.offsets.end >= needed);
    files.once().delete(spent.into_iter().map(|piece| piece.path).collect()).await?;
    Ok(!kept.is_empty())
}

/// Releases the checkpoints at which the build changed, unless a backup that is awaited lacks them and
/// has room for them. It says whether any is left.
pub async fn shed_handovers(store: &CheckpointStore, awaited: &[Report]) -> Result<bool> {
    let mut is_any_left = false;
    for epoch in store.handovers().await? {
        let lacking = awaited.iter().filter(|report| report.checkpoint < Some(epoch));
        let room_bytes = lacking.map(|report| report.archive_bytes).max();
        match room_bytes {
            Some(room_bytes) if store.bytes_since(epoch).await? <= room_bytes => is_any_left = true,
            _ => store.release_handover(epoch).await?,
        }
    }
    Ok(is_any_left)
}

/// Archives the records before `end` that a backup lacks, within one of `lanes` shares of the room.
pub async fn add(
    (log, files): (&dyn LogSource, &Files),
    awaited: &[Report],
    (lane, lanes): (LaneId, u16),
    end: i64,
) -> Result<()> {
    let (awaited, held) = (awaited.iter(), pieces(files, lane).await?);
    let most_bytes = awaited.clone().map(|report| report.archive_bytes).max().unwrap_or(0);
    let held_bytes: u64 = held.iter().map(|piece| piece.bytes).sum();
    let mut room_bytes = (most_bytes / u64::from(lanes)).saturating_sub(held_bytes);
    let mut from = awaited.map(|report| lacks_from(report, lane)).min().unwrap_or(end);
    from = held.iter().map(|piece| piece.offsets.end).fold(from, i64::max);
    let (mut stream, mut records, mut bytes) = (log.read(lane, from), Vec::new(), 0);
    while from < end && room_bytes > 0 {
        let read = match stream.next().await.context("the lane can no longer be read")? {
            Err(error) => match error.downcast_ref() {
                Some(&ReadError::Trimmed { first, .. }) if first > from => {
                    (from, stream, records, bytes) = (first, log.read(lane, first), Vec::new(), 0);
                    continue;
                }
                _ => return Err(error),
            },
            Ok(read) => read.records,
        };
        for (offset, record) in read {
            bytes += record.len();
            records.push((offset, record));
            if from < end && (bytes >= PIECE_BYTES || offset + 1 >= end) {
                let path = format!("{}/{from:020}-{:020}.log", folder(lane), offset + 1);
                files.upload(&path, encode(&std::mem::take(&mut records))).await?;
                room_bytes = room_bytes.saturating_sub(std::mem::take(&mut bytes) as u64);
                from = offset + 1;
            }
        }
    }
    Ok(())
}

/// As [`LogSource::read`], but records that were trimmed come from the archive if it has them.
pub(crate) fn read(
    (log, files): (Arc<dyn LogSource>, Files),
    lane: LaneId,
    offset: i64,
) -> BoxStream<'static, Result<Records>> {
    let start = (log.read(lane, offset), offset, log, files);
    let reads = stream::try_unfold(start, move |(mut open, next, log, files)| async move {
        loop {
            match open.next().await {
                None => open = log.read(lane, next),
                Some(Ok(read)) => {
                    let next = read.records.last().map_or(next, |(offset, _)| offset + 1);
                    return Ok(Some((read, (open, next, log, files))));
                }
                Some(Err(error))
                    if matches!(error.downcast_ref(), Some(ReadError::Trimmed { .. })) =>
                {
                    open = archived(&files, lane, next).await?.ok_or(error)?;
                }
                Some(Err(error)) => return Err(error),
            }
        }
    });
    reads.boxed()
}

/// The archive's records from `offset` up to its next hole, unless that is at `offset` itself.
async fn archived(
    files: &Files,
    lane: LaneId,
    offset: i64,
) -> Result<Option<BoxStream<'static, Result<Records>>>> {
    let (mut next, mut reads) = (offset, Vec::new());
    for Piece { path, offsets, .. } in pieces(files, lane).await? {
        if !offsets.contains(&next) {
            continue;
        }
        let (files, from) = (files.clone(), std::mem::replace(&mut next, offsets.end));
        reads.push(async move {
            let mut records = decode(&files.once().get(&path).await?).map_err(|error| {
                tracing::warn!("{} is damaged: {error}", files.locate(&path));
                ReadError::Trimmed { lane: lane.0, first: offsets.end }
            })?;
            records.retain(|(offset, _)| *offset >= from);
            Ok(Records { records, ..Records::default() })
        });
    }
    Ok((!reads.is_empty()).then(|| stream::iter(reads).buffered(PIECES_AHEAD).boxed()))
}

fn encode(records: &[(i64, Bytes)]) -> Bytes {
    let mut content = Vec::new();
    content.put_list(records, |out, (offset, record)| {
        out.put_number(offset.cast_unsigned());
        out.put_bytes(record);
    });
    [MAGIC, &xxh3_64(&content).to_le_bytes(), &content].concat().into()
}

fn decode(bytes: &Bytes) -> Result<Vec<(i64, Bytes)>, Malformed> {
    let unknown = Malformed("it is in a format that this binary does not read");
    let reader = &mut Reader(bytes.strip_prefix(MAGIC).ok_or(unknown)?);
    if reader.fixed()? != xxh3_64(reader.0) {
        return Err(Malformed("it fails its checksum"));
    }
    reader.list(|reader| Ok((reader.number()?, bytes.slice_ref(reader.bytes()?))))
}
