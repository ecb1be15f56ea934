//! The copies of posted requests that one replica of a lane owes an answer.
//!
//! A copy keeps its events until the order log holds its last line, and those wait oldest first in
//! their [flow](Flow). Cutting only ends a copy's turn, so giving up the batches under way gives all theirs back.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_protocol::codec::Reader;
use ledgerline_protocol::posted::Piece;
use ledgerline_protocol::source::Record;
use ledgerline_protocol::{Chunk, LaneId, Partition, Position, Post, Request, RequestKey, Ticket};

use crate::sequencer::intake::{Flow, Room};
use crate::turns::Turns;

/// About what a request takes in memory beside its events.
const OVERHEAD_BYTES: usize = 400;

/// Names one copy of a request.
pub(crate) type CopyId = (RequestKey, Ticket);

#[derive(Default)]
pub(crate) struct Pending {
    copies: BTreeMap<CopyId, Copy>,
    /// Those that still have their events, by their numbers, which count arrivals.
    queue: BTreeMap<u64, CopyId>,
    arrivals: u64,
    /// Those of which the batches under way leave something to cut.
    uncut: Turns<Flow>,
    /// For each key in those batches, its fingerprint and the lines that they hold.
    under_way: BTreeMap<RequestKey, (u128, Range<u16>)>,
    pub events: usize,
    pub bytes: usize,
    /// When the oldest request became the oldest, or some of its lines were ordered.
    pub served_at: Duration,
    /// How many batches since then had room for it.
    pub passed_over: u64,
}

struct Copy {
    request: Request,
    events: Option<Events>,
}

struct Events {
    number: u64,
    records: Bytes,
    arrived_at: Duration,
    /// The line after its last piece, and where that line begins.
    resume: (u16, usize),
}

pub(crate) fn id_of(request: &Request) -> CopyId {
    (request.key, request.ticket)
}

impl Pending {
    /// How many copies there are.
    pub fn len(&self) -> usize {
        self.copies.len()
    }

    pub fn has_events_of(&self, id: CopyId) -> bool {
        self.copies.get(&id).is_some_and(|copy| copy.events.is_some())
    }

    /// The requests of the copies with this key.
    pub fn with_key(&self, key: RequestKey) -> impl Iterator<Item = &Request> {
        self.copies_of(key).map(|copy| &copy.request)
    }

    fn copies_of(&self, key: RequestKey) -> impl Iterator<Item = &Copy> {
        let from_key = self.copies.range((key, Ticket::FIRST)..).map(|(_, copy)| copy);
        from_key.take_while(move |copy| copy.request.key == key)
    }

    /// Gives a copy the events of another with the same key and body, if one is here.
    pub fn with_events_of_twin(&self, request: Request) -> Option<Post> {
        let mut copies = self.copies_of(request.key);
        let (twin, events) = copies.find_map(|it| Some((&it.request, it.events.as_ref()?)))?;
        let is_twin =
            twin.fingerprint == request.fingerprint || planted!("a-rival-passes-for-a-copy");
        (is_twin && twin.lines == request.lines)
            .then(|| Post { request, records: events.records.clone() })
    }

    /// Adds a copy whose events are not here yet.
    pub fn push(&mut self, Post { request, records }: Post, now: Duration) {
        if self.queue.is_empty() {
            (self.served_at, self.passed_over) = (now, 0);
        }
        self.events += usize::from(request.lines);
        self.bytes += records.len() + OVERHEAD_BYTES;
        let events =
            Some(Events { number: self.arrivals, records, arrived_at: now, resume: (0, 0) });
        self.copies.insert(id_of(&request), Copy { request, events });
        self.queue.insert(self.arrivals, id_of(&request));
        self.uncut.insert(Flow::of_post(&request), self.arrivals);
        self.arrivals += 1;
    }

    /// Adds a copy that only waits for its answer, unless it is here.
    pub fn add_waiter(&mut self, request: Request) {
        self.copies.entry(id_of(&request)).or_insert(Copy { request, events: None });
    }

    /// Lets go of a copy's events. It still waits for its answer.
    pub fn drop_events(&mut self, id: CopyId, now: Duration) {
        let Some(Copy { request, events }) = self.copies.get_mut(&id) else { return };
        let left = Copy { request: *request, events: events.take() };
        self.dequeue(left, now);
    }

    pub fn remove(&mut self, id: CopyId, now: Duration) {
        self.copies.remove(&id).into_iter().for_each(|copy| self.dequeue(copy, now));
    }

    fn dequeue(&mut self, Copy { request, events }: Copy, now: Duration) {
        let Some(Events { number, records, .. }) = events else { return };
        self.queue.remove(&number);
        self.uncut.remove(Flow::of_post(&request), number);
        self.events -= usize::from(request.lines);
        self.bytes -= records.len() + OVERHEAD_BYTES;
        if self.queue.first_key_value().is_none_or(|(&oldest, _)| oldest > number) {
            (self.served_at, self.passed_over) = (now, 0);
        }
    }

    pub fn oldest(&self) -> Option<Request> {
        self.queue.values().next().map(|id| self.copies[id].request)
    }

    pub fn oldest_arrival(&self) -> Option<Duration> {
        Some(self.copies[self.queue.values().next()?].events.as_ref()?.arrived_at)
    }

    pub fn has_uncut(&self) -> bool {
        !self.uncut.is_empty()
    }

    /// The request whose turn it is, among the flows that may be served, and its number.
    pub fn next_uncut(&self, may_serve: impl Fn(Flow) -> bool) -> Option<(Request, u64)> {
        let (_, number) = self.uncut.next(may_serve)?;
        Some((self.copies[&self.queue[&number]].request, number))
    }

    /// Cuts a piece of an uncut request, of which the log holds `logged_lines`. Returns
    /// whether the batch may take more. Only a flow's first request in a batch is split, so that most
    /// requests are one piece; its last event may overfill the room.
    pub fn cut(
        &mut self,
        (number, logged_lines): (u64, u16),
        lane: LaneId,
        is_first_of_flow: bool,
        room: &mut Room,
        taken: &mut Vec<(Piece, Chunk)>,
    ) -> bool {
        let id = &self.queue[&number];
        let Some(&mut Copy { request, events: Some(ref mut queued) }) = self.copies.get_mut(id)
        else {
            panic!("a copy is queued for as long as it has its events");
        };
        let none = (request.fingerprint, logged_lines..logged_lines);
        let mut twin = self.under_way.get(&request.key);
        twin.take_if(|it| planted!("a-hedge-is-cut-beside-its-twin") && it.1.end >= request.lines);
        let (fingerprint, lines) = twin.cloned().unwrap_or(none);
        let first_line = lines.end;
        if lines.start != logged_lines {
            // Those lines belong to an earlier use of the key, which has been forgotten since.
            return false;
        }
        if fingerprint != request.fingerprint || first_line >= request.lines {
            // Another copy has the key. This one is answered or refused once that batch counts.
            self.uncut.remove(Flow::of_post(&request), number);
            return true;
        }
        let (line, start) = Some(queued.resume).filter(|it| it.0 <= first_line).unwrap_or_default();
        let start = start + measure(&queued.records[start..], first_line - line, usize::MAX).1;
        let rest = queued.records.slice(start..);
        let mut size = (request.lines - first_line, rest.len());
        let fits = usize::from(size.0) <= room.events && size.1 + Piece::BYTES <= room.bytes;
        let may_split = taken.is_empty() || is_first_of_flow && room.events > 0 && room.bytes > 0;
        if !fits && !may_split {
            return false;
        } else if !fits {
            let most_lines = usize::from(size.0).min(room.events.max(1)) as u16;
            size = measure(&rest, most_lines, room.bytes.max(1));
        }
        let (count, bytes) = size;
        queued.resume = (first_line + count, start + bytes);
        self.under_way.insert(request.key, (fingerprint, logged_lines..first_line + count));
        room.events = room.events.saturating_sub(count.into());
        room.bytes = room.bytes.saturating_sub(bytes + Piece::BYTES);
        let (partition, from) = (Partition::posted(request.stream, lane), Position::START);
        let records = rest.slice(..bytes);
        let chunk = Chunk { partition, from, to: from, count: count.into(), records };
        taken.push((Piece { first_line, count, ..Piece::whole(&request) }, chunk));
        self.uncut.charge(Flow::of_post(&request), count.into());
        if first_line + count == request.lines {
            self.uncut.remove(Flow::of_post(&request), number);
        }
        fits
    }

    pub fn handle_ordered(&mut self, piece: &Piece, now: Duration) {
        if let Some((fingerprint, lines)) = self.under_way.remove(&piece.key) {
            let rest = piece.first_line + piece.count..lines.end;
            self.under_way.extend((!rest.is_empty()).then_some((piece.key, (fingerprint, rest))));
        }
        if self.queue.values().next().is_some_and(|(key, _)| *key == piece.key) {
            (self.served_at, self.passed_over) = (now, 0);
        }
    }

    /// Undoes every cut that is not in the log, as those batches will never count.
    pub fn give_up_under_way(&mut self) {
        for (&number, id) in &self.queue {
            self.uncut.insert(Flow::of_post(&self.copies[id].request), number);
        }
        self.under_way.clear();
    }
}

/// The count and size of the first records, up to either bound. The last may go over `most_bytes`.
fn measure(records: &[u8], most_lines: u16, most_bytes: usize) -> (u16, usize) {
    let (mut reader, mut count) = (Reader(records), 0);
    while count < most_lines && records.len() - reader.0.len() < most_bytes {
        Record::read(&mut reader).expect("a request's records are checked on arrival");
        count += 1;
    }
    (count, records.len() - reader.0.len())
}
