//! The one place where an executor calls the application.

use ledgerline_api::erased::{
    CalendarTime, Effects, LookUps, Metadata, Outcome, PackedKeys, StreamId,
};
use ledgerline_protocol::codec::{Malformed, Reader};
use ledgerline_protocol::{Epoch, LaneId};

use crate::Setup;
use crate::guard::{Attempt, Call, CallId, CallKind, Guard, Origin, POISON, Ruling, Unfinished};

/// The outcome of an event whose rows are over [`ledgerline_protocol::Limits::transaction_bytes`].
const ROWS_TOO_LARGE: Outcome = Outcome::rejected(
    "too_large",
    br#""detail":"the rows that the event declares have more than 64 MiB in all""#,
);

/// On whose behalf, and under which guard, a thread calls the application.
#[derive(Clone, Copy)]
pub(crate) struct Caller<'a> {
    pub setup: &'a Setup,
    pub guard: &'a dyn Guard,
    pub epoch: Epoch,
    pub calendar: CalendarTime,
}

/// An event that has come to its executor.
pub(crate) struct Event<'a> {
    pub id: CallId,
    pub origin: Origin,
    pub packed: &'a [u8],
}

impl Caller<'_> {
    #[inline(always)]
    pub fn read<'a>(
        &self,
        (lane, stream): (LaneId, StreamId),
        parcel: &'a [u8],
    ) -> Result<Event<'a>, Malformed> {
        if usize::from(stream.0) >= self.setup.application.streams().len() {
            return Err(Malformed("an event is of an unknown stream"));
        }
        let mut parcel = Reader(parcel);
        let origin = Origin::read(stream, &mut parcel)?;
        let id = origin.call_id((self.epoch, lane), CallKind::Apply);
        Ok(Event { id, origin, packed: parcel.0 })
    }

    /// Replaces `effects` with those of an event that has so many keys.
    #[inline(always)]
    pub fn apply<'r>(
        &self,
        &Event { id, origin: Origin { partition, offset, .. }, packed: event }: &Event<'r>,
        (keys, is_oversized): (usize, bool),
        row: &'r dyn Fn(usize) -> Option<&'r [u8]>,
        scoped: Option<(&'r Attempt<'r>, &dyn LookUps)>,
        effects: &mut Effects,
    ) -> Result<(), Unfinished> {
        let (application, stream) = (&self.setup.application, partition.stream);
        let (attempt, look_ups) = scoped.unzip();
        let (calendar, metadata) = (self.calendar, &Metadata::NONE);
        let payload = PackedKeys(event).into_event().unwrap_or_default();
        let call =
            Call { id, partition, offset, calendar, event, payload, metadata, keys, row, attempt };
        effects.now = calendar;
        match (!is_oversized).then(|| self.guard.enter(&call)) {
            Some(Ruling::Run) => {
                application.apply_in_scopes(stream, (event, keys), row, look_ups, effects);
                if !self.guard.leave() {
                    return Err(Unfinished::Held);
                }
            }
            Some(Ruling::Hold) => return Err(Unfinished::Held),
            _ if planted!("the-engine-rejects-a-paid-id") => {
                let rejection = if is_oversized { ROWS_TOO_LARGE } else { POISON };
                application.reject(stream, event, rejection, &|_| None, effects);
            }
            Some(Ruling::Reject) => application.reject(stream, event, POISON, row, effects),
            None => application.reject(stream, event, ROWS_TOO_LARGE, row, effects),
        }
        Ok(())
    }
}
