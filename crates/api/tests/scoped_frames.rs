//! Events that look rows up, and keep indexes, come to the same in a frame as one at a time, however
//! late their rows are fetched.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ledgerline_api::erased::{
    Declaration, Effects, EventHead, EventPayload, Frame, FrameSettings, LookUps, PackedKeys,
    Progress, RowWrite, Span, StreamId, TableId, Unguarded, end_of, table_of,
};
use ledgerline_api::{Application, Event, Index, Keys, Rejection, Table, Transaction};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

#[derive(Debug, Default, Serialize, Deserialize)]
struct Item {
    tag: u64,
    text: String,
}

const ITEMS: Table<(u64, u64), Item> = Table::new("items", &["shelf", "place"]).ordered_under(1);
const LINKS: Table<u64, Item> = Table::new("links", &["id"]);
const BY_TAG: Index<u64, Item, u64> = Index::new("by_tag", LINKS, &["tag"]).unique();

/// Does what its number says.
#[derive(Deserialize)]
struct Step {
    number: u64,
}

impl Step {
    fn choice(&self, index: u64, choices: u64) -> u64 {
        xxh3_64(&(self.number << 8 | index).to_le_bytes()) % choices
    }
}

impl Event for Step {
    type Output = u64;

    fn declare(&self, keys: &mut Keys) {
        let (shelf, place) = (self.choice(1, 3), self.choice(2, 24));
        match self.choice(0, 8) {
            0 => keys.read_write(ITEMS, &(shelf, place)),
            1 => keys.read_write(LINKS, &place),
            2 | 3 => keys.read_write_any(LINKS).read_by(BY_TAG, &place),
            _ => keys.read_write_under(ITEMS, &shelf),
        };
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<u64, Rejection> {
        let (shelf, place) = (self.choice(1, 3), self.choice(2, 24));
        let text = "x".repeat([0, 10, 3000][self.choice(3, 3) as usize]);
        let item = Item { tag: self.choice(4, 40), text };
        let seen = match self.choice(0, 8) {
            0 => {
                let before = transaction.get(ITEMS, &(shelf, place));
                transaction.put(ITEMS, &(shelf, place), &item);
                format!("{before:?}")
            }
            1 => {
                transaction.put(LINKS, &place, &item);
                String::new()
            }
            2 => {
                let next = transaction.get(LINKS, &place).map_or(0, |row| row.tag % 24);
                let seen = transaction.get_many(LINKS, [next, next + 1, next + 2]);
                transaction.put(LINKS, &next, &item);
                format!("{seen:?}")
            }
            3 => {
                let found = transaction.get_by(BY_TAG, &place);
                found.iter().for_each(|(key, _)| transaction.delete(LINKS, key));
                format!("{found:?}")
            }
            4 => {
                let first = transaction.first(ITEMS, &shelf, 2);
                first.iter().take(1).for_each(|(key, _)| transaction.delete(ITEMS, key));
                format!("{first:?} {:?}", transaction.first(ITEMS, &shelf, 3))
            }
            5 => {
                transaction.put(ITEMS, &(shelf, place), &item);
                String::new()
            }
            _ => {
                let last = transaction.last(ITEMS, &shelf, 1 + self.choice(5, 4) as usize);
                let next = last.first().map_or(0, |((_, place), _)| place + 1);
                (0..3).for_each(|_| transaction.put(ITEMS, &(shelf, next), &item));
                format!("{last:?}")
            }
        };
        if self.choice(6, 8) == 0 { Err("aborted".into()) } else { Ok(xxh3_64(seen.as_bytes())) }
    }
}

type Rows = BTreeMap<Vec<u8>, Vec<u8>>;
/// A key, its row before if its table is captured, and its row after.
type Write = (Vec<u8>, Option<Vec<u8>>, Option<Vec<u8>>);
const CAPTURED: TableId = TableId(0);

fn store(rows: &mut Rows, key: &[u8], row: Option<&[u8]>) -> Option<Vec<u8>> {
    match row {
        Some(row) => rows.insert(key.to_vec(), row.to_vec()),
        None => rows.remove(key),
    }
}

fn packed(application: &Application, number: u64) -> Vec<u8> {
    let (event, mut declaration) = (format!(r#"{{"number":{number}}}"#), Declaration::default());
    application.declare(StreamId(0), EventPayload::Value(event.as_bytes()), &mut declaration);
    declaration.packed().to_vec()
}

fn apply_alone(application: &Application, packed: &[u8], rows: &mut Rows) -> (String, Vec<Write>) {
    let keys = Vec::from_iter(PackedKeys(packed).map(|(key, _)| key));
    let (row, mut effects) = (|index: usize| LookUps::get(rows, keys[index]), Effects::default());
    application.apply_in_scopes(StreamId(0), (packed, keys.len()), &row, Some(rows), &mut effects);
    let writes = effects.writes().map(|(index, after)| {
        let key = effects.key(index);
        let before = store(rows, key, after).filter(|_| table_of(key) == CAPTURED);
        (key.to_vec(), before, after.map(Vec::from))
    });
    (effects.outcome().read().unwrap().members(), writes.collect())
}

/// Has only the rows and spans that were missed before the last round.
struct Rounds<'a> {
    rows: &'a Rows,
    fetched: BTreeSet<Result<Vec<u8>, Span>>,
    missed: RefCell<BTreeSet<Result<Vec<u8>, Span>>>,
    has_missed: Cell<bool>,
}

impl Rounds<'_> {
    fn has(&self, look_up: Result<Vec<u8>, Span>) -> bool {
        let has = self.fetched.contains(&look_up);
        if !has {
            self.has_missed.set(true);
            self.missed.borrow_mut().insert(look_up);
        }
        has
    }
}

impl LookUps for Rounds<'_> {
    fn get(&self, key: &[u8]) -> Option<&[u8]> {
        self.has(Ok(key.to_vec())).then(|| LookUps::get(self.rows, key))?
    }

    fn scan(&self, span: &Span) -> Vec<(&[u8], &[u8])> {
        if self.has(Err(span.clone())) { self.rows.scan(span) } else { Vec::new() }
    }

    fn has_missed(&self) -> bool {
        self.has_missed.get()
    }

    fn begin_event(&self) {
        self.has_missed.set(false);
    }
}

/// Runs frames of so many events, checks them against events alone, and returns how many rounds they took.
fn rounds_with(events: u64, scouts: bool) -> usize {
    let builder = Application::builder("steps", 1).table(ITEMS).table(LINKS).index(BY_TAG);
    let application = Arc::new(builder.stream::<Step>("steps", 1).build().unwrap());
    let (mut expected, mut rows, mut rounds) = (Rows::new(), Rows::new(), 0);
    let mut frame = Frame::new(application.clone());
    for first in (0..1200).step_by(events as usize) {
        let captured = [CAPTURED].into_iter().collect();
        frame.begin(FrameSettings {
            transaction_bytes: usize::MAX,
            captured,
            ..Default::default()
        });
        frame.watch_table(CAPTURED);
        let all =
            Vec::from_iter((first..first + events).map(|number| packed(&application, number)));
        let mut slots = BTreeMap::new();
        for packed in &all {
            let uses = Vec::from_iter(PackedKeys(packed).map(|(key, _)| {
                let add = || frame.add_row(table_of(key), LookUps::get(&rows, key));
                *slots.entry(key).or_insert_with(add)
            }));
            let head = EventHead { stream: StreamId(0), position: 0, partition: 0, offset: 0 };
            frame.add_event(head, packed, uses).unwrap();
        }
        let (fetched, missed, has_missed) = Default::default();
        let mut before = Rounds { rows: &rows, fetched, missed, has_missed };
        while frame.apply(usize::MAX, usize::MAX, Some(&before), &Unguarded) == Progress::Missed {
            if scouts {
                frame.scout((usize::MAX, usize::MAX), &before, || true, &Unguarded);
            }
            before.fetched.append(before.missed.get_mut());
            rounds += 1;
        }
        for (event, packed) in all.iter().enumerate() {
            let writes = frame.writes(event).map(|RowWrite { key, before, after, .. }| {
                let before = before.filter(|_| table_of(key) == CAPTURED);
                (key.to_vec(), before.map(Vec::from), after.map(Vec::from))
            });
            let found = (frame.outcome(event).read().unwrap().members(), writes.collect());
            assert!(found == apply_alone(&application, packed, &mut expected), "{first} + {event}");
        }
        if let Some(parent) = expected.keys().next().and_then(|key| application.parent_of(key)) {
            let (start, end) = (parent.to_vec(), end_of(parent));
            let span = Span { start, end, is_descending: false, most_rows: 5 };
            assert!(
                table_of(parent) != CAPTURED
                    || frame.view(&rows).scan(&span) == expected.scan(&span)
            );
        }
        for (key, slot) in slots.into_iter().chain(frame.changed_in_scopes()) {
            if frame.is_changed(slot) {
                store(&mut rows, key, frame.row(slot));
            }
        }
        assert!(rows == expected, "after {first}");
    }
    rounds
}

#[test]
fn look_ups_see_what_the_frame_has_written() {
    for events in [1, 6, 200] {
        rounds_with(events, false);
    }
}

#[test]
fn scouts_save_rounds_and_leave_nothing_behind() {
    rounds_with(6, true);
    let (without, with) = (rounds_with(200, false), rounds_with(200, true));
    assert!(3 * with < without, "{with} rounds, and {without} without scouts");
}
