//! A *point* is a checkpoint in the backup. It counts once its document exists, which is written last.

use std::collections::HashMap;

use anyhow::Result;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_checkpoints::{Contents, DataFile, Documents, Index};
use ledgerline_protocol::Epoch;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Backup, Damage, of_backup};

pub(crate) const POINTS: &str = "points";
pub(crate) const INDEXES: &str = "indexes";
/// Indexes are small, and the backup may be far away.
pub(crate) const INDEXES_AT_ONCE: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct PointName {
    pub stretch: u32,
    pub epoch: Epoch,
    pub time_ms: u64,
    /// Whether it is the first of its stretch, configuration or build, or a handover. Thinning spares it, and the
    /// point before it.
    pub is_first: bool,
}

impl PointName {
    pub fn path(&self) -> String {
        let (PointName { stretch, epoch, time_ms, .. }, first) = (self, self.is_first);
        let mark = if first { "-first" } else { "" };
        format!("{POINTS}/{stretch:06}-{:020}-{time_ms:014}{mark}.json", epoch.0)
    }

    fn parse(stem: &str) -> Option<PointName> {
        let mut fields = stem.split('-');
        Some(PointName {
            stretch: fields.next()?.parse().ok()?,
            epoch: Epoch(fields.next()?.parse().ok()?),
            time_ms: fields.next()?.parse().ok()?,
            is_first: fields.next().is_some(),
        })
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PointDocument {
    pub contents: Contents,
    /// The bundle that covers it.
    pub documents: u64,
    /// How often operators had let a replay change results.
    pub waivers: u64,
    /// The earlier points that were kept when it was written, so that the loss of one shows.
    pub kept: Vec<PointName>,
    /// For how long followers had run since some earlier points.
    #[serde(default)]
    pub ages: Vec<(Epoch, u64)>,
    /// Whether the backup had the ledger's settings by then, so that their loss is noticed.
    #[serde(default)]
    pub has_settings: bool,
    /// Likewise for its standing, and the time that it keeps.
    #[serde(default)]
    pub has_standing: bool,
}

/// A checkpoint in a backup, with all that a replay needs beside the order log.
pub struct Point {
    /// Its manifest and indexes.
    pub contents: Contents,
    /// The identity, configurations and verdicts.
    pub documents: Documents,
    /// Its files, the segments of topics included.
    pub files: Vec<DataFile>,
}

/// A checkpoint that was disputed is made again under the same names, so the content is in the name.
pub(crate) fn index_path(index: &Index) -> String {
    let name = index.path.rsplit('/').next().unwrap_or_default().trim_end_matches(".json");
    format!("{INDEXES}/{name}.{:016x}.json", index.checksum)
}

/// A ledger may have one bundle for years, and no moment can be restored without it. So it has a spare.
pub(crate) fn documents_paths(checksum: u64) -> [String; 2] {
    ["", ".copy"].map(|mark| format!("documents/{checksum:016x}{mark}.json"))
}

impl Backup {
    /// Oldest first.
    pub(crate) async fn points(&self) -> Result<Vec<PointName>> {
        let listed = self.files.list(POINTS).await?;
        let names = listed.iter().filter_map(|object| {
            PointName::parse(object.stem()).filter(|name| name.path() == object.path)
        });
        Ok(names.filter(|name| self.fence().is_none_or(|fence| *name <= fence.point)).collect())
    }

    /// A point's document. Its indexes lack their bytes.
    pub(crate) async fn point(&self, name: PointName) -> Result<PointDocument> {
        let point: PointDocument = self.files.read(&name.path()).await.map_err(of_backup)?;
        match point.contents.manifest.epoch() == name.epoch {
            true => Ok(point),
            false => Err(of_backup(self.files.corrupt(&name.path(), "it is of another epoch"))),
        }
    }

    /// The document of the newest point that is not damaged.
    pub(crate) async fn newest_whole_point(&self) -> Result<Option<PointDocument>> {
        for name in self.points().await?.into_iter().rev() {
            match self.point(name).await {
                Err(error) if error.is::<Damage>() => {}
                point => return point.map(Some),
            }
        }
        Ok(None)
    }

    /// Gives the indexes their bytes. `known` holds those of the point before, and then of this one.
    pub(crate) async fn read_indexes(
        &self,
        contents: &mut Contents,
        known: &mut HashMap<u64, Bytes>,
    ) -> Result<()> {
        let mut reads = Vec::new();
        for index in &mut contents.indexes {
            match known.get(&index.checksum) {
                Some(bytes) => index.bytes = bytes.clone(),
                None => reads.push(self.read_index(index)),
            }
        }
        stream::iter(reads).buffer_unordered(INDEXES_AT_ONCE).try_collect::<()>().await?;
        *known = contents.indexes.iter().map(|it| (it.checksum, it.bytes.clone())).collect();
        Ok(())
    }

    pub(crate) async fn read_index(&self, index: &mut Index) -> Result<()> {
        index.bytes = self.checked(&index_path(index), index.checksum).await?;
        Ok(())
    }

    pub(crate) async fn documents(&self, checksum: u64) -> Result<Documents> {
        let [path, spare] = documents_paths(checksum);
        let bytes = match self.checked(&path, checksum).await {
            Err(error) if error.is::<Damage>() => {
                self.checked(&spare, checksum).await.or(Err(error))
            }
            read => read,
        };
        self.files.decode(&path, &bytes?).map_err(of_backup)
    }

    pub(crate) async fn checked(&self, path: &str, checksum: u64) -> Result<Bytes> {
        let bytes = self.files.get(path).await.map_err(of_backup)?;
        match xxh3_64(&bytes) == checksum {
            true => Ok(bytes),
            false => Err(of_backup(self.files.corrupt(path, "it fails its checksum"))),
        }
    }
}
