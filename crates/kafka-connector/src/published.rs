//! How far the results topics have got, as the brokers and no node tell it.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use ledgerline_api::Application;
use ledgerline_config::KafkaConfig;
use ledgerline_config::identity::Identity;
use ledgerline_engine::{Epoch, LaneId, Partition};
use ledgerline_kafka::{
    Batches, Client, FetchLimits, FetchOutcome, FetchPartition, OffsetOf, Position, Scratch,
    TopicPartition,
};
use serde::Deserialize;

use super::TopicNames;

const ONE_BATCH: FetchLimits =
    FetchLimits { wait: Duration::ZERO, partition_bytes: 1, total_bytes: 1 };

/// What matters here of a result.
#[derive(Deserialize)]
struct Stamp {
    epoch: Epoch,
}

impl Stamp {
    /// Reads a result, or a posted event with its result.
    fn read(json: &[u8]) -> Option<Stamp> {
        #[derive(Deserialize)]
        struct Posted {
            result: Stamp,
        }
        let posted = |_| serde_json::from_slice(json).map(|posted: Posted| posted.result);
        serde_json::from_slice(json).or_else(posted).ok()
    }
}

/// For each lane, the epoch of its newest result that a consumer can read.
pub async fn published_epochs(
    config: &KafkaConfig,
    application: &Application,
    identity: &Identity,
) -> Result<BTreeMap<LaneId, Epoch>> {
    let (client, names) = (config.client()?, TopicNames::new(config, application));
    let producer_id = identity.kafka.as_ref().context("the ledger has no topics")?.producer_id;
    let mut epochs = BTreeMap::<LaneId, Epoch>::new();
    let topics = |stream| [(names.results(stream), Some(stream)), (names.posted(stream), None)];
    for (topic, source) in names.streams().flat_map(topics) {
        let starts = client.offsets(topic, OffsetOf::Start).await?;
        let ends = client.offsets(topic, OffsetOf::End).await?;
        for (index, (start, end)) in (0_u32..).zip(starts.into_iter().zip(ends)) {
            let partition = TopicPartition::new(topic, index.cast_signed());
            let last = last_epoch(&client, &partition, start..end, producer_id).await;
            let last =
                last.with_context(|| format!("cannot read the last result in {partition}"))?;
            let lane_of = |stream| identity.layout.lane_of(Partition { stream, index });
            let newest = epochs.entry(source.map_or(LaneId(index as u16), lane_of)).or_default();
            *newest = last.max(*newest);
        }
    }
    Ok(epochs)
}

/// Goes back from the end, past the batches of other writers.
async fn last_epoch(
    client: &Client,
    partition: &TopicPartition,
    mut offsets: std::ops::Range<i64>,
    producer_id: i64,
) -> Result<Epoch> {
    let topic_id = client.topic(&partition.topic).await?.id;
    let connection = client.connect_to_leader(partition).await?;
    let leader = client.metadata().leader(partition).context("it has no leader")?;
    while !offsets.is_empty() {
        let (partition, from) = (partition.clone(), Position::at(offsets.end - 1));
        let wanted =
            FetchPartition { partition, topic_id, current_leader_epoch: leader.epoch, from };
        let FetchOutcome::Records(fetched) =
            connection.fetch(&[wanted], ONE_BATCH).await?.swap_remove(0)?
        else {
            bail!("it has just lost its tail");
        };
        let batch =
            Batches::new(&fetched.bytes).next().context("a transaction is open in it")??;
        if batch.producer_id() == producer_id {
            let mut last = None;
            let _ = batch.read(&mut Scratch::default(), from.offset, |record| {
                last = record.value.and_then(Stamp::read);
                ControlFlow::Continue(())
            })?;
            return Ok(last.context("it is no result")?.epoch);
        }
        offsets.end = batch.base_offset().min(from.offset);
    }
    Ok(Epoch(0))
}
