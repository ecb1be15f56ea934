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
    /// One for each range of slots.
    pub(crate) rows: Vec<Arc<Generation>>,
}

impl Part {
    /// A part with no results that belongs to no replica, for testing a checkpointer. The keys of
    /// `changes` must be distinct.
    pub fn of<'a>(
        previous: Epoch,
        epoch: Epoch,
        lanes: Vec<LaneState>,
        changes: impl IntoIterator<Item = (&'a [u8], Option<&'a [u8]>)>,
    ) -> Part {
        let mut rows = Generation::new(NextIndex::default().take(0), Overflow::default());
        for (key, row) in changes {
            let cell = rows.add(xxhash_rust::xxh3::xxh3_64(key), key);
            rows.set(cell, row);
        }
        let (time, rows) = (LedgerTime::START, vec![Arc::new(rows)]);
        let (results, keys, silent_replicas) = Default::default();
        Part {
            epoch,
            previous,
            time,
            ends_configuration: false,
            lanes,
            results,
            keys,
            silent_replicas,
            rows,
        }
    }

    /// Where to keep a copy of the rows, if they are too large for memory.
    pub fn spill(&self) -> Option<&Spill> {
        self.rows.iter().find_map(|rows| rows.spill())
    }

    /// No more rows than this were written since `previous`.
    pub fn most_rows(&self) -> usize {
        self.rows.iter().map(|rows| rows.cells() + rows.log.writes).sum()
    }

    /// The rows written since `previous`; `None` if one was deleted. A key may come several times,
    /// and then its last value counts. The order and the repeats differ from replica to replica.
    pub fn changes(&self) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> + Clone {
        self.changes_by_range().flatten()
    }

    /// The same, in ranges of slots that don't overlap.
    pub fn changes_by_range(
        &self,
    ) -> impl Iterator<Item = impl Iterator<Item = (&[u8], Option<&[u8]>)> + Clone + Send> + Clone + Send
    {
        self.rows.iter().map(|rows| rows.changes())
    }
}
