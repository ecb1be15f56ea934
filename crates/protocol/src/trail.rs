//! What a position remembers of the records before it, to tell their log from another.
//!
//! A Kafka that is restored from a backup gives new records the offsets and leader epochs of old
//! ones, so only content can tell them apart. That proof travels with the position through the
//! order log and the checkpoints, so nothing is ever ordered without it.

use std::ops::Deref;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The leader epoch, the base offset and the checksum of a batch in a source partition.
pub type Landmark = (i32, i64, u32);

const MOST_LANDMARKS: usize = 8;

/// The first batch of each recent leader epoch, and then the newest batch, all of one log.
#[derive(Clone, Copy)]
pub struct Trail {
    landmarks: [Landmark; MOST_LANDMARKS],
    count: usize,
}

impl Trail {
    /// That of a position that was not reached by reading.
    pub const EMPTY: Trail = Trail { landmarks: [(0, 0, 0); MOST_LANDMARKS], count: 0 };

    /// Adds a batch, unless it is not new. One that reuses offsets replaces the batches that had them.
    pub fn note(&mut self, next: Landmark) {
        let (leader_epoch, offset, _) = next;
        if self.last().is_some_and(|newest| (leader_epoch, offset) <= (newest.0, newest.1)) {
            return;
        }
        self.count = self.partition_point(|it| it.1 < offset);
        if matches!(self[..], [.., first, newest] if first.0 == newest.0) {
            self.count -= 1;
        } else if self.is_full() {
            self.landmarks.rotate_left(1);
            self.count -= 1;
        }
        self.landmarks[self.count] = next;
        self.count += 1;
    }

    /// Whether it may have forgotten older leader epochs.
    pub fn is_full(&self) -> bool {
        self.count == MOST_LANDMARKS
    }

    /// What an `earlier` trail must note, to get as far as this one.
    pub fn since(&self, earlier: &Trail) -> &[Landmark] {
        let known = earlier.last().map_or(0, |newest| self.partition_point(|it| it.0 <= newest.0));
        &self[known.min(self.count.saturating_sub(1))..]
    }

    /// Whether the two are of different logs, in which one leader epoch begins with different batches.
    pub fn contradicts(&self, other: &Trail) -> bool {
        // A trail's oldest landmark may lie in the middle of its epoch.
        let beginnings =
            |trail: Trail| (1..trail.count).filter(move |&at| trail[at - 1].0 < trail[at].0);
        beginnings(*self)
            .map(|at| self[at])
            .any(|own| beginnings(*other).any(|at| other[at].0 == own.0 && other[at] != own))
    }

    pub(crate) fn is_unknown(&self) -> bool {
        self.count == 0
    }
}

impl Default for Trail {
    fn default() -> Trail {
        Trail::EMPTY
    }
}

impl Deref for Trail {
    type Target = [Landmark];

    fn deref(&self) -> &[Landmark] {
        &self.landmarks[..self.count]
    }
}

impl Extend<Landmark> for Trail {
    fn extend<T: IntoIterator<Item = Landmark>>(&mut self, landmarks: T) {
        landmarks.into_iter().for_each(|landmark| self.note(landmark));
    }
}

impl FromIterator<Landmark> for Trail {
    fn from_iter<T: IntoIterator<Item = Landmark>>(landmarks: T) -> Trail {
        let mut trail = Trail::EMPTY;
        trail.extend(landmarks);
        trail
    }
}

impl std::fmt::Debug for Trail {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self[..].fmt(f)
    }
}

impl Serialize for Trail {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self[..].serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Trail {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Trail, D::Error> {
        Vec::deserialize(deserializer).map(Trail::from_iter)
    }
}
