//! A home's part in an epoch: sending a batch's transactions out, and gathering their outcomes.

use std::sync::Arc;

use super::plan::Route;
use crate::codec::{Malformed, Reader};
use crate::exchange::Gather;
use crate::home::{Declared, Outcomes};
use crate::shard::Shard;
use crate::transaction::Transaction;
use crate::{Data, Epoch, LaneId, Name, Step, Stop};

/// One batch's trip to its executors and back. Its route can come before it is declared here, if a
/// sibling declared it first.
#[derive(Default)]
pub(super) struct Errand {
    pub declared: Option<Arc<Declared>>,
    pub route: Option<Route>,
    executor_of: Vec<u16>,
    outcomes: Option<Gather>,
}

impl Errand {
    pub fn advance(&mut self, epoch: Epoch, lane: LaneId, shard: &mut Shard) -> Result<(), Stop> {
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
