//! The steps of a frame that call the application.

use std::sync::PoisonError;

use super::guard::RowsByKey;
use super::memory::PackedEvents;
use super::overlay::Changed;
use super::{
    Done, Frame, FrameCall, FrameGuard, POISON, Progress, Row, Ruling, Slot, narrow, widen,
};
use crate::erased::stream::{Work, not_unpacked};
use crate::erased::{LookUps, Outcome, table_of};
use crate::key_set::Access;
use crate::packed::Tail;
use crate::reach::ScopedRows;
use crate::values::Place;
use crate::{outcome, panics, short};

/// The outcome of an event whose rows are over [`FrameSettings::transaction_bytes`](super::FrameSettings).
const ROWS_TOO_LARGE: Outcome = Outcome::rejected(
    "too_large",
    br#""detail":"the rows that the event declares have more than 64 MiB in all""#,
);
/// Only the events within so many packed bytes are prepared, as they may take far more once unpacked.
const PREPARED_BYTES: u32 = 8 << 20;
/// An event may leave so many bytes behind that it has only looked up, or has put and replaced.
const SPARE_BYTES: usize = 2048;
/// Once a frame has this much of that, its events may leave no more behind than they write.
const MOST_GARBAGE_BYTES: usize = 1 << 20;

impl Frame {
    /// Unpacks the events of the streams that [allow it](crate::ApplicationBuilder::parse_ahead), so that
    /// [`apply`](Self::apply) has less to do. It changes no outcome. Skip it if nothing waits for this frame.
    pub fn prepare(&mut self, guard: &impl FrameGuard) -> Progress {
        self.index_keys();
        if !self.overlay.tables.is_empty() {
            self.expect_misses();
        }
        let runners = self.runners.get_mut().unwrap_or_else(PoisonError::into_inner);
        for event in &mut self.events[self.done.len()..] {
            let stream = &self.application.streams()[usize::from(event.head.stream.0)];
            if !stream.parses_ahead() || event.prepared.is_some() {
                continue;
            }
            if event.packed.end > PREPARED_BYTES || event.shelf != PackedEvents::NO_SHELF {
                break;
            }
            let packed = &self.packed.own[widen(&event.packed)];
            let Some(tail) = Tail::read(&packed[event.tail as usize..], event.keys.len()) else {
                continue;
            };
            let call = FrameCall {
                head: &event.head,
                packed,
                payload: tail.bytes,
                is_ahead: true,
                keys: 0,
                row: &|_| None,
                add_changes: &|_| (),
            };
            if guard.enter(&call) == Ruling::Run {
                let runner = runners.of(event.head.stream, stream);
                let prepare = || panics::contain(|| runner.prepare(tail.bytes));
                event.prepared = tail.rules.govern(prepare).ok().flatten();
                if !guard.leave() {
                    return Progress::Held;
                }
            }
        }
        Progress::Done
    }

    /// Runs the next events in order, until `until` of them have run in all. It stops before an event if
    /// more than `room_bytes` have been [produced](Self::produced_bytes).
    ///
    /// `look_ups` has the rows in the events' scopes as they were before this frame, without deadlines.
    pub fn apply(
        &mut self,
        until: usize,
        room_bytes: usize,
        look_ups: Option<&dyn LookUps>,
        guard: &impl FrameGuard,
    ) -> Progress {
        self.index_keys();
        for event in self.done.len()..until.min(self.events.len()) {
            if self.produced_bytes > room_bytes {
                return Progress::Full;
            }
            self.prefetch_for_turns(event);
            let progress = self.run(event, look_ups, guard);
            if progress != Progress::Done {
                self.work.writes.cancel();
                self.work.keys.drop_unnamed();
                return progress;
            }
            self.commit(event);
            short::append(&mut self.outcomes, &self.work.outcome);
            self.produced_bytes += self.work.outcome.len();
            self.done.push(Done {
                first_key: self.work.keys.first() as u32,
                changes_end: self.work.writes.all.len() as u32,
                outcome_end: narrow(0..self.outcomes.len()).end,
            });
        }
        Progress::Done
    }

    /// Lets the keys that events name be found, in the tables that have scopes.
    fn index_keys(&mut self) {
        let Frame { overlay, work: Work { keys, .. }, uses, .. } = self;
        if overlay.tables.is_empty() || std::mem::replace(&mut overlay.is_built, true) {
            return;
        }
        for (row, &slot) in keys.all_rows().zip(&*uses) {
            if let Some((_, key)) = row.filter(|(table, _)| overlay.tables.contains(*table)) {
                overlay.slot_of(keys, key, || slot);
            }
        }
    }

    /// Leaves what an event does in `work`.
    #[inline(always)]
    pub(super) fn run(
        &mut self,
        index: usize,
        look_ups: Option<&dyn LookUps>,
        guard: &impl FrameGuard,
    ) -> Progress {
        let Frame { application, settings, rows, work, overlay, .. } = self;
        let event = &mut self.events[index];
        let packed = self.packed.take(event);
        let uses = &self.uses[widen(&event.keys)];
        work.keys.select(widen(&event.keys));
        work.writes.begin(uses.iter().map(|slot| rows[slot.0 as usize].place));
        let Some(tail) = Tail::read(&packed[event.tail as usize..], uses.len()) else {
            outcome::write_rejected(&not_unpacked(), &mut work.outcome);
            return Progress::Done;
        };
        let stream = &application.streams()[usize::from(event.head.stream.0)];
        // The first test spares nearly every event the sum.
        let is_oversized = event.is_oversized
            || work.writes.values.len() > settings.transaction_bytes
                && work.writes.changes().iter().map(|change| change.before.bytes()).sum::<usize>()
                    > settings.transaction_bytes
                && !planted!("an-oversized-event-runs-ahead");
        let row = &|key| work.writes.before(key);
        let add_changes = &|all: &mut RowsByKey| overlay.add_changes(work, rows, all);
        let (head, keys) = (&event.head, uses.len());
        let call = FrameCall {
            head,
            packed,
            payload: tail.bytes,
            is_ahead: false,
            keys,
            row,
            add_changes,
        };
        let rejection = match (!is_oversized).then(|| guard.enter(&call)) {
            Some(Ruling::Run) => None,
            Some(Ruling::Hold) => return Progress::Held,
            Some(Ruling::Reject) => Some(&POISON),
            None => Some(&ROWS_TOO_LARGE),
        };
        if planted!("the-engine-rejects-a-paid-id") && rejection.is_some() {
            (0..uses.len()).for_each(|key| work.writes.change_mut(key).before = Place::ABSENT);
        }
        let runners = self.runners.get_mut().unwrap_or_else(PoisonError::into_inner);
        let mut scoped = ScopedRows { look_ups, frame: Some((overlay, rows)) };
        look_ups.inspect(|look_ups| look_ups.begin_event());
        stream.settle(&tail, settings.calendar, work, |work| match rejection {
            Some(rejection) => work.outcome = rejection.to_frame(),
            None => {
                let runner = runners.of(event.head.stream, stream);
                let (shell, event) =
                    ((application.tables(), settings.calendar), (&tail, event.prepared.take()));
                stream.run(shell, event, runner, scoped.reborrow(), work);
            }
        });
        if rejection.is_none() && !guard.leave() {
            return Progress::Held;
        }
        // A change feed also needs the row that a write replaces.
        for key in uses.len()..work.writes.changes().len() {
            if work.writes.has_changed(key)
                && settings.captured.contains(table_of(work.keys.stored(key)))
                && !planted!("the-feed-takes-a-put-for-an-insert")
            {
                scoped.load(key, &work.keys, &mut work.writes);
                panics::hush(false);
            }
        }
        if look_ups.is_some_and(LookUps::has_missed) { Progress::Missed } else { Progress::Done }
    }

    /// Points the slots at what the event that has just run has written.
    #[inline(always)]
    pub(super) fn commit(&mut self, event: usize) {
        let added_bytes = self.work.writes.added_bytes();
        if !self.is_plain || added_bytes > self.spare_bytes() {
            return self.commit_any(event);
        }
        let Work { keys, writes, .. } = &self.work;
        let uses = &self.uses[widen(&self.events[event].keys)];
        let mut bytes = 0_usize;
        for ((change, slot), key_bytes) in writes.changes().iter().zip(uses).zip(keys.lengths()) {
            let row = &mut self.rows[slot.0 as usize];
            row.place = change.current();
            row.is_changed |= change.is_written();
            let written_bytes = if change.is_written() { key_bytes } else { 0 };
            bytes = bytes.wrapping_add(written_bytes).wrapping_add(change.after.bytes());
        }
        self.produced_bytes += bytes;
        self.garbage_bytes += added_bytes.saturating_sub(bytes + size_of::<u64>() * uses.len());
    }

    /// What the next event may leave behind.
    #[inline(always)]
    fn spare_bytes(&self) -> usize {
        if self.garbage_bytes < MOST_GARBAGE_BYTES { SPARE_BYTES } else { 0 }
    }

    #[inline(never)]
    pub(super) fn commit_any(&mut self, event: usize) {
        self.drop_garbage();
        let added_bytes = self.work.writes.added_bytes() + self.work.keys.unnamed_bytes();
        let mut kept_bytes = 0;
        let Frame { application, settings, rows, overlay, work: Work { keys, writes, .. }, .. } =
            self;
        let uses = &self.uses[widen(&self.events[event].keys)];
        let mut unnamed = 0;
        for index in 0..writes.changes().len() {
            let change = writes.change(index);
            if !change.is_written() {
                continue;
            }
            let key = keys.stored(index);
            let table = &application.tables()[usize::from(table_of(key).0)];
            if let Some(lifetime) = table.lifetime() {
                writes.values.set_deadline(change.after, settings.time.plus(lifetime));
            }
            let is_captured = settings.captured.contains(table.id());
            self.produced_bytes += key.len() + change.after.bytes();
            kept_bytes += key.len() + change.after.bytes() + size_of::<u64>();
            self.produced_bytes += if is_captured { change.before.bytes() } else { 0 };
            let named = uses.get(index).copied();
            let slot = named.unwrap_or_else(|| {
                overlay.slot_of(keys, keys.place(index), || {
                    let expires = table.lifetime().is_some();
                    rows.push(Row { place: Place::ABSENT, expires, is_changed: false });
                    Slot(rows.len() as u32 - 1)
                })
            });
            let is_indexed = named.is_none() || overlay.tables.contains(table.id());
            if is_indexed && !rows[slot.0 as usize].is_changed {
                overlay.changed.push(Changed { key: keys.place(index), slot });
                unnamed += usize::from(named.is_none());
            }
            let row = &mut rows[slot.0 as usize];
            if let Some(undo) = &mut self.undo {
                undo.push((slot, *row));
            }
            if !(change.after == Place::ABSENT && planted!("a-delete-stays-in-its-event")) {
                (row.place, row.is_changed) = (change.after, true);
            }
        }
        if unnamed > 1 {
            overlay.sort_last(unnamed, keys);
        }
        self.garbage_bytes += added_bytes.saturating_sub(2 * kept_bytes);
    }

    /// Frees what the event that has just run has only looked up, or has put and replaced, if that is much.
    fn drop_garbage(&mut self) {
        let spare_bytes = self.spare_bytes();
        let Work { keys, writes, .. } = &mut self.work;
        let added_bytes = writes.added_bytes() + keys.unnamed_bytes();
        if added_bytes <= spare_bytes {
            return;
        }
        let kept = |(index, row): (usize, Option<&[u8]>)| {
            keys.stored(index).len() + row.map_or(0, <[u8]>::len) + size_of::<u64>()
        };
        if added_bytes <= spare_bytes + 2 * writes.iter().map(kept).sum::<usize>() {
            return;
        }
        let named = writes.named();
        let copies = Vec::from_iter(writes.iter().map(|(index, after)| {
            let key = keys.stored(index);
            let is_needed = index >= named && self.settings.captured.contains(table_of(key));
            let before = is_needed.then(|| writes.before(index).map(Vec::from));
            (index, key.to_vec(), before, after.map(Vec::from))
        }));
        writes.undo();
        keys.drop_unnamed();
        for (index, key, before, after) in copies {
            let index = if index < named { index } else { keys.push_stored(&key, Access::NONE) };
            writes.extend_to(keys.len());
            if let Some(before) = before {
                writes.change_mut(index).before = writes.values.add(before.as_deref());
            }
            writes.change_mut(index).after = writes.values.add(after.as_deref());
        }
    }
}
