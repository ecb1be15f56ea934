//! The zigzag variable-length integers, and the strings they measure, that records are made of.

#[inline]
fn zigzag(value: i64) -> u64 {
    ((value << 1) ^ (value >> 63)) as u64
}

#[inline]
pub fn size(value: i64) -> usize {
    (zigzag(value) | 1).ilog2() as usize / 7 + 1
}

#[inline]
pub fn put(out: &mut Vec<u8>, value: i64) {
    let mut rest = zigzag(value);
    while rest >= 0x80 {
        out.push(rest as u8 | 0x80);
        rest >>= 7;
    }
    out.push(rest as u8);
}

/// Reads a 32-bit number from the bytes that `next` gives. Like Java, it takes five bytes at most,
/// and drops the bits of the fifth that do not fit.
#[inline]
pub fn read<E>(mut next: impl FnMut() -> Result<u8, E>) -> Result<Option<i32>, E> {
    let mut value = 0u32;
    for shift in [0, 7, 14, 21, 28] {
        let byte = next()?;
        value |= u32::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok(Some((value >> 1) as i32 ^ -((value & 1) as i32)));
        }
    }
    Ok(None)
}

#[inline]
pub fn take(input: &mut &[u8]) -> Option<i32> {
    read(|| input.split_off_first().copied().ok_or(())).ok()?
}

#[inline]
pub fn string_size(string: Option<&[u8]>) -> usize {
    string.map_or(1, |bytes| size(bytes.len() as i64) + bytes.len())
}

#[inline]
pub fn put_string(out: &mut Vec<u8>, string: Option<&[u8]>) {
    put(out, string.map_or(-1, |bytes| bytes.len() as i64));
    out.extend_from_slice(string.unwrap_or_default());
}

/// The outer `None` is a malformed string, and the inner one a null.
#[inline]
pub fn take_string<'a>(input: &mut &'a [u8]) -> Option<Option<&'a [u8]>> {
    match take(input)? {
        ..0 => Some(None),
        length => input.split_off(..usize::try_from(length).ok()?).map(Some),
    }
}
