//! A resident table's slot against a plain map.

use ledgerline_api::erased::end_of;
use ledgerline_engine::SlotRows;
use ledgerline_protocol::Scan;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::{Map, apply};

const PREFIX: [u8; 3] = [1, 0, 7];

/// Keys of few letters, so that many begin others. Some are empty, and some longer than any place.
fn key(dice: &mut StdRng, stem_bytes: usize) -> Vec<u8> {
    let stem = vec![1; if dice.random_ratio(1, 50) { 300 } else { stem_bytes }];
    let end = (0..dice.random_range(0..7)).map(|_| [0, 1, 255][dice.random_range(0..3)]);
    stem.into_iter().chain(end).collect()
}

fn check(rows: &SlotRows, model: &Map) {
    let mut all = Vec::from_iter(rows.iter());
    if !rows.is_ordered() {
        all.sort();
    }
    assert!(all.into_iter().eq(model.iter().map(|(key, row)| (&key[..], &row[..]))));
    assert_eq!(rows.len(), model.len());
}

#[test]
fn a_slot_holds_what_was_last_set_and_its_copy_does_not_change() {
    for seed in 0..40 {
        let mut dice = StdRng::seed_from_u64(seed);
        let (mut rows, mut model) = (SlotRows::empty(seed % 2 == 0), Map::new());
        let stem_bytes = [0, 4, 12][dice.random_range(0..3)];
        for _ in 0..12 {
            let copy = (rows.clone(), model.clone());
            let row_bytes = [2, 10, 60, 200, 3000][dice.random_range(0..5)];
            let kept_percent = [0, 50, 95][dice.random_range(0..3)];
            for _ in 0..1000 {
                let key = key(&mut dice, stem_bytes);
                assert_eq!(rows.get(&key), model.get(&key).map(Vec::as_slice), "seed {seed}");
                let row = vec![dice.random::<u8>(); dice.random_range(0..row_bytes)];
                let row = dice.random_ratio(kept_percent, 100).then_some(&row[..]);
                rows.set(&key, row, seed as usize);
                apply(&mut model, &key, row);
            }
            check(&rows, &model);
            check(&copy.0, &copy.1);
            check(
                &SlotRows::of(Vec::from_iter(rows.iter()).into_iter().rev(), rows.is_ordered(), 0),
                &model,
            );
        }
    }
}

#[test]
fn rows_that_keep_changing_their_size_take_bounded_memory() {
    for is_ordered in [false, true] {
        let (mut dice, mut rows) = (StdRng::seed_from_u64(1), SlotRows::empty(is_ordered));
        for _ in 0..100_000 {
            let row = vec![7; dice.random_range(1..400)];
            rows.set(&dice.random_range(0..500u32).to_be_bytes(), Some(&row), 0);
        }
        let bytes: usize = rows.iter().map(|(key, row)| key.len() + row.len()).sum();
        assert!((bytes..bytes * 5 / 2).contains(&rows.memory_bytes()), "{}", rows.memory_bytes());
    }
}

#[test]
fn a_scan_gives_the_rows_within_its_bounds_in_its_order() {
    let (mut dice, mut model) = (StdRng::seed_from_u64(2), Map::new());
    model.extend((0..700).map(|_| (key(&mut dice, 0), vec![dice.random::<u8>(); 30])));
    let mut rows = SlotRows::of(model.iter().map(|(key, row)| (&key[..], &row[..])), true, 0);
    for _ in 0..2000 {
        let (changed, row) = (key(&mut dice, 0), dice.random_bool(0.5).then_some(&[9; 50][..]));
        rows.set(&changed, row, 0);
        apply(&mut model, &changed, row);
        let mut bounds = [(); 2].map(|()| [&PREFIX[..], &key(&mut dice, 0)].concat());
        bounds.sort();
        let [start, end] = bounds;
        let end = if dice.random_ratio(1, 5) { end_of(&PREFIX) } else { end };
        let (is_descending, most_rows) = (dice.random_bool(0.5), dice.random_range(1..200));
        let scan = Scan { start, end, is_descending, most_rows, most_bytes: 1 };
        let all = model.iter().map(|(key, row)| ([&PREFIX[..], key].concat(), row.clone()));
        let mut expected =
            Vec::from_iter(all.filter(|(key, _)| (&scan.start..&scan.end).contains(&key)));
        if is_descending {
            expected.reverse();
        }
        expected.truncate(most_rows);
        let mut found = Vec::new();
        rows.scan(&scan, |key, row| {
            found.push((key.to_vec(), row.to_vec()));
            found.len() < most_rows
        });
        assert_eq!(found, expected);
    }
}
