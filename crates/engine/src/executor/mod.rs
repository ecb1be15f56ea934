//! The executor: running an epoch's groups on borrowed rows.
//!
//! A `borrower` waits for events and rows, and hands out the jobs of a `run`. That has three steps,
//! and the next epoch waits only for the second:
//!
//! 1. `loading` finds each transaction's rows among the loans.
//! 2. The events are applied `ahead`, in a frame. A `holder` then does the `forwarding`.
//! 3. The `run_loop` hashes and commits what they did, and answers reads. It also applies whatever
//!    was too large for the second step, in `slices`.
//!
//! A slice whose events look rows up is `scoped`. It skips the second step, and may pause in the third.

pub(crate) mod ahead;
pub(crate) mod borrower;
pub(crate) mod call;
pub(crate) mod forwarding;
pub(crate) mod holder;
pub(crate) mod loading;
pub(crate) mod run;
pub(crate) mod run_loop;
pub(crate) mod scoped;
mod sieve;
pub(crate) mod slices;
pub(crate) mod worked;
