//! A ledger in memory, which panics if an event touches anything that it has not declared.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::ops::Bound;

use ledgerline_sql::{
    Arena, Arguments, Declared, Program, Refusal, Row, Rows, Scan, Scope, Slot, Value, Verdict,
};

#[derive(Clone, Default)]
pub struct Contents<'a> {
    /// A table's rows are in the order of their keys, and an output's in that of their emission.
    pub tables: Vec<Vec<Row<'a>>>,
    /// The due time and the event of each stream's and name's timer.
    pub timers: BTreeMap<(usize, &'a str), (i64, String)>,
}

pub struct MemoryLedger<'a> {
    pub program: &'a Program,
    pub arena: &'a Arena,
    pub contents: Contents<'a>,
    pub now_millis: i64,
}

fn order<'a>(row: Row<'a>, columns: &[usize], values: &[Value<'a>]) -> Ordering {
    let orders = columns
        .iter()
        .zip(values)
        .map(|(&column, value)| row[column].compare(value).unwrap_or(Ordering::Less));
    orders.fold(Ordering::Equal, Ordering::then)
}

fn project<'a>(row: Row<'a>, columns: &[usize]) -> Vec<Value<'a>> {
    columns.iter().map(|&column| row[column]).collect()
}

impl<'a> MemoryLedger<'a> {
    pub fn new(program: &'a Program, arena: &'a Arena) -> Self {
        let contents =
            Contents { tables: vec![Vec::new(); program.tables.len()], ..Contents::default() };
        MemoryLedger { program, arena, contents, now_millis: 1_800_000_000_250 }
    }

    pub fn parse(&self, stream: &str, json: &str) -> Result<(usize, Arguments<'a>), Refusal<'a>> {
        let stream = self.program.stream_named(stream).unwrap();
        Ok((
            stream,
            self.program.streams[stream].parse(self.arena.text(json).as_bytes(), self.arena)?,
        ))
    }

    pub fn declare(&self, stream: usize, event: Arguments<'a>) -> Declared<'a> {
        let mut declared = Declared::default();
        self.program.streams[stream].declare(self.program, event, self.arena, &mut declared);
        declared
    }

    pub fn apply(
        &mut self,
        stream: usize,
        event: Arguments<'a>,
    ) -> Result<Verdict<'a>, Refusal<'a>> {
        let declared = &self.declare(stream, event);
        let slots = declared.keys().iter().map(|key| (key.table, key.key)).collect();
        let mut view = EventView { ledger: self, contents: self.contents.clone(), declared, slots };
        let verdict =
            self.program.streams[stream].apply(self.program, event, self.arena, &mut view)?;
        self.contents = view.contents;
        Ok(verdict)
    }

    /// Returns `applied` and the outputs, or the reason and any detail.
    pub fn post(&mut self, stream: &str, json: &str) -> String {
        match self
            .parse(stream, json)
            .and_then(|(stream, event)| Ok((stream, self.apply(stream, event)?)))
        {
            Ok((stream, Verdict::Applied(outputs))) => {
                let mut text = b"applied ".to_vec();
                self.program.streams[stream].write_outputs(outputs, &mut text);
                String::from_utf8(text).unwrap()
            }
            Ok((_, Verdict::Rejected(reason))) | Err(Refusal { reason, detail: None }) => {
                reason.into()
            }
            Err(Refusal { reason, detail: Some(detail) }) => format!("{reason}: {detail}"),
        }
    }
}

struct EventView<'a, 'v> {
    ledger: &'v MemoryLedger<'a>,
    contents: Contents<'a>,
    declared: &'v Declared<'a>,
    slots: Vec<(usize, Row<'a>)>,
}

impl<'a> EventView<'a, '_> {
    fn has(&self, scope: Scope, writes: bool) -> bool {
        self.declared
            .scopes()
            .iter()
            .any(|&(declared, may_write)| declared == scope && may_write >= writes)
    }

    fn has_scope(&self, table: usize, key: &[Value], writes: bool) -> bool {
        let parent =
            self.ledger.program.tables[table].parent_columns.and_then(|columns| key.get(..columns));
        self.has(Scope::Table(table), writes)
            || parent.is_some_and(|parent| self.has(Scope::Parent(table, parent), writes))
    }

    fn require_entry(&self, index: usize, values: &[Value], writes: bool) {
        let is_declared =
            self.has(Scope::Index(index), writes) || self.has(Scope::Entry(index, values), writes);
        assert!(is_declared, "undeclared entry {values:?} of index {index}: {:?}", self.declared);
    }

    fn place(&self, slot: Slot) -> Result<usize, usize> {
        let (table, key) = self.slots[slot.0];
        self.contents.tables[table]
            .binary_search_by(|row| order(row, &self.ledger.program.tables[table].key, key))
    }
}

impl<'a> Rows<'a> for EventView<'a, '_> {
    fn now_millis(&self) -> i64 {
        self.ledger.now_millis
    }

    fn read(&self, slot: Slot) -> Option<Row<'a>> {
        Some(self.contents.tables[self.slots[slot.0].0][self.place(slot).ok()?])
    }

    fn write(&mut self, slot: Slot, row: Option<Row<'a>>) -> Result<(), &'static str> {
        let (table, key) = self.slots[slot.0];
        let is_named = self.declared.keys().get(slot.0).is_some_and(|key| key.writes);
        assert!(
            is_named || self.has_scope(table, key, true),
            "undeclared write of {key:?}: {:?}",
            self.declared
        );
        let schema = &self.ledger.program.tables[table];
        assert!(row.is_none_or(|row| project(row, &schema.key) == key));
        for &index in &schema.indexes {
            let entries = [self.read(slot), row].map(|row| {
                row.map(|row| project(row, &self.ledger.program.indexes[index].columns))
            });
            for entry in entries
                .iter()
                .flatten()
                .filter(|entry| entries[0] != entries[1] && !entry.contains(&Value::Null))
            {
                self.require_entry(index, entry, true);
            }
        }
        let place = self.place(slot);
        let replaced = place.map_or_else(|at| at..at, |at| at..at + 1);
        self.contents.tables[table].splice(replaced, row);
        Ok(())
    }

    fn look_up(&mut self, table: usize, key: Row<'a>) -> Result<Slot, &'static str> {
        let is_named = self.slots[..self.declared.keys().len()].contains(&(table, key));
        assert!(
            is_named || self.has_scope(table, key, false),
            "undeclared key {key:?}: {:?}",
            self.declared
        );
        if !self.slots.contains(&(table, key)) {
            self.slots.push((table, key));
        }
        Ok(Slot(self.slots.iter().position(|slot| *slot == (table, key)).unwrap()))
    }

    fn next(
        &mut self,
        scan: &Scan<'a>,
        after: Option<Row<'a>>,
    ) -> Result<Option<Row<'a>>, &'static str> {
        let key = &self.ledger.program.tables[scan.table].key;
        let columns = scan.index.map_or(key, |index| &self.ledger.program.indexes[index].columns);
        scan.index.inspect(|&index| self.require_entry(index, scan.prefix, false));
        let prefix = if scan.index.is_some() { &[] } else { scan.prefix };
        assert!(
            self.has_scope(scan.table, prefix, false),
            "undeclared {scan:?}: {:?}",
            self.declared
        );
        let is_within = |row: Row, bound: Bound<Value>, beyond: Ordering| match bound {
            Bound::Unbounded => true,
            Bound::Included(bound) => row[key[prefix.len()]].compare(&bound) != Some(beyond),
            Bound::Excluded(bound) => {
                row[key[prefix.len()]].compare(&bound) == Some(beyond.reverse())
            }
        };
        let onward = if scan.descending { Ordering::Less } else { Ordering::Greater };
        let after = after.map(|after| project(after, key));
        let mut rows = self.contents.tables[scan.table].iter().copied().filter(|row| {
            order(row, columns, scan.prefix).is_eq()
                && is_within(row, scan.bounds[0], Ordering::Less)
                && is_within(row, scan.bounds[1], Ordering::Greater)
                && after.as_ref().is_none_or(|after| order(row, key, after) == onward)
        });
        Ok(if scan.descending { rows.next_back() } else { rows.next() })
    }

    fn holds_entry(&mut self, index: usize, values: Row<'a>) -> Result<bool, &'static str> {
        self.require_entry(index, values, false);
        let index = &self.ledger.program.indexes[index];
        Ok(self.contents.tables[index.table]
            .iter()
            .any(|row| project(row, &index.columns) == values))
    }

    fn emit(&mut self, table: usize, row: Row<'a>) -> Result<(), &'static str> {
        assert!(self.has(Scope::Output(table), true), "undeclared output");
        self.contents.tables[table].push(row);
        Ok(())
    }

    fn set_timer(
        &mut self,
        stream: usize,
        name: &'a str,
        timer: Option<(i64, &[u8])>,
    ) -> Result<(), &'static str> {
        assert!(self.has(Scope::Timer(stream, name), true), "undeclared timer {name}");
        match timer {
            Some((due, event)) => self
                .contents
                .timers
                .insert((stream, name), (due, String::from_utf8(event.into()).unwrap())),
            None => self.contents.timers.remove(&(stream, name)),
        };
        Ok(())
    }
}
