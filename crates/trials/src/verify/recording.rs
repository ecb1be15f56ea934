//! Histories of HTTP clients. An embedded ledger has no topics to read back, so its clients record.
//!
//! A recording is a folder with two files for each client, `STREAM.CLIENT.events.lz4` and
//! `STREAM.CLIENT.results.lz4`, each a checksummed LZ4 frame of lines. A client waits for its
//! results before it sends again, so its events must take effect in the order of its file.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use lz4_flex::frame::{AutoFinishEncoder, BlockSize, FrameDecoder, FrameEncoder, FrameInfo};

use super::{Feed, History, Record};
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
        "{shown} lacks results that were lost with a connection, so the serial order is unknown"
    );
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
