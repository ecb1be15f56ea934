//! What can be known of a new ledger's topics before any is created, so that a refusal leaves none.

use anyhow::{Context, Result, ensure};
use ledgerline_api::Application;
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::KafkaConfig;
use ledgerline_config::identity::KafkaIdentity;
use ledgerline_kafka::OffsetOf;
use ledgerline_protocol::{Partition, Position, StreamTopic};

use super::claims::{check_unused, claim};
use super::settings::{self, Role};
use super::{Prepared, TopicNames, UNREACHABLE, check_safe, patiently, too_few_brokers};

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
    let (mut identity, mut starts, mut problems) =
        (KafkaIdentity::default(), Vec::new(), Vec::new());
    for topic in names.topics() {
        let name = names.of(topic);
        let metadata = client.describe(&[name]).await.context(UNREACHABLE)?;
        let Ok(found) = metadata.topic(name) else {
            let brokers = metadata.brokers().len();
            ensure!(brokers >= config.replication.into(), too_few_brokers(config, name, brokers));
            continue;
        };
        match topic {
            StreamTopic::Source(stream) => {
                let offsets = client.offsets(name, OffsetOf::Start).await?.into_iter().zip(0..);
                starts.extend(offsets.map(|(offset, index)| {
                    (Partition::of_source(stream, index), Position { offset, ..Position::START })
                }));
            }
            StreamTopic::Results(_) => {
                check_unused(&client, name).await?;
                claim(&client, name, mark).await?;
            }
            StreamTopic::Posted(_) => check_unused(&client, name).await?,
        }
        let actual = client.topic_settings(name).await?;
        problems.extend(settings::problems(name, Role::of(topic), config, found, &actual));
        identity.topic_ids.insert(name.to_owned(), found.id.to_string());
    }
    check_safe(&client, problems).await?;
    identity.producer_id = client.new_producer_id().await?;
    Ok(Prepared { identity, starts })
}
