//! Reading back what the newest checkpoint needs, a little at a time.
//!
//! Nothing else reads a large base until a merge replaces it, which can take days. Damage must be
//! found while the nodes still have the tables to [mend](super::damage) it from.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use rand::seq::SliceRandom;

use super::layer::LayerName;
use super::row_file::RowFile;
use super::{CheckpointStore, DATA, PARTS, Result, Stamp};

/// So much is read in one request.
const REQUEST_BYTES: u64 = 2 << 20;
/// What a smaller file counts as, which bounds the number of requests.
const LEAST_FILE_BYTES: u64 = 256 << 10;

/// One node's way through the files of its slots, pass after pass.
pub struct Patrol {
    store: CheckpointStore,
    slots: Range<u16>,
    rows: Pass,
    spares: Pass,
    results: Pass,
    /// Whether it has looked for lost documents since it last began again.
    has_checked_copies: bool,
}

/// The paths that are yet to be read. Their order is random, so that a node that restarts often
/// does not always read the same files.
#[derive(Default)]
pub(super) struct Pass {
    left: Vec<String>,
    /// How many passes have begun since the patrol last [began again](Patrol::begin_again).
    begun: u32,
}

impl Pass {
    fn has_read_all(&self) -> bool {
        self.begun > u32::from(!self.left.is_empty())
    }

    /// The next few of the files whose `sizes` these are. New files wait for the next pass.
    pub fn next_few(
        &mut self,
        sizes: &BTreeMap<&str, u64>,
        step_bytes: impl Fn(u64) -> u64,
    ) -> Vec<String> {
        self.left.retain(|path| sizes.contains_key(path.as_str()));
        if self.left.is_empty() {
            self.left.extend(sizes.keys().map(|&path| path.into()));
            self.left.shuffle(&mut rand::rng());
            self.begun = self.begun.saturating_add(1);
        }
        let cost = |path: &str| sizes[path].max(LEAST_FILE_BYTES);
        let (mut few, mut left_bytes) =
            (Vec::new(), step_bytes(sizes.keys().map(|it| cost(it)).sum()));
        while left_bytes > 0
            && let Some(path) = self.left.pop()
        {
            left_bytes = left_bytes.saturating_sub(cost(&path));
            few.push(path);
        }
        few
    }
}

impl CheckpointStore {
    /// Begins to patrol the files that hold these slots.
    pub fn patrol(&self, slots: Range<u16>) -> Patrol {
        let (rows, spares, results, has_checked_copies) = Default::default();
        Patrol { store: self.clone(), slots, rows, spares, results, has_checked_copies }
    }

    /// What is wrong with results that a retry may ask for, as far as this node's patrol has seen.
    pub fn lost_results(&self) -> Option<String> {
        self.spares.lock().lost_results.values().next().cloned()
    }
}

impl Patrol {
    /// Counts no pass that has begun so far, as there may be new files.
    pub fn begin_again(&mut self) {
        (self.rows.begun, self.spares.begun, self.results.begun) = (0, 0, 0);
        self.has_checked_copies = false;
    }

    /// Whether it has read every file since then, and knows of nothing wrong.
    pub fn has_found_all_whole(&self) -> bool {
        (self.rows.has_read_all() && self.results.has_read_all())
            && (self.spares.left.is_empty() || self.spares.has_read_all())
            && self.store.damage().or(self.store.lost_results()).is_none()
    }

    /// Looks for lost files, and reads the next few against their checksums. `step_bytes` says how
    /// much to read, given the size of them all. Damage to rows is recorded, and other files
    /// are put back from [spares](CheckpointStore::keep_spares), if the store's history includes
    /// `own`, the checkpoint that this node has reached.
    pub async fn step(&mut self, own: Stamp, step_bytes: impl Fn(u64) -> u64) -> Result<()> {
        let mended = self.store.mend_from_spares(own, &mut self.spares, &step_bytes).await;
        let copied = self.check_copies().await;
        let checked = self.check_rows(&step_bytes).await;
        self.check_results(step_bytes).await.and(checked).and(copied).and(mended)
    }

    /// The first shard looks after the documents of all.
    async fn check_copies(&mut self) -> Result<()> {
        if self.slots.start == 0 && !self.has_checked_copies {
            self.store.put_back_lost_documents().await?;
            self.has_checked_copies = true;
        }
        Ok(())
    }

    /// For the rest between two passes. It only lists the files, this often.
    pub async fn until_a_file_is_gone(&self, interval: Duration) {
        let mut known = BTreeSet::new();
        loop {
            match self.inventory().await {
                Ok(found) if found.is_superset(&known) => known = found,
                Ok(_) => return,
                Err(error) => tracing::debug!(%error, "cannot look for lost files"),
            }
            tokio::time::sleep(interval).await;
        }
    }

    /// The paths of the files and indexes that the store has of these slots.
    async fn inventory(&self) -> Result<BTreeSet<String>> {
        let Patrol { store, slots, .. } = self;
        let layers = store.objects.catalog(slots).await?.layers;
        let mut paths = BTreeSet::from_iter(layers.iter().map(LayerName::index_path));
        let folders = BTreeSet::from_iter(layers.iter().map(LayerName::folder));
        // Each resize leaves more folders, which an idle ledger never merges. One request has them all.
        let top = folders.first().filter(|_| folders.len() == 1).map_or(DATA, String::as_str);
        let is_own =
            |path: &String| path.rsplit_once('/').is_some_and(|(it, _)| folders.contains(it));
        paths.extend(
            store.objects.once().list(top).await?.into_iter().map(|file| file.path).filter(is_own),
        );
        Ok(paths)
    }

    /// Reads the results that answer remembered keys. Those that were lost are read at every step.
    async fn check_results(&mut self, step_bytes: impl Fn(u64) -> u64) -> Result<()> {
        let Patrol { store, slots, results, .. } = self;
        let oldest = store.newest_manifest().await?.oldest_epoch_with_keys();
        let parts = store.objects.list(PARTS).await?;
        let names = parts.iter().filter_map(|it| LayerName::parse(it.stem()));
        let names = names.filter(|name| slots.contains(&name.slots.start) && name.to >= oldest);
        let mut sizes = BTreeMap::from_iter(names.map(|name| (name.index_path(), 0)));
        if !sizes.is_empty() {
            for folder in store.data_folders(slots).await? {
                for file in store.objects.once().list(&folder).await? {
                    let part = sizes.get_mut(&format!("{PARTS}/{}.json", file.stem()));
                    if let Some(bytes) = part.filter(|_| file.path.ends_with(".results")) {
                        *bytes += file.bytes;
                    }
                }
            }
        }
        let sizes = BTreeMap::from_iter(sizes.iter().map(|(path, &bytes)| (path.as_str(), bytes)));
        let mut suspects = BTreeSet::from_iter(results.next_few(&sizes, step_bytes));
        let known = store.spares.lock().lost_results.clone();
        suspects.extend(known.into_keys().filter(|path| sizes.contains_key(path.as_str())));
        let mut lost = BTreeMap::new();
        for path in suspects {
            match store.check_posted_results(&path).await {
                // A collector deletes a part's document before its files.
                Err(error) if error.is_damage() => {
                    if store.objects.get(&path).await?.is_some() {
                        lost.insert(path, error.to_string());
                    }
                }
                checked => checked?,
            }
        }
        store.spares.lock().lost_results = lost;
        Ok(())
    }

    async fn check_rows(&mut self, step_bytes: impl Fn(u64) -> u64) -> Result<()> {
        let Patrol { store, slots, rows, .. } = self;
        if store.damage().is_some() && store.review_damage(slots).await?
            || store.record_damage(slots, "").await?
        {
            return Ok(());
        }
        let newest = store.newest_manifest().await?;
        let (chains, pin) = store.chains(slots.clone(), |_| None, &newest).await?;
        // A file that is collected meanwhile is missing, and turns out not to be needed.
        pin.release().await;
        let files = chains.iter().flat_map(|chain| &chain.layers).flat_map(|layer| &layer.files);
        let files = BTreeMap::from_iter(files.map(|file| (file.path.as_str(), file)));
        let sizes = files.iter().map(|(&path, file)| (path, file.bytes)).collect();
        let mut problems = Vec::new();
        for path in rows.next_few(&sizes, step_bytes) {
            match store.check_file(files[path.as_str()]).await {
                Err(error) if error.is_damage() => problems.push(error.to_string()),
                checked => checked?,
            }
        }
        if !problems.is_empty() {
            store.record_damage(slots, &problems.join("\n")).await?;
        }
        Ok(())
    }
}

impl CheckpointStore {
    /// Fails unless every byte of a row file is as it was written. It decompresses nothing.
    async fn check_file(&self, file: &RowFile) -> Result<()> {
        let corrupt = |problem| self.objects.corrupt(&file.path, problem);
        let index = self.objects.get_range(&file.path, file.index_range()).await?;
        let blocks = file.decode_index(&index).map_err(corrupt)?;
        for blocks in
            blocks.chunk_by(|a, b| a.range.start / REQUEST_BYTES == b.range.start / REQUEST_BYTES)
        {
            let (start, end) = (blocks[0].range.start, blocks[blocks.len() - 1].range.end);
            let bytes = self.objects.get_range(&file.path, start..end).await?;
            for block in blocks {
                let within =
                    (block.range.start - start) as usize..(block.range.end - start) as usize;
                block.check(&bytes[within]).map_err(corrupt)?;
            }
        }
        Ok(())
    }
}
