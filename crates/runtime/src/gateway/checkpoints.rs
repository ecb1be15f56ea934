//! Asking for a checkpoint, and finding out what holds it up.

use std::collections::BTreeSet;
use std::time::Duration;

use ledgerline_engine::Input;
use ledgerline_protocol::Epoch;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::{Failure, Gateway, Running, WANT_CHECKPOINT_INTERVAL};

/// After this long, a request is told what its checkpoint waits for.
const PATIENCE: Duration = Duration::from_secs(10);
/// A large part can take longer. Each repeat of the request would ask for one more checkpoint, and
/// so might never succeed.
const PATIENCE_WITH_OWN_PART: Duration = Duration::from_secs(300);
const LOOK_EVERY: Duration = Duration::from_secs(2);

impl Gateway {
    /// Waits for a complete checkpoint that includes every result seen before the call.
    pub async fn checkpoint(&self) -> Result<Epoch, Failure> {
        let delayed = |why: &str| Failure::Unavailable(format!("the checkpoint is delayed: {why}"));
        let began = Instant::now();
        let read = timeout_at(began + PATIENCE, self.read(&[])).await;
        let stalled = |_| delayed("the ledger is stalled; `status` says what it waits for");
        let wanted = read.map_err(stalled)??.epoch;
        let held_up = async {
            sleep_until(began + PATIENCE).await;
            while began.elapsed() < PATIENCE_WITH_OWN_PART {
                if let Some(why) = self.what_holds_up_checkpoints().await? {
                    return Err(delayed(&why));
                }
                sleep(LOOK_EVERY).await;
            }
            Err(delayed("this node has not finished its part in five minutes; see `status`"))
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

    /// `None` while the store works, and the next checkpoint waits for this node's own shard.
    async fn what_holds_up_checkpoints(&self) -> Result<Option<String>, Failure> {
        let look = |running: &Running| {
            (running.checkpoint_store.clone(), running.identity.clone(), running.node.shard)
        };
        let (store, identity, own) = self.with_replica(look).await?;
        if let Some(failure) = store.upload_failure() {
            return Ok(Some(failure));
        }
        let parts = match timeout(LOOK_EVERY, store.uploaded_parts()).await {
            Ok(Ok(parts)) => parts,
            Ok(Err(error)) => return Ok(Some(error.to_string())),
            Err(_) => return Ok(Some(format!("{} does not answer", store.url()))),
        };
        let complete = *self.newest_complete.borrow();
        let next = parts.iter().map(|&(_, epoch)| epoch).filter(|&epoch| epoch > complete).min();
        let mut awaited = BTreeSet::from_iter(identity.layout.all_shards());
        for (slot, _) in parts.into_iter().filter(|&(_, epoch)| Some(epoch) == next) {
            awaited.remove(&identity.layout.owner_of_slot(slot));
        }
        let other = awaited.first().filter(|_| !awaited.contains(&own));
        Ok(other.map(|shard| format!("shard {shard} has not written its part; see `status`")))
    }
}
