//! Scans of an ordered table, and the pages that answer them.
//!
//! ```text
//! page:  (key | row)* | an empty key | whether more rows follow
//! found: (key | row)* | an empty key | the last row's entry, if more rows follow
//! ```

use bytes::Bytes;
use ledgerline_api::erased::{KEY_PREFIX_BYTES, MAX_KEY_BYTES, MAX_ROW_BYTES, end_of};
use serde::{Deserialize, Serialize};

use crate::Epoch;
use crate::codec::{Malformed, Put, Reader, is_stored_key};

/// A page has room for rows of this size, within the bounds below.
const USUAL_ROW_BYTES: usize = 1 << 10;
const LEAST_PAGE_BYTES: usize = 64 << 10;

/// The first or last rows between two stored keys of one table and slot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scan {
    /// No key is lower than this.
    pub start: Vec<u8>,
    /// Every key is lower than this.
    pub end: Vec<u8>,
    /// Whether it begins with the highest key.
    pub is_descending: bool,
    /// The page ends after so many rows,
    pub most_rows: usize,
    /// or once it has so many bytes. Its last row may go over.
    pub most_bytes: usize,
}

impl Scan {
    /// The most rows of one page.
    pub const MAX_ROWS: usize = 1000;
    /// The highest `most_bytes`.
    pub const MAX_BYTES: usize = Scan::MAX_ROWS * USUAL_ROW_BYTES;

    /// A scan of the keys that begin with `prefix`, which has at least a table and a slot.
    pub fn under(prefix: &[u8], is_descending: bool, most_rows: usize) -> Scan {
        let most_bytes = (most_rows * USUAL_ROW_BYTES).max(LEAST_PAGE_BYTES);
        Scan { start: prefix.to_vec(), end: end_of(prefix), is_descending, most_rows, most_bytes }
    }

    /// Leaves out the keys before those that begin with `prefix`.
    pub fn start_at(&mut self, prefix: &[u8]) {
        match prefix < &self.end[..] {
            true => self.start = prefix.max(&self.start).to_vec(),
            // The end may lie in the next slot, and the start names the scan's owner.
            false => self.end.clone_from(&self.start),
        }
    }

    /// Leaves out the keys after those that begin with `prefix`.
    pub fn end_at(&mut self, prefix: &[u8]) {
        self.end = end_of(prefix).as_slice().clamp(&self.start, &self.end).to_vec();
    }

    /// Leaves out this key, and those that it would meet before it.
    pub fn continue_after(&mut self, key: &[u8]) {
        match self.is_descending {
            true => self.end = key.clamp(&self.start, &self.end).to_vec(),
            false => self.start_at(&end_of(key)),
        }
    }

    /// Whether it keeps to one slot, and to the limits.
    pub fn is_sound(&self) -> bool {
        is_stored_key(&self.start)
            && self.start.len().max(self.end.len()) <= MAX_KEY_BYTES
            && (&self.start..=&end_of(&self.start[..KEY_PREFIX_BYTES])).contains(&&self.end)
            && (1..=Self::MAX_ROWS).contains(&self.most_rows)
            && (1..=Self::MAX_BYTES).contains(&self.most_bytes)
    }

    /// About the most that its page can take.
    pub fn largest_page_bytes(&self) -> usize {
        self.most_bytes + MAX_KEY_BYTES + MAX_ROW_BYTES
    }

    /// Appends its encoding to `out`.
    pub fn write(&self, out: &mut Vec<u8>) {
        out.put_bytes(&self.start);
        out.put_bytes(&self.end);
        out.push(self.is_descending.into());
        out.put_count(self.most_rows);
        out.put_count(self.most_bytes);
    }

    /// Decodes one from the front of `reader`.
    pub fn read(reader: &mut Reader) -> Result<Scan, Malformed> {
        let scan = Scan {
            start: reader.bytes()?.to_vec(),
            end: reader.bytes()?.to_vec(),
            is_descending: reader.flag()?,
            most_rows: reader.number()?,
            most_bytes: reader.number()?,
        };
        Some(scan).filter(Scan::is_sound).ok_or(Malformed("a scan is out of bounds"))
    }
}

/// What a [`Scan`] found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page {
    /// It saw every event of the epochs before this one, and no other.
    pub epoch: Epoch,
    /// Stored keys and their rows, in the scan's order.
    pub rows: Vec<(Bytes, Bytes)>,
    /// Whether the scan's bounds held further rows.
    pub has_more: bool,
}

impl Page {
    /// Reads the body of a scan's [`Reply`](crate::Reply): an epoch, and then the page.
    pub fn decode(body: &Bytes) -> Result<Page, Malformed> {
        let mut reader = Reader(body);
        let (epoch, rows) = (Epoch(reader.number()?), read_rows(&mut reader, body)?);
        Ok(Page { epoch, rows, has_more: reader.flag()? })
    }
}

/// What a [search](crate::Read::of_search) found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Found {
    /// It ran in this epoch,
    pub epoch: Epoch,
    /// after every event with a lower position and before the others.
    pub position: u64,
    /// Stored keys of the index's table and their rows, in the order of their entries.
    pub rows: Vec<(Bytes, Bytes)>,
    /// The key of the last row's entry, if the scan's bounds held further entries.
    pub last_entry: Option<Bytes>,
}

impl Found {
    /// Reads the body of a search's [`Reply`](crate::Reply).
    pub fn decode(body: &Bytes) -> Result<Found, Malformed> {
        let mut reader = Reader(body);
        Ok(Found {
            epoch: Epoch(reader.number()?),
            position: reader.number()?,
            rows: read_rows(&mut reader, body)?,
            last_entry: reader.optional()?.map(|key| body.slice_ref(key)),
        })
    }
}

fn read_rows(reader: &mut Reader, body: &Bytes) -> Result<Vec<(Bytes, Bytes)>, Malformed> {
    let mut rows = Vec::new();
    while let key @ [_, ..] = reader.bytes()? {
        rows.push((body.slice_ref(key), body.slice_ref(reader.bytes()?)));
    }
    Ok(rows)
}
