//! Fetching committed records, and noticing when a log is no longer the one we were reading.
//!
//! A fetch names the leader epoch of the last record read. If the leader's log does not hold that
//! epoch up to our offset, the broker says where the logs part, instead of serving other records
//! under the same offsets. The check is part of the fetch, so no election can slip in between.

use std::ops::{ControlFlow, Range};
use std::time::Duration;

use bytes::Bytes;
use kafka_protocol::messages::fetch_response::PartitionData;
use kafka_protocol::messages::{FetchRequest, fetch_request};

use crate::error::check;
use crate::offsets::CONSUMER;
use crate::{
    Batch, Batches, Connection, Error, ErrorCode, Record, Result, Scratch, TopicId, TopicPartition,
};

const READ_UNCOMMITTED: i8 = 0;
/// The replica id with which a broker copies a log between its own disks. It needs only a consumer's
/// rights and counts as no follower, but is not held to the high watermark.
const LOCAL_COPIER: i32 = -3;
pub(crate) const READ_COMMITTED: i8 = 1;

/// A place in a partition.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Position {
    /// The next offset to read.
    pub offset: i64,
    /// The leader epoch of what came just before. Without it, a lost tail goes unnoticed.
    pub leader_epoch: Option<i32>,
}

impl Position {
    /// An offset, with nothing known of what came before it.
    pub fn at(offset: i64) -> Self {
        Self { offset, leader_epoch: None }
    }

    fn after(batch: &Batch) -> Self {
        let leader_epoch = Some(batch.leader_epoch()).filter(|epoch| *epoch >= 0);
        Self { offset: batch.end_offset(), leader_epoch }
    }
}

/// One partition's part in a fetch.
#[derive(Debug, Clone)]
pub struct FetchPartition {
    /// The partition.
    pub partition: TopicPartition,
    /// A topic of the same name with another id is refused.
    pub topic_id: TopicId,
    /// The [leader's epoch](crate::Leader::epoch). A broker that believes otherwise refuses.
    pub current_leader_epoch: i32,
    /// Where to read.
    pub from: Position,
}

/// How much one fetch may bring, and how long it may wait. The first batch always comes whole.
#[derive(Debug, Clone, Copy)]
pub struct FetchLimits {
    /// How long the broker holds the request if it has nothing to send.
    pub wait: Duration,
    /// For each partition.
    pub partition_bytes: usize,
    /// For all partitions together.
    pub total_bytes: usize,
}

/// What a fetch found in one partition.
#[derive(Debug)]
pub enum FetchOutcome<T = Fetched> {
    /// Some batches, or none.
    Records(T),
    /// The log lost records that we had read, and continues differently from this position on.
    Diverged(Position),
}

/// The batches that one fetch brought from one partition.
#[derive(Debug, Clone)]
pub struct Fetched {
    /// Where the fetch started.
    pub from: Position,
    /// Where to fetch next. It also passes markers, aborted records and gaps.
    pub next: Position,
    /// The end of the replicated log. It may step back for a moment after an election.
    pub high_watermark: i64,
    /// The end of what can be read: the start of the first open transaction, if there is one.
    pub last_stable_offset: i64,
    /// The raw batches, aborted ones included.
    pub bytes: Bytes,
    /// Each aborted transaction's first offset and producer id, sorted.
    aborted: Vec<(i64, i64)>,
}

impl Fetched {
    /// Keeps the batches before the first that fails `check`. Fails only if that leaves none, so
    /// that trouble is met only by a fetch that starts at it.
    fn new(
        from: Position,
        data: &PartitionData,
        check: impl Fn(&Batch) -> Result<()>,
    ) -> Result<Self> {
        let bytes = data.records.clone().unwrap_or_default();
        let (kept, next) = readable_part(&bytes, from, data.high_watermark, check)?;
        let aborted = data.aborted_transactions.iter().flatten();
        let mut aborted: Vec<_> = aborted.map(|it| (it.first_offset, it.producer_id.0)).collect();
        aborted.sort_unstable();
        let PartitionData { high_watermark, last_stable_offset, .. } = *data;
        let bytes = bytes.slice(kept);
        Ok(Self { from, next, high_watermark, last_stable_offset, bytes, aborted })
    }

    /// The offsets that belong to no batch. Only compaction, or damage, leaves such gaps.
    pub fn gaps(&self) -> impl Iterator<Item = Range<i64>> {
        let mut expected = self.from.offset;
        Batches::new(&self.bytes).flatten().filter_map(move |batch| {
            let start = std::mem::replace(&mut expected, batch.end_offset());
            Some(start..batch.first_offset()?).filter(|gap| !gap.is_empty())
        })
    }

    /// What comes before `offset`, which lies between two batches.
    pub fn before(&self, offset: i64) -> Fetched {
        let (mut next, mut size_bytes) = (self.from, 0);
        let mut batches = Batches::new(&self.bytes);
        while let Some(Ok(batch)) = batches.next()
            && batch.end_offset() <= offset
        {
            (next, size_bytes) = (Position::after(&batch), self.bytes.len() - batches.rest_bytes());
        }
        Fetched { next, bytes: self.bytes.slice(..size_bytes), ..self.clone() }
    }

    /// Whether the fetch brought nothing, though the partition holds more.
    pub fn is_blocked(&self) -> bool {
        self.next == self.from && self.from.offset < self.high_watermark
    }

    /// Whether the partition held no more replicated records. This is false while a high watermark
    /// that stepped back is still behind [`next`](Self::next).
    pub fn is_at_end(&self) -> bool {
        self.next.offset == self.high_watermark
    }

    /// The batches that hold committed data. The first may start before [`from`](Self::from).
    pub fn committed(&self) -> impl Iterator<Item = Result<Batch<'_>>> {
        let mut upcoming = self.aborted.iter().peekable();
        let mut aborting: Vec<i64> = Vec::new();
        Batches::new(&self.bytes).filter_map(move |batch| {
            let Ok(batch) = batch else { return Some(batch.map_err(Error::from)) };
            while let Some((_, producer)) = upcoming.next_if(|it| it.0 < batch.end_offset()) {
                aborting.push(*producer);
            }
            let aborted = aborting.iter().position(|producer| *producer == batch.producer_id());
            match aborted.filter(|_| batch.is_transactional()) {
                // A producer has one transaction at a time, so its next marker ends this one.
                Some(index) if batch.is_control() => drop(aborting.swap_remove(index)),
                None if !batch.is_control() => return Some(Ok(batch)),
                _ => {}
            }
            // The flags that say to leave a batch out must be as trustworthy as its records.
            batch.verify().err().map(|error| Err(error.into()))
        })
    }

    /// Visits every committed record from [`from`](Self::from) on, in order.
    #[inline]
    pub fn for_each(&self, scratch: &mut Scratch, mut visit: impl FnMut(Record<'_>)) -> Result<()> {
        for batch in self.committed() {
            let _never_breaks = batch?.read(scratch, self.from.offset, |record| {
                visit(record);
                ControlFlow::Continue(())
            })?;
        }
        Ok(())
    }
}

impl Connection {
    /// Reads from some distinct partitions that this broker leads. Returns what it found in each,
    /// in the order given. When the limits bite, the earlier partitions are served first.
    pub async fn fetch(
        &self,
        partitions: &[FetchPartition],
        limits: FetchLimits,
    ) -> Result<Vec<Result<FetchOutcome>>> {
        self.fetch_checked(partitions, limits, |_, _| Ok(())).await
    }

    /// Like [`fetch`](Self::fetch), but it also stops before a batch whose checksum or place is wrong.
    pub(crate) async fn fetch_intact(
        &self,
        partitions: &[FetchPartition],
        limits: FetchLimits,
    ) -> Result<Vec<Result<FetchOutcome>>> {
        let check_batch = |asked: &FetchPartition, batch: &Batch| match batch.leader_epoch() {
            // It would pass for an old format's, and a healthy copy of it for a new batch.
            ..-1 => Err(batch.damaged("its leader epoch is negative").into()),
            epoch if (0..epoch).contains(&asked.current_leader_epoch) => {
                Err(batch.damaged("its leader epoch has not begun yet").into())
            }
            _ => Ok(batch.verify()?),
        };
        let mut outcomes = match self.fetch_checked(partitions, limits, check_batch).await {
            Err(error) if error.is_too_large() && partitions.len() == 1 => {
                let why = "a batch there is over 256 MiB as stored";
                return Ok(vec![Err(Error::Unsupported(why.into()))]);
            }
            outcomes => outcomes?,
        };
        for (asked, outcome) in partitions.iter().zip(&mut outcomes) {
            if let Ok(FetchOutcome::Records(fetched)) = outcome
                && let Err(error) = self.check_places(asked, fetched).await
            {
                *outcome = Err(error);
            }
        }
        Ok(outcomes)
    }

    async fn check_places(&self, asked: &FetchPartition, fetched: &mut Fetched) -> Result<()> {
        self.check_start(asked, fetched).await?;
        self.check_epochs(asked, fetched).await
    }

    async fn fetch_checked(
        &self,
        partitions: &[FetchPartition],
        limits: FetchLimits,
        check_batch: impl Fn(&FetchPartition, &Batch) -> Result<()>,
    ) -> Result<Vec<Result<FetchOutcome>>> {
        let records = |asked: &FetchPartition, data: &PartitionData| {
            Fetched::new(asked.from, data, |batch| check_batch(asked, batch))
        };
        self.fetch_with(request(partitions, limits), partitions, records).await
    }

    /// Like [`fetch`](Self::fetch), but it reads up to the high watermark even past an open
    /// transaction, and returns the bytes without having looked at them.
    pub async fn fetch_uncommitted(
        &self,
        partitions: &[FetchPartition],
        limits: FetchLimits,
    ) -> Result<Vec<Result<FetchOutcome<Bytes>>>> {
        self.fetch_bytes_as(CONSUMER, partitions, limits).await
    }

    /// Like [`fetch_uncommitted`](Self::fetch_uncommitted), but it reads up to the end of the
    /// leader's log. What lies above the high watermark may yet be lost.
    pub async fn fetch_unreplicated(
        &self,
        partitions: &[FetchPartition],
        limits: FetchLimits,
    ) -> Result<Vec<Result<FetchOutcome<Bytes>>>> {
        self.fetch_bytes_as(LOCAL_COPIER, partitions, limits).await
    }

    async fn fetch_bytes_as(
        &self,
        replica_id: i32,
        partitions: &[FetchPartition],
        limits: FetchLimits,
    ) -> Result<Vec<Result<FetchOutcome<Bytes>>>> {
        let request = request(partitions, limits).with_isolation_level(READ_UNCOMMITTED);
        let bytes = |_: &_, data: &PartitionData| Ok(data.records.clone().unwrap_or_default());
        self.fetch_with(request.with_replica_id(replica_id.into()), partitions, bytes).await
    }

    async fn fetch_with<T>(
        &self,
        mut request: FetchRequest,
        partitions: &[FetchPartition],
        records: impl Fn(&FetchPartition, &PartitionData) -> Result<T>,
    ) -> Result<Vec<Result<FetchOutcome<T>>>> {
        let wait = Duration::from_millis(request.max_wait_ms as u64);
        let response = loop {
            // A fetch that would exceed a quota is answered with a throttle and no partitions.
            let response = self.send(&request, wait).await?;
            if response.throttle_time_ms <= 0 || !response.responses.is_empty() {
                break response;
            }
            // Other readers may never leave room for a large one. Only a reader of committed
            // records can do with fewer than it has asked for.
            if request.isolation_level == READ_COMMITTED {
                request.max_bytes = (request.max_bytes / 2).max(1);
            }
        };
        check("a fetch", response.error_code, None)?;
        let outcomes = partitions.iter().map(|asked| {
            let data = (response.responses.iter())
                .filter(|topic| topic.topic_id == asked.topic_id)
                .flat_map(|topic| &topic.partitions)
                .find(|data| data.partition_index == asked.partition.index)
                .ok_or_else(|| Error::unanswered(&asked.partition))?;
            outcome(asked, data, |data| records(asked, data))
        });
        Ok(outcomes.collect())
    }
}

fn request(partitions: &[FetchPartition], limits: FetchLimits) -> FetchRequest {
    let clamp = |value: usize| i32::try_from(value).unwrap_or(i32::MAX);
    let entry = |asked: &FetchPartition| {
        fetch_request::FetchPartition::default()
            .with_partition(asked.partition.index)
            .with_current_leader_epoch(asked.current_leader_epoch)
            .with_fetch_offset(asked.from.offset)
            .with_last_fetched_epoch(asked.from.leader_epoch.unwrap_or(-1))
            .with_partition_max_bytes(clamp(limits.partition_bytes))
    };
    let topics = partitions.chunk_by(|a, b| a.topic_id == b.topic_id).map(|run| {
        let topic = fetch_request::FetchTopic::default().with_topic_id(run[0].topic_id);
        topic.with_partitions(run.iter().map(entry).collect())
    });
    FetchRequest::default()
        .with_max_wait_ms(clamp(limits.wait.as_millis() as usize))
        .with_min_bytes(1)
        .with_max_bytes(clamp(limits.total_bytes))
        .with_isolation_level(READ_COMMITTED)
        .with_topics(topics.collect())
}

fn outcome<T>(
    asked: &FetchPartition,
    data: &PartitionData,
    records: impl Fn(&PartitionData) -> Result<T>,
) -> Result<FetchOutcome<T>> {
    if data.error_code == ErrorCode::CorruptMessage.code() {
        return Err(Error::Damaged("the broker finds its own log damaged there".into()));
    }
    check(&asked.partition, data.error_code, None)?;
    let diverging = &data.diverging_epoch;
    if diverging.epoch >= 0 && diverging.end_offset >= 0 {
        let offset = diverging.end_offset.min(asked.from.offset);
        return Ok(FetchOutcome::Diverged(Position {
            offset,
            leader_epoch: Some(diverging.epoch),
        }));
    }
    records(data).map(FetchOutcome::Records)
}

/// Where in `bytes` the batches lie that lead on from `from`, and the position after them.
fn readable_part(
    bytes: &[u8],
    from: Position,
    high_watermark: i64,
    check: impl Fn(&Batch) -> Result<()>,
) -> Result<(Range<usize>, Position)> {
    let (mut kept, mut next, mut trouble) = (0..0, from, None);
    let mut batches = Batches::new(bytes);
    while let (start, Some(batch)) = (bytes.len() - batches.rest_bytes(), batches.next()) {
        let batch = batch.map_err(Error::from).and_then(|batch| {
            check(&batch)?;
            check_place(&batch, batches.clone(), next.offset, high_watermark).map(|()| batch)
        });
        let batch = match batch {
            Err(_) if next != from => break,
            Err(error) => {
                trouble.get_or_insert(error);
                continue;
            }
            Ok(batch) if batch.end_offset() <= next.offset && next == from => continue,
            Ok(batch) => batch,
        };
        // A damaged batch may claim offsets beyond its own, so that the broker starts too early.
        if trouble.is_some() && batch.first_offset().is_none_or(|first| first > from.offset) {
            break;
        }
        // What is out of place is left for the next fetch, unless this one shows where it belongs.
        let first = batch.first_offset().unwrap_or(next.offset.min(batch.base_offset()));
        let is_shown = || batch.end_offset() == high_watermark || batches.clone().next().is_some();
        if next != from && (first < next.offset || (first > next.offset && !is_shown())) {
            break;
        }
        let start = if next == from { start } else { kept.start };
        (kept, trouble) = (start..bytes.len() - batches.rest_bytes(), None);
        next = Position::after(&batch);
    }
    match trouble {
        Some(error) => Err(error),
        // A broker sends the first batch whole, or nothing.
        None if !bytes.is_empty() && batches.rest_bytes() == bytes.len() => {
            Err(Error::Damaged("a batch there is longer than what the broker holds of it".into()))
        }
        None => Ok((kept, next)),
    }
}

/// No checksum covers a batch's base offset. One that is too high would hide the records after it,
/// so a batch after a gap must end before the next begins.
fn check_place(batch: &Batch, mut rest: Batches, expected: i64, high_watermark: i64) -> Result<()> {
    if batch.first_offset().is_none_or(|first| first <= expected) {
        return Ok(());
    }
    let following = rest.next().and_then(|next| next.ok()?.first_offset());
    match batch.end_offset() <= following.unwrap_or(high_watermark) {
        true => Ok(()),
        false => Err(batch.damaged("its offset is out of place").into()),
    }
}
