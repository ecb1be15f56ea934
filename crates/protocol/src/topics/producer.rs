//! Who sent a batch, where it belongs in that producer's sequence, and what became of it.

use ledgerline_api::erased::LedgerTime;
use serde::{Deserialize, Serialize};

use super::Sample;
use crate::batch::POSITIONS_PER_LANE;
use crate::codec::{Malformed, Put, Reader};
use crate::{Epoch, Read, ReadAnswer};

/// Kafka's 63 bits hold a serial number of this many, and above it an epoch: 87 years of them, at a
/// hundred a second.
const SERIAL_BITS: u32 = 25;
/// How many lanes further each history begins its serial numbers. No ledger has as many lanes.
const LANES_PER_HISTORY: u64 = 257;
/// Sequence numbers wrap from this to 0.
pub(super) const LAST_SEQUENCE: u32 = i32::MAX as u32;

/// When a batch was ordered. Neither part ever goes back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Moment {
    /// Its epoch.
    pub epoch: Epoch,
    /// Its lane's time, which stands still while the ledger is down.
    pub time: LedgerTime,
}

/// A producer. Its birth shows whether a table may have forgotten it, or has just never met it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProducerId {
    /// No later than the epoch of any of its batches.
    pub birth: Epoch,
    /// Tells apart the producers of one birth.
    pub serial: u64,
}

impl ProducerId {
    /// The producer that a client means by this id, which is not negative.
    pub fn from_kafka(id: u64) -> ProducerId {
        ProducerId { birth: Epoch(id >> SERIAL_BITS), serial: id % (1 << SERIAL_BITS) }
    }

    /// The id for a client, if it fits into one.
    pub fn to_kafka(self) -> Option<i64> {
        let fits = self.serial >> SERIAL_BITS == 0 && self.birth.0 >> (63 - SERIAL_BITS) == 0;
        fits.then_some((self.birth.0 << SERIAL_BITS | self.serial) as i64)
    }

    /// The id that stands for a read's place in the serial order, which no other read has.
    ///
    /// A batch's reads have consecutive positions. An epoch is used again only in a later `history`,
    /// whose lanes count on from 257 higher.
    pub fn of_read(read: &ReadAnswer, history: u32) -> ProducerId {
        let (lane, most) =
            (read.position / POSITIONS_PER_LANE as u64, Read::MOST_IN_A_BATCH as u64);
        let serial = (lane + LANES_PER_HISTORY * u64::from(history)) * most + read.position % most;
        ProducerId { birth: read.epoch, serial: serial % (1 << SERIAL_BITS) }
    }

    /// Whether no read of one of these histories has the id of a read of the other.
    pub(super) fn are_apart(earlier: u32, later: u32) -> bool {
        let wraps_at = (1 << SERIAL_BITS) / Read::MOST_IN_A_BATCH as u64;
        let shift = LANES_PER_HISTORY * u64::from(later - earlier) % wraps_at;
        (LANES_PER_HISTORY..=wraps_at - LANES_PER_HISTORY).contains(&shift)
    }

    /// A connection whose batches its node numbers. No client can name it.
    pub fn of_connection(birth: Epoch, random: u64) -> ProducerId {
        ProducerId { birth, serial: random | 1 << 63 }
    }

    /// Whether it is such a connection.
    pub fn is_connection(self) -> bool {
        self.serial >> 63 == 1
    }

    pub(super) fn encode(self, out: &mut Vec<u8>) {
        out.put_number(self.birth.0);
        out.put_number(self.serial);
    }

    pub(super) fn read(reader: &mut Reader) -> Result<ProducerId, Malformed> {
        Ok(ProducerId { birth: Epoch(reader.number()?), serial: reader.number()? })
    }
}

/// The ids that ledgers before this one may have given to producers, as the last of their births.
///
/// A new ledger's epochs begin at 0 again. So clients see its own ids moved up beyond these, and no
/// two producers share one. It knows nothing of what the earlier producers have had taken, and
/// refuses them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EarlierProducers(u64);

impl EarlierProducers {
    /// Those of any ledger that had run a hundred epochs a second from 2020 up to this time.
    pub fn at(unix_ms: u64) -> EarlierProducers {
        const START_OF_2020_MS: u64 = 1_577_836_800_000;
        // A wrong clock must cover the ledgers of earlier releases, and leave half of all ids.
        EarlierProducers((unix_ms.saturating_sub(START_OF_2020_MS) / 10).clamp(1 << 32, 1 << 37))
    }

    /// These, and their ledger's own up to `epoch`.
    pub fn and_own_through(self, epoch: Epoch) -> EarlierProducers {
        EarlierProducers(self.0 + epoch.0)
    }

    /// Whether there are none, as in a ledger of an earlier release.
    pub fn is_empty(&self) -> bool {
        self.0 == 0
    }

    /// The id by which a client knows one of this ledger's producers, if it fits into one.
    pub fn id_for_client(self, own: ProducerId) -> Option<i64> {
        ProducerId { birth: Epoch(own.birth.0 + self.0), ..own }.to_kafka()
    }

    /// What a client's id is within this ledger. `None` for one of these. No ledger gives out ids in
    /// epoch 0, so those are an outside Kafka's, and stay as they are.
    pub fn id_within(self, given: i64) -> Option<i64> {
        match ProducerId::from_kafka(given.cast_unsigned()).birth.0 {
            0 => Some(given),
            birth => (birth > self.0).then(|| given - (self.0 << SERIAL_BITS).cast_signed()),
        }
    }
}

/// A batch's place in its producer's sequence for one partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// Who sent it.
    pub producer: ProducerId,
    /// A producer begins a higher epoch, at sequence 0, when it gives up on some batch.
    pub producer_epoch: u16,
    /// The sequence number of the first record, below 2^31.
    pub sequence: u32,
    /// How many records there are; at least one.
    pub count: u32,
    /// How many batches before it may yet be sent again, if more than Kafka's usual four.
    pub unanswered: u8,
    /// Whether the node is sure that the producer has no earlier batch left to send. Only such a
    /// batch can resume a sequence that the partition may have forgotten.
    pub is_oldest: bool,
    /// Some of its records, if its client is idempotent.
    pub sample: Option<Sample>,
    /// The batch's CRC, if its client numbered it. Without one, its numbers alone make it a repeat.
    pub checksum: Option<u32>,
}

impl Stamp {
    /// The sequence number of the batch after it.
    pub fn next_sequence(&self) -> u32 {
        self.sequence.wrapping_add(self.count) & LAST_SEQUENCE
    }

    /// Whether `sequence` comes before this batch. Sequences wrap, so the nearer way round counts.
    pub fn follows(&self, sequence: u32) -> bool {
        (1..=LAST_SEQUENCE / 2).contains(&distance(sequence, self.sequence))
    }

    pub(super) fn is_valid(&self) -> bool {
        self.sequence <= LAST_SEQUENCE && self.count > 0
    }

    /// Appends what [`Stamp::read`] reads. The enclosing format has the version and the checksum.
    pub fn encode(&self, out: &mut Vec<u8>) {
        self.producer.encode(out);
        out.put_number(self.producer_epoch.into());
        out.put_number(self.sequence.into());
        out.put_number(self.count.into());
        let flags = u8::from(self.is_oldest)
            | u8::from(self.sample.is_some()) << 1
            | u8::from(self.checksum.is_some()) << 2;
        out.extend([self.unanswered, flags]);
        if self.sample.is_some() {
            Sample::encode(self.sample, out);
        }
        out.extend(self.checksum.into_iter().flat_map(u32::to_le_bytes));
    }

    /// Decodes one from the front of `reader`.
    pub fn read(reader: &mut Reader) -> Result<Stamp, Malformed> {
        let (producer, producer_epoch) = (ProducerId::read(reader)?, reader.number()?);
        let (sequence, count, unanswered) = (reader.number()?, reader.number()?, reader.byte()?);
        let flags: u8 = reader.one_of([0, 1, 2, 3, 4, 5, 6, 7])?;
        let stamp = Stamp {
            producer,
            producer_epoch,
            sequence,
            count,
            unanswered,
            is_oldest: flags & 1 != 0,
            sample: if flags & 2 != 0 { Sample::read(reader)? } else { None },
            checksum: if flags & 4 != 0 { Some(reader.fixed_narrow()?) } else { None },
        };
        stamp.is_valid().then_some(stamp).ok_or(Malformed("a producer's sequence is out of range"))
    }
}

/// How many steps lead from one sequence number to another.
pub(super) fn distance(from: u32, to: u32) -> u32 {
    to.wrapping_sub(from) & LAST_SEQUENCE
}

/// What became of a produced batch. Only the first of these adds records to the partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// Its records have the offsets from this one on.
    Taken(u64),
    /// The same bytes were taken before, at this offset.
    Repeat(u64),
    /// A batch before it is missing, or may be. It can be taken once that has come.
    Gap,
    /// Its first sequence number is taken, and only the stored records can show whether it repeats
    /// them. All that have one of its numbers lie before this offset.
    Overlaps(u64),
    /// Its producer has begun a later epoch.
    Fenced,
    /// Its producer is new, and the partition has no room for it until others have been idle.
    Crowded,
    /// It needs a schema, and the registry does not answer.
    PutOff,
    /// It begins a new epoch, and has a record just like one that the producer has had taken. That is
    /// nearly always a repeat, but nothing proves it. So it can neither run nor be acknowledged.
    Renumbered,
}
