//! An operator's decisions about one partition, which go through the order log.
//!
//! The ledger holds a partition when it cannot go on there without guessing. A decision releases
//! it. Since it is ordered like an event and kept in every later checkpoint, it reaches all
//! replicas, and outlasts any restart.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::codec::{Malformed, Put, Reader};
use crate::mark::Mark;
use crate::{Partition, StreamTopic, Ticket};

/// What an operator has decided. The engine only records it, and the log acts on it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Decision {
    /// The ledger may go on without these records of a source, if they cannot be read.
    SkipInput {
        /// The source partition.
        partition: Partition,
        /// The offsets that are given up.
        offsets: Range<i64>,
        /// The partition's leader epoch at the time. Later records that reuse the offsets, after
        /// Kafka has lost its tail, have a higher one and are not given up.
        leader_epoch: i32,
    },
    /// A held results partition goes on from this mark, whose count nothing else could prove.
    ReleaseResults {
        /// The results partition.
        partition: Partition,
        /// Where publishing goes on, and how many results are taken as published before there.
        mark: Mark,
    },
}

/// A decision on its way into the order log. Its ticket gets an empty reply once it is durable.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    /// Where the confirmation goes.
    pub ticket: Ticket,
    /// The decision.
    pub decision: Decision,
}

const SKIP_INPUT: u8 = 0;
const RELEASE_RESULTS: u8 = 1;

impl Decision {
    /// The partition that it is about, whose lane records it.
    pub fn partition(&self) -> Partition {
        match self {
            Decision::SkipInput { partition, .. } | Decision::ReleaseResults { partition, .. } => {
                *partition
            }
        }
    }

    /// The topic whose offsets it names.
    pub fn topic(&self) -> StreamTopic {
        match *self {
            Decision::SkipInput { partition, .. } => StreamTopic::Source(partition.stream),
            Decision::ReleaseResults { partition, .. } => StreamTopic::for_results_of(partition),
        }
    }

    /// Whether the order log can hold it. One that could not be read back would stop every replay.
    pub fn is_sound(&self) -> bool {
        let mut bytes = Vec::new();
        Proposal { ticket: Ticket::FIRST, decision: self.clone() }.write(&mut bytes);
        Proposal::read(&mut Reader(&bytes)).is_ok()
    }
}

impl Proposal {
    /// Appends its encoding to `out`.
    pub fn write(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.ticket.to_bytes());
        out.put_partition(self.decision.partition());
        match &self.decision {
            Decision::SkipInput { offsets, leader_epoch, .. } => {
                out.push(SKIP_INPUT);
                out.put_number(offsets.start.cast_unsigned());
                out.put_number(offsets.end.cast_unsigned());
                out.put_number(leader_epoch.cast_unsigned().into());
            }
            Decision::ReleaseResults { mark, .. } => {
                out.push(RELEASE_RESULTS);
                mark.write(out);
            }
        }
    }

    /// Decodes one from the front of `reader`.
    pub fn read(reader: &mut Reader) -> Result<Proposal, Malformed> {
        let (ticket, partition) = (reader.ticket()?, reader.partition()?);
        let decision = match reader.byte()? {
            SKIP_INPUT => {
                let (start, end): (u64, u64) = (reader.number()?, reader.number()?);
                let leader_epoch = reader.number::<u32>()?.cast_signed();
                Decision::SkipInput {
                    partition,
                    offsets: start.cast_signed()..end.cast_signed(),
                    leader_epoch,
                }
            }
            RELEASE_RESULTS => Decision::ReleaseResults { partition, mark: Mark::read(reader)? },
            _ => return Err(Malformed("a decision is of an unknown kind")),
        };
        Ok(Proposal { ticket, decision })
    }
}
