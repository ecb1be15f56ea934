//! A ledger's topics: their names, how they are created, and how they are checked.
//!
//! Kafka is trusted only as far as it is checked. `init` and every starting node run the same
//! checks, and a running node keeps watching that no topic is deleted or replaced.

mod audit;
mod brokers;
mod claims;
mod placement;
mod settings;
mod slow_brokers;
mod watch;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use futures::future::try_join_all;
use ledgerline_api::Application;
use ledgerline_api::erased::StreamId;
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::KafkaConfig;
use ledgerline_config::identity::{Identity, KafkaIdentity};
use ledgerline_engine::{LaneId, Layout, Partition, Position};
use ledgerline_kafka::{
    Client, ErrorCode, Metadata, NewTopic, OffsetOf, Settings, Topic, TopicId, TopicPartition,
};
use tokio::time::{Instant, sleep};

pub(super) use self::audit::Audit;
pub use self::audit::fix;
use self::claims::{check_unused, claim};
use self::placement::Wanted;
use self::settings::Role;
pub(super) use self::slow_brokers::demote_slow_brokers;
pub(super) use self::watch::watch;

/// A broker that has just woken may not know a topic yet, so absence must last to count.
const MISSING_PATIENCE: Duration = Duration::from_secs(3);
/// Creating many partitions can keep a busy broker from its heartbeats, and it is then fenced.
const LEADERLESS_PATIENCE: Duration = Duration::from_secs(90);
const LEADERLESS_RETRY: Duration = Duration::from_secs(1);

const POSTED: &str = ".posted";

/// The names of a ledger's topics.
#[derive(Clone, Debug)]
pub struct TopicNames {
    sources: Vec<String>,
    results: Vec<String>,
    posted: Vec<String>,
    group: String,
}

impl TopicNames {
    /// The topics of this application under this configuration.
    pub fn new(config: &KafkaConfig, application: &Application) -> Self {
        let prefix = &config.topic_prefix;
        let sources = application.streams().iter().map(|it| format!("{prefix}{}", it.name));
        Self {
            results: sources.clone().map(|source| format!("{source}.results")).collect(),
            posted: sources.clone().map(|source| format!("{source}{POSTED}")).collect(),
            sources: sources.collect(),
            group: format!("{prefix}{}.ledgerline", application.name()),
        }
    }

    /// The topic that a stream's events arrive in.
    pub fn source(&self, stream: StreamId) -> &str {
        &self.sources[usize::from(stream.0)]
    }

    /// The topic that a stream's results go to.
    pub fn results(&self, stream: StreamId) -> &str {
        &self.results[usize::from(stream.0)]
    }

    /// The topic that a stream's posted events go to, with their results.
    pub fn posted(&self, stream: StreamId) -> &str {
        &self.posted[usize::from(stream.0)]
    }

    /// The consumer group in which lag monitors find the sources' positions.
    pub fn group(&self) -> &str {
        &self.group
    }

    /// Every stream.
    pub fn streams(&self) -> impl Iterator<Item = StreamId> + use<> {
        (0..self.sources.len() as u16).map(StreamId)
    }

    pub(super) fn source_partition(&self, partition: Partition) -> TopicPartition {
        TopicPartition::new(self.source(partition.stream), partition.index as i32)
    }

    fn all(&self) -> impl Iterator<Item = (&str, Role)> {
        let sources = self.sources.iter().map(|name| (name.as_str(), Role::Source));
        let results = self.results.iter().map(|name| (name.as_str(), Role::Results));
        let posted = self.posted.iter().map(|name| (name.as_str(), Role::Posted));
        sources.chain(results).chain(posted)
    }
}

/// A ledger's topics, found to be its own and safely set up.
#[derive(Debug)]
pub(super) struct Topics {
    pub names: TopicNames,
    checked: BTreeMap<String, Checked>,
}

#[derive(Debug)]
struct Checked {
    id: TopicId,
    settings: Settings,
}

/// What a new ledger must remember of Kafka.
#[derive(Debug)]
pub struct Prepared {
    /// The topics' ids and the publishers' producer id.
    pub identity: KafkaIdentity,
    /// The first record that each source partition still holds.
    pub starts: Vec<(Partition, Position)>,
}

/// Creates whichever topics a new ledger lacks, and checks them all. It may be repeated.
pub async fn prepare(
    config: &KafkaConfig,
    application: &Application,
    checkpoint_store: &CheckpointStore,
) -> anyhow::Result<Prepared> {
    let mark = checkpoint_store.creator_mark().await?;
    let deadline = Instant::now() + LEADERLESS_PATIENCE;
    loop {
        match try_prepare(config, application, mark).await {
            Err(error) if lacks_a_leader(&error) && Instant::now() < deadline => {
                tracing::warn!("waiting for a broker: {error:#}");
                sleep(LEADERLESS_RETRY).await;
            }
            outcome => return outcome,
        }
    }
}

fn lacks_a_leader(error: &anyhow::Error) -> bool {
    use ErrorCode::{InvalidReplicaAssignment, LeaderNotAvailable, NotLeaderOrFollower};
    let code = error.downcast_ref().and_then(ledgerline_kafka::Error::code);
    matches!(code, Some(InvalidReplicaAssignment | LeaderNotAvailable | NotLeaderOrFollower))
}

async fn try_prepare(
    config: &KafkaConfig,
    application: &Application,
    mark: u32,
) -> anyhow::Result<Prepared> {
    let client = config.client()?;
    let names = TopicNames::new(config, application);
    let starts = create_streams(&client, config, application, 0, mark).await?;
    let topics = Topics::check(&client, config, &names, None).await?;
    let created_sources = topics.created_with(mark);
    let topic_ids = topics.checked.into_iter().map(|(name, it)| (name, it.id.to_string()));
    let producer_id = client.new_producer_id().await?;
    let identity = KafkaIdentity { topic_ids: topic_ids.collect(), producer_id, created_sources };
    Ok(Prepared { identity, starts })
}

/// Like [`prepare`], for the streams that `application` adds to a running ledger.
pub async fn prepare_version(
    config: &KafkaConfig,
    application: &Application,
    running: &Identity,
    checkpoint_store: &CheckpointStore,
) -> anyhow::Result<Prepared> {
    let mark = checkpoint_store.creator_mark().await?;
    let (client, names) = (config.client()?, TopicNames::new(config, application));
    let mut identity = running.kafka.clone().context("an embedded ledger has no topics")?;
    let known_streams = running.layout.first_lanes.len();
    // Under a wrong prefix, the topics would be made in the wrong place.
    for stream in names.streams().take(known_streams) {
        recorded_id(&identity, names.source(stream))?;
    }
    let starts = create_streams(&client, config, application, known_streams, mark).await?;
    let topics = Topics::check(&client, config, &names, None).await?;
    identity.created_sources.extend(topics.created_with(mark));
    for (name, topic) in topics.checked {
        let id = identity.topic_ids.entry(name.clone()).or_insert_with(|| topic.id.to_string());
        ensure!(*id == topic.id.to_string(), replaced(&name));
    }
    Ok(Prepared { identity, starts })
}

/// Creates the topics of all streams but the first `skipped`, and returns where their sources begin.
async fn create_streams(
    client: &Client,
    config: &KafkaConfig,
    application: &Application,
    skipped: usize,
    mark: u32,
) -> anyhow::Result<Vec<(Partition, Position)>> {
    let (names, mut starts) = (TopicNames::new(config, application), Vec::new());
    let layout = Layout::new(application, 1, 1, config.lanes);
    for (stream, schema) in names.streams().zip(application.streams()).skip(skipped) {
        let (source, results) = (names.source(stream), names.results(stream));
        let (lanes, lane_of) = (config.lanes, &|index| layout.lane_of(Partition { stream, index }));
        create_stream(client, config, (source, results), schema.partitions, (lanes, lane_of), mark)
            .await?;
        check_unused(client, results).await?;
        claim(client, results, mark).await?;
        create_posted(client, config, names.posted(stream)).await?;
        for (offset, index) in client.offsets(source, OffsetOf::Start).await?.into_iter().zip(0..) {
            starts.push((Partition { stream, index }, Position { offset, ..Position::START }));
        }
    }
    Ok(starts)
}

/// Creates a source and its results topic, each partition of which goes where its source is.
async fn create_stream(
    client: &Client,
    config: &KafkaConfig,
    (source, results): (&str, &str),
    partitions: u32,
    (lanes, lane_of): (u16, &(dyn Fn(u32) -> LaneId + Sync)),
    mark: u32,
) -> anyhow::Result<()> {
    let create = |name, role, partitions, settled| {
        create(client, config, Wanted { name, role, partitions, lanes, lane_of, settled }, mark)
    };
    let count = create(source, Role::Source, partitions, Vec::new()).await?;
    let settled = find(client, source).await?.partitions.into_iter().map(|it| it.replicas);
    if create(results, Role::Results, count, settled.collect()).await? < count {
        client.grow_topic(results, count as i32).await?;
    }
    Ok(())
}

/// A topic for posted events has a partition for each lane.
async fn create_posted(client: &Client, config: &KafkaConfig, name: &str) -> anyhow::Result<()> {
    let (lanes, lane_of) = (config.lanes, &|index| LaneId(index as u16));
    let wanted = Wanted {
        name,
        role: Role::Posted,
        partitions: lanes.into(),
        lanes,
        lane_of,
        settled: Vec::new(),
    };
    if create(client, config, wanted, 0).await? < lanes.into() {
        client.grow_topic(name, lanes.into()).await?;
    }
    check_unused(client, name).await
}

/// Creates the sources and results topics that a ledger would have, for a trial without one.
pub async fn create_for_trial(
    config: &KafkaConfig,
    application: &Application,
    layout: &Layout,
) -> anyhow::Result<()> {
    let (client, names) = (config.client()?, TopicNames::new(config, application));
    for (stream, schema) in names.streams().zip(application.streams()) {
        let lane_of = |index| layout.lane_of(Partition { stream, index });
        let topics = (names.source(stream), names.results(stream));
        create_stream(&client, config, topics, schema.partitions, (layout.lanes, &lane_of), 0)
            .await?;
    }
    Ok(())
}

/// Checks an existing ledger's topics, as a starting node does, but without waiting for brokers.
pub async fn check(
    config: &KafkaConfig,
    application: &Application,
    identity: &Identity,
) -> anyhow::Result<()> {
    let (client, names) = (config.client()?, TopicNames::new(config, application));
    Topics::check(&client, config, &names, identity.kafka.as_ref()).await.map(drop)
}

/// Creates a topic unless it exists, and returns how many partitions it has.
async fn create(
    client: &Client,
    config: &KafkaConfig,
    wanted: Wanted<'_>,
    mark: u32,
) -> anyhow::Result<u32> {
    let Wanted { name, role, partitions, .. } = wanted;
    // Looking first lets `init` work where somebody else must create the topics.
    let metadata = client.describe(&[name]).await.context(UNREACHABLE)?;
    if metadata.topic(name).is_err() {
        let brokers: Vec<_> = metadata.brokers().map(|(id, _)| (id, metadata.rack(id))).collect();
        let placement = wanted.place(&brokers, config.replication.into());
        let placement = placement.filter(|_| !config.let_kafka_place_partitions);
        let mut settings = settings::for_new_topic(role, config);
        settings.extend((role == Role::Source).then(|| settings::creator_label(mark)));
        settings.extend((role == Role::Results).then(|| settings::claim(mark)));
        let topic = NewTopic {
            name: name.to_owned(),
            partitions: partitions as i32,
            replicas: config.replication.into(),
            settings,
        };
        client.create_topic_on(&topic, placement).await.map_err(|error| match error.code() {
            Some(ErrorCode::InvalidReplicationFactor) => anyhow!(
                "cannot keep {} copies of topic `{name}` on {} brokers; start more brokers, or \
                 lower `replication` under [kafka]",
                config.replication,
                client.metadata().brokers().len(),
            ),
            _ => anyhow!(error).context(format!("cannot create topic `{name}`")),
        })?;
    }
    Ok(find(client, name).await?.partitions.len() as u32)
}

pub(super) const UNREACHABLE: &str =
    "cannot reach Kafka; start the brokers, or correct `brokers` under [kafka]";

impl Topics {
    /// Checks every topic's settings, and its id if the ledger has an identity already.
    pub async fn check(
        client: &Client,
        config: &KafkaConfig,
        names: &TopicNames,
        identity: Option<&KafkaIdentity>,
    ) -> anyhow::Result<Topics> {
        let checks = names.all().map(|(name, role)| async move {
            let expected = identity.map(|identity| recorded_id(identity, name)).transpose()?;
            let topic = find(client, name).await?;
            ensure!(expected.is_none_or(|id| id == topic.id), replaced(name));
            let actual = client.topic_settings(name).await?;
            let problems = settings::problems(name, role, config, &topic, &actual);
            let checked = Checked { id: topic.id, settings: actual };
            Ok(((name.to_owned(), checked), problems))
        });
        let (checked, problems): (_, Vec<_>) = try_join_all(checks).await?.into_iter().unzip();
        let problems = [problems.concat(), brokers::problems(client).await].concat();
        ensure!(
            problems.is_empty(),
            "Kafka is not safe to use:\n- {}\n`init --fix-topics` runs those kafka-configs.sh \
             commands for you",
            problems.join("\n- ")
        );
        Ok(Topics { names: names.clone(), checked })
    }

    /// The topics that carry the label of the creator with this mark.
    fn created_with(&self, mark: u32) -> BTreeSet<String> {
        let (name, value) = settings::creator_label(mark);
        let labelled = self.checked.iter().filter(|(_, it)| it.settings.get(&name) == Some(&value));
        labelled.map(|(topic, _)| topic.clone()).collect()
    }

    /// A partition that cannot take or serve records at the moment, if there is one.
    pub fn stalled(&self, metadata: &Metadata, config: &KafkaConfig) -> Option<String> {
        let least = settings::least_in_sync(config);
        self.checked.keys().find_map(|name| {
            let partitions = &metadata.topic(name).ok()?.partitions;
            let index =
                partitions.iter().position(|it| it.leader.is_none() || it.in_sync.len() < least)?;
            let partition = TopicPartition::new(name.as_str(), index as i32);
            let brokers = &partitions[index].replicas;
            Some(format!(
                "{partition} waits for its brokers {brokers:?}; start those that are down"
            ))
        })
    }

    pub fn id(&self, name: &str) -> TopicId {
        self.checked[name].id
    }
}

fn recorded_id(identity: &KafkaIdentity, name: &str) -> anyhow::Result<TopicId> {
    let id = identity.topic_ids.get(name).with_context(|| {
        let names: Vec<_> = identity.topic_ids.keys().map(String::as_str).collect();
        format!(
            "the ledger has no topic `{name}`, only {}; set `topic_prefix` under [kafka] as it \
             was when the ledger was created",
            names.join(", ")
        )
    })?;
    id.parse().map_err(|_| anyhow!("the ledger's identity has a damaged id for topic `{name}`"))
}

async fn find(client: &Client, name: &str) -> anyhow::Result<Topic> {
    let mut missing_since = None;
    loop {
        match client.describe(&[name]).await.context(UNREACHABLE)?.topic(name) {
            Ok(topic) => return Ok(topic.clone()),
            Err(error) if error.code() != Some(ErrorCode::UnknownTopicOrPartition) => bail!(error),
            Err(_) => {
                let missing_for = missing_since.get_or_insert_with(Instant::now).elapsed();
                ensure!(missing_for < MISSING_PATIENCE, missing(name));
            }
        }
        sleep(Duration::from_millis(50)).await;
    }
}

const START_OVER: &str = "If `brokers` under [kafka] names the wrong cluster, correct it. \
    Otherwise the ledger cannot go on: `init` a new ledger from its last checkpoint, as \
    \"Starting over\" in docs/operations.md describes";

fn missing(name: &str) -> String {
    format!("the ledger's topic `{name}` does not exist. {START_OVER}")
}

fn replaced(name: &str) -> String {
    format!(
        "topic `{name}` is not the one that the ledger was created with: it was deleted and \
         recreated, so its offsets mean something else. {START_OVER}"
    )
}
