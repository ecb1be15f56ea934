//! Checking that the backup's location holds what a follower has written.
//!
//! An older copy that is mounted in the backup's place has its root and takes writes, but lacks the
//! chunks since it was made. So a follower looks for its chunks again before it notes an end. If a
//! location holds the chunk of a noted end, it therefore holds all chunks before that.

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use ledgerline_protocol::Epoch;

use super::{Follower, Session};
use crate::Damage;
use crate::fence::Absent;
use crate::log::{chunk_path, log_folder};
use crate::points::PointName;
use crate::stretches::{Reach, Stretch, reach_path, stretch_path};

impl Session {
    /// The backup's end, once the location has shown the chunks up to there. If it lacks one, the
    /// session ends.
    pub(super) async fn shown_reach(&self) -> Result<Reach> {
        let reach = self.reach.borrow().clone();
        let (backup, paths) = (&self.follower.backup, self.unshown.lock().clone());
        let found = try_join_all(paths.iter().map(|path| backup.files.has(path))).await?;
        let has_all = !found.contains(&false) || planted!("a-follower-trusts-its-mount");
        if !has_all {
            tracing::warn!("{} has lost its last epochs, or is an older copy", backup.url());
            self.follower.found_absent.notify_waiters();
        }
        ensure!(has_all, Absent(backup.url().into()));
        let earlier = &paths[..paths.len().saturating_sub(1)];
        self.unshown.lock().retain(|path| !earlier.contains(path));
        Ok(reach)
    }
}

impl Follower {
    /// The path of the chunk that holds an epoch, unless that is missing or damaged.
    pub(super) async fn path_of(&self, stretch: u32, epoch: Epoch) -> Result<Option<String>> {
        match self.backup.log(stretch).chunk_with(epoch, epoch).await {
            Ok(chunk) => Ok(Some(chunk_path(stretch, chunk.head.first))),
            Err(error) if error.is::<Damage>() => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Moves a stretch's noted end back to its last chunk, if the one that it names is missing. A
    /// follower may have noted it in an older copy, just after it had checked the original.
    pub(super) async fn correct_noted_end(&self, stretch: u32) -> Result<()> {
        let backup = &self.backup;
        let Some(mut reach) = backup.find_whole::<Reach>(&reach_path(stretch)).await? else {
            return Ok(());
        };
        let noted = reach.cursor.epoch();
        // No restore needs the epochs before the oldest point, and a sweep deletes them.
        let is_needless = |oldest: &PointName| oldest.stretch == stretch && oldest.epoch >= noted;
        if self.path_of(stretch, noted).await?.is_some()
            || backup.points().await?.first().is_some_and(is_needless)
        {
            return Ok(());
        }
        let names = backup.chunks_in(&log_folder(stretch)).await?;
        let cursor = match names.into_iter().rfind(|&first| first <= noted) {
            Some(first) => backup.chunk(stretch, first).await.map(|chunk| chunk.head.after),
            None => backup.files.read::<Stretch>(&stretch_path(stretch)).await.map(|own| own.start),
        };
        let cursor = match cursor {
            // That is no older copy, and `backup verify` names the damage.
            Err(error) if error.is_damage() => return Ok(()),
            cursor => cursor?,
        };
        if cursor.epoch() >= noted {
            return Ok(());
        }
        tracing::warn!("the backup ends at epoch {}, and not at {noted}", cursor.epoch());
        reach.is_disputed |= reach.point.is_some() && self.is_forgotten(&reach).await?;
        reach.reported = reach.reported.min(cursor.epoch());
        reach.current_to_ms = cursor.true_to_ms();
        self.note_reach(stretch, &Reach { cursor, ..reach }).await
    }
}
