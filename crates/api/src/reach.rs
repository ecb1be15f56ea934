//! The rows in a transaction's scopes, and how much of them it has read.

use crate::erased::{LookUps, MAX_LOOK_UPS, MAX_TRANSACTION_BYTES, Span, TableSchema};
use crate::frame::{Overlay, Row};
use crate::key_set::KeySet;
use crate::values::{Place, Values};
use crate::writes::Writes;
use crate::{Rejection, panics};

/// Those rows, as they were before the running event.
pub(crate) struct ScopedRows<'a> {
    /// As they were before its frame. Without it, there were none.
    pub look_ups: Option<&'a dyn LookUps>,
    /// What the frame has changed since.
    pub frame: Option<(&'a mut Overlay, &'a [Row])>,
}

impl<'a> ScopedRows<'a> {
    #[inline(always)]
    pub fn reborrow(&mut self) -> ScopedRows<'_> {
        let frame = self.frame.as_mut().map(|(overlay, rows)| (&mut **overlay, *rows));
        ScopedRows { look_ups: self.look_ups, frame }
    }

    /// Looks up the row of one of the running event's keys, unless that is known.
    pub fn load(&self, index: usize, keys: &KeySet, writes: &mut Writes) {
        if writes.change(index).before != Place::NONE {
            return;
        }
        let key = keys.stored(index);
        let place = self
            .changed(key, keys)
            .unwrap_or_else(|| writes.values.add(self.ask(|rows| rows.get(key))));
        writes.change_mut(index).before = place;
    }

    /// A key's row, if the frame has changed it.
    pub fn changed(&self, key: &[u8], keys: &KeySet) -> Option<Place> {
        self.frame.as_ref().and_then(|(overlay, rows)| overlay.get(key, keys, rows))
    }

    /// A span's keys and rows, in its order.
    pub fn scan<'v>(
        &mut self,
        span: &Span,
        keys: (&[TableSchema], &'v KeySet),
        values: &'v Values,
    ) -> Vec<(&'v [u8], &'v [u8])>
    where
        'a: 'v,
    {
        let changed = self.frame.as_mut().map(|(overlay, rows)| overlay.scan(span, keys, rows));
        let Some(changed) = changed.filter(|changed| !changed.is_empty()) else {
            return self.ask(|rows| rows.scan(span));
        };
        let deleted = changed.iter().filter(|(_, place)| *place == Place::ABSENT).count();
        let wider = Span { most_rows: span.most_rows + deleted, ..span.clone() };
        let mut all = Vec::from_iter(changed.iter().map(|&(key, place)| (key, values.get(place))));
        all.extend(
            self.ask(|rows| rows.scan(&wider)).into_iter().map(|(key, row)| (key, Some(row))),
        );
        // The sort is stable, so a changed row comes before the one that it has replaced.
        all.sort_by(|a, b| if span.is_descending { b.0.cmp(a.0) } else { a.0.cmp(b.0) });
        all.dedup_by_key(|(key, _)| *key);
        all.into_iter().filter_map(|(key, row)| Some((key, row?))).take(span.most_rows).collect()
    }

    fn ask<T: Default>(&self, ask: impl FnOnce(&'a dyn LookUps) -> T) -> T {
        let answer = self.look_ups.map(ask).unwrap_or_default();
        if self.look_ups.is_some_and(LookUps::has_missed) {
            panics::hush(true);
        }
        answer
    }
}

pub(crate) struct Reach<'a> {
    pub rows: ScopedRows<'a>,
    pub look_ups: usize,
    bytes: usize,
}

impl<'a> Reach<'a> {
    #[inline(always)]
    pub fn new(rows: ScopedRows<'a>) -> Self {
        Self { rows, look_ups: 0, bytes: 0 }
    }

    pub fn count_look_up(&mut self, bytes: usize, fault: &mut Option<Rejection>) {
        self.look_ups += 1;
        self.bytes += bytes;
        if self.look_ups > MAX_LOOK_UPS {
            let detail = format!(
                "an event may scan, or get rows that it has not named, at most {MAX_LOOK_UPS} \
                 times; get_many counts once"
            );
            end_with(Rejection::new(Rejection::TOO_MANY_LOOK_UPS).with_detail(detail), fault);
        }
        self.check_looked_up(0, fault);
    }

    /// Ends the event if so many bytes, on top of those that are counted, are too many.
    pub fn check_looked_up(&self, bytes: usize, fault: &mut Option<Rejection>) {
        if self.bytes + bytes > MAX_TRANSACTION_BYTES {
            let detail = format!("the event has looked up over {MAX_TRANSACTION_BYTES} bytes");
            end_with(Rejection::new(Rejection::TOO_LARGE).with_detail(detail), fault);
        }
    }
}

/// Leaves the application at once, which may be following a chain that never ends.
#[cold]
pub(crate) fn end_with(fault: Rejection, kept: &mut Option<Rejection>) -> ! {
    fault.note_in(kept);
    std::panic::resume_unwind(Box::new(()))
}
