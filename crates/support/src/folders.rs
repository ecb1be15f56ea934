//! Making a data folder that survives a power cut, locking it against other processes, and timing
//! its disk.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::Path;
use std::time::{Duration, Instant};

/// A killed process holds its locks until its memory is freed, and a child that it has just forked
/// holds them until the child runs its own program.
const PATIENCE: Duration = Duration::from_secs(2);

/// Syncs each new folder's name, without which a power cut could take the whole ledger.
pub fn create_durably(folder: &Path) -> io::Result<()> {
    let folder = std::path::absolute(folder)?;
    let missing = folder.ancestors().take_while(|it| !it.exists()).count();
    fs::create_dir_all(&folder)?;
    let mut parents = folder.ancestors().skip(1).take(missing);
    parents.try_for_each(|parent| File::open(parent)?.sync_all())
}

/// As [`File::try_lock`], but blocks for a moment in case the holder is on its way out.
pub fn lock_patiently(file: &File) -> Result<(), TryLockError> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match file.try_lock() {
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => {
                std::thread::sleep(Duration::from_millis(10));
            }
            outcome => return outcome,
        }
    }
}

/// Times one write of a small batch's size with its fsync, in `folder` or else in the nearest
/// folder above it that exists. The file has no name, so nothing is left behind.
pub fn time_fsync(folder: &Path) -> io::Result<Duration> {
    let folder = folder.ancestors().find(|it| it.exists()).unwrap_or(folder);
    let timed = tempfile::tempfile_in(folder).and_then(|mut file| {
        let started = Instant::now();
        file.write_all(&[1; 32 << 10])?;
        file.sync_data().map(|()| started.elapsed())
    });
    timed
        .map_err(|error| io::Error::other(format!("cannot write in {}: {error}", folder.display())))
}
