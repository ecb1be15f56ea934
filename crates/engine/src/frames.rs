//! What joins the API's [`Frame`] to the engine: its settings, its guard, and its outcomes' way out.

use std::collections::BTreeMap;

use ledgerline_api::erased::{
    CalendarTime, EventHead, Frame, FrameCall, FrameGuard, FrameSettings, LedgerTime, Metadata,
    RowWrite, TableSchema,
};
use ledgerline_protocol::{Epoch, LaneId, Partition};

use crate::Setup;
use crate::guard::{Attempt, Call, CallId, CallKind, Guard, Origin, Ruling};
use crate::outputs::capture::{Capture, Write};

/// The settings of a frame in an epoch with these times.
pub(crate) fn settings(setup: &Setup, time: LedgerTime, calendar: CalendarTime) -> FrameSettings {
    let tables = setup.application.tables().iter().map(TableSchema::id);
    let captured = tables.filter(|&table| setup.layout.feed_of(table).is_some()).collect();
    let transaction_bytes = setup.layout.limits.transaction_bytes;
    FrameSettings { time, calendar, transaction_bytes, captured }
}

/// The head of an event of this lane.
#[inline]
pub(crate) fn head(lane: LaneId, origin: Origin) -> EventHead {
    let Origin { partition, offset, .. } = origin;
    let position = origin.position(lane);
    EventHead { stream: partition.stream, position, partition: partition.code(), offset }
}

/// Appends the outcome of an event that has run as a byte string, with its writes to any tables that
/// have a change feed. Returns the digest of its writes.
#[inline]
pub(crate) fn finish(frame: &Frame, setup: &Setup, event: usize, outcomes: &mut Vec<u8>) -> u128 {
    let mut capture = Capture::default();
    if !frame.settings().captured.is_empty() {
        for RowWrite { key, before, after, .. } in frame.writes(event) {
            capture.note_write(setup, Write { key, before, after });
        }
    }
    capture.put_outcome(frame.outcome(event).0, outcomes);
    frame.digest(event)
}

/// A job's guard, for the calls of one epoch's frame.
#[derive(Clone, Copy)]
pub(crate) struct Watch<'a> {
    guard: &'a dyn Guard,
    epoch: Epoch,
    calendar: CalendarTime,
    round: Option<Round<'a>>,
}

/// One of the rounds in which a frame with scopes is given the rows that it has missed.
#[derive(Clone, Copy)]
pub(crate) struct Round<'a> {
    /// It is higher for each later one, and the same on every replica.
    pub number: u32,
    /// Whether the calls are those of [`Frame::scout`].
    pub is_scout: bool,
    /// Copies the rows from before the frame that a packed event could look up, by their keys.
    pub rows_at_hand: &'a dyn Fn(&[u8]) -> RowsByKey,
}

type RowsByKey = BTreeMap<Vec<u8>, Vec<u8>>;

impl<'a> Watch<'a> {
    pub fn new(guard: &'a dyn Guard, epoch: Epoch, calendar: CalendarTime) -> Watch<'a> {
        Watch { guard, epoch, calendar, round: None }
    }

    /// The same for a frame with scopes, so that a poison event can be tried on the rows that it met.
    pub fn in_round(self, round: Round<'a>) -> Watch<'a> {
        Watch { round: Some(round), ..self }
    }
}

impl FrameGuard for Watch<'_> {
    #[inline(always)]
    fn enter(&self, call: &FrameCall) -> Ruling {
        let FrameCall { head, packed, payload, is_ahead, keys, row, add_changes } = *call;
        let rows_at_hand = &|| {
            let mut rows = self.round.map(|round| (round.rows_at_hand)(packed)).unwrap_or_default();
            add_changes(&mut rows);
            rows
        };
        let attempt = self.round.map(|Round { number: round, is_scout, .. }| Attempt {
            round,
            is_scout,
            rows_at_hand,
        });
        let call = Call {
            id: CallId { epoch: self.epoch, position: head.position, kind: CallKind::Apply },
            partition: Partition::from_code(head.stream, head.partition),
            offset: head.offset,
            calendar: self.calendar,
            event: packed,
            payload,
            metadata: &Metadata::NONE,
            keys,
            row: &|key| row(key),
            attempt: attempt.as_ref(),
        };
        match is_ahead {
            false => self.guard.enter(&call),
            true if self.guard.enter_ahead(&call) => Ruling::Run,
            true => Ruling::Hold,
        }
    }

    #[inline]
    fn leave(&self) -> bool {
        self.guard.leave()
    }
}
