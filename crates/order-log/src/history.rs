//! A lane's timelines, by which a record that was once read can be proven lost, even after a trim.
//!
//! Raft keeps one history for as long as a majority of a group's ids lives. Only a founding can
//! fork it, by going on from disks that lack committed records. So each founding begins a new
//! *timeline* under a random id, as a new leader epoch does in Kafka, and the lane keeps the list
//! for ever. A timeline's id and an offset then name one record, and all before it, among all the
//! histories that the lane has ever had.

use serde::{Deserialize, Serialize};

/// Which timeline each of a lane's records belongs to, trimmed records included.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// Drawn when the lane is created, and the id of its first timeline. A ledger that lost its
    /// log may create another.
    pub(crate) creation: u64,
    /// The later timelines, oldest first: the lowest offset that each can have, and its id.
    resumptions: Vec<(i64, u64)>,
    end: i64,
}

impl History {
    pub(crate) fn new(creation: u64) -> History {
        History { creation, ..History::default() }
    }

    pub(crate) fn append(&mut self, offset: u64) {
        self.end = offset as i64 + 1;
    }

    /// A timeline that ends without a record is dropped, so that a crash loop adds nothing.
    pub(crate) fn resume(&mut self, timeline: u64) {
        self.resumptions.pop_if(|(start, _)| *start == self.end);
        self.resumptions.push((self.end, timeline));
    }

    /// One past the last record's offset.
    pub fn end(&self) -> i64 {
        self.end
    }

    /// Where the records ended when the lane last resumed, if it ever has.
    pub fn resumed_at(&self) -> Option<i64> {
        self.resumptions.last().map(|(start, _)| *start)
    }

    /// The ids of all its timelines.
    pub fn timelines(&self) -> impl Iterator<Item = u64> {
        self.resumptions.iter().map(|(_, id)| *id).chain([self.creation])
    }

    /// The timeline of the record at this offset, if the lane reaches that far.
    pub fn timeline_at(&self, offset: i64) -> Option<u64> {
        let resumed = self.resumptions.iter().rfind(|(start, _)| *start <= offset);
        (0..self.end).contains(&offset).then(|| resumed.map_or(self.creation, |(_, id)| *id))
    }
}
