//! Finding the objects that should be [stored twice](super::copies) and are not, and mending them.
//!
//! A folder that has copies holds decisions, so no list of their names is needed.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::future::try_join;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use rand::seq::IteratorRandom;

use super::copies::{COPIES, copy_of, folder_of, original_of, stands_in};
use super::objects::{Objects, REQUESTS_AT_ONCE};
use super::{CheckpointStore, CheckpointStoreError, DATA, Files, Result, TOPICS, document};

/// The folders of decisions that are searched though no copy points to them. Ledgers and backups up
/// to format 7 have few copies, and later ones write each with its decision.
const EARLIER_FOLDERS: [&str; 24] = [
    "answers",
    "backups",
    "builds",
    "configurations",
    "coordinators",
    "created",
    "depositions",
    "documents",
    "ended-timelines",
    "forms",
    "foundings",
    "genesis",
    "landmarks",
    "layers",
    "locations",
    "moves",
    "old-gaps",
    "parts",
    "pins",
    "points",
    "poison",
    "reach",
    "renewals",
    "stretches",
];
/// A patrol reads so many pairs beside those that a listing shows to differ.
const PAIRS_SAMPLED: usize = 4;

/// The sizes of an original and of its copy, by the original's path.
type Pairs = BTreeMap<String, [Option<u64>; 2]>;

/// What is wrong with one of a pair. The other is whole.
enum Flaw {
    Original {
        is_lost: bool,
    },
    Copy {
        is_lost: bool,
    },
    /// Both are whole. A writer is between the two, or has died there.
    Unequal,
}

/// Whether an object says all by its name.
fn is_empty_mark(path: &str) -> bool {
    !path.contains('.') || path.ends_with(".handover")
}

impl Objects {
    /// What lies in the folders that have copies, and in these others.
    async fn pairs(&self, others: &[&str]) -> Result<Pairs> {
        let mut pairs = Pairs::new();
        for copy in self.list_one(COPIES).await? {
            pairs.extend(
                original_of(&copy.path).map(|path| (path.into(), [None, Some(copy.bytes)])),
            );
        }
        let mut folders = BTreeSet::from_iter(others.iter().copied());
        folders.extend(pairs.keys().filter_map(|path| match path.split_once('/')?.0 {
            DATA | TOPICS => Some(folder_of(path)),
            top => Some(top),
        }));
        let mut originals = self.list_level("").await?;
        for folder in folders {
            originals.extend(self.list_one(folder).await?);
        }
        for original in originals {
            let is_earlier = others.contains(&folder_of(&original.path));
            let is_mark = is_earlier && is_empty_mark(&original.path);
            if is_mark || original.path.ends_with(".json") || pairs.contains_key(&original.path) {
                pairs.entry(original.path).or_default()[0] = Some(original.bytes);
            }
        }
        // A listing escapes some characters of a node's name. Readers put such objects back.
        pairs.retain(|path, _| Path::from(path.as_str()).as_ref() == path);
        Ok(pairs)
    }

    async fn flaw_of(&self, path: &str) -> Result<Option<Flaw>> {
        let (original, copy) = try_join(self.get_one(path), self.get_one(&copy_of(path))).await?;
        let is_whole = |bytes: &Bytes| document::is_whole(bytes);
        Ok(match (original, copy) {
            (original, copy) if original == copy => None,
            (original, Some(copy)) if stands_in(&copy, original.as_ref()) => {
                Some(Flaw::Original { is_lost: original.is_none() })
            }
            (Some(original), None) if is_whole(&original) || is_empty_mark(path) => {
                Some(Flaw::Copy { is_lost: true })
            }
            (Some(original), Some(copy)) if is_whole(&original) => {
                Some(if is_whole(&copy) { Flaw::Unequal } else { Flaw::Copy { is_lost: false } })
            }
            _ => None,
        })
    }

    /// Mends those of these pairs that have a flaw, and says whether any original had one.
    async fn mend(&self, paths: Vec<String>) -> Result<bool> {
        let mends = stream::iter(paths).map(|path| async move {
            match self.flaw_of(&path).await? {
                Some(Flaw::Original { .. }) => self.put_back(&path).await.map(|_| true),
                Some(_) => self.renew_copy(&path).await.map(|()| false),
                None => Ok(false),
            }
        });
        let mends = mends.buffer_unordered(REQUESTS_AT_ONCE);
        mends.try_fold(false, |any, was_put_back| async move { Ok(any || was_put_back) }).await
    }

    /// Reads every pair, and leaves each decision stored twice, also those of earlier releases.
    pub(super) async fn mend_all_copies(&self) -> Result<()> {
        let further = self.apart().skip(1);
        for location in [self.clone()].into_iter().chain(further) {
            location.mend(location.pairs(&EARLIER_FOLDERS).await?.into_keys().collect()).await?;
        }
        Ok(())
    }
}

impl CheckpointStore {
    /// Mends what a listing shows to be stored only once, and reads a few other pairs. It says whether
    /// it has put back an original.
    pub async fn put_back_lost_documents(&self) -> Result<bool> {
        let pairs = self.objects.pairs(&[]).await?.into_iter();
        let (alike, mut suspects): (Vec<_>, Vec<_>) =
            pairs.partition(|(_, [original, copy])| original == copy);
        suspects.extend(alike.into_iter().sample(&mut rand::rng(), PAIRS_SAMPLED));
        self.objects.mend(suspects.into_iter().map(|(path, _)| path).collect()).await
    }
}

impl Files {
    /// Reads everything that should be stored twice, and mends it. That includes what earlier
    /// releases stored once.
    pub async fn mend_copies(&self) -> Result<()> {
        self.0.mend_all_copies().await
    }

    /// Whether this file has a second copy.
    pub async fn has_copy(&self, path: &str) -> Result<bool> {
        Ok(self.0.get_one(&copy_of(path)).await?.is_some())
    }

    /// The files of which only one of the two copies is whole, each with the error that names the
    /// other. It writes nothing.
    pub async fn flawed_copies(&self) -> Result<Vec<(String, CheckpointStoreError)>> {
        let objects = &self.0;
        let paths = objects.pairs(&EARLIER_FOLDERS).await?.into_keys();
        let checks = stream::iter(paths).map(|path| async move {
            let (flawed, is_lost) = match objects.flaw_of(&path).await? {
                Some(Flaw::Original { is_lost }) => (path.clone(), is_lost),
                Some(Flaw::Copy { is_lost }) => (copy_of(&path), is_lost),
                Some(Flaw::Unequal) | None => return Ok(None),
            };
            let damaged = objects.corrupt(&flawed, "it fails its checksum");
            Result::Ok(Some((path, if is_lost { objects.missing(&flawed) } else { damaged })))
        });
        let found: Vec<_> = checks.buffered(REQUESTS_AT_ONCE).try_collect().await?;
        Ok(found.into_iter().flatten().collect())
    }
}
