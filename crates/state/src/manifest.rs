//! A look at RocksDB's manifest before RocksDB reads it.
//!
//! RocksDB acts on a record's type before it checks the record, and one garbled into a type that only
//! reused logs have makes it loop for ever.

use std::fs;
use std::path::Path;

const BLOCK_BYTES: usize = 32 << 10;
/// A checksum of four bytes, a length of two, and a type.
const HEADER_BYTES: usize = 7;
/// The types are padding, a whole record, and its first, middle and last pieces.
const LAST_TYPE: u8 = 4;

/// Whether the manifest has a record of a type that is never written. All else is RocksDB's to judge.
pub(super) fn has_foreign_record(tables: &Path) -> bool {
    let read = |name: String| fs::read(tables.join(name.trim_end()));
    let bytes = fs::read_to_string(tables.join("CURRENT")).and_then(read).unwrap_or_default();
    bytes.chunks(BLOCK_BYTES).any(|mut rest| {
        while let Some((&[.., low, high, kind], after)) = rest.split_first_chunk::<HEADER_BYTES>() {
            if kind > LAST_TYPE {
                return true;
            }
            rest = after.get(usize::from(u16::from_le_bytes([low, high]))..).unwrap_or_default();
        }
        false
    })
}
