//! Compressing a block of short rows whose keys have one length. It is the quick case of
//! [columns](super::columns).
//!
//! The encoded rows are padded with zeros to one width, so they turn into columns a register at a time.
//! Each column is then stored as the [bits that vary](super::planes) in it.
//!
//! ```text
//! block = 0x01, rows u32, width u8, column*
//! ```

use wide::u8x16;

use super::planes::Planes;
use super::tile::{SIDE, turn_bytes};

/// No Zstandard frame begins with this.
pub(super) const TAG: u8 = 1;
const MOST_WIDTH: usize = 64;
/// With fewer rows, no column would pay for a code of its own.
const LEAST_ROWS: usize = 256;
const LENGTHS_BYTES: usize = 2;
/// The rows of one tile lie within so many bytes, also if each is read or written at the full width.
const WINDOW_BYTES: usize = SIDE * MOST_WIDTH;

/// From its middle on, this has the mask for a row of any length.
static MASKS: [[u8; MOST_WIDTH]; 2] = [[0xff; MOST_WIDTH], [0; MOST_WIDTH]];

/// Reusable buffers for a block's columns.
#[derive(Default)]
pub(super) struct Grid {
    rows: usize,
    width: usize,
    /// Column after column, [some cells](Grid::stride) apart.
    cells: Vec<[u8; SIDE]>,
    lengths: Vec<u8>,
    planes: Planes,
}

impl Grid {
    /// Turns encoded rows into columns, unless they do not suit a grid.
    pub fn fill(&mut self, encoded: &[u8]) -> Option<()> {
        let (key_bytes, mut at, mut width) = (*encoded.first()?, 0, 0);
        self.lengths.clear();
        while let Some(&[key, value]) = encoded.get(at..).and_then(<[u8]>::first_chunk) {
            let length = length_of(key, value);
            if key != key_bytes || length > MOST_WIDTH {
                return None;
            }
            self.lengths.push(length as u8);
            (at, width) = (at + length, width.max(length));
        }
        self.reshape(self.lengths.len(), width, encoded.len())?;
        self.fill_by_tiles(encoded);
        Some(())
    }

    /// Appends the block.
    pub fn pack(&mut self, out: &mut Vec<u8>) {
        out.push(TAG);
        out.extend_from_slice(&(self.rows as u32).to_le_bytes());
        out.push(self.width as u8);
        for cells in self.cells.chunks(self.stride()).take(self.width) {
            self.planes.encode(&cells.as_flattened()[..self.rows], out);
        }
    }

    /// Fills `rows` with the encoded rows of a block. `None` unless they are exactly so long.
    pub fn unpack(&mut self, block: &[u8], rows: &mut [u8]) -> Option<()> {
        let (&[_tag, count @ .., width], mut rest) = block.split_first_chunk::<6>()?;
        let count = u32::from_le_bytes(count) as usize;
        self.reshape(count, width.into(), rows.len())?;
        let stride = self.stride();
        for cells in self.cells.chunks_mut(stride).take(self.width) {
            self.planes.decode(&mut rest, &mut cells.as_flattened_mut()[..count])?;
        }
        self.empty_by_tiles(rows).filter(|()| rest.is_empty())
    }

    /// `None` if over a third of the grid would be padding, or if it is no grid at all.
    fn reshape(&mut self, rows: usize, width: usize, encoded_bytes: usize) -> Option<()> {
        let is_sound = rows >= LEAST_ROWS && (LENGTHS_BYTES..=MOST_WIDTH).contains(&width);
        (is_sound && 2 * rows * width <= 3 * encoded_bytes).then(|| {
            (self.rows, self.width) = (rows, width);
            self.cells.resize(self.stride() * width.next_multiple_of(SIDE), [0; SIDE]);
        })
    }

    /// It is an odd number of cache lines, so that a tile's columns do not evict each other.
    fn stride(&self) -> usize {
        self.rows.div_ceil(SIDE).next_multiple_of(4) | 4
    }

    fn fill_by_tiles(&mut self, mut encoded: &[u8]) {
        let (stride, mut last_window) = (self.stride(), [0; WINDOW_BYTES]);
        self.lengths.resize(self.rows.next_multiple_of(SIDE), 0);
        for (place, lengths) in self.lengths.as_chunks::<SIDE>().0.iter().enumerate() {
            let window = encoded.first_chunk().unwrap_or_else(|| {
                last_window[..encoded.len()].copy_from_slice(encoded);
                &last_window
            });
            let (mut rows, mut end) = ([(&MASKS[1], &MASKS[1]); SIDE], 0);
            for (row, &length) in rows.iter_mut().zip(lengths) {
                let mask = &MASKS.as_flattened()[MOST_WIDTH.wrapping_sub(length.into())..];
                *row = window[end..].first_chunk().zip(mask.first_chunk()).expect("rows are short");
                end = end.wrapping_add(length.into());
            }
            encoded = &encoded[end..];
            for (band, cells) in (0..MOST_WIDTH / SIDE).zip(self.cells.chunks_mut(SIDE * stride)) {
                let load = |bytes: &[u8; MOST_WIDTH]| u8x16::from_array(bytes.as_chunks().0[band]);
                let mut tile = [u8x16::default(); SIDE];
                for (bytes, (row, mask)) in tile.iter_mut().zip(rows) {
                    *bytes = load(row) & load(mask);
                }
                let mut at = place;
                for column in turn_bytes(tile) {
                    cells[at] = column.to_array();
                    at = at.wrapping_add(stride);
                }
            }
        }
    }

    fn empty_by_tiles(&self, mut out: &mut [u8]) -> Option<()> {
        let (stride, mut rows) = (self.stride(), [[[0; SIDE]; MOST_WIDTH / SIDE]; SIDE]);
        for place in 0..self.rows.div_ceil(SIDE) {
            for (band, cells) in (0..MOST_WIDTH / SIDE).zip(self.cells.chunks(SIDE * stride)) {
                let (mut tile, mut at) = ([u8x16::default(); SIDE], place);
                for column in &mut tile {
                    *column = u8x16::from_array(cells[at]);
                    at = at.wrapping_add(stride);
                }
                for (row, bytes) in rows.iter_mut().zip(turn_bytes(tile)) {
                    row[band] = bytes.to_array();
                }
            }
            for row in &rows[..SIDE.min(self.rows - place * SIDE)] {
                let row = row.as_flattened();
                let length = length_of(row[0], row[1]);
                // The next row overwrites the padding.
                match out.get_mut(..MOST_WIDTH) {
                    Some(room) => room.copy_from_slice(row),
                    None => out.copy_from_slice(&row[..out.len()]),
                }
                out = out.get_mut(length..).filter(|_| length <= self.width)?;
            }
        }
        out.is_empty().then_some(())
    }
}

/// The length of the encoded row that begins with these bytes. If either is part of a longer number,
/// this is more than any grid's width.
#[inline(always)]
fn length_of(key: u8, value: u8) -> usize {
    LENGTHS_BYTES + usize::from(key) + usize::from(value.saturating_sub(1))
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::saved::put_row;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::columns::{Packer, Unpacker};

    /// Rows with constant, random and narrow columns, and with a few deletions.
    fn random_rows(random: &mut StdRng) -> Vec<u8> {
        let key_bytes = random.random_range(3..30);
        let (least, spread) = (random.random_range(0..36), random.random_range(1..6));
        let most = Vec::from_iter((0..80).map(|_| [0, 3, 255u8][random.random_range(0..3)]));
        let mut encoded = Vec::new();
        for _ in 0..random.random_range(LEAST_ROWS - 2..LEAST_ROWS + 20) {
            let most = &most[..key_bytes + least + random.random_range(0..spread)];
            let row = Vec::from_iter(most.iter().map(|&most| !random.random_range(0..=most)));
            let (key, value) = row.split_at(key_bytes);
            put_row(&mut encoded, key, random.random_bool(0.99).then_some(value));
        }
        encoded
    }

    #[test]
    fn rows_come_back_and_no_forged_block_panics() {
        let (mut random, mut packer) = (StdRng::seed_from_u64(1), Packer::default());
        let (mut unpacker, mut grids) = (Unpacker::default(), 0);
        for _ in 0..1000 {
            let encoded = random_rows(&mut random);
            let (mut packed, mut unpacked) = (Vec::new(), vec![7; encoded.len()]);
            packer.pack(&encoded, &mut packed);
            grids += usize::from(packed[0] == TAG);
            assert_eq!(unpacker.unpack(&packed, &mut unpacked), Some(()));
            assert_eq!(unpacked, encoded);
            assert_eq!(unpacker.unpack(&packed, &mut unpacked[1..]), None);
            assert_eq!(unpacker.unpack(&packed[..packed.len() - 1], &mut unpacked), None);
            for within in [6, 80, packed.len()].repeat(5) {
                let mut forged = packed.clone();
                forged[random.random_range(0..within.min(packed.len()))] = random.random();
                unpacker.unpack(&forged, &mut unpacked);
            }
        }
        assert!((500..1000).contains(&grids), "{grids}");
    }

    #[test]
    fn a_column_holds_the_same_byte_of_each_row() {
        let mut encoded = Vec::new();
        (0..=255).for_each(|byte| put_row(&mut encoded, &[0, 0, 9], Some(&[1, 2, 3, 4, byte])));
        let header = [TAG, 0, 1, 0, 0, 10];
        let constants = [3, 6, 0, 0, 9, 1, 2, 3, 4].map(|byte| [0, byte]);
        let steps_of_one = [&[3, 0, 1, 0, 0xfe][..], &[0xff; 31]].concat();
        let stored = [&header[..], constants.as_flattened(), &steps_of_one].concat();
        let mut packed = Vec::new();
        Packer::default().pack(&encoded, &mut packed);
        assert_eq!(packed, stored);
    }
}
