//! A ledger of three tables, random changes to them, and the model that says what they then hold.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_api::erased::{KEY_PREFIX_BYTES, TableId, slot_of, table_of};
use ledgerline_api::{Application, Event, Keys, Rejection, Table, Transaction};
use ledgerline_config::identity::{Configuration, Identity, KafkaIdentity};
use ledgerline_engine::{EvictedTable, Fetch, Input, ResidentTable, SlotRows};
use ledgerline_protocol::{Epoch, Layout, ShardId};
use ledgerline_state::{Resources, StateStore, StateStoreError, Writer};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

/// Only a test that fails waits this long.
pub const PATIENCE: Duration = Duration::from_secs(120);

pub type Model = BTreeMap<Vec<u8>, Vec<u8>>;
pub type Changes = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

pub const TABLES: u8 = 3;
/// Tests use only the first few slots, so that few rows fill them.
pub const USED_SLOTS: u16 = 8;
pub const AMPLE_BYTES: u64 = 256 << 20;

#[derive(Serialize, Deserialize)]
pub struct Row {
    text: String,
}

#[derive(Deserialize)]
pub struct Nothing {}

impl Event for Nothing {
    type Output = ();

    fn declare(&self, _: &mut Keys) {}

    fn apply(&self, _: &mut Transaction) -> Result<(), Rejection> {
        Ok(())
    }
}

/// Its only table is ordered.
pub fn ordered_application() -> Application {
    let table = Table::<(u8, u64), Row>::new("lines", &["parent", "id"]).ordered_under(1);
    Application::builder("sample", 1).stream::<Nothing>("events", 1).table(table).build().unwrap()
}

pub fn application(name: &'static str) -> Application {
    let table = |name| Table::<u64, Row>::new(name, &["id"]);
    let builder = Application::builder(name, 1).stream::<Nothing>("events", 1);
    builder.table(table("first")).table(table("second")).table(table("third")).build().unwrap()
}

/// The same tables, of which the first expires.
pub fn expiring_application(lifetime: Duration) -> Application {
    let table = |name| Table::<u64, Row>::new(name, &["id"]);
    let builder = Application::builder("sample", 1).stream::<Nothing>("events", 1);
    let builder = builder.table(table("first").expires_after(lifetime));
    builder.table(table("second")).table(table("third")).build().unwrap()
}

/// An embedded ledger's identity, cut into `shards`.
pub fn identity(shards: u16) -> Identity {
    let application = application("sample");
    Identity {
        ledger: 7,
        application: application.name().into(),
        fingerprint: application.fingerprint(),
        layout: Layout::new(&application, shards, 2, 1),
        kafka: None,
        configuration: Configuration::default().with_version(&application),
    }
}

/// The identity whose shard 0 has exactly the used slots.
pub fn narrow_identity() -> Identity {
    identity(ledgerline_api::erased::SLOTS / USED_SLOTS)
}

pub fn in_cluster(identity: Identity) -> Identity {
    let kafka = KafkaIdentity { topic_ids: BTreeMap::new(), producer_id: 1, ..Default::default() };
    Identity { kafka: Some(kafka), ..identity }
}

pub fn open(
    folder: &Path,
    identity: &Identity,
    memory_bytes: u64,
) -> Result<Arc<StateStore>, StateStoreError> {
    let resources = Resources { memory_bytes, cores: 2 };
    StateStore::open(folder, identity, ShardId(0), &application("sample"), resources)
}

pub fn key_in_slot(table: u8, slot: u16, number: u64) -> Vec<u8> {
    [&[table][..], &slot.to_be_bytes(), &number.to_be_bytes()].concat()
}

/// A few keys are long, as their lengths are encoded another way.
pub fn key(table: u8, number: u64) -> Vec<u8> {
    let mut key = key_in_slot(table, (number % u64::from(USED_SLOTS)) as u16, number);
    key.resize(key.len() + if number % 101 == 7 { 240 + number as usize % 13 } else { 0 }, b'k');
    key
}

/// Every key that [`random_changes`] can touch.
pub fn all_keys(numbers: u64) -> Vec<Vec<u8>> {
    (0..TABLES).flat_map(|table| (0..numbers).map(move |number| key(table, number))).collect()
}

/// Writes and deletions, of rows from empty to large. Each table has a quarter of the next one's keys.
pub fn random_changes(seed: u64, numbers: u64, count: usize) -> Changes {
    let mut random = StdRng::seed_from_u64(seed);
    let change = |_| {
        let table = random.random_range(0..TABLES);
        let key = key(table, random.random_range(0..numbers >> (2 * (TABLES - 1 - table))));
        let bytes = match random.random_range(0..1000) {
            0..150 => return (key, None),
            150..700 => 10,
            700..990 => random.random_range(0..30),
            990..999 => random.random_range(250..260),
            _ => random.random_range(1000..20_000),
        };
        (key, Some((0..bytes).map(|_| random.random()).collect()))
    };
    (0..count).map(change).collect()
}

pub fn rows(changes: &Changes) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
    changes.iter().map(|(key, value)| (key.as_slice(), value.as_deref()))
}

pub fn apply(model: &mut Model, changes: &Changes) {
    for (key, value) in changes.clone() {
        match value {
            Some(value) => model.insert(key, value),
            None => model.remove(&key),
        };
    }
}

pub fn write(writer: &Writer, epoch: u64, changes: &Changes) {
    for table in (0..TABLES).map(TableId) {
        writer.change(table, || rows(changes).filter(|(key, _)| table_of(key) == table)).unwrap();
    }
    writer.commit(Epoch(epoch)).unwrap();
}

pub fn fetch(store: &StateStore, keys: &[Vec<u8>]) -> Vec<Option<Vec<u8>>> {
    let fetched = store.fetch(&Fetch::of(keys.iter().map(Vec::as_slice))).unwrap();
    let rows: Vec<_> = fetched.rows().map(|row| row.map(<[u8]>::to_vec)).collect();
    assert_eq!(rows.len(), keys.len());
    rows
}

/// Checks the rows under `keys`, and returns how many of them the cache could not answer.
pub fn check(store: &StateStore, model: &Model, keys: &[Vec<u8>]) -> u64 {
    let before = store.report().missed_keys;
    for (key, row) in keys.iter().zip(fetch(store, keys)) {
        assert_eq!(row.as_ref(), model.get(key), "the row under {key:?}");
    }
    store.report().missed_keys - before
}

/// Whether RocksDB holds no file at all.
pub fn is_blank(store: &StateStore) -> bool {
    store.epoch().is_none() && store.report().tables.iter().all(|table| table.disk_bytes == 0)
}

pub async fn wait_until(holds: impl Fn() -> bool) {
    let poll = async {
        while !holds() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(PATIENCE, poll).await.unwrap();
}

/// The engine's part in resident tables.
#[derive(Default)]
pub struct Engine {
    pub tables: Vec<ResidentTable>,
    /// The last epoch that it has written.
    pub written: u64,
}

impl Engine {
    /// Takes the tables that are on offer. The state store must have all that it has written.
    pub fn adopt(&mut self, store: &StateStore) {
        store.wait_until_warm();
        store.hand_over_tables(|table| {
            self.tables.push(table);
            Ok(())
        });
    }

    /// Writes those of an epoch's changes that are to its tables.
    pub fn run(&mut self, epoch: u64, changes: &Changes) {
        self.written = epoch;
        for (key, row) in changes {
            let Some(table) = self.tables.iter_mut().find(|it| it.table == table_of(key)) else {
                continue;
            };
            let (slot, key) =
                (&mut table.slots[usize::from(slot_of(key))], &key[KEY_PREFIX_BYTES..]);
            slot.set(key, row.as_deref(), 0);
        }
    }

    /// Tells the state store that this engine has stored its checkpoint. Returns the tables that
    /// must leave.
    pub fn review(&self, store: &StateStore) -> Vec<TableId> {
        let slots =
            |id| self.tables.iter().filter(move |it| it.table == id).flat_map(|it| &it.slots);
        let bytes_of = |id| slots(id).map(SlotRows::memory_bytes).sum();
        let inputs = store.review_tables(store.epoch().unwrap(), bytes_of).into_iter();
        inputs
            .filter_map(|it| if let Input::Room(id, None) = it { Some(id) } else { None })
            .collect()
    }

    /// Gives up all its tables.
    pub fn end(&mut self) -> Vec<EvictedTable> {
        let epoch = Epoch(self.written);
        self.tables
            .drain(..)
            .map(|it| EvictedTable { table: it.table, slots: it.slots, epoch })
            .collect()
    }

    pub fn evict(&mut self, store: &StateStore) {
        self.end().into_iter().for_each(|table| store.take_back(table));
    }
}
