//! A *layer* holds the last value of every row that one table changed, within some slots, between
//! two epochs. Laid over the table as of any epoch in that interval, it gives the table as of the
//! interval's end.
//!
//! A checkpoint's delta is a layer of each table. Layers are merged into longer ones, and a *base*
//! is a layer that starts from nothing. No layer refers to another, and its name says what it
//! covers, so a listing is enough to tell which are needed.

use std::cmp::Reverse;
use std::fmt;
use std::ops::Range;

use ledgerline_api::erased::{SLOTS, TableId};
use ledgerline_protocol::Epoch;
use serde::{Deserialize, Serialize};

use super::objects::Objects;
use super::part::PartRecord;
use super::row_file::{RowFile, RowFileWriter, Summing};
use super::uploads::Uploads;
use super::{DATA, LAYERS, PARTS, Result};

/// The extension of a row file.
pub(super) const ROWS: &str = "rows";

pub(super) fn overlap(left: &Range<u16>, right: &Range<u16>) -> bool {
    left.start < right.end && right.start < left.end
}

/// Names a part or a merged layer, and is the first part of the names of its files.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct LayerName {
    /// `None` for a base.
    pub from: Option<Epoch>,
    pub to: Epoch,
    pub slots: Range<u16>,
    /// `None` for a part, which has a layer of every table.
    pub table: Option<u8>,
    /// Tells apart writers of the same rows. It is 0 for parts, whose writers share their files.
    pub attempt: u64,
}

impl LayerName {
    pub fn parse(stem: &str) -> Option<Self> {
        let fields: Vec<&str> = stem.split('_').collect();
        let ([to, from, slots], merged) = fields.split_first_chunk()?;
        let (table, attempt) = match merged {
            [] => (None, 0),
            [table, attempt] => (Some(table.parse().ok()?), u64::from_str_radix(attempt, 16).ok()?),
            _ => return None,
        };
        let from = if *from == "base" { None } else { Some(Epoch(from.parse().ok()?)) };
        let to = Epoch(to.parse().ok()?);
        let name = Self { from, to, slots: parse_slots(slots)?, table, attempt };
        (from < Some(to) && name.to_string() == stem).then_some(name)
    }

    /// The document that lists the files. Until it exists, they do not count.
    pub fn index_path(&self) -> String {
        format!("{}/{self}.json", if self.table.is_some() { LAYERS } else { PARTS })
    }

    pub fn file_path(&self, checksum: u64, extension: &str) -> String {
        format!("{}/{self}.{checksum:016x}.{extension}", self.folder())
    }

    /// Where its files are.
    pub fn folder(&self) -> String {
        let Range { start, end } = self.slots;
        format!("{DATA}/{start:04}-{end:04}")
    }

    pub fn holds(&self, table: TableId) -> bool {
        self.table.is_none_or(|own| own == table.0)
    }

    /// Whether `layers` can stand in for this one in reaching every epoch from `horizon` on.
    ///
    /// Only a layer of higher rank can supersede another. So concurrent collectors never delete two
    /// layers that each supersede the other, whatever their listings show.
    pub fn is_superseded(&self, table: TableId, layers: &[LayerName], horizon: Epoch) -> bool {
        let rank = |name: &Self| (name.to, Reverse(name.from), name.attempt);
        let better = layers.iter().filter(|other| {
            other.holds(table)
                && other.from <= self.from
                && (other.to <= horizon
                    || planted!("a-layer-goes-for-a-later-one") && self.to <= horizon)
                && rank(other) > rank(self)
        });
        let mut covered = self.slots.start;
        while covered < self.slots.end {
            match better.clone().find(|other| other.slots.contains(&covered)) {
                Some(other) => covered = other.slots.end,
                None => return false,
            }
        }
        true
    }
}

impl fmt::Display for LayerName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let from = self.from.map_or("base".into(), |from| from.to_string());
        write!(f, "{:020}_{from}_{:04}-{:04}", self.to.0, self.slots.start, self.slots.end)?;
        self.table.map_or(Ok(()), |table| write!(f, "_{table}_{:016x}", self.attempt))
    }
}

pub(super) fn parse_slots(text: &str) -> Option<Range<u16>> {
    let (start, end) = text.split_once('-')?;
    let slots = start.parse().ok()?..end.parse().ok()?;
    (!slots.is_empty() && slots.end <= SLOTS).then_some(slots)
}

/// The names that a listing of the parts and layers shows.
#[derive(Default)]
pub(super) struct Catalog {
    pub layers: Vec<LayerName>,
    /// Layers whose index a collector has created empty, so that their writer cannot finish.
    pub abandoned: Vec<LayerName>,
}

impl Objects {
    /// Everything that touches these slots.
    pub async fn catalog(&self, slots: &Range<u16>) -> Result<Catalog> {
        // A part is deleted only after the layer that replaces it exists. Listing the parts first
        // therefore shows at least one of the two.
        let parts = self.list(PARTS).await?;
        self.catalog_with(
            parts.iter().filter_map(|it| LayerName::parse(it.stem())).collect(),
            slots,
        )
        .await
    }

    /// As [`Self::catalog`], for a caller that knows the parts.
    pub async fn catalog_with(
        &self,
        mut parts: Vec<LayerName>,
        slots: &Range<u16>,
    ) -> Result<Catalog> {
        parts.retain(|name| overlap(&name.slots, slots));
        let mut catalog = Catalog { layers: parts, abandoned: Vec::new() };
        for object in self.list(LAYERS).await? {
            match LayerName::parse(object.stem()).filter(|name| overlap(&name.slots, slots)) {
                Some(name) if object.bytes == 0 && name.table.is_some() => {
                    catalog.abandoned.push(name);
                }
                Some(name) => catalog.layers.push(name),
                None => {}
            }
        }
        Ok(catalog)
    }

    /// A layer's files, in key order, each with its table.
    pub async fn files_of(&self, name: &LayerName) -> Result<Vec<(u8, RowFile)>> {
        let path = name.index_path();
        let Some(table) = name.table else {
            return Ok(self.read::<PartRecord>(&path).await?.files);
        };
        let files: Vec<RowFile> = self.read(&path).await?;
        Ok(files.into_iter().map(|file| (table, file)).collect())
    }
}

/// Uploads one table's rows, given in key order, while it encodes the next ones. It blocks.
pub struct LayerWriter {
    name: LayerName,
    writer: RowFileWriter,
    files: Vec<RowFile>,
    pub(super) uploads: Uploads,
}

impl LayerWriter {
    pub(super) fn new(objects: &Objects, name: LayerName) -> Self {
        let (writer, files) = Default::default();
        Self { name, writer, files, uploads: Uploads::new(objects) }
    }

    pub(super) fn summing(mut self, summing: Summing) -> Self {
        self.writer.summing = summing;
        self
    }

    /// The [sum](super::row_sum) of the tables that it has ended.
    pub(super) fn row_sum(&self) -> u64 {
        self.writer.row_sum
    }

    /// Adds a row, or its deletion.
    #[inline]
    pub fn push(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<()> {
        self.writer.push(key, value);
        if self.writer.is_full() { self.end_file() } else { Ok(()) }
    }

    /// Adds rows that are encoded already.
    pub(super) fn push_encoded(&mut self, mut rows: &[u8]) -> Result<()> {
        while !rows.is_empty() {
            self.writer.push_some(&mut rows);
            if self.writer.is_full() {
                self.end_file()?;
            }
        }
        Ok(())
    }

    /// Returns the table's files, which may still be on their way, and is ready for another table.
    pub(super) fn end_table(&mut self) -> Result<Vec<RowFile>> {
        self.end_file()?;
        self.writer.end_table();
        Ok(std::mem::take(&mut self.files))
    }

    pub(super) fn finish(mut self) -> Result<Vec<RowFile>> {
        let files = self.end_table()?;
        self.uploads.finish().map(|()| files)
    }

    pub(super) fn end_file(&mut self) -> Result<()> {
        let file = self.writer.take_file(|checksum| self.name.file_path(checksum, ROWS));
        let Some((file, bytes)) = file else { return Ok(()) };
        self.uploads.send(file.path.clone(), bytes)?;
        self.files.push(file);
        Ok(())
    }
}
