//! A cluster's sources and results, which are in Kafka.
//!
//! [`prepare`] creates the topics of a new ledger, and [`KafkaLog::start`] checks them before a
//! replica may use them. Broker faults and denials are waited out, and unsafe settings raise alerts.

#[macro_use]
extern crate ledgerline_planted;

pub mod brokers;
mod lag;
mod lost_disk;
mod read_back;
pub mod results;
mod sources;
mod start;
mod topics;
mod trim;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use ledgerline_api::Application;
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::identity::{Identity, KafkaIdentity};
use ledgerline_config::{Budget, KafkaConfig};
use ledgerline_engine::LogCommand;
use ledgerline_kafka::Client;
use ledgerline_protocol::{Checkpoint, Decision, Epoch, Layout, ShardId, SourceState};
use ledgerline_support::{
    Alert, Bulletins, CaughtUp, HeldResults, Inputs, KafkaTimes, SourceLag, Tasks, supervise,
};
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use self::brokers::{Brokers, Timings};
use self::lag::{Lag, Monitor};
pub use self::lost_disk::give_up_disks;
use self::results::{Destinations, Publishing, Signer};
pub use self::results::{LastResult, LocalCopies, Provenance, Published};
pub use self::sources::skip_arguments;
use self::sources::{Coordinators, Landmarks, Sources, Wishes};
pub use self::start::Start;
use self::topics::{Audit, Topics, UNREACHABLE};
pub use self::topics::{
    Checkup, NewTopics, Prepared, TopicNames, check, create_for_trial, create_scratch_topic,
    describe_unmended, fix, patiently, prepare, prepare_existing, prepare_lanes, prepare_next,
};
use self::trim::Trimmer;

/// One replica's use of Kafka.
pub struct KafkaLog {
    client: Client,
    config: KafkaConfig,
    signer: Signer,
    outputs: read_back::Outputs,
    topics: Arc<Topics>,
    wishes: Arc<Wishes>,
    publishing: Publishing,
    brokers: Arc<Brokers>,
    timings: Arc<Timings>,
    lag: Arc<Lag>,
    audit: Arc<Audit>,
    trimmer: Arc<Trimmer>,
    _tasks: AbortOnDropHandle<()>,
}

impl KafkaLog {
    /// Waits until the brokers answer, however long that takes, and checks the ledger's topics.
    /// Then it starts the work for the replica that owns `bulletins`, which resumes from `checkpoint`.
    pub async fn start(
        (config, budget, copies): (&KafkaConfig, Budget, Option<LocalCopies>),
        application: &Application,
        identity: &Identity,
        (bulletins, caught_up, provenance): (Bulletins, CaughtUp, watch::Receiver<Provenance>),
        checkpoint: &Checkpoint,
        checkpoint_store: &CheckpointStore,
        inputs: &Inputs,
    ) -> anyhow::Result<Self> {
        let (client, shard) = (config.client()?, bulletins.own.shard);
        let names = TopicNames::new(config, application, &identity.layout);
        let ids =
            identity.kafka.as_ref().context("this ledger is embedded; run it with `serve`")?;
        let topics = Arc::new(wait_for_topics(&client, config, &names, ids).await?);
        let landmarks = Arc::new(Landmarks::new(&client, config, topics.clone(), checkpoint_store));
        let trimmer = Trimmer::new(&client, ids, (&topics, &landmarks), checkpoint_store);
        let trimmer = Arc::new(trimmer);
        let audit = Arc::new(Audit::new(&client, config, topics.clone()).await);
        let destinations =
            Destinations { withheld: audit.withheld(), copies, ..Destinations::of(&names) };
        let (results, sink) = ((destinations, budget.publisher()), inputs.clone());
        let publishing = Publishing::start(
            &client,
            results,
            identity,
            (shard, provenance),
            checkpoint,
            checkpoint_store.clone(),
            sink,
        )?;

        let mut tasks = Tasks::new();
        let brokers = Arc::new(Brokers::new(&client, &names, bulletins));
        tasks.spawn(brokers.clone().run(identity.layout.clone()));
        tasks.spawn(topics::watch(client.clone(), topics.clone(), inputs.clone()));
        let timings = publishing.timings.clone();
        let coordinators = Arc::new(Coordinators::new(&client, config, topics.clone()));
        tasks.spawn(coordinators.clone().run(checkpoint_store.clone()));
        tasks.spawn(landmarks.clone().save());
        let sources = Sources::new(
            &client,
            (topics.clone(), timings.clone()),
            (coordinators, landmarks),
            checkpoint_store,
            inputs.clone(),
            config,
            budget,
        );
        let wishes = start_sources(sources, caught_up.clone(), identity.layout.clone(), &mut tasks);
        checkpoint.lanes.iter().flat_map(|lane| &lane.decisions).for_each(|it| wishes.decide(it));
        let monitor = Monitor::new(&client, &topics, caught_up, &identity.layout, shard);
        let lag = Arc::new(Lag::at(checkpoint));
        tasks.spawn(audit.clone().run());
        tasks.spawn(monitor.run(lag.clone(), audit.clone()));
        if shard == ShardId(0) {
            tasks.spawn(trimmer.clone().run());
        }

        let _tasks = supervise(tasks, inputs);
        let config = config.clone();
        Ok(Self {
            client,
            config,
            signer: Signer { ledger: identity.ledger, producer_id: ids.producer_id },
            outputs: read_back::Outputs::new(identity, shard, checkpoint),
            topics,
            wishes,
            publishing,
            brokers,
            timings,
            lag,
            audit,
            trimmer,
            _tasks,
        })
    }

    /// Carries out a command about sources or results.
    pub fn handle(&self, command: LogCommand) {
        match command {
            LogCommand::Follow { partition, from } => self.wishes.follow(partition, from),
            LogCommand::Rewind { partition, from } => self.wishes.rewind(partition, from),
            LogCommand::Pause(partition) => self.wishes.pause(partition),
            LogCommand::ReadLog { .. } | LogCommand::Append { .. } => {}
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

    /// Says that these partitions have had so many results, which only the checkpoints hold.
    pub fn skip_results(&self, counts: Vec<(ledgerline_protocol::Partition, u64)>) {
        self.publishing.skip(counts);
    }

    /// As the runtime's `Sink::completed`.
    pub fn completed(&self, checkpoint: Epoch) {
        self.publishing.checkpointed(checkpoint);
    }

    /// Says that the replica has just cut a batch, which sets the rhythm of its fetches.
    pub fn note_cut(&self) {
        self.wishes.note_cut();
    }

    /// As the runtime's `Sources::answered`.
    pub fn answered(&self, sources: Vec<SourceState>) {
        self.timings.answered(&sources);
        self.lag.advance(sources);
    }

    /// As the runtime's `Sources::lag`.
    pub fn lag(&self) -> Vec<SourceLag> {
        self.lag.report()
    }

    /// As the runtime's `Sources::kafka_times`.
    pub fn times(&self) -> KafkaTimes {
        self.brokers.report(&self.timings)
    }

    /// As the runtime's `Sources::alerts`.
    pub fn alerts(&self) -> Vec<Alert> {
        [
            Vec::from_iter(self.outage()),
            self.brokers.alerts(),
            self.topics.alerts(),
            self.audit.alerts(),
            self.lag.alerts(),
            self.trimmer.alerts(),
            self.wishes.alerts(),
            self.publishing.alerts(),
        ]
        .concat()
    }

    /// As the runtime's `Sink::held_results`.
    pub fn held_results(&self) -> Vec<HeldResults> {
        self.publishing.held()
    }

    /// Why some partitions are out of this node's reach, if any are. Posted events, reads and other
    /// partitions do not wait for them.
    pub fn outage(&self) -> Option<Alert> {
        let message = match self.client.outage() {
            Some(error) => format!("{UNREACHABLE}: {error}"),
            None => {
                let stalled = self.topics.stalled(&self.client.metadata(), &self.config);
                stalled.or_else(|| self.lag.unreached())?
            }
        };
        Some(Alert { kind: "kafka_unavailable".into(), subject: "kafka".into(), message })
    }
}

async fn wait_for_topics(
    client: &Client,
    config: &KafkaConfig,
    names: &TopicNames,
    identity: &KafkaIdentity,
) -> anyhow::Result<Topics> {
    names.check_known(identity)?;
    // Posted events and reads need no Kafka, so nothing that is wrong there may stop the node.
    loop {
        let error = match Topics::inspect(client, config, names, Some(identity)).await {
            Ok((topics, _left_to_the_audit)) => return Ok(topics),
            Err(error) => error,
        };
        tracing::warn!("waiting for Kafka: {error:#}");
        let may_pass = error.downcast_ref().is_some_and(ledgerline_kafka::Error::is_retriable);
        tokio::time::sleep(Duration::from_millis(if may_pass { 200 } else { 2000 })).await;
    }
}

fn start_sources(
    sources: Sources,
    caught_up: CaughtUp,
    layout: Layout,
    tasks: &mut Tasks,
) -> Arc<Wishes> {
    let wishes = Arc::new(sources.wishes());
    let caught_up = move |partition| caught_up.includes(layout.lane_of(partition));
    tasks.spawn(sources.run(wishes.clone(), caught_up));
    wishes
}
