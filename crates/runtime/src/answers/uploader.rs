//! Copying a replica's records to the checkpoint store, and saying there when they are all of them.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_checkpoints::{AnsweringRun, CheckpointStore, CheckpointStoreError};
use ledgerline_engine::NodeId;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::record::Records;

/// A busy replica uploads this often. A quiet one saves up turns, and uploads each record at once.
const UPLOAD_INTERVAL: Duration = Duration::from_secs(1);
const MOST_SAVED_TURNS: u32 = 10;
/// A replica that has ended does not wait out an outage for its last upload.
const LAST_UPLOAD_WITHIN: Duration = Duration::from_secs(1);

pub(crate) struct Uploader {
    pub(super) records: Arc<Mutex<Records>>,
    /// It changes with each record, and holds whether the replay has ended.
    pub(super) changes: watch::Receiver<bool>,
    pub(super) checkpoint_store: CheckpointStore,
    pub(super) node: NodeId,
    /// As it is in the checkpoint store. An embedded ledger has none.
    pub(super) run: Option<AnsweringRun>,
}

impl Uploader {
    /// Uploads while `replica` runs, and once more when it has ended. `is_last` says of its ending
    /// whether the process is likely to end too.
    pub async fn beside<T>(
        mut self,
        replica: impl Future<Output = T>,
        is_last: impl Fn(&T) -> bool,
    ) -> T {
        let mut is_saved = true;
        let keep_up = async {
            let mut paid_until = Instant::now();
            while !is_saved || self.changes.changed().await.is_ok() {
                is_saved = false;
                let saved = self.upload(false).await;
                is_saved = saved
                    .inspect_err(|error| tracing::debug!(%error, "cannot save digests of results"))
                    .is_ok();
                let now = Instant::now();
                paid_until = paid_until.max(now) + UPLOAD_INTERVAL;
                sleep((paid_until - now).saturating_sub(UPLOAD_INTERVAL * MOST_SAVED_TURNS)).await;
            }
            std::future::pending().await
        };
        let ending = tokio::select! {
            ending = replica => ending,
            never = keep_up => never,
        };
        let has_ended = is_last(&ending) && self.run.is_some();
        if has_ended || !is_saved || self.changes.borrow().has_changed() {
            let _ = timeout(LAST_UPLOAD_WITHIN, self.upload(has_ended)).await;
        }
        ending
    }

    async fn upload(&mut self, has_ended: bool) -> Result<(), CheckpointStoreError> {
        let has_replayed = *self.changes.borrow();
        let bytes = bytes::Bytes::from(self.records.lock().encode());
        if !bytes.is_empty() {
            self.checkpoint_store.save_answer_digests(self.node, bytes).await?;
        }
        let Some(saved) = &mut self.run else { return Ok(()) };
        let gaps = if has_replayed { Default::default() } else { saved.gaps.clone() };
        let run = AnsweringRun { has_ended, gaps, ..*saved };
        if run != *saved {
            self.checkpoint_store.save_answering_run(self.node, &run).await?;
            *saved = run;
        }
        Ok(())
    }
}
