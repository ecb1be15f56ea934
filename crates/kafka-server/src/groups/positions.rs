//! OffsetCommit and OffsetFetch.

use std::collections::{BTreeMap, BTreeSet};

use futures::FutureExt;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::offset_commit_request::OffsetCommitRequestPartition;
use kafka_protocol::messages::offset_commit_response::{
    OffsetCommitResponsePartition, OffsetCommitResponseTopic,
};
use kafka_protocol::messages::offset_fetch_response::{
    OffsetFetchResponsePartition, OffsetFetchResponseTopic,
};
use kafka_protocol::messages::{
    OffsetCommitRequest, OffsetCommitResponse, OffsetFetchRequest, OffsetFetchResponse, TopicName,
};
use ledgerline_protocol::topics::{Committed, PartitionId};

use super::ask;
use super::member::{Commit, OVERTAKEN, Request};
use super::membership::caller;
use crate::connection::Asker;
use crate::metadata::Software;
use crate::wire::{code, text};
use crate::{Broker, Close};

/// Kafka's own limit.
const MOST_METADATA_BYTES: usize = 4096;

pub(crate) fn commit_offsets(
    asker: Asker,
    request: OffsetCommitRequest,
) -> impl Future<Output = Result<OffsetCommitResponse, Close>> {
    let (cluster, mut offsets) = (asker.broker.ledger.cluster(), BTreeMap::new());
    let mut take = |name: &TopicName, ask: &OffsetCommitRequestPartition| {
        let (_, partition) = asker.grant.partition(&cluster, name, ask.partition_index)?;
        let metadata = ask.committed_metadata.as_deref().unwrap_or_default();
        if metadata.len() > MOST_METADATA_BYTES {
            return Err(ResponseError::OffsetMetadataTooLarge);
        }
        let (offset, leader_epoch) = (ask.committed_offset, ask.committed_leader_epoch);
        offsets.insert(partition, Committed { offset, leader_epoch, metadata: metadata.into() });
        Ok(())
    };
    let topics = request.topics.iter().map(|topic| {
        let partitions = topic.partitions.iter().map(|ask| {
            let answer =
                OffsetCommitResponsePartition::default().with_partition_index(ask.partition_index);
            answer.with_error_code(code(&take(&topic.name, ask)))
        });
        OffsetCommitResponseTopic::default()
            .with_name(topic.name.clone())
            .with_partitions(partitions.collect())
    });
    let mut response = OffsetCommitResponse::default().with_topics(topics.collect());
    let caller = caller(
        &request.member_id,
        &request.group_instance_id,
        request.generation_id_or_member_epoch,
    );
    let committed = ask(&asker, &request.group_id, |answer| {
        Ok(Request::Commit(Commit { caller: caller?, offsets, by: asker.connection, answer }))
    });
    committed.map(move |committed| {
        if committed == Err(OVERTAKEN) {
            return Err(Close::OvertakenCommit);
        }
        let partitions = response.topics.iter_mut().flat_map(|topic| &mut topic.partitions);
        partitions.filter(|it| it.error_code == 0).for_each(|it| it.error_code = code(&committed));
        Ok(response)
    })
}

/// Any node answers, since it reads the ledger and not its own memory.
pub(crate) async fn fetch_offsets(
    asker: Asker,
    request: OffsetFetchRequest,
) -> OffsetFetchResponse {
    let (ledger, grant) = (&asker.broker.ledger, &asker.grant);
    let record = match grant.check_group(&request.group_id) {
        Ok(()) => ledger
            .read_group(&request.group_id)
            .await
            .map_err(|_| ResponseError::CoordinatorLoadInProgress),
        Err(error) => Err(error),
    };
    let (error, mut offsets) = (code(&record), record.unwrap_or_default().1.offsets);
    let (cluster, mut asked) = (ledger.cluster(), BTreeMap::<TopicName, BTreeSet<i32>>::new());
    match request.topics {
        Some(topics) => topics
            .into_iter()
            .for_each(|it| asked.entry(it.name).or_default().extend(it.partition_indexes)),
        None => {
            for topic in cluster.topics.iter().filter(|topic| grant.covers(topic)) {
                for partition in offsets.keys().filter(|it| it.topic == topic.number) {
                    asked
                        .entry(text(&topic.name).into())
                        .or_default()
                        .insert(partition.index as i32);
                }
            }
        }
    }
    if asker.software == Software::Librdkafka {
        rewind_foreign_commits(&asker.broker, &mut offsets);
    }
    let answer = |name: &TopicName, index: i32| {
        let answer = OffsetFetchResponsePartition::default()
            .with_partition_index(index)
            .with_committed_offset(-1);
        match grant.partition(&cluster, name, index).map(|(_, partition)| offsets.get(&partition)) {
            // Version 1 has no place for the group's error but here.
            _ if error != 0 => answer.with_error_code(error),
            Ok(Some(committed)) => answer
                .with_committed_offset(committed.offset)
                .with_committed_leader_epoch(committed.leader_epoch)
                .with_metadata(Some(text(&committed.metadata))),
            Ok(None) | Err(ResponseError::UnknownTopicOrPartition) => answer,
            Err(error) => answer.with_error_code(error.code()),
        }
    };
    let topics = asked.into_iter().map(|(name, indexes)| {
        let partitions = indexes.into_iter().map(|index| answer(&name, index)).collect();
        OffsetFetchResponseTopic::default().with_partitions(partitions).with_name(name)
    });
    OffsetFetchResponse::default().with_error_code(error).with_topics(topics.collect())
}

/// Moves a commit to its partition's start, if it is of another restore of this ledger's past. Nothing
/// says where the two parted. Other clients learn that by checking the leader epoch, and librdkafka
/// does not. A commit of the ledger's own past needs nothing, as a lost offset lies in a gap.
fn rewind_foreign_commits(broker: &Broker, offsets: &mut BTreeMap<PartitionId, Committed>) {
    let histories = broker.ledger.histories();
    let is_foreign = |name| name < histories.current && !histories.includes(name);
    for (&partition, commit) in offsets {
        if u32::try_from(commit.leader_epoch).is_ok_and(is_foreign)
            && let Some(extent) = broker.ledger.extent(partition)
        {
            commit.offset = extent.start.cast_signed();
            // Programs commit what they were told with a later offset, which must then count as current.
            commit.leader_epoch = histories.current.cast_signed();
        }
    }
}
