//! Reading a table from Parquet: a row group per thread, a batch of each column at a time.

use std::fs::File;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use indicatif::ProgressBar;
use ledgerline_api::erased::{Cell, LedgerTime, TableSchema};
use parquet::basic::ConvertedType;
use parquet::column::reader::{ColumnReader, ColumnReaderImpl};
use parquet::data_type::{BoolType, ByteArrayType, DataType, Int32Type, Int64Type};
use parquet::file::reader::{FileReader, RowGroupReader, SerializedFileReader};
use parquet::schema::types::{ColumnDescriptor, SchemaDescriptor};

use super::parquet_writer::EXPORT_LABEL;
use super::{ReadRow, workers};

const BATCH_ROWS: usize = 4096;

type Reader = SerializedFileReader<File>;

fn open(path: &Path) -> Result<Reader> {
    let open = || anyhow::Ok(Reader::new(File::open(path)?)?);
    open().with_context(|| format!("cannot read {} as Parquet", path.display()))
}

pub(super) fn is_exported(path: &Path) -> Result<bool> {
    let file = open(path)?;
    let labels = file.metadata().file_metadata().key_value_metadata();
    Ok(labels.into_iter().flatten().any(|label| label.key == EXPORT_LABEL))
}

/// Whether a file can be read, and has just the columns of this table.
pub(super) fn has_columns_of(path: &Path, table: &TableSchema) -> bool {
    let fits = |file: Reader| find_columns(file.metadata().file_metadata().schema_descr(), table);
    open(path).and_then(fits).is_ok()
}

/// About how large the file's rows are once decoded.
pub(super) fn decoded_bytes(path: &Path) -> Result<u64> {
    let file = open(path)?;
    let groups = file.metadata().row_groups().iter().map(|group| {
        let by_cells = group.num_rows().saturating_mul(8 * group.num_columns() as i64);
        by_cells.max(group.total_byte_size()).unsigned_abs()
    });
    Ok(groups.fold(0, u64::saturating_add))
}

/// Visits every row of a file on several threads. Progress is counted in the file's bytes.
pub(super) fn scan<State: Default + Send>(
    path: &Path,
    table: &TableSchema,
    progress: &ProgressBar,
    visit: impl Fn(&mut State, ReadRow) -> Result<()> + Sync,
) -> Result<Vec<State>> {
    let file = open(path)?;
    let places = find_columns(file.metadata().file_metadata().schema_descr(), table)
        .map_err(|problem| anyhow!("{}, {problem}", path.display()))?;
    let groups = file.metadata().row_groups().iter().scan(1u64, |next, group| {
        Some(std::mem::replace(next, next.saturating_add(group.num_rows().unsigned_abs())))
    });
    // Each thread opens the file for itself, as readers of one `File` share its position.
    let work = |(file, state): &mut (Option<Reader>, State), (index, first_row)| {
        let file = match file {
            Some(file) => file,
            None => file.insert(open(path)?),
        };
        let scan = || {
            let group = file.get_row_group(index).with_context(|| path.display().to_string())?;
            scan_group(path, &*group, first_row, table, &places, |row| visit(state, row))?;
            progress.inc(group.metadata().compressed_size().unsigned_abs());
            Ok(())
        };
        // The Parquet library panics on some damaged pages.
        catch_unwind(AssertUnwindSafe(scan)).unwrap_or_else(|_| {
            bail!("{} is damaged in or after row {first_row}; write it again", path.display())
        })
    };
    let states = workers::run(workers::cores(), groups.enumerate(), work)?;
    Ok(states.into_iter().map(|(_, state)| state).collect())
}

/// Where each of the table's columns is in the file.
fn find_columns(file: &SchemaDescriptor, table: &TableSchema) -> Result<Vec<usize>> {
    let names: Vec<String> = file.columns().iter().map(|column| column.path().string()).collect();
    let advice = format!("the columns must be `{}`", super::csv::header(table));
    for (place, name) in names.iter().enumerate() {
        let is_known = table.columns().iter().any(|column| column.name == name);
        ensure!(is_known, "field `{name}`: the table has no such column; {advice}");
        ensure!(!names[..place].contains(name), "field `{name}`: it appears twice; {advice}");
    }
    let places = table.columns().iter().map(|column| {
        let place = names.iter().position(|name| name == column.name);
        place.with_context(|| format!("field `{}`: it is missing; {advice}", column.name))
    });
    places.collect()
}

fn scan_group(
    path: &Path,
    group: &dyn RowGroupReader,
    first_row: u64,
    table: &TableSchema,
    places: &[usize],
    mut visit: impl FnMut(ReadRow) -> Result<()>,
) -> Result<()> {
    let mistake = |row: u64, column: Option<&str>, problem: &dyn std::fmt::Display| {
        let field = column.map(|name| format!(", field `{name}`")).unwrap_or_default();
        anyhow!("{}, row {row}{field}: {problem}", path.display())
    };
    let mut batches = Vec::new();
    for (column, &place) in table.columns().iter().zip(places) {
        let batch = Batch::new(group, place);
        batches.push(batch.map_err(|error| mistake(first_row, Some(column.name), &error))?);
    }
    let (mut key, mut value) = (Vec::new(), Vec::new());
    let group_rows = group.metadata().num_rows().unsigned_abs();
    for done in (0..group_rows).step_by(BATCH_ROWS) {
        let (start, rows) = (first_row + done, (group_rows - done).min(BATCH_ROWS as u64) as usize);
        let mut columns = Vec::new();
        for (column, batch) in table.columns().iter().zip(&mut batches) {
            columns.push(batch.read(rows).map_err(|e| mistake(start, Some(column.name), &e))?);
        }
        for (index, number) in (0..rows).zip(start..) {
            let cells = columns.iter().map(|cells| cells[index]);
            let encoded = table.encode(cells, &mut key, &mut value);
            table.add_deadline(&mut value, LedgerTime::START);
            encoded.map_err(|error| mistake(number, error.column, &error.problem))?;
            visit(ReadRow { number, key: &key, value: &value })?;
        }
    }
    Ok(())
}

/// One column's reader and its current values.
enum Batch {
    Bool(Values<BoolType>),
    I32(Values<Int32Type>),
    U32(Values<Int32Type>),
    I64(Values<Int64Type>),
    U64(Values<Int64Type>),
    Text(Values<ByteArrayType>),
}

impl Batch {
    fn new(group: &dyn RowGroupReader, place: usize) -> Result<Self> {
        use ColumnReader::*;
        use ConvertedType::*;

        let column = group.metadata().column(place).column_descr();
        ensure!(column.max_rep_level() == 0, "it holds lists; write one value a row");
        Ok(match (group.get_column_reader(place)?, column.converted_type()) {
            (BoolColumnReader(reader), _) => Self::Bool(Values::new(reader, column)),
            (Int32ColumnReader(reader), NONE | INT_8 | INT_16 | INT_32) => {
                Self::I32(Values::new(reader, column))
            }
            (Int32ColumnReader(reader), UINT_8 | UINT_16 | UINT_32) => {
                Self::U32(Values::new(reader, column))
            }
            (Int64ColumnReader(reader), NONE | INT_64) => Self::I64(Values::new(reader, column)),
            (Int64ColumnReader(reader), UINT_64) => Self::U64(Values::new(reader, column)),
            (ByteArrayColumnReader(reader), NONE | UTF8 | ENUM) => {
                Self::Text(Values::new(reader, column))
            }
            (_, NONE) => {
                bail!("it holds {}; write integers, booleans or text", column.physical_type())
            }
            (_, other) => bail!("it holds {other}; write integers, booleans or text"),
        })
    }

    fn read(&mut self, rows: usize) -> Result<Vec<Cell<'_>>> {
        match self {
            Self::Bool(values) => values.read(rows, |&it| Ok(Cell::Bool(it))),
            Self::I32(values) => values.read(rows, |&it| Ok(Cell::I64(it.into()))),
            Self::U32(values) => values.read(rows, |it| Ok(Cell::U64(it.cast_unsigned().into()))),
            Self::I64(values) => values.read(rows, |&it| Ok(Cell::I64(it))),
            Self::U64(values) => values.read(rows, |it| Ok(Cell::U64(it.cast_unsigned()))),
            Self::Text(values) => values.read(rows, |it| {
                let text = std::str::from_utf8(it.data());
                Ok(Cell::Text(text.context("text in or soon after this row is not UTF-8")?))
            }),
        }
    }
}

struct Values<T: DataType> {
    reader: ColumnReaderImpl<T>,
    is_nullable: bool,
    /// In a nullable column, 0 for each null and 1 for each value.
    levels: Vec<i16>,
    values: Vec<T::T>,
}

impl<T: DataType> Values<T> {
    fn new(reader: ColumnReaderImpl<T>, column: &ColumnDescriptor) -> Self {
        let is_nullable = column.max_def_level() > 0;
        Self { reader, is_nullable, levels: Vec::new(), values: Vec::new() }
    }

    fn read<'a>(
        &'a mut self,
        rows: usize,
        cell: impl Fn(&'a T::T) -> Result<Cell<'a>>,
    ) -> Result<Vec<Cell<'a>>> {
        self.levels.clear();
        self.values.clear();
        let levels = self.is_nullable.then_some(&mut self.levels);
        let (read, ..) = self.reader.read_records(rows, levels, None, &mut self.values)?;
        ensure!(read == rows, "the column ends before its row group does");
        let mut values = self.values.iter();
        let cells = (0..rows).map(|row| match self.levels.get(row) {
            Some(0) => Ok(Cell::Null),
            _ => cell(values.next().context("the column has too few values")?),
        });
        cells.collect()
    }
}
