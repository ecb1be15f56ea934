//! The first pass of a load: dealing a table's rows into a temporary file for each range of slots.

use std::fs::File;
use std::io::{Read, Seek, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use ledgerline_api::erased::{SLOTS, slot_of};
use ledgerline_checkpoints::{put_row, rows_in};
use parking_lot::Mutex;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

/// A range is about this large, unless one slot alone is larger.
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
    /// With a hash of all that was written to it.
    file: Mutex<(File, Xxh3)>,
    folder: PathBuf,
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
            let file = tempfile::tempfile_in(folder).with_context(|| cannot_spill(folder))?;
            let file = (file, Xxh3::new()).into();
            spill.ranges.push(SpilledRange { slots, file, folder: folder.into() });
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
            let (file, hasher) = &mut *range.file.lock();
            file.write_all(rows).with_context(|| cannot_spill(&range.folder))?;
            hasher.update(rows);
            // A file that is itself an export comes in slot order, and fills each range in turn.
            rows.clear();
            rows.shrink_to(2 * BUFFER_BYTES / self.ranges.len());
        }
        buffer.bytes = 0;
        Ok(())
    }
}

impl SpilledRange {
    pub fn read_by_slot(self) -> Result<Vec<Vec<u8>>> {
        let ((mut file, hasher), mut rows) = (self.file.into_inner(), Vec::new());
        file.rewind()
            .and_then(|()| file.read_to_end(&mut rows))
            .with_context(|| cannot_spill(&self.folder))?;
        ensure!(
            xxh3_64(&rows) == hasher.digest(),
            "a temporary file in {} is damaged; check that disk or point TMPDIR at another, and \
             repeat the command",
            self.folder.display()
        );
        let mut slots = vec![Vec::new(); self.slots.len()];
        for (key, value) in rows_in(&rows) {
            put_row(&mut slots[usize::from(slot_of(key) - self.slots.start)], key, value);
        }
        Ok(slots)
    }
}

fn cannot_spill(folder: &Path) -> String {
    let is_default = folder == std::env::temp_dir();
    let advice = if is_default { "point TMPDIR at a disk with room" } else { "make room there" };
    format!("cannot use a temporary file in {}; {advice}", folder.display())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    #[test]
    fn damaged_rows_are_not_loaded() {
        let (mut spill, mut rows) =
            (Spill::new(vec![0..1, 1..SLOTS], &std::env::temp_dir()).unwrap(), Vec::new());
        put_row(&mut rows, &[0, 0, 0, 1], Some(&[7; 100]));
        spill.flush(&mut Buffer { ranges: vec![rows], bytes: 0 }).unwrap();
        let range = spill.ranges.remove(0);
        range.file.lock().0.write_all_at(&[8], 50).unwrap();
        assert!(range.read_by_slot().unwrap_err().to_string().contains("damaged"));
    }
}
