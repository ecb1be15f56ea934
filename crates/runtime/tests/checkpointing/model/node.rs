//! One node, whose engine and background threads the model test plays.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use ledgerline_api::erased::{KEY_PREFIX_BYTES, LedgerTime, SLOTS, TableId, slot_of, table_of};
use ledgerline_checkpoints::{SortedPart, Stamp, StartingTables};
use ledgerline_config::identity::Identity;
use ledgerline_engine::EvictedTable;
use ledgerline_protocol::{Checkpoint, Epoch, Layout, ShardId};
use ledgerline_state::{Resources, StateStore, StateStoreError, TableReport, Writer};
use tempfile::TempDir;

use super::load::{self, TABLES, live};
use crate::fixture::*;
use crate::ledger::Ledger;

/// Resident tables reserve most of it, and the cache must still have room for a row in every slot.
const MEMORY_BYTES: u64 = 192 << 20;

pub struct Node {
    /// `None` while the node is down.
    store: Option<Arc<StateStore>>,
    pub engine: Engine,
    pub ledger: Ledger,
    /// The tables as of `epoch`, which is the newest checkpoint.
    pub model: Model,
    pub epoch: u64,
    folder: TempDir,
}

impl Node {
    pub async fn new() -> Node {
        let folder = tempfile::tempdir().unwrap();
        let application = load::application();
        let layout = Layout::new(&application, 1, 2, 1);
        let identity = Identity { layout: layout.clone(), ..identity(1) };
        let ledger = Ledger { identity, ..Ledger::open(folder.path(), 1) };
        let tables = StartingTables::of(&application, &layout, LedgerTime::START);
        let genesis = Checkpoint::genesis(&layout, []);
        ledger.checkpoint_store.create_ledger(&ledger.identity, &genesis, &tables).await.unwrap();
        let (engine, model) = Default::default();
        let mut node = Node { store: None, engine, ledger, model, epoch: 0, folder };
        node.start().await.unwrap();
        node
    }

    pub fn store(&self) -> &Arc<StateStore> {
        self.store.as_ref().expect("the node runs")
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn table(&self, table: u8) -> TableReport {
        self.store().report().tables.swap_remove(table.into())
    }

    pub fn kill(&mut self) {
        self.store = None;
        self.engine = Engine::default();
    }

    /// Opens and restores the tables, and compares them with the model.
    pub async fn start(&mut self) -> Result<(), StateStoreError> {
        let resources = Resources { memory_bytes: MEMORY_BYTES, cores: 2 };
        let (folder, identity) = (self.path("own"), &self.ledger.identity);
        let store =
            StateStore::open(&folder, identity, ShardId(0), &load::application(), resources)?;
        store.load_filters();
        assert_eq!(self.ledger.restore(&store).await, self.epoch);
        self.store = Some(store);
        self.check_sample();
        self.review();
        Ok(())
    }

    pub async fn restart(&mut self) {
        self.kill();
        self.start().await.expect("a healthy folder opens");
    }

    /// Compares every row of the small tables, and a few of the large ones.
    pub fn check_sample(&self) {
        let is_sampled = |(at, key): &(usize, &Vec<u8>)| {
            key[0] > load::ENTRIES || (*at as u64 + self.epoch).is_multiple_of(97)
        };
        self.check(self.model.keys().enumerate().filter(is_sampled).map(|(_, key)| key));
    }

    /// Reads rows as events do: from the engine, or else through the filter from the state store.
    pub fn check<'a>(&self, keys: impl Iterator<Item = &'a Vec<u8>>) {
        let expect = |key: &[u8], row: Option<&Vec<u8>>| {
            let [row, expected] = [row, self.model.get(key)].map(|row| live(key, row, self.epoch));
            assert_eq!(row, expected, "the row under {key:?} at checkpoint {}", self.epoch);
        };
        let mut stored = Vec::new();
        for key in keys {
            match self.engine.tables.iter().find(|held| held.table == table_of(key)) {
                Some(held) => {
                    let row = held.slots[usize::from(slot_of(key))].get(&key[KEY_PREFIX_BYTES..]);
                    expect(key, row.map(Vec::from).as_ref());
                }
                None => stored.push(key.as_slice()),
            }
        }
        let mut fetched = Vec::new();
        for (key, is_absent) in stored.iter().zip(self.store().key_filter().rule_out(&stored)) {
            if is_absent { expect(key, None) } else { fetched.push(key.to_vec()) }
        }
        for (key, row) in fetched.iter().zip(fetch(self.store(), &fetched)) {
            expect(key, row.as_ref());
        }
    }

    /// Runs the next checkpoint's events, and completes it in the checkpoint store.
    pub async fn run(&mut self, changes: &Changes) {
        self.check(changes.keys());
        self.epoch += 1;
        self.engine.run(self.epoch, changes);
        apply(&mut self.model, changes);
        let mut part = self.ledger.part(self.epoch, changes);
        part.lanes.iter_mut().for_each(|lane| lane.time = LedgerTime(self.epoch));
        let part = SortedPart::new(&part);
        self.ledger.checkpoint_store.upload_part(ShardId(0), &part).await.unwrap();
    }

    /// Gives the state store the changes to so many tables, from the checkpoint that `stamp` names.
    pub fn ingest(&self, changes: &Changes, stamp: Stamp, tables: u8) -> Writer {
        let writer = self.store().writer();
        writer.begin(stamp).unwrap();
        for table in (0..tables).map(TableId) {
            let rows = Vec::from_iter(rows(changes).filter(|(key, _)| table_of(key) == table));
            if !writer.append(table, rows.iter().rev().copied()).unwrap() {
                writer.change(table, || rows.iter().copied()).unwrap();
            }
        }
        writer
    }

    pub async fn stamp(&self) -> Stamp {
        let manifest = self.ledger.checkpoint_store.newest_manifest().await.unwrap();
        manifest.lineage.stamp(Epoch(self.epoch))
    }

    pub async fn checkpoint(&mut self, changes: &Changes) {
        self.run(changes).await;
        let writer = self.ingest(changes, self.stamp().await, TABLES);
        writer.expire(LedgerTime(self.epoch)).unwrap();
        writer.commit(Epoch(self.epoch)).unwrap();
        self.review();
    }

    /// Gives back the tables that must leave, and takes those that are on offer.
    fn review(&mut self) {
        let store = self.store().clone();
        let mut leaving = self.engine.review(&store);
        // The engine soon finds that this one mostly gets new rows.
        leaving.push(TableId(load::ENTRIES));
        let epoch = Epoch(self.engine.written);
        for left in self.engine.tables.extract_if(.., |held| leaving.contains(&held.table)) {
            store.take_back(EvictedTable { table: left.table, slots: left.slots, epoch });
        }
        self.engine.adopt(&store);
    }

    pub fn evict(&mut self) {
        let store = self.store().clone();
        self.engine.evict(&store);
        store.wait_until_warm();
    }

    /// Writes the image that is due, if any, and returns its table.
    pub fn write_image(&self) -> Option<TableId> {
        let table = self.store().table_due_for_image()?;
        let mut image = self.store().begin_image(table, Epoch(self.epoch)).unwrap();
        let held = self.engine.tables.iter().find(|held| held.table == table).unwrap();
        held.slots.chunks(1024).for_each(|slots| image.push(slots).unwrap());
        image.finish(self.store().newest()).unwrap();
        Some(table)
    }

    /// Writes a table back to the checkpoint store from this node's rows.
    pub async fn salvage(&self, table: TableId) {
        let mut rows = Vec::new();
        let held = self.engine.tables.iter().find(|held| held.table == table);
        for slot in 0..SLOTS {
            let Some(held) = held else {
                let each = |key: &[u8], row: &[u8]| {
                    rows.push((key.to_vec(), row.to_vec()));
                    Ok::<_, StateStoreError>(())
                };
                assert!(self.store().scan_slot(table, slot, each).unwrap());
                continue;
            };
            let whole = |rest| [&[table.0][..], &slot.to_be_bytes(), rest].concat();
            let slot_rows = held.slots[usize::from(slot)].iter();
            rows.extend(slot_rows.map(|(rest, row)| (whole(rest), row.to_vec())));
        }
        rows.sort();
        let mut salvage = self.ledger.checkpoint_store.salvage(table, 0..SLOTS, Epoch(self.epoch));
        let write = move || {
            rows.iter().try_for_each(|(key, row)| salvage.push(key, row))?;
            salvage.end()?.finish()
        };
        tokio::task::spawn_blocking(write).await.unwrap().unwrap();
    }
}

/// Makes `to` a copy of the file or folder `from`.
pub fn replace(from: &Path, to: &Path) {
    if from.is_file() {
        fs::copy(from, to).unwrap();
        return;
    }
    let _ = fs::remove_dir_all(to);
    fs::create_dir(to).unwrap();
    for entry in fs::read_dir(from).unwrap().flatten() {
        replace(&entry.path(), &to.join(entry.file_name()));
    }
}
