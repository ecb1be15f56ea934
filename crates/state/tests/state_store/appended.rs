//! Tables that append their changes to row files: what they answer, what survives a crash, and how their
//! space comes back.

use std::collections::HashMap;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use ledgerline_api::erased::{LedgerTime, TableId, slot_of};
use ledgerline_checkpoints::Lineage;
use ledgerline_engine::Fetch;
use ledgerline_protocol::{Epoch, ShardId};
use ledgerline_state::{Resources, StateStore, StateStoreError, TableReport};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::cache::{EndOnDrop, Rig, keys, replace};
use crate::fixture::*;
use crate::folder::edit;

const TABLE: TableId = TableId(0);
/// A row file then takes about 9,000 rows.
const MEMORY_BYTES: u64 = 4 << 20;
/// The rows that RocksDB has before any is appended.
const SORTED_ROWS: u64 = 60_000;

type Writes = Vec<(Vec<u8>, Option<Vec<u8>>)>;

fn table(rig: &Rig) -> TableReport {
    rig.store.report().tables.remove(0)
}

fn row_files(folder: &Path) -> Vec<PathBuf> {
    let mut files = Vec::from_iter(fs::read_dir(folder.join("rows")).unwrap().flatten());
    files.retain(|file| file.metadata().is_ok_and(|file| file.len() > 0));
    files.sort_by_key(|file| (file.file_name().len(), file.file_name()));
    files.iter().map(fs::DirEntry::path).collect()
}

fn rows_of(numbers: Range<u64>, value: u8) -> Changes {
    keys(0, numbers).into_iter().map(|key| (key, Some(vec![value; 10]))).collect()
}

/// Looks new rows up and then stores them, as events do.
fn insert(rig: &mut Rig, numbers: Range<u64>) {
    rig.misses(&keys(0, numbers.clone()));
    rig.write(&rows_of(numbers, 1));
}

/// Makes the table seem to be mostly inserted into, whatever a test has read.
fn look_for_absent_rows(rig: &Rig, count: u64) {
    let absent = keys(0, 1 << 40..(1 << 40) + count);
    rig.store.key_filter().rule_out(&Vec::from_iter(absent.iter().map(Vec::as_slice)));
}

/// A table with so many rows in row files, on top of [`SORTED_ROWS`].
fn appending(rows: u64) -> Rig {
    let mut rig = Rig::new(MEMORY_BYTES);
    insert(&mut rig, 0..SORTED_ROWS);
    rig.write(&Changes::new());
    let sorted_files = table(&rig).sorted_files;
    for first in (SORTED_ROWS..SORTED_ROWS + rows).step_by(5000) {
        insert(&mut rig, first..first + 5000);
    }
    assert_eq!(table(&rig).sorted_files, sorted_files, "nothing more was sorted");
    rig
}

fn append(rig: &mut Rig, writes: &Writes) {
    let rows = writes.iter().map(|(key, row)| (&key[..], row.as_deref()));
    assert!(rig.writer.append(TABLE, rows).unwrap());
    apply(&mut rig.model, &writes.iter().cloned().collect());
}

/// Has the table judged to be mostly read, until it has no row files.
fn fold(rig: &mut Rig) {
    rig.misses(&keys(0, 0..20_000));
    (0..2).for_each(|_| rig.write(&Changes::new()));
    assert_eq!(table(rig).row_files, 0);
}

/// New rows from `first` on, among a few writes and deletions of any earlier ones, in no order.
fn random_writes(seed: u64, first: u64, count: u64) -> Writes {
    let (mut random, mut next) = (StdRng::seed_from_u64(seed), first);
    let write = |_| {
        let number = match random.random_range(0..100) {
            0..4 => random.random_range(0..next),
            4..6 => next - random.random_range(1..20),
            6 => 0,
            _ => (next, next += 1).0,
        };
        let row = match random.random_range(0..1000) {
            0..15 => None,
            15 => Some(vec![seed as u8; random.random_range(1000..20_000)]),
            16 => Some((0..random.random_range(1000..5000)).map(|_| random.random()).collect()),
            _ => Some((0..random.random_range(0..30)).map(|_| random.random()).collect()),
        };
        (keys(0, number..number + 1).remove(0), row)
    };
    (0..count).map(write).collect()
}

#[test]
fn appended_rows_match_the_model_through_restarts_and_a_fold() {
    let mut rig = appending(0);
    let all = keys(0, 0..SORTED_ROWS + 24 * 5000);
    for seed in 0..24 {
        append(&mut rig, &random_writes(seed, SORTED_ROWS + seed * 5000, 5000));
        look_for_absent_rows(&rig, 100_000);
        rig.write(&Changes::new());
        // Half of these are from the cache the next time.
        rig.misses(&Vec::from_iter(all.iter().step_by(20 + 20 * (seed as usize % 2)).cloned()));
        if seed % 7 == 6 {
            rig = rig.reopen_cold();
            rig.misses(&all[all.len() / 3..all.len() / 2]);
            rig = rig.restart();
        }
    }
    assert!(table(&rig).row_files > 10);
    rig.misses(&all);
    fold(&mut rig);
    assert_eq!(row_files(rig.folder.path()).len(), 0);
    rig.misses(&all);
    rig.restart().misses(&all);
}

#[test]
fn the_newest_rows_are_found_without_rocksdb_in_an_eighth_of_the_memory() {
    let rig = appending(100_000);
    assert_eq!(rig.misses(&keys(0, 140_000..160_000)), 0);
    assert_eq!(rig.misses(&keys(0, 60_000..61_000)), 1000);
    assert!(table(&rig).cache_bytes < MEMORY_BYTES / 8);
}

#[test]
fn keys_with_the_same_hash_keep_their_own_rows() {
    let (mut seen, mut rig) = (HashMap::new(), appending(5000));
    let seed = narrow_identity().ledger;
    let twins = (1 << 32..).find_map(|number| {
        let key = key_in_slot(0, 0, number);
        let hash = xxhash_rust::xxh3::xxh3_64_with_seed(&key, seed);
        // These are all the bits that the index and the filter keep.
        let twin = seen.insert((hash >> 24, hash % 16), number)?;
        Some([key_in_slot(0, 0, twin), key])
    });
    let twins = twins.unwrap();
    for (round, key) in (1..).zip(&twins) {
        rig.write(&Changes::from([(key.clone(), Some(vec![round]))]));
        rig.misses(&twins);
        let first = u64::from(round) << 20;
        insert(&mut rig, first..first + 60_000);
        assert_eq!(rig.misses(&twins), 2, "both are looked for in RocksDB's index");
        rig = rig.restart();
    }
}

#[test]
fn a_fetch_that_races_with_appends_and_folds_is_never_stale() {
    const EPOCHS: usize = 60;
    let (rig, stored) = (appending(0), AtomicUsize::new(0));
    // The same few rows get each checkpoint's number.
    let watched = Vec::from_iter((0..200).map(|number| key_in_slot(0, 3, (1 << 50) + number)));
    let read_until_the_end = || {
        while let first @ ..EPOCHS = stored.load(SeqCst) {
            for row in fetch(&rig.store, &watched) {
                let epoch = row.map_or(0, |row| row[0].into());
                assert!(epoch >= first, "a row of {epoch} was read after {first}");
            }
            // In every other stretch the table is mostly read.
            look_for_absent_rows(&rig, if first % 20 < 14 { 2000 } else { 0 });
        }
    };
    let files = std::thread::scope(|scope| {
        let _readers = [(); 2].map(|()| scope.spawn(read_until_the_end));
        let _end = EndOnDrop(&stored, EPOCHS);
        let store = |epoch: u64| {
            let mut changes = rows_of(epoch << 20..(epoch << 20) + 5000, 1);
            changes.extend(watched.iter().map(|key| (key.clone(), Some(vec![epoch as u8]))));
            look_for_absent_rows(&rig, if epoch % 20 < 14 { 20_000 } else { 0 });
            write(&rig.writer, 10 + epoch, &changes);
            stored.store(epoch as usize, SeqCst);
            table(&rig).row_files
        };
        (1..=EPOCHS as u64).map(store).max()
    });
    assert!(files > Some(1));
}

#[test]
fn rows_that_were_appended_and_indexed_ahead_of_the_label_are_gone_after_a_crash() {
    let mut rig = appending(5000);
    for crash in 0..3 {
        // They are enough for their files' indexes to reach RocksDB.
        let ahead = random_writes(crash, 100_000, 60_000);
        let rows = ahead.iter().map(|(key, row)| (&key[..], row.as_deref()));
        assert!(rig.writer.append(TABLE, rows).unwrap());
        rig = rig.reopen_cold();
        rig.misses(&keys(0, 55_000..70_000));
    }
    insert(&mut rig, 200_000..280_000);
    assert!(table(&rig).row_files > 8);
    rig.misses(&keys(0, 0..280_000));
}

#[test]
fn a_crash_before_a_fold_is_labelled_loses_nothing() {
    let mut rig = appending(20_000);
    append(&mut rig, &random_writes(1, 80_000, 5000));
    look_for_absent_rows(&rig, 100_000);
    rig.write(&Changes::new());
    assert!(rig.store.scan_slot(TABLE, 0, |_, _| Ok::<_, StateStoreError>(())).unwrap());
    assert_eq!(table(&rig).row_files, 0);
    rig = rig.reopen_cold();
    assert!(table(&rig).row_files > 2);
    rig.misses(&keys(0, 0..85_000));
    fold(&mut rig);
    rig.misses(&keys(0, 0..85_000));
}

#[test]
fn a_scan_of_a_slot_has_its_appended_rows_in_order() {
    let mut rig = appending(20_000);
    for slot in 0..USED_SLOTS {
        append(&mut rig, &random_writes(slot.into(), 80_000 + 1000 * u64::from(slot), 1000));
        let mut rows = Vec::new();
        let each = |key: &[u8], row: &[u8]| {
            rows.push((key.to_vec(), row.to_vec()));
            Ok::<_, StateStoreError>(())
        };
        assert!(rig.store.scan_slot(TABLE, slot, each).unwrap());
        assert!(rig.model.clone().into_iter().filter(|row| slot_of(&row.0) == slot).eq(rows));
    }
}

#[test]
fn a_load_changes_or_replaces_appended_rows_of_its_slots_and_no_others() {
    let (mut rig, all) = (appending(60_000), keys(0, 0..130_000));
    let mut load = rig.writer.load(TABLE, 0..USED_SLOTS, false).unwrap();
    let changes = rows_of(118_000..121_000, 2);
    rows(&changes).for_each(|(key, row)| load.push(key, row).unwrap());
    load.finish().unwrap();
    apply(&mut rig.model, &changes);
    rig.misses(&keys(0, 117_000..122_000));

    let mut other = Model::new();
    apply(&mut other, &rows_of(50_000..125_000, 3));
    let load = |rig: &mut Rig, slots: Range<u16>| {
        replace(&rig.writer, TABLE, slots.clone(), &other);
        rig.model.retain(|key, _| !slots.contains(&slot_of(key)));
        rig.model.extend(other.clone().into_iter().filter(|row| slots.contains(&slot_of(&row.0))));
    };
    load(&mut rig, 2..4);
    load(&mut rig, 6..7);
    look_for_absent_rows(&rig, 100_000);
    rig.write(&rows_of(129_000..130_000, 4));
    rig = rig.restart();
    assert!(table(&rig).row_files > 5);
    rig.misses(&all);
    fold(&mut rig);
    rig.misses(&all);

    let mut rig = appending(20_000);
    [5..8, 0..2, 2..5].into_iter().for_each(|slots| load(&mut rig, slots));
    assert_eq!(table(&rig).row_files, 0);
    rig.misses(&all);
}

#[test]
fn the_space_of_replaced_and_deleted_rows_comes_back() {
    let noise = |bytes| Some((0..bytes).map(|_| rand::random()).collect());
    let wasteful: [&dyn Fn(u64) -> Changes; 3] = [
        &|_| keys(0, 0..5000).into_iter().map(|key| (key, noise(20))).collect(),
        &|_| keys(0, 0..2).into_iter().map(|key| (key, noise(100_000))).collect(),
        &|at| {
            let new = keys(0, at << 20..(at << 20) + 3000).into_iter().map(|key| (key, noise(50)));
            let last = keys(0, (at - 1) << 20..((at - 1) << 20) + 3000);
            new.chain(last.into_iter().map(|key| (key, None))).collect()
        },
    ];
    for changes in wasteful {
        let mut rig = appending(20_000);
        for at in 2..40 {
            // By its lookups, the table is mostly inserted into all along.
            look_for_absent_rows(&rig, 50_000);
            rig.write(&changes(at));
        }
        assert!(table(&rig).mostly_inserted);
        assert_eq!(row_files(rig.folder.path()).len(), 0);
        let runtime = tokio::runtime::Runtime::new().unwrap();
        runtime.block_on(wait_until(|| table(&rig).disk_bytes < 4 << 20));
        rig.misses(&Vec::from_iter(rig.model.keys().cloned()));
    }
}

#[test]
fn rows_that_compress_take_less_disk() {
    let mut rig = appending(0);
    let before = table(&rig).disk_bytes;
    rig.put(&keys(0, 100_000..110_000), 300);
    assert_eq!(table(&rig).row_files, row_files(rig.folder.path()).len() as u64);
    assert!(table(&rig).row_files > 0 && table(&rig).disk_bytes - before < 10_000 * 50);
    rig.misses(&keys(0, 99_000..111_000));
}

#[test]
fn a_filter_that_is_rebuilt_by_a_scan_has_the_appended_rows() {
    let rig = appending(30_000);
    fs::remove_file(rig.folder.path().join("filters/0")).unwrap();
    let rig = rig.reopen_cold();
    rig.writer.commit(rig.store.epoch().unwrap()).unwrap();
    rig.store.wait_until_warm();
    assert!(table(&rig).filter_bytes > 0 && table(&rig).row_files > 0);
    rig.misses(&keys(0, 0..95_000));
}

#[test]
fn a_table_that_the_label_lacks_is_restored_without_its_row_files() {
    let rig = appending(20_000);
    let label = rig.folder.path().join("label");
    let json = fs::read_to_string(&label).unwrap().lines().next().unwrap().to_owned();
    assert!(json.contains(r#""format":4"#), "a binary that knows no row files refuses it");
    // So it is when a table has left memory, and its replica has yet to store those rows' epoch.
    let json = json.replace(r#""lacking":[]"#, r#""lacking":[0]"#);
    let checksum = xxhash_rust::xxh3::xxh3_64(json.as_bytes());
    fs::write(&label, format!("{json}\n{checksum:016x}\n")).unwrap();
    let mut rig = rig.reopen_cold();
    assert_eq!(rig.writer.resume_tables(&Lineage::default()).unwrap()[0], None);
    rig.model.clear();
    apply(&mut rig.model, &rows_of(0..250_000, 2));
    rig.model.retain(|key, _| key[10] % 3 > 0);
    replace(&rig.writer, TABLE, 0..USED_SLOTS, &rig.model);
    rig.writer.commit(Epoch(100)).unwrap();
    rig.store.wait_until_warm();
    assert_eq!(row_files(rig.folder.path()).len(), 0);
    rig.misses(&keys(0, 55_000..85_000));
}

#[test]
fn a_missing_short_or_foreign_row_file_is_refused_when_embedded_and_set_aside_in_a_cluster() {
    let damages: [fn(&[PathBuf]); 4] = [
        |files| fs::remove_file(&files[0]).unwrap(),
        |files| fs::remove_dir_all(files[0].parent().unwrap()).unwrap(),
        |files| edit(files[files.len() - 1].clone(), |bytes| bytes.truncate(bytes.len() - 16)),
        |files| _ = fs::copy(&files[1], &files[0]).unwrap(),
    ];
    for damage in damages {
        let folder = { appending(20_000) }.folder;
        damage(&row_files(folder.path()));
        let refusal = open(folder.path(), &narrow_identity(), MEMORY_BYTES).err().unwrap();
        assert!(refusal.to_string().contains("are corrupt: the row file 0-"), "{refusal}");
        let store = open(folder.path(), &in_cluster(narrow_identity()), MEMORY_BYTES).unwrap();
        assert!(is_blank(&store) && folder.path().join("set-aside/label").exists());
        assert!(!folder.path().join("set-aside/rows").exists(), "their restore needs the room");
    }
}

#[test]
fn no_damage_to_a_row_file_gives_a_wrong_answer() {
    let rig = appending(20_000);
    let (model, folder) = (rig.model.clone(), { rig }.folder);
    let (files, keys) = (row_files(folder.path()), keys(0, SORTED_ROWS..SORTED_ROWS + 20_000));
    for round in 0..24 {
        let path = &files[round % files.len()];
        let intact = fs::read(path).unwrap();
        // The first few are in a block's header.
        let place = if round < 8 { 16 + round } else { 64 + round * 7919 % (intact.len() - 3000) };
        edit(path.clone(), |bytes| match round {
            ..8 => bytes[place] ^= 1 << round,
            8..16 => bytes[place..place + 16].iter_mut().for_each(|byte| *byte ^= 1),
            16..20 => bytes[place..place + 1500].fill(0),
            _ => bytes.copy_within(16..2064, place.next_multiple_of(16)),
        });
        let store = open(folder.path(), &narrow_identity(), MEMORY_BYTES).unwrap();
        let fetched = store.fetch(&Fetch::of(keys.iter().map(Vec::as_slice)));
        assert!(matches!(fetched, Err(StateStoreError::Corrupt { .. })), "round {round}");
        drop(store);
        assert!(open(folder.path(), &narrow_identity(), MEMORY_BYTES).is_err());
        fs::remove_file(folder.path().join("damage")).unwrap();
        fs::write(path, intact).unwrap();
    }
    check(&open(folder.path(), &narrow_identity(), MEMORY_BYTES).unwrap(), &model, &keys);
}

#[test]
fn a_writer_appends_nothing_once_there_is_a_newer_one() {
    let rig = appending(5000);
    drop(rig.store.writer());
    let outcome = rig.writer.append(TABLE, rows(&rows_of(0..100, 2)));
    assert!(matches!(outcome, Err(StateStoreError::Superseded)));
    rig.misses(&keys(0, 0..100));
}

/// A table whose rows expire. Each checkpoint is a tick of the ledger's time.
struct Expiring {
    rig: Rig,
    now: u64,
}

impl Expiring {
    fn open(folder: tempfile::TempDir, model: Model, now: u64) -> Expiring {
        Expiring::with_memory(folder, model, now, MEMORY_BYTES)
    }

    fn with_memory(
        folder: tempfile::TempDir,
        model: Model,
        now: u64,
        memory_bytes: u64,
    ) -> Expiring {
        let (application, identity) =
            (expiring_application(Duration::from_secs(1)), narrow_identity());
        let resources = Resources { memory_bytes, cores: 2 };
        let store = StateStore::open(folder.path(), &identity, ShardId(0), &application, resources)
            .unwrap();
        store.load_filters();
        let writer = store.writer();
        Expiring { rig: Rig { store, writer, model, memory_bytes, folder }, now }
    }

    fn reopen(self) -> Expiring {
        let Rig { store, writer, model, folder, .. } = self.rig;
        drop((store, writer));
        Expiring::open(folder, model, self.now)
    }

    /// Stores these rows, each with its lifetime, and 5,000 new ones that live for ten ticks.
    fn tick(&mut self, others: &[(u64, u64)]) {
        self.now += 1;
        let new = (self.now * 5000..(self.now + 1) * 5000).map(|number| (number, 10));
        let row = |(number, lifetime): (u64, u64)| {
            let row = [rand::random(), (self.now + lifetime).to_le_bytes()].concat();
            (keys(0, number..number + 1).remove(0), Some(row))
        };
        let changes = new.chain(others.iter().copied()).map(row).collect();
        look_for_absent_rows(&self.rig, 100_000);
        self.rig.writer.expire(LedgerTime(self.now)).unwrap();
        self.rig.write(&changes);
    }

    /// An expired row may or may not be gone.
    fn check(&self) {
        let keys = Vec::from_iter(self.rig.model.keys().step_by(7).cloned());
        let is_live = |row: &&Vec<u8>| !LedgerTime(self.now).has_expired(row);
        for (key, row) in keys.iter().zip(fetch(&self.rig.store, &keys)) {
            assert_eq!(row.as_ref().filter(is_live), self.rig.model.get(key).filter(is_live));
        }
    }
}

#[test]
fn expired_rows_go_with_their_row_files_and_are_never_sorted() {
    let mut table = Expiring::open(tempfile::tempdir().unwrap(), Model::new(), 0);
    for tick in 0..50 {
        table.tick(&[]);
        let report = self::table(&table.rig);
        assert!(tick < 30 || (report.sorted_files == 0 && report.row_files < 14), "{report:?}");
        if tick % 16 == 15 {
            table.check();
            table = table.reopen();
            table.check();
        }
    }
    assert!(row_files(table.rig.folder.path()).len() < 16);
}

#[test]
fn a_row_that_expires_uncovers_no_older_one_that_would_have_lived_longer() {
    let mut table = Expiring::open(tempfile::tempdir().unwrap(), Model::new(), 0);
    let rows = |lifetime| Vec::from_iter((0..100).map(|number| (number, lifetime)));
    table.tick(&rows(1000));
    (0..15).for_each(|_| table.tick(&[]));
    assert!(self::table(&table.rig).row_files > 0);
    table.tick(&rows(5));
    (0..20).for_each(|_| table.tick(&[]));
    table.check();
    table.reopen().check();
}

#[test]
fn a_cached_row_that_has_expired_and_left_the_filter_hides_no_later_one() {
    let mut table =
        Expiring::with_memory(tempfile::tempdir().unwrap(), Model::new(), 0, AMPLE_BYTES);
    let reused = keys(0, 0..100);
    let rows = Vec::from_iter((0..100).map(|number| (number, 5)));
    table.tick(&rows);
    table.rig.misses(&reused);
    let reused_keys = Vec::from_iter(reused.iter().map(Vec::as_slice));
    while table.rig.store.key_filter().rule_out(&reused_keys).contains(&false) {
        assert!(table.now < 200, "the filter is never renewed");
        table.tick(&[]);
    }
    assert!(fetch(&table.rig.store, &reused).iter().any(Option::is_some), "some are cached");
    table.tick(&rows);
    assert!(self::table(&table.rig).row_files > 0);
    table.rig.misses(&reused);
}
