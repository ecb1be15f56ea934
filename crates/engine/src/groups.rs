//! Conflict groups: an epoch takes four hops, however contended it is.
//!
//! ```text
//! sequencer --Declare--> planner --Plan--> owner ------Lend----> executor --Return----> owner
//!                                --Plan--> sequencer --Events--> executor --Outcomes--> sequencer
//! ```
//!
//! Transactions joined by a row that one of them writes form a group, and each group runs whole on
//! one executor. So a hot row crosses the network twice an epoch, and not once per transaction.
//! An executor whose rows or outcomes are too large to hold at once works in
//! [slices](crate::executor::slices). This file follows one epoch through a shard's four roles. What
//! they compute is in [`crate::jobs`].

use std::collections::BTreeMap;

use ledgerline_protocol::batch::Batch;
use ledgerline_protocol::{Epoch, ExecutorId, LaneId, Name, Payload, Spillable, Step};

use crate::context::{Context, Urgency};
use crate::exchange::Gather;
use crate::executor::borrower::Borrower;
use crate::executor::holder::Holder;
use crate::executor::run::Run;
use crate::executor::slices::{Executed, Slices};
use crate::jobs::Product;
use crate::owner::Owner;
use crate::owner::rows::{Asker, Page};
use crate::planner::plan::{Plan, Work};
use crate::sequencer::declare::{Split, declare};
use crate::shard::Shard;
use crate::{Fetched, Stop, planner};

pub(crate) struct Groups {
    epochs: BTreeMap<Epoch, Duties>,
    owner: Owner,
    /// Its executors of the epoch before each of these, which may not have begun yet.
    holders: BTreeMap<Epoch, Vec<Holder>>,
}

/// What a shard still has to do for one epoch, other than as an owner or a sequencer.
#[derive(Default)]
struct Duties {
    /// As the planner.
    declarations: Option<Gather>,
    plan: Option<Gather>,
    /// Its executors, each until all that it needs is here.
    borrowers: Vec<Borrower>,
}

impl Groups {
    pub fn new(done: Epoch) -> Groups {
        Groups { epochs: BTreeMap::new(), owner: Owner::new(done), holders: BTreeMap::new() }
    }

    /// An epoch has begun and fits into the window. Epochs open and close in order.
    pub fn open(&mut self, epoch: Epoch, shard: &mut Shard) {
        let (layout, this) = (shard.context.layout(), shard.context.shard());
        let plans = layout.planner_of(epoch) == this;
        let name =
            |from: LaneId| Name { epoch, slice: 0, step: Step::Declare, from: from.0, to: this.0 };
        let declarations = layout.all_lanes().map(name);
        let duties = Duties {
            declarations: plans.then(|| shard.gather(declarations)),
            plan: Some(shard.gather([plan_name(epoch, shard)])),
            ..Duties::default()
        };
        self.epochs.insert(epoch, duties);
        self.holders_for(epoch).for_each(|holder| holder.await_requests(epoch, shard));
    }

    /// The newest open or done epoch that is sure to run in this configuration. The plans of all
    /// before it are here, and none of those ends the configuration.
    pub fn last_final(&self, context: &Context) -> Epoch {
        let unplanned = self.epochs.iter().find(|(_, duties)| duties.plan.is_some());
        let newest = unplanned.or(self.epochs.last_key_value()).map_or(context.done, |it| *it.0);
        context.last.map_or(newest, |last| last.min(newest))
    }

    /// Has one of this sequencer's batches declared.
    pub fn declare(&mut self, batch: Batch, Shard { context, .. }: &mut Shard) {
        let urgency = context.setup.urgency_for(batch.declaring_bytes());
        context.spawn_guarded(batch.header.epoch, urgency, move |setup, guard| {
            let (declared, transactions) = declare(setup, &batch, guard)?;
            Ok(Product::Declared(batch.header.lane, declared, transactions))
        });
    }

    /// A job has dealt a batch out. Its outcomes may be here already, if a sibling was quicker.
    pub fn handle_split(
        &mut self,
        epoch: Epoch,
        lane: LaneId,
        split: Split,
        shard: &mut Shard,
    ) -> Result<(), Stop> {
        shard.batches.handle_split(
            (epoch, lane),
            split,
            &mut shard.exchange,
            &mut shard.context,
        )?;
        if planted!("a-split-batch-waits-for-news") {
            return Ok(());
        }
        self.handle_payloads(epoch, shard)
    }

    /// Payloads may have arrived for an epoch.
    pub fn handle_payloads(&mut self, epoch: Epoch, shard: &mut Shard) -> Result<(), Stop> {
        // Nothing may run beyond the configuration's end, where a verdict on a poison event could come
        // to name another event. Owners see to that, except for an executor that borrows nothing.
        let is_certain = self.epochs.range(..epoch).all(|(_, earlier)| earlier.plan.is_none())
            && !shard.context.is_beyond_configuration(epoch);
        let Some(duties) = self.epochs.get_mut(&epoch) else { return Ok(()) };
        let lacked_plan = duties.plan.is_some();
        if let Some(declarations) = shard.exchange.collect(&mut duties.declarations) {
            shard.context.trace(epoch).gathered = Some(shard.context.now);
            shard.context.spawn(epoch, Urgency::RunsBeside, move |setup| {
                let planned =
                    Spillable::read_all(&declarations, |all| planner::plan(setup, epoch, all));
                planned.map(Product::Planned)
            });
        }
        if let Some(bodies) = shard.exchange.collect(&mut duties.plan) {
            let mut plan = Plan::decode(&bodies[0].open(), &shard.context.setup)?;
            shard.learn_of(epoch, plan.boundary, (plan.time, plan.calendar));
            self.owner.handle_plan(epoch, &mut plan);
            let works = plan.works.iter().filter(|_| plan.forwards_rows);
            let mut holders: Vec<_> = works.filter_map(Holder::after).collect();
            duties.take_on(epoch, plan, &holders, shard)?;
            if shard.context.open.contains_key(&epoch.next()) {
                holders.iter_mut().for_each(|holder| holder.await_requests(epoch.next(), shard));
            }
            self.holders.extend((!holders.is_empty()).then_some((epoch.next(), holders)));
        }
        for borrower in std::mem::take(&mut duties.borrowers) {
            match is_certain || !borrower.needs_no_loan() {
                true => duties.borrowers.extend(borrower.advance(epoch, shard)?),
                false => duties.borrowers.push(borrower),
            }
        }
        shard.batches.advance(epoch, &mut shard.exchange, &mut shard.context)?;
        if lacked_plan && duties.plan.is_none() {
            let later = self.epochs.range(epoch.next()..);
            let waiting = later.filter(|(_, it)| it.borrowers.iter().any(Borrower::needs_no_loan));
            for later in Vec::from_iter(waiting.map(|(&later, _)| later)) {
                self.handle_payloads(later, shard)?;
            }
        }
        self.forward(epoch, shard)
    }

    /// A job has loaded an executor's loans, while that waits for forwarded rows.
    pub fn handle_loaded(
        &mut self,
        epoch: Epoch,
        run: Box<Run>,
        shard: &mut Shard,
    ) -> Result<(), Stop> {
        self.borrower(epoch, run.executor()).handle_loaded(run);
        self.handle_payloads(epoch, shard)
    }

    /// A job has prepared an executor's slice, while that waits for its loans.
    pub fn handle_prepared(
        &mut self,
        epoch: Epoch,
        slices: Box<Slices>,
        shard: &mut Shard,
    ) -> Result<(), Stop> {
        self.borrower(epoch, slices.executor).handle_prepared(slices);
        self.handle_payloads(epoch, shard)
    }

    fn borrower(&mut self, epoch: Epoch, executor: ExecutorId) -> &mut Borrower {
        let duties = self.epochs.get_mut(&epoch).expect("an epoch stays open for its jobs");
        let borrower = duties.borrowers.iter_mut().find(|it| it.executor == executor);
        borrower.expect("it waits for that job")
    }

    /// An executor has applied its events, and has these rows for the next epoch.
    pub fn handle_forwarded(
        &mut self,
        epoch: Epoch,
        holder: ExecutorId,
        forwards: Vec<Payload>,
        shard: &mut Shard,
    ) -> Result<(), Stop> {
        shard.context.trace(epoch).forwarded_ahead = true;
        forwards.into_iter().try_for_each(|payload| shard.send(payload))?;
        self.holders.entry(epoch.next()).or_default().retain(|it| it.executor != holder);
        self.forward(epoch.next(), shard)
    }

    /// One of this shard's executors has run a slice of its groups of an epoch.
    pub fn handle_executed(
        &mut self,
        epoch: Epoch,
        Executed { executor, payloads, worked, rest }: Executed,
        shard: &mut Shard,
    ) -> Result<(), Stop> {
        // The next epoch waits for what is forwarded, so that leaves first.
        let is_its = |it: &&mut Holder| {
            it.executor == executor
                || planted!("a-neighbours-rows-are-forwarded") && it.worked.is_none()
        };
        if let Some(holder) = self.holders_for(epoch.next()).find(is_its) {
            holder.worked = Some(worked);
        }
        self.forward(epoch.next(), shard)?;
        shard.exchange.spread(epoch, payloads, &mut shard.context)?;
        let Some(rest) = rest else { return Ok(()) };
        let duties = self.epochs.get_mut(&epoch).expect("an epoch stays open for its jobs");
        duties.borrowers.extend(Borrower::resuming(epoch, rest, shard).advance(epoch, shard)?);
        Ok(())
    }

    fn holders_for(&mut self, epoch: Epoch) -> impl Iterator<Item = &mut Holder> {
        self.holders.get_mut(&epoch).into_iter().flatten()
    }

    fn forward(&mut self, epoch: Epoch, shard: &mut Shard) -> Result<(), Stop> {
        for mut holder in self.holders.remove(&epoch).unwrap_or_default() {
            if !holder.forward(epoch, shard)? {
                self.holders.entry(epoch).or_default().push(holder);
            }
        }
        Ok(())
    }

    /// The last epoch whose rows have all come back.
    pub fn returned(&self) -> Epoch {
        self.owner.returned
    }

    /// The state store has read rows, or a page.
    pub fn handle_fetched(&mut self, fetched: Fetched, shard: &mut Shard) -> Result<(), Stop> {
        let Some(Page { epoch, asker, index, bytes }) = shard.rows.fill(fetched) else {
            return Ok(());
        };
        if asker == Asker::Round {
            self.owner.handle_page(index, bytes);
            return Ok(());
        }
        self.owner.scans.handle_page((epoch, index), bytes, shard)
    }

    /// Takes one step as an owner, and says whether there was one to take.
    pub fn step(&mut self, shard: &mut Shard) -> Result<bool, Stop> {
        let borrowers = |epoch| self.epochs.get(&epoch).into_iter().flat_map(|it| &it.borrowers);
        self.owner.step(|epoch, slice| borrowers(epoch).any(|it| it.slice() == slice), shard)
    }

    /// Forgets the oldest epoch if no duty in it is left, and says whether it did.
    pub fn close(&mut self, epoch: Epoch) -> bool {
        let done = self.owner.returned >= epoch
            && self.owner.scans.are_answered(epoch)
            && self.epochs[&epoch].borrowers.is_empty()
            && !self.holders.contains_key(&epoch);
        done && self.epochs.remove(&epoch).is_some()
    }
}

fn plan_name(epoch: Epoch, shard: &Shard) -> Name {
    let from = shard.context.layout().planner_of(epoch).0;
    Name { epoch, slice: 0, step: Step::Plan, from, to: shard.context.shard().0 }
}

impl Duties {
    fn take_on(
        &mut self,
        epoch: Epoch,
        plan: Plan,
        holders: &[Holder],
        shard: &mut Shard,
    ) -> Result<(), Stop> {
        let trace = shard.context.trace(epoch);
        (trace.forwards_rows, trace.unplanned) = (plan.forwards_rows, !plan.is_planned);
        (trace.all_events, trace.largest_group) = (plan.transactions, plan.largest_group);
        plan.routes.into_iter().try_for_each(|route| shard.batches.handle_route(epoch, route))?;
        shard.context.trace(epoch).executors = plan.works.len() as u8;
        let borrower = |work: Work| {
            let holder = holders.iter().find(|it| it.executor == work.executor);
            let requests = holder.map(|it| it.requests.clone()).unwrap_or_default();
            Borrower::new(epoch, work, requests, shard)
        };
        self.borrowers = plan.works.into_iter().map(borrower).collect();
        if planted!("a-shard-runs-only-one-executor") {
            self.borrowers.truncate(1);
        }
        Ok(())
    }
}
