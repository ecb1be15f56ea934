//! Running an executor's groups: one transaction after another, in memory, on borrowed rows.
//!
//! It stops early at a transaction whose rows were withheld, or once it has produced a slice's
//! worth of rows and outcomes. [`slices`](crate::executor::slices) then goes on from there. A large group may
//! run on several [`tracks`](crate::executor::tracks) instead.

use std::collections::BTreeMap;

use ledgerline_api::erased::{Effects, Metadata, Outcome, StreamId};
use ledgerline_protocol::codec::{Malformed, Put, Reader};
use ledgerline_protocol::limits::KEY_OVERHEAD_BYTES;
use ledgerline_protocol::spilled::Opened;
use ledgerline_protocol::{Epoch, ExecutorId, LaneId, Limits, RangeId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Setup;
use crate::executor::worked::{NOT_LENT, Worked};
use crate::guard::{Call, CallKind, Guard, Origin, POISON, Ruling, Unfinished};
use crate::owner::lending::{Lent, LoanReader};
use crate::planner::plan::Use;
use crate::transaction::{Transaction, put_read_outcome};

/// The outcome of an event whose rows are over [`Limits::transaction_bytes`].
const ROWS_TOO_LARGE: Outcome = Outcome::rejected(
    "too_large",
    br#""detail":"the rows that the event declares have more than 64 MiB in all""#,
);

/// Some consecutive transactions of one lane.
#[derive(Clone)]
pub(crate) struct Stretch {
    pub lane: LaneId,
    pub count: u32,
    pub transactions: Opened,
}

/// The rows that have come for a slice.
#[derive(Default)]
pub(crate) struct Borrowing {
    /// A body from each lender.
    pub loans: Vec<(RangeId, Opened)>,
    /// What executors of the epoch before have forwarded.
    pub forwards: BTreeMap<ExecutorId, Opened>,
}

impl Borrowing {
    pub(crate) fn bytes(&self) -> usize {
        self.loans
            .iter()
            .map(|(_, loan)| loan)
            .chain(self.forwards.values())
            .map(|it| it.len())
            .sum()
    }

    /// Checks, after a slice has run, whatever of its input is spilled.
    pub(crate) fn check(&self, stretches: &[Stretch]) {
        let rows = self.loans.iter().map(|(_, loan)| loan).chain(self.forwards.values());
        let events = stretches.iter().map(|stretch| &stretch.transactions);
        rows.chain(events).for_each(Opened::check_again);
    }

    pub(crate) fn lenders(&self) -> impl ExactSizeIterator<Item = RangeId> {
        self.loans.iter().map(|(owner, _)| *owner)
    }

    pub(crate) fn readers(&self) -> Result<Vec<LoanReader<'_>>, Malformed> {
        self.loans
            .iter()
            .map(|(owner, loan)| LoanReader::new(*owner, loan, &self.forwards))
            .collect()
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
    /// The sum of its transactions' [digests](Runner::writes).
    pub writes: u128,
}

/// On whose behalf, and under which guard, a thread calls the application.
#[derive(Clone, Copy)]
pub(crate) struct Caller<'a> {
    pub setup: &'a Setup,
    pub guard: &'a dyn Guard,
    pub epoch: Epoch,
}

pub(crate) struct Executor<'a> {
    caller: Caller<'a>,
    uses: Reader<'a>,
    lenders: Vec<LoanReader<'a>>,
    pub runner: Runner,
    /// The slice is over once its rows and outcomes take more than this.
    most_bytes: usize,
    outcome_bytes: usize,
    has_withheld_rows: bool,
}

impl<'a> Executor<'a> {
    pub fn new(
        caller: Caller<'a>,
        uses: &'a [u8],
        borrowing: &'a Borrowing,
    ) -> Result<Executor<'a>, Malformed> {
        let lent_bytes = borrowing.bytes();
        let most_bytes = lent_bytes + caller.setup.layout.limits.slice_bytes;
        let rows = Worked::new(borrowing.lenders(), uses.len(), most_bytes.min(4 * lent_bytes));
        Ok(Executor {
            caller,
            uses: Reader(uses),
            lenders: borrowing.readers()?,
            runner: Runner::new(rows),
            most_bytes,
            outcome_bytes: 0,
            has_withheld_rows: false,
        })
    }

    /// Runs as many of the transactions as it can. If that is not all, the slice is over.
    pub fn run(&mut self, stretch: &Stretch) -> Result<Ran, Unfinished> {
        let mut transactions = Reader(&stretch.transactions);
        let mut ran = Ran { outcomes: Vec::with_capacity(transactions.0.len()), ..Ran::default() };
        while ran.count < stretch.count && self.has_room(&ran) {
            let before = self.bytes(&ran);
            let has_rows = self.find_rows()?;
            let next = (stretch.lane, Transaction::read(&mut transactions)?);
            if !self.runner.run(self.caller, next, has_rows, &mut ran.outcomes)? {
                break;
            }
            if matches!(next.1, Transaction::Event(..)) {
                ran.weight += self.bytes(&ran) - before;
            }
            ran.writes = ran.writes.wrapping_add(std::mem::take(&mut self.runner.writes));
            ran.count += 1;
        }
        self.outcome_bytes += ran.outcomes.len();
        Ok(ran)
    }

    #[inline]
    fn bytes(&self, ran: &Ran) -> usize {
        self.runner.rows.bytes() + self.outcome_bytes + ran.outcomes.len()
    }

    #[inline]
    fn has_room(&self, ran: &Ran) -> bool {
        let slice_bytes = self.caller.setup.layout.limits.slice_bytes;
        self.bytes(ran) <= self.most_bytes && ran.outcomes.len() <= slice_bytes
            || planted!("outcomes-never-end-a-slice") && ran.count > 0
    }

    /// Works out which rows the next transaction declared, and says whether they are all here.
    #[inline]
    fn find_rows(&mut self) -> Result<bool, Malformed> {
        self.runner.declared.clear();
        for _ in 0..self.uses.count()? {
            let number = match Use::read(&mut self.uses)?.0 {
                Use::Again(number) if number < self.runner.rows.len() => number,
                Use::Again(_) => return Err(NOT_LENT),
                Use::NextFrom(lender) => {
                    let lent = self.lenders.get_mut(lender).ok_or(NOT_LENT)?.next_row()?;
                    self.has_withheld_rows |= matches!(lent, Lent::Withheld);
                    self.runner.rows.add(lender, lent)
                }
            };
            self.runner.declared.push(number);
        }
        let is_here = |&row: &usize| !self.runner.rows.is_withheld(row);
        let most = if planted!("a-withheld-row-is-absent") { 2 } else { usize::MAX };
        Ok(!self.has_withheld_rows || self.runner.declared.iter().take(most).all(is_here))
    }
}

/// Runs one transaction at a time on the rows that it holds.
#[derive(Default)]
pub(crate) struct Runner {
    pub rows: Worked,
    /// For each key of the next transaction, its row's number.
    pub declared: Vec<usize>,
    effects: Effects,
    /// The next event's rows were found to be over the limit, and were not borrowed.
    pub is_oversized: bool,
    /// What the reads that were answered have taken so far, in all slices of the epoch.
    pub read_bytes: usize,
    /// A digest of the rows that the last transaction changed, for the caller to take. It goes by
    /// their values and the event's position, so it does not depend on how the epoch was planned.
    /// Its upper half also goes by their keys.
    pub writes: u128,
}

impl Runner {
    pub fn new(rows: Worked) -> Runner {
        Runner { rows, ..Runner::default() }
    }

    /// Appends a transaction's outcome, unless that needs rows which it lacks. Says whether it did.
    #[inline]
    pub fn run(
        &mut self,
        caller: Caller,
        (lane, transaction): (LaneId, Transaction),
        has_rows: bool,
        outcomes: &mut Vec<u8>,
    ) -> Result<bool, Unfinished> {
        match transaction {
            Transaction::Read(_) => {
                return Ok(self.read(&caller.setup.layout.limits, has_rows, outcomes));
            }
            Transaction::DeferredRead => outcomes.put_bytes(&[]),
            Transaction::Event(..) if !has_rows => return Ok(false),
            Transaction::Event(stream, parcel) => {
                self.apply(caller, (lane, stream), parcel, outcomes)?;
            }
            Transaction::Undeclared(..) => {
                return Err(Malformed("an undeclared event was planned").into());
            }
        }
        Ok(true)
    }

    /// The size of the running transaction's rows.
    fn declared_bytes(&self) -> usize {
        let values = self.declared.iter().filter_map(|&row| self.rows.get(row));
        values.map(<[u8]>::len).sum()
    }

    /// Answers or defers a read, and says whether it could.
    fn read(&mut self, limits: &Limits, has_rows: bool, outcomes: &mut Vec<u8>) -> bool {
        let is_small = has_rows && self.declared_bytes() <= limits.small_read_bytes();
        if self.read_bytes >= limits.read_bytes && !is_small {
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
        Caller { setup, guard, epoch }: Caller,
        (lane, stream): (LaneId, StreamId),
        parcel: &[u8],
        outcomes: &mut Vec<u8>,
    ) -> Result<(), Unfinished> {
        let most_bytes = setup.layout.limits.transaction_bytes;
        // The first test spares nearly every event the sum.
        let most_declared = if planted!("a-size-depends-on-neighbours") { 0 } else { most_bytes };
        let is_oversized = self.is_oversized
            || self.rows.bytes() > most_bytes && self.declared_bytes() > most_declared;
        let (application, Runner { declared, effects, rows, writes, .. }) =
            (&setup.application, self);
        if usize::from(stream.0) >= application.streams().len() {
            return Err(Malformed("an event is of an unknown stream").into());
        }
        let row = |key: usize| rows.get(declared[key]);
        let mut parcel = Reader(parcel);
        let origin @ Origin { partition, offset, .. } = Origin::read(stream, &mut parcel)?;
        let id = origin.call_id((epoch, lane), CallKind::Apply);
        let (event, keys) = (parcel.0, declared.len());
        let call =
            Call { id, partition, offset, event, metadata: &Metadata::NONE, keys, row: &row };
        match (!is_oversized).then(|| guard.enter(&call)) {
            Some(Ruling::Run) => {
                application.apply(stream, event, keys, &row, effects);
                if !guard.leave() {
                    return Err(Unfinished::Held);
                }
            }
            Some(Ruling::Hold) => return Err(Unfinished::Held),
            _ if planted!("the-engine-rejects-a-paid-id") => {
                let rejection = if is_oversized { ROWS_TOO_LARGE } else { POISON };
                application.reject(stream, event, rejection, &|_| None, effects);
            }
            Some(Ruling::Reject) => application.reject(stream, event, POISON, &row, effects),
            None => application.reject(stream, event, ROWS_TOO_LARGE, &row, effects),
        }
        for (key, value) in effects.writes() {
            if rows.get(declared[key]) != value {
                let seed = id.position << 1 | u64::from(value.is_some());
                let of_value = xxh3_64_with_seed(value.unwrap_or_default(), seed);
                let of_key = xxh3_64_with_seed(effects.key(key), of_value);
                *writes = writes.wrapping_add(u128::from(of_key) << 64 | u128::from(of_value));
            }
            rows.set(declared[key], value);
        }
        outcomes.put_bytes(effects.outcome().0);
        Ok(())
    }
}
