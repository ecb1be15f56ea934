//! A producer's batch on its way from a gateway into the order log, and the answer on its way back.
//!
//! ```text
//! section = history | count | entry* | room? | (3 shift)?
//! entry   = ticket | attempt | partition | stamp | newest timestamp | expanded size | the batch as it was sent
//! ```

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{ProducerRoom, Stamp, Verdict, may_follow};
use crate::codec::{Malformed, Put, Reader};
use crate::message::sliced;
use crate::{Layout, OutputKind, Partition, Ticket};

/// One copy of a producer's batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Produced {
    /// Where its verdict goes. A gateway's numbers rise in the order in which it took the batches.
    pub ticket: Ticket,
    /// How often the gateway has asked for the batch to be judged again.
    pub attempt: u32,
    /// A source partition.
    pub partition: Partition,
    /// Its place in its producer's sequence.
    pub stamp: Stamp,
    /// The newest timestamp among its records.
    pub newest_timestamp_ms: i64,
    /// Its size once it is decompressed.
    pub expanded_bytes: u32,
    /// The schema ids that its records begin with. The order log leaves them out.
    pub schema_ids: Vec<u32>,
    /// Whether it was sent with `acks=0`, so that its client would never send it again. The order log
    /// leaves that out too.
    pub is_sent_once: bool,
    /// One Kafka batch, as the producer sent it.
    #[serde(with = "sliced")]
    pub bytes: Bytes,
}

impl Produced {
    /// The most records in one. Far more would not fit among a lane's positions.
    pub const MOST_RECORDS: u32 = 200_000;
    /// More than an entry takes beside its batch.
    const OVERHEAD_BYTES: usize = 96;

    /// About what it takes in a queue, a message or the order log.
    pub fn sent_bytes(&self) -> usize {
        self.bytes.len() + Self::OVERHEAD_BYTES
    }

    /// Drops its records, so that it gets [`Verdict::PutOff`] when it is logged.
    pub fn put_off(&mut self) {
        (self.bytes, self.schema_ids, self.expanded_bytes) = Default::default();
    }

    /// Whether it has been [put off](Produced::put_off).
    pub fn is_put_off(&self) -> bool {
        self.bytes.is_empty()
    }

    /// Whether a ledger of this layout can judge it.
    pub fn is_sound(&self, layout: &Layout) -> bool {
        self.partition.output == OutputKind::Results
            && layout.knows(self.partition)
            && self.stamp.is_valid()
            && self.stamp.count <= Self::MOST_RECORDS
    }

    fn write(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.ticket.to_bytes());
        out.put_number(self.attempt.into());
        out.put_partition(self.partition);
        self.stamp.encode(out);
        out.put_fixed(self.newest_timestamp_ms.cast_unsigned());
        out.put_number(self.expanded_bytes.into());
        out.put_bytes(&self.bytes);
    }

    fn read(reader: &mut Reader, record: &Bytes) -> Result<Produced, Malformed> {
        Ok(Produced {
            ticket: reader.ticket()?,
            attempt: reader.number()?,
            partition: reader.partition()?,
            stamp: Stamp::read(reader)?,
            newest_timestamp_ms: reader.fixed()?.cast_signed(),
            expanded_bytes: reader.number()?,
            schema_ids: Vec::new(),
            is_sent_once: false,
            bytes: record.slice_ref(reader.bytes()?),
        })
    }
}

/// A lane's batch has this section if the ledger serves its own topics, even if nothing was produced.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TopicsSection {
    /// Which of the ledger's [histories](super::Histories) the batch was cut in.
    pub history: u32,
    /// That history's [shift](super::Histories::shift). A replay takes it from here, and needs no other file.
    pub shift: u64,
    /// The producers' batches, which are judged in this order.
    pub produced: Vec<Produced>,
    /// The room by which they are judged. Earlier releases did not say.
    pub room: Option<ProducerRoom>,
}

impl TopicsSection {
    /// No room has this number.
    const SHIFT_FOLLOWS: u8 = 3;

    pub(crate) fn write(&self, out: &mut Vec<u8>) {
        out.put_number(self.history.into());
        out.put_list(&self.produced, |out, it| it.write(out));
        out.extend(self.room.map(|room| room as u8));
        if self.shift > 0 {
            out.push(Self::SHIFT_FOLLOWS);
            out.put_number(self.shift);
        }
    }

    pub(crate) fn read(reader: &mut Reader, record: &Bytes) -> Result<TopicsSection, Malformed> {
        let history = reader.number()?;
        let produced = reader.list(|reader| Produced::read(reader, record))?;
        let rooms = [ProducerRoom::Ample, ProducerRoom::Short, ProducerRoom::Full];
        let has_room = reader.0.first().is_some_and(|&byte| byte != Self::SHIFT_FOLLOWS);
        let room = has_room.then(|| reader.one_of(rooms)).transpose()?;
        let mut shift = 0;
        if let Some(rest) = reader.0.strip_prefix(&[Self::SHIFT_FOLLOWS]) {
            reader.0 = rest;
            shift = reader.number()?;
        }
        if !may_follow(0, shift) || shift >= 1 << 62 {
            return Err(Malformed("no history has its shift"));
        }
        Ok(TopicsSection { history, shift, produced, room })
    }
}

/// What one of a lane's replicas tells a gateway of a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProduceReply {
    /// The ticket's number.
    pub number: u64,
    /// As [`Produced::attempt`].
    pub attempt: u32,
    /// The final verdict, or `None` if the replica lacks the copy and has room for it.
    pub verdict: Option<Verdict>,
}
