//! What the brokers' ACLs allow this client, found out without trying anything.

use std::time::Duration;

use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::{
    DescribeClusterRequest, GroupId, HeartbeatRequest, MetadataRequest,
};

use crate::error::check;
use crate::metadata::topic_name;
use crate::{Client, ErrorCode, Result};

/// What a server sends that does not say. Nothing is then taken for denied.
const UNREPORTED: i32 = i32::MIN;

/// An operation in an ACL, with Kafka's number for it.
#[allow(missing_docs)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Operation {
    Read = 3,
    Write = 4,
    Create = 5,
    Delete = 6,
    Alter = 7,
    Describe = 8,
    DescribeConfigs = 10,
    AlterConfigs = 11,
}

/// The operations that are allowed on one topic, or on the cluster.
#[derive(Clone, Copy, Debug, Default)]
pub struct Rights(i32);

impl Rights {
    /// Whether this is one of them.
    pub fn allow(self, operation: Operation) -> bool {
        self.0 == UNREPORTED || self.0 & 1 << operation as i32 != 0
    }
}

impl Client {
    /// The rights on each of these topics, which need not exist. Brokers report none to a client
    /// that may not `Describe` the topic, which `Read`, `Write`, `Delete` and `Alter` each imply.
    pub async fn topic_rights(&self, topics: &[&str]) -> Result<Vec<Rights>> {
        let named = |name: &&str| MetadataRequestTopic::default().with_name(Some(topic_name(name)));
        let request = MetadataRequest::default()
            .with_topics(Some(topics.iter().map(named).collect()))
            .with_allow_auto_topic_creation(false)
            .with_include_topic_authorized_operations(true);
        let answers = self.retry(|| self.ask_any(&request, Duration::ZERO)).await?.topics;
        let rights = |name: &&str| {
            let answer = answers.iter().find(|it| it.name == Some(topic_name(name)));
            let denied = ErrorCode::TopicAuthorizationFailed.code();
            let answer = answer.filter(|it| it.error_code != denied);
            Rights(answer.map_or(0, |it| it.topic_authorized_operations))
        };
        Ok(topics.iter().map(rights).collect())
    }

    /// The rights on the cluster. Brokers report none to a client that may not `Describe` it.
    pub async fn cluster_rights(&self) -> Result<Rights> {
        let request =
            DescribeClusterRequest::default().with_include_cluster_authorized_operations(true);
        let answer = self.retry(|| self.ask_any(&request, Duration::ZERO)).await?;
        check("the cluster", answer.error_code, answer.error_message.as_deref())?;
        Ok(Rights(answer.cluster_authorized_operations))
    }

    /// Whether this client may commit a group's offsets. A heartbeat needs the same right, and one
    /// from no member has no effect.
    pub async fn may_read_group(&self, group: &str) -> Result<bool> {
        let request = HeartbeatRequest::default().with_group_id(GroupId(group.to_owned().into()));
        let answer = self.retry(|| self.ask_any(&request, Duration::ZERO)).await?;
        Ok(answer.error_code != ErrorCode::GroupAuthorizationFailed.code())
    }
}
