//! Sequencing, planning, lending and executing, as state machines without I/O.
//!
//! A [`Replica`] has no socket, clock or thread. A shell gives it [`Input`]s and carries out its
//! [`Output`]s, and the simulation does the same from a seed. An event's path through it:
//!
//! 1. `lane` queues it, cuts it into a batch, and reads that batch back from the order log.
//! 2. `in_flight` has the application declare its keys.
//! 3. `groups` plans the epoch, lends the `rows` to an executor, and runs it there. Its payloads
//!    move between shards through the `exchange`.
//! 4. `in_flight` makes its result, which waits until the lane holds a receipt for it. The
//!    `ledgerline-publisher` crate then writes it exactly once.
//! 5. `saving` hands the changed rows to a checkpoint.
//!
//! An event that comes over HTTP takes the same path, and the `gateway` brings it to its lane.
//!
//! Imports point one way. From the bottom up, the layers are:
//!
//! 1. The identifiers and formats of `ledgerline-protocol`. Those that a shell needs are
//!    re-exported.
//! 2. `jobs`, the pure computations, which may run on any thread.
//! 3. `io`, the contract with the shell, and `context`, which the state machines share.
//! 4. The state machines: `exchange`, `rows`, `gateway`, `lane`, `in_flight`, `groups` and
//!    `saving`.
//! 5. `replica`, which routes each input to one of them.

mod cadence;
mod context;
mod exchange;
mod gateway;
mod groups;
mod guard;
mod in_flight;
mod io;
mod jobs;
mod lane;
mod part;
mod replica;
mod report;
mod request_keys;
mod rows;
mod saving;
mod setup;
mod shard;
mod spill;
mod threads;
mod transaction;

pub use guard::{Call, CallId, CallKind, Guard, Ruling};
pub use io::{Input, LogCommand, MeshCommand, Output, Stop};
pub use jobs::schedule::MOST_TRACKS;
pub use jobs::{Finished, Job};
pub use part::Part;
pub use replica::Replica;
pub use report::{Awaited, Report, Trace, Wait};
pub use request_keys::{KeyRecords, RestoredKeys};
pub use rows::{
    Changes, EvictedTable, Fetch, Fetched, KeyFilter, MOST_RESIDENT_ROW_BYTES,
    MOST_RESIDENT_SLOT_BYTES, ResidentTable, packed,
};
pub use setup::{Issuer, Setup};
pub use spill::{Spill, SpillStore};
pub use threads::Threads;
