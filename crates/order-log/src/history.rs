//! A lane's timelines, by which a record that was once read can be proven lost, even after a trim.
//!
//! Raft keeps one history for as long as a majority of a group's ids lives. Only a founding can
//! fork it, by going on from disks that lack committed records. So each founding begins a new
//! *timeline* under a random id, as a new leader epoch does in Kafka, and the lane keeps the list
//! for ever. The exception is a founding on a copy that is known to have every commit.
//!
//! Those disks may also hold records that were never committed, at offsets where a later leader of
//! the same timeline committed others. So a record is named by its offset, its timeline and the
//! leader that appended it. That names all records before it too, among all the histories that the
//! lane has ever had.
//!
//! A leader's name includes its [`Salt`], so this holds even if whatever vouches for the disks has
//! been rolled back with them, and no timeline begins.

use serde::{Deserialize, Serialize};

use crate::raft::{LogId, Salt};

/// How many of a timeline's last leaders are kept, at about 14 bytes each in every snapshot. A fork
/// within a timeline shows to a witness that returns before this many further leaders.
const KEPT_LEADERS: usize = 256;

/// Where each of a lane's records came from, trimmed records included.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// Drawn when the lane is created, and the id of its first timeline. A ledger that lost its
    /// log may create another.
    pub(crate) creation: u64,
    /// Oldest first.
    timelines: Vec<Timeline>,
    end: i64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Timeline {
    id: u64,
    /// The lowest offset that it can have.
    start: i64,
    /// The last leaders that appended records, oldest first, each after the offset of its first.
    leaders: Vec<(i64, u64)>,
}

/// Where a record came from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// The id of its timeline.
    pub timeline: u64,
    /// Names the leader that appended it, its term and its salt. It is 0 if that is forgotten.
    pub leader: u64,
}

impl History {
    pub(crate) fn new(creation: u64) -> History {
        let mut history = History { creation, ..History::default() };
        history.resume(creation);
        history
    }

    pub(crate) fn append(&mut self, LogId { leader_id, index }: LogId, salt: Salt) {
        // Raft ids and salts are random, so the sum is as good as its parts.
        let leader = leader_id.node_id.wrapping_add(leader_id.term).wrapping_add(salt);
        if let Some(Timeline { leaders, .. }) = self.timelines.last_mut()
            && leaders.last().is_none_or(|last| last.1 != leader)
        {
            leaders.push((index as i64, leader));
            leaders.drain(..leaders.len().saturating_sub(KEPT_LEADERS));
        }
        self.end = index as i64 + 1;
    }

    /// A timeline that ends without a record is dropped, so that a crash loop adds nothing.
    pub(crate) fn resume(&mut self, id: u64) {
        self.timelines.pop_if(|last| last.start == self.end);
        self.timelines.push(Timeline { id, start: self.end, leaders: Vec::new() });
    }

    /// Undoes the resumption that has just begun.
    pub(crate) fn stay_in(&mut self, id: u64) {
        self.timelines.pop_if(|last| last.start == self.end);
        if self.timelines.last().is_none_or(|last| last.id != id) {
            self.resume(id);
        }
    }

    /// One past the last record's offset.
    pub fn end(&self) -> i64 {
        self.end
    }

    /// Where the records ended when the lane last resumed, if it ever has.
    pub fn resumed_at(&self) -> Option<i64> {
        self.timelines.last().filter(|last| last.id != self.creation).map(|last| last.start)
    }

    /// The id of the timeline that it is in now.
    pub fn timeline(&self) -> u64 {
        self.timelines.last().map_or(self.creation, |last| last.id)
    }

    /// The ids of all its timelines.
    pub fn timelines(&self) -> impl Iterator<Item = u64> {
        self.timelines.iter().map(|timeline| timeline.id)
    }

    /// The origin of the record at this offset, if the lane reaches that far.
    pub fn origin_of(&self, offset: i64) -> Option<Origin> {
        let timeline = self.timelines.iter().rfind(|it| (it.start..self.end).contains(&offset))?;
        let leader = timeline.leaders.iter().rfind(|(first, _)| *first <= offset);
        Some(Origin { timeline: timeline.id, leader: leader.map_or(0, |(_, leader)| *leader) })
    }

    /// The offset and the origin of the last record.
    pub(crate) fn last(&self) -> Option<(i64, Origin)> {
        Some((self.end - 1, self.origin_of(self.end - 1)?))
    }

    /// Whether the lane holds the record that was once read at this offset.
    pub fn holds(&self, offset: i64, read: Origin) -> bool {
        self.origin_of(offset).is_some_and(|Origin { timeline, leader }| {
            timeline == read.timeline && (leader == read.leader || leader == 0 || read.leader == 0)
        })
    }
}
