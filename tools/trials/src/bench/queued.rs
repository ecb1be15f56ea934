//! `bench`'s producer behind a plain queue, for tests that count records.
//!
//! librdkafka may write a record twice when a leader changes, whatever its settings. This cannot,
//! because it never begins a new producer epoch.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use ledgerline_kafka::{BatchWriter, Client, Compression, TopicPartition};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Notify;
use tokio::task::JoinHandle;

use super::producer::{Feed, MAX_BATCH_EVENTS, Producer};

const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Writes each small record exactly once, through any fault of the brokers. Its methods block, and
/// it must be made and dropped outside any runtime.
pub struct QueuedProducer {
    partitions: Vec<TopicPartition>,
    queues: Arc<Queues>,
    producing: JoinHandle<Result<()>>,
    runtime: Runtime,
}

/// A key, if there is one, and a value.
type Queued = (Option<Vec<u8>>, Vec<u8>);

struct Queues {
    /// By route. A record stays until Kafka has acknowledged it.
    records: Mutex<Vec<VecDeque<Queued>>>,
    filled: Notify,
}

impl QueuedProducer {
    /// Each of the partitions gets a connection of its own, so none waits for another.
    pub fn start(brokers: &str, partitions: Vec<TopicPartition>) -> Result<QueuedProducer> {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let records = Mutex::new(vec![VecDeque::new(); partitions.len()]);
        let queues = Arc::new(Queues { records, filled: Notify::new() });
        let producer = runtime.block_on(async {
            let client = Client::new([brokers]);
            partitions.iter().for_each(|partition| client.track(&partition.topic));
            let routes = partitions.iter().cloned().enumerate().map(|(at, it)| (at, at, it));
            let producer_id = client.new_producer_id().await?;
            anyhow::Ok(Producer::new(&client, Compression::None, producer_id, routes))
        })?;
        let producing = runtime.spawn(producer.run(queues.clone()));
        Ok(QueuedProducer { partitions, queues, producing, runtime })
    }

    /// Queues a record for one of the partitions that it was started with.
    pub fn send(&self, partition: &TopicPartition, key: Option<&[u8]>, value: &[u8]) {
        let route = self.partitions.iter().position(|it| it == partition);
        let record = (key.map(Vec::from), value.into());
        self.queues.records.lock()[route.expect("the partition is known")].push_back(record);
        self.queues.filled.notify_one();
    }

    /// Waits until Kafka has acknowledged every record.
    pub fn finish(self, patience: Duration) -> Result<()> {
        let deadline = Instant::now() + patience;
        while self.queues.records.lock().iter().any(|queue| !queue.is_empty()) {
            if self.producing.is_finished() {
                return self.runtime.block_on(self.producing)?;
            }
            ensure!(Instant::now() < deadline, "Kafka has not taken every record in {patience:?}");
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }
}

impl Feed for Queues {
    fn filled(&self) -> &Notify {
        &self.filled
    }

    fn is_empty(&self, route: usize) -> bool {
        self.records.lock()[route].is_empty()
    }

    fn write(&self, route: usize, batch: &mut BatchWriter) {
        for (key, value) in self.records.lock()[route].iter().take(MAX_BATCH_EVENTS) {
            batch.push(key.as_deref(), Some(value), &[]);
        }
    }

    fn acknowledged(&self, route: usize, count: usize) {
        self.records.lock()[route].drain(..count);
    }
}
