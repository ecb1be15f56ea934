//! What a running replica tells the checkpoint store, so that [a lane that resumes](super::replicas)
//! can hear it.
//!
//! It checks its own shard's lanes itself. Of the others it knows only that each had a batch for the
//! last epoch that it ran. So when one of those resumes, it names that epoch together with the new
//! timeline, and leaves the check to the lane's own replicas.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use futures::future::{join_all, select_all};
use ledgerline_checkpoints::{Deposition, patiently};
use ledgerline_protocol::LaneId;
use tokio::time::sleep;

use super::replicas::is_unused;
use super::witnesses::Witnesses;
use crate::log::cluster::Setup;

/// A replica that has just woken may find payloads of lost epochs in its sockets. It gets this long
/// to run them, so that its deposition covers them.
const SETTLING: Duration = Duration::from_millis(500);

impl Witnesses {
    /// Names these lanes' timelines in this node's deposition, in place of their earlier ones.
    pub async fn depose(&self, current: &[(LaneId, u64)]) -> Result<()> {
        let Setup { own, checkpoint_store, only_replays, .. } = &*self.setup;
        // A replay borrows a node's name, and answers no client.
        if *only_replays {
            return Ok(());
        }
        let mut deposed = self.deposed.lock().await;
        let is_inherited = |(lane, timeline): &(LaneId, u64)| {
            !deposed.contains_key(lane) && self.inherited.lock().contains(timeline)
        };
        let is_said = !current.is_empty() && current.iter().all(is_inherited);
        deposed.extend(current.iter().copied());
        if is_said {
            return Ok(());
        }
        self.inherited.lock().clear();
        // A node that was cut off while a loss was accepted must go on counting as a witness.
        let accepted = patiently(|| checkpoint_store.log_losses()).await?.accepted;
        self.accepted_losses.store(accepted, Relaxed);
        let said = (Deposition::Reading(deposed.values().copied().collect()), *self.ran.borrow());
        patiently(|| checkpoint_store.depose(&own.name, accepted, &said)).await
    }

    /// Deposes now, and whenever a lane of another shard resumes.
    pub async fn testify_on_other_lanes(self: Arc<Self>) -> Result<()> {
        let Setup { identity, shard, .. } = &*self.setup;
        let is_other = |&lane: &LaneId| identity.layout.sequencer_of(lane) != *shard;
        let lanes = Vec::from_iter(identity.layout.all_lanes().filter(is_other));
        if lanes.is_empty() {
            return Ok(());
        }
        loop {
            let histories = join_all(lanes.iter().map(|lane| self.client.history(lane.0))).await;
            if histories.iter().any(is_unused) {
                sleep(SETTLING).await;
            }
            let timelines = histories.iter().map(|history| history.timeline());
            self.depose(&Vec::from_iter(lanes.iter().copied().zip(timelines.clone()))).await?;
            let known = BTreeSet::from_iter(timelines);
            let resumes = |lane: &LaneId| Box::pin(self.client.await_new_timeline(lane.0, &known));
            select_all(lanes.iter().map(resumes)).await;
        }
    }
}
