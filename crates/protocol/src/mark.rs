//! Proven facts about a results partition, which replicas tell each other and checkpoints keep.

use serde::{Deserialize, Serialize};

use crate::Partition;
use crate::codec::{Malformed, Put, Reader};

/// What a broker expects of the next batch under the ledger's producer id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sequence {
    /// The producer's epoch. The ledger starts at 0, and only another writer raises it.
    pub epoch: i16,
    /// The number of the batch's first record. Unless another writer has used the producer id,
    /// it is the count of results, modulo 2^31.
    pub number: i32,
}

impl Sequence {
    /// The sequence after a batch of so many records. Kafka's sequences wrap at 2^31.
    pub fn after(self, records: u64) -> Sequence {
        Sequence { number: self.number.wrapping_add(records as i32) & i32::MAX, ..self }
    }
}

/// A place between two batches of a results partition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TopicOffset {
    /// The offset of the record after it.
    pub offset: u64,
    /// The leader epoch of the record before it, if there is one. With it, a broker can tell
    /// whether it has since lost that record and reused the offset.
    pub leader_epoch: Option<i32>,
}

/// Exactly `count` of the ledger's results lie before `place`, in any log that holds that place.
/// The default is the start of every partition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// How many results are published.
    pub count: u64,
    /// Up to where they were counted. It was under the high watermark.
    pub place: TopicOffset,
    /// What the broker expected next at that place.
    pub next: Sequence,
}

impl Mark {
    /// How many records before it do not count as results.
    pub fn foreign_records(&self) -> u64 {
        self.place.offset.saturating_sub(self.count)
    }

    /// Appends its encoding to `out`.
    pub fn write(&self, out: &mut Vec<u8>) {
        let leader_epoch = self.place.leader_epoch.map_or(0, |it| u64::from(it.unsigned_abs()) + 1);
        let (epoch, number) = (self.next.epoch.cast_unsigned(), self.next.number.cast_unsigned());
        for number in [self.count, self.place.offset, leader_epoch, epoch.into(), number.into()] {
            out.put_number(number);
        }
    }

    /// Decodes one from the front of `reader`.
    pub fn read(reader: &mut Reader) -> Result<Mark, Malformed> {
        let (count, offset) = (reader.number::<i64>()? as u64, reader.number::<i64>()? as u64);
        let leader_epoch = reader.number::<u32>()?.checked_sub(1).map(u32::cast_signed);
        let epoch = reader.number::<u16>()?.cast_signed();
        let next = Sequence { epoch, number: reader.number::<u32>()?.cast_signed() };
        Ok(Mark { count, place: TopicOffset { offset, leader_epoch }, next })
    }
}

/// What the checkpoint store keeps about one results partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks {
    /// The newest mark, which a power cut on the brokers may void.
    pub newest: Mark,
    /// An older mark to fall back on: one that has stood for so long that a power cut can no longer
    /// void it.
    pub settled: Mark,
}

/// How far a replica has seen a partition published.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Published {
    /// The partition.
    pub partition: Partition,
    /// How many of the results that this replica has made are published. One that is still
    /// replaying thus does not look like one that keeps up.
    pub count: u64,
    /// The proof, which saves a sibling from reading the partition up to there.
    pub mark: Mark,
}
