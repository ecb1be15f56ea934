//! Asks a partition's leader exactly which offsets keep a reader from going on.

use std::ops::ControlFlow::Continue;
use std::ops::Range;
use std::time::Duration;

use crate::{
    Client, Connection, Error, ErrorCode, FetchLimits, FetchOutcome, FetchPartition, Fetched,
    OffsetOf, Position, Result, Scratch, TopicPartition,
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
        self.retry(|| async {
            let connection = self.connect_to_leader(partition).await?;
            let metadata = self.metadata();
            let leaderless = || Error::refused(partition, ErrorCode::LeaderNotAvailable);
            let leader_epoch = metadata.leader(partition).ok_or_else(leaderless)?.epoch;
            let asked = FetchPartition {
                partition: partition.clone(),
                topic_id: metadata.topic(&partition.topic)?.id,
                current_leader_epoch: leader_epoch,
                from: Position::at(offset),
            };
            let found = Probe { connection, asked }.find().await?;
            Ok(found.map(|(end, cause)| Obstacle { offsets: offset..end, cause, leader_epoch }))
        })
        .await
    }
}

struct Probe {
    connection: Connection,
    asked: FetchPartition,
}

impl Probe {
    async fn find(&self) -> Result<Option<(i64, Cause)>> {
        let (partition, offset) = (&self.asked.partition, self.asked.from.offset);
        let start = self.connection.offset(partition, OffsetOf::Start).await?;
        if offset < start {
            return Ok(Some((start, Cause::Deleted)));
        }
        match self.fetch(offset).await? {
            Err(cause) => Ok(Some((self.end_of(&cause).await?, cause))),
            Ok(fetched) => {
                let read = tokio::task::spawn_blocking(move || unsupported_at_start(&fetched));
                read.await.map_err(Error::invalid)
            }
        }
    }

    /// A damaged batch's own word on where it ends cannot be trusted, as that would give up good
    /// records. So this searches for the first offset whose fetch does not meet the same trouble.
    async fn end_of(&self, cause: &Cause) -> Result<i64> {
        let mut blocked = self.asked.from.offset;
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

    async fn fetch(&self, offset: i64) -> Result<Result<Fetched, Cause>> {
        let asked = [FetchPartition { from: Position::at(offset), ..self.asked.clone() }];
        match self.connection.fetch_intact(&asked, LIMITS).await?.swap_remove(0) {
            Ok(FetchOutcome::Records(fetched)) => Ok(Ok(fetched)),
            Ok(FetchOutcome::Diverged(_)) => Err(Error::unanswered(&self.asked.partition)),
            Err(Error::Damaged(why)) => Ok(Err(Cause::Damaged(why))),
            Err(Error::Unsupported(why)) => Ok(Err(Cause::Unsupported(why))),
            Err(error) => Err(error),
        }
    }
}

/// The end of the first committed batch, if no record can be read before it proves unsupported.
fn unsupported_at_start(fetched: &Fetched) -> Option<(i64, Cause)> {
    let (batch, offset) = (fetched.committed().next()?.ok()?, fetched.from.offset);
    let mut is_readable = batch.first_offset().is_some_and(|first| first > offset);
    let read = batch.read(&mut Scratch::default(), offset, |_| {
        is_readable = true;
        Continue(())
    });
    match read {
        Err(Error::Unsupported(why)) if !is_readable => {
            Some((batch.end_offset(), Cause::Unsupported(why)))
        }
        _ => None,
    }
}
