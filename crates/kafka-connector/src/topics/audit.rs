//! Topic settings after the start: noticing when somebody makes one unsafe, and fixing it on request.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use ledgerline_config::KafkaConfig;
use ledgerline_kafka::{BrokerId, Client, Error, ErrorCode, Settings, TRANSACTION_STATE_TOPIC};
use ledgerline_protocol::StreamTopic;
use ledgerline_support::Alert;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::settings::{self, Role};
use super::{TopicNames, Topics, UNREACHABLE, brokers, unmended};
use crate::results::Withheld;

/// By default Kafka applies a topic's retention every five minutes.
const INTERVAL: Duration = Duration::from_secs(5);
/// A broker can change its jars only in a restart.
const MENDS_INTERVAL: Duration = Duration::from_secs(60);
/// How long brokers get to learn of a changed setting.
const SETTLING_TIME: Duration = Duration::from_secs(1);
/// How long busy or starting brokers get to create Kafka's log of transactions.
const TRANSACTION_STATE_PATIENCE: Duration = Duration::from_secs(90);
const DENIALS: [ErrorCode; 2] =
    [ErrorCode::TopicAuthorizationFailed, ErrorCode::TransactionalIdAuthorizationFailed];

/// The topics' settings, as last seen by a running node.
pub struct Audit {
    client: Client,
    config: KafkaConfig,
    topics: Arc<Topics>,
    seen: Mutex<BTreeMap<String, Settings>>,
    /// What was unsafe about brokers at the node's start, and still is.
    unsafe_brokers: Mutex<BTreeMap<BrokerId, String>>,
    /// Whether each broker was mended when it last answered. None is asked if that risk is accepted.
    mended: Mutex<BTreeMap<BrokerId, bool>>,
    withheld: Withheld,
}

impl Audit {
    /// A node begins to publish to a topic only once it has seen that no result can be doubled there.
    pub async fn new(client: &Client, config: &KafkaConfig, topics: Arc<Topics>) -> Audit {
        let seen = topics
            .checked
            .iter()
            .filter_map(|(name, it)| Some((name.clone(), it.settings.clone()?)));
        let seen = Mutex::new(seen.collect());
        let withheld = Arc::new(Mutex::new(topics.names.topics().collect()));
        let (client, config, unsafe_brokers) = (client.clone(), config.clone(), Mutex::default());
        let mended = Mutex::default();
        let audit = Audit { client, config, topics, seen, unsafe_brokers, mended, withheld };
        audit.check_brokers().await;
        audit.release_safe_topics();
        audit
    }

    /// The topics to which this node must not publish yet.
    pub fn withheld(&self) -> Withheld {
        self.withheld.clone()
    }

    /// Never ends. An unsafe setting does not stop the node, since reading on is what saves events.
    pub async fn run(self: Arc<Self>) -> anyhow::Result<()> {
        tokio::join!(self.watch_settings(), self.watch_mends());
        Ok(())
    }

    async fn watch_mends(&self) {
        if self.config.allow_event_loss_by_unmended_brokers {
            return;
        }
        loop {
            let answers = unmended::ask_brokers(&self.client).await;
            let rest = if answers.is_empty() { INTERVAL } else { MENDS_INTERVAL };
            self.mended.lock().extend(answers);
            sleep(rest).await;
        }
    }

    async fn watch_settings(&self) {
        let names: Vec<_> = audited(&self.topics.names).map(|(name, _)| name).collect();
        let mut raised = Vec::new();
        loop {
            if let Ok(seen) = self.client.settings_of(&names).await {
                self.seen.lock().extend(seen);
            }
            if !self.unsafe_brokers.lock().is_empty() {
                self.check_brokers().await;
            }
            self.release_safe_topics();
            let earlier = std::mem::replace(&mut raised, self.alerts());
            for alert in raised.iter().filter(|alert| !earlier.contains(alert)) {
                tracing::warn!("{}", alert.message);
            }
            sleep(INTERVAL).await;
        }
    }

    /// A broker that is down is left out, as it would be by a node that started now.
    async fn check_brokers(&self) {
        let (answers, metadata) = (brokers::problems(&self.client).await, self.client.metadata());
        let mut known = self.unsafe_brokers.lock();
        known.retain(|broker, _| metadata.is_alive(*broker) && !answers.contains_key(broker));
        known.extend(answers.into_iter().filter_map(|(broker, problem)| Some((broker, problem?))));
    }

    fn release_safe_topics(&self) {
        let (seen, are_brokers_safe) = (self.seen.lock(), self.unsafe_brokers.lock().is_empty());
        self.withheld.lock().retain(|&topic| {
            let may_double = |it| settings::may_double_results(Role::of(topic), &self.config, it);
            !matches!(topic, StreamTopic::Source(_))
                && (!are_brokers_safe
                    || seen.get(self.topics.names.of(topic)).is_some_and(may_double))
        });
    }

    /// One alert for each topic that has unsafe settings, too few replicas or unused partitions,
    /// and for each such broker.
    pub fn alerts(&self) -> Vec<Alert> {
        const WITHHELD: &str = "until then, this node keeps its results in the checkpoint store";
        let (seen, metadata, names) =
            (self.seen.lock(), self.client.metadata(), &self.topics.names);
        let alert = |(name, role)| {
            let mut problems = settings::unsafe_settings(name, role, &self.config, seen.get(name)?);
            let is_ours = role != Role::TransactionState;
            let topic = is_ours.then(|| self.topics.find(&metadata, name)).flatten();
            problems
                .extend(topic.and_then(|it| settings::too_few_replicas(name, &self.config, it)));
            let kind = if is_ours { "unsafe_topic" } else { "unsynced_transactions" };
            let (subject, mut message) = (name.to_owned(), problems.join("; "));
            if self.withheld.lock().iter().any(|topic| names.of(*topic) == name) {
                message = format!("{message} ({WITHHELD})");
            }
            (!problems.is_empty()).then(|| Alert { kind: kind.into(), subject, message })
        };
        let of_broker = |(broker, problem): (&BrokerId, &String)| Alert {
            kind: "unsafe_topic".into(),
            subject: format!("broker {broker}"),
            message: format!("{problem}. Until then, this node publishes no result"),
        };
        let unused =
            |(subject, message)| Alert { kind: "unused_partitions".into(), subject, message };
        let mended = self.mended.lock();
        let unmended =
            mended.iter().filter(|(broker, is_mended)| !**is_mended && metadata.is_alive(**broker));
        let unmended = Vec::from_iter(unmended.map(|(broker, _)| *broker));
        let of_unmended = (!unmended.is_empty()).then(|| Alert {
            kind: "unmended_broker".into(),
            subject: "Kafka".into(),
            message: unmended::describe_unmended(&unmended),
        });
        let lost = self.topics.lost.lock();
        let of_topics = audited(names).filter(|(name, _)| !lost.contains_key(*name));
        of_topics
            .filter_map(alert)
            .chain(self.unsafe_brokers.lock().iter().map(of_broker))
            .chain(of_unmended)
            .chain(names.with_unused_partitions(&metadata).into_iter().map(unused))
            .collect()
    }

    /// A topic's `retention.ms` or `retention.bytes`, unless it is unlimited.
    pub fn limit(&self, topic: &str, setting: &str) -> Option<u64> {
        self.seen.lock().get(topic)?.get(setting)?.parse().ok()
    }
}

fn audited(names: &TopicNames) -> impl Iterator<Item = (&str, Role)> {
    names.all().chain([(TRANSACTION_STATE_TOPIC, Role::TransactionState)])
}

/// Makes the unsafe settings of a ledger's existing topics safe, and returns what it changed.
pub async fn fix(config: &KafkaConfig, names: &TopicNames) -> anyhow::Result<Vec<String>> {
    let client = config.client()?;
    client.describe(&[""; 0]).await.context(UNREACHABLE)?;
    let mut changed = fix_topics(&client, config, &Vec::from_iter(names.all())).await?;
    if !config.allow_event_loss_on_power_cut {
        changed.extend(sync_transactions(&client, config, names).await.with_context(|| {
            format!(
                "topic `{TRANSACTION_STATE_TOPIC}` is not known to be fsynced, so the nodes may read \
                 no producer's transaction. The ledger's own topics are fixed. Start as many brokers as \
                 their `transaction.state.log.replication.factor` asks for, and try again. If no \
                 producer uses transactions, you may go on without `--fix-topics`"
            )
        })?);
    }
    Ok(changed)
}

/// Has Kafka create its log of transactions and fsync it, and returns once a broker confirms that.
async fn sync_transactions(
    client: &Client,
    config: &KafkaConfig,
    names: &TopicNames,
) -> ledgerline_kafka::Result<Vec<String>> {
    const TOPIC: &str = TRANSACTION_STATE_TOPIC;
    let (deadline, mut changed) = (Instant::now() + TRANSACTION_STATE_PATIENCE, Vec::new());
    loop {
        let attempt = async {
            let settings = match client.settings_of(&[TOPIC]).await?.remove(TOPIC) {
                Some(settings) => settings,
                None => {
                    client.create_transaction_state(names.group()).await?;
                    client.topic_settings(TOPIC).await?
                }
            };
            Ok::<_, Error>(settings::fixes(Role::TransactionState, config, &settings))
        };
        match attempt.await {
            Ok(fixes) if fixes.is_empty() => return Ok(changed),
            Ok(_) if Instant::now() >= deadline && !changed.is_empty() => {
                return Err(Error::Invalid("a broker does not learn of the new setting".into()));
            }
            Ok(fixes) => {
                client.alter_topic(TOPIC, &fixes).await?;
                changed = describe_fixes(TOPIC, &fixes).collect();
            }
            // A user of shared brokers may well lack this right, and need no transactions.
            Err(error) if error.code().is_some_and(|code| DENIALS.contains(&code)) => {
                tracing::warn!("topic `{TOPIC}` may stay unsynced: {error}");
                return Ok(changed);
            }
            Err(error) if error.is_retriable() && Instant::now() < deadline => {
                tracing::warn!("waiting for topic `{TOPIC}`: {error}");
            }
            Err(error) => return Err(error),
        }
        sleep(SETTLING_TIME).await;
    }
}

fn describe_fixes(topic: &str, fixes: &[(String, String)]) -> impl Iterator<Item = String> {
    fixes.iter().map(move |(name, value)| format!("{name}={value} on topic `{topic}`"))
}

pub(super) async fn fix_topics(
    client: &Client,
    config: &KafkaConfig,
    topics: &[(&str, Role)],
) -> anyhow::Result<Vec<String>> {
    let all: Vec<_> = topics.iter().map(|(name, _)| *name).collect();
    let (seen, mut changed) = (client.settings_of(&all).await?, Vec::new());
    for &(topic, role) in topics {
        let fixes = seen.get(topic).map(|actual| settings::fixes(role, config, actual));
        if let Some(fixes) = fixes.filter(|fixes| !fixes.is_empty()) {
            client.alter_topic(topic, &fixes).await?;
            changed.extend(describe_fixes(topic, &fixes));
        }
    }
    if !changed.is_empty() {
        sleep(SETTLING_TIME).await;
    }
    Ok(changed)
}
