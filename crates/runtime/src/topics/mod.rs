//! A node's side of the topics that its ledger serves itself.
//!
//! [`Records`] is the way in. It hands the batches of `producers` to whichever replica runs, and
//! reads the `logs` in which that replica shows its partitions' records. Both outlast a state sync.
//! The `upkeep` lets those logs forget what checkpoints hold, and applies the retention.

mod logs;
mod producers;
mod records;
mod upkeep;

pub(crate) use self::logs::Logs;
pub(crate) use self::producers::Producers;
pub use self::records::Records;
pub(crate) use self::upkeep::{Upkeep, restore};
