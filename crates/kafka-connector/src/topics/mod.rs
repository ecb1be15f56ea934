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
mod creation;
mod leftovers;
mod names;
mod placement;
mod prepare;
mod replace;
mod settings;
mod unmended;
mod watch;

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use futures::future::try_join_all;
use ledgerline_api::Application;
use ledgerline_config::KafkaConfig;
use ledgerline_config::identity::{Identity, KafkaIdentity};
use ledgerline_kafka::{Client, ErrorCode, Metadata, Settings, Topic, TopicId, TopicPartition};
use ledgerline_protocol::StreamTopic;
use ledgerline_support::Alert;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

pub(super) use self::audit::Audit;
pub use self::audit::fix;
pub(super) use self::brokers::{producer_expiry_ms, young_below_ms};
pub use self::checkup::{Checkup, create_scratch_topic};
use self::claims::check_unused;
pub use self::creation::create_for_trial;
pub use self::names::TopicNames;
pub use self::prepare::{Prepared, prepare, prepare_existing, prepare_lanes, prepare_next};
pub use self::replace::NewTopics;
use self::settings::Role;
pub(super) use self::settings::{UNSYNCED_RESULTS, unsynced_transactions};
pub use self::unmended::describe_unmended;
pub(super) use self::watch::watch;

/// A broker that has just woken may not know a topic yet, so absence must last to count.
const MISSING_PATIENCE: Duration = Duration::from_secs(3);
/// Creating many partitions can keep a busy broker from its heartbeats, and it is then fenced.
const LEADERLESS_PATIENCE: Duration = Duration::from_secs(90);
const LEADERLESS_RETRY: Duration = Duration::from_secs(1);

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
    /// `None` if the topic is lost, and empty if Kafka denies them.
    settings: Option<Settings>,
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

/// Checks an existing ledger's topics without waiting for brokers, and fails if any is unsafe.
/// Returns what to say of each that is lost.
pub async fn check(
    config: &KafkaConfig,
    application: &Application,
    identity: &Identity,
) -> anyhow::Result<Vec<String>> {
    let (client, names) =
        (config.client()?, TopicNames::new(config, application, &identity.layout));
    let topics = Topics::check(&client, config, &names, identity.kafka.as_ref()).await?;
    let metadata = client.metadata();
    Ok(names.topics().filter_map(|it| Some(topics.loss(&metadata, it)?.message)).collect())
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
            if let Some(id) = expected {
                let metadata = client.describe(&[name]).await.context(UNREACHABLE)?;
                if is_lost(&metadata, name, id) {
                    let checked = Checked { id, settings: None };
                    return anyhow::Ok(((name.to_owned(), checked), Vec::new()));
                }
                if let Err(error) = metadata.topic(name)
                    && error.code() == Some(ErrorCode::TopicAuthorizationFailed)
                {
                    let checked = Checked { id, settings: Some(Settings::new()) };
                    return Ok(((name.to_owned(), checked), vec![error.to_string()]));
                }
            }
            let topic = find(client, name).await?;
            let actual = visible_settings(client, name).await?;
            let problems = settings::problems(name, role, config, &topic, &actual);
            let checked = Checked { id: expected.unwrap_or(topic.id), settings: Some(actual) };
            Ok(((name.to_owned(), checked), problems))
        });
        let (checked, problems): (_, Vec<_>) = try_join_all(checks).await?.into_iter().unzip();
        Ok((Topics { names: names.clone(), checked, lost: Mutex::default() }, problems.concat()))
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

/// A topic's settings, or none if Kafka denies them.
async fn visible_settings(client: &Client, name: &str) -> ledgerline_kafka::Result<Settings> {
    match client.topic_settings(name).await {
        Err(error) if error.code() == Some(ErrorCode::TopicAuthorizationFailed) => {
            Ok(Settings::new())
        }
        settings => settings,
    }
}
