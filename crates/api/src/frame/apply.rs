//! The steps of a frame that call the application.

use std::sync::{Mutex, PoisonError};

use super::values::Place;
use super::{Frame, FrameCall, FrameGuard, POISON, Progress, Ruling, Write, narrow, widen};
use crate::erased::{LookUps, Outcome, table_of};

/// The outcome of an event whose rows are over [`FrameSettings::transaction_bytes`](super::FrameSettings).
const ROWS_TOO_LARGE: Outcome = Outcome::rejected(
    "too_large",
    br#""detail":"the rows that the event declares have more than 64 MiB in all""#,
);

impl Frame {
    /// Unpacks the events of the streams that [allow it](crate::ApplicationBuilder::parse_ahead), so that
    /// [`apply`](Self::apply) has less to do. It changes no outcome. Skip it if nothing waits for this frame.
    pub fn prepare(&mut self, guard: &impl FrameGuard) -> Progress {
        for event in &mut self.events[self.ends.len()..] {
            let stream = &self.application.streams()[usize::from(event.head.stream.0)];
            if !stream.parses_ahead() || own(&mut event.parsed).is_some() {
                continue;
            }
            let packed = &self.packed[widen(&event.packed)];
            let call =
                FrameCall { head: &event.head, packed, is_ahead: true, keys: 0, row: &|_| None };
            if guard.enter(&call) == Ruling::Run {
                *own(&mut event.parsed) = stream.parse_ahead(packed);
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
        while self.applied() < until.min(self.events.len()) {
            if self.produced_bytes > room_bytes {
                return Progress::Full;
            }
            if !self.run_next(look_ups, guard) {
                return Progress::Held;
            }
            if look_ups.is_some_and(LookUps::has_missed) {
                return Progress::Missed;
            }
            self.commit();
        }
        Progress::Done
    }

    /// Leaves what the next event does in `effects`, and says whether the guard lets the frame go on.
    #[inline]
    fn run_next(&mut self, look_ups: Option<&dyn LookUps>, guard: &impl FrameGuard) -> bool {
        let Frame { application, settings, events, rows, values, effects, .. } = self;
        let event = &mut events[self.ends.len()];
        let (packed, uses) = (&self.packed[widen(&event.packed)], &self.uses[widen(&event.uses)]);
        let place = |key: usize| rows[uses[key].0 as usize].place;
        let row = |key: usize| values.get(place(key));
        // The first test spares nearly every event the sum.
        let is_oversized = event.is_oversized
            || values.len() > settings.transaction_bytes
                && (0..uses.len()).map(|key| place(key).bytes()).sum::<usize>()
                    > settings.transaction_bytes;
        let (stream, keys) = (event.head.stream, uses.len());
        let effects = own(effects);
        (effects.now, effects.parsed) = (settings.calendar, own(&mut event.parsed).take());
        let call = FrameCall { head: &event.head, packed, is_ahead: false, keys, row: &row };
        match (!is_oversized).then(|| guard.enter(&call)) {
            Some(Ruling::Run) => {
                let row = |key| row(key);
                application.apply_decoded(stream, packed, keys, (&row, None, look_ups), effects);
                return guard.leave();
            }
            Some(Ruling::Hold) => return false,
            Some(Ruling::Reject) => application.reject(stream, packed, POISON, &row, effects),
            None => application.reject(stream, packed, ROWS_TOO_LARGE, &row, effects),
        }
        true
    }

    #[inline]
    fn commit(&mut self) {
        let uses = &self.uses[widen(&self.events[self.ends.len()].uses)];
        let effects = own(&mut self.effects);
        for (index, value) in effects.writes() {
            let key = effects.key(index);
            let row = &mut self.rows[uses[index].0 as usize];
            let after = value.map_or(Place::ABSENT, |value| self.values.add(value));
            let table = &self.application.tables()[usize::from(table_of(key).0)];
            if let Some(lifetime) = table.lifetime().filter(|_| value.is_some()) {
                self.values.add_deadline(self.settings.time.plus(lifetime));
            }
            let before = std::mem::replace(&mut row.place, after);
            row.is_changed = true;
            let is_captured = self.settings.captured.contains(table.id());
            self.produced_bytes +=
                key.len() + after.bytes() + if is_captured { before.bytes() } else { 0 };
            let start = self.written_keys.len();
            self.written_keys.extend_from_slice(key);
            let key = narrow(start..self.written_keys.len());
            self.writes.push(Write { key, before, after, is_named: true });
        }
        let outcome = effects.outcome().0;
        self.produced_bytes += outcome.len();
        self.outcomes.extend_from_slice(outcome);
        self.ends.push((self.writes.len() as u32, narrow(0..self.outcomes.len()).end));
    }
}

#[inline]
fn own<T>(unlocked: &mut Mutex<T>) -> &mut T {
    unlocked.get_mut().unwrap_or_else(PoisonError::into_inner)
}
