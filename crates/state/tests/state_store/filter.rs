//! The filters rule out nearly every absent key and never one that has a row, whatever happens to
//! their saved copies.

use std::fs;
use std::path::PathBuf;

use ledgerline_api::erased::TableId;
use ledgerline_protocol::Epoch;

use crate::cache::{Rig, keys, replace};
use crate::fixture::*;

/// Checks that no row is ruled out, and returns how many of 10,000 absent keys get through.
fn let_through(rig: &Rig) -> usize {
    let rule_out = |keys: Vec<&[u8]>| rig.store.key_filter().rule_out(&keys);
    let forgotten = rule_out(rig.model.keys().map(Vec::as_slice).collect());
    assert!(!forgotten.contains(&true), "a filter has forgotten a key");
    let absent = keys(0, 1 << 40..(1 << 40) + 10_000);
    rule_out(absent.iter().map(Vec::as_slice).collect()).iter().filter(|&&it| !it).count()
}

fn saved_filter(rig: &Rig) -> PathBuf {
    rig.folder.path().join("filters/0")
}

fn with_rows(memory_bytes: u64, checkpoints: u64, rows: u64) -> Rig {
    let mut rig = Rig::new(memory_bytes);
    for new in (0..checkpoints).map(|at| keys(0, at * rows..(at + 1) * rows)) {
        rig.misses(&new);
        rig.put(&new, 10);
    }
    rig
}

#[test]
fn a_filter_grows_with_its_table_at_under_four_bytes_a_row() {
    let mut rig = Rig::new(AMPLE_BYTES);
    for at in 0..30 {
        rig.put(&keys(0, at * 7000..(at + 1) * 7000), 10);
        assert!(let_through(&rig) < 30);
        assert!(rig.store.report().tables[0].filter_bytes < 4 * 7000 * (at + 1));
    }
}

#[test]
fn a_restart_loads_the_saved_filter_and_scans_nothing() {
    let rig = with_rows(AMPLE_BYTES, 5, 30_000);
    let saved = fs::read(saved_filter(&rig)).unwrap();
    let rig = rig.reopen_cold();
    rig.writer.commit(rig.store.epoch().unwrap()).unwrap();
    assert!(let_through(&rig) < 30, "it is there as soon as the checkpoint is");
    rig.store.wait_until_warm();
    assert!(fs::read(saved_filter(&rig)).unwrap() == saved, "a scan would write it anew");
    assert!(rig.store.report().tables[0].mostly_inserted);
}

#[test]
fn a_damaged_old_foreign_or_missing_filter_is_rebuilt() {
    let mut other = Rig::new(AMPLE_BYTES);
    (10..13).for_each(|at| other.put(&keys(0, at * 500..(at + 1) * 500), 10));
    let foreign = fs::read(saved_filter(&other)).unwrap();
    let mut rig = with_rows(AMPLE_BYTES, 2, 500);
    let old = fs::read(saved_filter(&rig)).unwrap();
    rig.put(&keys(0, 1000..1500), 10);
    assert_eq!(fs::read(saved_filter(&rig)).unwrap().len(), foreign.len());
    for damage in 0..60 {
        let mut bytes = fs::read(saved_filter(&rig)).unwrap();
        // The first few are a block's header.
        let place = if damage < 16 { damage } else { damage * 7919 % bytes.len() };
        match damage {
            0 => bytes.clone_from(&foreign),
            1 => bytes.clone_from(&old),
            50.. => bytes.truncate(place),
            _ => bytes[place - 2] ^= 1 << (damage % 8),
        }
        fs::write(saved_filter(&rig), bytes).unwrap();
        if damage == 59 {
            fs::remove_file(saved_filter(&rig)).unwrap();
        }
        rig = rig.reopen_cold();
        rig.writer.commit(rig.store.epoch().unwrap()).unwrap();
        let_through(&rig);
        rig.write(&Changes::new());
        assert!(let_through(&rig) < 30);
        rig.write(&Changes::new());
    }
}

#[test]
fn rows_that_were_ahead_of_the_label_at_a_crash_are_in_the_filter_once_restored() {
    let mut rig = with_rows(AMPLE_BYTES, 2, 20_000);
    let changes: Changes =
        keys(0, 50_000..150_000).into_iter().map(|it| (it, Some(vec![1]))).collect();
    rig.writer.change(TableId(0), || rows(&changes)).unwrap();
    rig = rig.reopen_cold();
    rig.write(&changes);
    assert!(let_through(&rig) < 30);
    assert!(let_through(&rig.restart()) < 30);
}

#[test]
fn a_filter_forgets_no_row_that_comes_while_it_is_rebuilt_by_a_scan() {
    let mut rig = with_rows(AMPLE_BYTES, 1, 300_000);
    for round in 1..6 {
        fs::remove_file(saved_filter(&rig)).unwrap();
        rig = rig.reopen_cold();
        // These rows are on their way in when the scan is first wanted.
        let (writer, early) = (rig.writer.clone(), keys(0, round << 20..(round << 20) + 70_000));
        let mut load = writer.load(TableId(0), 0..1, false).unwrap();
        for key in early.iter().filter(|key| key[2] == 0) {
            load.push(key, Some(&[2])).unwrap();
            rig.model.insert(key.clone(), vec![2]);
        }
        rig.write(&Changes::new());
        load.finish().unwrap();
        drop(writer);
        for at in 0..5 {
            let first = (round << 30) + at * 100;
            let changes = keys(0, first..first + 100).into_iter().map(|it| (it, Some(vec![3])));
            let changes = changes.collect();
            write(&rig.writer, rig.store.epoch().unwrap().0 + 1, &changes);
            apply(&mut rig.model, &changes);
        }
        rig.write(&Changes::new());
        rig.write(&Changes::new());
        assert!(let_through(&rig) < 30);
    }
    assert!(let_through(&rig.restart()) < 30);
}

#[test]
fn a_load_puts_its_keys_in_the_filter() {
    let mut rig = with_rows(AMPLE_BYTES, 1, 1000);
    rig.model = keys(0, 5000..105_000).into_iter().map(|key| (key, vec![1])).collect();
    replace(&rig.writer, TableId(0), 0..USED_SLOTS, &rig.model);
    let_through(&rig);
    rig.writer.commit(Epoch(9)).unwrap();
    assert!(let_through(&rig) < 30);
    assert!(let_through(&rig.restart()) < 30);
}

#[test]
fn a_filter_gives_way_when_memory_is_short_and_comes_back() {
    let rig = with_rows(AMPLE_BYTES, 2, 100_000);
    for (memory_bytes, most_let_through) in [(600_000, 300), (100_000, 10_000), (AMPLE_BYTES, 30)] {
        rig.store.share_cache(USED_SLOTS.into(), memory_bytes);
        rig.store.trim_cache();
        rig.store.wait_until_warm();
        assert!(rig.store.cache_bytes() <= memory_bytes);
        assert!(let_through(&rig) <= most_let_through);
        rig.misses(&keys(0, 195_000..205_000));
    }
}

#[test]
fn keys_that_come_and_go_do_not_grow_the_filter_for_ever() {
    let mut rig = Rig::new(AMPLE_BYTES);
    for at in 1..150 {
        let put = keys(0, at * 2000..(at + 1) * 2000).into_iter().map(|it| (it, Some(vec![1])));
        let deleted = keys(0, (at - 1) * 2000..at * 2000).into_iter().map(|it| (it, None));
        rig.write(&put.chain(deleted).collect());
        rig.misses(&keys(0, (at - 1) * 2000..(at + 1) * 2000));
    }
    // RocksDB counts deleted rows until it has compacted them.
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(wait_until(|| {
        rig.writer.commit(rig.store.epoch().unwrap()).unwrap();
        rig.store.wait_until_warm();
        fs::metadata(saved_filter(&rig)).is_ok_and(|file| file.len() < 5 * 300_000 / 2)
    }));
    assert!(let_through(&rig.restart()) < 30);
}

#[test]
fn a_table_that_is_mostly_inserted_into_is_cached_in_part_and_not_rewritten_until_it_is_much_read()
{
    let mut rig = with_rows(4 << 20, 60, 2000);
    let table = |rig: &Rig| rig.store.report().tables.remove(0);
    assert!(table(&rig).mostly_inserted);
    assert!(table(&rig).cache_bytes < (4 << 20) / 8);
    assert_eq!(rig.misses(&keys(0, 118_000..120_000)), 0, "the newest rows are cached");
    // Each checkpoint is a sorted file until the table has over 1 MiB, and is appended after that.
    let files = |rig: &Rig| (table(rig).sorted_files, table(rig).row_files);
    // That can slip by a checkpoint or two, while rows are being moved.
    let before = files(&rig);
    assert!(matches!(before, (27..=29, 7..=10)), "{before:?}");
    rig = rig.restart();
    assert_eq!(files(&rig), before);
    // Old rows are read, changed and deleted as in any other table.
    rig.write(&keys(0, 0..100).into_iter().map(|it| (it, None)).collect());
    rig.put(&keys(0, 100..200), 20);
    rig.misses(&keys(0, 0..20_000));
    rig.write(&Changes::new());
    assert!(!table(&rig).mostly_inserted);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(wait_until(|| table(&rig).sorted_files < 15 && table(&rig).row_files == 0));
    rig.misses(&keys(0, 0..130_000));
}

#[test]
fn a_table_that_is_mostly_inserted_into_is_compacted_in_the_end() {
    // It is too small to append.
    let rig = with_rows(4 << 20, 1100, 40);
    assert_eq!(rig.store.report().tables[0].row_files, 0);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(wait_until(|| rig.store.report().tables[0].sorted_files < 1024));
    assert!(rig.store.report().tables[0].mostly_inserted);
    assert!(let_through(&rig) < 30);
    rig.restart().misses(&keys(0, 0..120_000));
}

#[test]
fn a_table_that_appends_has_few_files_however_many_checkpoints_it_has_had() {
    let rig = with_rows(4 << 20, 1100, 100);
    let table = rig.store.report().tables.remove(0);
    let found = (table.sorted_files, table.row_files, table.mostly_inserted);
    assert!(matches!(found, (525..=528, 5..=10, true)), "{found:?}");
    assert!(let_through(&rig) < 30);
    rig.restart().misses(&keys(0, 0..120_000));
}
