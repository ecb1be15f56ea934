//! The reads that wait for a place in one lane's next batch.
//!
//! A client that waits asks again with a new ticket, and nobody says when it has given up. So the
//! newest reads go first, and the oldest are dropped when there are too many, when they are too
//! large, or when no client can still be waiting for them.

use std::collections::VecDeque;
use std::time::Duration;

use ledgerline_protocol::{Read, Ticket};

/// The most reads that wait, and the most in one batch.
pub(crate) const MOST_READS: usize = 4096;

/// A gateway has given up on a read by this time.
const ABANDONED_AFTER: Duration = Duration::from_secs(16);

/// How many reads are remembered that reached the log before they reached this replica.
const REMEMBERED_READS: usize = 256;

/// About what a key takes in memory beside its bytes: a vector, and the allocator's rounding.
const KEY_OVERHEAD_BYTES: usize = 40;

pub(crate) struct Reads {
    /// Newest first, each with the time when it came.
    waiting: VecDeque<(Read, Duration)>,
    memory_bytes: usize,
    most_memory_bytes: usize,
    /// A read can reach the log through a sibling before it reaches this replica.
    ordered: VecDeque<Ticket>,
}

impl Reads {
    pub fn new(most_memory_bytes: usize) -> Reads {
        let (waiting, ordered) = Default::default();
        Reads { waiting, memory_bytes: 0, most_memory_bytes, ordered }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn push(&mut self, read: Read, now: Duration) {
        if !self.ordered.contains(&read.ticket) {
            self.add(read, now);
        }
    }

    /// Removes the newest reads until they have this many bytes or keys; the last may go over.
    /// Returns them, and their bytes.
    pub fn take(&mut self, most_bytes: usize, most_keys: usize) -> (Vec<Read>, usize) {
        let (mut taken, mut bytes, mut keys) = (Vec::new(), 0, 0);
        while bytes <= most_bytes && keys <= most_keys {
            let Some(read) = self.remove(0) else { break };
            bytes += key_bytes(&read);
            keys += read.keys.len();
            taken.push(read);
        }
        (taken, bytes)
    }

    /// Undoes the latest [`Reads::take`], whose batch will not count.
    pub fn put_back(&mut self, reads: Vec<Read>, now: Duration) {
        reads.into_iter().rev().for_each(|read| self.add(read, now));
    }

    /// Drops what the order log now holds.
    pub fn handle_ordered(&mut self, ordered: &[Read]) {
        for Read { ticket, .. } in ordered {
            match self.waiting.iter().position(|(read, _)| read.ticket == *ticket) {
                Some(index) => drop(self.remove(index)),
                None => self.ordered.push_front(*ticket),
            }
        }
        self.ordered.truncate(REMEMBERED_READS);
    }

    pub fn drop_abandoned(&mut self, now: Duration) {
        while self.waiting.back().is_some_and(|(_, at)| *at + ABANDONED_AFTER <= now) {
            self.remove(self.waiting.len() - 1);
        }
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

fn key_bytes(read: &Read) -> usize {
    read.keys.iter().map(Vec::len).sum()
}

fn memory_bytes(read: &Read) -> usize {
    key_bytes(read) + read.keys.len() * KEY_OVERHEAD_BYTES
}
