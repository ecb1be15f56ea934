//! The records that one transaction emits, from its calls to its [`Outcome`].
//!
//! ```text
//! for each record: u8 output | key | value | headers
//! ```
//!
//! The last three, and each header's name and value, follow their lengths as little-endian `u32`.
//! Receipts hash these bytes, so they never change.

use std::fmt::{Display, Write};

use serde::Serialize;

use super::{Outcome, OutcomeFrame};
use crate::{Output, Rejection};

/// The limit on the records that one event emits.
pub const MAX_EMITS: usize = 10_000;
/// The limit on an emitted record, with its key and headers.
pub const MAX_EMIT_BYTES: usize = 512 << 10;
/// The limit on all that one event emits.
pub const MAX_EMITTED_BYTES: usize = 4 << 20;

/// The publisher's own headers begin so.
pub const RESERVED_HEADERS: &str = "ledgerline-";

/// One of an application's outputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct OutputSchema {
    /// Also the name of its topic.
    pub name: &'static str,
    /// How many partitions that topic has.
    pub partitions: u32,
}

/// One emitted record.
#[derive(Clone, Copy, Debug)]
pub struct Emit<'a> {
    /// An index into [`Application::outputs`](crate::Application::outputs).
    pub output: u8,
    /// Its key, as UTF-8.
    pub key: &'a [u8],
    /// Its value.
    pub value: &'a [u8],
    headers: &'a [u8],
}

impl<'a> Emit<'a> {
    /// Takes one from the front of [`Outcome::emitted`]. `None` if that is cut short.
    #[inline]
    pub fn take(emitted: &mut &'a [u8]) -> Option<Emit<'a>> {
        let output = *emitted.split_off_first()?;
        Some(Emit { output, key: take(emitted)?, value: take(emitted)?, headers: take(emitted)? })
    }

    /// Each header's name and value, in order.
    pub fn headers(&self) -> impl Iterator<Item = (&'a [u8], &'a [u8])> + Clone + use<'a> {
        let mut rest = self.headers;
        std::iter::from_fn(move || Some((take(&mut rest)?, take(&mut rest)?)))
    }
}

/// What a running transaction has emitted.
#[derive(Default)]
pub(crate) struct Emits {
    bytes: Vec<u8>,
    /// Where each record begins, and the name of its output, whose number is filled in at the end.
    records: Vec<(usize, &'static str)>,
    /// The bytes of their keys, values and headers.
    content_bytes: usize,
    key: String,
    scratch: Vec<u8>,
}

impl Emits {
    #[inline]
    pub fn clear(&mut self) {
        if !self.is_empty() {
            self.bytes.clear();
            self.records.clear();
            self.content_bytes = 0;
        }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    pub fn push<V>(
        &mut self,
        output: Output<V>,
        (key, value): (impl Display, &V),
        headers: &[(&str, &[u8])],
    ) -> Result<(), Rejection> {
        let name = output.name;
        let unwritable = |why: &dyn Display| {
            Rejection::encoding_failed(format!("a record for {name} can't be written: {why}"))
        };
        self.key.clear();
        self.scratch.clear();
        write!(self.key, "{key}").map_err(|_| unwritable(&"its key can't be shown"))?;
        output.encode(value, &mut self.scratch).map_err(|error| unwritable(&error))?;
        if headers.iter().any(|(name, _)| name.starts_with(RESERVED_HEADERS)) {
            return Err(unwritable(&format!("no header may begin with `{RESERVED_HEADERS}`")));
        }
        let of_headers: usize = headers.iter().map(|it| 8 + it.0.len() + it.1.len()).sum();
        let bytes = self.key.len() + self.scratch.len() + of_headers;
        if bytes > MAX_EMIT_BYTES {
            let what = format!("a record for {name}");
            return Err(Rejection::too_large(&what, bytes as u64, MAX_EMIT_BYTES));
        }
        if self.records.len() == MAX_EMITS || self.content_bytes + bytes > MAX_EMITTED_BYTES {
            return Err(Rejection::new(Rejection::TOO_LARGE).with_detail(format!(
                "the event emits over {MAX_EMITS} records, or over {MAX_EMITTED_BYTES} bytes in all"
            )));
        }
        self.content_bytes += bytes;
        self.records.push((self.bytes.len(), name));
        self.bytes.push(0);
        put(self.key.as_bytes(), &mut self.bytes);
        put(&self.scratch, &mut self.bytes);
        self.bytes.extend_from_slice(&(of_headers as u32).to_le_bytes());
        for (name, value) in headers {
            put(name.as_bytes(), &mut self.bytes);
            put(value, &mut self.bytes);
        }
        Ok(())
    }

    /// Gives each record the number of its output, or else notes a fault.
    #[inline]
    pub fn resolve(&mut self, outputs: &[OutputSchema], fault: &mut Option<Rejection>) {
        for &(start, name) in &self.records {
            match outputs.iter().position(|output| output.name == name) {
                Some(index) => self.bytes[start] = index as u8,
                None => Rejection::new(Rejection::UNDECLARED_ACCESS)
                    .with_detail(format!("the application has no output {name}"))
                    .note_in(fault),
            }
        }
    }

    /// Adds the [resolved](Self::resolve) records to the frame of their event's outcome.
    #[inline]
    pub fn attach_to(&mut self, frame: &mut Vec<u8>) {
        if !self.is_empty() {
            let outcome = OutcomeFrame(frame).read().expect("it was just written");
            self.scratch.clear();
            Outcome { emitted: &self.bytes, ..outcome }.write(&mut self.scratch);
            std::mem::swap(frame, &mut self.scratch);
        }
    }
}

#[inline]
fn put(bytes: &[u8], out: &mut Vec<u8>) {
    out.extend_from_slice(&(bytes.len() as u32).to_le_bytes());
    out.extend_from_slice(bytes);
}

#[inline]
fn take<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length;
    (length, *bytes) = bytes.split_first_chunk()?;
    bytes.split_off(..u32::from_le_bytes(*length) as usize)
}
