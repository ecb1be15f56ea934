//! Making a new topic fit to take the place of one that was deleted.

use anyhow::{Context, Result, ensure};
use ledgerline_api::Application;
use ledgerline_checkpoints::{CheckpointStore, Verdict};
use ledgerline_config::KafkaConfig;
use ledgerline_config::identity::Identity;
use ledgerline_kafka::{Client, OffsetOf, ReplicaOrders, TopicPartition};
use ledgerline_protocol::{Mark, Replacement, Sequence, StreamTopic, TopicOffset};
use tokio::time::{Instant, sleep};

use super::claims::claim;
use super::creation::Creator;
use super::settings::Role;
use super::{LEADERLESS_PATIENCE, LEADERLESS_RETRY, Topics, audit, find, recorded_id};

/// New topics that are ready for a ledger to switch to.
pub struct NewTopics {
    /// The running identity, with their ids.
    pub identity: Identity,
    /// What the checkpoint at the switch must record. Empty if no topic was lost.
    pub replacements: Vec<Replacement>,
    /// The partitions that hold results which were meant for the old topic, and where those end.
    strays: Vec<(TopicPartition, i64)>,
    client: Client,
}

impl NewTopics {
    /// Creates those of the `wanted` topics that are missing, and makes safe those that somebody
    /// has created again. It leaves alone any that the ledger still has, and may be repeated.
    pub async fn prepare(
        config: &KafkaConfig,
        application: &Application,
        running: &Identity,
        checkpoint_store: &CheckpointStore,
        wanted: &[StreamTopic],
    ) -> Result<NewTopics> {
        let creator = Creator::new(config, (application, &running.layout), Some(checkpoint_store))?;
        let (client, names) = (creator.client.clone(), &creator.names);
        let mark = checkpoint_store.creator_mark().await?;
        let mut kafka = running.kafka.clone().context("the ledger has no topics")?;
        let oldest = checkpoint_store.oldest_results().await?;
        let former_ids = former_topic_ids(checkpoint_store, running).await?;
        let (mut replacements, mut strays) = (Vec::new(), Vec::new());
        for &topic in wanted {
            let (name, role) = (names.of(topic), Role::of(topic));
            let recorded = recorded_id(&kafka, name)?;
            let partition = |index| topic.partition(index);
            let partitions = match role {
                Role::Source | Role::Results => {
                    (oldest.keys().filter(|it| **it == partition(it.index)))
                        .fold(1, |count, known| count.max(known.index + 1))
                }
                _ => creator.partitions_of(topic).await?,
            };
            let found = creator.create(topic, partitions).await?;
            let id = found.id;
            if id == recorded {
                continue;
            }
            ensure!(
                !former_ids.contains(&id.to_string()),
                "the ledger has used this very topic `{name}` before, and went on with another. \
                 Taking it back would run its events again, or delete its results. Check `brokers` \
                 under [kafka]. To come back to this cluster, save what you need of the topic, \
                 delete it, and run this command again"
            );
            add_replicas(&client, name, config.replication.into()).await?;
            let mut origins = Vec::new();
            // More partitions in a source would part each key's next events from its earlier ones.
            if role != Role::Source {
                if role != Role::Posted {
                    claim(&creator, (name, id), mark).await?;
                }
                creator.grow(topic, found.partitions.len() as u32, partitions).await?;
                for index in 0..partitions {
                    let place = TopicPartition::new(name, index as i32);
                    let (origin, has_strays) =
                        origin_of(&client, &place, kafka.producer_id).await?;
                    strays.extend(has_strays.then_some((place, origin.place.offset as i64)));
                    let count = oldest.get(&partition(index)).copied().unwrap_or(0);
                    origins.push((partition(index), Mark { count, ..origin }));
                }
            }
            audit::fix_topics(&client, config, &[(name, role)]).await?;
            kafka.topic_ids.insert(name.to_owned(), id.to_string());
            kafka.created_sources.remove(name);
            kafka.created_sources.extend(creator.has_created(name).await?.then(|| name.into()));
            let after = running.configuration.number;
            replacements.push(Replacement { topic, after, origins, read_to: Vec::new() });
        }
        // No node gets ready for the switch unless this check passes.
        Topics::check(&client, config, names, Some(&kafka)).await?;
        let identity = Identity { kafka: Some(kafka), ..running.clone() };
        Ok(NewTopics { identity, replacements, strays, client })
    }

    /// Deletes what the nodes published to the new topics before they noticed that those were new.
    /// Those results are published again, in their order. Call it only while no replacement is
    /// approved, since results that follow an approval look the same.
    pub async fn delete_strays(&self) -> Result<()> {
        for (partition, end) in &self.strays {
            self.client.delete_records(partition, *end).await?;
        }
        Ok(())
    }
}

async fn former_topic_ids(store: &CheckpointStore, running: &Identity) -> Result<Vec<String>> {
    let mut ids = Vec::new();
    for number in 0..running.configuration.number {
        if number == 0 || store.verdict(number).await? == Some(Verdict::Approved) {
            let kafka = store.identity_in(number).await?.kafka;
            ids.extend(kafka.into_iter().flat_map(|it| it.topic_ids.into_values()));
        }
    }
    Ok(ids)
}

/// Kafka's auto-creation makes one copy by default. Returns once every partition has enough.
async fn add_replicas(client: &Client, name: &str, copies: usize) -> Result<()> {
    let (partitions, metadata) = (find(client, name).await?.partitions, client.metadata());
    let live: Vec<_> = metadata.brokers().map(|(broker, _)| broker).collect();
    let mut wanted = ReplicaOrders::new();
    for (index, partition) in partitions.into_iter().enumerate() {
        let mut replicas = partition.replicas;
        while replicas.len() < copies {
            let in_turn = live.iter().cycle().skip(index).take(live.len()).copied();
            let shares_rack =
                |it: &_| replicas.iter().any(|&at| metadata.rack(at) == metadata.rack(*it));
            let next = in_turn.filter(|it| !replicas.contains(it)).min_by_key(shares_rack);
            replicas.push(next.with_context(|| format!("`{name}` needs {copies} live brokers"))?);
            wanted.insert(TopicPartition::new(name, index as i32), replicas.clone());
        }
    }
    let Some(first) = wanted.keys().next() else { return Ok(()) };
    client.connect_to_leader(first).await?.reassign(&wanted).await?;
    let deadline = Instant::now() + LEADERLESS_PATIENCE;
    while find(client, name).await?.partitions.iter().any(|it| it.in_sync.len() < copies) {
        ensure!(
            Instant::now() < deadline,
            "the new replicas of `{name}` are not in sync yet; try again"
        );
        sleep(LEADERLESS_RETRY).await;
    }
    Ok(())
}

/// Where results can begin in a partition of a new topic, and whether the ledger has written before
/// there. Kafka takes a write by its topic's name, so one that was under way can reach a new topic.
async fn origin_of(
    client: &Client,
    partition: &TopicPartition,
    producer_id: i64,
) -> Result<(Mark, bool)> {
    let leader = client.connect_to_leader(partition).await?;
    let next = leader.next_sequence(partition, producer_id).await?;
    let next = next.map(|it| Sequence { epoch: it.producer_epoch, number: it.base_sequence });
    let which = if next.is_some() { OffsetOf::End } else { OffsetOf::Start };
    let place =
        TopicOffset { offset: client.offset(partition, which).await? as u64, leader_epoch: None };
    Ok((Mark { count: 0, place, next: next.unwrap_or_default() }, next.is_some()))
}
