//! The order log: one Raft group for each lane, on openraft, with its [`Server`] and [`Client`].
//!
//! Records are opaque bytes, and a record's offset is its Raft index. Offsets rise but have gaps,
//! because Raft's own entries take some. A record is committed once a majority has fsynced it.
//!
//! An old disk looks as sound as the true one, so **a Raft id outlives its process only with a
//! proof**: a note, kept apart from the disk, of all that the id has promised. Without one, a server
//! that starts is a new member which happens to hold much of the log already. The leader adds it as a
//! learner and, once it has caught up, swaps it for its former id. If too many ids are gone for
//! that, the group is founded again on the most up-to-date log, once every member runs.
//! crates/order-log/README.md explains the whole design.

#[macro_use]
extern crate ledgerline_planted;

mod client;
mod error;
mod history;
mod notes;
mod raft;
mod server;
mod status;
mod store;
mod wire;

use serde::{Deserialize, Serialize};

pub use client::{
    Client, ClientConfig, ClockReading, ClockReadings, Plan, Reader, Records, Recovered, Zones,
};
pub use error::{Error, ReadError};
pub use history::{History, Origin};
pub use notes::notes_path;
pub use server::{Arbiter, Question, Ruling, Server, ServerConfig, Tls, Tuning};
pub use status::{LaneStatus, LaneSummary, LogStatus, Role, ServerReport, ServerStatus};

/// The size of the largest record.
pub const MAX_RECORD_BYTES: usize = 16 << 20;

/// A record of this size or more is not sent to a reader that [has it already](Client::expect).
pub const LARGE_RECORD_BYTES: usize = 4 << 10;

/// A lane's number, from 0.
pub type Lane = u16;

/// A number that a lane keeps for its clients, through trims and changes of servers. It is 0 at first.
pub type Label = u128;

/// A log server, as others know it.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Member {
    /// Its name, which no other server of the ledger may have.
    pub name: String,
    /// The `host:port` at which nodes and other log servers reach it.
    pub address: String,
}
