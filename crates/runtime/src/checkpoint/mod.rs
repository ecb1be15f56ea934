//! Checkpoints on their way between the engine, the checkpoint store and the state store.
//!
//! A node starts with [`restore`], which brings the state store to the newest complete checkpoint
//! from wherever it is. From then on a [`Checkpointer`] takes each part that the engine hands over:
//!
//! ```text
//! sort -> upload, or compare with a sibling's -> wait until complete -> ingest -> compact, collect
//! ```
//!
//! An outage of the checkpoint store or a full disk delays a step and fails nothing. The engine
//! meanwhile keeps the rows. In a long outage parts are set aside on disk, and new events are held
//! back only when that is full too.

mod appending;
mod checkpointer;
mod compaction;
mod failure;
mod outage;
mod restore;
mod room;

pub use self::checkpointer::{Checkpointer, Setup, halt};
pub use self::compaction::{DAMAGE_ALERT, Retire, damage_alert};
pub(crate) use self::restore::{lost_keys_alert, preload, restore_within};
pub use self::restore::{restore, restore_with_keys};
pub(crate) use self::room::{NoRoom, Room};
