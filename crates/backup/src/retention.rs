//! Keeping a stated time, with fewer points as they age.
//!
//! Thinning takes no moment away, and only lengthens the replay to some. A point's document is
//! deleted first, and a later sweep deletes what no point needs.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use ledgerline_protocol::Epoch;

use crate::chunk::MOST_EPOCHS;
use crate::log::chunk_path;
use crate::points::{INDEXES, POINTS, PointName, index_path};
use crate::stretches::{reach_path, stretch_path};
use crate::{Backup, of_backup};

pub(crate) const DATA: &str = "data";
const MINUTE_MS: u64 = 60_000;
const HOUR_MS: u64 = 60 * MINUTE_MS;
const DAY_MS: u64 = 24 * HOUR_MS;
/// From each age on, the last point of each such period of UTC stays. So a day's end is near one.
const PERIODS_MS: [(u64, u64); 3] =
    [(DAY_MS, DAY_MS), (2 * HOUR_MS, HOUR_MS), (15 * MINUTE_MS, 10 * MINUTE_MS)];

/// Those of these points, oldest first, that stay if every moment of the last `keep` is to be kept.
/// The calendar may have leapt, so all moments after `aged` stay, which is that old in running time.
pub(crate) fn kept(
    points: &[PointName],
    (now_ms, aged): (u64, Option<Epoch>),
    keep: Duration,
) -> Vec<PointName> {
    let horizon_ms = now_ms.saturating_sub(keep.as_millis().try_into().unwrap_or(u64::MAX));
    let is_old = |point: &PointName| point.time_ms <= horizon_ms && Some(point.epoch) <= aged;
    let mut oldest = points.iter().rposition(is_old).unwrap_or(0);
    if planted!("a-backup-drops-its-oldest-point") {
        oldest = points.partition_point(|point| point.time_ms <= horizon_ms).min(points.len() - 1);
    }
    let stays = |&(index, point): &(usize, &PointName)| {
        let age_ms = now_ms.saturating_sub(point.time_ms);
        let period = PERIODS_MS.iter().find(|(from_ms, _)| age_ms >= *from_ms);
        let Some(((_, period_ms), next)) = period.zip(points.get(index + 1)) else { return true };
        // No build may be able to replay across the checkpoint from which a hotfix started.
        let is_at_change = point.is_first || next.is_first;
        index == oldest || is_at_change || point.time_ms / period_ms != next.time_ms / period_ms
    };
    points.iter().enumerate().skip(oldest).filter(stays).map(|(_, point)| *point).collect()
}

impl Backup {
    /// Deletes what no point needs. A file stays for `grace`, since another follower may be about to
    /// name it.
    pub(crate) async fn sweep(&self, grace: Duration) -> Result<()> {
        let newest = self.files.list(POINTS).await?.iter().map(|object| object.written).max();
        let stale = newest.and_then(|it| it.checked_sub(grace)).unwrap_or(SystemTime::UNIX_EPOCH);
        let mut listed = self.files.once().list(DATA).await?;
        listed.extend(self.files.once().list(INDEXES).await?);
        let points = self.points().await?;
        let Some(&oldest) = points.first() else { return Ok(()) };

        let (mut needed, mut known) = (HashSet::new(), HashMap::new());
        let mut segments_from = Epoch(u64::MAX);
        for name in points {
            let mut contents = self.point(name).await?.contents;
            self.read_indexes(&mut contents, &mut known).await?;
            needed.extend(contents.indexes.iter().map(index_path));
            let files = contents.files(&self.files).map_err(of_backup)?;
            needed.extend(files.into_iter().map(|file| file.path));
            segments_from = segments_from.min(contents.manifest.segment_epochs().start);
        }
        listed.retain(|object| object.written < stale && !needed.contains(&object.path));

        let mut doomed = Vec::from_iter(listed.into_iter().map(|object| object.path));
        let segments = self.store.segments_of(Epoch(0)..segments_from).await?;
        doomed.extend(segments.into_iter().map(|file| file.path));
        let log_from = Epoch(oldest.epoch.0.saturating_sub(MOST_EPOCHS));
        doomed.extend(self.chunks_before(&chunk_path(oldest.stretch, log_from)).await?);
        let folders = doomed.iter().filter_map(|path| Some(path.rsplit_once('/')?.0.to_owned()));
        let folders = BTreeSet::from_iter(folders);
        self.files.once().delete(doomed).await?;
        for number in self.stretches().await?.into_iter().filter(|&it| it < oldest.stretch) {
            self.files.delete(vec![reach_path(number), stretch_path(number)]).await?;
        }
        self.files.delete(self.reruns_before(oldest.stretch, oldest.epoch).await?).await?;
        for folder in folders {
            self.files.tidy(&folder, stale).await?;
        }
        Ok(())
    }

    /// The chunks whose paths sort before `end`. It lists none of the many later folders.
    async fn chunks_before(&self, end: &str) -> Result<Vec<String>> {
        let (mut chunks, is_early) = (Vec::new(), |path: &String| path.as_str() < end);
        for stretch in self.files.list_folders("log").await?.into_iter().filter(is_early) {
            for folder in self.files.list_folders(&stretch).await?.into_iter().filter(is_early) {
                let listed = self.files.once().list(&folder).await?;
                chunks.extend(listed.into_iter().map(|object| object.path).filter(is_early));
            }
        }
        Ok(chunks)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEEP: Duration = Duration::from_millis(35 * DAY_MS);

    #[test]
    fn a_leap_of_the_calendar_takes_no_moment_away() {
        let point = |(epoch, day): (u64, u64)| PointName {
            stretch: 0,
            epoch: Epoch(epoch),
            time_ms: day * DAY_MS,
            is_first: false,
        };
        let points = [(1, 20_000), (2, 20_001), (3, 20_002), (4, 21_000)].map(point);
        assert!(kept(&points, (21_000 * DAY_MS, None), KEEP) == points);
    }

    #[test]
    fn forty_days_of_points_thin_out_and_still_cover_the_stated_time() {
        let (mut points, start_ms) = (Vec::new(), 20_000 * DAY_MS);
        for minute in 0..40 * 24 * 60 {
            let (time_ms, is_first) = (start_ms + minute * MINUTE_MS, minute % 10_007 == 0);
            points.push(PointName { stretch: 0, epoch: Epoch(minute), time_ms, is_first });
            points = kept(&points, (time_ms, minute.checked_sub(35 * 24 * 60).map(Epoch)), KEEP);
            assert!(points[0].time_ms <= start_ms.max(time_ms - 35 * DAY_MS), "minute {minute}");
            // A build's last point stays beside the next one's first, and is the only extra.
            let last_points =
                points.iter().filter(|point| point.epoch.0 % 10_007 == 10_006).count();
            assert!(points[0].time_ms + 36 * DAY_MS >= time_ms && points.len() - last_points < 95);
            assert_eq!(points.last().unwrap().time_ms, time_ms);
        }
        let minutes = Vec::from_iter(points.iter().map(|point| point.epoch.0));
        assert!((1..=5).all(|build| minutes.contains(&(build * 10_007))), "{minutes:?}");
        assert!((1..=5).all(|build| minutes.contains(&(build * 10_007 - 1))), "{minutes:?}");
        assert!((6..=40).all(|day| minutes.contains(&(day * 24 * 60 - 1))), "{minutes:?}");
    }
}
