//! What an executor waits for: its events, the rows that are lent, and then any that are forwarded.
//! For each later slice it waits only for its lenders. Then it hands out the jobs that run the slice.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_protocol::{Epoch, ExecutorId, Name, RangeId, Spillable, Step};

use crate::Stop;
use crate::context::Urgency;
use crate::exchange::Gather;
use crate::executor::forwarding;
use crate::executor::run_loop::Borrowing;
use crate::executor::slices::Slices;
use crate::executor::tracks::{Deal, Tracks};
use crate::jobs::Product;
use crate::planner::plan::Work;
use crate::shard::Shard;

/// An executor that has a slice yet to run.
pub(crate) struct Borrower {
    awaited: Option<Gather>,
    stage: Stage,
    /// If the slice is to run on several tracks.
    deal: Option<Arc<Deal>>,
}

/// What is awaited.
enum Stage {
    EventsAndLoans(Work),
    Loans(Box<Slices>),
    /// From these executors.
    Forwards(Box<Slices>, Borrowing, Vec<ExecutorId>),
}

impl Borrower {
    pub fn new(epoch: Epoch, work: Work, largest_group: u32, shard: &mut Shard) -> Borrower {
        let deal = Deal::of(&work, largest_group, &shard.context.setup);
        if let Some(deal) = deal.clone() {
            shard.context.spawn(epoch, Urgency::RunsBeside, move |setup| {
                deal.make(setup);
                Ok(Product::Scheduled)
            });
        }
        let to = work.executor.0;
        let name = |step, from| Name { epoch, slice: 0, step, from, to };
        let events = work.lanes.iter().map(|(lane, _)| name(Step::Events, lane.0));
        let rows = work.lenders.iter().map(|(owner, _)| name(Step::Lend, owner.0));
        let awaited = Some(shard.gather(events.chain(rows)));
        Borrower { awaited, stage: Stage::EventsAndLoans(work), deal }
    }

    /// An executor that has asked for another slice.
    pub fn resuming(epoch: Epoch, rest: Box<Slices>, shard: &mut Shard) -> Borrower {
        let (slice, to) = (rest.number, rest.executor.0);
        let name = |from: &RangeId| Name { epoch, slice, step: Step::Lend, from: from.0, to };
        let awaited = Some(shard.gather(rest.lenders.iter().map(name)));
        Borrower { awaited, stage: Stage::Loans(rest), deal: None }
    }

    /// Whether it can run without any owner's rows.
    pub fn needs_no_loan(&self) -> bool {
        matches!(&self.stage, Stage::EventsAndLoans(work) if work.lenders.is_empty())
    }

    /// Starts to run if everything is here, and otherwise goes on waiting.
    pub fn advance(mut self, epoch: Epoch, shard: &mut Shard) -> Result<Option<Borrower>, Stop> {
        let Some(bodies) = shard.exchange.collect(&mut self.awaited) else {
            return Ok(Some(self));
        };
        // `Borrowing::check` checks them again once the slice has run.
        let mut bodies = Vec::from_iter(bodies.iter().map(Spillable::open));
        let (slices, borrowing) = match self.stage {
            Stage::EventsAndLoans(work) => {
                let loans = bodies.split_off(work.lanes.len());
                let holders = forwarding::holders_of(&loans, shard.context.layout().executors())?;
                let slices = Box::new(Slices::new(epoch, work, &bodies)?);
                let loans = slices.lenders.iter().copied().zip(loans).collect();
                let borrowing = Borrowing { loans, forwards: BTreeMap::new() };
                let (step, to) = (Step::Forward, slices.executor.0);
                let name = |from: &ExecutorId| Name { epoch, slice: 0, step, from: from.0, to };
                let awaited = Some(shard.gather(holders.iter().map(name)));
                let stage = Stage::Forwards(slices, borrowing, holders);
                return Borrower { awaited, stage, deal: self.deal }.advance(epoch, shard);
            }
            Stage::Forwards(slices, mut borrowing, holders) => {
                borrowing.forwards = holders.into_iter().zip(bodies).collect();
                shard.context.trace(epoch).borrowed = Some(shard.context.now);
                (slices, borrowing)
            }
            Stage::Loans(slices) => {
                let loans = slices.lenders.iter().copied().zip(bodies).collect();
                (slices, Borrowing { loans, forwards: BTreeMap::new() })
            }
        };
        let Some(deal) = self.deal else {
            shard.context.spawn_guarded(epoch, Urgency::NextEpochWaits, move |setup, guard| {
                Ok(Product::Executed(Some(slices.run((setup, guard), &borrowing)?)))
            });
            return Ok(None);
        };
        let count = deal.tracks;
        let tracks = Arc::new(Tracks::new(epoch, deal, slices, borrowing));
        for (home, tracks) in std::iter::repeat_n(tracks, count).enumerate() {
            shard.context.spawn_guarded(epoch, Urgency::NextEpochWaits, move |setup, guard| {
                tracks.work(home, (setup, guard)).map(Product::Executed)
            });
        }
        Ok(None)
    }
}
