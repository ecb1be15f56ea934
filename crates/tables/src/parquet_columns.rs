//! A table's columns as Parquet's types, and its rows as the values and levels of their leaves.

use std::sync::Arc;

use anyhow::Result;
use ledgerline_api::erased::{Cell, Column, ColumnKind, TableSchema};
use parquet::basic::{LogicalType, Repetition, TimeUnit, Type as PhysicalType};
use parquet::schema::types::Type;

/// A row group ends at about this many bytes of cells.
const GROUP_BYTES: usize = 16 << 20;
/// Beyond this many digits, DuckDB reads a decimal as a float, and Spark not at all.
const DECIMAL_DIGITS: u8 = 38;

/// A column holds a 128-bit integer of 39 digits, so its integers must be written as text.
#[derive(Debug, thiserror::Error)]
#[error("column {0} holds an integer of more than {DECIMAL_DIGITS} digits")]
pub(super) struct TooWide(pub &'static str);

/// `is_wide` writes 128-bit integers as text.
pub(super) fn field(column: &Column, is_wide: bool) -> Result<Arc<Type>> {
    let repetition = if column.nullable { Repetition::OPTIONAL } else { Repetition::REQUIRED };
    let leaf = |physical, logical| {
        let builder = Type::primitive_type_builder(column.name, physical);
        builder.with_logical_type(logical).with_repetition(repetition)
    };
    let fixed = |logical| leaf(PhysicalType::FIXED_LEN_BYTE_ARRAY, Some(logical)).with_length(16);
    let decimal = |places: u8| {
        let (scale, digits) = (places.into(), DECIMAL_DIGITS.into());
        fixed(LogicalType::decimal(scale, digits)).with_scale(scale).with_precision(digits).build()
    };
    let text = || leaf(PhysicalType::BYTE_ARRAY, Some(LogicalType::String)).build();
    let integer = |logical| leaf(PhysicalType::INT64, logical).build();
    let group = |name, repetition| Type::group_type_builder(name).with_repetition(repetition);
    let parts = column.kind.parts().iter().map(|it| field(it, is_wide)).collect::<Result<_>>()?;
    let built = match column.kind {
        ColumnKind::Bool => leaf(PhysicalType::BOOLEAN, None).build(),
        ColumnKind::I64 => integer(None),
        ColumnKind::U64 => integer(Some(LogicalType::integer(64, false))),
        ColumnKind::Text => text(),
        ColumnKind::I128 | ColumnKind::U128 if is_wide => text(),
        ColumnKind::I128 | ColumnKind::U128 => decimal(0),
        ColumnKind::Decimal(places) => decimal(places),
        ColumnKind::Timestamp => integer(Some(LogicalType::timestamp(true, TimeUnit::MICROS))),
        ColumnKind::Uuid => fixed(LogicalType::Uuid).build(),
        ColumnKind::Bytes => leaf(PhysicalType::BYTE_ARRAY, None).build(),
        ColumnKind::Struct(_) => group(column.name, repetition).with_fields(parts).build(),
        ColumnKind::List(_) => {
            let items = group("list", Repetition::REPEATED).with_fields(parts).build()?;
            let list = group(column.name, repetition).with_logical_type(Some(LogicalType::List));
            list.with_fields(vec![items.into()]).build()
        }
    };
    Ok(built?.into())
}

/// Rows on their way to a file.
#[derive(Default)]
pub(super) struct RowGroup {
    /// Each column's leaves.
    pub columns: Vec<Vec<Leaf>>,
    bytes: usize,
}

/// One leaf's cells; only the vectors of its type are used.
#[derive(Clone, Default)]
pub(super) struct Leaf {
    /// For each cell, how many of the options and lists around it are present and not empty,
    pub definitions: Vec<i16>,
    /// and at which list it goes on from the cell before; 0 begins a row.
    pub repetitions: Vec<i16>,
    pub booleans: Vec<bool>,
    pub integers: Vec<i64>,
    pub bytes: Vec<u8>,
    pub lengths: Vec<usize>,
}

/// Where a cell lies in its column.
#[derive(Clone, Copy, Default)]
struct Nesting {
    definition: i16,
    repetition: i16,
    /// How many lists are around it.
    depth: i16,
    is_wide: bool,
}

impl RowGroup {
    /// Adds a stored row. `wide` names the columns that are known to be [`TooWide`].
    pub fn push(
        &mut self,
        table: &TableSchema,
        wide: &[&str],
        key: &[u8],
        row: &[u8],
    ) -> Result<()> {
        if self.columns.is_empty() {
            self.columns.extend(table.columns().iter().map(|it| vec![Leaf::default(); leaves(it)]));
        }
        self.bytes += key.len() + row.len();
        let mut outcome = Ok(());
        table.export(key, row, |index, cell| {
            let column = &table.columns()[index];
            let top = Nesting { is_wide: wide.contains(&column.name), ..Nesting::default() };
            match shred(column, cell, top, &mut self.columns[index]) {
                Some(cells) => self.bytes += 8 * cells,
                None => outcome = Err(TooWide(column.name)),
            }
        })?;
        Ok(outcome?)
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= GROUP_BYTES
    }
}

fn leaves(column: &Column) -> usize {
    column.kind.parts().iter().map(leaves).sum::<usize>().max(1)
}

/// Adds a cell to its column's leaves. Returns how many cells they got, unless one is [`TooWide`].
fn shred(column: &Column, cell: Cell, mut at: Nesting, mut out: &mut [Leaf]) -> Option<usize> {
    at.definition += i16::from(column.nullable && !matches!(cell, Cell::Null));
    match (cell, column.kind.parts()) {
        (Cell::List(items @ [_, ..]), [item]) => {
            at = Nesting { definition: at.definition + 1, depth: at.depth + 1, ..at };
            let later = Nesting { repetition: at.depth, ..at };
            items
                .iter()
                .map(|it| shred(item, it.cell(), std::mem::replace(&mut at, later), out))
                .sum()
        }
        (Cell::Struct(values), fields) => (fields.iter().zip(values))
            .map(|(field, (_, it))| {
                let own = out.split_off_mut(..leaves(field)).expect("every field has its leaves");
                shred(field, it.cell(), at, own)
            })
            .sum(),
        _ => out.iter_mut().try_for_each(|leaf| leaf.push(cell, at)).map(|()| out.len()),
    }
}

impl Leaf {
    #[inline]
    fn push(&mut self, cell: Cell, at: Nesting) -> Option<()> {
        let fits = |it: &i128| it.unsigned_abs() < const { 10u128.pow(DECIMAL_DIGITS as u32) };
        self.definitions.push(at.definition);
        self.repetitions.push(at.repetition);
        match cell {
            Cell::Null | Cell::List(_) | Cell::Struct(_) => {}
            Cell::Bool(value) => self.booleans.push(value),
            Cell::I64(value) => self.integers.push(value),
            Cell::U64(value) => self.integers.push(value.cast_signed()),
            Cell::Timestamp(time) => self.integers.push(time.unix_micros()),
            Cell::Text(text) => self.push_bytes(text),
            Cell::Bytes(bytes) => self.push_bytes(bytes),
            Cell::Uuid(uuid) => self.push_bytes(uuid.as_bytes()),
            Cell::Decimal(units, _) => self.push_bytes(units.to_be_bytes()),
            Cell::I128(_) | Cell::U128(_) if at.is_wide => self.push_bytes(cell.to_string()),
            Cell::I128(value) => self.push_bytes(Some(value).filter(fits)?.to_be_bytes()),
            Cell::U128(value) => self.push_bytes(value.try_into().ok().filter(fits)?.to_be_bytes()),
        }
        Some(())
    }

    fn push_bytes(&mut self, bytes: impl AsRef<[u8]>) {
        self.bytes.extend_from_slice(bytes.as_ref());
        self.lengths.push(bytes.as_ref().len());
    }
}
