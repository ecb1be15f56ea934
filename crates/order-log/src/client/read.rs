//! Reads one lane from whichever of its servers is quickest.
//!
//! Usually only the leader sends records, since it learns of a commit first. After a short
//! silence the reader subscribes to another server as well, and takes each record from whichever
//! sends it first. Once one server has been first many times in a row, the spares are dropped.
//!
//! A log is often silent because its network is full, so a spare must cost it next to nothing. At most
//! one server, the *supplier*, sends large records. The others send their digests. While all of
//! those are [known](super::known) to the client, there is no supplier.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use super::known::Known;
use super::source::{Event, Source};
use super::{Client, Shared};
use crate::raft::LogId;
use crate::wire::{Batch, Content, Record, Request, digest_of, is_large};
use crate::{Lane, Origin, ReadError};

/// A little longer than the longest usual gap between a lane's batches.
const SILENCE: Duration = Duration::from_millis(40);
const WINS_TO_DROP_SPARES: u32 = 16;
/// A second server is also tried at this interval, because one that is slow but steady never
/// triggers the silence timeout.
const COMPARE_EVERY: Duration = Duration::from_secs(5);
/// The supplier is relieved once this many of its large records in a row were known.
const KNOWN_TO_RELIEVE: u32 = 8;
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
            sources: BTreeMap::new(),
            supplier: None,
            known: client.shared.known_to_a_new_reader(lane),
            known_in_a_row: 0,
            told: from,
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

struct Merger {
    shared: Arc<Shared>,
    lane: Lane,
    /// Where a new subscription starts: just after `seen`, the last record.
    from: u64,
    seen: Option<(LogId, Origin)>,
    /// There is no further record below this offset.
    reached: u64,
    sources: BTreeMap<String, Source>,
    /// One of the sources.
    supplier: Option<String>,
    known: Arc<Known>,
    known_in_a_row: u32,
    /// One past the last record that any source has told of.
    told: u64,
    /// The server that told of that first, and how many times in a row it has been first.
    streak: (String, u32),
}

impl Merger {
    async fn run(mut self, caller: mpsc::Sender<Delivery>) {
        let (sender, mut events) = mpsc::channel(1);
        let mut directory = self.shared.directory.subscribe();
        let room = Arc::new(Semaphore::new(BUFFER_BYTES));
        let mut spare_at = Instant::now() + SILENCE;
        let mut compare_at = Instant::now() + COMPARE_EVERY;
        let (mut is_at_end, mut lacks_since) = (false, None);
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
            self.supplier.take_if(|name| !self.sources.contains_key(name));
            if let Some(leader) = leader.filter(|name| !self.sources.contains_key(name)) {
                self.subscribe(leader, sender.clone());
            }
            let stalled_at = self.review_supplier(&mut lacks_since);
            let mut spares = holders;
            spares.retain(|name| !self.sources.contains_key(name));
            let due = if self.sources.len() > 1 { spare_at } else { spare_at.min(compare_at) };
            let (name, event) = tokio::select! {
                biased;
                Some(event) = events.recv() => event,
                _ = directory.changed() => continue,
                () = sleep_until(stalled_at.unwrap_or(due)), if stalled_at.is_some() => continue,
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
            (spare_at, lacks_since) = (Instant::now() + SILENCE, None);
        }
    }

    /// If a source has told of records that the reader lacks, sees to it that there is a supplier
    /// which is sending. Says when to look again.
    fn review_supplier(&mut self, lacks_since: &mut Option<Instant>) -> Option<Instant> {
        let others = self.sources.iter().filter(|(name, _)| Some(*name) != self.supplier.as_ref());
        let furthest = others.max_by_key(|(_, source)| source.end);
        let Some((name, _)) = furthest.filter(|(_, source)| source.end > self.reached) else {
            *lacks_since = None;
            return None;
        };
        let name = name.clone();
        let since = *lacks_since.get_or_insert_with(Instant::now);
        if let Some(supplier) = &self.supplier {
            let stalled_at = self.sources[supplier].heard_at().max(since) + SILENCE;
            if stalled_at > Instant::now() {
                return Some(stalled_at);
            }
            // Hanging up discards what it has yet to send.
            self.sources.remove(supplier);
        }
        self.sources[&name].ask(self.request(false));
        (self.supplier, self.known_in_a_row) = (Some(name), 0);
        Some(*lacks_since.insert(Instant::now()) + SILENCE)
    }

    /// Gives what is new in a server's batch.
    fn take(&mut self, name: String, event: Event) -> Result<Option<Records>, ReadError> {
        let Batch { mut records, origin, start, end, at_end } = match event {
            Event::Batch(batch) => batch,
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
        let last = records.last().map(|record| record.id);
        if let Some(source) = self.sources.get_mut(&name) {
            source.end = source.end.max(end);
        }
        if let Some(last) = last.filter(|last| last.index >= self.told) {
            let wins = if self.streak.0 == name { self.streak.1.saturating_add(1) } else { 1 };
            (self.told, self.streak) = (last.index.saturating_add(1), (name, wins));
        }
        // An earlier batch of this source may have been passed over, for a record that was not known.
        let whole = (start <= self.reached).then(|| self.resolve(records)).flatten();
        let Some(records) = whole else { return Ok(None) };
        if let Some(last) = last {
            (self.from, self.seen) = (last.index.saturating_add(1), Some((last, origin)));
        }
        self.reached = self.reached.max(end);
        if self.known_in_a_row >= KNOWN_TO_RELIEVE
            && let Some(supplier) = self.supplier.take().and_then(|name| self.sources.get(&name))
        {
            supplier.ask(self.request(true));
        }
        Ok(Some(Records { records, origin, at_end: at_end && end >= self.from }))
    }

    /// The records with their offsets, unless one is only a digest that is not known.
    fn resolve(&mut self, records: Vec<Record>) -> Option<Vec<(i64, Bytes)>> {
        let mut digests = Vec::new();
        let whole = records.into_iter().map(|Record { id, content }| {
            let (bytes, digest) = match content {
                Content::Digest(digest) => (self.known.get(digest)?, Some(digest)),
                Content::Whole(bytes) => {
                    let digest = is_large(&bytes).then(|| digest_of(&bytes));
                    (bytes, digest)
                }
            };
            digests.extend(digest);
            Some((id.index as i64, bytes))
        });
        let whole = whole.collect::<Option<_>>()?;
        for digest in digests {
            let was_known = self.known.forget(digest);
            self.known_in_a_row = if was_known { self.known_in_a_row.saturating_add(1) } else { 0 };
        }
        Some(whole)
    }

    fn request(&self, is_brief: bool) -> Request {
        let seen = self.seen.filter(|_| !planted!("a-reader-misses-a-change-of-history"));
        Request::Read { lane: self.lane, from: self.from, seen, is_brief }
    }

    fn subscribe(&mut self, name: String, events: mpsc::Sender<(String, Event)>) {
        // A reader begins with the records that were appended before it, of which it knows none.
        let supplies = self.sources.is_empty() && self.seen.is_none();
        if supplies {
            self.supplier = Some(name.clone());
        }
        let source = Source::open(&self.shared.peers, &name, self.request(!supplies), events);
        self.sources.insert(name, source);
        self.streak.1 = 0;
    }
}
