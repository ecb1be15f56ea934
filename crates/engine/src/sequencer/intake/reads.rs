//! The intake for reads.
//!
//! A client that waits asks again with a new ticket, and nobody says when it has given up. So the
//! newest reads go first, and the oldest are dropped when there are too many, when they are too
//! large, or when no client can still be waiting for them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_protocol::{Read, Ticket};

use super::{Draft, Flow, Intake, Ordered, Shares, Turn, work_of};
use crate::context::Context;
use crate::sequencer::head::Head;

/// The most reads that wait, and the most in one batch.
pub(crate) const MOST_READS: usize = Read::MOST_IN_A_BATCH;

/// A gateway has given up on a read by this time.
const ABANDONED_AFTER: Duration = Duration::from_secs(16);

/// How many reads are remembered that reached the log before they reached this replica.
const REMEMBERED_READS: usize = 256;

/// About what a key takes in memory beside its bytes: a vector, and the allocator's rounding.
const KEY_OVERHEAD_BYTES: usize = 40;

/// The most that an epoch's pages can take, shared evenly among the lanes. Most take far
/// less, as each is charged for a last row of the largest size.
const MOST_PAGE_BYTES: usize = 128 << 20;

pub(crate) struct Reads {
    /// Newest first, each with the time when it came.
    waiting: VecDeque<(Read, Duration)>,
    memory_bytes: usize,
    most_memory_bytes: usize,
    /// A read can reach the log through a sibling before it reaches this replica.
    ordered: VecDeque<Ticket>,
    /// The reads of each batch under way, oldest first.
    under_way: VecDeque<Arc<[Read]>>,
}

impl Reads {
    pub fn new(most_memory_bytes: usize) -> Reads {
        let (waiting, ordered, under_way) = Default::default();
        Reads { waiting, memory_bytes: 0, most_memory_bytes, ordered, under_way }
    }

    pub fn push(&mut self, read: Read, now: Duration) {
        if !self.ordered.contains(&read.ticket) {
            self.add(read, now);
        }
    }

    /// Removes the newest reads until they have this many bytes, or their share of keys or pages; the
    /// last may go over. Returns them, and their bytes.
    fn take(
        &mut self,
        most_bytes: usize,
        shares: &mut Shares,
        context: &Context,
    ) -> (Vec<Read>, usize) {
        let most_keys = context.settings().batch_keys / 2;
        let most_page_bytes = MOST_PAGE_BYTES / usize::from(context.layout().lanes);
        let (mut taken, mut bytes, mut keys, mut page_bytes) = (Vec::new(), 0, 0, 0);
        let mut held = Vec::new();
        while bytes <= most_bytes && keys <= most_keys && page_bytes <= most_page_bytes {
            let is_held = |(read, _): &mut (Read, Duration)| !shares.may_take(Flow::of_read(read));
            held.extend(std::iter::from_fn(|| self.waiting.pop_front_if(is_held)));
            let Some(read) = self.remove(0) else { break };
            shares.note_taken(work_of(&read));
            bytes += key_bytes(&read);
            // A search has the hub fetch an entry for each row, and one more.
            let search = read.scan.as_ref().filter(|_| read.is_search);
            keys += read.keys.len() + search.map_or(0, |scan| 2 * scan.most_rows + 1);
            page_bytes += read.scan.as_ref().map_or(0, |scan| scan.largest_page_bytes());
            taken.push(read);
        }
        held.into_iter().rev().for_each(|waiting| self.waiting.push_front(waiting));
        (taken, bytes)
    }

    /// The newest read stays whatever its size, or it could never be answered.
    fn add(&mut self, read: Read, now: Duration) {
        self.memory_bytes += memory_bytes(&read);
        self.waiting.push_front((read, now));
        while self.waiting.len() > MOST_READS
            || (self.waiting.len() > 1 && self.memory_bytes > self.most_memory_bytes)
        {
            self.remove(self.waiting.len() - 1);
        }
    }

    fn remove(&mut self, index: usize) -> Option<Read> {
        let (read, _) = self.waiting.remove(index)?;
        self.memory_bytes -= memory_bytes(&read);
        Some(read)
    }
}

impl Intake for Reads {
    fn is_due(&self, turn: &Turn, _: &Context) -> bool {
        turn.takes_reads && !self.waiting.is_empty()
    }

    /// Reads get up to half of a batch.
    fn cut(&mut self, draft: &mut Draft, turn: &Turn, context: &mut Context) {
        if turn.takes_reads {
            let (reads, bytes) = self.take(draft.room.bytes / 2, &mut draft.shares, context);
            draft.reads = reads.into();
            draft.room.bytes = draft.room.bytes.saturating_sub(bytes);
        }
        self.under_way.push_back(draft.reads.clone());
    }

    fn handle_ordered(&mut self, ordered: Ordered, _: &mut Head, _: &mut Context) {
        self.under_way.pop_front_if(|_| ordered.is_ours);
        for Read { ticket, .. } in &ordered.batch.reads {
            match self.waiting.iter().position(|(read, _)| read.ticket == *ticket) {
                Some(index) => drop(self.remove(index)),
                None => self.ordered.push_front(*ticket),
            }
        }
        self.ordered.truncate(REMEMBERED_READS);
    }

    fn give_up_under_way(&mut self, now: Duration) {
        while let Some(lost) = self.under_way.pop_back() {
            lost.iter().rev().for_each(|read| self.add(read.clone(), now));
        }
    }

    fn advance(&mut self, context: &mut Context) {
        while self.waiting.back().is_some_and(|(_, at)| *at + ABANDONED_AFTER <= context.now) {
            self.remove(self.waiting.len() - 1);
        }
    }
}

fn key_bytes(read: &Read) -> usize {
    let bounds = read.scan.iter().flat_map(|scan| [&scan.start, &scan.end]);
    read.keys.iter().chain(bounds).map(Vec::len).sum()
}

fn memory_bytes(read: &Read) -> usize {
    key_bytes(read) + read.keys.len() * KEY_OVERHEAD_BYTES
}
