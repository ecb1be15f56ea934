//! Creating a ledger, completing checkpoints, and reading them back.

use std::collections::BTreeMap;
use std::fs;

use ledgerline_api::erased::{SLOTS, TableId};
use ledgerline_checkpoints::{
    CheckpointStoreError, Delta, Files, KnownResults, SortedPart, put_row,
};
use ledgerline_protocol::{Epoch, SavedChanges, ShardId};
use proptest::collection::{btree_map, vec};
use proptest::prelude::*;
use rand::RngExt;
use rand::seq::{IteratorRandom, SliceRandom};

use crate::ledger::*;

proptest! {
    #[test]
    fn a_delta_is_sorted_and_its_sum_ignores_the_order_of_changes(
        changes in btree_map(
            (0..3u8, 0..2u8, vec(0..2u8, 0..12)).prop_map(|(t, s, key)| [vec![t, 0, s], key].concat()),
            prop::option::of(vec(any::<u8>(), 0..200)),
            0..300,
        )
    ) {
        let rows = changes.iter().map(|(key, value)| (&key[..], value.as_deref()));
        let (forwards, backwards) = (Delta::new(rows.clone()), Delta::new(rows.clone().rev()));
        prop_assert!(backwards.rows().eq(rows));
        prop_assert_eq!(forwards.row_sum(1), backwards.row_sum(1));
    }

    #[test]
    fn a_delta_keeps_the_last_change_of_each_key(
        changes in vec(
            (
                (0..2u8, 0..2u8, vec(0..2u8, 0..3), any::<bool>()).prop_map(|(t, s, key, is_long)| {
                    [vec![t, 0, s], vec![0; 9 * usize::from(is_long)], key].concat()
                }),
                prop::option::of(vec(any::<u8>(), 0..20)),
            ),
            0..300,
        )
    ) {
        let rows = changes.iter().map(|(key, value)| (&key[..], value.as_deref()));
        let last: BTreeMap<_, _> = rows.clone().collect();
        let row_sum = Delta::new(last.clone()).row_sum(1);
        let (all, spill) = (Vec::from_iter(rows.clone()), Default::default());
        let runs: Vec<_> = all.chunks(40).map(|run| Delta::new(run.iter().copied())).collect();
        let merged = Delta::merged(&runs, &spill);
        for delta in [Delta::new(rows.clone()), Delta::spilled(rows, &spill), merged] {
            prop_assert_eq!(delta.row_sum(2), row_sum);
            prop_assert!(delta.rows().eq(last.clone()));
            let changed_rows: usize = delta.tables().map(|table| delta.changed_rows(table)).sum();
            prop_assert_eq!(changed_rows, last.len());
        }
    }
}

#[test]
fn a_checkpoint_is_complete_only_once_every_shard_has_uploaded() {
    let mut ledger = Ledger::in_folder(3, 1);
    let changes = ledger.random_changes(50, 20);
    let parts = ledger.parts(&changes);
    for (index, is_last) in [(2, false), (0, false), (0, false), (1, true)] {
        assert_eq!(wait(ledger.checkpoint_store.newest_manifest()).unwrap().epoch(), Epoch(0));
        let (shard, part) = &parts[index];
        assert_eq!(wait(ledger.checkpoint_store.upload_part(*shard, part)).unwrap(), is_last);
    }
    let newest = wait(ledger.checkpoint_store.newest_manifest()).unwrap();
    assert_eq!((newest.epoch(), &newest.checkpoint.lanes), (parts[0].1.epoch, &parts[0].1.lanes));
}

#[test]
fn the_last_of_many_shards_completes_a_checkpoint_whichever_it_is() {
    let mut ledger = Ledger::in_folder(20, 10);
    for _ in 0..10 {
        let changes = ledger.random_changes(50, 20);
        let mut parts = ledger.parts(&changes);
        parts.shuffle(&mut ledger.random);
        for (index, (shard, part)) in parts.iter().enumerate() {
            // Another process remembers nothing of which shards were late.
            let fresh = open_folder(ledger.folder());
            let checkpoint_store =
                if ledger.random.random() { &fresh } else { &ledger.checkpoint_store };
            assert_eq!(
                wait(checkpoint_store.upload_part(*shard, part)).unwrap(),
                index == parts.len() - 1
            );
        }
        ledger.checkpoint(changes);
    }
    ledger.assert_restores(0..SLOTS, None, ledger.newest());
}

#[test]
fn replicas_that_upload_at_once_always_complete_the_checkpoint() {
    let mut ledger = Ledger::in_folder(4, 2);
    for _ in 0..20 {
        let changes = ledger.random_changes(50, 20);
        let (parts, checkpoint_store) = (ledger.parts(&changes), &ledger.checkpoint_store);
        std::thread::scope(|scope| {
            for (shard, part) in parts.iter().chain(&parts) {
                scope.spawn(move || wait(checkpoint_store.upload_part(*shard, part)).unwrap());
            }
        });
        assert_eq!(wait(checkpoint_store.newest_manifest()).unwrap().epoch(), parts[0].1.epoch);
        ledger.checkpoint(changes);
    }
    ledger.assert_restores(0..SLOTS, None, ledger.newest());
}

#[test]
fn any_uploader_writes_the_manifest_that_a_dead_one_did_not() {
    let mut ledger = Ledger::in_folder(2, 3);
    let changes = ledger.random_changes(50, 20);
    let (shard, part) = ledger.parts(&changes).remove(0);
    ledger.checkpoint(changes);
    fs::remove_file(files_under(&ledger.folder().join("manifests")).pop().unwrap()).unwrap();
    assert!(wait(ledger.checkpoint_store.upload_part(shard, &part)).unwrap());
    ledger.assert_kept_checkpoints_restore();
}

#[test]
fn a_replica_that_computed_something_else_is_told_so_and_changes_nothing() {
    let mut ledger = Ledger::in_folder(1, 4);
    let changes = ledger.random_changes(50, 20);
    let (shard, part) = ledger.parts(&changes).remove(0);
    let mut other_changes = changes.clone();
    other_changes.insert(key(0, 1000), None);
    let other_rows = ledger.parts(&other_changes).remove(0).1;
    let (mut other_lanes, mut other_results) = (part.clone(), part);
    other_lanes.lanes[0].digest += 1;
    other_results.results.clear();
    ledger.checkpoint(changes);
    for part in [other_rows, other_lanes, other_results] {
        let outcome = wait(ledger.checkpoint_store.upload_part(shard, &part));
        assert!(matches!(outcome, Err(CheckpointStoreError::Diverged { .. })), "{outcome:?}");
    }
    ledger.assert_kept_checkpoints_restore();
}

#[test]
fn a_bit_that_flips_in_the_uploaders_memory_is_noticed_by_its_sibling() {
    let mut ledger = Ledger::in_folder(1, 4);
    let mut changes = ledger.random_changes(50, 20);
    changes.insert(key(0, 1000), Some(b"a balance".to_vec()));
    let (shard, sibling) = ledger.parts(&changes).remove(0);
    let mut held = SavedChanges::of(sibling.delta.rows());
    let mut block = held.tables[0].blocks[0].read(<[u8]>::to_vec);
    let balance = block.windows(9).position(|bytes| bytes == b"a balance").unwrap();
    block[balance] ^= 4;
    held.tables[0].blocks[0] = block.into();
    let uploader = SortedPart { delta: Delta::of_ranges([held]).into(), ..sibling.clone() };
    assert!(wait(ledger.checkpoint_store.upload_part(shard, &uploader)).unwrap());
    let outcome = wait(ledger.checkpoint_store.upload_part(shard, &sibling));
    assert!(matches!(outcome, Err(CheckpointStoreError::Diverged { .. })), "{outcome:?}");
}

#[test]
fn a_part_that_an_earlier_release_left_is_compared_by_its_rows() {
    let mut ledger = Ledger::in_folder(2, 4);
    let changes = ledger.random_changes(50, 20);
    let (shard, part) = ledger.parts(&changes).remove(0);
    assert!(!wait(ledger.checkpoint_store.upload_part(shard, &part)).unwrap());
    let mut sorted = Vec::new();
    part.delta.rows().for_each(|(key, value)| put_row(&mut sorted, key, value));
    let files = ledger.checkpoint_store.files();
    let path = wait(files.list("parts")).unwrap().remove(0).path;
    let mut record: serde_json::Value = wait(files.read(&path)).unwrap();
    record["summary"].as_object_mut().unwrap().remove("row_sum").unwrap();
    record["summary"]["rows_digest"] = xxhash_rust::xxh3::xxh3_64(&sorted).into();
    wait(files.put(&path, Files::encode(&record))).unwrap();

    let mut other = part.clone();
    other.delta = Delta::new(part.delta.rows().skip(1)).into();
    let outcome = wait(ledger.checkpoint_store.upload_part(shard, &other));
    assert!(matches!(outcome, Err(CheckpointStoreError::Diverged { .. })), "{outcome:?}");
    ledger.checkpoint(changes);
    ledger.assert_kept_checkpoints_restore();
}

#[test]
fn any_slots_reach_any_kept_checkpoint_from_any_earlier_one() {
    let mut ledger = Ledger::in_folder(3, 5);
    for _ in 0..50 {
        ledger.run(1);
        if ledger.random.random_bool(0.6) {
            ledger.compact_and_collect(PATIENT);
        }
        for to in wait(ledger.checkpoint_store.checkpoints()).unwrap() {
            let from = ledger.history.range(..=to).map(|(&it, _)| it).choose(&mut ledger.random);
            let start = ledger.random.random_range(0..SLOTS);
            let end = ledger.random.random_range(start + 1..=SLOTS);
            ledger.assert_restores(start..end, from, to);
            ledger.assert_restores(start..end, None, to);
        }
    }
}

#[test]
fn one_plan_takes_each_table_from_a_checkpoint_of_its_own() {
    let mut ledger = Ledger::in_folder(3, 8);
    for _ in 0..30 {
        ledger.run(1);
        ledger.compact_and_collect(PATIENT);
        let newest = wait(ledger.checkpoint_store.newest_manifest()).unwrap();
        let epochs = || ledger.history.keys().copied().map(Some).chain([None]);
        let starts = Vec::from_iter(
            newest.tables.iter().map(|_| epochs().choose(&mut ledger.random).unwrap()),
        );
        let start_of = |table: TableId| starts[usize::from(table.0)];
        let held = ledger.history.iter().flat_map(|(&epoch, rows)| {
            rows.iter().filter(move |(key, _)| start_of(TableId(key[0])) == Some(epoch))
        });
        let held = held.map(|(key, value)| (key.clone(), value.clone())).collect();
        let plan =
            wait(ledger.checkpoint_store.plan_by_table(0..SLOTS, start_of, &newest)).unwrap();
        assert!(plan.pieces.iter().all(|piece| start_of(piece.table) != Some(newest.epoch())));
        let restored = follow(&ledger.checkpoint_store, plan, held).unwrap();
        assert!(restored == ledger.history[&newest.epoch()], "from {starts:?}");
    }
}

#[test]
fn a_growing_table_is_rewritten_rarely_and_a_restart_reads_only_what_it_missed() {
    const CHECKPOINT_BYTES: u64 = 1 << 20;
    let mut ledger = Ledger::in_folder(1, 6);
    let mut merged_bytes = 0;
    for _ in 0..96 {
        let changes = ledger.random_changes(64, CHECKPOINT_BYTES as usize / 64);
        let previous = ledger.newest();
        let newest = ledger.checkpoint(changes);
        merged_bytes += ledger.merge(ShardId(0)).bytes;
        ledger.compact_and_collect(PATIENT);
        let plan = ledger.plan(0..SLOTS, Some(previous), newest).unwrap();
        assert!(plan.pieces.iter().map(|piece| piece.bytes).sum::<u64>() < 2 * CHECKPOINT_BYTES);
        wait(plan.finish());
        ledger.history.remove(&previous);
    }
    // A base at every merge would write 624 MiB, and no merges would leave 96 parts.
    assert!(merged_bytes < 3 * 96 * CHECKPOINT_BYTES, "{merged_bytes}");
    assert!(files_under(&ledger.folder().join("parts")).len() <= 12);
    assert!(files_under(&ledger.folder().join("layers")).len() <= 12);
    ledger.assert_restores(0..SLOTS, None, ledger.newest());
    ledger.assert_restores(1234..1236, None, ledger.newest());
}

#[test]
fn one_search_and_one_more_call_find_results_that_lie_in_many_checkpoints() {
    let mut ledger = Ledger::in_folder(1, 7);
    ledger.run(40);
    let (store, known) = (&ledger.checkpoint_store, KnownResults::default());
    let recall = |numbers| wait(store.recall_results(PARTITION, numbers, &known));
    assert_eq!(recall(7..150).unwrap()[0].first, 5);

    // From here on, a search would find nothing.
    files_under(&ledger.folder().join("parts")).iter().try_for_each(fs::remove_file).unwrap();
    let rest = recall(10..150).unwrap();
    let texts = rest.iter().flat_map(|results| results.iter().map(|(_, text)| text.to_vec()));
    assert!(texts.eq((10..150).map(|number| number.to_string().into_bytes())));
    fs::remove_dir_all(ledger.folder().join("data")).unwrap();
    assert!(recall(10..150).unwrap_err().is_missing());
}

#[test]
fn results_are_found_from_any_count() {
    let mut ledger = Ledger::in_folder(2, 7);
    ledger.run(4);
    for count in 0..ledger.result_count() {
        let found = wait(ledger.checkpoint_store.results_from(PARTITION, count)).unwrap();
        let (_, text) = found[0].iter().nth((count - found[0].first) as usize).unwrap();
        assert_eq!(text, count.to_string().as_bytes());
    }
    assert_eq!(
        wait(ledger.checkpoint_store.results_from(PARTITION, ledger.result_count())).unwrap(),
        []
    );
}

#[test]
fn of_several_creators_exactly_one_makes_the_ledger() {
    let folder = tempfile::tempdir().unwrap();
    let checkpoint_store = &open_folder(folder.path());
    assert_eq!(wait(checkpoint_store.identity()).unwrap(), None);
    let winners: Vec<_> = std::thread::scope(|scope| {
        let race = |n| {
            scope.spawn(move || create(checkpoint_store, &identity(n, n as u16)).ok().map(|()| n))
        };
        let creators: Vec<_> = (1..=6).map(race).collect();
        creators.into_iter().filter_map(|creator| creator.join().unwrap()).collect()
    });
    let identity = wait(checkpoint_store.identity()).unwrap().unwrap();
    assert_eq!(winners, [identity.ledger]);
    assert_eq!(wait(checkpoint_store.newest_manifest()).unwrap().layout, identity.layout);
}

#[test]
fn a_ledger_whose_creator_died_after_writing_the_identity_is_whole() {
    let ledger = Ledger::in_folder(2, 8);
    fs::remove_dir_all(ledger.folder().join("manifests")).unwrap();
    fs::remove_dir_all(ledger.folder().join("layers")).unwrap();
    assert_eq!(wait(ledger.checkpoint_store.newest_manifest()).unwrap().epoch(), Epoch(0));
    ledger.assert_kept_checkpoints_restore();
}

#[test]
fn a_halted_ledger_is_refused_until_its_marker_is_removed() {
    let ledger = Ledger::in_folder(1, 9);
    wait(ledger.checkpoint_store.check_not_halted()).unwrap();
    wait(ledger.checkpoint_store.halt("the first reason")).unwrap();
    wait(ledger.checkpoint_store.halt("its consequence")).unwrap();
    let marker = ledger.folder().join("HALTED");
    let message = wait(ledger.checkpoint_store.check_not_halted()).unwrap_err().to_string();
    assert!(message.contains("the first reason") && message.contains(marker.to_str().unwrap()));
    fs::remove_file(marker).unwrap();
    wait(ledger.checkpoint_store.check_not_halted()).unwrap();
}

#[test]
fn a_halt_that_is_meant_for_another_ledger_stops_nothing_and_hides_no_other() {
    let ledger = Ledger::in_folder(1, 9);
    let store = &ledger.checkpoint_store;
    let own = wait(store.identity_in(0)).unwrap().ledger;
    wait(store.halt_only(own ^ 1, "its predecessor is fenced")).unwrap();
    wait(store.check_not_halted()).unwrap();

    wait(store.halt_only(own, "its backup is fenced")).unwrap();
    let message = wait(store.check_not_halted()).unwrap_err().to_string();
    assert!(message.contains("its backup is fenced"), "{message}");
}
