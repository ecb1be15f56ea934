//! Sequencing, planning, lending and executing, as state machines without I/O.
#![allow(dead_code)]

mod checkpoint;
mod codec;
mod fetch;
mod ids;
mod io;
mod job;
mod layout;
mod message;
mod replica;
mod report;
mod results;
mod rows;
mod settings;
mod source;

pub use checkpoint::{Checkpoint, LaneState, Part, SourceState};
pub use codec::Malformed;
pub use fetch::{Fetch, Fetched};
pub use ids::{Epoch, LaneId, NodeId, Partition, ShardId, Ticket};
pub use io::{Input, LogCommand, MeshCommand, Output, Stop};
pub use job::{Finished, Job};
pub use layout::Layout;
pub use message::{Data, Message, Name, Progress, Read, ReadAnswer, Reply, Step};
pub use replica::{Replica, Setup};
pub use report::{Report, Trace};
pub use results::Results;
pub use settings::{Scheduler, Settings};
pub use source::{Chunk, ChunkBuilder, Position};
