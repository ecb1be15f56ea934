//! RocksDB and the cache together, and the rule that keeps them in step.
//!
//! A change goes into RocksDB or a row file first and into the cache second, where it moves its slot's version.
//! Whoever copies from RocksDB notes that version before reading, and gives up if it has moved. So
//! a stale copy is either refused, or overwritten by the change that made it stale.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering::Relaxed};

use ledgerline_api::erased::{TableId, table_of};
use ledgerline_engine::{Fetch, Fetched};
use parking_lot::Mutex;

use super::appended::{Age, Appended, Sought};
use super::cache::{Cache, Lookup, Miss, Size};
use super::database::Database;
use super::error::Result;
use super::expiry::Expiry;
use super::filter::Filters;
use super::folder::Folder;
use super::resident::Residents;

/// Asking one sorted run for a key in vain costs about as much as compacting this many rows earlier.
const ROWS_PER_PROBE: i64 = 2;
/// So many probes take a second or two. Less work is not worth a change of mind.
const WEIGHED_PROBES: i64 = 1_500_000;

/// A lookup in the index of row files costs about as much more as so many probes.
const PROBES_PER_INDEX_READ: i64 = 10;

/// A table up to this size is cached, however few of its lookups find a row.
const SMALL_TABLE_BYTES: usize = 1 << 20;
/// Of a larger one that is mostly inserted into, this much of the newest rows are. Those are the ones
/// that retries, refunds and the like come back to.
const MOST_RECENT_BYTES: usize = 768 << 20;
/// About what RocksDB's own filters and indexes take.
const INDEX_BITS_PER_ROW: usize = 12;
/// How many keys to look up together once a fetch has shown that its rows are large.
const LARGE_ROWS_AT_ONCE: usize = 8;

pub(super) struct Tables {
    pub slots: Range<u16>,
    pub residents: Residents,
    pub cache: Cache,
    pub database: Database,
    pub appended: Appended,
    pub filters: Filters,
    pub cores: usize,
    /// After the database, so that the lock outlasts it.
    pub folder: Folder,
    pub expiry: Expiry,
    pub fetched_keys: AtomicU64,
    pub missed_keys: AtomicU64,
    /// For each table, what compacting it late costs its lookups.
    lateness: Box<[Excess]>,
    /// For each table, what appending to it costs them, or would.
    indirection: Box<[Excess]>,
    /// Two threads that shared the memory at once could each hand out the same bytes.
    rebalancing: Mutex<()>,
}

/// How much more a table's lookups have cost of late than its changes have saved, as a number of sorted
/// runs that were asked in vain.
#[derive(Default)]
struct Excess(AtomicI64);

impl Excess {
    fn add(&self, probes: i64) {
        let add = |excess: i64| (excess + probes).clamp(-2 * WEIGHED_PROBES, 2 * WEIGHED_PROBES);
        _ = self.0.fetch_update(Relaxed, Relaxed, |excess| Some(add(excess)));
    }

    fn is_high(&self) -> bool {
        self.0.load(Relaxed) > WEIGHED_PROBES
    }
}

impl Tables {
    pub fn new(
        folder: Folder,
        (database, appended): (Database, Appended),
        filters: Filters,
        expiry: Expiry,
        slots: Range<u16>,
        (cache_bytes, cores): (usize, usize),
    ) -> Tables {
        let tables = database.tables().count();
        let cache_bytes =
            cache_bytes.saturating_sub(tables * slots.len() * Residents::BYTES_PER_SLOT);
        Tables {
            residents: Residents::new(
                database.tables().map(|it| database.is_ordered(it)),
                &slots,
                cache_bytes,
            ),
            cache: Cache::new(tables, slots.clone(), cache_bytes),
            filters,
            cores,
            lateness: database.tables().map(|_| Excess::default()).collect(),
            indirection: database.tables().map(|_| Excess::default()).collect(),
            slots,
            database,
            appended,
            folder,
            expiry,
            fetched_keys: AtomicU64::new(0),
            missed_keys: AtomicU64::new(0),
            rebalancing: Mutex::new(()),
        }
    }

    pub fn fetch(&self, fetch: &Fetch) -> Result<Fetched> {
        self.folder.check_undamaged()?;
        self.residents.note_reads(fetch);
        if let Some(pinned) = fetch.scan() {
            let mut page = pinned.merge();
            if self.residents.scan(&pinned.scan, |key, row| page.push(key, row)) {
                return Ok(page.finish());
            }
            let scanned = self.database.scan_page(&pinned.scan, |key, row| page.push(key, row));
            scanned.map_err(|error| self.folder.tables_error("scan a table", error))?;
            return Ok(page.finish());
        }
        let keys: Vec<&[u8]> = fetch.keys().collect();
        let mut fetched = fetch.answer();
        if let Some(rows) = self.find(&keys, fetch.most_bytes())? {
            rows.iter().for_each(|row| fetched.push(row));
            return Ok(fetched);
        }
        // Rows are found in any order, and a short answer must have the first ones.
        for keys in keys.chunks(LARGE_ROWS_AT_ONCE) {
            let rows = self.find(keys, usize::MAX)?.expect("it has no bound");
            rows.iter().for_each(|row| fetched.push(row));
            if fetched.bytes() >= fetch.most_bytes() {
                break;
            }
        }
        Ok(fetched)
    }

    /// Gives up if the rows take more than `most_bytes`.
    fn find(&self, keys: &[&[u8]], most_bytes: usize) -> Result<Option<FoundRows>> {
        let mut rows = FoundRows::for_keys(keys.len(), most_bytes);
        let mut misses = Vec::new();
        let (mut index, is_absent) = (0, self.filters.blooms.rule_out(keys));
        self.cache.look_up(keys, |lookup| {
            let found = |row: Option<&[u8]>| row.into_iter().for_each(|row| rows.set(index, row));
            match lookup {
                _ if self.residents.look_up(keys[index], found) => {}
                Lookup::Hit(value) => rows.set(index, value),
                Lookup::Miss(_) if is_absent[index] => {}
                Lookup::Miss(miss) => misses.push((table_of(keys[index]), index, miss)),
            }
            index += 1;
        });
        self.fetched_keys.fetch_add(keys.len() as u64, Relaxed);
        misses.sort_unstable_by_key(|&(table, ..)| table);
        for misses in misses.chunk_by(|left, right| left.0 == right.0) {
            self.read_missed(keys, misses, &mut rows)?;
        }
        if rows.is_over_bound {
            return Ok(None);
        }
        let lookups = keys.iter().zip(&rows.ranges).zip(is_absent).filter(|it| !it.1);
        self.filters.blooms.count(lookups.map(|((&key, row), _)| (key, row.is_some())));
        Ok(Some(rows))
    }

    fn read_missed(
        &self,
        keys: &[&[u8]],
        misses: &[(TableId, usize, Miss)],
        rows: &mut FoundRows,
    ) -> Result<()> {
        // Each value pins its block in RocksDB's cache, so only a few are held at a time.
        for misses in misses.chunks(64) {
            if rows.is_over_bound {
                break;
            }
            let table = misses[0].0;
            let seek = |(number, &(_, index, _)): (usize, &(_, usize, _))| Sought {
                number,
                key: keys[index],
                hash: self.filters.blooms.hash(keys[index]),
            };
            let (mut sought, mut far) = (Vec::from_iter(misses.iter().enumerate().map(seek)), 0);
            let mut found = |Sought { number, key, .. }: Sought, value: Option<&[u8]>, age| {
                let (_, index, miss) = misses[number];
                value.into_iter().for_each(|value| rows.set(index, value));
                if age == Age::Old {
                    value.into_iter().for_each(|value| self.cache.fill(miss, key, value));
                    far += 1;
                }
            };
            self.find_appended(table, &mut sought, &mut found)?;
            if !sought.is_empty() {
                let (values, probes) = self.database.get(table, sought.iter().map(|it| it.key));
                self.lateness[usize::from(table.0)].add(probes as i64);
                for (sought, value) in sought.into_iter().zip(values) {
                    let value = value.map_err(|it| self.folder.tables_error("read a row", it))?;
                    found(sought, value.as_deref(), Age::Old);
                }
            }
            self.missed_keys.fetch_add(far as u64, Relaxed);
            self.indirection[usize::from(table.0)].add(far * PROBES_PER_INDEX_READ);
        }
        Ok(())
    }

    /// Notes that so many rows of a table have changed. What that has saved is set against what its
    /// readers have lost.
    pub fn weigh_changes(&self, table: TableId, changed_rows: u64) {
        for excess in [&self.lateness, &self.indirection] {
            excess[usize::from(table.0)].add(-(changed_rows as i64) / ROWS_PER_PROBE);
        }
    }

    /// A scan must seek in every sorted run whatever the filter says, and cannot read row files.
    pub fn is_scanned(&self, table: TableId) -> bool {
        self.expiry.holds_timers(table) || self.database.is_ordered(table)
    }

    fn may_stay_unmerged(&self, table: TableId) -> bool {
        self.filters.is_mostly_inserted(table)
            && !self.is_scanned(table)
            && !self.appended.of(table).was_wasteful()
    }

    /// With many tables this takes long, so no checkpoint waits for it.
    pub fn review_compactions(&self, is_stopped: &AtomicBool) {
        for table in self.database.tables().take_while(|_| !is_stopped.load(Relaxed)) {
            self.weigh_compaction(table);
            if self.database.is_splintered(table) {
                self.database.compact(table);
            }
        }
    }

    /// Leaves a table that is mostly inserted into uncompacted, unless it is much read.
    fn weigh_compaction(&self, table: TableId) {
        // Only compaction drops the expired rows of sorted files.
        let is_late = !self.expiry.applies_to(table)
            && self.may_stay_unmerged(table)
            && !self.lateness[usize::from(table.0)].is_high();
        if let Err(error) = self.database.compact_late(table, is_late) {
            tracing::debug!(%error, "a table is compacted as often as before");
        }
    }

    /// Whether a table is better off with row files. Without a good filter, new keys would all be
    /// looked up in their index.
    pub fn suits_appending(&self, table: TableId) -> bool {
        self.may_stay_unmerged(table)
            && self.is_only_filtered(table)
            && self.filters.is_sharp(table).unwrap_or(self.appended.of(table).is_on())
            && !self.indirection[usize::from(table.0)].is_high()
    }

    /// What a table would take in the cache if none of its stored rows replaced another.
    pub fn size(&self, table: TableId) -> Size {
        self.database.size(table).plus(self.appended.of(table).size())
    }

    /// Brings the filters to their sizes. They may take half of the memory. This blocks.
    pub fn fit_filters(&self) {
        self.filters.fit(self.cache.share_bytes() as u64 / 2, self.cores);
    }

    /// What resident tables and the cache may take at the moment.
    pub fn memory_for_rows(&self) -> usize {
        let taken_bytes = self.filters.all_memory_bytes() as usize + self.appended.memory_bytes();
        self.cache.share_bytes().saturating_sub(taken_bytes)
    }

    /// Whether so few of a table's lookups find a row that only its newest are worth any memory.
    pub fn is_only_filtered(&self, table: TableId) -> bool {
        self.filters.is_mostly_inserted(table) && self.size(table).record_bytes > SMALL_TABLE_BYTES
    }

    /// Shares the memory anew. The cache gets what the resident tables leave.
    pub fn rebalance(&self) {
        self.trim_runs();
        let (_alone, memory_bytes) = (self.rebalancing.lock(), self.memory_for_rows());
        self.residents.shed(memory_bytes);
        let demand = |table| match self.size(table) {
            size if self.residents.of(table).is_whole() => (size, 0),
            size if self.is_only_filtered(table) => {
                let recent_bytes = MOST_RECENT_BYTES.min(memory_bytes / 8);
                (size, recent_bytes.saturating_sub(self.appended.of(table).memory_bytes()))
            }
            size => (size, usize::MAX),
        };
        let demands: Vec<_> = self.database.tables().map(demand).collect();
        self.cache
            .rebalance(&demands, memory_bytes.saturating_sub(self.residents.reserved_bytes()));
        // RocksDB would fill any further room with blocks that were read once.
        let block_bytes =
            |(table, (size, _)): (TableId, (Size, usize))| match self.is_only_filtered(table) {
                true => self.database.size(table).rows * INDEX_BITS_PER_ROW / 8,
                false => size.record_bytes,
            };
        self.database.size_cache(self.database.tables().zip(demands).map(block_bytes).sum());
    }
}

/// The rows of a fetch, which are found in any order.
struct FoundRows {
    bytes: Vec<u8>,
    ranges: Vec<Option<Range<usize>>>,
    most_bytes: usize,
    /// Whether a row was left out for want of room.
    is_over_bound: bool,
}

impl FoundRows {
    fn for_keys(count: usize, most_bytes: usize) -> FoundRows {
        let bytes = Vec::with_capacity(count * 16);
        FoundRows { bytes, ranges: vec![None; count], most_bytes, is_over_bound: false }
    }

    #[inline]
    fn set(&mut self, index: usize, value: &[u8]) {
        if self.bytes.len() > self.most_bytes {
            self.is_over_bound = true;
            return;
        }
        self.ranges[index] = Some(self.bytes.len()..self.bytes.len() + value.len());
        self.bytes.extend_from_slice(value);
    }

    fn iter(&self) -> impl Iterator<Item = Option<&[u8]>> {
        self.ranges.iter().map(|range| range.clone().map(|range| &self.bytes[range]))
    }
}
