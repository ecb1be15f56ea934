//! Tables that are mostly inserted into. Their changes are *appended* to [row files](row_file) as they
//! come, and only an [index] of five bytes a row is sorted and merged.
//!
//! ```text
//! changes --append--> row files, newest on top --fold, oldest first--> RocksDB's sorted rows
//! ```
//!
//! A key's row is its last one in the newest file that has any, or else RocksDB's. So a table can
//! begin to append whatever RocksDB holds of it. While it has a row file, all its changes are appended.
//!
//! Nothing is ever rewritten within row files. If the table changes its ways, or much of them is waste,
//! they are *folded* into RocksDB, whose compactions free the space. A file whose rows have all
//! [expired](expired) is dropped.
//!
//! The label lists the files and their lengths. A restart drops whatever else there is, which the
//! restore then writes again. So a file is deleted only once the label no longer names it, and neither
//! a number nor a place in a file is used twice.

mod append;
mod expired;
mod fold;
mod index;
mod read;
mod row_file;
mod run;
mod upkeep;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};

use ledgerline_api::erased::{LedgerTime, TableId};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

pub(super) use self::index::Floors;
pub(super) use self::read::{Age, Sought};
use self::row_file::RowFile;
use self::run::Run;
pub use self::upkeep::append_eagerly;
use crate::error::Result;
use crate::folder::Folder;
use crate::packed::Size;

/// What the label says of each table that has ever had a row file.
pub(super) type SavedPiles = BTreeMap<u8, SavedPile>;

/// Tells apart labels that name other files, or other lengths of them.
pub(super) fn digest_of(piles: &SavedPiles) -> u64 {
    let files = piles.values().flat_map(|pile| &pile.files);
    let bytes = files.flat_map(|file| [file.salt, file.bytes]).flat_map(u64::to_le_bytes);
    xxh3_64(&Vec::from_iter(bytes))
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SavedPile {
    next_number: u32,
    /// Oldest first.
    files: Vec<SavedFile>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct SavedFile {
    number: u32,
    salt: u64,
    bytes: u64,
    /// What it holds, before compression.
    written: Amount,
    /// About how much its rows have made useless, here or in older files.
    wasted: Amount,
    /// The earliest and the latest of its rows' deadlines, if they have any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    deadlines: Option<[LedgerTime; 2]>,
    /// How RocksDB's index of it is cut up, once there is one. Files get theirs oldest first.
    index_bits: Option<u32>,
    /// Slots that a restore has replaced since, and whose rows here do not count. None touch.
    replaced: Vec<Range<u16>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Amount {
    rows: u64,
    bytes: u64,
}

impl Amount {
    fn plus(self, other: Amount) -> Amount {
        Amount { rows: self.rows + other.rows, bytes: self.bytes + other.bytes }
    }
}

impl SavedPile {
    fn floor(&self) -> u32 {
        self.files.first().map_or(self.next_number, |file| file.number)
    }
}

/// Every table's row files.
pub(super) struct Appended {
    folder: PathBuf,
    piles: Box<[Pile]>,
    floors: Arc<Floors>,
}

/// One table's row files. Its locks are taken in the order in which they stand here.
#[derive(Default)]
pub(super) struct Pile {
    /// Whether it may have files. This changes only while the table can neither move nor change,
    /// and while it holds, no slot of the table is in memory.
    is_on: AtomicBool,
    /// Whether appending suits the table. If not, its files are folded.
    is_wanted: AtomicBool,
    /// How many more checkpoints it sits out, for having been wasteful.
    rest_left: AtomicU32,
    /// Held while a piece is folded.
    folding: Mutex<Folding>,
    /// Held while a file is added, appended to or closed.
    writing: Mutex<()>,
    /// Held while the index changes. It has the floor up to which files have been deleted.
    indexing: Mutex<Option<u32>>,
    /// Held while a restart's runs are read from the files.
    loading: Mutex<()>,
    /// Held only to copy or to edit the list.
    state: RwLock<Arc<State>>,
}

#[derive(Default)]
struct Folding {
    /// The number of the last file that was worked on, and how far that has come.
    reached: (u32, u64),
    /// How many loads are replacing slots. Nothing is folded meanwhile.
    replacements: usize,
    /// RocksDB's rows are not compacted for the sake of an expired file before this one.
    next_purge: u32,
}

#[derive(Clone, Default)]
struct State {
    next_number: u32,
    /// Oldest first.
    parts: Vec<Part>,
}

#[derive(Clone)]
struct Part {
    saved: SavedFile,
    file: Arc<RowFile>,
    /// Only the newest file can be open for appending, and none is after a restart.
    is_open: bool,
    /// Its index in memory, oldest first. Only the newest few files have one.
    runs: Option<Vec<Arc<Run>>>,
}

impl Part {
    fn counts_for(&self, slot: u16) -> bool {
        !self.saved.replaced.iter().any(|slots| slots.contains(&slot))
            || planted!("appended-rows-outlive-a-restore")
    }

    fn memory_bytes(&self) -> usize {
        self.runs.iter().flatten().map(|run| run.memory_bytes()).sum()
    }
}

impl State {
    fn part(&self, number: u32) -> Option<&Part> {
        let index = self.parts.binary_search_by_key(&number, |part| part.saved.number);
        Some(&self.parts[index.ok()?])
    }

    fn sum(&self, amount: impl Fn(&SavedFile) -> Amount) -> Amount {
        self.parts.iter().map(|part| amount(&part.saved)).fold(Amount::default(), Amount::plus)
    }
}

impl Appended {
    /// Opens the files that the label names, for so many tables.
    pub fn open(
        folder: &Folder,
        tables: usize,
        saved: &SavedPiles,
        floors: Arc<Floors>,
    ) -> Result<Appended> {
        let piles = (0..tables).map(|_| Pile::default()).collect();
        let appended = Appended { folder: folder.row_files(), piles, floors };
        let open = || {
            let found = appended.list()?;
            for (table, pile) in appended.all() {
                let saved = saved.get(&table.0).cloned().unwrap_or_default();
                let mut state = State { next_number: saved.next_number, parts: Vec::new() };
                appended.floors.set(table, saved.floor());
                for saved in saved.files {
                    let path = appended.path(table, saved.number);
                    let file = Arc::new(RowFile::open(&path, saved.salt, saved.bytes)?);
                    state.parts.push(Part { saved, file, is_open: false, runs: None });
                }
                // The index may name the others, so they keep their numbers until the floor passes them.
                for &(_, number) in found.iter().filter(|(of, _)| *of == table) {
                    if state.part(number).is_none() {
                        File::create(appended.path(table, number))?;
                    }
                    if !planted!("a-row-files-number-is-used-again") {
                        state.next_number = state.next_number.max(number + 1);
                    }
                }
                pile.is_on.store(!state.parts.is_empty(), SeqCst);
                pile.is_wanted.store(!state.parts.is_empty(), SeqCst);
                *pile.state.write() = Arc::new(state);
            }
            Ok(())
        };
        open().map_err(|error: io::Error| match error.kind() {
            io::ErrorKind::InvalidData => folder.corrupt(error),
            _ => folder.disk_error("open the tables", error),
        })?;
        Ok(appended)
    }

    pub fn of(&self, table: TableId) -> &Pile {
        &self.piles[usize::from(table.0)]
    }

    fn all(&self) -> impl Iterator<Item = (TableId, &Pile)> {
        (0..=u8::MAX).map(TableId).zip(&self.piles)
    }

    fn path(&self, table: TableId, number: u32) -> PathBuf {
        self.folder.join(format!("{}-{number}", table.0))
    }

    /// The table and number of each file on the disk.
    fn list(&self) -> io::Result<Vec<(TableId, u32)>> {
        let parse = |entry: &fs::DirEntry| {
            let name = entry.file_name();
            let (table, number) = name.to_str()?.split_once('-')?;
            Some((TableId(table.parse().ok()?), number.parse().ok()?))
        };
        let entries = fs::read_dir(&self.folder)?.collect::<io::Result<Vec<_>>>()?;
        Ok(entries.iter().filter_map(parse).collect())
    }

    /// What the next label is to say. All of it is durable. A table that a later version of the
    /// application adds stays as it is in `labelled`.
    pub fn save(&self, mut labelled: SavedPiles) -> SavedPiles {
        for (table, state) in self.all().map(|(table, pile)| (table, pile.state())) {
            if state.next_number > 0 {
                let files = state.parts.iter().map(|part| part.saved.clone()).collect();
                labelled.insert(table.0, SavedPile { next_number: state.next_number, files });
            }
        }
        labelled
    }

    /// Lets the files go that the label, which is durable, no longer names.
    pub fn handle_label(&self, labelled: &SavedPiles) {
        labelled.iter().for_each(|(&table, saved)| self.floors.set(TableId(table), saved.floor()));
    }

    pub fn memory_bytes(&self) -> usize {
        self.piles.iter().map(Pile::memory_bytes).sum()
    }
}

impl Pile {
    fn state(&self) -> Arc<State> {
        self.state.read().clone()
    }

    fn edit<T>(&self, edit: impl FnOnce(&mut State) -> T) -> T {
        edit(Arc::make_mut(&mut self.state.write()))
    }

    /// Changes one file's record, unless the file is gone.
    fn edit_part(&self, number: u32, edit: impl FnOnce(&mut Part)) {
        self.edit(|state| state.parts.iter_mut().rfind(|it| it.saved.number == number).map(edit));
    }

    /// Whether the table may have row files, and so must not be loaded into memory.
    pub fn is_on(&self) -> bool {
        self.is_on.load(SeqCst)
    }

    pub fn files(&self) -> usize {
        self.state().parts.len()
    }

    pub fn disk_bytes(&self) -> u64 {
        self.state().parts.iter().map(|part| part.saved.bytes).sum()
    }

    pub fn memory_bytes(&self) -> usize {
        self.state().parts.iter().map(Part::memory_bytes).sum()
    }

    /// What its rows would take in the cache if none replaced another.
    pub fn size(&self) -> Size {
        let Amount { rows, bytes } = self.state().sum(|file| file.written);
        Size { rows: rows as usize, record_bytes: bytes as usize }
    }

    /// Drops all files, as the table has left RocksDB. It must not change meanwhile.
    pub fn clear(&self) {
        let _unfolded = self.folding.lock();
        self.edit(|state| state.parts.clear());
        self.is_on.store(false, SeqCst);
    }

    /// Keeps rows from reaching RocksDB by a fold, until some slots there have been replaced.
    pub fn begin_replacing(&self) -> Replacing<'_> {
        self.folding.lock().replacements += 1;
        Replacing { pile: self }
    }
}

/// Stands for a load that replaces some slots of a table.
pub(super) struct Replacing<'a> {
    pile: &'a Pile,
}

impl Drop for Replacing<'_> {
    fn drop(&mut self) {
        self.pile.folding.lock().replacements -= 1;
    }
}

impl Replacing<'_> {
    /// Makes the rows that have been appended to `slots` count no more. The shard has `all_slots`.
    pub fn finish(self, slots: &Range<u16>, all_slots: &Range<u16>) {
        let _alone = self.pile.writing.lock();
        self.pile.edit(|state| {
            for part in &mut state.parts {
                let mut joined = slots.clone();
                part.saved.replaced.retain(|other| {
                    let is_apart = other.end < slots.start || slots.end < other.start;
                    if !is_apart {
                        joined = joined.start.min(other.start)..joined.end.max(other.end);
                    }
                    is_apart
                });
                part.saved.replaced.push(joined);
                part.is_open = false;
            }
            state.parts.retain(|part| !part.saved.replaced.contains(all_slots));
        });
    }
}
