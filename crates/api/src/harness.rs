//! A ledger in a map, for testing an application without any server.
//!
//! It makes the same two calls as the engine, one event at a time. The engine promises the results
//! of just such a serial run.

use std::collections::BTreeMap;
use std::time::Duration;

use serde_json::Value;

use crate::erased::{
    Cell, Declaration, Effects, EventPayload, LedgerTime, RowError, Slots, TableSchema, table_of,
};
use crate::{Application, Record, Table, stored};

/// Runs an application in memory. It is for tests, so a name or table that the application lacks
/// makes it panic.
pub struct Harness {
    application: Application,
    rows: BTreeMap<Vec<u8>, Vec<u8>>,
    /// When each row of an expiring table goes.
    deadlines: BTreeMap<Vec<u8>, LedgerTime>,
    time: LedgerTime,
    declaration: Declaration,
    effects: Effects,
}

impl Harness {
    /// A ledger with empty tables.
    pub fn new(application: Application) -> Self {
        let (rows, deadlines, declaration, effects) = Default::default();
        Self { application, rows, deadlines, time: LedgerTime::START, declaration, effects }
    }

    /// Lets time pass, so that rows [expire](Table::expires_after). Nothing else moves it.
    pub fn pass_time(&mut self, span: Duration) {
        self.time = self.time.plus(span);
        for (key, _) in self.deadlines.extract_if(.., |_, deadline| *deadline <= self.time) {
            self.rows.remove(&key);
        }
    }

    /// Runs one event and returns its result, which lacks only `offset`, `epoch` and `position`.
    #[track_caller]
    pub fn send(&mut self, stream: &str, event: impl AsRef<[u8]>) -> Value {
        self.send_payload(stream, EventPayload::Value(event.as_ref()))
    }

    /// Like [`send`](Self::send), for any record that a source may hold.
    #[track_caller]
    pub fn send_payload(&mut self, stream: &str, event: EventPayload) -> Value {
        let Self { application, rows, declaration, effects, .. } = self;
        let mut writes = Vec::new();
        let Some(stream) = application.stream_named(stream) else {
            panic!("the application has no stream {stream}");
        };
        application.declare(stream, event, declaration);
        let outcome = declaration.rejection().unwrap_or_else(|| {
            let keys: Vec<&[u8]> = declaration.keys().map(|(key, _)| key).collect();
            let row = |index: usize| rows.get(keys[index]).map(Vec::as_slice);
            application.apply(stream, declaration.packed(), keys.len(), &row, effects);
            for (index, row) in effects.writes() {
                writes.push((keys[index].to_vec(), row.map(<[u8]>::to_vec)));
            }
            effects.outcome()
        });
        let mut result: Value = serde_json::from_slice(&[b"{", outcome, b"}"].concat())
            .expect("an outcome is a list of JSON members");
        if let Some(id) = declaration.id() {
            result["id"] = id.into();
        }
        writes.into_iter().for_each(|(key, row)| self.write(key, row));
        result
    }

    /// Reads a row.
    #[track_caller]
    pub fn get<K: Record, R: Record>(&self, table: Table<K, R>, key: &K) -> Option<R> {
        let row = self.rows.get(&self.stored_key(table, key))?;
        Some(stored::read(row).expect("the row's type can read what it wrote"))
    }

    /// Inserts or replaces a row, outside any transaction.
    #[track_caller]
    pub fn put<K: Record, R: Record>(&mut self, table: Table<K, R>, key: &K, row: &R) {
        let mut bytes = Vec::new();
        stored::append(row, &mut bytes).expect("the row can be stored");
        self.write(self.stored_key(table, key), Some(bytes));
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
            self.write(key, Some(row));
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
        match row {
            Some(row) => self.rows.insert(key, row),
            None => self.rows.remove(&key),
        };
    }

    #[track_caller]
    fn stored_key<K: Record, R: Record>(&self, table: Table<K, R>, key: &K) -> Vec<u8> {
        let mut bytes = Vec::new();
        TableSchema::append_key(self.application.tables(), table, key, Slots::Placed, &mut bytes)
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

fn header(table: &TableSchema) -> String {
    Vec::from_iter(table.columns().iter().map(|column| column.name)).join(",")
}
