//! What a frame takes in memory, and leaving its events' bytes elsewhere when they are too many.

use std::borrow::Cow;
use std::ops::Range;

use super::{Event, Frame, narrow, widen};

/// Appends a copy of some of the bytes that it stands for. It is never called from within the application.
pub type Shelf = Box<dyn Fn(Range<usize>, &mut Vec<u8>) + Send + Sync>;

/// What a list has allocated, whether it uses that or not.
#[inline]
pub fn capacity_bytes<T>(items: &Vec<T>) -> usize {
    items.capacity() * size_of::<T>()
}

/// The packed events of a frame.
#[derive(Default)]
pub(super) struct PackedEvents {
    /// Those that are on no shelf, end to end.
    pub own: Vec<u8>,
    shelves: Vec<Shelf>,
    /// The copy of the shelved event that is running.
    taken: Vec<u8>,
}

impl PackedEvents {
    /// In place of the number of an event's shelf.
    pub const NO_SHELF: u16 = u16::MAX;

    pub fn clear(&mut self) {
        self.own.clear();
        self.shelves.clear();
    }

    pub fn get(&self, event: &Event) -> Cow<'_, [u8]> {
        let Some(shelf) = self.shelves.get(usize::from(event.shelf)) else {
            return self.own[widen(&event.packed)].into();
        };
        let mut copy = Vec::new();
        shelf(widen(&event.packed), &mut copy);
        copy.into()
    }

    /// The same, with no allocation.
    #[inline(always)]
    pub fn take(&mut self, event: &Event) -> &[u8] {
        let Some(shelf) = self.shelves.get(usize::from(event.shelf)) else {
            return &self.own[widen(&event.packed)];
        };
        self.taken.clear();
        shelf(widen(&event.packed), &mut self.taken);
        &self.taken
    }
}

impl Frame {
    /// What it has allocated, apart from its shelves and what the application's runners hold. It depends on
    /// what the frame was used for before, so no result or payload may go by it.
    pub fn memory_bytes(&self) -> usize {
        let of_events = capacity_bytes(&self.events) + capacity_bytes(&self.done);
        let packed = self.packed.own.capacity() + self.packed.taken.capacity();
        let of_keys = capacity_bytes(&self.uses) + self.work.keys.memory_bytes();
        let of_rows = capacity_bytes(&self.rows) + self.overlay.memory_bytes();
        let writes = capacity_bytes(&self.work.writes.all) + self.work.writes.values.memory_bytes();
        let outcomes = self.outcomes.capacity() + self.work.outcome.capacity();
        of_events + packed + of_keys + of_rows + writes + outcomes
    }

    /// Adds the shelf that [`shelve_last`](Self::shelve_last) means from now on.
    pub fn add_shelf(&mut self, shelf: Shelf) {
        self.packed.shelves.push(shelf);
        assert!(self.packed.shelves.len() < PackedEvents::NO_SHELF.into(), "it has fewer shelves");
    }

    /// Drops its copy of the event that was just added. The newest shelf has the same bytes from `start` on.
    pub fn shelve_last(&mut self, start: usize) {
        let shelf = self.packed.shelves.len().checked_sub(1).expect("a shelf has been added");
        let event = self.events.last_mut().expect("an event has been added");
        self.packed.own.truncate(event.packed.start as usize);
        event.packed = narrow(start..start + event.packed.len());
        event.shelf = shelf as u16;
    }
}
