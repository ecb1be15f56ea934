//! What a server's copies have promised, noted apart from their disk.
//!
//! Raft needs a member to keep its vote and every entry that it has acknowledged. A disk cannot show
//! that it still does, since a backup of it looks as sound. So before each vote or acknowledgement
//! leaves, the copy overwrites a [`Note`] in a file in tmpfs. That outlives the process, and no backup
//! of the disk includes it. A copy whose disk holds all that its note names keeps its Raft id, and to
//! the others it has only paused.
//!
//! **A Raft id's note is in one place at a time, and is never behind.** Whatever cannot be kept up
//! is deleted, which only costs the id.

use std::collections::BTreeMap;
use std::fs::{self, File, Metadata, TryLockError};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use rustix::fs::OFlags;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::Lane;
use crate::raft::{LeaderId, LogId, RaftId};

/// Every checksum covers it, so a note in another format counts as none.
const VERSION: u64 = 1;
/// Each lane has one slot of the file. None crosses a page, so a kill cannot tear one.
const SLOT_BYTES: usize = 128;
const TMPFS_MAGIC: u32 = 0x0102_1994;
/// Seeds the checksums, so that a file which was saved and put back after a reboot says nothing.
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

/// What one Raft id has promised.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Note {
    pub id: RaftId,
    /// The identity of the copy that it runs on.
    pub disk: u64,
    /// Its latest vote, which may not have reached the disk yet.
    pub vote: Option<LeaderId>,
    /// The end of its durable log. It has acknowledged nothing later.
    pub last: Option<LogId>,
    /// A snapshot beyond `last` that is being written, after which the disk no longer has `last`.
    pub snapshot: Option<LogId>,
}

type Notes = BTreeMap<Lane, Note>;

/// The notes of one server. Without a file, they last as long as the process.
#[derive(Default)]
pub(crate) struct Notebook(Mutex<Pages>);

#[derive(Default)]
struct Pages {
    notes: Notes,
    file: Option<NotesFile>,
}

/// It is locked, so that a second process with a copy of the server's folder gets none of its ids.
struct NotesFile {
    path: PathBuf,
    file: File,
    seed: u64,
}

/// The file in `tmpfs` where a log server notes what it has acknowledged. Deleting it has the effect
/// of a reboot.
pub fn notes_path(tmpfs: &Path, ledger: u64, server: &str) -> PathBuf {
    tmpfs.join(format!("ledgerline-{ledger}-{}.notes", server.replace('/', "%2F")))
}

impl Notebook {
    /// Fails with [`io::ErrorKind::WouldBlock`] while another process has the file.
    pub fn open(path: &Path) -> io::Result<Notebook> {
        if !is_in_tmpfs(path)? {
            return Err(io::Error::other("it is not in a tmpfs, so a backup could include it"));
        }
        let seed = xxh3_64(&fs::read(BOOT_ID)?);
        let mut options = File::options();
        options.read(true).write(true).create(true).truncate(false).mode(0o600);
        let mut file = options.custom_flags(OFlags::NOFOLLOW.bits() as i32).open(path)?;
        let found = file.metadata()?;
        if !(is_own(&found) && found.is_file() && found.nlink() == 1 && found.mode() & 0o022 == 0) {
            return Err(io::Error::other("another user could have written it"));
        }
        file.try_lock().map_err(|error| match error {
            TryLockError::Error(cause) => cause,
            TryLockError::WouldBlock => {
                io::Error::new(io::ErrorKind::WouldBlock, "another log server of this name has it")
            }
        })?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let notes = bytes.chunks(SLOT_BYTES).filter_map(|slot| decode(slot, seed)).collect();
        let file = Some(NotesFile { path: path.to_owned(), file, seed });
        Ok(Notebook(Mutex::new(Pages { notes, file })))
    }

    pub fn get(&self, lane: Lane) -> Option<Note> {
        self.0.lock().notes.get(&lane).copied()
    }

    /// Replaces or deletes a lane's note. After an error the earlier one may still be there, so the
    /// copy must promise nothing more.
    pub fn set(&self, lane: Lane, note: Option<Note>) -> io::Result<()> {
        self.0.lock().set(lane, note)
    }

    /// Leaves the file to the next process. Every copy must be closed.
    pub fn close(&self) {
        let mut pages = self.0.lock();
        if pages.notes.is_empty() {
            _ = pages.delete_file();
        }
        *pages = Pages::default();
    }
}

impl Pages {
    fn set(&mut self, lane: Lane, note: Option<Note>) -> io::Result<()> {
        if let Some(NotesFile { path, file, seed }) = &self.file {
            let mut slot = note.map_or(Vec::new(), |note| encode(&(lane, note), *seed));
            slot.resize(SLOT_BYTES, 0);
            if let Err(error) = file.write_all_at(&slot, u64::from(lane) * SLOT_BYTES as u64) {
                warn_of_no_notes(path, &error);
                self.delete_file()?;
            }
        }
        match note {
            Some(note) => self.notes.insert(lane, note),
            None => self.notes.remove(&lane),
        };
        Ok(())
    }

    /// It is emptied first, as it may have been renamed, or be open in a process that awaits the lock.
    fn delete_file(&mut self) -> io::Result<()> {
        if let Some(NotesFile { path, file, .. }) = &self.file {
            file.set_len(0)?;
            _ = fs::remove_file(path);
        }
        self.file = None;
        Ok(())
    }
}

/// Deletes notes that this run cannot keep up. It fails if a later run could still trust them.
pub(crate) fn discard(path: &Path) -> io::Result<()> {
    let Ok(found) = fs::symlink_metadata(path) else { return Ok(()) };
    let could_be_trusted =
        is_own(&found) && found.is_file() && is_in_tmpfs(path).unwrap_or_default();
    fs::remove_file(path).or_else(|error| if could_be_trusted { Err(error) } else { Ok(()) })
}

fn is_in_tmpfs(path: &Path) -> io::Result<bool> {
    Ok(rustix::fs::statfs(path.parent().unwrap_or(path))?.f_type as u32 == TMPFS_MAGIC)
}

fn is_own(file: &Metadata) -> bool {
    file.uid() == rustix::process::geteuid().as_raw()
}

pub(crate) fn warn_of_no_notes(path: &Path, cause: &io::Error) {
    tracing::warn!(
        "cannot keep notes in {}: {cause}. After a restart, this server will count only once a \
         majority has taken it in. Set `tmpfs` under [order_log] to a tmpfs that it can write to",
        path.display()
    );
}

/// The value, followed by its checksum.
fn encode(value: &impl Serialize, seed: u64) -> Vec<u8> {
    let mut bytes = postcard::to_stdvec(value).expect("notes are plain data");
    bytes.extend(checksum(&bytes, seed));
    bytes
}

/// Ignores what follows the checksum.
fn decode<T: DeserializeOwned>(bytes: &[u8], seed: u64) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    rest.starts_with(&checksum(&bytes[..bytes.len() - rest.len()], seed)).then_some(value)
}

fn checksum(bytes: &[u8], seed: u64) -> [u8; 8] {
    xxh3_64_with_seed(bytes, seed ^ VERSION).to_le_bytes()
}
