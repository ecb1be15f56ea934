//! Planning from early declarations. Such a plan counts only if the real ones are the same bytes.

use bytes::Bytes;

use super::planner;
use crate::context::Urgency;
use crate::job::Product;
use crate::shard::Shard;
use crate::{Data, Epoch, Name, NodeId, ShardId, Step, Stop};

/// A planner's one guess at an epoch.
#[derive(Default)]
pub(super) struct Ahead {
    basis: Option<Vec<Bytes>>,
    plans: Option<Vec<Data>>,
    confirmed: bool,
}

impl Ahead {
    /// Starts to plan once every lane has declared early.
    pub fn guess(&mut self, epoch: Epoch, shard: &mut Shard) {
        if self.basis.is_some() || !shard.context.overlaps_log() {
            return;
        }
        let name = |from| Name { epoch, step: Step::Declare, from, to: shard.context.shard().0 };
        let lanes = shard.context.layout().all_lanes();
        self.basis = lanes.map(|lane| shard.exchange.early(name(lane.0))).collect();
        if let Some(declarations) = self.basis.clone() {
            shard.context.spawn(epoch, Urgency::RunsBeside, move |setup| {
                planner::plan(setup, epoch, &declarations).map(Product::PlannedEarly)
            });
        }
    }

    pub fn handle_planned(
        &mut self,
        epoch: Epoch,
        plans: Vec<Data>,
        shard: &mut Shard,
    ) -> Result<(), Stop> {
        if self.confirmed {
            return shard.exchange.spread(epoch, plans, &mut shard.context);
        }
        for plan in &plans {
            let to = NodeId { shard: ShardId(plan.name.to), ..shard.context.setup.node };
            shard.exchange.send_early(plan.clone(), to, &mut shard.context)?;
        }
        self.plans = Some(plans);
        Ok(())
    }

    /// Takes the real declarations, and says whether the guess will do for them.
    pub fn confirm(
        &mut self,
        epoch: Epoch,
        declarations: &[Bytes],
        shard: &mut Shard,
    ) -> Result<bool, Stop> {
        self.confirmed = self.basis.as_deref() == Some(declarations);
        if let Some(plans) = self.plans.take_if(|_| self.confirmed) {
            shard.exchange.spread(epoch, plans, &mut shard.context)?;
        }
        Ok(self.confirmed)
    }
}
