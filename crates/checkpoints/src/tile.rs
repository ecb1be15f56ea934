//! Transposing bytes and bits in vector registers.

use wide::{u8x16, u64x2};

/// The bytes of a register.
pub(super) const SIDE: usize = 16;

/// Turns rows into columns, or back.
#[inline(always)]
pub(super) fn turn_bytes(tile: [u8x16; SIDE]) -> [u8x16; SIDE] {
    // Each round moves one bit of a byte's column to its row, and one of its row to its column.
    interleave(interleave(interleave(interleave(tile))))
}

#[inline(always)]
fn interleave(tile: [u8x16; SIDE]) -> [u8x16; SIDE] {
    let mut turned = tile;
    for row in 0..SIDE / 2 {
        turned[2 * row] = tile[row].interleave_low(tile[row + SIDE / 2]);
        turned[2 * row + 1] = tile[row].interleave_high(tile[row + SIDE / 2]);
    }
    turned
}

/// Transposes the bits of each eight bytes that lie above each other. Doing so again undoes it.
#[inline(always)]
pub(super) fn turn_bits(tile: &mut [u64x2; 8]) {
    swap_corners::<4>(tile, 0x0f0f_0f0f_0f0f_0f0f);
    swap_corners::<2>(tile, 0x3333_3333_3333_3333);
    swap_corners::<1>(tile, 0x5555_5555_5555_5555);
}

/// In each square of twice so many bits, swaps the upper right quarter with the lower left.
#[inline(always)]
fn swap_corners<const BITS: usize>(tile: &mut [u64x2; 8], left_half: u64) {
    for pair in 0..4 {
        let upper = pair / BITS * 2 * BITS + pair % BITS;
        let swapped = (tile[upper] >> BITS as u32 ^ tile[upper + BITS]) & u64x2::splat(left_half);
        tile[upper] ^= swapped << BITS as u32;
        tile[upper + BITS] ^= swapped;
    }
}
