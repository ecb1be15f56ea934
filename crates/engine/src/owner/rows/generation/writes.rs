//! A generation's writes as a whole: for a checkpoint, and for a table that moves.

use ledgerline_api::erased::{TableId, table_of};
use ledgerline_protocol::saved::{Row, TableChanges, put_row, row_bytes};

use super::{Cell, CellId, Found, Generation, State, cell_mut};
use crate::owner::rows::write_log::LARGEST_BLOCK_BYTES;

impl Generation {
    /// Moves a table's writes from their cells to the log, where later ones will follow them.
    pub fn log_writes(&mut self, table: TableId) {
        let (mut key, mut row) = (Vec::new(), Vec::new());
        for id in 0..self.cell_count as CellId {
            let cell = self.cell(id);
            if cell.written && table_of(self.key(cell)) == table {
                let write = self.write_in(cell);
                write.0.clone_into(&mut key);
                let row = write.1.map(|bytes| bytes.clone_into(&mut row)).map(|()| &row[..]);
                self.log_resident_write((&key, row));
                cell_mut(&mut self.cells, id).written = false;
            }
        }
    }

    /// Gives a cell to each of a table's rows that is in the log, with its last value there. The
    /// writes stay in the log, for their checkpoint.
    pub fn index_log(&mut self, table: TableId, is_ordered: bool, hash: impl Fn(&[u8]) -> u64) {
        let log = std::mem::take(&mut self.log);
        for (key, row) in log.iter(|it| it == table) {
            let hash = hash(key);
            let found = self.index.find(hash, |id| self.is_of_key(id, &log, key)).map(Found::of);
            let cell = self.make_cell(found, hash, key);
            self.restate(cell, row, is_ordered);
        }
        self.log = log;
    }

    /// The writes to some tables, of which a key's last counts.
    pub fn changes(
        &self,
        is_wanted: impl Fn(TableId) -> bool + Copy,
    ) -> impl Iterator<Item = Row<'_>> + Clone {
        let cells = self.writes_in_cells().filter(move |(key, _)| is_wanted(table_of(key)));
        self.log.iter(is_wanted).chain(cells)
    }

    fn writes_in_cells(&self) -> impl Iterator<Item = Row<'_>> + Clone {
        let is_left_out =
            |cell: &Cell| planted!("checkpoints-leave-out-deletes") && cell.state != State::Present;
        let cells = self.cells.iter().flatten();
        cells.filter(move |cell| cell.written && !is_left_out(cell)).map(|cell| self.write_in(cell))
    }

    /// It gets no more writes.
    pub fn seal(&mut self) {
        self.log.seal();
    }

    /// A sealed generation's writes, by table. Those in cells are copied.
    pub fn saved(&self) -> Vec<TableChanges> {
        let mut tables = self.log.tables();
        tables.extend((0..=u8::MAX).skip(tables.len()).map(TableId).map(TableChanges::new));
        let mut blocks = vec![Vec::new(); tables.len()];
        let end_block = |table: &mut TableChanges, block: Vec<u8>| match self.has_spilled() {
            _ if block.is_empty() => {}
            true => table.blocks.push(self.overflow.spill.keep(block)),
            false => table.blocks.push(block.into()),
        };
        for (key, row) in self.writes_in_cells() {
            let number = usize::from(table_of(key).0);
            let (table, block) = (&mut tables[number], &mut blocks[number]);
            if block.len() + row_bytes(key, row) > LARGEST_BLOCK_BYTES {
                end_block(table, std::mem::replace(block, Vec::with_capacity(LARGEST_BLOCK_BYTES)));
            }
            put_row(block, key, row);
            table.writes += 1;
        }
        tables.iter_mut().zip(blocks).for_each(|(table, block)| end_block(table, block));
        self.keys.check();
        self.rows.check();
        tables.retain(|table| table.writes > 0);
        tables
    }
}
