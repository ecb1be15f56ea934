//! The rows of the running event's keys, before and after it. Those of earlier events stay behind them.

use crate::Rejection;
use crate::erased::{Emits, MAX_TRANSACTION_BYTES};
use crate::values::{Place, Values};

/// What an event did to one of its keys.
#[derive(Clone, Copy)]
pub(crate) struct Change {
    /// [`Place::NONE`] if the event has neither named the key nor looked it up.
    pub before: Place,
    /// [`Place::NONE`] if the event has not written it.
    pub after: Place,
}

impl Change {
    pub const UNNAMED: Change = Change::of(Place::NONE);

    #[inline(always)]
    pub const fn of(before: Place) -> Change {
        Change { before, after: Place::NONE }
    }

    #[inline(always)]
    pub fn is_written(self) -> bool {
        self.after != Place::NONE
    }

    #[inline(always)]
    pub fn current(self) -> Place {
        if self.is_written() { self.after } else { self.before }
    }
}

#[derive(Default)]
pub(crate) struct Writes {
    pub values: Values,
    /// One for each key of each event. The running event's come last.
    pub all: Vec<Change>,
    first: usize,
    named: usize,
    /// Where the values end that were there before the running event.
    first_byte: usize,
    /// The size of all that it has put, with what it has replaced since.
    put_bytes: usize,
    pub emits: Emits,
}

impl Writes {
    /// Forgets all events and values.
    pub fn clear(&mut self) {
        self.values.truncate(0);
        self.all.clear();
    }

    /// How many changes and bytes of values it has in all.
    pub fn extent(&self) -> (usize, usize) {
        (self.all.len(), self.values.len())
    }

    /// Begins an event whose named keys have these rows.
    #[inline(always)]
    pub fn begin(&mut self, rows: impl Iterator<Item = Place>) {
        self.first = self.all.len();
        self.all.extend(rows.map(Change::of));
        self.named = self.all.len() - self.first;
        self.first_byte = self.values.len();
        self.put_bytes = 0;
        self.emits.clear();
    }

    /// Gives the running event, which has no keys yet, copies of these rows.
    pub fn lend<'r>(&mut self, rows: impl Iterator<Item = Option<&'r [u8]>>) {
        self.all.extend(rows.map(|row| Change::of(self.values.add(row))));
        self.named = self.all.len() - self.first;
        self.first_byte = self.values.len();
    }

    /// Leaves the running event as it began.
    pub fn undo(&mut self) {
        self.all.truncate(self.first + self.named);
        self.all[self.first..].iter_mut().for_each(|change| change.after = Place::NONE);
        self.values.truncate(self.first_byte);
        self.put_bytes = 0;
        self.emits.clear();
    }

    /// Leaves nothing of the running event.
    pub fn cancel(&mut self) {
        self.undo();
        self.all.truncate(self.first);
    }

    /// The running event's.
    #[inline(always)]
    pub fn changes(&self) -> &[Change] {
        &self.all[self.first..]
    }

    #[inline(always)]
    pub fn change(&self, index: usize) -> Change {
        self.all[self.first.wrapping_add(index)]
    }

    #[inline(always)]
    pub fn change_mut(&mut self, index: usize) -> &mut Change {
        &mut self.all[self.first.wrapping_add(index)]
    }

    /// How many keys the running event has named.
    #[inline(always)]
    pub fn named(&self) -> usize {
        self.named
    }

    /// What the running event has added to the values.
    #[inline(always)]
    pub fn added_bytes(&self) -> usize {
        self.values.len() - self.first_byte
    }

    /// Makes room for the keys that the running event has come to use, which are so many in all.
    #[inline]
    pub fn extend_to(&mut self, keys: usize) {
        while self.all.len() < self.first + keys {
            self.all.push(Change::UNNAMED);
        }
    }

    /// A key's row as the transaction sees it.
    #[inline]
    pub fn current(&self, index: usize) -> Option<&[u8]> {
        self.values.get(self.change(index).current())
    }

    /// A key's row as it was before the transaction.
    #[inline]
    pub fn before(&self, index: usize) -> Option<&[u8]> {
        self.values.get(self.change(index).before)
    }

    /// Puts the row that `append` writes.
    #[inline]
    pub fn put(&mut self, index: usize, append: impl FnOnce(&mut Vec<u8>)) {
        let (place, ()) = self.values.add_by(append);
        self.set(index, place);
    }

    #[inline(always)]
    pub fn set(&mut self, index: usize, place: Place) {
        self.put_bytes = self.put_bytes.wrapping_add(place.bytes());
        self.change_mut(index).after = place;
    }

    #[inline]
    pub fn delete(&mut self, index: usize) {
        self.change_mut(index).after = Place::ABSENT;
    }

    #[inline]
    pub fn has_changed(&self, index: usize) -> bool {
        self.changes().get(index).is_some_and(|change| change.is_written())
    }

    /// Whether so many more bytes are within the limit on all that an event puts.
    #[inline(always)]
    pub fn has_room(&self, bytes: usize) -> bool {
        self.put_bytes.wrapping_add(bytes) <= MAX_TRANSACTION_BYTES
    }

    /// Fails if they are not.
    pub fn check_room(&self, bytes: usize) -> Result<(), Rejection> {
        // How much it has put so far depends on the order of its puts.
        self.has_room(bytes).then_some(()).ok_or_else(|| {
            let detail =
                format!("all that the event has put is over {MAX_TRANSACTION_BYTES} bytes");
            Rejection::new(Rejection::TOO_LARGE).with_detail(detail)
        })
    }

    /// The index of each key that the running event has written, with its new row.
    pub fn iter(&self) -> impl Iterator<Item = (usize, Option<&[u8]>)> {
        let written = self.changes().iter().enumerate().filter(|(_, change)| change.is_written());
        written.map(|(index, change)| (index, self.values.get(change.after)))
    }
}
