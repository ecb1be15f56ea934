//! Checking a replica's lanes against their witnesses: when it starts, and whenever one resumes.
//!
//! Log servers cannot tell a power cut from disks that were restored from a backup. So a replica neither
//! reads nor appends in a lane's new timeline until the lane has been checked against this node's disk,
//! the checkpoint store and Kafka, and [every replica](super::replicas) has been heard. A proven loss
//! halts the ledger, and each node looks for that halt.
//!
//! The wait matters, as some witnesses only name an epoch, and a lane that goes on soon has a batch
//! for that epoch again. It also means that a timeline with a record in it has been checked.
//!
//! Proofs that were left on other machines can bring back a timeline that has ended. The checkpoint
//! store lists those, and a replica that finds a lane in one makes it resume.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use anyhow::{Result, bail};
use futures::StreamExt;
use futures::future::{join_all, select_all};
use futures::stream::FuturesUnordered;
use ledgerline_checkpoints::{CheckpointStore, KnownDepositions, Lost, patiently};
use ledgerline_kafka_connector::{Provenance, Published};
use ledgerline_order_log::{Client, History, Origin};
use ledgerline_protocol::{Epoch, LaneId, LogPosition};
use tokio::sync::{Mutex, mpsc, watch};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::judge::{Judge, Loss, Saved};
use super::replicas::{Hearing, is_unused, waiting_for};
use crate::log::cluster::Setup;

/// How long a lane that has resumed waits for nodes that no deposition makes it wait for.
const HEARING: Duration = Duration::from_secs(1);
/// How long a replay waits for a Kafka that an operator has said may be gone for good.
const REPLAY_PATIENCE: Duration = Duration::from_secs(5);
const SIBLING_POLL: Duration = Duration::from_millis(250);
/// A long wait is for a dead node, so the polls are a quarter of it apart, up to this.
const SLOWEST_SIBLING_POLL: Duration = Duration::from_secs(2);
const ENDED_POLL: Duration = Duration::from_secs(2);
const UNCHECKED: &str = "the order log has resumed after a restart of its servers, and takes no events \
                         until it has been checked against Kafka and the checkpoint store; bring \
                         back every results partition and the store, as \"When old disks come back\" \
                         in docs/how-to/recover-order-log.md describes";
const WITHOUT_KAFKA: &str =
    "if Kafka is gone for good, run `snapshot export` with --accept-missing-results";

/// One replica's checks.
pub(super) struct Witnesses {
    pub client: Client,
    pub setup: Arc<Setup>,
    /// It begins with what this node's disk says that it has read.
    pub provenance: watch::Sender<Provenance>,
    /// The last epoch that this node has run. It begins with what the disk says too.
    pub ran: watch::Sender<Epoch>,
    /// The timelines that this replica's deposition names.
    pub deposed: Mutex<BTreeMap<LaneId, u64>>,
    /// Those that the deposition of this process's last replica names, until this one replaces it.
    pub inherited: parking_lot::Mutex<Vec<u64>>,
    /// The timelines whose records the replica may have. Until the first check, it is empty.
    pub checked: watch::Sender<BTreeSet<u64>>,
    /// Records that were read from other timelines than those.
    pub wanted: mpsc::UnboundedSender<LogPosition>,
    /// How many losses of the order log operators had accepted at the last check. The notes carry it.
    pub accepted_losses: Arc<AtomicU64>,
    /// The lanes' timelines at the latest check. It is empty until that has asked the lanes.
    pub judged: watch::Sender<BTreeSet<u64>>,
    pub awaited: watch::Sender<Awaited>,
}

/// What a lane that has resumed is held for.
#[derive(Default)]
pub(super) struct Awaited {
    kafka_or_store: bool,
    replicas: Vec<String>,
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

    /// Why the lanes take no events, if they wait for a witness.
    pub fn problems(&self, is_store_split: bool) -> Vec<String> {
        let Awaited { kafka_or_store, replicas } = &*self.awaited.borrow();
        let unchecked = kafka_or_store.then(|| match self.setup.only_replays {
            true => format!("{UNCHECKED}; {WITHOUT_KAFKA}"),
            false => UNCHECKED.to_owned(),
        });
        let unheard = (!replicas.is_empty()).then(|| waiting_for(replicas, is_store_split));
        unchecked.into_iter().chain(unheard).collect()
    }

    /// Whether some lane that has resumed takes no events yet.
    pub fn are_awaited(&self) -> bool {
        let Awaited { kafka_or_store, replicas } = &*self.awaited.borrow();
        *kafka_or_store || !replicas.is_empty()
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
                    if matches!(loss.lost, Lost::Epoch(_)) && self.are_lanes_dealt_anew().await? {
                        return std::future::pending().await;
                    }
                    return self.halt(&loss.to_string(), Some(loss.lost)).await;
                }
                position = resumption => vec![position],
                () = self.until_resumed() => Vec::new(),
                () = self.until_left_behind() => Vec::new(),
            };
            self.checked.send_replace(BTreeSet::new());
            self.judged.send_replace(BTreeSet::new());
            self.awaited.send_replace(Awaited::default());
        }
    }

    /// It also ends a check that still waits, as the siblings will now speak of the new timeline.
    async fn until_resumed(&self) {
        let _ = self.judged.subscribe().wait_for(|it| !it.is_empty()).await;
        let judged = self.judged.borrow().clone();
        let lanes = self.setup.identity.layout.lanes_of(self.setup.shard);
        let resumes = |lane: LaneId| Box::pin(self.client.await_new_timeline(lane.0, &judged));
        select_all(lanes.map(resumes)).await;
    }

    /// Returns once the store shows that a lane has gone on in a timeline which this node cannot
    /// reach. It would otherwise take up the old one, should the old servers return with their proofs.
    async fn until_left_behind(&self) {
        let Setup { identity, shard, checkpoint_store, .. } = &*self.setup;
        loop {
            sleep(ENDED_POLL).await;
            if !identity.layout.lanes_of(*shard).all(|lane| self.client.reaches_leader(lane.0))
                && let Ok(ended) = checkpoint_store.ended_timelines().await
                && !self.judged.borrow().is_disjoint(&ended)
            {
                return tracing::warn!(
                    "a lane has resumed on log servers that this node cannot reach"
                );
            }
        }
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
            unused.extend(is_unused(&known.history).then(|| (lane, known.history.clone())));
        }
        self.judged.send_replace(current.iter().map(|&(_, timeline)| timeline).collect());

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
            self.awaited.send_modify(|it| it.kafka_or_store = !unused.is_empty());
            let ended = patiently(|| checkpoint_store.ended_timelines()).await?;
            self.leave_ended(&current, &ended).await;
            self.depose(&current).await?;
            if has_resumed {
                tracing::info!("the order log has resumed; checking it against its witnesses");
                sleep(HEARING).await;
                fail_if_halted(checkpoint_store, HEARING / 4).await?;
            }
            if !unused.is_empty() {
                tokio::select! {
                    all = self.until_all_heard(&heard, &judge) => all?,
                    () = self.until_used(&unused) => {}
                }
                patiently(|| checkpoint_store.check_not_halted()).await?;
            }
            self.record_ended(&timelines - &ended).await?;
            self.awaited.send_replace(Awaited::default());
            current.iter().for_each(|&(lane, timeline)| self.client.confine(lane.0, timeline));
            self.checked.send_replace(timelines);
            Ok(())
        };
        tokio::try_join!(hear, go_on).map(drop)
    }

    /// It never returns if any lane is in a timeline that has ended. The next one gets its own check.
    async fn leave_ended(&self, current: &[(LaneId, u64)], ended: &BTreeSet<u64>) {
        let returned = Vec::from_iter(current.iter().filter(|it| ended.contains(&it.1)));
        if !returned.is_empty() {
            tracing::warn!("a lane is in a timeline that has ended, so its log servers may be old");
            join_all(returned.iter().map(|it| self.client.end_timeline(it.0.0, it.1))).await;
            std::future::pending().await
        }
    }

    /// Tells the store of those of these timelines that the lanes have left.
    async fn record_ended(&self, timelines: BTreeSet<u64>) -> Result<()> {
        let left = &timelines - &*self.judged.borrow();
        // A replay adds no events, so it begins no history that could be lost.
        if !self.setup.only_replays {
            for timeline in left {
                patiently(|| self.setup.checkpoint_store.end_timeline(timeline)).await?;
            }
        }
        Ok(())
    }

    /// Returns once Kafka and the store are `heard`, and every replica has spoken on every lane.
    async fn until_all_heard(&self, heard: &CancellationToken, judge: &Mutex<Judge>) -> Result<()> {
        let Setup { own, replay, .. } = &*self.setup;
        let others = async {
            let patience = if replay.spares_kafka { REPLAY_PATIENCE } else { Duration::MAX };
            let _ = timeout(patience, heard.cancelled()).await;
            self.awaited.send_modify(|it| it.kafka_or_store = false);
            Ok(())
        };
        let replicas = async {
            let (mut known, began) = (KnownDepositions::default(), Instant::now());
            loop {
                let Hearing { read, ran, mut awaited } =
                    Hearing::of_all(&self.client, &self.setup, &mut known).await?;
                for (position, node) in read {
                    judge.lock().await.read(position, &format!("node {node}")).await?;
                }
                let own_run = (*self.ran.borrow(), own.name.clone());
                for (epoch, node) in [ran, own_run] {
                    judge.lock().await.ran(epoch, &format!("node {node}")).await?;
                }
                awaited.retain(|node| match self.setup.only_replays {
                    true => !replay.at_hand.contains(node),
                    false => *node != own.name,
                });
                let is_done = awaited.is_empty();
                self.awaited.send_modify(|it| it.replicas = awaited);
                if is_done {
                    return Ok(());
                }
                sleep((began.elapsed() / 4).clamp(SIBLING_POLL, SLOWEST_SIBLING_POLL)).await;
            }
        };
        tokio::try_join!(others, replicas).map(drop)
    }

    /// Returns once each lane has grown beyond this history, which shows that a sibling has checked it.
    async fn until_used(&self, lanes: &[(LaneId, History)]) {
        let grows = async |(lane, before): &(LaneId, History)| {
            while self.client.history(lane.0).await.end() <= before.end() {
                sleep(HEARING).await;
            }
        };
        join_all(lanes.iter().map(grows)).await;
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
    pub async fn halt(&self, why: &str, lost: Option<Lost>) -> Result<()> {
        self.checked.send_replace(BTreeSet::new());
        self.provenance.send_modify(|provenance| provenance.is_listing = true);
        tracing::error!("halting the ledger, as its order log has lost records: {why}");
        patiently(|| self.setup.checkpoint_store.halt_for_order_log(why, lost)).await?;
        patiently(|| self.setup.checkpoint_store.check_not_halted()).await?;
        bail!("the order log has lost records: {why}")
    }
}

async fn fail_if_halted(checkpoint_store: &CheckpointStore, patience: Duration) -> Result<()> {
    match timeout(patience, checkpoint_store.check_not_halted()).await {
        Ok(Err(halted)) if !halted.is_retryable() => Err(halted.into()),
        _ => Ok(()),
    }
}
