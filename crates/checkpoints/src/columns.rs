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

use std::io::{self, Write};
use std::ops::Range;

use zstd::bulk::Decompressor;
use zstd::stream::raw::{CParameter, Encoder};
use zstd::stream::zio::Writer;

use super::row_file::{rows_in, take_lengths};

/// How many of the first bytes of a key, and of a value, lie in columns.
const WIDTH: usize = 40;
const COUNT_BYTES: usize = size_of::<u32>();
/// A column shorter than this does not pay for an entropy table of its own, so it is compressed
/// together with the next column.
const LEAST_CODED_BYTES: usize = 256;

/// Bytes are moved in squares with this side, as integers.
const TILE: usize = 8;

/// Where a row's key, and its value, lie among the encoded rows.
type Place = [Range<usize>; 2];

/// How many keys, and how many values, have each length up to [`WIDTH`].
struct Census([[usize; WIDTH + 1]; 2]);

/// Where the next byte of each column and of the tails goes, or comes from.
#[derive(Clone)]
struct Cursors {
    columns: [[usize; WIDTH]; 2],
    tails: usize,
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
        Cursors { columns, tails: offset, full }
    }
}

/// Reusable buffers for compressing blocks.
#[derive(Default)]
pub(super) struct Packer {
    columns: Vec<u8>,
    places: Vec<Place>,
    encoder: Option<Encoder<'static>>,
}

impl Packer {
    /// Compresses encoded rows.
    pub fn pack(&mut self, rows: &[u8]) -> Vec<u8> {
        let starts = self.transpose(rows);
        self.compress(&starts).expect("any bytes can be compressed")
    }

    fn transpose(&mut self, encoded: &[u8]) -> Cursors {
        let out = &mut self.columns;
        out.clear();
        out.resize(COUNT_BYTES, 0);
        self.places.clear();
        let (mut census, mut offset) = (Census::new(), 0);
        for (key, value) in rows_in(encoded) {
            let lengths = [key.len(), value.map_or(0, <[u8]>::len)];
            let key_offset = encoded.element_offset(&key[0]).expect("the key is in the block");
            match encoded[offset..key_offset] {
                [first, second] => out.extend_from_slice(&[first, second]),
                ref longer => out.extend_from_slice(longer),
            }
            census.count(lengths);
            offset = self.places.push_mut(place_at(key_offset, lengths))[1].end;
        }
        out[..COUNT_BYTES].copy_from_slice(&(self.places.len() as u32).to_le_bytes());
        let starts = census.cursors_from(out.len());
        out.resize(COUNT_BYTES + encoded.len(), 0);
        copy::<true>(encoded, out, &self.places, starts.clone());
        starts
    }

    /// Flushes between columns, which ends Zstandard's block and so gives each column its own
    /// entropy table. Short matches within a column are accidental, and not worth encoding.
    fn compress(&mut self, starts: &Cursors) -> io::Result<Vec<u8>> {
        let mut encoder = self.encoder.take().map_or_else(|| Encoder::new(1), Ok)?;
        encoder.set_parameter(CParameter::MinMatch(7))?;
        encoder.set_parameter(CParameter::HashLog(10))?;
        encoder.set_pledged_src_size(Some(self.columns.len() as u64))?;
        let mut zstd = Writer::new(Vec::with_capacity(self.columns.len()), encoder);
        let mut from = 0;
        for &start in starts.columns.as_flattened().iter().chain([&starts.tails]) {
            if start - from >= LEAST_CODED_BYTES && start < self.columns.len() {
                zstd.write_all(&self.columns[from..start])?;
                zstd.flush()?;
                from = start;
            }
        }
        zstd.write_all(&self.columns[from..])?;
        zstd.finish()?;
        let (packed, encoder) = zstd.into_inner();
        self.encoder = Some(encoder);
        Ok(packed)
    }
}

/// Reusable buffers for decompressing blocks.
#[derive(Default)]
pub(super) struct Unpacker {
    columns: Vec<u8>,
    places: Vec<Place>,
    decoder: Decompressor<'static>,
}

impl Unpacker {
    /// Fills `rows` with the encoded rows that were packed. `None` unless they are exactly so long.
    pub fn unpack(&mut self, packed: &[u8], rows: &mut [u8]) -> Option<()> {
        self.columns.resize(COUNT_BYTES + rows.len(), 0);
        let bytes = self.decoder.decompress_to_buffer(packed, &mut self.columns[..]).ok()?;
        let (count, body) = self.columns[..bytes].split_first_chunk()?;
        self.places.clear();
        let (mut census, mut rest, mut offset) = (Census::new(), body, 0);
        for _ in 0..u32::from_le_bytes(*count) {
            let (before, (key_bytes, value_bytes)) = (rest, take_lengths(&mut rest)?);
            let lengths = [key_bytes, value_bytes.unwrap_or(0)];
            let header = &before[..before.len() - rest.len()];
            match (header, rows.get_mut(offset..offset + header.len())?) {
                (&[first, second], [to_first, to_second]) => {
                    (*to_first, *to_second) = (first, second)
                }
                (longer, to) => to.copy_from_slice(longer),
            }
            census.count(lengths);
            offset = self.places.push_mut(place_at(offset + header.len(), lengths))[1].end;
        }
        let is_whole = offset == rows.len() && body.len() == rows.len();
        let starts = is_whole.then(|| census.cursors_from(body.len() - rest.len()))?;
        copy::<false>(body, rows, &self.places, starts);
        Some(())
    }
}

#[inline]
fn place_at(key_offset: usize, [key_bytes, value_bytes]: [usize; 2]) -> Place {
    let key_end = key_offset + key_bytes;
    [key_offset..key_end, key_end..key_end + value_bytes]
}

/// Copies keys and values from encoded rows to their columns if it `PACKS`, and otherwise back.
fn copy<const PACKS: bool>(from: &[u8], to: &mut [u8], places: &[Place], mut next: Cursors) {
    let ends = |in_row, in_column| if PACKS { (in_row, in_column) } else { (in_column, in_row) };
    let groups = places.as_chunks::<TILE>().0;
    for (side, columns) in next.columns.iter_mut().enumerate() {
        let (full, tiled_groups) = match next.full[side] {
            full @ ..TILE => (full, &[][..]),
            full => (full, groups),
        };
        for (group, places) in tiled_groups.iter().enumerate() {
            // The last tile overlaps the one before it, unless they fit exactly.
            for column in (0..full).step_by(TILE).map(|column| column.min(full - TILE)) {
                let ends = |line: usize| {
                    ends(places[line][side].start + column, columns[column + line] + group * TILE)
                };
                let mut lines = [0; TILE];
                for (number, line) in lines.iter_mut().enumerate() {
                    let bytes = from[ends(number).0..].first_chunk().expect("a tile is whole");
                    *line = u64::from_le_bytes(*bytes);
                }
                transpose(&mut lines);
                for (number, line) in lines.iter().enumerate() {
                    to[ends(number).1..][..TILE].copy_from_slice(&line.to_le_bytes());
                }
            }
        }
        for (row, place) in places.iter().enumerate() {
            let part = &place[side];
            let mut copy_byte = |(source, target): (usize, usize)| to[target] = from[source];
            if row >= tiled_groups.len() * TILE {
                for (in_row, start) in part.clone().zip(&columns[..full]) {
                    copy_byte(ends(in_row, start + row));
                }
            }
            for (in_row, at) in (part.start + full..part.end).zip(&mut columns[full..]) {
                copy_byte(ends(in_row, *at));
                *at += 1;
            }
        }
    }
    for part in places.as_flattened().iter().filter(|part| part.len() > WIDTH) {
        let ((source, target), bytes) = (ends(part.start + WIDTH, next.tails), part.len() - WIDTH);
        to[target..][..bytes].copy_from_slice(&from[source..][..bytes]);
        next.tails += bytes;
    }
}

/// Mirrors a square of bytes on its diagonal, by swapping ever smaller quarters.
#[inline(always)]
fn transpose(lines: &mut [u64; TILE]) {
    let mut swap = |side: usize, mask: u64, upper_lines: [usize; TILE / 2]| {
        for line in upper_lines {
            let swapped = ((lines[line] >> (8 * side)) ^ lines[line + side]) & mask;
            lines[line] ^= swapped << (8 * side);
            lines[line + side] ^= swapped;
        }
    };
    swap(4, 0x0000_0000_ffff_ffff, [0, 1, 2, 3]);
    swap(2, 0x0000_ffff_0000_ffff, [0, 1, 4, 5]);
    swap(1, 0x00ff_00ff_00ff_00ff, [0, 2, 4, 6]);
}
