//! Tells a log that has used a leader epoch twice from one that has only lost its tail.
//!
//! An offset and a leader epoch name one record for ever, as long as the controllers never hand an
//! epoch out again. Controllers that are restored from a backup do. Then no fetch diverges, and only
//! the content of a batch that was read before can show that the log is another one.

use std::time::Duration;

use crate::{
    Batch, Batches, Connection, Error, ErrorCode, FetchLimits, FetchOutcome, FetchPartition,
    OffsetOf, Position, Result, TopicId, TopicPartition,
};

const ONE_BATCH: FetchLimits =
    FetchLimits { wait: Duration::ZERO, partition_bytes: 1, total_bytes: 1 };

/// A batch that a reader has seen in a partition.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Landmark {
    /// The epoch of the leader that appended it.
    pub leader_epoch: i32,
    /// Its base offset.
    pub offset: i64,
    /// Its checksum.
    pub checksum: u32,
}

impl Landmark {
    /// The landmark for a batch, unless it is of a kind that compaction or an old format blurs.
    pub fn of(batch: &Batch) -> Option<Landmark> {
        let (leader_epoch, offset) = (batch.leader_epoch(), batch.base_offset());
        let is_plain = leader_epoch >= 0 && !batch.may_be_rewritten();
        Some(Landmark { leader_epoch, offset, checksum: batch.checksum().filter(|_| is_plain)? })
    }
}

impl From<(i32, i64, u32)> for Landmark {
    fn from((leader_epoch, offset, checksum): (i32, i64, u32)) -> Landmark {
        Landmark { leader_epoch, offset, checksum }
    }
}

impl From<Landmark> for (i32, i64, u32) {
    fn from(Landmark { leader_epoch, offset, checksum }: Landmark) -> (i32, i64, u32) {
        (leader_epoch, offset, checksum)
    }
}

/// What a log has at an offset.
enum Sight {
    Batch(Landmark),
    Nothing,
    Trimmed,
    /// A batch that compaction may have changed.
    Rewritten,
    /// No batch, though a later one follows.
    Gap,
    /// Damage and denials prove nothing, and the reader meets them by itself.
    Unreadable,
}

impl Connection {
    /// The newest of these landmarks whose place this leader's log has given, or will give, to another
    /// batch that does not sort after it. They must be in the order of their offsets.
    ///
    /// If brokers may lose what they acknowledged, an earlier leader's records can come back, and the
    /// landmarks can be of several logs, so their epochs prove nothing. `is_synced` says that they may not.
    pub async fn overwritten(
        &self,
        (partition, topic_id): (&TopicPartition, TopicId),
        landmarks: &[Landmark],
        is_synced: bool,
    ) -> Result<Option<Landmark>> {
        let current_leader_epoch = self.leader_epoch(partition)?;
        for &landmark in landmarks.iter().rev() {
            let found = match self.look_at((partition, topic_id), landmark.offset).await? {
                Sight::Batch(it) if it.checksum != landmark.checksum => Some(it.leader_epoch),
                Sight::Batch(_) | Sight::Trimmed => return Ok(None),
                Sight::Rewritten | Sight::Gap | Sight::Unreadable => continue,
                // No leader loses what it has committed in its own term.
                Sight::Nothing if current_leader_epoch <= landmark.leader_epoch => {
                    return Ok(Some(landmark));
                }
                Sight::Nothing => None,
            };
            let is_reused =
                |it| it == landmark.leader_epoch || it < landmark.leader_epoch && is_synced;
            if found.is_some_and(is_reused) {
                return Ok(Some(landmark));
            }
            let newest = landmarks[landmarks.len() - 1];
            if is_synced && self.begins_too_early(partition, landmark, newest).await? {
                return Ok(Some(newest));
            }
        }
        Ok(None)
    }

    /// Like [`overwritten`](Self::overwritten), for the `trail` of one log: the first batch of each
    /// of its latest epochs, and then its newest batch. That shows exactly whether this leader has
    /// records that were not read, and sort before some that were.
    ///
    /// If the logs part before the whole trail, nothing is known. `is_wary` says to assume the worst.
    pub async fn strays_from(
        &self,
        (partition, topic_id): (&TopicPartition, TopicId),
        trail: &[Landmark],
        is_wary: bool,
    ) -> Result<Option<Landmark>> {
        let Some(&newest) = trail.last() else { return Ok(None) };
        match self.look_at((partition, topic_id), newest.offset).await? {
            Sight::Batch(it) if it.checksum != newest.checksum => {}
            Sight::Nothing => {}
            _ => return Ok(None),
        }
        if self.leader_epoch(partition)? <= newest.leader_epoch {
            return Ok(Some(newest));
        }
        // Whatever lies before this would pass for read.
        let Some(end) = self.end_of_epoch(partition, newest.leader_epoch).await? else {
            return Ok(None);
        };
        // The last shared batch may be under a new leader's high watermark only in a moment.
        let unreplicated = || Error::refused(partition, ErrorCode::OffsetNotAvailable);
        let Some(&shared) = trail.iter().rfind(|it| it.offset < end) else {
            let is_unknown =
                end < trail[0].offset && end > self.offset(partition, OffsetOf::Start).await?;
            return Ok(Some(newest).filter(|_| is_unknown && is_wary));
        };
        let is_as_read = match self.look_at((partition, topic_id), shared.offset).await? {
            Sight::Nothing => return Err(unreplicated()),
            Sight::Batch(it) if it.checksum != shared.checksum => false,
            Sight::Trimmed if end <= self.offset(partition, OffsetOf::Start).await? => true,
            _ => {
                self.end_of_epoch(partition, shared.leader_epoch).await?.is_none_or(|it| it >= end)
            }
        };
        Ok(Some(newest).filter(|_| !is_as_read))
    }

    /// Whether this leader may be wrong to say that a record which was read under `leader_epoch` is
    /// lost. It says so too if it believes a damaged leader epoch at or before that `offset`.
    ///
    /// If the offset may have been passed without a record, `is_record` is false. `may_be_read` says
    /// whether a batch there may be the one that was read, though it has a later epoch.
    pub async fn may_have_kept(
        &self,
        (partition, topic_id): (&TopicPartition, TopicId),
        (leader_epoch, offset): (i32, i64),
        is_record: bool,
        may_be_read: impl Fn(Landmark) -> bool,
    ) -> Result<bool> {
        let log_end = self.end_of_epoch(partition, self.leader_epoch(partition)?).await?;
        Ok(match self.look_at((partition, topic_id), offset).await? {
            Sight::Batch(it) => it.leader_epoch <= leader_epoch || may_be_read(it),
            Sight::Rewritten => true,
            Sight::Gap => is_record,
            // It is above a new leader's high watermark for a moment.
            Sight::Nothing if log_end.is_some_and(|end| offset < end) => {
                return Err(Error::refused(partition, ErrorCode::OffsetNotAvailable));
            }
            Sight::Nothing | Sight::Trimmed | Sight::Unreadable => false,
        })
    }

    fn leader_epoch(&self, partition: &TopicPartition) -> Result<i32> {
        let leader = self.client.metadata().leader(partition);
        Ok(leader.ok_or_else(|| Error::refused(partition, ErrorCode::LeaderNotAvailable))?.epoch)
    }

    async fn look_at(
        &self,
        (partition, topic_id): (&TopicPartition, TopicId),
        offset: i64,
    ) -> Result<Sight> {
        let (current_leader_epoch, from) = (self.leader_epoch(partition)?, Position::at(offset));
        let asked =
            [FetchPartition { partition: partition.clone(), topic_id, current_leader_epoch, from }];
        let bytes = match self.fetch_uncommitted(&asked, ONE_BATCH).await?.swap_remove(0) {
            Ok(FetchOutcome::Records(bytes)) if bytes.is_empty() => return Ok(Sight::Nothing),
            Ok(FetchOutcome::Records(bytes)) => bytes,
            Err(error) if error.is_retriable() => return Err(error),
            Err(error) if error.code() == Some(ErrorCode::OffsetOutOfRange) => {
                let is_trimmed = offset < self.offset(partition, OffsetOf::Start).await?;
                return Ok(if is_trimmed { Sight::Trimmed } else { Sight::Nothing });
            }
            _ => return Ok(Sight::Unreadable),
        };
        let batch = Batches::new(&bytes).next().and_then(Result::ok).filter(|batch| {
            batch.leader_epoch() >= 0 && offset < batch.end_offset() && batch.verify().is_ok()
        });
        Ok(match batch {
            None => Sight::Unreadable,
            Some(batch) if offset < batch.base_offset() => Sight::Gap,
            Some(batch) => Landmark::of(&batch).map_or(Sight::Rewritten, Sight::Batch),
        })
    }

    /// Whether this log has records at or before the place of `lost` whose epoch is later than its
    /// own, and no later than that of `newest`. They were not read, and sort before what was.
    async fn begins_too_early(
        &self,
        partition: &TopicPartition,
        lost: Landmark,
        newest: Landmark,
    ) -> Result<bool> {
        if lost.leader_epoch == newest.leader_epoch {
            return Ok(false);
        }
        let start = self.end_of_epoch(partition, lost.leader_epoch).await?;
        let end = self.end_of_epoch(partition, newest.leader_epoch).await?;
        Ok(start.zip(end).is_some_and(|(start, end)| start <= lost.offset && start < end))
    }
}
