//! Numbering an output's records after an operator has let a replay change them.
//!
//! An outside Kafka keeps the records of the first run, and the replay may make fewer or more. The
//! publisher compares only counts. So the replay's records must reach Kafka's count exactly where
//! Kafka's records end, or later ones would be dropped or doubled.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{Epoch, OutputRecord, Results};

/// Where an output's partition ended in Kafka when changed results were accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublishedEnd {
    /// The epoch of its last record.
    pub epoch: Epoch,
    /// How many records it had had.
    pub count: u64,
    /// How many of those, at least, were of that epoch.
    pub of_epoch: u64,
    /// The [digest](PublishedEnd::digest_of) of the last.
    pub digest: u64,
}

impl PublishedEnd {
    /// It leaves out the headers, to which the publisher adds.
    pub fn digest_of(key: Option<&[u8]>, value: Option<&[u8]>) -> u64 {
        xxh3_64_with_seed(value.unwrap_or_default(), xxh3_64(key.unwrap_or_default()))
    }

    /// Numbers the partition's `pieces` of an `epoch` that is not after this end, from `count` on. It
    /// drops those records that Kafka has no place for, and skips the numbers that are left over.
    pub fn number(&self, epoch: Epoch, pieces: &[Results], count: &mut u64) -> Vec<Results> {
        let room = self.count.saturating_sub(*count);
        let superseded = if epoch < self.epoch { u64::MAX } else { self.reach(pieces, room) };
        let mut numbered = take(pieces, 0..superseded.min(room), count);
        if epoch == self.epoch {
            *count = self.count.max(*count);
            numbered.extend(take(pieces, superseded..u64::MAX, count));
        }
        numbered
    }

    /// How many records of the last epoch Kafka has had, as it may have only the first part of it.
    /// If the replay has changed nothing, that is exactly `room`.
    fn reach(&self, pieces: &[Results], room: u64) -> u64 {
        let likely = room.max(self.of_epoch);
        let is_last =
            |record: &OutputRecord| Self::digest_of(record.key, record.value) == self.digest;
        let records = (1u64..).zip(pieces.iter().flat_map(Results::whole_records));
        let reaches = records.filter(|(_, record)| is_last(record)).map(|(reach, _)| reach);
        reaches.min_by_key(|reach| reach.abs_diff(likely)).unwrap_or(likely)
    }
}

/// The records at these places among `pieces`, numbered from `count` on.
fn take(pieces: &[Results], places: Range<u64>, count: &mut u64) -> Vec<Results> {
    let (mut taken, mut next) = (Vec::new(), 0);
    for piece in pieces {
        let own = next..next + u64::from(piece.count);
        next = own.end;
        let wanted = places.end.min(own.end).saturating_sub(places.start.max(own.start)) as u32;
        if wanted == 0 {
            continue;
        }
        let mut part = Results { first: *count, count: wanted, ..piece.clone() };
        if wanted < piece.count {
            let mut records = Vec::new();
            for (place, record) in (own.start..).zip(piece.whole_records()) {
                if places.contains(&place) {
                    record.write(&mut records);
                }
            }
            part.records = records.into();
        }
        *count = part.end();
        taken.push(part);
    }
    taken
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::OutputId;

    /// Each letter is a record, and `|` ends an epoch. Returns what the publisher adds to the topic.
    fn added(in_kafka: &str, replay: &str) -> String {
        let last_epoch = in_kafka.rsplit('|').next().unwrap().as_bytes();
        let end = PublishedEnd {
            epoch: Epoch(in_kafka.matches('|').count() as u64),
            count: in_kafka.replace('|', "").len() as u64,
            of_epoch: last_epoch.len() as u64,
            digest: PublishedEnd::digest_of(None, last_epoch.rchunks(1).next()),
        };
        let (mut count, mut added) = (0, Vec::new());
        for (epoch, letters) in (0..).map(Epoch).zip(replay.split('|')) {
            let pieces = letters.as_bytes().chunks(2).map(|letters| {
                let records = letters.chunks(1).map(|letter| (None, letter));
                Results::new(OutputId::MARKERS.partition(0), epoch, 0, records)
            });
            for piece in end.number(epoch, &Vec::from_iter(pieces), &mut count) {
                let published = end.count.saturating_sub(piece.first) as usize;
                added.extend(piece.iter().skip(published).map(|(_, letter)| letter[0]));
            }
        }
        assert_eq!(
            count,
            end.count + added.len() as u64,
            "the next record follows the topic's end"
        );
        String::from_utf8(added).unwrap()
    }

    #[test]
    fn a_changed_replay_adds_only_the_records_that_follow_those_in_kafka() {
        for (in_kafka, replay, expected) in [
            ("ab|cd", "ab|cd", ""),
            ("ab|c", "ab|cdef", "def"),
            ("aa|aaa", "aa|aaaaa", "aa"),
            ("ab|cd", "|", ""),
            ("ab|cd", "a|d", ""),
            ("ab|c", "|cde", "de"),
            ("a|c", "abxy|c", ""),
            ("ace", "abcde", ""),
            ("a|c", "abx|cde", "de"),
            ("ab|c", "AB|CDE", "DE"),
        ] {
            assert_eq!(added(in_kafka, replay), expected, "{in_kafka} and {replay}");
        }
    }
}
