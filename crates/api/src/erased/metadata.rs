//! What a source record has beside its value.

use serde::{Deserialize, Serialize};

use crate::stored;

/// A record's key and headers are kept if they have at most this many bytes together.
pub const MAX_METADATA_BYTES: usize = 64 << 10;

/// A source record's time, key and headers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Metadata<'a> {
    /// Its timestamp in milliseconds since 1970, if it has one.
    pub time_ms: Option<u64>,
    /// Its key, unless that is null.
    #[serde(borrow)]
    pub key: Option<&'a [u8]>,
    /// Its headers as a Kafka record has them, which [`Metadata::headers`] reads. Empty for none.
    pub raw_headers: &'a [u8],
    /// Whether its key and headers were left out for their size.
    pub is_cut: bool,
}

impl<'a> Metadata<'a> {
    /// That of a record which has only a value.
    pub const NONE: Metadata<'static> =
        Metadata { time_ms: None, key: None, raw_headers: &[], is_cut: false };

    /// Each header's name and value, in order.
    pub fn headers(&self) -> impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)> + Clone + use<'a> {
        read_headers(self.raw_headers)
    }

    /// Appends the form that [`Metadata::unpack`] reads.
    pub fn pack(&self, out: &mut Vec<u8>) {
        stored::append(self, out).expect("bytes can be written to memory");
    }

    /// Reads it from the front of `bytes`, and returns the rest too.
    pub fn unpack(bytes: &'a [u8]) -> Option<(Metadata<'a>, &'a [u8])> {
        postcard::take_from_bytes(bytes).ok()
    }
}

/// Each name and value in the headers of a Kafka record.
pub fn read_headers(mut raw: &[u8]) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> + Clone {
    let count = take_number(&mut raw).map_or(0, |bits| bits >> 1);
    (0..count).map_while(move |_| Some((take_string(&mut raw)??, take_string(&mut raw)?)))
}

/// Appends headers as a Kafka record has them, or nothing if there are none.
pub fn write_headers<'a>(
    headers: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)> + Clone,
    out: &mut Vec<u8>,
) {
    let put_number = |number: usize, out: &mut Vec<u8>| {
        stored::append(&number, out).expect("a number can be written to memory")
    };
    let count = headers.clone().count();
    if count > 0 {
        put_number(count << 1, out);
    }
    for string in headers.flat_map(|(name, value)| [Some(name), value]) {
        put_number(string.map_or(1, |bytes| bytes.len() << 1), out);
        out.extend_from_slice(string.unwrap_or_default());
    }
}

fn take_number(raw: &mut &[u8]) -> Option<usize> {
    let number;
    (number, *raw) = postcard::take_from_bytes(raw).ok()?;
    Some(number)
}

/// Kafka's lengths are zigzag-encoded, so an odd one is negative and stands for null.
fn take_string<'a>(raw: &mut &'a [u8]) -> Option<Option<&'a [u8]>> {
    match take_number(raw)? {
        bits if bits & 1 == 1 => Some(None),
        bits => raw.split_off(..bits >> 1).map(Some),
    }
}
