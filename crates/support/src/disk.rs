//! Writing in the background, so that the order log's fsyncs do not wait on a disk that they share.
//!
//! An fsync waits for whatever the disk was given before it. So a process gives it only one small
//! piece of background work at a time, and waits until that is done.

use std::fs::File;
use std::io::{self, Write};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A few milliseconds of a disk's time. With half as much, writing was nearly half as fast.
const PIECE_BYTES: usize = 2 << 20;
/// Less than this delays nobody, and need not wait for a turn.
const SMALL_BYTES: usize = 128 << 10;
/// About how far back [`busy_percent`] looks.
const MEMORY: Duration = Duration::from_secs(10);

static TURN: Mutex<()> = Mutex::new(());
static USE: Mutex<Use> = Mutex::new(Use { share: 0.0, since: None, is_busy: false });

/// A moving average of whether anybody has the turn.
struct Use {
    share: f64,
    since: Option<Instant>,
    is_busy: bool,
}

impl Use {
    fn update(&mut self) -> &mut Use {
        let now = Instant::now();
        let passed = self.since.replace(now).map_or(Duration::ZERO, |since| now - since);
        let (target, kept) = (f64::from(self.is_busy), (-passed.div_duration_f64(MEMORY)).exp());
        self.share = target + (self.share - target) * kept;
        self
    }
}

/// Runs work that keeps the disk busy, such as a sync or the deletion of a large file, once no
/// other thread of this process does.
pub fn in_turn<T>(work: impl FnOnce() -> T) -> T {
    let _turn = TURN.lock();
    USE.lock().update().is_busy = true;
    let outcome = work();
    USE.lock().update().is_busy = false;
    outcome
}

/// How much of the last seconds this process's background work spent waiting for the disk. Near
/// 100, the disk is what limits that work.
pub fn busy_percent() -> u8 {
    (USE.lock().update().share * 100.0).round() as u8
}

/// A file that is synced piece by piece as it is written. It stays in the page cache.
pub struct BackgroundFile {
    file: File,
    unsynced_bytes: usize,
}

impl BackgroundFile {
    /// Writes from the file's position on.
    pub fn new(file: File) -> BackgroundFile {
        BackgroundFile { file, unsynced_bytes: 0 }
    }

    /// Makes all that was written durable.
    pub fn sync(&mut self) -> io::Result<()> {
        match std::mem::take(&mut self.unsynced_bytes) {
            ..SMALL_BYTES => self.file.sync_data(),
            _ => in_turn(|| self.file.sync_data()),
        }
    }
}

impl Write for BackgroundFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.unsynced_bytes == PIECE_BYTES {
            self.sync()?;
        }
        let written =
            self.file.write(&bytes[..bytes.len().min(PIECE_BYTES - self.unsynced_bytes)])?;
        self.unsynced_bytes += written;
        Ok(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
