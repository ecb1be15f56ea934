//! Tells the ledger's results from foreign records, with no more than a stock consumer shows.
//!
//! The first record of each of the ledger's batches has a header that says how many results follow.
//! A signed batch always counts, so a result that the ledger repeats is never taken for a copy.

use crate::model::Answer;

/// The header's name. Its value is `FIRST,COUNT,CHECK`.
pub const SIGNATURE_HEADER: &str = "ledgerline-results";

/// Follows one results partition.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sieve {
    /// The offsets of the last signed batch, once there has been one.
    signed: Option<(u64, u64)>,
    last_offset: Option<u64>,
}

impl Sieve {
    /// Takes the next record, with the value of its signature. Offsets fall after Kafka lost a tail.
    pub fn is_result(&mut self, offset: u64, signature: Option<&[u8]>, value: &[u8]) -> bool {
        if self.last_offset.replace(offset) >= Some(offset) {
            self.signed = self.signed.map(|_| (0, 0));
        }
        let count =
            signature.and_then(|it| str::from_utf8(it).ok()?.split(',').nth(1)?.parse().ok());
        self.signed = count.map(|count| (offset, offset.saturating_add(count))).or(self.signed);
        match self.signed {
            Some((start, end)) => (start..end).contains(&offset),
            // A stand-in for the ledger, such as the tests use, signs nothing.
            None => Answer::parse(value).is_ok(),
        }
    }
}
