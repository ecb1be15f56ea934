//! A shard's tables on this node's disk, as of a complete checkpoint.
//!
//! The tables lie in RocksDB under a read cache. They change only through a [`Writer`], by whole
//! sorted files; what is newer than the last stored checkpoint is the engine's to hold. A table
//! that fits in memory is handed to the engine whole, and leaves RocksDB. One that is mostly inserted
//! into appends its changes to files of its own. The folder is only a copy of the checkpoint store,
//! and can be lost at any time.

#[macro_use]
extern crate ledgerline_planted;

mod appended;
mod cache;
mod database;
mod error;
mod expiry;
mod files;
mod filter;
mod folder;
mod manifest;
mod open_files;
mod packed;
mod resident;
mod scratch;
mod seal;
mod sorted_file;
mod tables;
mod worker;
mod writer;

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ledgerline_api::Application;
use ledgerline_api::erased::{TableId, TableSchema};
use ledgerline_checkpoints::Stamp;
use ledgerline_config::identity::Identity;
use ledgerline_engine::{Fetch, Fetched, FoundTimers, KeyFilter, TimerSearch};
use ledgerline_protocol::{Epoch, ShardId};
use ledgerline_security::resources::is_shortage;
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};

#[doc(hidden)]
pub use self::appended::append_eagerly;
use self::appended::{Appended, Floors};
use self::database::Database;
pub use self::error::{Result, StateStoreError};
use self::expiry::Expiry;
use self::filter::{Filters, SavedFilter};
use self::folder::{Folder, Mark, Owner};
pub use self::resident::Image;
pub use self::scratch::ScratchStore;
use self::seal::Seal;
use self::tables::Tables;
use self::worker::Worker;
pub use self::writer::{Load, Writer};

/// RocksDB's cache gets one part in this many of the memory. It mostly holds indexes and filters.
const DATABASE_MEMORY_PARTS: usize = 8;
const WARMING_POLL: Duration = Duration::from_millis(5);

/// What a state store may use.
#[derive(Clone, Copy, Debug)]
pub struct Resources {
    /// Bounds the resident tables, the filters and both caches together.
    pub memory_bytes: u64,
    /// Bounds the threads of a restore, of warming and of compaction.
    pub cores: usize,
}

/// One shard's tables. All threads share one.
pub struct StateStore {
    /// Moves tables into memory and out of it.
    mover: Worker,
    scanner: Worker,
    /// Indexes, folds and deletes row files.
    tender: Worker,
    /// Decides how each table is compacted.
    compactor: Worker,
    tables: Arc<Tables>,
    names: Vec<String>,
    resources: Resources,
    set_aside: Option<String>,
    mark: Mutex<Option<Mark>>,
    /// As in the mark, but also kept while there is none.
    newest: Mutex<Stamp>,
    newest_writer: RwLock<u64>,
    /// Held while the label is replaced.
    seal: Mutex<Seal>,
}

impl StateStore {
    /// Opens the state store in `folder`, or makes an empty one. This blocks.
    ///
    /// A folder that is in use or is somebody else's is refused. So is a corrupt one in an embedded
    /// ledger, whose only checkpoint store is likely on the same disk; a cluster's node sets it
    /// aside.
    pub fn open(
        folder: &Path,
        identity: &Identity,
        shard: ShardId,
        application: &Application,
        resources: Resources,
    ) -> Result<Arc<StateStore>> {
        let slots = identity.layout.slots_of(shard);
        let owner = Owner {
            format: folder::FORMAT,
            ledger: identity.ledger,
            application: application.name().into(),
            slots: slots.clone(),
        };
        let folder = Folder::lock(folder, owner)?;
        let names: Vec<_> = application.tables().iter().map(|table| table.name()).collect();
        let memory_bytes = usize::try_from(resources.memory_bytes).unwrap_or(usize::MAX);
        let database_bytes = memory_bytes / DATABASE_MEMORY_PARTS;
        let expiry = Expiry::new(application);
        let open = || {
            open_database(&folder, application.tables(), &expiry, database_bytes, resources.cores)
        };
        let mut set_aside = None;
        let (database, appended, mark, seal) = match open() {
            Err(StateStoreError::Corrupt { problem, folder: path }) if identity.is_cluster() => {
                tracing::error!(%problem, folder = %path.display(), "setting corrupt tables aside");
                folder.set_aside(&problem)?;
                // The alert leaves out the checksums, which RocksDB salts at random.
                set_aside = problem.split(": stored").next().map(String::from);
                open()?
            }
            opened => opened?,
        };
        let cache_bytes = memory_bytes - database_bytes;
        // A table that a later version of the application adds is not in the label.
        let mut saved = mark.as_ref().map(|mark| mark.filters.clone()).unwrap_or_default();
        let unknown =
            if mark.is_some() { SavedFilter::default() } else { SavedFilter::of_empty_table() };
        saved.resize(names.len(), unknown);
        let filters = Filters::new(&folder.filters(), identity.ledger, &saved);
        let (stored, limits) = ((database, appended), (cache_bytes, resources.cores));
        let tables = Tables::new(folder, stored, filters, expiry, slots, limits);
        let lacks = |it: &TableId| mark.as_ref().is_some_and(|mark| mark.lacking.contains(&it.0));
        tables.database.tables().filter(lacks).for_each(|table| tables.forget(table, true));
        let tables = Arc::new(tables);
        let moved = tables.clone();
        Ok(Arc::new(StateStore {
            mover: Worker::start("move", move |is_stopped| moved.move_tables(is_stopped)),
            scanner: Worker::start("filter", {
                let tables = tables.clone();
                move |is_stopped| tables.renew_filters(is_stopped)
            }),
            tender: Worker::start("row-files", {
                let tables = tables.clone();
                move |is_stopped| tables.tend_row_files(is_stopped)
            }),
            compactor: Worker::start("compaction", {
                let tables = tables.clone();
                move |is_stopped| tables.review_compactions(is_stopped)
            }),
            tables,
            seal: Mutex::new(seal),
            names: names.into_iter().map(String::from).collect(),
            resources,
            set_aside,
            newest: Mutex::new(mark.as_ref().map(|mark| mark.newest).unwrap_or_default()),
            mark: Mutex::new(mark),
            newest_writer: RwLock::new(0),
        }))
    }

    /// Deletes the closed state store in `folder`, if it is one of this ledger's. This blocks.
    pub fn discard(folder: &Path, ledger: u64) -> Result<()> {
        Folder::discard(folder, ledger)
    }

    /// Limits the cache to its own slots' share, where the node's state stores have `all_slots` and
    /// at most `all_bytes` together.
    pub fn share_cache(&self, all_slots: usize, all_bytes: u64) {
        if self.tables.cache.share(all_slots, usize::try_from(all_bytes).unwrap_or(usize::MAX))
            && self.epoch().is_some()
        {
            self.mover.wake();
        }
    }

    /// Builds the filters and indexes that are not in memory yet, which the first change or fetch would
    /// wait for. This blocks.
    pub fn load_filters(&self) {
        if self.epoch().is_some() {
            std::thread::scope(|scope| {
                // The first fetch meets its error again.
                scope.spawn(|| self.tables.load_runs());
                self.tables.fit_filters();
            });
        }
    }

    /// Shrinks the cache to its share now, and has resident tables leave if need be. This blocks.
    pub fn trim_cache(&self) {
        if self.tables.close_unfit_files() {
            self.tender.wake();
        }
        self.tables.fit_filters();
        self.tables.rebalance();
        if self.tables.residents.is_any_leaving() {
            self.mover.wake();
        }
    }

    /// What the resident tables, the cache and the filters take.
    pub fn cache_bytes(&self) -> u64 {
        let Tables { residents, cache, database, appended, filters, .. } = &*self.tables;
        (residents.bytes() + appended.memory_bytes()) as u64
            + filters.all_memory_bytes()
            + database.tables().map(|it| cache.used_bytes(it) as u64).sum::<u64>()
    }

    /// What tells a replica, without a fetch, that a key has no row here.
    pub fn key_filter(&self) -> KeyFilter {
        let blooms = self.tables.filters.blooms.clone();
        KeyFilter::new(move |keys| blooms.rule_out(keys))
    }

    /// The checkpoint that the state store holds; `None` until its first restore is over.
    pub fn epoch(&self) -> Option<Epoch> {
        self.mark.lock().as_ref().map(|mark| mark.epoch)
    }

    /// The newest checkpoint that any of its rows may be from.
    pub fn newest(&self) -> Stamp {
        *self.newest.lock()
    }

    /// Whether any thread has found the tables corrupt.
    pub fn is_corrupt(&self) -> bool {
        self.tables.folder.check_undamaged().is_err()
    }

    /// What was wrong with the tables, if opening it has set them aside.
    pub fn set_aside(&self) -> Option<&str> {
        self.set_aside.as_deref()
    }

    /// The shard's slots.
    pub fn slots(&self) -> Range<u16> {
        self.tables.slots.clone()
    }

    /// The memory and cores that it was opened with.
    pub fn resources(&self) -> Resources {
        self.resources
    }

    /// Reads rows or a page of this shard. It blocks on the disk for rows that are not cached. After an error
    /// the node must stop.
    pub fn fetch(&self, fetch: &Fetch) -> Result<Fetched> {
        self.tables.fetch(fetch)
    }

    /// Gives `each` the rows of one slot in key order, if RocksDB holds their table now, and says
    /// whether it does. Each is at least as new as the stored checkpoint. Row files are folded first,
    /// which can take minutes.
    pub fn scan_slot<E: From<StateStoreError>>(
        &self,
        table: TableId,
        slot: u16,
        mut each: impl FnMut(&[u8], &[u8]) -> Result<(), E>,
    ) -> Result<bool, E> {
        let Tables { residents, database, folder, .. } = &*self.tables;
        if !self.tables.fold_all(table)? {
            return Ok(false);
        }
        // The cursor is a snapshot, which later moves do not affect.
        let unmoved = residents.of(table).moving.write();
        if !residents.of(table).is_stored() {
            return Ok(false);
        }
        let mut cursor = database.scan(table, &(slot..slot + 1));
        drop(unmoved);
        while let Some((key, row)) = cursor.item() {
            each(key, row)?;
            cursor.next();
        }
        cursor.status().map_err(|error| folder.tables_error("scan a table", error))?;
        Ok(true)
    }

    /// Reads all of the shard's timers, which only RocksDB ever holds. This blocks.
    pub fn find_timers(&self, search: TimerSearch) -> Result<FoundTimers> {
        let Tables { database, folder, slots, .. } = &*self.tables;
        search.run(|table, each| {
            let mut cursor = database.scan(table, slots);
            while let Some((key, row)) = cursor.item() {
                each(key, row);
                cursor.next();
            }
            cursor.status().map_err(|error| folder.tables_error("scan the timers", error))
        })
    }

    /// Blocks until no table moves, no filter is being built and no row file needs work. Fetches need
    /// not wait for this.
    pub fn wait_until_warm(&self) {
        let workers = [&self.mover, &self.scanner, &self.tender, &self.compactor];
        while workers.into_iter().any(Worker::is_busy) {
            std::thread::sleep(WARMING_POLL);
        }
    }

    /// Whether tables are being loaded into memory or written out, which is soon over.
    pub fn is_worth_waiting_for(&self) -> bool {
        self.mover.is_busy()
    }

    fn name_of(&self, table: TableId) -> &str {
        &self.names[usize::from(table.0)]
    }

    /// The size of its tables' files.
    pub fn disk_bytes(&self) -> u64 {
        self.report().tables.iter().map(|table| table.disk_bytes).sum()
    }

    /// How many tables it has room for.
    pub fn tables(&self) -> usize {
        self.tables.database.tables().count()
    }

    /// Describes the state store.
    pub fn report(&self) -> StateStoreReport {
        let Tables { residents, cache, database, appended, filters, .. } = &*self.tables;
        let describe = |(table, name): (TableId, &String)| {
            let (status, pile) = (*residents.of(table).status.lock(), appended.of(table));
            TableReport {
                name: name.clone(),
                disk_bytes: database.disk_bytes(table)
                    + database.index_bytes(table)
                    + pile.disk_bytes()
                    + status.image_bytes,
                sorted_files: database.files(table),
                row_files: pile.files() as u64,
                image_bytes: status.image_bytes,
                cache_bytes: (cache.used_bytes(table)
                    + residents.of(table).bytes()
                    + pile.memory_bytes()) as u64,
                filter_bytes: filters.memory_bytes(table),
                mostly_inserted: filters.is_mostly_inserted(table),
                whole: residents.of(table).is_whole(),
                resident: status.is_in_engine,
            }
        };
        StateStoreReport {
            epoch: self.epoch(),
            warming: self.mover.is_busy() || self.scanner.is_busy(),
            fetched_keys: self.tables.fetched_keys.load(Relaxed),
            missed_keys: self.tables.missed_keys.load(Relaxed),
            tables: database.tables().zip(&self.names).map(describe).collect(),
        }
    }
}

fn open_database(
    folder: &Folder,
    tables: &[TableSchema],
    expiry: &Expiry,
    cache_bytes: usize,
    cores: usize,
) -> Result<(Database, Appended, Option<Mark>, Seal)> {
    let mark = folder.recover()?;
    if manifest::has_foreign_record(&folder.tables()) {
        return Err(folder.corrupt("RocksDB's manifest is garbled"));
    }
    let floors = Arc::<Floors>::default();
    let opened =
        Database::open(folder, tables, (expiry, &floors), mark.as_ref(), cache_bytes, cores);
    let database = opened.map_err(|error| match error.kind() {
        // RocksDB reports a missing file as an I/O error, and a missing table as a bad argument.
        rocksdb::ErrorKind::IOError if !error.as_ref().contains("No such file") => {
            folder.disk_error("open the tables", error)
        }
        _ if is_shortage(&error) => folder.disk_error("open the tables", error),
        _ => folder.corrupt(error),
    })?;
    let seal = Seal::open(folder, &database, mark.as_ref())?;
    let piles = mark.as_ref().map(|mark| mark.piles.clone()).unwrap_or_default();
    Ok((database, Appended::open(folder, tables.len(), &piles, floors)?, mark, seal))
}

/// A report on a state store, for `status` and metrics.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StateStoreReport {
    /// The checkpoint that it holds.
    pub epoch: Option<Epoch>,
    /// Whether tables or their filters are being loaded.
    pub warming: bool,
    /// How many keys were fetched since the state store was opened.
    pub fetched_keys: u64,
    /// How many of them RocksDB had to be asked for.
    pub missed_keys: u64,
    /// Every table, in order.
    pub tables: Vec<TableReport>,
}

/// A report on one table of a state store.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TableReport {
    /// The table's name.
    pub name: String,
    /// The size of its files.
    pub disk_bytes: u64,
    /// How much of that is its image, which it has instead of RocksDB's files while it is resident.
    pub image_bytes: u64,
    /// How many files RocksDB has of it.
    pub sorted_files: u64,
    /// How many files its changes have been appended to, as it is mostly inserted into.
    #[serde(default)]
    pub row_files: u64,
    /// The memory of its resident or cached rows, and of the index of its newest row files.
    pub cache_bytes: u64,
    /// The memory of the filter that tells which keys it lacks.
    pub filter_bytes: u64,
    /// Whether it mostly gets new rows. Its files are then seldom rewritten.
    pub mostly_inserted: bool,
    /// Whether all its rows are in memory.
    pub whole: bool,
    /// Whether the engine holds them, and changes them in place.
    pub resident: bool,
}
