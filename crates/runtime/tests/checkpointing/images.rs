//! Restarting resident tables from their images, and from the checkpoint store when those fail.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use ledgerline_api::erased::TableId;
use ledgerline_protocol::Epoch;
use ledgerline_state::{StateStore, StateStoreError};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::{TempDir, tempdir};

use crate::fixture::*;
use crate::ledger::*;

/// One node, whose engine and checkpointer are played by the test.
struct Node {
    store: Arc<StateStore>,
    engine: Engine,
    ledger: Ledger,
    /// The newest checkpoint in the checkpoint store.
    newest: u64,
    folder: TempDir,
}

impl Node {
    /// Its tables are resident, and have left RocksDB, at checkpoint 2.
    async fn new() -> Node {
        let folder = tempdir().unwrap();
        let ledger = Ledger::create(folder.path(), 1).await;
        ledger.upload([1]).await;
        let store = ledger.store("own");
        let mut node = Node { store, engine: Engine::default(), ledger, newest: 1, folder };
        node.start().await;
        node.checkpoint().await;
        assert!(node.store.report().tables.iter().all(|table| table.resident));
        node
    }

    async fn start(&mut self) {
        self.ledger.restore(&self.store).await;
        check_holds(&self.store, self.newest);
        self.engine = Engine::default();
        self.engine.review(&self.store);
        self.engine.adopt(&self.store);
    }

    async fn restart(self, memory_bytes: u64) -> Node {
        drop(self.store);
        let store = open(&self.folder.path().join("own"), &self.ledger.identity, memory_bytes);
        let mut node = Node { store: store.unwrap(), ..self };
        node.start().await;
        node
    }

    async fn upload(&mut self) {
        self.newest += 1;
        self.ledger.upload([self.newest]).await;
    }

    /// Runs and stores the next checkpoint.
    async fn checkpoint(&mut self) {
        self.upload().await;
        let (epoch, changes) = (self.newest, changes_at(self.newest));
        self.engine.run(epoch, &changes);
        let manifest = self.ledger.checkpoint_store.newest_manifest().await.unwrap();
        let writer = self.store.writer();
        writer.begin(manifest.lineage.stamp(Epoch(epoch))).unwrap();
        write(&writer, epoch, &changes);
        self.engine.review(&self.store);
    }

    /// Writes images whose second halves are a checkpoint newer than their first.
    async fn write_images(&mut self) {
        let (store, from) = (self.store.clone(), Epoch(self.newest));
        let tables = self.engine.tables.iter();
        let mut images: Vec<_> =
            tables.map(|it| store.begin_image(it.table, from).unwrap()).collect();
        for half in [0..4, 4..4096] {
            for (image, table) in images.iter_mut().zip(&self.engine.tables) {
                table.slots[half.clone()].chunks(2000).for_each(|slots| image.push(slots).unwrap());
            }
            self.checkpoint().await;
        }
        images.into_iter().for_each(|image| image.finish(store.newest()).unwrap());
    }

    fn image(&self, table: u8) -> PathBuf {
        self.folder.path().join(format!("own/images/{table}"))
    }

    fn has_image(&self, table: usize) -> bool {
        self.store.report().tables[table].image_bytes > 0
    }
}

#[tokio::test]
async fn a_restart_loads_the_images_and_reads_only_the_checkpoints_since() {
    let mut node = Node::new().await;
    assert_eq!(node.store.table_due_for_image(), Some(TableId(0)));
    let older = row_files(node.folder.path());
    node.write_images().await;
    assert_eq!(node.store.table_due_for_image(), None);
    older.into_iter().for_each(|file| fs::remove_file(file).unwrap());
    node.checkpoint().await;
    node.upload().await;
    let mut node = node.restart(AMPLE_BYTES).await;
    assert!((0..3).all(|table| node.has_image(table)));
    for _ in 0..4 {
        node.checkpoint().await;
    }
    assert_eq!(node.store.table_due_for_image(), Some(TableId(0)), "its rows have all changed");
}

#[tokio::test]
async fn a_torn_damaged_foreign_or_missing_image_is_replaced_from_the_checkpoint_store() {
    let mut node = Node::new().await;
    node.write_images().await;
    let (good, foreign) = (fs::read(node.image(2)).unwrap(), fs::read(node.image(1)).unwrap());
    let places =
        (0..good.len()).step_by(good.len() / 6).chain([100, 12, 1].map(|it| good.len() - it));
    let mut damaged = vec![None, Some(foreign)];
    for at in places {
        let mut flipped = good.clone();
        flipped[at] ^= 1;
        damaged.extend([Some(flipped), Some(good[..at].to_vec())]);
    }
    for bytes in damaged {
        let _ = fs::remove_file(node.image(2));
        bytes.inspect(|bytes| fs::write(node.image(2), bytes).unwrap());
        node = node.restart(AMPLE_BYTES).await;
        assert!(node.has_image(1) && !node.has_image(2));
        assert_eq!(node.store.table_due_for_image(), Some(TableId(2)));
    }
}

#[tokio::test]
async fn an_image_of_an_abandoned_history_is_refused() {
    let (mut node, mut other) = (Node::new().await, Node::new().await);
    // A row that no checkpoint of the node's own history sets.
    let stray = Changes::from([(key(2, 3999), Some(vec![7; 77]))]);
    other.engine.run(3, &stray);
    other.ledger.upload_changes(3, &stray).await;
    other.newest = 3;
    other.write_images().await;
    node.write_images().await;
    node.checkpoint().await;
    fs::copy(other.image(2), node.image(2)).unwrap();
    assert!(!node.restart(AMPLE_BYTES).await.has_image(2));
}

#[tokio::test]
async fn tables_keep_every_row_through_any_mix_of_moves_images_and_restarts() {
    for seed in 0..6 {
        let (mut node, mut random) = (Node::new().await, StdRng::seed_from_u64(seed));
        for _ in 0..25 {
            match random.random_range(0..7) {
                0 => node.engine.adopt(&node.store),
                1 => node.write_images().await,
                2 => node.ledger.compact_and_collect().await,
                3 => {
                    node.engine.evict(&node.store);
                    check_holds(&node.store, node.newest);
                }
                // The replica ends, perhaps with writes that no checkpoint will ever hold.
                4 | 5 => {
                    let (next, is_lost) = (node.newest + 1, random.random());
                    let epoch = next + u64::from(is_lost);
                    node.engine.run(epoch, &changes_at(if is_lost { 1000 } else { next }));
                    if random.random() {
                        node.engine.evict(&node.store);
                        node.store.wait_until_warm();
                    }
                    node.store.take_back_all(node.engine.end());
                    node.upload().await;
                    match random.random_range(0..3) {
                        0 => node = node.restart(AMPLE_BYTES).await,
                        1 => node = node.restart(2_200_000).await,
                        _ => node.start().await,
                    }
                }
                _ => node.checkpoint().await,
            }
        }
        node.restart(AMPLE_BYTES).await;
    }
}

#[tokio::test]
async fn rows_that_were_written_out_ahead_of_the_stored_checkpoint_do_not_outlive_a_restart() {
    let mut node = Node::new().await;
    let ahead = (0..3).map(|table| (key(table, 1), Some(vec![7; 77]))).collect();
    node.engine.run(4, &ahead);
    node.engine.evict(&node.store);
    node.store.wait_until_warm();
    node.checkpoint().await;
    node.restart(AMPLE_BYTES).await;
}

/// Whatever RocksDB forgets is the end of its manifest, so this stands for a crash at each step of
/// emptying the tables and of writing them out. Both come after the label.
#[tokio::test]
async fn a_crash_at_any_step_of_leaving_rocksdb_or_returning_to_it_loses_no_row() {
    let folder = tempdir().unwrap();
    let (own, saved) = (folder.path().join("own"), folder.path().join("saved"));
    let ledger = Ledger::create(folder.path(), 1).await;
    ledger.upload([1]).await;
    let store = ledger.store("own");
    let mut node = Node { store, engine: Engine::default(), ledger, newest: 1, folder };
    node.start().await;
    // The older files would not have been deleted yet.
    copy_files(&own.join("tables"), &saved);
    node.checkpoint().await;
    node.engine.run(4, &changes_at(1000));
    node.engine.evict(&node.store);
    node.store.wait_until_warm();
    drop(node.store);
    copy_files(&own.join("tables"), &saved);

    let manifest = fs::read_to_string(saved.join("CURRENT")).unwrap().trim().to_owned();
    let [label, bytes] = [own.join("label"), saved.join(&manifest)].map(|it| fs::read(it).unwrap());
    let mut opened = 0;
    for at in (0..=bytes.len()).rev().step_by(bytes.len() / 80) {
        fs::remove_dir_all(&own).unwrap();
        copy_files(&saved, &own.join("tables"));
        fs::write(own.join("label"), &label).unwrap();
        fs::write(own.join("tables").join(&manifest), &bytes[..at]).unwrap();
        // With this much memory, some tables are restored into RocksDB, over what it has of them.
        match open(&own, &node.ledger.identity, 2_200_000) {
            Ok(store) => {
                node.ledger.restore(&store).await;
                check_holds(&store, node.newest);
                opened += 1;
            }
            Err(error) => assert!(matches!(error, StateStoreError::Corrupt { .. }), "{error}"),
        }
    }
    assert!(opened > 6, "{opened}");
}

fn copy_files(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for file in fs::read_dir(from).unwrap().flatten() {
        fs::copy(file.path(), to.join(file.file_name())).unwrap();
    }
}
