//! The ways in which databases, spreadsheets and pandas spell a value as text.

use ledgerline_api::erased::{Cell, Column, ColumnKind};

/// From here on, a float cannot hold every integer.
const INEXACT_FLOATS: u64 = 1 << f64::MANTISSA_DIGITS;

/// The cell that `text` means in this column. Text that means none stays as it is, for the table to
/// parse or refuse. So does any in a column of text.
#[inline]
pub(super) fn spelled<'a>(column: &Column, text: &'a str) -> Cell<'a> {
    let plain = match column.kind {
        ColumnKind::Text => return Cell::Text(text),
        ColumnKind::Bool => text.parse().ok().map(Cell::Bool),
        ColumnKind::I64 => text.parse().ok().map(Cell::I64),
        ColumnKind::U64 => text.parse().ok().map(Cell::U64),
        _ => return unusual(column, text.trim_ascii()).unwrap_or(Cell::Text(text.trim_ascii())),
    };
    plain.or_else(|| unusual(column, text.trim_ascii())).unwrap_or(Cell::Text(text))
}

#[inline(never)]
fn unusual(column: &Column, text: &str) -> Option<Cell<'static>> {
    let is_any = |words: &[&str]| words.iter().any(|word| word.eq_ignore_ascii_case(text));
    match column.kind {
        _ if column.nullable && is_any(&["", "null", r"\N"]) => Some(Cell::Null),
        ColumnKind::Bool if is_any(&["t", "true", "1"]) => Some(Cell::Bool(true)),
        ColumnKind::Bool if is_any(&["f", "false", "0"]) => Some(Cell::Bool(false)),
        ColumnKind::I64 => whole(text)?.try_into().ok().map(Cell::I64),
        ColumnKind::U64 => whole(text)?.try_into().ok().map(Cell::U64),
        ColumnKind::I128 => whole(text).map(Cell::I128),
        ColumnKind::U128 => whole(text)?.try_into().ok().map(Cell::U128),
        _ => None,
    }
}

/// An integer, perhaps with a point and zeros after it.
fn whole(text: &str) -> Option<i128> {
    let Some((digits, zeros)) = text.split_once('.') else { return text.parse().ok() };
    let number: i128 = digits.parse().ok()?;
    let is_certain = match zeros.len() {
        // In much of the world, 1.000 is a thousand.
        0 | 3 => false,
        // This is how a float is written, so it may have been rounded.
        1 => number.unsigned_abs() < INEXACT_FLOATS.into(),
        _ => true,
    };
    (is_certain && zeros.bytes().all(|digit| digit == b'0')).then_some(number)
}
