//! Reading a [`Piece`]: its layers are streamed side by side and merged, the newest row winning.
//!
//! Each layer is fetched by ranged requests, one request ahead, so memory does not grow with the
//! tables and no request stays open while the reader is busy.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use ledgerline_api::erased::{LedgerTime, TableId, slot_of, table_of};

use super::layer::overlap;
use super::objects::{Objects, Task, block_on, spawn};
use super::row_file::{Block, Row, RowFile, leading_bytes, take_row};
use super::{CheckpointStore, Piece, Result};

/// What the layers of one reader ask for at a time, all together.
const READER_BYTES: u64 = 16 << 20;
const MAX_REQUEST_BYTES: u64 = 4 << 20;
/// A layer holds a block as rows, and as stored at least one more that is here or on its way.
const LEAST_LAYER_BYTES: u64 = 384 << 10;

impl Piece {
    /// About how much memory reading it takes.
    pub fn reader_bytes(&self) -> u64 {
        READER_BYTES.max(self.layers.len() as u64 * LEAST_LAYER_BYTES)
    }
}

impl CheckpointStore {
    /// Starts reading a piece of a plan. Pieces can be read in parallel, one per thread.
    pub fn read(&self, piece: &Piece) -> Rows {
        let request_bytes = READER_BYTES / piece.layers.len().max(1) as u64;
        let cursors = piece.layers.iter().map(|files| {
            let fetcher = Fetcher {
                objects: self.objects.clone(),
                slots: piece.slots.clone(),
                request_bytes: request_bytes.min(MAX_REQUEST_BYTES),
                files: files.iter().cloned().collect(),
                path: String::new(),
                blocks: VecDeque::new(),
            };
            Cursor::new(piece.table, fetcher)
        });
        let Piece { replaces, time, .. } = *piece;
        let cursors = cursors.collect();
        Rows {
            cursors,
            heap: None,
            key: Vec::new(),
            leading: 0,
            replaces,
            time,
            passed: 0,
            read_bytes: 0,
        }
    }
}

/// The rows of a piece, in key order, each key once.
pub struct Rows {
    /// Oldest layer first.
    cursors: Vec<Cursor>,
    /// The cursors that have a row, as a heap with the least key's newest row on top.
    heap: Option<Vec<Head>>,
    /// The key last taken from the top, which older layers may repeat, and its leading bytes.
    key: Vec<u8>,
    leading: u64,
    replaces: bool,
    time: Option<LedgerTime>,
    /// How many of the layers' rows lie behind, whether or not they were given out.
    pub(super) passed: u64,
    /// The stored size of the blocks that those were in.
    pub(super) read_bytes: u64,
}

/// A cursor, and the leading bytes of its key. Those decide most comparisons.
#[derive(Clone, Copy)]
struct Head {
    leading: u64,
    cursor: usize,
}

impl Rows {
    /// The next row. An expired one is a deletion, and a piece that replaces its slots yields none.
    ///
    /// Blocks on the checkpoint store, so it must not be called from async code. After an error,
    /// drop the reader.
    pub fn next_row(&mut self) -> Result<Option<Row<'_>>> {
        let Self { cursors, key, leading, .. } = self;
        let heap = match &mut self.heap {
            Some(heap) => heap,
            heap @ None => heap.insert(start(cursors)?),
        };
        while let Some(&Head { cursor: top, .. }) = heap.first() {
            let cursor = &mut cursors[top];
            if !cursor.is_taken && (cursor.leading != *leading || cursor.key() != key.as_slice()) {
                key.clear();
                key.extend_from_slice(cursor.key());
                (*leading, cursor.is_taken) = (cursor.leading, true);
                if self.time.zip(cursor.row().1).is_some_and(|(now, row)| now.has_expired(row)) {
                    cursor.value = None;
                }
                if !self.replaces || cursor.value.is_some() {
                    return Ok(Some(cursors[top].row()));
                }
            }
            self.passed += 1;
            self.read_bytes += std::mem::take(&mut cursor.uncounted_bytes);
            if !cursor.advance()? {
                heap.swap_remove(0);
            } else if cursor.leading.cmp(leading).then_with(|| cursor.key().cmp(key)).is_le() {
                return Err(cursor.corrupt("its rows are out of order"));
            } else {
                heap[0].leading = cursor.leading;
            }
            sift_down(heap, cursors);
        }
        Ok(None)
    }
}

fn start(cursors: &mut [Cursor]) -> Result<Vec<Head>> {
    let mut heap = Vec::new();
    for (number, cursor) in cursors.iter_mut().enumerate() {
        if cursor.advance()? {
            heap.push(Head { leading: cursor.leading, cursor: number });
        }
    }
    heap.sort_by_key(|head| rank(cursors, *head));
    Ok(heap)
}

fn rank(cursors: &[Cursor], head: Head) -> (&[u8], Reverse<usize>) {
    (cursors[head.cursor].key(), Reverse(head.cursor))
}

#[inline]
fn precedes(cursors: &[Cursor], left: Head, right: Head) -> bool {
    if left.leading == right.leading {
        return rank(cursors, left) < rank(cursors, right);
    }
    left.leading < right.leading
}

#[inline]
fn sift_down(heap: &mut [Head], cursors: &[Cursor]) {
    let mut parent = 0;
    while parent * 2 + 1 < heap.len() {
        let mut child = parent * 2 + 1;
        if child + 1 < heap.len() {
            child += usize::from(precedes(cursors, heap[child + 1], heap[child]));
        }
        if precedes(cursors, heap[parent], heap[child]) {
            break;
        }
        heap.swap(parent, child);
        parent = child;
    }
}

/// A position in one layer.
struct Cursor {
    objects: Objects,
    table: TableId,
    slots: Range<u16>,
    ahead: Option<Task<Result<(Fetcher, Fetched)>>>,
    fetched: Fetched,
    /// The current block, and where in it the current row lies.
    raw: Vec<u8>,
    key: Range<usize>,
    value: Option<Range<usize>>,
    row_end: usize,
    uncounted_bytes: u64,
    leading: u64,
    /// Whether the current row is the reader's last key, which saves comparing them.
    is_taken: bool,
}

impl Cursor {
    fn new(table: TableId, fetcher: Fetcher) -> Self {
        Self {
            objects: fetcher.objects.clone(),
            table,
            slots: fetcher.slots.clone(),
            ahead: Some(spawn(fetcher.fetch())),
            fetched: Fetched::default(),
            raw: Vec::new(),
            key: 0..0,
            value: None,
            row_end: 0,
            uncounted_bytes: 0,
            leading: 0,
            is_taken: false,
        }
    }

    #[inline]
    fn key(&self) -> &[u8] {
        &self.raw[self.key.clone()]
    }

    #[inline]
    fn row(&self) -> Row<'_> {
        (self.key(), self.value.clone().map(|value| &self.raw[value]))
    }

    /// Moves to the next row within the slots, if there is one.
    #[inline]
    fn advance(&mut self) -> Result<bool> {
        loop {
            if self.row_end == self.raw.len() && !self.next_block()? {
                return Ok(false);
            }
            let mut rest = &self.raw[self.row_end..];
            let row = take_row(&mut rest).filter(|(key, _)| table_of(key) == self.table);
            let Some((key, value)) = row else {
                return Err(self.corrupt("a block holds something other than its table's rows"));
            };
            self.row_end = self.raw.len() - rest.len();
            if self.slots.contains(&slot_of(key)) {
                let key_end = self.row_end - value.map_or(0, <[u8]>::len);
                self.key = key_end - key.len()..key_end;
                self.value = value.map(|_| key_end..self.row_end);
                (self.leading, self.is_taken) = (leading_bytes(&key[1..]), false);
                return Ok(true);
            }
        }
    }

    #[cold]
    fn next_block(&mut self) -> Result<bool> {
        loop {
            if let Some((block, stored)) = self.fetched.blocks.pop_front() {
                block.decode(&stored, &mut self.raw).map_err(|problem| self.corrupt(problem))?;
                self.row_end = 0;
                self.uncounted_bytes += stored.len() as u64;
                return Ok(true);
            }
            let Some(ahead) = self.ahead.take() else { return Ok(false) };
            let (fetcher, fetched) = block_on(ahead)?;
            self.fetched = fetched;
            if !fetcher.files.is_empty() || !fetcher.blocks.is_empty() {
                self.ahead = Some(spawn(fetcher.fetch()));
            }
        }
    }

    fn corrupt(&self, problem: &str) -> super::CheckpointStoreError {
        self.objects.corrupt(&self.fetched.path, problem)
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
    async fn fetch(mut self) -> Result<(Self, Fetched)> {
        if self.blocks.is_empty()
            && let Some(file) = self.files.pop_front()
        {
            let index = self.objects.get_range(&file.path, file.index_range()).await?;
            let blocks = file.decode_index(&index);
            self.blocks = blocks.map_err(|why| self.objects.corrupt(&file.path, why))?.into();
            self.blocks.retain(|block| overlap(&block.slots, &self.slots));
            self.path = file.path;
        }
        let mut fetched = Fetched { path: self.path.clone(), blocks: VecDeque::new() };
        if let Some(start) = self.blocks.front().map(|block| block.range.start) {
            let limit = start + self.request_bytes;
            let count = self.blocks.partition_point(|block| block.range.start <= limit);
            let range = start..self.blocks[count - 1].range.end;
            let bytes = self.objects.get_range(&self.path, range).await?;
            fetched.blocks.extend(self.blocks.drain(..count).map(|block| {
                let within = block.range.start - start..block.range.end - start;
                (block, bytes.slice(within.start as usize..within.end as usize))
            }));
        }
        Ok((self, fetched))
    }
}
