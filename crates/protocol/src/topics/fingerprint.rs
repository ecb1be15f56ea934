//! Recognises a record that its producer sends again under a new epoch, where no sequence shows it.

use std::num::NonZeroU32;
use std::ops::ControlFlow::{Break, Continue};

use ledgerline_record_batch::{Batch, Batches, Record, Scratch};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::codec::{Malformed, Reader};

/// A hash of all that a client keeps when it packs a record into another batch. It is stored, so it
/// must never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Fingerprint(NonZeroU32);

impl Fingerprint {
    fn of(batch: &Batch, record: &Record) -> Fingerprint {
        let time_ms = batch.first_timestamp_ms().wrapping_add(record.timestamp_delta_ms);
        let parts = [record.key, record.value, Some(record.raw_headers())];
        let add = |hash, part: Option<&[u8]>| xxh3_64_with_seed(part.unwrap_or_default(), hash);
        let hash = parts.into_iter().fold(time_ms.cast_unsigned(), add);
        Fingerprint(NonZeroU32::new(hash as u32).unwrap_or(NonZeroU32::MIN))
    }
}

/// The fingerprints of a batch's middle and last records.
///
/// A client that packs the rest of the batch anew may fit fewer records than before, as their timestamps
/// can take more bytes. But it fits half as many, and so includes one of the two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample([Fingerprint; 2]);

impl Sample {
    /// Whether this Kafka batch has a record that is in one of these.
    pub(super) fn is_any_in(samples: &[Sample], batch: &[u8]) -> bool {
        let Some(Ok(batch)) = Batches::new(batch).next() else { return false };
        let search = batch.read(&mut Scratch::default(), 0, |record| {
            let own = Fingerprint::of(&batch, &record);
            let is_known = samples.iter().any(|Sample(known)| known.contains(&own));
            if is_known { Break(()) } else { Continue(()) }
        });
        search.is_ok_and(|flow| flow.is_break())
    }

    pub(super) fn encode(sample: Option<Sample>, out: &mut Vec<u8>) {
        let hashes = sample.map_or([0; 2], |Sample(both)| both.map(|Fingerprint(hash)| hash.get()));
        out.extend(hashes.into_iter().flat_map(u32::to_le_bytes));
    }

    pub(super) fn read(reader: &mut Reader) -> Result<Option<Sample>, Malformed> {
        let hashes = [reader.fixed_narrow()?, reader.fixed_narrow()?];
        let [middle, last] = hashes.map(|hash| NonZeroU32::new(hash).map(Fingerprint));
        Ok(middle.zip(last).map(|both| Sample(both.into())))
    }
}

/// Takes the sample of an idempotent client's batch while that is read.
#[derive(Default)]
pub struct Sampler {
    seen: i32,
    middle: Option<Fingerprint>,
    last: Option<Fingerprint>,
}

impl Sampler {
    /// Takes the batch's next record.
    #[inline]
    pub fn see(&mut self, batch: &Batch, record: &Record) {
        self.seen += 1;
        let count = batch.record_count();
        if (self.seen == count - count / 2 || self.seen == count) && batch.producer_id() >= 0 {
            self.last = Some(Fingerprint::of(batch, record));
            self.middle = self.middle.or(self.last);
        }
    }

    /// `None` if the client is not idempotent.
    pub fn finish(self) -> Option<Sample> {
        Some(Sample([self.middle?, self.last?]))
    }
}
