//! Which rules an event is read and run by.
//!
//! A fix must not change an answer that was given. So a batch's version names the rules of its events,
//! and a replay follows those, mistakes included. The application calls some of that code itself, such
//! as a decimal's arithmetic, so the rules belong to the thread for the length of each call.

use std::cell::Cell;

/// The rules by which events are read and run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rules {
    /// Those of batches up to version 7. A decimal's intermediate results have 128 bits, a JSON number
    /// passes through a double, and any event may be scouted on guessed rows.
    First,
    /// Those of batches of version 8.
    Second,
    /// Those of batches of version 9, which a ledger writes while it has format 8.
    Third,
    /// Those of new batches.
    #[default]
    Fourth,
}

thread_local! {
    static CURRENT: Cell<Rules> = const { Cell::new(Rules::Fourth) };
}

impl Rules {
    /// Those of the event that this thread is reading or running.
    #[inline]
    pub fn current() -> Rules {
        CURRENT.get()
    }

    /// Whether this thread is replaying an event of the first rules.
    #[inline]
    pub(crate) fn are_first() -> bool {
        CURRENT.get() == Rules::First
    }

    /// Runs `code` by these rules. It must contain its panics.
    #[inline]
    pub(crate) fn govern<T>(self, code: impl FnOnce() -> T) -> T {
        let outer = CURRENT.replace(self);
        let result = code();
        CURRENT.set(outer);
        result
    }
}
