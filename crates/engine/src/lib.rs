//! Sequencing, planning, lending and executing, as state machines without I/O.
//!
//! A [`Replica`] has no socket, clock or thread. A shell gives it [`Input`]s and carries out its
//! [`Output`]s, and the simulation does the same from a seed. An event's path through it:
//!
//! 1. `lane` queues it, cuts it into a batch, and reads that batch back from the order log.
//! 2. `home` has the application declare its keys.
//! 3. `groups` plans the epoch, lends the `rows` to an executor, and runs it there. Its data moves
//!    between shards through the `exchange`.
//! 4. `home` makes its result, and the [`publisher`] writes that exactly once.
//! 5. `saving` hands the changed rows to a checkpoint.
//!
//! An event that comes over HTTP takes the same path, and `posted` brings it to its lane.

mod batch;
mod boundary;
mod cadence;
mod chain;
mod checkpoint;
mod codec;
mod context;
mod decision;
mod exchange;
mod fetch;
mod generation;
mod groups;
mod guard;
mod home;
mod ids;
mod index;
mod io;
mod job;
mod lane;
mod layout;
mod limits;
mod message;
mod posted;
pub mod publisher;
mod replica;
mod report;
mod results;
mod rows;
mod saving;
mod settings;
mod shard;
mod source;
mod spill;
mod transaction;

pub use chain::Chain;
pub use checkpoint::{Checkpoint, LaneState, Part, SourceState};
pub use codec::Malformed;
pub use decision::{Decision, Proposal};
pub use fetch::{Fetch, Fetched};
pub use guard::{Call, CallId, CallKind, Guard, Ruling};
pub use ids::{Epoch, LaneId, NodeId, Partition, ShardId, Ticket};
pub use io::{Input, LogCommand, MeshCommand, Output, Stop};
pub use job::{Finished, Job};
pub use layout::Layout;
pub use limits::Limits;
pub use message::{Bundle, Data, Hop, Message, Name, Progress, Read, ReadAnswer, Reply, Step};
pub use posted::{
    Inquiry, KeyRecords, KeyWindow, LineResults, Post, PostOutcome, PostReply, Request, RequestKey,
    RestoredKeys,
};
pub use replica::{Replica, Setup};
pub use report::{Report, Trace, Wait};
pub use results::Results;
pub use settings::Settings;
pub use source::{Chunk, ChunkBuilder, Position};
pub use spill::Spill;
