//! A UUID in its usual spelling, as 16 bytes. Both directions take eight digits at a time, since
//! each runs once for nearly every event.

pub(super) const TEXT_BYTES: usize = 36;

const LOW_NIBBLES: u64 = 0x0F0F_0F0F_0F0F_0F0F;
const ONES: u64 = 0x0101_0101_0101_0101;
/// Where each half of eight digits lies in the text.
const HALVES: [[usize; 2]; 4] = [[0, 4], [9, 14], [19, 24], [28, 32]];
const HYPHENS: [usize; 4] = [8, 13, 18, 23];

/// The bytes from which [`spell`] makes exactly this text, if there are any.
#[inline]
pub(super) fn pack(text: &[u8]) -> Option<[u8; 16]> {
    let text: &[u8; TEXT_BYTES] = text.try_into().ok()?;
    let half = |at: usize| {
        u64::from(u32::from_le_bytes([text[at], text[at + 1], text[at + 2], text[at + 3]]))
    };
    let (mut packed, mut is_exact) = ([0; 16], HYPHENS.iter().all(|&at| text[at] == b'-'));
    for (bytes, [first, second]) in packed.as_chunks_mut::<4>().0.iter_mut().zip(HALVES) {
        let digits = half(first) | half(second) << 32;
        let letters = digits >> 6 & ONES;
        let nibbles = (digits & LOW_NIBBLES).wrapping_add(letters.wrapping_mul(9)) & LOW_NIBBLES;
        is_exact &= digits_of(nibbles) == digits;
        *bytes = ((nibbles | nibbles >> 28) as u32).to_le_bytes();
    }
    is_exact.then_some(packed)
}

#[inline]
pub(super) fn spell(packed: &[u8; 16]) -> [u8; TEXT_BYTES] {
    let mut text = [b'-'; TEXT_BYTES];
    for (&bytes, [first, second]) in packed.as_chunks::<4>().0.iter().zip(HALVES) {
        let both = u64::from(u32::from_le_bytes(bytes));
        let digits = digits_of((both | both << 28) & LOW_NIBBLES).to_le_bytes();
        text[first..first + 4].copy_from_slice(&digits[..4]);
        text[second..second + 4].copy_from_slice(&digits[4..]);
    }
    text
}

/// The lower-case digit for the number in each byte.
#[inline]
fn digits_of(nibbles: u64) -> u64 {
    let letters = nibbles.wrapping_add(6 * ONES) >> 4 & ONES;
    let digits = nibbles.wrapping_add(u64::from(b'0') * ONES);
    digits.wrapping_add(letters.wrapping_mul(u64::from(b'a' - b'9' - 1)))
}

#[test]
fn only_the_usual_spelling_is_packed_and_it_comes_back_exactly() {
    let usual = *b"01234567-89ab-cdef-fedc-ba9876543210";
    for at in 0..TEXT_BYTES {
        for byte in 0..=u8::MAX {
            let mut text = usual;
            text[at] = byte;
            let is_usual = match HYPHENS.contains(&at) {
                true => byte == b'-',
                false => matches!(byte, b'0'..=b'9' | b'a'..=b'f'),
            };
            assert_eq!(pack(&text).as_ref().map(spell), is_usual.then_some(text));
        }
    }
}
