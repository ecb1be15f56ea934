//! Writes between two checkpoints, for each table in the order in which they were made. Its blocks go
//! to the checkpoint as they are.

use ledgerline_api::erased::{TableId, prefetch_after, table_of};
use ledgerline_protocol::Spillable;
use ledgerline_protocol::saved::{Row, TableChanges, put_row, rows_in, take_lengths, take_row};

use super::prefetch::Loads;
use crate::Spill;

const FIRST_BLOCK_BYTES: usize = 1 << 10;
const OFFSET_BITS: u32 = 20;
pub(super) const LARGEST_BLOCK_BYTES: usize = 1 << OFFSET_BITS;
/// So that a position takes 31 bits, and never has them all set.
const BLOCKS_WITH_POSITIONS: usize = (1 << (31 - OFFSET_BITS)) - 1;
/// The most that the lengths of a key and a row take.
const LENGTHS_BYTES: usize = 8;

/// Where a write is: its block, and its offset there.
pub(super) type Position = u32;

/// It grows by blocks, so nothing is ever copied.
#[derive(Default)]
pub(super) struct WriteLog {
    /// By table, up to the last one that has been written to.
    tails: Vec<Tail>,
    /// Oldest first, each with its table. One that is still a tail is empty here.
    blocks: Vec<(TableId, Spillable)>,
    /// What the blocks have room for, and how much of that is spilled.
    pub bytes: usize,
    pub spilled_bytes: usize,
    spill: Spill,
}

/// One table's newest block, and its totals.
#[derive(Default)]
struct Tail {
    rows: Vec<u8>,
    block: usize,
    writes: usize,
    earlier_bytes: usize,
}

impl WriteLog {
    pub fn new(spill: Spill) -> WriteLog {
        WriteLog { spill, ..WriteLog::default() }
    }

    #[inline(always)]
    fn tail(&mut self, table: TableId) -> &mut Tail {
        if self.tails.len() <= usize::from(table.0) {
            self.tails.resize_with(usize::from(table.0) + 1, Tail::default);
        }
        &mut self.tails[usize::from(table.0)]
    }

    /// Whether the next write is sure to get a true position.
    #[inline]
    pub fn has_positions(&self) -> bool {
        self.blocks.len() < BLOCKS_WITH_POSITIONS
    }

    /// Appends a write. A full block is spilled if the log then has over `room_bytes` in memory.
    #[inline(always)]
    pub fn push(&mut self, (key, row): Row, room_bytes: impl FnOnce() -> u64) -> Position {
        let most_bytes = key.len() + row.map_or(0, <[u8]>::len) + LENGTHS_BYTES;
        let table = table_of(key);
        let rows = &self.tail(table).rows;
        if rows.capacity() - rows.len() < most_bytes {
            self.add_block(table, most_bytes, room_bytes());
        }
        let tail = &mut self.tails[usize::from(table.0)];
        let position = (tail.block << OFFSET_BITS | tail.rows.len()) as Position;
        prefetch_after(&tail.rows, tail.rows.len(), 1);
        put_row(&mut tail.rows, key, row);
        tail.writes += 1;
        position
    }

    #[cold]
    fn add_block(&mut self, table: TableId, least_bytes: usize, room_bytes: u64) {
        let must_spill = (self.bytes - self.spilled_bytes) as u64 > room_bytes;
        self.end_block(table, must_spill);
        let tail = &mut self.tails[usize::from(table.0)];
        let bytes = (tail.earlier_bytes / 2).clamp(FIRST_BLOCK_BYTES, LARGEST_BLOCK_BYTES);
        (tail.rows, tail.block) = (Vec::with_capacity(bytes.max(least_bytes)), self.blocks.len());
        self.bytes += tail.rows.capacity();
        self.blocks.push((table, Spillable::default()));
    }

    fn end_block(&mut self, table: TableId, must_spill: bool) {
        let tail = &mut self.tails[usize::from(table.0)];
        let rows = std::mem::take(&mut tail.rows);
        if !rows.is_empty() {
            tail.earlier_bytes += rows.len();
            self.spilled_bytes += if must_spill { rows.capacity() } else { 0 };
            self.blocks[tail.block].1 =
                if must_spill { self.spill.keep(rows) } else { rows.into() };
        }
    }

    /// Ends every table's last block, so that [`WriteLog::tables`] has them all.
    pub fn seal(&mut self) {
        (0..self.tails.len()).for_each(|table| self.end_block(TableId(table as u8), false));
    }

    /// Adds the write at a position, unless its block is spilled.
    #[inline]
    pub fn aim(&self, position: Position, loads: &mut Loads) {
        let (table, block) = &self.blocks[(position >> OFFSET_BITS) as usize];
        let start = position as usize % LARGEST_BLOCK_BYTES;
        if block.is_empty() {
            loads.add(&self.tails[usize::from(table.0)].rows, [start, start + 48]);
        } else if !block.is_spilled() {
            loads.add(block.part(start..start + 1), [0, 48]);
        }
    }

    /// The write at a position.
    #[inline]
    pub fn get(&self, position: Position) -> Row<'_> {
        let (table, block) = &self.blocks[(position >> OFFSET_BITS) as usize];
        let start = position as usize % LARGEST_BLOCK_BYTES;
        let mut bytes = if block.is_empty() {
            &self.tails[usize::from(table.0)].rows[start..]
        } else {
            let head = block.part(start..block.len().min(start + LENGTHS_BYTES));
            let mut rest = head;
            let (key, row) = take_lengths(&mut rest).expect("a write begins there");
            block.part(start..start + head.len() - rest.len() + key + row.unwrap_or(0))
        };
        take_row(&mut bytes).expect("a write begins there")
    }

    /// How many writes it holds.
    pub fn writes(&self) -> usize {
        self.tails.iter().map(|tail| tail.writes).sum()
    }

    /// The writes to some tables, each table's oldest first.
    pub fn iter(
        &self,
        is_wanted: impl Fn(TableId) -> bool + Copy,
    ) -> impl Iterator<Item = Row<'_>> + Clone {
        let full = self.blocks.iter().filter(move |(table, _)| is_wanted(*table));
        let tails = (0..=u8::MAX).zip(&self.tails).filter(move |(id, _)| is_wanted(TableId(*id)));
        let full = full.flat_map(|(_, block)| block.items(rows_in));
        full.chain(tails.flat_map(|(_, tail)| rows_in(&tail.rows)))
    }

    /// A sealed log's changes, by table, up to the last one that has been written to.
    pub fn tables(&self) -> Vec<TableChanges> {
        let totals = |(table, &Tail { writes, .. }): (u8, &Tail)| TableChanges {
            writes,
            ..TableChanges::new(TableId(table))
        };
        assert!(self.tails.iter().all(|tail| tail.rows.is_empty()), "the log is sealed");
        let mut tables = Vec::from_iter((0..=u8::MAX).zip(&self.tails).map(totals));
        for (table, block) in &self.blocks {
            tables[usize::from(table.0)].blocks.push(block.clone());
        }
        tables
    }
}
