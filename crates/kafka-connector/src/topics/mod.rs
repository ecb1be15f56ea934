//! A ledger's topics: their names, how they are created, and how they are checked.
//!
//! Kafka is trusted only as far as it is checked. `init` and every starting node run the same
//! checks, but an unsafe setting stops only the command. A topic that is deleted, or deleted and
//! created again, is *lost*: nothing reads or writes it until an operator has it replaced, and
//! everything else goes on.

mod audit;
mod brokers;
mod checkup;
mod claims;
mod existing;
mod leftovers;
mod placement;
mod replace;
mod settings;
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
use ledgerline_kafka::{
    Client, ErrorCode, Metadata, NewTopic, Settings, Topic, TopicId, TopicPartition,
};
use ledgerline_protocol::{LaneId, Layout, OutputId, Partition, Position, StreamTopic};
use ledgerline_support::Alert;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

pub(super) use self::audit::Audit;
pub use self::audit::fix;
pub(super) use self::brokers::{producer_expiry_ms, young_below_ms};
pub use self::checkup::{Checkup, create_scratch_topic};
use self::claims::check_unused;
pub use self::existing::prepare_existing;
use self::existing::{record, take};
use self::placement::Wanted;
pub use self::replace::NewTopics;
use self::settings::Role;
pub(super) use self::settings::{UNSYNCED_RESULTS, unsynced_transactions};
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
    outputs: BTreeMap<OutputId, String>,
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
            outputs: BTreeMap::new(),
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

    /// The name of any of those.
    pub fn of(&self, topic: StreamTopic) -> &str {
        match topic {
            StreamTopic::Source(stream) => self.source(stream),
            StreamTopic::Results(stream) => self.results(stream),
            StreamTopic::Posted(stream) => self.posted(stream),
            StreamTopic::Output(id) => &self.outputs[&id],
        }
    }

    /// Every topic.
    pub fn topics(&self) -> impl Iterator<Item = StreamTopic> + use<> {
        use StreamTopic::{Posted, Results, Source};
        self.streams().flat_map(|stream| [Source(stream), Results(stream), Posted(stream)])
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

    /// Fails unless these are the names that the ledger was created with.
    pub(super) fn check_known(&self, identity: &KafkaIdentity) -> anyhow::Result<()> {
        self.all().try_for_each(|(name, _)| recorded_id(identity, name).map(drop))
    }

    fn all(&self) -> impl Iterator<Item = (&str, Role)> {
        self.topics().map(|topic| (self.of(topic), Role::of(topic)))
    }
}

/// A ledger's topics, each found to be safely set up or lost.
#[derive(Debug)]
pub(super) struct Topics {
    pub names: TopicNames,
    checked: BTreeMap<String, Checked>,
    /// Those that a running node has found lost, by name.
    lost: Mutex<BTreeMap<String, Alert>>,
}

#[derive(Debug)]
struct Checked {
    id: TopicId,
    /// Empty if the topic is lost.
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
    patiently(|| try_prepare(config, application, mark)).await
}

/// Repeats a step of a command while a broker is silent or fenced, or a partition has no leader.
/// Brokers that refuse connections fail it at once.
pub async fn patiently<T, F>(mut step: impl FnMut() -> F) -> anyhow::Result<T>
where
    F: Future<Output = anyhow::Result<T>>,
{
    let deadline = Instant::now() + LEADERLESS_PATIENCE;
    loop {
        match step().await {
            Err(error) if lacks_a_broker(&error) && Instant::now() < deadline => {
                tracing::warn!("waiting for a broker: {error:#}");
                sleep(LEADERLESS_RETRY).await;
            }
            outcome => return outcome,
        }
    }
}

fn lacks_a_broker(error: &anyhow::Error) -> bool {
    use ErrorCode::{InvalidReplicaAssignment, LeaderNotAvailable, NotLeaderOrFollower};
    error.downcast_ref().is_some_and(|error: &ledgerline_kafka::Error| {
        let codes = [InvalidReplicaAssignment, LeaderNotAvailable, NotLeaderOrFollower];
        error.is_silence() || error.code().is_some_and(|code| codes.contains(&code))
    })
}

async fn try_prepare(
    config: &KafkaConfig,
    application: &Application,
    mark: u32,
) -> anyhow::Result<Prepared> {
    let client = config.client()?;
    let names = TopicNames::new(config, application);
    let layout = Layout::new(application, 1, 1, config.lanes);
    let starts = create_streams(&client, config, (application, &layout), 0, mark).await?;
    record(&client, config, (&names, &Vec::from_iter(names.topics())), starts, mark).await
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
    let layout = Layout::new(application, 1, 1, running.layout.lanes).after(&running.layout);
    let starts =
        create_streams(&client, config, (application, &layout), known_streams, mark).await?;
    for name in
        names.topics().filter(|it| it.stream().is_some_and(|it| usize::from(it.0) >= known_streams))
    {
        let name = names.of(name);
        identity.topic_ids.insert(name.to_owned(), find(&client, name).await?.id.to_string());
    }
    let topics = Topics::check(&client, config, &names, Some(&identity)).await?;
    identity.created_sources.extend(topics.created_with(mark));
    Ok(Prepared { identity, starts })
}

/// Gives each topic for posted events a partition for every lane of the `next` layout. It may be
/// repeated.
pub async fn prepare_lanes(
    config: &KafkaConfig,
    application: &Application,
    next: &Identity,
) -> anyhow::Result<()> {
    let (client, names) = (config.client()?, TopicNames::new(config, application));
    let identity = next.kafka.as_ref().context("an embedded ledger has no topics")?;
    for name in names.streams().map(|stream| names.posted(stream)) {
        let (topic, lanes) = (find(&client, name).await?, next.layout.lanes_ever());
        ensure!(
            topic.id == recorded_id(identity, name)?,
            "topic `{name}` is not the ledger's. Check `brokers` under [kafka], or run \
             `topics replace` first"
        );
        if topic.partitions.len() < lanes.into() {
            client.grow_topic(name, lanes.into()).await?;
        }
    }
    Ok(())
}

/// Creates the topics of all streams but the first `skipped`, and returns where their sources begin.
async fn create_streams(
    client: &Client,
    config: &KafkaConfig,
    (application, layout): (&Application, &Layout),
    skipped: usize,
    mark: u32,
) -> anyhow::Result<Vec<(Partition, Position)>> {
    let (names, mut starts) = (TopicNames::new(config, application), Vec::new());
    for (stream, schema) in names.streams().zip(application.streams()).skip(skipped) {
        let (source, results) = (names.source(stream), names.results(stream));
        let (lanes, lane_of) =
            (layout.lanes, &|index| layout.lane_of(Partition::of_source(stream, index)));
        create_stream(client, config, (source, results), schema.partitions, (lanes, lane_of), mark)
            .await?;
        for topic in [StreamTopic::Results(stream), StreamTopic::Source(stream)] {
            starts.extend(take(client, &names, topic, mark).await?);
        }
        create_posted(client, config, names.posted(stream), layout.lanes_ever()).await?;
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
async fn create_posted(
    client: &Client,
    config: &KafkaConfig,
    name: &str,
    lanes: u16,
) -> anyhow::Result<()> {
    let lane_of = &|index| LaneId(index as u16);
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
        let lane_of = |index| layout.lane_of(Partition::of_source(stream, index));
        let topics = (names.source(stream), names.results(stream));
        create_stream(&client, config, topics, schema.partitions, (layout.lanes, &lane_of), 0)
            .await?;
    }
    Ok(())
}

/// Checks an existing ledger's topics without waiting for brokers, and fails if any is unsafe.
/// Returns what to say of each that is lost.
pub async fn check(
    config: &KafkaConfig,
    application: &Application,
    identity: &Identity,
) -> anyhow::Result<Vec<String>> {
    let (client, names) = (config.client()?, TopicNames::new(config, application));
    let topics = Topics::check(&client, config, &names, identity.kafka.as_ref()).await?;
    let metadata = client.metadata();
    Ok(names.topics().filter_map(|it| Some(topics.loss(&metadata, it)?.message)).collect())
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
            Some(ErrorCode::InvalidReplicationFactor) => {
                too_few_brokers(config, name, client.metadata().brokers().len())
            }
            Some(ErrorCode::UnknownTopicOrPartition) => anyhow!(error).context(format!(
                "topic `{name}` was created, but a broker has not learned of it in two minutes. Its \
                 disk or host is probably overloaded. It is safe to repeat the command"
            )),
            _ => anyhow!(error).context(format!("cannot create topic `{name}`")),
        })?;
    }
    Ok(find(client, name).await?.partitions.len() as u32)
}

fn too_few_brokers(config: &KafkaConfig, name: &str, brokers: usize) -> anyhow::Error {
    anyhow!(
        "cannot keep {} copies of topic `{name}` on {brokers} brokers; start more brokers, or lower \
         `replication` under [kafka]",
        config.replication,
    )
}

/// Fails if the topics have `problems`, or the brokers have any.
async fn check_safe(client: &Client, mut problems: Vec<String>) -> anyhow::Result<()> {
    problems.extend(brokers::problems(client).await.into_values().flatten());
    ensure!(
        problems.is_empty(),
        "Kafka is not safe to use:\n- {}\n`init --fix-topics` runs those kafka-configs.sh \
         commands for you",
        problems.join("\n- ")
    );
    Ok(())
}

pub(super) const UNREACHABLE: &str =
    "cannot reach Kafka; start the brokers, or correct `brokers` under [kafka]";

impl Topics {
    /// Checks the settings of every topic, except those that the ledger has had and lost.
    async fn check(
        client: &Client,
        config: &KafkaConfig,
        names: &TopicNames,
        identity: Option<&KafkaIdentity>,
    ) -> anyhow::Result<Topics> {
        let (topics, problems) = Topics::inspect(client, config, names, identity).await?;
        check_safe(client, problems).await?;
        Ok(topics)
    }

    /// Reads the settings of the same topics, and says what is unsafe about them.
    pub async fn inspect(
        client: &Client,
        config: &KafkaConfig,
        names: &TopicNames,
        identity: Option<&KafkaIdentity>,
    ) -> anyhow::Result<(Topics, Vec<String>)> {
        let all = Vec::from_iter(names.topics());
        Topics::inspect_some(client, config, (names, &all), identity).await
    }

    async fn inspect_some(
        client: &Client,
        config: &KafkaConfig,
        (names, some): (&TopicNames, &[StreamTopic]),
        identity: Option<&KafkaIdentity>,
    ) -> anyhow::Result<(Topics, Vec<String>)> {
        let checks = some.iter().copied().map(|topic| async move {
            let (name, role) = (names.of(topic), Role::of(topic));
            let expected = identity.map(|identity| recorded_id(identity, name)).transpose()?;
            if let Some(id) = expected
                && is_lost(&*client.describe(&[name]).await.context(UNREACHABLE)?, name, id)
            {
                let checked = Checked { id, settings: Settings::new() };
                return anyhow::Ok(((name.to_owned(), checked), Vec::new()));
            }
            let topic = find(client, name).await?;
            let actual = client.topic_settings(name).await?;
            let problems = settings::problems(name, role, config, &topic, &actual);
            let checked = Checked { id: expected.unwrap_or(topic.id), settings: actual };
            Ok(((name.to_owned(), checked), problems))
        });
        let (checked, problems): (_, Vec<_>) = try_join_all(checks).await?.into_iter().unzip();
        Ok((Topics { names: names.clone(), checked, lost: Mutex::default() }, problems.concat()))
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
            let partitions = &self.find(metadata, name)?.partitions;
            // Kafka asks for no more replicas in sync than a partition has.
            let index = (partitions.iter()).position(|it| {
                it.leader.is_none() || it.in_sync.len() < least.min(it.replicas.len())
            })?;
            let partition = TopicPartition::new(name.as_str(), index as i32);
            let brokers = &partitions[index].replicas;
            Some(format!(
                "{partition} waits for its brokers {brokers:?}; start those that are down. If one \
                 has lost its disk, first run `kafka lost-disk BROKER --config FILE`"
            ))
        })
    }

    pub fn id(&self, name: &str) -> TopicId {
        self.checked[name].id
    }

    /// The ledger's own topic of this name, if this view shows it.
    pub fn find<'a>(&self, metadata: &'a Metadata, name: &str) -> Option<&'a Topic> {
        metadata.topic(name).ok().filter(|topic| topic.id == self.id(name))
    }

    /// An alert for each lost topic.
    pub fn alerts(&self) -> Vec<Alert> {
        self.lost.lock().values().cloned().collect()
    }

    /// The alert to raise if this view shows that the topic is lost.
    fn loss(&self, metadata: &Metadata, topic: StreamTopic) -> Option<Alert> {
        let name = self.names.of(topic);
        is_lost(metadata, name, self.id(name)).then(|| {
            let cause = match metadata.topic(name) {
                Ok(_) => "was deleted and created again, so its offsets mean something else",
                Err(_) => "does not exist",
            };
            let effect = match topic {
                StreamTopic::Source(_) => "it is not read",
                _ => "its results wait in the checkpoint store",
            };
            let message = format!(
                "topic `{name}` is held, because it {cause}. Everything else goes on, and {effect}. \
                 If `brokers` under [kafka] names the wrong cluster, correct it. Otherwise go on \
                 with a new topic: run `topics replace --config FILE --topic {name}`"
            );
            Alert { kind: "topic_lost".into(), subject: name.to_owned(), message }
        })
    }
}

/// Whether this view lacks the topic with this id. Other errors, such as a denial, prove nothing.
pub(super) fn is_lost(metadata: &Metadata, name: &str, id: TopicId) -> bool {
    match metadata.topic(name) {
        Ok(topic) => topic.id != id,
        Err(error) => error.code() == Some(ErrorCode::UnknownTopicOrPartition),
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
                ensure!(
                    missing_for < MISSING_PATIENCE,
                    "topic `{name}` has just been deleted; try again"
                );
            }
        }
        sleep(Duration::from_millis(50)).await;
    }
}
