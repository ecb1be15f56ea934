//! The first pass of a load: dealing a table's rows into a temporary file for each range of slots.

use std::ops::Range;
use std::path::Path;

use anyhow::Result;
use ledgerline_api::erased::{SLOTS, slot_of};
use ledgerline_checkpoints::{Row, put_row};
use parking_lot::Mutex;

use super::scratch::ScratchFile;
use super::sort::{LIMITS, sort};

/// A range's file is read back in blocks of at least this size.
const BLOCK_BYTES: u64 = 2 << 20;
/// A range is meant to be about this large, so that it can be sorted in memory.
pub(super) const RANGE_BYTES: u64 = 24 << 20;
/// How much each thread gathers before it writes to the temporary files.
const BUFFER_BYTES: usize = 16 << 20;

/// One table's rows in temporary files, which vanish even if the process is killed.
pub(super) struct Spill {
    pub ranges: Vec<SpilledRange>,
    /// `None` for a slot that is loaded already.
    range_of_slot: Vec<Option<usize>>,
}

pub(super) struct SpilledRange {
    /// All of one shard.
    pub slots: Range<u16>,
    file: Mutex<ScratchFile>,
}

/// One thread's rows that are not yet in the files, by range.
#[derive(Default)]
pub(super) struct Buffer {
    ranges: Vec<Vec<u8>>,
    bytes: usize,
}

impl Spill {
    pub fn new(ranges: Vec<Range<u16>>, folder: &Path) -> Result<Self> {
        let mut spill = Self { ranges: Vec::new(), range_of_slot: vec![None; SLOTS.into()] };
        for slots in ranges {
            spill.range_of_slot[slots.start.into()..slots.end.into()]
                .fill(Some(spill.ranges.len()));
            spill.ranges.push(SpilledRange { slots, file: ScratchFile::new(folder)?.into() });
        }
        Ok(spill)
    }

    pub fn add(&self, buffer: &mut Buffer, key: &[u8], value: &[u8]) -> Result<()> {
        buffer.ranges.resize_with(self.ranges.len(), Vec::new);
        let Some(range) = self.range_of_slot[usize::from(slot_of(key))] else { return Ok(()) };
        put_row(&mut buffer.ranges[range], key, Some(value));
        buffer.bytes += key.len() + value.len();
        if buffer.bytes >= BUFFER_BYTES { self.flush(buffer) } else { Ok(()) }
    }

    pub fn flush(&self, buffer: &mut Buffer) -> Result<()> {
        for (range, rows) in self.ranges.iter().zip(&mut buffer.ranges) {
            let mut file = range.file.lock();
            file.append(rows)?;
            file.end_block_over(BLOCK_BYTES);
            // A file that is itself an export comes in slot order, and fills each range in turn.
            rows.clear();
            rows.shrink_to(2 * BUFFER_BYTES / self.ranges.len());
        }
        buffer.bytes = 0;
        Ok(())
    }
}

impl SpilledRange {
    /// Visits its rows in key order, so a repeated key's rows come together.
    pub fn visit_sorted(self, visit: impl FnMut(Row) -> Result<()>) -> Result<()> {
        sort(self.file.into_inner(), self.slots, LIMITS, visit)
    }
}
