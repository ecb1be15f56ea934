//! A sequencer's part in an epoch: sending a batch's transactions out, and gathering their
//! outcomes.

use std::sync::Arc;

use bytes::Bytes;
use ledgerline_protocol::limits::USUAL_OUTCOME_BYTES;
use ledgerline_protocol::{Epoch, ExecutorId, LaneId, Name, Step};

use crate::Stop;
use crate::context::Urgency;
use crate::exchange::Gather;
use crate::executor::slices::Trailer;
use crate::jobs::Product;
use crate::planner::plan::Route;
use crate::sequencer::answer::Outcomes;
use crate::sequencer::declare::{Declared, Split};
use crate::shard::Shard;

/// One batch's trip to its executors and back. Its route can come before it is declared here, if a
/// sibling declared it first.
#[derive(Default)]
pub(crate) struct Dispatch {
    pub declared: Option<Arc<Declared>>,
    pub route: Option<Route>,
    executor_of: Vec<u16>,
    /// From sending the transactions until their outcomes are all here.
    executors: Option<Vec<Awaited>>,
    weight: u64,
    writes: u128,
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
            // A small batch is split in less time than it takes to wake a thread for that.
            let is_small = declared.count < shard.context.layout().events_per_executor as usize;
            if is_small || route.executors.len() == 1 {
                self.send(epoch, lane, declared.split((epoch, lane), &route)?, shard)?;
            } else {
                shard.context.spawn(epoch, Urgency::RunsBeside, move |_| {
                    Ok(Product::Split(lane, declared.split((epoch, lane), &route)?))
                });
            }
        }
        for awaited in self.executors.iter_mut().flatten() {
            while let Some(mut body) =
                shard.exchange.collect(&mut awaited.next).and_then(|mut bodies| bodies.pop())
            {
                let Trailer { weight, writes, has_more } = Trailer::take(&mut body)?;
                self.weight = self.weight.saturating_add(weight);
                self.writes = self.writes.wrapping_add(writes);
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
            let outcomes = Outcomes { bodies, body_of, weight: self.weight, writes: self.writes };
            shard.in_flight.handle_outcomes(epoch, lane, outcomes, &mut shard.context);
        }
        Ok(())
    }

    pub fn send(
        &mut self,
        epoch: Epoch,
        lane: LaneId,
        split: Split,
        shard: &mut Shard,
    ) -> Result<(), Stop> {
        self.executor_of = split.executor_of;
        let executors = self.executors.insert(Vec::new());
        for payload in split.payloads {
            let mut awaited =
                Awaited { executor: ExecutorId(payload.name.to), bodies: Vec::new(), next: None };
            shard.send(payload)?;
            awaited.await_next(epoch, lane, shard);
            executors.push(awaited);
        }
        Ok(())
    }
}

impl Awaited {
    fn await_next(&mut self, epoch: Epoch, lane: LaneId, shard: &mut Shard) {
        let (slice, from) = (self.bodies.len() as u32, self.executor.0);
        let name = Name { epoch, slice, step: Step::Outcomes, from, to: lane.0 };
        self.next = Some(shard.gather([name]));
    }
}
