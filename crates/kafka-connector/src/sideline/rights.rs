//! The rights that sidelining needs. docs/security.md says what each is for.

use ledgerline_kafka::Operation::{Alter, AlterConfigs, Describe};
use ledgerline_kafka::{Client, Result};

use crate::TopicNames;

/// Names a right that this client lacks for sidelining and restoring brokers, with the fix.
pub async fn missing_right(client: &Client, topics: &TopicNames) -> Result<Option<String>> {
    let names: Vec<_> = topics.topics().map(|it| topics.of(it)).collect();
    let (cluster, rights) = tokio::try_join!(client.cluster_rights(), client.topic_rights(&names))?;
    let on_cluster = [Alter, AlterConfigs].map(|it| (cluster, it, "the cluster".to_owned()));
    let on_topics = rights.into_iter().zip(&names).flat_map(|(rights, name)| {
        [Describe, AlterConfigs].map(|it| (rights, it, format!("topic `{name}`")))
    });
    let missing = on_cluster.into_iter().chain(on_topics).find(|it| !it.0.allow(it.1));
    Ok(missing.map(|(_, operation, resource)| {
        format!(
            "Kafka denies `{operation:?}` on {resource}. Fix: allow `Alter` and `AlterConfigs` on the \
             cluster, and `Describe` and `AlterConfigs` on the ledger's topics (docs/security.md)"
        )
    }))
}
