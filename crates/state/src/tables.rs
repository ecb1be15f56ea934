//! RocksDB and the cache together, and the rule that keeps them in step.
//!
//! A change goes into RocksDB first and into the cache second, where it moves its slot's version.
//! Whoever copies from RocksDB notes that version before reading, and gives up if it has moved. So
//! a stale copy is either refused, or overwritten by the change that made it stale.

use std::ops::Range;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::Relaxed};

use ledgerline_api::erased::{TableId, table_of};
use ledgerline_engine::{Fetch, Fetched};
use parking_lot::Mutex;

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
    pub filters: Filters,
    pub cores: usize,
    /// After the database, so that the lock outlasts it.
    pub folder: Folder,
    pub expiry: Expiry,
    pub fetched_keys: AtomicU64,
    pub missed_keys: AtomicU64,
    /// For each table, how much more its lookups have cost of late than compacting it early would
    /// have, as a number of sorted runs that were asked in vain.
    excess_probes: Box<[AtomicI64]>,
    /// Two threads that shared the memory at once could each hand out the same bytes.
    rebalancing: Mutex<()>,
}

impl Tables {
    pub fn new(
        folder: Folder,
        database: Database,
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
            excess_probes: database.tables().map(|_| AtomicI64::new(0)).collect(),
            slots,
            database,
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
        self.missed_keys.fetch_add(misses.len() as u64, Relaxed);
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
            let (values, probes) = self.database.get(table, misses.iter().map(|miss| keys[miss.1]));
            self.excess_probes[usize::from(table.0)].fetch_add(probes as i64, Relaxed);
            for (&(_, index, miss), value) in misses.iter().zip(values) {
                let value = value.map_err(|error| self.folder.tables_error("read a row", error))?;
                if let Some(value) = value {
                    rows.set(index, &value);
                    self.cache.fill(miss, keys[index], &value);
                }
            }
        }
        Ok(())
    }

    /// Leaves a table that is mostly inserted into uncompacted, unless its readers have lost more by
    /// that than compacting its last so many changed rows would have cost.
    pub fn weigh_compaction(&self, table: TableId, changed_rows: u64) {
        let earn = |probes: i64| {
            let probes = probes - changed_rows as i64 / ROWS_PER_PROBE;
            probes.clamp(-2 * WEIGHED_PROBES, 2 * WEIGHED_PROBES)
        };
        let excess = &self.excess_probes[usize::from(table.0)];
        let (Ok(before) | Err(before)) = excess.fetch_update(Relaxed, Relaxed, |it| Some(earn(it)));
        let is_much_read = earn(before) > WEIGHED_PROBES;
        // Only compaction drops expired rows. A scan must seek in every sorted run, whatever the filter says.
        let may_wait = self.filters.is_mostly_inserted(table)
            && !self.expiry.goes_by_time(table)
            && !self.database.is_ordered(table);
        if let Err(error) = self.database.compact_late(table, may_wait && !is_much_read) {
            tracing::debug!(%error, "a table is compacted as often as before");
        }
    }

    /// Brings the filters to their sizes. They may take half of the memory. This blocks.
    pub fn fit_filters(&self) {
        self.filters.fit(self.cache.share_bytes() as u64 / 2, self.cores);
    }

    /// What resident tables and the cache may take at the moment.
    pub fn memory_for_rows(&self) -> usize {
        self.cache.share_bytes().saturating_sub(self.filters.all_memory_bytes() as usize)
    }

    /// Whether so few of a table's lookups find a row that only its newest are worth any memory.
    pub fn is_only_filtered(&self, table: TableId) -> bool {
        self.filters.is_mostly_inserted(table)
            && self.database.size(table).record_bytes > SMALL_TABLE_BYTES
    }

    /// Shares the memory anew. The cache gets what the resident tables leave.
    pub fn rebalance(&self) {
        let (_alone, memory_bytes) = (self.rebalancing.lock(), self.memory_for_rows());
        self.residents.shed(memory_bytes);
        let demand = |table| match self.database.size(table) {
            size if self.residents.of(table).is_whole() => (size, 0),
            size if self.is_only_filtered(table) => (size, MOST_RECENT_BYTES.min(memory_bytes / 8)),
            size => (size, usize::MAX),
        };
        let demands: Vec<_> = self.database.tables().map(demand).collect();
        self.cache
            .rebalance(&demands, memory_bytes.saturating_sub(self.residents.reserved_bytes()));
        // RocksDB would fill any further room with blocks that were read once.
        let block_bytes =
            |(table, (size, _)): (TableId, (Size, usize))| match self.is_only_filtered(table) {
                true => size.rows * INDEX_BITS_PER_ROW / 8,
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
