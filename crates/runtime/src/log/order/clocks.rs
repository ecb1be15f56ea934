//! Keeping up with the log servers' clocks, for the [calendar](crate::calendar).

use ledgerline_order_log::{Client, ClockReadings};
use ledgerline_support::Tasks;
use tokio::sync::watch;

use crate::uptime::since_boot;

/// Begins to read them.
pub(super) fn follow(client: &Client, tasks: &mut Tasks) -> watch::Receiver<ClockReadings> {
    let (latest, readings) = watch::channel(ClockReadings::default());
    let client = client.clone();
    tasks.spawn(async move {
        let report = |readings: &ClockReadings| drop(latest.send_replace(readings.clone()));
        match client.read_clocks(since_boot, report).await {}
    });
    readings
}
