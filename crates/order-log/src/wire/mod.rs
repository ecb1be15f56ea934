//! What clients and servers say to one another, and the connections that carry it.

pub(crate) mod frame;
pub(crate) mod handshake;
mod link;
#[cfg(test)]
mod pins;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use openraft::raft::{AppendEntriesRequest, TransferLeaderRequest, VoteRequest, VoteResponse};
use serde::{Deserialize, Serialize};

pub(crate) use link::{Channel, Failure, Link, Peers};

use crate::raft::{
    Entry, LeaderId, LogId, RaftId, Snapshot, Types, Vote, end_of, is_majority, record,
};
use crate::{
    History, LARGE_RECORD_BYTES, Label, Lane, Member, Origin, Question, ReadError, ServerStatus,
};

/// Offsets and terms stay below this, so that no sum of them overflows.
const MAX_NUMBER: u64 = 1 << 62;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    /// Answered with a [`Pulse`].
    Heartbeat,
    /// For the copy with this id. A later copy on the same server refuses it.
    Raft {
        lane: Lane,
        /// The sender's. A copy of another creation of the lane refuses the message too.
        creation: u64,
        to: RaftId,
        message: RaftMessage,
    },
    /// Answered with a [`Report`]. With `open`, a server that has no copy makes an empty one.
    Report {
        lane: Lane,
        open: bool,
    },
    /// Ends this id. The copy is opened again under a new one, and empty if `set_aside`.
    Retire {
        lane: Lane,
        id: RaftId,
        set_aside: bool,
    },
    /// Ends this id for a founding. Unlike after [`Request::Retire`], the next is its heir.
    StandDown {
        lane: Lane,
        id: RaftId,
    },
    /// Refused unless that server has been silent for so long that it may lose its vote.
    HasLongMissed {
        name: String,
    },
    /// Answered once the record is committed.
    Append {
        lane: Lane,
        #[serde(with = "record")]
        record: Bytes,
        terms: Terms,
    },
    /// Turns the connection into a stream of [`Batch`]es, or starts that stream anew. `seen` is the
    /// reader's last record.
    Read {
        lane: Lane,
        from: u64,
        seen: Option<(LogId, Origin)>,
        /// Large records are to come as their digests.
        is_brief: bool,
    },
    Trim {
        lane: Lane,
        before: u64,
    },
    /// Answered with a [`View`], as soon as its version is another, or after a while.
    Watch {
        version: u64,
    },
    Status,
    /// Answered by a leader that a majority confirms, so that no committed record is left out.
    History {
        lane: Lane,
    },
    /// Tells a lane how many lanes the log has now.
    Lanes {
        lane: Lane,
        lanes: u16,
    },
    Assign {
        lane: Lane,
        members: Vec<Member>,
    },
    Create {
        lane: Lane,
        lanes: u16,
        members: Vec<Member>,
        /// A minority of them, which the group begins without, and takes in once they run.
        absent: Vec<String>,
    },
    RecoverAcceptingDataLoss {
        lane: Lane,
    },
    /// Founds the group without these servers. A trial only says whether that is safe.
    RecoverWithout {
        lane: Lane,
        names: Vec<String>,
        is_trial: bool,
    },
    /// For a follower to pass on to its leader, which the client cannot reach.
    Relay {
        lane: Lane,
        errand: Errand,
    },
    /// Answered with the lane's label, after a change from the first of these to the second.
    Label {
        lane: Lane,
        change: Option<(Label, Label)>,
    },
    /// Answered with the ruling of this server's own arbiter.
    Settle(Question),
    /// The voter with this id notes its arbiter as the pair's home, if the leader has asked that one too.
    NoteHome {
        id: RaftId,
        pair: String,
        proof: Question,
    },
}

/// The requests that a node needs a lane's leader for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Errand {
    Append(#[serde(with = "record")] Bytes, Terms),
    Trim(u64),
    History,
    Label(Option<(Label, Label)>),
}

impl Errand {
    /// The request as the leader gets it.
    pub fn request(self, lane: Lane) -> Request {
        match self {
            Errand::Append(record, terms) => Request::Append { lane, record, terms },
            Errand::Trim(before) => Request::Trim { lane, before },
            Errand::History => Request::History { lane },
            Errand::Label(change) => Request::Label { lane, change },
        }
    }
}

/// On what conditions a record is appended.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Terms {
    /// It does not wait for a disk that is full, while that has some of its reserve left.
    pub may_use_reserve: bool,
    /// It is refused if the lane is in another timeline than this.
    pub timeline: Option<u64>,
    /// It is not appended again if the leader has just had it under this sequence.
    pub sequence: Sequence,
}

/// A record's place among those of one client's lane.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Sequence {
    /// Drawn at random.
    pub writer: u64,
    pub number: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum RaftMessage {
    Append(AppendEntriesRequest<Types>),
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
    Snapshot(Vote, Snapshot),
    HandOver(TransferLeaderRequest<Types>),
}

impl RaftMessage {
    /// Whether it keeps the rules that openraft asserts instead of checking.
    pub fn is_well_formed(&self) -> bool {
        let is_under = |vote: &Vote, id: Option<LogId>| {
            vote.leader_id.term < MAX_NUMBER
                && id.is_none_or(|id| id.index < MAX_NUMBER && id.leader_id <= vote.leader_id)
        };
        match self {
            RaftMessage::Append(request) => {
                let follows = |last: Option<LogId>, entry: &Entry| {
                    let id = Some(entry.log_id);
                    (id > last && entry.log_id.index == end_of(last)).then_some(id)
                };
                let last = request.entries.iter().try_fold(request.prev_log_id, follows);
                request.vote.committed && last.is_some_and(|last| is_under(&request.vote, last))
            }
            RaftMessage::PreVote(request) | RaftMessage::Vote(request) => {
                !request.vote.committed && is_under(&request.vote, request.last_log_id)
            }
            RaftMessage::Snapshot(vote, snapshot) => {
                let last = snapshot.meta.last_log_id;
                vote.committed && last.is_some() && is_under(vote, last)
            }
            RaftMessage::HandOver(request) => request.from_leader().committed,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Response {
    Done,
    /// Nothing was done, or it is not known to be done, for this reason.
    Refused(String),
    Pulse(Pulse),
    Matched(Option<LogId>),
    Conflict(LogId, Option<Vec<LogId>>),
    /// The receiver's vote, after a snapshot or in place of taking entries.
    Vote(Vote),
    Voted(VoteResponse<Types>),
    Report(Option<Report>),
    Batch(Batch),
    Unreadable(ReadError),
    View(View),
    History(History),
    Status(ServerStatus),
    Recovered {
        end: u64,
        absent: Vec<String>,
    },
    /// Nothing was done, and asking again will not help, because records could be lost.
    Unsafe(String),
    Label(Label),
    Ruling(String),
    /// The record is committed, from an earlier request.
    Repeated,
}

/// A server's answer to a heartbeat. One serves all its lanes.
pub(crate) type Pulse = BTreeMap<Lane, Beat>;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Beat {
    pub id: RaftId,
    /// Set while it leads and is in touch with a majority.
    pub leads: Option<LeaderId>,
    pub first: u64,
    pub committed: u64,
    /// How long its disk and its network take just now.
    pub delay_ms: u32,
    pub is_full: bool,
}

/// What it takes to decide whether a copy may join a group, or found it again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    pub id: RaftId,
    /// The id that stood down for this one, if the copy then held all that it had acknowledged.
    pub heir_of: Option<RaftId>,
    pub disk: u64,
    /// Which creation of the lane it belongs to, if any.
    pub creation: Option<u64>,
    /// Whether this id has taken any part in Raft.
    pub awake: bool,
    pub leads: bool,
    pub term: u64,
    pub last: Option<LogId>,
    pub committed: Option<LogId>,
    /// The last record in its log, and the last that it knows to be committed.
    pub last_record: Option<(i64, Origin)>,
    pub committed_record: Option<(i64, Origin)>,
    /// The voters of the last membership in its log, in two sets during a change.
    pub voters: Vec<Vec<RaftId>>,
    pub assigned: Vec<Member>,
    /// Whether it leads, and the assigned servers and no others are its voters.
    pub settled: bool,
}

impl Report {
    /// Whether this copy votes in a membership that still has a majority of live ids.
    pub fn could_be_elected(&self, is_live: impl Fn(RaftId) -> bool) -> bool {
        let has_majority = |half: &Vec<_>| is_majority(&half.iter().copied().collect(), &is_live);
        self.voters.iter().flatten().any(|&id| id == self.id)
            && self.voters.iter().all(has_majority)
    }
}

/// The committed records from offset `start` up to `end`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Batch {
    pub records: Vec<Record>,
    /// Where the last record came from.
    pub origin: Origin,
    pub start: u64,
    pub end: u64,
    pub at_end: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Record {
    pub id: LogId,
    pub content: Content,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Content {
    Whole(#[serde(with = "record")] Bytes),
    Digest(Digest),
}

/// Stands for a record's bytes.
pub(crate) type Digest = u128;

pub(crate) fn digest_of(record: &[u8]) -> Digest {
    xxhash_rust::xxh3::xxh3_128(record)
}

/// Whether a record is worth replacing with its digest.
pub(crate) fn is_large(record: &[u8]) -> bool {
    record.len() >= LARGE_RECORD_BYTES
}

/// What a client needs to know of a server.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct View {
    pub version: u64,
    /// The lanes that can be read there, with its leadership of those that it leads.
    pub lanes: BTreeMap<Lane, Option<LeaderId>>,
    /// The leaders that it follows and hears from.
    pub follows: BTreeMap<Lane, (String, LeaderId)>,
    /// The lanes that lack a majority with room.
    pub full: BTreeSet<Lane>,
    /// The servers in its groups. One that is in no group gives all that it has heard of.
    pub servers: Vec<Member>,
    /// What its wall clock showed as it answered, since 1970.
    pub clock: Duration,
}
