//! Brokers that run Apache Kafka as published, which can lose events that it has acknowledged.
//!
//! No ledger is created on them unless its operator accepts that. One that exists goes on, with an alert, as
//! only reading an event saves it.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use ledgerline_config::KafkaConfig;
use ledgerline_kafka::{BrokerId, Client};
use tokio::time::timeout;

use super::UNREACHABLE;

/// A paused broker is left to the nodes, which ask again and again.
const PATIENCE: Duration = Duration::from_secs(5);

/// What to tell the operator about these brokers.
pub fn describe_unmended(brokers: &[BrokerId]) -> String {
    format!(
        "the brokers {brokers:?} are not mended, and Apache Kafka as published can lose events that it \
         has acknowledged. Fix: run `kafka mend` on their jars (docs/how-to/patch-kafka.md), or use \
         native topics in place of Kafka. Or have senders take only an event's result as its \
         acknowledgement, and set `allow_event_loss_by_unmended_brokers = true` under [kafka]"
    )
}

/// Whether each broker that answers is mended.
pub(super) async fn ask_brokers(client: &Client) -> BTreeMap<BrokerId, bool> {
    let ask = |broker| async move {
        let connection = client.connect(broker).ok()?;
        Some((broker, timeout(PATIENCE, connection.is_mended()).await.ok()?.ok()?))
    };
    let brokers = Vec::from_iter(client.metadata().brokers().map(|(broker, _)| broker));
    join_all(brokers.into_iter().map(ask)).await.into_iter().flatten().collect()
}

/// Fails unless a new ledger may use these brokers.
pub(super) async fn check_mended(client: &Client, config: &KafkaConfig) -> Result<()> {
    if config.allow_event_loss_by_unmended_brokers {
        return Ok(());
    }
    client.describe(&[""; 0]).await.context(UNREACHABLE)?;
    let answers = ask_brokers(client).await;
    ensure!(!answers.is_empty(), "no broker says whether it is mended; run this command again");
    let unmended = answers.into_iter().filter(|(_, is_mended)| !is_mended);
    let unmended = Vec::from_iter(unmended.map(|(broker, _)| broker));
    ensure!(unmended.is_empty(), "Kafka is not safe to use: {}", describe_unmended(&unmended));
    Ok(())
}
