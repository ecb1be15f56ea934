//! Look-ups as calls: a ledger of one node lends the hub all its ranges for a turn.
//!
//! That is only once the epoch before has [settled](super::is_turn_of), like the answer to a round.
//!
//! A row in memory is then no miss, so an event with scopes runs once, and an epoch needs one round. Other
//! rows are missed and fetched as ever. What the hub asks for thus depends on the node's memory, which is why
//! a ledger with several nodes cannot do this: they compare their payloads.
//!
//! A poison event must be tried on the rows that it met. So the guard is shown how many look-ups a call has
//! made, and takes that for its round. An event that it holds is attempted with one more each time, as if each
//! took a round.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use bumpalo::Bump;
use ledgerline_api::erased::{LedgerTime, LookUps, Span, table_of};
use ledgerline_protocol::Layout;

use super::facts::Facts;
use super::look_ups::LookedUp;
use crate::Setup;
use crate::guard::Guard;
use crate::owner::rows::LentRange;

const USUAL_SCANNED_ROWS: usize = 32;

/// Whether the hub is lent the ranges for its rounds of this epoch.
pub(super) fn are_made(layout: &Layout, facts: &Facts) -> bool {
    (layout.shards, layout.replicas) == (1, 1) && facts.may_have_scopes()
}

pub(super) struct Calls<'a> {
    ranges: &'a [LentRange],
    /// What is not in memory.
    fetched: &'a LookedUp,
    setup: &'a Setup,
    guard: &'a dyn Guard,
    now: LedgerTime,
    /// A range is locked only for one look-up, as the application may never return.
    copies: &'a Bump,
    pub copied_bytes: Cell<usize>,
    /// How many look-ups the running event has made.
    made: Cell<u32>,
    /// If the guard holds the event, how many of those are answered. It then always counts as a miss.
    allowed: Option<u32>,
    /// The rows that such an event has been given, or would get next.
    pub met: RefCell<BTreeMap<Vec<u8>, Vec<u8>>>,
}

impl<'a> Calls<'a> {
    pub fn new(
        (ranges, fetched, copies): (&'a [LentRange], &'a LookedUp, &'a Bump),
        (setup, guard): (&'a Setup, &'a dyn Guard),
        now: LedgerTime,
        allowed: Option<u32>,
    ) -> Calls<'a> {
        let (copied_bytes, made, met) = Default::default();
        Calls { ranges, fetched, setup, guard, now, copies, copied_bytes, made, allowed, met }
    }

    fn range_of(&self, key: &[u8]) -> &LentRange {
        &self.ranges[usize::from(self.setup.layout.range_of(key).0)]
    }

    fn keep(&self, bytes: &[u8]) -> &'a [u8] {
        self.copied_bytes.set(self.copied_bytes.get() + bytes.len());
        self.copies.alloc_slice_copy(bytes)
    }

    /// Counts a look-up that has found these rows, and says whether the event may have them.
    fn allows<'r>(&self, rows: impl Iterator<Item = (&'r [u8], &'r [u8])>) -> bool {
        let made = self.made.get().saturating_add(1);
        self.made.set(made);
        let is_allowed = self.allowed.is_none_or(|allowed| made <= allowed);
        if self.allowed.is_some_and(|allowed| made - 1 <= allowed) {
            self.met.borrow_mut().extend(rows.map(|(key, row)| (key.to_vec(), row.to_vec())));
        }
        if is_allowed {
            self.guard.show_round(made);
        }
        is_allowed
    }
}

impl LookUps for Calls<'_> {
    fn get(&self, key: &[u8]) -> Option<&[u8]> {
        let table = &self.setup.application.tables()[usize::from(table_of(key).0)];
        let live = |stored| table.live_row(stored, self.now).map(|row| self.keep(row));
        let in_memory = self.range_of(key).lock().get(key, self.now).map(|row| row.and_then(live));
        let row = match in_memory {
            Some(row) => row,
            None if planted!("a-call-takes-a-cold-row-for-absent") => None,
            None => self.fetched.get(key),
        };
        let is_allowed = self.allows(row.map(|row| (key, row)).into_iter());
        row.filter(|_| is_allowed)
    }

    fn scan(&self, span: &Span) -> Vec<(&[u8], &[u8])> {
        let mut rows = Vec::with_capacity(span.most_rows.min(USUAL_SCANNED_ROWS));
        let keep = |key: &[u8], row: &[u8]| rows.push((self.keep(key), self.keep(row)));
        if !self.range_of(&span.start).lock().scan_resident(span, self.now, keep) {
            rows = self.fetched.scan(span);
        }
        if self.allows(rows.iter().copied()) { rows } else { Vec::new() }
    }

    fn begin_event(&self) {
        self.made.set(0);
        self.fetched.begin_event();
    }

    fn has_missed(&self) -> bool {
        self.allowed.is_some() || self.fetched.has_missed()
    }
}
