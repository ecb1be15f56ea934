//! Running transactions in order on a frame. Lanes and the hub both do.

use std::ops::Range;
use std::sync::{Arc, Mutex, PoisonError};

use bytes::Bytes;
use ledgerline_api::erased::{
    Frame, Front, LookUps, Progress, Slot, Span, TableId, capacity_bytes, table_of,
};
use ledgerline_protocol::codec::{Malformed, Put, Reader};
use ledgerline_protocol::limits::KEY_OVERHEAD_BYTES;
use ledgerline_protocol::{Scan, Spillable};

use super::calls;
use super::facts::Facts;
use super::opened::Opened;
use super::scoped::Scopes;
use crate::frames::{self, Watch};
use crate::guard::{Guard, Unfinished};
use crate::transaction::put_read_outcome;
use crate::{Setup, search};

/// No more frames than this are kept for their memory.
const MOST_SPARE_FRAMES: usize = 8;

/// Frames that are done with, and whose memory is warm. Together they have a quarter of the window's room.
#[derive(Clone, Default)]
pub(super) struct SpareFrames(Arc<Mutex<Vec<Frame>>>);

impl SpareFrames {
    fn take(&self, setup: &Setup) -> Frame {
        let spare = self.0.lock().unwrap_or_else(PoisonError::into_inner).pop();
        spare.unwrap_or_else(|| Frame::new(setup.application.clone()))
    }
}

/// A frame, and the reads between its events.
pub(super) struct Runner {
    /// It is taken only when the runner is dropped.
    frame: Option<Frame>,
    spares: SpareFrames,
    pub facts: Facts,
    reads: Vec<Read>,
    read_slots: Vec<Slot>,
    /// The outcomes of the reads that have run, as byte strings, and where each ends.
    read_outcomes: Vec<u8>,
    read_ends: Vec<usize>,
    /// What the reads that were answered have taken, also in earlier frames of the epoch.
    pub read_bytes: usize,
    /// What they may take before large ones are deferred.
    read_share: usize,
    /// The size of the rows that it has been given.
    pub lent_bytes: usize,
    /// And that of its events.
    pub event_bytes: usize,
    /// A frame that has held more is not used again.
    spare_bytes: usize,
    /// What the spare frames may take together, and likewise the copies of its events.
    room_bytes: usize,
    /// The piece that its frame's newest shelf stands for, and the size of all those pieces.
    shelf: Option<Spillable>,
    shelved_bytes: usize,
}

struct Read {
    /// How many events come before it.
    events: usize,
    /// `None` if it is deferred already.
    slots: Option<Range<usize>>,
    /// Its keys, if events may write them in scopes. The frame does not know their slots then.
    keys: Vec<Box<[u8]>>,
    search: Option<Box<Scan>>,
    /// Whether it is a search that may yet miss rows.
    may_miss: bool,
}

/// Some consecutive transactions' outcomes, each as a byte string.
#[derive(Default)]
pub(super) struct Outcomes {
    pub bodies: Bytes,
    /// About the bytes of their rows and outcomes.
    pub weight: u64,
    /// The digest of the rows that they changed.
    pub writes: u128,
}

impl Runner {
    pub fn new(setup: &Setup, facts: Facts, spares: &SpareFrames) -> Runner {
        let mut frame = spares.take(setup);
        frame.begin(frames::settings(setup, facts.time, facts.calendar));
        Runner {
            frame: Some(frame),
            spares: spares.clone(),
            facts,
            reads: Vec::new(),
            read_slots: Vec::new(),
            read_outcomes: Vec::new(),
            read_ends: Vec::new(),
            read_bytes: 0,
            read_share: setup.layout.limits.read_bytes,
            lent_bytes: 0,
            event_bytes: 0,
            spare_bytes: (setup.batch_share_bytes() / 4)
                .max(4 * setup.layout.limits.small_row_bytes * facts.keys),
            room_bytes: setup.settings.window_bytes / 4,
            shelf: None,
            shelved_bytes: 0,
        }
    }

    /// One for the hub. All reads of an epoch may come to it, so it has the shares of four chunks.
    pub fn for_hub(setup: &Setup, facts: Facts, spares: &SpareFrames) -> Runner {
        let mut runner = Runner::new(setup, facts, spares);
        runner.read_share = runner.read_share.saturating_mul(4);
        runner
    }

    /// Forgets its transactions and rows, but not what its reads have taken of the epoch's share.
    pub fn begin_again(&mut self, setup: &Setup) {
        let settings = *self.frame().settings();
        if !self.is_usual() {
            self.frame = Some(Frame::new(setup.application.clone()));
        }
        self.frame_mut().begin(settings);
        self.reads.clear();
        self.read_slots.clear();
        self.read_outcomes.clear();
        self.read_ends.clear();
        self.lent_bytes = 0;
        self.event_bytes = 0;
    }

    /// Whether its frame is small enough to be used again.
    fn is_usual(&self) -> bool {
        self.event_bytes.max(self.lent_bytes + self.produced_bytes()) <= self.spare_bytes
            && self.shelf.is_none()
    }

    /// What it has allocated, or keeps from being freed.
    pub fn memory_bytes(&self) -> usize {
        let reads = capacity_bytes(&self.reads) + capacity_bytes(&self.read_slots);
        let answers = self.read_outcomes.capacity() + capacity_bytes(&self.read_ends);
        self.frame().memory_bytes() + self.shelved_bytes + reads + answers
    }

    #[inline]
    pub fn frame(&self) -> &Frame {
        self.frame.as_ref().expect("a runner has a frame")
    }

    #[inline]
    pub fn frame_mut(&mut self) -> &mut Frame {
        self.frame.as_mut().expect("a runner has a frame")
    }

    /// Adds a slot.
    #[inline(always)]
    pub fn add_row(&mut self, table: TableId, row: Front) -> Slot {
        self.lent_bytes += row.len();
        self.frame_mut().add_front(table, row)
    }

    /// Fills a slot that no transaction has used yet.
    #[inline(always)]
    pub fn set_row(&mut self, slot: Slot, row: Front) {
        self.lent_bytes += row.len();
        self.frame_mut().set_front(slot, row);
    }

    /// Adds a transaction, with a slot for each of its keys.
    #[inline(always)]
    pub fn add(
        &mut self,
        transaction: Opened,
        slots: &[Slot],
        setup: &Setup,
    ) -> Result<(), Malformed> {
        let Opened::Event(head, packed) = transaction else {
            return self.add_read(transaction, slots, setup);
        };
        self.event_bytes += packed.len();
        let added = self.frame_mut().add_event(head, packed, slots.iter().copied());
        added.map_err(|_| Malformed("an event does not fit its stream or rows"))
    }

    /// The same for one that lies in `piece`. Once its events fill their room, further ones stay there.
    #[inline(always)]
    pub fn add_from(
        &mut self,
        piece: &Spillable,
        transaction: Opened,
        slots: &[Slot],
        setup: &Setup,
    ) -> Result<(), Malformed> {
        self.add(transaction, slots, setup)?;
        if self.event_bytes > self.room_bytes
            && let Opened::Event(_, packed) = transaction
        {
            self.shelve_last(piece, packed);
        }
        Ok(())
    }

    #[cold]
    fn shelve_last(&mut self, piece: &Spillable, packed: &[u8]) {
        if !self.shelf.as_ref().is_some_and(|shelf| shelf.is_same(piece)) {
            (self.shelf, self.shelved_bytes) =
                (Some(piece.clone()), self.shelved_bytes + piece.len());
            let piece = piece.clone();
            self.frame_mut().add_shelf(Box::new(move |place, out| {
                piece.slice(place).read(|bytes| out.extend_from_slice(bytes));
            }));
        }
        self.frame_mut().shelve_last(piece.start_of(packed));
    }

    #[inline(never)]
    fn add_read(
        &mut self,
        transaction: Opened,
        slots: &[Slot],
        setup: &Setup,
    ) -> Result<(), Malformed> {
        let (events, start) = (self.frame().events(), self.read_slots.len());
        let mut read =
            Read { events, slots: None, keys: Vec::new(), search: None, may_miss: false };
        match transaction {
            Opened::Event(..) | Opened::Undeclared(..) => {
                return Err(Malformed("an undeclared event was lent rows"));
            }
            Opened::Read(keys) => {
                self.read_slots.extend_from_slice(slots);
                read.slots = Some(start..self.read_slots.len());
                read.search = search::scan_of(keys, &setup.application)?.map(Box::new);
                read.may_miss = read.search.is_some();
            }
            Opened::DeferredRead => {}
        }
        if self.facts.may_have_scopes() {
            transaction.each_key(|key| {
                match read.search {
                    Some(_) => self.frame_mut().watch_table(table_of(key)),
                    None if planted!("a-read-misses-a-write-in-a-scope") => {}
                    None => read.keys.push(key.into()),
                }
                Ok(())
            })?;
        }
        self.reads.push(read);
        Ok(())
    }

    /// How many transactions it has.
    pub fn len(&self) -> usize {
        self.frame().events() + self.reads.len()
    }

    /// How many of them have run.
    pub fn ran(&self) -> usize {
        self.frame().applied() + self.read_ends.len()
    }

    /// The size of the rows and outcomes that those have made.
    pub fn produced_bytes(&self) -> usize {
        self.frame().produced_bytes() + self.read_outcomes.len()
    }

    /// Does ahead what need not wait for earlier transactions.
    pub fn prepare(&mut self, guard: &dyn Guard) -> Result<(), Unfinished> {
        let watch = Watch::new(guard, self.facts.epoch, self.facts.calendar);
        match self.frame_mut().prepare(&watch) {
            Progress::Held => Err(Unfinished::Held),
            _ => Ok(()),
        }
    }

    /// Runs transactions until `until` of them have run, they have produced more than `room_bytes`, or one
    /// misses a row in its scopes.
    pub fn run(
        &mut self,
        (until, room_bytes): (usize, usize),
        scopes: Option<&Scopes>,
        setup: &Setup,
        guard: &dyn Guard,
    ) -> Result<Progress, Unfinished> {
        let watch = Watch::new(guard, self.facts.epoch, self.facts.calendar);
        let mut progress = Progress::Done;
        while progress == Progress::Done && self.ran() < until {
            let reads = self.read_ends.len();
            let next_read = self.reads.get(reads).map_or(usize::MAX, |read| read.events);
            if self.produced_bytes() > room_bytes {
                return Ok(Progress::Full);
            } else if next_read == self.frame().applied() {
                progress = match scopes {
                    Some(scopes) => scopes.with_look_ups(|rows, _| self.read(Some(rows), setup))?,
                    None => self.read(None, setup)?,
                };
                continue;
            }
            let (events, room_bytes) =
                (next_read.min(until - reads), room_bytes - self.read_outcomes.len());
            let Some(scopes) = scopes else {
                progress = self.frame_mut().apply(events, room_bytes, None, &watch);
                continue;
            };
            progress = scopes.apply(self.frame_mut(), (events, room_bytes));
            if progress == Progress::Missed {
                let reads = reads + (reads..).take_while(|&it| self.place_of(it) < until).count();
                progress = scopes.scout(self.frame_mut(), until - reads);
            }
        }
        match scopes.filter(|it| progress == Progress::Missed && it.may_scout()) {
            Some(_) if self.defers_reads() => {}
            Some(scopes) => {
                scopes.with_look_ups(|rows, goes_on| self.scout_searches(rows, goes_on))?
            }
            None if progress == Progress::Held => return Err(Unfinished::Held),
            None => {}
        }
        Ok(progress)
    }

    /// A read's place among the transactions.
    fn place_of(&self, read: usize) -> usize {
        self.reads.get(read).map_or(usize::MAX, |it| it.events + read)
    }

    /// Tries the searches that are still to come on the rows as they are now, for what they miss.
    fn scout_searches(
        &mut self,
        rows: &dyn LookUps,
        goes_on: &dyn Fn() -> bool,
    ) -> Result<(), Malformed> {
        let frame = self.frame.as_mut().expect("a runner has a frame");
        for read in self.reads[self.read_ends.len()..].iter_mut().filter(|read| read.may_miss) {
            let Some(scan) = read.search.as_deref().filter(|_| goes_on()) else {
                break;
            };
            rows.begin_event();
            search::find(scan.clone(), &frame.view(rows))?;
            read.may_miss = rows.has_missed();
        }
        Ok(())
    }

    /// Whether the reads that were answered have taken the epoch's share, so that only small ones still are.
    pub fn defers_reads(&self) -> bool {
        self.read_bytes >= self.read_share
    }

    /// Lets the next transaction do without its rows: an event is rejected as too large, and a read deferred.
    pub fn give_up_rows(&mut self) {
        let event = self.frame().applied();
        match self.reads.get_mut(self.read_ends.len()).filter(|read| read.events == event) {
            Some(read) => read.slots = None,
            None => self.frame_mut().mark_oversized(event),
        }
    }

    /// Answers the next read, or defers it if it is large and others have taken the epoch's share.
    fn read(
        &mut self,
        looked_up: Option<&dyn LookUps>,
        setup: &Setup,
    ) -> Result<Progress, Malformed> {
        let most_bytes =
            if self.defers_reads() { setup.layout.limits.small_read_bytes() } else { usize::MAX };
        // Which rows are at hand then depends on the node's memory, and which reads are deferred must not.
        let defers_several = most_bytes < usize::MAX && calls::are_made(&setup.layout, &self.facts);
        let (frame, out) = (self.frame.as_mut().expect("it has one"), &mut self.read_outcomes);
        let (read, start) = (&mut self.reads[self.read_ends.len()], out.len());
        let changed = Vec::from_iter(read.keys.iter().map(|key| changed_row(frame, key)));
        let row = |(place, &slot): (usize, &Slot)| match changed.get(place) {
            Some(Some(row)) => (slot.0 as usize, row.as_deref()),
            _ => (slot.0 as usize, frame.value(slot)),
        };
        let bytes = |it: (usize, &Slot)| row(it).1.map_or(0, <[u8]>::len);
        let has_room =
            |slots: &&[Slot]| slots.iter().enumerate().map(bytes).sum::<usize>() <= most_bytes;
        let slots = read.slots.clone().map(|slots| &self.read_slots[slots]).filter(has_room);
        let slots =
            slots.filter(|slots| !defers_several || slots.len() <= 1 && read.search.is_none());
        match (slots, &read.search) {
            (None, _) => out.put_bytes(&[]),
            (Some(slots), None) => {
                put_read_outcome(out, slots.iter().enumerate().map(row));
                self.read_bytes += out.len() - start + slots.len() * KEY_OVERHEAD_BYTES;
            }
            (Some(_), Some(scan)) => {
                let rows = looked_up.ok_or(Malformed("a search has no scopes"))?;
                rows.begin_event();
                let outcome = search::find(Scan::clone(scan), &frame.view(rows))?;
                // Once reads are deferred, none is worth a round.
                let has_missed =
                    rows.has_missed() && !planted!("a-search-leaves-out-the-rows-that-it-missed");
                if has_missed && most_bytes == usize::MAX {
                    read.may_miss = false;
                    return Ok(Progress::Missed);
                }
                let is_answered = outcome.len() <= most_bytes && !has_missed;
                out.put_bytes(if is_answered { &outcome } else { &[] });
                self.read_bytes += outcome.len();
            }
        }
        self.read_ends.push(out.len());
        Ok(Progress::Done)
    }

    /// Appends the outcomes of all transactions that have run, and returns the digest of their writes.
    pub fn append_outcomes(&self, bodies: &mut Vec<u8>, setup: &Setup) -> u128 {
        let mut cursor = Cursor::new(self);
        (0..self.ran()).fold(0, |writes, _| writes.wrapping_add(cursor.append_next(bodies, setup)))
    }
}

/// How far a runner's outcomes have been taken.
pub(super) struct Cursor<'a> {
    runner: &'a Runner,
    events: usize,
    reads: usize,
}

impl Cursor<'_> {
    pub fn new(runner: &Runner) -> Cursor<'_> {
        Cursor { runner, events: 0, reads: 0 }
    }

    /// Appends the next transaction's outcome, and returns the digest of its writes.
    #[inline]
    fn append_next(&mut self, bodies: &mut Vec<u8>, setup: &Setup) -> u128 {
        let Cursor { runner, events, reads } = self;
        if runner.reads.get(*reads).is_some_and(|read| read.events == *events) {
            let start = reads.checked_sub(1).map_or(0, |before| runner.read_ends[before]);
            bodies.extend_from_slice(&runner.read_outcomes[start..runner.read_ends[*reads]]);
            *reads += 1;
            return 0;
        }
        *events += 1;
        frames::finish(runner.frame(), setup, *events - 1, bodies)
    }
}

/// The row of a key, if an event with a scope in its table has changed it.
fn changed_row(frame: &mut Frame, key: &[u8]) -> Option<Option<Vec<u8>>> {
    /// No stored row is empty, so that stands for one that has not changed.
    struct Unchanged;

    impl LookUps for Unchanged {
        fn get(&self, _: &[u8]) -> Option<&[u8]> {
            Some(&[])
        }

        fn scan(&self, _: &Span) -> Vec<(&[u8], &[u8])> {
            Vec::new()
        }

        fn has_missed(&self) -> bool {
            false
        }
    }
    let row = frame.view(&Unchanged).get(key).map(Vec::from);
    Some(row).filter(|row| row.as_ref().is_none_or(|row| !row.is_empty()))
}

impl Drop for Runner {
    fn drop(&mut self) {
        let is_usual = self.is_usual();
        let mut spares = self.spares.0.lock().unwrap_or_else(PoisonError::into_inner);
        let bytes: usize = spares.iter().chain(&self.frame).map(Frame::memory_bytes).sum();
        if is_usual && spares.len() < MOST_SPARE_FRAMES && bytes <= self.room_bytes {
            spares.extend(self.frame.take());
        }
    }
}

impl Outcomes {
    /// Takes the next outcome from each of these `parts` in turn. Their weight is their events' share of
    /// `all_bytes`.
    pub fn of(
        cursors: &mut [Cursor],
        parts: impl ExactSizeIterator<Item = usize>,
        (all_bytes, all_events): (usize, usize),
        setup: &Setup,
    ) -> Outcomes {
        let events = |cursors: &[Cursor]| cursors.iter().map(|cursor| cursor.events).sum::<usize>();
        let (mut bodies, mut writes) = (Vec::with_capacity(32 * parts.len()), 0_u128);
        let earlier_events = events(cursors);
        for part in parts {
            writes = writes.wrapping_add(cursors[part].append_next(&mut bodies, setup));
        }
        let count = events(cursors) - earlier_events;
        Outcomes {
            bodies: bodies.into(),
            weight: (all_bytes * count / all_events.max(1)) as u64,
            writes,
        }
    }

    pub fn into_pieces(self) -> [Bytes; 2] {
        let mut sums = self.writes.to_le_bytes().to_vec();
        sums.put_number(self.weight);
        [sums.into(), self.bodies]
    }

    pub fn from_pieces([sums, bodies]: [Bytes; 2]) -> Result<Outcomes, Malformed> {
        let mut sums = Reader(&sums);
        Ok(Outcomes { writes: sums.fixed_wide()?, weight: sums.number()?, bodies })
    }
}
