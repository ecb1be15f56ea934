//! Applying an epoch's shared transactions on several threads, when the hub's one would not keep up.
//!
//! Transactions that are joined by a row which one of them may write form a group, and the groups are dealt
//! out to a few *parts*, each with a frame of its own. No payload shows whether or how that was done. So it
//! is each replica's own choice, and it is made only for a run that has to wait for its turn anyway.

use std::cmp::Reverse;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use ledgerline_protocol::codec::Malformed;
use ledgerline_protocol::{Epoch, LaneId, Spillable};

use super::Product;
use super::cells::{Kind, Mention};
use super::opened::Opened;
use super::runner::Runner;
use super::shared::Run;
use super::slice::Carrier;
use super::work::{CellNumbers, Work};
use crate::Setup;
use crate::guard::{Guard, Unfinished};

pub(super) const MOST_PARTS: usize = 4;
/// The part of a row that no transaction writes.
pub(super) const EVERY_PART: u8 = MOST_PARTS as u8;
/// Parts are not worth their joins if the largest group has more than so many eighths of the transactions.
const MOST_EIGHTHS: usize = 7;
const NOBODY: u32 = u32::MAX;

/// The part of each transaction, and of each cell that is not a transaction's own. By default there is one part, and both lists are empty.
#[derive(Default)]
pub(super) struct Parting {
    pub of_transaction: Vec<u8>,
    of_cell: Vec<u8>,
    more_parts: usize,
}

impl Parting {
    pub fn of(pieces: Vec<(LaneId, Spillable)>, cells: &CellNumbers) -> Result<Parting, Malformed> {
        let (mut writers, mut read) = (vec![NOBODY; cells.len()], Vec::new());
        let (mut groups, mut first_read) = (Groups::default(), None);
        Work::read(pieces, |transaction, mentions, _| {
            let own = groups.add();
            // Which reads are deferred depends on those before them.
            if !matches!(transaction, Opened::Event(..)) {
                groups.join(own, *first_read.get_or_insert(own));
            }
            transaction.each_access(
                #[inline(always)]
                |key, writes| {
                    let mention = Mention::read(mentions)?;
                    if mention.kind == Kind::Own {
                        return Ok(());
                    }
                    let cell = cells.for_key(key, mention.cell)?;
                    match writers[cell] {
                        NOBODY if writes => writers[cell] = own,
                        NOBODY => read.push((own, cell)),
                        writer => groups.join(own, writer),
                    }
                    Ok(())
                },
            )
        })?;
        for (reader, cell) in
            read.into_iter().filter(|_| !planted!("a-reader-runs-beside-a-later-writer"))
        {
            if writers[cell] != NOBODY {
                groups.join(reader, writers[cell]);
            }
        }
        let Some((parts, of_transaction)) = groups.deal() else { return Ok(Parting::default()) };
        let part_of =
            |writer: u32| of_transaction.get(writer as usize).copied().unwrap_or(EVERY_PART);
        Ok(Parting {
            of_cell: writers.into_iter().map(part_of).collect(),
            of_transaction,
            more_parts: parts - 1,
        })
    }

    pub fn parts(&self) -> usize {
        self.more_parts + 1
    }

    #[inline]
    pub fn of_cell(&self, cell: usize) -> u8 {
        self.of_cell.get(cell).copied().unwrap_or(0)
    }
}

/// For each transaction, an earlier one of its group, or itself if it is the first.
#[derive(Default)]
struct Groups(Vec<u32>);

impl Groups {
    #[inline]
    fn add(&mut self) -> u32 {
        self.0.push(self.0.len() as u32);
        self.0.len() as u32 - 1
    }

    #[inline]
    fn first_of(&mut self, mut member: u32) -> u32 {
        while self.0[member as usize] != member {
            self.0[member as usize] = self.0[self.0[member as usize] as usize];
            member = self.0[member as usize];
        }
        member
    }

    #[inline]
    fn join(&mut self, one: u32, other: u32) {
        let (one, other) = (self.first_of(one), self.first_of(other));
        self.0[one.max(other) as usize] = one.min(other);
    }

    /// How many parts are worth having, and each transaction's. The first part has the largest group.
    fn deal(self) -> Option<(usize, Vec<u8>)> {
        let Groups(mut firsts) = self;
        let mut sizes = vec![0_usize; firsts.len()];
        for member in 0..firsts.len() {
            firsts[member] = firsts[firsts[member] as usize];
            sizes[firsts[member] as usize] += 1;
        }
        let largest =
            sizes.iter().copied().max().filter(|&it| 8 * it <= MOST_EIGHTHS * firsts.len())?;
        let mut loads = vec![0; firsts.len().div_ceil(largest).min(MOST_PARTS)];
        // The small groups need no sorting to even out what the large ones leave.
        let (mut large, small): (Vec<_>, Vec<_>) = (0..firsts.len())
            .filter(|&first| sizes[first] > 0)
            .partition(|&first| 8 * sizes[first] > largest.max(firsts.len() / MOST_PARTS));
        large.sort_by_key(|&first| Reverse(sizes[first]));
        let mut parts = vec![0; firsts.len()];
        for first in large.into_iter().chain(small) {
            let part = (0..loads.len()).min_by_key(|&part| loads[part])?;
            loads[part] += sizes[first];
            parts[first] = part as u8;
        }
        Some((loads.len(), firsts.into_iter().map(|first| parts[first as usize]).collect()))
    }
}

/// A run whose parts are being applied. Any thread may take one, so none waits for a helper that is slow
/// to wake. The thread that ends the last goes on with the run.
#[derive(Clone)]
pub(crate) struct Fork {
    pub(super) epoch: Epoch,
    pub(super) parts: usize,
    room_bytes: usize,
    /// Each part's rows are carried over on its own thread.
    carrier: Arc<Carrier>,
    state: Arc<Mutex<Forked>>,
}

struct Forked {
    run: Option<Box<Run>>,
    /// Each with its number. The next to be taken is last.
    waiting: Vec<(usize, Runner)>,
    applied: Vec<Option<Runner>>,
}

impl Fork {
    pub(super) fn new(
        run: Box<Run>,
        (runners, carrier): (Vec<Runner>, Carrier),
        room_bytes: usize,
    ) -> Fork {
        let (epoch, parts) = (run.epoch(), runners.len());
        let applied = runners.iter().map(|_| None).collect();
        let waiting = runners.into_iter().enumerate().rev().collect();
        Fork {
            epoch,
            parts,
            room_bytes,
            carrier: carrier.into(),
            state: Arc::new(Forked { run: Some(run), waiting, applied }.into()),
        }
    }

    fn lock(&self) -> MutexGuard<'_, Forked> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Applies parts until none is left to take.
    pub(super) fn help(self, setup: &Setup, guard: &dyn Guard) -> Result<Product, Unfinished> {
        loop {
            let Some((part, mut runner)) = self.lock().waiting.pop() else {
                return Ok(Product::Nothing);
            };
            self.carrier.fill(part, &mut runner)?;
            runner.run((runner.len(), self.room_bytes), None, setup, guard)?;
            let mut forked = self.lock();
            forked.applied[part] = Some(runner);
            if let Some(runners) = super::take_all(&mut forked.applied) {
                let run = forked.run.take().expect("the parts end once");
                drop(forked);
                return run.join(runners, setup, guard);
            }
        }
    }
}
