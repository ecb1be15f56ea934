//! What a source record has beside its value.

use crate::codec::{Malformed, Put, Reader};

/// A record's key and headers are kept if they have at most this many bytes together.
pub const MAX_METADATA_BYTES: usize = 64 << 10;

/// A source record's time, key and headers. A posted event has none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Metadata<'a> {
    /// Its timestamp in milliseconds since 1970, if it has one.
    pub time_ms: Option<u64>,
    /// Its key, unless that is null.
    pub key: Option<&'a [u8]>,
    /// Its headers as a Kafka record has them, which [`Metadata::headers`] reads. Empty for none.
    pub raw_headers: &'a [u8],
    /// Whether its key and headers were left out for their size.
    pub is_cut: bool,
}

impl<'a> Metadata<'a> {
    /// Each header's name and value, in order.
    pub fn headers(&self) -> impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)> + use<'a> {
        // Kafka's lengths are zigzag-encoded, so an odd one is negative and stands for null.
        let string = |reader: &mut Reader<'a>| match reader.number::<usize>()? {
            bits if bits & 1 == 1 => Ok(None),
            bits => reader.take(bits >> 1).map(Some),
        };
        let mut reader = Reader(self.raw_headers);
        let count = reader.number::<u32>().map_or(0, |bits| bits >> 1);
        (0..count).map_while(move |_| Some((string(&mut reader).ok()??, string(&mut reader).ok()?)))
    }

    /// As much of it as is kept.
    #[inline]
    pub(crate) fn bounded(self) -> Metadata<'a> {
        match self.key.map_or(0, <[u8]>::len) + self.raw_headers.len() > MAX_METADATA_BYTES {
            true => Metadata { time_ms: self.time_ms, is_cut: true, ..Metadata::default() },
            false => self,
        }
    }

    #[inline]
    pub(crate) fn write(mut self, out: &mut Vec<u8>) {
        self = self.bounded();
        out.put_number(self.time_ms.map_or(0, |time_ms| time_ms.saturating_add(1)));
        out.put_optional(self.key);
        out.put_optional((!self.is_cut).then_some(self.raw_headers));
    }

    #[inline]
    pub(crate) fn read(reader: &mut Reader<'a>) -> Result<Metadata<'a>, Malformed> {
        let (time_ms, key) = (reader.number::<u64>()?.checked_sub(1), reader.optional()?);
        let headers = reader.optional()?;
        Ok(Metadata {
            time_ms,
            key,
            raw_headers: headers.unwrap_or_default(),
            is_cut: headers.is_none(),
        })
    }
}
