//! One copy's folder: raft-log's segments in `wal`, and the copy's identity in `disk-id`.

use std::fs::{self, File};
use std::io::{self, BufReader, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use ledgerline_security::resources::is_shortage;
use raft_log::api::raft_log_writer::RaftLogWriter;
use raft_log::codeq::{Decode, Encode};
use raft_log::{RaftLog, RaftLogRecord};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};

use crate::raft::{LogId, Payload, Snapshot, SnapshotMeta, Vote, record_of};
use crate::wire::frame::invalid;
use crate::{History, Label, MAX_RECORD_BYTES, Member};

const WAL: &str = "wal";
const DISK_ID: &str = "disk-id";

const SECTOR_BYTES: usize = 512;
/// What every entry takes besides its contents: two [`Stored`] headers, a type and a checksum.
const FRAMING_BYTES: u64 = 8 + 8 + 4 + 8;

pub(super) type Wal = RaftLog<WalTypes>;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct WalTypes;

impl raft_log::Types for WalTypes {
    type LogId = Stored<LogId>;
    type LogPayload = Stored<Payload>;
    type Vote = Stored<Vote>;
    type UserData = Stored<Summary>;
    type Callback = mpsc::SyncSender<io::Result<()>>;

    fn log_index(id: &Self::LogId) -> u64 {
        id.0.index
    }

    /// Never more than the entry takes in its segment, which [`open_wal`] relies on.
    fn payload_size(payload: &Self::LogPayload) -> u64 {
        FRAMING_BYTES + record_of(&payload.0).map_or(0, |record| record.len() as u64)
    }
}

/// A snapshot, and the last entry that is known to be committed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Summary {
    snapshot: (SnapshotMeta, u64, Vec<Member>, u16, History),
    committed: Option<LogId>,
    /// Format 3 ends before this.
    #[serde(deserialize_with = "zero_if_absent")]
    label: Label,
}

fn zero_if_absent<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Label, D::Error> {
    Ok(Label::deserialize(deserializer).unwrap_or(0))
}

impl Summary {
    pub fn new(snapshot: Snapshot, committed: Option<LogId>) -> Summary {
        let Snapshot { meta, first, assigned, lanes, history, label } = snapshot;
        Summary { snapshot: (meta, first, assigned, lanes, history), committed, label }
    }

    pub fn into_parts(self) -> (Snapshot, Option<LogId>) {
        let Summary { snapshot: (meta, first, assigned, lanes, history), committed, label } = self;
        (Snapshot { meta, first, assigned, lanes, history, label }, committed)
    }
}

/// A value inside one of raft-log's records, which have checksums.
///
/// The length is written twice. A damaged one could point past the end of the file, and raft-log
/// would take that for a torn write and silently drop all that follows.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Stored<T>(pub T);

impl<T: Serialize> Encode for Stored<T> {
    fn encode<W: Write>(&self, mut writer: W) -> io::Result<usize> {
        let body = postcard::to_stdvec(&self.0).map_err(invalid)?;
        let length = body.len() as u32;
        writer.write_all([length.to_le_bytes(), (!length).to_le_bytes()].as_flattened())?;
        writer.write_all(&body)?;
        Ok(8 + body.len())
    }
}

impl<T: DeserializeOwned> Decode for Stored<T> {
    fn decode<R: Read>(mut reader: R) -> io::Result<Self> {
        let mut header = [[0; 4]; 2];
        reader.read_exact(header.as_flattened_mut())?;
        let [length, inverse] = header.map(u32::from_le_bytes);
        if length != !inverse || length as usize > 2 * MAX_RECORD_BYTES {
            return Err(invalid("a length is damaged"));
        }
        let mut body = vec![0; length as usize];
        reader.read_exact(&mut body)?;
        postcard::from_bytes(&body).map(Stored).map_err(invalid)
    }
}

pub(super) fn open_wal(dir: &Path, segment_bytes: usize) -> io::Result<Wal> {
    fs::create_dir_all(dir.join(WAL))?;
    let mut config = raft_log::Config::new(dir.join(WAL).display());
    // Starting a segment costs extra fsyncs. Segment sizes are random, so that the copies pay that
    // cost at different entries and a majority is always quick.
    let chunk_bytes = rand::random_range(segment_bytes / 2..=segment_bytes);
    config.wal.chunk_max_size = Some(chunk_bytes);
    config.wal.read_buffer_size = Some(1 << 20);
    // Our writer does the batching.
    config.wal.flush_batch_wait = Some(Duration::ZERO);
    // raft-log reads the open segment's entries only from its cache. Before 0.4.7 it also evicts
    // them, oldest first, if they replaced a tail of a later term. So the cache must have room for
    // a whole segment, including a larger one that was left open by an earlier start.
    let open_bytes =
        segments(dir)?.last().map_or(Ok(0), |path| fs::metadata(path).map(|it| it.len()))?;
    config.log_cache_capacity = Some(chunk_bytes.max(open_bytes as usize));
    config.log_cache_max_items = Some(usize::MAX);
    RaftLog::open(Arc::new(config))
}

/// Drops the entries up to `last`, which a snapshot covers.
///
/// openraft 0.10.2 installs a snapshot over a shorter tail of a later term without truncating that
/// tail. raft-log compares log ids and not indexes, so it would keep the tail's id as the log's end.
pub(super) fn purge(wal: &mut Wal, last: LogId) -> io::Result<()> {
    wal.purge(Stored(last))?;
    if wal.log_state().last().is_some_and(|end| end.0.index < last.index) {
        wal.truncate(last.index + 1)?;
    }
    Ok(())
}

/// The end of what has been written. A snapshot is acknowledged before the purge that follows it.
pub(super) fn end(wal: &Wal) -> Option<LogId> {
    let state = wal.log_state();
    let snapshot = state.user_data.as_ref().and_then(|it| it.0.snapshot.0.last_log_id);
    let ends = snapshot.into_iter().chain(state.last().map(|last| last.0));
    ends.max_by_key(|last| last.index)
}

/// Oldest first.
fn segments(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let mut segments = Vec::new();
    for entry in fs::read_dir(dir.join(WAL))? {
        segments.push(entry?.path());
    }
    segments.retain(|path| path.extension().is_some_and(|extension| extension == "wal"));
    segments.sort();
    Ok(segments)
}

/// Whether a segment that is still being written holds much of the copy's space.
pub(super) fn is_worth_ending_segment(wal: &Wal, segment_bytes: usize) -> bool {
    let stat = wal.stat();
    stat.closed_chunks.len() <= 1 && stat.open_chunk.size > segment_bytes as u64 / 64
}

/// Starts a new segment, so that a trim can delete the current one. raft-log does that only when a
/// write leaves a segment full, so this opens the log with the smallest of segments for one write.
pub(super) fn end_segment(wal: Wal, dir: &Path, segment_bytes: usize) -> io::Result<Wal> {
    drop(wal);
    let mut wal = open_wal(dir, 2)?;
    let saved = wal.save_user_data(wal.log_state().user_data.clone());
    saved.and_then(|_| sync(&mut wal)?()).map_err(|error| super::cause_of(&wal, error))?;
    drop(wal);
    open_wal(dir, segment_bytes)
}

/// Begins an fsync. Its result can be awaited without the lock on the log.
pub(super) fn sync(wal: &mut Wal) -> io::Result<impl FnOnce() -> io::Result<()> + use<>> {
    let (done, result) = mpsc::sync_channel(1);
    let fsyncs = !planted!("entries-are-written-and-not-fsynced");
    wal.flush(fsyncs && !planted!("a-log-server-does-not-sync"), Some(done))?;
    Ok(move || result.recv().unwrap_or(Err(io::ErrorKind::BrokenPipe.into())))
}

/// The number that names this copy. It is drawn anew if it is missing or garbled, or the copy is
/// empty. A new one says that the copy may have lost entries, so a failed read must not draw one.
pub(super) fn disk_id(dir: &Path, is_empty: bool) -> io::Result<u64> {
    let path = dir.join(DISK_ID);
    let found = match fs::read(&path) {
        Ok(bytes) => String::from_utf8_lossy(&bytes).trim().parse().ok(),
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        Err(error) => return Err(error),
    };
    if let Some(id) = found.filter(|_| !is_empty) {
        return Ok(id);
    }
    let (id, mut file) = (rand::random(), File::create(&path)?);
    writeln!(file, "{id}")?;
    file.sync_all()?;
    dir.ancestors().take(2).try_for_each(sync_dir)?;
    Ok(id)
}

pub(crate) fn sync_dir(dir: &Path) -> io::Result<()> {
    File::open(dir)?.sync_all()
}

/// Whether the files are at fault, and not the disk or the operating system.
pub(crate) fn is_damage(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidData, InvalidInput, Other, UnexpectedEof};
    matches!(error.kind(), InvalidData | InvalidInput | Other | UnexpectedEof)
        && !is_shortage(error)
}

/// Cuts the log off before its first bad record. Says whether that was only a torn write.
///
/// A power loss can leave sectors of the last, unsynced write as zeros, which raft-log tolerates
/// only from a record's start. Any other damage may have taken acknowledged entries, so the copy
/// loses its identity, and what is cut off is kept for a person to look at.
pub(super) fn cut_at_damage(dir: &Path) -> io::Result<bool> {
    let segments = segments(dir)?;
    for (position, path) in segments.iter().enumerate() {
        let Some((good_bytes, has_hole)) = first_bad_record(path)? else { continue };
        let is_torn = has_hole && position + 1 == segments.len();
        if !is_torn && !planted!("a-damaged-copy-keeps-its-identity") {
            forget_identity(dir)?;
            let aside = empty_aside(dir)?;
            fs::create_dir(&aside)?;
            let kept = |path: &Path| aside.join(path.file_name().unwrap_or_default());
            fs::copy(path, kept(path))?;
            for later in segments[position + 1..].iter().rev() {
                fs::rename(later, kept(later))?;
            }
        }
        let file = File::options().write(true).open(path)?;
        file.set_len(good_bytes)?;
        file.sync_all()?;
        sync_dir(&dir.join(WAL))?;
        return Ok(is_torn);
    }
    Ok(false)
}

/// Where the first bad record starts, and whether a sector of it was never written.
fn first_bad_record(path: &Path) -> io::Result<Option<(u64, bool)>> {
    let mut reader = BufReader::new(File::open(path)?);
    let (size, mut start) = (reader.get_ref().metadata()?.len(), 0);
    while start < size {
        match RaftLogRecord::<WalTypes>::decode(&mut reader) {
            Ok(_) => start = reader.stream_position()?,
            Err(error) if !is_damage(&error) => return Err(error),
            Err(_) => {
                let sector = SECTOR_BYTES as u64;
                let end = reader.stream_position()?.next_multiple_of(sector);
                let mut bad = Vec::new();
                reader.seek(SeekFrom::Start(start))?;
                reader.take(end - start).read_to_end(&mut bad)?;
                let (head, rest) = bad.split_at(bad.len().min((sector - start % sector) as usize));
                // Every record starts with three zeros.
                let mut sectors = rest.chunks(SECTOR_BYTES).chain((head.len() > 3).then_some(head));
                return Ok(Some((start, sectors.any(|bytes| bytes.iter().all(|&byte| byte == 0)))));
            }
        }
    }
    Ok(None)
}

fn forget_identity(dir: &Path) -> io::Result<()> {
    ignore_missing(fs::remove_file(dir.join(DISK_ID)))?;
    sync_dir(dir)
}

/// Moves a copy out of the way, in place of the last one that was.
pub(crate) fn set_aside(dir: &Path) -> io::Result<()> {
    fs::rename(dir, empty_aside(dir)?)
}

pub(crate) fn delete(dir: &Path) -> io::Result<()> {
    forget_identity(dir)?;
    fs::remove_dir_all(dir)
}

fn empty_aside(dir: &Path) -> io::Result<PathBuf> {
    let aside = dir.with_extension("set-aside");
    ignore_missing(fs::remove_dir_all(&aside))?;
    Ok(aside)
}

fn ignore_missing(result: io::Result<()>) -> io::Result<()> {
    result
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
