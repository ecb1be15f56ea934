//! The state store's folder: its lock, and the label that says whose tables it holds and at which
//! epoch.
//!
//! ```text
//! lock        held for as long as the state store is open
//! label       a line of JSON and a line with its checksum; replaced atomically
//! tables/     RocksDB
//! rows/       for each table that is mostly inserted into, its changes in the order in which they came
//! filters/    for each table, the hashes of its keys
//! images/     for each resident table, a copy of its rows
//! staging/    files on their way into RocksDB; emptied at every start
//! set-aside/  the label of the last tables that were found corrupt, and what was wrong with them
//! ```

use std::collections::BTreeSet;
use std::fmt::Display;
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use ledgerline_api::erased::TableId;
use ledgerline_checkpoints::Stamp;
use ledgerline_protocol::Epoch;
use ledgerline_security::resources::is_shortage;
use ledgerline_support::disk;
use ledgerline_support::folders::{create_durably, lock_patiently};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::appended::SavedPiles;
use super::error::{Result, StateStoreError};
use super::filter::SavedFilter;

/// Covers the label and the way that rows lie in RocksDB.
pub(super) const FORMAT: u32 = 3;
/// What a label says instead if it names row files, which a binary that knows only the other would miss.
const FORMAT_WITH_ROW_FILES: u32 = 4;

const LOCK: &str = "lock";
const LABEL: &str = "label";
const NEXT_LABEL: &str = "label.next";
const TABLES: &str = "tables";
const ROW_FILES: &str = "rows";
const FILTERS: &str = "filters";
const IMAGES: &str = "images";
const STAGING: &str = "staging";
const SET_ASIDE: &str = "set-aside";
/// Holds the problem that a running state store found, for the next start to act on.
const DAMAGE: &str = "damage";
const KNOWN_NAMES: [&str; 11] = [
    LOCK,
    LABEL,
    NEXT_LABEL,
    TABLES,
    ROW_FILES,
    FILTERS,
    IMAGES,
    STAGING,
    SET_ASIDE,
    DAMAGE,
    "lost+found",
];

/// Whose tables a folder holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Owner {
    pub format: u32,
    pub ledger: u64,
    pub application: String,
    pub slots: Range<u16>,
}

impl Owner {
    /// Describes this owner by what sets it apart from `other`.
    fn unlike(&self, other: &Owner) -> String {
        if self.application != other.application {
            format!("the tables of the application `{}`", self.application)
        } else if self.ledger != other.ledger {
            format!("the tables of another ledger ({:016x})", self.ledger)
        } else {
            format!("the tables of another shard (with slots {:?})", self.slots)
        }
    }
}

/// How far the tables have come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Mark {
    /// Every row is as of this checkpoint, or of a later complete one that was being taken in.
    pub epoch: Epoch,
    /// RocksDB's sequence number after the [seal](crate::seal) of that time. A lower one means that it has lost files.
    pub sequence: u64,
    /// The newest checkpoint that any row may be from.
    pub newest: Stamp,
    /// By table. Each has at least the keys of the rows as of `epoch`.
    pub filters: Vec<SavedFilter>,
    /// The tables that RocksDB lacks. Whatever it has of them does not count.
    pub lacking: BTreeSet<u8>,
    /// The row files that lie on top of RocksDB's rows.
    #[serde(default, skip_serializing_if = "SavedPiles::is_empty")]
    pub piles: SavedPiles,
}

#[derive(Serialize, Deserialize)]
struct Label {
    owner: Owner,
    mark: Option<Mark>,
}

/// What the label of every format has.
#[derive(Deserialize)]
struct AnyLabel {
    owner: Owner,
}

pub(super) struct Folder {
    path: PathBuf,
    pub owner: Owner,
    damage: Arc<Damage>,
    _lock: File,
}

/// The first corruption that any thread finds in the open tables.
pub(super) struct Damage {
    folder: PathBuf,
    found: OnceLock<StateStoreError>,
}

impl Damage {
    /// Remembers a problem, also across a restart.
    pub fn remember(&self, problem: &str) -> StateStoreError {
        let remember = || {
            if let Err(unwritten) = fs::write(self.folder.join(DAMAGE), problem) {
                tracing::warn!(error = %unwritten, "cannot mark the state store as corrupt");
            }
            StateStoreError::Corrupt { folder: self.folder.clone(), problem: problem.into() }
        };
        self.found.get_or_init(remember).clone()
    }
}

impl Folder {
    /// Creates the folder if need be, and takes its lock.
    pub fn lock(path: &Path, owner: Owner) -> Result<Folder> {
        let failed = |error: io::Error| disk_error(path, "open the state store", error);
        // The node's folder above it also holds what makes that node a witness of the order log.
        create_durably(path).map_err(failed)?;
        let names = fs::read_dir(path).map_err(failed)?.flatten().map(|entry| entry.file_name());
        let mut strangers = names.filter(|name| KNOWN_NAMES.iter().all(|known| name != known));
        if let Some(name) = strangers.next().filter(|_| !path.join(LABEL).exists()) {
            let holds = format!("files that are not a ledger's, such as {}", name.display());
            return Err(StateStoreError::Foreign { folder: path.into(), holds });
        }
        let lock = File::create(path.join(LOCK)).map_err(failed)?;
        lock_patiently(&lock).map_err(|error| match error {
            TryLockError::WouldBlock => StateStoreError::Locked(path.into()),
            TryLockError::Error(error) => failed(error),
        })?;
        let damage = Arc::new(Damage { folder: path.into(), found: OnceLock::new() });
        Ok(Folder { path: path.into(), owner, damage, _lock: lock })
    }

    /// Deletes a folder if its label says that it is this ledger's. What a crash leaves of it is
    /// still labelled.
    pub fn discard(path: &Path, ledger: u64) -> Result<()> {
        let bytes = fs::read(path.join(LABEL)).unwrap_or_default();
        let json = bytes.split(|&byte| byte == b'\n').next().unwrap_or_default();
        let label = serde_json::from_slice::<Label>(json).ok();
        let Some(Label { owner, .. }) = label.filter(|label| label.owner.ledger == ledger) else {
            return Ok(());
        };
        let folder = Folder::lock(path, owner)?;
        // That takes room, and a full disk is when this matters most. A crash would then leave corrupt tables.
        folder
            .write_mark(None)
            .or_else(|error| if error.is_full_disk() { Ok(()) } else { Err(error) })?;
        let removed = [TABLES, ROW_FILES, FILTERS, IMAGES, STAGING, SET_ASIDE]
            .iter()
            .try_for_each(|it| remove(&path.join(it)));
        removed.and_then(|()| remove(path)).map_err(|it| folder.disk_error("delete the tables", it))
    }

    pub fn tables(&self) -> PathBuf {
        self.path.join(TABLES)
    }

    pub fn row_files(&self) -> PathBuf {
        self.path.join(ROW_FILES)
    }

    pub fn filters(&self) -> PathBuf {
        self.path.join(FILTERS)
    }

    pub fn image(&self, table: TableId) -> PathBuf {
        self.path.join(IMAGES).join(table.0.to_string())
    }

    pub fn staging(&self) -> PathBuf {
        self.path.join(STAGING)
    }

    /// Checks the label, and clears away unfinished work: tables with no mark are of no use.
    pub fn recover(&self) -> Result<Option<Mark>> {
        let mark = self.read_mark()?;
        match fs::read_to_string(self.path.join(DAMAGE)) {
            Ok(problem) => return Err(self.corrupt(problem)),
            Err(error) if is_shortage(&error) => {
                return Err(self.disk_error("open the tables", error));
            }
            Err(_) => {}
        }
        let failed = |error| self.disk_error("clear away unfinished files", error);
        // Earlier releases kept corrupt tables.
        let aside = self.path.join(SET_ASIDE);
        [TABLES, ROW_FILES]
            .iter()
            .try_for_each(|name| remove(&aside.join(name)))
            .map_err(failed)?;
        remove(&self.staging()).and_then(|()| fs::create_dir(self.staging())).map_err(failed)?;
        if mark.is_none() {
            [TABLES, ROW_FILES, FILTERS, IMAGES]
                .iter()
                .try_for_each(|it| remove(&self.path.join(it)))
                .map_err(failed)?;
            self.write_mark(None)?;
        }
        [ROW_FILES, FILTERS, IMAGES]
            .iter()
            .try_for_each(|it| fs::create_dir_all(self.path.join(it)))
            .map_err(failed)?;
        Ok(mark)
    }

    fn read_mark(&self) -> Result<Option<Mark>> {
        let bytes = match fs::read(self.path.join(LABEL)) {
            Ok(bytes) => bytes,
            Err(error) if error.kind() != ErrorKind::NotFound => {
                return Err(self.disk_error("read the label", error));
            }
            Err(_) if self.tables().exists() => return Err(self.corrupt("their label is missing")),
            Err(_) => return Ok(None),
        };
        let json = bytes.split(|&byte| byte == b'\n').next().unwrap_or_default();
        if with_checksum(json) != bytes {
            return Err(self.corrupt("their label fails its checksum"));
        }
        // The tables are a cache, so those that another release has left are restored anew.
        if let Ok(AnyLabel { owner }) = serde_json::from_slice(json)
            && ![FORMAT, FORMAT_WITH_ROW_FILES].contains(&owner.format)
            && (Owner { format: FORMAT, ..owner }) == self.owner
        {
            tracing::warn!(
                "discarding the tables in {}, which have another format",
                self.path.display()
            );
            return self.write_mark(None).map(|()| None);
        }
        let label = serde_json::from_slice::<Label>(json).map(|mut label| {
            if label.owner.format == FORMAT_WITH_ROW_FILES {
                label.owner.format = FORMAT;
            }
            label
        });
        let holds = match label {
            Ok(label) if label.owner == self.owner => return Ok(label.mark),
            Ok(label) => label.owner.unlike(&self.owner),
            Err(_) => "tables in a format that this binary cannot read".into(),
        };
        Err(StateStoreError::Foreign { folder: self.path.clone(), holds })
    }

    /// Replaces the label, durably.
    pub fn write_mark(&self, mark: Option<Mark>) -> Result<()> {
        let write = || {
            let mut owner = self.owner.clone();
            if mark.as_ref().is_some_and(|mark| !mark.piles.is_empty()) {
                owner.format = FORMAT_WITH_ROW_FILES;
            }
            let json = serde_json::to_vec(&Label { owner, mark })?;
            let mut file = File::create(self.path.join(NEXT_LABEL))?;
            file.write_all(&with_checksum(&json))?;
            file.sync_all()?;
            fs::rename(self.path.join(NEXT_LABEL), self.path.join(LABEL))?;
            File::open(&self.path)?.sync_all()
        };
        disk::measured(write).map_err(|error| self.disk_error("write the label", error))
    }

    /// Deletes corrupt tables, as their restore needs the room. Their label stays for a person to look at.
    pub fn set_aside(&self, problem: &str) -> Result<()> {
        let aside = self.path.join(SET_ASIDE);
        let move_all = || {
            [SET_ASIDE, TABLES, ROW_FILES]
                .iter()
                .try_for_each(|name| remove(&self.path.join(name)))?;
            fs::create_dir(&aside)?;
            for name in [LABEL, DAMAGE] {
                if self.path.join(name).exists() {
                    fs::rename(self.path.join(name), aside.join(name))?;
                }
            }
            fs::write(aside.join(DAMAGE), problem)
        };
        move_all().map_err(|error: io::Error| self.disk_error("set corrupt tables aside", error))
    }

    /// Turns an error of the open tables into ours. Corruption is remembered, also across a restart.
    pub fn tables_error(&self, action: &'static str, error: rocksdb::Error) -> StateStoreError {
        // Under a low limit on open files, a sorted file is missed only once it is read.
        let is_missing =
            error.as_ref().contains("No such file or directory: While open a file for random read")
                && error.as_ref().contains(&*self.tables().to_string_lossy());
        if (error.kind() != rocksdb::ErrorKind::Corruption && !is_missing) || is_shortage(&error) {
            return self.disk_error(action, error);
        }
        self.damage.remember(error.as_ref())
    }

    /// RocksDB resumes by itself after a full disk, but not after any other failed write to its
    /// manifest. It does not say which write failed.
    pub fn ingestion_error(&self, error: rocksdb::Error) -> StateStoreError {
        match self.tables_error("take in a checkpoint", error) {
            StateStoreError::Disk { folder, reason, .. } if !reason.contains("No space left") => {
                StateStoreError::Jammed { folder, reason }
            }
            other => other,
        }
    }

    pub fn damage(&self) -> Arc<Damage> {
        self.damage.clone()
    }

    /// Fails once any thread has found the tables corrupt.
    pub fn check_undamaged(&self) -> Result<()> {
        self.damage.found.get().map_or(Ok(()), |damage| Err(damage.clone()))
    }

    pub fn corrupt(&self, problem: impl Display) -> StateStoreError {
        StateStoreError::Corrupt { folder: self.path.clone(), problem: problem.to_string() }
    }

    pub fn disk_error(&self, action: &'static str, reason: impl Display) -> StateStoreError {
        disk_error(&self.path, action, reason)
    }
}

fn disk_error(folder: &Path, action: &'static str, reason: impl Display) -> StateStoreError {
    StateStoreError::Disk { folder: folder.into(), action, reason: reason.to_string() }
}

fn with_checksum(json: &[u8]) -> Vec<u8> {
    [json, format!("\n{:016x}\n", xxh3_64(json)).as_bytes()].concat()
}

fn remove(folder: &Path) -> io::Result<()> {
    match fs::remove_dir_all(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result,
    }
}
