//! Cuts what was fetched from one source partition into chunks.
//!
//! What becomes of an offset depends only on the bytes of its batch. So replicas agree on it,
//! wherever their fetches and chunks begin and end.

use std::ops::ControlFlow::{self, Break, Continue};
use std::ops::Range;

use ledgerline_api::erased::EventPayload;
use ledgerline_kafka::{self as kafka, Batch, Batches, Ending, Fetched, Landmark, Scratch};
use ledgerline_protocol::{Chunk, ChunkBuilder, Metadata, Partition, Position, Trail};

const CHUNK_BYTES: usize = 256 << 10;
/// How much a short cut decompresses, counting what it passes over.
const SHORT_CUT_BYTES: u64 = 16 << 20;
/// How many bytes each unreadable offset of a faulty batch counts for.
const UNREADABLE_BYTES: u64 = 16;

/// How much a cut may decompress.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Effort {
    /// A few milliseconds' worth, even if that yields no record.
    Short,
    /// Whatever it takes to get further, which can be gigabytes.
    Long,
}

/// Whether a reader at this position may go on without these offsets, which hold no records.
pub type MayPass<'a> = dyn Fn(Position, &Range<i64>) -> bool + 'a;

/// Builds the chunks that lead on from a position. A chunk never spans two leader epochs.
pub struct Cutter<'a> {
    partition: Partition,
    /// A fetch brings whole batches, so it may hold records before the one that it asked for.
    first_offset: i64,
    /// The leader epoch of what came before the fetch in the same log, if that is known.
    first_epoch: Option<i32>,
    /// Where the open chunk starts. It has come to `cut.to`.
    from: Position,
    open: ChunkBuilder,
    cut: Cut,
    read_bytes: u64,
    /// Even one batch can expand to gigabytes. What lies beyond this much is fetched again.
    most_bytes: u64,
    may_pass: &'a MayPass<'a>,
}

/// What a fetch held.
pub struct Cut {
    pub chunks: Vec<Chunk>,
    /// Where the last chunk ends.
    pub to: Position,
    pub rest: Rest,
    /// The first offsets that were unreadable, and why.
    pub fault: Option<(Range<i64>, &'static str)>,
}

impl Cut {
    /// Gives each chunk's end the trail that leads there from the cut's start.
    fn lay_trail(&mut self, fetched: &Fetched, mut trail: Trail) {
        let batches = Batches::new(&fetched.bytes).flatten();
        let mut landmarks = batches.filter_map(|batch| Landmark::of(&batch)).peekable();
        for chunk in &mut self.chunks {
            chunk.from.trail = trail;
            let is_passed = |it: &Landmark| Position::new(it.leader_epoch, it.offset) < chunk.to;
            while let Some(landmark) = landmarks.next_if(is_passed) {
                trail.note(landmark.into());
            }
            chunk.to.trail = trail;
        }
        self.to.trail = trail;
    }
}

/// What is left of a fetch after its cut.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Rest {
    /// Nothing, and the next fetch starts at `next`.
    Nothing { next: kafka::Position },
    /// More than the effort allowed.
    Unread,
    /// It starts with a gap, or with something that this build cannot read.
    Obstacle,
    /// It starts with a transaction's record at this offset, which may not be read yet.
    Transaction { offset: i64 },
    /// It starts with a batch at this offset whose leader epoch is lower than the one before it.
    EpochFalls { offset: i64 },
}

impl<'a> Cutter<'a> {
    /// Cuts the committed records after `from`, up to the first gap that may not be passed, or up to
    /// the batch of a transaction that begins at `doubted`.
    pub fn cut(
        partition: Partition,
        from: Position,
        (fetched, doubted): (&Fetched, Option<i64>),
        scratch: &mut Scratch,
        (effort, most_bytes): (Effort, u64),
        may_pass: &'a MayPass<'a>,
    ) -> Cut {
        let gap = fetched.gaps().find(|gap| !may_pass(from, gap));
        let gap = gap.map(|gap| (gap.start, Rest::Obstacle));
        let transaction = doubted.map(|offset| (offset, Rest::Transaction { offset }));
        let stop = gap.into_iter().chain(transaction).min_by_key(|(offset, _)| *offset);
        let before_stop = stop.map(|(offset, rest)| (fetched.before(offset), rest));
        let (fetched, rest) = match &before_stop {
            Some((before_stop, rest)) => (before_stop, *rest),
            None => (fetched, Rest::Nothing { next: fetched.next }),
        };
        let open = ChunkBuilder::with_capacity(fetched.bytes.len().min(CHUNK_BYTES));
        let kafka::Position { offset: first_offset, leader_epoch: first_epoch } = fetched.from;
        let cut = Cut { chunks: Vec::new(), to: from, rest, fault: None };
        let mut cutter = Self {
            partition,
            first_offset,
            first_epoch,
            from,
            open,
            cut,
            read_bytes: 0,
            most_bytes,
            may_pass,
        };
        let mut budget_bytes = if effort == Effort::Short { SHORT_CUT_BYTES } else { u64::MAX };
        let flow = fetched.committed().try_for_each(|batch| match batch {
            Ok(batch) => cutter.add(&batch, scratch, &mut budget_bytes),
            // The consumer has already verified these batches, so an error here means that the
            // node's memory corrupted them. Fetch them again.
            Err(_) => Break(Rest::Obstacle),
        });
        match flow {
            Break(rest) => cutter.cut.rest = rest,
            Continue(()) if fetched.next == fetched.from => {}
            Continue(()) => {
                let leader_epoch = cutter.epoch_of(fetched.next.leader_epoch.unwrap_or(-1));
                cutter.advance(Position::new(leader_epoch, fetched.next.offset));
            }
        }
        cutter.close(0);
        cutter.cut.lay_trail(fetched, from.trail);
        cutter.cut
    }

    fn add(
        &mut self,
        batch: &Batch<'_>,
        scratch: &mut Scratch,
        budget_bytes: &mut u64,
    ) -> ControlFlow<Rest> {
        let leader_epoch = match self.is_read_last(batch) {
            true => self.cut.to.leader_epoch,
            false => self.epoch_of(batch.leader_epoch()),
        };
        let at = |offset| Position::new(leader_epoch, offset);
        // Such a batch would pass for one that is ordered already.
        if leader_epoch < self.cut.to.leader_epoch
            && batch.end_offset() > self.cut.to.offset
            && (self.read_bytes > 0 || self.first_epoch.is_none_or(|first| leader_epoch < first))
        {
            return Break(Rest::EpochFalls { offset: batch.base_offset() });
        }
        if at(batch.end_offset()) <= self.cut.to {
            return Continue(());
        }
        // A hold must begin exactly at this batch, and not at the aborted ones before it.
        if let Some(first) = batch.first_offset() {
            self.advance(at(first));
        }
        let mut next_offset = match leader_epoch == self.cut.to.leader_epoch {
            true => self.first_offset.max(self.cut.to.offset),
            false => self.first_offset,
        };
        let mut rest = Rest::Unread;
        let ending = batch.read_within(scratch, next_offset, budget_bytes, |record| {
            self.pass(next_offset..record.offset).map_break(|obstacle| rest = obstacle)?;
            next_offset = record.offset + 1;
            self.advance(at(next_offset));
            let payload = match record.skipped_value_bytes {
                None => record.value.map_or(EventPayload::Null, EventPayload::Value),
                Some(bytes) => EventPayload::Oversized { bytes },
            };
            let (time_ms, key, raw_headers) =
                (batch.time_of(&record), record.key, record.raw_headers());
            let metadata = Metadata { time_ms, key, raw_headers, is_cut: record.is_giant };
            self.open.push_record(record.offset, payload, Some(metadata));
            self.count(record.size_bytes)
        });
        match ending {
            Err(_) => return Break(Rest::Obstacle),
            Ok(Ending::Paused) => return Break(rest),
            Ok(Ending::Complete) => self.pass(next_offset..batch.end_offset())?,
            Ok(Ending::Fault { offset, why }) => {
                let unreadable = offset.max(next_offset)..batch.end_offset();
                self.cut.fault.get_or_insert((unreadable.clone(), why));
                for offset in unreadable {
                    self.advance(at(offset + 1));
                    self.open.push_unreadable(offset);
                    self.count(UNREADABLE_BYTES).map_break(|()| Rest::Unread)?;
                }
            }
        }
        self.advance(at(batch.end_offset()));
        Continue(())
    }

    /// Whether this is the batch that the cut starts in or after, now under a later leader epoch.
    /// Damage does that, and so does a producer that repeats a batch which Kafka has lost.
    fn is_read_last(&self, batch: &Batch<'_>) -> bool {
        let Position { leader_epoch, offset, trail } = &self.cut.to;
        batch.leader_epoch() > *leader_epoch
            && batch.base_offset() < *offset
            && Landmark::of(batch)
                .is_some_and(|it| trail.last() == Some(&(*leader_epoch, it.offset, it.checksum)))
    }

    /// Messages of the old formats have no leader epoch, and must not sort before what they follow.
    /// Nor must a batch that follows the newest landmark: the reader has checked that it is in the
    /// same log, so one of the two epochs is damaged, and the records are good whichever it is.
    fn epoch_of(&self, leader_epoch: i32) -> i32 {
        let Position { leader_epoch: own, trail, .. } = &self.cut.to;
        let follows_landmark = trail.last().is_some_and(|newest| newest.0 == *own);
        if leader_epoch < 0 || follows_landmark { leader_epoch.max(*own) } else { leader_epoch }
    }

    #[inline]
    fn count(&mut self, size_bytes: u64) -> ControlFlow<()> {
        self.read_bytes += size_bytes;
        if self.read_bytes < self.most_bytes { Continue(()) } else { Break(()) }
    }

    #[inline]
    fn pass(&self, gap: Range<i64>) -> ControlFlow<Rest> {
        match gap.is_empty() || (self.may_pass)(self.cut.to, &gap) {
            true => Continue(()),
            false => Break(Rest::Obstacle),
        }
    }

    /// Moves on to `position`, unless that is not new.
    #[inline]
    fn advance(&mut self, position: Position) {
        if position <= self.cut.to || position.offset <= self.first_offset {
            return;
        }
        let size_bytes = self.open.bytes();
        let new_epoch = position.leader_epoch != self.cut.to.leader_epoch;
        if size_bytes >= CHUNK_BYTES || (new_epoch && size_bytes > 0) {
            self.close(size_bytes);
        }
        (self.cut.to.leader_epoch, self.cut.to.offset) = (position.leader_epoch, position.offset);
    }

    fn close(&mut self, next_capacity_bytes: usize) {
        if self.cut.to != self.from {
            let next = ChunkBuilder::with_capacity(next_capacity_bytes.min(2 * CHUNK_BYTES));
            let chunk = std::mem::replace(&mut self.open, next);
            self.cut.chunks.push(chunk.finish(self.partition, self.from, self.cut.to));
            self.from = self.cut.to;
        }
    }
}
