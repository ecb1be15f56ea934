//! Transactions and their keys, as they travel between shards.

use ledgerline_api::erased::{Right, StreamId};

use crate::codec::{Malformed, Put, Reader};

/// A declared key.
#[derive(Clone, Copy)]
pub(crate) struct Key<'a> {
    pub bytes: &'a [u8],
    pub right: Right,
}

impl<'a> Key<'a> {
    #[inline]
    pub fn write(self, out: &mut Vec<u8>) {
        out.put_count(self.bytes.len() << 2 | self.right as usize);
        out.extend_from_slice(self.bytes);
    }

    #[inline]
    pub fn read(reader: &mut Reader<'a>) -> Result<Key<'a>, Malformed> {
        let head: usize = reader.number()?;
        let bytes = reader.take(head >> 2)?;
        if !is_stored_key(bytes) {
            return Err(Malformed("a key has no table and slot"));
        }
        let right = [Right::Read, Right::Write, Right::Credit, Right::ReadAndCredit][head & 3];
        Ok(Key { bytes, right })
    }
}

/// Whether the bytes have the form of a stored key, so that they have an owner.
#[inline]
pub(crate) fn is_stored_key(bytes: &[u8]) -> bool {
    use ledgerline_api::erased::{SLOTS, slot_of};
    (3..1 << 15).contains(&bytes.len()) && slot_of(bytes) < SLOTS
}

/// What to run on the declared rows.
#[derive(Clone, Copy)]
pub(crate) enum Transaction<'a> {
    /// An event of a stream, in its packed form.
    Event(StreamId, &'a [u8]),
    /// Its outcome is the rows themselves.
    Read,
}

impl<'a> Transaction<'a> {
    #[inline]
    pub fn write(self, out: &mut Vec<u8>) {
        match self {
            Transaction::Read => out.put_number(0),
            Transaction::Event(stream, packed) => {
                out.put_number(u64::from(stream.0) + 1);
                out.put_bytes(packed);
            }
        }
    }

    #[inline]
    pub fn read(reader: &mut Reader<'a>) -> Result<Transaction<'a>, Malformed> {
        match reader.number::<u16>()?.checked_sub(1) {
            None => Ok(Transaction::Read),
            Some(stream) => Ok(Transaction::Event(StreamId(stream), reader.bytes()?)),
        }
    }
}

/// Appends the outcome of a read: a count and that many rows.
pub(crate) fn put_read_outcome<'a>(
    out: &mut Vec<u8>,
    rows: impl ExactSizeIterator<Item = Option<&'a [u8]>>,
) {
    let mut outcome = Vec::new();
    outcome.put_count(rows.len());
    rows.for_each(|row| outcome.put_optional(row));
    out.put_bytes(&outcome);
}
