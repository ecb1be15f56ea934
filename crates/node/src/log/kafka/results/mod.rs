//! Publishes a shard's results to Kafka.
//!
//! Every decision is the engine's [`Publisher`]'s. This shell looks up leaders, carries requests
//! on one connection per broker, and fetches old results from the archive. Each request runs as a
//! task of its own, so a stalled broker or store holds up nothing else.

mod link;
mod strangers;
mod topics;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use ledgerline_engine::publisher::{Broker, Input, Output, Publisher, Request, Settings};
use ledgerline_engine::{Checkpoint, Epoch, Partition, Results, ShardId};
use ledgerline_kafka::Client;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use self::link::Link;
pub use self::topics::Destinations;
use self::topics::ResultsTopics;
use crate::Inputs;
use crate::archive::Archive;
use crate::identity::Identity;

const LONGEST_SLEEP: Duration = Duration::from_secs(3600);

/// One replica's publisher. It stops when dropped, and none of its methods block.
pub struct Publishing {
    /// Its task never waits for anything else, and the engine is told when results pile up.
    queue: mpsc::UnboundedSender<Input>,
    _task: AbortOnDropHandle<()>,
}

impl Publishing {
    /// Starts publishing `shard`'s results from `checkpoint` on.
    pub fn start(
        client: &Client,
        (destinations, settings): (Destinations, Settings),
        identity: &Identity,
        shard: ShardId,
        checkpoint: &Checkpoint,
        archive: Archive,
        inputs: Inputs,
    ) -> Result<Publishing> {
        destinations.topics.iter().for_each(|topic| client.track(topic));
        let shell = Shell {
            publisher: Publisher::new(settings, &identity.layout, shard, checkpoint),
            topics: Arc::new(ResultsTopics::new(destinations, identity, shard)?),
            client: client.clone(),
            archive,
            inputs: inputs.clone(),
            started_at: Instant::now(),
            idle_links: BTreeMap::new(),
            errands: JoinSet::new(),
        };
        let (queue, queued) = mpsc::unbounded_channel();
        let run = AbortOnDropHandle::new(tokio::spawn(shell.run(queued)));
        let task = tokio::spawn(async move {
            if let Err(error) = run.await.unwrap_or_else(|panic| Err(panic.into())) {
                inputs.fail(error.context("cannot publish results"));
            }
        });
        Ok(Publishing { queue, _task: AbortOnDropHandle::new(task) })
    }

    /// Carries out [`LogCommand::Publish`](ledgerline_engine::LogCommand::Publish).
    pub fn publish(&self, results: Vec<Results>, leading: bool) {
        self.send(Input::Publish { results, leading });
    }

    /// Takes note of what a sibling saw published.
    pub fn published_elsewhere(&self, counts: Vec<(Partition, u64)>) {
        self.send(Input::PublishedElsewhere(counts));
    }

    /// Says that a checkpoint is complete. Results stay in memory until theirs is.
    pub fn archived(&self, epoch: Epoch) {
        self.send(Input::Archived(epoch));
    }

    fn send(&self, input: Input) {
        // The task ends only after failing the node.
        let _ = self.queue.send(input);
    }
}

struct Shell {
    publisher: Publisher,
    topics: Arc<ResultsTopics>,
    client: Client,
    archive: Archive,
    inputs: Inputs,
    started_at: Instant,
    /// A link travels with its request, and comes back with the answer unless it broke.
    idle_links: BTreeMap<Broker, Link>,
    errands: JoinSet<Result<(Input, Option<Link>)>>,
}

impl Shell {
    async fn run(mut self, mut queued: mpsc::UnboundedReceiver<Input>) -> Result<()> {
        let mut metadata = self.client.watch_metadata();
        loop {
            while let Some(output) = self.publisher.poll(self.started_at.elapsed()) {
                self.carry_out(output)?;
            }
            let wait = self.publisher.deadline().saturating_sub(self.started_at.elapsed());
            tokio::select! {
                Some(input) = queued.recv() => self.handle(input),
                Some(finished) = self.errands.join_next() => {
                    let (answer, link) = finished??;
                    self.idle_links.extend(link.map(|link| (link.broker(), link)));
                    self.handle(answer);
                }
                Ok(()) = metadata.changed() => self.tell_leaders(),
                () = sleep(wait.min(LONGEST_SLEEP)) => {}
            }
            // Whatever has arrived meanwhile can share the next requests.
            while let Ok(input) = queued.try_recv() {
                self.handle(input);
            }
        }
    }

    fn handle(&mut self, input: Input) {
        self.publisher.handle(input, self.started_at.elapsed());
    }

    fn tell_leaders(&mut self) {
        self.handle(Input::Leaders(self.topics.leaders(&self.client.metadata())));
    }

    fn carry_out(&mut self, output: Output) -> Result<()> {
        match output {
            Output::FindLeaders => {
                self.client.refresh_soon();
                self.tell_leaders();
            }
            Output::Send(broker, request) => self.send(broker, request),
            Output::Recall { partition, first } => self.recall(partition, first),
            Output::Published(counts) => {
                self.inputs.send(ledgerline_engine::Input::Published(counts))
            }
            Output::Backlog(backlogged) => {
                if backlogged {
                    tracing::warn!("Kafka is not taking results fast enough; new events must wait");
                }
                self.inputs.send(ledgerline_engine::Input::Backlog(backlogged));
            }
            Output::Flushed(counts) => {
                for (partition, count) in counts {
                    self.archive.release_results(partition, count);
                }
            }
            Output::Stop(stop) => return Err(self.topics.disturbed(stop.partition(), stop)),
        }
        Ok(())
    }

    fn send(&mut self, broker: Broker, request: Request) {
        let link = self
            .idle_links
            .remove(&broker)
            .or_else(|| Some(Link::new(self.client.connect(broker.0).ok()?, self.topics.clone())));
        let Some(mut link) = link else { return self.handle(Input::Disconnected(broker)) };
        let started_at = self.started_at;
        self.errands.spawn(async move {
            Ok(match link.exchange(request, started_at).await? {
                Some(answer) => (answer, Some(link)),
                None => (Input::Disconnected(broker), None),
            })
        });
    }

    fn recall(&mut self, partition: Partition, first: u64) {
        let (archive, place) = (self.archive.clone(), self.topics.partition(partition));
        tracing::info!("{place} ends at offset {first}; filling it from checkpoints");
        self.errands.spawn(async move {
            let results = match archive.results_from(partition, first).await {
                Err(error) if error.is_retryable() => {
                    tracing::warn!("cannot fill {place} yet: {error}");
                    sleep(Duration::from_secs(1)).await;
                    Vec::new()
                }
                recalled => recalled.with_context(|| {
                    format!(
                        "{place} lacks the results from offset {first} on, and so does the store"
                    )
                })?,
            };
            Ok((Input::Recalled(partition, results), None))
        });
    }
}
