//! Locking a data folder against other processes.

use std::fs::{File, TryLockError};
use std::time::{Duration, Instant};

/// A killed process holds its locks until its memory is freed, and a child that it has just forked
/// holds them until the child runs its own program.
const PATIENCE: Duration = Duration::from_secs(2);

/// As [`File::try_lock`], but blocks for a moment in case the holder is on its way out.
pub(crate) fn lock_patiently(file: &File) -> Result<(), TryLockError> {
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
