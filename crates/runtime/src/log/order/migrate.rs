//! Moving the order log of a ledger that Ledgerline 0.1 created from Kafka to the log servers.
//!
//! Each lane's partition first gets a fence, which stops any old node that reads it, so the batches
//! before the fences are all that the old nodes can ever have run. Those after the newest checkpoint
//! are copied. Only then is the order log marked as created, which lets new nodes start. Every step
//! is safe to repeat.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures::future::try_join_all;
use ledgerline_checkpoints::{CheckpointStore, OrderLogOrigin};
use ledgerline_config::Config;
use ledgerline_engine::{Chain, Checkpoint, LaneId};
use ledgerline_kafka::{
    self as kafka, BatchWriter, Compression, FetchLimits, FetchOutcome, FetchPartition, Position,
    Scratch, TopicPartition,
};
use ledgerline_order_log::{Client, Plan, Reader};
use tokio::time::timeout;

use super::{Packer, Unpacker, require_stopped_nodes};

const PATIENCE: Duration = Duration::from_secs(60);
const FETCH: FetchLimits = FetchLimits {
    wait: Duration::from_millis(100),
    partition_bytes: 8 << 20,
    total_bytes: 8 << 20,
};

/// Returns the Kafka topic that is no longer needed, or `None` if there was nothing to move.
pub async fn migrate(
    config: &Config,
    checkpoint_store: &CheckpointStore,
) -> Result<Option<String>> {
    let identity = checkpoint_store.current_identity().await?;
    let (Some(topic), None) =
        (identity.order_log_topic(), checkpoint_store.order_log_origin().await?)
    else {
        return Ok(None);
    };
    require_stopped_nodes(&identity.configure(config)).await?;
    let brokers = config.kafka.as_ref().context("the old order log needs the [kafka] section")?;
    let (kafka, client) = (brokers.client()?, config.log_client(identity.ledger)?);
    let topic_id = kafka.topic(topic).await?.id;
    if identity.kafka.iter().any(|ids| ids.topic_ids[topic] != topic_id.to_string()) {
        bail!("topic `{topic}` is not this ledger's order log; check `brokers` under [kafka]");
    }
    let plan = Plan { group_size: config.log_replication(), lanes: identity.layout.lanes };
    client.create(&plan, PATIENCE).await?;

    let checkpoint = checkpoint_store.newest_manifest().await?.checkpoint;
    let lanes = identity.layout.all_lanes().map(async |lane| {
        let partition = TopicPartition::new(topic, lane.0.into());
        let mut copy = Copy::new(&client, identity.ledger, &checkpoint, lane);
        let from = checkpoint.lanes[usize::from(lane.0)].log_offset;
        let copied = copy.until_fence(&kafka, &partition, from).await;
        copied.with_context(|| format!("cannot copy {partition}; it is safe to try again"))
    });
    // No checkpoint of the old nodes is past a fence, so each names an offset below its lane's base.
    let base_offsets = try_join_all(lanes).await?.into_iter().map(|fence| fence + 1).collect();
    checkpoint_store.mark_order_log(&OrderLogOrigin { base_offsets }).await?;
    Ok(Some(topic.into()))
}

/// One lane on its way across.
///
/// Only batches that count are copied. A rival that was skipped for coming too early could count if
/// an interrupted copy put it in the new log a second time.
struct Copy<'a> {
    client: &'a Client,
    lane: LaneId,
    fence: Bytes,
    old: Chain,
    new: Chain,
    new_records: Reader,
    packer: Packer,
    unpacker: Unpacker,
}

impl<'a> Copy<'a> {
    fn new(client: &'a Client, ledger: u64, checkpoint: &Checkpoint, lane: LaneId) -> Copy<'a> {
        let chain = Chain::after(ledger, checkpoint, lane);
        let (fence, new_records) = (Chain::fence(ledger), client.read(lane.0, 0));
        let (packer, unpacker) = Default::default();
        Copy { client, lane, fence, old: chain, new: chain, new_records, packer, unpacker }
    }

    /// Fences the partition, copies it from an offset on, and returns the offset of its first fence.
    async fn until_fence(
        &mut self,
        kafka: &kafka::Client,
        partition: &TopicPartition,
        mut from: i64,
    ) -> Result<i64> {
        let topic_id = kafka.topic(&partition.topic).await?.id;
        let leader = kafka.connect_to_leader(partition).await?;
        let current_leader_epoch = kafka.metadata().leader(partition).map_or(-1, |it| it.epoch);
        let mut writer = BatchWriter::default();
        writer.push(None, Some(&self.fence), &[]);
        leader.produce_one(partition, writer.finish(None, Compression::None)).await?;
        loop {
            let (partition, position) = (partition.clone(), Position::at(from));
            let wanted =
                FetchPartition { partition, topic_id, current_leader_epoch, from: position };
            let FetchOutcome::Records(fetched) =
                leader.fetch(&[wanted], FETCH).await?.swap_remove(0)?
            else {
                bail!("it has lost its tail");
            };
            let mut records = Vec::new();
            fetched.for_each(&mut Scratch::default(), |record| {
                records.push((record.offset, record.value.unwrap_or_default().to_vec()));
            })?;
            for (offset, record) in records {
                let batch = self.unpacker.unpack(record.into());
                if batch == self.fence {
                    return Ok(offset);
                }
                if self.old.accept(&batch)? {
                    let appended = timeout(PATIENCE, self.append(&batch)).await;
                    appended.context("the log servers do not take its batches")??;
                }
            }
            from = fetched.next.offset;
        }
    }

    /// Returns once the new log has the batch, as it may already from an earlier attempt.
    async fn append(&mut self, batch: &Bytes) -> Result<()> {
        if self.new.epoch() < self.old.epoch() {
            self.client.append(self.lane.0, self.packer.pack(batch));
        }
        while self.new.epoch() < self.old.epoch() {
            for (_, record) in self.new_records.next().await?.records {
                self.new.accept(&self.unpacker.unpack(record))?;
            }
        }
        Ok(())
    }
}
