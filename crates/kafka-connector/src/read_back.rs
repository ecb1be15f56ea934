//! Reading an output's records back from Kafka, for a client of the HTTP API.

use std::ops::ControlFlow;

use anyhow::{Context, Result};
use ledgerline_kafka::{
    Client, ErrorCode, FetchLimits, FetchOutcome, FetchPartition, Fetched, OffsetOf, Position,
    Scratch, TopicId, TopicPartition,
};
use ledgerline_protocol::{Epoch, OutputRecord, Partition, Results, StreamTopic};
use ledgerline_support::{OutputPage, PageWanted};

use crate::KafkaLog;

impl KafkaLog {
    /// As the runtime's `Sink::read`. It leaves out what others have written to the topic.
    pub fn read_back(
        &self,
        wanted: PageWanted,
    ) -> impl Future<Output = Result<OutputPage>> + use<> {
        let name = self.topics.names.of(StreamTopic::for_results_of(wanted.partition));
        let topic =
            (TopicPartition::new(name, wanted.partition.index as i32), self.topics.id(name));
        let (client, producer_id) = (self.client.clone(), self.producer_id);
        async move {
            let start = async || anyhow::Ok(client.offset(&topic.0, OffsetOf::Start).await? as u64);
            let from = match wanted.offset {
                Some(offset) => offset,
                None => start().await?,
            };
            if let Some(fetched) = fetch(&client, &topic, from, wanted).await? {
                let pieces = pieces(&fetched, wanted.partition, producer_id)?;
                return Ok(OutputPage::Records {
                    offsets: from..fetched.next.offset as u64,
                    pieces,
                });
            }
            let start = start().await?;
            if from < start {
                return Ok(OutputPage::Gone { start });
            }
            tokio::time::sleep(wanted.wait).await;
            Ok(OutputPage::Records { offsets: from..from, pieces: Vec::new() })
        }
    }
}

/// `None` if the partition does not reach that offset, or no longer has it.
async fn fetch(
    client: &Client,
    (partition, topic_id): &(TopicPartition, TopicId),
    offset: u64,
    PageWanted { wait, bytes, .. }: PageWanted,
) -> Result<Option<Fetched>> {
    let connection = client.connect_to_leader(partition).await?;
    let leader = client.metadata().leader(partition).context("the partition has no leader")?;
    let asked = FetchPartition {
        partition: partition.clone(),
        topic_id: *topic_id,
        current_leader_epoch: leader.epoch,
        from: Position::at(offset.try_into()?),
    };
    let limits = FetchLimits { wait, partition_bytes: bytes, total_bytes: bytes };
    match connection.fetch(&[asked], limits).await?.swap_remove(0) {
        Ok(FetchOutcome::Records(fetched)) => Ok(Some(fetched)),
        Ok(FetchOutcome::Diverged(_)) => Ok(None),
        Err(error) if error.code() == Some(ErrorCode::OffsetOutOfRange) => Ok(None),
        Err(error) => Err(error.into()),
    }
}

/// One piece for each of the ledger's batches, numbered by its offsets.
fn pieces(fetched: &Fetched, partition: Partition, producer_id: i64) -> Result<Vec<Results>> {
    let (mut pieces, mut scratch) = (Vec::new(), Scratch::default());
    for batch in fetched.committed() {
        let (batch, mut records, mut count) = (batch?, Vec::new(), 0);
        if batch.producer_id() == producer_id {
            let _never_breaks = batch.read(&mut scratch, 0, |it| {
                OutputRecord { key: it.key, value: it.value, raw_headers: it.raw_headers() }
                    .write(&mut records);
                count += 1;
                ControlFlow::Continue(())
            })?;
            let (first, records) = (batch.base_offset() as u64, records.into());
            pieces.push(Results { partition, epoch: Epoch(0), first, count, records });
        }
    }
    Ok(pieces)
}
