//! Getting a state store to the newest checkpoint, from every state that it can be left in.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_api::erased::{TableId, table_of};
use ledgerline_checkpoints::{Indexing, Proposal, SortedPart, Verdict};
use ledgerline_engine::{Input, Part};
use ledgerline_protocol::{Epoch, ShardId};
use ledgerline_runtime::checkpoint::restore;
use tempfile::tempdir;

use crate::fixture::*;
use crate::ledger::*;

#[tokio::test]
async fn a_disk_of_any_age_reaches_the_newest_checkpoint_also_while_it_is_open() {
    let folder = tempdir().unwrap();
    let ledger = Ledger::create(folder.path(), 1).await;
    let state_stores = [1, 2, 5, 13, 26].map(|lag| (lag, ledger.store(&format!("every-{lag}"))));
    for epoch in 1..=26 {
        ledger.upload([epoch]).await;
        ledger.compact_and_collect().await;
        for (_, state_store) in state_stores.iter().filter(|(lag, _)| epoch % lag == 0) {
            assert_eq!(ledger.restore(state_store).await, epoch);
            check_holds(state_store, epoch);
            state_store.wait_until_warm();
            check_holds(state_store, epoch);
        }
    }
}

/// Approves a second configuration, and returns its number.
async fn approve(ledger: &Ledger, shards: u16, index: Option<&str>) -> u32 {
    let tables = ["first", "second", "third"].into_iter().chain(index).map(String::from).collect();
    let (expiring, starts, replacements) = Default::default();
    let next = Proposal {
        identity: identity(shards),
        tables,
        expiring,
        starts,
        replacements,
        indexes: Vec::from_iter(index.map(|_| TableId(3))),
        checked: None,
    };
    let next = ledger.checkpoint_store.propose(0, next).await.unwrap().configuration();
    ledger.checkpoint_store.decide(next, Verdict::Approved).await.unwrap();
    next
}

/// The part lacks the index, and the next restore would find nothing left to read.
#[tokio::test]
async fn a_replica_does_not_store_its_own_part_of_the_checkpoint_at_which_an_index_begins() {
    let folder = tempdir().unwrap();
    let mut ledger = Ledger::create(folder.path(), 1).await;
    ledger.checkpoint_store =
        ledger.checkpoint_store.with_indexer(Arc::new(|_, _, _, _| Ok(Indexing::Built)));
    let replica = ledger.replica(0).await;
    replica.checkpointer.save(ledger.part(1, &changes_at(1)));
    assert_eq!(replica.stored().await.unwrap(), 1);

    approve(&ledger, 1, Some("index")).await;
    replica.checkpointer.save(Part { ends_configuration: true, ..ledger.part(2, &changes_at(2)) });
    while !matches!(next(&replica.received).await.unwrap(), Input::CheckpointComplete(Epoch(2))) {}
    // Nothing marks the decision not to store it. A slow machine can only miss the fault.
    tokio::time::sleep(Duration::from_secs(3)).await;
    check_holds(&replica.state_store, 1);
}

/// A node learns its configuration, and the ledger may move on before the node restores.
#[tokio::test]
async fn a_restore_takes_no_checkpoint_of_a_later_configuration() {
    let folder = tempdir().unwrap();
    let ledger = Ledger::create(folder.path(), 1).await;
    let (state_store, checkpoint_store) = (ledger.store("own"), &ledger.checkpoint_store);
    ledger.upload([1]).await;
    assert_eq!(ledger.restore(&state_store).await, 1);

    let next = approve(&ledger, 2, None).await;
    let last = Part { ends_configuration: true, ..ledger.part(2, &changes_at(2)) };
    checkpoint_store.upload_part(ShardId(0), &SortedPart::new(&last)).await.unwrap();

    assert_eq!(restore(&state_store, checkpoint_store, 0).await.unwrap(), None);
    check_holds(&state_store, 1);
    let reached = restore(&state_store, checkpoint_store, next).await.unwrap();
    assert_eq!(reached.unwrap().epoch.0, 2);
    check_holds(&state_store, 2);
}

#[tokio::test]
async fn resident_tables_reach_the_checkpoint_whether_their_replica_ended_behind_it_or_ahead() {
    for last_written in [3, 4, 6] {
        let folder = tempdir().unwrap();
        let ledger = Ledger::create(folder.path(), 1).await;
        ledger.upload(1..=2).await;
        let state_store = ledger.store("own");
        ledger.restore(&state_store).await;
        let mut engine = Engine::default();
        engine.adopt(&state_store);
        (3..=last_written).for_each(|epoch| engine.run(epoch, &changes_at(epoch)));
        assert!(!engine.tables.is_empty());
        state_store.take_back_all(engine.end());
        ledger.upload(3..=4).await;
        ledger.restore(&state_store).await;
        check_holds(&state_store, 4);
    }
}

#[tokio::test]
async fn a_restart_reads_only_what_the_disk_lacks() {
    let folder = tempdir().unwrap();
    let ledger = Ledger::create(folder.path(), 1).await;
    ledger.upload(1..=3).await;
    ledger.restore(&ledger.store("own")).await;
    row_files(folder.path()).into_iter().for_each(|file| fs::remove_file(file).unwrap());
    ledger.upload(4..=5).await;
    let state_store = ledger.store("own");
    ledger.restore(&state_store).await;
    check_holds(&state_store, 5);

    let refusal = restore(&ledger.store("empty"), &ledger.checkpoint_store, 0).await.unwrap_err();
    assert!(format!("{refusal:#}").contains("is missing"));
}

#[tokio::test]
async fn a_checkpoint_that_was_stored_in_part_is_finished() {
    let folder = tempdir().unwrap();
    let ledger = Ledger::create(folder.path(), 1).await;
    ledger.upload(1..=2).await;
    let state_store = ledger.store("own");
    ledger.restore(&state_store).await;
    ledger.upload(3..=4).await;
    let (changes, table) = (changes_at(3), TableId(1));
    state_store
        .writer()
        .change(table, || rows(&changes).filter(|row| table_of(row.0) == table))
        .unwrap();
    drop(state_store);
    let state_store = ledger.store("own");
    ledger.restore(&state_store).await;
    check_holds(&state_store, 4);
}

#[tokio::test]
async fn a_disk_that_is_ahead_of_the_checkpoint_store_goes_back_to_it() {
    let folder = tempdir().unwrap();
    let ledger = Ledger::create(folder.path(), 1).await;
    ledger.upload(1..=2).await;
    let state_store = ledger.store("own");
    ledger.restore(&state_store).await;
    write(&state_store.writer(), 3, &changes_at(3));
    ledger.restore(&state_store).await;
    check_holds(&state_store, 2);
}

#[tokio::test]
async fn a_damaged_file_in_the_checkpoint_store_fails_the_restore_and_is_named() {
    let folder = tempdir().unwrap();
    let ledger = Ledger::create(folder.path(), 1).await;
    ledger.upload([1]).await;
    let file = row_files(folder.path()).pop().unwrap();
    let mut bytes = fs::read(&file).unwrap();
    bytes[10] ^= 1;
    fs::write(&file, bytes).unwrap();
    let state_store = ledger.store("own");
    let refusal =
        format!("{:#}", restore(&state_store, &ledger.checkpoint_store, 0).await.unwrap_err());
    assert!(refusal.contains(file.to_str().unwrap()), "{refusal}");
    assert_eq!(state_store.epoch(), None);

    let sibling = ledger.checkpoint_store.for_another_node();
    assert!(sibling.review_damage(&state_store.slots()).await.unwrap(), "it is told to mend it");
    assert_eq!(sibling.damaged_tables().len(), 1);
}

#[tokio::test]
async fn a_restore_waits_out_an_outage_of_the_checkpoint_store() {
    let (folder, warnings) = (tempdir().unwrap(), Warnings::capture());
    let ledger = Ledger::create(folder.path(), 1).await;
    ledger.upload(1..=2).await;
    let (state_store, obstacle) =
        (ledger.store("own"), Obstacle::at(folder.path().join("checkpoints")));
    let mend = async {
        warnings.wait_for("restoring the tables is delayed").await;
        drop(obstacle);
    };
    tokio::join!(ledger.restore(&state_store), mend);
    check_holds(&state_store, 2);
}

/// With a tenth of a busy core, it might never catch up with the checkpoints.
#[tokio::test]
async fn a_restore_that_a_replica_waits_for_keeps_the_usual_priority() {
    let (folder, warnings) = (tempdir().unwrap(), Warnings::capture());
    let ledger = Ledger::create(folder.path(), 1).await;
    ledger.upload(1..=2).await;
    let (state_store, own) = (ledger.store("own"), folder.path().join("own"));
    let (obstacle, usual) = (Obstacle::at(own.join("staging")), niceness());
    let warning = format!("a checkpoint in {}", own.display());
    let mend = async {
        warnings.wait_on_any_thread_for(&warning).await;
        drop(obstacle);
    };
    tokio::join!(ledger.restore(&state_store), mend);
    assert_eq!(warnings.niceness_of(&warning), Some(usual));
}

/// Set in the process that the test below starts, so that no other test adds to its memory.
const MEASURED_FOLDER: &str = "LEDGERLINE_TEST_MEASURED_FOLDER";

#[cfg(target_os = "linux")]
#[tokio::test]
async fn changes_that_compress_well_are_restored_in_little_memory() {
    const CHECKPOINTS: u64 = 12;
    let changes_at = |epoch: u64| -> Changes {
        let row = |number| (key(0, number), Some(vec![number as u8; 40_000]));
        (epoch * 1000..(epoch + 1) * 1000).map(row).collect()
    };
    if let Some(folder) = std::env::var_os(MEASURED_FOLDER) {
        let ledger = Ledger::open(folder.as_ref(), 1);
        let state_store = open(&ledger.folder.join("own"), &ledger.identity, 32 << 20).unwrap();
        assert_eq!(ledger.restore(&state_store).await, CHECKPOINTS);
        let status = fs::read_to_string("/proc/self/status").unwrap();
        let peak = status.split_whitespace().skip_while(|word| *word != "VmHWM:").nth(1).unwrap();
        let peak_mib = peak.parse::<u64>().unwrap() >> 10;
        println!("restoring 458 MiB of rows took {peak_mib} MiB");
        assert!(peak_mib < 350);
        for epoch in 1..=CHECKPOINTS {
            let (keys, rows): (Vec<_>, Vec<_>) = changes_at(epoch).into_iter().unzip();
            assert!(keys.chunks(50).flat_map(|keys| fetch(&state_store, keys)).eq(rows));
        }
        return;
    }
    let folder = tempdir().unwrap();
    let ledger = Ledger::create(folder.path(), 1).await;
    ledger.restore(&ledger.store("own")).await;
    for epoch in 1..=CHECKPOINTS {
        ledger.upload_changes(epoch, &changes_at(epoch)).await;
    }
    let mut measured = Command::new(std::env::current_exe().unwrap());
    measured.arg("changes_that_compress_well").env(MEASURED_FOLDER, folder.path());
    let output = measured.arg("--show-output").output().unwrap();
    println!("{}", String::from_utf8_lossy(&output.stdout));
    assert!(output.status.success());
}

/// Set in the process that the test below starts and kills.
const VICTIM_FOLDER: &str = "LEDGERLINE_TEST_VICTIM_FOLDER";

struct Victim(Child);

impl Drop for Victim {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

#[tokio::test]
async fn a_kill_at_any_moment_leaves_a_state_store_that_restores() {
    if let Some(folder) = std::env::var_os(VICTIM_FOLDER) {
        return save_until_killed(folder.as_ref()).await;
    }
    let folder = tempdir().unwrap();
    let ledger = Ledger::create(folder.path(), 1).await;
    for round in 0..30 {
        let child = Command::new(std::env::current_exe().unwrap())
            .args(["a_kill_at_any_moment", "--nocapture"])
            .env(VICTIM_FOLDER, folder.path())
            .stdout(Stdio::piped())
            .spawn();
        let mut victim = Victim(child.unwrap());
        let mut lines = BufReader::new(victim.0.stdout.take().unwrap()).lines();
        let moment = ["opening", "restoring", "stored"][round % 3];
        assert!(lines.any(|line| line.unwrap().ends_with(moment)), "the victim failed");
        std::thread::sleep(Duration::from_micros(rand::random_range(0..40_000)));
        drop(victim);

        match round % 5 {
            0 => _ = fs::remove_dir_all(folder.path().join("replica-0")),
            1 | 2 => {}
            _ => {
                let state_store = ledger.store("replica-0");
                check_holds(&state_store, ledger.restore(&state_store).await);
            }
        }
        let newest = ledger.checkpoint_store.newest_manifest().await.unwrap().epoch().0;
        ledger.upload(newest + 1..=newest + 2).await;
    }
}

async fn save_until_killed(folder: &Path) {
    let ledger = Ledger::open(folder, 1);
    println!("opening");
    drop(ledger.store("replica-0"));
    println!("restoring");
    let replica = ledger.replica(0).await;
    let first = replica.state_store.epoch().unwrap().0 + 1;
    // Said ahead, so that the replica waits for no sibling.
    replica.checkpointer.completed(ledgerline_protocol::Epoch(u64::MAX));
    for epoch in first.. {
        replica.checkpointer.save(ledger.part(epoch, &changes_at(epoch)));
        replica.stored().await.unwrap();
        println!("stored");
    }
}

/// Reading takes memory for each layer.
#[tokio::test]
async fn deltas_that_have_piled_up_are_merged_before_they_are_restored() {
    let folder = tempdir().unwrap();
    let ledger = Ledger::create(folder.path(), 1).await;
    let small = |name| open(&folder.path().join(name), &ledger.identity, 64 << 20).unwrap();
    let (old, empty) = (small("old"), small("empty"));
    ledger.upload([1]).await;
    ledger.restore(&old).await;
    ledger.upload(2..=320).await;
    for state_store in [old, empty] {
        assert_eq!(ledger.restore(&state_store).await, 320);
        check_holds(&state_store, 320);
        let (store, slots) = (&ledger.checkpoint_store, state_store.slots());
        let plan = store.plan(slots, None, &store.newest_manifest().await.unwrap()).await.unwrap();
        assert!(plan.pieces.iter().all(|piece| piece.reader_bytes() <= 16 << 20));
    }
}
