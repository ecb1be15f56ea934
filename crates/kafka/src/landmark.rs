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
        let is_plain = leader_epoch >= 0 && !batch.is_control() && !batch.may_be_rewritten();
        Some(Landmark { leader_epoch, offset, checksum: batch.checksum().filter(|_| is_plain)? })
    }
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
        let leader = self.client.metadata().leader(partition);
        let leaderless = || Error::refused(partition, ErrorCode::LeaderNotAvailable);
        let current_leader_epoch = leader.ok_or_else(leaderless)?.epoch;
        for &landmark in landmarks.iter().rev() {
            let Landmark { leader_epoch, offset, checksum } = landmark;
            let (partition, from) = (partition.clone(), Position::at(offset));
            let asked = [FetchPartition { partition, topic_id, current_leader_epoch, from }];
            let bytes = match self.fetch_uncommitted(&asked, ONE_BATCH).await?.swap_remove(0) {
                Ok(FetchOutcome::Records(bytes)) => bytes,
                Err(error) if error.is_retriable() => return Err(error),
                Err(error) if error.code() == Some(ErrorCode::OffsetOutOfRange) => {
                    if offset < self.offset(&asked[0].partition, OffsetOf::Start).await? {
                        return Ok(None);
                    }
                    Default::default()
                }
                // Damage and denials prove nothing, and the reader meets them by itself.
                _ => continue,
            };
            // No leader loses what it has committed in its own term.
            if bytes.is_empty() && current_leader_epoch <= leader_epoch {
                return Ok(Some(landmark));
            }
            let batch = Batches::new(&bytes).next().and_then(Result::ok).filter(|batch| {
                (batch.base_offset()..batch.end_offset()).contains(&offset)
                    && batch.verify().is_ok()
            });
            match batch.as_ref().and_then(Landmark::of) {
                Some(found) if found.checksum == checksum => return Ok(None),
                Some(found) if found.leader_epoch == leader_epoch => return Ok(Some(landmark)),
                Some(found) if found.leader_epoch < leader_epoch && is_synced => {
                    return Ok(Some(landmark));
                }
                _ => {}
            }
            let newest = landmarks[landmarks.len() - 1];
            if is_synced && self.begins_too_early(&asked[0].partition, landmark, newest).await? {
                return Ok(Some(newest));
            }
        }
        Ok(None)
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
