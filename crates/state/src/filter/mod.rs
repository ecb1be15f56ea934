//! A filter of each table's keys in RocksDB, which answers nearly every lookup of a new row.
//!
//! RocksDB has a filter in every file, and asks one for each sorted run. This one spans them all,
//! so a table that is only inserted into can keep its files as they were written.
//!
//! A filter must never lack a key that RocksDB has, and may hold any others. So keys enter it
//! before their files are ingested, and none ever leaves. It is built from its [`log`], at a start
//! and whenever it is full. Only a table whose log is damaged, or is mostly of keys that have been
//! deleted or written again, is scanned. Without a filter, every lookup goes to RocksDB.

mod bloom;
mod built;
mod log;
mod scanner;

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use ledgerline_api::erased::{TableId, table_of};
use ledgerline_support::background;
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::bloom::{Bloom, FINGERPRINT_BYTES, Probe};
use self::built::Built;
use self::log::{Extent, Log};

/// A filter is cut by hash into sections that are rebuilt one by one, so that it never needs its
/// memory twice over.
const SECTIONS: usize = 16;
/// Each section draws its size, so that they fill up at different checkpoints.
const NEW_BITS_PER_KEY: Range<u64> = 25..32;
/// Below this, more than one absent key in 3,000 gets through. Each of those asks every sorted run.
const FULL_BITS_PER_KEY: u64 = 19;
/// Below this, so many get through that the memory is better spent on rows.
const LEAST_BITS_PER_KEY: u64 = 6;
/// Below this, more than one absent key in a hundred gets through.
const SHARP_BITS_PER_KEY: u64 = 10;
/// A section has room for at least so many keys.
const LEAST_KEYS: u64 = 64;
/// So many keys' blocks are asked for together.
const BURST_KEYS: usize = 128;
/// A writer passes its keys on once it has so many.
pub(super) const KEYS_AT_ONCE: usize = u16::MAX as usize;
/// A log is made anew once it has this many times the keys of its table, and is not tiny.
const MOST_LOG_GROWTH: u64 = 3;
const LEAST_RENEWED_BYTES: u64 = 64 << 10;
/// A table is judged anew once one row in this many has been looked up, within these bounds.
const KEYS_PER_JUDGED_ROW: u64 = 64;
const LEAST_JUDGED_ROWS: u64 = 32;
const MOST_JUDGED_ROWS: u64 = 100_000;
/// A table is mostly inserted into if this many lookups find no row, for each one that does and
/// each deletion. Every write follows a lookup.
const INSERTS_PER_OTHER_USE: u64 = 4;

/// What the label says of a table's filter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SavedFilter {
    /// `None` unless the log has every key.
    log: Option<Extent>,
    keys: u64,
    pub is_mostly_inserted: bool,
}

impl SavedFilter {
    pub fn of_empty_table() -> SavedFilter {
        SavedFilter { log: Some(Extent::default()), ..SavedFilter::default() }
    }
}

/// All that a lookup needs. Its lock is held only to copy or to replace a pointer.
pub(super) struct Blooms {
    /// Clients choose keys; a seed that they don't know keeps them from choosing collisions.
    seed: u64,
    /// By table and section.
    sections: RwLock<Arc<Vec<Option<Arc<Bloom>>>>>,
    /// By table, since it was last judged: the lookups that found no row, and the other uses.
    uses: Vec<[AtomicU64; 2]>,
}

impl Blooms {
    /// Says for each key whether RocksDB surely has no row under it.
    pub fn rule_out(&self, keys: &[&[u8]]) -> Vec<bool> {
        let (sections, mut answers) = (self.current(), Vec::with_capacity(keys.len()));
        let mut probes = Vec::with_capacity(keys.len().min(BURST_KEYS));
        for burst in keys.chunks(BURST_KEYS) {
            probes.extend(burst.iter().map(|key| {
                let (section, fingerprint) = split(self.hash(key));
                Some(sections[place_of(table_of(key), section)].as_deref()?.probe(fingerprint))
            }));
            // A prefetch waits for its page's address, and those waits overlap only back to back.
            probes.iter().flatten().for_each(Probe::prefetch);
            answers
                .extend(probes.drain(..).map(|probe| probe.is_some_and(|probe| !probe.may_hold())));
        }
        self.count(keys.iter().zip(&answers).filter(|it| *it.1).map(|(&key, _)| (key, false)));
        answers
    }

    /// Notes whether each key had a row. Keys that were ruled out are noted already.
    pub fn count<'a>(&self, lookups: impl Iterator<Item = (&'a [u8], bool)>) {
        let mut counts = vec![[0; 2]; self.uses.len()];
        lookups
            .for_each(|(key, found)| counts[usize::from(table_of(key).0)][usize::from(found)] += 1);
        for (all, count) in
            self.uses.as_flattened().iter().zip(counts.concat()).filter(|it| it.1 > 0)
        {
            all.fetch_add(count, Relaxed);
        }
    }

    /// The index of row files goes by this hash too.
    #[inline]
    pub fn hash(&self, key: &[u8]) -> u64 {
        xxh3_64_with_seed(key, self.seed)
    }

    fn current(&self) -> Arc<Vec<Option<Arc<Bloom>>>> {
        self.sections.read().clone()
    }

    fn get(&self, table: TableId, section: usize) -> Option<Arc<Bloom>> {
        self.sections.read()[place_of(table, section)].clone()
    }

    /// The table's [`Saving`] must be locked, so that no key is added meanwhile.
    fn set(&self, table: TableId, section: usize, bloom: Option<Bloom>) {
        let mut sections = self.sections.write();
        let place = &mut Arc::make_mut(&mut sections)[place_of(table, section)];
        let _freed_after_the_lock = std::mem::replace(place, bloom.map(Arc::new));
        drop(sections);
    }
}

/// A hash's section and fingerprint.
#[inline]
fn split(hash: u64) -> (usize, u64) {
    (hash as usize % SECTIONS, hash >> (64 - 8 * FINGERPRINT_BYTES))
}

fn place_of(table: TableId, section: usize) -> usize {
    usize::from(table.0) * SECTIONS + section
}

pub(super) struct Filters {
    pub blooms: Arc<Blooms>,
    tables: Vec<Filter>,
    /// Two threads that shared the memory at once could each hand out the same bytes.
    fitting: Mutex<()>,
}

struct Filter {
    saving: RwLock<Saving>,
    is_mostly_inserted: AtomicBool,
    /// Whether a scan has left keys out of the log that the sections in memory still hold.
    is_renewed: AtomicBool,
}

struct Saving {
    log: Log,
    state: State,
    /// About how many different keys the log has.
    keys: u64,
    /// How many [`Adder`]s there are. Their keys may be in the log and not yet in RocksDB.
    adders: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// The log has every key.
    Complete,
    /// It takes new keys, and a scan is adding the others.
    Scanning,
    /// It is empty, and waits for a scan. Sections that are in memory stay up to date.
    Void,
    /// RocksDB is not the table's home, so nothing may be ruled out.
    Off,
}

impl Saving {
    fn reset(&mut self, state: State) {
        self.log.clear();
        self.state = state;
    }

    fn give_up(&mut self, table: TableId, error: std::io::Error) {
        tracing::warn!(table = table.0, %error, "a table's saved filter is of no use, and will be rebuilt by a scan");
        self.reset(State::Void);
    }
}

impl Filters {
    /// One for each table. Nothing is in memory before the first [`Filters::fit`].
    pub fn new(folder: &Path, seed: u64, saved: &[SavedFilter]) -> Filters {
        let filter = |(number, saved): (usize, &SavedFilter)| Filter {
            saving: RwLock::new(Saving {
                log: Log::new(folder.join(number.to_string()), saved.log),
                state: if saved.log.is_some() { State::Complete } else { State::Void },
                keys: saved.keys,
                adders: 0,
            }),
            is_mostly_inserted: saved.is_mostly_inserted.into(),
            is_renewed: AtomicBool::new(false),
        };
        let sections = RwLock::new(Arc::new(vec![None; saved.len() * SECTIONS]));
        Filters {
            blooms: Arc::new(Blooms {
                seed,
                sections,
                uses: saved.iter().map(|_| Default::default()).collect(),
            }),
            tables: saved.iter().enumerate().map(filter).collect(),
            fitting: Mutex::new(()),
        }
    }

    pub fn memory_bytes(&self, table: TableId) -> u64 {
        let sections = (0..SECTIONS).filter_map(|section| self.blooms.get(table, section));
        sections.map(|bloom| bloom.bits() / 8).sum()
    }

    pub fn all_memory_bytes(&self) -> u64 {
        self.all().map(|(table, _)| self.memory_bytes(table)).sum()
    }

    /// Whether a table's filter has the memory to rule out nearly every absent key. It is `None` while
    /// the filter is yet to be rebuilt.
    pub fn is_sharp(&self, table: TableId) -> Option<bool> {
        let saving = self.of(table).saving.read();
        let is_sharp = self.memory_bytes(table) * 8 > saving.keys * SHARP_BITS_PER_KEY;
        matches!(saving.state, State::Complete | State::Off).then_some(is_sharp)
    }

    pub fn is_mostly_inserted(&self, table: TableId) -> bool {
        self.of(table).is_mostly_inserted.load(Relaxed)
    }

    /// Says whether RocksDB is a table's home. This must be false before any row of it is elsewhere
    /// that the engine does not hold, and until RocksDB has them all again.
    pub fn set_stored(&self, table: TableId, is_stored: bool) {
        if (self.of(table).saving.read().state != State::Off) == is_stored {
            return;
        }
        let mut saving = self.of(table).saving.write();
        saving.reset(if is_stored { State::Void } else { State::Off });
        saving.keys = 0;
        (0..SECTIONS).for_each(|section| self.blooms.set(table, section, None));
    }

    /// Takes the keys of rows on their way into RocksDB. It must live until they are there.
    pub fn adder(&self, table: TableId) -> Adder<'_> {
        self.of(table).saving.write().adders += 1;
        Adder { filters: self, table, sections: Default::default(), keys: 0, deletions: 0 }
    }

    /// Makes the logs durable and judges the tables, for the label of a checkpoint.
    pub fn save(&self) -> Vec<SavedFilter> {
        let save = |(table, filter): (TableId, &Filter)| {
            let uses = &self.blooms.uses[usize::from(table.0)];
            let [inserts, others] = uses.each_ref().map(|it| it.load(Relaxed));
            let mut saving = filter.saving.write();
            if inserts + others
                >= (saving.keys / KEYS_PER_JUDGED_ROW).clamp(LEAST_JUDGED_ROWS, MOST_JUDGED_ROWS)
            {
                let is_inserted = inserts >= INSERTS_PER_OTHER_USE * others;
                if filter.is_mostly_inserted.swap(is_inserted, Relaxed) != is_inserted {
                    let news = if is_inserted { "now" } else { "no longer" };
                    tracing::debug!(table = table.0, "a table is {news} mostly inserted into");
                }
                uses.iter().for_each(|it| it.store(0, Relaxed));
            }
            saving.log.sync().unwrap_or_else(|error| saving.give_up(table, error));
            let log = (saving.state == State::Complete).then_some(saving.log.extent);
            SavedFilter {
                log,
                keys: saving.keys,
                is_mostly_inserted: self.is_mostly_inserted(table),
            }
        };
        self.all().map(save).collect()
    }

    /// Builds, grows and shrinks the filters, so that they take at most `memory_bytes`. The
    /// smallest are served first.
    pub fn fit(&self, mut memory_bytes: u64, threads: usize) {
        let _alone = self.fitting.lock();
        let mut tables: Vec<_> = self.all().map(|(id, it)| (it.saving.read().keys, id.0)).collect();
        tables.sort_unstable();
        for table in tables.into_iter().map(|(_, table)| TableId(table)) {
            self.fit_table(table, memory_bytes, threads);
            memory_bytes = memory_bytes.saturating_sub(self.memory_bytes(table));
        }
    }

    fn fit_table(&self, table: TableId, memory_bytes: u64, threads: usize) {
        let saving = self.of(table).saving.read();
        let (keys, most_bits) =
            (saving.keys.div_ceil(SECTIONS as u64), memory_bytes * 8 / SECTIONS as u64);
        let mut rebuilt = Vec::new();
        let renews =
            saving.state == State::Complete && self.of(table).is_renewed.swap(false, Relaxed);
        for section in 0..SECTIONS {
            let bits = self.blooms.get(table, section).map(|bloom| bloom.bits());
            // One that is short of memory stays a little under its share, in case that dips.
            let wanted = (keys.max(LEAST_KEYS) * rand::random_range(NEW_BITS_PER_KEY))
                .min(most_bits / 8 * 7);
            let is_useless = wanted < keys.max(LEAST_KEYS) * LEAST_BITS_PER_KEY;
            let is_too_large = bits > Some(most_bits);
            if is_useless || (is_too_large && saving.state != State::Complete) {
                self.blooms.set(table, section, None);
            }
            let gains = |bits| bits < keys * FULL_BITS_PER_KEY && wanted >= bits + bits / 4;
            if !is_useless && (renews || is_too_large || bits.is_none_or(gains)) {
                rebuilt.push((section, wanted));
            }
        }
        if saving.state != State::Complete {
            return;
        }
        // A section that is being replaced takes its memory twice.
        let threads = if self.memory_bytes(table) > 0 { threads.min(2) } else { threads };
        let threads = threads.min(rebuilt.len()).min(1 + (saving.log.extent.bytes >> 24) as usize);
        let outcome = background::share(threads, rebuilt, |(section, bits)| {
            let fits = |kept| (bits.min(keys * FULL_BITS_PER_KEY)..=most_bits).contains(&kept);
            if self.blooms.get(table, section).is_none()
                && let Some(bloom) = saving.log.resume(section, fits)
            {
                self.blooms.set(table, section, Some(bloom));
                return Ok(());
            }
            let bloom = Bloom::with_bits(bits);
            let read = saving
                .log
                .read(section, Extent::default(), |fingerprints| bloom.insert_all(fingerprints));
            if !planted!("a-damaged-filter-is-trusted") {
                read?;
            }
            self.blooms.set(table, section, Some(bloom));
            Ok(())
        });
        drop(saving);
        if let Err(error) = outcome {
            let mut saving = self.of(table).saving.write();
            if saving.state == State::Complete {
                saving.give_up(table, error);
            }
        }
    }

    /// Writes out each section that a start would have to add many keys to: a fifth of the log,
    /// and over `least_bytes` of it.
    fn keep_built(&self, table: TableId, least_bytes: u64, is_stopped: &AtomicBool) {
        for section in (0..SECTIONS).take_while(|_| !is_stopped.load(Relaxed)) {
            let saving = self.of(table).saving.read();
            let (extent, path) = (saving.log.extent, saving.log.built_path(section));
            let bloom = self.blooms.get(table, section).filter(|_| saving.state == State::Complete);
            drop(saving);
            let Some(bloom) = bloom.filter(|_| extent.bytes > least_bytes) else { continue };
            let kept_bytes = Built::open(&path).map_or(0, |built| built.extent.bytes);
            if extent.bytes.abs_diff(kept_bytes) > least_bytes.max(extent.bytes / 5)
                && let Err(error) =
                    background::at_low_priority(|| Built::write(&path, section, extent, &bloom))
            {
                return tracing::debug!(%error, "the next start builds a filter from its log");
            }
        }
    }

    /// Begins a table's log anew if it needs that, given that RocksDB has at most so many rows. All
    /// keys that are there from now on must then be added, and [`Filters::end_scan`] be called.
    fn begin_scan(&self, table: TableId, rows: u64) -> bool {
        let mut saving = self.of(table).saving.write();
        let most_bytes = MOST_LOG_GROWTH * rows * FINGERPRINT_BYTES as u64 + LEAST_RENEWED_BYTES;
        let is_needed = saving.state == State::Void || saving.log.extent.bytes > most_bytes;
        let begins = is_needed && saving.adders == 0;
        if begins {
            saving.reset(State::Scanning);
        }
        begins
    }

    /// Whether a scan that has begun is still of use.
    fn is_scanning(&self, table: TableId) -> bool {
        self.of(table).saving.read().state == State::Scanning
    }

    /// Ends a scan, which has found every key if `is_complete`.
    fn end_scan(&self, table: TableId, is_complete: bool) {
        let mut saving = self.of(table).saving.write();
        match saving.state {
            State::Scanning if is_complete => {
                saving.state = State::Complete;
                saving.keys = saving.log.extent.bytes / FINGERPRINT_BYTES as u64;
                self.of(table).is_renewed.store(true, Relaxed);
            }
            State::Scanning => saving.reset(State::Void),
            _ => {}
        }
    }

    fn all(&self) -> impl Iterator<Item = (TableId, &Filter)> {
        (0..=u8::MAX).map(TableId).zip(&self.tables)
    }

    fn of(&self, table: TableId) -> &Filter {
        &self.tables[usize::from(table.0)]
    }
}

/// Adds keys to one table's filter and log.
pub(super) struct Adder<'a> {
    filters: &'a Filters,
    table: TableId,
    sections: [Vec<u64>; SECTIONS],
    keys: usize,
    deletions: u64,
}

impl Adder<'_> {
    /// Notes a row that is written, or else deleted.
    #[inline]
    pub fn push(&mut self, key: &[u8], is_written: bool) {
        if !is_written {
            return self.deletions += 1;
        }
        let (section, fingerprint) = split(self.filters.blooms.hash(key));
        self.sections[section].push(fingerprint);
        self.keys += 1;
        if self.keys == KEYS_AT_ONCE {
            self.flush();
        }
    }

    /// Adds at most [`KEYS_AT_ONCE`] written rows' keys, and flushes. `known` gets the index of each
    /// that may have had a row before, and whether that is likely.
    pub fn add_hashes(&mut self, hashes: &[u64], mut known: impl FnMut(usize, bool)) {
        assert!(self.keys == 0 && hashes.len() <= KEYS_AT_ONCE);
        let mut indexes = [(); SECTIONS].map(|()| Vec::with_capacity(hashes.len() / 12));
        for (index, &hash) in hashes.iter().enumerate() {
            let (section, fingerprint) = split(hash);
            self.sections[section].push(fingerprint);
            indexes[section].push(index as u16);
        }
        self.keys = hashes.len();
        self.flush_telling(|section, at, is_likely| known(indexes[section][at].into(), is_likely));
    }

    /// Until this is called, the last keys are in no filter.
    pub fn flush(&mut self) {
        self.flush_telling(|_, _, _| {});
    }

    fn flush_telling(&mut self, mut known: impl FnMut(usize, usize, bool)) {
        let (filter, table) = (self.filters.of(self.table), self.table);
        let mut saving = filter.saving.write();
        let has_keys = self.keys > 0 && !(planted!("a-filter-forgets-a-key") && self.keys == 1);
        if matches!(saving.state, State::Complete | State::Scanning) && has_keys {
            saving.log.append(&self.sections).unwrap_or_else(|error| saving.give_up(table, error));
        }
        for (section, fingerprints) in self.sections.iter_mut().enumerate() {
            let (count, bloom) =
                (fingerprints.len() as u64, self.filters.blooms.get(table, section));
            // A filter that is overfull takes new keys for old ones.
            let least_bits = (saving.keys / SECTIONS as u64 + count) * LEAST_BITS_PER_KEY;
            let is_telling = bloom.as_ref().is_some_and(|bloom| bloom.bits() >= least_bits);
            saving.keys += count;
            let tell = |at| {
                saving.keys -= u64::from(is_telling);
                known(section, at, is_telling);
            };
            match bloom {
                Some(bloom) => bloom.insert_new(fingerprints, tell),
                None => (0..fingerprints.len()).for_each(tell),
            }
            fingerprints.clear();
        }
        self.keys = 0;
        let [_, other_uses] = &self.filters.blooms.uses[usize::from(table.0)];
        other_uses.fetch_add(std::mem::take(&mut self.deletions), Relaxed);
    }
}

impl Drop for Adder<'_> {
    fn drop(&mut self) {
        self.filters.of(self.table).saving.write().adders -= 1;
    }
}
