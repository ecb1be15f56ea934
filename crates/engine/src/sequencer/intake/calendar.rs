//! The intake for the calendar time, which every batch carries.
//!
//! An epoch's time is the latest of its batches'. If only lane 0 had a say, an outage between its
//! batch and another lane's would run new events at the time from before the outage.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_api::erased::CalendarTime;
use ledgerline_protocol::NodeId;

use super::{Draft, Intake, Ordered, Turn};
use crate::context::Context;
use crate::sequencer::head::Head;

#[derive(Default)]
pub(crate) struct Calendar {
    /// The time that each node waits for, which takes a batch even if there is no event.
    alarms: BTreeMap<NodeId, CalendarTime>,
    /// The latest time in a batch that is under way.
    under_way: CalendarTime,
}

impl Calendar {
    pub fn set_alarm(&mut self, node: NodeId, time: CalendarTime) {
        self.alarms.insert(node, time);
    }
}

impl Intake for Calendar {
    fn is_due(&self, turn: &Turn, context: &Context) -> bool {
        let logged = turn.head.state.calendar.max(self.under_way);
        let rings = |&alarm: &CalendarTime| logged < alarm && Some(alarm) <= context.calendar;
        turn.takes_events
            && self.alarms.values().any(rings)
            && !planted!("an-idle-ledger-oversleeps")
    }

    fn cut(&mut self, draft: &mut Draft, _: &Turn, context: &mut Context) {
        draft.calendar = context.calendar.unwrap_or_default();
        self.under_way = self.under_way.max(draft.calendar);
    }

    fn handle_ordered(&mut self, _: Ordered, head: &mut Head, _: &mut Context) {
        self.alarms.retain(|_, alarm| *alarm > head.state.calendar);
    }

    fn give_up_under_way(&mut self, _: Duration) {
        self.under_way = CalendarTime::UNKNOWN;
    }
}
