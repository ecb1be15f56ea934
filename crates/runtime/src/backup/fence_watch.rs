//! Has a node look for the fences of its ledger's backups, so that a region that returns after a
//! failover does not answer beside the ledger that has replaced it.
//!
//! A backup that cannot be read stops no ledger that runs, as that would then depend on a second region.
//! Only a lease covers that case. But it does hold up a [cold start](super::cold_start). A node that has
//! a lease from its only backup needs no look, as a fence ends its renewals.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use futures::future::{join_all, select_ok};
use ledgerline_backup::{Replaced, Report, shows_fence, shows_no_fence};
use ledgerline_checkpoints::{CheckpointStore, Files, patiently};
use ledgerline_config::CheckpointsConfig;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::Backups;
use super::cold_start::{is_restart, last_run, note_run, waiting_for};

/// `backup fence` takes longer than this, so a node that reaches the backup has stopped by its end.
const LOOK_EVERY: Duration = Duration::from_secs(3);
/// A backup whose store is silent delays a node's start by this much.
const START_PATIENCE: Duration = Duration::from_secs(5);
const WAITING_POLL: Duration = Duration::from_secs(1);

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
        if !self.needs_looks(&reports) {
            return Ok(());
        }
        if let Ok(Some(replaced)) = timeout(START_PATIENCE, self.look(&reports)).await {
            return replaced.halt(self.store).await;
        }
        let last_run = patiently(|| last_run(self.store)).await?;
        if patiently(|| is_restart(self.store, last_run)).await?
            || patiently(|| self.store.current_identity()).await?.configuration.has_ended
        {
            return Ok(());
        }
        let outcome = tokio::select! {
            biased;
            replaced = self.until_fenced() => replaced.halt(self.store).await,
            _ = join_all(reports.iter().map(|report| self.until_seen(report))) => Ok(()),
            vouched = self.until_vouched_for(last_run) => vouched,
        };
        self.backups.unseen.lock().clear();
        outcome
    }

    /// Returns once this node or the follower has seen a backup without a fence, or it is given up.
    async fn until_seen(&self, report: &Report) {
        self.backups.unseen.lock().insert(report.path.clone(), report.url.clone());
        let by_node = async {
            let look =
                async || shows_no_fence(&report.open(self.own).await?, self.ledger, report).await;
            while !look().await.unwrap_or(false) {
                sleep(WAITING_POLL).await;
            }
        };
        let by_follower = async {
            let mut before = None;
            loop {
                let sighting = report.sighting(self.store).await;
                let is_new =
                    sighting.is_some_and(|now| before.replace(now).is_some_and(|then| then != now));
                let listed = Report::list(self.store).await;
                if is_new || listed.is_ok_and(|paths| !paths.contains(&report.path)) {
                    return;
                }
                sleep(WAITING_POLL).await;
            }
        };
        let warning = async {
            sleep(START_PATIENCE).await;
            tracing::warn!("{}", waiting_for(&report.url));
            std::future::pending().await
        };
        tokio::select! {
            () = by_node => {}
            () = by_follower => {}
            () = warning => {}
        }
        self.backups.unseen.lock().remove(&report.path);
    }

    /// Returns once another node runs, or an operator has given the word. A halt ends the wait too.
    async fn until_vouched_for(&self, before: Option<u64>) -> Result<()> {
        loop {
            patiently(|| self.store.check_no_halt_marker()).await?;
            if patiently(|| last_run(self.store)).await?.is_some_and(|now| Some(now) != before) {
                return Ok(());
            }
            sleep(WAITING_POLL).await;
        }
    }

    /// Returns once a backup shows a fence. Meanwhile it notes that the ledger runs.
    pub async fn until_replaced(&self) -> Replaced {
        let noting = async {
            loop {
                if self.backups.reports(self.store).await.is_ok_and(|all| self.needs_looks(&all))
                    && let Err(error) = note_run(self.store).await
                {
                    tracing::debug!("cannot note that the ledger runs: {error:#}");
                }
                sleep(LOOK_EVERY).await;
            }
        };
        tokio::select! {
            replaced = self.until_fenced() => replaced,
            never = noting => never,
        }
    }

    async fn until_fenced(&self) -> Replaced {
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

    fn needs_looks(&self, reports: &[Report]) -> bool {
        reports.len() > usize::from(self.backups.lease.is_required())
    }

    async fn look(&self, reports: &[Report]) -> Option<Replaced> {
        if !self.needs_looks(reports) {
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
