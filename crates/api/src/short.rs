//! Copying, checking and comparing a few bytes without calling the C library. Its masked loads and stores stall
//! on bytes that were written just before, and one branch there serves every caller's lengths.

/// As `Vec::extend_from_slice`.
#[inline(always)]
pub(crate) fn append(out: &mut Vec<u8>, bytes: &[u8]) {
    match bytes.len() {
        0 => {}
        1 => append_array(out, [bytes[0]]),
        2..4 => append_ends::<2>(out, bytes),
        4..8 => append_ends::<4>(out, bytes),
        8..=16 => append_ends::<8>(out, bytes),
        17..=32 => append_ends::<16>(out, bytes),
        _ => out.extend_from_slice(bytes),
    }
}

/// Appends the first and the last so many bytes, which may overlap.
#[inline(always)]
fn append_ends<const BYTES: usize>(out: &mut Vec<u8>, bytes: &[u8]) {
    let [first, last] = ends::<BYTES>(bytes);
    append_first(out, first, bytes.len().wrapping_sub(BYTES));
    append_array(out, last);
}

#[inline(always)]
pub(crate) fn append_array<const BYTES: usize>(out: &mut Vec<u8>, bytes: [u8; BYTES]) {
    append_first(out, bytes, BYTES);
}

/// Appends the first so many bytes of an array, by writing all of them. The compiler does not always
/// inline `Vec`'s own methods, and they then call `memcpy`.
#[inline(always)]
#[allow(unsafe_code)]
pub(crate) fn append_first<const BYTES: usize>(out: &mut Vec<u8>, bytes: [u8; BYTES], kept: usize) {
    #[cold]
    fn grow(out: &mut Vec<u8>, bytes: usize) {
        out.reserve(bytes);
    }
    let length = out.len();
    if out.capacity().wrapping_sub(length) < BYTES {
        grow(out, BYTES);
    }
    // SAFETY: there is room for `BYTES` more bytes, all of those are written, and no more are kept.
    unsafe {
        out.as_mut_ptr().add(length).cast::<[u8; BYTES]>().write(bytes);
        out.set_len(length.wrapping_add(kept.min(BYTES)));
    }
}

/// As `str::from_utf8`, which is slow to start.
#[inline(always)]
#[allow(unsafe_code)]
pub(crate) fn text(bytes: &[u8]) -> Option<&str> {
    // SAFETY: ASCII is UTF-8.
    if bytes.is_ascii() {
        Some(unsafe { str::from_utf8_unchecked(bytes) })
    } else {
        str::from_utf8(bytes).ok()
    }
}

/// As `==`.
#[inline(always)]
pub(crate) fn are_equal(one: &[u8], other: &[u8]) -> bool {
    one.len() == other.len()
        && match one.len() {
            0 => true,
            1 => one[0] == other[0],
            2..4 => have_equal_ends::<2>(one, other),
            4..8 => have_equal_ends::<4>(one, other),
            8..=16 => have_equal_ends::<8>(one, other),
            17..=32 => have_equal_ends::<16>(one, other),
            _ => one == other,
        }
}

#[inline(always)]
fn have_equal_ends<const BYTES: usize>(one: &[u8], other: &[u8]) -> bool {
    let (one, other) = (ends::<BYTES>(one), ends::<BYTES>(other));
    one[0] == other[0] && one[1] == other[1]
}

#[inline(always)]
fn ends<const BYTES: usize>(bytes: &[u8]) -> [[u8; BYTES]; 2] {
    [*bytes.first_chunk().expect("it has so many"), *bytes.last_chunk().expect("it has so many")]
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
