//! A server's view of a batch: what it checks before it takes one, and what it fills in.
//!
//! A batch that is taken is later served as it is, to any client. So the check is stricter than a
//! broker's: it refuses whatever a consumer could not get through, or two would number differently.

use std::io;
use std::ops::ControlFlow::Continue;

use super::codecs::Codec;
use super::{
    Batch, Batches, Ending, HEADER_BYTES, ProducerSequence, Record, Scratch, at, attribute,
};

/// How large a produced batch may be.
#[derive(Clone, Copy, Debug)]
pub struct ProducedLimits {
    /// As it is sent.
    pub bytes: usize,
    /// Once it is decompressed.
    pub expanded_bytes: u64,
    /// How many records it may hold.
    pub records: u32,
}

/// A batch that has passed the check.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Produced {
    /// How many records it holds; at least one.
    pub count: u32,
    /// The newest of their timestamps. Some producers leave the header's field for it unset.
    pub newest_timestamp_ms: i64,
    /// About its size once it is decompressed.
    pub expanded_bytes: u64,
    /// Its place in its producer's sequence, if the producer is idempotent.
    pub sequence: Option<ProducerSequence>,
    /// Its CRC, which covers its records as they are packed.
    pub checksum: Option<u32>,
}

/// Why a produced batch is not taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// It fails its checksum.
    Corrupt,
    /// It is past a limit.
    TooLarge,
    /// It is in the format 0 or 1.
    OldFormat,
    /// It is part of a transaction.
    Transactional,
    /// It breaks this rule of the format.
    Invalid(&'static str),
}

impl Produced {
    /// Reads every record of what a producer sent for one partition.
    pub fn check(
        bytes: &[u8],
        limits: ProducedLimits,
        scratch: &mut Scratch,
    ) -> Result<Produced, Refusal> {
        Self::check_with(bytes, limits, scratch, |_, _| {})
    }

    /// The same, and shows each record to `see`.
    pub fn check_with(
        bytes: &[u8],
        limits: ProducedLimits,
        scratch: &mut Scratch,
        mut see: impl FnMut(&Batch, &Record),
    ) -> Result<Produced, Refusal> {
        if bytes.len() > limits.bytes {
            return Err(Refusal::TooLarge);
        }
        let mut batches = Batches::new(bytes);
        let batch = match batches.next() {
            Some(Ok(batch)) if batch.is_legacy() => return Err(Refusal::OldFormat),
            Some(Ok(batch)) if batches.rest_bytes() == 0 => batch,
            _ => return Err(Refusal::Invalid("a partition's data must be one whole batch")),
        };
        batch.verify().map_err(|_| Refusal::Corrupt)?;
        let count = u32::try_from(batch.record_count()).unwrap_or(0);
        let sequence = (batch.producer_id() >= 0).then(|| ProducerSequence {
            producer_id: batch.producer_id(),
            producer_epoch: batch.producer_epoch(),
            base_sequence: batch.base_sequence(),
        });
        if batch.is_transactional() || batch.is_control() {
            return Err(Refusal::Transactional);
        } else if batch.attributes() & (attribute::LOG_APPEND_TIME | attribute::DELETE_HORIZON) != 0
        {
            return Err(Refusal::Invalid("it has an attribute that only a broker may set"));
        } else if count == 0 || batch.may_have_gaps() {
            return Err(Refusal::Invalid("its count of records does not fit its last offset"));
        } else if sequence.is_some_and(|it| it.producer_epoch < 0 || it.base_sequence < 0) {
            return Err(Refusal::Invalid("it has a producer id, but no epoch or no sequence"));
        } else if count > limits.records {
            return Err(Refusal::TooLarge);
        }
        let (mut newest_delta_ms, mut budget_bytes) = (i64::MIN, limits.expanded_bytes);
        let ending = batch.read_within(scratch, 0, &mut budget_bytes, |record| {
            newest_delta_ms = newest_delta_ms.max(record.timestamp_delta_ms);
            see(&batch, &record);
            Continue(())
        });
        let newest_timestamp_ms = batch.first_timestamp_ms().saturating_add(newest_delta_ms);
        let expanded_bytes = (limits.expanded_bytes - budget_bytes).max(bytes.len() as u64);
        match ending {
            Ok(Ending::Complete) if scratch.met_unusual_record => {
                Err(Refusal::Invalid("a record has a wrong offset delta, or an overlong number"))
            }
            Ok(Ending::Complete) if scratch.met_unusual_framing && !is_sound_zstd(&batch) => {
                Err(Refusal::Invalid("its compressed data must be one plain and intact stream"))
            }
            Ok(Ending::Complete) => {
                let checksum = batch.checksum();
                Ok(Produced { count, newest_timestamp_ms, expanded_bytes, sequence, checksum })
            }
            Ok(Ending::Paused) => {
                // Nobody will resume this reading.
                drop(scratch.split_off());
                Err(Refusal::TooLarge)
            }
            Ok(Ending::Fault { why, .. }) => Err(Refusal::Invalid(why)),
            Err(_) => Err(Refusal::Invalid("its compression is not supported")),
        }
    }
}

/// Every client reads what the library does, and a stock producer's frame can end in an empty block.
/// The batch has been read to its end within the limits, which bounds this work.
#[cold]
fn is_sound_zstd(batch: &Batch) -> bool {
    matches!(batch.codec(), Ok(Some(Codec::Zstd)))
        && zstd::stream::copy_decode(&batch.bytes[HEADER_BYTES..], io::sink()).is_ok()
}

/// Fills in the two fields of a batch's header that are the server's. No checksum covers them.
///
/// # Panics
/// If `batch` is shorter than those fields.
pub fn number_batch(batch: &mut [u8], base_offset: i64, leader_epoch: i32) {
    batch[at::BASE_OFFSET..at::LENGTH].copy_from_slice(&base_offset.to_be_bytes());
    batch[at::LEADER_EPOCH..at::MAGIC].copy_from_slice(&leader_epoch.to_be_bytes());
}
