//! Everything that goes into a [`super::Publisher`] and comes out of it.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{Epoch, Partition, Results};

/// A Kafka broker's id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Broker(pub i32);

/// Who leads a results partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Leader {
    /// The broker.
    pub broker: Broker,
    /// Kafka's leader epoch. It rises with every change of leader, and every restart of one.
    pub epoch: i32,
}

/// Where a results partition ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct End {
    /// The high watermark. It must be read first.
    pub committed: u64,
    /// The end of the leader's own log.
    pub appended: u64,
}

/// What a broker did with a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The batch, or an earlier copy of it, is under the high watermark.
    Committed {
        /// Its first record's offset.
        offset: u64,
    },
    /// Its sequence does not follow the last one.
    OutOfSequence,
}

/// Something that happened.
#[derive(Clone, Debug)]
pub enum Input {
    /// [`crate::LogCommand::Publish`].
    Publish {
        /// The results, by partition, each starting where its partition's last ended.
        results: Vec<Results>,
        /// Whether to publish them without waiting for a sibling.
        leading: bool,
    },
    /// [`crate::LogCommand::PublishedElsewhere`].
    PublishedElsewhere(Vec<(Partition, u64)>),
    /// This checkpoint is complete, so results up to its epoch can be recalled.
    Archived(Epoch),
    /// The leaders of those of this shard's partitions that have one. It may be stale.
    Leaders(Vec<(Partition, Leader)>),
    /// The answer to [`Request::ReadEnds`]. Partitions that failed are left out.
    Ends(Broker, BTreeMap<Partition, End>),
    /// The answer to [`Request::Produce`]. Partitions that failed or timed out are left out.
    Produced(Broker, BTreeMap<Partition, Outcome>),
    /// The answer to either request if it expired or its connection broke. Only after this may
    /// the shell use another connection to the broker.
    Disconnected(Broker),
    /// The answer to [`Output::Recall`]: the result asked for and any number of those around it,
    /// in order and without gaps. Empty if the store could not be read.
    Recalled(Partition, Vec<Results>),
}

/// Something for the shell to do.
#[derive(Clone, Debug)]
pub enum Output {
    /// Answer with [`Input::Leaders`]. It is repeated for as long as it is needed.
    FindLeaders,
    /// Send a request. The broker gets no other until this one has had its one answer.
    Send(Broker, Request),
    /// Fetch results from complete checkpoints, and answer with [`Input::Recalled`].
    Recall {
        /// Their partition.
        partition: Partition,
        /// The count of the first one wanted.
        first: u64,
    },
    /// Pass on as [`crate::Input::Published`].
    Published(Vec<(Partition, u64)>),
    /// Pass on as [`crate::Input::Backlog`].
    Backlog(bool),
    /// This many results have been in Kafka so long that a power loss can no longer take them.
    /// Checkpoints need not keep them.
    Flushed(Vec<(Partition, u64)>),
    /// Stop the node. The publisher does nothing more.
    Stop(Stop),
}

/// A request to one broker.
#[derive(Clone, Debug)]
pub enum Request {
    /// Read these partitions' ends. Each must fail unless it still has this leader.
    ReadEnds(Vec<(Partition, Leader)>),
    /// Append these batches under the shared producer id, and wait for all in-sync replicas.
    Produce {
        /// At most one for each partition.
        batches: Vec<Batch>,
        /// From this time on, the request must not be sent.
        expires: Duration,
    },
}

/// Consecutive results of one partition. Never empty.
#[derive(Clone, Debug)]
pub struct Batch {
    /// The partition.
    pub partition: Partition,
    /// How many results the partition has before these.
    pub first: u64,
    /// How many results there are.
    pub count: usize,
    /// They may begin before the batch does, and end after it.
    pub(super) parts: Vec<Results>,
}

impl Batch {
    /// How many results the partition has after these.
    pub fn end(&self) -> u64 {
        self.first + self.count as u64
    }

    /// Kafka's sequence for the first result.
    pub fn sequence(&self) -> i32 {
        sequence_of(self.first)
    }

    /// Each result's key and JSON.
    pub fn iter(&self) -> impl Iterator<Item = (Option<&[u8]>, &[u8])> {
        let before = self.parts.first().map_or(0, |part| self.first - part.first);
        self.parts.iter().flat_map(Results::iter).skip(before as usize).take(self.count)
    }
}

/// Kafka's sequence for result number `count`. Sequences wrap at 2^31.
pub fn sequence_of(count: u64) -> i32 {
    (count % (1 << 31)) as i32
}

/// Why a publisher must stop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Stop {
    /// The partition now holds a record that does not belong there.
    #[error("Kafka put result number {count} at offset {offset}")]
    Misplaced {
        /// The partition.
        partition: Partition,
        /// Where the result belongs.
        count: u64,
        /// Where it went.
        offset: u64,
    },
    /// The broker's sequence and the partition's end are out of step.
    #[error("the partition ends at offset {count}, yet Kafka keeps refusing result number {count}")]
    Refused {
        /// The partition.
        partition: Partition,
        /// Its end.
        count: u64,
    },
}

impl Stop {
    /// The partition that it is about.
    pub fn partition(self) -> Partition {
        let (Stop::Misplaced { partition, .. } | Stop::Refused { partition, .. }) = self;
        partition
    }
}

/// How a publisher paces itself.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Settings {
    /// How long a replica that is not leading gives its sibling to report a result as published.
    pub hedge_after: Duration,
    /// How long a partition's end is trusted. Far less than a broker takes to forget a producer.
    pub fresh_for: Duration,
    /// How often an idle partition is checked for a lost tail.
    pub check_interval: Duration,
    /// How soon to look again at a partition that failed, or has a batch under way.
    pub retry_after: Duration,
    /// How often leaders are looked up while a broker fails or is slow.
    pub find_leaders_interval: Duration,
    /// How long Kafka's machines may keep a record in memory only. Linux usually takes 35 s,
    /// but some machines are set to wait ten minutes.
    pub flushed_after: Duration,
    /// The most bytes in a batch, unless it is one result. Kafka refuses more than 1 MiB.
    pub batch_bytes: usize,
    /// About the most bytes in a request.
    pub request_bytes: usize,
    /// New events wait from when this many bytes are unpublished until half as many are.
    pub backlog_bytes: u64,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            hedge_after: Duration::from_millis(30),
            fresh_for: Duration::from_secs(3),
            check_interval: Duration::from_secs(1),
            retry_after: Duration::from_millis(10),
            find_leaders_interval: Duration::from_millis(100),
            flushed_after: Duration::from_secs(12 * 60),
            batch_bytes: 900 << 10,
            request_bytes: 8 << 20,
            backlog_bytes: 128 << 20,
        }
    }
}
