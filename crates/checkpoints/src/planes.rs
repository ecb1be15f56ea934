//! Compressing one column of a [grid](super::grid), by keeping only the bits that vary.
//!
//! Each byte becomes a *code* that is mostly small. The *n*th bits of all codes are a *plane*. A plane of
//! zeros is left out, and of one that is mostly zeros only the other bytes are stored. That is about as
//! small as a Huffman code for each column, and takes a fraction of the time.
//!
//! ```text
//! column = 0, byte                       all bytes are the same
//!        | 1, byte*                      they look random
//!        | 2, byte, planes               a code is the exclusive or with that byte
//!        | 3, byte, planes               a code is the step from the byte before; the first is given
//!        | 4, count u8, byte*, planes    a code is the byte's rank, and these bytes come first
//! planes = present u8, sparse u8, plane*     one bit for each plane; the lowest plane is first
//! plane  = byte* | bitmap, byte*             a sparse one has the bytes that its bitmap marks
//! ```
//!
//! The column is cut into eight equal *stripes*, and a plane's *n*th byte has a bit of each one's *n*th code.

use std::cmp::Reverse;

use wide::{u8x16, u64x2};

use super::tile::{SIDE, turn_bits};

const CONSTANT: u8 = 0;
const PLAIN: u8 = 1;
const MASKED: u8 = 2;
const STEPS: u8 = 3;
const RANKED: u8 = 4;

/// A column is judged by so many of its bytes. Random ones have about 101 values among them.
pub(super) const SAMPLED_BYTES: usize = 128;
const LEAST_PLAIN_VALUES: usize = 64;
const MOST_RANKED_VALUES: usize = 32;
/// A sparse plane is dealt with so many bytes at a time.
const SPAN_BYTES: usize = u64::BITS as usize;

/// Reusable buffers for a column's codes and planes.
#[derive(Default)]
pub(super) struct Planes {
    codes: Vec<u8>,
    planes: Vec<u8>,
}

impl Planes {
    /// Appends a column, which must be longer than [`SAMPLED_BYTES`].
    pub fn encode(&mut self, column: &[u8], out: &mut Vec<u8>) {
        let steps = || column[1..].iter().zip(column).map(|(byte, last)| byte.wrapping_sub(*last));
        if column[1..] == column[..column.len() - 1] {
            return out.extend_from_slice(&[CONSTANT, column[0]]);
        }
        let sample = Sample::of(column);
        self.codes.clear();
        if 2 * sample.distinct_steps < sample.distinct {
            out.extend_from_slice(&[STEPS, column[0]]);
            self.codes.push(0);
            self.codes.extend(steps());
        } else if sample.varying_bits == u8::BITS && sample.distinct >= LEAST_PLAIN_VALUES {
            out.push(PLAIN);
            return out.extend_from_slice(column);
        } else if sample.distinct <= MOST_RANKED_VALUES.min(1 << sample.varying_bits >> 1).max(2) {
            let commonest = sample.commonest_first();
            out.extend_from_slice(&[RANKED, commonest.len() as u8]);
            out.extend_from_slice(&commonest);
            let [_, ranks] = ranking(&commonest);
            self.codes.extend(column.iter().map(|&byte| ranks[usize::from(byte)]));
        } else {
            let mask = sample.commonest();
            out.extend_from_slice(&[MASKED, mask]);
            self.codes.extend(column.iter().map(|byte| byte ^ mask));
        }
        self.write_planes(column.len().div_ceil(8), out);
    }

    /// Fills `column` from the front of `input`. `None` if what is there is no column of that length.
    pub fn decode(&mut self, input: &mut &[u8], column: &mut [u8]) -> Option<()> {
        let kind = *input.split_off_first()?;
        if kind == PLAIN {
            return input.split_off(..column.len()).map(|bytes| column.copy_from_slice(bytes));
        }
        let given = *input.split_off_first()?;
        match kind {
            CONSTANT => column.fill(given),
            MASKED => self.translate(input, column, |code| code ^ given)?,
            STEPS => {
                let mut last = given;
                self.translate(input, column, |step| {
                    last = last.wrapping_add(step);
                    last
                })?;
            }
            RANKED => {
                let [bytes, _] = ranking(input.split_off(..given.into())?);
                self.translate(input, column, |rank| bytes[usize::from(rank)])?;
            }
            _ => return None,
        }
        Some(())
    }

    fn write_planes(&mut self, stripe_bytes: usize, out: &mut Vec<u8>) {
        let room_bytes = self.reshape(stripe_bytes);
        self.codes[8 * stripe_bytes..].fill(0);
        turn_stripes((&self.codes, stripe_bytes), (&mut self.planes, room_bytes), stripe_bytes);
        let (header, mut present, mut sparse) = (out.len(), 0, 0);
        out.extend_from_slice(&[0; 2]);
        for (bit, plane) in self.planes.chunks_mut(room_bytes).enumerate() {
            plane[stripe_bytes..].fill(0);
            let marked = count_nonzero(plane);
            if marked == 0 {
                continue;
            }
            present |= 1 << bit;
            if marked < stripe_bytes / 4 * 3 {
                sparse |= 1 << bit;
                write_sparse(plane.as_chunks().0, stripe_bytes.div_ceil(8), marked, out);
            } else {
                out.extend_from_slice(&plane[..stripe_bytes]);
            }
        }
        out[header..][..2].copy_from_slice(&[present, sparse]);
    }

    /// Reads planes, and fills `column` with what their codes stand for.
    #[inline(always)]
    fn translate(
        &mut self,
        input: &mut &[u8],
        column: &mut [u8],
        mut byte_of: impl FnMut(u8) -> u8,
    ) -> Option<()> {
        self.read_planes(input, column.len().div_ceil(8))?;
        column.iter_mut().zip(&self.codes).for_each(|(byte, &code)| *byte = byte_of(code));
        Some(())
    }

    fn read_planes(&mut self, input: &mut &[u8], stripe_bytes: usize) -> Option<()> {
        let (present, sparse) = (*input.split_off_first()?, *input.split_off_first()?);
        let room_bytes = self.reshape(stripe_bytes);
        self.planes.fill(0);
        for (bit, plane) in self.planes.chunks_mut(room_bytes).enumerate() {
            let plane = &mut plane[..stripe_bytes];
            match (present >> bit & 1, sparse >> bit & 1) {
                (0, _) => {}
                (_, 0) => plane.copy_from_slice(input.split_off(..stripe_bytes)?),
                _ => read_sparse(input, plane)?,
            }
        }
        turn_stripes((&self.planes, room_bytes), (&mut self.codes, stripe_bytes), stripe_bytes);
        Some(())
    }

    /// Returns the room that each plane gets.
    fn reshape(&mut self, stripe_bytes: usize) -> usize {
        let room_bytes = stripe_bytes.next_multiple_of(SPAN_BYTES);
        self.codes.resize(8 * stripe_bytes + SIDE, 0);
        self.planes.resize(8 * room_bytes, 0);
        room_bytes
    }
}

/// What some evenly spaced bytes of a column are like.
struct Sample {
    counts: [u8; 256],
    distinct: usize,
    /// How many different steps lead to them from the bytes before.
    distinct_steps: usize,
    varying_bits: u32,
}

impl Sample {
    fn of(column: &[u8]) -> Sample {
        let (mut counts, mut steps, mut varying) = ([0u8; 256], [0u8; 256], 0);
        // An odd spacing is less likely to be a period of the column.
        let spacing = ((column.len() - 1) / SAMPLED_BYTES - 1) | 1;
        for pair in column.windows(2).step_by(spacing).take(SAMPLED_BYTES) {
            counts[usize::from(pair[1])] += 1;
            steps[usize::from(pair[1].wrapping_sub(pair[0]))] = 1;
            varying |= pair[1] ^ column[1];
        }
        let (distinct, distinct_steps) = (count_nonzero(&counts), count_nonzero(&steps));
        Sample { counts, distinct, distinct_steps, varying_bits: varying.count_ones() }
    }

    fn commonest(&self) -> u8 {
        let most = self.counts.iter().copied().fold(0, u8::max);
        self.counts.iter().position(|&count| count == most).unwrap_or(0) as u8
    }

    fn commonest_first(&self) -> Vec<u8> {
        let count = |byte: &u8| self.counts[usize::from(*byte)];
        let mut bytes = Vec::from_iter((0..=u8::MAX).filter(|byte| count(byte) > 0));
        bytes.sort_by_key(|byte| Reverse(count(byte)));
        bytes
    }
}

/// The byte of each rank, and the rank of each byte, if these bytes come first.
fn ranking(first: &[u8]) -> [[u8; 256]; 2] {
    let mut bytes: [u8; 256] = std::array::from_fn(|byte| byte as u8);
    let mut ranks = bytes;
    for (rank, &byte) in first.iter().enumerate() {
        let (displaced, vacated) = (bytes[rank], ranks[usize::from(byte)]);
        bytes.swap(rank, vacated.into());
        ranks.swap(byte.into(), displaced.into());
    }
    [bytes, ranks]
}

/// Turns eight stripes into eight planes, or back. Each buffer comes with the distance between its eight.
/// It may overwrite up to a register's bytes after the last.
fn turn_stripes(from: (&[u8], usize), to: (&mut [u8], usize), stripe_bytes: usize) {
    let ((from, from_bytes), (to, to_bytes)) = (from, to);
    let count = stripe_bytes.div_ceil(SIDE);
    let from: [&[[u8; SIDE]]; 8] =
        std::array::from_fn(|index| &from[index * from_bytes..].as_chunks().0[..count]);
    // The end of one spills into the start of the next, which is therefore written later.
    for place in (0..count).rev() {
        let mut tile = [u64x2::default(); 8];
        for (words, stripe) in tile.iter_mut().zip(from) {
            let both = u128::from_le_bytes(stripe[place]);
            *words = u64x2::from_array([both as u64, (both >> 64) as u64]);
        }
        turn_bits(&mut tile);
        let mut at = place * SIDE;
        for words in tile {
            let bytes = words.to_array().map(u64::to_le_bytes);
            to[at..][..SIDE].copy_from_slice(bytes.as_flattened());
            at = at.wrapping_add(to_bytes);
        }
    }
}

/// Counting in bytes lets the compiler use whole vectors.
fn count_nonzero(bytes: &[u8]) -> usize {
    let add = |count: u8, &byte: &u8| count.wrapping_add(u8::from(byte != 0));
    bytes.chunks(128).map(|bytes| usize::from(bytes.iter().fold(0, add))).sum()
}

fn write_sparse(plane: &[[u8; SPAN_BYTES]], bitmap_bytes: usize, marked: usize, out: &mut Vec<u8>) {
    let start = out.len();
    out.resize(start + bitmap_bytes + marked, 0);
    let (bitmap, kept) = out[start..].split_at_mut(bitmap_bytes);
    let mut kept = kept.iter_mut();
    for (span, bitmap) in plane.iter().zip(bitmap.chunks_mut(8)) {
        let zeros =
            |bytes: &[u8; SIDE]| u8x16::from_array(*bytes).simd_eq(u8x16::splat(0)).to_bitmask();
        let spans = span.as_chunks().0.iter().rev();
        let mut marks = !spans.fold(0, |all, bytes| all << SIDE | u64::from(zeros(bytes)));
        match bitmap.first_chunk_mut() {
            Some(whole) => *whole = marks.to_le_bytes(),
            None => bitmap.copy_from_slice(&marks.to_le_bytes()[..bitmap.len()]),
        }
        while marks != 0
            && let Some(byte) = kept.next()
        {
            *byte = span[marks.trailing_zeros() as usize];
            marks &= marks - 1;
        }
    }
}

/// `plane` must hold zeros.
fn read_sparse(input: &mut &[u8], plane: &mut [u8]) -> Option<()> {
    let bitmap = input.split_off(..plane.len().div_ceil(8))?;
    for (bytes, marks) in plane.chunks_mut(SPAN_BYTES).zip(bitmap.chunks(8)) {
        let mut marks = marks.iter().rev().fold(0, |all, &marks| all << 8 | u64::from(marks));
        for &byte in input.split_off(..marks.count_ones() as usize)? {
            *bytes.get_mut(marks.trailing_zeros() as usize)? = byte;
            marks &= marks - 1;
        }
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn each_kind_of_column_comes_back_and_takes_about_the_bits_that_vary() {
        type Draw = fn(&mut StdRng, usize) -> u8;
        // Each with the most bytes that a hundred rows may take.
        let kinds: [(u8, Draw, usize); 6] = [
            (CONSTANT, |_, _| 7, 0),
            (PLAIN, |random, _| random.random(), 100),
            (MASKED, |random, _| random.random::<u8>() | 0x81, 75),
            (STEPS, |_, row| (row / 3 + 200) as u8, 13),
            (RANKED, |random, _| b"UEGJCA\0\xff"[random.random_range(0..8)], 38),
            (RANKED, |_, row| if row % 50 == 1 { 0xf0 } else { 0x0f }, 4),
        ];
        let (mut random, mut planes) = (StdRng::seed_from_u64(1), Planes::default());
        for rows in (256..600).chain([5000]) {
            for (kind, draw, most_bytes) in kinds {
                let column = Vec::from_iter((0..rows).map(|row| draw(&mut random, row)));
                let (mut stored, mut decoded) = (Vec::new(), vec![9; rows]);
                planes.encode(&column, &mut stored);
                let mut rest = &stored[..];
                assert_eq!(planes.decode(&mut rest, &mut decoded), Some(()));
                assert_eq!((decoded, rest.len(), stored[0]), (column, 0, kind));
                assert!(stored.len() <= rows * most_bytes / 100 + 16, "{kind}: {}", stored.len());
            }
        }
    }

    #[test]
    fn a_planes_byte_has_one_bit_of_each_stripe() {
        let column = Vec::from_iter((0..256).map(|row| if row == 2 * 32 + 9 { 5 } else { 0 }));
        let mut stored = Vec::new();
        Planes::default().encode(&column, &mut stored);
        let plane = [0, 2, 0, 0, 1 << 2];
        assert_eq!(stored, [&[RANKED, 2, 0, 5, 1, 1][..], &plane].concat());
    }
}
