//! What an event needs from whoever keeps the rows.

use std::ops::Bound;

use crate::{Row, Value};

/// The place of one key's row, whether or not that exists.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slot(pub usize);

/// The rows with one parent, or with one entry of an index, in the order of their primary keys.
#[derive(Clone, Copy, Debug)]
pub struct Scan<'a> {
    /// A position in [`Program::tables`](crate::Program::tables).
    pub table: usize,
    /// A position in [`Program::indexes`](crate::Program::indexes), or `None` for a parent.
    pub index: Option<usize>,
    /// What the index's columns equal, or the key's first columns, which include the parent.
    pub prefix: Row<'a>,
    /// Bounds on the key column after the prefix, by [`Value::compare`]. A number here may lie
    /// between two of the column's values, or beyond them all. An index has none.
    pub bounds: [Bound<Value<'a>>; 2],
    /// Whether the greatest key comes first.
    pub descending: bool,
}

/// One event's view of the ledger. Every read sees the event's earlier writes.
///
/// The evaluator touches only what it has declared, and has checked every constraint before it
/// writes. If the event ends with a [`Refusal`](crate::Refusal), the caller discards what it wrote.
/// A method that fails, as on passing a limit, gives the reason to reject the event with.
pub trait Rows<'a> {
    /// The epoch's time, in milliseconds since 1970.
    fn now_millis(&self) -> i64;

    /// The row in a slot.
    fn read(&self, slot: Slot) -> Option<Row<'a>>;

    /// Replaces or deletes the row in a slot, with its index entries.
    fn write(&mut self, slot: Slot, row: Option<Row<'a>>) -> Result<(), &'static str>;

    /// The slot of a key. The same key always gets the same slot.
    fn look_up(&mut self, table: usize, key: Row<'a>) -> Result<Slot, &'static str>;

    /// The same for a key that the event has probably not used yet.
    fn look_up_anew(&mut self, table: usize, key: Row<'a>) -> Result<Slot, &'static str> {
        self.look_up(table, key)
    }

    /// A scan's first row, or the one after a row that it has just returned.
    fn next(
        &mut self,
        scan: &Scan<'a>,
        after: Option<Row<'a>>,
    ) -> Result<Option<Row<'a>>, &'static str>;

    /// Whether an index has an entry with these values. It needs no scope on the table.
    fn holds_entry(&mut self, index: usize, values: Row<'a>) -> Result<bool, &'static str>;

    /// Emits a row of an output.
    fn emit(&mut self, table: usize, row: Row<'a>) -> Result<(), &'static str>;

    /// Sets a stream's timer to a due time in microseconds since 1970 and an event's JSON, or
    /// cancels it.
    fn set_timer(
        &mut self,
        stream: usize,
        name: &'a str,
        timer: Option<(i64, &[u8])>,
    ) -> Result<(), &'static str>;
}
