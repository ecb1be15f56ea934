//! The keys of posted requests are saved with each part: only those that are new since the part
//! before. A part stays for as long as a kept checkpoint remembers any of its keys, and so do the
//! results that answer them.

use std::ops::{Range, RangeInclusive};
use std::pin::pin;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use ledgerline_engine::{KeyRecords, RestoredKeys};
use ledgerline_protocol::{Checkpoint, Epoch, LaneId, Layout, Malformed, ShardId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use super::layer::LayerName;
use super::objects::{REQUESTS_AT_ONCE, spawn_blocking};
use super::part::PartRecord;
use super::uploads::Uploads;
use super::{CheckpointStore, PARTS, Result, document};

const FILE_BYTES: usize = 4 << 20;
/// If they are full. More of smaller ones are read at once.
const FILES_AT_ONCE: usize = 4;

/// A part's document, unless that is lost, and its name.
type FoundPart = (Option<PartRecord>, LayerName);

/// Consecutive records of one lane. Keys are hashes, so they are not compressed.
#[derive(Serialize, Deserialize)]
pub(super) struct KeysFile {
    lane: LaneId,
    pub path: String,
    range: Range<u64>,
    checksum: u64,
}

impl CheckpointStore {
    /// Every key that `shard`'s lanes remember at a complete checkpoint.
    ///
    /// Fails with [`super::CheckpointStoreError::Missing`] if any of them is gone, as it may be
    /// once the checkpoint is no longer kept.
    pub async fn keys_at(
        &self,
        checkpoint: &Checkpoint,
        layout: &Layout,
        shard: ShardId,
    ) -> Result<RestoredKeys> {
        let keys = RestoredKeys::new(checkpoint, layout, shard);
        let (from, to) = (oldest_needed(&keys, layout).unwrap_or_default(), checkpoint.epoch);
        let keys = self.read_keys(keys, layout).await?;
        if !keys.is_complete() {
            return Err(self
                .objects
                .missing(&format!("{PARTS}/* with the keys of {from} to {to}")));
        }
        Ok(keys)
    }

    /// Adds what `keys` lack. It skips files that are gone or corrupt, as a newer checkpoint may not
    /// need them, so the caller must ask whether the keys are complete.
    pub async fn read_keys(&self, mut keys: RestoredKeys, layout: &Layout) -> Result<RestoredKeys> {
        let Some(oldest) = oldest_needed(&keys, layout) else { return Ok(keys) };
        let parts = match self.own_parts(&keys, layout, oldest).await? {
            Some(parts) => stream::iter(parts).map(Ok).left_stream(),
            None => self.all_parts(oldest..=keys.epoch()).await?.right_stream(),
        };
        let (mut parts, mut files) = (pin!(parts), Vec::new());
        while let Some((part, name)) = parts.try_next().await? {
            let is_needed = |file: &KeysFile| keys.needed_from(file.lane).is_some();
            let Some(part) = part.filter(|part| part.keys.iter().any(is_needed)) else { continue };
            self.spares.lock().keys.keep(name.to, &name.index_path(), &document::encode(&part));
            files.extend(part.keys.into_iter().filter(is_needed).map(|file| (name.to, file)));
        }
        let read = |(epoch, file): (Epoch, KeysFile)| async move {
            match self.objects.get_checked(&file.path, file.range.clone(), file.checksum).await {
                Err(error) if error.is_damage() => {
                    tracing::warn!("{error}");
                    Ok((epoch, file, None))
                }
                bytes => Result::Ok((epoch, file, Some(bytes?))),
            }
        };
        let largest_bytes = files.iter().map(|(_, file)| file.range.end).max().unwrap_or(0).max(1);
        let fitting = ((FILES_AT_ONCE * FILE_BYTES) as u64 / largest_bytes) as usize;
        let at_once = fitting.clamp(FILES_AT_ONCE, REQUESTS_AT_ONCE);
        let mut contents = stream::iter(files).map(read).buffered(at_once);
        while let Some((epoch, file, bytes)) = contents.try_next().await? {
            let Some(bytes) = bytes else { continue };
            let (objects, spares) = (self.objects.clone(), self.spares.clone());
            let add = move || {
                add_to(&mut keys, &bytes).map_err(|error| objects.corrupt(&file.path, error))?;
                spares.lock().keys.keep(epoch, &file.path, &bytes);
                Ok(keys)
            };
            keys = spawn_blocking(add).await?;
        }
        Ok(keys)
    }

    /// The parts since `oldest` of the one shard that has every needed lane. It is `None` if a part
    /// is lost, or a reconfiguration may have left some of those lanes' keys in other parts.
    async fn own_parts(
        &self,
        keys: &RestoredKeys,
        layout: &Layout,
        oldest: Epoch,
    ) -> Result<Option<Vec<FoundPart>>> {
        let manifest = match self.manifest(keys.epoch()).await {
            Err(error) if error.is_damage() => return Ok(None),
            found => found?,
        };
        let lanes = (0..layout.lanes_ever()).map(LaneId);
        let needed = Vec::from_iter(lanes.filter(|&it| keys.needed_from(it).is_some()));
        let Some(&lane) = needed.last().filter(|it| it.0 < layout.lanes) else { return Ok(None) };
        let names = manifest.expected_parts(layout.sequencer_of(lane));
        let mut names = Vec::from_iter(names.take_while(|name| name.to >= oldest));
        names.reverse();
        if names.first().is_none_or(|name| name.from >= Some(oldest)) {
            return Ok(None);
        }
        let parts: Vec<_> = self.find_parts(names).try_collect().await?;
        let has_all = |part: &PartRecord| needed.iter().all(|&lane| part.has_lane(lane));
        Ok(parts.iter().all(|(part, _)| part.as_ref().is_some_and(has_all)).then_some(parts))
    }

    /// Every shard's parts of these epochs, oldest first.
    async fn all_parts(
        &self,
        epochs: RangeInclusive<Epoch>,
    ) -> Result<impl Stream<Item = Result<FoundPart>>> {
        let listed = self.objects.list(PARTS).await?;
        let mut names = Vec::from_iter(listed.iter().filter_map(|it| LayerName::parse(it.stem())));
        names.retain(|name| epochs.contains(&name.to));
        names.sort_by_key(|name| name.to);
        Ok(self.find_parts(names))
    }

    fn find_parts(&self, names: Vec<LayerName>) -> impl Stream<Item = Result<FoundPart>> {
        let find = move |name: LayerName| async move {
            Ok((self.objects.find_whole(&name.index_path()).await?, name))
        };
        stream::iter(names).map(find).buffered(REQUESTS_AT_ONCE)
    }

    /// Keeps spares of a part's keys and document, whichever replica uploaded them. It blocks.
    pub(super) fn keep_keys(&self, name: &LayerName, keys: &[KeyRecords], document: &[u8]) {
        for (file, content) in keys_files(name, keys) {
            let shelf = &mut self.spares.lock().keys;
            shelf.keep(name.to, &file.path, &content);
            shelf.keep(name.to, &name.index_path(), document);
        }
    }
}

fn oldest_needed(keys: &RestoredKeys, layout: &Layout) -> Option<Epoch> {
    (0..layout.lanes_ever()).filter_map(|lane| keys.needed_from(LaneId(lane))).min()
}

fn add_to(keys: &mut RestoredKeys, bytes: &Bytes) -> Result<(), Malformed> {
    KeyRecords::decode_all(bytes)?.iter().try_for_each(|records| keys.add(records))
}

/// It is 0 for no keys, as for a part that an earlier version wrote.
pub(super) fn digest_keys(keys: &[KeyRecords]) -> u64 {
    let (mut hasher, mut encoded) = (Xxh3::new(), Vec::new());
    for records in keys {
        encoded.clear();
        records.encode(&mut encoded);
        hasher.update(&encoded);
    }
    if keys.is_empty() { 0 } else { hasher.digest() }
}

/// Uploads a part's keys. It blocks.
pub(super) fn write_keys(
    uploads: &mut Uploads,
    name: &LayerName,
    keys: &[KeyRecords],
) -> Result<Vec<KeysFile>> {
    let send = |(file, content): (KeysFile, Vec<u8>)| {
        uploads.send_twice(&file.path, content.into()).map(|()| file)
    };
    keys_files(name, keys).map(send).collect()
}

fn keys_files(name: &LayerName, keys: &[KeyRecords]) -> impl Iterator<Item = (KeysFile, Vec<u8>)> {
    let mut sorted: Vec<&KeyRecords> = keys.iter().collect();
    sorted.sort_by_key(|records| (records.lane, records.epoch));
    let mut rest = sorted.into_iter().peekable();
    std::iter::from_fn(move || {
        let (lane, mut file) = (rest.peek()?.lane, Vec::new());
        while let Some(records) = rest.next_if(|it| it.lane == lane && file.len() < FILE_BYTES) {
            records.encode(&mut file);
        }
        let (checksum, range) = (xxh3_64(&file), 0..file.len() as u64);
        Some((KeysFile { lane, path: name.file_path(checksum, "keys"), range, checksum }, file))
    })
}
