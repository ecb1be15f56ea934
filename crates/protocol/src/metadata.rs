//! How the order log holds what a source record has beside its value.

pub use ledgerline_api::erased::{MAX_METADATA_BYTES, Metadata, read_headers, write_headers};

use crate::codec::{Malformed, Put, Reader};

/// As much of it as is kept.
#[inline]
pub(crate) fn bounded(metadata: Metadata) -> Metadata {
    match metadata.key.map_or(0, <[u8]>::len) + metadata.raw_headers.len() > MAX_METADATA_BYTES {
        true => Metadata { time_ms: metadata.time_ms, is_cut: true, ..Metadata::NONE },
        false => metadata,
    }
}

#[inline]
pub(crate) fn write(metadata: Metadata, out: &mut Vec<u8>) {
    let metadata = bounded(metadata);
    out.put_number(metadata.time_ms.map_or(0, |time_ms| time_ms.saturating_add(1)));
    out.put_optional(metadata.key);
    out.put_optional((!metadata.is_cut).then_some(metadata.raw_headers));
}

#[inline]
pub(crate) fn read<'a>(reader: &mut Reader<'a>) -> Result<Metadata<'a>, Malformed> {
    let (time_ms, key) = (reader.number::<u64>()?.checked_sub(1), reader.optional()?);
    let headers = reader.optional()?;
    Ok(Metadata {
        time_ms,
        key,
        raw_headers: headers.unwrap_or_default(),
        is_cut: headers.is_none(),
    })
}
