//! Where a new ledger, or a new stream of a running one, begins to read its sources.
//!
//! Nothing in a record says whether the starting tables include it. So if a source holds records,
//! the operator must say where to begin, and an export's positions are checked against the topic.

use anyhow::{Context, Result, bail, ensure};
use ledgerline_api::Application;
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::KafkaConfig;
use ledgerline_kafka::{Client, OffsetOf, TopicPartition};
use ledgerline_protocol::{Partition, Position};
use ledgerline_tables::{SourcePositions, TopicPositions};

use super::Prepared;

/// Where to begin in sources that hold records already.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Start {
    /// Applies every record that they hold. The starting tables must include none of them.
    Earliest,
    /// Applies none of the records that they hold now, and gives those no result.
    Latest,
    /// Applies exactly the records that the export, or the copied checkpoint, lacks.
    Export,
    /// As `export`, but where those records or their topic are gone, goes on without them.
    ExportSkippingLost,
}

/// What one source partition holds.
struct Held<'a> {
    name: TopicPartition,
    topic_id: &'a str,
    first: Position,
    /// The start of the first open transaction, or else `end`.
    stable_end: i64,
    end: i64,
}

impl Prepared {
    /// The position at which each new source partition begins, if the starting tables have applied
    /// the sources up to `exported`. It reads them from there on, and notes the gaps that they have.
    pub async fn starts_at(
        &self,
        config: &KafkaConfig,
        application: &Application,
        start: Option<Start>,
        exported: &SourcePositions,
        checkpoint_store: &CheckpointStore,
    ) -> Result<Vec<(Partition, Position)>> {
        ensure!(
            !exported.is_empty()
                || !matches!(start, Some(Start::Export | Start::ExportSkippingLost)),
            "the starting tables have no source positions to start at. Only `init` can take them, \
             from an export or a checkpoint of a ledger on Kafka. Pass `--start earliest` or `latest`",
        );
        let (client, names) = (config.client()?, &self.names);
        let mut starts = Vec::new();
        for (stream, schema) in names.streams().zip(application.streams()) {
            let topic = names.source(stream);
            let old = self.positions_in(exported, topic, &schema.name);
            let is_absent = !self.identity.topic_ids.contains_key(topic);
            if let Some(old) = old.filter(|_| is_absent && start == Some(Start::Export)) {
                bail!("{}. {IF_GONE}", other_topic(topic, old));
            }
        }
        for partitions in self.starts.chunk_by(|a, b| a.0.stream == b.0.stream) {
            let stream = partitions[0].0.stream;
            let (topic, schema) = (names.source(stream), &application.streams()[stream.0 as usize]);
            let stable_ends = client.offsets(topic, OffsetOf::StableEnd).await?;
            let ends = client.offsets(topic, OffsetOf::End).await?;
            let unknown =
                || format!("a broker is behind on the partitions of `{topic}`; try again");
            let topic_id = &self.identity.topic_ids[topic];
            let exported = self.positions_in(exported, topic, &schema.name);
            let same = exported.filter(|it| it.topic_id == *topic_id);
            // A partition that is left out would be read from offset 0.
            let last = same.and_then(|it| it.partitions.iter().rfind(|(_, at)| at.offset > 0));
            ensure!(last.is_none_or(|(&last, _)| (last as usize) < partitions.len()), unknown());
            ensure!(
                stable_ends.len() == partitions.len() && ends.len() == partitions.len(),
                unknown()
            );
            for ((&(partition, first), stable_end), end) in
                partitions.iter().zip(stable_ends).zip(ends)
            {
                let name = names.source_partition(partition);
                let held = Held { name, topic_id, first, stable_end, end };
                let position = held.before_lost_tail(&client, held.start(start, exported)?).await?;
                let must_be_whole = start == Some(Start::Export) && same.is_some();
                held.note_gaps(&client, position, must_be_whole, checkpoint_store).await?;
                starts.push((partition, position));
            }
        }
        Ok(starts)
    }

    /// What an export says of the `topic` that a `stream` reads. A changed application may have given
    /// that stream another name, so the topic comes first.
    fn positions_in<'a>(
        &self,
        exported: &'a SourcePositions,
        topic: &str,
        stream: &str,
    ) -> Option<&'a TopicPositions> {
        let id = self.identity.topic_ids.get(topic);
        let same = exported.values().find(|old| Some(&old.topic_id) == id);
        same.or(exported.get(stream)).or(exported.values().find(|old| old.topic == topic))
    }
}

const IF_GONE: &str = "Check `brokers` and `topic_prefix` under [kafka]. If that topic is gone, and \
    this one holds only events that the export lacks, pass `--start export-skipping-lost`";

fn other_topic(name: &str, old: &TopicPositions) -> String {
    format!(
        "topic `{name}` is not the one that the export's positions refer to, `{}` with the id {}: \
         that was deleted and recreated, or this is another topic or cluster",
        old.topic, old.topic_id,
    )
}

impl Held<'_> {
    /// Without a trail, a node that finds a lost tail refilled takes that for a damaged leader epoch,
    /// and holds the partition. So a loss that the operator has accepted is settled while it shows.
    async fn before_lost_tail(&self, client: &Client, at: Position) -> Result<Position> {
        if at.offset <= self.end || !at.trail.is_empty() {
            return Ok(at);
        }
        let leader = client.connect_to_leader(&self.name).await?;
        let kept = leader.end_of_epoch(&self.name, at.leader_epoch).await?;
        Ok(Position { offset: kept.map_or(at.offset, |kept| kept.min(at.offset)), ..at })
    }

    /// Only a list made now can tell the gaps from before the ledger's start from later losses.
    async fn note_gaps(
        &self,
        client: &Client,
        from: Position,
        must_be_whole: bool,
        checkpoint_store: &CheckpointStore,
    ) -> Result<()> {
        let (name, unread) = (&self.name, from.offset..self.stable_end);
        if unread.is_empty() {
            return Ok(());
        }
        let gaps = client.gaps(name, unread).await;
        let gaps = gaps.with_context(|| format!("cannot look for gaps in {name}"))?;
        let Some(first) = gaps.first() else { return Ok(()) };
        let found = format!("{name} has {} gaps, the first at offsets {first:?}", gaps.len());
        ensure!(
            !must_be_whole,
            "{found}, and the export lacks their records. If the topic was not compacted, move \
             the partition's leadership to another replica. To go on without those records, pass \
             `--start export-skipping-lost`"
        );
        tracing::warn!("{found}; the ledger will read past them");
        Ok(checkpoint_store.save_old_gaps(self.topic_id, name.index, &gaps).await?)
    }

    fn start(&self, start: Option<Start>, exported: Option<&TopicPositions>) -> Result<Position> {
        let Held { name, first, end, .. } = self;
        let applied = exported
            .filter(|it| it.topic_id == self.topic_id)
            .map(|it| it.partitions.get(&(name.index as u32)).copied().unwrap_or(Position::START));
        let Some(start) = start else {
            ensure!(
                first.offset == *end,
                "{name} already holds records, at offsets {}..{end}, so say where to begin. {}\
                 `--start earliest` applies them all, and `--start latest` applies none of them",
                first.offset,
                match applied {
                    Some(_) => "`--start export` applies those that the starting tables lack, ",
                    None => "",
                },
            );
            if let Some(old) = exported.filter(|_| applied.is_none() && name.index == 0) {
                tracing::warn!(
                    "the export was made from another topic than `{}`, so later events of its \
                     `{}` are applied only if you send them again",
                    name.topic,
                    old.topic,
                );
            }
            return applied.map_or(Ok(*first), |applied| self.resume(applied, false));
        };
        let skips_lost = start == Start::ExportSkippingLost;
        match (start, exported, applied) {
            (Start::Latest, ..) => Ok(Position { offset: self.stable_end, ..Position::START }),
            (Start::Earliest, _, Some(Position { offset, .. })) if offset > first.offset => {
                bail!(
                    "the starting tables include {name} up to offset {offset}, and `--start \
                     earliest` would apply those records a second time. Pass `--start export`"
                )
            }
            // A stream that is newer than the export has had no effect on its tables.
            (Start::Earliest, ..) | (_, None, _) => Ok(*first),
            (_, Some(_), Some(applied)) => self.resume(applied, skips_lost),
            (_, Some(old), None) => {
                let problem = other_topic(&name.topic, old);
                ensure!(skips_lost, "{problem}. {IF_GONE}");
                if name.index == 0 {
                    tracing::warn!("{problem}; it is read from its first record");
                }
                Ok(*first)
            }
        }
    }

    fn resume(&self, applied: Position, skips_lost: bool) -> Result<Position> {
        let (name, first, end, offset) = (&self.name, self.first.offset, self.end, applied.offset);
        let (loss, instead) = if offset < first {
            let loss = format!(
                "offsets {offset}..{first} of {name} have been deleted, and the export lacks them"
            );
            (loss, self.first)
        } else if offset > end {
            let loss =
                format!("{name} has lost offsets {end}..{offset}, which the export has applied");
            // Given a leader epoch, the reader finds where the log now differs, as after a restart.
            (
                loss,
                Position { offset: if applied.leader_epoch < 0 { end } else { offset }, ..applied },
            )
        } else {
            return Ok(applied);
        };
        if !skips_lost {
            bail!(
                "{loss}. Use a newer export if there is one. To go on without those records, pass \
                 `--start export-skipping-lost`"
            );
        }
        tracing::warn!("{loss}; going on without them");
        Ok(instead)
    }
}
