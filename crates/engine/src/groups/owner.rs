//! An owner's part in each epoch: fetch rows ahead, lend them, and take them back.
//!
//! This is the one place where epochs wait for each other. An epoch lends only when the one before
//! has had its rows returned, and that round trip bounds how short epochs can be.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use ledgerline_api::erased::LedgerTime;

use super::plan::{Loan, Plan};
use crate::codec::{Malformed, Put, Reader};
use crate::context::Context;
use crate::exchange::Gather;
use crate::generation::CellId;
use crate::shard::Shard;
use crate::{Data, Epoch, Name, ShardId, Step, Stop};

/// Reserving goes in steps of this many keys, so that rows that come back don't wait for it.
const KEYS_PER_STEP: usize = 2048;

pub(super) struct Owner {
    /// The last epoch whose rows have all come back.
    pub returned: Epoch,
    /// Loans that have no cells yet, with their epoch's time and whether it ends in a checkpoint.
    planned: BTreeMap<Epoch, (Vec<Loan>, LedgerTime, bool)>,
    /// The epochs right after `returned`.
    reserved: VecDeque<Reserved>,
    planned_early: BTreeMap<Epoch, Plan>,
    /// The loans of early plans, and the cells reserved for them.
    guesses: BTreeMap<Epoch, (Vec<Loan>, Reserved)>,
    /// The last epoch that was reserved early.
    guessed: Epoch,
}

struct Reserved {
    epoch: Epoch,
    time: LedgerTime,
    checkpoint: bool,
    /// It lends when the fetches up to this epoch are answered.
    fetches: Epoch,
    loans: Vec<ReservedLoan>,
    lent: bool,
    returns: Option<Gather>,
}

struct ReservedLoan {
    executor: ShardId,
    returns: bool,
    cells: Vec<CellId>,
    /// The keys that have no cell yet.
    keys_left: Bytes,
}

impl Owner {
    pub fn new(returned: Epoch) -> Owner {
        let (planned, reserved, planned_early, guesses) = Default::default();
        Owner { returned, planned, reserved, planned_early, guesses, guessed: returned }
    }

    /// Takes a plan's loans.
    pub fn handle_plan(&mut self, epoch: Epoch, plan: &mut Plan) {
        let loans = std::mem::take(&mut plan.loans);
        self.planned.insert(epoch, (loans, plan.time, plan.boundary.is_checkpoint()));
    }

    pub fn handle_early_plan(&mut self, epoch: Epoch, plan: Plan) {
        self.planned_early.insert(epoch, plan);
    }

    /// Lends the oldest epoch's rows or takes them back. Says whether it could.
    pub fn circulate(&mut self, shard: &mut Shard) -> Result<bool, Stop> {
        let Some(oldest) = self.reserved.front_mut() else { return Ok(false) };
        let epoch = oldest.epoch;
        if !oldest.lent {
            let fetched =
                oldest.next_unreserved().is_none() && shard.rows.are_fetched(oldest.fetches);
            if fetched {
                oldest.lend(shard)?;
            }
            return Ok(fetched);
        }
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
            self.guesses.clear();
        }
        shard.context.trace(epoch).returned = Some(shard.context.now);
        self.returned = epoch;
        self.reserved.pop_front();
        Ok(true)
    }

    /// Finds cells for the next planned epoch, and starts fetching. Says whether it could.
    pub fn reserve(&mut self, shard: &mut Shard) -> Result<bool, Stop> {
        if let Some(newest) = self.reserved.back_mut()
            && newest.reserve_more(shard)?
        {
            return Ok(true);
        }
        // Cells don't outlive their generation, so nothing is reserved past a checkpoint.
        let behind_checkpoint = self.reserved.back().is_some_and(|last| last.checkpoint);
        let epoch = self.returned.plus(self.reserved.len() as u64).next();
        if shard.context.is_beyond_era(epoch) {
            return Ok(false);
        }
        if behind_checkpoint || shard.rows.await_store(&shard.context) {
            return Ok(false);
        }
        let Some((planned, time, checkpoint)) = self.planned.remove(&epoch) else {
            return Ok(false);
        };
        self.planned_early.remove(&epoch);
        let guess = self.guesses.remove(&epoch).filter(|(guessed, _)| *guessed == planned);
        // Without its guess, an epoch may find cells that later guesses are still fetching. A
        // checkpoint must wait for all of those too.
        let fetches = if guess.is_some() && !checkpoint { epoch } else { epoch.max(self.guessed) };
        let reserved =
            guess.map_or_else(|| Reserved::new(epoch, planned, time, checkpoint), |(_, it)| it);
        let returning = reserved.loans.iter().filter(|loan| loan.returns);
        let names = returning.map(|loan| return_name(epoch, loan.executor, &shard.context));
        let returns = Some(shard.exchange.gather(names, &shard.context));
        self.reserved.push_back(Reserved { time, checkpoint, fetches, returns, ..reserved });
        Ok(true)
    }

    /// Does the same by early plans. A wrong one only leaves cells that nobody writes.
    pub fn reserve_early(&mut self, shard: &mut Shard) -> Result<bool, Stop> {
        let behind_checkpoint = self.reserved.back().is_some_and(|last| last.checkpoint);
        if behind_checkpoint || shard.rows.await_store(&shard.context) {
            return Ok(false);
        }
        if let Some((_, last)) = self.guesses.values_mut().next_back() {
            if last.reserve_more(shard)? {
                // The next step may be another epoch's.
                shard.rows.fetch_reserved(last.epoch, &mut shard.context);
                return Ok(true);
            } else if last.checkpoint {
                return Ok(false);
            }
        }
        let epoch = self.returned.plus(self.reserved.len() as u64).max(self.guessed).next();
        if shard.context.is_beyond_era(epoch) {
            return Ok(false);
        }
        let Some(Plan { loans, time, boundary, .. }) = self.planned_early.remove(&epoch) else {
            return Ok(false);
        };
        let reserved = Reserved::new(epoch, loans.clone(), time, boundary.is_checkpoint());
        self.guesses.insert(epoch, (loans, reserved));
        self.guessed = epoch;
        Ok(true)
    }
}

fn return_name(epoch: Epoch, executor: ShardId, context: &Context) -> Name {
    Name { epoch, step: Step::Return, from: executor.0, to: context.shard().0 }
}

impl Reserved {
    fn new(epoch: Epoch, planned: Vec<Loan>, time: LedgerTime, checkpoint: bool) -> Reserved {
        let unreserved = |Loan { executor, returns, keys }| ReservedLoan {
            executor,
            returns,
            cells: Vec::new(),
            keys_left: keys,
        };
        let loans = planned.into_iter().map(unreserved).collect();
        Reserved { epoch, time, checkpoint, fetches: epoch, loans, lent: false, returns: None }
    }

    fn next_unreserved(&mut self) -> Option<&mut ReservedLoan> {
        self.loans.iter_mut().find(|loan| !loan.keys_left.is_empty())
    }

    /// Finds cells for some more keys, and says whether any were left.
    fn reserve_more(&mut self, shard: &mut Shard) -> Result<bool, Malformed> {
        let epoch = self.epoch;
        let Some(loan) = self.next_unreserved() else { return Ok(false) };
        let (mut reader, mut keys) = (Reader(&loan.keys_left), Vec::new());
        while !reader.is_empty() && keys.len() < KEYS_PER_STEP {
            keys.push(reader.stored_key()?);
        }
        shard.rows.reserve(&keys, epoch, &mut loan.cells, &mut shard.context);
        loan.keys_left = loan.keys_left.slice_ref(reader.0);
        if self.next_unreserved().is_none() {
            shard.rows.fetch_reserved(epoch, &mut shard.context);
        }
        Ok(true)
    }

    fn lend(&mut self, shard: &mut Shard) -> Result<(), Stop> {
        let (epoch, from) = (self.epoch, shard.context.shard().0);
        let loans = self.loans.iter().map(|ReservedLoan { executor, cells, .. }| {
            let mut body = Vec::with_capacity(cells.len() * 16);
            cells.iter().for_each(|&cell| body.put_optional(shard.rows.get(cell, self.time)));
            Data::new(Name { epoch, step: Step::Lend, from, to: executor.0 }, body)
        });
        shard.exchange.lend(epoch, loans.collect(), &mut shard.context)?;
        shard.context.trace(epoch).lent = Some(shard.context.now);
        self.lent = true;
        Ok(())
    }
}
