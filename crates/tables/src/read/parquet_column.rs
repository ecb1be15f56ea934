//! One column of a Parquet file as cells. A type is read only where no value can change by it.

use anyhow::{Context, Result, bail, ensure};
use ledgerline_api::erased::{Cell, Column, ColumnKind};
use ledgerline_api::{Timestamp, Uuid};
use parquet::basic::{ConvertedType, LogicalType, TimeUnit};
use parquet::column::reader::{ColumnReader, ColumnReaderImpl, get_column_reader};
use parquet::data_type::{
    BoolType, ByteArrayType, DataType, DoubleType, FixedLenByteArrayType, FloatType, Int32Type,
    Int64Type, Int96Type,
};
use parquet::file::reader::RowGroupReader;
use parquet::schema::types::ColumnDescriptor;

use super::cells;
use super::parquet_pages::CheckedPages;

const ADVICE: &str = "write integers, booleans or text";
const NANOS_PER_MICRO: i128 = 1000;
const NANOS_PER_DAY: i128 = 86_400_000_000_000;
/// The Julian day of 1 January 1970.
const UNIX_DAY: i128 = 2_440_588;

/// The reader of one leaf column, and its current values.
pub(super) struct Batch {
    values: Typed,
    wanted: Column,
}

/// A decimal has its scale, and a time the nanoseconds of its unit.
enum Typed {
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
    Text(Values<ByteArrayType>),
    Time(Values<Int64Type>, i128),
    /// As Spark and Hive write times.
    Time96(Values<Int96Type>),
    Uuid(Values<FixedLenByteArrayType>),
    Bytes(Values<ByteArrayType>),
    FixedBytes(Values<FixedLenByteArrayType>),
}

/// Where each of a batch's cells lies in its row. Either is empty if the file has no need of it.
#[derive(Default)]
pub(super) struct Levels {
    pub definitions: Vec<i16>,
    pub repetitions: Vec<i16>,
}

impl Levels {
    pub fn row_of(&self, cell: usize) -> usize {
        cell - self.repetitions.iter().skip(1).take(cell).filter(|&&level| level > 0).count()
    }
}

type Out<'o, 'a> = (&'o mut Vec<Cell<'a>>, &'o mut Levels);

impl Batch {
    /// Reads the file's leaf column at `place` for `wanted`, a table's column or a part of one.
    pub fn new(group: &dyn RowGroupReader, place: usize, wanted: &Column) -> Result<Self> {
        use ColumnReader::*;
        use ConvertedType::*;
        use Typed::*;

        let it = group.metadata().column(place).column_descr();
        let takes_times = matches!(wanted.kind, ColumnKind::Timestamp | ColumnKind::Text);
        let takes_bytes = matches!(wanted.kind, ColumnKind::Bytes | ColumnKind::Uuid);
        // In nanoseconds these have no converted type, and would pass for plain integers.
        let has_nanos = match it.logical_type_ref() {
            Some(LogicalType::Timestamp(time)) if takes_times => {
                ensure!(
                    time.is_adjusted_to_u_t_c,
                    "it holds times without a zone; say which it is, with SQL's AT TIME ZONE or \
                     pandas' tz_localize"
                );
                time.unit == TimeUnit::NANOS
            }
            Some(LogicalType::Time(_) | LogicalType::Timestamp(_)) => {
                bail!("it holds times, whose unit the table does not know; {ADVICE}")
            }
            _ => false,
        };
        let has_uuids = it.logical_type_ref() == Some(&LogicalType::Uuid);
        let (scale, is_for_bool) = (it.type_scale(), wanted.kind == ColumnKind::Bool);
        let pages = Box::new(CheckedPages::new(group, place)?);
        let reader = get_column_reader(group.metadata().column(place).column_descr_ptr(), pages);
        let values = match (reader, it.converted_type()) {
            (Int64ColumnReader(reader), _) if has_nanos => Time(Values::new(reader, it), 1),
            (Int64ColumnReader(reader), TIMESTAMP_MICROS) if takes_times => {
                Time(Values::new(reader, it), NANOS_PER_MICRO)
            }
            (Int64ColumnReader(reader), TIMESTAMP_MILLIS) if takes_times => {
                Time(Values::new(reader, it), 1000 * NANOS_PER_MICRO)
            }
            (Int96ColumnReader(reader), NONE) if takes_times => Time96(Values::new(reader, it)),
            (BoolColumnReader(reader), _) => Bool(Values::new(reader, it)),
            (Int32ColumnReader(reader), NONE | INT_8 | INT_16 | INT_32) => {
                I32(Values::new(reader, it))
            }
            (Int32ColumnReader(reader), UINT_8 | UINT_16 | UINT_32) => U32(Values::new(reader, it)),
            (Int64ColumnReader(reader), NONE | INT_64) => I64(Values::new(reader, it)),
            (Int64ColumnReader(reader), UINT_64) => U64(Values::new(reader, it)),
            (FloatColumnReader(reader), NONE) if !is_for_bool => F32(Values::new(reader, it)),
            (DoubleColumnReader(reader), NONE) if !is_for_bool => F64(Values::new(reader, it)),
            (Int32ColumnReader(reader), DECIMAL) => Decimal32(Values::new(reader, it), scale),
            (Int64ColumnReader(reader), DECIMAL) => Decimal64(Values::new(reader, it), scale),
            (ByteArrayColumnReader(reader), DECIMAL) => {
                DecimalBytes(Values::new(reader, it), scale)
            }
            (ByteArrayColumnReader(reader), NONE) if takes_bytes => Bytes(Values::new(reader, it)),
            (ByteArrayColumnReader(_), _) if wanted.kind == ColumnKind::Bytes => {
                bail!("it holds text, which may spell bytes in several ways; write it as binary")
            }
            (ByteArrayColumnReader(reader), NONE | UTF8 | ENUM | JSON) => {
                Text(Values::new(reader, it))
            }
            (FixedLenByteArrayColumnReader(reader), DECIMAL) => {
                DecimalFixed(Values::new(reader, it), scale)
            }
            (FixedLenByteArrayColumnReader(reader), NONE) if takes_bytes => {
                FixedBytes(Values::new(reader, it))
            }
            (FixedLenByteArrayColumnReader(reader), NONE) if has_uuids => {
                Uuid(Values::new(reader, it))
            }
            (_, DATE) if takes_times => bail!("it holds dates; write text, or times with a zone"),
            (_, NONE) => bail!("it holds {}; {ADVICE}", it.physical_type()),
            (_, other) => bail!("it holds {other}; {ADVICE}"),
        };
        Ok(Batch { values, wanted: *wanted })
    }

    /// Appends the cells of up to so many rows. After an error, `out` has those before the bad one.
    pub fn read<'a>(&'a mut self, rows: usize, out: Out<'_, 'a>) -> Result<()> {
        use Typed::*;

        let (wanted, kind) = (&self.wanted, self.wanted.kind);
        match &mut self.values {
            Bool(values) => values.read(rows, out, |&it| Ok(Cell::Bool(it))),
            I32(values) => values.read(rows, out, |&it| Ok(Cell::I64(it.into()))),
            U32(values) => values.read(rows, out, |it| Ok(Cell::U64(it.cast_unsigned().into()))),
            I64(values) => values.read(rows, out, |&it| Ok(Cell::I64(it))),
            U64(values) => values.read(rows, out, |it| Ok(Cell::U64(it.cast_unsigned()))),
            F32(values) => values.read(rows, out, |&it| float(it.into(), f32::MANTISSA_DIGITS)),
            F64(values) => values.read(rows, out, |&it| double(it, kind)),
            Decimal32(values, scale) => {
                values.read(rows, out, |&it| decimal(it.into(), *scale, kind))
            }
            Decimal64(values, scale) => {
                values.read(rows, out, |&it| decimal(it.into(), *scale, kind))
            }
            DecimalFixed(values, scale) => {
                values.read(rows, out, |it| wide_decimal(it.data(), *scale, kind))
            }
            DecimalBytes(values, scale) => {
                values.read(rows, out, |it| wide_decimal(it.data(), *scale, kind))
            }
            Text(values) => values.read(rows, out, |it| {
                let text = std::str::from_utf8(it.data()).ok().context("the text is not UTF-8")?;
                Ok(cells::spelled(wanted, text))
            }),
            Time(values, unit) => values.read(rows, out, |&it| time(i128::from(it) * *unit)),
            Time96(values) => values.read(rows, out, |it| {
                let [low, high, day] = [0, 1, 2].map(|word| i128::from(it.data()[word]));
                time((day - UNIX_DAY) * NANOS_PER_DAY + (high << 32 | low))
            }),
            Uuid(values) => values.read(rows, out, |it| uuid(it.data())),
            Bytes(values) => values.read(rows, out, |it| Ok(Cell::Bytes(it.data()))),
            FixedBytes(values) => values.read(rows, out, |it| Ok(Cell::Bytes(it.data()))),
        }
    }
}

fn uuid(bytes: &[u8]) -> Result<Cell<'static>> {
    Ok(Cell::Uuid(Uuid::from_slice(bytes)?))
}

fn time(nanos: i128) -> Result<Cell<'static>> {
    let micros = i64::try_from(nanos / NANOS_PER_MICRO).unwrap_or(i64::MAX);
    let time = Timestamp::from_unix_micros(micros);
    ensure!(time.unix_micros() == micros, "expected a time in the years 0 to 9999");
    ensure!(nanos % NANOS_PER_MICRO == 0, "{time} has nanoseconds too; round it to microseconds");
    Ok(Cell::Timestamp(time))
}

fn double(value: f64, kind: ColumnKind) -> Result<Cell<'static>> {
    let ColumnKind::Decimal(places) = kind else { return float(value, f64::MANTISSA_DIGITS) };
    Cell::decimal_of_float(value, places).with_context(|| {
        format!("{value} is a float of more than {places} places or 15 digits; write decimals")
    })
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

fn decimal(unscaled: i128, scale: i32, kind: ColumnKind) -> Result<Cell<'static>> {
    if let (ColumnKind::Decimal(_) | ColumnKind::Text, Ok(places)) = (kind, scale.try_into()) {
        return Ok(Cell::Decimal(unscaled, places));
    }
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
    if matches!(kind, ColumnKind::I128 | ColumnKind::U128) {
        return Ok(Cell::I128(whole));
    }
    let cell = whole.try_into().map(Cell::I64).or(whole.try_into().map(Cell::U64));
    cell.ok().with_context(|| format!("expected an integer that fits in 64 bits, found {whole}"))
}

/// A decimal in big-endian two's complement of any width.
fn wide_decimal(bytes: &[u8], scale: i32, kind: ColumnKind) -> Result<Cell<'static>> {
    if let (ColumnKind::U128, 0, Some((high @ [_, ..], low))) =
        (kind, scale, bytes.split_last_chunk())
        && high.iter().all(|&byte| byte == 0)
    {
        return Ok(Cell::U128(u128::from_be_bytes(*low)));
    }
    let (first, rest) = bytes.split_first().context("a decimal has no bytes")?;
    let shift = |number: i128, &byte: &u8| number.checked_mul(256)?.checked_add(byte.into());
    let number = rest.iter().try_fold(first.cast_signed().into(), shift);
    decimal(number.context("it holds a decimal that is too large for 128 bits")?, scale, kind)
}

struct Values<T: DataType> {
    reader: ColumnReaderImpl<T>,
    /// The definition level of a cell that has a value.
    present: i16,
    values: Vec<T::T>,
}

impl<T: DataType> Values<T> {
    fn new(reader: ColumnReaderImpl<T>, column: &ColumnDescriptor) -> Self {
        Self { reader, present: column.max_def_level(), values: Vec::new() }
    }

    fn read<'a>(
        &'a mut self,
        rows: usize,
        (out, Levels { definitions, repetitions }): Out<'_, 'a>,
        cell: impl Fn(&'a T::T) -> Result<Cell<'a>>,
    ) -> Result<()> {
        definitions.clear();
        repetitions.clear();
        self.values.clear();
        let read =
            self.reader.read_records(rows, Some(definitions), Some(repetitions), &mut self.values);
        let (.., cells) =
            read.context("the file is damaged in or soon after this row; copy or write it again")?;
        let mut values = self.values.iter();
        for index in 0..cells {
            out.push(match definitions.get(index) {
                Some(&level) if level < self.present => Cell::Null,
                _ => cell(values.next().context("the column has too few values")?)?,
            });
        }
        Ok(())
    }
}
