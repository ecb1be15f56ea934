//! Compressing a block of rows column by column, without knowing the table's schema.
//!
//! Rows are short and their ids random, so little repeats within a stretch of them. But the *n*th
//! bytes of all keys, or of all values, are mostly alike, and each such column gets a code of its own.
//!
//! ```text
//! block   = one Zstandard frame of: rows u32, lengths, column*, tails
//! lengths = per row: varint(key length) varint(0 if deleted, else value length + 1)
//! column  = the nth byte of each key that is so long, for n below 40; then likewise of the values
//! tails   = per row: the rest of its key, and the rest of its value
//! ```
//!
//! A block of short, even rows is stored as a [grid](super::grid) instead, which is quicker.

use std::io::{self, Write};

use zstd::bulk::Decompressor;
use zstd::stream::raw::{CParameter, Encoder};
use zstd::stream::zio::Writer;

use super::grid::{self, Grid};
use super::row_file::{rows_in, take_lengths};

/// How many of the first bytes of a key, and of a value, lie in columns.
const WIDTH: usize = 40;
const COUNT_BYTES: usize = size_of::<u32>();
/// A column shorter than this does not pay for an entropy table of its own, so it is compressed
/// together with the next column.
const LEAST_CODED_BYTES: usize = 256;

/// How many keys, and how many values, have each length up to [`WIDTH`].
struct Census([[usize; WIDTH + 1]; 2]);

/// Where the next byte of each column and of the tails goes, or comes from.
struct Cursors {
    columns: [[usize; WIDTH]; 2],
    tails: usize,
    rows: usize,
    /// How many of the first columns of keys, and of values, have a byte of every row. A row's place
    /// in those follows from its number, so their cursors stay where they are.
    full: [usize; 2],
}

impl Census {
    fn new() -> Census {
        Census([[0; WIDTH + 1]; 2])
    }

    #[inline]
    fn count(&mut self, lengths: [usize; 2]) {
        self.0.iter_mut().zip(lengths).for_each(|(counts, length)| counts[length.min(WIDTH)] += 1);
    }

    fn cursors_from(&self, mut offset: usize) -> Cursors {
        let columns = self.0.each_ref().map(|counts| {
            let mut longer: usize = counts.iter().sum();
            std::array::from_fn(|column| {
                longer -= counts[column];
                offset += longer;
                offset - longer
            })
        });
        let full =
            self.0.each_ref().map(|counts| counts.iter().position(|&it| it > 0).unwrap_or(0));
        Cursors { columns, tails: offset, rows: self.0[0].iter().sum(), full }
    }
}

/// Reusable buffers for compressing blocks.
#[derive(Default)]
pub(super) struct Packer {
    columns: Vec<u8>,
    grid: Grid,
    encoder: Option<Encoder<'static>>,
}

impl Packer {
    /// Compresses encoded rows, and appends the block.
    pub fn pack(&mut self, rows: &[u8], out: &mut Vec<u8>) {
        if self.grid.fill(rows).is_some() {
            return self.grid.pack(out);
        }
        let starts = self.transpose(rows);
        let columns = cut(&self.columns, &starts);
        compress(&mut self.encoder, &columns, out).expect("any bytes can be compressed");
    }

    fn transpose(&mut self, encoded: &[u8]) -> Cursors {
        let out = &mut self.columns;
        out.clear();
        out.resize(COUNT_BYTES, 0);
        let (mut census, mut rows, mut offset) = (Census::new(), 0u32, 0);
        for (key, value) in rows_in(encoded) {
            let value_bytes = value.map_or(0, <[u8]>::len);
            let key_offset = encoded.element_offset(&key[0]).expect("the key is in the block");
            out.extend(encoded[offset..key_offset].iter().copied());
            census.count([key.len(), value_bytes]);
            (rows, offset) = (rows + 1, key_offset + key.len() + value_bytes);
        }
        out[..COUNT_BYTES].copy_from_slice(&rows.to_le_bytes());
        let (starts, mut next) = (census.cursors_from(out.len()), census.cursors_from(out.len()));
        out.resize(COUNT_BYTES + encoded.len(), 0);
        let out = out.as_mut_slice();
        for (row, (key, value)) in rows_in(encoded).enumerate() {
            for (side, part) in [key, value.unwrap_or_default()].into_iter().enumerate() {
                let (full, columns) = (next.full[side], &mut next.columns[side]);
                let mut at = columns[0] + row;
                for &byte in &part[..full] {
                    out[at] = byte;
                    at = at.wrapping_add(next.rows);
                }
                for (&byte, at) in part[full..].iter().zip(&mut columns[full..]) {
                    out[*at] = byte;
                    *at += 1;
                }
                if let Some(tail) = part.get(WIDTH..) {
                    out[next.tails..][..tail.len()].copy_from_slice(tail);
                    next.tails += tail.len();
                }
            }
        }
        starts
    }
}

/// Cuts a block's columns into those that each get a code.
fn cut<'a>(columns: &'a [u8], starts: &Cursors) -> Vec<&'a [u8]> {
    let (mut pieces, mut from) = (Vec::new(), 0);
    for &start in starts.columns.as_flattened().iter().chain([&starts.tails]) {
        if start - from >= LEAST_CODED_BYTES && start < columns.len() {
            pieces.push(&columns[from..start]);
            from = start;
        }
    }
    pieces.push(&columns[from..]);
    pieces
}

/// Appends one frame to `out`. It flushes between columns, which ends Zstandard's block and so gives
/// each its own entropy table. Short matches within a column are accidental, and not worth encoding.
fn compress(
    kept: &mut Option<Encoder<'static>>,
    columns: &[&[u8]],
    out: &mut Vec<u8>,
) -> io::Result<()> {
    let mut encoder = kept.take().map_or_else(|| Encoder::new(1), Ok)?;
    encoder.set_parameter(CParameter::MinMatch(7))?;
    encoder.set_parameter(CParameter::HashLog(10))?;
    encoder.set_pledged_src_size(Some(columns.iter().map(|column| column.len() as u64).sum()))?;
    let mut zstd = Writer::new(out, encoder);
    for (index, column) in columns.iter().enumerate() {
        if index > 0 {
            zstd.flush()?;
        }
        zstd.write_all(column)?;
    }
    zstd.finish()?;
    *kept = Some(zstd.into_inner().1);
    Ok(())
}

/// Reusable buffers for decompressing blocks.
#[derive(Default)]
pub(super) struct Unpacker {
    columns: Vec<u8>,
    grid: Grid,
    decoder: Decompressor<'static>,
}

impl Unpacker {
    /// Fills `rows` with the encoded rows that were packed. `None` unless they are exactly so long.
    pub fn unpack(&mut self, packed: &[u8], rows: &mut [u8]) -> Option<()> {
        if packed.first() == Some(&grid::TAG) {
            return self.grid.unpack(packed, rows);
        }
        self.columns.resize(COUNT_BYTES + rows.len(), 0);
        let bytes = self.decoder.decompress_to_buffer(packed, &mut self.columns[..]).ok()?;
        transpose_back(&self.columns[..bytes], rows)
    }
}

fn transpose_back(columns: &[u8], rows: &mut [u8]) -> Option<()> {
    let both = |(key_bytes, value_bytes): (_, Option<_>)| [key_bytes, value_bytes.unwrap_or(0)];
    let (count, body) = columns.split_first_chunk().filter(|(_, body)| body.len() == rows.len())?;
    let (mut census, mut rest, mut row_bytes) = (Census::new(), body, 0);
    for _ in 0..u32::from_le_bytes(*count) {
        let lengths = take_lengths(&mut rest).map(both)?;
        census.count(lengths);
        row_bytes += lengths[0] + lengths[1];
    }
    if row_bytes != rest.len() {
        return None;
    }
    let (mut headers, mut out) = (&body[..body.len() - rest.len()], rows);
    let mut next = census.cursors_from(headers.len());
    for row in 0..next.rows {
        let header = headers;
        let lengths = take_lengths(&mut headers).map(both)?;
        let header = &header[..header.len() - headers.len()];
        out.split_off_mut(..header.len())?.iter_mut().zip(header).for_each(|(to, &it)| *to = it);
        for (side, length) in lengths.into_iter().enumerate() {
            let part = out.split_off_mut(..length)?;
            let (full, columns) = (next.full[side], &mut next.columns[side]);
            let mut at = columns[0] + row;
            for byte in &mut part[..full] {
                *byte = body[at];
                at = at.wrapping_add(next.rows);
            }
            for (byte, at) in part[full..].iter_mut().zip(&mut columns[full..]) {
                *byte = body[*at];
                *at += 1;
            }
            if let Some(tail) = part.get_mut(WIDTH..) {
                tail.copy_from_slice(&body[next.tails..][..tail.len()]);
                next.tails += tail.len();
            }
        }
    }
    Some(())
}
