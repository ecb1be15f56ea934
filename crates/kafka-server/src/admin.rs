//! What tools ask about topics, and what applications try at their start. Nothing can be changed.

use std::collections::BTreeSet;

use kafka_protocol::ResponseError;
use kafka_protocol::messages::create_partitions_response::CreatePartitionsTopicResult;
use kafka_protocol::messages::create_topics_response::CreatableTopicResult;
use kafka_protocol::messages::describe_configs_response::{
    DescribeConfigsResourceResult, DescribeConfigsResult,
};
use kafka_protocol::messages::{
    CreatePartitionsRequest, CreatePartitionsResponse, CreateTopicsRequest, CreateTopicsResponse,
    DescribeConfigsRequest, DescribeConfigsResponse,
};

use crate::connection::Asker;
use crate::wire::{code, text};

const TOPIC_RESOURCE: i8 = 2;
/// `kafka-topics.sh --describe` shows only the settings that have this source.
const SET_FOR_THE_TOPIC: i8 = 1;
const FIXED: &str = "a ledger's topics and their partitions come from its application";

/// Any resource but a topic has no settings.
pub(crate) async fn describe_configs(
    asker: Asker,
    request: DescribeConfigsRequest,
) -> DescribeConfigsResponse {
    let (cluster, mut described) = (asker.broker.ledger.cluster(), BTreeSet::new());
    let settings = [
        ("cleanup.policy", "delete".to_owned()),
        ("max.message.bytes", asker.broker.settings.batch.bytes.to_string()),
        // The order log makes records durable, so any one replica can serve them.
        ("min.insync.replicas", "1".to_owned()),
        ("retention.ms", cluster.retention.as_millis().to_string()),
    ];
    let results = request.resources.into_iter().map(|resource| {
        let mut result =
            DescribeConfigsResult::default().with_resource_type(resource.resource_type);
        if resource.resource_type == TOPIC_RESOURCE {
            let topic = asker.grant.topic(&cluster, &resource.resource_name);
            let is_due = topic.is_ok_and(|topic| described.insert(topic.number));
            let keys = resource.configuration_keys.unwrap_or_default();
            let is_asked = |name: &str| keys.is_empty() || keys.iter().any(|key| **key == *name);
            let asked = settings.iter().filter(|(name, _)| is_due && is_asked(name));
            result.error_code = code(&topic);
            result.configs.extend(asked.map(|(name, value)| {
                let setting = DescribeConfigsResourceResult::default().with_name(text(*name));
                setting
                    .with_value(Some(text(value)))
                    .with_read_only(true)
                    .with_config_source(SET_FOR_THE_TOPIC)
            }));
        }
        result.with_error_message(None).with_resource_name(resource.resource_name)
    });
    DescribeConfigsResponse::default().with_results(results.collect())
}

pub(crate) async fn create_topics(
    asker: Asker,
    request: CreateTopicsRequest,
) -> CreateTopicsResponse {
    let cluster = asker.broker.ledger.cluster();
    let results = request.topics.into_iter().map(|topic| {
        let error = match asker.grant.topic(&cluster, &topic.name) {
            Ok(_) => ResponseError::TopicAlreadyExists,
            Err(ResponseError::UnknownTopicOrPartition) => ResponseError::PolicyViolation,
            Err(error) => error,
        };
        let result = CreatableTopicResult::default().with_name(topic.name);
        result.with_error_code(error.code()).with_error_message(Some(FIXED.into()))
    });
    CreateTopicsResponse::default().with_topics(results.collect())
}

pub(crate) async fn create_partitions(
    asker: Asker,
    request: CreatePartitionsRequest,
) -> CreatePartitionsResponse {
    let cluster = asker.broker.ledger.cluster();
    let results = request.topics.into_iter().map(|topic| {
        let error = asker
            .grant
            .topic(&cluster, &topic.name)
            .err()
            .unwrap_or(ResponseError::PolicyViolation);
        let result = CreatePartitionsTopicResult::default().with_name(topic.name);
        result.with_error_code(error.code()).with_error_message(Some(FIXED.into()))
    });
    CreatePartitionsResponse::default().with_results(results.collect())
}
