//! What a language implements to give a stream its logic. Timers, `once_per_id`, indexes, limits and
//! the containment of panics are wrapped around it, once for all languages.

use std::any::Any;

use super::{Declaring, EventRows};
use crate::erased::Metadata;
use crate::{Rejection, SourceRecord};

/// One stream's logic. Like an [`Event`](crate::Event), it must be pure.
pub trait StreamLogic: Any + Send + Sync {
    /// Parses a record's value, and ends with [`Declaring::finish`].
    fn declare(&self, record: &SourceRecord, value: &[u8], out: Declaring)
    -> Result<(), Rejection>;

    /// Only packs an event, whose keys could not be declared.
    fn pack(&self, record: &SourceRecord, value: &[u8]) -> Result<Vec<u8>, Rejection>;

    /// Says why a timer's event could never run, if it could not.
    fn check(&self, value: &[u8]) -> Result<(), Rejection>;

    /// Bytes that two events share only if they are the same event, if the language defines that. Records with
    /// equal values are the same in any case. Without these, other records are judged by their members.
    fn sameness(&self, value: &[u8]) -> Option<Vec<u8>> {
        let _ = value;
        None
    }

    /// Whether a rejection's reason is written in the application or in the engine, and not made from data.
    fn is_constant(&self, reason: &str) -> bool {
        let _ = reason;
        true
    }

    /// What applies this stream's events in one frame after another.
    fn runner(&self) -> Box<dyn StreamRunner>;

    /// Whether its runners [prepare](StreamRunner::prepare) events.
    fn prepares(&self) -> bool {
        false
    }
}

/// Applies one stream's events, and has room for those that it has unpacked ahead.
pub trait StreamRunner: Send {
    /// Unpacks an event ahead of its turn, if it can. That must change no outcome.
    fn prepare(&mut self, packed: &[u8]) -> Option<PreparedEvent> {
        let _ = packed;
        None
    }

    /// Runs an event, and ends with one of the methods of `rows` that give an [`Ending`].
    fn apply(&mut self, event: PackedEvent, rows: EventRows) -> Result<Ending, Rejection>;

    /// Forgets the prepared events.
    fn clear(&mut self) {}
}

/// A runner's own number for an event that it has prepared.
#[derive(Clone, Copy, Debug)]
pub struct PreparedEvent(pub u32);

/// An event whose turn it is.
#[derive(Clone, Copy)]
pub struct PackedEvent<'a> {
    /// What its logic packed.
    pub bytes: &'a [u8],
    /// The parts of its record that it looked at.
    pub metadata: &'a Metadata<'a>,
    /// It is given once at most.
    pub prepared: Option<PreparedEvent>,
}

/// An event's outcome has been written.
pub struct Ending {
    pub(super) keeps_writes: bool,
}
