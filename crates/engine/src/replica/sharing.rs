//! Telling the lanes' [shares](crate::sequencer::intake::Shares) how epochs fare, and of each other.

use ledgerline_protocol::{LaneId, Message, NodeId};

use crate::Trace;
use crate::context::Context;
use crate::sequencer::lane::Lane;

pub(super) fn handle_done(lanes: &mut [Lane], trace: &Trace, context: &mut Context) {
    let now = context.now;
    let took = now - trace.begun.unwrap_or(now);
    let mean_work = u64::from(trace.all_events) / u64::from(context.layout().lanes);
    for index in 0..lanes.len() {
        let (lane, sequencer) = (lanes[index].id(), &mut lanes[index].sequencer);
        sequencer.intakes.shares.handle_done(trace.epoch, (took, mean_work), now);
        if sequencer.is_leading(context)
            && let Some(weight) = sequencer.intakes.shares.lightest_to_tell(now)
        {
            handle_lightest(lanes, (lane, weight), context);
            let setup = context.setup.clone();
            let has_lanes = |node: &NodeId| setup.layout.lanes_of(node.shard).next().is_some();
            context.tell(
                setup.layout.all_nodes().filter(has_lanes),
                Message::LightestFlow(lane, weight),
            );
        }
    }
}

pub(super) fn handle_lightest(lanes: &mut [Lane], (of, weight): (LaneId, u64), context: &Context) {
    for lane in lanes.iter_mut().filter(|lane| lane.id() != of && of.0 < context.layout().lanes) {
        lane.sequencer.intakes.shares.handle_lightest_elsewhere(of, weight, context.now);
    }
}
