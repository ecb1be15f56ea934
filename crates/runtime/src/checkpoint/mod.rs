//! Checkpoints on their way between the engine, the archive and the local store.
//!
//! A node starts with [`restore`], which brings the store to the newest complete checkpoint from
//! wherever it is. From then on a [`Checkpointer`] takes each part that the engine hands over:
//!
//! ```text
//! sort -> upload, or compare with a sibling's -> wait until complete -> ingest -> tidy the archive
//! ```
//!
//! An outage of the archive or a full disk delays a step and fails nothing. The engine meanwhile
//! keeps the rows, and holds back new events when they reach its bound.

mod checkpointer;
mod failure;
mod restore;
mod tidy;

pub use self::checkpointer::{Checkpointer, Setup, halt};
pub use self::restore::{restore, restore_keys};
pub use self::tidy::Retire;
