//! Looking rows up between a frame's events, as a client's search does.

use std::cell::RefCell;

use super::Frame;
use crate::erased::{LookUps, Span, TableSchema};
use crate::key_set::KeySet;
use crate::reach::ScopedRows;
use crate::values::Values;

struct View<'a> {
    before: &'a dyn LookUps,
    rows: RefCell<ScopedRows<'a>>,
    tables: &'a [TableSchema],
    keys: &'a KeySet,
    values: &'a Values,
}

impl Frame {
    /// Lets [views](Self::view) see what is written to a table in which no event has a scope. Call it
    /// before the frame is prepared or applied.
    pub fn watch_table(&mut self, table: crate::erased::TableId) {
        assert!(self.done.is_empty() && !self.overlay.is_built, "earlier writes would be missed");
        self.overlay.tables.insert(table);
        self.is_plain = false;
    }

    /// The rows as the events that have run have left them, given those from `before` this frame. It is
    /// right for the tables that are [watched](Self::watch_table), or in which some event has a scope.
    pub fn view<'a>(&'a mut self, before: &'a dyn LookUps) -> impl LookUps + 'a {
        let frame = Some((&mut self.overlay, &self.rows[..]));
        View {
            before,
            rows: RefCell::new(ScopedRows { look_ups: Some(before), frame }),
            tables: self.application.tables(),
            keys: &self.work.keys,
            values: &self.work.writes.values,
        }
    }
}

impl LookUps for View<'_> {
    fn get(&self, key: &[u8]) -> Option<&[u8]> {
        match self.rows.borrow().changed(key, self.keys) {
            Some(place) => self.values.get(place),
            None => self.before.get(key),
        }
    }

    fn scan(&self, span: &Span) -> Vec<(&[u8], &[u8])> {
        let rows = self.rows.borrow_mut().scan(span, (self.tables, self.keys), self.values);
        crate::panics::hush(false);
        rows
    }

    fn has_missed(&self) -> bool {
        self.before.has_missed()
    }
}
