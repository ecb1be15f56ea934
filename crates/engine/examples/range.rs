//! Prints what finding, reading and writing rows cost, for a load like Tallyway's on one thread.
//!
//! Each event reads and writes three resident rows, chosen evenly, and adds one row to a table that is
//! not resident. The filter of that table costs nothing here. The arguments are the millions of rows in
//! each of the three tables, the events in an epoch, and which tables are ordered: `none`, the `resident`
//! ones, or the `appended` one.

use std::collections::VecDeque;
use std::sync::Arc;

use ledgerline_api::erased::{KEY_PREFIX_BYTES, LedgerTime, SLOTS, TableId, slot_of};
use ledgerline_api::{Application, Event, Keys, Rejection, Table, Transaction};
use ledgerline_engine::{KeyFilter, RangeRows, ResidentTable, RowHandle, Setup, SlotRows};
use ledgerline_protocol::codec::Put;
use ledgerline_protocol::{Epoch, Layout, NodeId, RangeId, Settings, ShardId};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const RANGES: u16 = 16;
const SLOTS_PER_RANGE: u16 = SLOTS / RANGES;
const RESIDENT_TABLES: u8 = 3;
/// What each table's rows are written with. Resident ones begin with 10, so the first table's grow.
const ROW_BYTES: [usize; 4] = [13, 10, 10, 20];
/// So many epochs are read before the first is written.
const WINDOW: usize = 4;
const EVENTS_PER_CHECKPOINT: usize = 6_000_000;
const CHECKPOINTS: usize = 3;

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

/// One epoch's keys in one range.
#[derive(Default)]
struct Column {
    bytes: Vec<u8>,
    ends: Vec<u32>,
    handles: Vec<RowHandle>,
}

fn keys<'a>(bytes: &'a [u8], ends: &'a [u32]) -> impl Iterator<Item = &'a [u8]> {
    ends.iter()
        .scan(0, |start, &end| Some(&bytes[std::mem::replace(start, end) as usize..end as usize]))
}

fn stored_key(table: u8, own: &[u8]) -> Vec<u8> {
    [&[table][..], &(xxh3_64(own) as u16 % SLOTS).to_be_bytes(), own].concat()
}

fn account_key(table: u8, id: u64) -> Vec<u8> {
    stored_key(table, &(id.wrapping_mul(0x9e37_79b9_7f4a_7c15) << 8 | 7).to_le_bytes())
}

fn new_ranges(rows: u64, ordered: &str) -> Vec<RangeRows> {
    let is_ordered = ordered == "resident";
    let mut application = Application::builder("rows", 1);
    for name in ["a", "b", "c"] {
        let table = Table::<(u32, u32), Value>::new(name, &["parent", "id"]);
        application = application.table(if is_ordered { table.ordered_under(1) } else { table });
    }
    let entries = Table::<(u32, u32), Value>::new("entries", &["parent", "id"]);
    let application =
        application.table(if ordered == "appended" { entries.ordered_under(1) } else { entries });
    let application = application.stream::<Nothing>("events", 1).build().unwrap();
    let setup = Setup {
        layout: Layout::new(&application, 1, 1, 1),
        application: Arc::new(application),
        ledger: 1,
        configuration: 0,
        node: NodeId { shard: ShardId(0), replica: 0 },
        settings: Settings { unsaved_bytes: 8 << 30, ..Settings::default() },
        spill: Default::default(),
        filter: KeyFilter::new(|keys| vec![true; keys.len()]),
        issuer: Default::default(),
    };
    let mut ids = vec![Vec::new(); SLOTS.into()];
    (0..rows).for_each(|id| ids[usize::from(slot_of(&account_key(0, id)))].push(id));
    let mut bytes = 0;
    let mut range = |number: u16| {
        let slots = number * SLOTS_PER_RANGE..(number + 1) * SLOTS_PER_RANGE;
        let mut range = RangeRows::new(&setup, RangeId(number), slots.clone(), RANGES.into());
        let slot = |slot: u16| {
            let mut keys =
                Vec::from_iter(ids[usize::from(slot)].iter().map(|&id| account_key(0, id)));
            keys.sort();
            let rows = keys.iter().map(|key| (&key[KEY_PREFIX_BYTES..], &[1; 10][..]));
            SlotRows::of(rows, is_ordered, slot.into())
        };
        for table in (0..RESIDENT_TABLES).map(TableId) {
            let slots = Vec::from_iter(slots.clone().map(slot));
            bytes += slots.iter().map(SlotRows::memory_bytes).sum::<usize>();
            let (spare_bytes, most_slot_bytes) = (usize::MAX, usize::MAX);
            range.adopt(ResidentTable {
                table,
                slots,
                spare_bytes,
                most_slot_bytes,
                is_settled: true,
            });
        }
        range
    };
    let ranges = (0..RANGES).map(&mut range).collect();
    println!("{:.1} bytes a resident row", bytes as f64 / rows as f64 / f64::from(RESIDENT_TABLES));
    ranges
}

fn new_epoch(events: usize, rows: u64, dice: &mut SmallRng) -> Vec<Column> {
    let mut columns = Vec::from_iter((0..RANGES).map(|_| Column::default()));
    for _ in 0..events {
        let entry = stored_key(RESIDENT_TABLES, &dice.random::<u128>().to_le_bytes());
        let accounts =
            (0..RESIDENT_TABLES).map(|table| account_key(table, dice.random_range(0..rows)));
        for key in accounts.chain([entry]) {
            let column = &mut columns[usize::from(slot_of(&key) / SLOTS_PER_RANGE)];
            column.bytes.extend(key);
            column.ends.push(column.bytes.len() as u32);
            column.handles.push(RowHandle::default());
        }
    }
    columns
}

/// Adds the thread's CPU time for some work to a total.
fn timed(total_ns: &mut i64, work: impl FnOnce()) {
    let now = || {
        let time = clock_gettime(ClockId::ThreadCPUTime);
        time.tv_sec * 1_000_000_000 + time.tv_nsec
    };
    let start = now();
    work();
    *total_ns += now() - start;
}

fn main() {
    let number =
        |place, default| std::env::args().nth(place).map_or(default, |it| it.parse().unwrap());
    let (rows, events) = (number(1, 10) as u64 * 1_000_000, number(2, 16_384));
    let mut ranges = new_ranges(rows, &std::env::args().nth(3).unwrap_or_default());
    let (mut dice, mut window, mut loan) =
        (SmallRng::seed_from_u64(1), VecDeque::new(), Vec::new());
    let (mut epoch, epochs) = (Epoch(0), EVENTS_PER_CHECKPOINT / events);
    for _ in 0..CHECKPOINTS {
        let ([mut find, mut read, mut write], last_checkpoint) = ([0; 3], epoch);
        for step in 0..epochs {
            epoch = epoch.next();
            let mut columns = new_epoch(events, rows, &mut dice);
            for (range, Column { bytes, ends, handles }) in ranges.iter_mut().zip(&mut columns) {
                timed(&mut find, || range.find(epoch, keys(bytes, ends).zip(&mut *handles), 64));
                loan.clear();
                timed(&mut read, || {
                    let keys = keys(bytes, ends).zip(&mut *handles);
                    let lend = |_, row: Option<&[u8]>| {
                        loan.put_optional(row);
                        true
                    };
                    range.read((epoch, LedgerTime::START), keys, 1, lend).unwrap();
                });
            }
            window.push_back(columns);
            let columns = if window.len() == WINDOW { window.pop_front() } else { None };
            for (range, column) in ranges.iter_mut().zip(columns.iter().flatten()) {
                let row = [epoch.0 as u8; 20];
                let row = |key: &[u8]| &row[..ROW_BYTES[usize::from(key[0])]];
                let writes = keys(&column.bytes, &column.ends).zip(&column.handles);
                let writes = writes.map(|(key, &handle)| (key, handle, Some(row(key))));
                timed(&mut write, || range.write(epoch, writes));
            }
            // The state store takes a third of the time between two checkpoints.
            if step == epochs / 3 {
                ranges.iter_mut().for_each(|range| range.forget_stored(last_checkpoint));
            }
        }
        timed(&mut write, || ranges.iter_mut().for_each(|range| range.save(epoch)));
        let [find, read, write] = [find, read, write].map(|ns| ns / (epochs * events) as i64);
        println!(
            "ns an event: find {find}, read {read}, write {write}, all {}",
            find + read + write
        );
    }
}
