//! A ledger in a map, for testing an application without any server.
//!
//! It makes the same two calls as the engine, one event at a time. The engine promises the results
//! of just such a serial run. A real ledger runs each event on several replicas and again in
//! recovery, so the harness too runs it several times, and fails if the runs differ.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde_json::Value;

use crate::captured::Captured;
use crate::erased::{
    CalendarTime, Cell, Declaration, Effects, EventPayload, Firing, IndexSchema, KEY_PREFIX_BYTES,
    LedgerTime, LookUps, Metadata, RowError, StreamId, TableSchema, table_of, write_headers,
};
use crate::unfetched::{LookUp, Unfetched};
use crate::{
    Application, Change, Emitted, Index, Output, Record, Table, Timestamp, columns, panics,
};

/// How often each event runs. A `HashMap` of two entries has one order in all of them once in 32,768
/// events.
const RUNS: usize = 16;
/// How many of a thread's events have their runs a millisecond apart. More would slow long tests.
const SPACED_EVENTS: u32 = 200;
/// 2030-01-01T00:00:00Z.
const START: CalendarTime = CalendarTime(1_893_456_000_000);
/// Events that set off so many others, while no time passes, are taken for a loop.
const MOST_AT_ONE_TIME: usize = 10_000;

/// Runs an application in memory. It is for tests, so a name or table that the application lacks
/// makes it panic.
pub struct Harness {
    application: Application,
    rows: BTreeMap<Vec<u8>, Vec<u8>>,
    /// When each row of an expiring table goes.
    deadlines: BTreeMap<Vec<u8>, LedgerTime>,
    time: LedgerTime,
    /// The firing of each timer, earliest first.
    timers: BTreeSet<(CalendarTime, Vec<u8>)>,
    declaration: Declaration,
    effects: Effects,
    captured: Captured,
}

/// All that replicas must agree on about one event.
struct Run {
    id: Option<String>,
    keys: Vec<(Vec<u8>, bool)>,
    packed: Vec<u8>,
    outcome: String,
    emitted: Vec<u8>,
    writes: Changed,
    /// What each attempt missed and wrote, while the rows in its scopes had yet to be fetched.
    attempts: Vec<(BTreeSet<LookUp>, Changed)>,
}

/// Without this, all runs of a handler that reads the clock would see the same millisecond.
fn let_the_clock_move() {
    thread_local!(static LEFT: std::cell::Cell<u32> = const { std::cell::Cell::new(SPACED_EVENTS) });
    if let Some(left) = LEFT.get().checked_sub(1) {
        LEFT.set(left);
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// Keys and their new rows, by table and then by key.
type Changed = Vec<(Vec<u8>, Option<Vec<u8>>)>;

fn changed(effects: &Effects) -> Changed {
    let copy = |(index, row): (_, Option<&[u8]>)| (effects.key(index).to_vec(), row.map(Vec::from));
    let mut all: Changed = effects.writes().map(copy).collect();
    all.sort_by(|(a, _), (b, _)| {
        (a[0], &a[KEY_PREFIX_BYTES..]).cmp(&(b[0], &b[KEY_PREFIX_BYTES..]))
    });
    all
}

impl Run {
    fn difference(&self, other: &Run) -> Option<String> {
        Some(if self.outcome != other.outcome {
            format!("gave different results, {{{}}} and {{{}}}", self.outcome, other.outcome)
        } else if self.id != other.id {
            format!("had different ids, {:?} and {:?}", self.id, other.id)
        } else if self.keys != other.keys {
            "declared different keys".into()
        } else if self.packed != other.packed {
            "were packed into different bytes by their codec".into()
        } else if self.writes != other.writes {
            "wrote different rows".into()
        } else if self.emitted != other.emitted {
            "emitted different records".into()
        } else if self.attempts != other.attempts {
            "looked up or wrote different rows before those were all fetched".into()
        } else {
            return None;
        })
    }
}

impl Harness {
    /// A ledger with empty tables, at the start of the year 2030.
    pub fn new(mut application: Application) -> Self {
        application.read_back_everything();
        let (rows, deadlines, timers, declaration, effects, captured) = Default::default();
        Self {
            application,
            rows,
            deadlines,
            time: LedgerTime::START,
            timers,
            declaration,
            effects,
            captured,
        }
    }

    /// The time that [`Transaction::now`](crate::Transaction::now) gives.
    pub fn now(&self) -> Timestamp {
        calendar_at(self.time).into()
    }

    /// Lets time pass, so that rows [expire](Table::expires_after) and timers fire, each at its own
    /// time. Nothing else moves it. Enqueued events run here too, even if `span` is zero.
    ///
    /// Returns the results of those events, in order. It panics if they go on enqueuing each other.
    #[track_caller]
    pub fn pass_time(&mut self, span: Duration) -> Vec<Value> {
        let (end, mut results) = (self.time.plus(span), Vec::new());
        let mut most = self.timers.len() + MOST_AT_ONE_TIME;
        while let Some((due, firing)) = self.timers.first().cloned()
            && due <= calendar_at(end)
        {
            if due > calendar_at(self.time) {
                self.move_time(LedgerTime(due.0 - START.0));
                most = results.len() + self.timers.len() + MOST_AT_ONE_TIME;
            }
            assert!(results.len() < most, "events go on enqueuing each other while no time passes");
            let stream =
                Firing::read(&firing).and_then(|it| self.application.stream_of_timer(it.key));
            let stream = &self.application.streams()[usize::from(stream.expect("it is a timer").0)];
            results.push(self.send_payload(&stream.name.clone(), EventPayload::Firing(&firing)));
        }
        self.move_time(end);
        results
    }

    fn move_time(&mut self, time: LedgerTime) {
        self.time = time;
        for (key, _) in self.deadlines.extract_if(.., |_, deadline| *deadline <= self.time) {
            self.captured.note_write(&key, self.rows.remove(&key).as_ref(), None);
        }
    }

    /// Runs one event and returns its result, which lacks only `offset`, `epoch` and `position`.
    ///
    /// The event is parsed and run several times on the same rows, and takes effect once. If the
    /// runs differ, as replicas then would, this panics.
    #[track_caller]
    pub fn send(&mut self, stream: &str, event: impl AsRef<[u8]>) -> Value {
        self.send_payload(stream, EventPayload::Value(event.as_ref()))
    }

    /// Like [`send`](Self::send), for any record that a source may hold.
    #[track_caller]
    pub fn send_payload(&mut self, stream: &str, event: EventPayload) -> Value {
        self.send_whole(stream, (Metadata::NONE, event))
    }

    /// Like [`send`](Self::send), for a record with a key, a time in milliseconds and headers.
    #[track_caller]
    pub fn send_record(
        &mut self,
        stream: &str,
        (key, time_ms): (Option<&[u8]>, Option<u64>),
        headers: &[(&str, &[u8])],
        event: impl AsRef<[u8]>,
    ) -> Value {
        let raw_headers = &mut Vec::new();
        write_headers(
            headers.iter().map(|(name, value)| (name.as_bytes(), Some(*value))),
            raw_headers,
        );
        let metadata = Metadata { time_ms, key, raw_headers, is_cut: false };
        self.send_whole(stream, (metadata, EventPayload::Value(event.as_ref())))
    }

    #[track_caller]
    fn send_whole(&mut self, stream: &str, event: (Metadata, EventPayload)) -> Value {
        let id = self.stream_named(stream);
        self.declaration.serial.epoch += 1;
        self.effects.now = calendar_at(self.time);
        let run = panics::reporting(true, || self.run(id, event));
        let_the_clock_move();
        if let Some(difference) = (1..RUNS).find_map(|_| run.difference(&self.run(id, event))) {
            panic!(
                "two runs of one event of {stream} {difference}, so replicas would disagree. Look for \
                 a clock, randomness, global state, or something that depends on a HashMap's order"
            );
        }
        let mut result: Value = serde_json::from_str(&format!("{{{}}}", run.outcome))
            .expect("an outcome is a list of JSON members");
        if let Some(id) = run.id {
            result["id"] = id.into();
        }
        self.captured.note_emitted(&run.emitted);
        for (key, row) in run.writes {
            self.captured.note_write(&key, self.rows.get(&key), row.as_ref());
            self.write(key, row);
        }
        result
    }

    /// The records that events have emitted to an output since the last call, in order.
    #[track_caller]
    pub fn take_emitted<V>(&mut self, output: Output<V>) -> Vec<Emitted> {
        match self.application.outputs().iter().position(|it| it.name == output.name) {
            Some(index) => self.captured.take_emitted(index),
            None => panic!("the application has no output {}", output.name),
        }
    }

    /// What a table's change feed would have shown since the last call, in order.
    #[track_caller]
    pub fn take_changes<K: Record, R: Record>(&mut self, table: Table<K, R>) -> Vec<Change<K, R>> {
        self.captured.take_changes(schema(&self.application, table.name))
    }

    /// The first result of an id, if a stream that runs each id
    /// [once](crate::ApplicationBuilder::once_per_id) remembers it.
    #[track_caller]
    pub fn outcome(&self, stream: &str, id: &str) -> Option<Value> {
        let schema = &self.application.streams()[usize::from(self.stream_named(stream).0)];
        let Some(outcomes) = schema.outcomes() else { panic!("stream {stream} keeps no outcomes") };
        let find = |(id, key): (String, Vec<u8>)| Some((id, self.rows.get(&key)?));
        let (id, row) = outcomes.keys_for(id).into_iter().find_map(find)?;
        let json = outcomes.to_json(&id, row);
        Some(json.and_then(|it| serde_json::from_str(&it).ok()).expect("an outcome is JSON"))
    }

    #[track_caller]
    fn stream_named(&self, name: &str) -> StreamId {
        match self.application.stream_named(name) {
            Some(stream) => stream,
            None => panic!("the application has no stream {name}"),
        }
    }

    fn run(&mut self, stream: StreamId, event: (Metadata, EventPayload)) -> Run {
        let Self { application, rows, declaration, effects, .. } = self;
        application.declare_record(stream, event, declaration);
        let keys = Vec::from_iter(declaration.keys().map(|(key, writes)| (key.to_vec(), writes)));
        let (rows, mut writes, mut attempts) = (&*rows, Vec::new(), Vec::new());
        let outcome = declaration.rejection().unwrap_or_else(|| {
            let row = |index: usize| rows.get(&keys[index].0).map(Vec::as_slice);
            let apply = |in_scopes: &dyn LookUps, effects: &mut Effects| {
                let event = (declaration.packed(), keys.len());
                application.apply_in_scopes(stream, event, &row, Some(in_scopes), effects);
                changed(effects)
            };
            writes = apply(rows, effects);
            let (mut unfetched, mut discarded) = (Unfetched::new(rows), Effects::default());
            let mut may_miss = keys.iter().any(|(key, _)| application.is_scope(key));
            discarded.now = effects.now;
            while may_miss {
                let guess = panics::quietly(|| apply(&unfetched, &mut discarded));
                may_miss = unfetched.has_missed();
                attempts.push((unfetched.fetch(), guess));
            }
            effects.outcome()
        });
        let id = declaration.id().map(str::as_bytes).or(outcome.id());
        let id = id.map(|id| String::from_utf8_lossy(id).into_owned());
        let packed = declaration.packed().to_vec();
        let outcome = outcome.read().expect("it was just written");
        Run {
            id,
            keys,
            packed,
            outcome: outcome.members(),
            emitted: outcome.emitted.into(),
            writes,
            attempts,
        }
    }

    /// Reads a row.
    #[track_caller]
    pub fn get<K: Record, R: Record>(&self, table: Table<K, R>, key: &K) -> Option<R> {
        let row = self.rows.get(&self.stored_key(table, key))?;
        let row = schema(&self.application, table.name).read_as::<K, R>(row);
        Some(row.expect("the row's type can read what is stored"))
    }

    /// Inserts or replaces a row, outside any transaction.
    #[track_caller]
    pub fn put<K: Record, R: Record>(&mut self, table: Table<K, R>, key: &K, row: &R) {
        let mut bytes = Vec::new();
        if let Err(error) = columns::append_row(row, &mut bytes) {
            panic!("a row of {} can't be stored: {error}", table.name);
        }
        let (key, schema) = (self.stored_key(table, key), schema(&self.application, table.name));
        if let Some(count) =
            schema.columns_known_to::<K, R>().filter(|_| !schema.has_types::<K, R>())
        {
            let whole = schema.widen((&bytes, count), self.rows.get(&key).map(Vec::as_slice));
            bytes = whole.expect("the table's own type accepts the row");
        }
        self.load(key, bytes).unwrap_or_else(|error| panic!("{error}"));
    }

    /// The rows that have a value, in the index's order.
    #[track_caller]
    pub fn rows_by<K: Record, R: Record, V: Record>(
        &self,
        index: Index<K, R, V>,
        value: &V,
    ) -> Vec<(K, R)> {
        let schemas @ (_, table) =
            index.schemas(self.application.tables()).expect("the application has this index");
        let Ok(Some(prefix)) = index.prefix_of(schemas, value) else { return Vec::new() };
        let entries = self.rows.range(prefix.clone()..).take_while(|it| it.0.starts_with(&prefix));
        let row = |entry: &[u8]| {
            let key = IndexSchema::key_in(entry)?;
            table.read_key(key).ok().zip(table.read_as::<K, R>(self.rows.get(key)?))
        };
        entries.map(|(_, entry)| row(entry).expect("an entry has its row")).collect()
    }

    /// Writes a row outside any transaction, and its entries.
    fn load(&mut self, key: Vec<u8>, row: Vec<u8>) -> Result<(), RowError> {
        let (tables, mut writes) = (self.application.tables(), Vec::new());
        let table = &tables[usize::from(table_of(&key).0)];
        for index in table.indexes.iter().map(|id| &tables[usize::from(id.0)]) {
            let (old, mut entry) = (self.rows.get(&key), Vec::new());
            let old = old.map_or(Ok(None), |old| index.entry_for(table, (&key, old)))?;
            writes.extend(old.map(|old| (old, None)));
            let Some(new) = index.entry_for(table, (&key, &row))? else { continue };
            IndexSchema::append_entry(&key, &mut entry);
            if self.rows.get(&new).is_some_and(|holder| *holder != entry) {
                let (name, key) = (index.name(), table.key_to_text(&key)?);
                let problem =
                    format!("index {name} is unique, and `{key}` has another row's value");
                return Err(RowError::new(problem));
            }
            writes.push((new, Some(entry)));
        }
        writes.into_iter().chain([(key, Some(row))]).for_each(|(key, row)| self.write(key, row));
        Ok(())
    }

    /// Loads starting rows from CSV text that has a header line and no quoting.
    #[track_caller]
    pub fn load_csv(&mut self, table: &str, csv: &str) -> Result<(), RowError> {
        let (header, mut lines) = (header(schema(&self.application, table)), csv.lines());
        if lines.next() != Some(&header) {
            return Err(RowError::new(format!("the first line must be {header}")));
        }
        for line in lines {
            let (mut key, mut row) = Default::default();
            schema(&self.application, table).encode_text(line.split(','), &mut key, &mut row)?;
            self.load(key, row)?;
        }
        Ok(())
    }

    /// A whole table as CSV text: a header line, then unquoted rows in alphabetical order.
    #[track_caller]
    pub fn to_csv(&self, table: &str) -> String {
        let table = schema(&self.application, table);
        let mut lines = vec![header(table) + "\n"];
        for (key, row) in self.rows.iter().filter(|(key, _)| table_of(key) == table.id()) {
            let mut fields = Vec::new();
            let decoded = table.decode(key, row, |_, cell: Cell| fields.push(cell.to_string()));
            decoded.expect("the table's types can read what they wrote");
            lines.push(fields.join(",") + "\n");
        }
        lines[1..].sort();
        lines.concat()
    }

    fn write(&mut self, key: Vec<u8>, row: Option<Vec<u8>>) {
        if let Some(lifetime) = self.application.tables()[usize::from(table_of(&key).0)].lifetime()
        {
            self.deadlines.insert(key.clone(), self.time.plus(lifetime));
        }
        if self.application.stream_of_timer(&key).is_some() {
            let timer = |row: &Vec<u8>| Firing::of(&key, row).map(|it| (it.due, it.to_bytes()));
            if let Some(replaced) = self.rows.get(&key).and_then(timer) {
                self.timers.remove(&replaced);
            }
            self.timers.extend(row.as_ref().and_then(timer));
        }
        match row {
            Some(row) => self.rows.insert(key, row),
            None => self.rows.remove(&key),
        };
    }

    #[track_caller]
    fn stored_key<K: Record, R: Record>(&self, table: Table<K, R>, key: &K) -> Vec<u8> {
        let mut bytes = Vec::new();
        TableSchema::of(self.application.tables(), table)
            .and_then(|schema| schema.append_key::<K, R>(key, &mut bytes))
            .expect("the key fits a table of the application");
        bytes
    }
}

#[track_caller]
fn schema<'a>(application: &'a Application, name: &str) -> &'a TableSchema {
    match application.table_named(name) {
        Some(table) => table,
        None => panic!("the application has no table {name}"),
    }
}

fn calendar_at(time: LedgerTime) -> CalendarTime {
    CalendarTime(START.0.saturating_add(time.0))
}

fn header(table: &TableSchema) -> String {
    Vec::from_iter(table.columns().iter().map(|column| column.name)).join(",")
}
