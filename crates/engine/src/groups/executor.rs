//! Running an executor's groups: one transaction after another, in memory, on borrowed rows.

use std::ops::Range;

use bytes::Bytes;
use ledgerline_api::Application;
use ledgerline_api::erased::Effects;

use super::plan::{Change, Row, Use, Work};
use crate::codec::{Malformed, Put, Reader};
use crate::transaction::{Transaction, put_read_outcome};
use crate::{Data, Epoch, Name, Setup, Step};

/// The outcome of an event that writes a key which it did not declare as written at its home.
const DECLARED_DIFFERENTLY: &[u8] = br#""status":"rejected","reason":"undeclared_access","detail":"the event declares other keys once it has been packed and unpacked""#;

/// `events` holds a body for each of the work's lanes, and `lent` one for each of its lenders.
pub(super) fn execute(
    setup: &Setup,
    epoch: Epoch,
    work: &Work,
    events: &[Bytes],
    lent: &[Bytes],
) -> Result<Vec<Data>, Malformed> {
    let mut executor = Executor {
        application: &setup.application,
        uses: Reader(&work.uses),
        lenders: lent.iter().map(|body| Reader(body)).collect(),
        rows: Vec::with_capacity(work.uses.len()),
        values: Vec::with_capacity(3 * lent.iter().map(Bytes::len).sum::<usize>()),
        declared: Vec::new(),
        effects: Effects::default(),
    };
    let name = |step, to| Name { epoch, step, from: setup.node.shard.0, to };
    let mut all_outcomes = Vec::new();
    for (&(lane, count), body) in work.lanes.iter().zip(events) {
        let mut transactions = Reader(body);
        let mut outcomes = Vec::with_capacity(body.len());
        for _ in 0..count {
            executor.run(Transaction::read(&mut transactions)?, &mut outcomes)?;
        }
        all_outcomes.push(Data::new(name(Step::Outcomes, lane.0), outcomes));
    }
    // Rows go first, since the next epoch waits for them.
    let returns = work.lenders.iter().zip(executor.changes()).filter(|((_, returns), _)| *returns);
    let returns = returns.map(|((owner, _), body)| Data::new(name(Step::Return, owner.0), body));
    Ok(returns.chain(all_outcomes).collect())
}

struct Executor<'a> {
    application: &'a Application,
    uses: Reader<'a>,
    lenders: Vec<Reader<'a>>,
    rows: Vec<Borrowed>,
    /// The bytes of all rows.
    values: Vec<u8>,
    /// For each key of the running transaction, its row's number and how it may be changed.
    declared: Vec<(usize, Change)>,
    effects: Effects,
}

struct Borrowed {
    /// Where its value is; `None` if it is absent.
    value: Option<Range<usize>>,
    lender: u16,
    changed: bool,
    /// The sum of its credits, if that is what goes back.
    credit: Option<i64>,
}

impl Executor<'_> {
    #[inline]
    fn run(&mut self, transaction: Transaction, outcomes: &mut Vec<u8>) -> Result<(), Malformed> {
        self.find_rows()?;
        let Executor { application, rows, values, declared, effects, .. } = self;
        let row = |key: usize| rows[declared[key].0].value.clone().map(|place| &values[place]);
        let Transaction::Event(stream, packed) = transaction else {
            put_read_outcome(outcomes, (0..declared.len()).map(row));
            return Ok(());
        };
        if usize::from(stream.0) >= application.streams().len() {
            return Err(Malformed("an event is of an unknown stream"));
        }
        application.apply(stream, packed, declared.len(), &row, effects);
        let is_allowed = |key: usize| match declared[key].1 {
            Change::None => false,
            Change::Any => true,
            Change::Credit | Change::CreditApart => effects.credit(key).is_some(),
        };
        if !effects.writes().all(|(key, _)| is_allowed(key)) {
            outcomes.put_bytes(DECLARED_DIFFERENTLY);
            return Ok(());
        }
        for (key, value) in effects.writes() {
            let row = &mut rows[declared[key].0];
            row.changed = true;
            match effects.credit(key).filter(|_| declared[key].1 == Change::CreditApart) {
                Some(credit) => row.credit = Some(credit.wrapping_add(row.credit.unwrap_or(0))),
                None => row.value = value.map(|value| store(values, row.value.take(), value)),
            }
        }
        outcomes.put_bytes(effects.outcome());
        Ok(())
    }

    /// Works out which rows the next transaction declared.
    #[inline]
    fn find_rows(&mut self) -> Result<(), Malformed> {
        const NOT_LENT: Malformed = Malformed("the plan uses a row that was not lent");
        self.declared.clear();
        for _ in 0..self.uses.count()? {
            let Use { row, change } = Use::read(&mut self.uses)?;
            let number = match row {
                Row::Again(number) if number < self.rows.len() => number,
                Row::Again(_) => return Err(NOT_LENT),
                Row::NextFrom(lender) => {
                    let value = self.lenders.get_mut(lender).ok_or(NOT_LENT)?.optional()?;
                    let value = value.map(|value| store(&mut self.values, None, value));
                    self.rows.push(Borrowed {
                        value,
                        lender: lender as u16,
                        changed: false,
                        credit: None,
                    });
                    self.rows.len() - 1
                }
            };
            self.declared.push((number, change));
        }
        Ok(())
    }

    /// For each lender, its changed rows: how many lent rows to skip and whether a credit follows,
    /// and then that credit or the new value.
    fn changes(&self) -> impl Iterator<Item = Vec<u8>> {
        let share_bytes = self.values.len() / self.lenders.len().max(1);
        let blank = |_| (Vec::with_capacity(share_bytes), 0);
        let mut returns: Vec<(Vec<u8>, usize)> = self.lenders.iter().map(blank).collect();
        for row in &self.rows {
            let (body, skipped) = &mut returns[usize::from(row.lender)];
            if row.changed {
                body.put_count(std::mem::take(skipped) << 1 | usize::from(row.credit.is_some()));
                match row.credit {
                    Some(credit) => body.put_number(credit.cast_unsigned()),
                    None => body.put_optional(row.value.clone().map(|place| &self.values[place])),
                }
            } else {
                *skipped += 1;
            }
        }
        returns.into_iter().map(|(body, _)| body)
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
