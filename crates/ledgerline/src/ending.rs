//! Ending a ledger for good, so that a new one can go on from its last checkpoint.
//!
//! No probe can show that every node is stopped, or will stay so. The end is therefore a
//! [reconfiguration](crate::reconfiguration), to a configuration in which no node may run. Lane 0
//! marks its epoch in the order log, and no replica answers anything beyond that mark.
//!
//! A new ledger has new topics in an outside Kafka. So the last checkpoint is *final* only once the
//! old topics are seen to hold every result, and the successor need repeat none.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::{join_all, try_join_all};
use ledgerline_checkpoints::{CheckpointStore, Manifest, Publication, Verdict, count_given_up};
use ledgerline_config::Config;
use ledgerline_config::identity::Identity;
use ledgerline_kafka_connector::Published;
use ledgerline_protocol::{Mark, Partition};
use tokio::time::{sleep, timeout};

use crate::Application;
use crate::reconfiguration::proposal;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// How long Kafka may take no result before a command warns of that. It may be gone for good.
const PATIENCE_TO_WARN: Duration = Duration::from_secs(10);
const PATIENCE_TO_FAIL: Duration = Duration::from_secs(60);

/// What a command that brings a ledger's checkpoint up to date is after.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Goal {
    /// The ledger may run on, and publish then what it has not yet.
    Copy { accepts_missing_results: bool },
    /// The ledger is halted, and the store is a scratch copy. It gets the last epoch that the order
    /// log holds whole.
    Salvage,
    /// The ledger ends.
    End { accepts_missing_results: bool },
}

impl Goal {
    pub fn is_copy(self) -> bool {
        !matches!(self, Goal::End { .. })
    }

    pub fn accepts_missing_results(self) -> bool {
        match self {
            Goal::Copy { accepts_missing_results } | Goal::End { accepts_missing_results } => {
                accepts_missing_results
            }
            Goal::Salvage => true,
        }
    }
}

/// Kafka may lack so many results, and nobody has accepted that.
#[derive(Debug, thiserror::Error)]
#[error(
    "Kafka may lack up to {0} of the ledger's results. \
     Bring Kafka back, and run this command again. If a topic is lost or held, first start the \
     nodes and cure what `status` reports. To leave them to the next ledger, which \
     repeats whatever Kafka is not seen to hold, pass --accept-missing-results"
)]
pub(crate) struct Unpublished(u64);

/// Has the nodes end the ledger at their next checkpoint. If another reconfiguration is approved
/// already, that comes instead, and this must be called again in its configuration.
pub(crate) async fn approve_end(
    application: &Arc<Application>,
    checkpoint_store: &CheckpointStore,
    running: &Identity,
) -> Result<()> {
    let mut ended = running.clone();
    ended.configuration.has_ended = true;
    let wanted = proposal(ended, running.version_in(application)?);
    loop {
        let next = checkpoint_store.propose(running.configuration.number, wanted.clone()).await?;
        let is_ours = next.identity.configuration.has_ended;
        let verdict = if is_ours { Verdict::Approved } else { Verdict::Cancelled };
        if checkpoint_store.decide(next.configuration(), verdict).await? == Verdict::Approved {
            return Ok(());
        }
    }
}

/// The results of one checkpoint, and how many of them Kafka lacks.
pub(crate) struct Results<'a> {
    checkpoint_store: &'a CheckpointStore,
    manifest: Manifest,
    kafka: Option<Published>,
}

impl<'a> Results<'a> {
    /// Those of the newest checkpoint.
    pub async fn newest(
        application: &Arc<Application>,
        config: &Config,
        checkpoint_store: &'a CheckpointStore,
    ) -> Result<Results<'a>> {
        let manifest = checkpoint_store.newest_manifest().await?;
        let identity = checkpoint_store.identity_in(manifest.configuration).await?;
        let version = identity.version_in(application)?;
        let kafka = config.kafka.as_ref().map(|it| Published::new(it, version, &identity));
        Ok(Results { checkpoint_store, manifest, kafka: kafka.transpose()? })
    }

    /// Waits while somebody publishes them. If some stay unpublished, `goal` decides whether that is
    /// an error.
    pub async fn await_publishing(&self, goal: Goal) -> Result<()> {
        let must_succeed = goal == Goal::End { accepts_missing_results: false };
        let patience = if must_succeed { PATIENCE_TO_FAIL } else { PATIENCE_TO_WARN };
        let (mut changed_at, mut left) = (Instant::now(), self.count_unpublished().await?);
        while left > 0 && changed_at.elapsed() < patience {
            sleep(POLL_INTERVAL).await;
            let now_left = self.count_unpublished().await?;
            if now_left < left {
                (left, changed_at) = (now_left, Instant::now());
            }
        }
        if left > 0 && must_succeed {
            return Err(Unpublished(left).into());
        } else if left > 0 {
            tracing::warn!(
                "Kafka may lack up to {left} results of the events that the tables hold"
            );
        }
        Ok(())
    }

    /// Notes for a successor how many of them the brokers hold now.
    pub async fn note_published(&self) -> Result<()> {
        let Some(kafka) = &self.kafka else { return Ok(()) };
        let (files, epoch) = (self.checkpoint_store.files(), self.manifest.epoch());
        let mut counts = BTreeMap::new();
        if let Ok(partitions) = timeout(PATIENCE_TO_WARN, kafka.partitions()).await {
            // The command may be repeated after the topics were deleted.
            if let Some((noted, Publication::Counts(earlier))) = files.publication().await?
                && noted == epoch
            {
                counts = earlier;
            }
            let held = self.count_published(kafka, &partitions).await?;
            counts.extend(partitions.into_iter().zip(held));
        }
        Ok(files.note_publication(epoch, &Publication::Counts(counts)).await?)
    }

    /// Asks the brokers. A partition that gives no answer counts as empty.
    async fn count_published(&self, kafka: &Published, asked: &[Partition]) -> Result<Vec<u64>> {
        let lanes = &self.manifest.checkpoint.lanes;
        let marks = lanes.iter().map(|lane| self.checkpoint_store.load_marks(lane));
        let marks = BTreeMap::from_iter(try_join_all(marks).await?.into_iter().flatten());
        let counts = asked.iter().map(|&partition| {
            let saved = marks.get(&partition).map_or(Mark::default(), |marks| marks.newest);
            let published = timeout(PATIENCE_TO_WARN, kafka.count(partition, saved));
            async move { published.await.unwrap_or(0) }
        });
        Ok(join_all(counts).await)
    }

    /// How many of them the brokers are not seen to hold.
    pub async fn count_unpublished(&self) -> Result<u64> {
        let Some(kafka) = &self.kafka else { return Ok(0) };
        let due = self.manifest.checkpoint.lanes.iter().flat_map(|lane| {
            let counts =
                lane.result_counts().filter(|(partition, _)| kafka.has_topic_for(*partition));
            counts.filter(|&(partition, count)| count > count_given_up(lane, partition))
        });
        let (due, counts): (Vec<_>, Vec<_>) = due.unzip();
        // This also brings the partitions' leaders up to date.
        if due.is_empty() || timeout(PATIENCE_TO_WARN, kafka.partitions()).await.is_err() {
            return Ok(counts.iter().sum());
        }
        let published = self.count_published(kafka, &due).await?;
        Ok(counts.iter().zip(published).map(|(count, held)| count.saturating_sub(held)).sum())
    }
}
