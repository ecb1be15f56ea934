//! Scans of a parent or of an index's value. The evaluator takes rows one by one, and nothing says how many
//! it will want. So a scan reads a few, and then all that it may, which keeps it within four look-ups.

use std::ops::Bound;

use ledgerline_api::Rejection;
use ledgerline_api::erased::{
    self, EventRows, MAX_KEY_BYTES, MAX_SCANNED_ROWS, Span, append_stored, end_of,
};

use super::rows::{EngineRows, Failure};
use super::stored::{append_key, read_key};
use crate::numeric::{Numeric, Rounding};
use crate::{Kind, Row, Scan, Type, Value};

const FIRST_PAGE_ROWS: usize = 16;

/// The first rows of the running scan. No event writes or begins another scan before one has ended.
#[derive(Default)]
pub(super) struct Page<'a> {
    rows: Vec<Row<'a>>,
    taken: usize,
}

impl<'a> EngineRows<'a, '_, '_, '_> {
    pub(super) fn next_of_page(
        &mut self,
        scan: &Scan<'a>,
        is_first: bool,
    ) -> Result<Option<Row<'a>>, Failure> {
        if is_first {
            self.page = Page { rows: self.first_rows(scan, FIRST_PAGE_ROWS)?, taken: 0 };
        } else if self.page.taken == FIRST_PAGE_ROWS && self.page.rows.len() == FIRST_PAGE_ROWS {
            // The evaluator must meet one row too many, if there is one.
            self.page.rows = self.first_rows(scan, MAX_SCANNED_ROWS + 1)?;
        }
        self.page.taken += 1;
        Ok(self.page.rows.get(self.page.taken - 1).copied())
    }

    fn first_rows(&mut self, scan: &Scan<'a>, count: usize) -> Result<Vec<Row<'a>>, Failure> {
        let (arena, tables) = (self.arena, self.engine.tables());
        let table = &self.linked.program.tables[scan.table];
        let stored = self.linked.table(scan.table);
        let schema = &tables[usize::from(stored.id.0)];
        let read = |key: &[u8], others: &[u8]| {
            let key = schema.compact_key(key).ok_or(Rejection::ENCODING_FAILED)?;
            let row =
                read_key(table, &key, arena).and_then(|key| stored.read_row((key, others), arena));
            row.map_err(|stop| stop.0)
        };
        let mut rows = Vec::new();
        let Some(index) = scan.index else {
            let bounded =
                table.key.get(scan.prefix.len()).map(|&column| &table.row.fields[column].ty);
            if let Some(span) = span_of(scan, (schema, bounded), count) {
                self.engine.scan(&span, |key, others| rows.push(read(key, others)));
            }
            return rows.into_iter().collect();
        };
        let (entries, prefix) = self.linked.entries_of(index, scan.prefix, tables);
        let keys =
            prefix.map(|prefix| self.engine.search(entries, &prefix, (scan.descending, count)));
        for (number, key) in keys.iter().flatten().enumerate() {
            let find = |engine: &mut EventRows| engine.find(key, false);
            let found = if number == 0 {
                find(self.engine)
            } else {
                self.engine.along_with_last_look_up(find)
            };
            let found = found.map_err(|fault| fault.reason())?;
            // A row is absent only until the engine has fetched it, and runs the event again.
            rows.extend(self.engine.get(found).map(|others| read(key, others)));
        }
        rows.into_iter().collect()
    }
}

/// `None` if no key can be in it.
fn span_of(
    scan: &Scan,
    (schema, bounded): (&erased::TableSchema, Option<&Type>),
    most_rows: usize,
) -> Option<Span> {
    let mut prefix = Vec::new();
    schema.store_key(&mut prefix, |out| append_key(scan.prefix, out))?;
    let beginning = |bound: &Value, rounding| {
        let mut key = Vec::new();
        schema.store_key(&mut key, |out| {
            append_key(scan.prefix, out);
            append_bound(bound, bounded, rounding, out);
        });
        // No key is longer, so the rest decides no comparison.
        key.truncate(MAX_KEY_BYTES);
        key
    };
    let start = match &scan.bounds[0] {
        Bound::Included(bound) => beginning(bound, Rounding::Up),
        Bound::Excluded(bound) => end_of(&beginning(bound, Rounding::Down)),
        Bound::Unbounded => prefix.clone(),
    };
    let end = match &scan.bounds[1] {
        Bound::Included(bound) => end_of(&beginning(bound, Rounding::Down)),
        Bound::Excluded(bound) => beginning(bound, Rounding::Up),
        Bound::Unbounded => end_of(&prefix),
    };
    (start < end).then_some(Span { start, end, is_descending: scan.descending, most_rows })
}

/// A number may lie between two of the column's values, or beyond them all. Integers of every width are
/// stored alike.
fn append_bound(bound: &Value, ty: Option<&Type>, rounding: Rounding, out: &mut Vec<u8>) {
    let Some(number) = Numeric::of(bound) else { return append_key(&[*bound], out) };
    let scale = match ty.map(|ty| &ty.kind) {
        Some(Kind::Numeric(Some((_, scale)))) => *scale,
        _ => 0,
    };
    append_stored(&number.saturating_units(scale, rounding), out);
}
