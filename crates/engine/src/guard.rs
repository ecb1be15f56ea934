//! Letting the shell watch each call of the application, and stop one that must not be made.
//!
//! An application that loops or overflows its stack never returns, so only something outside the
//! call can tell which event it was on. The engine says so before each call, and does as it is told.

use std::collections::BTreeMap;
use std::fmt;

pub(crate) use ledgerline_api::erased::POISON;
pub use ledgerline_api::erased::Ruling;
use ledgerline_api::erased::{CalendarTime, Metadata, StreamId};
use ledgerline_protocol::batch::POSITIONS_PER_LANE;
use ledgerline_protocol::codec::{Malformed, Put, Reader};
use ledgerline_protocol::{Epoch, LaneId, Partition};
use serde::{Deserialize, Serialize};

/// Names one call of the application, the same on every replica and in every replay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CallId {
    /// The `epoch` of the event's result.
    pub epoch: Epoch,
    /// Its `position`.
    pub position: u64,
    /// Which of the event's two calls it is.
    pub kind: CallKind,
}

/// What the application is asked to do with an event.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CallKind {
    /// Parse it and declare its keys.
    Declare {
        /// Its batch's digest. If an operator gives up a lost tail of the order log, another batch
        /// takes the same epoch, with other events at the same positions.
        batch: u64,
    },
    /// Apply it.
    Apply,
}

impl fmt::Display for CallId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.epoch, self.position)
    }
}

/// A call that is about to be made, with all that its outcome depends on.
pub struct Call<'a> {
    /// Its name.
    pub id: CallId,
    /// The event's source partition.
    pub partition: Partition,
    /// The event's offset there.
    pub offset: i64,
    /// The calendar time, if it is being applied.
    pub calendar: CalendarTime,
    /// The record's value if it is being declared, and the packed event if it is being applied.
    pub event: &'a [u8],
    /// What the application's codec is given of that.
    pub payload: &'a [u8],
    /// The rest of the record, if it is being declared.
    pub metadata: &'a Metadata<'a>,
    /// How many keys it has declared so far.
    pub keys: usize,
    /// The row of each of them.
    pub row: &'a dyn Fn(usize) -> Option<&'a [u8]>,
    /// What else it is given, if it is applied among events that have scopes.
    pub attempt: Option<&'a Attempt<'a>>,
}

/// One of the times that an event is applied while the hub fetches rows. Only the last counts.
pub struct Attempt<'a> {
    /// It is higher for each later one, and the same on every replica.
    pub round: u32,
    /// Whether it comes before the event's turn, on rows that may never be committed.
    pub is_scout: bool,
    /// Copies all the rows that it could look up, by their keys.
    pub rows_at_hand: &'a dyn Fn() -> BTreeMap<Vec<u8>, Vec<u8>>,
}

/// Watches the calls of one job, on its thread. It is asked twice an event, so it must be cheap.
pub trait Guard {
    /// A call is about to be made.
    fn enter(&self, call: &Call) -> Ruling;

    /// Says whether an event may be unpacked ahead of its turn, without its rows. If so, that call is
    /// about to be made, and [`leave`](Self::leave) follows it.
    fn enter_ahead(&self, _: &Call) -> bool {
        false
    }

    /// Any call that is being made has got as far as an [attempt](Attempt::round) of this round would.
    fn show_round(&self, _: u32) {}

    /// The calls that get [`Ruling::Hold`], at least from some round on.
    fn held_calls(&self) -> Vec<CallId> {
        Vec::new()
    }

    /// The call that got [`Ruling::Run`] has returned. Says whether anything may come of it. If
    /// not, the job is given up, as for [`Ruling::Hold`].
    #[must_use]
    fn leave(&self) -> bool;
}

pub(crate) struct Unguarded;

impl Guard for Unguarded {
    fn enter(&self, _: &Call) -> Ruling {
        Ruling::Run
    }

    fn enter_ahead(&self, _: &Call) -> bool {
        true
    }

    fn leave(&self) -> bool {
        true
    }
}

/// Why a job has no product.
pub(crate) enum Unfinished {
    Held,
    Malformed(Malformed),
}

impl From<Malformed> for Unfinished {
    fn from(error: Malformed) -> Unfinished {
        Unfinished::Malformed(error)
    }
}

/// Where an event is from. It travels in front of the packed event, so that whoever applies it can name it.
#[derive(Clone, Copy)]
pub(crate) struct Origin {
    /// Its place among its batch's events.
    pub place: u32,
    pub partition: Partition,
    pub offset: i64,
}

impl Origin {
    #[inline(always)]
    fn numbers(self) -> [u64; 3] {
        [self.place.into(), self.partition.code().into(), self.offset.cast_unsigned()]
    }

    #[inline(always)]
    pub fn write(self, out: &mut Vec<u8>) {
        for number in self.numbers() {
            out.put_number(number);
        }
    }

    /// How many bytes [`write`](Self::write) appends.
    #[inline(always)]
    pub fn bytes(self) -> usize {
        self.numbers().into_iter().map(|number| (number | 1).ilog2() as usize / 7 + 1).sum()
    }

    #[inline(always)]
    pub fn read(stream: StreamId, reader: &mut Reader) -> Result<Origin, Malformed> {
        let (place, index) = (reader.number()?, reader.number()?);
        let offset = reader.number::<u64>()?.cast_signed();
        Ok(Origin { place, partition: Partition::from_code(stream, index), offset })
    }

    #[inline]
    pub fn call_id(self, (epoch, lane): (Epoch, LaneId), kind: CallKind) -> CallId {
        CallId { epoch, position: self.position(lane), kind }
    }

    /// The `position` of its result.
    #[inline]
    pub fn position(self, lane: LaneId) -> u64 {
        u64::from(lane.0) * POSITIONS_PER_LANE as u64 + u64::from(self.place)
    }
}
