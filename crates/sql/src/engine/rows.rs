//! The evaluator's view of one transaction. A [`Slot`] is the engine's index of a key.

use ledgerline_api::erased::{self, EventRows, KEY_PREFIX_BYTES, MAX_KEY_BYTES, Rules};
use ledgerline_api::{Output, Rejection, Timestamp};
use serde_json::value::RawValue;

use super::Linked;
use super::scans::Page;
use super::stored::append_key;
use crate::value::are_same;
use crate::{Arena, Row, Rows, Scan, Slot, TableSchema};

const FEW_ROWS: usize = 8;
/// That of every key which is too long to be stored.
const NO_SLOT: Slot = Slot(usize::MAX);
/// A stored name follows its length, and has a leading `~` doubled.
const MAX_TIMER_NAME_BYTES: usize = MAX_KEY_BYTES - KEY_PREFIX_BYTES - 2;

pub(super) type Failure = &'static str;

pub(super) fn fits_timer(name: &str) -> bool {
    let counts_tilde = name.starts_with('~') || Rules::current() < Rules::Fourth;
    name.len() + usize::from(counts_tilde) <= MAX_TIMER_NAME_BYTES
}

/// An output whose records are JSON already.
pub(super) fn output(table: &'static TableSchema) -> Output<Vec<u8>> {
    Output::encoded_by(&table.row.name, |json, out| out.extend_from_slice(json))
}

/// The rows that an event has used, so that each is found and decoded once.
pub(super) struct LoadedRows<'a> {
    rows: &'a mut [Loaded<'a>],
    /// Whether the running statement has asked whether a unique value is taken.
    has_searched: bool,
}

impl<'a> LoadedRows<'a> {
    #[inline]
    pub fn new(keys: usize, arena: &'a Arena) -> Self {
        LoadedRows { rows: arena.filled(keys, NOT_LOADED), has_searched: false }
    }
}

#[derive(Clone, Copy)]
struct Loaded<'a> {
    table: usize,
    key: Row<'a>,
    row: Option<Row<'a>>,
}

const NOT_LOADED: Loaded = Loaded { table: usize::MAX, key: &[], row: None };

pub(super) struct EngineRows<'a, 'e, 't, 'r> {
    pub linked: &'static Linked,
    pub arena: &'a Arena,
    pub engine: &'e mut EventRows<'t, 'r>,
    pub stored_key: &'e mut Vec<u8>,
    pub loaded: LoadedRows<'a>,
    pub page: Page<'a>,
}

impl Linked {
    /// An index, and the bytes that begin the entries of these values, unless they are too long for any.
    pub(super) fn entries_of<'t>(
        &self,
        index: usize,
        values: Row,
        tables: &'t [erased::TableSchema],
    ) -> (&'t erased::TableSchema, Option<Vec<u8>>) {
        let entries = &tables[usize::from(self.indexes[index].0)];
        let table = &tables[usize::from(self.table(self.program.indexes[index].table).id.0)];
        let mut value = Vec::new();
        append_key(values, &mut value);
        (entries, entries.prefix_of_stored(table, value))
    }
}

impl<'a> EngineRows<'a, '_, '_, '_> {
    #[inline(never)]
    fn load(&mut self, table: usize, key: Row<'a>) -> Result<Slot, Failure> {
        let stored = self.linked.table(table);
        let schema = &self.engine.tables()[usize::from(stored.id.0)];
        let is_loaded =
            |index: usize| self.loaded.rows.get(index).is_some_and(|row| row.table == table);
        let append = |out: &mut Vec<u8>| append_key(key, out);
        let index = match self.engine.position(schema, self.stored_key, append) {
            Some(index) if is_loaded(index) => return Ok(Slot(index)),
            Some(index) if self.engine.is_named_for_reading(index) => index,
            _ if schema.store_key(self.stored_key, append).is_none() => return Ok(NO_SLOT),
            _ => self.engine.find(self.stored_key, false).map_err(|fault| fault.reason())?,
        };
        let mut row = None;
        if let Some(others) = self.engine.get(index) {
            let read = stored.read_row((key, others), self.arena);
            row = Some(read.map_err(|stop| stop.0)?);
        }
        if self.loaded.rows.len() <= index {
            let more = self.arena.filled(2 * self.engine.keys(), NOT_LOADED);
            more[..self.loaded.rows.len()].copy_from_slice(self.loaded.rows);
            self.loaded.rows = more;
        }
        self.loaded.rows[index] = Loaded { table, key, row };
        Ok(Slot(index))
    }
}

impl<'a> Rows<'a> for EngineRows<'a, '_, '_, '_> {
    fn now_millis(&self) -> i64 {
        Timestamp::from(self.engine.now()).unix_millis()
    }

    #[inline]
    fn read(&self, slot: Slot) -> Option<Row<'a>> {
        self.loaded.rows.get(slot.0)?.row
    }

    #[inline]
    fn write(&mut self, slot: Slot, row: Option<Row<'a>>) -> Result<(), Failure> {
        let loaded = self.loaded.rows.get_mut(slot.0).ok_or(Rejection::TOO_LARGE)?;
        let (linked, table) = (self.linked, loaded.table);
        loaded.row = row;
        self.loaded.has_searched = false;
        self.engine.check_writable(slot.0).map_err(|fault| fault.reason())?;
        let Some(row) = row else {
            self.engine.delete(slot.0);
            return Ok(());
        };
        let append = |out: &mut _| linked.table(table).append_row(row, out);
        self.engine.put(slot.0, append).map_err(|fault| fault.reason())
    }

    /// A procedure mostly reads a row and then updates it, so the first few are searched by value.
    #[inline]
    fn look_up(&mut self, table: usize, key: Row<'a>) -> Result<Slot, Failure> {
        let is_it = |row: &Loaded| row.table == table && are_same(row.key, key);
        match self.loaded.rows.iter().take(FEW_ROWS).position(is_it) {
            Some(index) => Ok(Slot(index)),
            None => self.load(table, key),
        }
    }

    #[inline(always)]
    fn look_up_anew(&mut self, table: usize, key: Row<'a>) -> Result<Slot, Failure> {
        self.load(table, key)
    }

    fn next(
        &mut self,
        scan: &Scan<'a>,
        after: Option<Row<'a>>,
    ) -> Result<Option<Row<'a>>, Failure> {
        self.next_of_page(scan, after.is_none())
    }

    fn holds_entry(&mut self, index: usize, values: Row<'a>) -> Result<bool, Failure> {
        let (entries, prefix) = self.linked.entries_of(index, values, self.engine.tables());
        let Some(prefix) = prefix else { return Ok(false) };
        let search =
            |engine: &mut EventRows| !engine.search(entries, &prefix, (false, 1)).is_empty();
        // However many unique indexes a write has, they count as one look-up.
        Ok(match std::mem::replace(&mut self.loaded.has_searched, true) {
            true => self.engine.along_with_last_look_up(search),
            false => search(self.engine),
        })
    }

    fn emit(&mut self, table: usize, row: Row<'a>) -> Result<(), Failure> {
        let table = &self.linked.program.tables[table];
        let mut json = Vec::new();
        table.write_json(row, &mut json);
        self.engine.transaction().emit(output(table), row[0], &json);
        Ok(())
    }

    fn set_timer(
        &mut self,
        stream: usize,
        name: &'a str,
        timer: Option<(i64, &[u8])>,
    ) -> Result<(), Failure> {
        let timers = self.linked.timers::<&RawValue>(stream);
        match timer {
            None if !fits_timer(name) => {}
            None => self.engine.transaction().cancel_timer(timers, name),
            Some(_) if !fits_timer(name) => return Err(Rejection::TOO_LARGE),
            Some((due, event)) => {
                let event =
                    serde_json::from_slice(event).map_err(|_| Rejection::ENCODING_FAILED)?;
                let due = Timestamp::from_unix_micros(due);
                self.engine.transaction().set_timer(timers, name, due, &event);
            }
        }
        Ok(())
    }
}
