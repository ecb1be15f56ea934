//! Letting the engine watch each call that a frame makes of the application, and stop one.

use std::collections::BTreeMap;

use super::EventHead;
use crate::erased::Outcome;

/// The outcome of an event that gets [`Ruling::Reject`]. Replays must give the same bytes for ever.
pub const POISON: Outcome = Outcome::rejected(
    "poison",
    br#""detail":"the application hung or crashed on this event, and an operator rejected it""#,
);

/// What to do about a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ruling {
    /// Make it.
    Run,
    /// Reject the event as `poison` instead. No replica may ever have let an outcome of it out.
    Reject,
    /// Give the whole job up, so that nothing that depends on the event happens in this replica.
    Hold,
}

/// A call that is about to be made.
pub struct FrameCall<'a> {
    /// Which event it is for.
    pub head: &'a EventHead,
    /// The packed event.
    pub packed: &'a [u8],
    /// The part of that which its logic packed.
    pub payload: &'a [u8],
    /// Whether the event is only unpacked, ahead of its turn. It has no rows then.
    pub is_ahead: bool,
    /// How many keys it has declared.
    pub keys: usize,
    /// The row of each of them.
    pub row: &'a dyn Fn(usize) -> Option<&'a [u8]>,
    /// Lays what the frame has changed in tables with scopes over some rows.
    pub add_changes: &'a dyn Fn(&mut RowsByKey),
}

pub(super) type RowsByKey = BTreeMap<Vec<u8>, Vec<u8>>;

/// Watches a frame's calls. It is asked twice an event, so it must be cheap.
pub trait FrameGuard {
    /// A call is about to be made.
    fn enter(&self, call: &FrameCall) -> Ruling;

    /// The call that got [`Ruling::Run`] has returned. Says whether anything may come of it.
    #[must_use]
    fn leave(&self) -> bool;
}

/// Lets every call be made.
pub struct Unguarded;

impl FrameGuard for Unguarded {
    #[inline]
    fn enter(&self, _: &FrameCall) -> Ruling {
        Ruling::Run
    }

    #[inline]
    fn leave(&self) -> bool {
        true
    }
}
