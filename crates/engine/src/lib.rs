//! Sequencing, lending and applying, as state machines without I/O.
//!
//! A [`Replica`] has no socket, clock or thread. A shell gives it [`Input`]s and carries out its
//! [`Output`]s, and the simulation does the same from a seed. Each folder is one role, and an event
//! passes them in this order:
//!
//! 1. The `sequencer` cuts it into a batch, reads that batch back from the order log, and has the
//!    application declare its keys. An event that comes over HTTP is first `posted` to its lane,
//!    and one from a Kafka client comes through `topics`.
//! 2. Each `owner` lends the rows that no other event shares to the event's lane, which runs it.
//! 3. The `hub` runs the events that share rows, in their serial order.
//! 4. The owners take the changed rows back.
//! 5. The `sequencer` makes its result, which waits until the lane holds a receipt for it. The
//!    `ledgerline-publisher` crate then writes it exactly once.
//! 6. What it has emitted and changed goes to the shards that hold those `outputs`.
//!
//! The folder `hub` has steps 2 to 4. The `exchange` moves their payloads between
//! shards, and `saving` hands the changed rows to a checkpoint. `builds` decides which executable
//! may answer while a deploy is under way. `timers` finds the timers that are due. Work that needs no state runs as
//! `jobs`, on any thread. `io` is the contract with the shell, and `replica` routes each input.
//! Identifiers and formats are in `ledgerline-protocol`.

#[macro_use]
extern crate ledgerline_planted;

mod builds;
mod context;
mod covered;
mod exchange;
mod frames;
mod guard;
mod hub;
mod io;
mod jobs;
mod outputs;
mod owner;
mod part;
mod posted;
mod replica;
mod report;
mod saving;
mod schemas;
mod search;
mod sequencer;
mod setup;
mod shard;
mod spill;
mod timers;
mod topics;
mod transaction;
mod turns;

pub use guard::{Attempt, Call, CallId, CallKind, Guard, Ruling};
pub use io::{Input, LogCommand, MeshCommand, Output, Stop};
pub use jobs::{Finished, Job};
pub use outputs::{ExpiringRows, SortedStore};
pub use owner::rows::{
    Asker, Changes, Cold, EvictedTable, Fetch, Fetched, KeyFilter, MOST_RESIDENT_SLOT_BYTES, Merge,
    PinnedScan, RangeRows, ResidentTable, RowHandle, SlotCopies, SlotRows, most_resident_row_bytes,
    prefetch,
};
pub use part::{Part, SetAside};
pub use posted::request_keys::{KeyRecords, RestoredKeys};
pub use replica::Replica;
pub use report::{Awaited, Report, StreamCounts, TimersReport, Trace, Wait};
pub use setup::{Issuer, Setup};
pub use spill::{Spill, SpillStore, join};
pub use timers::{FoundTimers, TimerSearch};
pub use topics::courier::PRODUCE_PATIENCE;
pub use topics::unsequenced::UNSEQUENCED_WINDOW;
pub use topics::{Shown, TopicsPart};
