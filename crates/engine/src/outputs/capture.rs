//! Noting, where a transaction is applied, what it does to the tables that have a change feed.
//!
//! Its writes travel to its sequencer in front of its outcome's frame. Receipts cover those rows
//! already, so they do not depend on which tables have a feed.

use ledgerline_api::erased::table_of;
use ledgerline_protocol::codec::{Malformed, Put, Reader};

use crate::Setup;

/// No outcome's frame begins with this flag.
const HAS_WRITES: u8 = 0x80;

/// What one transaction did to one row. Neither row has a deadline. They are equal if it only
/// renewed a row that expires.
#[derive(Clone, Copy)]
pub(crate) struct Write<'a> {
    pub key: &'a [u8],
    pub before: Option<&'a [u8]>,
    pub after: Option<&'a [u8]>,
}

impl<'a> Write<'a> {
    #[inline]
    pub fn put(self, out: &mut Vec<u8>) {
        out.put_bytes(self.key);
        out.put_optional(self.before);
        out.put_optional(self.after);
    }

    #[inline]
    pub fn read(reader: &mut Reader<'a>) -> Result<Write<'a>, Malformed> {
        Ok(Write {
            key: reader.stored_key()?,
            before: reader.optional()?,
            after: reader.optional()?,
        })
    }

    #[inline]
    pub fn is_change(self) -> bool {
        self.before != self.after
    }
}

/// One transaction's writes, between [`Capture::note_write`] and [`Capture::put_outcome`].
#[derive(Default)]
pub(crate) struct Capture(Vec<u8>);

impl Capture {
    #[inline]
    pub fn note_write(&mut self, setup: &Setup, write: Write) {
        let Some(table) = write.key.first().map(|_| table_of(write.key)) else { return };
        let renews = || {
            setup.application.tables()[usize::from(table.0)].lifetime().is_some()
                && write.after.is_some()
                && !planted!("the-feed-misses-a-renewal")
        };
        if setup.layout.feed_of(table).is_some() && (write.is_change() || renews()) {
            write.put(&mut self.0);
        }
    }

    /// Appends an outcome's frame as a byte string, with the writes that were noted.
    #[inline]
    pub fn put_outcome(&mut self, frame: &[u8], outcomes: &mut Vec<u8>) {
        if self.0.is_empty() {
            return outcomes.put_bytes(frame);
        }
        outcomes.put_count(1 + size_of::<u32>() + self.0.len() + frame.len());
        outcomes.push(HAS_WRITES);
        outcomes.extend_from_slice(&(self.0.len() as u32).to_le_bytes());
        outcomes.append(&mut self.0);
        outcomes.extend_from_slice(frame);
    }
}

/// Splits what [`Capture::put_outcome`] wrote into the writes and the frame.
#[inline]
pub(crate) fn split(outcome: &[u8]) -> Result<(&[u8], &[u8]), Malformed> {
    let [HAS_WRITES, rest @ ..] = outcome else { return Ok((&[], outcome)) };
    let mut reader = Reader(rest);
    let length = reader.fixed_narrow()?;
    Ok((reader.take(length as usize)?, reader.0))
}
