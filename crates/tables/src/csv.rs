//! Writing CSV as in RFC 4180, with `\n` line ends. A field is quoted only if it must be.
//!
//! In a nullable column an empty field is null and `""` is empty text, so every table survives a
//! round trip.

use ledgerline_api::erased::{Cell, RowError, TableSchema};

const BLOCK_BYTES: usize = 1 << 20;

pub(super) fn header(table: &TableSchema) -> String {
    table.columns().iter().map(|column| column.name).collect::<Vec<_>>().join(",")
}

/// Appends a stored row to `lines`, and hands those over once they are a block.
pub(super) fn add_to_block(
    table: &TableSchema,
    key: &[u8],
    value: &[u8],
    lines: &mut Vec<u8>,
    visit: impl Fn(&[u8]) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    write_row(table, key, value, lines)?;
    if lines.len() >= BLOCK_BYTES {
        visit(lines)?;
        lines.clear();
    }
    Ok(())
}

/// Appends a stored row as a line.
fn write_row(
    table: &TableSchema,
    key: &[u8],
    value: &[u8],
    out: &mut Vec<u8>,
) -> Result<(), RowError> {
    let mut digits = itoa::Buffer::new();
    table.export(key, value, |index, cell| {
        if index > 0 {
            out.push(b',');
        }
        match cell {
            Cell::Null => {}
            Cell::Bool(value) => out.extend_from_slice(if value { b"true" } else { b"false" }),
            Cell::I64(value) => out.extend_from_slice(digits.format(value).as_bytes()),
            Cell::U64(value) => out.extend_from_slice(digits.format(value).as_bytes()),
            Cell::Text(text) => write_text(text, table, index, out),
            other => write_text(&other.to_string(), table, index, out),
        }
    })?;
    out.push(b'\n');
    Ok(())
}

#[inline]
fn write_text(text: &str, table: &TableSchema, index: usize, out: &mut Vec<u8>) {
    match needs_quotes(text, table, index) {
        true => out.extend_from_slice(format!("\"{}\"", text.replace('"', "\"\"")).as_bytes()),
        false => out.extend_from_slice(text.as_bytes()),
    }
}

/// Without quotes, empty text would read as null, or as a blank line.
fn needs_quotes(text: &str, table: &TableSchema, index: usize) -> bool {
    text.bytes().any(|byte| matches!(byte, b',' | b'"' | b'\n' | b'\r'))
        || (text.is_empty() && (table.columns()[index].nullable || table.columns().len() == 1))
}
