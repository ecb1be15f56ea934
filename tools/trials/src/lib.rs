//! Tallyway's load, its serial model, and the commands that put a ledger on trial.
//!
//! Everything here sees the ledger from outside, as Tallyway's contract describes it. Nothing here
//! depends on the application's code, so a mistake in the application is not repeated in its check.

pub mod bench;
pub mod chaos;
pub mod load;
pub mod model;
pub mod odd;
mod prefetch;
mod stream;
pub mod verify;

pub use stream::Stream;
