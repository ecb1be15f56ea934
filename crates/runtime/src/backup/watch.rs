//! What a node knows of the ledger's backups, from their followers' reports.
//!
//! A new follower prompts the nodes. So those of a ledger without a backup hardly ever look.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use ledgerline_backup::{Report, now_ms};
use ledgerline_checkpoints::{CheckpointStore, Result};
use ledgerline_protocol::{Build, Checkpoint};
use ledgerline_support::Alert;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout};
use utoipa::ToSchema;

use super::cold_start::waiting_for;
use super::lease::{Lease, RENEW_EVERY};
use crate::status::Status;

const LEAST_REST: Duration = Duration::from_secs(1);
const READ_EVERY: Duration = Duration::from_secs(3);
pub(super) const LIST_EVERY: Duration = Duration::from_secs(300);
/// A follower that makes progress reports every second.
const REPORT_LASTS_MS: u64 = 2_500;
const ALERT_FROM_LAG_MS: u64 = 10_000;

/// How far one backup reaches.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct BackupStatus {
    /// Where it is.
    pub url: String,
    /// Its last epoch, as of a few seconds ago.
    pub epoch: u64,
    /// How much of the ledger's past it may lack.
    pub lag_ms: u64,
}

#[derive(Default)]
pub(crate) struct Backups {
    /// `None` until the first look has succeeded.
    seen: Mutex<Option<Vec<Seen>>>,
    prompt: Notify,
    pub lease: Lease,
    /// The URLs of those that hold up a cold start, by the paths of their reports.
    pub unseen: Mutex<BTreeMap<String, String>>,
}

struct Seen {
    report: Report,
    /// Its full address.
    object: String,
    /// Until then, its follower counts as running.
    live_until: Option<Instant>,
    /// When this node first read this very report.
    since: Instant,
}

impl Seen {
    fn lag_ms(&self) -> u64 {
        let Report { current_to_ms, written_ms, .. } = self.report;
        let reported_ms = written_ms.saturating_sub(current_to_ms);
        if self.live_until > Some(Instant::now()) {
            return reported_ms;
        }
        // The lag of a follower that is silent grows, even if its report is dated in the future.
        let least_ms = reported_ms + self.since.elapsed().as_millis() as u64;
        now_ms().saturating_sub(current_to_ms).max(least_ms)
    }
}

impl Backups {
    pub fn prompt(&self) {
        self.prompt.notify_one();
    }

    pub async fn reports(&self, store: &CheckpointStore) -> Result<Vec<Report>> {
        if self.seen.lock().is_none() {
            self.read(store, &Report::list(store).await?).await?;
        }
        Ok(self.seen.lock().iter().flatten().map(|seen| seen.report.clone()).collect())
    }

    /// Keeps the checkpoint that a replica starts from for the backups, if another build made it.
    pub async fn note_start(
        &self,
        store: &CheckpointStore,
        checkpoint: &Checkpoint,
        build: Build,
    ) -> Result<()> {
        let claim = checkpoint.lanes[0].claim;
        if !claim.is_first() && claim.build != build && !Report::list(store).await?.is_empty() {
            store.keep_handover(checkpoint.epoch).await?;
        }
        Ok(())
    }

    /// A replica must know of a lease before it appends anything.
    pub async fn look_for_lease(&self, store: &CheckpointStore) -> Result<()> {
        self.lease.look(store).await?;
        if self.lease.is_required() {
            self.prompt();
        }
        Ok(())
    }

    pub async fn watch(&self, store: &CheckpointStore) -> Infallible {
        let (mut paths, mut listed_at) = (Vec::new(), None::<Instant>);
        loop {
            let look = async {
                if listed_at.is_none_or(|at| at.elapsed() >= LIST_EVERY) {
                    listed_at = None;
                    (paths, listed_at) = (Report::list(store).await?, Some(Instant::now()));
                }
                if !paths.is_empty() || self.lease.is_required() {
                    self.lease.look(store).await?;
                }
                self.read(store, &paths).await
            };
            if let Err(error) = look.await {
                tracing::debug!(%error, "cannot look for the reports of backups");
            }
            let rest =
                if paths.is_empty() && listed_at.is_some() { LIST_EVERY } else { READ_EVERY };
            let rest = if self.lease.is_required() { RENEW_EVERY } else { rest };
            if timeout(rest, self.prompt.notified()).await.is_ok() {
                // Commands that reconfigure the ledger prompt its nodes many times a second.
                sleep_until(listed_at.take().map_or(Instant::now(), |at| at + LEAST_REST)).await;
            }
        }
    }

    async fn read(&self, store: &CheckpointStore, paths: &[String]) -> Result<()> {
        let reports = Report::read(store, paths).await?;
        let mut seen = self.seen.lock();
        let see = |report: Report| {
            let before = seen.iter().flatten().find(|before| before.report.path == report.path);
            let same = before.filter(|before| before.report == report);
            let since = same.map_or_else(Instant::now, |before| before.since);
            // A report that has changed is fresh, whatever the two machines' clocks say.
            let is_live = match before {
                Some(before) if before.report.written_ms != report.written_ms => true,
                _ => now_ms().abs_diff(report.written_ms) < REPORT_LASTS_MS,
            };
            let live_until = is_live.then(|| Instant::now() + 2 * READ_EVERY);
            Seen { object: store.files().locate_both(&report.path), report, live_until, since }
        };
        *seen = Some(reports.into_iter().map(see).collect());
        Ok(())
    }

    pub fn describe(&self, status: &mut Status) {
        self.lease.describe(status);
        status.problems.extend(self.unseen.lock().values().map(|url| waiting_for(url)));
        for seen in self.seen.lock().iter().flatten() {
            let Seen { report: Report { url, epoch, problem, .. }, object, .. } = seen;
            let lag_ms = seen.lag_ms();
            status.backups.push(BackupStatus { url: url.clone(), epoch: epoch.0, lag_ms });
            let said =
                problem.as_ref().map(|problem| format!(" Its follower last said: {problem}."));
            let message = match problem {
                _ if lag_ms >= ALERT_FROM_LAG_MS => format!(
                    "the backup {url} may lack the last {} s.{} Start `backup follow`, or see its log. \
                     If that backup is no longer wanted, delete {object}",
                    lag_ms / 1000,
                    said.unwrap_or_default()
                ),
                Some(problem) => format!("the backup {url} lacks a recent checkpoint: {problem}"),
                None => continue,
            };
            status.alerts.push(Alert {
                kind: "backup_behind".into(),
                subject: url.clone(),
                message,
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{NodeId, ShardId};

    use super::*;

    #[test]
    fn a_followers_objection_is_shown_however_far_its_backup_lags() {
        let report = serde_json::json!({
            "url": "far", "epoch": 1, "offsets": [], "current_to_ms": 0, "written_ms": 60_000,
            "problem": "the histories differ", "archive_seconds": 0, "archive_bytes": 0,
        });
        let (report, backups) = (serde_json::from_value(report).unwrap(), Backups::default());
        let seen = Seen { report, object: String::new(), live_until: None, since: Instant::now() };
        *backups.seen.lock() = Some(vec![seen]);
        let node = NodeId { shard: ShardId(0), replica: 0 };
        let mut status = Status::new("node", node, &tallyway::application().into());
        backups.describe(&mut status);
        assert!(status.alerts[0].message.contains("the histories differ"));
    }
}
