//! Follows many partitions as a `read_committed` consumer, with no group and no stored offsets.
//!
//! Each broker has its own fetch loop, so a stalled broker holds up only the partitions it leads.
//! The loops hand over raw batches through a short queue; whoever takes them decodes them.

mod fetcher;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::room::Room;
use crate::{Client, Error, Fetched, Position, TopicId, TopicPartition};

/// How a [`Consumer`] fetches.
#[derive(Debug, Clone, Copy)]
pub struct ConsumerOptions {
    /// The least time between two fetches from one broker, unless there is a backlog. A request
    /// costs a broker far more than a record does, so this trades latency for its CPU.
    pub pace: Duration,
    /// A shorter one, for while records are [wanted](Consumer::want_between).
    pub eager_pace: Duration,
    /// The most that one fetch brings from one partition, unless a single batch is larger.
    pub partition_bytes: usize,
    /// The most that one fetch brings in all, unless a single batch is larger. Batches of over twice
    /// this size wait until earlier such deliveries are dropped, once those take 16 times as much.
    pub total_bytes: usize,
}

impl Default for ConsumerOptions {
    fn default() -> Self {
        let pace = Duration::from_millis(5);
        Self { pace, eager_pace: pace, partition_bytes: 1 << 20, total_bytes: 8 << 20 }
    }
}

/// News of one partition.
#[derive(Debug)]
pub struct Delivery {
    /// The partition.
    pub partition: TopicPartition,
    /// What happened there.
    pub content: Content,
    /// Numbers the connection that brought it. While that stays the same, no broker has restarted.
    pub connection: u64,
    assignment: u64,
}

/// What a [`Delivery`] holds.
#[derive(Debug)]
pub enum Content {
    /// The next batches. They may hold no committed record, and only move the position on, or
    /// tell that it has [reached the end](Fetched::is_at_end), or has been
    /// [blocked](Fetched::is_blocked) for another few seconds.
    Records(Fetched),
    /// The log lost records that were already read. Reading goes on from `to`.
    Diverged {
        /// How far reading had come.
        from: Position,
        /// The end of what the log has kept.
        to: Position,
    },
    /// The partition cannot be read here: the offset is out of range, the topic was deleted,
    /// access is denied, or the next batch is [damaged](Error::Damaged). The consumer goes on
    /// trying, and repeats this a few times a second. Elections and dead brokers are not reported.
    Failed {
        /// How far reading has come.
        at: Position,
        /// Why it goes no further.
        error: Error,
    },
}

/// Says which partitions to follow. Clones control the same consumer.
#[derive(Clone)]
pub struct Consumer {
    shared: Arc<Shared>,
}

/// What a [`Consumer`] has fetched. Fetching waits while nobody takes it, and ends when this drops.
pub struct Deliveries {
    shared: Arc<Shared>,
    queue: mpsc::Receiver<Vec<Delivery>>,
    taken: std::vec::IntoIter<Delivery>,
    _fetchers: AbortOnDropHandle<()>,
}

struct Shared {
    client: Client,
    options: ConsumerOptions,
    room: Room,
    state: Mutex<State>,
    /// Wakes the fetch loops that have nothing to ask for.
    changed: watch::Sender<()>,
}

#[derive(Default)]
struct State {
    cursors: BTreeMap<TopicPartition, Cursor>,
    assignments: u64,
    connections: u64,
    wanted: Option<Range<Instant>>,
}

struct Cursor {
    /// Tells this assignment's fetches and deliveries from those of an earlier one.
    assignment: u64,
    position: Position,
    topic_id: Option<TopicId>,
    paused: bool,
    /// Whether the last delivery reached the partition's end.
    at_end: bool,
    retry_at: Option<Instant>,
    /// Since when fetches have been blocked, or since that was last delivered.
    blocked_since: Option<Instant>,
}

impl Consumer {
    /// Starts a consumer that follows nothing yet.
    pub fn start(client: &Client, options: ConsumerOptions) -> (Consumer, Deliveries) {
        let (state, changed) = Default::default();
        // A batch of the size that Kafka allows by default is no giant, whatever the limits are.
        let room = Room::new(2 * options.total_bytes.max(1 << 20));
        let shared = Arc::new(Shared { client: client.clone(), options, room, state, changed });
        let (deliver, queue) = mpsc::channel(2);
        let fetchers = tokio::spawn(fetcher::run_all(shared.clone(), deliver));
        let deliveries = Deliveries {
            shared: shared.clone(),
            queue,
            taken: Vec::new().into_iter(),
            _fetchers: AbortOnDropHandle::new(fetchers),
        };
        (Consumer { shared }, deliveries)
    }

    /// Follows a partition from `position`. What was fetched for it before is not delivered.
    /// The consumer keeps to the first topic of that name that it finds.
    pub fn assign(&self, partition: &TopicPartition, position: Position) {
        self.insert(partition, None, position);
    }

    /// Like [`assign`](Self::assign), but only a topic with this id will do.
    pub fn assign_exactly(&self, partition: &TopicPartition, id: TopicId, position: Position) {
        self.insert(partition, Some(id), position);
    }

    /// Stops or resumes fetching a partition. What is already on its way is still delivered.
    pub fn set_paused(&self, partition: &TopicPartition, paused: bool) {
        if let Some(cursor) = self.shared.state.lock().cursors.get_mut(partition) {
            cursor.paused = paused;
        }
        self.shared.changed.send_replace(());
    }

    /// Says when records will next be wanted. Until then, fetches keep their usual pace.
    pub fn want_between(&self, times: Range<Instant>) {
        self.shared.state.lock().wanted = Some(times);
    }

    fn insert(&self, partition: &TopicPartition, topic_id: Option<TopicId>, position: Position) {
        self.shared.client.track(&partition.topic);
        let mut state = self.shared.state.lock();
        state.assignments += 1;
        let assignment = state.assignments;
        let (paused, at_end, retry_at, blocked_since) = Default::default();
        let cursor =
            Cursor { assignment, position, topic_id, paused, at_end, retry_at, blocked_since };
        state.cursors.insert(partition.clone(), cursor);
        self.shared.changed.send_replace(());
    }
}

impl Deliveries {
    /// The next delivery. Those of one partition come in order. Cancelling the call loses nothing.
    pub async fn next(&mut self) -> Delivery {
        loop {
            for delivery in self.taken.by_ref() {
                let state = self.shared.state.lock();
                let cursor = state.cursors.get(&delivery.partition);
                if cursor.is_some_and(|cursor| cursor.assignment == delivery.assignment) {
                    return delivery;
                }
            }
            match self.queue.recv().await {
                Some(deliveries) => self.taken = deliveries.into_iter(),
                // The runtime is shutting down.
                None => std::future::pending().await,
            }
        }
    }
}
