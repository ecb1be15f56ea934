//! All that the protocol asks of a ledger, and of a clock.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, Either, select};
use ledgerline_protocol::Epoch;
use ledgerline_protocol::topics::{
    Extent, GroupEpochs, GroupRecord, GroupSummary, GroupVerdict, GroupWrite, Histories,
    PartitionId, ProducerId, Stamp, TopicBatch, Verdict,
};

use crate::Cluster;

/// The answer to a call. It may take as long as the ledger stalls, and may be dropped unread.
pub type Reply<T> = BoxFuture<'static, Result<T, Unavailable>>;

/// This node cannot answer. A write may or may not have taken effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unavailable;

/// A ledger, as one of its nodes sees it. No method blocks.
pub trait Ledger: Send + Sync {
    /// The nodes and topics as they are now. It is asked for every request.
    fn cluster(&self) -> Arc<Cluster>;

    /// A recent epoch that is final. No batch that is produced from now on gets an earlier one.
    fn epoch(&self) -> Epoch;

    /// An id that [fits a client](ProducerId::to_kafka), and that no node has given out before.
    fn new_producer(&self) -> Reply<ProducerId>;

    /// Orders a request's batches, and gives a reply for each. Any node takes any source partition.
    ///
    /// A batch is under way when this returns, whether or not the reply is ever polled. One
    /// producer's batches for a partition are judged in the order of these calls, and the node sends
    /// them again itself until they are. The reply comes only once its verdict is final.
    ///
    /// Dropping the reply to an idempotent client's batch withdraws it, unless it is being logged.
    fn produce(&self, batches: Vec<ProducedBatch>) -> Vec<Reply<Verdict>>;

    /// Whether the schema registry has denied this id for so long that batches should not wait for it.
    fn is_schema_denied(&self, id: u32) -> bool;

    /// If the ledger is stalled, as far as this node can tell, the end of that stall.
    fn stall(&self) -> Option<BoxFuture<'static, ()>>;

    /// The offsets that this node can serve. `None` if it does not hold the partition.
    fn extent(&self, partition: PartitionId) -> Option<Extent>;

    /// Ends once one of these partitions no longer ends here where the list says.
    fn grown(&self, ends: Vec<(PartitionId, u64)>) -> BoxFuture<'static, ()>;

    /// Consecutive batches, from the one that holds `offset`: the first, and more while they fit
    /// into `most_bytes`. Empty if the offset is outside this node's extent.
    fn read(
        &self,
        partition: PartitionId,
        offset: u64,
        most_bytes: usize,
    ) -> Reply<Vec<TopicBatch>>;

    /// The first batch in this node's extent with a record of this timestamp or a later one.
    fn first_since(&self, partition: PartitionId, timestamp_ms: i64) -> Reply<Option<TopicBatch>>;

    /// The partition's end in the whole ledger: final, and beyond every offset that any node had
    /// shown before this call. Results share their events' offsets, so theirs is their source's.
    fn end(&self, partition: PartitionId) -> Reply<u64>;

    /// The ledger's histories.
    fn histories(&self) -> Histories;

    /// The offset after the last record that the partition took in this history or an earlier one.
    fn end_of_history(&self, partition: PartitionId, history: u32) -> Reply<u64>;

    /// A consumer group, with every write that any node had confirmed before this call.
    fn read_group(&self, group: &str) -> Reply<(GroupEpochs, GroupRecord)>;

    /// Changes a group in one transaction, unless it was written after the epoch `after`. The verdict
    /// comes with its own epoch.
    fn write_group(
        &self,
        group: &str,
        after: Epoch,
        write: GroupWrite,
    ) -> Reply<(Epoch, GroupVerdict)>;

    /// Every group that has been written.
    fn groups(&self) -> Reply<Vec<GroupSummary>>;

    /// The groups that had members a short while ago. Asking takes no epoch, so an idle ledger rests.
    fn occupied_groups(&self) -> Vec<Arc<str>>;
}

/// A batch that has been checked, and whose every record can be read.
#[derive(Clone, Debug)]
pub struct ProducedBatch {
    /// A partition of a source topic.
    pub partition: PartitionId,
    /// Its place in its producer's sequence.
    pub stamp: Stamp,
    /// The newest timestamp among its records.
    pub newest_timestamp_ms: i64,
    /// About its size once it is decompressed.
    pub expanded_bytes: u64,
    /// The distinct schema ids that its records begin with. Some of stray records may be missing.
    pub schema_ids: Vec<u32>,
    /// Whether it was sent with `acks=0`, so that its client would never send it again.
    pub is_sent_once: bool,
    /// The batch as it was sent. It shares its request's buffer, so whoever keeps it beyond the
    /// reply should copy it.
    pub bytes: Bytes,
}

/// A monotonic clock.
pub trait Clock: Send + Sync {
    /// The time since some fixed moment.
    fn now(&self) -> Duration;

    /// Ends once [`Clock::now`] has reached `deadline`.
    fn sleep_until(&self, deadline: Duration) -> BoxFuture<'static, ()>;
}

impl dyn Clock {
    /// The outcome of `work`, unless the deadline comes first.
    pub(crate) async fn before<T>(
        &self,
        deadline: Duration,
        work: impl Future<Output = T>,
    ) -> Option<T> {
        // The timer is made only if the work has to wait.
        match select(pin!(work), pin!(async { self.sleep_until(deadline).await })).await {
            Either::Left((outcome, _)) => Some(outcome),
            Either::Right(_) => None,
        }
    }
}
