//! A group's members, and what they ask of it. Nothing here shares a request's buffer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::{
    ConsumerProtocolAssignment, ConsumerProtocolSubscription, TopicName,
};
use kafka_protocol::protocol::Decodable;
use ledgerline_kafka::Guarded;
use ledgerline_protocol::topics::{Committed, MemberRecord, PartitionId};

use super::ConnectionNumber;
use super::group::OVERHEAD_BYTES;
use crate::Cluster;
use crate::access::MOST_NAME_BYTES;

/// Ends the id of a static member, which is in the ledger before the member learns it. Release 0.2 gave
/// out ids without it, and recorded those only at a rebalance.
pub(super) const RECORDED_STATIC_ID: &str = "-static";

/// Refuses a commit that a newer one may have overtaken. The client's connection is ended instead of an
/// answer, so that a client which is still there sends it again on a new one.
pub(super) const OVERTAKEN: ResponseError = ResponseError::NetworkException;

/// Where an answer goes. Dropping it tells the client to look for its coordinator again.
pub(super) type Answer<T> = oneshot::Sender<Result<T, ResponseError>>;

pub(super) fn refuse<T>(answer: Answer<T>, error: ResponseError) {
    let _ = answer.send(Err(error));
}

pub(super) enum Request {
    Join(Joiner, Answer<Joined>),
    /// With each member's assignment, if it comes from the leader.
    Sync(Caller, Vec<(String, Bytes)>, Answer<Bytes>),
    Heartbeat(Caller, Answer<()>),
    Leave(Caller, Answer<()>),
    Commit(Commit),
    Describe(Answer<Description>),
    Delete(Answer<()>),
    DeleteOffsets {
        /// Each with its topic's name.
        partitions: BTreeMap<PartitionId, TopicName>,
        /// Gets the topics whose offsets stay, as members read them.
        spared: Answer<BTreeSet<TopicName>>,
        answer: Answer<()>,
    },
}

/// Who a request claims to come from.
pub(super) struct Caller {
    pub id: String,
    pub instance: Option<String>,
    pub generation: i32,
}

pub(super) struct Commit {
    pub caller: Caller,
    pub offsets: BTreeMap<PartitionId, Committed>,
    pub by: ConnectionNumber,
    pub answer: Answer<()>,
}

impl Commit {
    pub fn memory_bytes(&self) -> usize {
        self.offsets.values().map(|it| size_of::<Committed>() + it.metadata.len()).sum()
    }
}

pub(super) struct Joiner {
    pub id: String,
    /// Whether it came without an id, and has just been given this one.
    pub is_new: bool,
    pub protocol_type: String,
    pub member: Member,
    /// The topics as they are now.
    pub cluster: Arc<Cluster>,
}

pub(super) struct Joined {
    pub id: String,
    pub generation: i32,
    pub protocol_type: String,
    pub protocol: String,
    pub leader: String,
    /// Only the leader is told.
    pub members: Vec<MemberDescription>,
    /// Whether the generation has its assignments already.
    pub is_assigned: bool,
}

pub(super) struct Description {
    pub state: &'static str,
    pub is_written: bool,
    pub protocol_type: String,
    pub protocol: String,
    pub members: Vec<MemberDescription>,
}

pub(super) struct MemberDescription {
    pub id: String,
    pub instance: Option<String>,
    pub client_id: String,
    pub host: String,
    pub metadata: Bytes,
    pub assignment: Bytes,
}

pub(super) struct Member {
    pub record: MemberRecord,
    pub client_id: String,
    pub host: String,
    /// Each with its metadata, best first. Empty until it has joined at this node.
    pub protocols: Vec<(String, Bytes)>,
    pub assignment: Bytes,
    pub expires: Duration,
    /// Whether it has yet to learn its id.
    pub is_new: bool,
    /// Whether it is in no generation yet, and replaces no member that was.
    pub is_extra: bool,
    pub joining: Option<Answer<Joined>>,
    pub syncing: Option<Answer<Bytes>>,
}

impl Request {
    pub fn is_abandoned(&self) -> bool {
        match self {
            Request::Join(_, answer) => answer.is_canceled(),
            Request::Sync(.., answer) => answer.is_canceled(),
            Request::Heartbeat(_, answer)
            | Request::Commit(Commit { answer, .. })
            | Request::Delete(answer)
            | Request::DeleteOffsets { answer, .. } => answer.is_canceled(),
            Request::Describe(answer) => answer.is_canceled(),
            // A consumer that closes does not wait to hear that it has left.
            Request::Leave(..) => false,
        }
    }

    pub fn memory_bytes(&self) -> usize {
        OVERHEAD_BYTES
            + match self {
                Request::Join(joiner, _) => joiner.member.memory_bytes(),
                Request::Sync(_, assignments, _) => named_bytes(assignments),
                Request::Commit(commit) => commit.memory_bytes(),
                Request::DeleteOffsets { partitions, .. } => {
                    partitions.values().map(|name| size_of::<TopicName>() + name.len()).sum()
                }
                Request::Heartbeat(..)
                | Request::Leave(..)
                | Request::Describe(_)
                | Request::Delete(_) => 0,
            }
    }
}

/// Every version of a subscription or an assignment begins with its number, and then as version 0 does.
fn decode<T: Decodable>(bytes: &Bytes) -> Option<T> {
    let rest = (bytes.len() > 2).then(|| bytes.slice(2..))?;
    T::decode(&mut Guarded::with_most_fields(rest, 1 << 12), 0).ok()
}

fn named_bytes(all: &[(String, Bytes)]) -> usize {
    size_of_val(all) + all.iter().map(|(name, bytes)| name.len() + bytes.len()).sum::<usize>()
}

impl Member {
    /// One that joined at an earlier coordinator.
    pub fn inherited(record: MemberRecord, now: Duration) -> Member {
        Member {
            expires: now + record.session_timeout,
            record,
            client_id: String::new(),
            host: String::new(),
            protocols: Vec::new(),
            assignment: Bytes::new(),
            is_new: false,
            is_extra: false,
            joining: None,
            syncing: None,
        }
    }

    pub fn is_inherited(&self) -> bool {
        self.protocols.is_empty()
    }

    pub fn supports(&self, protocol: &str) -> bool {
        self.is_inherited() || self.metadata(protocol).is_some()
    }

    /// Whether both are consumers of the same topics. The rest of their metadata always differs.
    pub fn has_same_wishes(&self, other: &Member, protocol: &str) -> bool {
        self.topics(protocol).is_some_and(|own| Some(own) == other.topics(protocol))
    }

    /// The topics that it subscribes to, in order, if it is a consumer.
    pub fn topics(&self, protocol: &str) -> Option<Vec<TopicName>> {
        let ConsumerProtocolSubscription { mut topics, .. } = decode(self.metadata(protocol)?)?;
        topics.sort();
        Some(topics.into_iter().map(TopicName).collect())
    }

    /// How many partitions of each topic it is assigned.
    pub fn assigned_counts(&self) -> impl Iterator<Item = (TopicName, usize)> {
        let assignment = decode::<ConsumerProtocolAssignment>(&self.assignment).unwrap_or_default();
        assignment.assigned_partitions.into_iter().map(|own| (own.topic, own.partitions.len()))
    }

    pub fn has_joined(&self) -> bool {
        self.joining.as_ref().is_some_and(|answer| !answer.is_canceled())
    }

    /// Whether it waits for an answer. It sends no heartbeats meanwhile, so this renews its session.
    pub fn is_waiting(&mut self, now: Duration) -> bool {
        let is_waiting =
            self.has_joined() || self.syncing.as_ref().is_some_and(|it| !it.is_canceled());
        if is_waiting {
            self.expires = now + self.record.session_timeout;
        } else if self.is_new {
            // It has gone without its id, and so cannot come back.
            self.expires = now;
        }
        is_waiting
    }

    pub fn enter_generation(&mut self, now: Duration) -> Option<Answer<Joined>> {
        self.is_extra = false;
        self.is_new &= !self.has_joined();
        (self.expires, self.assignment) = (now + self.record.session_timeout, Bytes::new());
        self.joining.take()
    }

    pub fn send_assignment(&mut self, now: Duration) {
        if let Some(answer) = self.syncing.take() {
            self.expires = now + self.record.session_timeout;
            let _ = answer.send(Ok(self.assignment.clone()));
        }
    }

    pub fn turn_away(&mut self, error: ResponseError) {
        self.joining.take().into_iter().for_each(|answer| refuse(answer, error));
        self.syncing.take().into_iter().for_each(|answer| refuse(answer, error));
    }

    /// Without a protocol, as during a rebalance, it has no metadata and no assignment.
    pub fn describe(&self, id: &str, protocol: &str) -> MemberDescription {
        let known = self.metadata(protocol).map(|it| (it.clone(), self.assignment.clone()));
        let (metadata, assignment) = known.unwrap_or_default();
        let (client_id, host) = (self.client_id.clone(), self.host.clone());
        let instance = self.record.instance.clone();
        MemberDescription { id: id.into(), instance, client_id, host, metadata, assignment }
    }

    pub fn memory_bytes(&self) -> usize {
        OVERHEAD_BYTES + 3 * MOST_NAME_BYTES + named_bytes(&self.protocols) + self.assignment.len()
    }

    fn metadata(&self, protocol: &str) -> Option<&Bytes> {
        self.protocols.iter().find(|(name, _)| name == protocol).map(|(_, metadata)| metadata)
    }
}
