//! Copying and comparing a few bytes without calling the C library. Its masked loads and stores stall
//! on bytes that were written just before, and one branch there serves every caller's lengths.

/// As `Vec::extend_from_slice`.
#[inline(always)]
pub(crate) fn append(out: &mut Vec<u8>, bytes: &[u8]) {
    match bytes.len() {
        0 => {}
        1..4 => bytes.iter().for_each(|&byte| out.push(byte)),
        4..8 => append_ends::<4>(out, bytes),
        8..=16 => append_ends::<8>(out, bytes),
        17..=32 => append_ends::<16>(out, bytes),
        _ => out.extend_from_slice(bytes),
    }
}

/// Appends the first and the last so many bytes, which may overlap.
#[inline(always)]
fn append_ends<const BYTES: usize>(out: &mut Vec<u8>, bytes: &[u8]) {
    let (start, [first, last]) = (out.len(), ends::<BYTES>(bytes));
    out.extend_from_slice(&first);
    out.truncate(start.wrapping_add(bytes.len()).wrapping_sub(BYTES));
    out.extend_from_slice(&last);
}

/// Appends the lowest so many bytes of a word, at most eight.
#[inline(always)]
pub(crate) fn append_word(out: &mut Vec<u8>, word: u64, bytes: usize) {
    let end = out.len().wrapping_add(bytes);
    out.extend_from_slice(&word.to_le_bytes());
    out.truncate(end);
}

/// As `==`.
#[inline(always)]
pub(crate) fn are_equal(one: &[u8], other: &[u8]) -> bool {
    one.len() == other.len()
        && match one.len() {
            0..4 => one.iter().zip(other).all(|(one, other)| one == other),
            4..8 => ends::<4>(one) == ends::<4>(other),
            8..=16 => ends::<8>(one) == ends::<8>(other),
            17..=32 => ends::<16>(one) == ends::<16>(other),
            _ => one == other,
        }
}

#[inline(always)]
fn ends<const BYTES: usize>(bytes: &[u8]) -> [[u8; BYTES]; 2] {
    [bytes.first_chunk(), bytes.last_chunk()].map(|end| *end.expect("it has so many"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_length_is_copied_and_every_byte_compared() {
        for length in 0..40 {
            let (bytes, mut out) = (Vec::from_iter(1..=length), vec![99]);
            append(&mut out, &bytes);
            assert_eq!(out, [&[99], &bytes[..]].concat());
            assert!(are_equal(&out[1..], &bytes) && !are_equal(&out, &bytes));
            for place in 1..out.len() {
                out[place] ^= 0x80;
                assert!(!are_equal(&out[1..], &bytes));
                out[place] ^= 0x80;
            }
        }
    }
}
