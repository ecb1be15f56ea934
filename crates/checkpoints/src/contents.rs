//! What one checkpoint consists of, so that it can be copied to another store and used there.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_api::erased::{SLOTS, TableId};
use ledgerline_config::CheckpointsConfig;
use ledgerline_protocol::{Epoch, Partition};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::answers::{PUBLISHED_ENDS, RERUNS};
use super::copies::copies_of;
use super::layer::{LayerName, overlap};
use super::losses::{LOSSES, LogLosses};
use super::manifest::manifest_path;
use super::objects::{REQUESTS_AT_ONCE, Underlay, spawn_blocking};
use super::part::PartRecord;
use super::pin::Pin;
use super::plan::{Layer, cheapest, cut};
use super::results::oldest_in;
use super::row_file::RowFile;
use super::topics::HOLES;
use super::{
    CONFIGURATIONS, CheckpointStore, Files, IDENTITY, LAYERS, MANIFESTS, Manifest, PARTS, Result,
    cases, document,
};

/// The small documents on which a replay depends, by their paths.
pub type Documents = BTreeMap<String, String>;

/// A checkpoint, with the indexes that lead to all its files but the segments of topics.
#[derive(Clone, Serialize, Deserialize)]
pub struct Contents {
    /// The checkpoint.
    pub manifest: Manifest,
    /// The parts and layers that it needs.
    pub indexes: Vec<Index>,
}

/// The document of a part or a layer, and which of its files a checkpoint needs.
#[derive(Clone, Serialize, Deserialize)]
pub struct Index {
    /// Where it lies in a checkpoint store.
    pub path: String,
    /// The XXH3 of its bytes.
    pub checksum: u64,
    tables: Vec<u8>,
    /// Whether a part's results and keys are needed.
    has_results: bool,
    /// They are not serialized. Whoever has read a [`Contents`] puts them back.
    #[serde(skip)]
    pub bytes: Bytes,
}

/// The indexes that an earlier call has read, each with the time at which it was written.
#[derive(Default)]
pub struct KnownIndexes(HashMap<String, (SystemTime, Bytes)>);

/// Holds off the collection of a checkpoint's files until it is dropped.
pub struct Hold(#[expect(dead_code)] Pin);

/// A file of rows, results, keys or topics. It is named by its content, and never changes.
#[derive(Clone)]
pub struct DataFile {
    /// Where it lies in any store.
    pub path: String,
    rows: Option<RowFile>,
}

impl DataFile {
    /// A file whose name ends in the checksum of all its bytes, and an extension.
    pub(super) fn named(path: String) -> DataFile {
        DataFile { path, rows: None }
    }

    /// Where a ledger's own store has a second copy of it, if any.
    pub fn spare(&self) -> Option<String> {
        let [_, spare] = copies_of(&self.path);
        [".topics", ".results", ".keys"]
            .iter()
            .any(|kind| self.path.ends_with(kind))
            .then_some(spare)
    }

    /// Reads all of it, and checks every byte.
    pub async fn read(&self, from: &Files) -> Result<Bytes> {
        match (self.read_at(&self.path, from).await, self.spare()) {
            (Err(error), Some(spare)) if error.is_damage() => {
                self.read_at(&spare, from).await.or(Err(error))
            }
            (read, _) => read,
        }
    }

    async fn read_at(&self, path: &str, from: &Files) -> Result<Bytes> {
        let (file, bytes) = (self.clone(), from.once().get(path).await?);
        let checked = spawn_blocking(move || file.check(&bytes).map(|()| bytes)).await;
        checked.map_err(|problem| from.corrupt(&self.path, problem))
    }

    fn check(&self, bytes: &[u8]) -> Result<(), &'static str> {
        let Some(rows) = &self.rows else {
            let named = self.path.rsplit(['.', '-']).nth(1).map(|it| u64::from_str_radix(it, 16));
            let is_whole = named == Some(Ok(xxh3_64(bytes)));
            return is_whole.then_some(()).ok_or("it fails its checksum");
        };
        if bytes.len() as u64 != rows.bytes {
            return Err("it has another length than was written");
        }
        let within = |range: std::ops::Range<u64>| &bytes[range.start as usize..range.end as usize];
        let blocks = rows.decode_index(within(rows.index_range()))?;
        blocks.iter().try_for_each(|block| block.check(within(block.range.clone())))
    }
}

impl Contents {
    /// The checkpoint's files, apart from segments. `store` is named in errors.
    pub fn files(&self, store: &Files) -> Result<Vec<DataFile>> {
        let mut rows = Vec::new();
        let mut others = BTreeSet::from_iter(self.manifest.topics.iter().map(|it| it.path.clone()));
        for Index { path, tables, has_results, bytes, .. } in &self.indexes {
            if path.starts_with(LAYERS) {
                rows.extend(store.decode::<Vec<RowFile>>(path, bytes)?);
                continue;
            }
            let part: PartRecord = store.decode(path, bytes)?;
            rows.extend(part.files.into_iter().filter(|it| tables.contains(&it.0)).map(|it| it.1));
            if *has_results && !planted!("a-backup-lacks-the-keys") {
                others.extend(part.results.into_iter().map(|segment| segment.path));
                others.extend(part.keys.into_iter().map(|file| file.path));
            }
        }
        let rows = rows.into_iter().map(|it| DataFile { path: it.path.clone(), rows: Some(it) });
        Ok(rows.chain(others.into_iter().map(DataFile::named)).collect())
    }

    /// As [`CheckpointStore::oldest_results`], in a store that is made of it.
    pub fn oldest_results(&self, store: &Files) -> Result<BTreeMap<Partition, u64>> {
        let mut segments = Vec::new();
        for Index { path, bytes, .. } in self.indexes.iter().filter(|index| index.has_results) {
            segments.extend(store.decode::<PartRecord>(path, bytes)?.results);
        }
        Ok(oldest_in(segments, &self.manifest.checkpoint))
    }

    /// Strikes from its parts the results and keys that it does without. Whoever copies a store that is
    /// made of it would otherwise look for those files.
    pub(super) fn strike_unneeded_results(&mut self, store: &Files) -> Result<()> {
        for index in &mut self.indexes {
            if !index.has_results && !index.path.starts_with(LAYERS) {
                let mut part: PartRecord = store.decode(&index.path, &index.bytes)?;
                (part.results, part.keys) = Default::default();
                index.bytes = document::encode(&part);
                index.checksum = xxh3_64(&index.bytes);
            }
        }
        Ok(())
    }

    /// Each index, as a document.
    pub(super) fn documents(&self) -> impl Iterator<Item = (String, String)> {
        self.indexes.iter().map(|it| (it.path.clone(), String::from_utf8_lossy(&it.bytes).into()))
    }
}

impl Files {
    /// What was known of the order log's losses when these [documents](CheckpointStore::documents) were read.
    pub fn losses_in(&self, documents: &Documents) -> Result<LogLosses> {
        let losses = documents.get(LOSSES).map(|text| self.decode(LOSSES, text.as_bytes()));
        Ok(losses.transpose()?.unwrap_or_default())
    }
}

impl CheckpointStore {
    /// What a checkpoint consists of. With `all_results`, that includes those which only a publisher
    /// may need. If it or a file is [missing](super::CheckpointStoreError::Missing), try the newest.
    pub async fn contents(
        &self,
        manifest: Manifest,
        all_results: bool,
        known: &mut KnownIndexes,
    ) -> Result<(Contents, Hold)> {
        let epoch = manifest.epoch();
        let hold = Hold(Pin::new(&self.objects, epoch).await);
        // A part is deleted only after the layer that replaces it exists, so parts are listed first.
        let mut listed = self.objects.list(PARTS).await?;
        listed.extend(self.objects.list(LAYERS).await?);
        let listed = listed.into_iter().filter(|object| object.bytes > 0).filter_map(|object| {
            Some((LayerName::parse(object.stem()).filter(|name| name.to <= epoch)?, object))
        });
        let (names, objects): (Vec<_>, Vec<_>) = listed.unzip();
        // Collectors delete a manifest before anything that it needs.
        self.manifest(epoch).await?;

        let (all, count) = (names.clone(), manifest.tables.len());
        let tables = spawn_blocking(move || tables_needed(&all, count, epoch)).await;
        let tables = tables.map_err(|table| {
            let table = &manifest.tables[usize::from(table)];
            self.objects
                .missing(&format!("{LAYERS}/* with some rows of `{table}` at epoch {epoch}"))
        })?;
        let results_from = if all_results { Epoch(0) } else { manifest.oldest_epoch_with_keys() };
        let mut reads = Vec::new();
        for ((name, object), tables) in names.into_iter().zip(objects).zip(tables) {
            let has_results = name.table.is_none() && name.to >= results_from;
            if tables.is_empty() && !has_results {
                continue;
            }
            let (path, written) = (object.path, object.written);
            let known = known.0.get(&path).filter(|it| it.0 == written).map(|it| it.1.clone());
            reads.push(async move {
                let bytes = match known {
                    Some(bytes) => bytes,
                    None => self.files().get(&path).await?,
                };
                self.objects.decode::<serde::de::IgnoredAny>(&path, &bytes)?;
                let checksum = xxh3_64(&bytes);
                Result::Ok((Index { path, checksum, tables, has_results, bytes }, written))
            });
        }
        let read: Vec<_> = stream::iter(reads).buffered(REQUESTS_AT_ONCE).try_collect().await?;
        known.0 = read.iter().map(|(it, at)| (it.path.clone(), (*at, it.bytes.clone()))).collect();
        Ok((Contents { manifest, indexes: read.into_iter().map(|it| it.0).collect() }, hold))
    }

    /// When a kept checkpoint was completed, by the store's clock.
    pub async fn completed_at(&self, epoch: Epoch) -> Result<SystemTime> {
        let (listed, path) = (self.objects.once().list(MANIFESTS).await?, manifest_path(epoch));
        let own = listed.iter().find(|object| object.path == path);
        own.map(|object| object.written).ok_or_else(|| self.objects.missing(&path))
    }

    /// The identity, the configurations and the verdicts that the epochs so far have run under.
    pub async fn documents(&self) -> Result<Documents> {
        let mut paths = Vec::from([IDENTITY, LOSSES, HOLES].map(String::from));
        paths.extend([RERUNS, PUBLISHED_ENDS].into_iter().flatten().map(String::from));
        for folder in [CONFIGURATIONS, "forms"] {
            paths.extend(self.objects.list(folder).await?.into_iter().map(|object| object.path));
        }
        paths.retain(|path| !path.ends_with(".log-servers.json"));
        paths.retain(|path| !path.ends_with(super::settings::SUFFIX));
        let closed = self.cases(&[]).await?.iter().filter(|case| case.finding.is_some()).count();
        for number in 0..closed {
            paths.extend(["case", "finding"].map(|kind| cases::case_path(number, kind)));
        }
        let reads = stream::iter(paths).map(|path| async move {
            let Some(bytes) = self.objects.get(&path).await? else { return Ok(None) };
            self.objects.decode::<serde::de::IgnoredAny>(&path, &bytes)?;
            Result::Ok(Some((path, String::from_utf8_lossy(&bytes).into_owned())))
        });
        let read: Vec<_> = reads.buffered(REQUESTS_AT_ONCE).try_collect().await?;
        let documents = Documents::from_iter(read.into_iter().flatten());
        match documents.contains_key(IDENTITY) {
            true => Ok(documents),
            false => Err(self.objects.missing(IDENTITY)),
        }
    }

    /// Makes a store in `folder` that holds one checkpoint, and that a replay can go on in. Its
    /// `files` stay in `underlay`, where they are only read.
    pub async fn unfold(
        folder: &Path,
        (contents, mut documents): (&Contents, Documents),
        (files, underlay): (&[DataFile], &Files),
    ) -> Result<CheckpointStore> {
        let url = folder.display().to_string();
        let mut store = Self::open(&CheckpointsConfig { url, ..CheckpointsConfig::default() })?;
        let size = |it: &DataFile| (it.path.clone(), it.rows.as_ref().map_or(0, |rows| rows.bytes));
        let sizes = files.iter().map(size).collect();
        store.objects.underlay = Some(Arc::new(Underlay { objects: underlay.0.clone(), sizes }));
        documents.extend(contents.documents());
        store.put_documents(documents).await?;
        store.forget_other_locations().await?;
        let manifest = &contents.manifest;
        store
            .objects
            .once()
            .put(&manifest_path(manifest.epoch()), document::encode(manifest))
            .await?;
        Ok(store)
    }

    pub(super) async fn put_documents(&self, documents: Documents) -> Result<()> {
        let puts = stream::iter(documents)
            .map(|(path, text)| async move { self.objects.put(&path, text.into()).await });
        puts.buffer_unordered(REQUESTS_AT_ONCE).try_collect().await
    }
}

/// For each layer, the tables whose rows the checkpoint at `epoch` may need from it. The error is a
/// table that the layers do not add up to.
fn tables_needed(names: &[LayerName], tables: usize, epoch: Epoch) -> Result<Vec<Vec<u8>>, u8> {
    let mut needed = vec![Vec::new(); names.len()];
    for table in (0..=u8::MAX).take(tables).map(TableId) {
        let mut useful = Vec::new();
        for (name, needed) in names.iter().zip(&mut needed) {
            if name.holds(table) && !name.is_superseded(table, names, epoch) {
                useful.push(name);
                needed.push(table.0);
            }
        }
        for slots in cut(&(0..SLOTS), &useful) {
            let layers = useful.iter().filter(|name| overlap(&name.slots, &slots));
            let layers = layers.map(|name| Layer::new(name, &[], table, &slots));
            cheapest(layers.collect(), None, epoch).ok_or(table.0)?;
        }
    }
    Ok(needed)
}
