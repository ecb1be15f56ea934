//! Keeping up with the log servers' clocks, for the [calendar](crate::calendar).

use std::time::Duration;

use ledgerline_order_log::{Client, ClockReadings};
use ledgerline_protocol::LaneId;
use ledgerline_support::Tasks;
use tokio::sync::watch;

use crate::calendar::ALARM_POLL;
use crate::log::cluster::Setup;

/// Lane 0 keeps the time fine. The others need only keep it from being stale.
const OTHER_LANES_POLL: Duration = Duration::from_millis(200);

/// Begins to read them, if this replica fills a lane and the application has timers.
pub(super) fn follow(
    client: &Client,
    setup: &Setup,
    tasks: &mut Tasks,
) -> Option<watch::Receiver<ClockReadings>> {
    let lane = setup.identity.layout.lanes_of(setup.shard).next();
    let lane = lane.filter(|_| setup.application.has_timers())?;
    let every = if lane == LaneId(0) { ALARM_POLL } else { OTHER_LANES_POLL };
    let ((latest, readings), client) = (watch::channel(ClockReadings::default()), client.clone());
    tasks.spawn(async move {
        let report = |it: &ClockReadings| drop(latest.send_replace(it.clone()));
        match client.read_clocks(every, report).await {}
    });
    Some(readings)
}
