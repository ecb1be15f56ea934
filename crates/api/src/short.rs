//! Copying, checking and comparing a few bytes without calling the C library. Its masked loads and stores stall
//! on bytes that were written just before, and one branch there serves every caller's lengths.

use crate::stored::PADDING_BYTES;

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

/// Appends an array, without a call.
#[inline(always)]
pub fn append_array<const BYTES: usize>(out: &mut Vec<u8>, bytes: [u8; BYTES]) {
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

/// As `copy_from_slice`, for lengths that differ from call to call. Those of most numbers and small rows
/// share one branch.
#[inline(always)]
pub fn copy_short(to: &mut [u8], from: &[u8]) {
    assert!(to.len() == from.len());
    match from.len() {
        length @ 4..=16 => {
            let last = length - 4;
            for start in [0, last.min(4), last.min(8), last] {
                to[start..][..4].copy_from_slice(&from[start..][..4]);
            }
        }
        length @ 17..=32 => {
            for start in [0, length - 16] {
                to[start..][..16].copy_from_slice(&from[start..][..16]);
            }
        }
        _ => to.copy_from_slice(from),
    }
}

/// As `Vec::extend_from_slice`, with the branches of [`copy_short`].
#[inline(always)]
pub fn append_short(out: &mut Vec<u8>, bytes: &[u8]) {
    let start = out.len();
    if bytes.len() > 32 || out.capacity().wrapping_sub(start) < 32 {
        return out.extend_from_slice(bytes);
    }
    append_first(out, [0; 32], bytes.len());
    copy_short(&mut out[start..], bytes);
}

/// Some bytes at the front of a longer slice. A few are copied with those that follow them, so that no branch
/// depends on their number.
#[derive(Clone, Copy, Default)]
pub struct Front<'a> {
    all: &'a [u8],
    length: usize,
}

impl<'a> Front<'a> {
    /// The first `length` bytes, if there are so many.
    #[inline(always)]
    pub fn new(all: &'a [u8], length: usize) -> Option<Front<'a>> {
        (length <= all.len()).then_some(Front { all, length })
    }

    /// Just these bytes, or none for a row that is absent.
    #[inline(always)]
    pub fn of(row: Option<&'a [u8]>) -> Front<'a> {
        let all = row.unwrap_or_default();
        Front { all, length: all.len() }
    }

    /// How many bytes it has.
    #[inline(always)]
    pub fn len(self) -> usize {
        self.length
    }

    /// Whether it has none.
    #[inline(always)]
    pub fn is_empty(self) -> bool {
        self.length == 0
    }

    /// The same bytes, or none of them.
    #[inline(always)]
    pub fn only_if(self, is_kept: bool) -> Front<'a> {
        Front { length: std::hint::select_unpredictable(is_kept, self.length, 0), ..self }
    }

    /// Its bytes as a stored row, which is absent if it is empty.
    #[inline(always)]
    pub fn row(self) -> Option<&'a [u8]> {
        Some(&self.all[..self.length]).filter(|row| !row.is_empty())
    }

    /// Appends its bytes.
    #[inline(always)]
    pub fn append_to(self, out: &mut Vec<u8>) {
        self.append_wide::<32>(out, 0);
    }

    /// Appends its bytes, and then [`PADDING_BYTES`] of any value.
    #[inline(always)]
    pub(crate) fn append_padded(self, out: &mut Vec<u8>) {
        self.append_wide::<40>(out, PADDING_BYTES);
    }

    #[inline(always)]
    fn append_wide<const BYTES: usize>(self, out: &mut Vec<u8>, padding: usize) {
        #[inline(never)]
        fn append_any(out: &mut Vec<u8>, bytes: &[u8], padding: usize) {
            out.extend_from_slice(bytes);
            out.resize(out.len() + padding, 0);
        }
        let length = self.length.wrapping_add(padding);
        match self.all.first_chunk::<BYTES>() {
            Some(&wide) if length <= BYTES => append_first(out, wide, length),
            _ => append_any(out, &self.all[..self.length], padding),
        }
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
pub fn are_equal(one: &[u8], other: &[u8]) -> bool {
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
        let long = Vec::from_iter(1..=70);
        for length in 0..60 {
            let (bytes, mut out) = (Vec::from_iter(1..=length), vec![99]);
            append(&mut out, &bytes);
            assert_eq!(out, [&[99], &bytes[..]].concat());
            for room in [0, 100] {
                let mut copies = [(); 3].map(|()| Vec::with_capacity(room));
                append_short(&mut copies[0], &bytes);
                Front::new(&long, length.into()).unwrap().append_to(&mut copies[1]);
                Front::of(Some(&bytes)).append_to(&mut copies[2]);
                assert!(copies.iter().all(|copy| *copy == bytes));
            }
            assert!(are_equal(&out[1..], &bytes) && !are_equal(&out, &bytes));
            for place in 1..out.len() {
                out[place] ^= 0x80;
                assert!(!are_equal(&out[1..], &bytes));
                out[place] ^= 0x80;
            }
        }
    }
}
