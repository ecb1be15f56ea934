//! Loading a table's starting rows in pieces that outlive their writer.
//!
//! A table's base is named after its source, and a small document under `staged/` records each range
//! of slots that is written. So a load that was interrupted skips those, and any number of machines
//! can share one. Pieces of a source that never becomes a ledger are collected by the one that does.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_api::erased::TableId;
use ledgerline_protocol::{Epoch, Layout};
use xxhash_rust::xxh3::xxh3_64;

use super::layer::{LayerName, LayerWriter, parse_slots};
use super::objects::{Objects, REQUESTS_AT_ONCE, block_on, is_number};
use super::row_file::RowFile;
use super::{CheckpointStore, DATA, Result, STAGED, document};

/// One table's starting rows from one source. Its methods block.
pub struct StagedTable {
    objects: Objects,
    layout: Layout,
    pub(super) table: TableId,
    pub(super) attempt: u64,
}

impl CheckpointStore {
    /// `source` must differ whenever the rows, or the ranges that they are cut into, could.
    pub fn staged_table(&self, layout: &Layout, table: TableId, source: &str) -> StagedTable {
        let locations = self.objects.apart().len();
        let name = format!("{} {} {locations} {source}", table.0, layout.shards);
        let attempt = xxh3_64(name.as_bytes());
        StagedTable { objects: self.objects.clone(), layout: layout.clone(), table, attempt }
    }

    /// Deletes the records of all pieces, once the ledger exists.
    pub(super) async fn forget_staged(&self) -> Result<()> {
        let paths = self.objects.once().list(STAGED).await?.into_iter().map(|object| object.path);
        self.objects.once().delete(paths.filter(|path| is_record(path)).collect()).await
    }
}

fn is_record(path: &str) -> bool {
    let [_, attempt, name] = path.split('/').collect::<Vec<_>>()[..] else { return false };
    is_number(attempt, 16, 16) && name.strip_suffix(".json").and_then(parse_slots).is_some()
}

impl StagedTable {
    /// Those of `ranges` that are not written yet, or have lost a file.
    pub fn missing(&self, ranges: &[Range<u16>]) -> Result<Vec<Range<u16>>> {
        let written = block_on(self.written(ranges))?;
        Ok(ranges.iter().filter(|slots| !written.contains_key(&slots.start)).cloned().collect())
    }

    /// A writer for a range of one shard's slots.
    pub fn writer(&self, slots: &Range<u16>) -> LayerWriter {
        let slots = self.layout.slots_of(self.layout.owner_of_slot(slots.start));
        let (table, attempt) = (Some(self.table.0), self.attempt);
        LayerWriter::new(
            &self.objects,
            LayerName { from: None, to: Epoch(0), slots, table, attempt },
        )
    }

    /// Makes the range that `writer` was made for count as written.
    pub fn record(&self, slots: &Range<u16>, writer: LayerWriter) -> Result<()> {
        let files = document::encode(&writer.finish()?);
        block_on(self.objects.once().put(&self.record_path(slots), files))
    }

    /// The files of all `ranges`, in order.
    pub(super) fn files(&self, ranges: &[Range<u16>]) -> Result<Vec<RowFile>> {
        let written = block_on(self.written(ranges))?;
        match ranges.iter().find(|slots| !written.contains_key(&slots.start)) {
            Some(slots) => Err(self.objects.missing(&self.record_path(slots))),
            None => Ok(written.into_values().flatten().collect()),
        }
    }

    /// The files of each range that has all of them, by its first slot.
    async fn written(&self, ranges: &[Range<u16>]) -> Result<BTreeMap<u16, Vec<RowFile>>> {
        let records = self.objects.once().list(&self.folder()).await?;
        let recorded = records.iter().filter_map(|record| parse_slots(record.stem()));
        let reads = recorded.filter(|slots| ranges.contains(slots)).map(|slots| async move {
            self.objects.read(&self.record_path(&slots)).await.map(|files| (slots.start, files))
        });
        let mut written: BTreeMap<u16, Vec<RowFile>> =
            stream::iter(reads).buffer_unordered(REQUESTS_AT_ONCE).try_collect().await?;
        if !written.is_empty() {
            let files = self.objects.once().list(DATA).await?;
            let paths: HashSet<_> = files.iter().map(|file| &file.path).collect();
            written.retain(|_, files| files.iter().all(|file| paths.contains(&file.path)));
        }
        Ok(written)
    }

    fn folder(&self) -> String {
        format!("{STAGED}/{:016x}", self.attempt)
    }

    fn record_path(&self, slots: &Range<u16>) -> String {
        format!("{}/{:04}-{:04}.json", self.folder(), slots.start, slots.end)
    }
}
