//! Asks a partition's leader exactly which offsets keep a reader from going on.

use std::ops::ControlFlow::Continue;
use std::ops::Range;
use std::time::Duration;

use crate::{
    Client, Connection, Ending, Error, ErrorCode, FetchLimits, FetchOutcome, FetchPartition,
    Fetched, OffsetOf, Position, Result, Scratch, TopicPartition,
};

/// The consumer's default limits, so that a batch that a consumer can read is never reported as an
/// obstacle.
const LIMITS: FetchLimits =
    FetchLimits { wait: Duration::ZERO, partition_bytes: 1 << 20, total_bytes: 1 << 20 };

/// Offsets that cannot be read. They end where the next batch, or the log, begins.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Obstacle {
    /// The offsets.
    pub offsets: Range<i64>,
    /// Why they cannot be read.
    pub cause: Cause,
    /// The epoch of the leader that said so. Records that reuse the offsets have a higher one.
    pub leader_epoch: i32,
}

/// What an [`Obstacle`] is.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Cause {
    /// The log starts after the offsets.
    Deleted,
    /// The leader has no records there. They were compacted, or damage hides them.
    Gap,
    /// See [`Error::Damaged`].
    Damaged(String),
    /// See [`Error::Unsupported`].
    Unsupported(String),
}

impl Client {
    /// What keeps a `read_committed` reader from reading `offset`, if anything does.
    pub async fn obstacle(
        &self,
        partition: &TopicPartition,
        offset: i64,
    ) -> Result<Option<Obstacle>> {
        self.retry(|| async { Probe::new(self, partition).await?.find(offset).await }).await
    }

    /// Reads these offsets, and returns the [gaps](Cause::Gap) among them in order.
    pub async fn gaps(
        &self,
        partition: &TopicPartition,
        offsets: Range<i64>,
    ) -> Result<Vec<Range<i64>>> {
        let (mut gaps, mut offset) = (Vec::new(), offsets.start);
        while offset < offsets.end {
            let connect = || async move {
                let mut probe = Probe::new(self, partition).await?;
                Ok((probe.stretch(offset).await?, probe))
            };
            let (first, mut probe) = self.retry(connect).await?;
            // After an error, the next connection tries again or reports it.
            let mut next = Ok(first);
            while let Ok(stretch) = next {
                stretch.gaps.into_iter().for_each(|gap| add_gap(&mut gaps, gap));
                if stretch.end <= offset || stretch.end >= offsets.end {
                    return Ok(gaps);
                }
                offset = stretch.end;
                next = probe.stretch(offset).await;
            }
        }
        Ok(gaps)
    }
}

/// Asks one leader about one partition.
struct Probe {
    connection: Connection,
    asked: FetchPartition,
}

/// What lies between some offset and `end`.
struct Stretch {
    end: i64,
    gaps: Vec<Range<i64>>,
    /// What keeps a reader from all of it, other than a gap.
    trouble: Option<Cause>,
}

impl Probe {
    async fn new(client: &Client, partition: &TopicPartition) -> Result<Probe> {
        let connection = client.connect_to_leader(partition).await?;
        let metadata = client.metadata();
        let leaderless = || Error::refused(partition, ErrorCode::LeaderNotAvailable);
        let asked = FetchPartition {
            partition: partition.clone(),
            topic_id: metadata.topic(&partition.topic)?.id,
            current_leader_epoch: metadata.leader(partition).ok_or_else(leaderless)?.epoch,
            from: Position::at(0),
        };
        Ok(Probe { connection, asked })
    }

    async fn find(&mut self, offset: i64) -> Result<Option<Obstacle>> {
        let leader_epoch = self.asked.current_leader_epoch;
        let obstacle = |end, cause| Obstacle { offsets: offset..end, cause, leader_epoch };
        let start = self.connection.offset(&self.asked.partition, OffsetOf::Start).await?;
        if offset < start {
            return Ok(Some(obstacle(start, Cause::Deleted)));
        }
        // One gap can reach through several fetches.
        let mut end = offset;
        loop {
            let stretch = self.stretch(end).await?;
            if let Some(cause) = stretch.trouble.filter(|_| end == offset) {
                return Ok(Some(obstacle(stretch.end, cause)));
            }
            let Some(gap) = stretch.gaps.first().filter(|gap| gap.start == end) else { break };
            end = gap.end;
        }
        Ok((end > offset).then(|| obstacle(end, Cause::Gap)))
    }

    async fn stretch(&mut self, offset: i64) -> Result<Stretch> {
        match self.fetch(offset).await? {
            Ok(fetched) => {
                tokio::task::spawn_blocking(move || examine(&fetched)).await.map_err(Error::invalid)
            }
            Err(cause) => {
                let end = self.end_of(offset, &cause).await?;
                let gaps = Vec::from_iter((cause == Cause::Gap).then_some(offset..end));
                Ok(Stretch { end, trouble: gaps.is_empty().then_some(cause), gaps })
            }
        }
    }

    /// A damaged batch's own word on where it ends cannot be trusted, as that would give up good
    /// records. So this searches for the first offset whose fetch does not meet the same trouble.
    async fn end_of(&mut self, mut blocked: i64, cause: &Cause) -> Result<i64> {
        let mut free = self.connection.offset(&self.asked.partition, OffsetOf::StableEnd).await?;
        // Steps begin small, because some causes do not tell one damaged batch from another.
        let mut step = 1_i64;
        while free - blocked > 1 {
            let offset = blocked + step.min((free - blocked) / 2);
            match self.fetch(offset).await? {
                Err(found) if found == *cause => (blocked, step) = (offset, step.saturating_mul(2)),
                _ => free = offset,
            }
        }
        // A batch that claims too few offsets leaves a gap before the next.
        let after = self.fetch(free).await?.ok();
        Ok(after
            .and_then(|it| it.gaps().next())
            .filter(|it| it.start == free)
            .map_or(free, |it| it.end))
    }

    /// A broker that cannot read its remote store in time answers with no records and no error.
    async fn check_local(&self, offset: i64) -> Result<()> {
        match self.connection.offset(&self.asked.partition, OffsetOf::LocalStart).await {
            Ok(start) if offset < start => Err(Error::Refused {
                subject: self.asked.partition.to_string(),
                code: ErrorCode::KafkaStorageError,
                message: format!("its tiered storage has not served offset {offset} in time"),
            }),
            Err(error) if error.code() != Some(ErrorCode::UnsupportedVersion) => Err(error),
            _ => Ok(()),
        }
    }

    async fn fetch(&mut self, offset: i64) -> Result<Result<Fetched, Cause>> {
        let asked = [FetchPartition { from: Position::at(offset), ..self.asked.clone() }];
        let outcome = self.connection.fetch_intact(&asked, LIMITS).await?.swap_remove(0);
        // A batch that is too large breaks the connection.
        if self.connection.is_broken() {
            self.connection = self.connection.client.connect(self.connection.broker())?;
        }
        match outcome {
            Ok(FetchOutcome::Records(it)) if it.is_blocked() && offset < it.last_stable_offset => {
                self.check_local(offset).await.map(|()| Err(Cause::Gap))
            }
            Ok(FetchOutcome::Records(fetched)) => Ok(Ok(fetched)),
            Ok(FetchOutcome::Diverged(_)) => Err(Error::unanswered(&self.asked.partition)),
            Err(Error::Damaged(why)) => Ok(Err(Cause::Damaged(why))),
            Err(Error::Unsupported(why)) => Ok(Err(Cause::Unsupported(why))),
            Err(error) => Err(error),
        }
    }
}

/// Finds the gaps between batches and inside committed ones, as a reader would meet them.
fn examine(fetched: &Fetched) -> Stretch {
    let (mut found, mut scratch) = (Vec::from_iter(fetched.gaps()), Scratch::default());
    let (start, mut next) = (fetched.from.offset, fetched.from.offset);
    for batch in fetched.committed().flatten() {
        let first = next.max(batch.first_offset().unwrap_or(next));
        next = first;
        if first == start || batch.may_have_gaps() {
            let ending = batch.read_within(&mut scratch, first, &mut { u64::MAX }, |record| {
                found.extend((next < record.offset).then_some(next..record.offset));
                next = record.offset + 1;
                Continue(())
            });
            match ending {
                Ok(Ending::Complete) => found.push(next..batch.end_offset()),
                Err(crate::BatchError::Unsupported(why)) if next == start => {
                    let trouble = Some(Cause::Unsupported(why));
                    return Stretch { end: batch.end_offset(), gaps: Vec::new(), trouble };
                }
                _ => {}
            }
        }
        next = batch.end_offset();
    }
    found.sort_by_key(|gap| gap.start);
    let mut gaps = Vec::new();
    found.into_iter().for_each(|gap| add_gap(&mut gaps, gap));
    Stretch { end: fetched.next.offset, gaps, trouble: None }
}

fn add_gap(gaps: &mut Vec<Range<i64>>, gap: Range<i64>) {
    match gaps.last_mut() {
        _ if gap.is_empty() => {}
        Some(last) if gap.start <= last.end => last.end = last.end.max(gap.end),
        _ => gaps.push(gap),
    }
}
