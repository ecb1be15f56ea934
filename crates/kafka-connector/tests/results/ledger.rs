//! A stand-in for the engine: it makes numbered results, and checks what Kafka ends up with.

use std::ops::{ControlFlow, Range};
use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::Receiver;
use ledgerline_api::erased::StreamId;
use ledgerline_checkpoints::{CheckpointStore, Delta, SortedPart, StartingTables};
use ledgerline_config::CheckpointsConfig;
use ledgerline_config::identity::{Identity, KafkaIdentity};
use ledgerline_engine::Input;
use ledgerline_kafka::{
    BatchWriter, Batches, Client, Compression, FetchLimits, FetchOutcome, FetchPartition, NewTopic,
    OffsetOf, Position, ProducerSequence, Scratch, TopicPartition,
};
use ledgerline_kafka_connector::results::{Destinations, LocalCopies, Publishing};
use ledgerline_local::TestCluster;
use ledgerline_protocol::{
    Checkpoint, Epoch, Layout, NodeId, Partition, Results, ShardId, SourceState, StreamTopic,
};
use ledgerline_publisher::{Doubt, Hold, Settings};
use ledgerline_support::Inputs;
use parking_lot::Mutex;
use tokio::runtime::Runtime;

pub const TOPIC: &str = "events.results";
pub const PARTITIONS: u32 = 3;
pub const PER_EPOCH: u64 = 40;
pub const PATIENCE: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The one that others write to.
pub fn first_partition() -> TopicPartition {
    TopicPartition::new(TOPIC, 0)
}

pub fn partitions() -> impl Iterator<Item = Partition> {
    (0..PARTITIONS).map(|index| Partition::of_source(StreamId(0), index))
}

pub fn record(index: u32, count: u64) -> (String, String) {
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
    /// Whether others write to partition 0, so that its results may lie at any offsets.
    pub is_disturbed: bool,
    /// Where the batches begin that others wrote there under the ledger's producer id.
    forgeries: Mutex<Vec<i64>>,
    checkpoint_store: CheckpointStore,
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
        let checkpoint_store =
            CheckpointStore::open(&CheckpointsConfig { url, ..CheckpointsConfig::default() })
                .unwrap();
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
                configuration: Default::default(),
            };
            let tables = StartingTables::empty(["rows"], &layout);
            checkpoint_store.create_ledger(&identity, &checkpoint, &tables).await.unwrap();
            (client, identity)
        });
        let forgeries = Mutex::default();
        Ledger {
            runtime,
            client,
            identity,
            is_disturbed: false,
            forgeries,
            checkpoint_store,
            checkpoint,
            kafka,
        }
    }

    /// A replica that starts from the newest checkpoint.
    pub fn replica(&self) -> Replica {
        self.replica_with(&self.runtime, Settings::default())
    }

    /// A replica for a broker that forgets producers within seconds, which no node would accept.
    pub fn wary_replica_on(&self, runtime: &Runtime) -> Replica {
        let usual = Settings::default();
        self.replica_with(runtime, Settings { remembered_for: usual.fresh_for, ..usual })
    }

    /// A replica for which results are old as soon as they are published.
    pub fn hasty_replica(&self) -> Replica {
        self.replica_with(
            &self.runtime,
            Settings { flushed_after: Duration::ZERO, ..Settings::default() },
        )
    }

    /// A replica that has next to no memory for unpublished results.
    pub fn cramped_replica(&self) -> Replica {
        self.replica_with(&self.runtime, Settings { backlog_bytes: 100, ..Settings::default() })
    }

    /// Merges and collects, and returns the number of the first result that each partition still has there.
    pub fn oldest_kept(&self) -> Vec<u64> {
        let retention = ledgerline_checkpoints::Retention { checkpoints: 1, grace: Duration::ZERO };
        let newest = self.within_patience(self.checkpoint_store.newest_manifest()).unwrap();
        let (node, unpaced) = (NodeId { shard: ShardId(0), replica: 0 }, ControlFlow::Continue(()));
        self.checkpoint_store.ask_for_bases();
        self.checkpoint_store.merge_layers(node, &newest, |_, _| unpaced).unwrap();
        self.within_patience(async {
            self.checkpoint_store.collect_garbage(ShardId(0), retention).await.unwrap();
            self.checkpoint_store.oldest_results().await.unwrap().into_values().collect()
        })
    }

    fn replica_with(&self, runtime: &Runtime, settings: Settings) -> Replica {
        let _entered = runtime.enter();
        let (inputs, heard) = Inputs::new();
        let publishing = Publishing::start(
            &Client::new([self.kafka.bootstrap()]),
            (
                Destinations {
                    topics: [(StreamTopic::Results(StreamId(0)), TOPIC.to_owned())].into(),
                    withheld: Default::default(),
                    copies: Some(LocalCopies::new(self.kafka.dir().into(), 1 << 20)),
                },
                settings,
            ),
            &self.identity,
            (ShardId(0), tokio::sync::watch::channel(Default::default()).1),
            &self.checkpoint,
            self.checkpoint_store.clone(),
            inputs,
        );
        Replica { publishing: publishing.unwrap(), heard, published: Default::default() }
    }

    /// Completes a checkpoint that holds all results up to `epoch`.
    pub fn checkpoint(&mut self, epoch: u64) {
        let previous = std::mem::replace(&mut self.checkpoint.epoch, Epoch(epoch));
        let (position, results) = (ledgerline_protocol::Position::START, epoch * PER_EPOCH);
        self.checkpoint.lanes[0].sources =
            partitions().map(|partition| SourceState { partition, position, results }).collect();
        let part = SortedPart {
            on_disk: None,
            build: Some(Default::default()),
            topics: None,
            keys: Vec::new(),
            ends_configuration: false,
            epoch: Epoch(epoch),
            previous,
            lanes: self.checkpoint.lanes.clone(),
            results: (previous.0 + 1..=epoch).flat_map(results_of).collect(),
            delta: Arc::new(Delta::new([])),
        };
        assert!(
            self.runtime.block_on(self.checkpoint_store.upload_part(ShardId(0), &part)).unwrap()
        );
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

    pub fn save_marks(&self) {
        self.runtime.block_on(self.checkpoint_store.save_marks()).unwrap();
    }

    /// A sequence under the ledger's producer id.
    pub fn sequence(&self, producer_epoch: i16, number: u64) -> ProducerSequence {
        let producer_id = self.identity.kafka.as_ref().unwrap().producer_id;
        ProducerSequence { producer_id, producer_epoch, base_sequence: number as i32 }
    }

    /// Appends a batch to partition 0, from outside the publisher.
    pub fn append(
        &self,
        sequence: Option<ProducerSequence>,
        records: impl Iterator<Item = (String, String)>,
    ) -> ledgerline_kafka::Result<i64> {
        let mut writer = BatchWriter::default();
        records.for_each(|(key, value)| {
            writer.push(Some(key.as_bytes()), Some(value.as_bytes()), &[])
        });
        self.within_patience(async {
            let partition = first_partition();
            self.client.offset(&partition, OffsetOf::End).await?;
            let connection = self.client.connect_to_leader(&partition).await?;
            connection.produce_one(&partition, writer.finish(sequence, Compression::Lz4)).await
        })
    }

    /// Appends records that are no results under the ledger's producer id, and returns their offset.
    pub fn impersonate(&self, sequence: ProducerSequence, records: u64) -> u64 {
        let records = (0..records).map(|_| (String::new(), "not a result".to_owned()));
        let offset = self.append(Some(sequence), records).unwrap();
        self.forgeries.lock().push(offset);
        offset as u64
    }

    /// Checks that each partition comes to hold exactly the results of `epochs`, each once and in
    /// order. Unless others have written to it, it holds nothing else, and each at its own offset.
    pub fn assert_holds(&self, epochs: Range<u64>) {
        (0..PARTITIONS).for_each(|index| self.assert_partition_holds(index, epochs.clone()));
    }

    pub fn assert_first_holds(&self, epochs: Range<u64>) {
        self.assert_partition_holds(0, epochs);
    }

    fn assert_partition_holds(&self, index: u32, epochs: Range<u64>) {
        let mut counts = (epochs.start - 1) * PER_EPOCH..(epochs.end - 1) * PER_EPOCH;
        let (partition, mut scratch) =
            (TopicPartition::new(TOPIC, index as i32), Scratch::default());
        let (is_disturbed, own) =
            (self.is_disturbed && index == 0, self.sequence(0, 0).producer_id);
        self.within_patience(async {
            // A killed broker may bring deleted records back, so the log's start is a last resort.
            let (mut offset, mut end) = ((!is_disturbed).then_some(counts.start as i64), i64::MAX);
            while !counts.is_empty() || offset < Some(end) {
                let Ok((bytes, now_ends_at)) = self.fetch(&partition, &mut offset).await else {
                    self.client.refreshed().await;
                    continue;
                };
                end = now_ends_at;
                for batch in Batches::new(&bytes).map(Result::unwrap) {
                    offset = Some(batch.end_offset());
                    let is_forged = self.forgeries.lock().contains(&batch.base_offset());
                    if is_disturbed && (batch.producer_id() != own || is_forged) {
                        continue;
                    }
                    let check = |found: ledgerline_kafka::Record| {
                        let count = counts.next().expect("more records than results");
                        let (key, value) = record(index, count);
                        let at = found.offset as u64;
                        assert!(
                            is_disturbed || at == count,
                            "result {count} is due, at offset {at}"
                        );
                        assert_eq!(found.value.map(String::from_utf8_lossy), Some(value.into()));
                        assert_eq!(found.key, Some(key.as_bytes()));
                        ControlFlow::Continue(())
                    };
                    assert!(batch.read(&mut scratch, 0, check).unwrap().is_continue());
                }
            }
        });
    }

    /// Some batches from `offset` on, or else from the start, and then the partition's end.
    async fn fetch(
        &self,
        partition: &TopicPartition,
        offset: &mut Option<i64>,
    ) -> ledgerline_kafka::Result<(bytes::Bytes, i64)> {
        let start = self.client.offset(partition, OffsetOf::Start).await?;
        let wanted = FetchPartition {
            partition: partition.clone(),
            topic_id: self.client.topic(TOPIC).await?.id,
            current_leader_epoch: -1,
            from: Position::at(*offset.get_or_insert(start)),
        };
        let limits =
            FetchLimits { wait: POLL_INTERVAL, partition_bytes: 8 << 20, total_bytes: 8 << 20 };
        let connection = self.client.connect_to_leader(partition).await?;
        let fetched = connection.fetch_uncommitted(&[wanted], limits).await?.remove(0)?;
        let FetchOutcome::Records(bytes) = fetched else { panic!("no leader epoch was named") };
        Ok((bytes, self.client.offset(partition, OffsetOf::End).await?))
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
        created_sources: Default::default(),
        topic_ids: [(TOPIC.to_owned(), id.to_string())].into(),
        producer_id: client.new_producer_id().await.unwrap(),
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
        self.await_published_from(0, epoch);
    }

    pub fn await_published_but_first(&mut self, epoch: u64) {
        self.await_published_from(1, epoch);
    }

    fn await_published_from(&mut self, first: usize, epoch: u64) {
        assert!(self.sees_published(first, epoch, PATIENCE), "epoch {epoch} is not published");
    }

    /// Whether the partitions from `first` on are published up to `epoch` within this time.
    pub fn sees_published(&mut self, first: usize, epoch: u64, patience: Duration) -> bool {
        let deadline = Instant::now() + patience;
        while self.published[first..].iter().any(|&count| count < epoch * PER_EPOCH) {
            let Ok(input) = self.heard.recv_deadline(deadline) else { return false };
            if let Input::Published(all) = input.unwrap() {
                all.iter().for_each(|it| self.published[it.partition.index as usize] = it.count);
            }
        }
        true
    }

    /// Waits for an alert of this kind, and returns its message.
    pub fn await_alert(&self, kind: &str) -> String {
        eventually(|| self.publishing.alerts().into_iter().find(|it| it.kind == kind)).message
    }

    /// Waits until partition 0 is held, with a likely count.
    pub fn await_hold(&self) -> (Partition, Hold) {
        assert!(self.await_alert("results_held").contains("--partition events.results-0"));
        let held =
            eventually(|| self.publishing.held().pop().filter(|it| it.hold.likely.is_some()));
        (held.partition, held.hold)
    }

    /// Waits until a partition is held for this reason, and the broker has given its sequence.
    pub fn await_doubt(&self, doubt: Doubt) -> Hold {
        let is_wanted = |hold: &Hold| hold.doubt == doubt && hold.resume.next.number > 0;
        eventually(|| self.publishing.held().pop().map(|it| it.hold).filter(is_wanted))
    }
}

fn eventually<T>(find: impl Fn() -> Option<T>) -> T {
    ledgerline_local::rig::wait_for("it happens", PATIENCE, find)
}
