//! An operator's decisions about one partition, which go through the order log.
//!
//! The ledger holds a partition when it cannot go on there without guessing. A decision releases
//! it. Since it is ordered like an event and kept in every later checkpoint, it reaches all
//! replicas, and outlasts any restart.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::codec::{Malformed, Put, Reader};
use crate::{Partition, Ticket};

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
    /// A results partition holds exactly `count` of the ledger's results before `offset`.
    ReleaseResults {
        /// The results partition.
        partition: Partition,
        /// How many results are taken as published.
        count: u64,
        /// Where publishing goes on.
        offset: i64,
    },
}

/// A decision on its way into the order log. Its ticket gets an empty reply once it is durable.
#[derive(Clone, Debug, PartialEq, Eq)]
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
}

impl Proposal {
    pub(crate) fn write(&self, out: &mut Vec<u8>) {
        let (kind, numbers) = match &self.decision {
            Decision::SkipInput { offsets, .. } => {
                (SKIP_INPUT, [offsets.start.cast_unsigned(), offsets.end.cast_unsigned()])
            }
            Decision::ReleaseResults { count, offset, .. } => {
                (RELEASE_RESULTS, [*count, offset.cast_unsigned()])
            }
        };
        out.extend_from_slice(&self.ticket.to_bytes());
        out.push(kind);
        out.put_partition(self.decision.partition());
        numbers.into_iter().for_each(|number| out.put_number(number));
        if let Decision::SkipInput { leader_epoch, .. } = self.decision {
            out.put_number(leader_epoch.cast_unsigned().into());
        }
    }

    pub(crate) fn read(reader: &mut Reader) -> Result<Proposal, Malformed> {
        let (ticket, kind, partition) = (reader.ticket()?, reader.byte()?, reader.partition()?);
        let (first, second): (u64, u64) = (reader.number()?, reader.number()?);
        let decision = match kind {
            SKIP_INPUT => Decision::SkipInput {
                partition,
                offsets: first.cast_signed()..second.cast_signed(),
                leader_epoch: reader.number::<u32>()?.cast_signed(),
            },
            RELEASE_RESULTS => {
                Decision::ReleaseResults { partition, count: first, offset: second.cast_signed() }
            }
            _ => return Err(Malformed("a decision is of an unknown kind")),
        };
        Ok(Proposal { ticket, decision })
    }
}
