//! What both formats are made of, and the bound on what reading one record may cost.

use ledgerline_api::erased::{MAX_EVENT_BYTES, MAX_FIELDS_DEPTH};

use crate::Unreadable;

pub(crate) const CUT_SHORT: Unreadable = "it is cut short";
pub(crate) const OUT_OF_RANGE: Unreadable = "a number in it is out of range";

/// A few bytes can stand for endless nulls, or for long names without end. So a record's fields may
/// take only so many bytes for each of its own, beside an allowance, and as many steps.
const GROWTH: usize = 64;
const ALLOWANCE_BYTES: usize = 16 << 10;

/// The most that a record of this size may decode to.
#[inline]
pub fn most_decoded_bytes(record_bytes: usize) -> usize {
    (record_bytes * GROWTH + ALLOWANCE_BYTES).min(MAX_EVENT_BYTES)
}

#[derive(Clone, Copy)]
pub(crate) struct Budget {
    most: usize,
    steps: usize,
}

impl Budget {
    #[inline]
    pub fn for_record(bytes: usize) -> Budget {
        Budget { most: most_decoded_bytes(bytes), steps: 0 }
    }

    /// `depth` is how many lists and objects are around the one that takes these steps.
    #[inline(always)]
    pub fn spend(&mut self, steps: usize, depth: usize, out: &[u8]) -> Result<(), Unreadable> {
        self.steps += steps;
        if depth >= MAX_FIELDS_DEPTH {
            Err("it is nested too deep")
        } else if self.steps.max(out.len()) > self.most {
            Err("its fields are too many or too large")
        } else {
            Ok(())
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Input<'a>(pub &'a [u8]);

impl<'a> Input<'a> {
    #[inline(always)]
    pub fn varint(&mut self) -> Result<u64, Unreadable> {
        if let [byte @ ..0x80, rest @ ..] = self.0 {
            self.0 = rest;
            return Ok((*byte).into());
        }
        // Ids and amounts differ in length, which would mislead the branches of a loop.
        if let Some(word) = self.0.first_chunk().map(|it| u64::from_le_bytes(*it))
            && let ends @ 1.. = !word & 0x8080_8080_8080_8080
        {
            self.0 = &self.0[ends.trailing_zeros() as usize / 8 + 1..];
            let bits = word & (ends ^ (ends - 1));
            let bits = bits & 0x007f_007f_007f_007f | (bits & 0x7f00_7f00_7f00_7f00) >> 1;
            let bits = bits & 0x0000_3fff_0000_3fff | (bits & 0x3fff_0000_3fff_0000) >> 2;
            return Ok(bits & 0x0fff_ffff | (bits & 0x0fff_ffff_0000_0000) >> 4);
        }
        let mut number = 0;
        for shift in (0..64).step_by(7) {
            let [byte] = self.fixed()?;
            number |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 && (shift < 63 || byte <= 1) {
                return Ok(number);
            }
        }
        Err(OUT_OF_RANGE)
    }

    #[inline(always)]
    pub fn zigzag(&mut self) -> Result<i64, Unreadable> {
        self.varint().map(unzigzag)
    }

    /// A length, a count or an index in zigzag form.
    #[inline(always)]
    pub fn size(&mut self) -> Result<usize, Unreadable> {
        self.zigzag()?.try_into().map_err(|_| OUT_OF_RANGE)
    }

    #[inline(always)]
    pub fn fixed<const BYTES: usize>(&mut self) -> Result<[u8; BYTES], Unreadable> {
        let bytes;
        (bytes, self.0) = self.0.split_first_chunk().ok_or(CUT_SHORT)?;
        Ok(*bytes)
    }

    #[inline(always)]
    pub fn take(&mut self, bytes: usize) -> Result<&'a [u8], Unreadable> {
        self.0.split_off(..bytes).ok_or(CUT_SHORT)
    }
}

#[inline(always)]
pub(crate) fn unzigzag(bits: u64) -> i64 {
    (bits >> 1).cast_signed() ^ -(bits & 1).cast_signed()
}

#[inline]
pub(crate) fn put_varint(mut number: u64, out: &mut Vec<u8>) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

#[inline]
pub(crate) fn put_zigzag(number: i64, out: &mut Vec<u8>) {
    put_varint((number << 1 ^ number >> 63).cast_unsigned(), out);
}
