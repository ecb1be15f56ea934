//! Cuts what was fetched from one source partition into chunks.

use std::ops::ControlFlow::{self, Break, Continue};

use ledgerline_engine::{Chunk, ChunkBuilder, Partition, Position, Ticket};
use ledgerline_kafka::{Batch, Error, Fetched, Scratch};

use crate::log::kafka::TICKET_HEADER;

const CHUNK_BYTES: usize = 256 << 10;
/// Even one batch can expand to gigabytes. What lies beyond this much is fetched again.
const FETCH_BYTES: u64 = 16 << 20;

/// Builds the chunks that lead on from a position. A chunk never spans two leader epochs.
pub struct Cutter {
    partition: Partition,
    /// A fetch brings whole batches, so it may hold records before the one that it asked for.
    first_offset: i64,
    /// Where the open chunk starts, and how far it has come.
    from: Position,
    to: Position,
    open: ChunkBuilder,
    chunks: Vec<Chunk>,
    read_bytes: u64,
}

/// What a fetch held.
pub struct Cut {
    pub chunks: Vec<Chunk>,
    /// Where the last chunk ends.
    pub to: Position,
    /// False if some of the fetch was left unread.
    pub whole: bool,
}

impl Cutter {
    /// Cuts the committed records after `from`.
    pub fn cut(
        partition: Partition,
        from: Position,
        fetched: &Fetched,
        scratch: &mut Scratch,
    ) -> Result<Cut, Error> {
        let open = ChunkBuilder::with_capacity(fetched.bytes.len().min(CHUNK_BYTES));
        let first_offset = fetched.from.offset;
        let mut cutter = Self {
            partition,
            first_offset,
            from,
            to: from,
            open,
            chunks: Vec::new(),
            read_bytes: 0,
        };
        let mut whole = true;
        for batch in fetched.committed() {
            if cutter.add(&batch?, scratch)?.is_break() {
                whole = false;
                break;
            }
        }
        if whole && fetched.next != fetched.from {
            let leader_epoch = fetched.next.leader_epoch.unwrap_or(-1);
            cutter.advance(Position { leader_epoch, offset: fetched.next.offset });
        }
        cutter.close(0);
        Ok(Cut { chunks: cutter.chunks, to: cutter.to, whole })
    }

    fn add(&mut self, batch: &Batch<'_>, scratch: &mut Scratch) -> Result<ControlFlow<()>, Error> {
        let leader_epoch = batch.leader_epoch();
        let end = Position { leader_epoch, offset: batch.end_offset() };
        if end <= self.to {
            return Ok(Continue(()));
        }
        let flow = batch.read(scratch, self.first_offset, |record| {
            if self.advance(Position { leader_epoch, offset: record.offset + 1 }) {
                self.read_bytes += record.size_bytes;
                let ticket = record.header(TICKET_HEADER).and_then(Ticket::from_bytes);
                match record.skipped_value_bytes {
                    None => self.open.push(record.offset, record.value, ticket),
                    Some(bytes) => self.open.push_oversized(record.offset, bytes),
                }
            }
            if self.read_bytes < FETCH_BYTES { Continue(()) } else { Break(()) }
        })?;
        if flow.is_continue() {
            self.advance(end);
        }
        Ok(flow)
    }

    /// Moves on to `position`, unless that is not new.
    #[inline]
    fn advance(&mut self, position: Position) -> bool {
        if position <= self.to || position.offset <= self.first_offset {
            return false;
        }
        let size_bytes = self.open.bytes();
        let new_epoch = position.leader_epoch != self.to.leader_epoch;
        if size_bytes >= CHUNK_BYTES || (new_epoch && size_bytes > 0) {
            self.close(size_bytes);
        }
        self.to = position;
        true
    }

    fn close(&mut self, next_capacity_bytes: usize) {
        if self.to != self.from {
            let next = ChunkBuilder::with_capacity(next_capacity_bytes.min(2 * CHUNK_BYTES));
            let chunk = std::mem::replace(&mut self.open, next);
            self.chunks.push(chunk.finish(self.partition, self.from, self.to));
            self.from = self.to;
        }
    }
}
