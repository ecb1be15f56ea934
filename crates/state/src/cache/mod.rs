//! The read cache: clean copies of stored rows, kept by table and slot.
//!
//! A slot is *whole* if all its rows are here, and then it also answers that a row is absent. One
//! that does not fit keeps its recent rows. Memory goes to the smallest
//! tables first, and every slot is built, grown and shrunk on its own, so nothing pauses them all.
//!
//! A table that is whole may be handed to the engine, which then changes it in place. Its memory
//! still counts here. See [`residence`].
//!
//! A lookup never waits. Slots are changed by threads of low priority, which may lose the CPU while
//! they hold one, so a key whose slot is busy is simply a miss.

mod budget;
mod residence;
mod slot;

use std::hint::black_box;
use std::iter::from_fn;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use ledgerline_api::erased::{KEY_PREFIX_BYTES, TableId, slot_of, table_of};
pub(super) use ledgerline_engine::packed::Size;
use ledgerline_engine::packed::{MAX_BYTES, key_hash};
use parking_lot::{Mutex, RwLock};

use self::budget::{Demand, Lookups};
use self::residence::{MOST_OVERCOUNT, Residence};
use self::slot::{Answer, Limit, Scan, Slot};

/// How many lookups advance in step, so that their waits for memory overlap.
const GROUP_KEYS: usize = 32;

/// The outcome of looking up one key.
pub(super) enum Lookup<'a> {
    Hit(Option<&'a [u8]>),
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
    /// How much of this cache's share the filters take.
    filter_bytes: AtomicUsize,
    /// Whether the memory of any resident table is needed.
    has_recalls: AtomicBool,
}

#[derive(Default)]
struct Table {
    slots: Box<[RwLock<Slot>]>,
    used_bytes: AtomicUsize,
    whole_slots: AtomicUsize,
    allowance_bytes: AtomicUsize,
    /// Whether the table is known to be no larger than its allowance.
    fits: AtomicBool,
    /// RocksDB's count, which includes overwritten rows and so errs on the large side.
    stored: Mutex<Size>,
    lookups: Lookups,
    /// What its lookups showed at the last rebalance.
    is_mostly_absent: AtomicBool,
    residence: Residence,
}

impl Table {
    fn is_whole(&self) -> bool {
        self.whole_slots.load(Relaxed) == self.slots.len()
    }

    fn limit(&self, slot: &Slot) -> Limit {
        let allowance_bytes = self.allowance_bytes.load(Relaxed);
        let share_bytes = allowance_bytes / self.slots.len();
        let mut whole_bytes = share_bytes;
        if self.fits.load(Relaxed) {
            let free_bytes = allowance_bytes.saturating_sub(self.used_bytes.load(Relaxed));
            whole_bytes = whole_bytes.max(slot.memory_bytes() + free_bytes);
        }
        Limit { share_bytes: share_bytes.min(MAX_BYTES), whole_bytes: whole_bytes.min(MAX_BYTES) }
    }

    /// Changes a slot and keeps the table's counts true.
    fn edit<T>(&self, slot: &mut Slot, edit: impl FnOnce(&mut Slot, Limit) -> T) -> T {
        let (bytes, whole) = (slot.memory_bytes(), slot.is_whole());
        let limit = self.limit(slot);
        let result = edit(slot, limit);
        if (bytes, whole) != (slot.memory_bytes(), slot.is_whole()) {
            self.used_bytes.fetch_add(slot.memory_bytes().wrapping_sub(bytes), Relaxed);
            let gained = usize::from(slot.is_whole()).wrapping_sub(whole.into());
            self.whole_slots.fetch_add(gained, Relaxed);
        }
        result
    }
}

impl Cache {
    /// An empty cache. It keeps nothing before the first [`Cache::rebalance`].
    pub fn new(tables: usize, slots: Range<u16>, memory_bytes: usize) -> Cache {
        let fixed_bytes = tables * slots.len() * size_of::<RwLock<Slot>>();
        let empty_slots = || slots.clone().map(|_| RwLock::default()).collect();
        let tables = (0..tables).map(|_| Table { slots: empty_slots(), ..Table::default() });
        let memory_bytes = memory_bytes.saturating_sub(fixed_bytes);
        let sharing_slots = slots.len().into();
        Cache {
            tables: tables.collect(),
            slots,
            memory_bytes,
            sharing_slots,
            usable_bytes: memory_bytes.into(),
            filter_bytes: AtomicUsize::new(0),
            has_recalls: AtomicBool::new(false),
        }
    }

    /// Sets how many slots share how much from the next rebalance on, and says if the slots are news.
    pub fn share(&self, all_slots: usize, all_bytes: usize) -> bool {
        self.usable_bytes.store(all_bytes.min(self.memory_bytes), Relaxed);
        self.sharing_slots.swap(all_slots, Relaxed) != all_slots
    }

    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    pub fn used_bytes(&self, table: TableId) -> usize {
        self.table(table).used_bytes.load(Relaxed)
    }

    pub fn is_whole(&self, table: TableId) -> bool {
        self.table(table).is_whole()
    }

    /// Gives `each` the outcome for every key, in order.
    pub fn look_up(&self, keys: &[&[u8]], mut each: impl FnMut(Lookup<'_>)) {
        let mut group = Vec::with_capacity(GROUP_KEYS);
        let mut offsets = [None; GROUP_KEYS];
        for keys in keys.chunks(GROUP_KEYS) {
            // Each pass loads what the next one needs. Its loads don't depend on one another, so
            // the CPU waits for all of them at once.
            black_box(keys.iter().fold(false, |any, key| any | self.slot_for(key).is_locked()));
            let lock =
                |key: &&[u8]| (self.slot_for(key).try_read(), key_hash(&key[KEY_PREFIX_BYTES..]));
            group.extend(keys.iter().map(lock));
            let touch =
                |(slot, hash): &(Option<_>, u64)| Some(Slot::touch(slot.as_deref()?, *hash));
            black_box(group.iter().filter_map(touch).fold(0, |all, bits| all ^ bits));
            for ((slot, hash), offset) in group.iter().zip(&mut offsets) {
                *offset = slot.as_ref().and_then(|slot| slot.likely_offset(*hash));
            }
            let records = group.iter().zip(&offsets);
            let records = records.filter_map(|((slot, _), offset)| slot.as_ref().zip(*offset));
            black_box(records.fold(0, |all, (slot, offset)| all ^ slot.touch_record(offset)));

            for ((slot, hash), key) in group.iter().zip(keys) {
                each(match slot.as_ref().map(|slot| slot.get(*hash, &key[KEY_PREFIX_BYTES..])) {
                    Some(Answer::Present(value)) => Lookup::Hit(Some(value)),
                    Some(Answer::Absent) => Lookup::Hit(None),
                    _ => Lookup::Miss(Miss { version: slot.as_deref().map(Slot::version) }),
                });
            }
            group.clear();
        }
    }

    /// Notes for each key whether it had a row, which tells what memory is best spent on.
    pub fn count_lookups<'a>(&self, outcomes: impl Iterator<Item = (&'a [u8], bool)>) {
        let mut counts = vec![[0; 2]; self.tables.len()];
        for (key, present) in outcomes {
            counts[usize::from(table_of(key).0)][usize::from(present)] += 1;
        }
        for (table, &[absent, present]) in self.tables.iter().zip(&counts) {
            if present + absent > 0 {
                table.lookups.count(present, absent);
            }
        }
    }

    /// Caches a row that was read from RocksDB after `miss`. A slot that has become whole since
    /// has the row already, or a newer one.
    pub fn fill(&self, miss: Miss, key: &[u8], value: &[u8]) {
        if let Some(mut slot) = self.slot_for(key).try_write()
            && miss.version == Some(slot.version())
            && !slot.is_whole()
        {
            let (table, key) = (self.table(table_of(key)), &key[KEY_PREFIX_BYTES..]);
            table.edit(&mut slot, |slot, limit| slot.keep(key_hash(key), key, value, limit));
        }
    }

    /// Follows sorted changes that RocksDB has already taken. No slot is held while `rows` runs.
    pub fn change<'a>(&self, rows: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)>) {
        let (mut rows, mut group) = (rows.peekable(), Vec::with_capacity(GROUP_KEYS));
        // A resident table has these changes already, as the engine made them.
        while let Some(&(first, _)) = rows.peek().filter(|it| !self.is_resident(table_of(it.0))) {
            let in_slot = |(key, _): &(&[u8], _)| key.starts_with(&first[..KEY_PREFIX_BYTES]);
            group.extend(from_fn(|| rows.next_if(in_slot)).take(GROUP_KEYS).map(|(key, value)| {
                (key_hash(&key[KEY_PREFIX_BYTES..]), &key[KEY_PREFIX_BYTES..], value)
            }));
            self.table(table_of(first)).edit(&mut self.slot_for(first).write(), |slot, limit| {
                slot.touch_all(group.iter().map(|&(hash, ..)| hash));
                group.drain(..).for_each(|(hash, key, value)| slot.change(hash, key, value, limit));
            });
        }
    }

    /// Forgets slots that RocksDB has changed in some way.
    pub fn forget(&self, table: TableId, slots: Range<u16>) {
        for slot in slots {
            self.table(table).edit(&mut self.slot(table, slot).write(), |slot, _| slot.forget());
        }
    }

    /// Shares the memory anew, given each table's size in RocksDB, and shrinks the tables that have
    /// too much. Returns the tables that may be worth scanning, the most deserving first.
    pub fn rebalance(
        &self,
        stored: &[Size],
        is_uncached: impl Fn(TableId) -> bool,
    ) -> Vec<TableId> {
        let demand = |(table, stored): (&Table, &Size)| Demand {
            used_bytes: table.used_bytes.load(Relaxed),
            mostly_absent: table.lookups.are_mostly_absent(),
            whole_bytes: match table.is_whole() {
                true => table.used_bytes.load(Relaxed) + table.residence.spare_bytes(),
                false => stored.snug_bytes(),
            },
        };
        let demands: Vec<_> = self.tables.iter().zip(stored).map(demand).collect();
        let mut worth_scanning = Vec::new();
        for (index, allowance_bytes) in budget::allowances(&demands, self.share_bytes()) {
            let (table, is_uncached) = (&self.tables[index], is_uncached(TableId(index as u8)));
            let allowance_bytes = if is_uncached { 0 } else { allowance_bytes };
            *table.stored.lock() = stored[index];
            table.allowance_bytes.store(allowance_bytes, Relaxed);
            table.fits.store(demands[index].whole_bytes <= allowance_bytes, Relaxed);
            table.is_mostly_absent.store(demands[index].mostly_absent || is_uncached, Relaxed);
            if demands[index].whole_bytes > allowance_bytes {
                self.recall(table);
            }
            if table.used_bytes.load(Relaxed) > allowance_bytes {
                table.fits.store(false, Relaxed);
                table.slots.iter().for_each(|slot| table.edit(&mut slot.write(), Slot::trim));
            }
            // RocksDB counts overwritten rows too, so only a scan tells whether a table fits.
            if stored[index].snug_bytes() / MOST_OVERCOUNT <= allowance_bytes && !table.is_whole() {
                worth_scanning.push(TableId(index as u8));
            }
        }
        worth_scanning
    }

    /// Rebuilds a slot from its stored rows, if that would answer more lookups or `always`. `read`
    /// must give every row of the slot to its argument, until that returns false.
    pub fn warm<E>(
        &self,
        table: TableId,
        slot: u16,
        always: bool,
        read: impl Fn(&mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result<(), E>,
    ) -> Result<(), E> {
        let (lock, table) = (self.slot(table, slot), self.table(table));
        loop {
            let slot = lock.read();
            let (version, limit) = (slot.version(), table.limit(&slot));
            if !always && !slot.gains_from_scan(limit, *table.stored.lock()) {
                return Ok(());
            }
            drop(slot);
            let mut scan = Scan::new(limit);
            read(&mut |key, value| scan.push(&key[KEY_PREFIX_BYTES..], value))?;
            let scanned = scan.finish();
            let mut slot = lock.write();
            if slot.version() == version {
                let _replaced = table.edit(&mut slot, |slot, _| slot.adopt(scanned));
                drop(slot);
                return Ok(());
            }
        }
    }

    /// What this cache may take at the moment.
    fn share_bytes(&self) -> usize {
        self.whole_share_bytes().saturating_sub(self.filter_bytes.load(Relaxed))
    }

    pub fn set_aside(&self, filter_bytes: usize) {
        self.filter_bytes.store(filter_bytes, Relaxed);
    }

    /// What this cache and the filters may take at the moment.
    pub fn whole_share_bytes(&self) -> usize {
        self.usable_bytes.load(Relaxed) / self.sharing_slots.load(Relaxed) * self.slots.len()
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
