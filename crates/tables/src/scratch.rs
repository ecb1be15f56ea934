//! A temporary file of encoded rows, in checksummed blocks. It vanishes even if the process is killed.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

pub(super) struct ScratchFile {
    file: File,
    pub folder: PathBuf,
    /// Where each finished block ends, and its hash.
    blocks: Vec<(u64, u64)>,
    /// Of what was written after those.
    hasher: Xxh3,
    bytes: u64,
}

impl ScratchFile {
    pub fn new(folder: &Path) -> Result<ScratchFile> {
        let file = tempfile::tempfile_in(folder).with_context(|| cannot_use(folder))?;
        Ok(ScratchFile {
            file,
            folder: folder.into(),
            blocks: Vec::new(),
            hasher: Xxh3::new(),
            bytes: 0,
        })
    }

    /// Adds whole rows to the open block.
    pub fn append(&mut self, rows: &[u8]) -> Result<()> {
        self.file.write_all_at(rows, self.bytes).with_context(|| cannot_use(&self.folder))?;
        self.hasher.update(rows);
        self.bytes += rows.len() as u64;
        Ok(())
    }

    /// Finishes the open block, if it has more than so many bytes.
    pub fn end_block_over(&mut self, bytes: u64) {
        if self.bytes - self.start_of(self.blocks.len()) > bytes {
            self.blocks.push((self.bytes, self.hasher.digest()));
            self.hasher.reset();
        }
    }

    /// The numbers of the finished blocks.
    pub fn blocks(&self) -> Range<usize> {
        0..self.blocks.len()
    }

    pub fn read(&self, block: usize, rows: &mut Vec<u8>) -> Result<()> {
        let (start, (end, hash)) = (self.start_of(block), self.blocks[block]);
        rows.resize((end - start) as usize, 0);
        self.file.read_exact_at(rows, start).with_context(|| cannot_use(&self.folder))?;
        ensure!(
            xxh3_64(rows) == hash,
            "a temporary file in {} is damaged; check that disk or point TMPDIR at another, and \
             repeat the command",
            self.folder.display()
        );
        Ok(())
    }

    /// Frees the room of this block and all later ones.
    pub fn cut_at(&mut self, block: usize) -> Result<()> {
        self.bytes = self.start_of(block);
        self.blocks.truncate(block);
        self.file.set_len(self.bytes).with_context(|| cannot_use(&self.folder))
    }

    fn start_of(&self, block: usize) -> u64 {
        self.blocks[..block].last().map_or(0, |&(end, _)| end)
    }
}

fn cannot_use(folder: &Path) -> String {
    let is_default = folder == std::env::temp_dir();
    let advice = if is_default { "point TMPDIR at a disk with room" } else { "make room there" };
    format!("cannot use a temporary file in {}; {advice}", folder.display())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damaged_rows_are_not_loaded() {
        let mut scratch = ScratchFile::new(&std::env::temp_dir()).unwrap();
        scratch.append(&[7; 100]).unwrap();
        scratch.end_block_over(0);
        scratch.file.write_all_at(&[8], 50).unwrap();
        assert!(scratch.read(0, &mut Vec::new()).unwrap_err().to_string().contains("damaged"));
    }
}
