//! The rows that a shard has written, on their way to a checkpoint or the state store.

use std::sync::Arc;

use super::generation::{Generation, Overflow};
use super::index::NextIndex;
use crate::Spill;

/// The rows that a shard has written over some stretch of time. Cloning is cheap.
#[derive(Clone)]
pub struct Changes {
    /// One for each range of slots.
    pub(super) generations: Vec<Arc<Generation>>,
    /// Where to keep a copy that is too large for memory.
    pub spill: Spill,
}

impl Changes {
    /// Changes that belong to no replica, for testing a checkpointer. Their keys must be distinct.
    pub fn of<'a>(changes: impl IntoIterator<Item = (&'a [u8], Option<&'a [u8]>)>) -> Changes {
        let mut rows = Generation::new(NextIndex::default().take(0), Overflow::default());
        for (key, row) in changes {
            let cell = rows.add(xxhash_rust::xxh3::xxh3_64(key), key);
            rows.set(cell, row);
        }
        Changes { generations: vec![Arc::new(rows)], spill: Spill::default() }
    }

    /// Whether they are too large for memory.
    pub fn have_spilled(&self) -> bool {
        self.generations.iter().any(|rows| rows.has_spilled())
    }

    /// Checks the spilled rows again, for a reader that has copied them.
    pub fn check(&self) {
        self.generations.iter().for_each(|rows| rows.check());
    }

    /// No more rows than this were written.
    pub fn most_rows(&self) -> usize {
        self.generations.iter().map(|rows| rows.cells() + rows.log.writes).sum()
    }

    /// The rows; `None` if one was deleted. A key may come several times, and then its last value
    /// counts. The order and the repeats differ from replica to replica.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> + Clone {
        self.by_range().flatten()
    }

    /// The same, in ranges of slots that don't overlap.
    pub fn by_range(
        &self,
    ) -> impl Iterator<Item = impl Iterator<Item = (&[u8], Option<&[u8]>)> + Clone + Send> + Clone + Send
    {
        self.generations.iter().map(|rows| rows.changes())
    }
}
