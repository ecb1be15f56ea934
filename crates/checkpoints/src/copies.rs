//! Whatever is written here is stored twice, so that no one lost or damaged object undoes a decision.
//!
//! ```text
//! copies/PATH       of anything that is written by `put` or `create`
//! data/SLOTS/*.copy of a file of results, keys or topics, which is collected together with it
//! ```
//!
//! The original counts whenever it is whole. Its copy is written before it, and deleted before it.
//! So a reader that has seen an original can lose it and still finds nothing older, and a writer that
//! dies halfway leaves only a write or a deletion that may yet take effect.
//!
//! Bulk data, and hints that decide nothing, are written through [`Objects::once`].

use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::pin;

use bytes::Bytes;
use futures::future::{maybe_done, poll_immediate, try_join};
use xxhash_rust::xxh3::xxh3_64;

use super::objects::{Listed, Objects};
use super::{Result, document};

pub(super) const COPIES: &str = "copies";

/// What a view of the store does about second copies.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Copies {
    /// It keeps them, and a read puts back an original that is lost or damaged.
    #[default]
    KeptAndPutBack,
    /// It keeps them, and a read writes nothing.
    Kept,
    /// It sees and changes only the originals.
    Ignored,
}

/// Where the copy of an object, or of a folder of them, lies.
pub(super) fn copy_of(path: &str) -> String {
    format!("{COPIES}/{path}")
}

/// The path of the object whose copy lies here.
pub(super) fn original_of(copy: &str) -> Option<&str> {
    copy.strip_prefix(COPIES)?.strip_prefix('/')
}

pub(super) fn folder_of(path: &str) -> &str {
    path.rsplit_once('/').map_or("", |(folder, _)| folder)
}

/// A file under `data/`, and its copy.
pub(super) fn copies_of(path: &str) -> [String; 2] {
    [path.into(), format!("{path}.copy")]
}

impl Objects {
    /// The same store, in which each object is stored once. That is only for bulk data, for what can
    /// be made again, and for what operators delete by hand.
    pub fn once(&self) -> Objects {
        self.with_copies(Copies::Ignored)
    }

    /// A whole object, or `None` if there is none.
    pub async fn get(&self, path: &str) -> Result<Option<Bytes>> {
        if let Some(object) = self.recent.recall(path).await {
            return Ok(Some(object));
        }
        let copy_path = copy_of(path);
        let mut copy = pin!(maybe_done(self.get_one(&copy_path)));
        if self.copies != Copies::Ignored && self.recent.is_in_haste() {
            // This sends the request. If neither is there, no write had ended when the first was read.
            _ = poll_immediate(copy.as_mut()).await;
        }
        let original = self.get_one(path).await?;
        if self.copies == Copies::Ignored || original.as_deref().is_some_and(document::is_whole) {
            return Ok(original.inspect(|object| self.recent.remember(path, object)));
        }
        copy.as_mut().await;
        let copy = copy.take_output().expect("it is done")?;
        let Some(copy) = copy.filter(|copy| stands_in(copy, original.as_ref())) else {
            return Ok(original);
        };
        if self.copies == Copies::KeptAndPutBack {
            match self.impatient().put_back(path).await {
                Ok(found) => {
                    self.half_written.lock().remove(path);
                    return Ok(found);
                }
                // A writer that tries again must not take its own copy for a finished write.
                Err(error) if self.half_written.lock().contains(path) => return Err(error),
                // The reader may have no right to write.
                Err(error) => tracing::debug!(%error, "cannot put a copy back"),
            }
        } else {
            self.lone_copies.lock().insert(path.into());
        }
        self.settle(&copy_of(folder_of(path))).await.map(|()| Some(copy))
    }

    /// Writes an object durably, all or nothing.
    pub async fn put(&self, path: &str, bytes: Bytes) -> Result<()> {
        if self.copies == Copies::Ignored {
            return self.put_one(path, bytes).await;
        }
        self.put_one(&copy_of(path), bytes.clone()).await?;
        self.note_original(path, self.put_one(path, bytes.clone()).await)?;
        // A rival may have written the two in another order.
        match self.get_one(&copy_of(path)).await? {
            Some(copy) if copy != bytes => self.renew_copy(path).await,
            _ => Ok(()),
        }
    }

    /// Writes an object unless there is one, and returns what it then holds.
    ///
    /// Callers compare contents, since a retried request can collide with its own first try.
    pub async fn create(&self, path: &str, bytes: Bytes) -> Result<Bytes> {
        if self.copies == Copies::Ignored {
            return self.create_one(path, bytes).await;
        }
        // An original may lack its copy, whose place a rival's proposal must not take.
        if self.get_one(path).await?.is_some()
            && let Some(found) = self.get(path).await?
        {
            return self.settle(folder_of(path)).await.map(|()| found);
        }
        self.create_missing(path, bytes).await
    }

    /// As [`Self::create`], for a caller that has just found neither the object nor its copy.
    pub async fn create_missing(&self, path: &str, bytes: Bytes) -> Result<Bytes> {
        let first = self.create_one(&copy_of(path), bytes).await?;
        let stored = self.note_original(path, self.create_one(path, first.clone()).await)?;
        if stored == first {
            return Ok(stored);
        }
        self.renew_copy(path).await?;
        Ok(self.get(path).await?.unwrap_or(stored))
    }

    /// Remembers whether the write of an original, which follows that of its copy, has failed.
    fn note_original<T>(&self, path: &str, written: Result<T>) -> Result<T> {
        match written {
            Ok(_) => self.lone_copies.lock().remove(path) | self.half_written.lock().remove(path),
            Err(_) => self.half_written.lock().insert(path.into()),
        };
        written
    }

    /// Deletes those of these objects that are there.
    pub async fn delete(&self, paths: Vec<String>) -> Result<()> {
        if self.copies != Copies::Ignored {
            let copies = Vec::from_iter(paths.iter().map(|path| copy_of(path)));
            let mut folders = Vec::from_iter(copies.iter().map(|copy| folder_of(copy).to_owned()));
            folders.sort_unstable();
            folders.dedup();
            self.delete_each(copies).await?;
            for folder in folders {
                self.settle(&folder).await?;
            }
        }
        self.delete_each(paths).await
    }

    /// The objects under `prefix`, in order of their paths. All of them are durable.
    pub async fn list(&self, prefix: &str) -> Result<Vec<Listed>> {
        if self.copies == Copies::Ignored {
            return self.list_one(prefix).await;
        }
        try_join(self.list_one(prefix), self.list_one(&copy_of(prefix))).await.map(either_copy)
    }

    /// Those of them whose paths lie in this range, whose start is no object's path.
    pub async fn list_between(&self, prefix: &str, paths: Range<String>) -> Result<Vec<Listed>> {
        let (folder, copies) = (copy_of(prefix), copy_of(&paths.start)..copy_of(&paths.end));
        let originals = self.list_one_between(prefix, paths);
        if self.copies == Copies::Ignored {
            return originals.await;
        }
        try_join(originals, self.list_one_between(&folder, copies)).await.map(either_copy)
    }

    /// The paths of the objects in the first location that lie in no folder.
    pub async fn list_top(&self) -> Result<Vec<String>> {
        let listed = match self.copies {
            Copies::Ignored => self.list_level("").await?,
            _ => either_copy(try_join(self.list_level(""), self.list_level(COPIES)).await?),
        };
        Ok(listed.into_iter().map(|object| object.path).collect())
    }

    /// The full addresses of an object and its copy, for somebody who is to delete it.
    pub fn locate_both(&self, path: &str) -> String {
        format!("{} and {}", self.locate(&copy_of(path)), self.locate(path))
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

    /// Puts a whole copy in the place of a lost or damaged original, and returns what is then there.
    ///
    /// It overwrites nothing, since a writer may be at work. Deleting that writer's original does no
    /// harm, as the copy that is read afterwards is at least as new.
    pub(super) async fn put_back(&self, path: &str) -> Result<Option<Bytes>> {
        let object = self.locate(path);
        let (original, copy) = try_join(self.get_one(path), self.get_one(&copy_of(path))).await?;
        if !copy.is_some_and(|copy| stands_in(&copy, original.as_ref())) {
            return Ok(original);
        }
        let is_damaged = original.is_some();
        if is_damaged {
            tracing::warn!("{object} is damaged; putting back its copy");
            self.delete_each(vec![path.into()]).await?;
        }
        let Some(copy) = self.get_one(&copy_of(path)).await? else { return Ok(None) };
        if !is_damaged {
            tracing::info!("{object} is lost or is just being written; putting back its copy");
        }
        self.settle(&copy_of(folder_of(path))).await?;
        self.create_one(path, copy).await.map(Some)
    }

    /// Makes the copy equal to the original, unless only the copy is a whole document.
    ///
    /// It reads again after each write, so the last of several racing callers leaves the two equal.
    pub(super) async fn renew_copy(&self, path: &str) -> Result<()> {
        let (copy_path, mut written) = (copy_of(path), None);
        loop {
            let (original, copy) = try_join(self.get_one(path), self.get_one(&copy_path)).await?;
            let Some(original) = original else {
                // This call's copy must not bring back what has been deleted meanwhile.
                let is_own = written.is_some() && copy == written;
                return self.delete_each(Vec::from_iter(is_own.then_some(copy_path))).await;
            };
            if copy.is_some_and(|copy| copy == original || stands_in(&copy, Some(&original))) {
                return Ok(());
            }
            self.put_one(&copy_path, original.clone()).await?;
            written = Some(original);
        }
    }
}

/// Whether a copy counts in place of its original. A mark has no checksum, as its existence is its
/// meaning, so only a document can be found damaged.
pub(super) fn stands_in(copy: &[u8], original: Option<&Bytes>) -> bool {
    original.is_none_or(|original| !document::is_whole(original) && document::is_whole(copy))
}

/// One listing, in which a copy stands in for an original that is lost or has been cut to nothing.
fn either_copy((originals, copies): (Vec<Listed>, Vec<Listed>)) -> Vec<Listed> {
    let copies = copies.into_iter().filter_map(|copy| {
        let path = original_of(&copy.path)?.to_owned();
        Some((path.clone(), Listed { path, ..copy }))
    });
    let mut listed = BTreeMap::from_iter(copies);
    for original in originals {
        if original.bytes > 0 || listed.get(&original.path).is_none_or(|copy| copy.bytes == 0) {
            listed.insert(original.path.clone(), original);
        }
    }
    listed.into_values().collect()
}
