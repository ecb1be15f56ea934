//! Running an executor's groups on several threads, with exactly the payloads of a serial run.
//!
//! ```text
//!                            .--> strand 0 --.
//! plan --> deal --> (rows) --+--> strand 1 --+--> join --> returns and outcomes
//!                            '--> strand 2 --'
//! ```
//!
//! A *strand* is some whole groups. Each is a job that reads all of the executor's transactions and
//! loans, runs its own, and passes over the rest. Strands share no written row, and so need no
//! lock while they run. Whichever ends last joins them.
//!
//! Nodes may use different numbers of strands, yet must cut the same [slices](super::slices) and
//! defer the same reads. So a strand gives up as soon as a serial run might have done either, or if
//! the guard holds one of its events. What the strands did is then dropped, and the slice is run
//! serially.

use super::executor::{Borrowing, Executor, Ran, Stretch};
use super::packing::Groups;
use super::plan::{RowRef, Use, Work};
use super::worked::{NOT_LENT, Worked};
use crate::codec::{Malformed, Put, Reader};
use crate::guard::Guard;
use crate::transaction::Transaction;
use crate::{Epoch, Setup};

/// Which strand runs each of an executor's transactions.
pub(crate) struct Deal {
    pub strands: u8,
    turns: Vec<Turn>,
}

#[derive(Clone, Copy)]
struct Turn {
    strand: u8,
    /// Whether it is the first to use a row that another strand reads too.
    borrows_for_others: bool,
}

/// What a strand has done, if it has run all of its transactions.
pub(crate) struct Strand {
    worked: Worked,
    /// For each stretch.
    ran: Vec<Ran>,
}

/// Whether an executor's work is large enough to be dealt out, and can end sooner for it. An epoch
/// lasts as long as its largest group, wherever that runs.
pub(crate) fn are_worthwhile(setup: &Setup, work: &Work, largest_group: u32) -> bool {
    work.is_planned
        && setup.settings.most_strands > 1
        && work.transactions() > setup.settings.strand_events
        && 3 * work.transactions() >= 4 * largest_group as usize
}

/// Whether the rows that have come leave room in the slice. If not, some are likely to be withheld.
pub(crate) fn have_room(setup: &Setup, borrowing: &Borrowing) -> bool {
    borrowing.bytes() <= setup.layout.limits.slice_bytes / 2
}

impl Deal {
    /// Finds the groups among the uses of so many transactions, and packs them into strands.
    pub fn new(setup: &Setup, transactions: usize, uses: &[u8]) -> Result<Deal, Malformed> {
        // For each row, its first user and whether any writes it. Then every later use of a row.
        let (mut rows, mut later_uses) = (Vec::with_capacity(uses.len()), Vec::new());
        let mut uses = Reader(uses);
        for transaction in 0..transactions as u32 {
            for _ in 0..uses.count()? {
                match Use::read(&mut uses)? {
                    Use { row: RowRef::NextFrom(_), writes } => rows.push((transaction, writes)),
                    Use { row: RowRef::Again(number), writes } => {
                        rows.get_mut(number).ok_or(NOT_LENT)?.1 |= writes;
                        later_uses.push((transaction, number));
                    }
                }
            }
        }
        let mut groups = Groups::new(transactions);
        for &(transaction, number) in &later_uses {
            let (first_user, is_written) = rows[number];
            if is_written {
                groups.join(transaction, first_user);
            }
        }
        let packing = groups.pack(setup.settings.most_strands.into(), setup.settings.strand_events);
        let turn = |&bin: &u16| Turn { strand: bin as u8, borrows_for_others: false };
        let mut turns: Vec<_> = packing.bin_of.iter().map(turn).collect();
        for (transaction, number) in later_uses {
            let strand = turns[transaction as usize].strand;
            let first = &mut turns[rows[number].0 as usize];
            first.borrows_for_others |= first.strand != strand;
        }
        Ok(Deal { strands: packing.bins as u8, turns })
    }

    /// Runs one strand, or gives up. A serial run then also finds whatever was malformed.
    pub(super) fn run(
        &self,
        strand: u8,
        (setup, guard): (&Setup, &dyn Guard),
        (epoch, stretches, uses): (Epoch, &[Stretch], &[u8]),
        borrowing: &Borrowing,
    ) -> Option<Strand> {
        // A serial run goes on while it has produced no more than a slice, so strands share that.
        let count = self.turns.iter().filter(|turn| turn.strand == strand).count();
        let share_of = |bytes: usize| bytes * count / self.turns.len();
        let mut room_bytes = share_of(setup.layout.limits.slice_bytes);
        let most_read_bytes = share_of(setup.layout.limits.read_bytes.saturating_sub(1));

        let mut executor = Executor::new((setup, guard), epoch, uses, borrowing).ok()?;
        let (mut turns, mut all_ran) = (self.turns.iter(), Vec::new());
        for stretch in stretches {
            let (mut transactions, mut ran) =
                (Reader(&stretch.transactions), executor.begin(stretch));
            for turn in turns.by_ref().take(stretch.count as usize) {
                let transaction = Transaction::read(&mut transactions).ok()?;
                if turn.strand != strand {
                    executor.pass_over(turn.strand, turn.borrows_for_others).ok()?;
                    continue;
                }
                let produced_bytes =
                    executor.run_one(stretch, transaction, strand, &mut ran).ok()??;
                room_bytes = room_bytes.checked_sub(produced_bytes)?;
                if executor.read_bytes > most_read_bytes {
                    return None;
                }
            }
            all_ran.push(ran);
        }
        Some(Strand { worked: executor.finish(), ran: all_ran })
    }

    /// Makes of all strands what a serial run would have left.
    pub(super) fn join(&self, strands: Vec<Strand>) -> Result<(Worked, Vec<Ran>), Malformed> {
        let (mut turns, mut all_ran) = (self.turns.iter(), Vec::new());
        for stretch in 0..strands[0].ran.len() {
            let parts = || strands.iter().map(|strand| &strand.ran[stretch]);
            let mut ran = Ran {
                count: parts().map(|part| part.count).sum(),
                outcomes: Vec::with_capacity(parts().map(|part| part.outcomes.len() + 8).sum()),
                weight: parts().map(|part| part.weight).sum(),
            };
            let mut outcomes: Vec<_> = parts().map(|part| Reader(&part.outcomes)).collect();
            for turn in turns.by_ref().take(ran.count as usize) {
                ran.outcomes.put_bytes(outcomes[usize::from(turn.strand)].bytes()?);
            }
            all_ran.push(ran);
        }
        let mut joined = Worked::default();
        for Strand { worked, .. } in strands {
            joined.strands.extend(worked.strands);
            joined.loans = worked.loans;
        }
        Ok((joined, all_ran))
    }
}
