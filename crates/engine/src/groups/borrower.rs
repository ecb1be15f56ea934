//! What an executor waits for: its events and rows before it runs, and afterwards, where the
//! [short cut](super::shortcut) is taken, the owners' word on which rows to forward.

use bytes::Bytes;

use super::executor::{self, Borrowing, Worked};
use super::plan::{Plan, Work};
use super::shortcut;
use crate::context::Urgency;
use crate::exchange::Gather;
use crate::shard::Shard;
use crate::{Epoch, Name, ShardId, Step, Stop};

/// An executor that has yet to run.
pub(super) struct Borrower {
    work: Work,
    awaited: Option<Gather>,
    /// Once events and loans are here: those, and the shards that forward the rest.
    arrived: Option<(Vec<Bytes>, Vec<ShardId>)>,
}

impl Borrower {
    /// `None` if the shard runs nothing in this epoch.
    pub fn new(epoch: Epoch, work: Work, shard: &mut Shard) -> Option<Borrower> {
        if work.lanes.is_empty() {
            return None;
        }
        let to = shard.context.shard().0;
        let name = |step, from| Name { epoch, step, from, to };
        let events = work.lanes.iter().map(|(lane, _)| name(Step::Events, lane.0));
        let rows = work.lenders.iter().map(|(owner, _)| name(Step::Lend, owner.0));
        let awaited = Some(shard.gather(events.chain(rows)));
        Some(Borrower { work, awaited, arrived: None })
    }

    /// Starts to run if everything is here, and otherwise goes on waiting.
    pub fn advance(mut self, epoch: Epoch, shard: &mut Shard) -> Result<Option<Borrower>, Stop> {
        let Some(collected) = shard.exchange.collect(&mut self.awaited) else {
            return Ok(Some(self));
        };
        let Some((bodies, holders)) = self.arrived else {
            let loans = &collected[self.work.lanes.len()..];
            let holders = shortcut::holders_of(loans, shard.context.layout().shards)?;
            let to = shard.context.shard().0;
            let name = |from: &ShardId| Name { epoch, step: Step::Forward, from: from.0, to };
            self.awaited = Some(shard.gather(holders.iter().map(name)));
            self.arrived = Some((collected, holders));
            return self.advance(epoch, shard);
        };
        let borrowing =
            Borrowing { bodies, forwards: holders.into_iter().zip(collected).collect() };
        shard.context.trace(epoch).borrowed = Some(shard.context.now);
        shard.context.spawn(epoch, Urgency::NextEpochWaits, move |setup| {
            executor::execute(setup, epoch, &self.work, &borrowing)
        });
        Ok(None)
    }
}

/// An executor that owes the next epoch some of its rows.
pub(super) struct Holder {
    /// The lenders whose rows may change. Each sends a request, even an empty one.
    owners: Vec<ShardId>,
    requests: Option<Gather>,
    worked: Option<Worked>,
}

impl Holder {
    /// `None` if the plan leaves this shard nothing to forward.
    pub fn after(plan: &Plan) -> Option<Holder> {
        let returned_to = plan.work.lenders.iter().filter(|(_, returns)| *returns);
        let owners: Vec<_> = returned_to.map(|&(owner, _)| owner).collect();
        let owes_rows = plan.shortcut && !owners.is_empty();
        owes_rows.then_some(Holder { owners, requests: None, worked: None })
    }

    /// The epoch that the rows are for has opened.
    pub fn await_requests(&mut self, epoch: Epoch, shard: &mut Shard) {
        let to = shard.context.shard().0;
        let name = |from: &ShardId| Name { epoch, step: Step::Redirect, from: from.0, to };
        self.requests = Some(shard.gather(self.owners.iter().map(name)));
    }

    pub fn hold(&mut self, worked: Worked) {
        self.worked = Some(worked);
    }

    /// Forwards once it has both run and heard from all owners, and says whether it did.
    pub fn forward(&mut self, epoch: Epoch, shard: &mut Shard) -> Result<bool, Stop> {
        let Some(worked) = &self.worked else { return Ok(false) };
        let Some(requests) = shard.exchange.collect(&mut self.requests) else { return Ok(false) };
        let requests = self.owners.iter().copied().zip(requests);
        let (this, shards) = (shard.context.shard(), shard.context.layout().shards);
        let forwards = shortcut::forward((epoch, this), worked, requests, shards)?;
        forwards.into_iter().try_for_each(|data| shard.send(data)).map(|()| true)
    }
}
