//! Writing a table as Parquet. Each thread encodes whole row groups in memory, and takes turns only
//! to append them to the file.

use std::fs::File;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use ledgerline_api::erased::TableSchema;
use parking_lot::Mutex;
use parquet::basic::Compression;
use parquet::column::writer::{ColumnCloseResult, ColumnWriter, get_column_writer};
use parquet::data_type::ByteArray;
use parquet::file::metadata::KeyValue;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::{SerializedFileWriter, SerializedPageWriter, TrackedWrite};
use parquet::schema::types::{ColumnDescPtr, Type};

use crate::parquet_columns::{Leaf, RowGroup, field};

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
    /// The 128-bit integers of the columns in `wide` become text.
    pub fn new(file: File, table: &TableSchema, wide: &[&str]) -> Result<Self> {
        let fields = table.columns().iter().map(|it| field(it, wide.contains(&it.name)));
        let fields = fields.collect::<Result<_>>()?;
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
        let columns = std::mem::take(group).columns.into_iter().flatten().zip(&self.columns);
        let chunks = columns.map(|(leaf, column)| self.encode(leaf, column));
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

    fn encode(&self, leaf: Leaf, column: &ColumnDescPtr) -> Result<(Bytes, ColumnCloseResult)> {
        use ColumnWriter::*;

        let mut sink = TrackedWrite::new(Vec::new());
        let pages = Box::new(SerializedPageWriter::new(&mut sink));
        let mut writer = get_column_writer(column.clone(), self.properties.clone(), pages);
        let definitions = (column.max_def_level() > 0).then_some(&leaf.definitions[..]);
        let repetitions = (column.max_rep_level() > 0).then_some(&leaf.repetitions[..]);
        let mut bytes = Bytes::from(leaf.bytes);
        let strings = leaf.lengths.iter().map(|&length| ByteArray::from(bytes.split_to(length)));
        match &mut writer {
            BoolColumnWriter(it) => it.write_batch(&leaf.booleans, definitions, repetitions)?,
            Int64ColumnWriter(it) => it.write_batch(&leaf.integers, definitions, repetitions)?,
            ByteArrayColumnWriter(it) => {
                it.write_batch(&Vec::from_iter(strings), definitions, repetitions)?
            }
            FixedLenByteArrayColumnWriter(it) => {
                it.write_batch(&Vec::from_iter(strings.map(Into::into)), definitions, repetitions)?
            }
            _ => unreachable!("`field` makes no other type"),
        };
        let description = writer.close()?;
        Ok((sink.into_inner()?.into(), description))
    }
}
