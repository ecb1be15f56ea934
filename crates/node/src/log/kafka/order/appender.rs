//! Appends one lane's batches, in order, on a connection of its own.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt};
use ledgerline_kafka::{Acks, BatchWriter, Client, Compression, ErrorCode, TopicPartition};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::packing::Packer;
use crate::log::kafka::Tasks;

/// One request is being fsynced while the next waits in the socket. Whatever else comes meanwhile
/// shares the third, so a slow disk sees fewer fsyncs, and not a longer queue.
const REQUESTS_IN_FLIGHT: usize = 2;
/// Batches share a request up to this size. A larger batch goes alone.
const REQUEST_BYTES: usize = 4 << 20;
const MAX_QUEUED_BATCHES: usize = 32;
const RETRY_DELAY: Duration = Duration::from_millis(20);

/// The batches that wait to be appended to one lane.
#[derive(Default)]
pub struct Appender {
    queue: Mutex<VecDeque<Bytes>>,
    queued: Notify,
}

impl Appender {
    pub fn start(client: &Client, lane: TopicPartition, tasks: &mut Tasks) -> Arc<Self> {
        let appender = Arc::<Self>::default();
        tasks.spawn(appender.clone().run(client.clone(), lane));
        appender
    }

    /// Queues a batch. A repeat replaces the copy that is still waiting.
    pub fn append(&self, batch: Bytes) {
        let mut queue = self.queue.lock();
        queue.retain(|waiting| *waiting != batch);
        if queue.len() == MAX_QUEUED_BATCHES {
            queue.pop_front();
        }
        queue.push_back(batch);
        self.queued.notify_one();
    }

    /// Appends whatever is queued. Ends only with an error that trying again cannot cure.
    async fn run(self: Arc<Self>, client: Client, lane: TopicPartition) -> anyhow::Result<()> {
        loop {
            let mut unanswered = VecDeque::new();
            let Err(error) = self.append_to_leader(&client, &lane, &mut unanswered).await;
            if !error.is_retriable() && error.code() != Some(ErrorCode::UnknownServerError) {
                return Err(error).context(
                    "cannot append to the order log; run `init` again to check the topics",
                );
            }
            tracing::debug!(%lane, %error, "an append failed");
            self.put_back(unanswered.into_iter().flatten());
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    async fn append_to_leader(
        &self,
        client: &Client,
        lane: &TopicPartition,
        unanswered: &mut VecDeque<Vec<Bytes>>,
    ) -> ledgerline_kafka::Result<Infallible> {
        while self.queue.lock().is_empty() {
            self.queued.notified().await;
        }
        let connection = client.connect_to_leader(lane).await?;
        let (mut packer, mut writer) = (Packer::new(), BatchWriter::default());
        let mut answers = FuturesOrdered::new();
        loop {
            while answers.len() < REQUESTS_IN_FLIGHT
                && let Some(batches) = self.take()
            {
                batches.iter().for_each(|batch| writer.push(None, Some(&packer.pack(batch)), &[]));
                let records = vec![(lane.clone(), writer.finish(None, Compression::None))];
                // A broker serves a connection's requests one at a time. Waiting for the followers
                // here would only keep the next batch from the leader's disk.
                let answer = connection.produce(Acks::Leader, records);
                answers.push_back(answer.map(|offsets| offsets?.swap_remove(0)));
                unanswered.push_back(batches);
            }
            tokio::select! {
                Some(answer) = answers.next() => {
                    answer?;
                    unanswered.pop_front();
                }
                () = self.queued.notified() => {}
            }
        }
    }

    /// The batches for the next request, if any wait.
    fn take(&self) -> Option<Vec<Bytes>> {
        let mut queue = self.queue.lock();
        let mut size_bytes = queue.front()?.len();
        let fitting = queue.iter().skip(1).take_while(|batch| {
            size_bytes += batch.len();
            size_bytes <= REQUEST_BYTES
        });
        let count = 1 + fitting.count();
        Some(queue.drain(..count).collect())
    }

    fn put_back(&self, batches: impl DoubleEndedIterator<Item = Bytes>) {
        let mut queue = self.queue.lock();
        for batch in batches.rev() {
            if queue.len() < MAX_QUEUED_BATCHES && !queue.contains(&batch) {
                queue.push_front(batch);
            }
        }
    }
}
