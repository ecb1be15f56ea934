//! A sequencer's part in an epoch: sending a batch's transactions out, and gathering their
//! outcomes.

use std::sync::Arc;

use bytes::Bytes;

use crate::codec::{Malformed, Reader};
use crate::exchange::Gather;
use crate::jobs::plan::Route;
use crate::jobs::slices::Trailer;
use crate::jobs::{Declared, Outcomes};
use crate::limits::USUAL_OUTCOME_BYTES;
use crate::shard::Shard;
use crate::transaction::{Key, Transaction};
use crate::{Epoch, ExecutorId, LaneId, Name, Payload, Step, Stop};

/// One batch's trip to its executors and back. Its route can come before it is declared here, if a
/// sibling declared it first.
#[derive(Default)]
pub(super) struct Dispatch {
    pub declared: Option<Arc<Declared>>,
    pub route: Option<Route>,
    /// Whether the plan tells the executors their rows. If not, keys travel with the transactions.
    pub is_planned: bool,
    executor_of: Vec<u16>,
    /// From sending the transactions until their outcomes are all here.
    executors: Option<Vec<Awaited>>,
    weight: u64,
}

/// The outcomes that one executor owes, in one body for each slice that ran any of the batch.
struct Awaited {
    executor: ExecutorId,
    bodies: Vec<Bytes>,
    next: Option<Gather>,
}

impl Dispatch {
    pub fn advance(&mut self, epoch: Epoch, lane: LaneId, shard: &mut Shard) -> Result<(), Stop> {
        if let Some(declared) = self.declared.take_if(|_| self.route.is_some())
            && let Some(route) = self.route.take()
        {
            let mut executors = Vec::new();
            for (&executor, body) in route.executors.iter().zip(self.split(&declared, &route)?) {
                let (step, from, to) = (Step::Events, lane.0, executor.0);
                shard.send(Payload::new(Name { epoch, slice: 0, step, from, to }, body))?;
                let mut awaited = Awaited { executor, bodies: Vec::new(), next: None };
                awaited.await_next(epoch, lane, shard);
                executors.push(awaited);
            }
            self.executors = Some(executors);
        }
        for awaited in self.executors.iter_mut().flatten() {
            while let Some(mut body) =
                shard.exchange.collect(&mut awaited.next).and_then(|mut bodies| bodies.pop())
            {
                let Trailer { weight, has_more } = Trailer::take(&mut body)?;
                self.weight = self.weight.saturating_add(weight);
                if has_more || body.len() > self.executor_of.len() * USUAL_OUTCOME_BYTES {
                    body = shard.context.setup.spill.keep(body);
                }
                awaited.bodies.push(body);
                if has_more {
                    awaited.await_next(epoch, lane, shard);
                }
            }
        }
        if let Some(all) = self.executors.take_if(|all| all.iter().all(|it| it.next.is_none())) {
            let bodies = all.into_iter().map(|awaited| awaited.bodies).collect();
            let body_of = std::mem::take(&mut self.executor_of);
            let outcomes = Outcomes { bodies, body_of, weight: self.weight };
            shard.in_flight.handle_outcomes(epoch, lane, outcomes, &mut shard.context);
        }
        Ok(())
    }

    /// Deals a batch's transactions out to the route's executors.
    fn split(&mut self, declared: &Declared, route: &Route) -> Result<Vec<Bytes>, Malformed> {
        if self.is_planned && route.executors.len() == 1 {
            self.executor_of = vec![0; declared.count];
            return Ok(vec![declared.for_executor.clone()]);
        }
        let (mut transactions, mut keys) = (Reader(&declared.for_executor), Reader(&declared.keys));
        let share_bytes = transactions.0.len() / route.executors.len().max(1);
        let mut bodies: Vec<_> =
            route.executors.iter().map(|_| Vec::with_capacity(share_bytes)).collect();
        let mut executor_of = Reader(&route.executor_of);
        self.executor_of.reserve(declared.count);
        for _ in 0..declared.count {
            let executor: u16 = executor_of.number()?;
            let body = bodies.get_mut(usize::from(executor));
            let body = body.ok_or(Malformed("a route names no executor"))?;
            if !self.is_planned {
                let start = keys.0;
                (0..keys.count()?).try_for_each(|_| Key::read(&mut keys).map(drop))?;
                body.extend_from_slice(&start[..start.len() - keys.0.len()]);
            }
            Transaction::read(&mut transactions)?.write(body);
            self.executor_of.push(executor);
        }
        Ok(bodies.into_iter().map(Bytes::from).collect())
    }
}

impl Awaited {
    fn await_next(&mut self, epoch: Epoch, lane: LaneId, shard: &mut Shard) {
        let (slice, from) = (self.bodies.len() as u32, self.executor.0);
        let name = Name { epoch, slice, step: Step::Outcomes, from, to: lane.0 };
        self.next = Some(shard.gather([name]));
    }
}
