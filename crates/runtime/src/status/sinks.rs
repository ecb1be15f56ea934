//! What a node knows of the ledger's sinks, from their reports.
//!
//! A sink prompts the nodes when it begins or ends. So those of a ledger without a sink hardly ever look.

use std::convert::Infallible;
use std::time::Duration;

use ledgerline_backup::now_ms;
use ledgerline_checkpoints::{CheckpointStore, SinkReport};
use ledgerline_support::Alert;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use utoipa::ToSchema;

use super::Status;

/// Commands that reconfigure the ledger prompt its nodes many times a second.
const LEAST_REST: Duration = Duration::from_secs(1);
const REST_WITH_SINKS: Duration = Duration::from_secs(10);
const REST_WITHOUT_SINKS: Duration = Duration::from_secs(300);
/// A sink that runs reports every 5 s.
const REPORT_LASTS_MS: u64 = 25_000;
const ALERT_FROM_LAG_MS: u64 = 60_000;

/// How far one sink's copy of the tables is.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SinkStatus {
    /// What the operator calls it.
    pub name: String,
    /// The epoch that it holds, as of some seconds ago.
    pub epoch: u64,
    /// How much of the ledger's past it may lack.
    pub lag_ms: u64,
}

#[derive(Default)]
pub(crate) struct SinkWatch {
    seen: Mutex<Vec<SeenSink>>,
    prompt: Notify,
}

struct SeenSink {
    report: SinkReport,
    /// When this node first read this very report, and how old it was then.
    since: Instant,
    age_ms: u64,
}

impl SeenSink {
    fn lag_ms(&self) -> u64 {
        let reported_ms = self.report.written_ms.saturating_sub(self.report.current_to_ms);
        let silent_ms = self.age_ms + self.since.elapsed().as_millis() as u64;
        let is_running = !self.report.has_ended && silent_ms < REPORT_LASTS_MS;
        if is_running { reported_ms } else { reported_ms + silent_ms }
    }
}

impl SinkWatch {
    pub fn prompt(&self) {
        self.prompt.notify_one();
    }

    pub async fn watch(&self, store: &CheckpointStore) -> Infallible {
        loop {
            let mut rest = REST_WITH_SINKS;
            match store.sink_reports().await {
                Ok(reports) => {
                    if reports.is_empty() {
                        rest = REST_WITHOUT_SINKS;
                    }
                    self.note(reports);
                }
                Err(error) => tracing::debug!(%error, "cannot look for the reports of sinks"),
            }
            sleep(LEAST_REST).await;
            _ = timeout(rest, self.prompt.notified()).await;
        }
    }

    fn note(&self, reports: Vec<SinkReport>) {
        let mut seen = self.seen.lock();
        let see = |report: SinkReport| {
            let (since, age_ms) = match seen.iter().find(|old| old.report.name == report.name) {
                Some(old) if old.report == report => (old.since, old.age_ms),
                // A report that has changed is fresh, whatever the two machines' clocks say.
                Some(_) => (Instant::now(), 0),
                None => (Instant::now(), now_ms().saturating_sub(report.written_ms)),
            };
            SeenSink { report, since, age_ms }
        };
        *seen = reports.into_iter().map(see).collect();
    }

    pub fn describe(&self, status: &mut Status) {
        for seen in self.seen.lock().iter() {
            let SinkReport { name, epoch, problem, has_ended, .. } = &seen.report;
            let lag_ms = seen.lag_ms();
            status.sinks.push(SinkStatus { name: name.clone(), epoch: epoch.0, lag_ms });
            let trouble = match lag_ms {
                _ if *has_ended => "has ended",
                ALERT_FROM_LAG_MS.. => "is over a minute behind, or does not run",
                _ => continue,
            };
            let said = problem.as_ref().map(|problem| format!(" It last said: {problem}."));
            let message = format!(
                "the sink {name} {trouble}.{} See its log, and start it if need be. If it is no \
                 longer wanted, run `sink forget`",
                said.unwrap_or_default()
            );
            status.alerts.push(Alert {
                kind: "sink_behind".into(),
                subject: name.clone(),
                message,
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{NodeId, ShardId};

    use super::*;

    /// The lag in seconds, and whether there is an alert.
    fn judge(watch: &SinkWatch) -> (u64, bool) {
        let node = NodeId { shard: ShardId(0), replica: 0 };
        let mut status = Status::new("node", node, &tallyway::application().into());
        watch.describe(&mut status);
        (status.sinks[0].lag_ms / 1000, !status.alerts.is_empty())
    }

    #[test]
    fn a_sink_is_behind_if_it_says_so_or_falls_silent_whatever_its_clock_shows() {
        for start_ms in [1_000_000, now_ms() + 86_400_000] {
            let watch = SinkWatch::default();
            let report = |written_s: u64, lag_s: u64| {
                let written_ms = start_ms + written_s * 1000;
                let current_to_ms = written_ms - lag_s * 1000;
                watch.note(vec![SinkReport { written_ms, current_to_ms, ..Default::default() }]);
            };
            report(0, 1);
            report(5, 1);
            assert_eq!(judge(&watch), (1, false));
            report(10, 70);
            assert_eq!(judge(&watch), (70, true));
            report(15, 2);
            assert_eq!(judge(&watch), (2, false));
            watch.seen.lock()[0].since -= Duration::from_secs(60);
            report(15, 2);
            assert_eq!(judge(&watch), (62, true));
        }
    }
}
