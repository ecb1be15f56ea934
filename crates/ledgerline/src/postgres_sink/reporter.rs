//! Telling the ledger how far the copy is, so that `status` and the alerts show a sink that lags or has ended.
//!
//! Only the sink that fills the schema reports, and never one that stands by. No commit waits for a report.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Error, Result};
use ledgerline_backup::now_ms;
use ledgerline_checkpoints::{CheckpointStore, SinkReport};
use ledgerline_config::Config;
use ledgerline_release::Release;
use ledgerline_runtime::backup::prompt_nodes;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::Progress;

const REPORT_EVERY: Duration = Duration::from_secs(5);
/// How long a last report may hold the sink up. Without it, the nodes notice the silence.
const PATIENCE: Duration = Duration::from_secs(3);

pub(crate) struct Reporter(Mutex<SinkReport>);

impl Reporter {
    pub fn new(name: String) -> Reporter {
        let release = Some(Release::own());
        let report = SinkReport { name, current_to_ms: now_ms(), release, ..Default::default() };
        Reporter(Mutex::new(report))
    }

    /// Notes what the schema holds.
    pub(super) fn note(&self, progress: &Progress) {
        let mut report = self.0.lock();
        report.epoch = progress.epoch;
        report.current_to_ms = progress.current_to_ms;
        report.problem.clone_from(&progress.difference);
    }

    pub(super) async fn keep_reporting(
        &self,
        config: &Config,
        ledger: (&CheckpointStore, u64),
    ) -> Infallible {
        let mut is_announced = false;
        loop {
            match self.write(ledger).await {
                Ok(()) if !is_announced => {
                    announce_sinks(config, ledger.0).await;
                    is_announced = true;
                }
                Ok(()) => {}
                Err(error) => tracing::warn!("cannot report the sink's progress: {error:#}"),
            }
            sleep(REPORT_EVERY).await;
        }
    }

    /// Reports why the sink has let go of the schema.
    pub(super) async fn report_failure(
        &self,
        config: &Config,
        ledger: (&CheckpointStore, u64),
        error: &Error,
        has_ended: bool,
    ) {
        {
            let mut report = self.0.lock();
            // PostgreSQL quotes rows in the further lines, and those are not for all who may see the status.
            report.problem = format!("{error:#}").lines().next().map(String::from);
            report.has_ended = has_ended;
        }
        if matches!(timeout(PATIENCE, self.write(ledger)).await, Ok(Ok(()))) && has_ended {
            announce_sinks(config, ledger.0).await;
        }
    }

    async fn write(&self, (store, ledger): (&CheckpointStore, u64)) -> Result<()> {
        // A store that has been emptied must stay so, or no ledger could be restored into it.
        if store.identity().await?.is_some_and(|identity| identity.ledger == ledger) {
            let report = SinkReport { written_ms: now_ms(), ..self.0.lock().clone() };
            store.put_sink_report(&report).await?;
        }
        Ok(())
    }
}

/// Has the nodes read the sinks' reports now. One that does not hear this reads them within minutes.
pub(crate) async fn announce_sinks(config: &Config, store: &CheckpointStore) {
    if let Ok(Err(error)) = timeout(PATIENCE, prompt_nodes(config, store)).await {
        tracing::warn!("cannot tell the nodes about the sink: {error:#}");
    }
}
