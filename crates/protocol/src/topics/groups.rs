//! Consumer groups' offsets and generations. They are part of lane 0's state, so its order fences a
//! coordinator that has been replaced, and they are saved and restored with every checkpoint.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_api::erased::LedgerTime;
use serde::{Deserialize, Deserializer, Serialize};

use super::PartitionId;
use crate::codec::{Malformed, Reader};
use crate::{Epoch, Ticket};

/// A group that nobody has written for this long is forgotten.
const LIFETIME: Duration = Duration::from_secs(7 * 24 * 3600);
/// About what all groups may take in a checkpoint's manifest. New ones leave a quarter to the others.
const MOST_BYTES: usize = 8 << 20;
const MOST_GROUP_BYTES: usize = 1 << 20;
/// What a group or a member takes there beside its names, and what an offset takes beside its note.
const ENTRY_BYTES: usize = 160;
const OFFSET_BYTES: usize = 32;

/// What the ledger keeps of a consumer group. One that was never written has the default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupRecord {
    /// Its newest generation.
    pub membership: Membership,
    /// Where it stands in each partition.
    #[serde(with = "offsets")]
    pub offsets: BTreeMap<PartitionId, Committed>,
}

/// Who is in a generation. A node that takes a group over goes on with them, without a rebalance.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// It rises by one with each rebalance.
    pub generation: i32,
    /// What kind of group it is, such as `consumer`.
    pub protocol_type: String,
    /// The members, by their ids.
    pub members: BTreeMap<String, MemberRecord>,
}

/// What outlives its coordinator of a group's member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberRecord {
    /// Its `group.instance.id`.
    pub instance: Option<String>,
    /// How long it may be silent.
    pub session_timeout: Duration,
    /// How long it may take to join again.
    pub rebalance_timeout: Duration,
}

/// A group's position in one partition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Committed {
    /// The next offset to consume.
    pub offset: i64,
    /// The leader epoch of the record before it, or -1.
    pub leader_epoch: i32,
    /// The consumer's own note.
    pub metadata: String,
}

/// One transaction on a group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupWrite {
    /// The generation that the group must have. This fences a coordinator that has been replaced.
    pub generation: i32,
    /// Offsets to set. The others stay.
    #[serde(with = "offsets")]
    pub offsets: BTreeMap<PartitionId, Committed>,
    /// The next generation, if one begins.
    pub next: Option<Membership>,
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

/// A group, as a list of all groups shows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupSummary {
    /// Its name.
    pub name: String,
    /// As [`Membership::protocol_type`].
    pub protocol_type: String,
    /// Whether its newest generation has a member.
    pub has_members: bool,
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
    /// Every group.
    List,
}

/// The answer to a [`GroupRequest`] of the same name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GroupAnswer {
    /// The record.
    Read(Arc<GroupRecord>),
    /// The verdict.
    Write(GroupVerdict),
    /// The groups, by name.
    List(Vec<GroupSummary>),
}

/// Every group. A clone shares its memory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConsumerGroups(#[serde(deserialize_with = "measured")] Arc<ByName>);

type ByName = BTreeMap<Arc<str>, Stored>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Stored {
    record: Arc<GroupRecord>,
    /// The id, epoch and time of its newest write.
    write: u64,
    epoch: Epoch,
    time: LedgerTime,
    /// The record's size. Each write that grows a group adds up all of these, on the engine's thread.
    #[serde(skip)]
    record_bytes: usize,
}

fn measured<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Arc<ByName>, D::Error> {
    let mut groups = ByName::deserialize(deserializer)?;
    groups.values_mut().for_each(|stored| stored.record_bytes = stored.record.bytes());
    Ok(Arc::new(groups))
}

impl ConsumerGroups {
    /// Every committed offset, with its group and partition.
    pub fn offsets(&self) -> impl Iterator<Item = (&str, PartitionId, i64)> {
        self.0.iter().flat_map(|(name, stored)| {
            stored.record.offsets.iter().map(|(id, committed)| (&**name, *id, committed.offset))
        })
    }

    /// The names of those that have members.
    pub fn occupied(&self) -> Vec<Arc<str>> {
        let occupied =
            self.0.iter().filter(|(_, group)| !group.record.membership.members.is_empty());
        occupied.map(|(name, _)| name.clone()).collect()
    }

    /// Whether there is none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Carries out a request that lane 0 has ordered in this epoch, at this time.
    pub fn handle(&mut self, request: &GroupRequest, at: (Epoch, LedgerTime)) -> GroupAnswer {
        match request {
            GroupRequest::Read(group) => GroupAnswer::Read(self.stored(group).record),
            GroupRequest::Write { group, id, after, write } => {
                GroupAnswer::Write(self.write(group, (*id, *after), write, at))
            }
            GroupRequest::List => {
                GroupAnswer::List(self.0.iter().map(|(name, it)| it.record.summary(name)).collect())
            }
        }
    }

    fn stored(&self, group: &str) -> Stored {
        self.0.get(group).cloned().unwrap_or_default()
    }

    fn write(
        &mut self,
        group: &str,
        (id, after): (u64, Epoch),
        write: &GroupWrite,
        (epoch, time): (Epoch, LedgerTime),
    ) -> GroupVerdict {
        let is_alive = |stored: &Stored| time < stored.time.plus(LIFETIME);
        if !self.0.values().all(is_alive) {
            Arc::make_mut(&mut self.0).retain(|name, it| is_alive(it) || **name == *group);
        }
        let (before, is_new) = (self.stored(group), !self.0.contains_key(group));
        let is_late = before.epoch > after && !planted!("a-late-commit-undoes-a-newer-one");
        if !is_new && before.write == id {
            return GroupVerdict::Written;
        } else if is_late || before.record.membership.generation != write.generation {
            return GroupVerdict::Fenced;
        }
        let mut record = GroupRecord::clone(&before.record);
        record.apply(write.clone());
        let record_bytes = record.bytes();
        let growth_bytes = record_bytes.saturating_sub(before.record_bytes);
        let room_bytes = MOST_BYTES / 4 * if is_new { 3 } else { 4 };
        if (is_new || growth_bytes > 0)
            && (record_bytes > MOST_GROUP_BYTES || self.bytes() + growth_bytes > room_bytes)
        {
            return GroupVerdict::Full;
        }
        let stored = Stored { record: Arc::new(record), write: id, epoch, time, record_bytes };
        Arc::make_mut(&mut self.0).insert(group.into(), stored);
        GroupVerdict::Written
    }

    fn bytes(&self) -> usize {
        self.0.iter().map(|(name, stored)| ENTRY_BYTES + name.len() + stored.record_bytes).sum()
    }
}

impl GroupRecord {
    /// Makes a write's changes, whatever generation it names.
    pub fn apply(&mut self, GroupWrite { offsets, next, .. }: GroupWrite) {
        self.offsets.extend(offsets);
        next.into_iter().for_each(|next| self.membership = next);
    }

    /// How a list shows it under this name.
    pub fn summary(&self, name: &str) -> GroupSummary {
        let Membership { protocol_type, members, .. } = &self.membership;
        let protocol_type = protocol_type.clone();
        GroupSummary { name: name.into(), protocol_type, has_members: !members.is_empty() }
    }

    fn bytes(&self) -> usize {
        self.membership.bytes() + offsets::bytes(&self.offsets)
    }
}

impl Membership {
    fn bytes(&self) -> usize {
        let members = self.members.iter().map(|(id, member)| {
            ENTRY_BYTES + id.len() + member.instance.as_ref().map_or(0, String::len)
        });
        self.protocol_type.len() + members.sum::<usize>()
    }
}

impl GroupCall {
    /// About what it takes in memory. A list counts for its answer, which is made anew each time.
    pub fn bytes(&self) -> usize {
        ENTRY_BYTES
            + match &self.request {
                GroupRequest::Read(group) => group.len(),
                GroupRequest::Write { group, write, .. } => {
                    let next_bytes = write.next.as_ref().map_or(0, Membership::bytes);
                    group.len() + offsets::bytes(&write.offsets) + next_bytes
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

/// Offsets are stored as a list of tuples, since JSON has only text for keys.
mod offsets {
    use serde::{Deserialize, Deserializer, Serializer};

    use super::{BTreeMap, Committed, OFFSET_BYTES, PartitionId};

    type Offsets = BTreeMap<PartitionId, Committed>;

    pub fn bytes(offsets: &Offsets) -> usize {
        offsets.values().map(|it| OFFSET_BYTES + it.metadata.len()).sum()
    }

    pub fn serialize<S: Serializer>(offsets: &Offsets, serializer: S) -> Result<S::Ok, S::Error> {
        let all = offsets.iter();
        serializer.collect_seq(
            all.map(|(of, it)| (of.topic, of.index, it.offset, it.leader_epoch, &it.metadata)),
        )
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Offsets, D::Error> {
        let entry = |(topic, index, offset, leader_epoch, metadata)| {
            (PartitionId { topic, index }, Committed { offset, leader_epoch, metadata })
        };
        Ok(Vec::deserialize(deserializer)?.into_iter().map(entry).collect())
    }
}
