//! The checkpoints that spare the next start a replay, perhaps with another build.

use ledgerline_engine::{Input, Report};
use ledgerline_protocol::{Epoch, Hold, NodeId};
use tokio::time::{sleep, timeout};

use super::{Gateway, Running, WANT_CHECKPOINT_INTERVAL};
use crate::status::{Phase, Status};

/// A lane may hear late, so one more may be needed. Reads begin epochs too, and would never let it end.
const LAST_CHECKPOINTS: usize = 2;

impl Gateway {
    /// Waits for a checkpoint of the epochs that are done here. If the ledger cannot go on without this
    /// node, it then has it end on a checkpoint. A node that lags or is stalled does not wait.
    pub(crate) async fn checkpoint_before_leaving(&self) -> Option<()> {
        let done = self.report_if_sound().await?.done;
        self.await_checkpoint(done, Hold::Nothing).await?;
        let hold = self.hold_for_leaving().await?;
        self.give(Input::Leave(hold)).await?;
        if self.mesh().is_some() {
            // Other lanes may begin epochs until they have heard.
            sleep(WANT_CHECKPOINT_INTERVAL).await;
        }
        for _ in 0..LAST_CHECKPOINTS {
            let begun = self.report_if_sound().await?.begun;
            self.await_checkpoint(begun, hold).await?;
        }
        Some(())
    }

    /// Operators can stop their clients before a hotfix, but not the timers. A build that is being
    /// rolled back to gets its way with the clients running.
    async fn hold_for_leaving(&self) -> Option<Hold> {
        let unfit = self.report_if_sound().await?.unfit_spares;
        let parts = |running: &Running| {
            (running.node, running.identity.clone(), running.checkpoint_store.clone())
        };
        let (own, identity, store) = self.with_replica(parts).await.ok()?;
        let gone = [vec![own], unfit, self.unreachable_peers()].concat();
        if !identity.layout.nodes_of(own.shard).all(|node| gone.contains(&node)) {
            return None;
        }
        if store.known_builds().await.ok()?.awaits_rollback(identity.configuration.version) {
            return Some(Hold::Events);
        }
        self.application.lock().has_timers().then_some(Hold::Timers)
    }

    async fn await_checkpoint(&self, epoch: Epoch, hold: Hold) -> Option<()> {
        let mut newest = self.newest_complete.subscribe();
        let layout = self.with_replica(|running| running.identity.layout.clone()).await.ok()?;
        self.give(Input::Leave(hold)).await?;
        while *newest.borrow_and_update() < epoch {
            let gone = self.unreachable_peers();
            let is_last =
                |node: &NodeId| layout.nodes_of(node.shard).all(|peer| gone.contains(&peer));
            if hold > Hold::Nothing && gone.iter().any(is_last) {
                return None;
            }
            self.give(Input::WantCheckpoint(epoch)).await?;
            let _ = timeout(WANT_CHECKPOINT_INTERVAL, newest.changed()).await;
            self.give(Input::Leave(hold)).await?;
        }
        Some(())
    }

    async fn report_if_sound(&self) -> Option<Report> {
        let Status { phase, engine, problems, .. } = self.status().await;
        engine.filter(|_| phase == Phase::Serving && problems.is_empty())
    }

    fn unreachable_peers(&self) -> Vec<NodeId> {
        let unreachable = self.mesh().into_iter().flat_map(|mesh| mesh.report().unreachable);
        unreachable.map(|(node, _)| node).collect()
    }

    async fn give(&self, input: Input) -> Option<()> {
        self.with_replica(|running| running.inputs.send(input)).await.ok()
    }
}
