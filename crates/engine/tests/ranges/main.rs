//! A range's rows against a plain map, with epochs, fetches, checkpoints and moves in any order.

mod slots;

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};

use ledgerline_api::erased::{KEY_PREFIX_BYTES, LedgerTime, TableId, slot_of, table_of};
use ledgerline_api::{Application, Event, Keys, Rejection, Table, Transaction};
use ledgerline_engine::{Fetched, KeyFilter, RangeRows, ResidentTable, RowHandle, Setup, SlotRows};
use ledgerline_protocol::{Epoch, Layout, NodeId, RangeId, Settings, ShardId};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

const SLOTS: u16 = 3;
const PLAIN: Table<u32, Value> = Table::new("plain", &["id"]);
const ORDERED: Table<(u8, u8), Value> = Table::new("ordered", &["parent", "id"]).ordered_under(1);

type Map = BTreeMap<Vec<u8>, Vec<u8>>;

#[derive(Serialize, Deserialize)]
struct Value {
    value: u32,
}

#[derive(Deserialize)]
struct Nothing {}

impl Event for Nothing {
    type Output = ();

    fn declare(&self, _: &mut Keys) {}

    fn apply(&self, _: &mut Transaction) -> Result<(), Rejection> {
        Ok(())
    }
}

/// Keys that have been found, with their handles.
struct Found(Vec<Vec<u8>>, Vec<RowHandle>);

struct Rig {
    dice: StdRng,
    range: RangeRows,
    model: Map,
    /// The state store's rows, and the answers that it has made and not yet delivered.
    store: Arc<Mutex<Map>>,
    answers: Vec<Fetched>,
    epoch: Epoch,
    window: VecDeque<Found>,
    /// What the range's saved changes come to, and the sum of the writes since the last of them.
    saved: Map,
    unstored: VecDeque<Epoch>,
    is_resident: [bool; 2],
}

fn apply(map: &mut Map, key: &[u8], row: Option<&[u8]>) {
    match row {
        Some(row) => map.insert(key.into(), row.into()),
        None => map.remove(key),
    };
}

impl Rig {
    fn new(seed: u64) -> Rig {
        let application = Application::builder("rows", 1).table(PLAIN).table(ORDERED);
        let application = application.stream::<Nothing>("events", 1).build().unwrap();
        let store = Arc::new(Mutex::new(Map::new()));
        let filtered = store.clone();
        let rule_out = move |keys: &[&[u8]]| {
            let store = filtered.lock().unwrap();
            keys.iter().map(|&key| key[key.len() - 1] % 4 > 0 && !store.contains_key(key)).collect()
        };
        let setup = Setup {
            layout: Layout::new(&application, 1, 1, 1),
            application: Arc::new(application),
            ledger: seed,
            configuration: 0,
            node: NodeId { shard: ShardId(0), replica: 0 },
            settings: Settings::default(),
            spill: Default::default(),
            filter: KeyFilter::new(rule_out),
            issuer: Default::default(),
        };
        Rig {
            dice: StdRng::seed_from_u64(seed),
            range: RangeRows::new(&setup, RangeId(0), 0..SLOTS, 1),
            model: Map::new(),
            store,
            answers: Vec::new(),
            epoch: Epoch(1),
            window: VecDeque::new(),
            saved: Map::new(),
            unstored: VecDeque::new(),
            is_resident: [false; 2],
        }
    }

    fn key(&mut self) -> Vec<u8> {
        let id = self.dice.random_range(0..120u8);
        vec![self.dice.random_range(0..2), 0, id % SLOTS as u8, 0x81, 1, 0x81, id]
    }

    /// The next epoch finds its keys, of which some repeat.
    fn find(&mut self) {
        let keys = Vec::from_iter((0..self.dice.random_range(1..100)).map(|_| self.key()));
        let mut handles = vec![RowHandle::default(); keys.len()];
        if self.dice.random_ratio(3, 4) {
            let epoch = self.epoch.plus(self.window.len() as u64);
            let row_bytes = self.dice.random_range(1..400);
            self.range.find(epoch, keys.iter().map(Vec::as_slice).zip(&mut handles), row_bytes);
        }
        self.window.push_back(Found(keys, handles));
    }

    fn answer_fetches(&mut self) {
        for fetch in self.range.take_fetches() {
            let (store, mut fetched) = (self.store.lock().unwrap(), fetch.answer());
            for key in fetch.keys() {
                fetched.push(store.get(key).map(Vec::as_slice));
                if fetched.bytes() >= fetch.most_bytes() {
                    break;
                }
            }
            self.answers.push(fetched);
        }
    }

    /// The oldest epoch reads its rows, and writes some of those and some others.
    fn run(&mut self) {
        let Some(Found(mut keys, mut handles)) = self.window.pop_front() else { return };
        let mut next = 0;
        while next < keys.len() {
            let rest = keys[next..].iter().map(Vec::as_slice).zip(&mut handles[next..]);
            let first = next;
            let read = self.range.read((self.epoch, LedgerTime::START), rest, 900, |index, row| {
                assert_eq!(row, self.model.get(&keys[first + index]).map(Vec::as_slice));
                next += 1;
                true
            });
            if let Err(cold) = read {
                assert_eq!(first + cold.read, next);
                self.answer_fetches();
                self.range.fill(self.answers.pop().expect("it has sent for the cold row"));
            }
        }
        keys.truncate(self.dice.random_range(0..=keys.len()));
        handles.resize(keys.len(), RowHandle::default());
        keys.extend((0..self.dice.random_range(0..10)).map(|_| self.key()));
        handles.resize(keys.len(), RowHandle::default());
        let mut row = || {
            let bytes = [4, 12, 40, 700][self.dice.random_range(0..4)];
            let row = vec![self.dice.random::<u8>(); self.dice.random_range(1..bytes)];
            self.dice.random_ratio(2, 3).then_some(row)
        };
        let rows = Vec::from_iter(keys.iter().map(|_| row()));
        let writes = keys.iter().zip(handles).zip(&rows);
        let writes = writes.map(|((key, handle), row)| (&key[..], handle, row.as_deref()));
        self.range.write(self.epoch, writes.clone());
        for (key, _, row) in writes {
            apply(&mut self.model, key, row);
        }
        if self.dice.random_ratio(1, 3) {
            self.save();
        }
        self.epoch = self.epoch.next();
    }

    fn save(&mut self) {
        self.range.save(self.epoch);
        let tables = self.range.saved(self.epoch).unwrap().tables;
        for table in &tables {
            assert_eq!(table.iter().count(), table.writes);
            table.iter().for_each(|(key, row)| apply(&mut self.saved, key, row));
        }
        assert_eq!(self.saved, self.model);
        self.unstored.push_back(self.epoch);
    }

    fn store_checkpoint(&mut self) {
        let Some(checkpoint) = self.unstored.pop_front() else { return };
        for table in self.range.saved(checkpoint).unwrap().tables {
            table.iter().for_each(|(key, row)| apply(&mut self.store.lock().unwrap(), key, row));
        }
        self.range.forget_stored(checkpoint);
    }

    fn move_table(&mut self) {
        let table = TableId(self.dice.random_range(0..2));
        let is_resident = &mut self.is_resident[usize::from(table.0)];
        let mut store = self.store.lock().unwrap();
        if *is_resident {
            store.retain(|key, _| table_of(key) != table);
            for (slot, rows) in (0..).zip(self.range.evict(table)) {
                let whole = |key: &[u8]| [&[table.0, 0, slot], key].concat();
                store.extend(rows.iter().map(|(key, row)| (whole(key), row.to_vec())));
            }
        } else if self.answers.is_empty() {
            let slot = |slot| {
                let rows =
                    store.iter().filter(|(key, _)| (table_of(key), slot_of(key)) == (table, slot));
                let rows = rows.map(|(key, row)| (&key[KEY_PREFIX_BYTES..], &row[..]));
                SlotRows::of(rows, table.0 == 1, slot.into())
            };
            let slots = (0..SLOTS).map(slot).collect();
            let (spare_bytes, most_slot_bytes) = (usize::MAX, usize::MAX);
            self.range.adopt(ResidentTable {
                table,
                slots,
                spare_bytes,
                most_slot_bytes,
                is_settled: false,
            });
        } else {
            return;
        }
        *is_resident ^= true;
    }
}

#[test]
fn rows_read_as_last_written_whatever_happens_between_finding_and_reading() {
    for seed in 0..60 {
        let mut rig = Rig::new(seed);
        for _ in 0..600 {
            match rig.dice.random_range(0..20) {
                0..5 if rig.window.len() < 8 => rig.find(),
                0..10 => rig.run(),
                10..15 if !rig.answers.is_empty() => {
                    let index = rig.dice.random_range(0..rig.answers.len());
                    rig.range.fill(rig.answers.swap_remove(index));
                }
                10..19 => rig.store_checkpoint(),
                _ => rig.move_table(),
            }
            rig.answer_fetches();
            let key = rig.key();
            let row = rig.range.get(&key, LedgerTime::START);
            assert!(row.is_none_or(|row| row == rig.model.get(&key).map(Vec::as_slice)), "{seed}");
        }
    }
}
