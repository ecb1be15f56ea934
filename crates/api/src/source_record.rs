//! An event's view of the record that it came in.
//!
//! An event is parsed where it is declared, and again where it is applied. Only the parts of its
//! record that it has looked at travel between the two, so an event that looks at none pays nothing.

use std::cell::Cell;

use crate::erased::{MAX_METADATA_BYTES, Metadata};
use crate::{Event, Rejection};

/// What came with an event: its record's key, time and headers. See [`Event::receive`].
pub struct SourceRecord<'a> {
    whole: Metadata<'a>,
    seen: Cell<Option<Metadata<'a>>>,
}

impl<'a> SourceRecord<'a> {
    /// The key, unless that is null.
    pub fn key(&self) -> Option<&'a [u8]> {
        let Metadata { key, is_cut, .. } = self.whole;
        self.see(|seen| Metadata { key, is_cut, ..seen }).key
    }

    /// The timestamp in milliseconds since 1970, if there is one. Its sender's clock may be wrong.
    pub fn time_ms(&self) -> Option<u64> {
        self.see(|seen| Metadata { time_ms: self.whole.time_ms, ..seen }).time_ms
    }

    /// The value of the last header with this name, unless there is none or that is null.
    pub fn header(&self, name: &str) -> Option<&'a [u8]> {
        self.headers().filter(|(own, _)| *own == name.as_bytes()).last()?.1
    }

    /// Each header's name and value, in order.
    pub fn headers(&self) -> impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)> + use<'a> {
        let Metadata { raw_headers, is_cut, .. } = self.whole;
        self.see(|seen| Metadata { raw_headers, is_cut, ..seen }).headers()
    }

    fn see(&self, add: impl FnOnce(Metadata<'a>) -> Metadata<'a>) -> Metadata<'a> {
        let seen = add(self.seen.get().unwrap_or_default());
        self.seen.set(Some(seen));
        seen
    }

    #[inline]
    pub(crate) fn new(whole: Metadata<'a>) -> Self {
        SourceRecord { whole, seen: Cell::new(None) }
    }

    /// The key, which does not count as looked at.
    pub(crate) fn key_unseen(&self) -> Option<&'a [u8]> {
        self.whole.key
    }

    /// The parts that were looked at, if any were.
    #[inline]
    pub(crate) fn seen(&self) -> Option<Metadata<'a>> {
        self.seen.get()
    }

    /// An event must not act on the absence of a key or header that was only too large to keep.
    #[inline]
    pub(crate) fn show_to(&self, event: &mut impl Event) -> Result<(), Rejection> {
        let received = event.receive(self);
        if self.seen().is_some_and(|seen| seen.is_cut) {
            let detail =
                format!("the record's key and headers are over {MAX_METADATA_BYTES} bytes");
            return Err(Rejection::new(Rejection::TOO_LARGE).with_detail(detail));
        }
        received
    }
}
