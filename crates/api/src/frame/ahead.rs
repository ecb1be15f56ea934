//! Asking for the memory of a large frame a few events before it is used. Each of such a frame's steps may run
//! on another core, and finds nothing in the cache.

use super::{Frame, Slot, widen};
use crate::erased::{prefetch, prefetch_after};

/// A frame with no more events than this stays in the cache.
const CACHED_EVENTS: usize = 256;
/// A row is asked for so many keys ahead, and its slot twice as many.
const KEYS_AHEAD: usize = 16;

impl Frame {
    /// Asks for a slot, which says where its row is.
    #[inline(always)]
    pub fn prefetch_slot(&self, slot: Slot) {
        prefetch(&self.rows, slot.0 as usize);
    }

    /// Asks for a slot's row. The slot should have been asked for a while ago.
    #[inline(always)]
    pub fn prefetch_row(&self, slot: Slot) {
        if let Some(row) = self.rows.get(slot.0 as usize) {
            self.work.writes.values.prefetch(row.place);
        }
    }

    #[inline(always)]
    fn is_cached(&self) -> bool {
        self.events.len() <= CACHED_EVENTS
    }

    /// Before an event is added.
    #[inline(always)]
    pub(super) fn prefetch_room(&self) {
        if self.is_cached() {
            return;
        }
        prefetch_after(&self.events, self.events.len(), 1);
        prefetch_after(&self.packed.own, self.packed.own.len(), 3);
        prefetch_after(&self.uses, self.uses.len(), 1);
        prefetch_after(&self.rows, self.rows.len(), 1);
        self.work.keys.prefetch_after(self.uses.len());
        self.work.writes.values.prefetch_room();
    }

    /// Before an event is applied.
    #[inline(always)]
    pub(super) fn prefetch_for_turns(&self, index: usize) {
        if self.is_cached() {
            return;
        }
        let (event, writes) = (&self.events[index], &self.work.writes);
        prefetch_after(&self.events, index, 1);
        prefetch_after(&self.packed.own, event.packed.start as usize, 3);
        prefetch_after(&self.uses, event.keys.start as usize, 1);
        self.work.keys.prefetch_after(event.keys.start as usize);
        prefetch_after(&writes.all, writes.all.len(), 2);
        prefetch_after(&self.outcomes, self.outcomes.len(), 1);
        prefetch_after(&self.done, index, 1);
        writes.values.prefetch_room();
        for key in widen(&event.keys) {
            let Some(&[near, .., far]) = self.uses[key..].get(KEYS_AHEAD..=2 * KEYS_AHEAD) else {
                return;
            };
            self.prefetch_slot(far);
            self.prefetch_row(near);
        }
    }

    /// Before the writes of an event that has run are hashed.
    #[inline(always)]
    pub(super) fn prefetch_for_digests(&self, index: usize) {
        if self.is_cached() {
            return;
        }
        let (done, writes) = (self.done[index], &self.work.writes);
        let changes = self.before(index).changes_end..done.changes_end;
        prefetch_after(&self.events, index, 1);
        prefetch_after(&self.done, index, 1);
        prefetch_after(&self.outcomes, done.outcome_end as usize, 1);
        prefetch_after(&writes.all, changes.end as usize, 2);
        self.work.keys.prefetch_after(done.first_key as usize);
        for change in
            writes.all[changes.start as usize..].iter().skip(KEYS_AHEAD).take(changes.len())
        {
            writes.values.prefetch(change.before);
            writes.values.prefetch(change.after);
        }
    }
}
