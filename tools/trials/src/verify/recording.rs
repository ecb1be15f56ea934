//! Histories of HTTP clients. They hold the answers as the clients got them, and need no Kafka.
//!
//! A recording is a folder with two files for each client, `STREAM.CLIENT.events.lz4` and
//! `STREAM.CLIENT.results.lz4`, each a checksummed LZ4 frame of lines. A client waits for its
//! results before it sends again, so its events must take effect in the order of its file.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Seek, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use ledgerline_security::resources::share_of_files;
use lz4_flex::frame::{AutoFinishEncoder, BlockSize, FrameDecoder, FrameEncoder, FrameInfo};
use rayon::prelude::*;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{Feed, History, Promise, Record};
use crate::Stream;
use crate::model::Answer;

const EVENTS: &str = "events.lz4";
const RESULTS: &str = "results.lz4";
const UNFINISHED: &str = "unfinished";
const IN_DOUBT: &str = "in-doubt";
const MERGED_AT_ONCE: usize = 32;
/// So many of the files that the process may open allow one more thread to merge.
const FILES_FOR_A_THREAD: u64 = 512;

/// Writes one client's history. The files are complete once this is dropped.
pub struct Recorder {
    folder: PathBuf,
    events: AutoFinishEncoder<File>,
    results: AutoFinishEncoder<File>,
    /// Fields are dropped in order, so this goes once both files are complete.
    _unfinished: Marker,
}

/// A file that stays only if its process is killed.
struct Marker(PathBuf);

impl Drop for Marker {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.0);
    }
}

impl Recorder {
    /// Adds a client to the recording in `folder`.
    pub fn create(folder: &Path, stream: Stream) -> Result<Recorder> {
        let client = rand::random::<u64>();
        let path = |suffix| folder.join(format!("{}.{client:016x}.{suffix}", stream.name()));
        let marked = fs::create_dir_all(folder).and_then(|()| fs::write(path(UNFINISHED), ""));
        marked.with_context(|| cannot_record(folder))?;
        let _unfinished = Marker(path(UNFINISHED));
        let create = |suffix| File::create_new(path(suffix)).map(|it| encoder(it).auto_finish());
        let create = |suffix| create(suffix).with_context(|| cannot_record(folder));
        Ok(Recorder {
            folder: folder.into(),
            events: create(EVENTS)?,
            results: create(RESULTS)?,
            _unfinished,
        })
    }

    /// Records events that are about to be sent, one on each line.
    pub fn sending(&mut self, lines: &[u8]) -> Result<()> {
        append(&mut self.events, lines).with_context(|| cannot_record(&self.folder))
    }

    /// Records their results, one on each line.
    pub fn answered(&mut self, lines: &[u8]) -> Result<()> {
        append(&mut self.results, lines).with_context(|| cannot_record(&self.folder))
    }

    /// Records that events may have taken effect without their results being seen.
    pub fn in_doubt(&self) -> Result<()> {
        fs::write(self.folder.join(IN_DOUBT), "").with_context(|| cannot_record(&self.folder))
    }
}

fn encoder(file: File) -> FrameEncoder<File> {
    let frame = FrameInfo::new().block_size(BlockSize::Max64KB).block_checksums(true);
    FrameEncoder::with_frame_info(frame, file)
}

fn append(file: &mut impl Write, lines: &[u8]) -> std::io::Result<()> {
    file.write_all(lines)?;
    if lines.ends_with(b"\n") { Ok(()) } else { file.write_all(b"\n") }
}

fn cannot_record(folder: &Path) -> String {
    format!("cannot write the recording in {}", folder.display())
}

/// The histories of the recording in `folder`. Many clients are first merged into a few, in
/// temporary files, since each history costs two open files, a thread and a megabyte.
pub fn histories(folder: &Path) -> Result<Vec<History>> {
    let (clients, mut histories) = (clients(folder)?, Vec::new());
    for of_stream in clients.chunk_by(|one, other| one.stream == other.stream) {
        let parts = of_stream.par_chunks(of_stream.len().div_ceil(MERGED_AT_ONCE));
        let parts = parts.with_min_len(MERGED_AT_ONCE / share_of_files(FILES_FOR_A_THREAD));
        histories.extend(parts.map(open_as_one).collect::<Result<Vec<_>>>()?);
    }
    Ok(histories)
}

/// One client's files.
struct Client {
    stream: Stream,
    /// Their path, up to the suffix.
    stem: PathBuf,
}

impl Client {
    fn open(&self) -> Result<History> {
        let open = |suffix| {
            let path = self.stem.with_added_extension(suffix);
            File::open(&path).map(lines).with_context(|| format!("cannot read {}", path.display()))
        };
        let (name, stream) = (self.stem.display().to_string(), self.stream);
        Ok(History { name, stream, inputs: open(EVENTS)?, results: open(RESULTS)? })
    }
}

/// The clients of a recording, by stream.
fn clients(folder: &Path) -> Result<Vec<Client>> {
    let shown = folder.display();
    ensure!(
        !folder.join(IN_DOUBT).exists(),
        "{shown} lacks the results of a batch whose outcome is unknown, so the serial order is unknown"
    );
    let mut clients = Vec::new();
    for file in fs::read_dir(folder).with_context(|| format!("cannot read {shown}"))? {
        let name = file?.file_name().to_string_lossy().into_owned();
        ensure!(
            !name.ends_with(UNFINISHED),
            "the `bench` that recorded {shown} still runs or was killed, so events may be missing"
        );
        let stem = [EVENTS, RESULTS].iter().find_map(|it| name.strip_suffix(it)?.strip_suffix('.'));
        let Some(stem) = stem else { continue };
        let stream = stem.split('.').next().and_then(Stream::named);
        let stream = stream.with_context(|| format!("{name} in {shown} names no stream"))?;
        clients.push(Client { stream, stem: folder.join(stem) });
    }
    ensure!(!clients.is_empty(), "{shown} holds no recording; make one with `bench --record`");
    clients.sort_by(|one, other| one.stem.cmp(&other.stem));
    clients.dedup_by(|one, other| one.stem == other.stem);
    Ok(clients)
}

fn open_as_one(clients: &[Client]) -> Result<History> {
    if let [client] = clients {
        return client.open();
    }
    let parts = clients.chunks(clients.len().div_ceil(MERGED_AT_ONCE));
    merge(parts.map(open_as_one).collect::<Result<_>>()?)
}

/// Joins one stream's histories by the places of their results. Each keeps its own order, so a
/// place that falls within one of them also falls in the whole.
fn merge(mut parts: Vec<History>) -> Result<History> {
    let next = |index: usize, part: &mut History| {
        let (mut event, mut result) = (Record::default(), Record::default());
        let has_event = part.inputs.read(&mut event, false)?;
        if has_event != part.results.read(&mut result, has_event)? {
            let evidence = format!("{} does not have as many results as events", part.name);
            return Promise::OneResultEach.broken(evidence);
        }
        let place = Answer::parse(&result.value).ok().map(|answer| answer.place);
        Ok(has_event.then_some(Reverse((place, index, event.value, result.value))))
    };
    let mut heads = BinaryHeap::new();
    for (index, part) in parts.iter_mut().enumerate() {
        heads.extend(next(index, part)?);
    }
    let no_room =
        "cannot merge the recording in a temporary file; set TMPDIR to a folder with room";
    let create = || tempfile::tempfile().map(encoder).context(no_room);
    let (mut events, mut results) = (create()?, create()?);
    while let Some(Reverse((_, index, event, result))) = heads.pop() {
        append(&mut events, &event)
            .and_then(|()| append(&mut results, &result))
            .context(no_room)?;
        heads.extend(next(index, &mut parts[index])?);
    }
    let read_back = |written: FrameEncoder<File>| {
        let mut file = written.finish().context(no_room)?;
        anyhow::Ok(file.rewind().map(|()| lines(file))?)
    };
    let stream = parts[0].stream;
    let name = format!("the recorded clients of {}", stream.name());
    Ok(History { name, stream, inputs: read_back(events)?, results: read_back(results)? })
}

/// Checks that the topics of posted events hold just what was recorded, byte for byte, once each.
pub fn ensure_published(folder: &Path, published: Vec<History>) -> Result<()> {
    let recorded = fingerprint(clients(folder)?.par_iter().map(Client::open))?;
    match (recorded, fingerprint(published.into_par_iter().map(Ok))?) {
        (recorded, published) if recorded == published => Ok(()),
        ((recorded, _), (published, _)) => Promise::OneResultEach.broken(format!(
            "the {published} events and results in the `.posted` topics are not the {recorded} \
             that were recorded"
        )),
    }
}

/// How many events there are, and a sum of their hashes, in which order does not count.
fn fingerprint(histories: impl ParallelIterator<Item = Result<History>>) -> Result<(u64, u64)> {
    let of_one = |mut history: History| {
        let (mut event, mut result) = (Record::default(), Record::default());
        let (mut count, mut sum) = (0, 0u64);
        while history.inputs.read(&mut event, false)? && history.results.read(&mut result, true)? {
            let seed = xxh3_64(&event.value) ^ history.stream as u64;
            (count, sum) = (count + 1, sum.wrapping_add(xxh3_64_with_seed(&result.value, seed)));
        }
        Ok((count, sum))
    };
    let add =
        |one: (u64, u64), other: (u64, u64)| Ok((one.0 + other.0, one.1.wrapping_add(other.1)));
    histories.map(|history| of_one(history?)).try_reduce(|| (0, 0), add)
}

struct Lines(BufReader<FrameDecoder<File>>);

fn lines(file: File) -> Box<dyn Feed> {
    Box::new(Lines(BufReader::new(FrameDecoder::new(file))))
}

impl Feed for Lines {
    fn read(&mut self, record: &mut Record, _expected: bool) -> Result<bool> {
        record.value.clear();
        let bytes = self.0.read_until(b'\n', &mut record.value)?;
        record.value.pop_if(|last| *last == b'\n');
        Ok(bytes > 0)
    }
}
