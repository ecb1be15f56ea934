//! Keeping a node's logs in step with the checkpoints, and the checkpoint store within its retention.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use ledgerline_checkpoints::topics::{Catalog, TopicRetention};
use ledgerline_checkpoints::{CheckpointStore, CheckpointStoreError, patiently};
use ledgerline_config::SettingsRecord;
use ledgerline_protocol::topics::{Histories, Sequences};
use ledgerline_protocol::{Epoch, Partition, ShardId};
use tokio::sync::watch;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{sleep, timeout};

use super::Logs;
use crate::gateway::Gateway;

const RETRY_AFTER: Duration = Duration::from_secs(1);
/// Applying the retention lists every segment, so it rests for this many times as long as it took.
const REST_PER_LISTING: u32 = 200;
const LONGEST_REST: Duration = Duration::from_secs(3600);
/// Records age only from turn to turn, so an idle ledger has one after each retention, within these bounds.
const SHORTEST_IDLE_TURN: Duration = Duration::from_secs(1);
const LONGEST_IDLE_TURN: Duration = Duration::from_secs(600);
const CHECKPOINT_PATIENCE: Duration = Duration::from_secs(60);

/// Opens `shard`'s logs at a checkpoint, and returns its partitions' producers and catalogs. `None` if that
/// checkpoint is no longer kept.
pub(crate) async fn restore(
    logs: &Logs,
    store: &CheckpointStore,
    (checkpoint, shard): (Epoch, ShardId),
    histories: Histories,
    cache_bytes: usize,
) -> Result<Option<(BTreeMap<Partition, Sequences>, Vec<Catalog>)>> {
    let read = || async {
        let manifest = store.manifest(checkpoint).await?;
        let catalogs = store.catalogs_at(&manifest, shard).await?;
        Ok((store.sequences_at(&manifest, shard).await?, catalogs, manifest))
    };
    let read = patiently(read).await;
    if read.is_err() && !patiently(|| store.checkpoints()).await?.contains(&checkpoint) {
        return Ok(None);
    }
    let (sequences, catalogs, manifest) = read.context("cannot restore the native topics")?;
    logs.open((&manifest, shard), catalogs.clone(), store.topics_shelf(cache_bytes), histories);
    Ok(Some((sequences, catalogs)))
}

/// The background work for one replica's topics.
pub(crate) struct Upkeep {
    pub logs: Arc<Logs>,
    pub store: CheckpointStore,
    pub configuration: u32,
    pub shard: ShardId,
    /// How much of what checkpoints hold stays in memory too.
    pub room_bytes: usize,
    /// Takes the checkpoints that an idle ledger's retention needs. A node that only replays has none.
    pub gateway: Option<Arc<Gateway>>,
}

impl Upkeep {
    /// Works whenever `complete` changes, until the tasks are dropped.
    pub fn start(self, complete: watch::Receiver<Epoch>) -> JoinSet<()> {
        let (mut tasks, (adopted, adoptions)) = (JoinSet::new(), watch::channel(Vec::new()));
        tasks.spawn(sample(self.store.clone(), adoptions.clone()));
        tasks.spawn(retain(self.store.clone(), self.logs.clone(), self.gateway.clone(), adoptions));
        tasks.spawn(self.follow(complete, adopted));
        tasks
    }

    async fn follow(
        self,
        mut complete: watch::Receiver<Epoch>,
        adopted: watch::Sender<Vec<Catalog>>,
    ) {
        while complete.changed().await.is_ok() {
            while self.logs.are_in_use() {
                let checkpoint = *complete.borrow_and_update();
                match self.adopt(checkpoint).await {
                    Ok(catalogs) => {
                        adopted.send_replace(catalogs);
                        break;
                    }
                    Err(error) => {
                        tracing::warn!("the records of topics stay in memory for now: {error}")
                    }
                }
                sleep(RETRY_AFTER).await;
            }
        }
    }

    async fn adopt(&self, checkpoint: Epoch) -> Result<Vec<Catalog>, CheckpointStoreError> {
        let manifest = self.store.manifest(checkpoint).await?;
        if manifest.configuration != self.configuration {
            return Ok(Vec::new());
        }
        self.logs.note_groups(&manifest);
        let catalogs = self.store.catalogs_at(&manifest, self.shard).await?;
        let (logs, room_bytes, own) = (self.logs.clone(), self.room_bytes, catalogs.clone());
        let adopt = spawn_blocking(move || logs.adopt(checkpoint, false, own, room_bytes));
        adopt.await.expect("a later checkpoint's catalogs continue the earlier ones");
        Ok(catalogs)
    }
}

/// The catalogs of each checkpoint that the logs have adopted.
type Adoptions = watch::Receiver<Vec<Catalog>>;

async fn sample(store: CheckpointStore, mut turns: Adoptions) {
    while turns.changed().await.is_ok() {
        let catalogs = turns.borrow_and_update().clone();
        if let Err(error) = store.sample_records(&catalogs).await {
            tracing::debug!(%error, "cannot look for damage in the records of topics");
        }
    }
}

async fn retain(
    store: CheckpointStore,
    logs: Arc<Logs>,
    gateway: Option<Arc<Gateway>>,
    mut turns: Adoptions,
) {
    let mut idle_turn = SHORTEST_IDLE_TURN;
    loop {
        let is_idle = match timeout(idle_turn, turns.changed()).await {
            Ok(Err(_closed)) => return,
            turn => turn.is_err(),
        };
        idle_turn = LONGEST_IDLE_TURN;
        if !logs.are_in_use() {
            continue;
        }
        let began = Instant::now();
        let turn = async {
            let settings = store.settings().await?.and_then(SettingsRecord::for_deleting);
            let retention = TopicRetention::of(settings);
            store.retain_topics(retention).await?;
            let rest = rest_after(began.elapsed(), retention);
            if let Some(gateway) = gateway.as_ref().filter(|_| is_idle)
                && store.has_overdue_records().await?
            {
                let taken = gateway.checkpoint(CHECKPOINT_PATIENCE).await;
                taken.ok().context("the ledger takes no checkpoint")?;
            }
            anyhow::Ok((retention, rest))
        };
        match turn.await {
            Ok((retention, rest)) => {
                idle_turn = retention.age.clamp(SHORTEST_IDLE_TURN, LONGEST_IDLE_TURN);
                sleep(rest).await;
            }
            Err(error) => tracing::warn!("old records of topics are kept for longer: {error}"),
        }
    }
}

/// One slow turn must not keep records for many times their retention.
fn rest_after(turn: Duration, retention: TopicRetention) -> Duration {
    (turn * REST_PER_LISTING).min(LONGEST_REST).min(retention.age)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_turn_pauses_the_retention_for_no_longer_than_that_is() {
        let rest_s = |age_s| {
            let retention = TopicRetention { age: Duration::from_secs(age_s), bytes: u64::MAX };
            rest_after(Duration::from_secs(2), retention).as_secs()
        };
        assert_eq!([rest_s(5), rest_s(604_800)], [5, 400]);
    }
}
