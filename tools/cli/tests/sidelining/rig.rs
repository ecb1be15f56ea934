//! A ledger on real brokers, with a steady load and a watcher.

use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle, sleep};
use std::time::{Duration, Instant};

use ledgerline_config::Config;
use ledgerline_kafka::{BrokerId, Client, Edit, OffsetOf, TopicPartition};
use ledgerline_kafka_connector::TopicNames;
use ledgerline_kafka_connector::sideline::{Change, Goal, Sideliner};
use ledgerline_local::{TestCluster, TestClusterBuilder, TestLedger};
use ledgerline_trials::bench::QueuedProducer;
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::producer::{DefaultProducerContext, ThreadedProducer};
use rdkafka::{ClientConfig, Message, Offset, TopicPartitionList};
use serde_json::Value;
use tokio::runtime::Runtime;

use crate::state::{self, Partitions, State, Watch};

/// Only a failing test waits this long.
pub const PATIENCE: Duration = Duration::from_secs(180);
pub const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The load goes to this source, whose first partitions are led by all the brokers.
pub const SOURCE: &str = "transfers";
pub const LOADED_PARTITIONS: i32 = 6;
const LOAD_INTERVAL: Duration = Duration::from_millis(20);

pub type Producer = ThreadedProducer<DefaultProducerContext>;

pub struct Rig {
    load: Load,
    runtime: Runtime,
    pub ledger: TestLedger,
    pub client: Client,
    brokers: Vec<BrokerId>,
    watch: Arc<Mutex<Watch>>,
    /// What a restore must return to.
    pub before: State,
}

/// Brokers that Kafka never fences, however busy the machine is. None of them may be killed.
pub fn steady_brokers(count: u16) -> TestClusterBuilder {
    TestCluster::builder().steady_broker().brokers(count)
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
        let (load, watch) = (Load::start(&bootstrap), Arc::default());
        let mut rig =
            Rig { load, runtime, ledger, client, brokers, watch, before: State::default() };
        rig.await_all_in_sync();
        rig.runtime.spawn(state::watch(rig.client.clone(), rig.brokers.clone(), rig.watch.clone()));
        rig.before = rig.state();
        rig
    }

    pub fn dedicate(&self) {
        let file = self.ledger.kafka.dir().join("ledgerline.toml");
        let text = fs::read_to_string(&file).unwrap();
        fs::write(file, text.replace("[kafka]", "[kafka]\ndedicated = true")).unwrap();
    }

    pub fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        self.runtime.block_on(future)
    }

    pub fn watch(&self) -> MutexGuard<'_, Watch> {
        self.watch.lock().unwrap()
    }

    /// Returns once the watcher has taken this many more samples, of which it takes up to 40 a second.
    pub fn observe(&self, samples: usize) {
        let wanted = self.watch().samples + samples;
        self.eventually("the watcher has its samples", || self.watch().samples >= wanted);
    }

    pub fn sideline(&self, broker: BrokerId) -> Result<String, String> {
        let said = self.ledger.run(&["kafka", "sideline", &broker.to_string()]);
        assert!(said.is_err() || self.is_out(broker), "{said:?}. {}", self.describe());
        said
    }

    pub fn restore_all(&self) {
        self.ledger.succeeds(&["kafka", "restore"]);
    }

    /// What a node or a command is to Kafka, one step at a time. It knows nothing of earlier ones.
    pub fn actor(&self) -> Actor<'_> {
        let config = Config::load(&self.ledger.kafka.dir().join("ledgerline.toml")).unwrap();
        let names = TopicNames::new(&config.kafka.unwrap(), &tallyway::application());
        Actor { rig: self, sideliner: Sideliner::new(&self.client, &names) }
    }

    /// Changes a topic's setting, as an operator would.
    pub fn edit_topic(&self, topic: &str, key: &str, edit: Edit) {
        let edits = [(topic.into(), [(key.into(), edit)].into())].into();
        self.block_on(async {
            self.client.connect(self.well()[0])?.alter_topics(&edits, false).await
        })
        .unwrap();
    }

    /// The same for a broker's.
    pub fn edit_broker(&self, broker: BrokerId, key: &str, edit: Edit) {
        let edits = [(key.into(), edit)].into();
        self.block_on(async { self.client.connect(broker)?.alter_broker(&edits, false).await })
            .unwrap();
    }

    /// Makes a change, and returns the state once every broker has heard of it.
    pub fn state_after(&self, change: impl FnOnce()) -> State {
        let earlier = self.state();
        change();
        self.eventually("the change shows", || self.state() != earlier);
        self.settled_state()
    }

    /// The state once it has stayed the same while the watcher asked every broker several times.
    pub fn settled_state(&self) -> State {
        loop {
            let state = self.state();
            self.observe(12);
            if self.state() == state {
                return state;
            }
        }
    }

    pub fn state(&self) -> State {
        self.retry(async || State::read(&self.client, &self.well()).await)
    }

    /// Enough of the state to show any step of a sideline, and quick to read.
    pub fn lists_and_leaders(&self) -> impl PartialEq + use<> {
        let keys = ["follower.replication.throttled.replicas", "leader.replication.throttled.rate"];
        let settings = self.retry(async || {
            let broker = self.client.connect(0)?;
            let lists = broker.topic_settings(&["payments", SOURCE], &keys[..1]).await?;
            let lists: Vec<_> = lists.into_values().flatten().collect();
            Ok((lists, broker.broker_settings(&keys[1..]).await?))
        });
        (
            settings,
            Vec::from_iter(self.partitions().into_values().map(|it| (it.leader, it.in_sync))),
        )
    }

    pub fn partitions(&self) -> Partitions {
        self.retry(async || state::partitions(&self.client.connect(self.well()[0])?).await)
    }

    /// Whether the broker leads none of the ledger's partitions, and is out of sync for all that it holds of the load.
    pub fn is_out(&self, broker: BrokerId) -> bool {
        self.partitions().iter().filter(|(name, _)| &*name.topic != "other").all(
            |(name, partition)| {
                let is_loaded = &*name.topic == SOURCE && name.index < LOADED_PARTITIONS;
                partition.leader != Some(broker)
                    && !(is_loaded && partition.in_sync.contains(&broker))
            },
        )
    }

    pub fn is_in_sync(&self, broker: BrokerId) -> bool {
        let mut partitions = self.partitions().into_values();
        partitions.all(|it| it.in_sync.contains(&broker) || !it.replicas.contains(&broker))
    }

    /// The kinds of the alerts that the first node has.
    pub fn alerts(&self) -> Vec<String> {
        let Ok((_, status)) = self.ledger.nodes[0].request("GET", "/v1/status", "") else {
            return Vec::new();
        };
        let status: Value = serde_json::from_str(&status).unwrap_or_default();
        let alerts = status["alerts"].as_array().into_iter().flatten();
        alerts.map(|alert| alert["kind"].as_str().unwrap().to_owned()).collect()
    }

    /// Makes a broker fail in some way, which the watcher excuses.
    pub fn fail(&self, broker: BrokerId, fault: fn(&TestCluster, usize)) {
        self.watch().excused.insert(broker);
        fault(&self.ledger.kafka, broker as usize);
    }

    /// Starts or wakes the brokers that failed, and waits until they are in sync.
    pub fn mend(&self) {
        self.ledger.kafka.restart();
        let failed = self.watch().excused.clone();
        failed.into_iter().for_each(|broker| self.await_back(broker));
    }

    /// Waits until a broker that failed is in sync, and no longer excuses it.
    pub fn await_back(&self, broker: BrokerId) {
        self.eventually("it is in sync", || self.is_in_sync(broker));
        self.observe(12);
        self.watch().excused.remove(&broker);
    }

    pub fn await_all_in_sync(&self) {
        self.eventually("all are in sync", || self.well().iter().all(|it| self.is_in_sync(*it)));
    }

    /// Waits until every setting and every order of replicas is as it was, and all are in sync.
    #[track_caller]
    pub fn await_as_before(&self) {
        self.eventually("all is as before", || self.state().differences(&self.before).is_empty());
        self.await_all_in_sync();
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

    /// Ends the load. The source must hold every event once, in order, and the watcher must be content.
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
        let watch = self.watch();
        assert!(watch.samples > 0 && watch.broken_rules.is_empty(), "{watch:?}");
    }

    #[track_caller]
    pub fn eventually(&self, what: &str, mut holds: impl FnMut() -> bool) {
        let deadline = Instant::now() + PATIENCE;
        while !holds() {
            let broken_rules = self.watch().broken_rules.clone();
            assert!(broken_rules.is_empty(), "while waiting until {what}: {broken_rules:?}");
            assert!(Instant::now() < deadline, "gave up waiting until {what}. {}", self.describe());
            sleep(POLL_INTERVAL);
        }
    }

    fn describe(&self) -> String {
        let mut changes = self.state().differences(&self.before);
        changes
            .retain(|it| it.starts_with(&format!("{}/", self.well()[0])) || it.contains("dynamic"));
        changes.sort_by_key(|it| it.contains("/replicas"));
        changes.truncate(30);
        changes.iter_mut().for_each(|it| it.truncate(300));
        let loaded = self.partitions().into_iter().filter(|(name, _)| &*name.topic == SOURCE);
        let loaded: Vec<_> = loaded.take(LOADED_PARTITIONS as usize).map(|it| it.1).collect();
        let ends = [SOURCE, "transfers.results"]
            .map(|it| self.block_on(self.client.offsets(it, OffsetOf::End)));
        // A node's log does not say that a log server has gone, or why events wait.
        let processes = self.ledger.nodes.iter().chain(&self.ledger.log_servers);
        let statuses = Vec::from_iter(processes.map(|it| it.request("GET", "/v1/status", "")));
        format!(
            "The load's partitions are {loaded:?}, and end at {ends:?}. These have changed: {changes:#?}. \
             The nodes and the log server say: {statuses:?}"
        )
    }

    fn ends(&self, topic: &str) -> Vec<i64> {
        let ends = self.retry(async || self.client.offsets(topic, OffsetOf::End).await);
        ends[..LOADED_PARTITIONS as usize].into()
    }

    /// The brokers that the test has not made fail.
    fn well(&self) -> Vec<BrokerId> {
        self.brokers.iter().copied().filter(|it| !self.watch().excused.contains(it)).collect()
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

pub struct Actor<'a> {
    rig: &'a Rig,
    pub sideliner: Sideliner,
}

impl Actor<'_> {
    /// Reads the cluster, and decides what to do. An order that is refused leads to nothing.
    pub fn plan(&mut self, goal: Goal) -> Vec<Change> {
        self.rig.block_on(self.sideliner.next(goal)).unwrap_or_default()
    }

    /// Makes a change, however long ago it was planned. Says whether Kafka accepted it.
    pub fn apply(&mut self, change: &Change) -> bool {
        self.rig.block_on(self.sideliner.apply(change)).is_ok()
    }

    /// Makes the next change, if there is one.
    pub fn step(&mut self, goal: Goal) -> Option<Change> {
        self.plan(goal).into_iter().next().filter(|change| self.apply(change))
    }

    /// Makes changes until something holds, and returns them.
    #[track_caller]
    pub fn pursue(
        &mut self,
        goal: Goal,
        what: &str,
        mut holds: impl FnMut() -> bool,
    ) -> Vec<Change> {
        let (rig, mut made) = (self.rig, Vec::new());
        rig.eventually(what, || {
            made.extend(self.plan(goal).into_iter().take_while(|change| self.apply(change)));
            holds()
        });
        made
    }
}

/// A stock producer, which retries until Kafka has each record.
pub fn producer(ledger: &TestLedger) -> Producer {
    let mut config = ClientConfig::new();
    config.set("bootstrap.servers", ledger.kafka.bootstrap()).set("enable.idempotence", "true");
    config.set("max.in.flight", "1");
    config.set("topic.metadata.refresh.interval.ms", "1000").set("socket.timeout.ms", "5000");
    config.set("request.timeout.ms", "4000").set("message.timeout.ms", "0").create().unwrap()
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
