//! Disks from a history that the checkpoint store has abandoned, because it was put back from a
//! backup.

use std::fs;
use std::path::Path;

use ledgerline_api::erased::{TableId, table_of};
use ledgerline_protocol::Epoch;
use tempfile::tempdir;

use crate::fixture::*;
use crate::ledger::*;

/// Changes that the surviving history never makes.
fn abandoned_changes() -> Changes {
    changes_at(1000)
}

/// Leaves the checkpoint store in `folder` with the usual checkpoints up to `epoch`, and no trace
/// of others.
async fn roll_back(folder: &Path, epoch: u64) -> Ledger {
    fs::remove_dir_all(folder.join("checkpoints")).unwrap();
    let ledger = Ledger::create(folder, 1).await;
    ledger.upload(1..=epoch).await;
    ledger
}

#[tokio::test]
async fn a_disk_of_an_abandoned_history_is_restored_from_nothing_however_far_the_new_one_is() {
    for newest in [3, 4, 12] {
        let folder = tempdir().unwrap();
        let ledger = Ledger::create(folder.path(), 1).await;
        ledger.upload(1..=2).await;
        let replica = ledger.replica(0).await;
        replica.checkpointer.save(ledger.part(3, &abandoned_changes()));
        replica.stored().await.unwrap();
        let restored = ledger.store("restored");
        ledger.restore(&restored).await;
        drop((restored, replica.checkpointer));

        let ledger = roll_back(folder.path(), newest).await;
        ledger.compact_and_collect().await;
        for state_store in [replica.state_store, ledger.store("restored")] {
            ledger.restore(&state_store).await;
            check_holds(&state_store, newest);
        }
    }
}

#[tokio::test]
async fn rows_of_an_abandoned_checkpoint_that_was_stored_in_part_do_not_survive() {
    let folder = tempdir().unwrap();
    let ledger = Ledger::create(folder.path(), 1).await;
    ledger.upload(1..=2).await;
    let state_store = ledger.store("own");
    ledger.restore(&state_store).await;
    let (changes, table, writer) = (abandoned_changes(), TableId(1), state_store.writer());
    ledger.upload_changes(3, &changes).await;
    writer
        .begin(ledger.checkpoint_store.newest_manifest().await.unwrap().lineage.stamp(Epoch(3)))
        .unwrap();
    writer.change(table, || rows(&changes).filter(|row| table_of(row.0) == table)).unwrap();
    drop((writer, state_store));

    let ledger = roll_back(folder.path(), 2).await;
    let state_store = ledger.store("own");
    ledger.restore(&state_store).await;
    check_holds(&state_store, 2);
}

#[tokio::test]
async fn a_disk_that_saved_its_own_checkpoints_is_trusted() {
    let folder = tempdir().unwrap();
    let ledger = Ledger::create(folder.path(), 1).await;
    let replica = ledger.replica(0).await;
    replica.checkpointer.save(ledger.part(1, &changes_at(1)));
    replica.stored().await.unwrap();
    drop(replica.checkpointer);
    row_files(folder.path()).into_iter().for_each(|file| fs::remove_file(file).unwrap());
    ledger.upload([2]).await;
    ledger.restore(&replica.state_store).await;
    check_holds(&replica.state_store, 2);
}

#[tokio::test]
async fn a_disk_that_has_the_only_copy_of_some_rows_is_kept_though_the_manifest_is_lost() {
    let folder = tempdir().unwrap();
    let ledger = Ledger::create(folder.path(), 1).await;
    ledger.upload(1..=3).await;
    let state_store = ledger.store("own");
    ledger.restore(&state_store).await;
    row_files(folder.path()).into_iter().for_each(|file| fs::remove_file(file).unwrap());
    let lose =
        |name: String| fs::remove_file(folder.path().join("checkpoints").join(name)).unwrap();
    lose(format!("manifests/{:020}.json", 3));
    assert_eq!(ledger.restore(&state_store).await, 3);

    // Without its part, the manifest cannot be made again.
    lose(format!("manifests/{:020}.json", 3));
    lose(format!("parts/{:020}_2_0000-4096.json", 3));
    lose(format!("copies/parts/{:020}_2_0000-4096.json", 3));
    let restored =
        ledgerline_runtime::checkpoint::restore(&state_store, &ledger.checkpoint_store, 0);
    assert!(format!("{:#}", restored.await.unwrap_err()).contains(".rows is missing"));
    check_holds(&state_store, 3);
}
