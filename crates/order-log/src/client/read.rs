//! Reads one lane from whichever of its servers is quickest.
//!
//! Usually only the leader sends records, since it learns of a commit first. After a short
//! silence the reader subscribes to another server as well, and takes each record from whichever
//! sends it first. Once one server has been first many times in a row, the spares are dropped.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::io::BufReader;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::{Client, RETRY_PAUSE, Shared};
use crate::raft::LogId;
use crate::wire::handshake::FOR_REQUESTS;
use crate::wire::{Batch, Request, Response, frame};
use crate::{Lane, Origin, ReadError};

/// A little longer than the longest usual gap between a lane's batches.
const SILENCE: Duration = Duration::from_millis(40);
const WINS_TO_DROP_SPARES: u32 = 16;
/// A second server is also tried at this interval, because one that is slow but steady never
/// triggers the silence timeout.
const COMPARE_EVERY: Duration = Duration::from_secs(5);
/// A subscription that is silent for this long is dead, since a server sends something every
/// second.
const DEAD_AFTER: Duration = Duration::from_secs(4);
/// What may wait for the caller, beside what is in the sockets.
const BUFFER_BYTES: usize = 4 << 20;
const BUFFER_BATCHES: usize = 1024;

/// One answer of a [`Reader`].
#[derive(Clone, Debug, Default)]
pub struct Records {
    /// Committed records with their offsets, in order, and with none left out.
    pub records: Vec<(i64, Bytes)>,
    /// The origin of the last of them.
    pub origin: Origin,
    /// Whether the server knew of no later committed record when it sent these.
    pub at_end: bool,
}

type Delivery = Result<(Records, OwnedSemaphorePermit), ReadError>;

/// A stream of one lane's committed records. Dropping it ends the stream.
pub struct Reader {
    deliveries: mpsc::Receiver<Delivery>,
    was_at_end: bool,
    failure: Option<ReadError>,
    _task: AbortOnDropHandle<()>,
    _client: Client,
}

impl Reader {
    pub(super) fn start(client: Client, lane: Lane, from: u64) -> Reader {
        let (caller, deliveries) = mpsc::channel(BUFFER_BATCHES);
        let merger = Merger {
            shared: client.shared.clone(),
            lane,
            from,
            seen: None,
            reached: from,
            sources: HashMap::new(),
            streak: (String::new(), 0),
        };
        let task = AbortOnDropHandle::new(client.shared.runtime.spawn(merger.run(caller)));
        Reader { deliveries, was_at_end: false, failure: None, _task: task, _client: client }
    }

    /// Waits, through any outage, for the next records, and gives a few MiB of them at most. It
    /// gives none if it finds the end and the last answer was not `at_end`. It is cancel safe.
    pub async fn next(&mut self) -> Result<Records, ReadError> {
        loop {
            if let Some(failure) = &self.failure {
                return Err(failure.clone());
            }
            let mut deliveries = Vec::new();
            if self.deliveries.recv_many(&mut deliveries, BUFFER_BATCHES).await == 0 {
                // The runtime is shutting down.
                return std::future::pending().await;
            }
            let mut all = Records::default();
            for delivery in deliveries {
                match delivery {
                    Ok((part, _room)) => {
                        if !part.records.is_empty() {
                            all.origin = part.origin;
                        }
                        all.records.extend(part.records);
                        all.at_end = part.at_end;
                    }
                    Err(failure) => (self.failure, all.at_end) = (Some(failure), false),
                }
            }
            if !all.records.is_empty() || (all.at_end && !self.was_at_end) {
                self.was_at_end = all.at_end;
                return Ok(all);
            }
        }
    }
}

/// What a subscription passes on: a batch with the offset at which it starts, or its own end.
enum Event {
    Batch(u64, Batch),
    Unreadable(ReadError),
    Ended,
}

struct Merger {
    shared: Arc<Shared>,
    lane: Lane,
    /// Where a new subscription starts: just after `seen`, the last record.
    from: u64,
    seen: Option<(LogId, Origin)>,
    /// There is no further record below this offset.
    reached: u64,
    sources: HashMap<String, AbortOnDropHandle<()>>,
    /// The server that was first last time, and how many times in a row.
    streak: (String, u32),
}

impl Merger {
    async fn run(mut self, caller: mpsc::Sender<Delivery>) {
        let (sender, mut events) = mpsc::channel(1);
        let mut directory = self.shared.directory.subscribe();
        let room = Arc::new(Semaphore::new(BUFFER_BYTES));
        let mut spare_at = Instant::now() + SILENCE;
        let mut compare_at = Instant::now() + COMPARE_EVERY;
        let mut is_at_end = false;
        loop {
            let (leader, holders) = {
                let directory = directory.borrow_and_update();
                (directory.leader(self.lane).map(|(name, _)| name), directory.holders(self.lane))
            };
            if self.streak.1 >= WINS_TO_DROP_SPARES && self.sources.len() > 1 {
                let keep = [Some(&self.streak.0), leader.as_ref()];
                self.sources.retain(|name, _| keep.contains(&Some(name)));
                (self.streak.1, compare_at) = (0, Instant::now() + COMPARE_EVERY);
            }
            if let Some(leader) = leader.filter(|name| !self.sources.contains_key(name)) {
                self.subscribe(leader, sender.clone());
            }
            let mut spares = holders;
            spares.retain(|name| !self.sources.contains_key(name));
            let due = if self.sources.len() > 1 { spare_at } else { spare_at.min(compare_at) };
            let (name, event) = tokio::select! {
                biased;
                Some(event) = events.recv() => event,
                _ = directory.changed() => continue,
                () = sleep_until(due), if !spares.is_empty() => {
                    let spare = spares.swap_remove(rand::random_range(0..spares.len()));
                    self.subscribe(spare, sender.clone());
                    spare_at = Instant::now() + SILENCE;
                    compare_at = Instant::now() + COMPARE_EVERY;
                    continue;
                }
            };
            let records = match self.take(name, event) {
                Ok(Some(new)) if !new.records.is_empty() || (new.at_end && !is_at_end) => new,
                Ok(_) => continue,
                Err(failure) => return drop(caller.send(Err(failure)).await),
            };
            is_at_end = records.at_end;
            let bytes: usize = records.records.iter().map(|(_, record)| record.len()).sum();
            let room = room.clone().acquire_many_owned(bytes.min(BUFFER_BYTES) as u32).await;
            let Ok(room) = room else { return };
            if caller.send(Ok((records, room))).await.is_err() {
                return;
            }
            spare_at = Instant::now() + SILENCE;
        }
    }

    /// Gives what is new in a server's batch.
    fn take(&mut self, name: String, event: Event) -> Result<Option<Records>, ReadError> {
        let (start, Batch { mut records, origin, end, at_end }) = match event {
            Event::Batch(start, batch) => (start, batch),
            Event::Unreadable(ReadError::Trimmed { first, .. }) if first as u64 <= self.reached => {
                self.from = self.from.max(first as u64);
                return Ok(None);
            }
            Event::Unreadable(failure) => return Err(failure),
            Event::Ended => {
                self.sources.remove(&name);
                return Ok(None);
            }
        };
        if let Some((seen, _)) = self.seen.filter(|(seen, _)| (start..end).contains(&seen.index))
            && !records.iter().any(|record| record.id == seen)
        {
            let (lane, wanted) = (self.lane, self.from as i64);
            return Err(ReadError::Lost { lane, wanted, end: end as i64 });
        }
        records.retain(|record| record.id.index >= self.from);
        if let Some(last) = records.last() {
            (self.from, self.seen) = (last.id.index.saturating_add(1), Some((last.id, origin)));
            let wins = if self.streak.0 == name { self.streak.1.saturating_add(1) } else { 1 };
            self.streak = (name, wins);
        }
        self.reached = self.reached.max(end);
        let records = records.into_iter().map(|record| (record.id.index as i64, record.bytes));
        Ok(Some(Records { records: records.collect(), origin, at_end: at_end && end >= self.from }))
    }

    fn subscribe(&mut self, name: String, events: mpsc::Sender<(String, Event)>) {
        let peers = &self.shared.peers;
        let dial = peers.dial(peers.member(&name), FOR_REQUESTS);
        let seen = self.seen.filter(|_| !planted!("a-reader-misses-a-change-of-history"));
        let (request, mut start) =
            (Request::Read { lane: self.lane, from: self.from, seen }, self.from);
        let source = name.clone();
        let task = tokio::spawn(async move {
            let pull = async {
                let mut socket = BufReader::new(dial.await.ok()?.0);
                frame::write(&mut socket, &(0u64, request)).await.ok()?;
                loop {
                    let event = match timeout(DEAD_AFTER, frame::read(&mut socket)).await {
                        Ok(Ok(Response::Batch(batch))) => {
                            Event::Batch(std::mem::replace(&mut start, batch.end), batch)
                        }
                        Ok(Ok(Response::Unreadable(failure))) => Event::Unreadable(failure),
                        _ => return Some(()),
                    };
                    events.send((source.clone(), event)).await.ok()?;
                }
            };
            pull.await;
            sleep(RETRY_PAUSE).await;
            _ = events.send((source, Event::Ended)).await;
        });
        self.sources.insert(name, AbortOnDropHandle::new(task));
        self.streak.1 = 0;
    }
}
