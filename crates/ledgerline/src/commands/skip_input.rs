//! `skip-input`: gives up offsets of a source that cannot be read, so that its partition goes on.

use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::Config;
use ledgerline_kafka::{OffsetOf, TopicPartition};
use ledgerline_kafka_connector::{TopicNames, patiently, skip_arguments};
use ledgerline_protocol::{Decision, Partition};
use ledgerline_runtime::status::Surveyor;

use crate::{Application, decisions};

/// The arguments of `skip-input`. The alert that `status` shows for a held partition has them.
#[derive(Debug, clap::Args)]
pub struct SkipInput {
    /// The ledger's configuration file.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The held partition, such as transfers-3.
    #[arg(long, value_name = "TOPIC-NUMBER", value_parser = parse_partition)]
    partition: TopicPartition,
    /// Exactly the offsets that cannot be read, without END. Their events never get a result.
    #[arg(long, value_name = "START..END", value_parser = parse_offsets)]
    offsets: Range<i64>,
    /// Also gives up whatever else cannot be read before this offset. Compaction can leave
    /// thousands of gaps.
    #[arg(long, value_name = "OFFSET")]
    and_all_before: Option<i64>,
}

impl SkipInput {
    pub(super) async fn run(self, application: &Application) -> Result<()> {
        let Self { partition: name, offsets, .. } = &self;
        let config = Config::load(&self.config)?;
        let identity = CheckpointStore::open(&config.checkpoints)?.current_identity().await?;
        let config = identity.configure(&config);
        let kafka = config.kafka.as_ref().context("this ledger has no sources in Kafka")?;
        let names = TopicNames::new(kafka, application, &identity.layout);
        let stream = names.streams().find(|stream| names.source(*stream) == &*name.topic);
        let stream =
            stream.with_context(|| format!("`{}` is not a source of this ledger", name.topic))?;

        let client = kafka.client()?;
        let obstacle =
            patiently(|| async { Ok(client.obstacle(name, offsets.start).await?) }).await;
        let obstacle =
            obstacle.with_context(|| format!("cannot check {name}; nothing is skipped"))?;
        let Some(obstacle) = obstacle else {
            bail!("offset {} of {name} can be read, so nothing is skipped", offsets.start);
        };
        ensure!(
            obstacle.offsets == *offsets,
            "the offsets of {name} that cannot be read are {:?}, and not {offsets:?}, so nothing is \
             skipped. `status` gives the command with the right offsets",
            obstacle.offsets,
        );
        self.ensure_held(&config).await?;

        let partition = Partition::of_source(stream, name.index.cast_unsigned());
        let (mut offsets, leader_epoch) = (obstacle.offsets, obstacle.leader_epoch);
        if let Some(end) = self.and_all_before {
            let allowed = offsets.end..=client.offset(name, OffsetOf::End).await?;
            ensure!(
                allowed.contains(&end),
                "--and-all-before must be in {allowed:?}, from the end of --offsets to the end of \
                 {name}, so nothing is skipped"
            );
            offsets.end = end;
        }
        let decision = Decision::SkipInput { partition, offsets: offsets.clone(), leader_epoch };
        decisions::record(&config, Some(identity.ledger), &decision).await?;
        println!(
            "The order log now says to go on without the offsets in {offsets:?} of {name} that \
             cannot be read. Once `status` shows that the hold has ended, their events that have \
             no result are safe to resend."
        );
        Ok(())
    }

    /// Checks with the nodes that the ledger is waiting at exactly these offsets. The broker cannot
    /// confirm that, since deleted offsets may have been read before they were deleted.
    async fn ensure_held(&self, config: &Config) -> Result<()> {
        let overview = Surveyor::survey_ledger(config).await?;
        let statuses = overview.nodes.iter().filter_map(|node| node.status.as_ref());
        let arguments = skip_arguments(&self.partition, &self.offsets);
        ensure!(
            statuses.flat_map(|status| &status.alerts).any(|it| it.message.contains(&arguments)),
            "no node says that {} is held by offsets {:?}, so nothing is skipped. The ledger must \
             be running, and `status` then gives the command within a few seconds",
            self.partition,
            self.offsets,
        );
        Ok(())
    }
}

fn parse_partition(text: &str) -> Result<TopicPartition, &'static str> {
    let parse = |(topic, index): (_, &str)| Some(TopicPartition::new(topic, index.parse().ok()?));
    text.rsplit_once('-').and_then(parse).ok_or("write a topic and a number, such as transfers-3")
}

fn parse_offsets(text: &str) -> Result<Range<i64>, &'static str> {
    let parse = |(start, end): (&str, &str)| Some(start.parse().ok()?..end.parse().ok()?);
    let offsets =
        text.split_once("..").and_then(parse).filter(|it| 0 <= it.start && !it.is_empty());
    offsets.ok_or("write the first offset and the one after the last, such as 100..105")
}
