//! Topic settings after the start: noticing when somebody makes one unsafe, and fixing it on request.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use ledgerline_api::Application;
use ledgerline_config::KafkaConfig;
use ledgerline_kafka::{Client, Settings, TRANSACTION_STATE_TOPIC};
use ledgerline_support::Alert;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::settings::{self, Role};
use super::{TopicNames, Topics, UNREACHABLE};

/// By default Kafka applies a topic's retention every five minutes.
const INTERVAL: Duration = Duration::from_secs(5);
/// How long brokers get to learn of a changed setting.
const SETTLING_TIME: Duration = Duration::from_secs(1);

/// The topics' settings, as last seen by a running node.
pub struct Audit {
    config: KafkaConfig,
    topics: Arc<Topics>,
    seen: Mutex<BTreeMap<String, Settings>>,
}

impl Audit {
    pub fn new(config: &KafkaConfig, topics: Arc<Topics>) -> Audit {
        let seen = topics.checked.iter().map(|(name, it)| (name.clone(), it.settings.clone()));
        let seen = seen.filter(|(_, settings)| !settings.is_empty());
        Audit { config: config.clone(), seen: Mutex::new(seen.collect()), topics }
    }

    /// Never ends. An unsafe setting does not stop the node, since reading on is what saves events.
    pub async fn run(self: Arc<Self>, client: Client) -> anyhow::Result<()> {
        let names: Vec<_> = audited(&self.topics.names).map(|(name, _)| name).collect();
        loop {
            let raised = self.alerts();
            if let Ok(seen) = client.settings_of(&names).await {
                self.seen.lock().extend(seen);
            }
            for alert in self.alerts().iter().filter(|alert| !raised.contains(alert)) {
                tracing::warn!("{}", alert.message);
            }
            sleep(INTERVAL).await;
        }
    }

    /// One alert for each topic that has unsafe settings.
    pub fn alerts(&self) -> Vec<Alert> {
        let seen = self.seen.lock();
        let alert = |(name, role)| {
            let problems = settings::unsafe_settings(name, role, &self.config, seen.get(name)?);
            let is_ours = role != Role::TransactionState;
            let kind = if is_ours { "unsafe_topic" } else { "unsynced_transactions" };
            let (subject, message) = (name.to_owned(), problems.join("; "));
            (!problems.is_empty()).then(|| Alert { kind: kind.into(), subject, message })
        };
        let lost = self.topics.lost.lock();
        audited(&self.topics.names)
            .filter(|(name, _)| !lost.contains_key(*name))
            .filter_map(alert)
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
pub async fn fix(config: &KafkaConfig, application: &Application) -> anyhow::Result<Vec<String>> {
    let (client, names) = (config.client()?, TopicNames::new(config, application));
    client.describe(&[""; 0]).await.context(UNREACHABLE)?;
    if !config.allow_event_loss_on_power_cut {
        let created = async {
            client.create_transaction_state(names.group()).await?;
            client.topic_settings(TRANSACTION_STATE_TOPIC).await
        };
        if let Err(error) = created.await {
            tracing::warn!("topic `{TRANSACTION_STATE_TOPIC}` may stay unsynced: {error}");
        }
    }
    fix_topics(&client, config, &Vec::from_iter(audited(&names))).await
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
            changed
                .extend(fixes.iter().map(|(name, it)| format!("{name}={it} on topic `{topic}`")));
        }
    }
    if !changed.is_empty() {
        sleep(SETTLING_TIME).await;
    }
    Ok(changed)
}
