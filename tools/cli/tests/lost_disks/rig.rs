//! A ledger on real brokers, with a steady load.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle, sleep};
use std::time::{Duration, Instant};

use ledgerline_kafka::{BrokerId, Client, OffsetOf, Partition, TopicPartition};
use ledgerline_local::{TestCluster, TestClusterBuilder, TestLedger};
use ledgerline_trials::bench::QueuedProducer;
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::{ClientConfig, Message, Offset, TopicPartitionList};
use serde_json::Value;
use tokio::runtime::Runtime;

/// Only a failing test waits this long.
pub const PATIENCE: Duration = Duration::from_secs(180);
pub const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The load goes to this source, whose first partitions are led by all the brokers.
pub const SOURCE: &str = "transfers";
pub const LOADED_PARTITIONS: i32 = 6;
const LOAD_INTERVAL: Duration = Duration::from_millis(20);

pub type Partitions = BTreeMap<TopicPartition, Partition>;

pub struct Rig {
    load: Load,
    runtime: Runtime,
    pub ledger: TestLedger,
    pub client: Client,
    brokers: Vec<BrokerId>,
    /// The brokers that the test has made fail.
    failed: Mutex<BTreeSet<BrokerId>>,
}

/// Three brokers that may be killed. A busy machine alone does not have them fenced.
pub fn mortal_brokers() -> TestClusterBuilder {
    let brokers = TestCluster::builder().brokers(3).session(Duration::from_secs(4));
    brokers.setting("broker.heartbeat.interval.ms", "500")
}

impl Rig {
    /// Creates a ledger of two nodes, which do not run yet.
    pub fn on(kafka: TestClusterBuilder) -> Rig {
        let tables =
            Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/tallyway/vectors/genesis");
        let binary = env!("CARGO_BIN_EXE_ledgerline");
        let ledger = TestLedger::create_on(kafka.start(), binary, (1, 2), &tables);
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build();
        let (runtime, bootstrap) = (runtime.unwrap(), ledger.kafka.bootstrap());
        let client = runtime.block_on(async { Client::new([&bootstrap]) });
        runtime.block_on(client.topic(SOURCE)).unwrap();
        let brokers: Vec<_> = (0..bootstrap.split(',').count() as BrokerId).collect();
        let (load, failed) = (Load::start(&bootstrap), Mutex::default());
        let rig = Rig { load, runtime, ledger, client, brokers, failed };
        rig.await_all_in_sync();
        rig
    }

    pub fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        self.runtime.block_on(future)
    }

    /// The partitions of all topics but Kafka's own, as a broker that is well knows them.
    pub fn partitions(&self) -> Partitions {
        self.retry(async || {
            let metadata = self.client.connect(self.well()[0])?.metadata(None).await?;
            let mut all = Partitions::new();
            for topic in metadata.topic_names().filter(|name| !name.starts_with("__")) {
                let partitions = metadata.topic(topic)?.partitions.clone();
                all.extend((0..).map(|index| TopicPartition::new(topic, index)).zip(partitions));
            }
            Ok(all)
        })
    }

    pub fn is_in_sync(&self, broker: BrokerId) -> bool {
        let mut partitions = self.partitions().into_values();
        partitions.all(|it| it.in_sync.contains(&broker) || !it.replicas.contains(&broker))
    }

    /// The kinds of all nodes' alerts. Only a replica that reads a source sees what that has lost.
    /// It waits for each node's answer, so that silence does not pass for the absence of an alert.
    pub fn alerts(&self) -> Vec<String> {
        let mut kinds = Vec::new();
        for node in &self.ledger.nodes {
            let mut status = Value::Null;
            self.eventually("a node lists its alerts", || {
                let (_, body) = node.request("GET", "/v1/status", "").unwrap_or_default();
                status = serde_json::from_str(&body).unwrap_or_default();
                status["alerts"].is_array()
            });
            let alerts = status["alerts"].as_array().unwrap().iter();
            kinds.extend(alerts.map(|alert| alert["kind"].as_str().unwrap().to_owned()));
        }
        kinds
    }

    /// Makes a broker fail in some way.
    pub fn fail(&self, broker: BrokerId, fault: fn(&TestCluster, usize)) {
        self.failed.lock().unwrap().insert(broker);
        fault(&self.ledger.kafka, broker as usize);
    }

    /// Resumes a paused broker, and waits until Kafka no longer fences it.
    pub fn wake(&self, broker: BrokerId) {
        self.ledger.kafka.resume_broker(broker as usize);
        self.failed.lock().unwrap().remove(&broker);
        self.eventually("it is the only broker that runs", || {
            let known = self.retry(async || self.client.connect(broker)?.metadata(None).await);
            known.brokers().map(|(id, _)| id).eq([broker])
        });
    }

    /// Starts the brokers that failed, and waits until they are in sync.
    pub fn mend(&self) {
        self.ledger.kafka.restart();
        let failed = self.failed.lock().unwrap().clone();
        self.eventually("they are in sync", || failed.iter().all(|it| self.is_in_sync(*it)));
        self.failed.lock().unwrap().clear();
    }

    pub fn await_all_in_sync(&self) {
        self.eventually("all are in sync", || self.well().iter().all(|it| self.is_in_sync(*it)));
    }

    /// Waits until Kafka has acknowledged a new event in every partition of the load.
    #[track_caller]
    pub fn await_writes(&self) {
        let at_first = self.ends(SOURCE);
        self.eventually("every partition takes events", || {
            self.ends(SOURCE).iter().zip(&at_first).all(|(now, at_first)| now > at_first)
        });
    }

    /// Waits until the events that the sources now hold have their results.
    #[track_caller]
    pub fn await_results(&self) {
        self.await_writes();
        let events = self.ends(SOURCE);
        self.eventually("the events have their results", || {
            self.ends("transfers.results").iter().zip(&events).all(|(results, it)| results >= it)
        });
    }

    /// Ends the load. The source must hold every event once, in order.
    pub fn finish(mut self) {
        let (sent, mut config) = (self.load.stop(), ClientConfig::new());
        config.set("bootstrap.servers", self.ledger.kafka.bootstrap()).set("group.id", "test");
        let consumer: BaseConsumer = config.set("enable.auto.commit", "false").create().unwrap();
        let mut partitions = TopicPartitionList::new();
        partitions.add_partition_range(SOURCE, 0, LOADED_PARTITIONS - 1);
        partitions.set_all_offsets(Offset::Beginning).unwrap();
        consumer.assign(&partitions).unwrap();
        let mut counts = [0; LOADED_PARTITIONS as usize];
        self.eventually("the source shows every event", || {
            while let Some(Ok(event)) = consumer.poll(POLL_INTERVAL) {
                let number: i64 = serde_json::from_slice(event.payload().unwrap()).unwrap();
                let count = &mut counts[event.partition() as usize];
                assert_eq!(number, *count, "the next event of partition {}", event.partition());
                *count += 1;
            }
            counts.iter().all(|count| *count == sent)
        });
        self.eventually("it has nothing more", || self.ends(SOURCE) == counts);
    }

    #[track_caller]
    pub fn eventually(&self, what: &str, mut holds: impl FnMut() -> bool) {
        let deadline = Instant::now() + PATIENCE;
        while !holds() {
            assert!(Instant::now() < deadline, "gave up waiting until {what}. {}", self.describe());
            sleep(POLL_INTERVAL);
        }
    }

    fn describe(&self) -> String {
        let loaded = self.partitions().into_iter().filter(|(name, _)| &*name.topic == SOURCE);
        let loaded: Vec<_> = loaded.take(LOADED_PARTITIONS as usize).map(|it| it.1).collect();
        let ends = [SOURCE, "transfers.results"]
            .map(|it| self.block_on(self.client.offsets(it, OffsetOf::End)));
        // A node's log does not say that a log server has gone, or why events wait.
        let processes = self.ledger.nodes.iter().chain(&self.ledger.log_servers);
        let statuses = Vec::from_iter(processes.map(|it| it.request("GET", "/v1/status", "")));
        format!(
            "The load's partitions are {loaded:?}, and end at {ends:?}. \
             The nodes and the log server say: {statuses:?}"
        )
    }

    fn ends(&self, topic: &str) -> Vec<i64> {
        let ends = self.retry(async || self.client.offsets(topic, OffsetOf::End).await);
        ends[..LOADED_PARTITIONS as usize].into()
    }

    /// The brokers that the test has not made fail.
    fn well(&self) -> Vec<BrokerId> {
        self.brokers
            .iter()
            .copied()
            .filter(|it| !self.failed.lock().unwrap().contains(it))
            .collect()
    }

    fn retry<T>(&self, call: impl AsyncFn() -> ledgerline_kafka::Result<T>) -> T {
        let deadline = Instant::now() + PATIENCE;
        loop {
            match self.block_on(call()) {
                Ok(answer) => return answer,
                Err(error) => assert!(Instant::now() < deadline, "{error}"),
            }
            self.client.refresh_soon();
            sleep(POLL_INTERVAL);
        }
    }
}

struct Load {
    is_over: Arc<AtomicBool>,
    thread: Option<JoinHandle<(QueuedProducer, i64)>>,
}

impl Load {
    fn start(brokers: &str) -> Load {
        let partitions = (0..LOADED_PARTITIONS).map(|index| TopicPartition::new(SOURCE, index));
        let partitions = Vec::from_iter(partitions);
        let producer = QueuedProducer::start(brokers, partitions.clone()).unwrap();
        let is_over = Arc::new(AtomicBool::new(false));
        let must_stop = is_over.clone();
        let thread = thread::spawn(move || {
            let mut rounds = 0;
            while !must_stop.load(Ordering::Relaxed) {
                let number = format!("{rounds}");
                partitions.iter().for_each(|it| producer.send(it, None, number.as_bytes()));
                rounds += 1;
                sleep(LOAD_INTERVAL);
            }
            (producer, rounds)
        });
        Load { is_over, thread: Some(thread) }
    }

    /// Returns how many events Kafka has acknowledged for each partition.
    fn stop(&mut self) -> i64 {
        self.is_over.store(true, Ordering::Relaxed);
        let (producer, rounds) = self.thread.take().unwrap().join().unwrap();
        producer.finish(PATIENCE).unwrap();
        rounds
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.is_over.store(true, Ordering::Relaxed);
    }
}
