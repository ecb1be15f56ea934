//! What fetches return, and which of them the cache answers.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use ledgerline_api::erased::{TableId, slot_of, table_of};
use ledgerline_protocol::Epoch;
use ledgerline_state::{StateStore, StateStoreError, Writer};
use tempfile::{TempDir, tempdir};

use crate::fixture::*;

pub struct Rig {
    pub store: Arc<StateStore>,
    pub writer: Writer,
    pub model: Model,
    pub memory_bytes: u64,
    pub folder: TempDir,
}

impl Rig {
    pub fn new(memory_bytes: u64) -> Rig {
        Rig::open(tempdir().unwrap(), Model::new(), memory_bytes).warmed()
    }

    fn open(folder: TempDir, model: Model, memory_bytes: u64) -> Rig {
        let store = open(folder.path(), &narrow_identity(), memory_bytes).unwrap();
        Rig { writer: store.writer(), store, model, memory_bytes, folder }
    }

    fn warmed(mut self) -> Rig {
        self.write(&Changes::new());
        self
    }

    pub fn restart(self) -> Rig {
        self.reopen_cold().warmed()
    }

    pub fn reopen_cold(self) -> Rig {
        drop((self.store, self.writer));
        Rig::open(self.folder, self.model, self.memory_bytes)
    }

    /// Takes in a checkpoint, lets the cache settle, and checks its bound.
    pub fn write(&mut self, changes: &Changes) {
        write(&self.writer, self.store.epoch().map_or(0, |epoch| epoch.0 + 1), changes);
        apply(&mut self.model, changes);
        self.store.wait_until_warm();
        let cache_bytes: u64 =
            self.store.report().tables.iter().map(|table| table.cache_bytes).sum();
        assert!(cache_bytes <= self.memory_bytes / 8 * 7, "the cache takes {cache_bytes} bytes");
    }

    pub fn put(&mut self, keys: &[Vec<u8>], value_bytes: usize) {
        self.write(&keys.iter().map(|key| (key.clone(), Some(vec![1; value_bytes]))).collect());
    }

    pub fn misses(&self, keys: &[Vec<u8>]) -> u64 {
        check(&self.store, &self.model, keys)
    }

    fn whole(&self) -> Vec<bool> {
        self.store.report().tables.iter().map(|table| table.whole).collect()
    }
}

pub fn keys(table: u8, numbers: Range<u64>) -> Vec<Vec<u8>> {
    numbers.map(|number| key_in_slot(table, number as u16 % USED_SLOTS, number)).collect()
}

#[test]
fn fetches_match_the_model_with_any_amount_of_memory() {
    const NUMBERS: u64 = 8000;
    for memory_bytes in [0, 6 << 10, 20 << 10, 100 << 10, 300 << 10, AMPLE_BYTES] {
        let mut rig = Rig::new(memory_bytes);
        for seed in 0..24 {
            rig.write(&random_changes(memory_bytes + seed, NUMBERS, 2000));
            rig.misses(&all_keys(NUMBERS));
            if seed % 10 == 9 {
                rig = rig.restart();
            }
        }
    }
}

#[test]
fn a_fetch_that_races_with_changes_and_warming_is_never_stale() {
    const NUMBERS: u64 = 1600;
    const EPOCHS: usize = 60;
    for memory_bytes in [16 << 10, 60 << 10, AMPLE_BYTES] {
        let changes: Vec<_> =
            (0..EPOCHS).map(|at| random_changes(at as u64, NUMBERS, 900)).collect();
        let mut history = vec![Model::new()];
        for changes in &changes {
            history.push(history.last().unwrap().clone());
            apply(history.last_mut().unwrap(), changes);
        }
        let (rig, stored, keys) = (Rig::new(memory_bytes), AtomicUsize::new(0), all_keys(NUMBERS));
        let read_until_the_end = || {
            while let first @ ..EPOCHS = stored.load(SeqCst) {
                let rows = fetch(&rig.store, &keys);
                let possible = &history[first..=EPOCHS.min(stored.load(SeqCst) + 1)];
                for (key, row) in keys.iter().zip(&rows) {
                    assert!(
                        possible.iter().any(|model| model.get(key) == row.as_ref()),
                        "with {memory_bytes} bytes, after epoch {first}: {key:?} has {row:?}"
                    );
                }
            }
        };
        std::thread::scope(|scope| {
            let _readers = [(); 3].map(|()| scope.spawn(read_until_the_end));
            let _end = EndOnDrop(&stored, EPOCHS);
            for (epoch, changes) in (1..).zip(&changes) {
                // A load empties the cache, so warming races with the change that follows.
                if epoch % 2 == 0 {
                    replace(&rig.writer, TableId(2), 0..USED_SLOTS, &history[epoch - 1]);
                    rig.writer.commit(rig.store.epoch().unwrap()).unwrap();
                }
                write(&rig.writer, epoch as u64, changes);
                stored.store(epoch, SeqCst);
            }
        });
        check(&rig.store, &history[EPOCHS], &keys);
    }
}

#[test]
fn a_change_made_while_its_slot_is_being_scanned_is_not_lost() {
    let mut rig = Rig::new(AMPLE_BYTES);
    // One slot so large that scanning it takes longer than taking in a change.
    let keys: Vec<_> = (0..160_000).map(|number| key_in_slot(0, 0, number)).collect();
    rig.put(&keys, 10);
    for value_bytes in 1..6 {
        rig = rig.reopen_cold();
        rig.writer.commit(rig.store.epoch().unwrap()).unwrap();
        for key in keys.iter().skip(10).take_while(|_| rig.store.is_worth_waiting_for()) {
            let change = Changes::from([(key.clone(), Some(vec![1; value_bytes]))]);
            rig.writer.change(TableId(0), || rows(&change)).unwrap();
            apply(&mut rig.model, &change);
        }
        rig.put(&keys[..10], value_bytes);
        assert_eq!(rig.misses(&keys), 0);
    }
}

/// Lets the readers finish even if the writer panics.
pub struct EndOnDrop<'a>(pub &'a AtomicUsize, pub usize);

impl Drop for EndOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(self.1, SeqCst);
    }
}

pub fn replace(writer: &Writer, table: TableId, slots: Range<u16>, model: &Model) {
    let mut load = writer.load(table, slots.clone(), true).unwrap();
    for (key, value) in model {
        if table_of(key) == table && slots.contains(&slot_of(key)) {
            load.push(key, Some(value)).unwrap();
        }
    }
    load.finish().unwrap();
}

#[test]
fn tables_that_fit_are_answered_from_memory_at_under_40_bytes_a_row() {
    let mut rig = Rig::new(AMPLE_BYTES);
    for batch in 0..5 {
        rig.put(&keys(0, batch * 10_000..(batch + 1) * 10_000), 10);
    }
    let check = |rig: &Rig| {
        assert_eq!(rig.misses(&keys(0, 0..60_000)) + rig.misses(&keys(1, 0..100)), 0);
        assert!(rig.store.report().tables[0].cache_bytes < 40 * 50_000);
    };
    check(&rig);
    check(&rig.restart());
}

#[test]
fn a_table_that_outgrows_memory_gives_way_to_smaller_ones_and_still_knows_absence() {
    let mut rig = Rig::new(2 << 20);
    rig.put(&keys(1, 0..20_000), 10);
    for batch in 0..40 {
        assert!(batch > 2 || rig.whole() == [true; 3]);
        rig.put(&keys(0, batch * 3000..(batch + 1) * 3000), 60);
    }
    assert_eq!(rig.misses(&keys(0, 119_000..120_000)), 0, "recent writes are cached");
    let check = |rig: &Rig| {
        assert_eq!(rig.whole(), [false, true, true]);
        assert_eq!(rig.misses(&keys(1, 0..30_000)), 0);
        assert!(rig.misses(&keys(0, 200_000..210_000)) < 200);
        rig.misses(&keys(0, 0..120_000));
    };
    check(&rig);
    check(&rig.restart());
}

#[test]
fn of_two_equal_tables_with_room_for_one_the_same_one_stays_whole() {
    let mut rig = Rig::new(2 << 20);
    rig.put(&[keys(0, 0..25_000), keys(1, 0..25_000)].concat(), 10);
    let mut rig = rig.restart();
    let whole = rig.whole();
    assert_ne!(whole[0], whole[1]);
    for table in [0, 1, 1, 0] {
        rig.put(&keys(table, 0..100), 10);
        assert_eq!(rig.whole(), whole);
    }
}

#[test]
fn a_table_that_is_mostly_asked_for_absent_rows_leaves_its_memory_to_a_larger_one() {
    let mut rig = Rig::new(5 << 20);
    rig.put(&keys(0, 0..60_000), 10);
    rig.put(&keys(1, 0..80_000), 10);
    assert_eq!(rig.whole(), [true, false, true]);
    rig.misses(&keys(0, 100_000..120_000));
    rig.write(&Changes::new());
    assert_eq!(rig.whole(), [false, true, true]);
    assert!(rig.misses(&keys(0, 200_000..210_000)) < 200);
}

#[test]
fn rows_that_are_read_often_outlast_a_flood_of_others() {
    let mut rig = Rig::new(1 << 20);
    rig.put(&keys(0, 0..100_000), 60);
    let hot = keys(0, 99_500..100_000);
    rig.misses(&hot);
    let mut misses = 0;
    for batch in 0..90 {
        misses += rig.misses(&hot);
        rig.misses(&keys(0, batch * 1000..(batch + 1) * 1000));
    }
    assert!(misses <= 500, "{misses} misses");
}

#[test]
fn a_table_whose_rows_share_one_slot_is_whole_if_it_fits() {
    let mut rig = Rig::new(2 << 20);
    let keys: Vec<_> = (0..30_000).map(|number| key_in_slot(0, 3, number)).collect();
    keys.chunks(5000).for_each(|keys| rig.put(keys, 10));
    assert_eq!(rig.misses(&keys), 0);
    assert_eq!(rig.restart().misses(&keys), 0);
}

#[test]
fn a_load_replaces_its_slots_and_no_others() {
    let mut rig = Rig::new(AMPLE_BYTES);
    rig.write(&random_changes(1, 4000, 5000));
    let mut other = Model::new();
    apply(&mut other, &random_changes(2, 4000, 5000));
    replace(&rig.writer, TableId(2), 2..5, &other);
    replace(&rig.writer, TableId(1), 0..USED_SLOTS, &Model::new());
    let is_loaded = |key: &[u8]| key[0] == 2 && (2..5).contains(&slot_of(key));
    rig.model.retain(|key, _| !is_loaded(key) && key[0] != 1);
    rig.model.extend(other.into_iter().filter(|(key, _)| is_loaded(key)));
    rig.misses(&all_keys(4000));
    rig.write(&Changes::new());
    assert_eq!(rig.misses(&all_keys(4000)), 0);
}

#[test]
fn a_writer_can_change_nothing_once_there_is_a_newer_one() {
    let rig = Rig::new(AMPLE_BYTES);
    let changes = Changes::from([(key(0, 1), Some(vec![1]))]);
    let mut load = rig.writer.load(TableId(0), 0..USED_SLOTS, false).unwrap();
    load.push(&key(0, 1), Some(&[1])).unwrap();
    drop(rig.store.writer());
    let attempts = [
        load.finish().map(drop),
        rig.writer.change(TableId(0), || rows(&changes)),
        rig.writer.commit(Epoch(9)),
    ];
    assert!(attempts.iter().all(|attempt| matches!(attempt, Err(StateStoreError::Superseded))));
    assert_eq!(rig.store.epoch(), Some(Epoch(0)));
    rig.restart().misses(&[key(0, 1)]);
}

#[test]
fn a_table_that_is_far_larger_than_the_cache_is_kept_to_few_sorted_runs() {
    let mut rig = Rig::new(0);
    // Files are not counted, as RocksDB may delete those that it has merged only much later.
    let live_bytes = |rig: &Rig| rig.store.report().tables[0].disk_bytes;
    rig.put(&keys(0, 0..1000), 10);
    let run_bytes = live_bytes(&rig);
    // In all, fewer than any table may have while it is cached.
    for _ in 0..13 {
        rig.put(&keys(0, 0..1000), 10);
    }
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(wait_until(|| live_bytes(&rig) < 10 * run_bytes));
}
