//! Compressing a block of short rows whose keys have one length. It is the quick case of
//! [columns](super::columns).
//!
//! The encoded rows are padded with zeros to one width, so they turn into columns a word at a time.
//! Most columns are either constant or random, and only the others go through Zstandard.
//!
//! ```text
//! block = 0x01, rows u32, width u8, kind*, plain*, coded
//! kind  = for each column, 0 if it is constant, 1 if it is plain, or 2 if it is coded
//! plain = for each constant column its byte, and for each plain one its bytes
//! coded = one Zstandard frame of the coded columns
//! ```

use zstd::bulk::Decompressor;

/// No Zstandard frame begins with this.
pub(super) const TAG: u8 = 1;
const WORD: usize = size_of::<u64>();
const MOST_WIDTH: usize = 64;
/// With fewer rows, no column would pay for a code of its own.
const LEAST_ROWS: usize = 256;
const LENGTHS_BYTES: usize = 2;
const CONSTANT: u8 = 0;
const PLAIN: u8 = 1;
const CODED: u8 = 2;
/// A column is plain if so many of its bytes in a row have so many values. Random bytes have about 101,
/// and those with 7 random bits about 81.
const SAMPLED_BYTES: usize = 128;
const LEAST_PLAIN_VALUES: u32 = 90;

/// From its middle on, this has the mask for a row of any length.
static MASKS: [[u8; MOST_WIDTH]; 2] = [[0xff; MOST_WIDTH], [0; MOST_WIDTH]];

/// Eight rows of so many words, or the columns that they have turned into.
type Tile<const WORDS: usize> = [[u64; WORDS]; WORD];

/// Reusable buffers for a block's columns.
#[derive(Default)]
pub(super) struct Grid {
    rows: usize,
    width: usize,
    /// Column after column, each padded to whole words.
    cells: Vec<[u8; WORD]>,
    lengths: Vec<u8>,
    coded: Vec<u8>,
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
        if self.lengths.len() < LEAST_ROWS {
            return None;
        }
        self.reshape(self.lengths.len(), width, encoded.len())?;
        match width <= 4 * WORD {
            true => self.fill_by_tiles::<4>(encoded),
            false => self.fill_by_tiles::<8>(encoded),
        }
        Some(())
    }

    /// Writes all of the block but its frame, and returns the columns for that.
    pub fn write_plain(&self, out: &mut Vec<u8>) -> Vec<&[u8]> {
        out.push(TAG);
        out.extend_from_slice(&(self.rows as u32).to_le_bytes());
        out.push(self.width as u8);
        let columns = self.cells.chunks(self.rows.div_ceil(WORD));
        let columns = columns.map(|cells| &cells.as_flattened()[..self.rows]);
        let columns = Vec::from_iter(columns.map(|column| (kind_of(column), column)));
        out.extend(columns.iter().map(|(kind, _)| kind));
        let mut coded = Vec::new();
        for (kind, column) in columns {
            match kind {
                CONSTANT => out.push(column[0]),
                PLAIN => out.extend_from_slice(column),
                _ => coded.push(column),
            }
        }
        coded
    }

    /// Fills `rows` with the encoded rows of a block. `None` unless they are exactly so long.
    pub fn unpack(
        &mut self,
        block: &[u8],
        decoder: &mut Decompressor,
        rows: &mut [u8],
    ) -> Option<()> {
        let (&[_tag, count @ .., width], mut rest) = block.split_first_chunk::<6>()?;
        let count = u32::from_le_bytes(count) as usize;
        self.reshape(count, width.into(), rows.len())?;
        let kinds = rest.split_off(..self.width)?;
        let how_many = |wanted: u8| kinds.iter().filter(|&&kind| kind == wanted).count();
        let mut plain = rest.split_off(..how_many(CONSTANT) + how_many(PLAIN) * count)?;
        self.coded.resize(how_many(CODED) * count, 0);
        let coded_bytes = decoder.decompress_to_buffer(rest, &mut self.coded[..]).ok()?;
        let mut coded = &self.coded[..coded_bytes];
        for (&kind, cells) in kinds.iter().zip(self.cells.chunks_mut(count.div_ceil(WORD))) {
            let column = &mut cells.as_flattened_mut()[..count];
            match kind {
                CONSTANT => column.fill(*plain.split_off_first()?),
                PLAIN => column.copy_from_slice(plain.split_off(..count)?),
                CODED => column.copy_from_slice(coded.split_off(..count)?),
                _ => return None,
            }
        }
        match self.width <= 4 * WORD {
            true => self.empty_by_tiles::<4>(rows),
            false => self.empty_by_tiles::<8>(rows),
        }
    }

    /// `None` if over a third of the grid would be padding, or if it is no grid at all.
    fn reshape(&mut self, rows: usize, width: usize, encoded_bytes: usize) -> Option<()> {
        let is_sound = rows > 0 && (LENGTHS_BYTES..=MOST_WIDTH).contains(&width);
        (is_sound && 2 * rows * width <= 3 * encoded_bytes).then(|| {
            (self.rows, self.width) = (rows, width);
            self.cells.resize(rows.div_ceil(WORD) * width, [0; WORD]);
        })
    }

    fn fill_by_tiles<const WORDS: usize>(&mut self, mut encoded: &[u8]) {
        let (cells, stride) = (&mut self.cells[..], self.rows.div_ceil(WORD));
        let (mut tile, mut last_row): (Tile<WORDS>, _) = ([[0; WORDS]; WORD], [0; MOST_WIDTH]);
        for (place, lengths) in self.lengths.chunks(WORD).enumerate() {
            for (words, &length) in tile.iter_mut().zip(lengths) {
                let length = usize::from(length);
                let row = encoded.first_chunk().unwrap_or_else(|| {
                    last_row[..encoded.len()].copy_from_slice(encoded);
                    &last_row
                });
                let mask = &MASKS.as_flattened()[MOST_WIDTH - length..][..MOST_WIDTH];
                let (row, mask) = (row.as_chunks().0, mask.as_chunks().0);
                for index in 0..WORDS {
                    words[index] = u64::from_le_bytes(row[index]) & u64::from_le_bytes(mask[index]);
                }
                encoded = &encoded[length..];
            }
            turn(&mut tile);
            let mut at = place;
            for column in 0..self.width.min(WORDS * WORD) {
                cells[at] = tile[column % WORD][column / WORD].to_le_bytes();
                at = at.wrapping_add(stride);
            }
        }
    }

    fn empty_by_tiles<const WORDS: usize>(&self, mut out: &mut [u8]) -> Option<()> {
        let (cells, stride) = (&self.cells[..], self.rows.div_ceil(WORD));
        let mut tile: Tile<WORDS> = [[0; WORDS]; WORD];
        for place in 0..stride {
            let mut at = place;
            for column in 0..self.width.min(WORDS * WORD) {
                tile[column % WORD][column / WORD] = u64::from_le_bytes(cells[at]);
                at = at.wrapping_add(stride);
            }
            turn(&mut tile);
            for words in &tile[..WORD.min(self.rows - place * WORD)] {
                let length = length_of(words[0] as u8, (words[0] >> 8) as u8);
                let mut row = [[0; WORD]; WORDS];
                for index in 0..WORDS {
                    row[index] = words[index].to_le_bytes();
                }
                let row = row.as_flattened();
                // The next row overwrites the padding.
                match out.get_mut(..row.len()) {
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

fn kind_of(column: &[u8]) -> u8 {
    if column[1..] == column[..column.len() - 1] {
        return CONSTANT;
    }
    let mut seen = [0u64; 4];
    for &byte in &column[column.len() / 2..][..SAMPLED_BYTES] {
        seen[usize::from(byte / 64)] |= 1 << (byte % 64);
    }
    let values: u32 = seen.iter().map(|bits| bits.count_ones()).sum();
    if values >= LEAST_PLAIN_VALUES { PLAIN } else { CODED }
}

/// Transposes each square of eight words that lie above each other. Doing so again undoes it.
#[inline(always)]
fn turn<const WORDS: usize>(tile: &mut Tile<WORDS>) {
    swap_corners::<WORDS, 4>(tile, 0xffff_ffff);
    swap_corners::<WORDS, 2>(tile, 0xffff_0000_ffff);
    swap_corners::<WORDS, 1>(tile, 0xff_00ff_00ff_00ff);
}

/// In each square of twice `SIDE` bytes, swaps the upper right quarter with the lower left.
#[inline(always)]
#[expect(clippy::needless_range_loop, reason = "it indexes two rows of the tile")]
fn swap_corners<const WORDS: usize, const SIDE: usize>(tile: &mut Tile<WORDS>, left_half: u64) {
    for pair in 0..WORD / 2 {
        let upper = pair / SIDE * 2 * SIDE + pair % SIDE;
        for index in 0..WORDS {
            let swapped =
                (tile[upper][index] >> (8 * SIDE) ^ tile[upper + SIDE][index]) & left_half;
            tile[upper][index] ^= swapped << (8 * SIDE);
            tile[upper + SIDE][index] ^= swapped;
        }
    }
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
            let (packed, mut unpacked) = (packer.pack(&encoded), vec![7; encoded.len()]);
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
        let (kinds, constants) = ([0, 0, 0, 0, 0, 0, 0, 0, 0, 1], [3, 6, 0, 0, 9, 1, 2, 3, 4]);
        let stored = [&header[..], &kinds, &constants, &Vec::from_iter(0..=255)].concat();
        assert!(Packer::default().pack(&encoded).starts_with(&stored));
    }
}
