//! RocksDB, set up for one way of use: sorted files go in, and single rows, pages and whole slots come out.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use ledgerline_api::erased::{KEY_PREFIX_BYTES, TableId, TableSchema, table_of};
use ledgerline_protocol::Scan;
use ledgerline_security::resources::is_shortage;
use ledgerline_support::disk;
use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, ColumnFamily, CompactionDecision, DB,
    DBCompactionStyle, DBCompressionType, DBPinnableSlice, DBRawIterator,
    DEFAULT_COLUMN_FAMILY_NAME, Env, Error, InfoLogger, IngestExternalFileOptions, LogLevel,
    Options, PerfContext, PerfMetric, PerfStatsLevel, ReadOptions, UniversalCompactOptions,
    properties,
};

use super::appended::Floors;
use super::cache::Size;
use super::expiry::Expiry;
use super::folder::{Damage, Folder, Mark};
use super::open_files::OpenFiles;

/// For a table that is mostly inserted into, whose filter spares most lookups the sorted runs.
/// Merging those frees next to nothing, so a row is rewritten about once in its life.
const LATE: Compaction = Compaction { sorted_runs: 1024, least_merged: 32, waste_percent: 10_000 };
/// For any other table. Its lookups reach RocksDB, where each may ask every run.
const EARLY: Compaction = Compaction { sorted_runs: 10, least_merged: 4, waste_percent: 100 };
/// For the index of row files. A lookup reads every run, and only a fold makes any of it waste.
const INDEX: Compaction = Compaction { sorted_runs: 6, least_merged: 3, ..LATE };
const INDEX_FAMILY: &str = "index of row files";
/// A sorted run takes a level while one is free, and after that each of its files counts as a run.
/// There must not be hundreds: RocksDB describes them all in a buffer that it does not check.
const LEVELS: i32 = 48;
/// The size at which files are cut.
pub(super) const FILE_BYTES: u64 = 128 << 20;
const SPLINTER_BYTES: u64 = 1 << 20;
/// RocksDB takes between a twentieth of this and all of it, as its backlog demands.
const COMPACTION_BYTES_PER_SECOND: i64 = 256 << 20;
/// Small, steady writes leave the disk free for the order log's fsyncs.
const WRITE_BACK_BYTES: u64 = 1 << 20;
/// RocksDB's cache cannot be made with no room at all.
const LEAST_CACHE_BYTES: usize = 1 << 20;
/// It always may take this much, if the memory allows.
const USUAL_CACHE_BYTES: usize = 64 << 20;
/// What RocksDB adds to each key that it counts.
const KEY_TRAILER_BYTES: usize = 8;

/// A column family.
#[derive(Clone, Copy)]
pub(super) enum Family {
    Rows(TableId),
    /// The index of all tables' row files.
    Index,
    /// It belongs to no table.
    Barrier,
}

/// When a table is compacted.
#[derive(Clone, Copy)]
struct Compaction {
    sorted_runs: u32,
    /// Runs still count while they are being merged, so without this every two new ones would be.
    least_merged: u32,
    /// The whole table is rewritten once the newer runs are this large beside the oldest.
    waste_percent: u32,
}

pub(super) struct Database {
    database: DB,
    /// The name of each table's column family.
    families: Vec<String>,
    cache: rocksdb::Cache,
    most_cache_bytes: usize,
    /// How to write a file that will be ingested.
    file_options: Options,
    index_options: Options,
    pub open_files: OpenFiles,
    /// [`LATE`], within the limit on open files.
    late: Compaction,
    /// Whether each table follows that.
    is_compacted_late: Box<[AtomicBool]>,
    is_ordered: Box<[bool]>,
}

/// The stored keys of some slots of a table: from the first bound up to the second.
fn key_bounds(table: TableId, slots: &Range<u16>) -> [[u8; KEY_PREFIX_BYTES]; 2] {
    [slots.start, slots.end].map(u16::to_be_bytes).map(|[high, low]| [table.0, high, low])
}

impl Database {
    /// Opens these tables, or without a mark makes them. Those that a later version
    /// of the application adds are made if missing, and left alone by a binary that lacks it.
    pub fn open(
        folder: &Folder,
        tables: &[TableSchema],
        (expiry, floors): (&Expiry, &Arc<Floors>),
        mark: Option<&Mark>,
        cache_bytes: usize,
        cores: usize,
    ) -> Result<Database, Error> {
        let (path, create) = (&folder.tables(), mark.is_none());
        let mut environment = Env::new()?;
        environment.lower_thread_pool_cpu_priority();
        environment.lower_thread_pool_io_priority();
        let open_files = OpenFiles::of_this_process();
        let files_per_table = open_files.share() / tables.len().max(1) as u64;
        let sorted_runs = files_per_table.clamp(LATE.least_merged.into(), LATE.sorted_runs.into());
        let late = Compaction { sorted_runs: sorted_runs as u32, ..LATE };
        // Compaction waits until each piece is on the disk, before it hands over the next.
        let mut options =
            Options::default().get_options_from_string("strict_bytes_per_sync=true")?;
        options.set_env(&environment);
        options.create_if_missing(create);
        // A quarter of the jobs, and at least one, is set aside for flushes, of which there are none.
        options.set_max_background_jobs(1 + (cores / 4).clamp(1, 3) as i32);
        options.set_auto_tuned_ratelimiter(COMPACTION_BYTES_PER_SECOND, 20_000, 10);
        options.set_bytes_per_sync(WRITE_BACK_BYTES);
        // Otherwise the last reader of a compacted file is the one that deletes it.
        options.set_avoid_unnecessary_blocking_io(true);
        options.set_info_logger(logger(folder.damage()));
        options.set_max_manifest_file_size(16 << 20);
        options.set_stats_dump_period_sec(0);
        options.set_stats_persist_period_sec(0);

        let most_cache_bytes = cache_bytes.max(LEAST_CACHE_BYTES);
        let cache = rocksdb::Cache::new_hyper_clock_cache(most_cache_bytes, 0);
        let (file_options, index_options) = (file_options(&cache), index_options(floors));
        let families: Vec<_> = tables.iter().map(|it| format!("table {}", it.name())).collect();
        let mut found = match DB::list_cf(&options, path) {
            Err(error) if is_shortage(&error) => return Err(error),
            listed => listed.unwrap_or_default(),
        };
        let has_tables = families.first().is_some_and(|first| found.contains(first));
        options.create_missing_column_families(create || has_tables);
        found.retain(|name| name != DEFAULT_COLUMN_FAMILY_NAME && name != INDEX_FAMILY);
        found.retain(|name| !families.contains(name));
        let is_late = |table: TableId| {
            let filter = mark.and_then(|mark| mark.filters.get(usize::from(table.0)));
            filter.is_some_and(|it| it.is_mostly_inserted)
                && !expiry.goes_by_time(table)
                && !tables[usize::from(table.0)].is_ordered()
        };
        let table_options =
            |is_late| table_options(&file_options, if is_late { late } else { EARLY });
        let described = || {
            (0..=u8::MAX)
                .map(TableId)
                .zip(&families)
                .map(|(table, name)| {
                    (&**name, with_expiry(table_options(is_late(table)), table, expiry))
                })
                .chain(found.iter().map(|name| (&**name, table_options(true))))
                .chain([(INDEX_FAMILY, index_options.clone())])
        };
        // Only with paranoid checks does RocksDB refuse missing and truncated files. But with them
        // one failed compaction fails every later ingestion; without, it is just tried again.
        options.set_max_open_files(open_files.for_checking(path));
        drop(DB::open_cf_with_opts(&options, path, described())?);
        options.set_paranoid_checks(false);
        options.set_max_open_files(open_files.for_serving(path, tables.len()));
        let database = DB::open_cf_with_opts(&options, path, described())?;
        let ids = (0..=u8::MAX).map(TableId).take(families.len());
        let is_compacted_late = ids.map(|table| is_late(table).into()).collect();
        Ok(Database {
            database,
            families,
            cache,
            most_cache_bytes,
            file_options,
            index_options,
            open_files,
            late,
            is_compacted_late,
            is_ordered: tables.iter().map(TableSchema::is_ordered).collect(),
        })
    }

    pub fn tables(&self) -> impl Iterator<Item = TableId> + use<> {
        (0..=u8::MAX).map(TableId).take(self.families.len())
    }

    /// Deletes a table's files, but for the newest few and any that are being compacted.
    pub fn delete_files(&self, table: TableId) -> Result<(), Error> {
        self.database.delete_file_in_range_cf(self.family(table), [table.0, 0], [table.0, u8::MAX])
    }

    /// Merges all of a table's files, if it can.
    pub fn compact(&self, table: TableId) {
        self.database.compact_range_cf(self.family(table), None::<&[u8]>, None::<&[u8]>);
    }

    /// Whether a table has far more files than its sorted runs and its size explain. One run of any number
    /// of files never starts a compaction by itself.
    pub fn is_splintered(&self, table: TableId) -> bool {
        let explained =
            2 * u64::from(self.late.sorted_runs) + self.disk_bytes(table) / SPLINTER_BYTES;
        self.files(table) > explained
    }

    /// Merges the files that have a table's part of the index, if it can.
    pub fn compact_index(&self, table: TableId) {
        let (index, end) = (self.handle(Family::Index), [table.0, u8::MAX]);
        self.database.compact_range_cf(index, Some([table.0]), Some(end));
    }

    /// How to write a file that will be ingested.
    pub fn file_options(&self, family: Family) -> &Options {
        if matches!(family, Family::Index) { &self.index_options } else { &self.file_options }
    }

    /// The row that belongs to no table.
    pub fn barrier(&self, key: &[u8]) -> Result<Option<Vec<u8>>, Error> {
        self.database.get_cf(self.handle(Family::Barrier), key)
    }

    /// One bucket of the index.
    pub fn bucket(&self, key: &[u8]) -> Result<Option<DBPinnableSlice<'_>>, Error> {
        self.database.get_pinned_cf(self.handle(Family::Index), key)
    }

    /// About the size of a table's part of the index.
    pub fn index_bytes(&self, table: TableId) -> u64 {
        let (start, end) = ([table.0], [table.0, u8::MAX]);
        let keys = [rocksdb::Range::new(&start, &end)];
        self.database.get_approximate_sizes_cf(self.handle(Family::Index), &keys)[0]
    }

    /// Lets RocksDB's cache take so much, within its bounds.
    pub fn size_cache(&self, bytes: usize) {
        let bytes = bytes.max(USUAL_CACHE_BYTES);
        self.cache.clone().set_capacity(bytes.min(self.most_cache_bytes));
    }

    pub fn sequence(&self) -> u64 {
        self.database.latest_sequence_number()
    }

    /// Looks up rows. It also says how often a sorted run was asked for one in vain.
    pub fn get<'a>(
        &self,
        table: TableId,
        keys: impl Iterator<Item = &'a [u8]>,
    ) -> (Vec<Result<Option<DBPinnableSlice<'_>>, Error>>, u64) {
        let probes = || PerfContext::default().metric(PerfMetric::BloomSstMissCount);
        rocksdb::perf::set_perf_stats(PerfStatsLevel::EnableCount);
        let before = probes();
        let values = self.database.batched_multi_get_cf(self.family(table), keys, false);
        (values, probes().saturating_sub(before))
    }

    /// A cursor on the first row of these slots, which leaves RocksDB's cache alone.
    pub fn scan(&self, table: TableId, slots: &Range<u16>) -> DBRawIterator<'_> {
        let [start, end] = key_bounds(table, slots);
        let mut options = ReadOptions::default();
        options.fill_cache(false);
        options.set_iterate_upper_bound(end);
        let mut cursor = self.database.raw_iterator_cf_opt(self.family(table), options);
        cursor.seek(start);
        cursor
    }

    pub fn is_ordered(&self, table: TableId) -> bool {
        self.is_ordered[usize::from(table.0)]
    }

    /// Gives `each` the rows within a scan's bounds in its order, until that returns false.
    pub fn scan_page(
        &self,
        scan: &Scan,
        mut each: impl FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<(), Error> {
        if scan.start == scan.end {
            return Ok(());
        }
        let mut options = ReadOptions::default();
        options.set_iterate_range(&scan.start[..]..&scan.end[..]);
        let family = self.family(table_of(&scan.start));
        let mut cursor = self.database.raw_iterator_cf_opt(family, options);
        if scan.is_descending {
            cursor.seek_to_last()
        } else {
            cursor.seek_to_first()
        }
        while cursor.item().is_some_and(|(key, row)| each(key, row)) {
            if scan.is_descending { cursor.prev() } else { cursor.next() }
        }
        cursor.status()
    }

    /// Moves files that don't overlap into RocksDB, all at once and durably.
    pub fn ingest(&self, family: Family, files: &[PathBuf]) -> Result<(), Error> {
        let mut options = IngestExternalFileOptions::default();
        options.set_move_files(true);
        disk::measured(|| {
            self.database.ingest_external_file_cf_opts(self.handle(family), &options, files.into())
        })
    }

    /// Sets whether a table may have many sorted runs. A change rewrites the options of all tables.
    pub fn compact_late(&self, table: TableId, is_late: bool) -> Result<(), Error> {
        let was_late = &self.is_compacted_late[usize::from(table.0)];
        if was_late.load(Relaxed) != is_late {
            let Compaction { sorted_runs, least_merged, waste_percent } =
                if is_late { self.late } else { EARLY };
            let universal = format!(
                "{{min_merge_width={least_merged};max_size_amplification_percent={waste_percent};}}"
            );
            let options = [
                ("level0_file_num_compaction_trigger", &*sorted_runs.to_string()),
                ("compaction_options_universal", &universal),
            ];
            self.database.set_options_cf(self.family(table), &options)?;
            was_late.store(is_late, Relaxed);
        }
        Ok(())
    }

    /// What a table would take in the cache if none of its files overwrote another's rows.
    pub fn size(&self, table: TableId) -> Size {
        let property = properties::AGGREGATED_TABLE_PROPERTIES;
        let text = self.database.property_value_cf(self.family(table), property);
        let text = text.ok().flatten().unwrap_or_default();
        let number = |name: &str| -> usize {
            let value = |field: &str| field.trim().strip_prefix(name)?.parse().ok();
            text.split(';').find_map(value).unwrap_or(0)
        };
        let (rows, bytes) =
            (number("# entries="), number("raw key size=") + number("raw value size="));
        Size::of_rows(rows, bytes.saturating_sub(rows * (KEY_TRAILER_BYTES + KEY_PREFIX_BYTES)))
    }

    /// The size of a table's files. If RocksDB cannot tell, it is taken to have some.
    pub fn disk_bytes(&self, table: TableId) -> u64 {
        let property = properties::LIVE_SST_FILES_SIZE;
        self.database
            .property_int_value_cf(self.family(table), property)
            .ok()
            .flatten()
            .unwrap_or(1)
    }

    pub fn files(&self, table: TableId) -> u64 {
        self.database.get_column_family_metadata_cf(self.family(table)).file_count as u64
    }

    fn family(&self, table: TableId) -> &ColumnFamily {
        self.handle(Family::Rows(table))
    }

    fn handle(&self, family: Family) -> &ColumnFamily {
        let name = match family {
            Family::Rows(table) => &self.families[usize::from(table.0)],
            Family::Index => INDEX_FAMILY,
            Family::Barrier => DEFAULT_COLUMN_FAMILY_NAME,
        };
        self.database.cf_handle(name).expect("every column family was opened")
    }
}

/// Passes RocksDB's errors on. Its log is the only place where a compaction reports corruption.
fn logger(damage: Arc<Damage>) -> InfoLogger {
    InfoLogger::new_callback_logger(LogLevel::Error, move |level, line| {
        if let Some((_, problem)) = line.split_once("compaction error: Corruption: ") {
            damage.remember(problem);
        }
        if matches!(level, LogLevel::Error | LogLevel::Fatal) {
            tracing::warn!("RocksDB says: {line}");
        }
    })
}

/// Every run has nearly every bucket, and hashes do not compress. A bucket is seldom read twice, so none
/// is cached. The files' own indexes stay in memory, at a few MiB for each run however large it is.
fn index_options(floors: &Arc<Floors>) -> Options {
    let (mut options, mut blocks) = (Options::default(), BlockBasedOptions::default());
    blocks.disable_cache();
    blocks.set_index_block_restart_interval(8);
    options.set_block_based_table_factory(&blocks);
    options.set_compression_type(DBCompressionType::None);
    let floors = floors.clone();
    options.set_merge_operator_associative("join buckets", move |key, first, later| {
        Some(floors.merge(key, first.into_iter().chain(later)))
    });
    table_options(&options, INDEX)
}

/// Indexes and filters are cut into blocks and compete with rows for one cache, so that RocksDB's
/// memory does not grow with the tables. That cache takes no locks.
pub(super) fn file_options(cache: &rocksdb::Cache) -> Options {
    let mut blocks = BlockBasedOptions::default();
    blocks.set_block_cache(cache);
    blocks.set_bloom_filter(10.0, false);
    blocks.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
    blocks.set_partition_filters(true);
    blocks.set_cache_index_and_filter_blocks(true);
    blocks.set_pin_top_level_index_and_filter(true);
    let mut options = Options::default();
    options.set_block_based_table_factory(&blocks);
    // RocksDB gives each row a dozen bytes that are nearly always the same.
    options.set_compression_type(DBCompressionType::Lz4);
    options
}

fn table_options(file_options: &Options, compaction: Compaction) -> Options {
    let mut universal = UniversalCompactOptions::default();
    universal.set_max_size_amplification_percent(compaction.waste_percent as i32);
    universal.set_min_merge_width(compaction.least_merged as i32);
    let mut options = file_options.clone();
    options.set_compaction_style(DBCompactionStyle::Universal);
    options.set_universal_compaction_options(&universal);
    options.set_num_levels(LEVELS);
    options.set_level_zero_file_num_compaction_trigger(compaction.sorted_runs as i32);
    // With a backlog, RocksDB would take more threads and more of the disk.
    options.set_level_zero_slowdown_writes_trigger(4 * LATE.sorted_runs as i32);
    options.set_level_zero_stop_writes_trigger(8 * LATE.sorted_runs as i32);
    options.set_target_file_size_base(FILE_BYTES);
    // Nothing goes through the memtable, whose size also sets how much free disk RocksDB waits for
    // before it resumes after a full disk.
    options.set_write_buffer_size(1 << 20);
    options
}

fn with_expiry(mut options: Options, table: TableId, expiry: &Expiry) -> Options {
    if expiry.applies_to(table) {
        let expiry = expiry.clone();
        options.set_compaction_filter("expiry", move |_level, _key: &[u8], row: &[u8]| {
            if expiry.may_drop(table, row) {
                CompactionDecision::Remove
            } else {
                CompactionDecision::Keep
            }
        });
    }
    options
}
