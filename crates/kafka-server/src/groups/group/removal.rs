//! Deleting a group, or some of its offsets. Either shares a write with the commits before it.

use std::collections::{BTreeMap, BTreeSet};

use kafka_protocol::ResponseError;
use kafka_protocol::messages::TopicName;
use ledgerline_protocol::topics::{PartitionId, Removal};

use super::{Group, Phase};
use crate::groups::member::{Answer, refuse};

impl Group {
    /// Whether the write under way deletes the group, which its node must then forget.
    pub fn is_being_deleted(&self) -> bool {
        self.call.as_ref().is_some_and(|call| call.deletes)
    }

    pub(super) fn delete(&mut self, answer: Answer<()>) {
        if !matches!(self.phase, Phase::Empty) {
            refuse(answer, ResponseError::NonEmptyGroup);
        } else if !self.exists() {
            refuse(answer, ResponseError::GroupIdNotFound);
        } else {
            self.phase = Phase::Deleting;
            self.removal = Some(Removal::Group);
            self.committers.push(answer);
        }
    }

    /// Leaves the topics alone that a member may read, and tells `spared` which those are.
    pub(super) fn delete_offsets(
        &mut self,
        mut partitions: BTreeMap<PartitionId, TopicName>,
        spared: Answer<BTreeSet<TopicName>>,
        answer: Answer<()>,
    ) {
        if !self.exists() {
            return refuse(answer, ResponseError::GroupIdNotFound);
        } else if !self.members.is_empty() && self.protocol_type != "consumer" {
            return refuse(answer, ResponseError::NonEmptyGroup);
        }
        let mut in_use = BTreeSet::new();
        for member in self.members.values() {
            // What a member reads is unknown until it has joined at this node.
            let topics = member.protocols.first().and_then(|(name, _)| member.topics(name));
            in_use.extend(topics.unwrap_or_else(|| partitions.values().cloned().collect()));
        }
        partitions.retain(|_, topic| !in_use.contains(topic));
        let _ = spared.send(Ok(in_use));
        self.offsets.retain(|partition, _| !partitions.contains_key(partition));
        self.commit_order.forget(partitions.keys());
        if let Removal::Offsets(all) = self.removal.get_or_insert(Removal::Offsets(Vec::new())) {
            all.extend(partitions.keys().map(|partition| (partition.topic, partition.index)));
        }
        self.committers.push(answer);
    }

    fn exists(&self) -> bool {
        self.is_stored || self.call.is_some() || !self.committers.is_empty()
    }
}
