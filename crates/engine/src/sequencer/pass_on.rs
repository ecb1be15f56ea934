//! What passes from an event's record to its result, and to its dead letter.

use ledgerline_api::erased::write_headers;
use ledgerline_protocol::source::Record;
use ledgerline_protocol::{OutputRecord, Partition};

/// The record's headers that have one of these names.
#[inline]
pub(super) fn copied_headers<'a>(
    record: &Record,
    names: &[String],
    scratch: &'a mut Vec<u8>,
) -> &'a [u8] {
    scratch.clear();
    if !names.is_empty() {
        let is_chosen = |(name, _): &(&[u8], _)| names.iter().any(|it| it.as_bytes() == *name);
        write_headers(record.metadata.headers().filter(is_chosen), scratch);
    }
    scratch
}

/// The record as it came, with headers that say where from, and why it was rejected.
#[cold]
pub(super) fn dead_letter<'a>(
    (partition, record): (Partition, &Record<'a>),
    (reason, result): (&str, &[u8]),
    scratch: &'a mut Vec<u8>,
) -> OutputRecord<'a> {
    let (index, offset) = (partition.index.to_string(), record.offset.to_string());
    let own = [
        ("ledgerline-reason", reason.as_bytes()),
        ("ledgerline-result", result),
        ("ledgerline-partition", index.as_bytes()),
        ("ledgerline-offset", offset.as_bytes()),
    ];
    // A dead letter that was sent again must not keep those of its first time.
    let is_own = |name: &[u8]| own.iter().any(|(it, _)| it.as_bytes() == name);
    let original = record.metadata.headers().filter(|(name, _)| !is_own(name));
    let added = own[..if partition.is_posted() { 2 } else { 4 }].iter();
    scratch.clear();
    write_headers(original.chain(added.map(|(name, it)| (name.as_bytes(), Some(*it)))), scratch);
    let value = record.payload.value();
    OutputRecord { key: record.metadata.key, value, raw_headers: scratch }
}
