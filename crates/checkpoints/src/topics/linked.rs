//! Which segments a checkpoint needs, for copying it and for checking a copy.

use std::collections::{BTreeSet, HashSet};
use std::ops::Range;

use futures::{StreamExt, stream};
use ledgerline_protocol::Epoch;

use super::segment::SegmentName;
use crate::objects::REQUESTS_AT_ONCE;
use crate::{CheckpointStore, DataFile, Manifest, Result};

/// The indexes of segments that have been followed already, by segment and position.
#[derive(Default)]
pub struct FollowedLinks(HashSet<(u64, u64)>);

impl Manifest {
    /// The checkpoints whose segments its catalogs may link to.
    pub fn segment_epochs(&self) -> Range<Epoch> {
        let cuts = self.topics.iter().filter(|it| !it.partitions.is_empty()).map(|it| it.cut);
        cuts.min().unwrap_or(self.epoch().next())..self.epoch().next()
    }
}

impl CheckpointStore {
    /// The segments that the checkpoints of these epochs have saved.
    pub async fn segments_of(&self, epochs: Range<Epoch>) -> Result<Vec<DataFile>> {
        if epochs.is_empty() {
            return Ok(Vec::new());
        }
        let folder = self.topics_shelf(0).folder;
        let edge = |epoch: Epoch| format!("{folder}/{:020}", epoch.0);
        let objects = self.objects.once();
        let listed = objects.list_between(&folder, edge(epochs.start)..edge(epochs.end));
        let paths = listed.await?.into_iter().map(|object| object.path);
        let paths = paths.filter(|path| SegmentName::parse(path, &folder).is_some());
        Ok(paths.map(DataFile::named).collect())
    }

    /// Fails as for a missing file unless `files` hold every segment that a checkpoint links to.
    pub async fn check_segments(&self, manifest: &Manifest, files: &[DataFile]) -> Result<()> {
        let held = HashSet::<&str>::from_iter(files.iter().map(|file| file.path.as_str()));
        let linked = self.linked_segments(manifest, &mut FollowedLinks::default()).await?;
        match linked.iter().find(|segment| !held.contains(segment.path.as_str())) {
            Some(lost) => Err(self.objects.missing(&lost.path)),
            None => Ok(()),
        }
    }

    /// The segments that a checkpoint's catalogs link to, whether or not they are there. It passes
    /// over the indexes that it has `followed` before, and those in damaged segments.
    pub async fn linked_segments(
        &self,
        manifest: &Manifest,
        followed: &mut FollowedLinks,
    ) -> Result<Vec<DataFile>> {
        let (shelf, mut names) = (&self.topics_shelf(0), BTreeSet::new());
        // Each link with its partition's first offset.
        let mut level = Vec::new();
        for shard in manifest.layout.all_shards() {
            for catalog in self.catalogs_at(manifest, shard).await? {
                let start = catalog.offsets().start;
                level.extend(catalog.newest_first().into_iter().map(|link| (link, start)));
            }
        }
        while !level.is_empty() {
            level.retain(|(link, start)| link.end > *start);
            names.extend(level.iter().map(|(link, _)| link.segment));
            names.extend(level.iter().filter_map(|(link, _)| link.lender()));
            level.retain(|(link, _)| {
                link.height > 0 && followed.0.insert((link.segment.digest, link.position))
            });
            let reads = stream::iter(std::mem::take(&mut level))
                .map(|(link, start)| async move { (shelf.index(link).await, start) });
            let mut reads = reads.buffered(REQUESTS_AT_ONCE);
            while let Some((index, start)) = reads.next().await {
                match index {
                    Err(error) if error.is_damage() => {}
                    index => level.extend(index?.iter().map(|&link| (link, start))),
                }
            }
        }
        Ok(names.iter().map(|name| DataFile::named(name.path(&shelf.folder))).collect())
    }
}
