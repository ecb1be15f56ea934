//! Noting where the producers' batches lie in the log's files, so that topics need no copy of them.

use std::collections::HashMap;
use std::path::PathBuf;

use bytes::Bytes;
use ledgerline_protocol::batch::Batch;
use ledgerline_support::lenders::{BatchKey, Lender};
use xxhash_rust::xxh3::Xxh3;

/// Producers' batches, each with where it begins in its record.
pub(super) type Places = Vec<(BatchKey, u64)>;

/// Those of a record that is written as it is.
pub(super) fn places_in(ledger: u64, record: &Bytes) -> Places {
    let Ok(Some(batch)) = Batch::decode(ledger, record) else { return Vec::new() };
    let place = |bytes: &Bytes| {
        Some((BatchKey::of(bytes)?, (bytes.as_ptr().addr() - record.as_ptr().addr()) as u64))
    };
    batch.produced().iter().filter_map(|produced| place(&produced.bytes)).collect()
}

/// Follows one file from its first byte.
#[derive(Default)]
pub(super) struct FutureLender {
    hasher: Xxh3,
    bytes: u64,
    positions: HashMap<BatchKey, u64>,
}

impl FutureLender {
    /// Takes the file's next bytes.
    pub fn add(&mut self, bytes: &[u8], places: &[(BatchKey, u64)]) {
        self.positions.extend(places.iter().map(|&(key, within)| (key, self.bytes + within)));
        self.hasher.update(bytes);
        self.bytes += bytes.len() as u64;
    }

    pub fn finish(self, path: PathBuf) -> Lender {
        Lender {
            path,
            bytes: self.bytes,
            checksum: self.hasher.digest(),
            positions: self.positions,
        }
    }
}
