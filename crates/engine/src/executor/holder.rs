//! An executor's part in [row forwarding](crate::executor::forwarding): once it has run, it waits for
//! the owners' word on which of its rows the next epoch needs, and forwards those.

use ledgerline_protocol::{Epoch, ExecutorId, Name, RangeId, Spillable, Step};

use crate::Stop;
use crate::exchange::Gather;
use crate::executor::forwarding;
use crate::executor::worked::Worked;
use crate::planner::plan::Work;
use crate::shard::Shard;

/// An executor that owes the next epoch some of its rows.
pub(crate) struct Holder {
    pub executor: ExecutorId,
    /// The lenders whose rows may change. Each sends a request, even an empty one.
    owners: Vec<RangeId>,
    requests: Option<Gather>,
    pub worked: Option<Worked>,
}

impl Holder {
    /// `None` if this work leaves its executor nothing to forward.
    pub fn after(work: &Work) -> Option<Holder> {
        let changing = work.lenders.iter().filter(|(_, writes)| *writes);
        let owners: Vec<_> = changing.map(|&(owner, _)| owner).collect();
        let executor = work.executor;
        (!owners.is_empty()).then_some(Holder { executor, owners, requests: None, worked: None })
    }

    /// The epoch that the rows are for has opened.
    pub fn await_requests(&mut self, epoch: Epoch, shard: &mut Shard) {
        let to = self.executor.0;
        let name =
            |from: &RangeId| Name { epoch, slice: 0, step: Step::Redirect, from: from.0, to };
        self.requests = Some(shard.gather(self.owners.iter().map(name)));
    }

    /// Forwards once it has both run and heard from all owners, and says whether it did.
    pub fn forward(&mut self, epoch: Epoch, shard: &mut Shard) -> Result<bool, Stop> {
        let Some(worked) = &self.worked else { return Ok(false) };
        let Some(requests) = shard.exchange.collect(&mut self.requests) else { return Ok(false) };
        let forwards = Spillable::read_all(&requests, |requests| {
            let requests = self.owners.iter().copied().zip(requests.iter().copied());
            forwarding::forward((epoch, self.executor), worked, requests, shard.context.layout())
        })?;
        forwards.into_iter().try_for_each(|payload| shard.send(payload)).map(|()| true)
    }
}
