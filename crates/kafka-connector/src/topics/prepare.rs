//! Getting topics ready for a new ledger, or for its next configuration. Every step may be repeated.

use anyhow::{Context, Result, ensure};
use ledgerline_api::Application;
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::KafkaConfig;
use ledgerline_config::identity::{Identity, KafkaIdentity};
use ledgerline_kafka::OffsetOf;
use ledgerline_protocol::{Layout, Partition, Position, StreamTopic};

use super::claims::{check_unused, claim};
use super::creation::{Creator, too_few_brokers};
use super::unmended::check_mended;
use super::{TopicNames, Topics, UNREACHABLE, check_safe, find, patiently, recorded_id};

/// What a ledger must remember of Kafka.
#[derive(Debug)]
pub struct Prepared {
    /// The topics' ids and the publishers' producer id.
    pub identity: KafkaIdentity,
    /// The names of all the ledger's topics.
    pub names: TopicNames,
    /// The first record that each new source partition still holds.
    pub starts: Vec<(Partition, Position)>,
}

/// Creates whichever topics a new ledger lacks, and checks them all.
pub async fn prepare(
    config: &KafkaConfig,
    ledger: (&Application, &Layout),
    store: &CheckpointStore,
) -> Result<Prepared> {
    let creator = Creator::new(config, ledger, Some(store))?;
    patiently(|| check_mended(&creator.client, config)).await?;
    let all = Vec::from_iter(creator.names.topics());
    patiently(|| take(&creator, store, &all, None)).await
}

/// Does what [`prepare`] does, but only for the topics that exist, so that a refusal leaves none
/// behind. It also fails if the others could not have enough copies.
pub async fn prepare_existing(
    config: &KafkaConfig,
    ledger: (&Application, &Layout),
    store: &CheckpointStore,
) -> Result<Prepared> {
    let creator = Creator::new(config, ledger, Some(store))?;
    patiently(|| check_mended(&creator.client, config)).await?;
    patiently(|| async {
        let mut existing = Vec::new();
        for topic in creator.names.topics() {
            let name = creator.names.of(topic);
            let metadata = creator.client.describe(&[name]).await.context(UNREACHABLE)?;
            if metadata.topic(name).is_ok() {
                existing.push(topic);
            } else {
                let brokers = metadata.brokers().len();
                ensure!(
                    brokers >= config.replication.into(),
                    too_few_brokers(config, name, brokers)
                );
            }
        }
        take(&creator, store, &existing, None).await
    })
    .await
}

/// Like [`prepare`], for the topics that the `next` version and layout add to a running ledger.
pub async fn prepare_next(
    config: &KafkaConfig,
    next: (&Application, &Layout),
    running: &Identity,
    store: &CheckpointStore,
) -> Result<Prepared> {
    let creator = Creator::new(config, next, Some(store))?;
    let (names, known) =
        (&creator.names, running.kafka.as_ref().context("the ledger has no topics")?);
    // Under a wrong prefix, the topics would be made in the wrong place.
    for stream in names.streams().take(running.layout.first_lanes.len()) {
        recorded_id(known, names.source(stream))?;
    }
    let added =
        Vec::from_iter(names.topics().filter(|it| !known.topic_ids.contains_key(names.of(*it))));
    let prepared = take(&creator, store, &added, Some(known)).await?;
    Topics::check(&creator.client, config, names, Some(&prepared.identity)).await?;
    Ok(prepared)
}

/// Gives each topic for posted events a partition for every lane of the `next` layout.
pub async fn prepare_lanes(
    config: &KafkaConfig,
    application: &Application,
    next: &Identity,
) -> Result<()> {
    let (client, names) = (config.client()?, TopicNames::new(config, application, &next.layout));
    let identity = next.kafka.as_ref().context("an embedded ledger has no topics")?;
    for name in names.streams().filter_map(|stream| names.posted(stream)) {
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

/// Makes these topics the ledger's, unless another ledger has them or they are unsafe.
async fn take(
    creator: &Creator<'_>,
    store: &CheckpointStore,
    topics: &[StreamTopic],
    known: Option<&KafkaIdentity>,
) -> Result<Prepared> {
    let Creator { client, config, names, .. } = creator;
    let (mark, mut starts) = (store.creator_mark().await?, Vec::new());
    let mut identity = known.cloned().unwrap_or_default();
    for &topic in topics {
        let name = names.of(topic);
        let partitions = creator.partitions_of(topic).await?;
        let found = creator.create(topic, partitions).await?;
        if let StreamTopic::Source(stream) = topic {
            let offsets = client.offsets(name, OffsetOf::Start).await?.into_iter().zip(0..);
            starts.extend(offsets.map(|(offset, index)| {
                (Partition::of_source(stream, index), Position { offset, ..Position::START })
            }));
            identity.created_sources.extend(creator.has_created(name).await?.then(|| name.into()));
            continue;
        }
        check_unused(client, name).await?;
        if !matches!(topic, StreamTopic::Posted(_)) {
            claim(creator, (name, found.id), mark).await?;
        }
        creator.grow(topic, found.partitions.len() as u32, partitions).await?;
    }
    let (checked, problems) = Topics::inspect_some(client, config, (names, topics), None).await?;
    check_safe(client, problems).await?;
    identity
        .topic_ids
        .extend(checked.checked.into_iter().map(|(name, it)| (name, it.id.to_string())));
    if known.is_none() {
        identity.producer_id = client.new_producer_id().await?;
    }
    Ok(Prepared { identity, names: names.clone(), starts })
}
