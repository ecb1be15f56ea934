//! Which tables go to the engine, and what the state store answers when they come back. Images need
//! a checkpoint store, so the runtime's tests have those.

use std::fs;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use ledgerline_api::erased::TableId;
use ledgerline_checkpoints::Stamp;
use ledgerline_protocol::Epoch;
use ledgerline_state::StateStoreError;

use crate::cache::{EndOnDrop, Rig, keys};
use crate::fixture::*;
use crate::folder::{STEPS, copy_of, edit, file_named};

const FIRST: TableId = TableId(0);

/// A first table of 8,000 rows, which the engine holds.
fn resident(memory_bytes: u64) -> (Rig, Engine) {
    let (mut rig, mut engine) = (Rig::new(memory_bytes), Engine::default());
    rig.put(&keys(0, 0..8_000), 10);
    engine.adopt(&rig.store);
    (rig, engine)
}

fn changes(numbers: std::ops::Range<u64>, value: u8) -> Changes {
    keys(0, numbers).into_iter().map(|key| (key, Some(vec![value; 10]))).collect()
}

/// Runs and stores one checkpoint.
fn checkpoint(rig: &mut Rig, engine: &mut Engine, changes: &Changes) {
    engine.run(rig.store.epoch().unwrap().0 + 1, changes);
    rig.write(changes);
    engine.review(&rig.store);
}

#[test]
fn a_resident_table_leaves_rocksdb_once_it_has_changed_and_is_written_out_when_evicted() {
    let (mut rig, mut engine) = resident(AMPLE_BYTES);
    assert_eq!(engine.tables[0].slots.iter().map(|slot| slot.len()).sum::<usize>(), 8_000);
    checkpoint(&mut rig, &mut engine, &changes(0..10, 2));
    assert!(rig.store.report().tables[0].disk_bytes > 0, "a few changes prove nothing");
    checkpoint(&mut rig, &mut engine, &changes(4_000..12_000, 3));
    let report = &rig.store.report().tables[0];
    assert!(report.resident && report.disk_bytes == 0, "{report:?}");

    engine.evict(&rig.store);
    // If the table is written out first, this fetch already reads rows from RocksDB and caches them.
    let early_misses = rig.misses(&keys(0, 0..20_000));
    rig.store.wait_until_warm();
    assert!(!rig.store.report().tables[0].whole, "it rests for a checkpoint");
    assert!(early_misses + rig.misses(&keys(0, 0..20_000)) >= 12_000);
    engine.review(&rig.store);
    rig.write(&changes(0..10, 4));
    assert!(rig.store.report().tables[0].whole);
    rig.restart().misses(&keys(0, 0..20_000));
}

#[test]
fn the_next_replica_never_sees_a_write_from_after_its_checkpoint() {
    for is_evicted in [false, true] {
        let (rig, mut engine) = resident(AMPLE_BYTES);
        engine.run(2, &changes(4_000..12_000, 2));
        match is_evicted {
            true => engine.evict(&rig.store),
            false => rig.store.take_back_all(engine.end()),
        }
        assert!(rig.writer.forget_rows_after(Epoch(1)).unwrap());
        rig.misses(&keys(0, 0..20_000));
    }
}

#[test]
fn a_replica_that_fell_behind_hands_its_tables_on() {
    let (mut rig, mut engine) = resident(AMPLE_BYTES);
    engine.run(2, &changes(4_000..12_000, 2));
    rig.store.take_back_all(engine.end());
    assert!(!rig.writer.forget_rows_after(Epoch(2)).unwrap());
    apply(&mut rig.model, &changes(4_000..12_000, 2));
    assert_eq!(rig.misses(&keys(0, 0..20_000)), 0);
}

#[test]
fn a_table_is_recalled_when_its_memory_is_needed_and_then_gives_way() {
    let (mut rig, mut engine) = resident(2 << 20);
    checkpoint(&mut rig, &mut engine, &changes(0..1_000, 2));
    assert_eq!(engine.review(&rig.store), []);
    rig.store.share_cache(USED_SLOTS.into(), 100 << 10);
    rig.store.trim_cache();
    assert!(rig.store.has_news_of_tables());
    assert_eq!(engine.review(&rig.store), [FIRST]);
    engine.evict(&rig.store);
    rig.store.wait_until_warm();
    assert!(rig.store.cache_bytes() <= 100 << 10);
    rig.misses(&keys(0, 0..20_000));
}

/// Several threads store one table's share of a checkpoint.
#[test]
fn a_table_that_leaves_rocksdb_and_its_memory_while_a_few_rows_are_stored_keeps_every_row() {
    let (mut rig, mut engine) = resident(2 << 20);
    let (few, many) = (changes(0..10, 2), changes(4_000..12_000, 3));
    for changes in [&few, &many] {
        engine.run(2, changes);
        apply(&mut rig.model, changes);
    }
    let (engine, passes) = (Mutex::new(engine), AtomicUsize::new(0));
    let rows_and_meanwhile = || {
        // The first pass counts the rows, and the second writes them for RocksDB.
        if passes.fetch_add(1, SeqCst) == 1 {
            rig.writer.change(FIRST, || rows(&many)).unwrap();
            rig.store.share_cache(USED_SLOTS.into(), 100 << 10);
            engine.lock().unwrap().evict(&rig.store);
        }
        rows(&few)
    };
    rig.writer.change(FIRST, rows_and_meanwhile).unwrap();
    rig.write(&Changes::new());
    rig.misses(&keys(0, 0..20_000));
}

#[test]
fn tables_with_large_rows_no_room_or_mostly_new_rows_stay() {
    let mut large = Rig::new(AMPLE_BYTES);
    large.put(&keys(0, 0..1_000), 1_000);
    let mut inserted = Rig::new(AMPLE_BYTES);
    inserted.put(&keys(0, 0..60_000), 10);
    inserted.misses(&keys(0, 100_000..120_000));
    inserted.write(&Changes::new());
    for rig in [large.restart(), resident(300 << 10).0.restart(), inserted.restart()] {
        let mut engine = Engine::default();
        engine.adopt(&rig.store);
        assert!(engine.tables.len() == 2 && engine.tables.iter().all(|it| it.table != FIRST));
    }
}

#[test]
fn a_fetch_that_races_with_tables_being_written_out_and_loaded_is_never_stale() {
    const NUMBERS: u64 = 3200;
    const EPOCHS: usize = 12;
    let (mut rig, mut engine, keys) = (Rig::new(AMPLE_BYTES), Engine::default(), all_keys(NUMBERS));
    for round in 0..18 {
        // A table rests twice as long after each eviction, until a restart.
        if round % 3 == 0 {
            engine.review(&rig.store);
            rig.write(&Changes::new());
            rig = rig.restart();
        }
        engine.adopt(&rig.store);
        checkpoint(&mut rig, &mut engine, &random_changes(100 + round, NUMBERS, 3000));
        assert_eq!(engine.tables.len(), 3);
        let changes: Vec<_> =
            (0..EPOCHS).map(|at| random_changes(at as u64, NUMBERS, 200)).collect();
        let (mut history, stored) = (vec![rig.model.clone()], AtomicUsize::new(0));
        for changes in &changes {
            apply(&mut rig.model, changes);
            history.push(rig.model.clone());
        }
        let read_until_the_end = || {
            while let first @ ..EPOCHS = stored.load(SeqCst) {
                let rows = fetch(&rig.store, &keys);
                let possible = &history[first..=EPOCHS.min(stored.load(SeqCst) + 1)];
                for (key, row) in keys.iter().zip(&rows) {
                    let is_possible = possible.iter().any(|model| model.get(key) == row.as_ref());
                    assert!(is_possible, "after epoch {first}: {key:?} has {row:?}");
                }
            }
        };
        engine.evict(&rig.store);
        std::thread::scope(|scope| {
            let _readers = [(); 3].map(|()| scope.spawn(read_until_the_end));
            let _end = EndOnDrop(&stored, EPOCHS);
            for (done, changes) in (1..).zip(&changes) {
                write(&rig.writer, rig.store.epoch().unwrap().0 + 1, changes);
                stored.store(done, SeqCst);
            }
        });
        rig.store.wait_until_warm();
        assert_eq!(rig.misses(&keys), 0, "the tables are in memory again");
    }
}

#[test]
fn no_damage_to_the_manifest_uncovers_the_rows_from_before_a_table_was_resident() {
    let (mut rig, mut engine) = resident(AMPLE_BYTES);
    let before = copy_of(rig.folder.path());
    let deletions = keys(0, 0..2_000).into_iter().map(|key| (key, None));
    checkpoint(&mut rig, &mut engine, &deletions.chain(changes(4_000..9_000, 2)).collect());
    engine.evict(&rig.store);
    engine.review(&rig.store);
    rig.store.wait_until_warm();
    rig.write(&Changes::new());
    let Rig { model, folder, .. } = { rig };
    // The older files would not have been deleted yet.
    for file in fs::read_dir(before.path().join("tables")).unwrap().flatten() {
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
            Ok(store) => (_, opened) = (check(&store, &model, &keys(0, 0..10_000)), opened + 1),
            Err(error) => assert!(matches!(error, StateStoreError::Corrupt { .. }), "{error}"),
        }
    }
    assert!(opened > 0);
}

/// Keeps the label of now, and returns what puts it back and opens the state store.
fn old_label(rig: &Rig) -> impl FnOnce(Rig) -> Option<StateStoreError> + use<> {
    let label = fs::read(rig.folder.path().join("label")).unwrap();
    move |rig| {
        let folder = { rig }.folder;
        fs::write(folder.path().join("label"), label).unwrap();
        open(folder.path(), &narrow_identity(), AMPLE_BYTES).err()
    }
}

#[test]
fn a_label_from_before_rows_were_given_up_is_refused() {
    let steps: [fn(&mut Rig, &mut Engine); 5] = [
        |rig, engine| checkpoint(rig, engine, &changes(0..4_000, 2)),
        // The node dies before the checkpoint is labelled.
        |rig, _| {
            let changes = changes(0..4_000, 2);
            rig.writer.change(FIRST, || rows(&changes)).unwrap();
        },
        |rig, _| rig.writer.begin(Stamp::UNCONFIRMED).unwrap(),
        |rig, _| rig.writer.disown().unwrap(),
        |rig, _| (0..2).for_each(|_| rig.write(&Changes::new())),
    ];
    for step in steps {
        let (mut rig, mut engine) = resident(AMPLE_BYTES);
        let put_back = old_label(&rig);
        step(&mut rig, &mut engine);
        let refusal = put_back(rig).expect("a refusal").to_string();
        assert!(refusal.contains("their label is older than they are"), "{refusal}");
    }
}

#[test]
fn a_node_that_dies_just_before_it_replaces_its_label_opens_its_tables() {
    let mut rig = Rig::new(0);
    let put_back = old_label(&rig);
    rig.put(&keys(0, 0..100), 10);
    assert!(put_back(rig).is_none());

    let rig = Rig::new(0);
    rig.writer.begin(Stamp::UNCONFIRMED).unwrap();
    let put_back = old_label(&rig);
    rig.writer.begin(Stamp::default()).unwrap();
    assert!(put_back(rig).is_none());
}
