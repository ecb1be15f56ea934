//! Asking for a checkpoint, and finding out what holds it up.

use std::collections::BTreeSet;
use std::time::Duration;

use ledgerline_engine::Input;
use ledgerline_protocol::Epoch;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use super::{Failure, Gateway, Running, WANT_CHECKPOINT_INTERVAL};

/// The longest that a request may wait for its checkpoint.
pub const LONGEST_CHECKPOINT_WAIT: Duration = Duration::from_secs(300);
/// For the last so long of its wait, a request finds out what its checkpoint waits for.
const DIAGNOSIS: Duration = Duration::from_secs(2);
pub(super) const SILENT_STORE: &str = "the checkpoint store does not answer";

pub(super) fn delayed(patience: Duration, why: &str) -> Failure {
    Failure::Unavailable(format!("the checkpoint is delayed, even after {patience:?}: {why}"))
}

impl Gateway {
    /// Waits for a complete checkpoint that includes every result seen before the call.
    ///
    /// Each call asks for a newer checkpoint, so repeating it is no substitute for enough `patience`.
    pub async fn checkpoint(&self, patience: Duration) -> Result<Epoch, Failure> {
        let began = Instant::now();
        let deadline = began + patience;
        let read = timeout_at(deadline, self.read(&[])).await;
        let stalled =
            |_| delayed(patience, "the ledger is stalled; `status` says what it waits for");
        let wanted = read.map_err(stalled)??.epoch;
        let held_up = async {
            sleep_until(began + patience.saturating_sub(DIAGNOSIS)).await;
            let why = timeout_at(deadline, self.what_holds_up_checkpoints()).await;
            sleep_until(deadline).await;
            Err(delayed(patience, &why.unwrap_or_else(|_| Ok(SILENT_STORE.into()))?))
        };
        tokio::select! {
            biased;
            complete = self.until_complete(wanted) => complete,
            failure = held_up => failure,
        }
    }

    async fn until_complete(&self, wanted: Epoch) -> Result<Epoch, Failure> {
        let mut newest = self.newest_complete.subscribe();
        loop {
            self.with_replica(|running| running.inputs.send(Input::WantCheckpoint(wanted))).await?;
            let complete = newest.wait_for(|&epoch| epoch >= wanted);
            if let Ok(Ok(epoch)) = timeout(WANT_CHECKPOINT_INTERVAL, complete).await {
                return Ok(*epoch);
            }
        }
    }

    async fn what_holds_up_checkpoints(&self) -> Result<String, Failure> {
        let look = |running: &Running| {
            (running.checkpoint_store.clone(), running.identity.clone(), running.node.shard)
        };
        let (store, identity, own) = self.with_replica(look).await?;
        if let Some(failure) = store.upload_failure() {
            return Ok(failure);
        }
        let parts = match store.uploaded_parts().await {
            Ok(parts) => parts,
            Err(error) => return Ok(error.to_string()),
        };
        let complete = *self.newest_complete.borrow();
        let next = parts.iter().map(|&(_, epoch)| epoch).filter(|&epoch| epoch > complete).min();
        let mut awaited = BTreeSet::from_iter(identity.layout.all_shards());
        for (slot, _) in parts.into_iter().filter(|&(_, epoch)| Some(epoch) == next) {
            awaited.remove(&identity.layout.owner_of_slot(slot));
        }
        let what = match awaited.get(&own).or(awaited.first()) {
            Some(shard) => format!("shard {shard} has not written its part"),
            None => "its manifest is not written yet".into(),
        };
        Ok(format!("{what}; see `status`, or give it longer with `wait_ms`"))
    }
}
