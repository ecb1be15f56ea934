//! Tables that fit in memory. The engine holds such a table while a replica runs, and RocksDB has
//! none of it. A restart loads its [image], and the checkpoints since.
//!
//! ```text
//! RocksDB --load--> slots here --hand over--> the engine --evict--> slots here --write out--> RocksDB
//! ```
//!
//! The slots are here only on their way, and between two replicas. They then answer fetches and
//! follow checkpoints. RocksDB keeps a table that has just arrived until checkpoints have changed
//! enough of it, so one that the engine finds unfit at once leaves at no cost.
//!
//! Rows that come back are *ahead* of the stored checkpoint. That is harmless to their replica: it
//! fetches no row that it has written since, and each later checkpoint sets the rows that it
//! changes. The label lists their table as lacking until a replica has stored their epoch.

mod engine;
mod image;
mod moves;

use std::ops::Range;
use std::sync::atomic::{
    AtomicBool, AtomicUsize,
    Ordering::{Relaxed, SeqCst},
};

use ledgerline_api::erased::{KEY_PREFIX_BYTES, TableId, slot_of, table_of};
use ledgerline_checkpoints::Row;
use ledgerline_engine::{Fetch, MOST_RESIDENT_SLOT_BYTES, SlotRows};
use ledgerline_protocol::{Epoch, Scan};
use parking_lot::{Mutex, RwLock};

pub use self::image::Image;

/// A table that was evicted sits out twice as many checkpoints each time, up to this many.
const LONGEST_REST: u32 = 256;
/// Changes go into a slot in groups of about this size at most.
const GROUP_BYTES: usize = 1 << 20;
/// Loading a slot holds it three times over. So one of an ordered table may take one part in this many of
/// the memory, though at least what any other may, and at most what is shared within milliseconds.
const ORDERED_SLOT_PARTS: usize = 32;
const MOST_ORDERED_SLOT_BYTES: usize = 256 << 20;
/// A scan counts as the reading of so many rows.
const ROWS_PER_SCAN: usize = 16;

pub(super) struct Residents {
    tables: Box<[Table]>,
    /// Whether the engine should soon be offered a table, or asked for one.
    has_news: AtomicBool,
    images_begun: AtomicUsize,
}

pub(super) struct Table {
    /// Changes share it, and moves take it alone. It is taken before a writer's turn.
    pub moving: RwLock<()>,
    is_ordered: bool,
    most_slot_bytes: usize,
    /// If it is ordered, how many rows have lately been read from the state store, and changed in it.
    recent_reads: AtomicUsize,
    recent_changes: AtomicUsize,
    first_slot: u16,
    slots: Box<[RwLock<Option<SlotRows>>]>,
    /// How many slots are here.
    held: AtomicUsize,
    /// What they take, or what the engine last said that they do.
    bytes: AtomicUsize,
    /// Whether RocksDB has all the rows. If not, a slot that it lacks is here or in the engine.
    is_stored: AtomicBool,
    pub status: Mutex<Status>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Status {
    pub is_in_engine: bool,
    /// Whether its slots are to go into RocksDB, or to be dropped if that has their rows.
    pub is_leaving: bool,
    pub lag: Lag,
    /// The last epoch that any row which came back may be from, until that has been stored.
    pub ahead: Epoch,
    /// The room that the engine may grow into.
    spare_bytes: usize,
    /// Its rows when the engine got it, or at its last image.
    rows: usize,
    /// The rows and the checkpoints that it has been given since then.
    changed_rows: usize,
    checkpoints: u32,
    pub image_bytes: u64,
    /// How many images of any table had been begun when its last one was.
    image_turn: usize,
    /// How many more checkpoints it sits out, and how many it did the last time.
    rest_left: u32,
    last_rest: u32,
    /// About what it would have taken when it last did not fit. This fades.
    needed_bytes: usize,
}

/// How far a table is behind the label.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Lag {
    #[default]
    None,
    /// Its rows are lost, and its image has not been tried.
    Missing,
    /// It is being restored from this checkpoint, or from nothing.
    From(Option<Epoch>),
}

impl Status {
    fn rest(&mut self) {
        self.last_rest = (2 * self.last_rest).clamp(1, LONGEST_REST);
        self.rest_left = self.last_rest;
    }

    /// Whether the engine has had it for long enough that RocksDB need not keep it.
    pub fn has_settled(&self) -> bool {
        self.is_in_engine && (self.changed_rows > self.rows / 256 || self.checkpoints >= 32)
    }
}

impl Table {
    pub fn is_stored(&self) -> bool {
        self.is_stored.load(SeqCst)
    }

    pub fn bytes(&self) -> usize {
        self.bytes.load(SeqCst)
    }

    fn is_held_whole(&self) -> bool {
        self.held.load(SeqCst) == self.slots.len()
    }

    /// Whether all its rows are in memory, here or in the engine.
    pub fn is_whole(&self) -> bool {
        self.is_held_whole() || self.status.lock().is_in_engine
    }

    /// Whether RocksDB is its home, and none of it is here or in the engine.
    pub fn is_only_stored(&self) -> bool {
        self.is_stored() && self.held.load(SeqCst) == 0 && !self.status.lock().is_in_engine
    }

    /// Notes that a checkpoint changes so many rows, and says how the table stands.
    pub fn count_changes(&self, rows: usize) -> Status {
        self.recent_changes.fetch_add(rows, Relaxed);
        let mut status = self.status.lock();
        status.changed_rows += rows;
        *status
    }

    /// Whether it is ordered, and so seldom read that the engine would only give it back.
    fn is_mostly_appended_to(&self) -> bool {
        self.is_ordered && self.recent_reads.load(Relaxed) < self.recent_changes.load(Relaxed) / 4
    }

    /// Gives `read` a slot's rows, and returns true, if they are here.
    #[inline]
    fn read(&self, slot: u16, read: impl FnOnce(&SlotRows)) -> bool {
        if self.held.load(SeqCst) == 0 {
            return false;
        }
        let slot = &self.slots[usize::from(slot - self.first_slot)];
        // A thread of low priority may have it, so it is worth a wait only if RocksDB lacks it.
        let slot = slot.try_read().or_else(|| (!self.is_stored()).then(|| slot.read()));
        slot.as_deref().and_then(Option::as_ref).map(read).is_some()
    }

    /// Changes a slot, and keeps the counts true.
    fn edit<T>(&self, slot: u16, edit: impl FnOnce(&mut Option<SlotRows>) -> T) -> T {
        let slot = &mut *self.slots[usize::from(slot - self.first_slot)].write();
        let measure = |it: &Option<SlotRows>| {
            (usize::from(it.is_some()), it.as_ref().map_or(0, SlotRows::memory_bytes))
        };
        let (before, result, after) = (measure(slot), edit(slot), measure(slot));
        self.held.fetch_add(after.0.wrapping_sub(before.0), SeqCst);
        self.bytes.fetch_add(after.1.wrapping_sub(before.1), SeqCst);
        result
    }

    /// Drops the slots that are here. A table that RocksDB lacks gets empty ones.
    pub fn clear(&self, slots: Range<u16>) {
        let empty = || (!self.is_stored()).then(|| SlotRows::empty(self.is_ordered));
        slots.for_each(|slot| self.edit(slot, |rows| *rows = empty()));
    }
}

impl Residents {
    /// What each table takes, even if it is empty.
    pub const BYTES_PER_SLOT: usize = size_of::<RwLock<Option<SlotRows>>>();

    pub fn new(
        are_ordered: impl Iterator<Item = bool>,
        slots: &Range<u16>,
        memory_bytes: usize,
    ) -> Residents {
        let ordered_slot_bytes = (memory_bytes / ORDERED_SLOT_PARTS)
            .clamp(MOST_RESIDENT_SLOT_BYTES, MOST_ORDERED_SLOT_BYTES);
        let table = |is_ordered| Table {
            is_ordered,
            most_slot_bytes: if is_ordered { ordered_slot_bytes } else { MOST_RESIDENT_SLOT_BYTES },
            recent_reads: AtomicUsize::new(0),
            recent_changes: AtomicUsize::new(0),
            moving: RwLock::default(),
            first_slot: slots.start,
            slots: slots.clone().map(|_| RwLock::default()).collect(),
            held: AtomicUsize::new(0),
            bytes: AtomicUsize::new(0),
            is_stored: AtomicBool::new(true),
            status: Mutex::default(),
        };
        Residents {
            tables: are_ordered.map(table).collect(),
            has_news: AtomicBool::new(false),
            images_begun: AtomicUsize::new(0),
        }
    }

    pub fn of(&self, table: TableId) -> &Table {
        &self.tables[usize::from(table.0)]
    }

    fn all(&self) -> impl Iterator<Item = (TableId, &Table)> {
        (0..=u8::MAX).map(TableId).zip(&self.tables)
    }

    pub fn bytes(&self) -> usize {
        self.tables.iter().map(Table::bytes).sum()
    }

    pub fn is_any_leaving(&self) -> bool {
        self.tables.iter().any(|table| table.status.lock().is_leaving)
    }

    /// What the tables take, with the room that they may grow into.
    pub fn reserved_bytes(&self) -> usize {
        self.tables.iter().map(|it| it.bytes() + it.status.lock().spare_bytes).sum()
    }

    /// Gives `found` a key's row or absence, and returns true, if its slot is here.
    #[inline]
    pub fn look_up(&self, key: &[u8], found: impl FnOnce(Option<&[u8]>)) -> bool {
        self.of(table_of(key)).read(slot_of(key), |rows| found(rows.get(&key[KEY_PREFIX_BYTES..])))
    }

    /// Does [`SlotRows::scan`], and returns true, if the scan's slot is here.
    pub fn scan(&self, scan: &Scan, each: impl FnMut(&[u8], &[u8]) -> bool) -> bool {
        self.of(table_of(&scan.start)).read(slot_of(&scan.start), |rows| rows.scan(scan, each))
    }

    /// Counts what a fetch reads of ordered tables.
    pub fn note_reads(&self, fetch: &Fetch) {
        let scan = fetch.scan().map(|pinned| (&pinned.scan.start[..], ROWS_PER_SCAN));
        for (key, rows) in fetch.keys().map(|key| (key, 1)).chain(scan) {
            let table = self.of(table_of(key));
            if table.is_ordered {
                table.recent_reads.fetch_add(rows, Relaxed);
            }
        }
    }

    /// Applies sorted changes to those of a table's slots that are here. If they outgrow their
    /// share of `memory_bytes`, it stops, and returns false. The table is then leaving.
    pub fn follow<'a>(
        &self,
        table: &Table,
        rows: impl Iterator<Item = Row<'a>>,
        memory_bytes: usize,
    ) -> bool {
        let (mut rows, mut group) = (rows.peekable(), Vec::new());
        while let Some(slot) = rows.peek().map(|(key, _)| slot_of(key)) {
            let mut bytes = 0;
            while let Some((key, row)) =
                rows.next_if(|(key, _)| slot_of(key) == slot && bytes < GROUP_BYTES)
            {
                bytes += key.len() + row.map_or(0, <[u8]>::len);
                group.push((&key[KEY_PREFIX_BYTES..], row));
            }
            let fits = table.edit(slot, |rows| {
                let Some(rows) = rows else { return true };
                rows.set_all(&group, slot.into());
                rows.memory_bytes() <= table.most_slot_bytes && self.bytes() <= most(memory_bytes)
            });
            if !fits {
                table.status.lock().is_leaving = true;
                return false;
            }
            group.clear();
        }
        true
    }

    /// Has the largest tables leave, until the others fit. Returns those that the engine has.
    pub fn shed(&self, memory_bytes: usize) -> Vec<TableId> {
        let mut tables: Vec<_> = self.all().map(|(id, it)| (it.bytes(), id, it)).collect();
        tables.sort_by_key(|&(bytes, ..)| bytes);
        let (mut kept_bytes, mut recalled) = (0, Vec::new());
        for (bytes, id, table) in tables {
            let mut status = table.status.lock();
            kept_bytes += if status.is_leaving { 0 } else { bytes };
            if kept_bytes > most(memory_bytes) {
                status.is_leaving |= !status.is_in_engine;
                recalled.extend(status.is_in_engine.then_some(id));
            }
        }
        self.has_news.fetch_or(!recalled.is_empty(), SeqCst);
        recalled
    }

    /// Every table is now as of a new checkpoint.
    pub fn handle_commit(&self) {
        for table in &self.tables {
            for count in [&table.recent_reads, &table.recent_changes] {
                count.fetch_sub(count.load(Relaxed) / 2, Relaxed);
            }
            let mut status = table.status.lock();
            status.lag = Lag::None;
            status.checkpoints += 1;
            status.rest_left = status.rest_left.saturating_sub(1);
            status.needed_bytes -= status.needed_bytes.div_ceil(64);
        }
    }
}

/// What the tables may take of a state store's memory. The rest is left to the cache, which gives
/// way at once.
fn most(memory_bytes: usize) -> usize {
    memory_bytes / 8 * 7
}
