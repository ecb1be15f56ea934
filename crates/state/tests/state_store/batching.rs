//! Tables that are mostly inserted into, whose rows pass through the overlay in batches.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use crate::cache::{Rig, keys};
use crate::fixture::*;

/// Of each checkpoint.
const ROWS: u64 = 400;

fn inserts(checkpoint: u64) -> Changes {
    let keys = keys(0, checkpoint * ROWS..(checkpoint + 1) * ROWS);
    keys.into_iter().map(|key| (key, Some(checkpoint.to_le_bytes().into()))).collect()
}

fn ask_for_absent_rows(rig: &Rig, count: u64) {
    rig.misses(&keys(0, 1 << 40..(1 << 40) + count));
}

/// A table that is known to be asked mostly for rows that it lacks.
fn mostly_absent(memory_bytes: u64) -> Rig {
    let mut rig = Rig::new(memory_bytes);
    ask_for_absent_rows(&rig, 20_000);
    rig.write(&Changes::new());
    rig
}

/// The bytes of its plain rows, and of its overlay.
fn bytes(rig: &Rig) -> (u64, u64) {
    let table = &rig.store.report().tables[0];
    (table.disk_bytes - table.overlay_bytes, table.overlay_bytes)
}

#[test]
fn every_row_is_found_before_and_after_its_slot_is_flattened_and_across_restarts() {
    for memory_bytes in [0, 40 << 10, AMPLE_BYTES] {
        for (checkpoints, is_restarted) in [(1, false), (9, true), (20, false), (70, true)] {
            let mut rig = mostly_absent(memory_bytes);
            for checkpoint in 0..checkpoints {
                // Some earlier rows are overwritten or deleted, wherever they are by now.
                let earlier = (0..checkpoint)
                    .map(|of| keys(0, of * ROWS + checkpoint..of * ROWS + checkpoint + 1));
                let mut changes = inserts(checkpoint);
                let row = Some(vec![1]).filter(|_| checkpoint % 2 == 0);
                changes.extend(earlier.flatten().map(|key| (key, row.clone())));
                rig.write(&changes);
                ask_for_absent_rows(&rig, ROWS);
            }
            let (plain_bytes, overlay_bytes) = bytes(&rig);
            assert!(overlay_bytes > 0 && (plain_bytes > 0 || checkpoints < 2));
            let rig = if is_restarted { rig.reopen_cold() } else { rig };
            // One at a time, as a slot's overlay is read if it may hold any of a fetch's keys.
            for key in keys(0, 0..(checkpoints + 1) * ROWS).into_iter().step_by(3) {
                rig.misses(&[key]);
            }
        }
    }
}

#[test]
fn a_table_whose_rows_are_often_found_on_disk_is_batched_no_longer() {
    let mut rig = mostly_absent(0);
    (0..3).for_each(|checkpoint| rig.write(&inserts(checkpoint)));
    assert!(bytes(&rig).1 > 0);
    rig.misses(&keys(0, 0..ROWS / 10));
    rig.write(&inserts(3));
    assert_eq!(bytes(&rig).1, 0);
    rig.misses(&keys(0, 0..5 * ROWS));
}

/// A reader that finds a row stops the batching, and the next checkpoints start it again. So this
/// also races with the flattening of the whole table.
#[test]
fn a_stored_row_is_never_taken_for_absent_while_its_table_changes() {
    const CHECKPOINTS: u64 = 150;
    for memory_bytes in [0, 60 << 10] {
        let (rig, stored) = (mostly_absent(memory_bytes), AtomicU64::new(0));
        std::thread::scope(|scope| {
            let writer = scope.spawn(|| {
                for checkpoint in 0..CHECKPOINTS {
                    write(&rig.writer, checkpoint + 10, &inserts(checkpoint));
                    stored.store(checkpoint + 1, SeqCst);
                }
            });
            let mut asked_at = 0;
            while !writer.is_finished() {
                ask_for_absent_rows(&rig, 50);
                let stored = stored.load(SeqCst);
                if stored > asked_at || stored % 25 == 24 {
                    asked_at = stored;
                    let number = stored * ROWS - 1 - rand::random_range(0..stored.min(4) * ROWS);
                    let found = fetch(&rig.store, &keys(0, number..number + 1));
                    assert_eq!(found, [Some((number / ROWS).to_le_bytes().into())]);
                }
            }
        });
    }
}
