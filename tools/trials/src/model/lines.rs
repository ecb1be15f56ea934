//! Where the model gets a table's lines from. They come a block at a time and on all cores, so a
//! snapshot of any size is compared without being held in memory.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rayon::iter::{ParallelBridge, ParallelIterator};

use crate::load::RECIPE_FILE;

const BLOCK_BYTES: u64 = 1 << 20;

/// Tables as lines of CSV. A folder is one source of them.
pub trait Lines: Sync {
    /// Calls `visit` on many threads, with blocks of a table's lines in no particular order.
    fn scan(
        &self,
        table: &str,
        header: &str,
        visit: &(dyn Fn(&[u8]) -> Result<()> + Sync),
    ) -> Result<()>;

    /// Whether a scan gives only some of a table's lines, so that a missing one means nothing.
    fn is_sampled(&self, _table: &str) -> bool {
        false
    }
}

impl Lines for Path {
    fn scan(
        &self,
        table: &str,
        header: &str,
        visit: &(dyn Fn(&[u8]) -> Result<()> + Sync),
    ) -> Result<()> {
        ensure!(self.is_dir(), "{} is not a folder of tables", self.display());
        let path = self.join(table).with_extension("csv");
        if !path.exists() {
            for entry in self.read_dir()? {
                let other = entry?.path();
                let is_table = other.file_prefix().is_some_and(|it| it.eq_ignore_ascii_case(table));
                ensure!(
                    !is_table || other.ends_with(RECIPE_FILE),
                    "{}: the model reads only plain CSV, as in an export",
                    other.display(),
                );
            }
            return Ok(());
        }
        let scan_file = || {
            let mut file = BufReader::new(File::open(&path)?);
            let mut first = String::new();
            file.read_line(&mut first)?;
            ensure!(first.trim_end_matches('\n') == header, "the header is not `{header}`");
            let blocks = std::iter::from_fn(|| next_block(&mut file).transpose());
            blocks.par_bridge().try_for_each(|block| visit(&block?))
        };
        scan_file().with_context(|| format!("cannot read {}", path.display()))
    }
}

/// The next block of whole lines.
fn next_block(file: &mut impl BufRead) -> std::io::Result<Option<Vec<u8>>> {
    let mut block = Vec::with_capacity(BLOCK_BYTES as usize + 256);
    file.take(BLOCK_BYTES).read_to_end(&mut block)?;
    file.read_until(b'\n', &mut block)?;
    Ok((!block.is_empty()).then_some(block))
}
