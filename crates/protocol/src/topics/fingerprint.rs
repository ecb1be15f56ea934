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
pub struct Fingerprint(NonZeroU32);

impl Fingerprint {
    /// That of one of a batch's records.
    pub fn of(batch: &Batch, record: &Record) -> Fingerprint {
        let time_ms = batch.first_timestamp_ms().wrapping_add(record.timestamp_delta_ms);
        let parts = [record.key, record.value, Some(record.raw_headers())];
        let add = |hash, part: Option<&[u8]>| xxh3_64_with_seed(part.unwrap_or_default(), hash);
        let hash = parts.into_iter().fold(time_ms.cast_unsigned(), add);
        Fingerprint(NonZeroU32::new(hash as u32).unwrap_or(NonZeroU32::MIN))
    }

    /// Whether a record of this Kafka batch has one of these.
    pub(super) fn is_any_in(wanted: &[Fingerprint], batch: &[u8]) -> bool {
        let Some(Ok(batch)) = Batches::new(batch).next() else { return false };
        let search = batch.read(&mut Scratch::default(), 0, |record| {
            if wanted.contains(&Fingerprint::of(&batch, &record)) {
                Break(())
            } else {
                Continue(())
            }
        });
        search.is_ok_and(|flow| flow.is_break())
    }

    pub(super) fn encode(fingerprint: Option<Fingerprint>, out: &mut Vec<u8>) {
        out.extend(fingerprint.map_or(0, |Fingerprint(hash)| hash.get()).to_le_bytes());
    }

    pub(super) fn read(reader: &mut Reader) -> Result<Option<Fingerprint>, Malformed> {
        Ok(NonZeroU32::new(reader.fixed_narrow()?).map(Fingerprint))
    }
}
