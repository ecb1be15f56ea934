//! What a replica hands over when the order log names a checkpoint.

use std::sync::Arc;

use ledgerline_api::erased::LedgerTime;

use crate::generation::{Generation, Overflow};
use crate::index::NextIndex;
use crate::{Epoch, KeyRecords, LaneState, Results, Spill};

/// One shard's share of a checkpoint. Its content is the same on all of the shard's replicas.
///
/// Cloning is cheap. Dropping the last clone frees much memory, so do it off the engine's thread.
#[derive(Clone)]
pub struct Part {
    /// The last epoch that it includes.
    pub epoch: Epoch,
    /// The checkpoint before it.
    pub previous: Epoch,
    /// The ledger's time in `epoch`.
    pub time: LedgerTime,
    /// Whether it is the last of its configuration, so that its manifest must name the next.
    pub ends_configuration: bool,
    /// The lanes that this shard is the sequencer of, as of `epoch`.
    pub lanes: Vec<LaneState>,
    /// Those lanes' results since `previous`, by epoch. A ledger that publishes none keeps only
    /// those of posted events.
    pub results: Vec<Results>,
    /// The keys of the requests that those lanes have ordered since `previous`, by epoch.
    pub keys: Vec<KeyRecords>,
    /// The shard's other replicas that this one has not heard from of late, which need not be given
    /// time to upload. It is only a hint.
    pub silent_replicas: Vec<u8>,
    /// The rows written since `previous`, or since the last [flush](crate::Output::Flush) after it.
    pub rows: Changes,
}

/// The rows that a shard has written over some stretch of time. Cloning is cheap.
#[derive(Clone)]
pub struct Changes {
    /// One for each range of slots.
    pub(crate) generations: Vec<Arc<Generation>>,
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
