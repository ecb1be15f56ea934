//! The types that openraft is instantiated with.

use std::collections::BTreeSet;
use std::fmt;

use bytes::Bytes;
use openraft::EntryPayload;
use openraft::type_config::alias;
use serde::{Deserialize, Serialize};

use crate::{History, Label, Member};

openraft::declare_raft_types!(pub(crate) Types: D = Command, R = (), Node = Node);

/// Drawn at random whenever a copy of a lane is opened without a [note](crate::notes) that proves it.
pub(crate) type RaftId = u64;
/// A random number that a leader puts on its records. Servers that return to an earlier state repeat
/// their ids, terms and offsets, but not this.
pub(crate) type Salt = u64;
pub(crate) type LogId = alias::LogIdOf<Types>;
pub(crate) type LeaderId = alias::LeaderIdOf<Types>;
pub(crate) type Vote = alias::VoteOf<Types>;
pub(crate) type Entry = alias::EntryOf<Types>;
pub(crate) type Payload = alias::PayloadOf<Types>;
pub(crate) type Membership = openraft::Membership<RaftId, Node>;
pub(crate) type StoredMembership = alias::StoredMembershipOf<Types>;
pub(crate) type SnapshotMeta = alias::SnapshotMetaOf<Types>;

/// No copy has this id.
pub(crate) const NOBODY: RaftId = 0;

/// A recovery that leaves servers out moves the term to the next multiple of this, so that what
/// is left of the old group can be told from the new one, and never outranks it.
pub(crate) const TERMS_PER_HISTORY: u64 = 1_000_000_000;

/// What the log holds, apart from Raft's own entries.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    /// A record as folders before format 5 have it. Its salt is 0.
    Unsalted(#[serde(with = "record")] Bytes),
    /// From now on these servers should hold the lane.
    Assign(Vec<Member>),
    /// The log has at least this many lanes now.
    Lanes(u16),
    /// Changes the lane's label, if it is still `from`.
    Relabel {
        from: Label,
        to: Label,
    },
    Record(#[serde(with = "record")] Bytes, Salt),
    /// Follows a founder's membership, if it has every committed record. The lane stays in this timeline.
    Continue(u64),
    /// Stands in memory for a record that is only on disk. It cannot be encoded.
    #[serde(skip)]
    Evicted(Salt),
}

impl fmt::Display for Command {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Command::Record(record, _) | Command::Unsalted(record) => {
                write!(f, "a record of {} bytes", record.len())
            }
            other => write!(f, "{other:?}"),
        }
    }
}

/// What a membership says about a Raft id.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Node {
    pub member: Member,
    /// Names the copy on that server's disk. A copy that was wiped or damaged gets a new one.
    pub disk: u64,
}

/// All that remains of the trimmed part of a lane.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Snapshot {
    pub meta: SnapshotMeta,
    /// The lowest offset that can be read.
    pub first: u64,
    pub assigned: Vec<Member>,
    /// How many lanes the log has, so that any one copy tells which others should exist.
    pub lanes: u16,
    pub history: History,
    pub label: Label,
}

impl Snapshot {
    /// Moves the snapshot past the entry that follows it.
    pub fn apply(&mut self, entry: &Entry) {
        self.meta.last_log_id = Some(entry.log_id);
        match &entry.payload {
            EntryPayload::Membership(membership) => {
                // Only a founder writes to the log without having been a member.
                let (author, before) = (entry.log_id.leader_id.node_id, &self.meta.last_membership);
                if before.membership().get_node(&author).is_none() {
                    let is_stuck = planted!("a-resumed-lane-keeps-its-timeline");
                    self.history.resume(if is_stuck { self.history.creation } else { author });
                }
                self.meta.last_membership =
                    StoredMembership::new(Some(entry.log_id), membership.clone());
            }
            EntryPayload::Normal(Command::Assign(members)) => self.assigned.clone_from(members),
            EntryPayload::Normal(Command::Lanes(lanes)) => self.lanes = self.lanes.max(*lanes),
            &EntryPayload::Normal(Command::Relabel { from, to }) => {
                self.label = if self.label == from { to } else { self.label };
            }
            EntryPayload::Normal(Command::Continue(timeline)) => self.history.stay_in(*timeline),
            EntryPayload::Normal(_) => self.history.append(entry.log_id, salt_of(&entry.payload)),
            EntryPayload::Blank => {}
        }
    }

    /// One past the last index that it covers.
    pub fn end(&self) -> u64 {
        end_of(self.meta.last_log_id)
    }
}

/// One past this entry's index.
pub(crate) fn end_of(last: Option<LogId>) -> u64 {
    last.map_or(0, |id| id.index.saturating_add(1))
}

pub(crate) fn record_of(payload: &Payload) -> Option<&Bytes> {
    match payload {
        EntryPayload::Normal(Command::Record(record, _) | Command::Unsalted(record)) => {
            Some(record)
        }
        _ => None,
    }
}

pub(crate) fn salt_of(payload: &Payload) -> Salt {
    match payload {
        EntryPayload::Normal(Command::Record(_, salt) | Command::Evicted(salt)) => *salt,
        _ => 0,
    }
}

pub(crate) fn record_bytes(entries: &[Entry]) -> usize {
    entries.iter().filter_map(|entry| record_of(&entry.payload)).map(Bytes::len).sum()
}

/// The voters, of both halves during a change.
pub(crate) fn voters(membership: &Membership) -> impl Iterator<Item = (RaftId, &Node)> {
    membership.voter_ids().filter_map(|id| Some((id, membership.get_node(&id)?)))
}

pub(crate) fn is_majority(voters: &BTreeSet<RaftId>, counts: impl Fn(RaftId) -> bool) -> bool {
    2 * voters.iter().filter(|&&id| counts(id)).count() > voters.len()
}

/// Encodes a record as one run of bytes, and refuses one that is too large.
pub(crate) mod record {
    use bytes::Bytes;
    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    pub fn serialize<S: Serializer>(record: &Bytes, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(record)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
        let record = <&[u8]>::deserialize(deserializer)?;
        if record.len() > crate::MAX_RECORD_BYTES {
            return Err(D::Error::custom("the record is too large"));
        }
        Ok(Bytes::copy_from_slice(record))
    }
}
