//! Keeping a build with other logic from taking over, though it has no event to replay.

use std::collections::BTreeSet;

use anyhow::Result;
use futures::future::try_join_all;
use ledgerline_checkpoints::{BuildStart, CheckpointStore, KnownBuilds, patiently};
use ledgerline_engine::Stop;
use ledgerline_protocol::{Build, Checkpoint, Claim, Epoch};
use tokio::time::timeout;

use super::start::Role;
use super::{Node, SHUTDOWN_STEP};
use crate::samples::change_of_logic;

impl Node {
    /// Why this build may not take over from the one that made its checkpoint, if it may not.
    pub(super) async fn refusal(
        &self,
        (build, role): (Build, &Role<'_>),
        checkpoint: &Checkpoint,
        store: &CheckpointStore,
    ) -> Result<Option<String>> {
        if self.only_replays {
            return Ok(None);
        }
        let claim = checkpoint.lanes[0].claim;
        let named = claim.build;
        let note = |builds: &mut KnownBuilds| builds.note_start(build, named);
        let builds = patiently(|| store.update_builds(note)).await?;
        let version = role.identity.configuration.version;
        let start = BuildStart { build, version, since: checkpoint.epoch };
        *self.last_start.lock() = Some(start);
        if build == named || builds.may_change_logic(start) {
            return Ok(None);
        }
        match builds.refusal_of(start) {
            Some(reason) => Ok(Some(format!("at an earlier start, {reason}"))),
            None => self.compare_samples((build, claim, checkpoint.epoch), role, store).await,
        }
    }

    /// Any shard's bid can win the claim for its build, so each node compares every node's samples. Events
    /// wait while a build's replicas start again together, so a process does not compare a second time.
    async fn compare_samples(
        &self,
        succession @ (_, claim, _): (Build, Claim, Epoch),
        Role { identity, application, .. }: &Role<'_>,
        store: &CheckpointStore,
    ) -> Result<Option<String>> {
        let compared = Some((claim.build, application.version()));
        if *self.agrees_with.lock() == compared {
            return Ok(None);
        }
        // A rare event may have been seen only by a node that has left, or by the ledger's predecessor.
        let mut names = BTreeSet::from_iter(patiently(|| store.samplers()).await?);
        names.extend(identity.configuration.members.iter().map(|member| member.name.clone()));
        let changes =
            names.iter().map(|name| change_of_logic(application, succession, (store, name)));
        let change = try_join_all(changes).await?.into_iter().flatten().next();
        *self.agrees_with.lock() = compared.filter(|_| change.is_none());
        Ok(change)
    }

    pub(super) async fn note_refusal(&self, stop: &Stop, store: &CheckpointStore) {
        self.gateway.samples.note_disagreement();
        let start = *self.last_start.lock();
        if let (Stop::Disagrees(reason), Some(start)) = (stop, start) {
            let note = store.update_builds(|builds| builds.note_refusal(start, reason));
            if !timeout(SHUTDOWN_STEP, note).await.is_ok_and(|noted| noted.is_ok()) {
                tracing::warn!("the checkpoint store could not be told that this build disagrees");
            }
        }
    }
}
