//! A new ledger's topics in an outside Kafka: checked before its tables are written, and created after.

use anyhow::{Result, ensure};
use ledgerline_api::Application;
use ledgerline_checkpoints::{CheckpointStore, Files};
use ledgerline_config::identity::KafkaIdentity;
use ledgerline_config::{Config, KafkaConfig};
use ledgerline_kafka_connector::{self as kafka, Prepared, Start, TopicNames};
use ledgerline_protocol::{Layout, Partition, Position};
use ledgerline_tables::SourcePositions;

use super::NewLedger;

/// Whether the ledger was created with `--start latest`, if with any `--start`.
const SKIPPED_RECORDS: &str = "skipped-records.json";

/// Changes the unsafe settings of those of a layout's topics that exist.
pub async fn fix_topics(config: &Config, version: &Application, layout: &Layout) -> Result<()> {
    if let Some(brokers) = &config.kafka {
        let names = TopicNames::new(brokers, version, layout);
        let changed = kafka::patiently(|| kafka::fix(brokers, &names)).await?;
        changed.iter().for_each(|change| println!("Set {change}"));
    }
    Ok(())
}

/// Refuses to repeat the creation of the ledger in `store` with a `start` that would apply other records.
pub async fn check_same_start(store: &CheckpointStore, start: Option<Start>) -> Result<()> {
    let skipped = store.files().find::<Option<bool>>(SKIPPED_RECORDS).await?.flatten();
    let Some((skips, skipped)) = skips_records(start).zip(skipped) else { return Ok(()) };
    ensure!(
        skips == skipped,
        "{} holds a ledger already, which was created {}. That can no longer be changed. To only check \
         that ledger, leave out --start",
        store.url(),
        match skipped {
            true =>
                "with `--start latest`, so the records that its sources held then run only if you send them again",
            false =>
                "without `--start latest`, so it applies the records that its sources held then",
        }
    );
    Ok(())
}

fn skips_records(start: Option<Start>) -> Option<bool> {
    start.map(|start| start == Start::Latest)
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

    /// Creates the other topics, and returns where to begin in every source. The new ledger trims the
    /// sources that the old one trimmed, unless that may still be running, with these `topics_in_use`.
    pub async fn create(
        self,
        topics_in_use: Option<&[String]>,
    ) -> Result<(KafkaIdentity, Vec<(Partition, Position)>)> {
        let mut prepared =
            kafka::prepare(self.brokers, (self.version, &self.layout), self.new.store).await?;
        let skips = skips_records(self.new.start);
        self.new.store.files().put(SKIPPED_RECORDS, Files::encode(&skips)).await?;
        let names = TopicNames::new(self.brokers, self.version, &self.layout);
        // A results topic has one ledger, so the old one is gone if this one could claim any of its own.
        let replaces_the_old = topics_in_use.is_none_or(|in_use| {
            let mut results = names.streams().filter_map(|stream| names.results(stream));
            results.any(|name| in_use.iter().any(|old| old == name))
        });
        // The records that `latest` passes over have not run, so they are not ours to delete.
        if replaces_the_old && skips != Some(true) {
            let own = &mut prepared.identity;
            let kept = self.applied.values().filter(|old| {
                old.is_trimmed && own.topic_ids.get(&old.topic) == Some(&old.topic_id)
            });
            own.created_sources.extend(kept.map(|old| old.topic.clone()));
        }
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
