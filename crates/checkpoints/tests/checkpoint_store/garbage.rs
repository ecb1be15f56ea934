//! Collection keeps the checkpoint store bounded, and never takes what is still needed.

use std::fs::{self, File};
use std::future::poll_fn;
use std::ops::ControlFlow;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::SystemTime;

use ledgerline_api::erased::SLOTS;
use ledgerline_checkpoints::{Merged, Result, Retention};
use ledgerline_protocol::{NodeId, ShardId};

use crate::ledger::*;

const SHARD: ShardId = ShardId(0);
const NODE: NodeId = NodeId { shard: SHARD, replica: 0 };

fn backdate(files: impl IntoIterator<Item = PathBuf>) {
    for file in files {
        File::open(file).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
    }
}

fn data_files(ledger: &Ledger) -> Vec<PathBuf> {
    files_under(&ledger.folder().join("data"))
}

/// Merges, and calls `midway` once the merge has put a file in the checkpoint store that no index
/// lists yet.
fn merge_with_pause(
    ledger: &Ledger,
    midway: impl FnOnce(Vec<PathBuf>) -> ControlFlow<()> + Send,
) -> Result<Merged> {
    let newest = wait(ledger.checkpoint_store.newest_manifest()).unwrap();
    let progress = Mutex::new((Some(midway), 0));
    let merged = ledger.checkpoint_store.merge_layers(NODE, &newest, |bytes, _| {
        let (midway, merged_bytes) = &mut *progress.lock().unwrap();
        *merged_bytes += bytes;
        // Files hold 16 MiB, and a writer finishes one before it hands over the next.
        let Some(midway) = midway.take_if(|_| *merged_bytes > 35 << 20) else {
            return ControlFlow::Continue(());
        };
        loop {
            let mut files = data_files(ledger);
            files.retain(|file| file.to_string_lossy().contains("_base_0000-4096_1_"));
            if files.len() == 2 && files.iter().all(|it| it.extension().unwrap() == "rows") {
                return midway(files);
            }
            std::thread::yield_now();
        }
    });
    assert!(progress.lock().unwrap().0.is_none());
    merged
}

fn ledger_with_a_long_merge_due() -> Ledger {
    let mut ledger = Ledger::in_folder(1, 1);
    let changes = ledger.random_changes(2500, 16 << 10);
    ledger.checkpoint(changes);
    ledger.run(7);
    ledger
}

#[test]
fn the_number_of_files_stays_bounded() {
    let mut ledger = Ledger::in_folder(2, 2);
    let counts: Vec<_> = (0..80)
        .map(|_| {
            ledger.run(1);
            ledger.compact_and_collect(PATIENT);
            files_under(ledger.folder()).len()
        })
        .collect();
    assert!(counts[40..].iter().max() <= counts[..40].iter().max(), "{counts:?}");
    assert_eq!(wait(ledger.checkpoint_store.checkpoints()).unwrap().len(), PATIENT.checkpoints);
    ledger.assert_kept_checkpoints_restore();
}

#[test]
fn bases_that_are_asked_for_are_written_once_though_none_is_due() {
    let mut ledger = Ledger::in_folder(1, 5);
    ledger.run(2);
    assert_eq!(ledger.merge(SHARD), Merged::default());
    ledger.checkpoint_store.ask_for_bases();
    let merged = ledger.merge(SHARD);
    assert!(merged.bases > 0 && merged.bases == merged.layers, "{merged:?}");
    ledger.run(2);
    assert_eq!(ledger.merge(SHARD), Merged::default());
    ledger.compact_and_collect(IMPATIENT);
    ledger.assert_kept_checkpoints_restore();
}

/// A merge takes memory for each layer that it reads.
#[test]
fn deltas_that_have_piled_up_are_merged_a_bounded_number_at_a_time() {
    let mut ledger = Ledger::in_folder(1, 21);
    for _ in 0..320 {
        let changes = ledger.random_changes(1, 20);
        ledger.checkpoint(changes);
    }
    ledger.checkpoint_store.ask_for_bases();
    assert_eq!(ledger.merge(SHARD).layers, 2);
    assert!(ledger.checkpoint_store.wants_bases(), "it took all the deltas at once");
    ledger.assert_restores(0..SLOTS, None, ledger.newest());
    ledger.merge(SHARD);
    assert!(!ledger.checkpoint_store.wants_bases());
    ledger.compact_and_collect(IMPATIENT);
    ledger.assert_kept_checkpoints_restore();
}

#[test]
fn a_merge_that_is_spread_over_time_hurries_once_bases_are_asked_for() {
    let ledger = ledger_with_a_long_merge_due();
    let (store, last_spread) = (&ledger.checkpoint_store, Mutex::new(0));
    let newest = wait(store.newest_manifest()).unwrap();
    let pace = |_, all_bytes| {
        store.ask_for_bases();
        *last_spread.lock().unwrap() = all_bytes;
        ControlFlow::Continue(())
    };
    store.merge_layers(NODE, &newest, pace).unwrap();
    assert_eq!(*last_spread.lock().unwrap(), u64::MAX);
    assert!(store.wants_bases(), "this merge began before the request");
}

#[test]
fn results_stay_until_the_publisher_releases_them() {
    let mut ledger = Ledger::in_folder(1, 3);
    let unreleased = 2 * RESULTS_PER_CHECKPOINT - 1;
    ledger.checkpoint_store.release_results(PARTITION, unreleased);
    for _ in 0..20 {
        ledger.run(1);
        ledger.merge(SHARD);
        wait(ledger.checkpoint_store.collect_garbage(SHARD, IMPATIENT)).unwrap();
    }
    assert!(wait(ledger.checkpoint_store.results_from(PARTITION, 0)).unwrap_err().is_missing());
    let oldest = wait(ledger.checkpoint_store.oldest_results()).unwrap()[&PARTITION];
    assert_eq!(oldest, RESULTS_PER_CHECKPOINT);
    for count in oldest..ledger.result_count() {
        assert!(!wait(ledger.checkpoint_store.results_from(PARTITION, count)).unwrap().is_empty());
    }
}

#[test]
fn a_partitions_last_results_outlive_their_parts_while_collectors_race() {
    let mut ledger = Ledger::in_folder(1, 3);
    for _ in 0..60 {
        ledger.run(1);
        ledger.merge(SHARD);
        let end = ledger.result_count();
        std::thread::scope(|scope| {
            for aged in [end, end.saturating_sub(17)] {
                let collector = crate::ledger::open_folder(ledger.folder());
                collector.release_results_before(PARTITION, aged.saturating_sub(150)..aged);
                scope.spawn(move || wait(collector.collect_garbage(SHARD, PATIENT)).unwrap());
            }
            let first = end.saturating_sub(150);
            let found = wait(ledger.checkpoint_store.results_from(PARTITION, first)).unwrap();
            assert_eq!(found[0].first, first);
        });
    }
    let files_in = |folder| crate::ledger::files_under(&ledger.folder().join(folder)).len();
    assert!(files_in("parts") < 20, "{} parts are kept", files_in("parts"));
    assert!((1..10).contains(&files_in("tails")), "{} tails are kept", files_in("tails"));
    let oldest = wait(ledger.checkpoint_store.oldest_results()).unwrap()[&PARTITION];
    assert!((1..=150).contains(&oldest), "{oldest}");
    for count in oldest..ledger.result_count() {
        let found = wait(ledger.checkpoint_store.results_from(PARTITION, count)).unwrap();
        let (_, value) = found[0].iter().nth((count - found[0].first) as usize).unwrap();
        assert_eq!(value, count.to_string().as_bytes());
    }
}

#[test]
fn a_copy_of_a_checkpoint_claims_only_the_results_that_it_takes_along() {
    let mut ledger = Ledger::in_folder(1, 3);
    let store = ledger.checkpoint_store.clone();
    for _ in 0..20 {
        ledger.run(1);
        ledger.merge(SHARD);
        store.release_results_before(PARTITION, 0..ledger.result_count() / 2);
        wait(store.collect_garbage(SHARD, IMPATIENT)).unwrap();
    }
    let newest = wait(store.newest_manifest()).unwrap();
    let (contents, _hold) = wait(store.contents(newest, true, &mut Default::default())).unwrap();
    let first = contents.oldest_results(&store.files()).unwrap()[&PARTITION];
    assert_eq!(wait(store.oldest_results()).unwrap()[&PARTITION], 0);

    std::fs::remove_dir_all(ledger.folder().join("tails")).unwrap();
    assert!(wait(store.results_from(PARTITION, first - 1)).unwrap_err().is_missing());
    for count in first..ledger.result_count() {
        assert!(!wait(store.results_from(PARTITION, count)).unwrap().is_empty());
    }
}

#[test]
fn results_that_must_stay_do_not_keep_their_deltas() {
    let mut ledger = Ledger::in_folder(1, 3);
    let row_files = (0..60).map(|_| {
        ledger.run(1);
        ledger.merge(SHARD);
        wait(ledger.checkpoint_store.collect_garbage(SHARD, IMPATIENT)).unwrap();
        data_files(&ledger).iter().filter(|file| file.extension().unwrap() == "rows").count()
    });
    let counts: Vec<_> = row_files.collect();
    assert!(counts[30..].iter().max() <= counts[..30].iter().max(), "{counts:?}");
    assert!(!wait(ledger.checkpoint_store.results_from(PARTITION, 0)).unwrap().is_empty());
    ledger.assert_kept_checkpoints_restore();
}

#[test]
fn a_slow_reader_keeps_its_checkpoint_and_a_dead_one_does_not() {
    let mut ledger = Ledger::in_folder(2, 4);
    ledger.run(3);
    let epoch = ledger.newest();
    let [slow, dead] = [(); 2].map(|()| ledger.plan(0..SLOTS, None, epoch).unwrap());
    for _ in 0..20 {
        ledger.run(1);
        ledger.compact_and_collect(PATIENT);
    }
    assert!(
        follow(&ledger.checkpoint_store, slow, Tables::new()).unwrap() == ledger.history[&epoch]
    );

    // Twice, as the plan's pin may happen to be renewed during one of them.
    for _ in 0..2 {
        ledger.run(1);
        ledger.compact_and_collect(IMPATIENT);
    }
    assert!(follow(&ledger.checkpoint_store, dead, Tables::new()).unwrap_err().is_missing());
    ledger.assert_kept_checkpoints_restore();
}

#[test]
fn a_node_that_wakes_with_an_old_part_or_manifest_does_no_harm() {
    let mut ledger = Ledger::in_folder(1, 5);
    ledger.run(8);
    let old_manifest = wait(ledger.checkpoint_store.newest_manifest()).unwrap();
    let changes = ledger.random_changes(30, 20);
    let (shard, old_part) = ledger.parts(&changes).remove(0);
    ledger.checkpoint(changes);
    for _ in 0..20 {
        ledger.run(1);
        ledger.compact_and_collect(PATIENT);
    }
    let files = data_files(&ledger);
    assert!(wait(ledger.checkpoint_store.upload_part(shard, &old_part)).unwrap());
    let merged =
        ledger.checkpoint_store.merge_layers(NODE, &old_manifest, |_, _| ControlFlow::Continue(()));
    assert!(merged.is_ok() || merged.is_err_and(|error| error.is_missing()));
    assert_eq!(data_files(&ledger), files);
    ledger.assert_kept_checkpoints_restore();
}

#[test]
fn a_paused_writer_whose_files_were_collected_cannot_make_its_base_count() {
    let ledger = ledger_with_a_long_merge_due();
    let merged = merge_with_pause(&ledger, |files| {
        let collect = || wait(ledger.checkpoint_store.collect_garbage(SHARD, PATIENT)).unwrap();
        collect();
        assert!(files.iter().all(|file| file.exists()), "a live writer is left alone");
        backdate(files.clone());
        collect();
        assert!(files.iter().all(|file| !file.exists()));
        ControlFlow::Continue(())
    });
    assert_eq!(merged.unwrap().bases, 1, "only the small table's base counts");
    ledger.assert_kept_checkpoints_restore();
}

#[test]
fn a_sibling_does_not_repeat_a_merge_that_is_under_way() {
    let ledger = ledger_with_a_long_merge_due();
    let merged = merge_with_pause(&ledger, |_| {
        assert_eq!(ledger.merge(SHARD), Merged::default());
        ControlFlow::Continue(())
    });
    assert_eq!(merged.unwrap().bases, 2);
}

#[test]
fn what_a_killed_writer_leaves_is_collected() {
    let mut ledger = ledger_with_a_long_merge_due();
    let mut left = Vec::new();
    let merged = merge_with_pause(&ledger, |files| {
        left = files;
        ControlFlow::Break(())
    });
    merged.unwrap();
    let half_written = PathBuf::from(format!("{}#1", left[0].display()));
    fs::write(&half_written, "half").unwrap();
    left.push(half_written);
    backdate(left.clone());
    for _ in 0..3 {
        ledger.run(1);
        ledger.compact_and_collect(PATIENT);
    }
    assert!(left.iter().all(|file| !file.exists()));
    let indexes = files_under(&ledger.folder().join("layers"));
    assert!(indexes.iter().all(|index| fs::metadata(index).unwrap().len() > 0));
    ledger.assert_kept_checkpoints_restore();
}

#[test]
fn a_base_whose_index_is_lost_or_emptied_keeps_its_files_until_that_is_put_back() {
    let mut ledger = Ledger::in_folder(1, 7);
    for _ in 0..11 {
        ledger.run(1);
        ledger.compact_and_collect(IMPATIENT);
    }
    let indexes = files_under(&ledger.folder().join("layers"));
    let index = indexes.iter().filter(|it| it.to_string_lossy().contains("_base_")).max().unwrap();
    let (backup, files) = (fs::read(index).unwrap(), data_files(&ledger));
    backdate(files.clone());
    fs::remove_file(ledger.folder().join("copies/layers").join(index.file_name().unwrap()))
        .unwrap();
    for damage in [|it| fs::write(it, ""), fs::remove_file::<PathBuf>] {
        damage(index.clone()).unwrap();
        let error = wait(ledger.checkpoint_store.collect_garbage(SHARD, IMPATIENT)).unwrap_err();
        assert_eq!(data_files(&ledger), files);
        assert!(wait(ledger.checkpoint_store.note_damage(&(0..SLOTS), &error)).unwrap());
        assert!(wait(ledger.checkpoint_store.review_damage(&(0..SLOTS))).unwrap());
        fs::write(index, &backup).unwrap();
        assert!(!wait(ledger.checkpoint_store.review_damage(&(0..SLOTS))).unwrap());
        ledger.assert_kept_checkpoints_restore();
    }
}

#[test]
fn racing_mergers_and_impatient_collectors_never_lose_a_row() {
    let mut ledger = Ledger::in_folder(2, 6);
    let (checkpoint_store, layout) = (ledger.checkpoint_store.clone(), ledger.layout.clone());
    checkpoint_store.release_results(PARTITION, u64::MAX);
    let retention = Retention { checkpoints: 1, ..IMPATIENT };
    let is_done = AtomicBool::new(false);
    let keep_doing = |work: &dyn Fn() -> Result<()>| {
        while !is_done.load(Ordering::Relaxed) {
            work().or_else(|error| if error.is_missing() { Ok(()) } else { Err(error) }).unwrap();
        }
    };
    std::thread::scope(|scope| {
        for NodeId { shard, .. } in layout.all_nodes() {
            let (checkpoint_store, node) = (&checkpoint_store, NodeId { shard, replica: 0 });
            let merge = move || {
                let newest = wait(checkpoint_store.newest_manifest())?;
                checkpoint_store
                    .merge_layers(node, &newest, |_, _| ControlFlow::Continue(()))
                    .map(drop)
            };
            let collect =
                move || wait(checkpoint_store.collect_garbage(shard, retention)).map(drop);
            scope.spawn(move || keep_doing(&merge));
            scope.spawn(move || keep_doing(&collect));
        }
        let writer = scope.spawn(|| {
            for _ in 0..100 {
                ledger.run(1);
                // A reader may lose a race too, but must never get wrong rows.
                match ledger.restore(0..SLOTS, None, ledger.newest()) {
                    Ok(tables) => assert!(tables == ledger.history[&ledger.newest()]),
                    Err(error) => assert!(error.is_missing(), "{error}"),
                }
            }
        });
        let outcome = writer.join();
        is_done.store(true, Ordering::Relaxed);
        outcome.unwrap();
    });
    ledger.compact_and_collect(retention);
    assert!(files_under(&ledger.folder().join("parts")).len() < 40);
    ledger.assert_restores(0..SLOTS, None, ledger.newest());
}

#[test]
fn objects_of_others_among_the_pins_are_never_collected() {
    let mut ledger = Ledger::in_folder(1, 1);
    fs::create_dir_all(ledger.folder().join("pins")).unwrap();
    let mine = ["pins/cards.txt", "pins/2026.txt", "pins/card#1", "manifests/notes#2"];
    let mine = mine.map(|name| ledger.folder().join(name));
    mine.iter().for_each(|path| fs::write(path, "mine").unwrap());
    backdate(mine.clone());
    ledger.run(5);
    ledger.compact_and_collect(IMPATIENT);
    assert!(mine.iter().all(|path| path.exists()));
}

#[test]
fn objects_of_others_among_the_notes_are_neither_obeyed_nor_deleted() {
    let mut ledger = Ledger::in_folder(1, 1);
    ledger.run(3);
    let mine = ["placements/2026_01-03.csv", "damaged/01-12.csv", "disputed/2.csv"];
    let mine = mine.into_iter().chain(["coordinators/2026.csv"]);
    let mine = Vec::from_iter(mine.map(|name| ledger.folder().join(name)));
    for path in &mine {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, "mine").unwrap();
    }
    let (store, newest) = (&ledger.checkpoint_store, ledger.newest());
    let checked = ledgerline_checkpoints::PlacementsChecked { through: newest, alone_in: None };
    wait(store.note_placements(7, checked)).unwrap();
    assert!(!wait(store.review_damage(&(0..SLOTS))).unwrap());
    assert_eq!(Vec::from_iter(mine.iter().filter(|path| !path.exists())), [] as [&PathBuf; 0]);
    wait(store.settle_disputes("node")).unwrap();
    assert_eq!(wait(store.newest_manifest()).unwrap().epoch(), newest);
    assert_eq!(wait(store.seen_coordinators()).unwrap().0, 0);
}

/// The ledger runs on between the requests of a look, as it does while a node is paused or starved.
#[test]
fn a_node_that_keeps_losing_races_with_a_collector_finds_no_damage() {
    let mut ledger = Ledger::in_folder(1, 8);
    ledger.run(2);
    let checkpoint_store = open_folder(ledger.folder());
    for period in 3..6 {
        let mut patrol = checkpoint_store.patrol(0..SLOTS);
        let mut look = pin!(patrol.step(Default::default(), |all_bytes| all_bytes));
        let mut requests = 0;
        let interrupted = poll_fn(|context| {
            let outcome = look.as_mut().poll(context);
            requests += 1;
            if outcome.is_pending() && requests % period == 0 && requests < 100 {
                let run_on = || {
                    ledger.run(3);
                    ledger.compact_and_collect(Retention { checkpoints: 1, ..IMPATIENT });
                };
                std::thread::scope(|scope| drop(scope.spawn(run_on)));
            }
            outcome
        });
        // A step that loses a race may fail, and is then repeated later.
        let _ = wait(interrupted);
        assert_eq!(checkpoint_store.damage(), None);
    }
}

#[test]
fn a_handover_stays_however_many_checkpoints_follow_and_only_until_it_is_released() {
    let mut ledger = Ledger::in_folder(1, 1);
    let store = ledger.checkpoint_store.clone();
    ledger.run(2);
    let handover = ledger.newest();
    wait(store.keep_handover(handover)).unwrap();
    for count in 1..=730 {
        let changes = ledger.random_changes(1, 8);
        ledger.checkpoint(changes);
        if count % 73 == 0 {
            ledger.compact_and_collect(Retention::default());
        }
    }
    ledger.compact_and_collect(Retention::default());
    let manifest = wait(store.manifest(handover)).unwrap();
    let contents = wait(store.contents(manifest, false, &mut Default::default())).unwrap().0;
    let files = contents.files(&store.files()).unwrap();
    let count_whole =
        || files.iter().filter(|file| wait(file.read(&store.files())).is_ok()).count();
    assert!(!files.is_empty() && count_whole() == files.len());

    wait(store.release_handover(handover)).unwrap();
    ledger.compact_and_collect(Retention::default());
    assert!(count_whole() < files.len());
}
