//! The integers and byte strings that batches and messages are made of.

use ledgerline_api::erased::{SLOTS, StreamId, append_short, slot_of};

use crate::{Partition, Ticket};

/// Bytes that are not what their place in a batch or message calls for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Malformed(pub &'static str);

/// Whether the bytes have the form of a stored key, so that they have an owner.
#[inline]
pub fn is_stored_key(bytes: &[u8]) -> bool {
    (3..1 << 15).contains(&bytes.len()) && slot_of(bytes) < SLOTS
}

/// Appends values in the forms that [`Reader`] reads.
pub trait Put {
    /// An integer of variable length, seven bits to a byte.
    fn put_number(&mut self, number: u64);
    /// An integer in eight bytes, little-endian.
    fn put_fixed(&mut self, number: u64);
    /// A length, and then the bytes.
    fn put_bytes(&mut self, bytes: &[u8]);
    /// A byte string, or its absence.
    fn put_optional(&mut self, bytes: Option<&[u8]>);
    /// A stream's id and a partition's index.
    fn put_partition(&mut self, partition: Partition);

    /// A length or a number of items.
    #[inline]
    fn put_count(&mut self, count: usize) {
        self.put_number(count as u64);
    }

    /// A count, and then each item.
    fn put_list<T>(&mut self, items: &[T], mut put: impl FnMut(&mut Self, &T)) {
        self.put_count(items.len());
        items.iter().for_each(|item| put(self, item));
    }
}

impl Put for Vec<u8> {
    #[inline]
    fn put_number(&mut self, mut number: u64) {
        while number >= 0x80 {
            self.push(number as u8 | 0x80);
            number >>= 7;
        }
        self.push(number as u8);
    }

    #[inline]
    fn put_fixed(&mut self, number: u64) {
        self.extend_from_slice(&number.to_le_bytes());
    }

    #[inline]
    fn put_bytes(&mut self, bytes: &[u8]) {
        self.put_count(bytes.len());
        append_short(self, bytes);
    }

    #[inline]
    fn put_optional(&mut self, bytes: Option<&[u8]>) {
        self.put_count(bytes.map_or(0, |bytes| bytes.len() + 1));
        self.extend_from_slice(bytes.unwrap_or_default());
    }

    fn put_partition(&mut self, partition: Partition) {
        self.put_number(partition.stream.0.into());
        self.put_number(partition.code().into());
    }
}

/// Reads values off the front of a slice, checking every length.
#[derive(Clone, Copy)]
pub struct Reader<'a>(pub &'a [u8]);

const CUT_SHORT: Malformed = Malformed("it is cut short");
const OUT_OF_RANGE: Malformed = Malformed("a number is out of range");

impl<'a> Reader<'a> {
    /// Whether all has been read.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// One byte.
    #[inline]
    pub fn byte(&mut self) -> Result<u8, Malformed> {
        self.0.split_off_first().copied().ok_or(CUT_SHORT)
    }

    /// A byte that is an index into `values`.
    pub fn one_of<T: Copy, const N: usize>(&mut self, values: [T; N]) -> Result<T, Malformed> {
        values.get(usize::from(self.byte()?)).copied().ok_or(OUT_OF_RANGE)
    }

    /// A byte that is zero for false.
    #[inline]
    pub fn flag(&mut self) -> Result<bool, Malformed> {
        Ok(self.byte()? != 0)
    }

    /// The next `length` bytes.
    #[inline]
    pub fn take(&mut self, length: usize) -> Result<&'a [u8], Malformed> {
        self.0.split_off(..length).ok_or(CUT_SHORT)
    }

    /// What [`Put::put_number`] wrote, if it fits into `T`.
    #[inline(always)]
    pub fn number<T: TryFrom<u64>>(&mut self) -> Result<T, Malformed> {
        // Most numbers are of one or two bytes, and the general case is too large to inline.
        let number;
        (number, self.0) = match *self.0 {
            [byte @ ..0x80, ref rest @ ..] => (byte.into(), rest),
            [low, high @ ..0x80, ref rest @ ..] => {
                (u64::from(low & 0x7f) | u64::from(high) << 7, rest)
            }
            _ => self.long_number()?,
        };
        T::try_from(number).map_err(|_| OUT_OF_RANGE)
    }

    #[inline(never)]
    fn long_number(mut self) -> Result<(u64, &'a [u8]), Malformed> {
        let mut number = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.byte()?;
            number |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok((number, self.0));
            }
        }
        Err(OUT_OF_RANGE)
    }

    /// The number of a shard or a lane, of which there are `count`.
    #[inline]
    pub fn below(&mut self, count: u16) -> Result<u16, Malformed> {
        Some(self.number()?).filter(|&number| number < count).ok_or(OUT_OF_RANGE)
    }

    /// The number of items that follow. Each takes a byte at least, so it is safe to reserve.
    #[inline]
    pub fn count(&mut self) -> Result<usize, Malformed> {
        let count = self.number()?;
        if count > self.0.len() { Err(CUT_SHORT) } else { Ok(count) }
    }

    /// A count, and then that many items.
    pub fn list<T>(
        &mut self,
        mut item: impl FnMut(&mut Self) -> Result<T, Malformed>,
    ) -> Result<Vec<T>, Malformed> {
        (0..self.count()?).map(|_| item(self)).collect()
    }

    /// What [`Put::put_fixed`] wrote.
    #[inline]
    pub fn fixed(&mut self) -> Result<u64, Malformed> {
        let (bytes, rest) = self.0.split_first_chunk().ok_or(CUT_SHORT)?;
        self.0 = rest;
        Ok(u64::from_le_bytes(*bytes))
    }

    /// Four bytes, little-endian.
    #[inline(always)]
    pub fn fixed_narrow(&mut self) -> Result<u32, Malformed> {
        let (bytes, rest) = self.0.split_first_chunk().ok_or(CUT_SHORT)?;
        self.0 = rest;
        Ok(u32::from_le_bytes(*bytes))
    }

    /// Sixteen bytes, little-endian.
    pub fn fixed_wide(&mut self) -> Result<u128, Malformed> {
        Ok(u128::from(self.fixed()?) | u128::from(self.fixed()?) << 64)
    }

    /// What [`Put::put_bytes`] wrote.
    #[inline]
    pub fn bytes(&mut self) -> Result<&'a [u8], Malformed> {
        let length = self.number()?;
        self.take(length)
    }

    /// What [`Put::put_optional`] wrote.
    #[inline]
    pub fn optional(&mut self) -> Result<Option<&'a [u8]>, Malformed> {
        match self.number::<usize>()? {
            0 => Ok(None),
            length => self.take(length - 1).map(Some),
        }
    }

    /// A byte string that has the form of a stored key.
    #[inline]
    pub fn stored_key(&mut self) -> Result<&'a [u8], Malformed> {
        Some(self.bytes()?).filter(|key| is_stored_key(key)).ok_or(Malformed("a key is damaged"))
    }

    /// What [`Put::put_partition`] wrote.
    pub fn partition(&mut self) -> Result<Partition, Malformed> {
        Ok(Partition::from_code(StreamId(self.number()?), self.number()?))
    }

    /// What [`Ticket::to_bytes`] made.
    #[inline]
    pub fn ticket(&mut self) -> Result<Ticket, Malformed> {
        Ticket::from_bytes(self.take(Ticket::BYTES)?).ok_or(CUT_SHORT)
    }
}
