//! An owner's part in each epoch: reserve rows ahead, lend them, and take them back once their
//! executors have run.
//!
//! This is where epochs wait for each other. An epoch lends only when the one before has had its
//! rows returned, or with [row forwarding](crate::jobs::forwarding), the one before that. An
//! executor that needs several [slices](crate::jobs::slices) gets the later ones only once its
//! epoch is the oldest.

use std::collections::{BTreeMap, VecDeque};

use ledgerline_api::erased::LedgerTime;

use super::loan::Loan;
use crate::codec::Malformed;
use crate::exchange::Gather;
use crate::jobs::forwarding::Away;
use crate::jobs::plan::Plan;
use crate::shard::Shard;
use crate::{Epoch, Name, Payload, Step, Stop};

pub(super) struct Owner {
    /// The last epoch whose rows have all come back.
    pub returned: Epoch,
    /// Epochs whose loans have no cells yet.
    planned: BTreeMap<Epoch, Lending>,
    /// For epochs that have no plan yet, the loans of a speculative plan that are still to be
    /// fetched.
    speculated: BTreeMap<Epoch, Vec<Loan>>,
    /// The epochs right after `returned`.
    reserved: VecDeque<Lending>,
    /// What the last epoch to find its cells lends, if rows are forwarded from it.
    away: Option<Away>,
}

struct Lending {
    epoch: Epoch,
    time: LedgerTime,
    checkpoint: bool,
    /// Whether the next epoch gets rows forwarded from this one.
    forwards_rows: bool,
    /// Whether the plan names its rows. If not, its executor names them by key, slice by slice.
    is_planned: bool,
    /// The loans whose executors have yet to return the last slice.
    loans: Vec<Loan>,
    slice: u32,
    /// The bodies of the first few loans for this slice, while the next waits for the state store.
    written: Vec<Payload>,
    stage: Stage,
    returns: Option<Gather>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// An epoch without a plan has had a slice returned, and reserves anew for the next.
    BetweenSlices,
    Reserving,
    Fetching,
    Lent,
}

impl Owner {
    pub fn new(returned: Epoch) -> Owner {
        let (planned, speculated, reserved) = Default::default();
        Owner { returned, planned, speculated, reserved, away: None }
    }

    /// Takes a plan's loans.
    pub fn handle_plan(&mut self, epoch: Epoch, plan: &mut Plan) {
        let lending = Lending {
            epoch,
            time: plan.time,
            checkpoint: plan.boundary.is_checkpoint(),
            forwards_rows: plan.forwards_rows,
            is_planned: plan.is_planned,
            loans: plan.loans.drain(..).map(Loan::new).collect(),
            slice: 0,
            written: Vec::new(),
            stage: Stage::Reserving,
            returns: None,
        };
        self.planned.insert(epoch, lending);
        self.speculated.remove(&epoch);
    }

    /// A wrong speculation only leaves some rows in memory that nobody writes.
    pub fn handle_speculation(&mut self, epoch: Epoch, plan: Plan) {
        self.speculated.insert(epoch, plan.loans.into_iter().map(Loan::new).collect());
    }

    /// Takes the most pressing of the three steps, and says whether there was one to take.
    pub fn step(&mut self, shard: &mut Shard) -> Result<bool, Stop> {
        Ok(self.lend(shard)? || self.take_back(shard)? || self.reserve(shard)?)
    }

    /// Goes on reserving the next epoch's or slice's rows, and says whether it could.
    fn reserve(&mut self, shard: &mut Shard) -> Result<bool, Stop> {
        let newest = match self.reserved.back_mut() {
            Some(newest) if newest.stage == Stage::Reserving => newest,
            Some(only) if only.stage == Stage::BetweenSlices => {
                if shard.rows.need_room(&shard.context) {
                    return Ok(shard.rows.make_room(&mut shard.context));
                }
                only.stage = Stage::Reserving;
                only
            }
            _ => return self.begin_next_epoch(shard),
        };
        if !newest.reserve_more(shard)? {
            newest.fetch_and_redirect(self.away.take(), shard)?;
            self.away = newest.away(shard.context.setup.ledger);
        }
        Ok(true)
    }

    /// Goes on lending the next epoch's or slice's rows, and says whether it could.
    fn lend(&mut self, shard: &mut Shard) -> Result<bool, Stop> {
        let is_ahead =
            self.reserved.front().is_some_and(|it| it.forwards_rows && it.stage == Stage::Lent);
        let Some(next) = self.reserved.get_mut(usize::from(is_ahead)) else { return Ok(false) };
        let ready = next.stage == Stage::Fetching && shard.rows.are_fetched(next.epoch);
        if ready {
            next.lend(shard)?;
        }
        Ok(ready)
    }

    /// Takes a slice of the oldest epoch's rows back, and says whether it could.
    fn take_back(&mut self, shard: &mut Shard) -> Result<bool, Stop> {
        let oldest = self.reserved.front_mut().filter(|oldest| oldest.stage == Stage::Lent);
        let Some(oldest) = oldest else { return Ok(false) };
        let epoch = oldest.epoch;
        let Some(bodies) = shard.exchange.collect(&mut oldest.returns) else { return Ok(false) };
        for (mut loan, body) in std::mem::take(&mut oldest.loans).into_iter().zip(&bodies) {
            if loan.take_back(body, oldest.is_planned, (epoch, oldest.time), shard)? {
                oldest.loans.push(loan);
            }
        }
        if !oldest.loans.is_empty() {
            oldest.slice += 1;
            oldest.stage = if oldest.is_planned { Stage::Fetching } else { Stage::BetweenSlices };
            shard.context.trace(epoch).later_slices += 1;
            oldest.await_returns(shard);
            return Ok(true);
        }
        if oldest.checkpoint {
            shard.rows.seal(epoch);
        }
        shard.context.trace(epoch).returned = Some(shard.context.now);
        self.returned = epoch;
        self.reserved.pop_front();
        Ok(true)
    }

    /// Lets the next epoch begin to reserve, and says whether there was anything to do for that.
    fn begin_next_epoch(&mut self, shard: &mut Shard) -> Result<bool, Stop> {
        // An address is good only for as long as its table and its generation stay where they are.
        if shard.rows.need_room(&shard.context) {
            return Ok(self.reserved.is_empty() && shard.rows.make_room(&mut shard.context));
        }
        let epoch = self.returned.plus(self.reserved.len() as u64).next();
        let is_known = self.planned.contains_key(&epoch) || self.speculated.contains_key(&epoch);
        if !is_known
            || shard.context.is_beyond_configuration(epoch)
            || shard.rows.must_await_store(&shard.context)
            // An epoch without a plan may yet write any row, so no later one can fetch ahead.
            || self.reserved.back().is_some_and(|last| !last.is_planned)
        {
            return Ok(false);
        }
        if self.reserved.back().is_some_and(|last| last.checkpoint && !shard.rows.close(last.epoch))
        {
            return Ok(false);
        }
        let Some(mut lending) = self.planned.remove(&epoch) else {
            return Ok(self.fetch_speculated(epoch, shard)?);
        };
        lending.await_returns(shard);
        self.reserved.push_back(lending);
        Ok(true)
    }

    /// Starts fetching some more rows of the next epoch's speculative plan, and says whether there
    /// were any.
    fn fetch_speculated(&mut self, epoch: Epoch, shard: &mut Shard) -> Result<bool, Malformed> {
        let mut loans = self.speculated.get_mut(&epoch).into_iter().flatten();
        let Some(loan) = loans.find(|loan| !loan.is_reserved()) else { return Ok(false) };
        loan.reserve_some(epoch, shard)?;
        shard.rows.fetch_reserved(epoch, &mut shard.context);
        Ok(true)
    }
}

impl Lending {
    fn next_unreserved(&mut self) -> Option<&mut Loan> {
        self.loans.iter_mut().find(|loan| !loan.is_reserved())
    }

    /// Finds cells for some more keys, and says whether any are left after those.
    fn reserve_more(&mut self, shard: &mut Shard) -> Result<bool, Malformed> {
        let epoch = self.epoch;
        let Some(loan) = self.next_unreserved() else { return Ok(false) };
        loan.reserve_some(epoch, shard)?;
        Ok(self.next_unreserved().is_some())
    }

    /// Sends for the rows that are in the state store, and for those that are away.
    fn fetch_and_redirect(&mut self, away: Option<Away>, shard: &mut Shard) -> Result<(), Stop> {
        self.stage = Stage::Fetching;
        shard.rows.fetch_reserved(self.epoch, &mut shard.context);
        let Some(away) = away else { return Ok(()) };
        let loans: Vec<_> = self.loans.iter().map(|loan| (loan.executor, &*loan.planned)).collect();
        let (owner, threads) = (shard.context.shard(), &shard.context.setup.threads);
        let (redirected, requests) = away.redirect((self.epoch, owner), &loans, threads);
        self.loans.iter_mut().zip(redirected).for_each(|(loan, rows)| loan.redirected = rows);
        requests.into_iter().try_for_each(|request| shard.send(request))
    }

    /// The rows that the next epoch gets from this one's executors, if any are forwarded.
    fn away(&self, seed: u64) -> Option<Away> {
        let writing = self.loans.iter().filter(|loan| loan.writes);
        let holders = writing.map(|loan| (loan.executor, loan.planned.clone()));
        self.forwards_rows.then(|| Away::new(holders.collect(), seed))
    }

    /// Even an executor that only reads answers, as it may need another slice.
    fn await_returns(&mut self, shard: &mut Shard) {
        let (epoch, slice, to) = (self.epoch, self.slice, shard.context.shard().0);
        let name = |it: &Loan| Name { epoch, slice, step: Step::Return, from: it.executor.0, to };
        self.returns = Some(shard.gather(self.loans.iter().map(name)));
    }

    /// Lends the current slice, or else gets as far as it can and asks the state store for rows.
    fn lend(&mut self, shard: &mut Shard) -> Result<(), Stop> {
        let (epoch, slice, from) = (self.epoch, self.slice, shard.context.shard().0);
        for loan in &mut self.loans[self.written.len()..] {
            let Some(body) = loan.write(epoch, self.time, shard) else { return Ok(()) };
            let name = Name { epoch, slice, step: Step::Lend, from, to: loan.executor.0 };
            self.written.push(Payload::new(name, shard.context.setup.spill_if_huge(body)));
        }
        let loans = std::mem::take(&mut self.written);
        self.stage = Stage::Lent;
        if slice > 0 {
            return loans.into_iter().try_for_each(|loan| shard.send(loan));
        }
        shard.context.trace(epoch).lent = Some(shard.context.now);
        shard.exchange.lend(epoch, loans, &mut shard.context)
    }
}
