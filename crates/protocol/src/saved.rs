//! The rows that a shard has written between two checkpoints, as the engine hands them over: in the
//! order in which they were written.
//!
//! ```text
//! block = row*
//! row   = varint(key length) varint(0 if deleted, else value length + 1) key value
//! ```
//!
//! A key may come several times, and then its last row counts. The order and the repeats differ from
//! replica to replica, so replicas compare only the rows that count.

use std::collections::BTreeMap;
use std::ops::Range;

use ledgerline_api::erased::{SLOTS, TableId, append_short, table_of};

use crate::Spillable;

/// A stored key and its value, which is `None` for a deleted row.
pub type Row<'a> = (&'a [u8], Option<&'a [u8]>);

/// What one range of slots has written. Cloning copies no row.
#[derive(Clone, Debug, Default)]
pub struct SavedChanges {
    /// The range.
    pub slots: Range<u16>,
    /// The tables that were written to, each once.
    pub tables: Vec<TableChanges>,
}

/// One table's share of [`SavedChanges`].
#[derive(Clone, Debug)]
pub struct TableChanges {
    /// Which one it is.
    pub table: TableId,
    /// How many rows the blocks hold, repeats included.
    pub writes: usize,
    /// What [`put_row`] has made of the writes, oldest first. No row spans two blocks.
    pub blocks: Vec<Spillable>,
}

impl SavedChanges {
    /// Copies some writes, which may be in any slot.
    pub fn of<'a>(writes: impl IntoIterator<Item = Row<'a>>) -> SavedChanges {
        let mut tables = BTreeMap::<TableId, (TableChanges, Vec<u8>)>::new();
        for (key, row) in writes {
            let table = table_of(key);
            let empty = || (TableChanges::new(table), Vec::new());
            let (changes, block) = tables.entry(table).or_insert_with(empty);
            changes.writes += 1;
            put_row(block, key, row);
        }
        let tables = tables
            .into_values()
            .map(|(changes, block)| TableChanges { blocks: vec![block.into()], ..changes });
        SavedChanges { slots: 0..SLOTS, tables: tables.collect() }
    }
}

impl TableChanges {
    /// No changes yet.
    pub fn new(table: TableId) -> TableChanges {
        TableChanges { table, writes: 0, blocks: Vec::new() }
    }

    /// The size of the blocks.
    pub fn bytes(&self) -> u64 {
        self.blocks.iter().map(|block| block.len() as u64).sum()
    }

    /// The rows, oldest first.
    pub fn iter(&self) -> impl Iterator<Item = Row<'_>> + Clone {
        self.blocks.iter().flat_map(|block| block.items(rows_in))
    }
}

/// Appends a row.
#[inline(always)]
pub fn put_row(out: &mut Vec<u8>, key: &[u8], value: Option<&[u8]>) {
    match [key.len(), value.map_or(0, |value| value.len() + 1)] {
        [key @ ..0x80, value @ ..0x80] => out.extend_from_slice(&[key as u8, value as u8]),
        lengths => lengths.into_iter().for_each(|length| put_varint(out, length)),
    }
    append_short(out, key);
    append_short(out, value.unwrap_or_default());
}

/// How many bytes [`put_row`] appends.
#[inline]
pub fn row_bytes(key: &[u8], value: Option<&[u8]>) -> usize {
    let varint_bytes = |number: usize| (number | 1).ilog2() as usize / 7 + 1;
    let value_bytes = value.map_or(1, |value| varint_bytes(value.len() + 1) + value.len());
    varint_bytes(key.len()) + key.len() + value_bytes
}

/// Takes a row off the front of `input`. `None` at its end, or if what is there is not a row.
#[inline(always)]
pub fn take_row<'a>(input: &mut &'a [u8]) -> Option<Row<'a>> {
    let mut rest = *input;
    let (key_bytes, value_bytes) = take_lengths(&mut rest)?;
    let key = rest.split_off(..key_bytes)?;
    let value = match value_bytes {
        Some(bytes) => Some(rest.split_off(..bytes)?),
        None => None,
    };
    *input = rest;
    Some((key, value))
}

/// The rows of a buffer that [`put_row`] filled. It panics at anything else, which must never pass
/// for the end.
pub fn rows_in(mut encoded: &[u8]) -> impl Iterator<Item = Row<'_>> + Clone {
    std::iter::from_fn(move || {
        (!encoded.is_empty()).then(|| take_row(&mut encoded).expect("a buffer of rows is damaged"))
    })
}

/// Takes the lengths of a row's key and of its value, if it has one.
#[inline(always)]
pub fn take_lengths(input: &mut &[u8]) -> Option<(usize, Option<usize>)> {
    let (key_bytes, value_code) = match **input {
        [key @ ..0x80, value @ ..0x80, ref rest @ ..] => {
            *input = rest;
            (key.into(), value.into())
        }
        _ => (take_varint(input)?, take_varint(input)?),
    };
    Some((key_bytes, value_code.checked_sub(1)))
}

#[inline]
fn put_varint(out: &mut Vec<u8>, mut number: usize) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

fn take_varint(input: &mut &[u8]) -> Option<usize> {
    let mut number = 0;
    for shift in [0, 7, 14, 21] {
        let byte = *input.split_off_first()?;
        number |= usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: &[u8] = &[1, 0, 7, b'k'];

    #[test]
    fn blocks_give_back_each_write_in_order() {
        let large = [9; 300];
        let writes: [Row; 4] =
            [(KEY, Some(&large)), (&KEY[..3], Some(b"")), (KEY, None), (KEY, Some(b"last"))];
        let changes = SavedChanges::of(writes);
        let [table] = &changes.tables[..] else { panic!("one table was written to") };
        assert!(table.iter().eq(writes));
        let bytes: usize = table.iter().map(|(key, row)| row_bytes(key, row)).sum();
        assert_eq!((table.writes, table.bytes()), (4, bytes as u64));
    }
}
