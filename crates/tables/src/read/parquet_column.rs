//! One column of a Parquet file as cells. A type is read only where no value can change by it.

use anyhow::{Context, Result, bail, ensure};
use ledgerline_api::erased::{Cell, Column, ColumnKind};
use parquet::basic::{ConvertedType, LogicalType};
use parquet::column::reader::{ColumnReader, ColumnReaderImpl, get_column_reader};
use parquet::data_type::{
    BoolType, ByteArrayType, DataType, DoubleType, FixedLenByteArrayType, FloatType, Int32Type,
    Int64Type,
};
use parquet::file::reader::RowGroupReader;
use parquet::schema::types::ColumnDescriptor;

use super::cells;
use super::parquet_pages::CheckedPages;

const ADVICE: &str = "write integers, booleans or text";

/// One column's reader and its current values. A decimal has its scale.
pub(super) enum Batch {
    Bool(Values<BoolType>),
    I32(Values<Int32Type>),
    U32(Values<Int32Type>),
    I64(Values<Int64Type>),
    U64(Values<Int64Type>),
    F32(Values<FloatType>),
    F64(Values<DoubleType>),
    Decimal32(Values<Int32Type>, i32),
    Decimal64(Values<Int64Type>, i32),
    DecimalFixed(Values<FixedLenByteArrayType>, i32),
    DecimalBytes(Values<ByteArrayType>, i32),
    Text(Values<ByteArrayType>, Column),
}

impl Batch {
    /// Reads the file's column at `place` for the table's column `wanted`.
    pub fn new(group: &dyn RowGroupReader, place: usize, wanted: &Column) -> Result<Self> {
        use ColumnReader::*;
        use ConvertedType::*;

        let it = group.metadata().column(place).column_descr();
        ensure!(it.max_rep_level() == 0, "it holds lists; write one value a row");
        // In nanoseconds these have no converted type, and would pass for plain integers.
        if let Some(LogicalType::Time(_) | LogicalType::Timestamp(_)) = it.logical_type_ref() {
            bail!("it holds times, whose unit the table does not know; {ADVICE}");
        }
        let (scale, is_for_bool) = (it.type_scale(), wanted.kind == ColumnKind::Bool);
        let pages = Box::new(CheckedPages::new(group, place)?);
        let reader = get_column_reader(group.metadata().column(place).column_descr_ptr(), pages);
        Ok(match (reader, it.converted_type()) {
            (BoolColumnReader(reader), _) => Self::Bool(Values::new(reader, it)),
            (Int32ColumnReader(reader), NONE | INT_8 | INT_16 | INT_32) => {
                Self::I32(Values::new(reader, it))
            }
            (Int32ColumnReader(reader), UINT_8 | UINT_16 | UINT_32) => {
                Self::U32(Values::new(reader, it))
            }
            (Int64ColumnReader(reader), NONE | INT_64) => Self::I64(Values::new(reader, it)),
            (Int64ColumnReader(reader), UINT_64) => Self::U64(Values::new(reader, it)),
            (FloatColumnReader(reader), NONE) if !is_for_bool => Self::F32(Values::new(reader, it)),
            (DoubleColumnReader(reader), NONE) if !is_for_bool => {
                Self::F64(Values::new(reader, it))
            }
            (Int32ColumnReader(reader), DECIMAL) => Self::Decimal32(Values::new(reader, it), scale),
            (Int64ColumnReader(reader), DECIMAL) => Self::Decimal64(Values::new(reader, it), scale),
            (FixedLenByteArrayColumnReader(reader), DECIMAL) => {
                Self::DecimalFixed(Values::new(reader, it), scale)
            }
            (ByteArrayColumnReader(reader), DECIMAL) => {
                Self::DecimalBytes(Values::new(reader, it), scale)
            }
            (ByteArrayColumnReader(reader), NONE | UTF8 | ENUM | JSON) => {
                Self::Text(Values::new(reader, it), *wanted)
            }
            (_, NONE) => bail!("it holds {}; {ADVICE}", it.physical_type()),
            (_, other) => bail!("it holds {other}; {ADVICE}"),
        })
    }

    /// Appends up to `rows` cells. After an error, `out` has those before the bad one.
    pub fn read<'a>(&'a mut self, rows: usize, out: &mut Vec<Cell<'a>>) -> Result<()> {
        match self {
            Self::Bool(values) => values.read(rows, out, |&it| Ok(Cell::Bool(it))),
            Self::I32(values) => values.read(rows, out, |&it| Ok(Cell::I64(it.into()))),
            Self::U32(values) => {
                values.read(rows, out, |it| Ok(Cell::U64(it.cast_unsigned().into())))
            }
            Self::I64(values) => values.read(rows, out, |&it| Ok(Cell::I64(it))),
            Self::U64(values) => values.read(rows, out, |it| Ok(Cell::U64(it.cast_unsigned()))),
            Self::F32(values) => {
                values.read(rows, out, |&it| float(it.into(), f32::MANTISSA_DIGITS))
            }
            Self::F64(values) => values.read(rows, out, |&it| float(it, f64::MANTISSA_DIGITS)),
            Self::Decimal32(values, scale) => {
                values.read(rows, out, |&it| decimal(it.into(), *scale))
            }
            Self::Decimal64(values, scale) => {
                values.read(rows, out, |&it| decimal(it.into(), *scale))
            }
            Self::DecimalFixed(values, scale) => {
                values.read(rows, out, |it| decimal(unscaled(it.data())?, *scale))
            }
            Self::DecimalBytes(values, scale) => {
                values.read(rows, out, |it| decimal(unscaled(it.data())?, *scale))
            }
            Self::Text(values, column) => values.read(rows, out, |it| {
                let text = std::str::from_utf8(it.data()).ok().context("the text is not UTF-8")?;
                Ok(cells::spelled(column, text))
            }),
        }
    }
}

/// pandas turns a column of integers into floats if it has a null.
fn float(value: f64, exact_bits: u32) -> Result<Cell<'static>> {
    ensure!(value.fract() == 0.0, "expected a whole number, found {value}; {ADVICE}");
    ensure!(
        value.abs() < (1u64 << exact_bits) as f64,
        "{value} is a float so large that it may have been rounded; {ADVICE}"
    );
    Ok(Cell::I64(value as i64))
}

fn decimal(unscaled: i128, scale: i32) -> Result<Cell<'static>> {
    let unit = u32::try_from(scale).ok().and_then(|scale| 10i128.checked_pow(scale));
    let unit = unit.with_context(|| format!("it holds decimals with {scale} places; {ADVICE}"))?;
    ensure!(
        unscaled % unit == 0,
        "expected a whole number, found {}{}.{:0places$}; write money in its smallest unit",
        if unscaled < 0 { "-" } else { "" },
        (unscaled / unit).unsigned_abs(),
        (unscaled % unit).unsigned_abs(),
        places = scale as usize,
    );
    let whole = unscaled / unit;
    let cell = whole.try_into().map(Cell::I64).or(whole.try_into().map(Cell::U64));
    cell.ok().with_context(|| format!("expected an integer that fits in 64 bits, found {whole}"))
}

/// A decimal's digits, from big-endian two's complement of any width.
fn unscaled(bytes: &[u8]) -> Result<i128> {
    let (first, rest) = bytes.split_first().context("a decimal has no bytes")?;
    let shift = |number: i128, &byte: &u8| number.checked_mul(256)?.checked_add(byte.into());
    let number = rest.iter().try_fold(first.cast_signed().into(), shift);
    number.context("expected an integer that fits in 64 bits, found a far larger decimal")
}

pub(super) struct Values<T: DataType> {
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
        out: &mut Vec<Cell<'a>>,
        cell: impl Fn(&'a T::T) -> Result<Cell<'a>>,
    ) -> Result<()> {
        self.levels.clear();
        self.values.clear();
        let levels = self.is_nullable.then_some(&mut self.levels);
        let read = self.reader.read_records(rows, levels, None, &mut self.values);
        let (rows, ..) =
            read.context("the file is damaged in or soon after this row; copy or write it again")?;
        let mut values = self.values.iter();
        for row in 0..rows {
            out.push(match self.levels.get(row) {
                Some(0) => Cell::Null,
                _ => cell(values.next().context("the column has too few values")?)?,
            });
        }
        Ok(())
    }
}
