//! Taking over topics for a new ledger. Those that exist already are taken before any other is
//! created, so that a refusal leaves none behind.

use anyhow::{Context, Result, ensure};
use ledgerline_api::Application;
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::KafkaConfig;
use ledgerline_config::identity::KafkaIdentity;
use ledgerline_kafka::{Client, OffsetOf};
use ledgerline_protocol::{Partition, Position, StreamTopic};

use super::claims::{check_unused, claim};
use super::{Prepared, TopicNames, Topics, UNREACHABLE, check_safe, patiently, too_few_brokers};

/// Does what [`prepare`](super::prepare) does, but only for the topics that exist. It also fails if
/// the others could not have enough copies.
pub async fn prepare_existing(
    config: &KafkaConfig,
    application: &Application,
    checkpoint_store: &CheckpointStore,
) -> Result<Prepared> {
    let mark = checkpoint_store.creator_mark().await?;
    patiently(|| try_prepare(config, application, mark)).await
}

async fn try_prepare(
    config: &KafkaConfig,
    application: &Application,
    mark: u32,
) -> Result<Prepared> {
    let (client, names) = (config.client()?, TopicNames::new(config, application));
    let (mut existing, mut starts) = (Vec::new(), Vec::new());
    for topic in names.topics() {
        let name = names.of(topic);
        let metadata = client.describe(&[name]).await.context(UNREACHABLE)?;
        if metadata.topic(name).is_ok() {
            starts.extend(take(&client, &names, topic, mark).await?);
            existing.push(topic);
        } else {
            let brokers = metadata.brokers().len();
            ensure!(brokers >= config.replication.into(), too_few_brokers(config, name, brokers));
        }
    }
    record(&client, config, (&names, &existing), starts, mark).await
}

/// Refuses a topic of another ledger. For a source, it returns where each partition begins.
pub(super) async fn take(
    client: &Client,
    names: &TopicNames,
    topic: StreamTopic,
    mark: u32,
) -> Result<Vec<(Partition, Position)>> {
    let name = names.of(topic);
    if let StreamTopic::Source(stream) = topic {
        let offsets = client.offsets(name, OffsetOf::Start).await?.into_iter().zip(0..);
        return Ok(Vec::from_iter(offsets.map(|(offset, index)| {
            (Partition::of_source(stream, index), Position { offset, ..Position::START })
        })));
    }
    check_unused(client, name).await?;
    if let StreamTopic::Results(_) = topic {
        claim(client, name, mark).await?;
    }
    Ok(Vec::new())
}

/// Checks the settings of the topics that were taken, and says what the ledger must remember.
pub(super) async fn record(
    client: &Client,
    config: &KafkaConfig,
    (names, taken): (&TopicNames, &[StreamTopic]),
    starts: Vec<(Partition, Position)>,
    mark: u32,
) -> Result<Prepared> {
    let (topics, problems) = Topics::inspect_some(client, config, (names, taken), None).await?;
    check_safe(client, problems).await?;
    let created_sources = topics.created_with(mark);
    let topic_ids = topics.checked.into_iter().map(|(name, it)| (name, it.id.to_string()));
    let producer_id = client.new_producer_id().await?;
    let identity = KafkaIdentity { topic_ids: topic_ids.collect(), producer_id, created_sources };
    Ok(Prepared { identity, starts })
}
