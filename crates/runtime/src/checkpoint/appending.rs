//! Handing the state store a table's writes as they were made, which spares sorting them.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use ledgerline_api::erased::TableId;
use ledgerline_checkpoints::Delta;
use ledgerline_protocol::{Spillable, TableChanges};
use ledgerline_state::{StateStoreError, Writer};
use ledgerline_support::background;
use parking_lot::Mutex;

/// The state store takes less than this in one write, which is done whole or not at all.
const STEP_BYTES: usize = 8 << 20;

/// How far one delta has been appended. What is done is not tried again, so that a full disk gets no
/// fuller.
#[derive(Default)]
pub(super) struct Appending {
    /// The number of blocks, by table and share.
    done: Mutex<BTreeMap<(u8, usize), usize>>,
}

impl Appending {
    /// Appends a table's writes, or returns false if the state store needs them all sorted. This blocks.
    pub fn append(
        &self,
        writer: &Writer,
        (delta, table): (&Delta, TableId),
        threads: usize,
    ) -> Result<bool, StateStoreError> {
        if !writer.may_append(table) {
            return Ok(false);
        }
        let ranges = Vec::from_iter(delta.changes_of(table));
        let bytes: u64 = ranges.iter().copied().map(TableChanges::bytes).sum();
        let threads = (bytes as usize / STEP_BYTES).clamp(1, threads);
        let (shares, is_refused) =
            (ranges.chunks(ranges.len().div_ceil(threads)), AtomicBool::new(false));
        background::share(threads, shares.enumerate(), |(share, ranges)| {
            let blocks = Vec::from_iter(ranges.iter().flat_map(|range| &range.blocks).cloned());
            let mut done = self.done.lock().get(&(table.0, share)).copied().unwrap_or(0);
            while done < blocks.len() {
                let step = first_step(&blocks[done..]);
                if !writer.append(table, delta.rows_in(step))? {
                    is_refused.store(true, Relaxed);
                    break;
                }
                done += step.len();
                self.done.lock().insert((table.0, share), done);
            }
            Ok(())
        })?;
        Ok(!is_refused.into_inner())
    }
}

fn first_step(blocks: &[Spillable]) -> &[Spillable] {
    let mut bytes = 0;
    let fits = |block: &&Spillable| {
        bytes += block.len();
        bytes < STEP_BYTES
    };
    &blocks[..blocks.iter().take_while(fits).count().max(1)]
}
