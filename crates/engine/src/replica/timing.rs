//! Carrying an owner's [news of its timers](crate::timers) to the lanes, here and on other nodes.

use ledgerline_api::erased::CalendarTime;
use ledgerline_protocol::{DueTimers, LaneId, Message, NodeId};

use super::Replica;
use crate::shard::Shard;
use crate::timers::News;

impl Replica {
    /// Tells the sequencers what is due, and says whether it had reason to look.
    pub(super) fn offer_timers(&mut self) -> bool {
        let Shard { timers: Some(timers), rows, context, .. } = &mut self.shard else {
            return false;
        };
        let Some(News { due, alarm }) = timers.poll(self.roles.returned(), rows, context) else {
            return false;
        };
        let (node, lane) = (context.setup.node, context.layout().lane_of_timers(context.shard()));
        if let Some(due) = due {
            self.queue_firings(node, &due);
            self.tell_sequencer(lane, Message::DueTimers(due));
        }
        if let Some(time) = alarm {
            self.set_alarm(node, time);
            self.tell_sequencer(LaneId(0), Message::Alarm(time));
        }
        true
    }

    fn tell_sequencer(&mut self, lane: LaneId, message: Message) {
        let context = &mut self.shard.context;
        context.tell(context.layout().nodes_of(context.layout().sequencer_of(lane)), message);
    }

    pub(super) fn queue_firings(&mut self, from: NodeId, due: &DueTimers) {
        let id = self.shard.context.layout().lane_of_timers(from.shard);
        if let Some(lane) = self.lanes.iter_mut().find(|lane| lane.id() == id) {
            lane.sequencer.intakes.firings.handle_offer(from.shard, due, &self.shard.context);
        }
    }

    pub(super) fn set_alarm(&mut self, from: NodeId, time: CalendarTime) {
        if let Some(lane) = self.lanes.iter_mut().find(|lane| lane.id() == LaneId(0)) {
            lane.sequencer.intakes.calendar.set_alarm(from, time);
        }
    }
}
