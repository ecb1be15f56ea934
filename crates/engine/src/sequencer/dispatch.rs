//! A sequencer's part in an epoch: sending a batch's transactions out, and gathering their
//! outcomes.

use std::sync::Arc;

use ledgerline_protocol::limits::USUAL_OUTCOME_BYTES;
use ledgerline_protocol::{Epoch, ExecutorId, LaneId, Name, Spillable, Step};

use crate::Stop;
use crate::context::Context;
use crate::exchange::{Exchange, Gather};
use crate::executor::slices::Trailer;
use crate::jobs::Product;
use crate::planner::plan::Route;
use crate::sequencer::answer::Outcomes;
use crate::sequencer::declare::{Split, Transactions};

/// One batch's trip to its executors and back.
pub(crate) struct Dispatch {
    transactions: Arc<Transactions>,
    executor_of: Vec<u16>,
    /// From sending the transactions until their outcomes are all here.
    executors: Option<Vec<Awaited>>,
    weight: u64,
    writes: u128,
}

/// The outcomes that one executor owes, in one body for each slice that ran any of the batch.
struct Awaited {
    executor: ExecutorId,
    bodies: Vec<Spillable>,
    next: Option<Gather>,
}

impl Dispatch {
    pub fn new(transactions: Transactions) -> Dispatch {
        let (transactions, executor_of) = (Arc::new(transactions), Vec::new());
        Dispatch { transactions, executor_of, executors: None, weight: 0, writes: 0 }
    }

    /// Deals the transactions out, now or by a job.
    pub fn split(
        &mut self,
        at @ (epoch, lane): (Epoch, LaneId),
        route: Route,
        exchange: &mut Exchange,
        context: &mut Context,
    ) -> Result<(), Stop> {
        let declared = self.transactions.clone();
        // A small batch is split in less time than it takes to wake a thread for that.
        let bytes = declared.for_executor.len();
        let is_small = declared.count < context.layout().events_per_executor as usize
            && bytes <= context.setup.batch_share_bytes();
        if is_small || route.executors.len() == 1 {
            return self.send(at, declared.split(&context.setup, at, &route)?, exchange, context);
        }
        context.spawn(epoch, context.setup.urgency_for(bytes), move |setup| {
            Ok(Product::Split(lane, declared.split(setup, at, &route)?))
        });
        Ok(())
    }

    pub fn is_sent(&self) -> bool {
        self.executors.is_some()
    }

    pub fn slices(&self) -> usize {
        let executors = self.executors.iter().flatten();
        executors.map(|it| it.bodies.len().saturating_sub(usize::from(it.next.is_none()))).sum()
    }

    /// Takes the outcomes that have come, and returns them once they all have, and the batch's pages too.
    pub fn collect(
        &mut self,
        at: (Epoch, LaneId),
        has_pages: bool,
        exchange: &mut Exchange,
        context: &Context,
    ) -> Result<Option<Outcomes>, Stop> {
        for awaited in self.executors.iter_mut().flatten() {
            while let Some(mut body) =
                exchange.collect(&mut awaited.next).and_then(|mut bodies| bodies.pop())
            {
                let Trailer { weight, writes, has_more } = Trailer::take(&mut body)?;
                self.weight = self.weight.saturating_add(weight);
                self.writes = self.writes.wrapping_add(writes);
                let usual_bytes = self.executor_of.len() * USUAL_OUTCOME_BYTES;
                if has_more || body.len() > usual_bytes.min(context.setup.batch_share_bytes()) {
                    body = context.setup.spill.keep(body);
                }
                awaited.bodies.push(body);
                if has_more {
                    awaited.await_next(at, exchange, context);
                }
            }
        }
        let all = self.executors.take_if(|all| has_pages && all.iter().all(|it| it.next.is_none()));
        Ok(all.map(|all| {
            let bodies = all.into_iter().map(|awaited| awaited.bodies).collect();
            let body_of = std::mem::take(&mut self.executor_of);
            Outcomes { bodies, body_of, weight: self.weight, writes: self.writes }
        }))
    }

    pub fn send(
        &mut self,
        at: (Epoch, LaneId),
        split: Split,
        exchange: &mut Exchange,
        context: &mut Context,
    ) -> Result<(), Stop> {
        self.executor_of = split.executor_of;
        let executors = self.executors.insert(Vec::new());
        for payload in split.payloads {
            let mut awaited =
                Awaited { executor: ExecutorId(payload.name.to), bodies: Vec::new(), next: None };
            exchange.send(payload, context)?;
            awaited.await_next(at, exchange, context);
            executors.push(awaited);
        }
        Ok(())
    }
}

impl Awaited {
    fn await_next(
        &mut self,
        (epoch, lane): (Epoch, LaneId),
        exchange: &mut Exchange,
        context: &Context,
    ) {
        let (slice, from) = (self.bodies.len() as u32, self.executor.0);
        let name = Name { epoch, slice, step: Step::Outcomes, from, to: lane.0 };
        self.next = Some(exchange.gather([name], context));
    }
}
