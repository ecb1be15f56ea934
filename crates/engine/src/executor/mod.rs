//! The executor: running an epoch's groups on borrowed rows.
//!
//! A `borrower` waits for events and rows, and then the `run_loop` applies them, in `slices` if they
//! are large. A `holder` keeps the changed rows for `forwarding` to the next epoch.

pub(crate) mod borrower;
pub(crate) mod forwarding;
pub(crate) mod hand_over;
pub(crate) mod holder;
pub(crate) mod run_loop;
pub(crate) mod schedule;
pub(crate) mod slices;
pub(crate) mod tracks;
pub(crate) mod worked;
