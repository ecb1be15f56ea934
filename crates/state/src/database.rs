//! RocksDB, set up for one way of use: sorted files go in, and single rows and whole slots come out.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use ledgerline_api::erased::{KEY_PREFIX_BYTES, TableId};
use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, ColumnFamily, CompactionDecision, DB,
    DBCompactionStyle, DBCompressionType, DBPinnableSlice, DBRawIterator,
    DEFAULT_COLUMN_FAMILY_NAME, Env, Error, InfoLogger, IngestExternalFileOptions, LogLevel,
    Options, ReadOptions, UniversalCompactOptions, properties,
};

use super::cache::Size;
use super::expiry::Expiry;
use super::folder::{Damage, Folder};

/// While the cache answers its lookups, a table may have this many sorted runs, and is rewritten
/// seldom. Each state store draws its own number, so that a shard's replicas don't compact
/// together.
const LATE_SORTED_RUNS: Range<u32> = 17..21;
/// For a table whose lookups reach RocksDB, where each asks every run.
const EARLY: Compaction = Compaction { sorted_runs: 10, least_merged: 4, waste_percent: 100 };
/// A sorted run of several files needs a level of its own, also while compaction lags.
const LEVELS: i32 = 48;
/// The size at which files are cut.
pub(super) const FILE_BYTES: u64 = 128 << 20;
/// RocksDB takes between a twentieth of this and all of it, as its backlog demands.
const COMPACTION_BYTES_PER_SECOND: i64 = 256 << 20;
/// Small, steady writes leave the disk free for the order log's fsyncs.
const WRITE_BACK_BYTES: u64 = 1 << 20;
/// RocksDB's cache cannot be made with no room at all.
const LEAST_CACHE_BYTES: usize = 1 << 20;
/// What RocksDB adds to each key that it counts.
const KEY_TRAILER_BYTES: usize = 8;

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
    /// Each table's column family.
    families: Vec<String>,
    file_options: Options,
    late: Compaction,
    /// Whether each table follows [`EARLY`] instead.
    is_compacted_early: Box<[AtomicBool]>,
}

/// The stored keys of some slots of a table: from the first bound up to the second.
fn key_bounds(table: TableId, slots: &Range<u16>) -> [[u8; KEY_PREFIX_BYTES]; 2] {
    [slots.start, slots.end].map(u16::to_be_bytes).map(|[high, low]| [table.0, high, low])
}

impl Database {
    /// Opens the tables with these names, or with `create` makes them. Those that a later version
    /// of the application adds are made if missing, and left alone by a binary that lacks it.
    pub fn open(
        folder: &Folder,
        tables: &[&str],
        expiry: &Expiry,
        create: bool,
        cache_bytes: usize,
        cores: usize,
    ) -> Result<Database, Error> {
        let path = &folder.tables();
        let mut environment = Env::new()?;
        environment.lower_thread_pool_cpu_priority();
        environment.lower_thread_pool_io_priority();
        let mut options = Options::default();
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

        let file_options = file_options(cache_bytes);
        let families: Vec<_> = tables.iter().map(|name| format!("table {name}")).collect();
        let mut found = DB::list_cf(&options, path).unwrap_or_default();
        let has_tables = families.first().is_some_and(|first| found.contains(first));
        options.create_missing_column_families(create || has_tables);
        found.retain(|name| name != DEFAULT_COLUMN_FAMILY_NAME && !families.contains(name));
        let sorted_runs = rand::random_range(LATE_SORTED_RUNS);
        let late = Compaction { sorted_runs, least_merged: 12, waste_percent: 200 };
        let table_options = || table_options(&file_options, late);
        let described = || {
            (0..=u8::MAX)
                .map(TableId)
                .zip(&families)
                .map(|(table, name)| (name, with_expiry(table_options(), table, expiry)))
                .chain(found.iter().map(|name| (name, table_options())))
        };
        // Only with paranoid checks does RocksDB refuse missing and truncated files. But with them
        // one failed compaction fails every later ingestion; without, it is just tried again.
        drop(DB::open_cf_with_opts(&options, path, described())?);
        options.set_paranoid_checks(false);
        let database = DB::open_cf_with_opts(&options, path, described())?;
        let is_compacted_early = families.iter().map(|_| AtomicBool::new(false)).collect();
        Ok(Database { database, families, file_options, late, is_compacted_early })
    }

    pub fn tables(&self) -> impl Iterator<Item = TableId> + use<> {
        (0..=u8::MAX).map(TableId).take(self.families.len())
    }

    /// How to write a file that will be ingested.
    pub fn file_options(&self) -> &Options {
        &self.file_options
    }

    pub fn sequence(&self) -> u64 {
        self.database.latest_sequence_number()
    }

    pub fn get<'a>(
        &self,
        table: TableId,
        keys: impl Iterator<Item = &'a [u8]>,
    ) -> Vec<Result<Option<DBPinnableSlice<'_>>, Error>> {
        self.database.batched_multi_get_cf(self.family(table), keys, false)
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

    /// Moves files that don't overlap into a table, all at once and durably.
    pub fn ingest(&self, table: TableId, files: &[PathBuf]) -> Result<(), Error> {
        let mut options = IngestExternalFileOptions::default();
        options.set_move_files(true);
        self.database.ingest_external_file_cf_opts(self.family(table), &options, files.into())
    }

    /// Moves a file that belongs to no table into RocksDB, durably.
    pub fn ingest_seal(&self, file: &Path) -> Result<(), Error> {
        let mut options = IngestExternalFileOptions::default();
        options.set_move_files(true);
        self.database.ingest_external_file_opts(&options, vec![file])
    }

    /// Sets whether a table is kept to few sorted runs.
    pub fn compact_early(&self, table: TableId, is_early: bool) -> Result<(), Error> {
        let was_early = &self.is_compacted_early[usize::from(table.0)];
        if was_early.load(Relaxed) != is_early {
            let Compaction { sorted_runs, least_merged, waste_percent } =
                if is_early { EARLY } else { self.late };
            let universal = format!(
                "{{min_merge_width={least_merged};max_size_amplification_percent={waste_percent};}}"
            );
            let options = [
                ("level0_file_num_compaction_trigger", &*sorted_runs.to_string()),
                ("compaction_options_universal", &universal),
            ];
            self.database.set_options_cf(self.family(table), &options)?;
            was_early.store(is_early, Relaxed);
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
        let rows = number("# entries=");
        let bytes = number("raw key size=") + number("raw value size=");
        Size::of_rows(rows, bytes.saturating_sub(rows * (KEY_TRAILER_BYTES + KEY_PREFIX_BYTES)))
    }

    pub fn disk_bytes(&self, table: TableId) -> u64 {
        let property = properties::LIVE_SST_FILES_SIZE;
        self.database
            .property_int_value_cf(self.family(table), property)
            .ok()
            .flatten()
            .unwrap_or(0)
    }

    fn family(&self, table: TableId) -> &ColumnFamily {
        let name = &self.families[usize::from(table.0)];
        self.database.cf_handle(name).expect("every table's column family was opened")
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

/// Indexes and filters are cut into blocks and compete with rows for one cache, so that RocksDB's
/// memory does not grow with the tables. That cache takes no locks.
fn file_options(cache_bytes: usize) -> Options {
    let mut blocks = BlockBasedOptions::default();
    blocks.set_block_cache(&rocksdb::Cache::new_hyper_clock_cache(
        cache_bytes.max(LEAST_CACHE_BYTES),
        4 << 10,
    ));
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
