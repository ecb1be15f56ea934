//! A consumer group's offsets, as notes for other programs to read. The group consumes nothing.

use std::time::Duration;

use kafka_protocol::messages::join_group_request::JoinGroupRequestProtocol;
use kafka_protocol::messages::leave_group_request::MemberIdentity;
use kafka_protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use kafka_protocol::messages::offset_fetch_request::OffsetFetchRequestTopic;
use kafka_protocol::messages::{
    FindCoordinatorRequest, GroupId, JoinGroupRequest, JoinGroupResponse, LeaveGroupRequest,
    OffsetCommitRequest, OffsetFetchRequest, SyncGroupRequest,
};
use kafka_protocol::protocol::StrBytes;

use crate::error::check;
use crate::metadata::topic_name;
use crate::{Client, Connection, Error, ErrorCode, Result, TopicPartition};

/// The generation of a committer that is not a member.
const NO_GENERATION: i32 = -1;
/// Lag monitors pass over a partition with this offset.
const NO_OFFSET: i64 = -1;
const PROTOCOL: StrBytes = StrBytes::from_static_str("ledgerline");
/// How long a member that dies holds up the others.
const SESSION: Duration = Duration::from_secs(10);
/// A new cluster must first create its topic of offsets.
const COORDINATOR_PATIENCE: Duration = Duration::from_secs(45);

impl Client {
    /// Leaves `note` in a group, beside its offset in a topic, unless there is one that `counts`.
    /// Returns the note that is there afterwards. Of callers that race, exactly one leaves its own.
    pub async fn note_once(
        &self,
        (group, topic): (&str, &str),
        note: &str,
        counts: impl Fn(&str) -> bool,
    ) -> Result<String> {
        let attempt = || async {
            let group = self.find_group(group).await?;
            if let Some(found) = group.note_at(topic).await?.filter(|it| counts(it)) {
                return Ok(found);
            }
            // Only a generation's leader writes, and Kafka refuses that once the generation is over.
            let joined = group.join().await?;
            let noted = async {
                group.lead(&joined).await?;
                match group.note_at(topic).await?.filter(|it| counts(it)) {
                    Some(found) => Ok(found),
                    None => group.write(&joined, topic, note).await.map(|()| note.to_owned()),
                }
            };
            let noted = noted.await;
            group.leave(joined.member_id).await;
            noted
        };
        self.retry_for(COORDINATOR_PATIENCE, attempt).await
    }

    async fn find_group(&self, name: &str) -> Result<Group> {
        let (id, subject) = (GroupId(name.to_owned().into()), format!("group `{name}`"));
        let find = FindCoordinatorRequest::default().with_key(id.0.clone());
        let found = self.connect_to_any().await?.send(&find, Duration::ZERO).await?;
        check(&subject, found.error_code, found.error_message.as_deref())?;
        Ok(Group { id, subject, coordinator: self.connect(found.node_id.0)? })
    }

    /// Sets a group's offsets, in one try. The group must have no members.
    pub async fn commit(&self, group: &str, offsets: &[(TopicPartition, i64)]) -> Result<()> {
        let entry = |(partition, offset): &(TopicPartition, i64)| {
            let entry = OffsetCommitRequestPartition::default();
            entry.with_partition_index(partition.index).with_committed_offset(*offset)
        };
        let topics = offsets.chunk_by(|a, b| a.0.topic == b.0.topic).map(|run| {
            let topic = OffsetCommitRequestTopic::default().with_name(topic_name(&run[0].0.topic));
            topic.with_partitions(run.iter().map(entry).collect())
        });
        let request = OffsetCommitRequest::default()
            .with_generation_id_or_member_epoch(NO_GENERATION)
            .with_topics(topics.collect());
        self.find_group(group).await?.commit(request).await
    }
}

struct Group {
    id: GroupId,
    subject: String,
    coordinator: Connection,
}

impl Group {
    /// A member that another has overtaken must begin again, so those errors become retriable.
    fn check(&self, code: i16) -> Result<()> {
        use ErrorCode::{IllegalGeneration, RebalanceInProgress, UnknownMemberId};
        match ErrorCode::try_from_code(code) {
            Some(IllegalGeneration | RebalanceInProgress | UnknownMemberId) => Err(self.busy()),
            _ => check(&self.subject, code, None),
        }
    }

    fn busy(&self) -> Error {
        Error::refused(&self.subject, ErrorCode::RequestTimedOut)
    }

    async fn commit(&self, request: OffsetCommitRequest) -> Result<()> {
        let request = request.with_group_id(self.id.clone());
        let response = self.coordinator.send(&request, Duration::ZERO).await?;
        let mut answers = response.topics.iter().flat_map(|topic| &topic.partitions);
        answers.try_for_each(|answer| self.check(answer.error_code))
    }

    async fn note_at(&self, topic: &str) -> Result<Option<String>> {
        let topic = OffsetFetchRequestTopic::default().with_name(topic_name(topic));
        let request = OffsetFetchRequest::default()
            .with_group_id(self.id.clone())
            .with_topics(Some(vec![topic.with_partition_indexes(vec![0])]));
        let mut response = self.coordinator.send(&request, Duration::ZERO).await?;
        self.check(response.error_code)?;
        let answer = response.topics.pop().and_then(|mut topic| topic.partitions.pop());
        let answer = answer.ok_or_else(|| Error::unanswered(&self.subject))?;
        self.check(answer.error_code).map(|()| answer.metadata.map(|note| note.to_string()))
    }

    async fn write(&self, member: &JoinGroupResponse, topic: &str, note: &str) -> Result<()> {
        let entry = OffsetCommitRequestPartition::default()
            .with_committed_offset(NO_OFFSET)
            .with_committed_metadata(Some(note.to_owned().into()));
        let topic = OffsetCommitRequestTopic::default().with_name(topic_name(topic));
        let request = OffsetCommitRequest::default()
            .with_generation_id_or_member_epoch(member.generation_id)
            .with_member_id(member.member_id.clone())
            .with_topics(vec![topic.with_partitions(vec![entry])]);
        self.commit(request).await
    }

    async fn join(&self) -> Result<JoinGroupResponse> {
        let request = JoinGroupRequest::default()
            .with_group_id(self.id.clone())
            .with_session_timeout_ms(SESSION.as_millis() as i32)
            .with_rebalance_timeout_ms(SESSION.as_millis() as i32)
            .with_protocol_type(PROTOCOL)
            .with_protocols(vec![JoinGroupRequestProtocol::default().with_name(PROTOCOL)]);
        let mut joined = self.coordinator.send(&request, SESSION).await?;
        if joined.error_code == ErrorCode::MemberIdRequired.code() {
            joined =
                self.coordinator.send(&request.with_member_id(joined.member_id), SESSION).await?;
        }
        self.check(joined.error_code).map(|()| joined)
    }

    async fn lead(&self, member: &JoinGroupResponse) -> Result<()> {
        if member.leader != member.member_id {
            // Leaving ends the generation, so the leader gets some time first.
            tokio::time::sleep(SESSION / 10).await;
            return Err(self.busy());
        }
        let request = SyncGroupRequest::default()
            .with_group_id(self.id.clone())
            .with_generation_id(member.generation_id)
            .with_member_id(member.member_id.clone());
        self.check(self.coordinator.send(&request, SESSION).await?.error_code)
    }

    /// A member that fails to leave is dropped when its session ends.
    async fn leave(&self, member: StrBytes) {
        let members = vec![MemberIdentity::default().with_member_id(member)];
        let request = LeaveGroupRequest::default().with_group_id(self.id.clone());
        let _ = self.coordinator.send(&request.with_members(members), Duration::ZERO).await;
    }
}
