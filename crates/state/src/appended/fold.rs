//! Folding row files into RocksDB, a piece at a time and oldest first.
//!
//! A file hides what RocksDB has under its keys until all of it is folded. So readers never notice,
//! and after a restart it does no harm to fold a file again from its start.

use ledgerline_api::erased::TableId;
use ledgerline_protocol::saved::rows_in;

use super::row_file::{self, Buffers};
use super::{Folding, Part};
use crate::error::Result;
use crate::files::Files;
use crate::tables::Tables;

impl Tables {
    /// Brings every row that a table has now into RocksDB, and says whether it could. This can take
    /// minutes.
    pub fn fold_all(&self, table: TableId) -> Result<bool> {
        let pile = self.appended.of(table);
        let end = pile.state().parts.last().map(|part| (part.saved.number, part.saved.bytes));
        let is_done = || Some(pile.folding.lock().reached) >= end || pile.files() == 0;
        while !is_done() && self.fold_some(table)? {}
        Ok(is_done())
    }

    /// Folds a table's files if little is left of them, and says whether it now has none.
    pub(super) fn fold_the_rest(&self, table: TableId) -> Result<bool> {
        let pile = self.appended.of(table);
        let is_little = || pile.size().record_bytes as u64 <= 8 * self.piece_bytes();
        while is_little() && self.fold_some(table)? {}
        Ok(pile.files() == 0)
    }

    /// Folds the next piece, and says whether there was one. It gives way to a load, and says no.
    pub(super) fn fold_some(&self, table: TableId) -> Result<bool> {
        let pile = self.appended.of(table);
        let mut folding = pile.folding.lock();
        let Folding { reached: folded, replacements: 0, .. } = &mut *folding else {
            return Ok(false);
        };
        let Some(part) = pile.state().parts.first().cloned() else { return Ok(false) };
        let number = part.saved.number;
        let start =
            if folded.0 == number { folded.1.max(row_file::START) } else { row_file::START };
        let (mut left, mut buffers, mut rows) =
            (start..part.saved.bytes, Buffers::default(), vec![]);
        while !left.is_empty() && (rows.len() as u64) < self.piece_bytes() {
            let block = part.file.next_block(left.clone(), &mut buffers);
            let (block, next) = block.map_err(|error| self.read_error(error))?;
            rows.extend_from_slice(block);
            left.start = next;
        }
        self.ingest_sorted(table, &part, &rows)?;
        *folded = (number, left.start);
        tracing::debug!(table = table.0, number, "folded a piece of a row file");
        let _unwritten = pile.writing.lock();
        pile.edit(|state| {
            state.parts.retain(|part| (part.saved.number, part.saved.bytes) != *folded);
        });
        Ok(true)
    }

    fn ingest_sorted(&self, table: TableId, part: &Part, rows: &[u8]) -> Result<()> {
        // Keys are without their table here, so they begin with their slot.
        let prefix = |key: &[u8]| {
            u64::from_be_bytes(std::array::from_fn(|at| key.get(at).copied().unwrap_or(0)))
        };
        let rows = rows_in(rows).map(|(key, row)| (prefix(key), key, row));
        let mut rows = Vec::from_iter(rows.filter(|row| part.counts_for((row.0 >> 48) as u16)));
        rows.sort_unstable_by_key(|&(prefix, key, _)| (prefix, key, key.as_ptr()));
        let (mut files, mut key) = (Files::of_filtered_rows(self, table), vec![table.0]);
        for writes in rows.chunk_by(|left, right| (left.0, left.1) == (right.0, right.1)) {
            let (_, rest, row) = writes[writes.len() - 1];
            key.truncate(1);
            key.extend_from_slice(rest);
            if row.is_some() || !planted!("a-fold-forgets-deletions") {
                files.push(&key, row)?;
            }
        }
        files.finish()?;
        files.ingest()
    }
}
