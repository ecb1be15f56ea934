//! Keeping the processes that share one disk from delaying the order log's fsyncs.
//!
//! Brokers don't sync results, nor unsynced sources. Left to the kernel, those
//! go out gigabytes at a time. They also fill the page cache, so that every append needs a page that
//! was never used, which on a virtual machine can cost more than all else that a broker does. So
//! they are written out steadily here, and the brokers' then leave memory.
//!
//! Deleting is a burst too, where the disk is told of every block that is freed. So large files are
//! held open here, and freed in turn once their owners have deleted them.
//!
//! Only speed depends on this. It changes no file that has a name, and may be killed at any time.

mod freeing;

use std::collections::{HashMap, VecDeque};
use std::fs::{self, File, Metadata};
use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use self::freeing::{Freeing, Held};

/// Each file that has grown is written once in this time, if the disk allows.
const ROUND: Duration = Duration::from_secs(2);
/// Readers are seldom further behind than this many rounds.
const ROUNDS_IN_MEMORY: usize = 3;
/// An fsync finds about this much ahead of it in the disk's queue.
const PIECE_BYTES: u64 = 2 << 20;
/// A piece that takes longer has met a busy disk, which the order log needs more.
const SLOW_PIECE: Duration = Duration::from_millis(10);
const LONGEST_REST: Duration = Duration::from_millis(500);
/// Less than this is left to the kernel.
const LEAST_BYTES: u64 = 64 << 10;

/// A folder, by whose files it holds.
#[derive(Clone, Debug)]
pub enum Folder {
    /// A broker's data.
    Broker(PathBuf),
    /// An S3 server's data.
    Objects(PathBuf),
    /// A node's folder.
    Node(PathBuf),
}

/// What a file needs.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    /// A segment of a source or of results.
    Segment,
    /// It stays in memory, as merges will read it.
    Object,
    /// A file of RocksDB's, which its owner writes out.
    Synced,
}

/// Looks after the files in some folders.
#[derive(Default)]
pub struct WriteBack {
    /// By device and inode, as files are renamed.
    files: HashMap<(u64, u64), Watched>,
    freeing: Freeing,
}

#[derive(Default)]
struct Watched {
    written_bytes: u64,
    /// How much was written by each of the last few rounds, oldest first.
    history: VecDeque<u64>,
    dropped_bytes: u64,
    held: Option<Held>,
}

/// What a round has to do for one file.
struct Chore {
    path: PathBuf,
    write: Range<u64>,
    drop_bytes: u64,
}

impl WriteBack {
    /// Does one round, which takes two seconds or more, and returns how many bytes it wrote out.
    /// The folders need not exist, and may be wiped at any time.
    pub fn round(&mut self, folders: &[Folder]) -> u64 {
        let started = Instant::now();
        let chores = self.find_chores(folders);
        let bytes = chores.iter().map(|chore| chore.write.end - chore.write.start).sum::<u64>();
        let mut pace = Pace { due: started, per_byte: ROUND.as_secs_f64() / bytes.max(1) as f64 };
        for chore in chores {
            // The file is gone, or its disk has a problem that its owner will meet and report.
            let _ = chore.carry_out(&mut pace);
        }
        sleep(ROUND.saturating_sub(started.elapsed()));
        bytes
    }

    fn find_chores(&mut self, folders: &[Folder]) -> Vec<Chore> {
        let (mut unseen, mut chores) = (std::mem::take(&mut self.files), Vec::new());
        for folder in folders {
            visit_files(folder.path(), &mut |path| {
                let Some(kind) = folder.kind_of(&path) else { return };
                let Ok(metadata) = path.symlink_metadata() else { return };
                let id = (metadata.dev(), metadata.ino());
                let file = self.files.entry(id).or_insert(unseen.remove(&id).unwrap_or_default());
                file.hold(&path, kind, &metadata);
                chores.extend(file.advance(path, kind, metadata.len()));
            });
        }
        unseen.into_values().filter_map(|file| file.held).for_each(|held| self.freeing.add(held));
        chores
    }
}

impl Folder {
    /// Where it is.
    pub fn path(&self) -> &Path {
        let (Folder::Broker(path) | Folder::Objects(path) | Folder::Node(path)) = self;
        path
    }

    fn kind_of(&self, path: &Path) -> Option<Kind> {
        let name = path.file_name()?.to_str()?;
        match self {
            Folder::Broker(_) if name.ends_with(".log") || name.ends_with(".log.deleted") => {
                Some(Kind::Segment)
            }
            Folder::Objects(_) => Some(Kind::Object),
            Folder::Node(_) if name.ends_with(".sst") => Some(Kind::Synced),
            _ => None,
        }
    }
}

impl Watched {
    fn hold(&mut self, path: &Path, kind: Kind, metadata: &Metadata) {
        match &mut self.held {
            Some(held) => held.moved_to(path),
            // A download may outlast its object. Brokers and RocksDB close a file, then delete it.
            None if metadata.len() > PIECE_BYTES => {
                self.held = Held::open(path, kind != Kind::Object).ok();
            }
            None => {}
        }
    }

    fn advance(&mut self, path: PathBuf, kind: Kind, bytes: u64) -> Option<Chore> {
        if kind == Kind::Synced {
            return None;
        }
        // A file that shrank was truncated, or its inode is now another's.
        let from = self.written_bytes.min(bytes);
        self.written_bytes = if bytes - from >= LEAST_BYTES { bytes } else { from };
        self.history.extend((kind == Kind::Segment).then_some(self.written_bytes));
        let is_full = self.history.len() > ROUNDS_IN_MEMORY;
        let drop_bytes = self.history.pop_front_if(|_| is_full).unwrap_or(0);
        let drops = std::mem::replace(&mut self.dropped_bytes, drop_bytes) < drop_bytes;
        let write = from..self.written_bytes;
        (drops || !write.is_empty()).then_some(Chore { path, write, drop_bytes })
    }
}

impl Chore {
    fn carry_out(&self, pace: &mut Pace) -> io::Result<()> {
        let file = File::open(&self.path)?;
        let mut from = self.write.start;
        while self.write.end - from > 2 * PIECE_BYTES {
            pace.write(PIECE_BYTES, || {
                release(&file, from..from + PIECE_BYTES);
                // Syncing the file would write all of it. This only waits its turn at the disk.
                File::open(self.path.parent().unwrap_or(&self.path))?.sync_data()
            })?;
            from += PIECE_BYTES;
        }
        if from < self.write.end {
            pace.write(self.write.end - from, || file.sync_data())?;
        }
        release(&file, 0..self.drop_bytes);
        Ok(())
    }
}

/// Spreads a round's bytes over its time. What a busy disk can't take waits in memory.
struct Pace {
    due: Instant,
    per_byte: f64,
}

impl Pace {
    fn write(&mut self, bytes: u64, write: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        sleep(self.due.saturating_duration_since(Instant::now()));
        self.due += Duration::from_secs_f64(self.per_byte * bytes as f64);
        let started = Instant::now();
        write()?;
        if started.elapsed() > SLOW_PIECE {
            sleep(LONGEST_REST.min(started.elapsed() * 2));
        }
        Ok(())
    }
}

/// Starts writing the range's pages that are dirty, and frees those that are not.
fn release(file: &File, range: Range<u64>) {
    #[cfg(target_os = "linux")]
    if let Some(bytes) = std::num::NonZeroU64::new(range.end - range.start) {
        let _ = rustix::fs::fadvise(file, range.start, Some(bytes), rustix::fs::Advice::DontNeed);
    }
    #[cfg(not(target_os = "linux"))]
    let _ = (file, range);
}

fn visit_files(folder: &Path, visit: &mut impl FnMut(PathBuf)) {
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        match entry.file_type() {
            Ok(kind) if kind.is_dir() => visit_files(&entry.path(), visit),
            Ok(kind) if kind.is_file() => visit(entry.path()),
            _ => {}
        }
    }
}
