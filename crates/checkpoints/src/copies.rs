//! Second copies, so that losing any one object neither stops a ledger nor makes it forget a decision.
//!
//! ```text
//! copies/PATH       of a document
//! data/SLOTS/*.copy of a file of results, keys or topics, which is collected together with it
//! ```
//!
//! The original always counts, and it alone settles a conditional write. A copy is written after
//! its original was created, and deleted before it. So a copy without an original shows a loss.
//!
//! A reader would take a lost *decision* for one that was never made, so it asks for the copy too.
//! The *indexes* of parts and layers are found by listing, and are put back by a node that misses one.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use xxhash_rust::xxh3::xxh3_64;

use super::objects::{Objects, REQUESTS_AT_ONCE};
use super::{
    CONFIGURATIONS, CheckpointStore, IDENTITY, LAYERS, ORDER_LOG, PARTS, POISON, Result, document,
};

const COPIES: &str = "copies";

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Decision,
    Index,
}

/// The documents that have a copy, by their top folder and the ends of their paths.
const COPIED: [(&str, &[&str], Kind); 12] = [
    ("", &[IDENTITY, ORDER_LOG, "losses.json", "final.json", "all-published.json"], Kind::Decision),
    (CONFIGURATIONS, &[".proposal.json", ".verdict.json", ".indexing.json"], Kind::Decision),
    (POISON, &[".case.json", ".finding.json"], Kind::Decision),
    ("answers", &["/accepted.json"], Kind::Decision),
    ("created", &[".json"], Kind::Decision),
    ("old-gaps", &[".json"], Kind::Decision),
    ("ended-timelines", &[".json"], Kind::Decision),
    ("foundings", &[".json"], Kind::Decision),
    ("locations", &[""], Kind::Decision),
    ("moves", &[""], Kind::Decision),
    (PARTS, &[".json"], Kind::Index),
    (LAYERS, &[".json"], Kind::Index),
];

fn folder_of(path: &str) -> &str {
    path.split_once('/').map_or("", |(folder, _)| folder)
}

fn kind_of(path: &str) -> Option<Kind> {
    let (_, endings, kind) = COPIED.iter().find(|(folder, ..)| *folder == folder_of(path))?;
    endings.iter().any(|ending| path.ends_with(ending)).then_some(*kind)
}

/// Where the copy of a document, or of a folder of them, lies.
pub(super) fn copy_of(path: &str) -> String {
    format!("{COPIES}/{path}")
}

/// A file under `data/`, and its copy.
pub(super) fn copies_of(path: &str) -> [String; 2] {
    [path.into(), format!("{path}.copy")]
}

impl Objects {
    /// A whole object, or `None` if there is none.
    pub async fn get(&self, path: &str) -> Result<Option<Bytes>> {
        match self.get_one(path).await? {
            None if kind_of(path) == Some(Kind::Decision) => self.put_back(path).await,
            found => Ok(found),
        }
    }

    /// Writes an object durably, all or nothing.
    pub async fn put(&self, path: &str, bytes: Bytes) -> Result<()> {
        self.put_one(path, bytes.clone()).await?;
        self.write_copy(path, bytes).await
    }

    /// Writes an object unless there is one, and returns what it then holds.
    ///
    /// Callers compare contents, since a retried request can collide with its own first try.
    pub async fn create(&self, path: &str, mut bytes: Bytes) -> Result<Bytes> {
        if kind_of(path) == Some(Kind::Decision) {
            bytes = self.get_one(&copy_of(path)).await?.unwrap_or(bytes);
        }
        let first = self.create_one(path, bytes).await?;
        self.write_copy(path, first.clone()).await.map(|()| first)
    }

    /// Deletes those of these objects that are there.
    pub async fn delete(&self, paths: Vec<String>) -> Result<()> {
        let copied = Vec::from_iter(paths.iter().filter(|path| kind_of(path).is_some()));
        self.delete_each(copied.iter().map(|path| copy_of(path)).collect()).await?;
        for folder in BTreeSet::from_iter(copied.iter().map(|path| copy_of(folder_of(path)))) {
            self.settle(&folder).await?;
        }
        self.delete_each(paths).await
    }

    /// Some bytes of a file under `data/`, from whichever copy has them with this checksum.
    pub async fn get_checked(&self, path: &str, range: Range<u64>, checksum: u64) -> Result<Bytes> {
        let mut damage = None;
        for copy in copies_of(path) {
            let error = match self.get_range(&copy, range.clone()).await {
                Ok(bytes) if xxh3_64(&bytes) == checksum => return Ok(bytes),
                Ok(_) => self.corrupt(&copy, "some of it has a wrong checksum"),
                Err(error) if error.is_damage() => error,
                Err(outage) => return Err(outage),
            };
            damage.get_or_insert(error);
        }
        Err(damage.unwrap_or_else(|| self.missing(path)))
    }

    async fn write_copy(&self, path: &str, bytes: Bytes) -> Result<()> {
        // An empty index only marks a layer as abandoned.
        let is_sound = || !path.ends_with(".json") || document::is_whole(&bytes);
        if kind_of(path).is_some() && is_sound() {
            self.put_one(&copy_of(path), bytes).await?;
        }
        Ok(())
    }

    /// What a missing document held, if it has a copy.
    async fn put_back(&self, path: &str) -> Result<Option<Bytes>> {
        let Some(copy) = self.get_one(&copy_of(path)).await? else { return Ok(None) };
        // Both may have been written since the first look.
        if let Some(original) = self.get_one(path).await? {
            return Ok(Some(original));
        }
        tracing::warn!("{} was lost; putting back its copy", self.locate(path));
        // The reader may have no right to write.
        Ok(Some(self.create_one(path, copy.clone()).await.unwrap_or(copy)))
    }

    /// The documents in a top folder that should have a copy.
    async fn originals(&self, folder: &str) -> Result<BTreeSet<String>> {
        let paths = match folder {
            "" => self.list_top().await?,
            _ => self.list(folder).await?.into_iter().map(|object| object.path).collect(),
        };
        Ok(paths.into_iter().filter(|path| is_copied(path)).collect())
    }

    /// The documents that have a copy, whether or not they are there.
    async fn copied(&self) -> Result<BTreeSet<String>> {
        let copies = self.list(COPIES).await?;
        let paths = copies.iter().filter_map(|copy| Some(copy.path.split_once('/')?.1));
        Ok(paths.filter(|path| is_copied(path)).map(String::from).collect())
    }
}

/// A listing escapes some characters, which none of these documents' names has.
fn is_copied(listed: &str) -> bool {
    kind_of(listed).is_some() && Path::from(listed).as_ref() == listed
}

impl CheckpointStore {
    /// Puts back every lost document that has a copy, and says whether there was any.
    pub async fn put_back_lost_documents(&self) -> Result<bool> {
        let (copied, mut has_mended) = (self.objects.copied().await?, false);
        for folder in BTreeSet::from_iter(copied.iter().map(|path| folder_of(path))) {
            let originals = self.objects.originals(folder).await?;
            for path in copied.difference(&originals).filter(|path| folder_of(path) == folder) {
                has_mended |= self.objects.put_back(path).await?.is_some();
            }
        }
        Ok(has_mended)
    }

    /// Gives a copy to each decision that lacks one, as those of earlier releases do. A collector
    /// must not run beside a call `with_indexes`, or a copy could outlast its original.
    pub(super) async fn copy_documents(&self, with_indexes: bool) -> Result<()> {
        for location in self.objects.apart() {
            let (copied, location) = (location.copied().await?, &location);
            for (folder, _, kind) in COPIED {
                if kind == Kind::Index && !with_indexes {
                    continue;
                }
                let lacking = &location.originals(folder).await? - &copied;
                let writes = stream::iter(lacking).map(|path| async move {
                    match location.get_one(&path).await? {
                        Some(bytes) => location.write_copy(&path, bytes).await,
                        None => Ok(()),
                    }
                });
                writes.buffer_unordered(REQUESTS_AT_ONCE).try_collect::<()>().await?;
            }
        }
        Ok(())
    }
}
