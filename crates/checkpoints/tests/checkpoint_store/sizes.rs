//! The checkpoint store writes few bytes, and still gives back every row.

use std::fs;

use ledgerline_api::erased::{SLOTS, slot_of};
use ledgerline_checkpoints::{Delta, Merged};
use ledgerline_protocol::{SavedChanges, ShardId};
use rand::RngExt;
use xxhash_rust::xxh3::xxh3_64;

use crate::ledger::*;

fn row_file_bytes(ledger: &Ledger) -> u64 {
    let files = files_under(&ledger.folder().join("data")).into_iter();
    let rows = files.filter(|file| file.extension().unwrap() == "rows");
    rows.map(|file| file.metadata().unwrap().len()).sum()
}

#[test]
fn rows_of_every_length_come_back_from_compressed_blocks() {
    let mut ledger = Ledger::in_folder(1, 1);
    for longest in [3, 45, 300] {
        let random = &mut ledger.random;
        let mut row = |number: u32| {
            let mut key = key(0, number % 20_000);
            key.resize(key.len() + number as usize % longest, b'k');
            let value = (0..random.random_range(0..longest)).map(|_| random.random_range(0..4));
            let value: Vec<u8> = value.collect();
            (key, Some(value).filter(|_| random.random_bool(0.9)))
        };
        let changes: Changes = (0..20_000).map(&mut row).collect();
        let raw_bytes: usize =
            changes.iter().map(|(k, v)| k.len() + v.iter().flatten().count()).sum();
        let (previous, bytes_before) = (ledger.newest(), row_file_bytes(&ledger));
        let newest = ledger.checkpoint(changes);
        assert!(row_file_bytes(&ledger) - bytes_before < raw_bytes as u64 / 2);
        ledger.assert_restores(0..SLOTS, Some(previous), newest);
    }
}

#[test]
fn short_rows_take_little_more_than_their_random_bytes() {
    const ROWS: u64 = 50_000;
    let mut ledger = Ledger::in_folder(1, 2);
    let mut row = |_| {
        let [a, b, c, d, e, f, g, h] = ledger.random.random();
        (vec![0, 0, a % 8, b, 7, c, 9, d, e], Some(vec![1, f, 2, g, 3, h, 4]))
    };
    let changes = (0..ROWS).map(&mut row).collect();
    ledger.checkpoint(changes);
    assert!(row_file_bytes(&ledger) < 8 * ROWS, "{}", row_file_bytes(&ledger));
    ledger.assert_kept_checkpoints_restore();
}

#[test]
fn large_deltas_are_merged_after_128_checkpoints_and_not_before() {
    let mut ledger = Ledger::in_folder(1, 3);
    for _ in 0..128 {
        assert_eq!(ledger.merge(ShardId(0)), Merged::default());
        let (changes, previous) = (ledger.random_changes(200, 16 << 10), ledger.newest());
        ledger.checkpoint(changes);
        ledger.history.remove(&previous);
    }
    assert_eq!(ledger.merge(ShardId(0)).bases, 2);
    ledger.assert_restores(0..SLOTS, None, ledger.newest());
}

#[test]
fn a_part_is_the_same_however_many_threads_sort_and_upload_it() {
    let stored = [1, 2, 5].map(|threads| {
        let mut ledger = Ledger::in_folder(1, 5);
        let changes = ledger.random_changes(3000, 8 << 10);
        let (shard, mut part) = ledger.parts(&changes).remove(0);
        let rows = changes.iter().map(|(key, value)| (&key[..], value.as_deref()));
        let range = |range: u16| {
            let slots = range * 512..(range + 1) * 512;
            let own = rows.clone().filter(|(key, _)| slots.contains(&slot_of(key)));
            SavedChanges { slots: slots.clone(), ..SavedChanges::of(own) }
        };
        let ranges = || Delta::of_ranges((0..SLOTS / 512).rev().map(range));
        // The state store may or may not have had a table sorted already.
        let (delta, unsorted) = (ranges(), ranges());
        delta.sort(&Vec::from_iter(delta.tables()), threads);
        assert!(delta.rows().eq(rows.clone()) && delta.len() == changes.len());
        assert_eq!([delta.row_sum(threads), unsorted.row_sum(threads)], [part.delta.row_sum(1); 2]);
        part.delta = if threads == 2 { delta } else { unsorted }.into();
        let checkpoint_store = ledger.checkpoint_store.with_threads(threads);
        assert!(wait(checkpoint_store.upload_part(shard, &part)).unwrap());
        let files = ["parts", "data"].map(|folder| files_under(&ledger.folder().join(folder)));
        files.concat().iter().map(|file| xxh3_64(&fs::read(file).unwrap())).collect::<Vec<_>>()
    });
    assert!(stored[0].len() >= 5 && stored.iter().all(|files| *files == stored[0]));
}

#[test]
fn a_tables_changed_rows_are_estimated_without_their_repeats() {
    let key = |number: u32| {
        let slot = (xxh3_64(&number.to_le_bytes()) % u64::from(SLOTS)) as u16;
        [&[0][..], &slot.to_be_bytes(), &number.to_le_bytes()].concat()
    };
    // Half of the writes go to one row.
    let keys = Vec::from_iter((0..400_000).map(|write| key(write % 2 * (write % 100_000))));
    let delta = Delta::new(keys.iter().map(|key| (&key[..], None)));
    let estimate = delta.changed_rows(delta.tables().next().unwrap());
    assert!((45_000..55_000).contains(&estimate), "{estimate}");
    let sorted =
        Delta::merged([&Delta::new(keys.iter().map(|key| (&key[..], None)))], &Default::default());
    assert_eq!(delta.row_sum(1), sorted.row_sum(1));
}

#[test]
fn a_base_is_rewritten_late_only_if_its_rows_are_not_overwritten() {
    let mut ledger = Ledger::in_folder(1, 6);
    for checkpoint in 0..48 {
        // Each slot gets a row, so that any sample has some. Table 0's come round again.
        let rounds = [(0, checkpoint % 8), (1, checkpoint)].into_iter();
        let keys = rounds.flat_map(|(table, round)| {
            (0..SLOTS).map(u16::to_be_bytes).map(move |[high, low]| vec![table, high, low, round])
        });
        let random = &mut ledger.random;
        let changes = keys.map(|key| (key, Some((0..64).map(|_| random.random()).collect())));
        let changes = changes.collect();
        let previous = ledger.newest();
        ledger.checkpoint(changes);
        ledger.merge(ShardId(0));
        ledger.history.remove(&previous);
    }
    let layers = files_under(&ledger.folder().join("layers"));
    let bases = |table: u8| {
        let name = format!("_base_0000-4096_{table}_");
        layers.iter().filter(|layer| layer.to_string_lossy().contains(&name)).count()
    };
    // Each table has one from the start, and one from the first merge.
    assert_eq!([bases(0), bases(1)], [4, 2]);
    ledger.assert_restores(0..SLOTS, None, ledger.newest());
}

#[test]
fn keys_that_begin_alike_are_sorted_and_merged_by_all_their_bytes() {
    let mut ledger = Ledger::in_folder(1, 7);
    for checkpoint in 0..21 {
        let random = &mut ledger.random;
        let mut row = |_| {
            // Each slot has its own length, and zeros must not pass for a key's end.
            let slot = random.random_range(0..32);
            let mut key = vec![0, 0, slot];
            key.resize(3 + usize::from(slot), [0, 255][usize::from(slot % 2)]);
            key.extend((0..random.random_range(0..11)).map(|_| u8::from(random.random_bool(0.2))));
            (key, random.random_bool(0.8).then(|| vec![checkpoint]))
        };
        let changes = (0..2000).map(&mut row).collect();
        let newest = ledger.checkpoint(changes);
        ledger.assert_restores(0..SLOTS, None, newest);
    }
}

#[test]
fn layers_of_many_blocks_merge_into_the_newest_row_of_each_key_whatever_their_widths() {
    let mut ledger = Ledger::in_folder(1, 8);
    // Rows are at least so wide, which decides how their bytes are moved into columns and back.
    for (checkpoint, least_bytes) in [7, 8, 9, 16, 23, 39, 40, 47].into_iter().enumerate() {
        let random = &mut ledger.random;
        let mut row = |_| {
            // A few slots take several blocks each, so blocks end within slots too.
            let [slot, high, low] = [6, 20, 255].map(|end: u8| random.random_range(0..end));
            let key = [&[0, 0, slot, high, low][..], &[low % 5; 7][..usize::from(high % 4 + 4)]];
            let bytes = least_bytes + random.random_range(0..3);
            let value = (0..bytes).map(|place| place * 5 + random.random_range(0..3)).collect();
            (key.concat(), Some(value).filter(|_| checkpoint % 3 != 2 || high % 2 == 0))
        };
        let changes: Changes = (0..9_001 + 3_000 * checkpoint).map(&mut row).collect();
        let (previous, newest) = (ledger.newest(), ledger.checkpoint(changes));
        ledger.assert_restores(0..SLOTS, Some(previous), newest);
        ledger.assert_restores(2..5, None, newest);
    }
    assert_eq!(ledger.merge(ShardId(0)).bases, 2);
    ledger.assert_restores(0..SLOTS, None, ledger.newest());
}
