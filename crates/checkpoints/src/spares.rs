//! Spare copies of a ledger's identity and of the files that remember posted requests, in a node's
//! memory.
//!
//! Lost rows can be written anew from a node's tables, but nothing else holds keys and results in
//! their stored form. They are small, and needed only for the idempotency window. So a node keeps
//! what it has read or made, and puts back what is damaged. No node starts without the identity.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use ledgerline_protocol::Epoch;
use serde::de::DeserializeOwned;

use super::patrol::Pass;
use super::{CheckpointStore, Manifest, Result, Stamp, document};

/// About what the bookkeeping of one file takes.
const ENTRY_BYTES: usize = 256;

#[derive(Default)]
pub(super) struct Spares {
    /// The documents with the identity, by configuration, each with its path.
    identities: BTreeMap<u32, (String, Bytes)>,
    /// Files of keys, and the documents of their parts.
    pub keys: Shelf,
    /// They have a bound of their own, as they can be far larger and matter less.
    pub results: Shelf,
    /// What is wrong with results that this node could not put back, by their part's document.
    pub lost_results: BTreeMap<String, String>,
}

/// Files by their checkpoint and path. The oldest give way, as they are needed for the least time.
#[derive(Default)]
pub(super) struct Shelf {
    files: BTreeMap<(Epoch, String), Bytes>,
    bytes: usize,
    most_bytes: usize,
}

impl Shelf {
    pub fn keep(&mut self, epoch: Epoch, path: &str, content: &[u8]) {
        let (name, bytes) = ((epoch, path.to_owned()), content.len() + ENTRY_BYTES);
        if bytes <= self.most_bytes && !self.files.contains_key(&name) {
            self.files.insert(name, Bytes::copy_from_slice(content));
            self.bytes += bytes;
            while self.bytes > self.most_bytes {
                self.drop_oldest();
            }
        }
    }

    /// Drops the files from before `oldest`, and returns the others up to `newest`.
    fn between(&mut self, oldest: Epoch, newest: Epoch) -> Vec<(String, Bytes)> {
        while self.files.first_key_value().is_some_and(|((epoch, _), _)| *epoch < oldest) {
            self.drop_oldest();
        }
        let files = self.files.iter().take_while(|((epoch, _), _)| *epoch <= newest);
        files.map(|((_, path), content)| (path.clone(), content.clone())).collect()
    }

    fn drop_oldest(&mut self) {
        self.bytes -= self.files.pop_first().map_or(0, |(_, it)| it.len() + ENTRY_BYTES);
    }
}

impl CheckpointStore {
    /// From now on keeps up to so many bytes of the keys, and of the results, that it reads or is
    /// given. It forgets earlier ones, which may be from a history that was abandoned.
    pub fn keep_spares(&self, key_bytes: usize, result_bytes: usize) {
        let shelf = |most_bytes| Shelf { most_bytes, ..Shelf::default() };
        let (keys, results) = (shelf(key_bytes), shelf(result_bytes));
        let spares = &mut *self.spares.lock();
        (spares.keys, spares.results, spares.lost_results) = (keys, results, BTreeMap::new());
    }

    /// Reads the document with a configuration's identity, if it is there, and keeps a spare.
    pub(super) async fn find_identity<T: DeserializeOwned>(
        &self,
        configuration: u32,
        path: &str,
    ) -> Result<Option<T>> {
        let Some(bytes) = self.objects.get(path).await? else { return Ok(None) };
        let found = self.objects.decode(path, &bytes)?;
        let spare = (path.into(), Bytes::copy_from_slice(&bytes));
        self.spares.lock().identities.insert(configuration, spare);
        Ok(Some(found))
    }

    /// Puts back the files that are missing, and those of the next few of `pass` that are corrupt.
    pub(super) async fn mend_from_spares(
        &self,
        own: Stamp,
        pass: &mut Pass,
        step_bytes: impl Fn(u64) -> u64,
    ) -> Result<()> {
        let newest = match self.newest_manifest_since(own.0).await {
            // The store has been rolled back, so no spare belongs in it.
            Err(error) if error.is_missing() => return Ok(()),
            newest => newest?,
        };
        let needed = self.needed_spares(own, &newest);
        let folders = needed.keys().filter_map(|path| Some(path.rsplit_once('/')?.0));
        let mut listed = BTreeSet::new();
        for folder in BTreeSet::from_iter(folders) {
            listed.extend(self.objects.list(folder).await?.into_iter().map(|it| it.path));
        }
        let sizes = needed.iter().map(|(path, content)| (path.as_str(), content.len() as u64));
        let mut suspects = BTreeSet::from_iter(pass.next_few(&sizes.collect(), step_bytes));
        suspects.extend(needed.keys().filter(|path| !listed.contains(*path)).cloned());
        // Documents go first, since a collector deletes files that have none.
        for path in suspects.iter().rev() {
            let is_whole = |found: Bytes| match path.ends_with(".json") {
                true => document::is_whole(&found),
                false => found == needed[path],
            };
            // It may have been collected since the first look at the manifest.
            if !self.objects.get(path).await?.is_some_and(is_whole)
                && self.needed_spares(own, &self.newest_manifest().await?).contains_key(path)
            {
                let object = self.objects.locate(path);
                tracing::warn!("{object} was lost or corrupt; putting back this node's copy");
                self.objects.upload(path, needed[path].clone()).await?;
            }
        }
        Ok(())
    }

    fn needed_spares(&self, own: Stamp, newest: &Manifest) -> BTreeMap<String, Bytes> {
        // The store may have been rolled back, or begun anew, under a node that was paused or
        // forgotten. A part of another history would there stand in for true ones.
        if !newest.lineage.includes(own) {
            return BTreeMap::new();
        }
        let oldest = newest.oldest_epoch_with_keys();
        let Spares { identities, keys, results, .. } = &mut *self.spares.lock();
        let identities = [0, newest.configuration].map(|it| identities.get(&it).cloned());
        let files = [keys, results].into_iter().flat_map(|it| it.between(oldest, own.0));
        files.chain(identities.into_iter().flatten()).collect()
    }
}
