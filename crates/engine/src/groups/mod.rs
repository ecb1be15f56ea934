//! Conflict groups: an epoch takes four hops, however contended it is.
//!
//! ```text
//! home --Declare--> planner --Plan--> owner --Lend---> executor --Return---> owner
//!                           --Plan--> home --Events--> executor --Outcomes-> home
//! ```
//!
//! Transactions joined by a row that one of them writes form a group, and each group runs whole on
//! one executor. So a hot row crosses the network twice an epoch, and not once per transaction.
//! This file follows one epoch through a shard's four roles.

mod ahead;
mod conflicts;
mod executor;
mod owner;
mod plan;
mod planner;

use std::collections::BTreeMap;
use std::sync::Arc;

use self::ahead::Ahead;
use self::owner::Owner;
use self::plan::{Plan, Route, Work};
use crate::boundary::Boundary;
use crate::codec::{Malformed, Reader};
use crate::context::Urgency;
use crate::exchange::Gather;
use crate::home::{Declared, Outcomes};
use crate::job::Product;
use crate::shard::Shard;
use crate::transaction::Transaction;
use crate::{Data, Epoch, LaneId, Name, Step, Stop};

pub(crate) struct Groups {
    epochs: BTreeMap<Epoch, Duties>,
    owner: Owner,
}

/// What a shard still has to do for one epoch, other than as an owner.
#[derive(Default)]
struct Duties {
    /// As the planner, it waits for these.
    declarations: Option<Gather>,
    ahead: Ahead,
    plan: Option<Gather>,
    has_early_plan: bool,
    /// As a home.
    lanes: BTreeMap<LaneId, Errand>,
    /// As an executor, it waits for `borrowed`: the events, and then the rows.
    work: Work,
    borrowed: Option<Gather>,
}

/// One batch's trip to its executors and back. Its route can come before it is declared here, if a
/// sibling declared it first.
#[derive(Default)]
struct Errand {
    declared: Option<Arc<Declared>>,
    route: Option<Route>,
    executor_of: Vec<u16>,
    outcomes: Option<Gather>,
}

impl Groups {
    pub fn new(done: Epoch) -> Groups {
        Groups { epochs: BTreeMap::new(), owner: Owner::new(done) }
    }

    /// An epoch has begun and fits into the window. Epochs open and close in order.
    pub fn open(&mut self, epoch: Epoch, shard: &mut Shard) {
        let (layout, this) = (shard.context.layout(), shard.context.shard());
        let planner = layout.planner_of(epoch);
        let name = |step, from| Name { epoch, step, from, to: this.0 };
        let declarations = layout.all_lanes().map(|lane| name(Step::Declare, lane.0));
        let duties = Duties {
            lanes: layout.lanes_of(this).map(|lane| (lane, Errand::default())).collect(),
            declarations: (planner == this).then(|| shard.gather(declarations)),
            plan: Some(shard.gather([name(Step::Plan, planner.0)])),
            ..Duties::default()
        };
        self.epochs.insert(epoch, duties);
    }

    /// One of this home's batches is declared.
    pub fn handle_declared(
        &mut self,
        epoch: Epoch,
        lane: LaneId,
        declared: Arc<Declared>,
        shard: &mut Shard,
    ) -> Result<(), Stop> {
        shard.send(declared.for_planner(epoch, lane, shard.context.layout()))?;
        let errand = self.epochs.get_mut(&epoch).and_then(|duties| duties.lanes.get_mut(&lane));
        errand.expect("only this home's batches of open epochs are declared").declared =
            Some(declared);
        self.handle_data(epoch, shard)
    }

    /// Data may have arrived for an epoch.
    pub fn handle_data(&mut self, epoch: Epoch, shard: &mut Shard) -> Result<(), Stop> {
        let Some(duties) = self.epochs.get_mut(&epoch) else { return Ok(()) };
        if let Some(declarations) = shard.exchange.collect(&mut duties.declarations) {
            shard.context.trace(epoch).gathered = Some(shard.context.now);
            if !duties.ahead.confirm(epoch, &declarations, shard)? {
                shard.context.spawn(epoch, Urgency::RunsBeside, move |setup| {
                    planner::plan(setup, epoch, &declarations).map(Product::Data)
                });
            }
        } else if duties.declarations.is_some() {
            duties.ahead.guess(epoch, shard);
        }
        if let Some(bodies) = shard.exchange.collect(&mut duties.plan) {
            let mut plan = Plan::decode(&bodies[0], shard.context.layout())?;
            if plan.boundary == Boundary::Era {
                shard.context.last = Some(epoch);
            }
            self.owner.handle_plan(epoch, &mut plan);
            duties.take_on(epoch, plan, shard)?;
        } else if duties.plan.is_some() && !duties.has_early_plan {
            let (layout, to) = (shard.context.layout(), shard.context.shard().0);
            let name = Name { epoch, step: Step::Plan, from: layout.planner_of(epoch).0, to };
            if let Some(body) = shard.exchange.early(name) {
                duties.has_early_plan = true;
                let plan = Plan::decode(&body, layout)?;
                self.owner.handle_early_plan(epoch, plan);
            }
        }
        if let Some(bodies) = shard.exchange.collect(&mut duties.borrowed) {
            shard.context.trace(epoch).borrowed = Some(shard.context.now);
            let work = std::mem::take(&mut duties.work);
            shard.context.spawn(epoch, Urgency::NextEpochWaits, move |setup| {
                let (events, lent) = bodies.split_at(work.lanes.len());
                executor::execute(setup, epoch, &work, events, lent).map(Product::Data)
            });
        }
        for (&lane, errand) in &mut duties.lanes {
            errand.advance(epoch, lane, shard)?;
        }
        Ok(())
    }

    pub fn handle_planned_early(
        &mut self,
        epoch: Epoch,
        plans: Vec<Data>,
        shard: &mut Shard,
    ) -> Result<(), Stop> {
        let duties = self.epochs.get_mut(&epoch).expect("an epoch stays open for its jobs");
        duties.ahead.handle_planned(epoch, plans, shard)
    }

    /// Takes one step as an owner, and says whether there was one to take.
    pub fn step(&mut self, shard: &mut Shard) -> Result<bool, Stop> {
        Ok(self.owner.circulate(shard)?
            || self.owner.reserve(shard)?
            || self.owner.reserve_early(shard)?)
    }

    /// Forgets the oldest epoch if no duty in it is left, and says whether it did.
    pub fn close(&mut self, epoch: Epoch) -> bool {
        let done = self.owner.returned >= epoch && self.epochs[&epoch].borrowed.is_none();
        done && self.epochs.remove(&epoch).is_some()
    }
}

impl Duties {
    fn take_on(&mut self, epoch: Epoch, plan: Plan, shard: &mut Shard) -> Result<(), Stop> {
        let now = shard.context.now;
        let trace = shard.context.trace(epoch);
        (trace.planned, trace.time) = (Some(now), plan.time);
        (trace.all_events, trace.largest_group) = (plan.transactions, plan.largest_group);
        for route in plan.routes {
            let errand = self.lanes.get_mut(&route.lane);
            errand.ok_or(Malformed("the plan routes another home's lane"))?.route = Some(route);
        }
        self.work = plan.work;
        if !self.work.lanes.is_empty() {
            let to = shard.context.shard().0;
            let name = |step, from| Name { epoch, step, from, to };
            let events = self.work.lanes.iter().map(|(lane, _)| name(Step::Events, lane.0));
            let rows = self.work.lenders.iter().map(|(owner, _)| name(Step::Lend, owner.0));
            self.borrowed = Some(shard.gather(events.chain(rows)));
        }
        Ok(())
    }
}

impl Errand {
    fn advance(&mut self, epoch: Epoch, lane: LaneId, shard: &mut Shard) -> Result<(), Stop> {
        if let Some(declared) = self.declared.take_if(|_| self.route.is_some())
            && let Some(route) = self.route.take()
        {
            for (executor, body) in route.executors.iter().zip(self.split(&declared, &route)?) {
                let name = Name { epoch, step: Step::Events, from: lane.0, to: executor.0 };
                shard.send(Data::new(name, body))?;
            }
            let name = |from| Name { epoch, step: Step::Outcomes, from, to: lane.0 };
            self.outcomes = Some(shard.gather(route.executors.iter().map(|shard| name(shard.0))));
        }
        if let Some(bodies) = shard.exchange.collect(&mut self.outcomes) {
            let outcomes = Outcomes { bodies, body_of: std::mem::take(&mut self.executor_of) };
            shard.home.handle_outcomes(epoch, lane, outcomes, &mut shard.context);
        }
        Ok(())
    }

    /// Deals a batch's transactions out to the route's executors.
    fn split(&mut self, declared: &Declared, route: &Route) -> Result<Vec<Vec<u8>>, Malformed> {
        let share_bytes = declared.transactions.len() / route.executors.len().max(1);
        let mut bodies: Vec<_> =
            route.executors.iter().map(|_| Vec::with_capacity(share_bytes)).collect();
        let mut transactions = Reader(&declared.transactions);
        let mut executor_of = Reader(&route.executor_of);
        self.executor_of.reserve(declared.count);
        for _ in 0..declared.count {
            let executor: u16 = executor_of.number()?;
            let body = bodies.get_mut(usize::from(executor));
            let body = body.ok_or(Malformed("a route names no executor"))?;
            Transaction::read(&mut transactions)?.write(body);
            self.executor_of.push(executor);
        }
        Ok(bodies)
    }
}
