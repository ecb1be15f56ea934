//! The read cache: clean copies of the rows that were last read or written, by table and slot.
//!
//! The smallest tables are served first, as they answer the most lookups per byte. Every slot is
//! grown and shrunk on its own, so nothing pauses them all.
//!
//! A lookup never waits. Slots are changed by background threads, which may lose the CPU while
//! they hold one, so a key whose slot is busy is simply a miss.

use std::hint::black_box;
use std::iter::from_fn;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use ledgerline_api::erased::{KEY_PREFIX_BYTES, TableId, slot_of, table_of};
use parking_lot::RwLock;

pub(super) use crate::packed::Size;
use crate::packed::{MAX_BYTES, PackedRows, key_hash};

/// How many lookups advance in step, so that their waits for memory overlap.
const GROUP_KEYS: usize = 32;

/// The outcome of looking up one key.
pub(super) enum Lookup<'a> {
    Hit(&'a [u8]),
    Miss(Miss),
}

/// Entitles its holder to cache what it then reads from RocksDB, unless the slot changes first.
#[derive(Clone, Copy)]
pub(super) struct Miss {
    /// `None` if the slot was busy.
    version: Option<u64>,
}

pub(super) struct Cache {
    tables: Vec<Table>,
    slots: Range<u16>,
    memory_bytes: usize,
    /// The slots of all caches that share that memory.
    sharing_slots: AtomicUsize,
    /// How much of it they may use at the moment.
    usable_bytes: AtomicUsize,
}

#[derive(Default)]
struct Table {
    slots: Box<[RwLock<Slot>]>,
    used_bytes: AtomicUsize,
    allowance_bytes: AtomicUsize,
    /// Whether the table is no larger than its allowance.
    fits: AtomicBool,
    /// Whether only its newest rows are kept, so that all of them pass through.
    is_streamed: AtomicBool,
}

#[derive(Default)]
struct Slot {
    rows: PackedRows,
    /// Rises with every change of the stored rows. What was read from RocksDB may be cached only
    /// if this has not moved since before the read.
    version: u64,
}

impl Table {
    /// Caches a row, making room if it can. Either way its old value is gone.
    fn keep(&self, slot: &mut Slot, hash: u64, key: &[u8], value: &[u8]) {
        if slot.rows.put(hash, key, value) {
            return;
        }
        let (row, most_bytes) = (Size::of_row(key, value), self.most_bytes(slot));
        // One large row must not cost a rebuild that evicts all the others.
        if row.packed_bytes() <= most_bytes / 4 {
            self.rebuild(slot, row, most_bytes);
            slot.rows.put(hash, key, value);
        }
    }

    /// What a slot may take. Placement can make slots very uneven, so those of a table that fits
    /// may take what the others leave.
    fn most_bytes(&self, slot: &Slot) -> usize {
        let allowance_bytes = self.allowance_bytes.load(Relaxed);
        let free_bytes = allowance_bytes.saturating_sub(self.used_bytes.load(Relaxed));
        let lent_bytes =
            if self.fits.load(Relaxed) { slot.rows.memory_bytes() + free_bytes } else { 0 };
        lent_bytes.max(allowance_bytes / self.slots.len()).min(MAX_BYTES)
    }

    /// Moves a slot's rows to a table with room for `extra` and about a third more, or as much again if
    /// they are streamed. If that is over `most_bytes`, the oldest rows that nobody has read are left out.
    fn rebuild(&self, slot: &mut Slot, extra: Size, most_bytes: usize) {
        let needed = slot.rows.live().plus(extra);
        let mut roomy_bytes = needed.roomy_bytes(rand::random::<u8>().into());
        if self.is_streamed.load(Relaxed) {
            roomy_bytes += roomy_bytes / 2;
        }
        // It stays a little under its share, so that it is not rebuilt each time the share dips.
        let bytes = roomy_bytes.min(most_bytes - most_bytes / 16);
        let evict_bytes = needed.record_bytes * (roomy_bytes - bytes) / roomy_bytes.max(1);
        let mut rows = PackedRows::with_bytes(bytes, needed);
        slot.rows.copy_to(&mut rows, evict_bytes);
        self.replace(slot, rows);
    }

    fn replace(&self, slot: &mut Slot, rows: PackedRows) {
        self.used_bytes
            .fetch_add(rows.memory_bytes().wrapping_sub(slot.rows.memory_bytes()), Relaxed);
        slot.rows = rows;
    }
}

impl Cache {
    /// An empty cache. It keeps nothing before the first [`Cache::rebalance`].
    pub fn new(tables: usize, slots: Range<u16>, memory_bytes: usize) -> Cache {
        let fixed_bytes = tables * slots.len() * size_of::<RwLock<Slot>>();
        let empty_slots = || slots.clone().map(|_| RwLock::default()).collect();
        let tables = (0..tables).map(|_| Table { slots: empty_slots(), ..Table::default() });
        let memory_bytes = memory_bytes.saturating_sub(fixed_bytes);
        let (sharing_slots, usable_bytes) = (slots.len().into(), memory_bytes.into());
        Cache { tables: tables.collect(), slots, memory_bytes, sharing_slots, usable_bytes }
    }

    /// Sets how many slots share how much from the next rebalance on, and says if the slots are news.
    pub fn share(&self, all_slots: usize, all_bytes: usize) -> bool {
        self.usable_bytes.store(all_bytes.min(self.memory_bytes), Relaxed);
        self.sharing_slots.swap(all_slots, Relaxed) != all_slots
    }

    /// What this state store's filters, resident tables and cached rows may take at the moment.
    pub fn share_bytes(&self) -> usize {
        self.usable_bytes.load(Relaxed) / self.sharing_slots.load(Relaxed) * self.slots.len()
    }

    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    pub fn used_bytes(&self, table: TableId) -> usize {
        self.table(table).used_bytes.load(Relaxed)
    }

    /// Gives `each` the outcome for every key, in order.
    pub fn look_up(&self, keys: &[&[u8]], mut each: impl FnMut(Lookup<'_>)) {
        let mut group = Vec::with_capacity(GROUP_KEYS);
        for keys in keys.chunks(GROUP_KEYS) {
            // Each pass loads what the next one needs. Its loads don't depend on one another, so
            // the CPU waits for all of them at once.
            black_box(keys.iter().fold(false, |any, key| any | self.slot_for(key).is_locked()));
            let lock =
                |key: &&[u8]| (self.slot_for(key).try_read(), key_hash(&key[KEY_PREFIX_BYTES..]));
            group.extend(keys.iter().map(lock));
            touch(group.iter().filter_map(|(slot, hash)| Some((&slot.as_ref()?.rows, *hash))));
            for ((slot, hash), key) in group.drain(..).zip(keys) {
                let row =
                    slot.as_ref().and_then(|it| it.rows.get(hash, &key[KEY_PREFIX_BYTES..], true));
                let miss = Miss { version: slot.as_ref().map(|slot| slot.version) };
                each(row.map_or(Lookup::Miss(miss), Lookup::Hit));
            }
        }
    }

    /// Caches a row that was read from RocksDB after `miss`.
    pub fn fill(&self, miss: Miss, key: &[u8], value: &[u8]) {
        if let Some(mut slot) = self.slot_for(key).try_write()
            && miss.version == Some(slot.version)
        {
            let (table, key) = (self.table(table_of(key)), &key[KEY_PREFIX_BYTES..]);
            table.keep(&mut slot, key_hash(key), key, value);
        }
    }

    /// Follows one table's changes, in the order of their slots, once RocksDB or a row file has them.
    /// It must be given every change. No slot is held while `rows` runs.
    pub fn change<'a>(&self, rows: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)>) {
        let (mut rows, mut group) = (rows.peekable(), Vec::with_capacity(GROUP_KEYS));
        while let Some(&(first, _)) = rows.peek() {
            let table = self.table(table_of(first));
            if table.allowance_bytes.load(Relaxed) == 0 {
                return self.forget(table_of(first), self.slots.clone());
            }
            let in_slot = |(key, _): &(&[u8], _)| key.starts_with(&first[..KEY_PREFIX_BYTES]);
            group.extend(from_fn(|| rows.next_if(in_slot)).take(GROUP_KEYS).map(|(key, value)| {
                (key_hash(&key[KEY_PREFIX_BYTES..]), &key[KEY_PREFIX_BYTES..], value)
            }));
            let slot = &mut *self.slot_for(first).write();
            slot.version += 1;
            touch(group.iter().map(|&(hash, ..)| (&slot.rows, hash)));
            for (hash, key, value) in group.drain(..) {
                match value {
                    Some(value) => table.keep(slot, hash, key, value),
                    None => slot.rows.remove(hash, key),
                }
            }
        }
    }

    /// Forgets slots that RocksDB has changed in some way.
    pub fn forget(&self, table: TableId, slots: Range<u16>) {
        for slot in slots {
            let slot = &mut *self.slot(table, slot).write();
            slot.version += 1;
            self.table(table).replace(slot, PackedRows::default());
        }
    }

    /// Shares so much memory anew, and shrinks the tables that have too much. It is given each
    /// table's size in RocksDB, and the most that is worth spending on it.
    pub fn rebalance(&self, demands: &[(Size, usize)], mut left_bytes: usize) {
        let mut tables: Vec<_> = self.tables.iter().zip(demands).collect();
        // Room for a table to grow, and for slots that have just been rebuilt.
        let whole_bytes = |size: Size| 2 * size.packed_bytes();
        tables.sort_by_key(|&(_, &(size, most_bytes))| whole_bytes(size).min(most_bytes));
        for (left_tables, (table, &(size, most_bytes))) in (1..=tables.len()).rev().zip(tables) {
            let allowance_bytes = whole_bytes(size).min(most_bytes).min(left_bytes / left_tables);
            left_bytes -= allowance_bytes;
            let is_over = table.used_bytes.load(Relaxed) > allowance_bytes;
            table.allowance_bytes.store(allowance_bytes, Relaxed);
            table.is_streamed.store(allowance_bytes == most_bytes, Relaxed);
            table.fits.store(allowance_bytes == whole_bytes(size) && !is_over, Relaxed);
            for slot in table.slots.iter().filter(|_| is_over) {
                let slot = &mut *slot.write();
                let most_bytes = table.most_bytes(slot);
                if slot.rows.memory_bytes() > most_bytes {
                    table.rebuild(slot, Size::default(), most_bytes);
                }
            }
        }
    }

    #[inline]
    fn table(&self, table: TableId) -> &Table {
        &self.tables[usize::from(table.0)]
    }

    #[inline]
    fn slot(&self, table: TableId, slot: u16) -> &RwLock<Slot> {
        &self.table(table).slots[usize::from(slot - self.slots.start)]
    }

    #[inline]
    fn slot_for(&self, key: &[u8]) -> &RwLock<Slot> {
        self.slot(table_of(key), slot_of(key))
    }
}

/// Loads what finding these hashes will need: first all their cells, and then all their records.
#[inline]
fn touch<'a>(lookups: impl Iterator<Item = (&'a PackedRows, u64)> + Clone) {
    black_box(lookups.clone().fold(0, |all, (rows, hash)| all ^ rows.touch_cell(hash)));
    let record =
        |(rows, hash): (&PackedRows, u64)| Some(rows.touch_record(rows.likely_offset(hash)?));
    black_box(lookups.filter_map(record).fold(0, |all, bits| all ^ bits));
}
