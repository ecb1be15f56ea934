//! Running an executor's groups: one transaction after another, in memory, on borrowed rows.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use ledgerline_api::Application;
use ledgerline_api::erased::Effects;

use super::plan::{RowRef, Use, Work};
use super::shortcut::LoanReader;
use crate::codec::{Malformed, Put, Reader};
use crate::guard::{Call, CallKind, Guard, Origin, POISON, Ruling, Unfinished};
use crate::job::Product;
use crate::transaction::{Transaction, put_read_outcome};
use crate::{Data, Epoch, LaneId, Limits, Name, Setup, ShardId, Step};

const NOT_LENT: Malformed = Malformed("a row is used that was not lent");

/// The outcome of an event that writes a key which it did not declare as written at its home.
const DECLARED_DIFFERENTLY: &[u8] = br#""status":"rejected","reason":"undeclared_access","detail":"the event declares other keys once it has been packed and unpacked""#;

/// All that has come for an executor's work.
pub(super) struct Borrowing {
    /// A body for each of the work's lanes, and then one for each of its lenders.
    pub bodies: Vec<Bytes>,
    /// What executors of the epoch before have forwarded.
    pub forwards: BTreeMap<ShardId, Bytes>,
}

/// An executor's rows.
pub(crate) struct Worked {
    /// In order of first use.
    rows: Vec<Borrowed>,
    /// The bytes of all rows.
    values: Vec<u8>,
    /// For each lender, the numbers of its rows.
    loans: Vec<(ShardId, Vec<u32>)>,
}

pub(super) fn execute(
    setup: &Setup,
    epoch: Epoch,
    work: &Work,
    Borrowing { bodies, forwards }: &Borrowing,
    guard: &dyn Guard,
) -> Result<Product, Unfinished> {
    let (events, lent) = bodies.split_at(work.lanes.len());
    let owners = work.lenders.iter().map(|&(owner, _)| owner);
    let lenders = owners.clone().zip(lent).map(|(owner, it)| LoanReader::new(owner, it, forwards));
    let rows_each = work.uses.len() / lent.len().max(1);
    let mut executor = Executor {
        application: &setup.application,
        guard,
        uses: Reader(&work.uses),
        lenders: lenders.collect::<Result<_, _>>()?,
        worked: Worked {
            rows: Vec::with_capacity(work.uses.len()),
            values: Vec::with_capacity(4 * lent.iter().map(Bytes::len).sum::<usize>()),
            loans: owners.map(|owner| (owner, Vec::with_capacity(rows_each))).collect(),
        },
        declared: Vec::new(),
        effects: Effects::default(),
        limits: setup.layout.limits,
        read_bytes: 0,
    };
    let name = |step, to| Name { epoch, step, from: setup.node.shard.0, to };
    let mut all_outcomes = Vec::new();
    for (&(lane, count), body) in work.lanes.iter().zip(events) {
        let mut transactions = Reader(body);
        let mut outcomes = Vec::with_capacity(body.len());
        for _ in 0..count {
            executor.run((epoch, lane), Transaction::read(&mut transactions)?, &mut outcomes)?;
        }
        all_outcomes.push(Data::new(name(Step::Outcomes, lane.0), outcomes));
    }
    // Rows go first, since later epochs wait for them.
    let worked = executor.worked;
    let returning = work.lenders.iter().zip(&worked.loans).filter(|((_, returns), _)| *returns);
    let returns = returning
        .map(|(_, (owner, loan))| Data::new(name(Step::Return, owner.0), worked.changes(loan)));
    Ok(Product::Executed(returns.chain(all_outcomes).collect(), worked))
}

struct Executor<'a> {
    application: &'a Application,
    guard: &'a dyn Guard,
    uses: Reader<'a>,
    lenders: Vec<LoanReader<'a>>,
    worked: Worked,
    /// For each key of the running transaction, its row's number and whether it may be written.
    declared: Vec<(usize, bool)>,
    effects: Effects,
    limits: Limits,
    /// The size of the answers to reads so far.
    read_bytes: usize,
}

struct Borrowed {
    /// Where its value is; `None` if it is absent.
    value: Option<Range<usize>>,
    changed: bool,
}

impl Executor<'_> {
    #[inline]
    fn run(
        &mut self,
        batch: (Epoch, LaneId),
        transaction: Transaction,
        outcomes: &mut Vec<u8>,
    ) -> Result<(), Unfinished> {
        self.find_rows()?;
        let Executor {
            application,
            guard,
            worked: Worked { rows, values, .. },
            declared,
            effects,
            ..
        } = self;
        let row = |key: usize| rows[declared[key].0].value.clone().map(|place| &values[place]);
        let Transaction::Event(stream, parcel) = transaction else {
            let bytes: usize = (0..declared.len()).filter_map(row).map(<[u8]>::len).sum();
            if self.read_bytes >= self.limits.read_bytes && bytes > self.limits.small_read_bytes() {
                outcomes.put_bytes(&[]);
                return Ok(());
            }
            let start = outcomes.len();
            put_read_outcome(outcomes, (0..declared.len()).map(|key| (declared[key].0, row(key))));
            self.read_bytes += outcomes.len() - start;
            return Ok(());
        };
        if usize::from(stream.0) >= application.streams().len() {
            return Err(Malformed("an event is of an unknown stream").into());
        }
        let mut parcel = Reader(parcel);
        let origin @ Origin { partition, offset, .. } = Origin::read(stream, &mut parcel)?;
        let (id, event, keys) = (origin.call_id(batch, CallKind::Apply), parcel.0, declared.len());
        match guard.enter(&Call { id, partition, offset, event, keys, row: &row }) {
            Ruling::Run => application.apply(stream, event, keys, &row, effects),
            Ruling::Reject => {
                outcomes.put_bytes(POISON);
                return Ok(());
            }
            Ruling::Hold => return Err(Unfinished::Held),
        }
        guard.leave();
        if effects.writes().any(|(key, _)| !declared[key].1) {
            outcomes.put_bytes(DECLARED_DIFFERENTLY);
            return Ok(());
        }
        for (key, value) in effects.writes() {
            let row = &mut rows[declared[key].0];
            row.changed = true;
            row.value = value.map(|value| store(values, row.value.take(), value));
        }
        outcomes.put_bytes(effects.outcome());
        Ok(())
    }

    /// Works out which rows the next transaction declared.
    #[inline]
    fn find_rows(&mut self) -> Result<(), Malformed> {
        let Worked { rows, values, loans } = &mut self.worked;
        self.declared.clear();
        for _ in 0..self.uses.count()? {
            let Use { row, writes } = Use::read(&mut self.uses)?;
            let number = match row {
                RowRef::Again(number) if number < rows.len() => number,
                RowRef::Again(_) => return Err(NOT_LENT),
                RowRef::NextFrom(lender) => {
                    let value = self.lenders.get_mut(lender).ok_or(NOT_LENT)?.next_row()?;
                    let value = value.map(|value| store(values, None, value));
                    loans[lender].1.push(rows.len() as u32);
                    rows.push(Borrowed { value, changed: false });
                    rows.len() - 1
                }
            };
            self.declared.push((number, writes));
        }
        Ok(())
    }
}

impl Worked {
    /// Looks an owner's rows up by their place in its loan.
    pub(super) fn loan_of<'a>(
        &'a self,
        owner: ShardId,
    ) -> impl Fn(usize) -> Result<Option<&'a [u8]>, Malformed> {
        let loan = self.loans.iter().find(|(lender, _)| *lender == owner);
        move |place| {
            let number = loan.and_then(|(_, numbers)| numbers.get(place)).ok_or(NOT_LENT)?;
            Ok(self.value_of(&self.rows[*number as usize]))
        }
    }

    /// A loan's changed rows: how many lent rows to skip, and then the new value.
    fn changes(&self, loan: &[u32]) -> Vec<u8> {
        let mut body = Vec::with_capacity(3 * self.values.len() / (2 * self.loans.len()));
        let mut skipped = 0;
        for row in loan.iter().map(|&number| &self.rows[number as usize]) {
            if row.changed {
                body.put_count(std::mem::take(&mut skipped));
                body.put_optional(self.value_of(row));
            } else {
                skipped += 1;
            }
        }
        body
    }

    #[inline]
    fn value_of(&self, row: &Borrowed) -> Option<&[u8]> {
        row.value.clone().map(|place| &self.values[place])
    }
}

/// Puts a value where the old one was if it fits, and otherwise at the end.
#[inline]
fn store(values: &mut Vec<u8>, old: Option<Range<usize>>, value: &[u8]) -> Range<usize> {
    if let Some(old) = old.filter(|old| value.len() <= old.len()) {
        let place = old.start..old.start + value.len();
        values[place.clone()].copy_from_slice(value);
        return place;
    }
    values.extend_from_slice(value);
    values.len() - value.len()..values.len()
}
