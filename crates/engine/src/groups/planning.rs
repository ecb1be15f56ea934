//! A planner's duty in one epoch. It plans as soon as it has a speculative declaration from every
//! lane, and that plan counts if the real declarations are the same bytes.

use bytes::Bytes;

use crate::context::Urgency;
use crate::exchange::Gather;
use crate::jobs::Product;
use crate::jobs::planner::{self, Planned};
use crate::shard::Shard;
use crate::{Epoch, Name, NodeId, ShardId, Step, Stop};

pub(super) struct Planning {
    declarations: Option<Gather>,
    speculation: Speculation,
}

enum Speculation {
    None,
    /// From these declarations.
    Planning(Vec<Bytes>),
    Sent(Vec<Bytes>, Planned),
    /// The real declarations came while it was being planned.
    Right,
    Wrong,
}

impl Planning {
    pub fn new(epoch: Epoch, shard: &mut Shard) -> Planning {
        let names = declaration_names(epoch, shard);
        Planning { declarations: Some(shard.gather(names)), speculation: Speculation::None }
    }

    /// Declarations, real or speculative, may have arrived.
    pub fn advance(&mut self, epoch: Epoch, shard: &mut Shard) -> Result<(), Stop> {
        if let Some(real) = shard.exchange.collect(&mut self.declarations) {
            shard.context.trace(epoch).gathered = Some(shard.context.now);
            match std::mem::replace(&mut self.speculation, Speculation::Wrong) {
                Speculation::Planning(speculated) if speculated == real => {
                    self.speculation = Speculation::Right
                }
                Speculation::Sent(speculated, planned) if speculated == real => {
                    shard.context.trace(epoch).sample = planned.sample;
                    planned.parts.into_iter().try_for_each(|part| shard.confirm(part))?;
                }
                _ => start(epoch, real, Product::Planned, shard),
            }
        } else if matches!(self.speculation, Speculation::None) {
            let likely = declaration_names(epoch, shard).map(|name| shard.exchange.likely(name));
            if let Some(likely) = likely.collect::<Option<Vec<_>>>() {
                self.speculation = Speculation::Planning(likely.clone());
                start(epoch, likely, Product::PlannedEarly, shard);
            }
        }
        Ok(())
    }

    pub fn handle_planned_early(
        &mut self,
        epoch: Epoch,
        planned: Planned,
        shard: &mut Shard,
    ) -> Result<(), Stop> {
        match std::mem::replace(&mut self.speculation, Speculation::Wrong) {
            Speculation::Planning(speculated) => {
                for part in &planned.parts {
                    let to = NodeId { shard: ShardId(part.name.to), ..shard.context.setup.node };
                    shard.exchange.send_speculation(part.clone(), to, &mut shard.context)?;
                }
                self.speculation = Speculation::Sent(speculated, planned);
                Ok(())
            }
            Speculation::Right => send(epoch, planned, shard),
            _ => Ok(()),
        }
    }
}

/// Sends every shard its part of the real plan.
pub(crate) fn send(epoch: Epoch, planned: Planned, shard: &mut Shard) -> Result<(), Stop> {
    shard.context.trace(epoch).sample = planned.sample;
    shard.exchange.spread(epoch, planned.parts, &mut shard.context)
}

fn start(epoch: Epoch, declarations: Vec<Bytes>, wrap: fn(Planned) -> Product, shard: &mut Shard) {
    shard.context.spawn(epoch, Urgency::RunsBeside, move |setup| {
        planner::plan(setup, epoch, &declarations).map(wrap)
    });
}

fn declaration_names(epoch: Epoch, shard: &Shard) -> impl Iterator<Item = Name> + use<> {
    let to = shard.context.shard().0;
    let lanes = shard.context.layout().all_lanes();
    lanes.map(move |lane| Name { epoch, slice: 0, step: Step::Declare, from: lane.0, to })
}
