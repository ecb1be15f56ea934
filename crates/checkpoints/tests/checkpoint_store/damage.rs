//! A damaged checkpoint store gives errors that name the object, and never wrong data.

use std::fs;
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use ledgerline_api::erased::{SLOTS, TableId, slot_of};
use ledgerline_checkpoints::{CheckpointStoreError, Result};
use ledgerline_protocol::ShardId;
use rand::RngExt;
use tokio::time::timeout;

use crate::ledger::*;

/// Reads every byte that the ledger depends on, and checks what it gets.
fn read_everything(ledger: &Ledger) -> Result<()> {
    assert_eq!(wait(ledger.checkpoint_store.identity())?, Some(identity(1, 1)));
    for (&epoch, tables) in &ledger.history {
        assert_eq!(wait(ledger.checkpoint_store.manifest(epoch))?.layout, ledger.layout);
        assert!(ledger.restore(0..SLOTS, None, epoch)? == *tables);
    }
    for count in (0..ledger.result_count()).step_by(RESULTS_PER_CHECKPOINT as usize) {
        let results = wait(ledger.checkpoint_store.results_from(PARTITION, count))?;
        assert_eq!(results[0].iter().next().unwrap().1, count.to_string().as_bytes());
    }
    Ok(())
}

/// Trials take turns at flipping a bit, cutting the end off, and replacing it.
fn damaged(ledger: &mut Ledger, original: &[u8], trial: u32) -> Vec<u8> {
    let (mut bytes, at) = (original.to_vec(), ledger.random.random_range(0..original.len()));
    match trial % 3 {
        0 => bytes[at] ^= 1 << ledger.random.random_range(0..8),
        1 => bytes.truncate(at.max(1)),
        _ => bytes[at..].iter_mut().for_each(|it| *it ^= ledger.random.random_range(1..255)),
    }
    bytes
}

#[test]
fn beside_second_copies_a_damaged_file_is_named_or_its_copy_is_read() {
    let mut ledger = Ledger::in_folder(1, 1);
    ledger.run(2);
    let folder = ledger.folder().to_owned();
    for file in files_under(&folder) {
        let (original, name) =
            (fs::read(&file).unwrap(), file.file_name().unwrap().to_str().unwrap());
        let is_spare = file.starts_with(folder.join("copies"))
            || name.ends_with(".copy")
            || name.ends_with(".results");
        let check = |ledger: &Ledger, must_read: bool| {
            if let Err(error) = read_everything(ledger) {
                assert!(!must_read, "{file:?} was not needed: {error}");
                assert!(
                    error.to_string().contains(name) || !file.exists() && error.is_missing(),
                    "{error}"
                );
            }
        };
        for trial in 0..30 {
            fs::write(&file, damaged(&mut ledger, &original, trial)).unwrap();
            check(&ledger, is_spare);
        }
        fs::remove_file(&file).unwrap();
        check(&ledger, is_spare);
        if folder.join("copies").join(file.strip_prefix(&folder).unwrap()).exists() {
            wait(ledger.checkpoint_store.put_back_lost_documents()).unwrap();
            assert_eq!(fs::read(&file).unwrap(), original);
        }
        fs::write(&file, original).unwrap();
        check(&ledger, true);
    }
}

#[test]
fn every_flipped_truncated_replaced_or_missing_file_is_noticed() {
    let mut ledger = Ledger::in_folder(1, 1);
    ledger.run(2);
    // A second copy would stand in for the damaged file.
    fs::remove_dir_all(ledger.folder().join("copies")).unwrap();
    let is_copy = |file: &PathBuf| file.extension().is_some_and(|extension| extension == "copy");
    let (copies, mut files): (Vec<_>, Vec<_>) =
        files_under(ledger.folder()).into_iter().partition(is_copy);
    copies.iter().try_for_each(fs::remove_file).unwrap();
    files.retain(|file| !file.starts_with(ledger.folder().join("genesis")));
    for file in files {
        let (original, name) = (fs::read(&file).unwrap(), file.file_name().unwrap());
        for trial in 0..30 {
            fs::write(&file, damaged(&mut ledger, &original, trial)).unwrap();
            let error = read_everything(&ledger).expect_err(name.to_str().unwrap());
            assert!(
                matches!(
                    error,
                    CheckpointStoreError::Corrupt { .. } | CheckpointStoreError::Refused(_)
                ),
                "{error}"
            );
            assert!(error.to_string().contains(name.to_str().unwrap()), "{error}");
        }
        fs::remove_file(&file).unwrap();
        let error = read_everything(&ledger).expect_err(name.to_str().unwrap());
        assert!(error.is_missing(), "{error}");
        fs::write(&file, original).unwrap();
    }
    read_everything(&ledger).unwrap();
}

#[test]
fn a_patrol_finds_any_flipped_bit_in_one_pass_and_blames_no_whole_store() {
    let mut ledger = Ledger::in_folder(1, 4);
    // This file takes several requests.
    let changes = ledger.random_changes(5000, 1000);
    ledger.checkpoint(changes);
    ledger.run(1);
    let mut files = files_under(&ledger.folder().join("data"));
    files.retain(|file| file.extension().is_some_and(|it| it == "rows"));
    let (store, steps) = (&ledger.checkpoint_store, files.len());
    let mut patrol = store.patrol(0..SLOTS);
    // Each step reads one file.
    let mut finds_damage = || {
        (0..2 * steps).for_each(|_| wait(patrol.step(Default::default(), |_| 1)).unwrap());
        store.damage()
    };
    for file in files {
        let original = fs::read(&file).unwrap();
        for at in [0, original.len() * 3 / 4, original.len() - 1] {
            assert_eq!(finds_damage(), None);
            let mut bytes = original.clone();
            bytes[at] ^= 1;
            fs::write(&file, bytes).unwrap();
            assert!(finds_damage().unwrap().contains(file.to_str().unwrap()));
            assert!(wait(store.review_damage(&(0..SLOTS))).unwrap(), "nothing may be deleted");
            fs::write(&file, &original).unwrap();
            assert!(!wait(store.review_damage(&(0..SLOTS))).unwrap());
        }
    }
}

#[test]
fn a_ledger_that_lost_its_manifests_does_not_start_again_from_epoch_0() {
    let mut ledger = Ledger::in_folder(1, 2);
    ledger.run(2);
    fs::remove_dir_all(ledger.folder().join("manifests")).unwrap();
    assert!(wait(ledger.checkpoint_store.newest_manifest()).unwrap_err().is_missing());
}

#[test]
fn an_upload_that_the_disk_refuses_completes_nothing_and_can_be_repeated() {
    let mut ledger = Ledger::in_folder(1, 3);
    let changes = ledger.random_changes(30, 20);
    let (shard, part) = ledger.parts(&changes).remove(0);
    let obstacle = ledger.folder().join("data");
    fs::write(&obstacle, "a file where a folder must go").unwrap();
    assert!(wait(ledger.checkpoint_store.upload_part(shard, &part)).unwrap_err().is_retryable());
    ledger.assert_kept_checkpoints_restore();
    fs::remove_file(obstacle).unwrap();
    ledger.checkpoint(changes);
    ledger.assert_kept_checkpoints_restore();
}

/// S3Proxy lists an upload under such a name while it lasts, and for ever if it is killed meanwhile.
#[test]
fn uploads_that_the_store_lists_unfinished_count_for_nothing() {
    let mut ledger = Ledger::in_folder(1, 20);
    ledger.run(5);
    let (oldest, next) = (ledger.newest().0 - 20, ledger.newest().0 + 10);
    let base = |table| format!("layers/{oldest:020}_base_0000-4096_{table}_{:016x}", 1);
    for name in [base(0), base(1), format!("manifests/{next:020}")] {
        let unfinished = format!("{name}.json-7201c621-f9dc-4dd5-96fb-e23a0d850dd8");
        std::fs::write(ledger.folder().join(unfinished), "{\"vers").unwrap();
    }
    assert_eq!(wait(ledger.checkpoint_store.newest_manifest()).unwrap().epoch(), ledger.newest());
    wait(ledger.checkpoint_store.collect_garbage(ShardId(0), PATIENT)).unwrap();
    ledger.assert_kept_checkpoints_restore();
}

#[test]
fn a_patrol_forgets_damage_that_has_been_mended() {
    let mut ledger = Ledger::in_folder(1, 5);
    ledger.run(1);
    let (store, data) = (&ledger.checkpoint_store, ledger.folder().join("data"));
    let mut patrol = store.patrol(0..SLOTS);
    let mut finds_damage = || {
        wait(patrol.step(Default::default(), |_| 1)).unwrap();
        store.damage().is_some()
    };
    fs::rename(&data, data.with_extension("hidden")).unwrap();
    assert!(finds_damage());
    fs::rename(data.with_extension("hidden"), &data).unwrap();
    assert!(!finds_damage());
}

#[test]
fn a_patrol_rests_only_until_a_file_is_gone() {
    let mut ledger = Ledger::in_folder(1, 6);
    ledger.run(40);
    let (patrol, mut files) =
        (ledger.checkpoint_store.patrol(0..SLOTS), files_under(&ledger.folder().join("data")));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    runtime.block_on(async {
        let mut rest = std::pin::pin!(patrol.until_a_file_is_gone(Duration::from_millis(10)));
        let mut ends_soon = async || timeout(Duration::from_millis(500), &mut rest).await.is_ok();
        assert!(!ends_soon().await);
        // On a busy machine, the first files may go before the first listing.
        loop {
            fs::remove_file(files.pop().expect("no loss was noticed")).unwrap();
            if ends_soon().await {
                break;
            }
        }
    });
}

/// Writes these slots of table 1 back as a node that is at the newest checkpoint would.
fn salvage(ledger: &Ledger, slots: Range<u16>) {
    let mut salvage = ledger.checkpoint_store.salvage(TableId(1), slots.clone(), ledger.newest());
    for (key, row) in ledger.model(&slots, ledger.newest()).iter().filter(|(key, _)| key[0] == 1) {
        salvage.push(key, row).unwrap();
    }
    salvage.end().unwrap().finish().unwrap();
}

/// Removes the files of table 1's bases, and has a node of these slots notice.
fn lose_bases(ledger: &Ledger, slots: &Range<u16>) {
    let mut files = files_under(&ledger.folder().join("data"));
    files.retain(|file| file.to_str().unwrap().contains("_base_0000-4096_1_"));
    files.iter().try_for_each(fs::remove_file).unwrap();
    wait(ledger.checkpoint_store.patrol(slots.clone()).step(Default::default(), |_| 1)).unwrap();
    assert_eq!(ledger.checkpoint_store.damaged_tables(), [TableId(1)]);
}

#[test]
fn an_idle_ledger_replaces_a_base_of_its_newest_checkpoint_at_the_first_try() {
    let mut ledger = Ledger::in_folder(1, 7);
    ledger.run(8);
    ledger.merge(ShardId(0));
    for _ in 0..12 {
        lose_bases(&ledger, &(0..SLOTS));
        salvage(&ledger, 0..SLOTS);
        assert!(!wait(ledger.checkpoint_store.review_damage(&(0..SLOTS))).unwrap());
        ledger.assert_restores(0..SLOTS, None, ledger.newest());
    }
}

/// So it is after a resize. The wide base stays until every shard has replaced its share.
#[test]
fn a_shard_replaces_its_share_of_a_wider_base_though_that_seems_cheaper_to_read() {
    let mut ledger = Ledger::in_folder(1, 8);
    ledger.run(7);
    // A plan takes the wide base's bytes to be spread evenly.
    let mut changes = ledger.random_changes(2000, 100);
    changes.retain(|key, _| slot_of(key) < SLOTS / 2);
    ledger.checkpoint(changes);
    ledger.merge(ShardId(0));
    let slots = 0..SLOTS / 2;
    lose_bases(&ledger, &slots);
    salvage(&ledger, slots.clone());
    assert!(!wait(ledger.checkpoint_store.review_damage(&slots)).unwrap());
    ledger.assert_restores(slots, None, ledger.newest());
}

#[test]
fn a_second_find_does_not_make_the_store_forget_a_corrupt_file() {
    let mut ledger = Ledger::in_folder(1, 9);
    ledger.run(8);
    ledger.merge(ShardId(0));
    let store = &ledger.checkpoint_store;
    for table in 0..2 {
        let name = format!("_base_0000-4096_{table}_");
        let mut files = files_under(&ledger.folder().join("data")).into_iter();
        let file = files.find(|file| file.to_str().unwrap().contains(&name)).unwrap();
        let mut bytes = fs::read(&file).unwrap();
        bytes[0] ^= 1;
        fs::write(&file, bytes).unwrap();
        let object = file.display().to_string();
        let error = CheckpointStoreError::Corrupt { object, problem: "a checksum".into() };
        assert!(wait(store.note_damage(&(0..SLOTS), &error)).unwrap());
    }
    salvage(&ledger, 0..SLOTS);
    assert!(wait(store.review_damage(&(0..SLOTS))).unwrap(), "a restart would lose table 0");
    assert_eq!(store.damaged_tables(), [TableId(0)]);
}
