//! Files follow the tables' size and never their age, within the process's limit. These tests lower that
//! limit for good, so they have a binary of their own.

#[expect(dead_code, reason = "the state store's other tests use the rest")]
#[path = "state_store/fixture.rs"]
mod fixture;

use std::path::Path;
use std::sync::Arc;

use ledgerline_api::erased::TableId;
use ledgerline_api::{Application, Table};
use ledgerline_protocol::{Epoch, ShardId};
use ledgerline_state::{Resources, StateStore};
use parking_lot::{Mutex, MutexGuard};
use rustix::process::{Resource, Rlimit, setrlimit};

use crate::fixture::*;

const LIMIT: u64 = 256;

/// The tests take turns, as they would share the limit.
fn lower_the_limit() -> MutexGuard<'static, ()> {
    static TURN: Mutex<()> = Mutex::new(());
    setrlimit(Resource::Nofile, Rlimit { current: Some(LIMIT), maximum: Some(LIMIT) }).unwrap();
    TURN.lock()
}

fn open_tables(folder: &Path, count: u8) -> Arc<StateStore> {
    let mut builder = Application::builder("sample", 1).stream::<Nothing>("events", 1);
    for table in 0..count {
        builder = builder.table(Table::<u64, Row>::new(format!("t{table}").leak(), &["id"]));
    }
    let resources = Resources { memory_bytes: AMPLE_BYTES, cores: 2 };
    StateStore::open(folder, &narrow_identity(), ShardId(0), &builder.build().unwrap(), resources)
        .unwrap()
}

/// One row for each table, beyond all of its earlier ones.
fn next_rows(tables: u8, number: u64) -> Changes {
    (0..tables).map(|table| (key_in_slot(table, 0, number), Some(vec![table]))).collect()
}

fn take_checkpoints(store: &Arc<StateStore>, tables: u8, count: u64) -> Model {
    let (writer, mut model) = (store.writer(), Model::new());
    for epoch in 0..count {
        let changes = next_rows(tables, epoch);
        for (table, row) in (0..).zip(rows(&changes)) {
            writer.change(TableId(table), || std::iter::once(row)).unwrap();
        }
        writer.commit(Epoch(epoch)).unwrap();
        apply(&mut model, &changes);
    }
    model
}

fn assert_holds(store: &StateStore, model: &Model) {
    check(store, model, &Vec::from_iter(model.keys().cloned()));
}

async fn until_merged(store: &StateStore) {
    wait_until(|| store.report().tables[0].sorted_files <= 16).await;
}

#[test]
fn a_table_with_rising_keys_keeps_few_files() {
    let (_turn, folder) = (lower_the_limit(), tempfile::tempdir().unwrap());
    let store = open_tables(folder.path(), 1);
    let model = take_checkpoints(&store, 1, 100);
    tokio::runtime::Runtime::new().unwrap().block_on(until_merged(&store));
    assert_holds(&store, &model);
}

#[test]
fn tables_with_more_files_than_the_limit_open_and_are_merged() {
    let (_turn, folder) = (lower_the_limit(), tempfile::tempdir().unwrap());
    let store = open_tables(folder.path(), 1);
    let (writer, mut model) = (store.writer(), Model::new());
    writer.commit(Epoch(0)).unwrap();
    // A load's files overlap no others, like those that earlier releases wrote for each checkpoint.
    for changes in (0..LIMIT + 50).map(|number| next_rows(1, number)) {
        let mut load = writer.load(TableId(0), 0..1, false).unwrap();
        rows(&changes).for_each(|(key, row)| load.push(key, row).unwrap());
        load.finish().unwrap();
        apply(&mut model, &changes);
    }
    drop((store, writer));

    let store = open_tables(folder.path(), 1);
    assert!(store.report().tables[0].sorted_files > LIMIT);
    store.writer().commit(Epoch(1)).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(until_merged(&store));
    assert_holds(&store, &model);
}

#[test]
fn many_tables_stay_within_the_limit() {
    const TABLES: u8 = 40;
    let (_turn, folder) = (lower_the_limit(), tempfile::tempdir().unwrap());
    let store = open_tables(folder.path(), TABLES);
    let model = take_checkpoints(&store, TABLES, 8);
    assert!(store.report().tables.iter().map(|table| table.sorted_files).sum::<u64>() > LIMIT);
    assert_holds(&store, &model);
    drop(store);
    assert_holds(&open_tables(folder.path(), TABLES), &model);
}
