//! Giving deleted files' blocks back a few at a time. A file keeps them for as long as it is open.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::sleep;
use std::time::Duration;

use super::PIECE_BYTES;

/// Freeing goes at the pace that would clear its backlog in this time, so it keeps up with any.
const BACKLOG_TIME: Duration = Duration::from_secs(6);
const LEAST_BYTES_PER_SECOND: f64 = (64 << 20) as f64;
/// Files beyond this many are freed at once.
const MOST_WAITING_FILES: usize = 4096;

/// An open file, which its owner may delete.
pub(super) struct Held {
    file: File,
    path: PathBuf,
    /// Whether nobody reads it once it is deleted.
    may_shrink: bool,
}

/// A thread that frees files. It ends soon after this is dropped.
pub(super) struct Freeing {
    files: SyncSender<(Held, u64)>,
    backlog_bytes: Arc<AtomicU64>,
}

impl Held {
    pub fn open(path: &Path, may_shrink: bool) -> io::Result<Held> {
        let file = File::options().read(true).write(may_shrink).open(path)?;
        Ok(Held { file, path: path.into(), may_shrink })
    }

    pub fn moved_to(&mut self, path: &Path) {
        path.clone_into(&mut self.path);
    }

    /// The size of the file, if it has no name left.
    fn deleted_bytes(&self) -> Option<u64> {
        let metadata = self.file.metadata().ok()?;
        (metadata.nlink() == 0).then_some(metadata.len())
    }

    fn free(self, mut bytes: u64, mut freed: impl FnMut(u64)) {
        // If its folder went too, it was wiped, and its owner may still be using it.
        while self.may_shrink && bytes > 0 && self.path.parent().is_some_and(Path::exists) {
            let left = (bytes - 1) / PIECE_BYTES * PIECE_BYTES;
            if self.file.set_len(left).is_err() {
                break;
            }
            freed(std::mem::replace(&mut bytes, left) - left);
        }
        drop(self);
        freed(bytes);
    }
}

impl Default for Freeing {
    fn default() -> Freeing {
        let (files, waiting) = sync_channel::<(Held, u64)>(MOST_WAITING_FILES);
        let backlog_bytes = Arc::<AtomicU64>::default();
        let backlog = backlog_bytes.clone();
        let rest = move |bytes: u64| {
            let needed = backlog.fetch_sub(bytes, Relaxed) as f64 / BACKLOG_TIME.as_secs_f64();
            sleep(Duration::from_secs_f64(bytes as f64 / needed.max(LEAST_BYTES_PER_SECOND)));
        };
        std::thread::spawn(move || {
            waiting.iter().for_each(|(held, bytes)| held.free(bytes, &rest))
        });
        Freeing { files, backlog_bytes }
    }
}

impl Freeing {
    /// Takes a file that is no longer where it was. One that only moved is simply closed.
    pub fn add(&self, held: Held) {
        let Some(bytes) = held.deleted_bytes() else { return };
        self.backlog_bytes.fetch_add(bytes, Relaxed);
        if self.files.try_send((held, bytes)).is_err() {
            self.backlog_bytes.fetch_sub(bytes, Relaxed);
        }
    }
}
