//! Keeping a build that has disagreed with a cluster from taking over at a later start.

use anyhow::Result;
use ledgerline_checkpoints::{BuildStart, CheckpointStore, KnownBuilds, patiently};
use ledgerline_config::identity::Identity;
use ledgerline_engine::Stop;
use ledgerline_protocol::{Build, Checkpoint};
use tokio::time::timeout;

use super::{Node, SHUTDOWN_STEP};

impl Node {
    /// Why this build was refused, if that still stands.
    pub(super) async fn earlier_refusal(
        &self,
        (build, identity): (Build, &Identity),
        checkpoint: &Checkpoint,
        store: &CheckpointStore,
    ) -> Result<Option<String>> {
        // An embedded ledger takes changed logic after any clean stop, as its developer expects.
        if !self.config.is_cluster() || self.only_replays {
            return Ok(None);
        }
        let named = checkpoint.lanes[0].claim.build;
        let note = |builds: &mut KnownBuilds| builds.note_start(build, named);
        let builds = patiently(|| store.update_builds(note)).await?;
        let start =
            BuildStart { build, version: identity.configuration.version, since: checkpoint.epoch };
        *self.last_start.lock() = Some(start);
        Ok(builds.refusal_of(start).map(String::from))
    }

    pub(super) async fn note_refusal(&self, stop: &Stop, store: &CheckpointStore) {
        let start = *self.last_start.lock();
        if let (Stop::Disagrees(reason), Some(start)) = (stop, start) {
            let note = store.update_builds(|builds| builds.note_refusal(start, reason));
            if !timeout(SHUTDOWN_STEP, note).await.is_ok_and(|noted| noted.is_ok()) {
                tracing::warn!("the checkpoint store could not be told that this build disagrees");
            }
        }
    }
}
