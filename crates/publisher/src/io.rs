//! Everything that goes into a [`crate::Publisher`] and comes out of it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use ledgerline_protocol::{Epoch, OutputRecord, Partition, Results, StreamTopic};
use serde::{Deserialize, Serialize};

use crate::{Mark, Marks, Published, Sequence, TopicOffset};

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

/// One partition's part in a [`Request::ReadEnds`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Look {
    /// The partition.
    pub partition: Partition,
    /// The read must fail unless the partition still has this leader.
    pub leader: Leader,
    /// Where to fetch batches from, if any are wanted.
    pub from: Option<TopicOffset>,
    /// Whether [`End::producer`] is wanted in any case.
    pub wants_producer: bool,
}

/// Where a results partition ends, and what it holds before that. Fields are read in their order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct End {
    /// The high watermark.
    pub committed: u64,
    /// The end of the leader's own log.
    pub appended: u64,
    /// What lies at [`Look::from`].
    pub found: Found,
    /// What the broker expects next under the ledger's producer id, if it remembers that id. It is
    /// asked only if that was wanted, or after [`Found::OutOfRange`].
    pub producer: Option<Sequence>,
    /// Whether the last batch under that id is so young that the broker is far from forgetting it.
    /// It is asked only along with `producer`, and if records are above the high watermark.
    pub is_producer_young: bool,
}

/// What a fetch from a results partition found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Found {
    /// Any number of the next batches under the high watermark, also those of open and aborted
    /// transactions. The first may begin before the place asked for.
    Batches(Vec<Stored>),
    /// Kafka has lost the record before that place.
    Diverged,
    /// The place is not in the log, or the record before it is not and may have been lost.
    OutOfRange {
        /// The first offset that has not been deleted.
        start: u64,
    },
}

/// A batch in a results partition.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stored {
    /// Its records' offsets.
    pub offsets: Range<u64>,
    /// The epoch of the leader that appended it.
    pub leader_epoch: Option<i32>,
    /// Who wrote it.
    pub author: Author,
}

/// Who wrote a batch, going by its producer id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Author {
    /// The ledger, or another writer under the ledger's id.
    Ledger {
        /// The batch's sequence.
        sequence: Sequence,
        /// [`Batch::first`], if the batch bears a signature that proves it to be the ledger's.
        first: Option<u64>,
    },
    /// Anybody else.
    Foreign,
    /// The batch is damaged.
    Unknown,
}

/// What a broker did with a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The batch, or an earlier one of the ledger's with its sequence, is under the high watermark.
    Committed {
        /// Its first record's offset.
        offset: u64,
    },
    /// So is a batch with its sequence, but that may be another writer's. Only a read can tell.
    Unconfirmed,
    /// It does not follow the last batch under the ledger's producer id.
    OutOfSequence,
    /// The topic's settings or ACLs keep it out, until somebody changes them.
    Denied,
}

/// Something that happened.
#[derive(Clone, Debug)]
pub enum Input {
    /// The engine's `LogCommand::Publish`.
    Publish {
        /// The results, by partition, each starting where its partition's last ended. An output's
        /// may skip to its [`PublishedEnd`](ledgerline_protocol::PublishedEnd).
        results: Vec<Results>,
        /// Whether to publish them without waiting for a sibling.
        leading: bool,
    },
    /// These partitions have had so many results, which checkpoints hold and the publisher is not
    /// given. Their next results start there.
    Skipped(Vec<(Partition, u64)>),
    /// The engine's `LogCommand::PublishedElsewhere`.
    PublishedElsewhere(Vec<Published>),
    /// What the checkpoint store keeps of [`crate::Publisher::marks`]. It may be old or missing.
    Remembered(Vec<(Partition, Marks)>),
    /// [`ledgerline_protocol::Decision::ReleaseResults`]. Those in the starting checkpoint are not said again.
    Released(Partition, Mark),
    /// This checkpoint is complete, so results up to its epoch can be recalled.
    Checkpointed(Epoch),
    /// The leaders of those of this shard's partitions that have one. It may be stale.
    Leaders(Vec<(Partition, Leader)>),
    /// Kafka's leader epochs for this partition have gone back, so its next leader may have any.
    Rewound(Partition),
    /// The topics that are missing, or are no longer the ledger's. Their results wait in checkpoints.
    Lost(Vec<StreamTopic>),
    /// The answer to [`Request::ReadEnds`]. Partitions that failed are left out.
    Ends(Broker, BTreeMap<Partition, End>),
    /// The answer to [`Request::Produce`]. Partitions that failed or timed out are left out.
    Produced(Broker, BTreeMap<Partition, Outcome>),
    /// The answer to either request if it expired or its connection broke. Only after this may
    /// the shell use another connection to the broker.
    Disconnected(Broker),
    /// The answer to [`Output::Recall`]: the result asked for and any number of those around it,
    /// in order and without gaps. Empty if the checkpoint store could not be read.
    Recalled(Partition, Vec<Results>),
    /// The answer to [`Output::Recall`] if the result with this count is gone for good.
    Collected(Partition, u64),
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
    /// These unpublished results have left memory, and may be recalled. Checkpoints hold them, so
    /// the shell need not keep them.
    Dropped(Vec<Results>),
    /// Pass on as the engine's `Input::Published`.
    Published(Vec<Published>),
    /// Pass on as the engine's `Input::Backlog`.
    Backlog(bool),
    /// This many results have been in Kafka so long that a power loss can no longer take them.
    /// Checkpoints need not keep them.
    Flushed(Vec<(Partition, u64)>),
    /// More records of other writers were stepped over before this mark, whose count leaves out the
    /// results that only an earlier topic had.
    Foreign(Partition, Mark),
    /// Nothing is written to this partition for now, or with `None`, that is over.
    Held(Partition, Option<Hold>),
}

/// A request to one broker.
#[derive(Clone, Debug)]
pub enum Request {
    /// Read these partitions' ends, and the batches before them.
    ReadEnds(Vec<Look>),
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
    /// Its sequence under the ledger's producer id.
    pub sequence: Sequence,
    /// Whether the broker has it already, above its high watermark, and so will append nothing.
    pub is_repeat: bool,
    /// They may begin before the batch does, and end after it.
    pub(crate) parts: Vec<Results>,
}

impl Batch {
    /// How many results the partition has after these.
    pub fn end(&self) -> u64 {
        self.first + self.count as u64
    }

    /// Each result's key and JSON.
    pub fn iter(&self) -> impl Iterator<Item = (Option<&[u8]>, &[u8])> {
        self.by_epoch()
            .flat_map(|(_, results)| results)
            .map(|it| (it.key, it.value.unwrap_or_default()))
    }

    /// The whole records, in runs that ran in one epoch.
    pub fn by_epoch(
        &self,
    ) -> impl Iterator<Item = (Epoch, impl Iterator<Item = OutputRecord<'_>>)> {
        self.parts.iter().map(|part| {
            let [start, end] = [self.first, self.end()].map(|it| it.saturating_sub(part.first));
            (part.epoch, part.whole_records().take(end as usize).skip(start as usize))
        })
    }
}

/// Why a partition's count of results cannot be proven, or acted on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Doubt {
    /// Retention or an operator was quicker than the count.
    #[error("records were deleted before the ledger had counted them")]
    Deleted,
    /// The broker may have acknowledged that writer's batch in place of the ledger's.
    #[error("another writer has used the ledger's producer id")]
    Impersonated,
    /// Nothing says who wrote that batch.
    #[error("a batch has a wrong checksum")]
    Damaged,
    /// The broker remembers a batch under the ledger's producer id that is not in the log.
    #[error("Kafka keeps refusing the next result as out of sequence")]
    Refused,
    /// Kafka has lost results long after they were published, or a release named too few, or the
    /// checkpoint store is damaged.
    #[error(
        "the next result is so old that the checkpoint store no longer keeps it, or its file there \
         is lost or corrupt"
    )]
    Collected,
}

/// A partition that waits for a proof of its count, or for an operator's word.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    /// Why it waits.
    pub doubt: Doubt,
    /// Where publishing would go on, with the last count that was proven on the way there.
    pub resume: Mark,
    /// The fewest results that can be published.
    pub least: u64,
    /// The most.
    pub most: u64,
    /// The count that the broker's sequence suggests, which falls short of a proof.
    pub likely: Option<u64>,
    /// Whether batches that could not be read may have moved the sequence on from that in `resume`,
    /// and the broker has not said how far.
    pub is_sequence_unknown: bool,
}

impl Hold {
    /// The mark for [`ledgerline_protocol::Decision::ReleaseResults`], if `count` results are published.
    ///
    /// A broker that has forgotten the producer takes any sequence. Its followers may remember it,
    /// though, and so may the ledger's other replica. So the release names the sequence that those
    /// results have left, and does not use an earlier one again.
    ///
    /// After another writer, the broker may take the ledger's next batch for a repeat of an older one.
    /// So the release begins a new producer epoch, in which it remembers none. No replica still
    /// writes under the old one, as each is held by that writer's batch until it has the release.
    pub fn release(&self, count: u64) -> Mark {
        let Mark { count: proven, next, .. } = self.resume;
        if let (Doubt::Impersonated, Some(epoch)) = (self.doubt, next.epoch.checked_add(1)) {
            return Mark { count, next: Sequence { epoch, number: 0 }, ..self.resume };
        }
        let unread = if self.is_sequence_unknown { count.wrapping_sub(proven) } else { 0 };
        Mark { count, next: next.after(unread), ..self.resume }
    }
}

/// How a publisher paces itself.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Settings {
    /// How long a replica that is not leading gives its sibling to report a result as published.
    /// A late result is nearly always a slow broker's, which a hedge only burdens. If the sibling has
    /// failed, this replica soon leads the lane, and then does not wait for this.
    pub hedge_after: Duration,
    /// The least time between two writes of the results of posted events, unless they are behind.
    pub posted_linger: Duration,
    /// How long a partition's end is trusted. Far less than a broker takes to forget a producer.
    /// While ends keep coming late, their delay is added, up to `remembered_for` in all.
    pub fresh_for: Duration,
    /// How long a broker is sure to remember a batch, so that sending it again cannot double it.
    pub remembered_for: Duration,
    /// How long the high watermark may stand below a batch before that is first sent again.
    pub repeat_after: Duration,
    /// How often an idle partition is checked for a lost tail.
    pub check_interval: Duration,
    /// How soon to look again at a partition that failed, or has a batch under way.
    pub retry_after: Duration,
    /// How often leaders are looked up while a broker fails or is slow.
    pub find_leaders_interval: Duration,
    /// How long Kafka's machines may keep a record in memory only. Linux usually takes 35 s,
    /// but some machines are set to wait ten minutes.
    pub flushed_after: Duration,
    /// How long a partition may take no result before its results wait in the checkpoints, where
    /// they hold back no other partition's events.
    pub spill_after: Duration,
    /// The most bytes in a batch, unless it is one result. Kafka refuses more than 1 MiB.
    pub batch_bytes: usize,
    /// About the most bytes in a request.
    pub request_bytes: usize,
    /// New events wait from when this many bytes are unpublished until half as many are.
    /// Results that checkpoints hold leave memory once they take twice as much.
    pub backlog_bytes: u64,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            hedge_after: Duration::from_millis(100),
            posted_linger: Duration::from_millis(50),
            fresh_for: Duration::from_secs(3),
            remembered_for: Duration::from_secs(50),
            repeat_after: Duration::from_millis(100),
            check_interval: Duration::from_secs(1),
            retry_after: Duration::from_millis(10),
            find_leaders_interval: Duration::from_millis(100),
            flushed_after: Duration::from_secs(12 * 60),
            spill_after: Duration::from_secs(5),
            batch_bytes: 900 << 10,
            request_bytes: 8 << 20,
            backlog_bytes: 128 << 20,
        }
    }
}
