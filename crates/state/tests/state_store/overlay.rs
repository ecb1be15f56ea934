//! Resident tables, whose changes lie over their plain rows slot by slot until they are flattened.

use std::fs;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use ledgerline_api::erased::{TableId, table_of};
use ledgerline_engine::{Epoch, EvictedTable, Fetch};
use ledgerline_state::{StateStore, StateStoreError};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use xxhash_rust::xxh3::xxh3_64;

use crate::cache::{EndOnDrop, Rig, keys, replace};
use crate::fixture::*;
use crate::folder::{STEPS, copy_of, edit, file_named};

const NUMBERS: u64 = 3200;

/// Makes the tables resident. Their rows are dropped, so every lookup reaches RocksDB.
fn hand_over(store: &StateStore) {
    store.wait_until_warm();
    drop(store.hand_over_tables());
}

fn take_back(store: &StateStore) {
    let resident =
        (0..).map(TableId).zip(store.report().tables).filter(|(_, table)| table.resident);
    let evicted = resident.map(|(table, _)| EvictedTable { table, slots: None, epoch: Epoch(0) });
    store.take_back_all(evicted.collect());
}

/// Leaves the cache so little memory that no table fits, or gives it all back.
fn squeeze(store: &StateStore, is_tight: bool) {
    store.share_cache(USED_SLOTS.into(), if is_tight { 1 << 10 } else { u64::MAX });
    store.trim_cache();
}

fn overlay_bytes(store: &StateStore) -> u64 {
    store.report().tables.iter().map(|table| table.overlay_bytes).sum()
}

/// Plain rows, under three checkpoints that overwrite and delete some of them.
fn overlaid() -> Rig {
    let mut rig = Rig::new(AMPLE_BYTES);
    rig.write(&random_changes(0, NUMBERS, 2000));
    assert_eq!(overlay_bytes(&rig.store), 0);
    hand_over(&rig.store);
    (1..=3).for_each(|seed| rig.write(&random_changes(seed, NUMBERS, 2000)));
    assert!(rig.store.report().tables.iter().all(|table| table.overlay_bytes > 0));
    rig
}

#[test]
fn a_restart_loads_the_overlay_over_the_plain_rows_and_keeps_it() {
    let rig = overlaid().reopen_cold();
    rig.misses(&all_keys(NUMBERS));
    let rig = rig.restart();
    assert_eq!(rig.misses(&all_keys(NUMBERS)), 0);
    assert!(rig.store.report().tables.iter().all(|table| table.overlay_bytes > 0));
}

#[test]
fn a_large_fetch_waits_for_the_cache_instead_of_reading_the_overlay() {
    let mut rig = overlaid();
    rig.put(&keys(2, 0..200_000), 10);
    let rig = rig.reopen_cold();
    rig.writer.commit(rig.store.epoch().unwrap()).unwrap();
    assert_eq!(rig.misses(&keys(2, 0..1000)), 0);
}

#[test]
fn a_table_that_no_longer_fits_is_flattened() {
    for memory_bytes in [0, 12 << 10] {
        let mut rig = overlaid();
        rig.memory_bytes = memory_bytes;
        let rig = rig.restart();
        assert_eq!(rig.store.report().tables[2].overlay_bytes, 0);
        rig.misses(&all_keys(NUMBERS));
    }
    let rig = overlaid();
    take_back(&rig.store);
    rig.store.wait_until_warm();
    squeeze(&rig.store, true);
    rig.store.wait_until_warm();
    assert_eq!(overlay_bytes(&rig.store), 0);
    rig.misses(&all_keys(NUMBERS));
}

#[test]
fn a_table_that_is_mostly_asked_for_absent_rows_is_flattened() {
    let mut rig = overlaid();
    take_back(&rig.store);
    rig.store.wait_until_warm();
    rig.misses(&keys(0, 100_000..120_000));
    rig.write(&Changes::new());
    let tables = rig.store.report().tables;
    assert!(tables[0].overlay_bytes == 0 && tables[1].overlay_bytes > 0);
    rig.restart().misses(&all_keys(NUMBERS));
}

#[test]
fn deletions_do_not_pile_up_in_an_overlay() {
    let mut rig = overlaid();
    rig.write(&keys(0, 100_000..120_000).into_iter().map(|key| (key, None)).collect());
    rig.misses(&all_keys(NUMBERS));
    rig.write(&Changes::new());
    assert_eq!(rig.store.report().tables[0].overlay_bytes, 0);
    rig.misses(&all_keys(NUMBERS));
}

#[test]
fn a_change_that_is_too_large_for_an_overlay_still_hides_the_older_ones() {
    let mut rig = overlaid();
    let in_one_slot = (0..400).map(|number| key(2, number * u64::from(USED_SLOTS) + 3));
    rig.write(
        &in_one_slot
            .map(|key| (key, Some((0..50_000).map(|_| rand::random()).collect())))
            .collect(),
    );
    assert!(overlay_bytes(&rig.store) < 1 << 20);
    rig.misses(&all_keys(NUMBERS));
}

#[test]
fn compaction_keeps_an_overlay_small_and_each_rows_last_change() {
    let mut rig = overlaid();
    for seed in 4..70 {
        rig.write(&random_changes(seed, NUMBERS, 2000));
        rig.misses(&all_keys(NUMBERS));
    }
    let written_bytes = 69 * overlay_bytes(&overlaid().store) / 3;
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(wait_until(|| overlay_bytes(&rig.store) < written_bytes * 2 / 3));
    rig.restart().misses(&all_keys(NUMBERS));
}

#[test]
fn fetches_match_the_model_through_moves_loads_and_restarts() {
    for seed in 0..6 {
        let (mut rig, mut random) = (overlaid(), StdRng::seed_from_u64(seed));
        for _ in 0..40 {
            let changes = random_changes(random.random(), NUMBERS, 1000);
            let table = TableId(random.random_range(0..TABLES));
            let of_table = || rows(&changes).filter(|(key, _)| table_of(key) == table);
            match random.random_range(0..8) {
                0 => hand_over(&rig.store),
                1 => take_back(&rig.store),
                2 => squeeze(&rig.store, random.random()),
                3 => rig = rig.restart(),
                step @ (4 | 5) => {
                    take_back(&rig.store);
                    let changes = of_table().map(|(key, row)| (key.into(), row.map(Vec::from)));
                    apply(&mut rig.model, &changes.collect());
                    if step == 4 {
                        replace(&rig.writer, table, 0..3, &rig.model);
                        replace(&rig.writer, table, 3..USED_SLOTS, &rig.model);
                    } else {
                        let mut load = rig.writer.load(table, 0..USED_SLOTS, false).unwrap();
                        of_table().for_each(|(key, row)| load.push(key, row).unwrap());
                        load.finish().unwrap();
                    }
                }
                _ => rig.write(&changes),
            }
            rig.misses(&all_keys(NUMBERS));
        }
    }
}

#[test]
fn a_fetch_that_races_with_an_overlays_changes_compaction_and_flattening_is_never_stale() {
    const EPOCHS: usize = 200;
    let (rig, stored, keys) = (overlaid(), AtomicUsize::new(0), all_keys(NUMBERS));
    let changes: Vec<_> = (0..EPOCHS).map(|at| random_changes(at as u64, NUMBERS, 200)).collect();
    let mut history = vec![rig.model.clone()];
    for changes in &changes {
        history.push(history.last().unwrap().clone());
        apply(history.last_mut().unwrap(), changes);
    }
    let read_until_the_end = || {
        while let first @ ..EPOCHS = stored.load(SeqCst) {
            // A larger fetch would wait for the flattening.
            let rows = keys.chunks(250).flat_map(|keys| fetch(&rig.store, keys));
            let rows: Vec<_> = rows.collect();
            let possible = &history[first..=EPOCHS.min(stored.load(SeqCst) + 1)];
            for (key, row) in keys.iter().zip(&rows) {
                let is_possible = possible.iter().any(|model| model.get(key) == row.as_ref());
                assert!(is_possible, "after epoch {first}: {key:?} has {row:?}");
            }
        }
    };
    std::thread::scope(|scope| {
        let _readers = [(); 3].map(|()| scope.spawn(read_until_the_end));
        let _end = EndOnDrop(&stored, EPOCHS);
        for (epoch, changes) in (1..).zip(&changes) {
            // The first hundred checkpoints stay in the overlay for long enough to be compacted.
            if epoch >= 100 && epoch % 3 == 0 {
                take_back(&rig.store);
                squeeze(&rig.store, epoch % 2 == 0);
                if epoch % 2 == 1 {
                    rig.writer.commit(rig.store.epoch().unwrap()).unwrap();
                    hand_over(&rig.store);
                }
            }
            write(&rig.writer, 10 + epoch as u64, changes);
            stored.store(epoch, SeqCst);
        }
    });
    check(&rig.store, &history[EPOCHS], &keys);
}

/// Whatever RocksDB forgets is the end of its manifest, so this also stands for a crash at each step
/// of flattening, which comes after the label.
#[test]
fn no_damage_to_the_manifest_uncovers_older_rows() {
    for is_flattened in [false, true] {
        let Rig { store, writer, model, folder, .. } = overlaid();
        let copy = copy_of(folder.path());
        if is_flattened {
            take_back(&store);
            squeeze(&store, true);
            store.wait_until_warm();
            assert_eq!(overlay_bytes(&store), 0);
        }
        drop((store, writer));
        // The overlay's files would not have been deleted yet.
        for file in fs::read_dir(copy.path().join("tables")).unwrap().flatten() {
            let path = folder.path().join("tables").join(file.file_name());
            if !path.exists() {
                fs::copy(file.path(), path).unwrap();
            }
        }
        let manifest_bytes = fs::metadata(file_named(folder.path(), "MANIFEST")).unwrap().len();
        let mut opened = 0;
        for at in (0..=manifest_bytes as usize).rev().step_by(manifest_bytes as usize / STEPS / 2) {
            let copy = copy_of(folder.path());
            edit(file_named(copy.path(), "MANIFEST"), |bytes| bytes.truncate(at));
            match open(copy.path(), &narrow_identity(), 0) {
                Ok(store) => (_, opened) = (check(&store, &model, &all_keys(NUMBERS)), opened + 1),
                Err(error) => assert!(matches!(error, StateStoreError::Corrupt { .. }), "{error}"),
            }
        }
        assert!(opened > if is_flattened { 6 } else { 0 });
    }
}

#[test]
fn a_flipped_bit_in_an_overlay_fails_fetches() {
    let mut rig = Rig::new(AMPLE_BYTES);
    hand_over(&rig.store);
    rig.write(&random_changes(0, NUMBERS, 5000));
    assert!(rig.store.report().tables.iter().all(|it| it.overlay_bytes == it.disk_bytes));
    edit(file_named(rig.folder.path(), ".sst"), |bytes| bytes[5000] ^= 1);
    let fetched = rig.store.fetch(&Fetch::of(all_keys(NUMBERS).iter().map(Vec::as_slice)));
    assert!(matches!(fetched, Err(StateStoreError::Corrupt { .. })));
}

#[test]
fn a_folder_in_another_format_is_refused_and_left_as_it_is() {
    let mut rig = Rig::new(AMPLE_BYTES);
    rig.write(&random_changes(0, NUMBERS, 2000));
    let label = rig.folder.path().join("label");
    let new = fs::read_to_string(&label).unwrap();
    let json = new.lines().next().unwrap().replace(r#""format":3"#, r#""format":1"#);
    let old = format!("{json}\n{:016x}\n", xxh3_64(json.as_bytes()));
    assert_ne!(old, new);
    let folder = { rig }.folder;
    fs::write(&label, &old).unwrap();
    let error = open(folder.path(), &narrow_identity(), AMPLE_BYTES).err().unwrap().to_string();
    assert!(error.contains("tables in format 1"), "{error}");
    assert_eq!(fs::read_to_string(&label).unwrap(), old);
}
