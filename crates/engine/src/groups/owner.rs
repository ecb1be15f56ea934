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
}

struct Reserved {
    epoch: Epoch,
    time: LedgerTime,
    checkpoint: bool,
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
        Owner { returned, planned: BTreeMap::new(), reserved: VecDeque::new() }
    }

    /// Takes a plan's loans.
    pub fn handle_plan(&mut self, epoch: Epoch, plan: &mut Plan) {
        let loans = std::mem::take(&mut plan.loans);
        self.planned.insert(epoch, (loans, plan.time, plan.boundary.is_checkpoint()));
    }

    /// Lends the oldest epoch's rows or takes them back. Says whether it could.
    pub fn circulate(&mut self, shard: &mut Shard) -> Result<bool, Stop> {
        let Some(oldest) = self.reserved.front_mut() else { return Ok(false) };
        let epoch = oldest.epoch;
        if !oldest.lent {
            let fetched = oldest.next_unreserved().is_none() && shard.rows.are_fetched(epoch);
            if fetched {
                oldest.lend(shard)?;
            }
            return Ok(fetched);
        }
        let Some(bodies) = shard.exchange.collect(&mut oldest.returns) else { return Ok(false) };
        let mut credits = Vec::new();
        for (loan, body) in oldest.loans.iter().filter(|loan| loan.returns).zip(&bodies) {
            let (mut reader, mut cells) = (Reader(body), loan.cells.iter());
            while !reader.is_empty() {
                let head: usize = reader.number()?;
                let cell = cells.nth(head >> 1);
                let cell = cell.ok_or(Malformed("a row was returned that was not lent"))?;
                match head & 1 {
                    0 => shard.rows.set(*cell, reader.optional()?, oldest.time),
                    _ => credits.push((*cell, reader.number::<u64>()?.cast_signed())),
                }
            }
        }
        // Credits that ran apart come after everything that made the returned rows.
        shard.rows.add_credits(&credits, oldest.time, &shard.context.setup.application)?;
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
        let unreserved = |Loan { executor, returns, keys }| ReservedLoan {
            executor,
            returns,
            cells: Vec::new(),
            keys_left: keys,
        };
        let loans: Vec<_> = planned.into_iter().map(unreserved).collect();
        let returning = loans.iter().filter(|loan| loan.returns);
        let names = returning.map(|loan| return_name(epoch, loan.executor, &shard.context));
        let returns = Some(shard.exchange.gather(names, &shard.context));
        self.reserved.push_back(Reserved { epoch, time, checkpoint, loans, lent: false, returns });
        Ok(true)
    }
}

fn return_name(epoch: Epoch, executor: ShardId, context: &Context) -> Name {
    Name { epoch, step: Step::Return, from: executor.0, to: context.shard().0 }
}

impl Reserved {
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
