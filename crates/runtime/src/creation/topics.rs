//! A new ledger's topics in an outside Kafka: checked before its tables are written, and created after.

use anyhow::Result;
use ledgerline_api::Application;
use ledgerline_config::identity::KafkaIdentity;
use ledgerline_config::{Config, KafkaConfig};
use ledgerline_kafka_connector::{self as kafka, Prepared, Start, TopicNames};
use ledgerline_protocol::{Layout, Partition, Position};
use ledgerline_tables::SourcePositions;

use super::NewLedger;

/// Changes the unsafe settings of those of a layout's topics that exist.
pub async fn fix_topics(config: &Config, version: &Application, layout: &Layout) -> Result<()> {
    if let Some(brokers) = &config.kafka {
        let names = TopicNames::new(brokers, version, layout);
        let changed = kafka::patiently(|| kafka::fix(brokers, &names)).await?;
        changed.iter().for_each(|change| println!("Set {change}"));
    }
    Ok(())
}

pub(super) struct OutsideTopics<'a> {
    new: NewLedger<'a>,
    brokers: &'a KafkaConfig,
    version: &'a Application,
    layout: Layout,
    existing: Prepared,
    /// How far the new ledger's tables have applied the sources.
    applied: SourcePositions,
    /// Where it begins in the sources that exist.
    starts: Vec<(Partition, Position)>,
}

impl<'a> OutsideTopics<'a> {
    /// Checks the topics that exist, if the ledger has an outside Kafka. Its store must be claimed.
    pub async fn check(
        new: NewLedger<'a>,
        version: &'a Application,
        layout: &Layout,
    ) -> Result<Option<Self>> {
        let Some(brokers) = &new.config.kafka else { return Ok(None) };
        if new.fixes_topics {
            fix_topics(new.config, version, layout).await?;
        }
        let existing = kafka::prepare_existing(brokers, (version, layout), new.store).await?;
        Ok(Some(OutsideTopics {
            new,
            brokers,
            version,
            layout: layout.clone(),
            existing,
            applied: SourcePositions::new(),
            starts: Vec::new(),
        }))
    }

    /// Finds where to begin in the sources that exist, if the tables have `applied` them so far.
    pub async fn begin_after(&mut self, applied: SourcePositions) -> Result<()> {
        self.applied = applied;
        self.starts = self.starts_in(&self.existing).await?;
        Ok(())
    }

    async fn starts_in(&self, topics: &Prepared) -> Result<Vec<(Partition, Position)>> {
        let NewLedger { start, store, .. } = self.new;
        let find = || topics.starts_at(self.brokers, self.version, start, &self.applied, store);
        kafka::patiently(find).await
    }

    /// Creates the other topics, and returns where to begin in every source. The new ledger
    /// `inherits_trimming` of the sources that the old one trimmed.
    pub async fn create(
        self,
        inherits_trimming: bool,
    ) -> Result<(KafkaIdentity, Vec<(Partition, Position)>)> {
        let mut prepared =
            kafka::prepare(self.brokers, (self.version, &self.layout), self.new.store).await?;
        // The records that `latest` passes over have not run, so they are not ours to delete.
        if inherits_trimming && self.new.start != Some(Start::Latest) {
            let own = &mut prepared.identity;
            let kept = self.applied.values().filter(|old| {
                old.is_trimmed && own.topic_ids.get(&old.topic) == Some(&old.topic_id)
            });
            own.created_sources.extend(kept.map(|old| old.topic.clone()));
        }
        let names = TopicNames::new(self.brokers, self.version, &self.layout);
        let is_as_before = |(partition, _): &(Partition, Position)| {
            let source = names.source(partition.stream);
            self.existing.identity.topic_ids.get(source) == prepared.identity.topic_ids.get(source)
        };
        let mut starts = self.starts.clone();
        starts.retain(is_as_before);
        prepared.starts.retain(|start| !is_as_before(start));
        starts.extend(self.starts_in(&prepared).await?);
        starts.sort_by_key(|(partition, _)| *partition);
        Ok((prepared.identity, starts))
    }
}
