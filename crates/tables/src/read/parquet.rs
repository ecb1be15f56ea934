//! Reading a table from Parquet: a row group per thread, a batch of each column at a time.

use std::fs::File;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use ledgerline_api::erased::{Cell, LedgerTime, TableSchema};
use parquet::file::metadata::FileMetaData;
use parquet::file::reader::{FileReader, RowGroupReader, SerializedFileReader};
use serde::Deserialize;

use super::columns::{self, Source};
use super::parquet_field::Field;
use super::{Part, legacy_calendar};
use crate::parquet_writer::EXPORT_LABEL;

/// A row may have 64 KiB, however little of the file it takes.
const BATCH_ROWS: usize = 256;
/// One row may have tens of thousands of items.
const BATCH_ROWS_WITH_LISTS: usize = 8;
/// pandas saves an index that has no name as `__index_level_0__`.
const PANDAS_INDEX: &str = "__index_level_";
const MISCOUNTED: &str =
    "its counts of rows disagree, so the file is damaged; copy or write it again";

type Reader = SerializedFileReader<File>;

/// The file that a thread has read last. Readers of one `File` would share its position.
#[derive(Default)]
pub(super) struct OpenFile(Option<(PathBuf, Reader)>);

/// A file whose columns fit its table.
pub(super) struct ParquetFile<'a> {
    part: &'a Part,
    table: &'a TableSchema,
    sources: Vec<Source<'a>>,
    /// It counts as the column after the file's last.
    range: Option<(usize, RangeIndex)>,
    has_legacy_calendar: bool,
}

/// pandas saves an index of evenly spaced integers as no column, but as this in a label.
#[derive(Deserialize)]
struct RangeIndex {
    name: String,
    start: i64,
    stop: i64,
    step: i64,
}

impl RangeIndex {
    /// `None` unless it has a name, and a value for each row. Parts may carry their whole table's.
    fn of(file: &FileMetaData) -> Option<RangeIndex> {
        let label = file.key_value_metadata()?.iter().find(|label| label.key == "pandas")?;
        let label: serde_json::Value = serde_json::from_str(label.value.as_ref()?).ok()?;
        let range = RangeIndex::deserialize(&label["index_columns"][0]).ok()?;
        let span =
            (i128::from(range.stop) - i128::from(range.start)) * i128::from(range.step.signum());
        let count = u128::try_from(span)
            .ok()
            .filter(|_| range.step != 0)?
            .div_ceil(range.step.unsigned_abs().into());
        (u128::try_from(file.num_rows()) == Ok(count)).then_some(range)
    }

    fn cell(&self, row: u64) -> Cell<'static> {
        Cell::I64((i128::from(self.start) + i128::from(row - 1) * i128::from(self.step)) as i64)
    }
}

#[derive(Clone, Copy)]
pub(super) struct RowGroup {
    index: usize,
    first_row: u64,
    pub bytes: u64,
}

fn open(path: &Path) -> Result<Reader> {
    let open = || anyhow::Ok(Reader::new(File::open(path)?)?);
    let opened = catch_unwind(open).unwrap_or_else(|_| bail!("its footer is damaged"));
    opened.with_context(|| format!("cannot read {} as Parquet", path.display()))
}

pub(super) fn is_exported(path: &Path) -> Result<bool> {
    let file = open(path)?;
    let labels = file.metadata().file_metadata().key_value_metadata();
    Ok(labels.into_iter().flatten().any(|label| label.key == EXPORT_LABEL))
}

pub(super) fn decoded_bytes(path: &Path) -> Result<u64> {
    let file = open(path)?;
    let groups = file.metadata().row_groups().iter().map(|group| {
        let by_cells = group.num_rows().saturating_mul(8 * group.num_columns() as i64);
        by_cells.max(group.total_byte_size()).unsigned_abs()
    });
    Ok(groups.fold(0, u64::saturating_add))
}

impl<'a> ParquetFile<'a> {
    pub fn open(part: &'a Part, table: &'a TableSchema) -> Result<(Self, Vec<RowGroup>)> {
        let (file, path) = (open(&part.path)?, part.path.display());
        let about = file.metadata().file_metadata();
        let fields = about.schema().get_fields().iter();
        let is_column = |name: &&str| {
            !name.starts_with(PANDAS_INDEX) || table.columns().iter().any(|own| own.name == *name)
        };
        let names = fields.map(|field| Some(field.name()).filter(is_column));
        let mut names = Vec::from_iter(names);
        let is_lacking = |range: &RangeIndex| {
            let is_it = |name: &str| name.eq_ignore_ascii_case(&range.name);
            table.columns().iter().any(|it| is_it(it.name))
                && !names.iter().flatten().any(|it| is_it(it))
        };
        let range = RangeIndex::of(about).filter(is_lacking).map(|range| (names.len(), range));
        names.extend(range.as_ref().map(|(_, range)| Some(range.name.as_str())));
        let sources =
            columns::find(part, &names, table).map_err(|problem| anyhow!("{path}, {problem}"))?;
        let (mut groups, mut rows) = (Vec::new(), 0u64);
        for (index, group) in file.metadata().row_groups().iter().enumerate() {
            let bytes = group.columns().iter().map(|it| it.compressed_size().unsigned_abs());
            let (first_row, bytes) = (rows.saturating_add(1), bytes.fold(0, u64::saturating_add));
            groups.push(RowGroup { index, first_row, bytes });
            rows = rows.saturating_add(group.num_rows().unsigned_abs());
        }
        // No checksum covers the footer, so its counts are checked against each other.
        ensure!(u64::try_from(about.num_rows()) == Ok(rows), "{path}: {MISCOUNTED}");
        let has_legacy_calendar = legacy_calendar::is_used_by(about);
        Ok((ParquetFile { part, table, sources, range, has_legacy_calendar }, groups))
    }

    /// Visits each row's number, stored key and stored value.
    pub fn scan(
        &self,
        OpenFile(last): &mut OpenFile,
        RowGroup { index, first_row, .. }: RowGroup,
        visit: impl FnMut(u64, &[u8], &[u8]) -> Result<()>,
    ) -> Result<()> {
        let path = &self.part.path;
        let (_, file) = match last {
            Some(last) if last.0 == *path => last,
            _ => last.insert((path.clone(), open(path)?)),
        };
        let scan = || {
            let group = file.get_row_group(index).with_context(|| path.display().to_string())?;
            self.scan_group(&*group, first_row, visit)
        };
        // The Parquet library panics on some damaged pages.
        catch_unwind(AssertUnwindSafe(scan)).unwrap_or_else(|_| {
            bail!("{} is damaged in or after row {first_row}; write it again", path.display())
        })
    }

    fn scan_group(
        &self,
        group: &dyn RowGroupReader,
        first_row: u64,
        mut visit: impl FnMut(u64, &[u8], &[u8]) -> Result<()>,
    ) -> Result<()> {
        let (part, table, mut batches) = (self.part, self.table, Vec::new());
        let group_rows = group.metadata().num_rows().unsigned_abs();
        for (column, source) in table.columns().iter().zip(&self.sources) {
            batches.push(match *source {
                Source::File(place) if self.range.as_ref().is_some_and(|it| it.0 == place) => None,
                // An empty group's columns may point nowhere.
                Source::File(place) if group_rows > 0 => Some(
                    Field::new(group, place, column)
                        .map_err(|error| part.mistake(first_row, Some(column.name), error))?,
                ),
                _ => None,
            });
        }
        let (mut key, mut value) = (Vec::new(), Vec::new());
        let has_lists =
            group.metadata().columns().iter().any(|it| it.column_descr().max_rep_level() > 0);
        let batch_rows = if has_lists { BATCH_ROWS_WITH_LISTS } else { BATCH_ROWS };
        // The last batch is short or empty, which shows that no column goes on beyond the group.
        for done in (0..=group_rows).step_by(batch_rows) {
            let (start, rows) =
                (first_row + done, (group_rows - done).min(batch_rows as u64) as usize);
            let mut columns = Vec::new();
            for ((column, source), batch) in
                table.columns().iter().zip(&self.sources).zip(&mut batches)
            {
                let mut cells = Vec::with_capacity(rows);
                if let Some(batch) = batch {
                    let read = batch.read(batch_rows, &mut cells);
                    read.map_err(|it| {
                        part.mistake(start + cells.len() as u64, Some(column.name), it)
                    })?;
                } else if let Source::Folder(cell) = source {
                    cells.resize(rows, *cell);
                } else if let Some((_, range)) = &self.range {
                    cells.extend((start..).take(rows).map(|row| range.cell(row)));
                }
                if cells.len() != rows {
                    return Err(part.mistake(start, Some(column.name), MISCOUNTED));
                }
                if self.has_legacy_calendar
                    && let Some(row) = cells.iter().position(|cell| legacy_calendar::affects(*cell))
                {
                    let number = start + row as u64;
                    return Err(part.mistake(number, Some(column.name), legacy_calendar::REFUSAL));
                }
                columns.push(cells);
            }
            for (index, number) in (0..rows).zip(start..) {
                let cells = columns.iter().map(|cells| cells[index]);
                let encoded = table.encode(cells, &mut key, &mut value);
                encoded.map_err(|error| part.mistake(number, error.column, error.problem))?;
                table.add_deadline(&mut value, LedgerTime::START);
                visit(number, &key, &value)?;
            }
        }
        Ok(())
    }
}
