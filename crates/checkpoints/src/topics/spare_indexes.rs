//! Giving a second copy of their indexes to segments that lack one: those that release 0.2 wrote,
//! and those that a restore has copied from a backup.

use std::collections::BTreeSet;

use bytes::Bytes;
use rand::seq::SliceRandom;
use xxhash_rust::xxh3::xxh3_64;

use super::segment::{SegmentName, copy_indexes};
use super::{Catalog, SPARE_SUFFIX, Shelf};
use crate::Result;
use crate::objects::spawn_blocking;

impl Shelf {
    /// Copies the indexes that these catalogs lead to, unless that has been done. It reads each
    /// segment that lacks the copy once, and any number of nodes may be at it together.
    pub async fn spare_all_indexes(&self, catalogs: &[Catalog]) -> Result<()> {
        let links = catalogs.iter().flat_map(Catalog::newest_first);
        let height = links.map(|link| link.height).max().unwrap_or(0);
        // A store with an underlay lasts only for one replay.
        if height == 0 || self.objects.underlay.is_some() {
            return Ok(());
        }
        // Finding the segments below taller trees takes many reads, so success leaves a mark.
        let partitions = BTreeSet::from_iter(catalogs.iter().map(Catalog::partition));
        let ids =
            String::from_iter(partitions.iter().map(|id| format!("{} {}\n", id.topic, id.index)));
        let mark = format!("{}/{:016x}.complete", self.spares, xxh3_64(ids.as_bytes()));
        if self.objects.once().get(&mark).await?.is_some() {
            return Ok(());
        }
        let spare_of = |segment: &SegmentName| segment.path(&self.spares) + SPARE_SUFFIX;
        let listed = self.objects.once().list(&self.spares).await?.into_iter();
        let spares = BTreeSet::from_iter(listed.map(|object| object.path));
        let mut lacking = Vec::from_iter(self.segments_with_indexes(catalogs).await?);
        lacking.retain(|segment| !spares.contains(&spare_of(segment)));
        lacking.shuffle(&mut rand::rng());
        for segment in lacking {
            if self.objects.once().get(&spare_of(&segment)).await?.is_none()
                && let Some(bytes) = self.objects.once().get(&segment.path(&self.folder)).await?
                && let Some(copy) = spawn_blocking(move || copy_indexes(&bytes)).await
            {
                self.objects.upload(&spare_of(&segment), copy).await?;
            }
        }
        if height > 1 {
            self.objects.once().put(&mark, Bytes::new()).await?;
        }
        Ok(())
    }

    async fn segments_with_indexes(&self, catalogs: &[Catalog]) -> Result<BTreeSet<SegmentName>> {
        let mut segments = BTreeSet::new();
        for catalog in catalogs {
            let mut unvisited = catalog.newest_first();
            while let Some(link) = unvisited.pop() {
                if link.height == 0 || link.end <= catalog.offsets().start {
                    continue;
                }
                segments.insert(link.segment);
                if link.height > 1 {
                    match self.index(link).await {
                        Err(error) if error.is_damage() => {}
                        index => unvisited.extend(index?.iter()),
                    }
                }
            }
        }
        Ok(segments)
    }
}
