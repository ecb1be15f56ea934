//! The rows that a shard has written, on their way to a checkpoint or the state store.

use std::ops::Range;
use std::sync::Arc;

use ledgerline_api::erased::SLOTS;
use ledgerline_protocol::saved::SavedChanges;

use super::generation::{Generation, Overflow};
use super::index::NextIndex;
use crate::Spill;

/// The rows that a shard has written over some stretch of time. Cloning is cheap.
#[derive(Clone)]
pub struct Changes {
    /// One for each range of slots.
    pub(super) generations: Vec<(Range<u16>, Arc<Generation>)>,
    /// Where to keep a copy that is too large for memory.
    pub spill: Spill,
}

impl Changes {
    /// Changes that belong to no replica, for testing a checkpointer.
    pub fn of<'a>(changes: impl IntoIterator<Item = (&'a [u8], Option<&'a [u8]>)>) -> Changes {
        let overflow = Overflow { after_bytes: u64::MAX, spill: Spill::default() };
        let mut rows = Generation::new(NextIndex::default().take(0), overflow);
        changes.into_iter().for_each(|write| rows.log_resident_write(write));
        rows.seal();
        Changes { generations: vec![(0..SLOTS, Arc::new(rows))], spill: Spill::default() }
    }

    /// What each range of slots has written. This copies the rows that are not in a log, so it is no
    /// work for the engine's thread.
    pub fn ranges(&self) -> Vec<SavedChanges> {
        let saved = |(slots, rows): &(Range<u16>, Arc<Generation>)| SavedChanges {
            slots: slots.clone(),
            tables: rows.saved(),
        };
        self.generations.iter().map(saved).collect()
    }

    /// Whether they are too large for memory.
    pub fn have_spilled(&self) -> bool {
        self.generations.iter().any(|(_, rows)| rows.has_spilled())
    }

    /// No more rows than this were written.
    pub fn most_rows(&self) -> usize {
        self.generations.iter().map(|(_, rows)| rows.most_writes()).sum()
    }

    /// The rows; `None` if one was deleted. A key may come several times, and then its last value
    /// counts. The order and the repeats differ from replica to replica.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> + Clone {
        self.generations.iter().flat_map(|(_, rows)| rows.changes(|_| true))
    }
}
