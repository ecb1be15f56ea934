//! What an executor waits for: its events, the rows that are lent, and then any that are forwarded.
//! For each later slice it waits only for its lenders.
//!
//! Large work is dealt into [strands](crate::jobs::strands) while the rows are on their way.

use std::collections::BTreeMap;

use crate::context::Urgency;
use crate::exchange::Gather;
use crate::jobs::executor::Borrowing;
use crate::jobs::plan::Work;
use crate::jobs::slices::Slices;
use crate::jobs::strands::{self, Deal};
use crate::jobs::{Dealt, Product, forwarding};
use crate::shard::Shard;
use crate::{Epoch, Name, ShardId, Step, Stop};

/// An executor that has a slice yet to run.
pub(super) struct Borrower {
    awaited: Option<Gather>,
    stage: Stage,
    dealing: Dealing,
}

/// What is awaited.
enum Stage {
    EventsAndLoans(Work),
    Loans(Box<Slices>),
    /// From these shards.
    Forwards(Box<Slices>, Borrowing, Vec<ShardId>),
}

enum Dealing {
    Needless,
    Awaited,
    Done(Deal),
}

impl Borrower {
    /// `None` if the shard runs nothing in this epoch.
    pub fn new(
        epoch: Epoch,
        work: Work,
        largest_group: u32,
        shard: &mut Shard,
    ) -> Option<Borrower> {
        if work.lanes.is_empty() {
            return None;
        }
        let mut dealing = Dealing::Needless;
        if strands::are_worthwhile(&shard.context.setup, &work, largest_group) {
            let (transactions, uses) = (work.transactions(), work.uses.clone());
            shard.context.spawn(epoch, Urgency::NextEpochWaits, move |setup| {
                Deal::new(setup, transactions, &uses).map(Product::Dealt)
            });
            dealing = Dealing::Awaited;
        }
        let to = shard.context.shard().0;
        let name = |step, from| Name { epoch, slice: 0, step, from, to };
        let events = work.lanes.iter().map(|(lane, _)| name(Step::Events, lane.0));
        let rows = work.lenders.iter().map(|(owner, _)| name(Step::Lend, owner.0));
        let awaited = Some(shard.gather(events.chain(rows)));
        Some(Borrower { awaited, stage: Stage::EventsAndLoans(work), dealing })
    }

    /// An executor that has asked for another slice.
    pub fn resuming(epoch: Epoch, rest: Box<Slices>, shard: &mut Shard) -> Borrower {
        let (slice, to) = (rest.number, shard.context.shard().0);
        let name = |from: &ShardId| Name { epoch, slice, step: Step::Lend, from: from.0, to };
        let awaited = Some(shard.gather(rest.lenders.iter().map(name)));
        Borrower { awaited, stage: Stage::Loans(rest), dealing: Dealing::Needless }
    }

    pub fn handle_dealt(&mut self, deal: Deal) {
        self.dealing = if deal.strands > 1 { Dealing::Done(deal) } else { Dealing::Needless };
    }

    /// Starts to run if everything is here, and otherwise goes on waiting.
    pub fn advance(mut self, epoch: Epoch, shard: &mut Shard) -> Result<Option<Borrower>, Stop> {
        if matches!(self.dealing, Dealing::Awaited) {
            return Ok(Some(self));
        }
        let Some(mut bodies) = shard.exchange.collect(&mut self.awaited) else {
            return Ok(Some(self));
        };
        let (slices, borrowing) = match self.stage {
            Stage::EventsAndLoans(work) => {
                let loans = bodies.split_off(work.lanes.len());
                let holders = forwarding::holders_of(&loans, shard.context.layout().shards)?;
                let slices = Box::new(Slices::new(epoch, work, &bodies)?);
                let loans = slices.lenders.iter().copied().zip(loans).collect();
                let borrowing = Borrowing { loans, forwards: BTreeMap::new() };
                let (step, to) = (Step::Forward, shard.context.shard().0);
                let name = |from: &ShardId| Name { epoch, slice: 0, step, from: from.0, to };
                let awaited = Some(shard.gather(holders.iter().map(name)));
                let stage = Stage::Forwards(slices, borrowing, holders);
                return Borrower { awaited, stage, ..self }.advance(epoch, shard);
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
        match self.dealing {
            Dealing::Done(deal) if strands::have_room(&shard.context.setup, &borrowing) => {
                for (number, dealt) in Dealt::share(slices, borrowing, deal) {
                    shard.context.spawn_guarded(
                        epoch,
                        Urgency::NextEpochWaits,
                        move |setup, guard| {
                            Ok(dealt
                                .run((setup, guard), number)?
                                .map_or(Product::Strand, Product::Executed))
                        },
                    );
                }
            }
            _ => {
                shard.context.spawn_guarded(epoch, Urgency::NextEpochWaits, move |setup, guard| {
                    slices.run((setup, guard), &borrowing).map(Product::Executed)
                })
            }
        }
        Ok(None)
    }
}
