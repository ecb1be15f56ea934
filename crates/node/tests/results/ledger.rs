//! A stand-in for the engine: it makes numbered results, and checks what Kafka ends up with.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use crossbeam_channel::Receiver;
use ledgerline_api::erased::StreamId;
use ledgerline_engine::{
    Checkpoint, Epoch, Input, Layout, Partition, Results, ShardId, SourceState,
};
use ledgerline_kafka::{
    Client, Consumer, ConsumerOptions, Content, NewTopic, OffsetOf, Position, Scratch,
    TopicPartition,
};
use ledgerline_local::TestCluster;
use ledgerline_node::Inputs;
use ledgerline_node::archive::{Archive, Delta, SortedPart, StartingTables};
use ledgerline_node::config::StoreConfig;
use ledgerline_node::identity::{Identity, KafkaIdentity};
use ledgerline_node::log::kafka::results::{Destinations, Publishing};
use tokio::runtime::Runtime;

pub const TOPIC: &str = "events.results";
pub const PARTITIONS: u32 = 3;
pub const PER_EPOCH: u64 = 40;
const PATIENCE: Duration = Duration::from_secs(120);

fn partitions() -> impl Iterator<Item = Partition> {
    (0..PARTITIONS).map(|index| Partition { stream: StreamId(0), index })
}

fn record(index: u32, count: u64) -> (String, String) {
    (
        format!("id-{index}-{count}"),
        format!(r#"{{"offset":{count},"id":"id-{index}-{count}","status":"applied"}}"#),
    )
}

/// Epoch `e` gives every partition its `e`-th run of results.
fn results_of(epoch: u64) -> Vec<Results> {
    let counts = (epoch - 1) * PER_EPOCH..epoch * PER_EPOCH;
    let results = |partition: Partition| {
        let records: Vec<_> = counts.clone().map(|count| record(partition.index, count)).collect();
        let records = records.iter().map(|(key, value)| (Some(key.as_bytes()), value.as_bytes()));
        Results::new(partition, Epoch(epoch), counts.start, records)
    };
    partitions().map(results).collect()
}

pub struct Ledger {
    pub runtime: Runtime,
    pub client: Client,
    pub identity: Identity,
    /// How many records of strangers partition 0 is said to hold.
    pub foreign_records: u64,
    archive: Archive,
    checkpoint: Checkpoint,
    pub kafka: TestCluster,
}

impl Ledger {
    pub fn create(kafka: TestCluster) -> Ledger {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(2)
            .enable_all()
            .build()
            .unwrap();
        let url = kafka.dir().join("store").display().to_string();
        let archive = Archive::open(&StoreConfig { url, ..StoreConfig::default() }).unwrap();
        let layout = Layout { replicas: 2, ..Layout::default() };
        let checkpoint = Checkpoint::genesis(&layout, []);
        let (client, identity) = runtime.block_on(async {
            let client = Client::new([kafka.bootstrap()]);
            let identity = Identity {
                ledger: 1,
                application: "test".into(),
                fingerprint: 1,
                layout: layout.clone(),
                kafka: Some(create_topic(&client, kafka.bootstrap().split(',').count()).await),
                era: Default::default(),
            };
            let tables = StartingTables::empty(["rows"], &layout);
            archive.create_ledger(&identity, &checkpoint, &tables).await.unwrap();
            (client, identity)
        });
        Ledger { runtime, client, identity, foreign_records: 0, archive, checkpoint, kafka }
    }

    /// A replica that starts from the newest checkpoint.
    pub fn replica(&self) -> Replica {
        self.replica_on(&self.runtime)
    }

    pub fn replica_on(&self, runtime: &Runtime) -> Replica {
        let _entered = runtime.enter();
        let (inputs, heard) = Inputs::new();
        let publishing = Publishing::start(
            &Client::new([self.kafka.bootstrap()]),
            (
                Destinations {
                    topics: vec![TOPIC.to_owned()],
                    foreign_records: [(format!("{TOPIC}-0"), self.foreign_records)].into(),
                },
                Default::default(),
            ),
            &self.identity,
            ShardId(0),
            &self.checkpoint,
            self.archive.clone(),
            inputs,
        );
        Replica { publishing: publishing.unwrap(), heard, published: Default::default() }
    }

    /// Completes a checkpoint that holds all results up to `epoch`.
    pub fn checkpoint(&mut self, epoch: u64) {
        let previous = std::mem::replace(&mut self.checkpoint.epoch, Epoch(epoch));
        let (position, results) = (ledgerline_engine::Position::START, epoch * PER_EPOCH);
        self.checkpoint.lanes[0].sources =
            partitions().map(|partition| SourceState { partition, position, results }).collect();
        let part = SortedPart {
            ends_era: false,
            epoch: Epoch(epoch),
            previous,
            lanes: self.checkpoint.lanes.clone(),
            results: (previous.0 + 1..=epoch).flat_map(results_of).collect(),
            delta: Arc::new(Delta::new([])),
        };
        assert!(self.runtime.block_on(self.archive.upload_part(ShardId(0), &part)).unwrap());
    }

    /// Waits until `is_done` holds for the topic as Kafka describes it.
    pub fn await_topic(&self, is_done: impl Fn(&ledgerline_kafka::Topic) -> bool) {
        self.within_patience(async {
            while !self.client.refreshed().await.topic(TOPIC).is_ok_and(&is_done) {}
        });
    }

    pub fn within_patience<T>(&self, work: impl Future<Output = T>) -> T {
        self.runtime
            .block_on(async { tokio::time::timeout(PATIENCE, work).await.expect("no progress") })
    }

    /// Checks that each partition comes to hold exactly the results of `epochs`, each once and at
    /// its own offset.
    pub fn assert_holds(&self, epochs: Range<u64>) {
        let counts = (epochs.start - 1) * PER_EPOCH..(epochs.end - 1) * PER_EPOCH;
        self.within_patience(async {
            for index in 0..PARTITIONS {
                let partition = TopicPartition::new(TOPIC, index as i32);
                let foreign = if index == 0 { self.foreign_records } else { 0 };
                let end = || self.client.offset(&partition, OffsetOf::End);
                while !end().await.is_ok_and(|end| end as u64 >= counts.end + foreign) {
                    self.client.refreshed().await;
                }
                self.read_back(&partition, counts.clone(), foreign).await;
                assert_eq!(
                    end().await.unwrap() as u64,
                    counts.end + foreign,
                    "{partition} has too much"
                );
            }
        });
    }

    async fn read_back(&self, partition: &TopicPartition, mut counts: Range<u64>, foreign: u64) {
        let (consumer, mut deliveries) = Consumer::start(&self.client, ConsumerOptions::default());
        consumer.assign(partition, Position::at(counts.start as i64));
        let (mut scratch, mut passed) = (Scratch::default(), 0);
        while !counts.is_empty() {
            let Content::Records(fetched) = deliveries.next().await.content else {
                panic!("{partition} cannot be read");
            };
            let check = |found: ledgerline_kafka::Record| {
                if found.key.is_none() && passed < foreign {
                    return passed += 1;
                }
                let count = counts.next().expect("more records than results");
                let (key, value) = record(partition.index as u32, count);
                assert_eq!(found.offset as u64, count + passed);
                assert_eq!(found.value.map(String::from_utf8_lossy), Some(value.into()));
                assert_eq!(found.key, Some(key.as_bytes()));
            };
            fetched.for_each(&mut scratch, check).unwrap();
        }
    }
}

async fn create_topic(client: &Client, brokers: usize) -> KafkaIdentity {
    let in_sync = if brokers >= 3 { "2" } else { "1" };
    let settings = [("message.timestamp.type", "LogAppendTime"), ("min.insync.replicas", in_sync)];
    let topic = NewTopic {
        name: TOPIC.into(),
        partitions: PARTITIONS as i32,
        replicas: brokers as i16,
        settings: settings.map(|(name, value)| (name.into(), value.into())).into(),
    };
    client.create_topic(&topic).await.unwrap();
    let id = client.topic(TOPIC).await.unwrap().id;
    KafkaIdentity {
        created_sources: None,
        topic_ids: [(TOPIC.to_owned(), id.to_string())].into(),
        producer_id: client.new_producer_id().await.unwrap(),
        producer_epoch: 0,
    }
}

pub struct Replica {
    pub publishing: Publishing,
    heard: Receiver<anyhow::Result<Input>>,
    published: [u64; PARTITIONS as usize],
}

impl Replica {
    pub fn publish(&self, epochs: Range<u64>, leading: bool) {
        epochs.for_each(|epoch| self.publishing.publish(results_of(epoch), leading));
    }

    /// Waits until this replica has seen everything up to `epoch` published. Panics if it stops.
    pub fn await_published(&mut self, epoch: u64) {
        while self.published.iter().any(|&count| count < epoch * PER_EPOCH) {
            if let Input::Published(counts) = self.heard.recv_timeout(PATIENCE).unwrap().unwrap() {
                for (partition, count) in counts {
                    self.published[partition.index as usize] = count;
                }
            }
        }
    }

    /// Waits for the error that stops this replica.
    pub fn await_stop(&self) -> String {
        loop {
            if let Err(error) = self.heard.recv_timeout(PATIENCE).expect("it did not stop") {
                return format!("{error:#}");
            }
        }
    }
}
