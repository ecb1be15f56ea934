//! Dropping a shelf's oldest records. A segment holds many partitions, so all are cut at one epoch.
//!
//! It takes three steps, so that no catalog ever links to a deleted segment: somebody finds the
//! cut, every catalog is trimmed to it, and the segments go once no kept checkpoint has an
//! untrimmed catalog. Only the first and the last list the shelf.

use std::time::Duration;

use ledgerline_config::LedgerSettings;
use ledgerline_protocol::Epoch;

use super::segment::SegmentName;
use super::{Catalog, Link, SPARE_SUFFIX, Shelf};
use crate::Result;

/// How much of a shelf is kept. Whichever limit is reached first applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TopicRetention {
    /// Counted from the checkpoint that saved a record. Producers' clocks have no say.
    pub age: Duration,
    /// What all the shelf's segments may take in the checkpoint store.
    pub bytes: u64,
}

impl Default for TopicRetention {
    fn default() -> Self {
        TopicRetention { age: Duration::from_secs(7 * 24 * 60 * 60), bytes: u64::MAX }
    }
}

impl TopicRetention {
    /// What a ledger's settings ask for. While those are unknown, everything is kept.
    pub fn of(settings: Option<LedgerSettings>) -> Self {
        let seconds = settings.as_ref().map_or(u64::MAX, |known| known.retention_seconds);
        let mib = settings.and_then(|known| known.retention_mib).unwrap_or(u64::MAX);
        TopicRetention { age: Duration::from_secs(seconds), bytes: mib.saturating_mul(1 << 20) }
    }
}

impl Shelf {
    /// The oldest epoch whose segments `retention` keeps at the calendar time `now_ms`. It is no
    /// later than `needed`, the oldest checkpoint whose records the ledger itself may want.
    ///
    /// The calendar may have leapt. So only segments up to the epoch `aged` can be too old, which is
    /// the latest that the ledger has outlived by the retention in running time.
    pub async fn find_cut(
        &self,
        retention: TopicRetention,
        (now_ms, aged): (u64, Option<Epoch>),
        needed: Epoch,
    ) -> Result<Epoch> {
        let mut kept_bytes = 0u64;
        let is_surplus = |(name, bytes): &(SegmentName, u64)| {
            kept_bytes = kept_bytes.saturating_add(*bytes);
            let age = Duration::from_millis(now_ms.saturating_sub(name.time_ms));
            // After a leap, the calendar stands still until real time has caught up with it.
            let has_stood_still = name.time_ms == now_ms && name.epoch < needed;
            let is_old = Some(name.epoch) <= aged && (age > retention.age || has_stood_still);
            // A segment of an unknown time goes with the next one that is too old.
            name.time_ms > 0 && is_old || kept_bytes > retention.bytes
        };
        let newest_surplus = self.segments().await?.into_iter().rev().find(is_surplus);
        let cut = newest_surplus.map_or(0, |(name, _)| name.epoch.0.saturating_add(1));
        Ok(Epoch(cut).min(needed))
    }

    /// The catalog without the records that were saved before the epoch `cut`. It starts where those
    /// end, so a reader that has had them all is in range, even if a gap follows.
    pub async fn trim(&self, catalog: &Catalog, cut: Epoch) -> Result<Catalog> {
        let mut start = catalog.offsets().start;
        let is_kept = |link: &Link| {
            start = if link.segment.epoch < cut { start.max(link.end) } else { start };
            link.end > start
        };
        self.next_block(&mut catalog.newest_first(), is_kept).await?;
        Ok(catalog.starting_at(start))
    }

    /// Deletes the segments that were saved before the epoch `cut`, and returns their size.
    pub async fn delete_before(&self, cut: Epoch) -> Result<u64> {
        let spares =
            self.objects.once().list(&self.spares).await?.into_iter().map(|spare| spare.path);
        let is_doomed = |path: &String| {
            let name = path.strip_suffix(SPARE_SUFFIX);
            name.and_then(|name| SegmentName::parse(name, &self.spares))
                .is_some_and(|name| name.epoch < cut)
        };
        self.objects.once().delete(spares.filter(is_doomed).collect()).await?;
        let mut doomed = self.segments().await?;
        doomed.retain(|(name, _)| name.epoch < cut);
        self.objects
            .once()
            .delete(doomed.iter().map(|(name, _)| name.path(&self.folder)).collect())
            .await?;
        Ok(doomed.iter().map(|(_, bytes)| bytes).sum())
    }

    /// The segments that were saved after `epoch`, and their spare indexes.
    pub(crate) async fn paths_after(&self, epoch: Epoch) -> Result<Vec<String>> {
        let mut paths = Vec::new();
        for folder in [&self.folder, &self.spares] {
            let listed =
                self.objects.once().list(folder).await?.into_iter().map(|object| object.path);
            paths.extend(listed.filter(|path| {
                let name = SegmentName::parse(path.trim_end_matches(SPARE_SUFFIX), folder);
                name.is_some_and(|name| name.epoch > epoch)
            }));
        }
        Ok(paths)
    }

    /// Each with its size, oldest first.
    async fn segments(&self) -> Result<Vec<(SegmentName, u64)>> {
        let listed = self.objects.once().list(&self.folder).await?.into_iter();
        Ok(listed
            .filter_map(|it| Some((SegmentName::parse(&it.path, &self.folder)?, it.bytes)))
            .collect())
    }
}
