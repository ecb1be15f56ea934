//! Transactions and their keys, as they travel between shards.

use std::collections::BTreeMap;

use ledgerline_api::erased::{Rules, StreamId};
use ledgerline_protocol::codec::{Malformed, Put, Reader, is_stored_key};

/// A declared key.
#[derive(Clone, Copy)]
pub(crate) struct Key<'a> {
    pub bytes: &'a [u8],
    pub writes: bool,
}

impl<'a> Key<'a> {
    #[inline]
    pub fn write(self, out: &mut Vec<u8>) {
        out.put_count(self.bytes.len() << 1 | usize::from(self.writes));
        out.extend_from_slice(self.bytes);
    }

    #[inline(always)]
    pub fn read(reader: &mut Reader<'a>) -> Result<Key<'a>, Malformed> {
        let head: u16 = reader.number()?;
        let bytes = reader.take(usize::from(head >> 1))?;
        if !is_stored_key(bytes) {
            return Err(Malformed("a key has no table and slot"));
        }
        Ok(Key { bytes, writes: head & 1 == 1 })
    }
}

/// What to run on the declared rows.
#[derive(Clone, Copy)]
pub(crate) enum Transaction<'a> {
    /// An event of a stream: its [origin](crate::guard::Origin), and then its packed form.
    Event(StreamId, &'a [u8]),
    /// An event whose keys its sequencer had no room for: its origin, epoch and position, its
    /// [`Form`], and then its record.
    Undeclared(StreamId, &'a [u8]),
    /// A count and that many [`Key`]s. Its outcome is their rows. If a scan follows, they are the
    /// scopes of a [search](crate::search).
    Read(&'a [u8]),
    /// A search that this version has no index for.
    DeferredRead,
}

/// An [undeclared](Transaction::Undeclared) event names one of these by its place: its rules, and whether
/// it [digests rejections](ledgerline_api::erased::Declaration::digests_rejections).
pub(crate) const EVENT_RULES: [(Rules, bool); 5] = [
    (Rules::First, false),
    (Rules::First, true),
    (Rules::Second, false),
    (Rules::Third, false),
    (Rules::Fourth, false),
];

/// What the value of an [undeclared](Transaction::Undeclared) event is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Form {
    /// What its codec is given.
    Plain,
    Firing,
    /// A record that [the hub decodes](crate::schemas::undeclared).
    Encoded,
}

impl Form {
    pub fn of(is_firing: bool, is_encoded: bool) -> Form {
        match (is_firing, is_encoded) {
            (true, _) => Form::Firing,
            (_, true) => Form::Encoded,
            _ => Form::Plain,
        }
    }
}

impl<'a> Transaction<'a> {
    #[inline]
    pub fn write(self, out: &mut Vec<u8>) {
        match self {
            Transaction::Read(keys) => {
                out.put_number(0);
                out.put_bytes(keys);
            }
            Transaction::DeferredRead => out.put_number(1),
            Transaction::Event(stream, bytes) | Transaction::Undeclared(stream, bytes) => {
                let is_undeclared = matches!(self, Transaction::Undeclared(..));
                out.put_number((u64::from(stream.0) << 1 | u64::from(is_undeclared)) + 2);
                out.put_bytes(bytes);
            }
        }
    }

    /// Writes what comes before the bytes of a [`Transaction::Event`].
    #[inline(always)]
    pub fn begin_event(stream: StreamId, bytes: usize, out: &mut Vec<u8>) {
        out.put_number((u64::from(stream.0) << 1) + 2);
        out.put_count(bytes);
    }

    #[inline(always)]
    pub fn read(reader: &mut Reader<'a>) -> Result<Transaction<'a>, Malformed> {
        let bits = match reader.number::<u32>()? {
            0 => return Ok(Transaction::Read(reader.bytes()?)),
            1 => return Ok(Transaction::DeferredRead),
            number => number - 2,
        };
        let stream = u16::try_from(bits >> 1).map_err(|_| Malformed("a stream is out of range"))?;
        let kind = if bits & 1 == 0 { Transaction::Event } else { Transaction::Undeclared };
        Ok(kind(StreamId(stream), reader.bytes()?))
    }
}

/// Appends the outcome of a read: a count and that many rows, each given with its number. A row that
/// the read names again is only referred to, so an outcome is never much larger than its rows.
pub(crate) fn put_read_outcome<'a>(
    out: &mut Vec<u8>,
    rows: impl ExactSizeIterator<Item = (usize, Option<&'a [u8]>)>,
) {
    let (mut outcome, mut first_places) = (Vec::new(), BTreeMap::new());
    outcome.put_count(rows.len());
    for (place, (number, row)) in rows.enumerate() {
        let first = *first_places.entry(number).or_insert(place);
        outcome.put_count(place - first);
        if first == place {
            outcome.put_optional(row);
        }
    }
    out.put_bytes(&outcome);
}
