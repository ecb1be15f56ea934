//! Publishes a shard's results to Kafka.
//!
//! Every decision is the engine's [`Publisher`]'s. This shell looks up leaders, carries requests
//! on one connection per broker, and fetches old results from the checkpoint store. Each request
//! runs as a task of its own, so a stalled broker or checkpoint store holds up nothing else.

mod alerts;
mod link;
mod local_copies;
mod published;
mod signature;
mod topics;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::identity::Identity;
use ledgerline_kafka::Client;
use ledgerline_protocol::{Checkpoint, Epoch, LaneState, Partition, Results, ShardId};
use ledgerline_publisher::{Broker, Input, Leader, Mark, Output, Publisher, Request, Settings};
use ledgerline_support::{Alert, HeldResults, Inputs};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use self::alerts::Troubles;
use self::link::Link;
pub use self::local_copies::LocalCopies;
pub use self::published::{LastResult, Provenance, Published};
pub use self::signature::SIGNATURE_HEADER;
pub(crate) use self::signature::Signer;
use self::topics::ResultsTopics;
pub use self::topics::{Destinations, Withheld};
use crate::brokers::Timings;
use crate::topics::UNSYNCED_RESULTS;

const LONGEST_SLEEP: Duration = Duration::from_secs(3600);
/// Every checkpoint saves the marks. This interval covers an idle ledger, which takes no
/// checkpoints.
const SAVE_MARKS_INTERVAL: Duration = Duration::from_secs(10);
/// Publishing begins without the saved marks if they take longer than this to load.
const MARKS_PATIENCE: Duration = Duration::from_secs(2);
const STORE_RETRY: Duration = Duration::from_secs(1);
const QUESTIONS_QUEUED: usize = 64;

/// Asks for [`Publisher::final_offset`].
type Question = (Partition, oneshot::Sender<Option<u64>>);

/// One replica's publisher. It stops when dropped, and none of its methods block.
pub struct Publishing {
    /// The queue needs no bound: the publisher's task only ever waits for it, and a backlog of
    /// results puts backpressure on the engine.
    queue: mpsc::UnboundedSender<Input>,
    questions: mpsc::Sender<Question>,
    troubles: Arc<Mutex<Troubles>>,
    pub(crate) timings: Arc<Timings>,
    _task: AbortOnDropHandle<()>,
}

impl Publishing {
    /// Starts publishing `shard`'s results from `checkpoint` on.
    pub fn start(
        client: &Client,
        (mut destinations, settings): (Destinations, Settings),
        identity: &Identity,
        (shard, provenance): (ShardId, watch::Receiver<Provenance>),
        checkpoint: &Checkpoint,
        checkpoint_store: CheckpointStore,
        inputs: Inputs,
    ) -> Result<Publishing> {
        destinations.topics.values().for_each(|topic| client.track(topic));
        let (troubles, timings) = (Arc::default(), Arc::default());
        // This node may have released results that only a lost topic had.
        let replacements = checkpoint.lanes.iter().flat_map(|lane| &lane.replacements);
        for (partition, origin) in replacements.flat_map(|it| &it.origins) {
            checkpoint_store.release_results(*partition, origin.count);
        }
        let shell = Shell {
            copies: destinations.copies.take(),
            publisher: Publisher::new(settings, &identity.layout, shard, checkpoint),
            topics: Arc::new(ResultsTopics::new(destinations, identity, shard)?),
            lanes: checkpoint.lanes.clone(),
            provenance,
            client: client.clone(),
            checkpoint_store,
            inputs: inputs.clone(),
            started_at: Instant::now(),
            idle_links: BTreeMap::new(),
            under_way: JoinSet::new(),
            recalled_epochs: BTreeMap::new(),
            awaits_marks: true,
            leaders: BTreeMap::new(),
            troubles: Arc::clone(&troubles),
            timings: Arc::clone(&timings),
        };
        let (queue, queued) = mpsc::unbounded_channel();
        let (questions, asked) = mpsc::channel(QUESTIONS_QUEUED);
        let run = AbortOnDropHandle::new(tokio::spawn(shell.run(queued, asked)));
        let task = tokio::spawn(async move {
            if let Err(error) = run.await.unwrap_or_else(|panic| Err(panic.into())) {
                inputs.fail(error.context("cannot publish results"));
            }
        });
        Ok(Publishing { queue, questions, troubles, timings, _task: AbortOnDropHandle::new(task) })
    }

    /// Carries out [`LogCommand::Publish`](ledgerline_engine::LogCommand::Publish).
    pub fn publish(&self, results: Vec<Results>, leading: bool) {
        self.timings.publishing(&results, leading);
        self.send(Input::Publish { results, leading });
    }

    /// Says that these partitions have had so many results, which only the checkpoints hold.
    pub fn skip(&self, counts: Vec<(Partition, u64)>) {
        self.send(Input::Skipped(counts));
    }

    /// Takes note of what a sibling saw published.
    pub fn published_elsewhere(&self, published: Vec<ledgerline_publisher::Published>) {
        self.send(Input::PublishedElsewhere(published));
    }

    /// Carries out [`Decision::ReleaseResults`](ledgerline_protocol::Decision::ReleaseResults).
    pub fn release(&self, partition: Partition, mark: Mark) {
        self.send(Input::Released(partition, mark));
    }

    /// Where one of this shard's partitions will end once it has all results so far, if that is known.
    pub fn final_offset(&self, partition: Partition) -> impl Future<Output = Option<u64>> + use<> {
        let (questions, (asker, answer)) = (self.questions.clone(), oneshot::channel());
        async move {
            questions.send((partition, asker)).await.ok()?;
            answer.await.ok()?
        }
    }

    /// The partitions that wait for a release.
    pub fn held(&self) -> Vec<HeldResults> {
        self.troubles.lock().held()
    }

    /// An alert for each held partition, and for each that has had foreign records recently.
    pub fn alerts(&self) -> Vec<Alert> {
        self.troubles.lock().alerts()
    }

    /// Says that a checkpoint is complete. Results stay in memory until theirs is.
    pub fn checkpointed(&self, epoch: Epoch) {
        self.send(Input::Checkpointed(epoch));
    }

    fn send(&self, input: Input) {
        // The task ends only after failing the node.
        let _ = self.queue.send(input);
    }
}

struct Shell {
    publisher: Publisher,
    topics: Arc<ResultsTopics>,
    /// As of the checkpoint that publishing began from.
    lanes: Vec<LaneState>,
    provenance: watch::Receiver<Provenance>,
    client: Client,
    checkpoint_store: CheckpointStore,
    copies: Option<LocalCopies>,
    inputs: Inputs,
    started_at: Instant,
    /// A link travels with its request, and comes back with the answer unless it broke.
    idle_links: BTreeMap<Broker, Link>,
    under_way: JoinSet<Result<(Input, Option<Link>)>>,
    /// Where in the checkpoints each partition's last recall ended.
    recalled_epochs: BTreeMap<Partition, Epoch>,
    /// While this holds, the publisher is told of no leader, and so asks Kafka nothing.
    awaits_marks: bool,
    /// The last leader of each partition that the publisher was told of.
    leaders: BTreeMap<Partition, Leader>,
    troubles: Arc<Mutex<Troubles>>,
    timings: Arc<Timings>,
}

impl Shell {
    async fn run(
        mut self,
        mut queued: mpsc::UnboundedReceiver<Input>,
        mut asked: mpsc::Receiver<Question>,
    ) -> Result<()> {
        let mut metadata = self.client.watch_metadata();
        let _saving =
            AbortOnDropHandle::new(tokio::spawn(save_marks(self.checkpoint_store.clone())));
        self.load_marks();
        let counts = Vec::from_iter(self.lanes.iter().flat_map(LaneState::result_counts));
        self.pass_over(counts.into_iter());
        loop {
            while let Some(output) = self.publisher.poll(self.started_at.elapsed()) {
                self.carry_out(output);
            }
            let wait = self.publisher.deadline().saturating_sub(self.started_at.elapsed());
            let mut question = None;
            tokio::select! {
                Some(input) = queued.recv() => self.handle(input),
                Some(finished) = self.under_way.join_next() => {
                    let (answer, link) = finished??;
                    self.idle_links.extend(link.map(|link| (link.broker(), link)));
                    self.handle(answer);
                }
                Some(next) = asked.recv() => question = Some(next),
                Ok(()) = metadata.changed() => self.tell_leaders(),
                () = sleep(wait.min(LONGEST_SLEEP)) => {}
            }
            // Whatever has arrived meanwhile can share the next requests.
            while let Ok(input) = queued.try_recv() {
                self.handle(input);
            }
            if let Some((partition, asker)) = question {
                let _ = asker.send(self.publisher.final_offset(partition));
            }
        }
    }

    /// Results that are turned off count as published at once.
    fn pass_over(&self, counts: impl Iterator<Item = (Partition, u64)>) {
        let ResultsTopics { layout, shard, .. } = &*self.topics;
        let mut published = Vec::new();
        for (partition, count) in counts.filter(|(partition, _)| !layout.publishes(*partition)) {
            self.checkpoint_store.release_results(partition, u64::MAX);
            if layout.sequencer_of(layout.lane_of(partition)) == *shard {
                published.push(ledgerline_publisher::Published {
                    partition,
                    count,
                    mark: Mark::default(),
                });
            }
        }
        if !published.is_empty() {
            self.timings.published(&published);
            self.inputs.send(ledgerline_engine::Input::Published(published));
        }
    }

    fn handle(&mut self, mut input: Input) {
        if let Input::Publish { results, .. } = &mut input {
            self.pass_over(results.iter().map(|it| (it.partition, it.end())));
            results.retain(|it| self.topics.layout.publishes(it.partition));
        }
        if let Input::Skipped(counts) = &mut input {
            self.pass_over(counts.iter().copied());
            counts.retain(|(partition, _)| self.topics.layout.publishes(*partition));
        }
        if let Input::Recalled(partition, results) = &input {
            self.recalled_epochs.extend(results.last().map(|last| (*partition, last.epoch)));
        }
        let has_marks = matches!(input, Input::Remembered(_));
        self.publisher.handle(input, self.started_at.elapsed());
        if has_marks {
            self.awaits_marks = false;
            self.tell_leaders();
        }
    }

    fn tell_leaders(&mut self) {
        if !self.awaits_marks || self.started_at.elapsed() > MARKS_PATIENCE {
            let metadata = self.client.metadata();
            self.handle(Input::Lost(self.topics.lost(&metadata)));
            let leaders = self.topics.leaders(&metadata);
            for &(partition, leader) in &leaders {
                // The client passes on no stale view, so this is a Kafka that was restored.
                let told = self.leaders.insert(partition, leader);
                if told.is_some_and(|told| told != leader && leader.epoch <= told.epoch) {
                    self.handle(Input::Rewound(partition));
                }
            }
            self.handle(Input::Leaders(leaders));
        }
    }

    fn load_marks(&mut self) {
        let checkpoint_store = self.checkpoint_store.clone();
        let lanes = self.topics.layout.lanes_of(self.topics.shard);
        let lanes: Vec<_> = lanes.map(|lane| self.lanes[usize::from(lane.0)].clone()).collect();
        self.under_way.spawn(async move {
            loop {
                match try_join_all(lanes.iter().map(|lane| checkpoint_store.load_marks(lane))).await
                {
                    Ok(marks) => return Ok((Input::Remembered(marks.concat()), None)),
                    Err(error) => tracing::warn!("cannot load the results' counts yet: {error}"),
                }
                sleep(STORE_RETRY).await;
            }
        });
    }

    fn note_marks(&self, partition: Partition) {
        if let Some(marks) = self.publisher.marks(partition) {
            let lane = &self.lanes[usize::from(self.topics.layout.lane_of(partition).0)];
            self.checkpoint_store.note_marks(lane, partition, marks);
        }
    }

    fn carry_out(&mut self, output: Output) {
        match output {
            Output::FindLeaders => {
                self.client.refresh_soon();
                self.tell_leaders();
            }
            Output::Send(broker, request) => self.send(broker, request),
            Output::Recall { partition, first } => self.recall(partition, first),
            Output::Dropped(results) => {
                if let Some(copies) = &self.copies {
                    copies.keep(results);
                }
            }
            Output::Published(published) => {
                self.copies.iter().for_each(|copies| copies.release(&published));
                self.timings.published(&published);
                published.iter().for_each(|it| self.note_marks(it.partition));
                self.inputs.send(ledgerline_engine::Input::Published(published))
            }
            Output::Backlog(backlogged) => {
                if backlogged {
                    tracing::warn!("Kafka is not taking results fast enough; new events must wait");
                }
                self.inputs.send(ledgerline_engine::Input::Backlog(backlogged));
            }
            Output::Flushed(counts) => {
                for (partition, count) in counts {
                    self.note_marks(partition);
                    // However old they are, a replica may copy the last ones only now.
                    let synced = count.saturating_sub(UNSYNCED_RESULTS);
                    self.checkpoint_store.release_results_before(partition, synced..count);
                }
            }
            Output::Foreign(partition, mark) => {
                self.troubles.lock().note_foreign(partition, self.topics.name(partition), mark);
            }
            Output::Held(partition, hold) => {
                self.troubles.lock().note_hold(partition, self.topics.name(partition), hold);
            }
        }
    }

    fn send(&mut self, broker: Broker, request: Request) {
        let link = self.idle_links.remove(&broker).or_else(|| {
            let connection = self.client.connect(broker.0).ok()?;
            Some(Link::new(
                connection,
                self.topics.clone(),
                self.troubles.clone(),
                self.provenance.clone(),
            ))
        });
        let Some(mut link) = link else { return self.handle(Input::Disconnected(broker)) };
        let started_at = self.started_at;
        self.under_way.spawn(async move {
            Ok(match link.exchange(request, started_at).await {
                Some(answer) => (answer, Some(link)),
                None => (Input::Disconnected(broker), None),
            })
        });
    }

    fn recall(&mut self, partition: Partition, first: u64) {
        let (checkpoint_store, place) =
            (self.checkpoint_store.clone(), self.topics.partition(partition));
        let epoch = self.recalled_epochs.get(&partition).copied();
        tracing::info!("{place} has only {first} results; filling it from checkpoints");
        let copies = self.copies.clone();
        self.under_way.spawn(async move {
            if let Some(copies) = copies
                && let results = copies.recall(partition, first).await
                && !results.is_empty()
            {
                return Ok((Input::Recalled(partition, results), None));
            }
            let results = match checkpoint_store.results_after(partition, first, epoch).await {
                Err(error) if error.is_retryable() => {
                    tracing::warn!("cannot fill {place} yet: {error}");
                    sleep(STORE_RETRY).await;
                    Vec::new()
                }
                Err(error) if error.is_damage() => {
                    tracing::warn!("cannot fill {place}: {error}");
                    return Ok((Input::Collected(partition, first), None));
                }
                recalled => recalled.with_context(|| format!("cannot fill {place}"))?,
            };
            Ok((Input::Recalled(partition, results), None))
        });
    }
}

async fn save_marks(checkpoint_store: CheckpointStore) {
    loop {
        sleep(SAVE_MARKS_INTERVAL).await;
        if let Err(error) = checkpoint_store.save_marks().await {
            tracing::warn!("the results' counts will be saved later: {error}");
        }
    }
}
