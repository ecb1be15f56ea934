//! Consumer groups' offsets and generations. They are part of lane 0's state, so its order fences a
//! coordinator that has been replaced, and they are saved and restored with every checkpoint.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_api::erased::LedgerTime;
use ledgerline_release::Format;
use serde::{Deserialize, Deserializer, Serialize};

use super::{
    GroupAnswer, GroupEpochs, GroupRequest, GroupVerdict, GroupWrite, PartitionId, Removal,
};
use crate::Epoch;

/// A group that nobody has written for this long is forgotten.
const LIFETIME: Duration = Duration::from_secs(7 * 24 * 3600);
/// About what all groups may take in a checkpoint's manifest. New ones leave a quarter to the others.
const MOST_BYTES: usize = 8 << 20;
const ROOM_FOR_NEW_BYTES: usize = MOST_BYTES / 4 * 3;
pub(super) const MOST_GROUP_BYTES: usize = 1 << 20;
/// What a group or a member takes there beside its names, and what an offset takes beside its note.
pub(super) const ENTRY_BYTES: usize = 160;
const OFFSET_BYTES: usize = 32;
/// The longest name that a client can give a group.
pub const MOST_GROUP_NAME_BYTES: usize = 255;
/// No client can use this name. Its entry has the epoch of the latest deletion that has no [tombstone], and
/// stands in for every other absent group, so that a late copy of a write cannot bring a deleted one back.
const DELETED: &str = "";
/// A tombstone outlasts the time between any coordinator's read of a new group and its first write.
const TOMBSTONE_LIFETIME: Duration = Duration::from_secs(120);
const MOST_TOMBSTONES: usize = 1024;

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
    #[serde(default, skip_serializing_if = "Option::is_none")]
    stepped_back: Option<Epoch>,
    /// The record's size. Each write that grows a group adds up all of these, on the engine's thread.
    #[serde(skip)]
    record_bytes: usize,
}

fn measured<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Arc<ByName>, D::Error> {
    let mut groups = ByName::deserialize(deserializer)?;
    groups.values_mut().for_each(|stored| stored.record_bytes = stored.record.bytes());
    Ok(Arc::new(groups))
}

/// From format 9 on, a deleted group leaves an entry of its own for a while, so that its deletion fences no
/// other group's first write. This is that entry's name, which is too long for a client.
fn tombstone(group: &str) -> String {
    format!("{group:#<0$}", MOST_GROUP_NAME_BYTES + 1)
}

fn is_tombstone(name: &str) -> bool {
    name.len() > MOST_GROUP_NAME_BYTES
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

    /// How much of the room for new groups is taken, in percent.
    pub fn used_percent(&self) -> usize {
        100 * self.bytes() / ROOM_FOR_NEW_BYTES
    }

    /// Whether there is none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Carries out a request that lane 0 has ordered in this epoch, at this time, in a batch of this format.
    pub fn handle(
        &mut self,
        request: &GroupRequest,
        at: (Epoch, LedgerTime),
        format: Format,
    ) -> GroupAnswer {
        match request {
            GroupRequest::Read(group) => {
                let Stored { record, epoch, stepped_back, .. } = self.stored(group);
                let written = self.0.contains_key(&**group).then_some(epoch);
                GroupAnswer::Read(record, GroupEpochs { read: at.0, written, stepped_back })
            }
            GroupRequest::EarlyWrite(group, id, after, write) => GroupAnswer::Write(self.write(
                group,
                (*id, *after),
                &write.clone().into(),
                at,
                format,
            )),
            GroupRequest::Write { group, id, after, write } => {
                GroupAnswer::Write(self.write(group, (*id, *after), write, at, format))
            }
            GroupRequest::List => {
                let groups =
                    self.0.iter().filter(|(name, _)| &***name != DELETED && !is_tombstone(name));
                GroupAnswer::List(groups.map(|(name, kept)| kept.record.summary(name)).collect())
            }
        }
    }

    fn stored(&self, group: &str) -> Stored {
        let deleted = || self.0.get(&*tombstone(group)).or(self.0.get(DELETED));
        self.0.get(group).or_else(deleted).cloned().unwrap_or_default()
    }

    /// Folds the tombstones that are old, or too many, into [`DELETED`].
    fn fold_tombstones(&mut self, now: LedgerTime) {
        let tombstones = self.0.iter().filter(|(name, _)| is_tombstone(name));
        let mut by_age =
            Vec::from_iter(tombstones.map(|(name, entry)| (entry.epoch, entry.time, name.clone())));
        by_age.sort();
        let old =
            by_age.iter().take_while(|(_, time, _)| time.plus(TOMBSTONE_LIFETIME) <= now).count();
        by_age.truncate(old.max(by_age.len().saturating_sub(MOST_TOMBSTONES)));
        for (epoch, time, name) in by_age {
            let groups = Arc::make_mut(&mut self.0);
            groups.remove(&name);
            let deleted = groups.entry(DELETED.into()).or_default();
            deleted.epoch = deleted.epoch.max(epoch);
            deleted.time = deleted.time.max(time);
        }
    }

    fn write(
        &mut self,
        group: &str,
        (id, after): (u64, Epoch),
        write: &GroupWrite,
        (epoch, time): (Epoch, LedgerTime),
        format: Format,
    ) -> GroupVerdict {
        self.fold_tombstones(time);
        let is_alive = |stored: &Stored| time < stored.time.plus(LIFETIME);
        if !self.0.values().all(is_alive) {
            Arc::make_mut(&mut self.0).retain(|name, it| is_alive(it) || **name == *group);
        }
        let (before, is_new) = (self.stored(group), !self.0.contains_key(group));
        let is_late = before.epoch > after && !planted!("a-late-commit-undoes-a-newer-one");
        let deletes = write.removal == Some(Removal::Group);
        if (is_new && deletes) || (!is_new && before.write == id) {
            return GroupVerdict::Written;
        } else if is_late || before.record.membership.generation != write.generation {
            return GroupVerdict::Fenced;
        } else if deletes {
            let groups = Arc::make_mut(&mut self.0);
            groups.remove(group);
            let name = if format >= Format::NINTH { tombstone(group) } else { DELETED.into() };
            groups.insert(name.into(), Stored { epoch, time, ..Stored::default() });
            return GroupVerdict::Written;
        }
        let mut record = GroupRecord::clone(&before.record);
        record.apply(write.clone());
        let record_bytes = record.bytes();
        let growth_bytes = record_bytes.saturating_sub(before.record_bytes);
        let room_bytes = if is_new { ROOM_FOR_NEW_BYTES } else { MOST_BYTES };
        if (is_new || growth_bytes > 0)
            && (record_bytes > MOST_GROUP_BYTES || self.bytes() + growth_bytes > room_bytes)
        {
            return GroupVerdict::Full;
        }
        // A new generation's number fences every commit that was sent before.
        let stepped_back = (write.steps_back.then_some(epoch).or(before.stepped_back))
            .filter(|_| record.membership.generation == write.generation);
        let record = Arc::new(record);
        let stored = Stored { record, write: id, epoch, time, stepped_back, record_bytes };
        Arc::make_mut(&mut self.0).insert(group.into(), stored);
        GroupVerdict::Written
    }

    fn bytes(&self) -> usize {
        let groups = self.0.iter().filter(|(name, _)| !is_tombstone(name));
        groups.map(|(name, stored)| ENTRY_BYTES + name.len() + stored.record_bytes).sum()
    }
}

impl GroupRecord {
    /// Makes a write's changes to a group that stays, whatever generation it names.
    pub fn apply(&mut self, GroupWrite { offsets, next, removal, .. }: GroupWrite) {
        if let Some(Removal::Offsets(removed)) = removal {
            for (topic, index) in removed {
                self.offsets.remove(&PartitionId { topic, index });
            }
        }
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
    pub(super) fn bytes(&self) -> usize {
        let members = self.members.iter().map(|(id, member)| {
            ENTRY_BYTES + id.len() + member.instance.as_ref().map_or(0, String::len)
        });
        self.protocol_type.len() + members.sum::<usize>()
    }
}

/// Offsets are stored as a list of tuples, since JSON has only text for keys.
pub(super) mod offsets {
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
