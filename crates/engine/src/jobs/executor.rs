//! Running an executor's groups: one transaction after another, in memory, on borrowed rows.
//!
//! It stops early at a transaction whose rows were withheld, or once it has produced a slice's
//! worth of rows and outcomes. [`slices`](super::slices) then goes on from there.

use std::collections::BTreeMap;

use bytes::Bytes;
use ledgerline_api::Application;
use ledgerline_api::erased::{Effects, StreamId};

use super::lending::{Lent, LoanReader};
use super::plan::Use;
use super::worked::{NOT_LENT, Worked};
use crate::codec::{Malformed, Put, Reader};
use crate::guard::{Call, CallKind, Guard, Origin, POISON, Ruling, Unfinished};
use crate::limits::KEY_OVERHEAD_BYTES;
use crate::transaction::{Transaction, put_read_outcome};
use crate::{Epoch, ExecutorId, LaneId, Limits, RangeId, Setup};

/// The outcome of an event whose rows are over [`Limits::transaction_bytes`].
pub(crate) const ROWS_TOO_LARGE: &[u8] = br#""status":"rejected","reason":"too_large","detail":"the rows that the event declares have more than 64 MiB in all""#;

/// Some consecutive transactions of one lane.
#[derive(Clone)]
pub(crate) struct Stretch {
    pub lane: LaneId,
    pub count: u32,
    pub transactions: Bytes,
}

/// The rows that have come for a slice.
#[derive(Default)]
pub(crate) struct Borrowing {
    /// A body from each lender.
    pub loans: Vec<(RangeId, Bytes)>,
    /// What executors of the epoch before have forwarded.
    pub forwards: BTreeMap<ExecutorId, Bytes>,
}

impl Borrowing {
    fn bytes(&self) -> usize {
        self.loans.iter().map(|(_, loan)| loan).chain(self.forwards.values()).map(Bytes::len).sum()
    }
}

/// What one stretch came to.
#[derive(Default)]
pub(crate) struct Ran {
    /// How many of its transactions have run.
    pub count: u32,
    pub outcomes: Vec<u8>,
    /// The bytes of the rows and outcomes of its events.
    pub weight: usize,
}

pub(crate) struct Executor<'a> {
    application: &'a Application,
    guard: &'a dyn Guard,
    limits: Limits,
    epoch: Epoch,
    uses: Reader<'a>,
    lenders: Vec<LoanReader<'a>>,
    rows: Worked,
    /// For each key of the running transaction, its row's number.
    declared: Vec<usize>,
    effects: Effects,
    /// The slice is over once its rows and outcomes take more than this.
    most_bytes: usize,
    outcome_bytes: usize,
    has_withheld_rows: bool,
    /// What the reads that were answered have taken so far, in all slices of the epoch.
    pub read_bytes: usize,
}

impl<'a> Executor<'a> {
    pub fn new(
        (setup, guard): (&'a Setup, &'a dyn Guard),
        epoch: Epoch,
        uses: &'a [u8],
        borrowing @ Borrowing { loans, forwards }: &'a Borrowing,
    ) -> Result<Executor<'a>, Malformed> {
        let lenders = loans.iter().map(|(owner, loan)| LoanReader::new(*owner, loan, forwards));
        let lent_bytes = borrowing.bytes();
        let most_bytes = lent_bytes + setup.layout.limits.slice_bytes;
        let owners = loans.iter().map(|(owner, _)| *owner);
        Ok(Executor {
            application: &setup.application,
            guard,
            limits: setup.layout.limits,
            epoch,
            uses: Reader(uses),
            lenders: lenders.collect::<Result<_, _>>()?,
            rows: Worked::new(owners, uses.len(), most_bytes.min(4 * lent_bytes)),
            declared: Vec::new(),
            effects: Effects::default(),
            most_bytes,
            outcome_bytes: 0,
            has_withheld_rows: false,
            read_bytes: 0,
        })
    }

    /// Runs as many of the transactions as it can. If that is not all, the slice is over.
    pub fn run(&mut self, stretch: &Stretch) -> Result<Ran, Unfinished> {
        let mut transactions = Reader(&stretch.transactions);
        let mut ran = Ran { outcomes: Vec::with_capacity(transactions.0.len()), ..Ran::default() };
        while ran.count < stretch.count && self.has_room(&ran) {
            let before = self.bytes(&ran);
            let has_rows = self.find_rows()?;
            match Transaction::read(&mut transactions)? {
                Transaction::Read(_) if self.read(has_rows, &mut ran.outcomes) => {}
                Transaction::DeferredRead => ran.outcomes.put_bytes(&[]),
                Transaction::Event(stream, parcel) if has_rows => {
                    self.apply(stretch, stream, parcel, &mut ran.outcomes)?;
                    ran.weight += self.bytes(&ran) - before;
                }
                Transaction::Read(_) | Transaction::Event(..) => break,
                Transaction::Undeclared(..) => {
                    return Err(Malformed("an undeclared event was planned").into());
                }
            }
            ran.count += 1;
        }
        self.outcome_bytes += ran.outcomes.len();
        Ok(ran)
    }

    pub fn finish(self) -> Worked {
        self.rows
    }

    #[inline]
    fn bytes(&self, ran: &Ran) -> usize {
        self.rows.bytes() + self.outcome_bytes + ran.outcomes.len()
    }

    #[inline]
    fn has_room(&self, ran: &Ran) -> bool {
        self.bytes(ran) <= self.most_bytes && ran.outcomes.len() <= self.limits.slice_bytes
    }

    /// The size of the running transaction's rows.
    fn declared_bytes(&self) -> usize {
        let values = self.declared.iter().filter_map(|&row| self.rows.get(row));
        values.map(<[u8]>::len).sum()
    }

    /// Answers or defers a read, and says whether it could.
    fn read(&mut self, has_rows: bool, outcomes: &mut Vec<u8>) -> bool {
        let is_small = has_rows && self.declared_bytes() <= self.limits.small_read_bytes();
        if self.read_bytes >= self.limits.read_bytes && !is_small {
            outcomes.put_bytes(&[]);
            return true;
        }
        if has_rows {
            let start = outcomes.len();
            let rows = self.declared.iter().map(|&row| (row, self.rows.get(row)));
            put_read_outcome(outcomes, rows);
            self.read_bytes += outcomes.len() - start + self.declared.len() * KEY_OVERHEAD_BYTES;
        }
        has_rows
    }

    #[inline]
    fn apply(
        &mut self,
        stretch: &Stretch,
        stream: StreamId,
        parcel: &[u8],
        outcomes: &mut Vec<u8>,
    ) -> Result<(), Unfinished> {
        let most_bytes = self.limits.transaction_bytes;
        // The first test spares nearly every event the sum.
        if self.rows.bytes() > most_bytes && self.declared_bytes() > most_bytes {
            outcomes.put_bytes(ROWS_TOO_LARGE);
            return Ok(());
        }
        let Executor { application, guard, declared, effects, rows, .. } = self;
        if usize::from(stream.0) >= application.streams().len() {
            return Err(Malformed("an event is of an unknown stream").into());
        }
        let row = |key: usize| rows.get(declared[key]);
        let mut parcel = Reader(parcel);
        let origin @ Origin { partition, offset, .. } = Origin::read(stream, &mut parcel)?;
        let id = origin.call_id((self.epoch, stretch.lane), CallKind::Apply);
        let (event, keys) = (parcel.0, declared.len());
        match guard.enter(&Call { id, partition, offset, event, keys, row: &row }) {
            Ruling::Run => application.apply(stream, event, keys, &row, effects),
            Ruling::Reject => {
                outcomes.put_bytes(POISON);
                return Ok(());
            }
            Ruling::Hold => return Err(Unfinished::Held),
        }
        guard.leave();
        effects.writes().for_each(|(key, value)| rows.set(declared[key], value));
        outcomes.put_bytes(effects.outcome());
        Ok(())
    }

    /// Works out which rows the next transaction declared, and says whether they are all here.
    #[inline]
    fn find_rows(&mut self) -> Result<bool, Malformed> {
        self.declared.clear();
        for _ in 0..self.uses.count()? {
            let number = match Use::read(&mut self.uses)? {
                Use::Again(number) if number < self.rows.len() => number,
                Use::Again(_) => return Err(NOT_LENT),
                Use::NextFrom(lender) => {
                    let lent = self.lenders.get_mut(lender).ok_or(NOT_LENT)?.next_row()?;
                    self.has_withheld_rows |= matches!(lent, Lent::Withheld);
                    self.rows.add(lender, lent)
                }
            };
            self.declared.push(number);
        }
        let is_here = |&row: &usize| !self.rows.is_withheld(row);
        Ok(!self.has_withheld_rows || self.declared.iter().all(is_here))
    }
}
