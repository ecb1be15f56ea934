//! An owner's part in each epoch: fetch rows ahead, lend them, and take them back.
//!
//! This is where epochs wait for each other. An epoch lends only when the one before has had its
//! rows returned, or with the [short cut](super::shortcut), the one before that.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use ledgerline_api::erased::LedgerTime;

use super::plan::{Loan, Plan};
use super::shortcut::{Away, Redirected};
use crate::codec::{Malformed, Reader};
use crate::exchange::Gather;
use crate::index::CellId;
use crate::shard::Shard;
use crate::{Data, Epoch, Name, ShardId, Step, Stop};

/// Reserving goes in steps of this many keys, so that rows that come back don't wait for it.
const KEYS_PER_STEP: usize = 2048;

pub(super) struct Owner {
    /// The last epoch whose rows have all come back.
    pub returned: Epoch,
    /// Epochs whose loans have no cells yet.
    planned: BTreeMap<Epoch, Lending>,
    /// For epochs that have no plan yet, the keys of a guess at it that are still to be fetched.
    guessed: BTreeMap<Epoch, Vec<Bytes>>,
    /// The epochs right after `returned`.
    reserved: VecDeque<Lending>,
    /// What the last epoch to find its cells lends, if the short cut follows it.
    away: Option<Away>,
}

struct Lending {
    epoch: Epoch,
    time: LedgerTime,
    checkpoint: bool,
    /// Whether the next epoch takes the short cut from this one.
    shortcut: bool,
    loans: Vec<ReservedLoan>,
    stage: Stage,
    returns: Option<Gather>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Reserving,
    Fetching,
    Lent,
}

struct ReservedLoan {
    executor: ShardId,
    returns: bool,
    cells: Vec<CellId>,
    /// The keys that have no cell yet.
    keys_left: Bytes,
    redirected: Redirected,
}

impl Owner {
    pub fn new(returned: Epoch) -> Owner {
        let (planned, guessed, reserved) = Default::default();
        Owner { returned, planned, guessed, reserved, away: None }
    }

    /// Takes a plan's loans.
    pub fn handle_plan(&mut self, epoch: Epoch, plan: &mut Plan) {
        let unreserved = |Loan { executor, returns, keys }| ReservedLoan {
            executor,
            returns,
            cells: Vec::new(),
            keys_left: keys,
            redirected: Redirected::default(),
        };
        let lending = Lending {
            epoch,
            time: plan.time,
            checkpoint: plan.boundary.is_checkpoint(),
            shortcut: plan.shortcut,
            loans: plan.loans.drain(..).map(unreserved).collect(),
            stage: Stage::Reserving,
            returns: None,
        };
        self.planned.insert(epoch, lending);
        self.guessed.remove(&epoch);
    }

    /// A wrong guess only leaves some rows in memory that nobody writes.
    pub fn handle_guess(&mut self, epoch: Epoch, plan: Plan) {
        self.guessed.insert(epoch, plan.loans.into_iter().map(|loan| loan.keys).collect());
    }

    /// Lends the next epoch's rows, and says whether it could.
    pub fn lend(&mut self, shard: &mut Shard) -> Result<bool, Stop> {
        let is_ahead =
            self.reserved.front().is_some_and(|it| it.shortcut && it.stage == Stage::Lent);
        let Some(next) = self.reserved.get_mut(usize::from(is_ahead)) else { return Ok(false) };
        let ready = next.stage == Stage::Fetching && shard.rows.are_fetched(next.epoch);
        if ready {
            next.lend(shard)?;
        }
        Ok(ready)
    }

    /// Takes the oldest epoch's rows back, and says whether it could.
    pub fn take_back(&mut self, shard: &mut Shard) -> Result<bool, Stop> {
        let oldest = self.reserved.front_mut().filter(|oldest| oldest.stage == Stage::Lent);
        let Some(oldest) = oldest else { return Ok(false) };
        let epoch = oldest.epoch;
        let Some(bodies) = shard.exchange.collect(&mut oldest.returns) else { return Ok(false) };
        for (loan, body) in oldest.loans.iter().filter(|loan| loan.returns).zip(&bodies) {
            let (mut reader, mut cells) = (Reader(body), loan.cells.iter());
            while !reader.is_empty() {
                let cell = cells.nth(reader.number()?);
                let cell = cell.ok_or(Malformed("a row was returned that was not lent"))?;
                shard.rows.set(*cell, reader.optional()?, oldest.time);
            }
        }
        if oldest.checkpoint {
            shard.rows.seal(epoch);
        }
        shard.context.trace(epoch).returned = Some(shard.context.now);
        self.returned = epoch;
        self.reserved.pop_front();
        Ok(true)
    }

    /// Finds cells for the next planned epoch, and starts fetching. Says whether it could.
    pub fn reserve(&mut self, shard: &mut Shard) -> Result<bool, Stop> {
        if let Some(newest) = self.reserved.back_mut().filter(|it| it.stage == Stage::Reserving) {
            if !newest.reserve_more(shard)? {
                newest.fetch_and_redirect(self.away.take(), shard)?;
                let returning = newest.loans.iter().filter(|loan| loan.returns);
                self.away = newest.shortcut.then(|| Away::new(returning.map(ReservedLoan::parts)));
            }
            return Ok(true);
        }
        let epoch = self.returned.plus(self.reserved.len() as u64).next();
        let is_known = self.planned.contains_key(&epoch) || self.guessed.contains_key(&epoch);
        if !is_known
            || shard.context.is_beyond_era(epoch)
            || shard.rows.must_await_store(&shard.context)
        {
            return Ok(false);
        }
        if self.reserved.back().is_some_and(|last| last.checkpoint && !shard.rows.close(last.epoch))
        {
            return Ok(false);
        }
        let Some(mut lending) = self.planned.remove(&epoch) else {
            return Ok(self.fetch_guessed(epoch, shard)?);
        };
        let to = shard.context.shard().0;
        let name = |from: ShardId| Name { epoch, step: Step::Return, from: from.0, to };
        let returning = lending.loans.iter().filter(|loan| loan.returns);
        lending.returns = Some(shard.gather(returning.map(|loan| name(loan.executor))));
        self.reserved.push_back(lending);
        Ok(true)
    }

    /// Starts fetching some more rows of the next epoch's guess, and says whether there were any.
    fn fetch_guessed(&mut self, epoch: Epoch, shard: &mut Shard) -> Result<bool, Malformed> {
        let mut loans = self.guessed.get_mut(&epoch).into_iter().flatten();
        let Some(keys_left) = loans.find(|keys| !keys.is_empty()) else { return Ok(false) };
        reserve_some(keys_left, epoch, &mut Vec::new(), shard)?;
        shard.rows.fetch_reserved(epoch, &mut shard.context);
        Ok(true)
    }
}

impl Lending {
    fn next_unreserved(&mut self) -> Option<&mut ReservedLoan> {
        self.loans.iter_mut().find(|loan| !loan.keys_left.is_empty())
    }

    /// Finds cells for some more keys, and says whether any are left after those.
    fn reserve_more(&mut self, shard: &mut Shard) -> Result<bool, Malformed> {
        let epoch = self.epoch;
        let Some(loan) = self.next_unreserved() else { return Ok(false) };
        reserve_some(&mut loan.keys_left, epoch, &mut loan.cells, shard)?;
        Ok(self.next_unreserved().is_some())
    }

    /// Sends for the rows that are in the store, and for those that are away.
    fn fetch_and_redirect(&mut self, away: Option<Away>, shard: &mut Shard) -> Result<(), Stop> {
        self.stage = Stage::Fetching;
        shard.rows.fetch_reserved(self.epoch, &mut shard.context);
        let Some(away) = away else { return Ok(()) };
        let loans = self.loans.iter().map(ReservedLoan::parts);
        let (redirected, requests) = away.redirect((self.epoch, shard.context.shard()), loans);
        self.loans.iter_mut().zip(redirected).for_each(|(loan, rows)| loan.redirected = rows);
        requests.into_iter().try_for_each(|request| shard.send(request))
    }

    fn lend(&mut self, shard: &mut Shard) -> Result<(), Stop> {
        let (epoch, from) = (self.epoch, shard.context.shard().0);
        let loans =
            self.loans.iter().map(|ReservedLoan { executor, cells, redirected, .. }| {
                let body = redirected.write_loan(cells, |cell| shard.rows.get(cell, self.time));
                Data::new(Name { epoch, step: Step::Lend, from, to: executor.0 }, body)
            });
        shard.exchange.lend(epoch, loans.collect(), &mut shard.context)?;
        shard.context.trace(epoch).lent = Some(shard.context.now);
        self.stage = Stage::Lent;
        Ok(())
    }
}

/// Takes one step's keys off the front, and finds their cells.
fn reserve_some(
    keys_left: &mut Bytes,
    epoch: Epoch,
    cells: &mut Vec<CellId>,
    shard: &mut Shard,
) -> Result<(), Malformed> {
    let (mut reader, mut keys) = (Reader(keys_left), Vec::new());
    while !reader.is_empty() && keys.len() < KEYS_PER_STEP {
        keys.push(reader.stored_key()?);
    }
    shard.rows.reserve(&keys, epoch, cells, &mut shard.context);
    *keys_left = keys_left.slice_ref(reader.0);
    Ok(())
}

impl ReservedLoan {
    fn parts(&self) -> (ShardId, &[CellId]) {
        (self.executor, &self.cells)
    }
}
