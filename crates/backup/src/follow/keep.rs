//! For how long a backup keeps every moment. It records that, so that no follower's flag decides alone.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use ledgerline_checkpoints::Files;
use serde::{Deserialize, Serialize};

use super::Follower;
use crate::Backup;

pub(crate) const KEEP: &str = "keep.json";
const USUAL: Duration = Duration::from_secs(35 * 86_400);

/// What a follower asks of the time for which its backup keeps every moment.
#[derive(Clone, Copy, Debug)]
pub enum Keep {
    /// It stays as it is. A new backup keeps 35 days.
    Unchanged,
    /// It is lengthened to this, unless it is longer.
    AtLeast(Duration),
    /// It becomes this when the follower starts, even if moments are then deleted.
    Exactly(Duration),
}

#[derive(Serialize, Deserialize)]
struct Kept {
    seconds: u64,
}

impl Backup {
    /// For how long it keeps every moment. Earlier releases did not record that.
    pub async fn keep(&self) -> Result<Option<Duration>> {
        Ok(self.find_whole::<Kept>(KEEP).await?.map(|kept| Duration::from_secs(kept.seconds)))
    }

    /// Its last follower kept at least this, or it would have deleted the oldest point.
    async fn evident_keep(&self) -> Result<Duration> {
        Ok(match self.points().await?[..] {
            [_, second, .., newest] => {
                Duration::from_secs(newest.time_ms.saturating_sub(second.time_ms).div_ceil(1000))
            }
            _ => Duration::ZERO,
        })
    }
}

impl Follower {
    /// Records what this follower may change of that time, and returns the time that counts.
    pub(super) async fn settle_keep(&self) -> Result<Duration> {
        let recorded = self.backup.keep().await?;
        let asked = match self.settings.keep {
            Keep::Unchanged => None,
            Keep::AtLeast(asked) | Keep::Exactly(asked) => Some(asked),
        };
        let is_start = !self.has_settled_keep.load(Relaxed);
        let keep = match (self.settings.keep, recorded) {
            (Keep::Exactly(asked), _) if is_start => asked,
            (_, Some(recorded)) => recorded.max(asked.unwrap_or_default()),
            (_, None) => self.backup.evident_keep().await?.max(asked.unwrap_or(USUAL)),
        };
        let seconds = keep.as_secs();
        if recorded.map(|recorded| recorded.as_secs()) != Some(seconds)
            || self.backup.files.lacks_original(KEEP)
        {
            self.clearance().await;
            self.backup.files.put(KEEP, Files::encode(&Kept { seconds })).await?;
        }
        if is_start && asked.is_some_and(|asked| asked < keep) {
            tracing::warn!(
                "the backup keeps {seconds} s, and a shorter --keep has no effect. To delete its older \
                 moments, add --accept-data-loss for one start"
            );
        }
        self.has_settled_keep.store(true, Relaxed);
        Ok(keep)
    }
}
