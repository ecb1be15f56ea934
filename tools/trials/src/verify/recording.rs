//! Histories of HTTP clients. They hold the answers as the clients got them, and need no Kafka.
//!
//! A recording is a folder with two files for each client, `STREAM.CLIENT.events.lz4` and
//! `STREAM.CLIENT.results.lz4`, each a checksummed LZ4 frame of lines. A client waits for its
//! results before it sends again, so its events must take effect in the order of its file.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use lz4_flex::frame::{AutoFinishEncoder, BlockSize, FrameDecoder, FrameEncoder, FrameInfo};
use rayon::prelude::*;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{Feed, History, Promise, Record};
use crate::Stream;

const EVENTS: &str = "events.lz4";
const RESULTS: &str = "results.lz4";
const UNFINISHED: &str = "unfinished";
const IN_DOUBT: &str = "in-doubt";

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
        let create = |suffix| {
            let path = path(suffix);
            let frame = FrameInfo::new().block_size(BlockSize::Max64KB).block_checksums(true);
            anyhow::Ok(FrameEncoder::with_frame_info(frame, File::create_new(path)?).auto_finish())
        };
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

fn append(file: &mut impl Write, lines: &[u8]) -> std::io::Result<()> {
    file.write_all(lines)?;
    if lines.ends_with(b"\n") { Ok(()) } else { file.write_all(b"\n") }
}

fn cannot_record(folder: &Path) -> String {
    format!("cannot write the recording in {}", folder.display())
}

/// One history for each client of the recording in `folder`.
pub fn histories(folder: &Path) -> Result<Vec<History>> {
    let shown = folder.display();
    ensure!(
        !folder.join(IN_DOUBT).exists(),
        "{shown} lacks the results of a batch whose outcome is unknown, so the serial order is unknown"
    );
    // Every run of every loader adds up to a few hundred files, which are all read at once.
    rlimit::increase_nofile_limit(u64::MAX)?;
    let mut histories = Vec::new();
    for file in fs::read_dir(folder).with_context(|| format!("cannot read {shown}"))? {
        let name = file?.file_name().to_string_lossy().into_owned();
        ensure!(
            !name.ends_with(UNFINISHED),
            "the `bench` that recorded {shown} still runs or was killed, so events may be missing"
        );
        let Some(client) = name.strip_suffix(EVENTS) else { continue };
        let stream = client.split('.').next().and_then(Stream::named);
        histories.push(History {
            stream: stream.with_context(|| format!("{name} in {shown} names no stream"))?,
            inputs: lines(&folder.join(&name))?,
            results: lines(&folder.join(format!("{client}{RESULTS}")))?,
            name,
        });
    }
    ensure!(!histories.is_empty(), "{shown} holds no recording; make one with `bench --record`");
    Ok(histories)
}

/// Checks that the topics of posted events hold just what was recorded, byte for byte, once each.
pub fn ensure_published(folder: &Path, published: Vec<History>) -> Result<()> {
    match (fingerprint(histories(folder)?)?, fingerprint(published)?) {
        (recorded, published) if recorded == published => Ok(()),
        ((recorded, _), (published, _)) => Promise::OneResultEach.broken(format!(
            "the {published} events and results in the `.posted` topics are not the {recorded} \
             that were recorded"
        )),
    }
}

/// How many events there are, and a sum of their hashes, in which order does not count.
fn fingerprint(histories: Vec<History>) -> Result<(u64, u64)> {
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
    histories.into_par_iter().map(of_one).try_reduce(|| (0, 0), add)
}

struct Lines(BufReader<FrameDecoder<File>>);

fn lines(path: &Path) -> Result<Box<dyn Feed>> {
    let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(Box::new(Lines(BufReader::new(FrameDecoder::new(file)))))
}

impl Feed for Lines {
    fn read(&mut self, record: &mut Record, _expected: bool) -> Result<bool> {
        record.value.clear();
        let bytes = self.0.read_until(b'\n', &mut record.value)?;
        record.value.pop_if(|last| *last == b'\n');
        Ok(bytes > 0)
    }
}
