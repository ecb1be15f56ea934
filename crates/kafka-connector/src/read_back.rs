//! Reading an output's records back from Kafka, for a client of the HTTP API.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ledgerline_config::identity::Identity;
use ledgerline_kafka::{
    Client, ErrorCode, FetchLimits, FetchOutcome, FetchPartition, Fetched, OffsetOf, Position,
    Scratch, TopicId, TopicPartition,
};
use ledgerline_protocol::{
    Checkpoint, Epoch, OutputRecord, Partition, Results, ShardId, StreamTopic,
};
use ledgerline_support::{HistoryName, OutputPage, PageWanted, RecordNumbers};
use tokio::time::Instant;

use crate::KafkaLog;
use crate::results::Signer;

/// One read passes over this much of what others have written, and goes on for this long after its
/// wait. It then gives an empty page that ends further on, so that no run of them stops a reader.
const MOST_FOREIGN_BYTES: usize = 64 << 20;
const FOREIGN_PATIENCE: Duration = Duration::from_secs(3);

/// For each partition of an output, its topic's name in the first history, and whether this shard
/// publishes it.
pub(crate) struct Outputs(BTreeMap<Partition, (HistoryName, bool)>);

impl Outputs {
    pub fn new(identity: &Identity, shard: ShardId, checkpoint: &Checkpoint) -> Outputs {
        let layout = &identity.layout;
        let describe = |partition| {
            let topic = StreamTopic::for_results_of(partition);
            let name = HistoryName::of_outside_topic((identity.ledger, checkpoint), topic, 0);
            (partition, (name, layout.sequencer_of(layout.lane_of(partition)) == shard))
        };
        let partitions = layout.outputs.iter().flat_map(|output| output.all_partitions());
        Outputs(partitions.map(describe).collect())
    }
}

impl KafkaLog {
    /// As the runtime's `Sink::read`. It leaves out what others have written to the topic. Kafka keeps
    /// its records through a change of history, so only the topic in the reader's name must match.
    pub fn read_back(
        &self,
        wanted: PageWanted,
    ) -> impl Future<Output = Result<OutputPage>> + use<> {
        let known = self.outputs.0.get(&wanted.partition).map(|&(history, is_ours)| {
            let name = self.topics.names.of(StreamTopic::for_results_of(wanted.partition));
            let partition = TopicPartition::new(name, wanted.partition.index as i32);
            ((partition, self.topics.id(name)), history, is_ours)
        });
        let (client, signer) = (self.client.clone(), self.signer);
        let final_offset = self.publishing.final_offset(wanted.partition);
        async move {
            let (topic, name, is_ours) = known.context("the ledger is changing its outputs")?;
            if wanted.history.is_some_and(|known| known.topic != name.topic) {
                return Ok(OutputPage::OtherTopic);
            }
            let offset = async |which| anyhow::Ok(client.offset(&topic.0, which).await? as u64);
            let from = match wanted.offset {
                Some(offset) => offset,
                None => offset(OffsetOf::Start).await?,
            };
            if let Some(page) = read_page(&client, &topic, (signer, name), from, wanted).await? {
                return Ok(page);
            }
            let start = offset(OffsetOf::Start).await?;
            if from < start {
                return Ok(OutputPage::Gone { start });
            }
            // A reader that waited for a new topic to reach its old offset would skip records.
            if wanted.history.is_none() && name.is_of_later_topic() {
                return Ok(OutputPage::OtherTopic);
            }
            ensure!(
                !is_ours || final_offset.await.is_some_and(|last| last < from),
                "it has yet to get the records before that offset, or to get them back"
            );
            Ok(OutputPage::Beyond { end: offset(OffsetOf::End).await? })
        }
    }
}

/// Reads on until it finds records of the ledger, or the end. `None` as for [`fetch`].
async fn read_page(
    client: &Client,
    topic: &(TopicPartition, TopicId),
    (signer, name): (Signer, HistoryName),
    from: u64,
    wanted: PageWanted,
) -> Result<Option<OutputPage>> {
    let (wait_until, mut next, mut passed_bytes) = (Instant::now() + wanted.wait, from, 0);
    loop {
        let wait = wait_until.saturating_duration_since(Instant::now());
        let Some(fetched) = fetch(client, topic, next, PageWanted { wait, ..wanted }).await? else {
            return Ok(None);
        };
        let (pieces, mut numbers) = pieces(&fetched, wanted.partition, signer)?;
        let is_at_end = fetched.next.offset as u64 == next;
        (next, passed_bytes) = (fetched.next.offset as u64, passed_bytes + fetched.bytes.len());
        ensure!(
            !is_at_end || fetched.last_stable_offset >= fetched.high_watermark,
            "another writer's open transaction hides what follows offset {next}"
        );
        let may_go_on =
            passed_bytes < MOST_FOREIGN_BYTES && Instant::now() < wait_until + FOREIGN_PATIENCE;
        if pieces.is_empty() && !is_at_end && may_go_on {
            continue;
        }
        if let Some(due) = wanted.number {
            let found = numbers.0.first().and_then(|&(first, _)| numbers.at(first.max(from)));
            if found.is_some_and(|found| found != due) {
                return Ok(Some(OutputPage::Moved));
            }
            numbers.0.insert(0, (from, due..due));
        } else if is_at_end && (wanted.offset.is_none() || wanted.history.is_some()) {
            // Without a number, a reader would not notice if the ledger's records took these offsets.
            // One that sends no history never gets a number, and retention would overtake it here.
            next = from;
        }
        return Ok(Some(OutputPage::Records { offsets: from..next, pieces, name, numbers }));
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

/// One piece for each of the ledger's batches, numbered by its offsets, and the numbers that their
/// signatures give.
fn pieces(
    fetched: &Fetched,
    partition: Partition,
    signer: Signer,
) -> Result<(Vec<Results>, RecordNumbers)> {
    let (mut pieces, mut numbers, mut scratch) = (Vec::new(), Vec::new(), Scratch::default());
    for batch in fetched.committed() {
        let (batch, mut records, mut count) = (batch?, Vec::new(), 0);
        if batch.producer_id() == signer.producer_id {
            let _never_breaks = batch.read(&mut scratch, 0, |it| {
                OutputRecord { key: it.key, value: it.value, raw_headers: it.raw_headers() }
                    .write(&mut records);
                count += 1;
                ControlFlow::Continue(())
            })?;
            let (first, records) = (batch.base_offset() as u64, records.into());
            pieces.push(Results { partition, epoch: Epoch(0), first, count, records });
            let offsets = (batch.end_offset() - batch.base_offset()) as u64;
            numbers.extend(
                signer.count_after(partition, &batch).map(|end| (first, end - offsets..end)),
            );
        }
    }
    Ok((pieces, RecordNumbers(numbers)))
}
