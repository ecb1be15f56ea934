//! Reading an output's records back from Kafka, for a client of the HTTP API.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use ledgerline_config::identity::Identity;
use ledgerline_kafka::{
    Batch, Client, ErrorCode, FetchLimits, FetchOutcome, FetchPartition, Fetched, OffsetOf,
    Position, Scratch, TopicId, TopicPartition,
};
use ledgerline_protocol::{
    Checkpoint, Epoch, OutputRecord, Partition, Results, ShardId, StreamTopic,
};
use ledgerline_support::{HistoryName, NextRecord, OutputPage, PageWanted, RecordNumbers};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::KafkaLog;
use crate::results::Signer;

/// One read passes over this much of what others have written, and goes on for this long after its
/// wait. It then fails, since an empty page would mean that nothing follows.
const MOST_FOREIGN_BYTES: usize = 64 << 20;
const FOREIGN_PATIENCE: Duration = Duration::from_secs(3);
const MOST_UNFINISHED_READS: usize = 4096;

/// How far each such read got, by its partition and first offset. Its retry goes on from there, so no
/// run of foreign records stops a reader.
type UnfinishedReads = Arc<Mutex<BTreeMap<(Partition, u64), Position>>>;

pub(crate) struct Outputs {
    /// For each partition of an output, its topic's name in the first history, and whether this shard
    /// publishes it.
    partitions: BTreeMap<Partition, (HistoryName, bool)>,
    unfinished: UnfinishedReads,
}

impl Outputs {
    pub fn new(identity: &Identity, shard: ShardId, checkpoint: &Checkpoint) -> Outputs {
        let layout = &identity.layout;
        let describe = |partition| {
            let topic = StreamTopic::for_results_of(partition);
            let name = HistoryName::of_outside_topic((identity.ledger, checkpoint), topic, 0);
            (partition, (name, layout.sequencer_of(layout.lane_of(partition)) == shard))
        };
        let partitions = layout.outputs.iter().flat_map(|output| output.all_partitions());
        Outputs { partitions: partitions.map(describe).collect(), unfinished: Arc::default() }
    }
}

impl KafkaLog {
    /// As the runtime's `Sink::read`. It leaves out what others have written to the topic. Kafka keeps
    /// its records through a change of history, so only the topic in the reader's name must match.
    pub fn read_back(
        &self,
        wanted: PageWanted,
    ) -> impl Future<Output = Result<OutputPage>> + use<> {
        let known = self.outputs.partitions.get(&wanted.partition).map(|&(history, is_ours)| {
            let name = self.topics.names.of(StreamTopic::for_results_of(wanted.partition));
            let partition = TopicPartition::new(name, wanted.partition.index as i32);
            ((partition, self.topics.id(name)), history, is_ours)
        });
        let (client, signer) = (self.client.clone(), self.signer);
        let unfinished = self.outputs.unfinished.clone();
        let final_offset = self.publishing.final_offset(wanted.partition);
        async move {
            let (topic, name, is_ours) = known.context("the ledger is changing its outputs")?;
            // Each topic counts from 0, so an offset alone may be one of this topic's predecessor.
            let is_in_doubt = name.is_of_later_topic() && wanted.offset > Some(0);
            if wanted.history.map_or(is_in_doubt, |known| known.topic != name.topic) {
                return Ok(OutputPage::OtherTopic);
            }
            let reading = Reading { client, topic, signer, name, unfinished };
            let offset = async |which| {
                anyhow::Ok(reading.client.offset(&reading.topic.0, which).await? as u64)
            };
            let from = match wanted.offset {
                Some(offset) => offset,
                None => offset(OffsetOf::Start).await?,
            };
            if let Some(page) = reading.page(from, wanted).await? {
                return Ok(page);
            }
            let start = offset(OffsetOf::Start).await?;
            if from < start {
                return reading.page_after_deletion(start, wanted).await;
            }
            ensure!(
                !is_ours || final_offset.await.is_some_and(|last| last < from),
                "it has yet to get the records before that offset, or to get them back"
            );
            Ok(OutputPage::Beyond { end: offset(OffsetOf::End).await? })
        }
    }
}

/// One read of an output's partition.
struct Reading {
    client: Client,
    topic: (TopicPartition, TopicId),
    signer: Signer,
    name: HistoryName,
    unfinished: UnfinishedReads,
}

impl Reading {
    /// Reads on until it finds records of the ledger, or the end. `None` as for [`fetch`].
    async fn page(&self, from: u64, wanted: PageWanted) -> Result<Option<OutputPage>> {
        let (wait_until, key) = (Instant::now() + wanted.wait, (wanted.partition, from));
        let resumed = self.unfinished.lock().remove(&key);
        let began = resumed.unwrap_or(Position::at(from.try_into()?));
        let (mut next, mut passed_bytes) = (began, 0);
        loop {
            let wait = wait_until.saturating_duration_since(Instant::now());
            let fetched = fetch(&self.client, &self.topic, next, PageWanted { wait, ..wanted });
            let Some(fetched) = fetched.await? else {
                ensure!(resumed.is_none(), "its records have changed during this read; ask again");
                return Ok(None);
            };
            let (pieces, mut numbers, cut) =
                pieces(fetched.committed(), (wanted.partition, wanted.bytes), self.signer)?;
            let has_moved = fetched.next.offset != next.offset;
            next = fetched.next;
            passed_bytes += fetched.bytes.len();
            ensure!(
                has_moved || fetched.last_stable_offset >= fetched.high_watermark,
                "another writer's open transaction hides what follows offset {}",
                next.offset
            );
            if pieces.is_empty() && has_moved {
                if passed_bytes < MOST_FOREIGN_BYTES
                    && Instant::now() < wait_until + FOREIGN_PATIENCE
                {
                    continue;
                } else if next.offset < fetched.high_watermark {
                    self.note_unfinished(key, next);
                    bail!(
                        "other programs wrote all records from offset {from} to {}, and more follow. \
                         Ask again, and this node reads on from there",
                        next.offset
                    );
                }
            }
            let mut end = cut.unwrap_or(next.offset).cast_unsigned();
            if let Some(NextRecord::Number(due)) = wanted.next {
                let found =
                    numbers.runs.first().and_then(|&(first, _)| numbers.at(first.max(from)));
                if found.is_some_and(|found| found != due) {
                    return Ok(Some(OutputPage::Moved));
                }
                numbers.runs.insert(0, (from, due..due));
            } else if !has_moved && (wanted.offset.is_none() || wanted.history.is_some()) {
                // Without a number, a reader would not notice if the ledger's records took these offsets.
                // One that sends no history never gets a number, and retention would overtake it here.
                numbers.foreign_end = (next.offset > began.offset).then_some(end);
                end = began.offset.cast_unsigned();
            }
            let (offsets, name) = (from..end, self.name);
            return Ok(Some(OutputPage::Records { offsets, pieces, name, numbers }));
        }
    }

    /// For a reader whose offset retention has passed: the page from the oldest record at `start`, if
    /// only other programs' records have gone.
    async fn page_after_deletion(&self, start: u64, wanted: PageWanted) -> Result<OutputPage> {
        let due = match wanted.next {
            Some(NextRecord::NotBefore(end)) if start <= end => {
                return self.page(start, wanted).await?.context("retention is deleting; ask again");
            }
            Some(NextRecord::Number(due)) => due,
            _ => 0,
        };
        let proof =
            PageWanted { next: Some(NextRecord::Number(due)), wait: Duration::ZERO, ..wanted };
        let has_due = |page: &OutputPage| matches!(page, OutputPage::Records { pieces, .. } if !pieces.is_empty());
        Ok(self.page(start, proof).await?.filter(has_due).unwrap_or(OutputPage::Gone { start }))
    }

    fn note_unfinished(&self, key: (Partition, u64), reached: Position) {
        let mut unfinished = self.unfinished.lock();
        if unfinished.len() >= MOST_UNFINISHED_READS {
            unfinished.clear();
        }
        unfinished.insert(key, reached);
    }
}

/// `None` if the partition does not reach that offset, or no longer has it.
async fn fetch(
    client: &Client,
    (partition, topic_id): &(TopicPartition, TopicId),
    from: Position,
    PageWanted { wait, bytes, .. }: PageWanted,
) -> Result<Option<Fetched>> {
    let connection = client.connect_to_leader(partition).await?;
    let leader = client.metadata().leader(partition).context("the partition has no leader")?;
    let asked = FetchPartition {
        partition: partition.clone(),
        topic_id: *topic_id,
        current_leader_epoch: leader.epoch,
        from,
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
/// signatures give. Kafka's limit counts compressed bytes, so this stops once the pieces have the wanted size,
/// and then returns the offset after them too.
fn pieces<'a>(
    batches: impl Iterator<Item = ledgerline_kafka::Result<Batch<'a>>>,
    (partition, bytes): (Partition, usize),
    signer: Signer,
) -> Result<(Vec<Results>, RecordNumbers, Option<i64>)> {
    let (mut pieces, mut numbers, mut scratch) = (Vec::new(), Vec::new(), Scratch::default());
    let mut expanded_bytes = 0;
    let mut cut = None;
    for batch in batches {
        let (batch, mut records, mut count) = (batch?, Vec::new(), 0);
        if batch.producer_id() == signer.producer_id {
            let _never_breaks = batch.read(&mut scratch, 0, |it| {
                OutputRecord { key: it.key, value: it.value, raw_headers: it.raw_headers() }
                    .write(&mut records);
                count += 1;
                ControlFlow::Continue(())
            })?;
            expanded_bytes += records.len();
            let (first, records) = (batch.base_offset() as u64, records.into());
            pieces.push(Results { partition, epoch: Epoch(0), first, count, records });
            let offsets = (batch.end_offset() - batch.base_offset()) as u64;
            numbers.extend(
                signer.count_after(partition, &batch).map(|end| (first, end - offsets..end)),
            );
            if expanded_bytes >= bytes {
                cut = Some(batch.end_offset());
                break;
            }
        }
    }
    Ok((pieces, RecordNumbers { runs: numbers, foreign_end: None }, cut))
}

#[cfg(test)]
mod tests {
    use ledgerline_kafka::{BatchWriter, Batches, Compression, ProducerSequence};
    use ledgerline_protocol::OutputId;

    use super::*;

    #[test]
    fn a_page_expands_only_the_batches_that_it_needs() {
        let signer = Signer { ledger: 1, producer_id: 7 };
        let mut writer = BatchWriter::default();
        (0..3).for_each(|_| writer.push(None, Some(&[b'.'; 200 << 10]), &[]));
        let sequence = ProducerSequence { producer_id: 7, producer_epoch: 0, base_sequence: 0 };
        let batch = writer.finish(Some(sequence), Compression::Lz4);
        // A batch begins with its first offset.
        let placed = |number: i64| [&(3 * number).to_be_bytes(), &batch[8..]].concat();
        let fetched = Vec::from_iter((0..20).flat_map(placed));
        let read = |bytes| {
            let batches = Batches::new(&fetched).map(|batch| Ok(batch.unwrap()));
            let (pieces, _, cut) =
                pieces(batches, (OutputId::MARKERS.partition(0), bytes), signer).unwrap();
            (pieces.len(), cut)
        };
        assert!(fetched.len() < 1 << 20);
        assert_eq!(read(1 << 20), (2, Some(6)));
        assert_eq!(read(1 << 30), (20, None));
    }
}
