//! The way of the engine's parts into the checkpoint store and the state store.

use ledgerline_checkpoints::SortedPart;
use ledgerline_engine::Input;
use ledgerline_protocol::{Epoch, ShardId};
use ledgerline_runtime::checkpoint::restore;
use tempfile::tempdir;

use crate::fixture::*;
use crate::ledger::*;

#[tokio::test]
async fn both_replicas_store_every_checkpoint_in_order_and_old_ones_are_retired() {
    let folder = tempdir().unwrap();
    let ledger = Ledger::create(folder.path(), 1).await;
    let replicas = [ledger.replica(0).await, ledger.replica(1).await];
    let mut retired = 0;
    // A reader's pin may hold collection back for a while, so the ledger goes on until it has moved.
    for epoch in (1..200).step_by(2) {
        for replica in &replicas {
            replica.checkpointer.save(ledger.part(epoch, &changes_at(epoch)));
            replica.checkpointer.save(ledger.part(epoch + 1, &changes_at(epoch + 1)));
        }
        for replica in &replicas {
            assert_eq!(replica.stored().await.unwrap(), epoch);
            assert_eq!(replica.stored().await.unwrap(), epoch + 1);
            check_holds(&replica.state_store, epoch + 1);
        }
        retired = replicas[0].retired.try_iter().last().unwrap_or(retired);
        assert!(retired < epoch.max(2), "the three newest checkpoints keep their order log");
        let has_first_delta = std::fs::read_dir(folder.path().join("checkpoints/parts"))
            .unwrap()
            .any(|entry| entry.unwrap().file_name().to_str().unwrap().contains("00001_0_"));
        if retired > 10 && !has_first_delta {
            let fresh = ledger.store("fresh");
            ledger.restore(&fresh).await;
            return check_holds(&fresh, epoch + 1);
        }
    }
    panic!("nothing was merged and collected; the oldest checkpoint is {retired}");
}

#[tokio::test]
async fn one_of_many_shards_still_gets_its_turns_to_merge_collect_and_retire() {
    const SHARDS: u16 = 24;
    let folder = tempdir().unwrap();
    let ledger = Ledger::create(folder.path(), SHARDS).await;
    let (replica, mut retired) = (ledger.replica(0).await, 0);
    for epoch in 1..200 {
        let empty = SortedPart::new(&empty_part(epoch));
        for shard in (1..SHARDS).map(ShardId) {
            ledger.checkpoint_store.upload_part(shard, &empty).await.unwrap();
        }
        replica.checkpointer.save(ledger.part(epoch, &Changes::new()));
        assert_eq!(replica.stored().await.unwrap(), epoch);
        retired = replica.retired.try_iter().last().unwrap_or(retired);
        let has_first_delta = std::fs::read_dir(folder.path().join("checkpoints/parts"))
            .unwrap()
            .any(|entry| entry.unwrap().file_name().to_str().unwrap().contains("00001_0_0000-"));
        if retired > 10 && !has_first_delta {
            return;
        }
    }
    panic!("nothing was merged and collected; the oldest checkpoint is {retired}");
}

#[tokio::test]
async fn a_part_enters_the_state_store_only_once_every_shard_has_uploaded() {
    let folder = tempdir().unwrap();
    let ledger = Ledger::create(folder.path(), 2).await;
    let replica = ledger.replica(0).await;
    replica.checkpointer.save(ledger.part(1, &changes_at(1)));
    let parts = folder.path().join("checkpoints/parts");
    while std::fs::read_dir(&parts).map_or(0, Iterator::count) == 0 {
        tokio::task::yield_now().await;
    }
    // Long enough for a checkpointer that did not wait to give itself away.
    tokio::time::sleep(std::time::Duration::from_millis(700)).await;
    assert!(replica.received.is_empty());
    check_holds(&replica.state_store, 0);

    // Nobody tells the replica, so it has to find out by polling.
    let other = SortedPart::new(&empty_part(1));
    assert!(ledger.checkpoint_store.upload_part(ShardId(1), &other).await.unwrap());
    assert!(matches!(next(&replica.received).await, Ok(Input::CheckpointComplete(Epoch(1)))));
    assert_eq!(replica.stored().await.unwrap(), 1);
    check_holds(&replica.state_store, 1);
}

#[tokio::test]
async fn a_replaying_replica_stores_checkpoints_that_were_complete_long_ago() {
    let folder = tempdir().unwrap();
    let ledger = Ledger::create(folder.path(), 1).await;
    let replica = ledger.replica(1).await;
    ledger.upload(1..=12).await;
    ledger.compact_and_collect().await;
    replica.checkpointer.completed(Epoch(12));
    for epoch in 1..=12 {
        replica.checkpointer.save(ledger.part(epoch, &changes_at(epoch)));
        assert_eq!(replica.stored().await.unwrap(), epoch);
        check_holds(&replica.state_store, epoch);
    }
}

#[tokio::test]
async fn a_replica_that_diverges_stores_nothing_and_halts_the_whole_ledger() {
    let folder = tempdir().unwrap();
    let ledger = Ledger::create(folder.path(), 1).await;
    let (sound, faulty) = (ledger.replica(0).await, ledger.replica(1).await);
    sound.checkpointer.save(ledger.part(1, &changes_at(1)));
    sound.stored().await.unwrap();

    let mut changes = changes_at(1);
    changes.insert(key(0, 1), Some(b"other".into()));
    faulty.checkpointer.completed(Epoch(1));
    faulty.checkpointer.save(ledger.part(1, &changes));
    assert!(faulty.stored().await.unwrap_err().to_string().contains("disagree"));
    check_holds(&faulty.state_store, 0);

    sound.checkpointer.save(ledger.part(2, &changes_at(2)));
    assert!(sound.stored().await.unwrap_err().to_string().contains("halted"));
    let refusal = restore(&faulty.state_store, &ledger.checkpoint_store, 0).await.unwrap_err();
    assert!(format!("{refusal:#}").contains("halted"));
}

#[tokio::test]
async fn deleting_the_halt_does_not_adopt_the_checkpoint_of_a_faulty_replica_that_uploaded_first() {
    let folder = tempdir().unwrap();
    let ledger = Ledger::create(folder.path(), 1).await;
    ledger.upload([1]).await;
    let (faulty, sound) = (ledger.replica(0).await, ledger.replica(1).await);
    let mut changes = changes_at(2);
    changes.insert(key(0, 1), Some(b"other".into()));
    faulty.checkpointer.save(ledger.part(2, &changes));
    assert_eq!(faulty.stored().await.unwrap(), 2);
    sound.checkpointer.save(ledger.part(2, &changes_at(2)));
    assert!(sound.stored().await.unwrap_err().to_string().contains("disagree"));
    drop((faulty.checkpointer, sound.checkpointer));

    let store = &ledger.checkpoint_store;
    store.settle_disputes("sound").await.unwrap();
    assert_eq!(store.checkpoints().await.unwrap().pop(), Some(Epoch(2)), "it is still halted");
    std::fs::remove_file(folder.path().join("checkpoints/HALTED")).unwrap();
    let refusal = restore(&sound.state_store, store, 0).await.unwrap_err();
    assert!(format!("{refusal:#}").contains("in doubt"), "{refusal:#}");

    std::fs::write(folder.path().join("checkpoints/disputed/claim"), "sound").unwrap();
    assert!(store.settle_disputes("faulty").await.unwrap_err().is_retryable());
    store.settle_disputes("sound").await.unwrap();
    assert_eq!(ledger.restore(&sound.state_store).await, 1);
    ledger.upload([2, 3]).await;
    store.settle_disputes("faulty").await.unwrap();
    for state_store in [&faulty.state_store, &sound.state_store] {
        assert_eq!(ledger.restore(state_store).await, 3);
        check_holds(state_store, 3);
    }
}

#[tokio::test]
async fn a_dispute_that_reaches_back_past_the_newest_three_checkpoints_is_left_to_an_operator() {
    let folder = tempdir().unwrap();
    let ledger = Ledger::create(folder.path(), 1).await;
    ledger.upload(1..=4).await;
    let store = &ledger.checkpoint_store;
    store.halt_and_dispute("replicas disagree", Epoch(1)).await.unwrap();
    std::fs::remove_file(folder.path().join("checkpoints/HALTED")).unwrap();
    let refusal = store.settle_disputes("node").await.unwrap_err().to_string();
    std::fs::remove_file(refusal.rsplit_once("delete ").unwrap().1).unwrap();
    store.settle_disputes("another node").await.unwrap();
    assert_eq!(ledger.restore(&ledger.store("fresh")).await, 4);
}

#[tokio::test]
async fn a_checkpoint_store_or_a_disk_that_takes_no_writes_only_delays_a_checkpoint() {
    let (folder, warnings) = (tempdir().unwrap(), Warnings::capture());
    let ledger = Ledger::create(folder.path(), 1).await;
    let replica = ledger.replica(0).await;
    let faults = [("checkpoints/data", "uploading"), ("replica-0/staging", "storing")];
    for (epoch, (blocked, step)) in (1..).zip(faults) {
        let obstacle = Obstacle::at(folder.path().join(blocked));
        replica.checkpointer.save(ledger.part(epoch, &changes_at(epoch)));
        warnings.wait_for(&format!("{step} a checkpoint is delayed")).await;
        check_holds(&replica.state_store, epoch - 1);
        drop(obstacle);
        assert_eq!(replica.stored().await.unwrap(), epoch);
        check_holds(&replica.state_store, epoch);
    }
}

/// At a low priority they starved on busy cores, and backpressure then stopped the ledger.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn the_threads_that_a_checkpoint_waits_for_keep_the_usual_priority() {
    let niceness = |task: &std::path::Path| {
        let stat = std::fs::read_to_string(task.join("stat")).ok()?;
        let (name, fields) = stat.split_once('(')?.1.rsplit_once(')')?;
        Some((name.to_owned(), fields.split_whitespace().nth(16)?.to_owned()))
    };
    let own = move || niceness("/proc/thread-self".as_ref()).unwrap().1;
    assert_eq!(ledgerline_support::background::run("sort", own).await, own());

    let folder = tempdir().unwrap();
    let ledger = Ledger::create(folder.path(), 1).await;
    let (replica, mut seen) = (ledger.replica(0).await, 0);
    // Merges run among these, and do have a low priority.
    for epoch in 1..=20 {
        replica.checkpointer.save(ledger.part(epoch, &changes_at(epoch)));
        assert_eq!(replica.stored().await.unwrap(), epoch);
        let tasks = std::fs::read_dir("/proc/self/task").unwrap().flatten();
        for (name, nice) in tasks.filter_map(|task| niceness(&task.path())) {
            if ["checkpoints", "sort", "ingest"].contains(&name.as_str()) {
                assert_eq!(nice, own(), "a thread named {name} has a low priority");
                seen += 1;
            }
        }
    }
    assert!(seen > 0);
}

#[tokio::test]
async fn a_reader_of_an_old_checkpoint_keeps_that_checkpoint_but_not_the_order_log() {
    let folder = tempdir().unwrap();
    let ledger = Ledger::create(folder.path(), 1).await;
    let (replica, store) = (ledger.replica(0).await, &ledger.checkpoint_store);
    let genesis = store.newest_manifest().await.unwrap();
    let _pinned = store.plan_by_table(0..4096, |_| None, &genesis).await.unwrap();
    for epoch in 1..=8 {
        replica.checkpointer.save(ledger.part(epoch, &changes_at(epoch)));
        assert_eq!(replica.stored().await.unwrap(), epoch);
    }
    while next(&replica.retired).await < 6 {}
    assert_eq!(store.checkpoints().await.unwrap()[0], Epoch(0));
}

#[tokio::test]
async fn the_order_log_is_trimmed_without_waiting_for_another_checkpoint() {
    let folder = tempdir().unwrap();
    let ledger = Ledger::create(folder.path(), 1).await;
    ledger.upload(1..=5).await;
    let replica = ledger.replica(0).await;
    assert_eq!(next(&replica.retired).await, 3);
    ledger.upload(6..=6).await;
    assert_eq!(next(&replica.retired).await, 4);
}

#[tokio::test]
async fn a_corrupt_old_manifest_only_delays_the_trimming_of_the_order_log() {
    let (folder, warnings) = (tempdir().unwrap(), Warnings::capture());
    let ledger = Ledger::create(folder.path(), 1).await;
    ledger.upload(1..=5).await;
    let manifest = folder.path().join(format!("checkpoints/manifests/{:020}.json", 3));
    std::fs::write(manifest, "garbled").unwrap();
    let replica = ledger.replica(0).await;
    warnings.wait_for("waits for a later checkpoint").await;
    replica.checkpointer.save(ledger.part(6, &changes_at(6)));
    assert_eq!(replica.stored().await.unwrap(), 6);
    assert_eq!(next(&replica.retired).await, 4);
}

#[tokio::test]
async fn the_order_log_is_not_trimmed_while_the_checkpoint_store_is_damaged() {
    let folder = tempdir().unwrap();
    let ledger = Ledger::create(folder.path(), 1).await;
    ledger.upload(1..=5).await;
    ledger.restore(&ledger.store("replica-0")).await;
    let lost = row_files(folder.path()).into_iter().map(|it| (std::fs::read(&it).unwrap(), it));
    let lost = Vec::from_iter(lost);
    lost.iter().for_each(|(_, path)| std::fs::remove_file(path).unwrap());
    std::fs::create_dir(folder.path().join("checkpoints/damaged")).unwrap();
    std::fs::write(folder.path().join("checkpoints/damaged/0000-4096"), "rows are lost").unwrap();

    let replica = ledger.replica(0).await;
    wait_until(|| ledger.checkpoint_store.damage().is_some()).await;
    assert!(replica.retired.is_empty());
    lost.iter().for_each(|(bytes, path)| std::fs::write(path, bytes).unwrap());
    assert_eq!(next(&replica.retired).await, 3);
}
