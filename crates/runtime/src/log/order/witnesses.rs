//! Checking a replica's lanes against their witnesses: when it starts, and whenever one resumes.
//!
//! Log servers cannot tell a restart from disks that were restored from a backup. So a replica neither
//! reads nor appends in a lane's new timeline until the lane has been checked against this node's disk,
//! the checkpoint store and Kafka, and the other nodes have had a moment to speak. A node that is down
//! is heard when it returns. A proven loss halts the ledger, and each node looks for that halt.
//!
//! The wait matters, as some witnesses only name an epoch, and a lane that goes on soon has a batch
//! for that epoch again. It also means that a timeline with a record in it has been checked.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, bail};
use futures::StreamExt;
use futures::future::{join_all, select_all};
use futures::stream::FuturesUnordered;
use ledgerline_checkpoints::{CheckpointStore, patiently};
use ledgerline_engine::{LaneId, LogPosition};
use ledgerline_kafka_connector::{Provenance, Published};
use ledgerline_order_log::{Client, Origin};
use tokio::sync::{Mutex, mpsc, watch};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::judge::{Judge, Loss, Saved};
use crate::log::cluster::Setup;

/// How long a lane that has resumed waits for the other nodes that are up.
const HEARING: Duration = Duration::from_secs(1);
/// A replay answers no client, and must be able to save a ledger whose Kafka is gone for good.
const REPLAY_PATIENCE: Duration = Duration::from_secs(5);
const HALT_POLL: Duration = Duration::from_secs(1);

/// One replica's checks.
pub(super) struct Witnesses {
    pub client: Client,
    pub setup: Arc<Setup>,
    /// It begins with what this node's disk says that it has read.
    pub provenance: watch::Sender<Provenance>,
    /// The timelines whose records the replica may have. Until the first check, it is empty.
    pub checked: watch::Sender<BTreeSet<u64>>,
    /// Records that were read from other timelines than those.
    pub wanted: mpsc::UnboundedSender<LogPosition>,
    /// Whether a lane has resumed, and is held for want of Kafka or the checkpoint store.
    pub is_waiting: AtomicBool,
}

impl Witnesses {
    /// Returns once the replica may be told what was read from a lane, and notes the last record.
    pub async fn admit(&self, last: Option<LogPosition>) {
        let is_checked = |checked: &BTreeSet<u64>| match last {
            Some(last) => checked.contains(&last.timeline),
            None => !checked.is_empty(),
        };
        if !is_checked(&self.checked.borrow()) {
            last.into_iter().for_each(|last| _ = self.wanted.send(last));
            let _ = self.checked.subscribe().wait_for(is_checked).await;
        }
        last.into_iter().for_each(|last| self.note(last));
    }

    fn note(&self, position: LogPosition) {
        self.provenance.send_modify(|provenance| {
            let known = provenance.read.entry(position.lane).or_insert(position);
            if known.offset < position.offset {
                *known = position;
            }
        });
    }

    /// Makes the checks, beginning with the records in `unjudged`. It ends only with an error.
    pub async fn run(
        self: Arc<Self>,
        mut unjudged: Vec<LogPosition>,
        mut wanted: mpsc::UnboundedReceiver<LogPosition>,
    ) -> Result<()> {
        loop {
            let resumption = async {
                loop {
                    let position = wanted.recv().await.expect("this holds a sender");
                    // A check that is under way may be about to cover it.
                    let _ = self.checked.subscribe().wait_for(|it| !it.is_empty()).await;
                    if !self.checked.borrow().contains(&position.timeline) {
                        return position;
                    }
                }
            };
            unjudged = tokio::select! {
                Err(error) = self.check(unjudged) => {
                    let loss: Loss = error.downcast()?;
                    // Another deal's epochs prove nothing about these lanes. The replica that follows
                    // this one makes its own checks.
                    if loss.position.is_none() && self.are_lanes_dealt_anew().await? {
                        return std::future::pending().await;
                    }
                    return self.halt(&loss.to_string(), loss.position).await;
                }
                position = resumption => vec![position],
                () = self.until_resumed() => Vec::new(),
            };
            self.checked.send_replace(BTreeSet::new());
        }
    }

    async fn until_resumed(&self) {
        let _ = self.checked.subscribe().wait_for(|it| !it.is_empty()).await;
        let checked = self.checked.borrow().clone();
        let lanes = self.setup.identity.layout.lanes_of(self.setup.shard);
        let resumes = |lane: LaneId| Box::pin(self.client.await_new_timeline(lane.0, &checked));
        select_all(lanes.map(resumes)).await;
    }

    async fn are_lanes_dealt_anew(&self) -> Result<bool> {
        let newest = patiently(|| self.setup.checkpoint_store.newest_manifest()).await?;
        Ok(newest.checkpoint.lanes[0].dealt_in > self.setup.checkpoint.lanes[0].dealt_in)
    }

    async fn check(&self, unjudged: Vec<LogPosition>) -> Result<()> {
        let Setup { identity, own, shard, checkpoint, checkpoint_store, .. } = &*self.setup;
        let lanes = Vec::from_iter(identity.layout.lanes_of(*shard));
        self.provenance.send_modify(|provenance| provenance.is_listing = true);
        let judge = Judge::new(&self.client, identity.ledger, &lanes, checkpoint).await?;
        let read = self.provenance.borrow().read.clone();
        for position in read.into_values().chain(unjudged) {
            judge.read(position, &format!("node {}", own.name)).await?;
        }
        if lanes.is_empty() {
            return Ok(());
        }
        let (mut timelines, mut has_resumed) = (BTreeSet::new(), false);
        let (mut current, mut unused) = (Vec::new(), Vec::new());
        for (&lane, known) in &judge.lanes {
            // Results that are published from the checkpoint go this far.
            let offset = checkpoint.lanes[usize::from(lane.0)].log_offset - 1;
            if let Some(Origin { timeline, leader }) = known.history.origin_of(offset) {
                self.note(LogPosition { lane, timeline, leader, offset });
            }
            let end = self.provenance.borrow().read.get(&lane).map_or(0, |it| it.offset + 1);
            has_resumed |= known.history.resumed_at() >= Some(end);
            timelines.extend(known.history.timelines());
            current.push((lane, known.history.timeline()));
            let resumed_at = known.history.resumed_at();
            unused.extend(resumed_at.filter(|&at| at == known.history.end()).map(|at| (lane, at)));
        }

        let judge = Mutex::new(judge);
        let store = async {
            let saved = Saved::ask(checkpoint_store).await?;
            judge.lock().await.saved(saved).await
        };
        let heard = CancellationToken::new();
        let hear = async {
            tokio::try_join!(store, self.check_kafka(&judge, has_resumed))?;
            heard.cancel();
            Ok(())
        };
        let go_on = async {
            if has_resumed {
                tracing::info!("the order log has resumed; checking it against its witnesses");
                sleep(HEARING).await;
                fail_if_halted(checkpoint_store, HEARING / 4).await?;
            }
            if !unused.is_empty() {
                self.is_waiting.store(true, Relaxed);
                tokio::select! {
                    () = heard.cancelled() => {}
                    () = self.until_used(&unused) => {}
                    () = sleep(REPLAY_PATIENCE), if self.setup.only_replays => {}
                }
                patiently(|| checkpoint_store.check_not_halted()).await?;
                self.is_waiting.store(false, Relaxed);
            }
            current.iter().for_each(|&(lane, timeline)| self.client.confine(lane.0, timeline));
            self.checked.send_replace(timelines);
            Ok(())
        };
        tokio::try_join!(hear, go_on).map(drop)
    }

    /// Returns once each lane has grown beyond this end, which shows that a sibling has checked it.
    async fn until_used(&self, lanes: &[(LaneId, i64)]) {
        let grows = async |(lane, end): (LaneId, i64)| {
            while self.client.history(lane.0).await.end() <= end {
                sleep(HEARING).await;
            }
        };
        join_all(lanes.iter().copied().map(grows)).await;
    }

    /// Other lanes' results say which epochs this shard's lanes have had, which matters only just
    /// after one of those has resumed.
    async fn check_kafka(&self, judge: &Mutex<Judge>, has_resumed: bool) -> Result<()> {
        let Setup { config, application, identity, shard, .. } = &*self.setup;
        let (Some(config), layout) = (&config.kafka, &identity.layout) else { return Ok(()) };
        let published = &Published::new(config, application, identity)?;
        let mut partitions = published.partitions().await;
        partitions.retain(|&it| has_resumed || layout.sequencer_of(layout.lane_of(it)) == *shard);
        self.provenance.send_modify(|provenance| {
            (provenance.is_listing, provenance.unchecked) =
                (false, partitions.iter().copied().collect());
        });
        let ask = |partition| async move { (partition, published.last_result(partition).await) };
        let mut answers: FuturesUnordered<_> = partitions.into_iter().map(ask).collect();
        while let Some((partition, last)) = answers.next().await {
            if let Some(last) = last {
                judge.lock().await.published(last, &published.name(partition)).await?;
            }
            self.provenance.send_modify(|provenance| _ = provenance.unchecked.remove(&partition));
        }
        Ok(())
    }

    /// Gives the replica nothing more, halts the ledger, and returns the error that stops this node.
    pub async fn halt(&self, why: &str, lost: Option<LogPosition>) -> Result<()> {
        self.checked.send_replace(BTreeSet::new());
        self.provenance.send_modify(|provenance| provenance.is_listing = true);
        tracing::error!("halting the ledger, as its order log has lost records: {why}");
        patiently(|| self.setup.checkpoint_store.halt_for_order_log(why, lost)).await?;
        patiently(|| self.setup.checkpoint_store.check_not_halted()).await?;
        bail!("the order log has lost records: {why}")
    }
}

/// Stops this node soon after another has halted the ledger.
pub(super) async fn watch_for_halt(checkpoint_store: CheckpointStore) -> Result<()> {
    loop {
        sleep(HALT_POLL).await;
        fail_if_halted(&checkpoint_store, Duration::MAX).await?;
    }
}

async fn fail_if_halted(checkpoint_store: &CheckpointStore, patience: Duration) -> Result<()> {
    match timeout(patience, checkpoint_store.check_not_halted()).await {
        Ok(Err(halted)) if !halted.is_retryable() => Err(halted.into()),
        _ => Ok(()),
    }
}
