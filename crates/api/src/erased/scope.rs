//! Scopes: sets of keys that an event declares at once, and picks from while it runs.
//!
//! A scope is declared as one stored key that no row has. That of a whole table is its id and slot 0.
//! That of a parent in an ordered table is the bytes with which its rows' keys begin.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included};

use super::{KEY_PREFIX_BYTES, TableId};

/// The key that stands for all of a table's keys.
#[inline]
pub fn table_scope(table: TableId) -> [u8; KEY_PREFIX_BYTES] {
    [table.0, 0, 0]
}

/// The lowest bytes above all that begin with `prefix`. A slot's first byte is never `0xff`.
pub fn end_of(prefix: &[u8]) -> Vec<u8> {
    let mut end = prefix.to_vec();
    while end.pop_if(|last| *last == u8::MAX).is_some() {}
    end.last_mut().into_iter().for_each(|last| *last += 1);
    end
}

/// The first or last rows between two stored keys under one parent.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Span {
    /// No key is lower than this. It begins with the parent.
    pub start: Vec<u8>,
    /// Every key is lower than this. It is higher than `start`.
    pub end: Vec<u8>,
    /// Whether it begins with the highest key.
    pub is_descending: bool,
    /// It ends after so many rows.
    pub most_rows: usize,
}

impl Span {
    /// Whether a key is within its bounds.
    pub fn contains(&self, key: &[u8]) -> bool {
        (&self.start[..]..&self.end[..]).contains(&key)
    }
}

/// The rows in an event's scopes, as they were before the event.
///
/// A row that is not at hand counts as absent, and is a *miss*. The caller must then discard what the
/// event did, get what was missed, and apply the event again.
pub trait LookUps {
    /// The row with this stored key.
    fn get(&self, key: &[u8]) -> Option<&[u8]>;

    /// A span's keys and rows, in its order.
    fn scan(&self, span: &Span) -> Vec<(&[u8], &[u8])>;

    /// Whether the running event has missed anything.
    fn has_missed(&self) -> bool;

    /// A [frame](super::Frame) is about to run an event, which has missed nothing yet.
    fn begin_event(&self) {}
}

impl LookUps for BTreeMap<Vec<u8>, Vec<u8>> {
    fn get(&self, key: &[u8]) -> Option<&[u8]> {
        BTreeMap::get(self, key).map(Vec::as_slice)
    }

    fn scan(&self, span: &Span) -> Vec<(&[u8], &[u8])> {
        let rows = self.range::<[u8], _>((Included(&span.start[..]), Excluded(&span.end[..])));
        let rows = rows.map(|(key, row)| (&key[..], &row[..]));
        match span.is_descending {
            true => rows.rev().take(span.most_rows).collect(),
            false => rows.take(span.most_rows).collect(),
        }
    }

    fn has_missed(&self) -> bool {
        false
    }
}
