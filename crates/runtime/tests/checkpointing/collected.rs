//! A pin keeps a checkpoint, but not its layers. Readers that lose those to a merge plan again.

use std::fs::{self, File};
use std::io::Write;
use std::pin::pin;
use std::sync::Arc;

use ledgerline_protocol::Checkpoint;
use ledgerline_tables::{self as tables, Format};
use rustix::fs::{CWD, FileType, Mode, mknodat};
use tempfile::tempdir;

use crate::fixture::*;
use crate::ledger::*;

/// Enough for a merge to be due.
const EPOCHS: u64 = 9;

async fn merge_and_collect(ledger: &Ledger) {
    let planned = row_files(&ledger.folder);
    ledger.compact_and_collect().await;
    assert!(planned.iter().any(|file| !file.exists()), "nothing was collected");
}

#[tokio::test]
async fn a_restore_plans_again_when_a_merge_replaces_its_layers() {
    restore_through_a_merge(false).await;
}

#[tokio::test]
async fn a_restore_starts_again_when_its_checkpoint_is_collected() {
    restore_through_a_merge(true).await;
}

async fn restore_through_a_merge(loses_its_pin: bool) {
    let (folder, warnings) = (tempdir().unwrap(), Warnings::capture());
    let ledger = Ledger::create(folder.path(), 1).await;
    ledger.upload(1..=EPOCHS).await;
    let (state_store, own) = (ledger.store("own"), folder.path().join("own"));
    let last = if loses_its_pin { 4 * EPOCHS } else { EPOCHS };
    // This holds the restore up once it has planned, and before it has stored any piece.
    let obstacle = Obstacle::at(own.join("staging"));
    let mut restore = pin!(ledger.restore(&state_store));
    let held_up = format!("a checkpoint in {}", own.display());
    tokio::select! {
        epoch = &mut restore => panic!("it reached {epoch} despite the obstacle"),
        () = warnings.wait_on_any_thread_for(&held_up) => {}
    }
    // Nothing polls the restore meanwhile, so it cannot start again before the last checkpoint.
    merge_and_collect(&ledger).await;
    if loses_its_pin {
        for epoch in EPOCHS + 1..=last {
            ledger.upload(epoch..=epoch).await;
            let _ = fs::remove_dir_all(ledger.folder.join("checkpoints/pins"));
            ledger.compact_and_collect().await;
        }
    }
    drop(obstacle);
    assert_eq!(restore.await, last);
    check_holds(&state_store, last);
    let store = ledger.checkpoint_store.url();
    warnings.wait_on_any_thread_for(&format!("again, for want of {store}")).await;
    let restart = warnings.niceness_of(&format!("epoch {EPOCHS}, in {store} is missing"));
    assert_eq!(restart.is_some(), loses_its_pin);
}

#[tokio::test]
async fn an_export_plans_again_when_a_merge_replaces_its_layers() {
    let (folder, application) = (tempdir().unwrap(), Arc::new(application("sample")));
    let ledger = Ledger::create(folder.path(), 1).await;
    for epoch in 1..=EPOCHS {
        let key = application.tables()[0].key_from_text(&epoch.to_string()).unwrap();
        ledger.upload_changes(epoch, &Changes::from([(key, Some(b"\x01x".into()))])).await;
    }
    // Once it has planned, an export reads the old seal, and so blocks until this pipe is closed.
    let out = tempdir().unwrap();
    let [seal, table] = ["snapshot.json", "first.csv"].map(|it| out.path().join(it));
    mknodat(CWD, &seal, FileType::Fifo, Mode::RWXU, 0).unwrap();
    let (checkpoint_store, into) = (ledger.checkpoint_store.clone(), out.path().to_owned());
    let manifest = checkpoint_store.newest_manifest().await.unwrap();
    let export =
        move || tables::export(&application, &checkpoint_store, &manifest, &into, Format::Csv);
    let export = std::thread::spawn(export);

    let mut pipe = File::options().write(true).open(&seal).unwrap();
    merge_and_collect(&ledger).await;
    fs::remove_file(seal).unwrap();
    pipe.write_all(b"{}").unwrap();
    drop(pipe);
    assert_eq!(export.join().unwrap().unwrap().rows["first"], EPOCHS);
    let text = fs::read_to_string(table).unwrap();
    let mut lines: Vec<_> = text.lines().skip(1).collect();
    lines.sort();
    assert_eq!(lines, (1..=EPOCHS).map(|id| format!("{id},x")).collect::<Vec<_>>());
}

#[tokio::test]
async fn a_copy_plans_again_when_a_merge_replaces_its_layers() {
    let (folder, elsewhere) = (tempdir().unwrap(), tempdir().unwrap());
    let (ledger, mut model) = (Ledger::create(folder.path(), 1).await, Model::new());
    for epoch in 1..=EPOCHS {
        // The second table keeps the copy busy, and the third is yet to be read.
        let large = (0..30).map(|row| (key(1, epoch * 30 + row), Some(noise(50_000))));
        let changes =
            large.chain([0, 2].map(|table| (key(table, epoch), Some(noise(1))))).collect();
        ledger.upload_changes(epoch, &changes).await;
        apply(&mut model, &changes);
    }
    // The merge is made beforehand, and kept out of sight until the copy has planned.
    let (planned, layers) = (row_files(&ledger.folder), folder.path().join("checkpoints/layers"));
    let [unmerged, merged] = ["unmerged", "merged"].map(|name| folder.path().join(name));
    fs::create_dir(&unmerged).unwrap();
    for index in fs::read_dir(&layers).unwrap().flatten() {
        fs::copy(index.path(), unmerged.join(index.file_name())).unwrap();
    }
    ledger.merge().await;
    fs::rename(&layers, &merged).and_then(|()| fs::rename(unmerged, &layers)).unwrap();

    let target = Ledger::open(elsewhere.path(), 1);
    let (from, to) = (ledger.checkpoint_store.clone(), target.checkpoint_store.clone());
    let layout = target.identity.layout.clone();
    let copy = move || tables::copy_checkpoint(&application("sample"), &layout, &from, None, &to);
    let copy = std::thread::spawn(copy);
    wait_until(|| elsewhere.path().join("checkpoints/data").exists()).await;
    for index in fs::read_dir(merged).unwrap().flatten() {
        fs::rename(index.path(), layers.join(index.file_name())).unwrap();
    }
    planned.iter().try_for_each(fs::remove_file).unwrap();

    let (tables, _) = copy.join().unwrap().unwrap();
    let genesis = Checkpoint::genesis(&target.identity.layout, []);
    target.checkpoint_store.create_ledger(&target.identity, &genesis, &tables).await.unwrap();
    let state_store = target.store("copied");
    target.restore(&state_store).await;
    check(&state_store, &model, &Vec::from_iter(model.keys().cloned()));
}

fn noise(bytes: usize) -> Vec<u8> {
    rand::random_iter().take(bytes).collect()
}
