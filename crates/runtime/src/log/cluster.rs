//! The log of a cluster: the order log on the log servers, and sources and results in Kafka.
//!
//! Only the order log must be there for a replica to run. Its use of Kafka begins in the
//! background, once the brokers have answered and the topics are checked. So an outage of Kafka
//! delays neither a node's start nor its answers to HTTP clients, unless a lane has just resumed and
//! must be checked against the results there.

use std::sync::{Arc, OnceLock};

use anyhow::{Result, anyhow};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{self, BoxFuture};
use ledgerline_api::Application;
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::identity::Identity;
use ledgerline_config::{Budget, Config, NodeConfig};
use ledgerline_engine::LogCommand;
use ledgerline_kafka_connector::{KafkaLog, LocalCopies};
use ledgerline_protocol::{
    Checkpoint, Decision, Epoch, LaneId, Partition, Position, Published, Results, ShardId,
    SourceState,
};
use ledgerline_support::{
    Alert, Bulletins, HeldResults, Inputs, KafkaTimes, OutputPage, PageWanted, SourceLag, Tasks,
    supervise,
};
use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;

use super::early::Early;
use super::kafka_reach::{self, KafkaReach};
use super::order::OrderLog;
use super::{Log, Order, Sink, Sources};

const WAITING_FOR_KAFKA: &str = "it has not reached Kafka yet; start the brokers, or correct `brokers` under [kafka]. If Kafka \
     denies it a topic, the node's log says so";

/// The replica that a cluster's log works for.
pub(crate) struct Setup {
    pub config: Config,
    pub budget: Budget,
    /// The configuration's version.
    pub application: Arc<Application>,
    pub identity: Identity,
    pub own: NodeConfig,
    pub shard: ShardId,
    pub bulletins: Bulletins,
    /// A replay for an export reads no source, so no fault of Kafka's settings stops it.
    pub only_replays: bool,
    /// Whether this process made the node's last deposition for a replica, and has not stood down.
    pub has_deposed: bool,
    pub replay: Replay,
    /// The checkpoint that it resumes from.
    pub checkpoint: Checkpoint,
    pub checkpoint_store: CheckpointStore,
    pub inputs: Inputs,
}

/// How a replay for an export checks a lane that has resumed. A real node has the default.
#[derive(Clone, Default)]
pub struct Replay {
    /// The nodes whose notes of the order log it has been given.
    pub at_hand: Vec<String>,
    /// Whether an operator has accepted that it goes on without hearing Kafka.
    pub spares_kafka: bool,
    /// For a halted ledger or a backup, the last epoch to replay. Nothing is then appended.
    pub ends_after: Option<Epoch>,
    /// What takes the places of the checkpoint store and the order log, in the replay of a backup.
    pub backup: Option<(CheckpointStore, crate::backup::BackedUp)>,
}

struct ClusterOrder {
    order: OrderLog,
    /// A replica of a ledger that has ended only publishes the results that Kafka lacks. Batches
    /// that were logged beyond the end never run.
    has_ended: bool,
    _tasks: AbortOnDropHandle<()>,
}

struct Kafka {
    started: OnceLock<KafkaLog>,
    early: Mutex<Early>,
    copies: LocalCopies,
    reach: KafkaReach,
}

/// Starts one replica's use of the log servers, and of Kafka if the cluster has it.
pub(crate) async fn start(setup: Setup) -> Result<Log> {
    let (setup, mut tasks) = (Arc::new(setup), Tasks::new());
    let order = OrderLog::start(&setup, &mut tasks).await?;
    let kafka = setup.config.kafka.clone().map(|config| {
        let backlog_bytes = setup.budget.publisher().backlog_bytes;
        let copies = LocalCopies::new(setup.own.dir.clone(), backlog_bytes);
        let kafka = Arc::new(Kafka {
            copies: copies.clone(),
            started: OnceLock::new(),
            early: Mutex::new(Early::new(backlog_bytes)),
            reach: KafkaReach::default(),
        });
        let (compared, bulletins) = (Arc::downgrade(&kafka), setup.bulletins.clone());
        tasks.spawn(async move {
            while let Some(kafka) = compared.upgrade() {
                let reaches = kafka.started.get().is_some_and(|log| log.outage().is_none());
                kafka.reach.compare(reaches, &bulletins);
                drop(kafka);
                tokio::time::sleep(kafka_reach::INTERVAL).await;
            }
            Ok(())
        });
        let shard = (setup.bulletins.clone(), order.caught_up(), order.provenance());
        let (waiting, setup) = (Arc::downgrade(&kafka), setup.clone());
        tasks.spawn(async move {
            let log = KafkaLog::start(
                (&config, setup.budget, Some(copies)),
                &setup.application,
                &setup.identity,
                shard,
                &setup.checkpoint,
                &setup.checkpoint_store,
                &setup.inputs,
            )
            .await;
            match (log, waiting.upgrade()) {
                (Err(error), _) if setup.only_replays => {
                    tracing::warn!("the replay goes on without Kafka: {error:#}");
                }
                (log, Some(kafka)) => kafka.hand_over_to(log?),
                (_, None) => {}
            }
            Ok(())
        });
        kafka
    });
    let has_ended = setup.identity.configuration.has_ended;
    let order = ClusterOrder { order, has_ended, _tasks: supervise(tasks, &setup.inputs) };
    let sources = kafka.clone().map(|kafka| kafka as Arc<dyn Sources>);
    Ok(Log { order: Box::new(order), sources, sink: kafka.map(|kafka| kafka as Arc<dyn Sink>) })
}

impl Kafka {
    fn hand_over_to(&self, log: KafkaLog) {
        let mut early = self.early.lock();
        let Early { skipped, commands, completed, .. } = std::mem::take(&mut *early);
        log.skip_results(skipped.into_iter().collect());
        commands.into_iter().for_each(|command| log.handle(command));
        completed.into_iter().for_each(|checkpoint| log.completed(checkpoint));
        let _ = self.started.set(log);
    }

    fn handle(&self, command: LogCommand) {
        let mut early = self.early.lock();
        match self.started.get() {
            Some(log) => log.handle(command),
            None => self.copies.keep(early.push(command)),
        }
    }
}

impl Order for ClusterOrder {
    fn read(&self, lane: LaneId, offset: i64, only_receipts: bool) {
        if !self.has_ended {
            self.order.read(lane, offset, only_receipts);
        }
    }

    fn append(&self, lane: LaneId, record: Bytes) {
        if !self.has_ended {
            self.order.append(lane, record);
        }
    }

    fn until_read(&self) -> Option<BoxFuture<'static, ()>> {
        self.order.until_read().filter(|_| !self.has_ended).map(FutureExt::boxed)
    }

    fn has_unused_lane(&self) -> BoxFuture<'static, bool> {
        self.order.has_unused_lane().boxed()
    }

    fn ran(&self, epoch: Epoch) {
        self.order.ran(epoch);
    }

    fn retire(&self, oldest_kept: &Checkpoint) {
        self.order.retire(oldest_kept);
    }

    fn clock_readings(&self) -> Option<ledgerline_order_log::ClockReadings> {
        Some(self.order.clock_readings.borrow().clone())
    }

    fn clocks(&self) -> Option<Vec<(String, u64)>> {
        Some(self.order.clocks())
    }

    fn are_a_quorum(&self, servers: usize) -> bool {
        self.order.are_a_quorum(servers)
    }

    fn leader_of(&self, lane: LaneId) -> Option<String> {
        self.order.leader_of(lane)
    }

    fn silent_servers(&self) -> Vec<String> {
        self.order.silent_servers()
    }

    fn alerts(&self) -> Vec<Alert> {
        self.order.alerts().collect()
    }

    fn problem(&self) -> Option<String> {
        self.order.problem()
    }
}

impl Sources for Kafka {
    fn follow(&self, partition: Partition, from: Position) {
        self.handle(LogCommand::Follow { partition, from });
    }

    fn rewind(&self, partition: Partition, from: Position) {
        self.handle(LogCommand::Rewind { partition, from });
    }

    fn pause(&self, partition: Partition) {
        self.handle(LogCommand::Pause(partition));
    }

    fn decided(&self, decision: Decision) {
        self.handle(LogCommand::Decided(decision));
    }

    fn note_cut(&self) {
        self.started.get().into_iter().for_each(KafkaLog::note_cut);
    }

    fn answered(&self, sources: Vec<SourceState>) {
        if let Some(log) = self.started.get() {
            log.answered(sources);
        }
    }

    fn lag(&self) -> Vec<SourceLag> {
        self.started.get().map(KafkaLog::lag).unwrap_or_default()
    }

    fn kafka_times(&self) -> KafkaTimes {
        self.started.get().map(KafkaLog::times).unwrap_or_default()
    }

    fn alerts(&self) -> Vec<Alert> {
        self.started.get().map(KafkaLog::alerts).unwrap_or_default()
    }

    /// A node that has never reached Kafka may be set up wrongly, so a rolling restart must wait.
    fn problem(&self) -> Option<String> {
        self.started
            .get()
            .is_none()
            .then(|| WAITING_FOR_KAFKA.into())
            .or_else(|| self.reach.problem())
    }
}

impl Sink for Kafka {
    fn publish(&self, results: Vec<Results>, leading: bool) {
        self.handle(LogCommand::Publish { results, leading });
    }

    fn published_elsewhere(&self, counts: Vec<Published>) {
        self.handle(LogCommand::PublishedElsewhere(counts));
    }

    fn decided(&self, decision: Decision) {
        self.handle(LogCommand::Decided(decision));
    }

    fn completed(&self, checkpoint: Epoch) {
        let mut early = self.early.lock();
        match self.started.get() {
            Some(log) => log.completed(checkpoint),
            None => self.copies.keep(early.note_completed(checkpoint)),
        }
    }

    fn set_aside(&self, checkpoint: Epoch) {
        self.completed(checkpoint);
    }

    fn held_results(&self) -> Vec<HeldResults> {
        self.started.get().map(KafkaLog::held_results).unwrap_or_default()
    }

    fn read(&self, wanted: PageWanted) -> BoxFuture<'static, Result<OutputPage>> {
        match self.started.get() {
            Some(log) => log.read_back(wanted).boxed(),
            None => future::err(anyhow!(WAITING_FOR_KAFKA)).boxed(),
        }
    }
}
