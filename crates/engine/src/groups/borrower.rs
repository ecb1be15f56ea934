//! What an executor waits for: its events, the rows that are lent, and then any that are forwarded.

use bytes::Bytes;

use super::executor::{self, Borrowing};
use super::plan::Work;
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
        shard.context.spawn_guarded(epoch, Urgency::NextEpochWaits, move |setup, guard| {
            executor::execute(setup, epoch, &self.work, &borrowing, guard)
        });
        Ok(None)
    }
}
