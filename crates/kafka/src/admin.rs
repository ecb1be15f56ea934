//! Topics, their settings, and producer ids. These calls are rare, so each opens a connection,
//! and retries for a few seconds if the cluster is busy with an election.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::try_join_all;
use kafka_protocol::messages::create_partitions_request::{
    CreatePartitionsAssignment, CreatePartitionsTopic,
};
use kafka_protocol::messages::create_topics_request::{
    CreatableReplicaAssignment, CreatableTopic, CreatableTopicConfig,
};
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::{
    CreatePartitionsRequest, CreateTopicsRequest, DeleteTopicsRequest, FindCoordinatorRequest,
    InitProducerIdRequest, MetadataRequest,
};

use crate::error::check;
use crate::metadata::topic_name;
use crate::versions::Api;
use crate::{BrokerId, Client, Edit, Edits, Error, ErrorCode, OffsetOf, Result, Settings};

const CONTROLLER_WAIT: Duration = Duration::from_secs(10);
/// A broker learns of a new topic only after it has made the logs of the one before, on its disk.
const SPREAD_PATIENCE: Duration = Duration::from_secs(120);
const TRANSACTION_COORDINATOR: i8 = 1;

/// The topic in which Kafka keeps the state of producers' transactions.
pub const TRANSACTION_STATE_TOPIC: &str = "__transaction_state";

/// A topic to create.
#[derive(Debug, Clone)]
pub struct NewTopic {
    /// Its name.
    pub name: String,
    /// How many partitions it has.
    pub partitions: i32,
    /// How many brokers hold each partition.
    pub replicas: i16,
    /// The settings in which it differs from the brokers' defaults.
    pub settings: Vec<(String, String)>,
}

impl Client {
    /// Creates a topic unless one of that name exists, and waits until its partitions have leaders.
    pub async fn create_topic(&self, topic: &NewTopic) -> Result<()> {
        self.create_topic_on(topic, None).await
    }

    /// The same, on these brokers for each partition, its leader first. With `None`, Kafka chooses.
    pub async fn create_topic_on(
        &self,
        topic: &NewTopic,
        placement: Option<Vec<Vec<BrokerId>>>,
    ) -> Result<()> {
        match self.ask_to_create(topic, placement, false).await {
            Err(error) if error.code() != Some(ErrorCode::TopicAlreadyExists) => Err(error),
            _ => self.await_partitions(&topic.name, 1).await,
        }
    }

    /// Fails as creating the topic would, but creates nothing.
    pub async fn try_topic(
        &self,
        topic: &NewTopic,
        placement: Option<Vec<Vec<BrokerId>>>,
    ) -> Result<()> {
        self.ask_to_create(topic, placement, true).await
    }

    async fn ask_to_create(
        &self,
        topic: &NewTopic,
        placement: Option<Vec<Vec<BrokerId>>>,
        dry_run: bool,
    ) -> Result<()> {
        let counts =
            if placement.is_some() { (-1, -1) } else { (topic.partitions, topic.replicas) };
        let assignments = (0..).zip(placement.unwrap_or_default()).map(|(index, brokers)| {
            let assignment = CreatableReplicaAssignment::default().with_partition_index(index);
            assignment.with_broker_ids(brokers.into_iter().map(Into::into).collect())
        });
        let settings = topic.settings.iter().map(|(name, value)| {
            let setting = CreatableTopicConfig::default().with_name(name.clone().into());
            setting.with_value(Some(value.clone().into()))
        });
        let creatable = CreatableTopic::default()
            .with_name(topic_name(&topic.name))
            .with_num_partitions(counts.0)
            .with_replication_factor(counts.1)
            .with_assignments(assignments.collect())
            .with_configs(settings.collect());
        let request = CreateTopicsRequest::default()
            .with_topics(vec![creatable])
            .with_validate_only(dry_run)
            .with_timeout_ms(CONTROLLER_WAIT.as_millis() as i32);
        let subject = &format!("topic `{}`", topic.name);
        let create = || async {
            let answer = self.ask_any(&request, CONTROLLER_WAIT).await?.topics.pop();
            let answer = answer.ok_or_else(|| Error::unanswered(subject))?;
            check(subject, answer.error_code, answer.error_message.as_deref())
        };
        self.retry(create).await
    }

    /// Adds partitions to a topic unless it has `count` already, and waits for their leaders.
    pub async fn grow_topic(&self, topic: &str, count: i32) -> Result<()> {
        self.grow_topic_on(topic, count, None).await
    }

    /// The same, on these brokers for each new partition. With `None`, Kafka chooses.
    pub async fn grow_topic_on(
        &self,
        topic: &str,
        count: i32,
        placement: Option<Vec<Vec<BrokerId>>>,
    ) -> Result<()> {
        let assignment = |brokers: Vec<BrokerId>| {
            CreatePartitionsAssignment::default()
                .with_broker_ids(brokers.into_iter().map(Into::into).collect())
        };
        let assignments = placement.map(|it| it.into_iter().map(assignment).collect());
        let grown = CreatePartitionsTopic::default().with_name(topic_name(topic));
        let request = CreatePartitionsRequest::default()
            .with_topics(vec![grown.with_count(count).with_assignments(assignments)])
            .with_timeout_ms(CONTROLLER_WAIT.as_millis() as i32);
        let subject = &format!("topic `{topic}`");
        let grow = || async {
            let answer = self.ask_any(&request, CONTROLLER_WAIT).await?.results.pop();
            let answer = answer.ok_or_else(|| Error::unanswered(subject))?;
            check(subject, answer.error_code, answer.error_message.as_deref())
        };
        match self.retry(grow).await {
            Err(error) if error.code() != Some(ErrorCode::InvalidPartitions) => Err(error),
            _ => self.await_partitions(topic, count as usize).await,
        }
    }

    /// Deletes a topic, if there is one of that name.
    pub async fn delete_topic(&self, topic: &str) -> Result<()> {
        let request = DeleteTopicsRequest::default()
            .with_topic_names(vec![topic_name(topic)])
            .with_timeout_ms(CONTROLLER_WAIT.as_millis() as i32);
        let subject = &format!("topic `{topic}`");
        let delete = || async {
            let answer = self.ask_any(&request, CONTROLLER_WAIT).await?.responses.pop();
            let answer = answer.ok_or_else(|| Error::unanswered(subject))?;
            match check(subject, answer.error_code, answer.error_message.as_deref()) {
                Err(error) if error.code() == Some(ErrorCode::UnknownTopicOrPartition) => Ok(()),
                outcome => outcome,
            }
        };
        self.retry(delete).await
    }

    /// The name of every topic that this client may describe.
    pub async fn topic_names(&self) -> Result<Vec<String>> {
        let all = || async { self.connect_to_any().await?.metadata(None).await };
        Ok(self.retry(all).await?.topic_names().map(str::to_owned).collect())
    }

    /// Every setting of a topic, defaults included.
    pub async fn topic_settings(&self, topic: &str) -> Result<Settings> {
        let describe = || async {
            let answer =
                self.connect_to_any().await?.topic_settings(&[topic], &[]).await?.remove(topic);
            answer.ok_or_else(|| Error::unanswered(format!("topic `{topic}`")))?
        };
        self.retry(describe).await
    }

    /// The settings of those of these topics that exist and may be described, in one try.
    pub async fn settings_of(&self, topics: &[&str]) -> Result<BTreeMap<String, Settings>> {
        let answers = self.connect_to_any().await?.topic_settings(topics, &[]).await?;
        Ok(answers.into_iter().filter_map(|(name, it)| Some((name, it.ok()?))).collect())
    }

    /// Changes some of a topic's settings. Brokers learn of it a moment later.
    pub async fn alter_topic(&self, topic: &str, settings: &[(String, String)]) -> Result<()> {
        let edits = settings.iter().map(|(name, value)| (name.clone(), Edit::Set(value.clone())));
        let edits = &[(topic.to_owned(), edits.collect::<Edits>())].into();
        self.retry(|| async { self.connect_to_any().await?.alter_topics(edits, false).await }).await
    }

    /// Has Kafka create [`TRANSACTION_STATE_TOPIC`] now, as it would for the first transaction.
    pub async fn create_transaction_state(&self, transactional_id: &str) -> Result<()> {
        let request = FindCoordinatorRequest::default()
            .with_key(transactional_id.to_owned().into())
            .with_key_type(TRANSACTION_COORDINATOR);
        let find = || async {
            let found = self.ask_any(&request, Duration::ZERO).await?;
            check("a transaction coordinator", found.error_code, found.error_message.as_deref())
        };
        self.retry(find).await
    }

    /// Every setting of a live broker that is not a secret.
    pub async fn broker_settings(&self, broker: BrokerId) -> Result<Settings> {
        Ok(self.connect(broker)?.broker_settings(&[]).await?.effective)
    }

    /// A producer id that nobody else has. Its epoch is 0.
    pub async fn new_producer_id(&self) -> Result<i64> {
        let request = InitProducerIdRequest::default().with_transactional_id(None);
        let ask = || async {
            let response = self.ask_any(&request, Duration::ZERO).await?;
            check("a producer id", response.error_code, None).map(|()| response.producer_id.0)
        };
        self.retry(ask).await
    }

    pub(crate) async fn ask_any<R: Api>(&self, request: &R, wait: Duration) -> Result<R::Response> {
        let connection = self.connect_to_any().await?;
        let response = connection.send(request, wait).await;
        // The next call has a connection of its own, and would not know of this one's throttle.
        connection.unthrottled().await;
        response
    }

    /// Waits until a topic that the controller has accepted can be used, whichever broker is asked.
    async fn await_partitions(&self, topic: &str, count: usize) -> Result<()> {
        let attempt = || async {
            let brokers: Vec<_> = self.metadata().brokers().map(|(id, _)| id).collect();
            try_join_all(brokers.into_iter().map(|id| self.expect_known(id, topic, count))).await?;
            self.expect_leaders(topic, count).await?;
            // A leader refuses requests until it has made the partition's log.
            self.offsets(topic, OffsetOf::End).await.map(drop)
        };
        self.retry_for(SPREAD_PATIENCE, attempt).await
    }

    /// A broker that does not answer misleads nobody, and so passes.
    async fn expect_known(&self, broker: BrokerId, topic: &str, count: usize) -> Result<()> {
        let named = MetadataRequestTopic::default().with_name(Some(topic_name(topic)));
        let request = MetadataRequest::default().with_topics(Some(vec![named]));
        let request = request.with_allow_auto_topic_creation(false);
        let ask = async { self.connect(broker)?.send(&request, Duration::ZERO).await };
        let Some(answer) = ask.await.ok().and_then(|mut it| it.topics.pop()) else { return Ok(()) };
        let subject = &format!("topic `{topic}` at broker {broker}");
        check(subject, answer.error_code, None)?;
        if answer.partitions.len() < count {
            return Err(Error::refused(subject, ErrorCode::UnknownTopicOrPartition));
        }
        Ok(())
    }

    async fn expect_leaders(&self, topic: &str, count: usize) -> Result<()> {
        let partitions = self.topic(topic).await?.partitions;
        if partitions.len() < count || partitions.iter().any(|it| it.leader.is_none()) {
            return Err(Error::refused(format!("topic `{topic}`"), ErrorCode::LeaderNotAvailable));
        }
        Ok(())
    }
}
