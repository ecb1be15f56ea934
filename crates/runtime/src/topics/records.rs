//! Producing to a ledger's topics and reading them, through whichever replica a node runs.
//!
//! The methods keep the contract of their namesakes in [`Ledger`](ledgerline_kafka_server::Ledger).
//! What needs the word of the whole ledger gets it from a read of no rows, which is ordered like any.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use futures::future::{self, BoxFuture, select_all};
use futures::{FutureExt, TryFutureExt};
use ledgerline_kafka::{BatchWriter, Compression};
use ledgerline_kafka_server::{ProducedBatch, Reply, Unavailable};
use ledgerline_protocol::metadata::read_headers;
use ledgerline_protocol::topics::{
    EarlierProducers, Extent, Histories, PartitionId, Produced, ProducerId, TopicBatch, Verdict,
};
use ledgerline_protocol::{Epoch, Partition, Results, Ticket};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::gateway::Gateway;

/// An epoch that a read has run in is done here within a few of these, unless this node lags.
const DONE_POLL: Duration = Duration::from_millis(2);
const LAG_PATIENCE: Duration = Duration::from_secs(8);
/// More than Kafka's format adds to a batch of results, and to each of them.
const BATCH_HEAD_BYTES: usize = 64;
const RECORD_FRAME_BYTES: usize = 12;

/// A node's way to the records of its ledger's topics. Cloning is cheap.
#[derive(Clone)]
pub struct Records {
    gateway: Arc<Gateway>,
}

/// The rounds of [`Records::catch_up`], numbered from 1.
#[derive(Default)]
pub(super) struct Rounds {
    begun: AtomicU64,
    /// The last that has succeeded. It is locked while one runs.
    succeeded: Mutex<u64>,
    /// When this node was last known to be level with the ledger.
    level_at: parking_lot::Mutex<Option<Instant>>,
}

impl Records {
    /// The records of the node that has this gateway.
    pub fn new(gateway: Arc<Gateway>) -> Records {
        Records { gateway }
    }

    /// The name of the ledger's current history.
    pub fn history(&self) -> u32 {
        self.gateway.topics.history()
    }

    /// All that have led to it.
    pub fn histories(&self) -> Histories {
        self.gateway.topics.histories()
    }

    /// The producers of the ledgers before this one.
    pub fn earlier_producers(&self) -> EarlierProducers {
        self.gateway.topics.earlier_producers()
    }

    /// A recent epoch that is final. No batch that is produced from now on gets an earlier one.
    pub fn epoch(&self) -> Epoch {
        self.gateway.logged()
    }

    /// An id that no node has given out before.
    pub fn new_producer(&self) -> Reply<ProducerId> {
        let this = self.clone();
        Box::pin(async move {
            let read = this.gateway.read(&[]).await.or(Err(Unavailable))?;
            Ok(ProducerId::of_read(&read, this.history()))
        })
    }

    /// Orders some batches, and returns the final verdict on each.
    ///
    /// # Panics
    /// If one is not for a source partition.
    pub fn produce(&self, batches: Vec<ProducedBatch>) -> Vec<Reply<Verdict>> {
        let copy = |batch: ProducedBatch| Produced {
            ticket: Ticket::FIRST,
            attempt: 0,
            partition: batch.partition.partition().expect("only sources are produced to"),
            stamp: batch.stamp,
            newest_timestamp_ms: batch.newest_timestamp_ms,
            schema_ids: batch.schema_ids,
            is_sent_once: batch.is_sent_once,
            expanded_bytes: batch.expanded_bytes.try_into().unwrap_or(u32::MAX),
            bytes: batch.bytes,
        };
        let verdicts = self.gateway.producers.send(batches.into_iter().map(copy).collect());
        verdicts.into_iter().map(|verdict| verdict.map_err(|_| Unavailable).boxed()).collect()
    }

    /// The offsets that this node can serve. `None` if it does not hold the partition.
    pub fn extent(&self, partition: PartitionId) -> Option<Extent> {
        Some(self.gateway.topics.get(partition)?.borrow().extent())
    }

    /// Ends once one of these partitions no longer ends here where the list says.
    pub fn grown(&self, ends: Vec<(PartitionId, u64)>) -> BoxFuture<'static, ()> {
        let wait = |(partition, end)| {
            let log = self.gateway.topics.get(partition).map(|log| log.subscribe());
            async move {
                if let Some(mut log) = log {
                    drop(log.wait_for(|log| log.extent().end != end).await);
                }
            }
            .boxed()
        };
        select_all(ends.into_iter().map(wait).chain([future::pending().boxed()])).map(drop).boxed()
    }

    /// Consecutive Kafka batches, from the first that ends after `offset`: that one, and more while they
    /// fit into `most_bytes`. Empty if the offset is outside this node's extent.
    pub fn read(&self, id: PartitionId, offset: u64, most_bytes: usize) -> Reply<Vec<TopicBatch>> {
        let serve = move |stored: Vec<TopicBatch>| {
            let (mut batches, mut bytes) = (Vec::new(), 0);
            for batch in stored {
                // Its size is judged first, so that nothing is rendered in vain.
                if bytes > 0 && bytes + most_served_bytes(id, &batch) > most_bytes {
                    break;
                }
                let batch = served(id, batch)?;
                bytes += batch.bytes.len();
                batches.push(batch);
            }
            Ok(batches)
        };
        self.stored(id, offset, most_bytes).map(move |stored| serve(stored?)).boxed()
    }

    /// As [`Records::read`], for a reader of an output that is no Kafka client.
    pub fn results(
        &self,
        output: Partition,
        offset: u64,
        most_bytes: usize,
    ) -> Reply<Vec<Results>> {
        let Some(id) = PartitionId::of_output(output) else {
            return future::err(Unavailable).boxed();
        };
        let unwrap = move |all: Vec<_>| {
            all.into_iter().map(|it| results_in(output, it).rendered()).collect()
        };
        self.stored(id, offset, most_bytes).map_ok(unwrap).boxed()
    }

    /// The first batch in this node's extent with a record of this timestamp or a later one.
    pub fn first_since(&self, id: PartitionId, timestamp_ms: i64) -> Reply<Option<TopicBatch>> {
        let Some(log) = self.gateway.topics.get(id) else {
            return future::err(Unavailable).boxed();
        };
        let found = log.borrow().first_since(timestamp_ms);
        let serve = move |batch| served(id, batch);
        found.map(move |found| found.map_err(unreadable)?.map(serve).transpose()).boxed()
    }

    /// The end of a partition that this node holds, beyond every offset that any node had shown or
    /// acknowledged before this call.
    pub fn end(&self, partition: PartitionId) -> Reply<u64> {
        let (this, level) = (self.clone(), self.level());
        Box::pin(async move {
            level.await?;
            Ok(this.extent(partition).ok_or(Unavailable)?.end)
        })
    }

    /// Returns once this node has done every epoch that was final anywhere before this call.
    pub(crate) fn level(&self) -> Reply<()> {
        let (this, asked_after) = (self.clone(), self.gateway.topics.rounds.begun.load(SeqCst));
        Box::pin(async move {
            // Others wait for this round, so it must go on while nobody polls this reply.
            let round = AbortOnDropHandle::new(tokio::spawn(this.catch_up(asked_after)));
            round.await.or(Err(Unavailable))?
        })
    }

    /// As [`Self::end`], but it lets an idle ledger rest, so that readers may poll. Every epoch leads
    /// to a checkpoint, and that to a marker of the change feed.
    pub(crate) async fn end_without_an_epoch(&self, id: PartitionId) -> Result<u64, Unavailable> {
        let began = Instant::now();
        match timeout(LAG_PATIENCE, self.gateway.latest_logged()).await.or(Err(Unavailable))? {
            Some(epoch) => self.reach(epoch, began).await?,
            None => self.level().await?,
        }
        Ok(self.extent(id).ok_or(Unavailable)?.end)
    }

    /// Waits until this node has done `epoch`, which was the ledger's latest at `as_of` or later.
    async fn reach(&self, epoch: Epoch, as_of: Instant) -> Result<(), Unavailable> {
        let done = async {
            while self.gateway.topics.shown_through() < epoch {
                sleep(DONE_POLL).await;
            }
        };
        timeout(LAG_PATIENCE, done).await.or(Err(Unavailable))?;
        *self.gateway.topics.rounds.level_at.lock() = Some(as_of);
        Ok(())
    }

    /// Whether this node is known to have done every epoch that is older than this.
    pub(crate) fn was_level_within(&self, age: Duration) -> bool {
        self.gateway.topics.rounds.level_at.lock().is_some_and(|at| at.elapsed() < age)
    }

    /// The offset after the last record that a partition took in this history or an earlier one.
    /// A history that another restore of the same past began may differ from the partition's start.
    pub fn end_of_history(&self, partition: PartitionId, history: u32) -> Reply<u64> {
        let this = self.clone();
        Box::pin(async move {
            let mut high = this.end(partition).await?;
            let mut low = this.extent(partition).ok_or(Unavailable)?.start;
            if !this.histories().includes(history) {
                return Ok(low);
            }
            while low < high && history < this.history() {
                let middle = low.midpoint(high);
                let found = this.stored(partition, middle, 0).await?.pop();
                match found.ok_or(Unavailable)? {
                    batch if batch.history > history => high = batch.first.min(middle),
                    batch => low = batch.end(),
                }
            }
            Ok(high)
        })
    }

    fn stored(&self, id: PartitionId, offset: u64, most_bytes: usize) -> Reply<Vec<TopicBatch>> {
        match self.gateway.topics.get(id) {
            Some(log) => log.borrow().read(offset, most_bytes).map_err(unreadable).boxed(),
            None => future::ok(Vec::new()).boxed(),
        }
    }

    /// Returns once this node has done every epoch that was final anywhere when a round after
    /// `asked_after` began. Callers that come during one round share the next.
    async fn catch_up(self, asked_after: u64) -> Result<(), Unavailable> {
        let rounds = &self.gateway.topics.rounds;
        let mut succeeded = rounds.succeeded.lock().await;
        if *succeeded <= asked_after && !planted!("a-lagging-node-tells-its-own-end") {
            let (round, began) = (rounds.begun.fetch_add(1, SeqCst) + 1, Instant::now());
            let epoch = self.gateway.read(&[]).await.or(Err(Unavailable))?.epoch;
            self.reach(epoch, began).await?;
            *succeeded = round;
        }
        Ok(())
    }
}

fn unreadable(error: impl std::fmt::Display) -> Unavailable {
    tracing::warn!("cannot read old records of a topic: {error}");
    Unavailable
}

fn results_in(partition: Partition, batch: TopicBatch) -> Results {
    let TopicBatch { first, count, epoch, bytes, .. } = batch;
    Results { partition, epoch, first, count, records: bytes.into() }
}

/// The output whose results a partition stores, unless it stores its producers' batches.
fn output_of(id: PartitionId) -> Option<Partition> {
    id.partition().filter(|_| !id.is_source())
}

fn most_served_bytes(id: PartitionId, batch: &TopicBatch) -> usize {
    let Some(output) = output_of(id) else { return batch.bytes.len() };
    let framing_bytes = BATCH_HEAD_BYTES + RECORD_FRAME_BYTES * batch.count as usize;
    results_in(output, batch.clone()).rendered_bytes() + framing_bytes
}

/// A stored batch in Kafka's format. Results are put into it only here, so that the replicas that no
/// consumer reads pay nothing for it.
fn served(id: PartitionId, batch: TopicBatch) -> Result<TopicBatch, Unavailable> {
    let Some(output) = output_of(id) else { return Ok(batch) };
    let mut writer = BatchWriter::with_capacity(most_served_bytes(id, &batch));
    let rendered = results_in(output, batch.clone()).render(|record| match record.raw_headers {
        [] => writer.push(record.key, record.value, &[]),
        raw => writer.push_any(record.key, record.value, read_headers(raw)),
    });
    rendered.map_err(unreadable)?;
    if writer.count() != batch.count as usize {
        return Err(unreadable("a batch holds another number of records than it says"));
    }
    let bytes = writer.finish_at(batch.newest_timestamp_ms, None, Compression::None);
    Ok(TopicBatch { bytes, ..batch })
}
