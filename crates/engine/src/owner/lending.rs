//! What executors and owners say to each other about rows: the request for a slice's rows, and the
//! rows that are lent.

use bytes::Bytes;
use ledgerline_api::erased::LedgerTime;
use ledgerline_protocol::Scan;
use ledgerline_protocol::codec::{Malformed, Put, Reader};

/// What an executor wants of the rows that it names.
#[derive(Clone, Copy)]
pub(crate) enum Ask {
    /// The rows, until they have this many bytes. The last may go over.
    Rows(usize),
    /// Only their size in all.
    Size,
}

impl Ask {
    pub fn most_bytes(self) -> usize {
        if let Ask::Rows(most_bytes) = self { most_bytes } else { usize::MAX }
    }
}

/// What an executor asks of a lender for its next slice. It precedes the rows of a return.
pub(crate) struct Request {
    pub ask: Ask,
    /// The rows' keys, as byte strings.
    pub keys: Bytes,
    /// If the slice only pauses for a [round](crate::executor::scoped), the scans of that.
    pub round: Option<Vec<Scan>>,
}

impl Request {
    pub fn write(request: Option<&Request>, out: &mut Vec<u8>) {
        out.put_optional(request.map(|request| &request.keys[..]));
        let Some(Request { ask, round, .. }) = request else { return };
        match ask {
            Ask::Rows(most_bytes) => out.put_count((*most_bytes).max(1)),
            Ask::Size => out.put_count(0),
        }
        out.push(round.is_some().into());
        round.iter().for_each(|scans| out.put_list(scans, |out, scan| scan.write(out)));
    }

    pub fn read(reader: &mut Reader) -> Result<Option<Request>, Malformed> {
        let Some(keys) = reader.optional()? else { return Ok(None) };
        let ask = Some(reader.number()?).filter(|&bytes| bytes > 0).map_or(Ask::Size, Ask::Rows);
        let round = reader.flag()?.then(|| reader.list(Scan::read)).transpose()?;
        Ok(Some(Request { ask, keys: Bytes::copy_from_slice(keys), round }))
    }
}

/// One table's rows that events have written in their scopes, and that no loan names. A list of these
/// follows the request.
#[derive(Default)]
pub(crate) struct Unlent {
    /// As byte strings.
    pub keys: Vec<u8>,
    /// As if those keys had been lent.
    pub changes: Vec<u8>,
}

impl Unlent {
    pub fn write(&self, out: &mut Vec<u8>) {
        out.put_bytes(&self.keys);
        out.put_bytes(&self.changes);
    }

    /// Reads the keys and the changes.
    pub fn read<'a>(reader: &mut Reader<'a>) -> Result<(Bytes, &'a [u8]), Malformed> {
        Ok((Bytes::copy_from_slice(reader.bytes()?), reader.bytes()?))
    }
}

/// What an executor gets for a row, from its owner or from a holder.
#[derive(Clone, Copy)]
pub(crate) enum Lent<'a> {
    Row(Option<&'a [u8]>),
    /// A row that may be forwarded to a later epoch, and its deadline.
    Expiring(&'a [u8], LedgerTime),
    /// There was no room for it. Its owner lends it with a later slice.
    Withheld,
}

impl<'a> Lent<'a> {
    #[inline(always)]
    pub fn write(self, body: &mut Vec<u8>) {
        let row = match self {
            Lent::Row(row) => row,
            Lent::Withheld => return body.put_count(1),
            Lent::Expiring(row, deadline) => {
                body.put_count(3);
                body.put_number(deadline.0);
                return body.put_bytes(row);
            }
        };
        body.put_count(row.map_or(0, |row| row.len() + 1) << 1);
        body.extend_from_slice(row.unwrap_or_default());
    }

    /// Reads one, or else the index of the holder that has it.
    #[inline(always)]
    pub fn read(reader: &mut Reader<'a>) -> Result<Result<Lent<'a>, usize>, Malformed> {
        Ok(match reader.number::<usize>()? {
            0 => Ok(Lent::Row(None)),
            1 => Ok(Lent::Withheld),
            3 => {
                let deadline = LedgerTime(reader.number()?);
                Ok(Lent::Expiring(reader.bytes()?, deadline))
            }
            bits if bits & 1 == 0 => Ok(Lent::Row(Some(reader.take((bits >> 1) - 1)?))),
            bits => Err((bits >> 1) - 2),
        })
    }
}
