//! The Kafka log on real brokers. The tests play the replica: they give commands, and read inputs.

mod believed_epochs;
mod lost_disk;
mod odd_sources;
mod restores;
mod retention;
mod sources;
mod stock;
mod topics;
mod transactions;
mod witness;

use std::sync::{Arc, Weak};
use std::time::Duration;

use crossbeam_channel::Receiver;
use ledgerline_api::erased::{EventPayload, StreamId};
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::identity::Identity;
use ledgerline_config::{Budget, CheckpointsConfig, KafkaConfig};
use ledgerline_engine::{Input, LogCommand};
use ledgerline_kafka::Client;
use ledgerline_kafka_connector::{self as kafka, KafkaLog, TopicNames};
use ledgerline_local::TestCluster;
use ledgerline_protocol::{
    Checkpoint, Decision, LaneId, Layout, LogPosition, NodeId, Partition, Position, ShardId,
};
use ledgerline_support::{Bulletins, CaughtUp, Inputs};
use parking_lot::Mutex;
use tokio::sync::watch;

const PATIENCE: Duration = Duration::from_secs(120);
const STREAM: StreamId = StreamId(0);
/// Stands for the value of a record that could not be decoded.
const UNREADABLE: &str = "unreadable";
const LANE: LaneId = LaneId(0);
/// How far the replica says that it has read its lane.
const READ: LogPosition = LogPosition { lane: LANE, timeline: 7, leader: 8, offset: 70 };

fn partition(index: u32) -> Partition {
    Partition::of_source(STREAM, index)
}

/// The decision to give up these offsets of partition 0, under its first leader.
fn skip(offsets: std::ops::Range<i64>) -> Decision {
    Decision::SkipInput { partition: partition(0), offsets, leader_epoch: 0 }
}

/// One broker for those tests that do it no harm.
fn shared_broker() -> Arc<TestCluster> {
    static SHARED: Mutex<Weak<TestCluster>> = Mutex::new(Weak::new());
    let mut shared = SHARED.lock();
    let kafka = shared.upgrade().unwrap_or_else(|| Arc::new(TestCluster::steady_broker()));
    *shared = Arc::downgrade(&kafka);
    kafka
}

#[derive(serde::Deserialize)]
struct Note;

impl ledgerline_api::Event for Note {
    type Output = ();

    fn declare(&self, _: &mut ledgerline_api::Keys) {}

    fn apply(&self, _: &mut ledgerline_api::Transaction) -> Result<(), ledgerline_api::Rejection> {
        Ok(())
    }
}

/// A ledger of one shard, one lane and one stream of two partitions, under a prefix of its own.
struct Ledger {
    kafka: Arc<TestCluster>,
    client: Client,
    config: KafkaConfig,
    application: ledgerline_api::Application,
    layout: Layout,
    names: TopicNames,
    created: Option<(Identity, Checkpoint)>,
}

impl Ledger {
    fn planned(kafka: Arc<TestCluster>, replication: u8) -> Self {
        let config = KafkaConfig {
            brokers: kafka.bootstrap().split(',').map(str::to_owned).collect(),
            topic_prefix: format!("t{}-", rand::random::<u32>()),
            replication,
            lanes: 1,
            fetch_interval_ms: None,
            allow_event_loss_on_power_cut: false,
            allow_event_loss_by_retention: false,
            allow_event_loss_by_skipped_markers: false,
            allow_result_loss_on_power_cut: false,
            allow_event_loss_by_unmended_brokers: kafka.broker(0).is_unmended(),
            allow_loss_by_unchecked_settings: false,
            allow_unclaimed_topics: false,
            oauth: None,
            msk_iam_region: None,
            let_kafka_place_partitions: false,
            trim_sources_after_seconds: None,
            tls: None,
            sasl: None,
        };
        let application =
            ledgerline_api::Application::builder("desk", 1).stream::<Note>("notes", 2);
        let application = application.build().unwrap();
        let layout = Layout::new(&application, 1, 1, 1);
        let (client, names) =
            (Client::new(&config.brokers), TopicNames::new(&config, &application, &layout));
        Self { kafka, client, config, application, layout, names, created: None }
    }

    async fn on(kafka: Arc<TestCluster>, replication: u8) -> Self {
        let mut ledger = Self::planned(kafka, replication);
        ledger.create().await.unwrap();
        ledger
    }

    async fn new() -> Self {
        Self::on(shared_broker(), 1).await
    }

    async fn create(&mut self) -> anyhow::Result<()> {
        let prepared = kafka::prepare(
            &self.config,
            (&self.application, &self.layout),
            &self.checkpoint_store(),
        )
        .await?;
        let (start, store) = (Some(kafka::Start::Earliest), self.checkpoint_store());
        let exported = Default::default();
        let starts = prepared.starts_at(&self.config, &self.application, start, &exported, &store);
        let starts = starts.await?;
        let identity = Identity {
            ledger: 1,
            application: self.application.name().to_owned(),
            fingerprint: self.application.fingerprint(),
            layout: self.layout.clone(),
            kafka: Some(prepared.identity),
            configuration: Default::default(),
        };
        let genesis = Checkpoint::genesis(&identity.layout, starts);
        self.created = Some((identity, genesis));
        Ok(())
    }

    fn genesis(&self) -> Checkpoint {
        self.created.as_ref().unwrap().1.clone()
    }

    fn source(&self) -> &str {
        self.names.source(STREAM)
    }

    fn checkpoint_store(&self) -> CheckpointStore {
        let url = self.kafka.dir().join(&self.config.topic_prefix).display().to_string();
        CheckpointStore::open(&CheckpointsConfig { url, ..CheckpointsConfig::default() }).unwrap()
    }

    async fn try_start(&self) -> anyhow::Result<Node> {
        let (identity, genesis) = self.created.as_ref().unwrap();
        let checkpoint_store = self.checkpoint_store();
        let (sender, inputs) = Inputs::new();
        let Self { config, application, .. } = self;
        let config = (config, Budget::new(8 << 30, application, &identity.layout), None);
        let caught_up = CaughtUp::new(1);
        let provenance = kafka::Provenance { read: [(LANE, READ)].into(), ..Default::default() };
        let provenance = watch::Sender::new(provenance);
        let bulletins = Bulletins::new(NodeId { shard: ShardId(0), replica: 0 });
        let shard = (bulletins, caught_up.clone(), provenance.subscribe());
        let log = KafkaLog::start(
            config,
            application,
            identity,
            shard,
            genesis,
            &checkpoint_store,
            &sender,
        );
        Ok(Node { log: log.await?, caught_up, provenance, inputs })
    }

    async fn start(&self) -> Node {
        self.try_start().await.unwrap()
    }
}

struct Node {
    log: KafkaLog,
    caught_up: CaughtUp,
    provenance: watch::Sender<kafka::Provenance>,
    inputs: Receiver<anyhow::Result<Input>>,
}

/// A record's offset, and its value if it has one of a lawful size.
type Event = (i64, Option<String>);

impl Node {
    fn follow(&self, index: u32, from: Position) {
        self.log.handle(LogCommand::Follow { partition: partition(index), from });
    }

    /// The first input that `pick` wants. The others are dropped.
    fn wait_for<T>(&self, mut pick: impl FnMut(Input) -> Option<T>) -> T {
        loop {
            let input = self.inputs.recv_timeout(PATIENCE).expect("an input comes");
            if let Some(picked) = pick(input.unwrap_or_else(|error| panic!("stopped: {error:#}"))) {
                return picked;
            }
        }
    }

    /// Takes chunks up to the record `last`, checks that they join up from `at`, and moves `at` on.
    fn events_until(&self, at: &mut Position, last: &str) -> Vec<Event> {
        let mut events: Vec<Event> = Vec::new();
        while !events.iter().any(|(_, value)| value.as_deref() == Some(last)) {
            let chunk =
                self.wait_for(|it| if let Input::Source(it) = it { Some(it) } else { None });
            assert!(chunk.span().start == *at && chunk.span().end > *at, "{:?}", chunk.span());
            *at = chunk.span().end;
            events.extend(chunk.records().map(|(offset, payload)| match payload {
                EventPayload::Value(value) => (offset, String::from_utf8(value.to_vec()).ok()),
                EventPayload::Firing(_) => panic!("no source holds a firing"),
                EventPayload::Unreadable => (offset, Some(UNREADABLE.into())),
                EventPayload::Null | EventPayload::Oversized { .. } => (offset, None),
            }));
        }
        events
    }

    fn values_until(&self, at: &mut Position, last: &str) -> Vec<String> {
        self.events_until(at, last).into_iter().filter_map(|(_, value)| value).collect()
    }

    /// Other tests on the same broker may cause alerts about other things.
    fn source_alerts(&self) -> Vec<ledgerline_support::Alert> {
        self.log.alerts().into_iter().filter(|alert| alert.kind.starts_with("source_")).collect()
    }

    /// Waits for an alert of this kind, and returns its message.
    fn wait_for_alert(&self, kind: &str) -> String {
        let deadline = std::time::Instant::now() + PATIENCE;
        loop {
            if let Some(alert) = self.log.alerts().into_iter().find(|alert| alert.kind == kind) {
                return alert.message;
            }
            assert!(std::time::Instant::now() < deadline, "no {kind} in {:?}", self.log.alerts());
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    /// Plays a replica that has read its lane to the end.
    fn catch_up(&self) {
        self.caught_up.set(LANE, true);
    }
}

/// The first file of partition 0 of a topic, on broker 0.
fn first_segment(kafka: &TestCluster, topic: &str) -> std::path::PathBuf {
    kafka.broker(0).data_dir().join(format!("{topic}-0")).join(format!("{:020}.log", 0))
}

/// What a power cut does to a file that was not synced past `size_bytes`.
fn lose_tail(kafka: &TestCluster, topic: &str, size_bytes: u64) {
    kafka.kill_broker(0);
    let file = std::fs::File::options().write(true).open(first_segment(kafka, topic)).unwrap();
    file.set_len(size_bytes).unwrap();
    kafka.restart();
}

#[track_caller]
fn assert_says(message: impl std::fmt::Display, parts: &[&str]) {
    let message = format!("{message:#}");
    assert!(parts.iter().all(|part| message.contains(part)), "{parts:?} not all in: {message}");
}
