//! Keeping a build that has disagreed with a cluster from taking over at a later start.

use anyhow::Result;
use ledgerline_checkpoints::{CheckpointStore, KnownBuilds, patiently};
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
        if !self.remembers_refusals() {
            return Ok(None);
        }
        let named = checkpoint.lanes[0].claim.build;
        let note = |builds: &mut KnownBuilds| builds.note_start(build, named);
        let builds = patiently(|| store.update_builds(note)).await?;
        Ok(builds.refusal_of(build, identity.configuration.version).map(String::from))
    }

    pub(super) async fn note_refusal(
        &self,
        stop: &Stop,
        identity: &Identity,
        store: &CheckpointStore,
    ) {
        if let Stop::Disagrees(reason) = stop
            && self.remembers_refusals()
            && let Ok(build) = crate::poison::build().await.map(Build)
        {
            let version = identity.configuration.version;
            let note = store.update_builds(|builds| builds.note_refusal(build, version, reason));
            if !timeout(SHUTDOWN_STEP, note).await.is_ok_and(|noted| noted.is_ok()) {
                tracing::warn!("the checkpoint store could not be told that this build disagrees");
            }
        }
    }

    /// An embedded ledger takes changed logic after any clean stop, as its developer expects.
    fn remembers_refusals(&self) -> bool {
        self.config.is_cluster() && !self.only_replays
    }
}
