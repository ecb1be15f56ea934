//! Reading a [`Piece`]: its layers are streamed side by side and merged, the newest row winning.
//!
//! Each layer is fetched by ranged requests, one request ahead, so memory does not grow with the
//! tables and no request stays open while the reader is busy. A folder is read a block at a time, by
//! the reader's own thread.
//!
//! Rows are merged a batch at a time. A batch takes each layer's rows up to some key that none of
//! their current blocks ends before, and is small enough to sort within the processor's cache.
//!
//! A merge replaces what it reads, so its reader is [checked](CheckpointStore::read_checked): it decodes
//! each block and sorts each batch twice. A bit that flips in memory does not flip again.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use futures::future::BoxFuture;
use ledgerline_api::erased::{LedgerTime, SLOTS, TableId, slot_of, table_of};
use ledgerline_engine::prefetch;
use xxhash_rust::xxh3::xxh3_64;

use super::columns::Unpacker;
use super::layer::overlap;
use super::objects::{Objects, block_on, spawn};
use super::plan::bytes_within;
use super::row_file::{Block, Row, RowFile, leading_bytes, put_row, rows_in, take_row};
use super::row_sum::sum_of_distinct;
use super::sorter::order_keeping_last;
use super::{CheckpointStore, CheckpointStoreError, Piece, Result};

/// What the layers of one reader ask for at a time, all together.
const READER_BYTES: u64 = 16 << 20;
const MAX_REQUEST_BYTES: u64 = 4 << 20;
/// A layer holds a block as rows, and as stored at least one more that is here or on its way.
const LEAST_LAYER_BYTES: u64 = 384 << 10;
/// How many rows a batch has, if all layers have as many as the newest.
const BATCH_ROWS: usize = 4096;
const CACHE_LINE_BYTES: usize = 64;
const MOST_PREFETCHED_LINES: usize = 48;

impl Piece {
    /// About how much memory reading it takes.
    pub fn reader_bytes(&self) -> u64 {
        READER_BYTES.max(self.layers.len() as u64 * LEAST_LAYER_BYTES + MAX_REQUEST_BYTES)
    }
}

impl CheckpointStore {
    /// Starts reading a piece of a plan. Pieces can be read in parallel, one per thread.
    pub fn read(&self, piece: &Piece) -> Rows {
        let share_bytes = READER_BYTES / piece.layers.len().max(1) as u64;
        let cursors = piece.layers.iter().map(|files| {
            // A base under a hundred small deltas would otherwise be read a block at a time.
            let bytes: u64 = files.iter().map(|file| bytes_within(file, &piece.slots)).sum();
            let by_size = MAX_REQUEST_BYTES.saturating_mul(bytes) / piece.bytes.max(1);
            let request_bytes = share_bytes.max(by_size).min(MAX_REQUEST_BYTES);
            let fetcher = Fetcher {
                objects: self.objects.clone(),
                slots: piece.slots.clone(),
                request_bytes: if self.objects.are_folders() { 0 } else { request_bytes },
                files: files.iter().cloned().collect(),
                path: String::new(),
                blocks: VecDeque::new(),
            };
            Cursor::new(piece.table, fetcher)
        });
        let Piece { replaces, time, .. } = *piece;
        Rows { cursors: cursors.collect(), replaces, time, ..Rows::default() }
    }

    /// As [`Self::read`], and takes a [sum](Rows::sum) of the rows apart from those that it gives out.
    pub(super) fn read_checked(&self, piece: &Piece) -> Rows {
        Rows { sum: Some(0), ..self.read(piece) }
    }
}

/// The rows of a piece, in key order, each key once.
#[derive(Default)]
pub struct Rows {
    /// Oldest layer first.
    cursors: Vec<Cursor>,
    unpacker: Unpacker,
    /// The current batch, layer by layer.
    batch: Vec<RowSpan>,
    /// The indexes of those of its rows that count, in key order, and how many were given out.
    order: Vec<u64>,
    given: usize,
    replaces: bool,
    time: Option<LedgerTime>,
    /// How many of the layers' rows have been in a batch, and how many of them a base would keep.
    pub(super) passed: u64,
    pub(super) kept: u64,
    /// The stored size of the blocks that those were in.
    pub(super) read_bytes: u64,
    /// If it is checked, the [row sum](super::row_sum) of the batches so far.
    pub(super) sum: Option<u64>,
}

/// Where a row lies in a cursor's block.
struct RowSpan {
    cursor: u32,
    key: Range<u32>,
    /// `None` if it is deleted or has expired.
    value_end: Option<u32>,
}

impl RowSpan {
    #[inline]
    fn row<'a>(&self, cursors: &'a [Cursor]) -> Row<'a> {
        let (raw, key_end) = (&cursors[self.cursor as usize].raw, self.key.end as usize);
        let value = self.value_end.map(|end| &raw[key_end..end as usize]);
        (&raw[self.key.start as usize..key_end], value)
    }
}

impl Rows {
    /// The next row. An expired one is a deletion, and a piece that replaces its slots yields none.
    ///
    /// Blocks on the checkpoint store, so it must not be called from async code. After an error,
    /// drop the reader.
    #[inline]
    pub fn next_row(&mut self) -> Result<Option<Row<'_>>> {
        while self.given == self.order.len() {
            if !self.next_batch()? {
                return Ok(None);
            }
        }
        self.given += 1;
        Ok(Some(self.batch[self.order[self.given - 1] as usize].row(&self.cursors)))
    }

    /// Returns false after the last.
    fn next_batch(&mut self) -> Result<bool> {
        self.order.clear();
        self.given = 0;
        for cursor in &mut self.cursors {
            self.read_bytes += cursor.refill(&mut self.unpacker, self.sum.is_some())?;
        }
        self.cursors.retain(|cursor| !cursor.left.is_empty());
        if self.cursors.is_empty() {
            return Ok(false);
        }
        self.sum = self.sum.map(|sum| sum.wrapping_add(self.sum_of_next_batch()));
        self.take_batch();
        Ok(true)
    }

    /// Takes the next batch, and puts it back.
    fn sum_of_next_batch(&mut self) -> u64 {
        let starts = Vec::from_iter(self.cursors.iter().map(|cursor| cursor.left.start));
        let counts = (self.passed, self.kept);
        self.take_batch();
        let mut encoded = Vec::new();
        let sums = self.order.iter().map(|&index| {
            let (key, value) = self.batch[index as usize].row(&self.cursors);
            encoded.clear();
            put_row(&mut encoded, key, value);
            sum_of_distinct(&encoded)
        });
        let sum = sums.fold(0, u64::wrapping_add);
        self.cursors.iter_mut().zip(starts).for_each(|(cursor, start)| cursor.left.start = start);
        (self.passed, self.kept) = counts;
        sum
    }

    /// Every cursor must have rows left.
    fn take_batch(&mut self) {
        let Rows { cursors, batch, order, .. } = self;
        batch.clear();
        order.clear();
        let Some(Cursor { raw, left, .. }) = cursors.last() else { return };
        let share = rows_in(&raw[left.clone()]).take((BATCH_ROWS / cursors.len()).max(16)).last();
        let skipped =
            if planted!("a-batch-passes-the-end-of-a-block") { cursors.len() - 1 } else { 0 };
        let ends = cursors.iter().skip(skipped).map(|cursor| &cursor.last_key[..]);
        let last_key = ends.chain(share.map(|(key, _)| key)).min().unwrap_or_default().to_vec();
        let last = (number_of(&last_key), &last_key[..]);
        for (Cursor { raw, left, .. }, cursor) in cursors.iter_mut().zip(0..) {
            let (mut rest, start) = (&raw[left.clone()], left.start);
            while let Some((key, value)) = take_row(&mut rest)
                && let number = number_of(key)
                && (number, key) <= last
            {
                left.start = left.end - rest.len();
                let key_end = (left.start - value.map_or(0, <[u8]>::len)) as u32;
                let value = value.filter(|row| self.time.is_none_or(|now| !now.has_expired(row)));
                let value_end = value.map(|_| left.start as u32);
                batch.push(RowSpan { cursor, key: key_end - key.len() as u32..key_end, value_end });
                order.push(number);
            }
            // The next batch takes about as much, and the processor cannot follow a hundred layers.
            let next = left.start..left.end.min(2 * left.start - start + 2 * CACHE_LINE_BYTES);
            next.step_by(CACHE_LINE_BYTES)
                .take(MOST_PREFETCHED_LINES)
                .for_each(|at| prefetch(raw, at));
        }
        order_keeping_last(order, |index| batch[index as usize].row(cursors).0);
        let is_live = |&index: &u64| batch[index as usize].value_end.is_some();
        self.passed += batch.len() as u64;
        self.kept += order.iter().copied().filter(is_live).count() as u64;
        if self.replaces {
            order.retain(is_live);
        }
    }
}

/// A key's slot and as much of the rest as fits. Where two of these differ, they order as the keys do.
#[inline]
fn number_of(key: &[u8]) -> u64 {
    leading_bytes(key.get(1..).unwrap_or_default()) << (SLOTS - 1).leading_zeros()
}

/// A position in one layer.
struct Cursor {
    objects: Objects,
    table: TableId,
    slots: Range<u16>,
    ahead: Option<BoxFuture<'static, Result<(Fetcher, Fetched)>>>,
    fetched: Fetched,
    /// The current block, and its rows within the slots that no batch has taken yet.
    raw: Vec<u8>,
    left: Range<usize>,
    /// The key of the last of those.
    last_key: Vec<u8>,
    /// In a checked reader, the hash of another decoding of the current block.
    raw_hash: Option<u64>,
}

impl Cursor {
    fn new(table: TableId, fetcher: Fetcher) -> Self {
        let (objects, slots) = (fetcher.objects.clone(), fetcher.slots.clone());
        let (fetched, raw, left, last_key) = Default::default();
        let ahead = Some(fetcher.start());
        Self { objects, table, slots, ahead, fetched, raw, left, last_key, raw_hash: None }
    }

    /// Reads on until some rows are left, or the layer has ended. Returns the bytes that it read.
    fn refill(&mut self, unpacker: &mut Unpacker, is_checked: bool) -> Result<u64> {
        let mut read_bytes = 0;
        while self.left.is_empty() {
            // All of the block's rows have been used by now.
            if self.raw_hash.take().is_some_and(|hash| hash != xxh3_64(&self.raw)) {
                return Err(CheckpointStoreError::FaultyMemory);
            }
            if let Some((block, stored)) = self.fetched.blocks.pop_front() {
                let mut decoded = block.decode(&stored, &mut self.raw, unpacker);
                if is_checked {
                    self.raw_hash = Some(xxh3_64(&self.raw));
                    decoded = decoded.and_then(|()| block.decode(&stored, &mut self.raw, unpacker));
                }
                decoded
                    .and_then(|()| self.check_block())
                    .map_err(|problem| self.objects.corrupt(&self.fetched.path, problem))?;
                read_bytes += stored.len() as u64;
                continue;
            }
            let Some(ahead) = self.ahead.take() else { break };
            let (fetcher, fetched) = block_on(ahead)?;
            self.fetched = fetched;
            if !fetcher.files.is_empty() || !fetcher.blocks.is_empty() {
                self.ahead = Some(fetcher.start());
            }
        }
        Ok(read_bytes)
    }

    /// Checks a new block, and finds its rows within the slots.
    fn check_block(&mut self) -> Result<(), &'static str> {
        let (mut rest, mut left) = (&self.raw[..], None::<Range<usize>>);
        let mut last = (number_of(&self.last_key), &self.last_key[..]);
        while !rest.is_empty() {
            let start = self.raw.len() - rest.len();
            let row = take_row(&mut rest).filter(|(key, _)| table_of(key) == self.table);
            let (key, _) = row.ok_or("a block holds something other than its table's rows")?;
            if !self.slots.contains(&slot_of(key)) {
                continue;
            }
            let follows = std::mem::replace(&mut last, (number_of(key), key)) < last;
            let left = left.get_or_insert(start..start);
            if !follows || left.end != start {
                return Err("its rows are out of order");
            }
            left.end = self.raw.len() - rest.len();
        }
        (self.last_key, self.left) = (last.1.to_vec(), left.unwrap_or_default());
        Ok(())
    }
}

/// What is left to fetch of one layer.
struct Fetcher {
    objects: Objects,
    slots: Range<u16>,
    request_bytes: u64,
    files: VecDeque<RowFile>,
    /// The current file, and its remaining blocks within the slots.
    path: String,
    blocks: VecDeque<Block>,
}

#[derive(Default)]
struct Fetched {
    path: String,
    blocks: VecDeque<(Block, Bytes)>,
}

impl Fetcher {
    /// Begins the next request. In a folder that is left to whoever waits for it, as handing a
    /// block from thread to thread costs more than reading it.
    fn start(self) -> BoxFuture<'static, Result<(Self, Fetched)>> {
        match self.objects.are_folders() {
            true => Box::pin(self.fetch()),
            false => Box::pin(spawn(self.fetch())),
        }
    }

    async fn read(&self, path: &str, range: Range<u64>) -> Result<Bytes> {
        match self.objects.are_folders() {
            true => self.objects.read_range_in_folder(path, range),
            false => self.objects.get_range(path, range).await,
        }
    }

    async fn fetch(mut self) -> Result<(Self, Fetched)> {
        if self.blocks.is_empty()
            && let Some(file) = self.files.pop_front()
        {
            let index = self.read(&file.path, file.index_range()).await?;
            let blocks = file.decode_index(&index);
            self.blocks = blocks.map_err(|why| self.objects.corrupt(&file.path, why))?.into();
            self.blocks.retain(|block| overlap(&block.slots, &self.slots));
            self.path = file.path;
        }
        let mut fetched = Fetched { path: self.path.clone(), blocks: VecDeque::new() };
        if let Some(start) = self.blocks.front().map(|block| block.range.start) {
            let limit = start + self.request_bytes;
            let count = self.blocks.partition_point(|block| block.range.end <= limit).max(1);
            let range = start..self.blocks[count - 1].range.end;
            let bytes = self.read(&self.path, range).await?;
            fetched.blocks.extend(self.blocks.drain(..count).map(|block| {
                let within = block.range.start - start..block.range.end - start;
                (block, bytes.slice(within.start as usize..within.end as usize))
            }));
        }
        Ok((self, fetched))
    }
}

#[cfg(test)]
mod tests;
