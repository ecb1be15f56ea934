//! DeleteGroups and OffsetDelete.

use std::collections::{BTreeMap, BTreeSet};

use futures::channel::oneshot;
use futures::{StreamExt, stream};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::delete_groups_response::DeletableGroupResult;
use kafka_protocol::messages::offset_delete_request::OffsetDeleteRequestTopic;
use kafka_protocol::messages::offset_delete_response::{
    OffsetDeleteResponsePartition, OffsetDeleteResponseTopic,
};
use kafka_protocol::messages::{
    DeleteGroupsRequest, DeleteGroupsResponse, GroupId, OffsetDeleteRequest, OffsetDeleteResponse,
    TopicName,
};

use super::ask;
use super::member::Request;
use crate::connection::Asker;
use crate::wire::{code, text};

/// A tool can name thousands of groups, and each takes a read and a write in the order log.
const DELETED_AT_ONCE: usize = 256;

pub(crate) async fn delete_groups(
    asker: Asker,
    request: DeleteGroupsRequest,
) -> DeleteGroupsResponse {
    let names = stream::iter(BTreeSet::from_iter(request.groups_names));
    let results = names.map(|name| delete_group(&asker, name)).buffered(DELETED_AT_ONCE);
    DeleteGroupsResponse::default().with_results(results.collect().await)
}

async fn delete_group(asker: &Asker, name: GroupId) -> DeletableGroupResult {
    let deleted = ask(asker, &name, |answer| Ok(Request::Delete(answer))).await;
    DeletableGroupResult::default().with_group_id(name).with_error_code(code(&deleted))
}

pub(crate) async fn delete_offsets(
    asker: Asker,
    request: OffsetDeleteRequest,
) -> OffsetDeleteResponse {
    let cluster = asker.broker.ledger.cluster();
    let find = |name: &TopicName, index| asker.grant.partition(&cluster, name, index);
    let mut partitions = BTreeMap::new();
    for asked in &request.topics {
        let known = asked.partitions.iter().flat_map(|one| find(&asked.name, one.partition_index));
        partitions.extend(known.map(|(topic, partition)| (partition, text(&topic.name).into())));
    }
    let (spared, were_spared) = oneshot::channel();
    let deleted = ask(&asker, &request.group_id, |answer| {
        Ok(Request::DeleteOffsets { partitions, spared, answer })
    });
    if let Err(error) = deleted.await {
        return OffsetDeleteResponse::default().with_error_code(error.code());
    }
    let in_use = were_spared.await.ok().and_then(Result::ok).unwrap_or_default();
    let answer = |asked: OffsetDeleteRequestTopic| {
        let partitions = asked.partitions.iter().map(|one| {
            let error = match find(&asked.name, one.partition_index) {
                Ok(_) if in_use.contains(&asked.name) => Err(ResponseError::GroupSubscribedToTopic),
                found => found,
            };
            let answer = OffsetDeleteResponsePartition::default();
            answer.with_partition_index(one.partition_index).with_error_code(code(&error))
        });
        let answer = OffsetDeleteResponseTopic::default().with_partitions(partitions.collect());
        answer.with_name(asked.name)
    };
    OffsetDeleteResponse::default().with_topics(request.topics.into_iter().map(answer).collect())
}
