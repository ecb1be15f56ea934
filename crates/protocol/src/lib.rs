//! What nodes must agree on: identifiers, the layout, and the formats of everything that the engine
//! logs, sends or saves.
//!
//! A [`batch`] or a [`receipt`] is a record of the order log, a [`message`] goes from node to node, and
//! [`results`] go to Kafka and into each [`checkpoint`]. All are built from the [`codec`]'s integers and byte
//! strings, and are checked as they are read.

#[macro_use]
extern crate ledgerline_planted;

pub mod batch;
pub mod boundary;
pub mod build;
pub mod chain;
pub mod checkpoint;
pub mod codec;
pub mod dealing;
pub mod decision;
pub mod ids;
pub mod layout;
pub mod limits;
pub mod mark;
pub mod message;
pub mod metadata;
pub mod outputs;
pub mod posted;
pub mod published_ends;
pub mod receipt;
pub mod replacement;
pub mod results;
pub mod routes;
pub mod saved;
pub mod scan;
pub mod schemas;
pub mod settings;
pub mod source;
pub mod spilled;
pub mod topics;
pub mod trail;

pub use build::{Build, Candidacy, Claim, Pedigree, Standing};
pub use chain::{Chain, LogPosition};
pub use checkpoint::{Checkpoint, LaneState, SourceState};
pub use codec::Malformed;
pub use decision::{Decision, Proposal};
pub use ids::{Epoch, LaneId, NodeId, OutputKind, Partition, RangeId, ShardId, Ticket};
pub use layout::{Layout, MOST_LENT_EPOCHS, range_of_slot};
pub use limits::Limits;
pub use mark::{Mark, Marks, Published, Sequence, TopicOffset};
pub use message::{
    DueTimers, Hold, Message, Name, Payload, Progress, Read, ReadAnswer, Reply, Step,
};
pub use metadata::Metadata;
pub use outputs::{OutputId, OutputTopic};
pub use posted::{
    Inquiry, KeyWindow, LineResults, Post, PostOutcome, PostReply, Request, RequestKey, Seal,
    agreed_time_ms,
};
pub use published_ends::PublishedEnd;
pub use receipt::{Digest, Receipt, Receipts};
pub use replacement::{Replacement, StreamTopic};
pub use results::{OutputRecord, Results};
pub use routes::StreamRoute;
pub use saved::{SavedChanges, TableChanges};
pub use scan::{Found, Page, Scan};
pub use settings::Settings;
pub use source::{Chunk, ChunkBuilder, Position};
pub use spilled::Spillable;
pub use trail::Trail;
