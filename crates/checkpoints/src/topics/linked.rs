//! Which segments a checkpoint needs, for copying it and for checking a copy.

use std::collections::{BTreeSet, HashSet};
use std::ops::Range;

use futures::{StreamExt, stream};
use ledgerline_protocol::Epoch;

use super::segment::SegmentName;
use crate::objects::REQUESTS_AT_ONCE;
use crate::{CheckpointStore, DataFile, Documents, Files, Manifest, Result, document};

pub(crate) const HOLES: &str = "holes.json";

/// The paths of segments that catalogs link to, and that are lost for good.
pub type Holes = BTreeSet<String>;

impl Files {
    /// The [holes](CheckpointStore::holes) of the ledger that has these documents.
    pub fn holes_in(&self, documents: &Documents) -> Result<Holes> {
        let holes = documents.get(HOLES).map(|text| self.decode(HOLES, text.as_bytes()));
        Ok(holes.transpose()?.unwrap_or_default())
    }
}

impl DataFile {
    /// If it is a segment, the checkpoint that has saved it.
    pub fn segment_epoch(&self) -> Option<Epoch> {
        Some(SegmentName::parse(&self.path, self.path.rsplit_once('/')?.0)?.epoch)
    }
}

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

    /// The segments that the ledger has lacked from its start, as its operator accepted.
    pub async fn holes(&self) -> Result<Holes> {
        Ok(self.objects.find(HOLES).await?.unwrap_or_default())
    }

    /// Records them in the store of a ledger that is about to be created.
    pub async fn note_holes(&self, holes: &Holes) -> Result<()> {
        match holes.is_empty() {
            true => self.objects.delete(vec![HOLES.into()]).await,
            false => self.objects.put(HOLES, document::encode(holes)).await,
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
