//! The log of a cluster: sources, the order log and results, all in Kafka.
//!
//! ```text
//! HTTP -> submit -> source topics -> sources -> replica -> results -> results topics
//!                                               |     ^
//!                                               order log
//! ```
//!
//! [`prepare`] creates the topics of a new ledger, and [`KafkaLog::start`] checks them before a
//! replica may use them. Broker faults are waited out. Only what no retry can cure stops the node.

mod lag;
mod order;
mod published;
pub mod results;
mod sources;
mod start;
mod submit;
mod topics;
mod trim;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::future::{BoxFuture, join_all};
use ledgerline_api::Application;
use ledgerline_engine::{
    Checkpoint, Decision, Epoch, LaneId, Layout, LogCommand, ShardId, SourceState,
};
use ledgerline_kafka::Client;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio_util::task::AbortOnDropHandle;

use self::lag::{Lag, Monitor};
use self::order::{Appender, Reader};
pub use self::published::published_epochs;
use self::results::{Destinations, Publishing};
pub use self::sources::skip_arguments;
use self::sources::{Sources, Wishes};
pub use self::start::Start;
use self::submit::Submitter;
use self::topics::{Audit, Topics, UNREACHABLE};
pub use self::topics::{Prepared, TopicNames, check, fix, prepare, prepare_version};
use self::trim::Trimmer;
pub use self::trim::trimmed_sources;
use super::{Log, Submission, SubmitError};
use crate::Inputs;
use crate::archive::Archive;
use crate::config::{Budget, KafkaConfig};
use crate::identity::{Identity, KafkaIdentity};
use crate::status::{Alert, HeldResults, SourceLag};

/// The record header in which an event posted over HTTP carries its ticket.
pub const TICKET_HEADER: &str = "ledgerline-ticket";

type Tasks = JoinSet<anyhow::Result<()>>;

/// One replica's use of Kafka.
pub struct KafkaLog {
    client: Client,
    config: KafkaConfig,
    topics: Arc<Topics>,
    wishes: Arc<Wishes>,
    reader: Arc<Reader>,
    appenders: BTreeMap<LaneId, Arc<Appender>>,
    submitter: Submitter,
    publishing: Publishing,
    lag: Arc<Lag>,
    audit: Arc<Audit>,
    trimmer: Arc<Trimmer>,
    /// For each of this shard's lanes, the offset before which nothing is needed.
    retired: watch::Sender<Vec<(LaneId, i64)>>,
    _tasks: AbortOnDropHandle<()>,
}

impl KafkaLog {
    /// Waits until the brokers answer, however long that takes, and checks the ledger's topics.
    /// Then it starts the work for a replica of `shard` that resumes from `checkpoint`.
    pub async fn start(
        (config, budget): (&KafkaConfig, Budget),
        application: &Application,
        identity: &Identity,
        shard: ShardId,
        checkpoint: &Checkpoint,
        archive: &Archive,
        inputs: &Inputs,
    ) -> anyhow::Result<Self> {
        let client = config.client()?;
        let names = TopicNames::new(config, application);
        let ids =
            identity.kafka.as_ref().context("this ledger is embedded; run it with `serve`")?;
        let topics = Arc::new(wait_for_topics(&client, config, &names, ids).await?);
        let trimmer = Arc::new(Trimmer::new(&client, config, ids, &topics, archive));
        if !config.foreign_records.is_empty() {
            tracing::warn!(
                "[kafka.foreign_records] has no effect any more, as the ledger steps over foreign \
                 records by itself; remove that section from the configuration"
            );
        }
        let results = Destinations {
            topics: names.streams().map(|stream| names.results(stream).to_owned()).collect(),
        };
        let (results, archive, sink) =
            ((results, budget.publisher()), archive.clone(), inputs.clone());
        let publishing =
            Publishing::start(&client, results, identity, shard, checkpoint, archive, sink)?;

        let mut tasks = Tasks::new();
        tasks.spawn(topics::watch(client.clone(), topics.clone(), inputs.clone()));
        let reader = Reader::start(&client, topics.clone(), budget, inputs.clone(), &mut tasks);
        let appenders = (identity.layout.lanes_of(shard))
            .map(|lane| (lane, Appender::start(&client, names.lane(lane), &mut tasks)))
            .collect();
        let sources = Sources::new(&client, topics.clone(), inputs.clone(), config, budget);
        let wishes = start_sources(sources, reader.clone(), identity.layout.clone(), &mut tasks);
        checkpoint.lanes.iter().flat_map(|lane| &lane.decisions).for_each(|it| wishes.decide(it));
        let submitter = Submitter::start(&client, topics.clone(), &mut tasks);
        let monitor = Monitor::new(&client, &topics, &reader, &identity.layout, shard);
        let lag = Arc::new(Lag::at(checkpoint));
        let audit = Arc::new(Audit::new(config, topics.clone()));
        tasks.spawn(audit.clone().run(client.clone()));
        tasks.spawn(monitor.run(lag.clone(), audit.clone()));
        if shard == ShardId(0) {
            tasks.spawn(trimmer.clone().run());
        }
        let retired = watch::Sender::default();
        tasks.spawn(delete_retired(client.clone(), names, retired.subscribe()));

        let _tasks = AbortOnDropHandle::new(tokio::spawn(supervise(tasks, inputs.clone())));
        let config = config.clone();
        Ok(Self {
            client,
            config,
            topics,
            wishes,
            reader,
            appenders,
            submitter,
            publishing,
            lag,
            audit,
            trimmer,
            retired,
            _tasks,
        })
    }
}

impl Log for KafkaLog {
    fn handle(&self, command: LogCommand) {
        match command {
            LogCommand::Follow { partition, from } => self.wishes.follow(partition, from),
            LogCommand::Pause(partition) => self.wishes.pause(partition),
            LogCommand::ReadLog { lane, offset } => self.reader.read(lane, offset),
            LogCommand::Append { lane, batch } => {
                self.appenders[&lane].append(batch);
                self.wishes.note_cut();
            }
            LogCommand::Publish { results, leading } => self.publishing.publish(results, leading),
            LogCommand::PublishedElsewhere(counts) => self.publishing.published_elsewhere(counts),
            LogCommand::Decided(decision) => {
                tracing::info!(?decision, "an operator has decided");
                self.wishes.decide(&decision);
                if let Decision::ReleaseResults { partition, mark } = decision {
                    self.publishing.release(partition, mark);
                }
            }
        }
    }

    fn submit(&self, events: Submission) -> BoxFuture<'static, Result<(), SubmitError>> {
        self.submitter.submit(events)
    }

    fn completed(&self, checkpoint: Epoch) {
        self.publishing.archived(checkpoint);
    }

    fn retire(&self, oldest_kept: &Checkpoint) {
        let ours = oldest_kept.lanes.iter().filter(|it| self.appenders.contains_key(&it.lane));
        self.retired.send_replace(ours.map(|it| (it.lane, it.log_offset)).collect());
    }

    fn answered(&self, sources: Vec<SourceState>) {
        self.lag.advance(sources);
    }

    fn lag(&self) -> Vec<SourceLag> {
        self.lag.report()
    }

    fn alerts(&self) -> Vec<Alert> {
        [
            self.audit.alerts(),
            self.lag.alerts(),
            self.trimmer.alerts(),
            self.wishes.alerts(),
            self.publishing.alerts(),
        ]
        .concat()
    }

    fn held_results(&self) -> Vec<HeldResults> {
        self.publishing.held()
    }

    fn problem(&self) -> Option<String> {
        match self.client.outage() {
            Some(error) => Some(format!("{UNREACHABLE}: {error}")),
            None => self.topics.stalled(&self.client.metadata(), &self.config),
        }
    }
}

async fn wait_for_topics(
    client: &Client,
    config: &KafkaConfig,
    names: &TopicNames,
    identity: &KafkaIdentity,
) -> anyhow::Result<Topics> {
    loop {
        match Topics::check(client, config, names, Some(identity)).await {
            Err(error)
                if error.downcast_ref().is_some_and(ledgerline_kafka::Error::is_retriable) =>
            {
                tracing::warn!("waiting for Kafka: {error:#}");
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
            checked => return checked,
        }
    }
}

fn start_sources(
    sources: Sources,
    reader: Arc<Reader>,
    layout: Layout,
    tasks: &mut Tasks,
) -> Arc<Wishes> {
    let wishes = Arc::new(sources.wishes());
    let caught_up = move |partition| reader.is_caught_up(layout.lane_of(partition));
    tasks.spawn(sources.run(wishes.clone(), caught_up));
    wishes
}

/// A deletion that fails is made good by the next one.
async fn delete_retired(
    client: Client,
    names: TopicNames,
    mut retired: watch::Receiver<Vec<(LaneId, i64)>>,
) -> anyhow::Result<()> {
    while retired.changed().await.is_ok() {
        let lanes = retired.borrow_and_update().clone();
        let deletions = lanes.into_iter().map(async |(lane, offset)| {
            if let Err(error) = client.delete_batches(&names.lane(lane), offset).await {
                tracing::warn!("the order log's retired records stay for now: {error}");
            }
        });
        join_all(deletions).await;
    }
    Ok(())
}

/// Stops the node if any task fails or panics.
async fn supervise(mut tasks: Tasks, inputs: Inputs) {
    while let Some(ended) = tasks.join_next().await {
        match ended {
            Ok(Err(error)) => return inputs.fail(error),
            Err(error) if error.is_panic() => return inputs.fail(error.into()),
            Ok(Ok(())) | Err(_) => {}
        }
    }
}
