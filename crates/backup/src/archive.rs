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
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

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

const ARCHIVE: &str = "backups/log";
const MAGIC: &[u8] = b"LLA\x01";
const PIECE_BYTES: usize = 4 << 20;
const PIECES_AHEAD: usize = 2;

/// A file with all of a lane's records in a range of offsets.
struct Piece {
    path: String,
    offsets: Range<i64>,
}

fn folder(lane: LaneId) -> String {
    format!("{ARCHIVE}/{:04}", lane.0)
}

/// Oldest first.
async fn pieces(files: &Files, lane: LaneId) -> Result<Vec<Piece>> {
    let pieces = files.once().list(&folder(lane)).await?.into_iter().filter_map(|object| {
        let (from, to) = object.stem().split_once('-')?;
        let offsets = from.parse().ok()?..to.parse().ok()?;
        Some(Piece { offsets, path: object.path })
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

/// What the archive may still take. All lanes share it, as one may have all the load.
pub struct Room(AtomicU64);

impl Room {
    /// Other shards may add the records of one trim each meanwhile.
    pub async fn left(files: &Files, awaited: &[Report]) -> Result<Room> {
        let most_bytes = awaited.iter().map(|report| report.archive_bytes).max().unwrap_or(0);
        let held = files.once().list(ARCHIVE).await?;
        let held_bytes = held.iter().map(|piece| piece.bytes).sum();
        Ok(Room(most_bytes.saturating_sub(held_bytes).into()))
    }

    /// `false` if nothing was left.
    fn take(&self, bytes: u64) -> bool {
        let less = |left: u64| (left > 0).then(|| left.saturating_sub(bytes));
        self.0.fetch_update(Relaxed, Relaxed, less).is_ok()
    }
}

/// Archives the records before `end` that a backup lacks. `false` if the `room` did not last for them.
pub async fn add(
    (log, files): (&dyn LogSource, &Files),
    (awaited, room): (&[Report], &Room),
    lane: LaneId,
    end: i64,
) -> Result<bool> {
    let mut from = awaited.iter().map(|report| lacks_from(report, lane)).min().unwrap_or(end);
    from = pieces(files, lane).await?.iter().map(|piece| piece.offsets.end).fold(from, i64::max);
    if from < end && !room.take(0) {
        return Ok(false);
    }
    let (mut stream, mut records, mut bytes) = (log.read(lane, from), Vec::new(), 0);
    while from < end {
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
                if !room.take(std::mem::take(&mut bytes) as u64) {
                    return Ok(false);
                }
                let path = format!("{}/{from:020}-{:020}.log", folder(lane), offset + 1);
                files.upload(&path, encode(&std::mem::take(&mut records))).await?;
                from = offset + 1;
            }
        }
    }
    Ok(true)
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

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::BoxFuture;
    use ledgerline_config::CheckpointsConfig;

    use super::*;

    const RECORD_BYTES: usize = 1 << 20;

    struct EndlessLog;

    impl LogSource for EndlessLog {
        fn read(&self, _: LaneId, offset: i64) -> BoxStream<'static, Result<Records>> {
            let read = |offset| {
                let records = vec![(offset, vec![0; RECORD_BYTES].into())];
                Ok(Records { records, ..Records::default() })
            };
            stream::iter(offset..).map(read).boxed()
        }

        fn end(&self, _: LaneId) -> BoxFuture<'static, Result<i64>> {
            std::future::pending().boxed()
        }

        fn now_ms(&self) -> Option<u64> {
            None
        }
    }

    #[tokio::test]
    async fn one_lane_may_take_all_the_room_and_the_others_get_only_what_is_left() {
        let folder = tempfile::tempdir().unwrap();
        let url = folder.path().display().to_string();
        let location = CheckpointsConfig { url, ..Default::default() };
        let files = CheckpointStore::open(&location).unwrap().files();
        let report = serde_json::json!({
            "url": "backup", "epoch": 1, "offsets": vec![0; 64], "current_to_ms": 0, "written_ms": 0,
            "archive_seconds": 3600, "archive_bytes": 16 * RECORD_BYTES,
        });
        let awaited = [serde_json::from_value(report).unwrap()];
        for (lane, end, fits, archived) in [(0, 12, true, 12), (1, 12, false, 4), (2, 1, false, 0)]
        {
            let room = Room::left(&files, &awaited).await.unwrap();
            let added = add((&EndlessLog, &files), (&awaited, &room), LaneId(lane), end).await;
            let last = pieces(&files, LaneId(lane)).await.unwrap().pop();
            assert_eq!(
                (added.unwrap(), last.map_or(0, |piece| piece.offsets.end)),
                (fits, archived)
            );
        }
    }
}
