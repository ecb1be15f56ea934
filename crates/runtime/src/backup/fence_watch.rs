//! Has a node look for the fences of its ledger's backups, so that a region that returns after a
//! failover does not answer beside the ledger that has replaced it.
//!
//! A backup that cannot be read stops nothing, as the ledger would otherwise depend on a second region.
//! Only a lease covers that case. A node that has one from its only backup needs no look, as a fence
//! ends its renewals.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use futures::future::select_ok;
use ledgerline_backup::{Replaced, Report, shows_fence};
use ledgerline_checkpoints::{CheckpointStore, Files, patiently};
use ledgerline_config::CheckpointsConfig;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::Backups;

/// `backup fence` takes longer than this, so a node that reaches the backup has stopped by its end.
const LOOK_EVERY: Duration = Duration::from_secs(3);
/// A backup whose store is silent delays a node's start by this much.
const START_PATIENCE: Duration = Duration::from_secs(5);

pub(crate) struct FenceWatch<'a> {
    backups: &'a Backups,
    ledger: u64,
    store: &'a CheckpointStore,
    own: &'a CheckpointsConfig,
    /// The backups that have answered, by the paths of their reports.
    opened: Mutex<BTreeMap<String, Files>>,
}

impl<'a> FenceWatch<'a> {
    pub fn new(
        backups: &'a Backups,
        ledger: u64,
        (store, own): (&'a CheckpointStore, &'a CheckpointsConfig),
    ) -> Self {
        FenceWatch { backups, ledger, store, own, opened: Mutex::default() }
    }

    /// Halts the ledger and fails, if a backup shows a fence. A node calls it before it runs anything.
    pub async fn check_at_start(&self) -> Result<()> {
        let reports = patiently(|| self.backups.reports(self.store)).await?;
        if !reports.is_empty() {
            patiently(|| self.backups.look_for_lease(self.store)).await?;
        }
        match timeout(START_PATIENCE, self.look(&reports)).await {
            Ok(Some(replaced)) => replaced.halt(self.store).await,
            Ok(None) | Err(_) => Ok(()),
        }
    }

    /// Returns once a backup shows a fence.
    pub async fn until_replaced(&self) -> Replaced {
        loop {
            sleep(LOOK_EVERY).await;
            // It has no time limit, as each request to a mount that hangs would take one more thread.
            if let Ok(reports) = self.backups.reports(self.store).await
                && let Some(replaced) = self.look(&reports).await
            {
                return replaced;
            }
        }
    }

    async fn look(&self, reports: &[Report]) -> Option<Replaced> {
        if reports.is_empty() || reports.len() == 1 && self.backups.lease.is_required() {
            return None;
        }
        let looks = Vec::from_iter(reports.iter().map(|report| Box::pin(self.find_fence(report))));
        select_ok(looks).await.ok().map(|(replaced, _)| replaced)
    }

    async fn find_fence(&self, report: &Report) -> Result<Replaced, ()> {
        match self.is_fenced(report).await {
            Ok(true) => {
                return Ok(Replaced::new((self.store, self.ledger), &report.url, &report.path));
            }
            Ok(false) => {}
            Err(error) => tracing::debug!("cannot look for a fence in {}: {error:#}", report.url),
        }
        Err(())
    }

    async fn is_fenced(&self, report: &Report) -> Result<bool> {
        let opened = self.opened.lock().remove(&report.path);
        let files = match opened {
            Some(files) => files,
            None => report.open(self.own).await?,
        };
        let is_fenced = shows_fence(&files, self.ledger).await?;
        self.opened.lock().insert(report.path.clone(), files);
        Ok(is_fenced)
    }
}
