//! Writing a table as Parquet. Each thread encodes whole row groups in memory, and takes turns only
//! to append them to the file.

use std::fs::File;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use ledgerline_api::erased::{Cell, Column, ColumnKind, TableSchema};
use parking_lot::Mutex;
use parquet::basic::{Compression, LogicalType, Repetition, Type as PhysicalType};
use parquet::column::writer::{ColumnCloseResult, ColumnWriter, get_column_writer};
use parquet::data_type::ByteArray;
use parquet::file::metadata::KeyValue;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::{SerializedFileWriter, SerializedPageWriter, TrackedWrite};
use parquet::schema::types::{ColumnDescPtr, Type};

/// A row group ends at about this many bytes of cells.
const GROUP_BYTES: usize = 16 << 20;
/// Columns with few distinct values fit, and the others give up on a dictionary early.
const DICTIONARY_BYTES: usize = 64 << 10;
/// The key in a file's metadata that tells an export's table from one written by hand.
pub(super) const EXPORT_LABEL: &str = "ledgerline.export";

pub(super) struct ParquetFile {
    writer: Mutex<SerializedFileWriter<File>>,
    columns: Vec<ColumnDescPtr>,
    properties: Arc<WriterProperties>,
}

impl ParquetFile {
    pub fn new(file: File, table: &TableSchema) -> Result<Self> {
        let fields = table.columns().iter().map(field).collect::<Result<_>>()?;
        let schema = Type::group_type_builder(table.name()).with_fields(fields).build()?;
        let properties = WriterProperties::builder()
            .set_key_value_metadata(Some(vec![KeyValue::new(EXPORT_LABEL.into(), String::new())]))
            .set_compression(Compression::SNAPPY)
            .set_dictionary_page_size_limit(DICTIONARY_BYTES);
        let properties = Arc::new(properties.build());
        let writer = SerializedFileWriter::new(file, schema.into(), properties.clone())?;
        let columns = writer.schema_descr().columns().to_vec();
        Ok(Self { writer: Mutex::new(writer), columns, properties })
    }

    /// Appends a row group, and leaves it empty.
    pub fn append(&self, group: &mut RowGroup) -> Result<()> {
        let columns = std::mem::take(group).columns.into_iter().zip(&self.columns);
        let chunks = columns.map(|(cells, column)| self.encode(cells, column));
        let chunks = chunks.collect::<Result<Vec<_>>>()?;
        if chunks.is_empty() {
            return Ok(());
        }
        let mut writer = self.writer.lock();
        let mut group = writer.next_row_group()?;
        for (bytes, description) in chunks {
            group.append_column(&bytes, description)?;
        }
        group.close()?;
        Ok(())
    }

    pub fn finish(self) -> Result<File> {
        Ok(self.writer.into_inner().into_inner()?)
    }

    fn encode(&self, cells: Cells, column: &ColumnDescPtr) -> Result<(Bytes, ColumnCloseResult)> {
        let mut sink = TrackedWrite::new(Vec::new());
        let pages = Box::new(SerializedPageWriter::new(&mut sink));
        let mut writer = get_column_writer(column.clone(), self.properties.clone(), pages);
        let levels = (column.max_def_level() > 0).then_some(cells.levels.as_slice());
        match &mut writer {
            ColumnWriter::BoolColumnWriter(it) => it.write_batch(&cells.booleans, levels, None)?,
            ColumnWriter::Int64ColumnWriter(it) => it.write_batch(&cells.integers, levels, None)?,
            ColumnWriter::ByteArrayColumnWriter(it) => {
                let mut text = Bytes::from(cells.text);
                let values = cells.text_lengths.iter().map(|&bytes| text.split_to(bytes).into());
                it.write_batch(&values.collect::<Vec<ByteArray>>(), levels, None)?
            }
            _ => unreachable!("`field` makes no other type"),
        };
        let description = writer.close()?;
        Ok((sink.into_inner()?.into(), description))
    }
}

fn field(column: &Column) -> Result<Arc<Type>> {
    let (physical, logical) = match column.kind {
        ColumnKind::Bool => (PhysicalType::BOOLEAN, None),
        ColumnKind::I64 => (PhysicalType::INT64, None),
        ColumnKind::U64 => (PhysicalType::INT64, Some(LogicalType::integer(64, false))),
        ColumnKind::Text => (PhysicalType::BYTE_ARRAY, Some(LogicalType::String)),
    };
    let repetition = if column.nullable { Repetition::OPTIONAL } else { Repetition::REQUIRED };
    let builder = Type::primitive_type_builder(column.name, physical);
    Ok(builder.with_logical_type(logical).with_repetition(repetition).build()?.into())
}

/// Rows on their way to a file, by column.
#[derive(Default)]
pub(super) struct RowGroup {
    columns: Vec<Cells>,
    bytes: usize,
}

/// One column's cells; only the vectors of its kind are used.
#[derive(Default)]
struct Cells {
    /// 0 for each null and 1 for each value.
    levels: Vec<i16>,
    booleans: Vec<bool>,
    integers: Vec<i64>,
    text: Vec<u8>,
    text_lengths: Vec<usize>,
}

impl RowGroup {
    pub fn push(&mut self, table: &TableSchema, key: &[u8], value: &[u8]) -> Result<()> {
        self.columns.resize_with(table.columns().len(), Cells::default);
        self.bytes += key.len() + value.len() + 8 * self.columns.len();
        table.export(key, value, |index, cell| {
            let cells = &mut self.columns[index];
            cells.levels.push((cell != Cell::Null).into());
            match cell {
                Cell::Null => {}
                Cell::Bool(value) => cells.booleans.push(value),
                Cell::I64(value) => cells.integers.push(value),
                Cell::U64(value) => cells.integers.push(value.cast_signed()),
                Cell::Text(text) => {
                    cells.text.extend_from_slice(text.as_bytes());
                    cells.text_lengths.push(text.len());
                }
            }
        })?;
        Ok(())
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= GROUP_BYTES
    }
}
