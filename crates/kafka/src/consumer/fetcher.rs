//! The fetch loop of one broker.
//!
//! While a leadership moves, two loops may fetch the same partition. An answer counts only if the
//! cursor is still where the request started, so nothing is delivered twice or out of order.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::{ConsumerOptions, Content, Cursor, Delivery, Shared};
use crate::{
    BrokerId, Connection, Error, ErrorCode, FetchLimits, FetchOutcome, FetchPartition, Fetched,
    Result, TopicPartition,
};

/// How long a broker holds a fetch when it has nothing. A partition that is assigned, or whose
/// leadership moves here, waits this long at most to join in.
const IDLE_WAIT: Duration = Duration::from_millis(100);
/// The same, while a partition sits out and may want to come back at any moment, or has yet to be
/// seen at its end, which whoever follows it may be waiting to learn.
const SHORT_WAIT: Duration = Duration::from_millis(10);
/// The size of a backlog's first fetch, which doubles for as long as the backlog lasts. A reader
/// that wakes from a pause may soon find that it needs none of the backlog, and a large response
/// delays the broker's other responses.
const FIRST_FETCH_BYTES: usize = 512 << 10;
const RETRY_AFTER_ELECTION: Duration = Duration::from_millis(30);
const RETRY_AFTER_FAILURE: Duration = Duration::from_millis(250);
/// A broker that has not yet heard that it was deposed gives no error, only no more records. So the
/// leaders are looked up after an empty fetch, as many times as fetches had records, up to this many.
const MOST_DOUBTS: u32 = 10;
/// A partition is reported as blocked once it has been so for this long.
const BLOCKED_NEWS: Duration = Duration::from_secs(2);

/// Keeps one fetch loop running for every broker that the cluster has had.
pub(super) async fn run_all(shared: Arc<Shared>, deliver: mpsc::Sender<Vec<Delivery>>) {
    let mut fetchers = BTreeMap::new();
    let mut updates = shared.client.watch_metadata();
    loop {
        let metadata = updates.borrow_and_update().clone();
        for (broker, _) in metadata.brokers() {
            fetchers.entry(broker).or_insert_with(|| {
                let fetcher = Fetcher::new(shared.clone(), deliver.clone(), broker);
                AbortOnDropHandle::new(tokio::spawn(fetcher.run()))
            });
        }
        shared.changed.send_replace(());
        let mut missing = Vec::new();
        for (partition, cursor) in &shared.state.lock().cursors {
            // An election ends soon, but a topic or a partition may be missing for days.
            let partitions = metadata.topic(&partition.topic).map_or(0, |it| it.partitions.len());
            if (partition.index as usize) < partitions && metadata.leader(partition).is_none() {
                shared.client.refresh_soon();
            }
            // No fetch loop would report these, as they have no leader to ask.
            let code = match metadata.topics.get(&*partition.topic) {
                Some(Err(code)) if cursor.topic_id.is_some() || !code.is_retriable() => *code,
                _ => continue,
            };
            let error = Error::refused(partition, code);
            missing.push(cursor.delivery(
                partition,
                Content::Failed { at: cursor.position, error },
                0,
            ));
        }
        if !missing.is_empty() {
            // The next refresh reports them again.
            let _ = deliver.try_send(missing);
        }
        if updates.changed().await.is_err() {
            return;
        }
    }
}

struct Fetcher {
    shared: Arc<Shared>,
    deliver: mpsc::Sender<Vec<Delivery>>,
    broker: BrokerId,
    connection: Option<Connection>,
    connection_number: u64,
    round: usize,
    /// The most that the next fetch asks for, if the options allow as much.
    fetch_bytes: usize,
    /// How many more empty fetches cast doubt on the leaders.
    doubts: u32,
}

/// What to ask a broker for.
#[derive(Default)]
struct Plan {
    partitions: Vec<FetchPartition>,
    assignments: BTreeMap<TopicPartition, u64>,
    some_paused: bool,
    some_retrying: bool,
    some_not_at_end: bool,
}

impl Fetcher {
    fn new(shared: Arc<Shared>, deliver: mpsc::Sender<Vec<Delivery>>, broker: BrokerId) -> Self {
        let (connection, connection_number, round, doubts) = Default::default();
        Self {
            shared,
            deliver,
            broker,
            connection,
            connection_number,
            round,
            fetch_bytes: FIRST_FETCH_BYTES,
            doubts,
        }
    }

    async fn run(mut self) {
        let mut changed = self.shared.changed.subscribe();
        loop {
            changed.mark_unchanged();
            let plan = self.plan();
            if !plan.partitions.is_empty() {
                if let Err(error) = self.fetch(plan).await {
                    tracing::debug!(broker = self.broker, %error, "a fetch failed");
                    self.connection = None;
                    sleep(RETRY_AFTER_ELECTION).await;
                }
            } else if plan.some_retrying {
                let _ = timeout(RETRY_AFTER_ELECTION, changed.changed()).await;
            } else {
                let _ = changed.changed().await;
            }
        }
    }

    fn plan(&mut self) -> Plan {
        let metadata = self.shared.client.metadata();
        let now = Instant::now();
        let mut plan = Plan::default();
        for (partition, cursor) in &mut self.shared.state.lock().cursors {
            let leader = metadata.leader(partition).filter(|leader| leader.broker == self.broker);
            let Some(leader) = leader else { continue };
            let Ok(topic) = metadata.topic(&partition.topic) else { continue };
            if cursor.paused {
                plan.some_paused = true;
            } else if cursor.retry_at.is_some_and(|retry_at| now < retry_at) {
                plan.some_retrying = true;
            } else {
                plan.some_not_at_end |= !cursor.at_end;
                plan.assignments.insert(partition.clone(), cursor.assignment);
                plan.partitions.push(FetchPartition {
                    partition: partition.clone(),
                    topic_id: *cursor.topic_id.get_or_insert(topic.id),
                    current_leader_epoch: leader.epoch,
                    from: cursor.position,
                });
            }
        }
        // Only the first partition with data may exceed the limits, so each must get to be first.
        self.round = self.round.wrapping_add(1);
        let first = self.round % plan.partitions.len().max(1);
        plan.partitions.rotate_left(first);
        plan
    }

    async fn fetch(&mut self, plan: Plan) -> Result<()> {
        let started = Instant::now();
        let options = self.shared.options;
        let is_unsettled = plan.some_paused || plan.some_retrying || plan.some_not_at_end;
        let limits = FetchLimits {
            wait: if is_unsettled { SHORT_WAIT } else { IDLE_WAIT },
            partition_bytes: options.partition_bytes,
            total_bytes: options.total_bytes.min(self.fetch_bytes),
        };
        let connection = match &self.connection {
            Some(connection) if !connection.is_broken() => connection,
            _ => {
                let connection = self.shared.client.connect(self.broker)?.within(&self.shared.room);
                let mut state = self.shared.state.lock();
                state.connections += 1;
                self.connection_number = state.connections;
                self.connection.insert(connection)
            }
        };
        let outcomes = match connection.fetch_intact(&plan.partitions, limits).await {
            Err(error) if error.is_too_large() => self.fetch_apart(&plan.partitions).await?,
            outcomes => outcomes?,
        };
        let any = |holds: fn(&Fetched) -> bool| {
            outcomes.iter().any(|it| matches!(it, Ok(FetchOutcome::Records(it)) if holds(it)))
        };
        // A full response may have all of some partitions' records, and none of the others'.
        let backlog =
            any(|it| it.next != it.from) && any(|it| it.next.offset < it.last_stable_offset);

        self.fetch_bytes =
            if backlog { self.fetch_bytes.saturating_mul(2) } else { FIRST_FETCH_BYTES };

        // Cursors move and deliveries are queued in one step, to keep a partition's in order.
        if let Ok(permit) = self.deliver.reserve().await {
            let mut state = self.shared.state.lock();
            let mut deliveries = Vec::new();
            // Only the first partition with records is sure to get any. Those after it may find
            // the response full, however often, and so an empty answer says nothing of them.
            let mut may_be_full = false;
            for (asked, outcome) in plan.partitions.iter().zip(outcomes) {
                match &outcome {
                    Ok(FetchOutcome::Records(it)) if it.next != it.from => may_be_full = true,
                    Err(Error::Damaged(_)) => may_be_full = true,
                    Ok(FetchOutcome::Records(it))
                        if may_be_full && it.from.offset < it.last_stable_offset =>
                    {
                        continue;
                    }
                    _ => {}
                }
                if let Some(cursor) = state.cursors.get_mut(&asked.partition)
                    && cursor.assignment == plan.assignments[&asked.partition]
                    && cursor.position == asked.from
                    && let Some(content) = self.advance(cursor, outcome)
                {
                    deliveries.push(cursor.delivery(
                        &asked.partition,
                        content,
                        self.connection_number,
                    ));
                }
            }
            if !deliveries.is_empty() {
                permit.send(deliveries);
                self.doubts = MOST_DOUBTS.min(self.doubts + 1);
            } else if self.doubts > 0 && started.elapsed() >= IDLE_WAIT {
                self.doubts -= 1;
                self.shared.client.refresh_soon();
            }
        }
        if !backlog {
            self.rest(started).await;
        }
        Ok(())
    }

    /// Finds out whose batch is too large, by giving each partition a connection of its own.
    async fn fetch_apart(&self, all: &[FetchPartition]) -> Result<Vec<Result<FetchOutcome>>> {
        let limits = FetchLimits { wait: Duration::ZERO, partition_bytes: 1, total_bytes: 1 };
        let alone = |one| async move {
            self.shared.client.connect(self.broker)?.fetch_intact(one, limits).await
        };
        Ok(try_join_all(all.chunks(1).map(alone)).await?.into_iter().flatten().collect())
    }

    async fn rest(&self, last_fetch: Instant) {
        let ConsumerOptions { pace, eager_pace, .. } = self.shared.options;
        loop {
            let now = Instant::now();
            let wanted = self.shared.state.lock().wanted.clone().filter(|times| now < times.end);
            let eager = wanted.map(|times| times.start.max(last_fetch + eager_pace));
            let next_fetch = eager.into_iter().fold(last_fetch + pace, Instant::min);
            if next_fetch <= now {
                return;
            }
            sleep_until(next_fetch).await;
        }
    }

    fn advance(&self, cursor: &mut Cursor, outcome: Result<FetchOutcome>) -> Option<Content> {
        let from = cursor.position;
        match outcome {
            Ok(FetchOutcome::Records(fetched)) => {
                let is_news = match fetched.is_blocked() {
                    true => {
                        cursor.blocked_since.get_or_insert_with(Instant::now).elapsed()
                            > BLOCKED_NEWS
                    }
                    false => {
                        cursor.blocked_since = None;
                        fetched.next != from || (!cursor.at_end && fetched.is_at_end())
                    }
                };
                if !is_news {
                    return None;
                }
                cursor.blocked_since = None;
                (cursor.position, cursor.at_end) = (fetched.next, fetched.is_at_end());
                Some(Content::Records(fetched))
            }
            Ok(FetchOutcome::Diverged(to)) => {
                cursor.position = to;
                Some(Content::Diverged { from, to })
            }
            Err(error) => {
                self.shared.client.refresh_soon();
                let recreated = matches!(
                    error.code(),
                    Some(ErrorCode::UnknownTopicId | ErrorCode::InconsistentTopicId)
                );
                let passing = error.is_retriable() && !recreated;
                let delay = if passing { RETRY_AFTER_ELECTION } else { RETRY_AFTER_FAILURE };
                cursor.retry_at = Some(Instant::now() + delay);
                // The next answer tells that the failure is over, even if it holds no record.
                cursor.at_end &= passing;
                (!passing).then_some(Content::Failed { at: from, error })
            }
        }
    }
}

impl Cursor {
    fn delivery(&self, partition: &TopicPartition, content: Content, connection: u64) -> Delivery {
        Delivery { partition: partition.clone(), content, connection, assignment: self.assignment }
    }
}
