//! What a coordinator asks of lane 0 about consumer groups, and the answers.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::groups::{ENTRY_BYTES, MOST_GROUP_BYTES, offsets};
use super::{Committed, GroupRecord, GroupSummary, Membership, PartitionId};
use crate::codec::{Malformed, Reader};
use crate::{Epoch, Ticket};

/// One transaction on a group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupWrite {
    /// The generation that the group must have. This fences a coordinator that has been replaced.
    pub generation: i32,
    /// Offsets to set. The others stay.
    #[serde(with = "offsets")]
    pub offsets: BTreeMap<PartitionId, Committed>,
    /// The next generation, if one begins.
    pub next: Option<Membership>,
    /// Whether a commit among these lowered an offset. The stored offset need not show that, as several
    /// commits share a write.
    pub steps_back: bool,
    /// What to delete.
    pub removal: Option<Removal>,
}

/// What a [`GroupWrite`] deletes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Removal {
    /// The offsets of these topics' and partitions' numbers, before the write sets any.
    Offsets(Vec<(u32, u32)>),
    /// The whole group, with all that the write sets.
    Group,
}

/// A [`GroupWrite`] as batches up to version 8 hold it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EarlyGroupWrite {
    generation: i32,
    #[serde(with = "offsets")]
    offsets: BTreeMap<PartitionId, Committed>,
    next: Option<Membership>,
}

impl From<EarlyGroupWrite> for GroupWrite {
    fn from(EarlyGroupWrite { generation, offsets, next }: EarlyGroupWrite) -> GroupWrite {
        GroupWrite { generation, offsets, next, ..GroupWrite::default() }
    }
}

/// The epochs of a group that has been read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupEpochs {
    /// That of the read.
    pub read: Epoch,
    /// That of its newest write. `None` if there is no such group.
    pub written: Option<Epoch>,
    /// That of its generation's newest write that [stepped back](GroupWrite::steps_back).
    pub stepped_back: Option<Epoch>,
}

/// What became of a [`GroupWrite`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GroupVerdict {
    /// It is durable.
    Written,
    /// Another node has written the group, or its generation is another.
    Fenced,
    /// The group would be too large, or there is no room for another.
    Full,
}

/// Something that lane 0 is to order. It is safe to repeat, with any ticket.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupCall {
    /// Where the [`GroupAnswer`] goes.
    pub ticket: Ticket,
    /// What is asked.
    pub request: GroupRequest,
}

/// What can be asked about groups. The order log holds it as postcard derives it, so its types can
/// gain only variants, at their ends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GroupRequest {
    /// One group's record.
    Read(String),
    /// The group, id, epoch and change of a [`GroupRequest::Write`] that an earlier release logged.
    EarlyWrite(String, u64, Epoch, EarlyGroupWrite),
    /// Every group.
    List,
    /// A change to one group.
    Write {
        /// The group's name.
        group: String,
        /// Random. A copy of the group's newest write is confirmed again.
        id: u64,
        /// The epoch in which the writer last read or wrote the group. A group that was written
        /// later refuses this, so a late copy cannot undo a newer commit.
        after: Epoch,
        /// The change.
        write: GroupWrite,
    },
}

/// The answer to a [`GroupRequest`] of the same name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GroupAnswer {
    /// The record.
    Read(Arc<GroupRecord>, GroupEpochs),
    /// The verdict.
    Write(GroupVerdict),
    /// The groups, by name.
    List(Vec<GroupSummary>),
}

impl GroupCall {
    /// About what it takes in memory. A list counts for its answer, which is made anew each time.
    pub fn bytes(&self) -> usize {
        ENTRY_BYTES
            + match &self.request {
                GroupRequest::Read(group) | GroupRequest::EarlyWrite(group, ..) => group.len(),
                GroupRequest::Write { group, write, .. } => {
                    let next_bytes = write.next.as_ref().map_or(0, Membership::bytes);
                    let removal_bytes = match &write.removal {
                        Some(Removal::Offsets(all)) => size_of_val(all.as_slice()),
                        Some(Removal::Group) | None => 0,
                    };
                    group.len() + offsets::bytes(&write.offsets) + next_bytes + removal_bytes
                }
                GroupRequest::List => MOST_GROUP_BYTES / 8,
            }
    }

    pub(crate) fn write(&self, out: &mut Vec<u8>) {
        postcard::to_io(self, out).expect("a call is plain data");
    }

    pub(crate) fn read(reader: &mut Reader) -> Result<GroupCall, Malformed> {
        let (call, rest) = postcard::take_from_bytes(reader.0).or(Err(GARBLED))?;
        reader.0 = rest;
        Ok(call)
    }
}

const GARBLED: Malformed = Malformed("a consumer group's request or answer is garbled");

impl GroupAnswer {
    /// The body of a [`Reply`](crate::Reply) to a request that was ordered in `epoch`.
    pub fn encode(&self, epoch: Epoch) -> Vec<u8> {
        postcard::to_io(&(epoch, self), Vec::new()).expect("an answer is plain data")
    }

    /// The inverse of [`GroupAnswer::encode`].
    pub fn decode(body: &[u8]) -> Result<(Epoch, GroupAnswer), Malformed> {
        postcard::from_bytes(body).or(Err(GARBLED))
    }
}
