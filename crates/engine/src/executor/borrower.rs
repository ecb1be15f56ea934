//! What an executor waits for: its events, the rows that are lent, and then any that are forwarded.
//! For each later slice it waits only for its lenders. It hands out the jobs that run the slice.

use ledgerline_protocol::spilled::Opened;
use ledgerline_protocol::{Epoch, ExecutorId, Name, RangeId, Spillable, Step};

use crate::Stop;
use crate::context::Urgency;
use crate::exchange::Gather;
use crate::executor::forwarding;
use crate::executor::holder::Requests;
use crate::executor::loading::Forwards;
use crate::executor::run::Run;
use crate::executor::slices::Slices;
use crate::jobs::Product;
use crate::planner::plan::Work;
use crate::shard::Shard;

/// An executor that has a slice yet to run.
pub(crate) struct Borrower {
    pub executor: ExecutorId,
    awaited: Option<Gather>,
    stage: Stage,
    requests: Requests,
}

/// What is awaited.
enum Stage {
    EventsAndLoans(Work),
    /// A large slice with scopes is prepared while these loans are on their way.
    Events(Work, Gather),
    /// A job has the slices until they are prepared.
    FirstLoans(Option<Box<Slices>>),
    Loans(Box<Slices>),
    /// From these executors. A job may have the rows meanwhile, to load them.
    Forwards(Vec<ExecutorId>, Option<Rows>),
}

enum Rows {
    Lent(Box<Slices>, Vec<(RangeId, Opened)>),
    Loaded(Box<Run>),
}

impl Borrower {
    pub fn new(epoch: Epoch, work: Work, requests: Requests, shard: &mut Shard) -> Borrower {
        let executor = work.executor;
        let name = |step, from| Name { epoch, slice: 0, step, from, to: executor.0 };
        let events = work.lanes.iter().map(|(lane, _)| name(Step::Events, lane.0));
        let rows = work.lenders.iter().map(|(owner, _)| name(Step::Lend, owner.0));
        if work.has_scopes && is_large(&work, shard) {
            let (awaited, loans) = (Some(shard.gather(events)), shard.gather(rows));
            return Borrower { executor, awaited, stage: Stage::Events(work, loans), requests };
        }
        let awaited = Some(shard.gather(events.chain(rows)));
        Borrower { executor, awaited, stage: Stage::EventsAndLoans(work), requests }
    }

    /// An executor that has asked for another slice.
    pub fn resuming(epoch: Epoch, rest: Box<Slices>, shard: &mut Shard) -> Borrower {
        let (slice, executor @ ExecutorId(to)) = (rest.number, rest.executor);
        let name = |from: &RangeId| Name { epoch, slice, step: Step::Lend, from: from.0, to };
        let awaited = Some(shard.gather(rest.lenders.iter().map(name)));
        Borrower { executor, awaited, stage: Stage::Loans(rest), requests: Requests::default() }
    }

    /// Whether it can run without any owner's rows.
    pub fn needs_no_loan(&self) -> bool {
        matches!(&self.stage, Stage::EventsAndLoans(work) if work.lenders.is_empty())
    }

    /// The number of the slice or round that it waits for.
    pub fn slice(&self) -> u32 {
        if let Stage::Loans(slices) = &self.stage { slices.number } else { 0 }
    }

    pub fn handle_prepared(&mut self, slices: Box<Slices>) {
        self.stage = Stage::FirstLoans(Some(slices));
    }

    pub fn handle_loaded(&mut self, run: Box<Run>) {
        let Stage::Forwards(_, rows) = &mut self.stage else { panic!("it waits for that job") };
        *rows = Some(Rows::Loaded(run));
    }

    /// Starts to run if everything is here, and otherwise goes on waiting.
    pub fn advance(mut self, epoch: Epoch, shard: &mut Shard) -> Result<Option<Borrower>, Stop> {
        if matches!(self.stage, Stage::FirstLoans(None) | Stage::Forwards(_, None)) {
            return Ok(Some(self));
        }
        let Some(mut bodies) = collect(&mut self.awaited, shard) else { return Ok(Some(self)) };
        let (rows, forwards) = match self.stage {
            Stage::Events(work, loans) => {
                let mut slices = Box::new(Slices::new(epoch, work, &bodies)?);
                shard.context.spawn(epoch, Urgency::RunsBeside, move |setup| {
                    slices.prepare(setup).map(|()| Product::Prepared(slices))
                });
                (self.awaited, self.stage) = (Some(loans), Stage::FirstLoans(None));
                return Ok(Some(self));
            }
            stage @ (Stage::EventsAndLoans(_) | Stage::FirstLoans(_)) => {
                let (is_large, loans, slices) = match stage {
                    Stage::EventsAndLoans(work) => (
                        is_large(&work, shard),
                        bodies.split_off(work.lanes.len()),
                        Box::new(Slices::new(epoch, work, &bodies)?),
                    ),
                    Stage::FirstLoans(Some(slices)) => (true, bodies, slices),
                    _ => unreachable!("no job has the slices"),
                };
                let holders = forwarding::holders_of(&loans, shard.context.layout().executors())?;
                let loans = slices.lenders.iter().copied().zip(loans).collect();
                let (step, to) = (Step::Forward, self.executor.0);
                let name = |from: &ExecutorId| Name { epoch, slice: 0, step, from: from.0, to };
                self.awaited = Some(shard.gather(holders.iter().map(name)));
                let Some(forwards) = collect(&mut self.awaited, shard) else {
                    let mut rows = None;
                    if is_large {
                        shard.context.spawn_guarded(
                            epoch,
                            Urgency::NextEpochWaits,
                            move |setup, guard| {
                                Run::load(slices, loans, (setup, guard))?
                                    .parse_ahead((setup, guard))
                                    .map(Product::Loaded)
                            },
                        );
                    } else {
                        rows = Some(Rows::Lent(slices, loans));
                    }
                    self.stage = Stage::Forwards(holders, rows);
                    return Ok(Some(self));
                };
                (Rows::Lent(slices, loans), holders.into_iter().zip(forwards).collect())
            }
            Stage::Forwards(holders, rows) => {
                (rows.expect("no job has them"), holders.into_iter().zip(bodies).collect())
            }
            Stage::Loans(slices) => {
                let loans = slices.lenders.iter().copied().zip(bodies).collect();
                (Rows::Lent(slices, loans), Forwards::new())
            }
        };
        let (now, requests) = (shard.context.now, self.requests);
        if !matches!(&rows, Rows::Lent(slices, _) if slices.number > 0) {
            shard.context.trace(epoch).borrowed = Some(now);
        }
        shard.context.spawn_guarded(epoch, Urgency::NextEpochWaits, move |setup, guard| {
            let run = match rows {
                Rows::Lent(slices, loans) => Run::load(slices, loans, (setup, guard))?,
                Rows::Loaded(run) => run,
            };
            run.apply((forwards, requests), (setup, guard))
        });
        Ok(None)
    }
}

/// A few rows are loaded in less time than it takes to wake a thread for that.
fn is_large(work: &Work, shard: &Shard) -> bool {
    let count: u64 = work.lanes.iter().map(|&(_, count)| u64::from(count)).sum();
    count > shard.context.layout().events_per_executor.into()
}

/// Whoever reads these bodies checks them again afterwards.
fn collect(awaited: &mut Option<Gather>, shard: &mut Shard) -> Option<Vec<Opened>> {
    Some(shard.exchange.collect(awaited)?.iter().map(Spillable::open).collect())
}
