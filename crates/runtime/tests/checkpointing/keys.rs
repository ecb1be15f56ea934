//! Restoring the keys of posted requests while the ledger goes on.

use std::fs;
use std::ops::RangeInclusive;
use std::path::PathBuf;

use ledgerline_api::erased::{LedgerTime, SLOTS, StreamId};
use ledgerline_checkpoints::{SortedPart, Stamp};
use ledgerline_engine::{KeyRecords, Part, RestoredKeys};
use ledgerline_protocol::{
    Checkpoint, Epoch, KeyWindow, LaneId, Partition, RequestKey, Results, Seal, ShardId, Ticket,
};
use ledgerline_runtime::checkpoint::{damage_alert, restore_with_keys};
use tempfile::tempdir;

use crate::ledger::*;

/// Uploads checkpoints that each add a key to lane 0, and returns the last. Its time stands still,
/// so it forgets none.
async fn upload(ledger: &Ledger, window: &mut KeyWindow, epochs: RangeInclusive<u8>) -> Checkpoint {
    for number in epochs {
        let epoch = u64::from(number);
        let seal = Seal { ticket: Ticket::FIRST, key: RequestKey([0, epoch]), sent_ms: None };
        let piece = seal.as_piece();
        let cohort = window.cohort_for(&piece, Default::default(), (Epoch(epoch), LedgerTime(0)));
        window.count(cohort, &piece, Default::default());

        // The key; its fingerprint; its cohort, stream, first line, lines and first result.
        let mut record = Vec::new();
        piece.key.write(&mut record);
        record.extend([0; 16].into_iter().chain([cohort as u8, 0, 0, 1, 0]));
        let records = [&[0, number, record.len() as u8], &record[..]].concat();

        let mut part = ledger.part(epoch, &changes_at(epoch));
        part.keys = KeyRecords::decode_all(&records.into()).unwrap();
        part.lanes[0].keys = window.clone();
        ledger.checkpoint_store.upload_part(ShardId(0), &SortedPart::new(&part)).await.unwrap();
    }
    ledger.checkpoint_store.newest_manifest().await.unwrap().checkpoint
}

async fn stamp(ledger: &Ledger) -> Stamp {
    let newest = ledger.checkpoint_store.newest_manifest().await.unwrap();
    newest.lineage.stamp(newest.epoch())
}

/// It deletes their second copies, so that damage to one of them loses its keys.
fn key_files(ledger: &Ledger) -> Vec<PathBuf> {
    let mut files = row_files(&ledger.folder);
    files.retain(|file| file.extension().is_some_and(|it| it == "keys"));
    files.iter().for_each(|file| _ = fs::remove_file(file.with_extension("keys.copy")));
    files
}

/// Its peers have dropped what a replay from the older checkpoint needs.
#[tokio::test]
async fn a_replica_starts_from_the_checkpoint_that_is_newest_once_it_has_read_the_keys() {
    read_keys_while_checkpoints_pass(0).await;
}

/// It would otherwise state-sync and read them all again, until the lost ones are forgotten.
#[tokio::test]
async fn a_replica_starts_from_the_newest_checkpoint_though_some_keys_are_lost() {
    read_keys_while_checkpoints_pass(1).await;
}

async fn read_keys_while_checkpoints_pass(lost_files: usize) {
    let (folder, warnings) = (tempdir().unwrap(), Warnings::capture());
    let (ledger, window) = (Ledger::create(folder.path(), 1).await, &mut KeyWindow::default());
    upload(&ledger, window, 1..=3).await;
    let (state_store, store) = (ledger.store("own"), &ledger.checkpoint_store);
    key_files(&ledger)[..lost_files].iter().try_for_each(fs::remove_file).unwrap();

    // A link to itself fails every read as an outage does.
    let (file, away) = (key_files(&ledger).remove(0), folder.path().join("away"));
    let link = folder.path().join("link");
    fs::rename(&file, &away).and_then(|()| std::os::unix::fs::symlink(&file, &link)).unwrap();
    fs::rename(link, &file).unwrap();
    let go_on = async {
        // The waits between these tries add up to a long round.
        for _ in 0..4 {
            warnings.wait_for("restoring the keys of posted requests is delayed").await;
        }
        upload(&ledger, window, 4..=6).await;
        fs::rename(away, file).unwrap();
    };
    let restore = restore_with_keys(&state_store, store, 0, (&ledger.identity.layout, ShardId(0)));
    let (checkpoint, keys) = tokio::join!(restore, go_on).0.unwrap().unwrap();
    assert_eq!((checkpoint.epoch, keys.is_complete()), (Epoch(6), true));
    check_holds(&state_store, 6);
}

/// After a long read of keys, the tables have several checkpoints to make up for.
#[tokio::test]
async fn a_replica_does_not_start_from_a_checkpoint_that_was_replaced_while_its_tables_loaded() {
    let (folder, warnings) = (tempdir().unwrap(), Warnings::capture());
    let (ledger, window) = (Ledger::create(folder.path(), 1).await, &mut KeyWindow::default());
    upload(&ledger, window, 1..=3).await;
    let (state_store, own) = (ledger.store("own"), folder.path().join("own"));
    let obstacle = Obstacle::at(own.join("staging"));
    let go_on = async {
        warnings.wait_on_any_thread_for(&format!("a checkpoint in {}", own.display())).await;
        upload(&ledger, window, 4..=4).await;
        drop(obstacle);
    };
    let place = (&ledger.identity.layout, ShardId(0));
    let restore = restore_with_keys(&state_store, &ledger.checkpoint_store, 0, place);
    let (checkpoint, keys) = tokio::join!(restore, go_on).0.unwrap().unwrap();
    assert_eq!((checkpoint.epoch, keys.is_complete()), (Epoch(4), true));
    check_holds(&state_store, 4);
}

#[tokio::test]
async fn keys_that_were_read_for_an_earlier_checkpoint_are_not_read_again() {
    let folder = tempdir().unwrap();
    let (ledger, window) = (Ledger::create(folder.path(), 1).await, &mut KeyWindow::default());
    let (store, layout) = (&ledger.checkpoint_store, &ledger.identity.layout);
    let first = upload(&ledger, window, 1..=3).await;
    let earlier = store.keys_at(&first, layout, ShardId(0)).await.unwrap();
    key_files(&ledger).iter().try_for_each(fs::remove_file).unwrap();

    let next = upload(&ledger, window, 4..=6).await;
    let keys = RestoredKeys::new(&next, layout, ShardId(0)).going_on_from(earlier);
    assert!(store.read_keys(keys, layout).await.unwrap().is_complete());

    // A node that did not read them finds that they are lost.
    let lost = store.keys_at(&next, layout, ShardId(0)).await;
    assert!(lost.is_err_and(|error| error.to_string().contains("with the keys of")));
}

#[tokio::test]
async fn a_node_puts_back_the_keys_that_it_has_read_or_made_if_they_are_lost_or_corrupt() {
    let flip = |file: &PathBuf| {
        let mut bytes = fs::read(file)?;
        bytes[10] ^= 1;
        fs::write(file, bytes)
    };
    for damage in [flip, |file: &PathBuf| fs::remove_file(file)] {
        let folder = tempdir().unwrap();
        let (other, window) = (Ledger::create(folder.path(), 1).await, &mut KeyWindow::default());
        let ledger = Ledger::open(folder.path(), 1);
        let (store, layout) = (&ledger.checkpoint_store, &ledger.identity.layout);
        store.keep_spares(1 << 20, 0);
        let first = upload(&other, window, 1..=2).await;
        store.keys_at(&first, layout, ShardId(0)).await.unwrap();
        // Its sibling uploads the third checkpoint first, and it uploads the fourth.
        upload(&other, &mut window.clone(), 3..=3).await;
        let newest = upload(&ledger, window, 3..=4).await;

        let parts = fs::read_dir(folder.path().join("checkpoints/parts")).unwrap();
        let parts = parts.map(|entry| entry.unwrap().path());
        let parts = parts.filter(|path| !path.to_string_lossy().contains("_base_"));
        parts.chain(key_files(&ledger)).for_each(|file| damage(&file).unwrap());
        let keys = || other.checkpoint_store.keys_at(&newest, layout, ShardId(0));
        assert!(keys().await.is_err());
        store.patrol(0..SLOTS).step(stamp(&ledger).await, |all_bytes| all_bytes).await.unwrap();
        assert!(keys().await.is_ok());
        assert_eq!(store.damage(), None);
    }
}

#[tokio::test]
async fn a_node_puts_nothing_into_a_store_that_has_started_over() {
    let folder = tempdir().unwrap();
    let forgotten = Ledger::create(folder.path(), 1).await;
    forgotten.checkpoint_store.keep_spares(1 << 20, 1 << 20);
    upload(&forgotten, &mut KeyWindow::default(), 1..=3).await;
    let own = stamp(&forgotten).await;

    fs::remove_dir_all(folder.path().join("checkpoints")).unwrap();
    let (ledger, window) = (Ledger::create(folder.path(), 1).await, &mut KeyWindow::default());
    upload(&ledger, window, 1..=1).await;
    let mut part = Part { previous: Epoch(1), ..ledger.part(5, &changes_at(5)) };
    part.lanes[0].keys = window.clone();
    ledger.checkpoint_store.upload_part(ShardId(0), &SortedPart::new(&part)).await.unwrap();

    let parts = || fs::read_dir(folder.path().join("checkpoints/parts")).unwrap().count();
    let before = parts();
    forgotten.checkpoint_store.patrol(0..SLOTS).step(own, |all_bytes| all_bytes).await.unwrap();
    assert_eq!(parts(), before);
}

#[tokio::test]
async fn results_that_a_retry_may_need_raise_an_alert_while_they_are_lost_or_corrupt() {
    let folder = tempdir().unwrap();
    let (ledger, window) = (Ledger::create(folder.path(), 1).await, &mut KeyWindow::default());
    upload(&ledger, window, 1..=1).await;
    let partition = Partition::posted(StreamId(0), LaneId(0));
    let mut part = ledger.part(2, &changes_at(2));
    part.results = vec![Results::new(partition, Epoch(2), 0, [(None, &b"applied"[..])])];
    part.lanes[0].keys = window.clone();
    let store = &ledger.checkpoint_store;
    store.upload_part(ShardId(0), &SortedPart::new(&part)).await.unwrap();

    let mut files = row_files(&ledger.folder).into_iter();
    let file = files.find(|file| file.extension().is_some_and(|it| it == "results")).unwrap();
    fs::remove_file(file.with_extension("results.copy")).unwrap();
    let (original, mut patrol) = (fs::read(&file).unwrap(), store.patrol(0..SLOTS));
    let mut alert = async || {
        patrol.step(stamp(&ledger).await, |all_bytes| all_bytes).await.unwrap();
        damage_alert(store).map(|alert| alert.message)
    };
    assert_eq!(alert().await, None);
    fs::write(&file, vec![0; original.len()]).unwrap();
    assert!(alert().await.unwrap().contains(file.to_str().unwrap()));
    fs::write(&file, original).unwrap();
    assert_eq!(alert().await, None);
    fs::remove_file(&file).unwrap();
    assert!(alert().await.unwrap().contains(file.to_str().unwrap()));
    assert_eq!(store.damage(), None, "collection goes on");
    // This checkpoint remembers no key.
    ledger.upload([3]).await;
    assert_eq!(alert().await, None);
}
