//! Writing in the background, so that the order log's fsyncs do not wait on a disk that they share.
//!
//! An fsync waits for whatever the disk was given before it. So a process gives it only one small
//! piece of background work at a time, and waits until that is done.
//!
//! On a disk that is slow, or that others flood, that would starve checkpoints, and events would
//! soon wait for those instead. So it holds only while they [keep up](Unstored).

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::uncached::UncachedWriter;

/// A few milliseconds of a disk's time. With half as much, writing was nearly half as fast.
const PIECE_BYTES: usize = 2 << 20;
/// Less than this delays nobody, and need not wait for a turn.
const SMALL_BYTES: usize = 128 << 10;
/// However long a sync takes, pieces are large enough for this rate, up to the largest.
const LEAST_BYTES_PER_SECOND: f64 = (32 << 20) as f64;
const LARGEST_PIECE_BYTES: usize = 64 << 20;
/// While one checkpoint is stored, the next may be sorted and uploaded. A third means a backlog.
const BACKLOG_CHECKPOINTS: usize = 3;
/// About how far back [`busy_percent`] looks.
const MEMORY: Duration = Duration::from_secs(10);

static TURN: Mutex<()> = Mutex::new(());
static USE: Mutex<Use> = Mutex::new(Use { share: 0.0, since: None, waiting: 0 });
static UNSTORED: AtomicUsize = AtomicUsize::new(0);

/// Stands for a checkpoint that has yet to be written. While there are several, nothing yields.
pub struct Unstored(());

impl Unstored {
    /// Counts one, until this is dropped.
    pub fn begin() -> Unstored {
        UNSTORED.fetch_add(1, Relaxed);
        Unstored(())
    }
}

impl Drop for Unstored {
    fn drop(&mut self) {
        UNSTORED.fetch_sub(1, Relaxed);
    }
}

fn yields() -> bool {
    UNSTORED.load(Relaxed) < BACKLOG_CHECKPOINTS
}

/// A moving average of whether any thread waits for the disk.
struct Use {
    share: f64,
    since: Option<Instant>,
    waiting: usize,
}

impl Use {
    fn update(&mut self) -> &mut Use {
        let now = Instant::now();
        let passed = self.since.replace(now).map_or(Duration::ZERO, |since| now - since);
        let (target, kept) =
            (f64::from(self.waiting > 0), (-passed.div_duration_f64(MEMORY)).exp());
        self.share = target + (self.share - target) * kept;
        self
    }
}

/// Runs work that keeps the disk busy, such as a sync or the deletion of a large file, once no
/// other thread of this process does.
pub fn in_turn<T>(work: impl FnOnce() -> T) -> T {
    let _turn = yields().then(|| TURN.lock());
    measured(work)
}

/// Runs small writes and syncs at once, and counts their time as spent waiting for the disk.
pub fn measured<T>(work: impl FnOnce() -> T) -> T {
    USE.lock().update().waiting += 1;
    let outcome = work();
    USE.lock().update().waiting -= 1;
    outcome
}

/// How much of the last seconds this process's background work spent waiting for the disk. Near
/// 100, the disk is what limits that work.
pub fn busy_percent() -> u8 {
    (USE.lock().update().share * 100.0).round() as u8
}

/// A file that is synced piece by piece as it is written. It usually stays in the page cache.
pub struct BackgroundFile {
    file: File,
    unsynced_bytes: usize,
    piece_bytes: usize,
}

impl BackgroundFile {
    /// Writes from the file's position on.
    pub fn new(file: File) -> BackgroundFile {
        BackgroundFile { file, unsynced_bytes: 0, piece_bytes: PIECE_BYTES }
    }

    /// Fills the new file at `path` with bytes that will seldom be read, and leaves them out of the page
    /// cache if it can. It still has to be synced.
    pub fn fill_uncached(&mut self, path: &Path, bytes: &[u8]) -> io::Result<()> {
        if bytes.len() < PIECE_BYTES {
            return self.write_all(bytes);
        }
        let (mut writer, mut position) = (UncachedWriter::default(), 0);
        while position < bytes.len() {
            let piece = &bytes[position..bytes.len().min(position + 2 * PIECE_BYTES)];
            if !in_turn(|| writer.write_at((&self.file, path), &[piece], position as u64))? {
                self.unsynced_bytes += piece.len();
                self.sync()?;
            }
            position += piece.len();
        }
        Ok(())
    }

    /// Makes all that was written durable.
    pub fn sync(&mut self) -> io::Result<()> {
        if std::mem::take(&mut self.unsynced_bytes) < SMALL_BYTES {
            return measured(|| self.file.sync_data());
        }
        in_turn(|| {
            let (began, outcome) = (Instant::now(), self.file.sync_data());
            let bytes = (began.elapsed().as_secs_f64() * LEAST_BYTES_PER_SECOND) as usize;
            self.piece_bytes = bytes.clamp(PIECE_BYTES, LARGEST_PIECE_BYTES);
            outcome
        })
    }
}

impl Write for BackgroundFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.unsynced_bytes >= if yields() { self.piece_bytes } else { LARGEST_PIECE_BYTES } {
            self.sync()?;
        }
        let written = self.file.write(&bytes[..bytes.len().min(PIECE_BYTES / 8)])?;
        self.unsynced_bytes += written;
        Ok(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
