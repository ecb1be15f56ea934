//! An executor's part in [row forwarding](crate::executor::forwarding): it waits for the owners' word
//! on which of its rows the next epoch needs, and forwards those once it has applied its events.

use std::sync::{Arc, OnceLock};

use ledgerline_api::erased::Frame;
use ledgerline_protocol::{Epoch, ExecutorId, Malformed, Name, Payload, RangeId, Spillable, Step};

use crate::exchange::Gather;
use crate::executor::forwarding;
use crate::executor::worked::Worked;
use crate::planner::plan::Work;
use crate::shard::Shard;
use crate::{Setup, Stop};

/// An executor that owes the next epoch some of its rows.
pub(crate) struct Holder {
    pub executor: ExecutorId,
    /// The lenders whose rows may change. Each sends a request, even an empty one.
    owners: Vec<RangeId>,
    awaited: Option<Gather>,
    pub requests: Requests,
    /// Its rows, if it has finished without forwarding them.
    pub worked: Option<Worked>,
}

/// The owners and their requests, once all are here. They may come while the executor's job runs, so
/// that shares them. Whether it or the [`Holder`] answers changes only when the payloads leave.
#[derive(Clone, Default)]
pub(crate) struct Requests(Arc<OnceLock<(Vec<RangeId>, Vec<Spillable>)>>);

impl Requests {
    /// What to forward. `None` unless the requests are here.
    pub fn answer(
        &self,
        sender: (Epoch, ExecutorId),
        rows: (&Worked, Option<&Frame>),
        setup: &Setup,
    ) -> Result<Option<Vec<Payload>>, Malformed> {
        let Some((owners, requests)) = self.0.get() else { return Ok(None) };
        Spillable::read_all(requests, |requests| {
            let requests = owners.iter().copied().zip(requests.iter().copied());
            forwarding::forward(sender, rows, requests, &setup.layout).map(Some)
        })
    }
}

impl Holder {
    /// `None` if this work leaves its executor nothing to forward.
    pub fn after(work: &Work) -> Option<Holder> {
        let changing = work.lenders.iter().filter(|(_, writes)| *writes);
        let owners: Vec<_> = changing.map(|&(owner, _)| owner).collect();
        let (executor, (awaited, requests, worked)) = (work.executor, Default::default());
        (!owners.is_empty()).then_some(Holder { executor, owners, awaited, requests, worked })
    }

    /// The epoch that the rows are for has opened.
    pub fn await_requests(&mut self, epoch: Epoch, shard: &mut Shard) {
        let to = self.executor.0;
        let name =
            |from: &RangeId| Name { epoch, slice: 0, step: Step::Redirect, from: from.0, to };
        self.awaited = Some(shard.gather(self.owners.iter().map(name)));
        self.collect_requests(shard);
    }

    fn collect_requests(&mut self, shard: &mut Shard) {
        if let Some(requests) = shard.exchange.collect(&mut self.awaited) {
            self.requests.0.get_or_init(|| (self.owners.clone(), requests));
        }
    }

    /// Forwards once it has both finished and heard from all owners, and says whether it did.
    pub fn forward(&mut self, epoch: Epoch, shard: &mut Shard) -> Result<bool, Stop> {
        self.collect_requests(shard);
        let Some(worked) = &self.worked else { return Ok(false) };
        let (sender, rows) = ((epoch, self.executor), (worked, None));
        let Some(forwards) = self.requests.answer(sender, rows, &shard.context.setup)? else {
            return Ok(false);
        };
        forwards.into_iter().try_for_each(|payload| shard.send(payload)).map(|()| true)
    }
}
