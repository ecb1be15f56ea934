//! Running transactions in order on a frame. Lanes and the hub both do.

use std::ops::Range;
use std::sync::{Arc, Mutex, PoisonError};

use bytes::Bytes;
use ledgerline_api::erased::{EventHead, Frame, PackedKeys, Progress, Slot};
use ledgerline_protocol::LaneId;
use ledgerline_protocol::codec::{Malformed, Put, Reader};
use ledgerline_protocol::limits::KEY_OVERHEAD_BYTES;

use super::facts::Facts;
use crate::Setup;
use crate::frames::{self, Watch};
use crate::guard::{Guard, Origin, Unfinished};
use crate::transaction::{Key, Transaction, put_read_outcome};

/// No more frames than this are kept for their memory.
const MOST_SPARE_FRAMES: usize = 16;

/// A transaction that has been read as far as its keys.
#[derive(Clone, Copy)]
pub(super) enum Opened<'a> {
    Event(EventHead, &'a [u8]),
    /// Its keys.
    Read(&'a [u8]),
    DeferredRead,
}

impl<'a> Opened<'a> {
    #[inline(always)]
    pub fn read(lane: LaneId, reader: &mut Reader<'a>) -> Result<Opened<'a>, Malformed> {
        match Transaction::read(reader)? {
            Transaction::Event(stream, parcel) => {
                let mut parcel = Reader(parcel);
                let origin = Origin::read(stream, &mut parcel)?;
                Ok(Opened::Event(frames::head(lane, origin), parcel.0))
            }
            Transaction::Read(keys) => Ok(Opened::Read(keys)),
            Transaction::DeferredRead => Ok(Opened::DeferredRead),
            Transaction::Undeclared(..) => Err(Malformed("an undeclared event was lent rows")),
        }
    }

    /// Gives `each` its keys, in their order.
    #[inline(always)]
    pub fn each_key(
        self,
        mut each: impl FnMut(&'a [u8]) -> Result<(), Malformed>,
    ) -> Result<(), Malformed> {
        match self {
            Opened::Event(_, packed) => PackedKeys(packed).try_for_each(|(key, _)| {
                let is_sound = ledgerline_protocol::codec::is_stored_key(key);
                if is_sound { each(key) } else { Err(Malformed("a key has no table and slot")) }
            }),
            Opened::Read(keys) => {
                let mut keys = Reader(keys);
                (0..keys.count()?).try_for_each(|_| each(Key::read(&mut keys)?.bytes))
            }
            Opened::DeferredRead => Ok(()),
        }
    }
}

/// Frames that are done with, and whose memory is warm.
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
    /// The size of the rows that it has been given.
    pub lent_bytes: usize,
    /// A frame that has held more is not used again.
    spare_bytes: usize,
}

struct Read {
    /// How many events come before it.
    events: usize,
    /// `None` if it is deferred already.
    slots: Option<Range<usize>>,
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
            lent_bytes: 0,
            spare_bytes: setup.batch_share_bytes() / 2,
        }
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
    #[inline]
    pub fn add_row(&mut self, table: ledgerline_api::erased::TableId, row: Option<&[u8]>) -> Slot {
        self.lent_bytes += row.map_or(0, <[u8]>::len);
        self.frame_mut().add_row(table, row)
    }

    /// Fills a slot that no transaction has used yet.
    #[inline]
    pub fn set_row(&mut self, slot: Slot, row: Option<&[u8]>) {
        self.lent_bytes += row.map_or(0, <[u8]>::len);
        self.frame_mut().set_row(slot, row);
    }

    /// Adds a transaction, with a slot for each of its keys.
    #[inline]
    pub fn add(&mut self, transaction: Opened, slots: &[Slot]) -> Result<(), Malformed> {
        let (events, start) = (self.frame().events(), self.read_slots.len());
        match transaction {
            Opened::Event(head, packed) => {
                let added = self.frame_mut().add_event(head, packed, slots.iter().copied());
                return added.map_err(|_| Malformed("an event does not fit its stream or rows"));
            }
            Opened::Read(_) => {
                self.read_slots.extend_from_slice(slots);
                self.reads.push(Read { events, slots: Some(start..self.read_slots.len()) });
            }
            Opened::DeferredRead => self.reads.push(Read { events, slots: None }),
        }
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

    /// Runs transactions until `until` of them have run, or they have produced more than `room_bytes`.
    pub fn run(
        &mut self,
        (until, room_bytes): (usize, usize),
        setup: &Setup,
        guard: &dyn Guard,
    ) -> Result<Progress, Unfinished> {
        let watch = Watch::new(guard, self.facts.epoch, self.facts.calendar);
        while self.ran() < until {
            if self.produced_bytes() > room_bytes {
                return Ok(Progress::Full);
            }
            let reads = self.read_ends.len();
            let next_read = self.reads.get(reads).map_or(usize::MAX, |read| read.events);
            if next_read == self.frame().applied() {
                self.read(setup);
                continue;
            }
            let (until, room_bytes) = (until - reads, room_bytes - self.read_outcomes.len());
            match self.frame_mut().apply(until.min(next_read), room_bytes, None, &watch) {
                Progress::Held => return Err(Unfinished::Held),
                Progress::Done => {}
                stopped => return Ok(stopped),
            }
        }
        Ok(Progress::Done)
    }

    /// Whether the reads that were answered have taken the epoch's share, so that only small ones still are.
    pub fn defers_reads(&self, setup: &Setup) -> bool {
        self.read_bytes >= setup.layout.limits.read_bytes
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
    fn read(&mut self, setup @ Setup { layout, .. }: &Setup) {
        let defers_reads = self.defers_reads(setup);
        let (frame, out) = (self.frame.as_ref().expect("it has one"), &mut self.read_outcomes);
        let slots = self.reads[self.read_ends.len()].slots.clone().map(|it| &self.read_slots[it]);
        let bytes = |slot: &Slot| frame.value(*slot).map_or(0, <[u8]>::len);
        let has_room = |slots: &&[Slot]| {
            !defers_reads
                || slots.iter().map(bytes).sum::<usize>() <= layout.limits.small_read_bytes()
        };
        match slots.filter(has_room) {
            Some(slots) => {
                let start = out.len();
                put_read_outcome(out, slots.iter().map(|&it| (it.0 as usize, frame.value(it))));
                self.read_bytes += out.len() - start + slots.len() * KEY_OVERHEAD_BYTES;
            }
            None => out.put_bytes(&[]),
        }
        self.read_ends.push(out.len());
    }

    /// The outcomes of some transactions that have run.
    pub fn outcomes(&self, transactions: Range<usize>, setup: &Setup) -> Outcomes {
        let frame = self.frame();
        let place_of = |read: usize| self.reads.get(read).map_or(usize::MAX, |it| it.events + read);
        let mut read = (0..).take_while(|&read| place_of(read) < transactions.start).count();
        let (mut bodies, mut writes) = (Vec::with_capacity(32 * transactions.len()), 0u128);
        let mut events = 0;
        for place in transactions {
            if place == place_of(read) {
                let start = read.checked_sub(1).map_or(0, |before| self.read_ends[before]);
                bodies.extend_from_slice(&self.read_outcomes[start..self.read_ends[read]]);
                read += 1;
            } else {
                writes =
                    writes.wrapping_add(frames::finish(frame, setup, place - read, &mut bodies));
                events += 1;
            }
        }
        let all_bytes = (self.lent_bytes + frame.produced_bytes()) as u64;
        let weight = all_bytes * events / frame.applied().max(1) as u64;
        Outcomes { bodies: bodies.into(), weight, writes }
    }
}

impl Drop for Runner {
    fn drop(&mut self) {
        let is_usual = self.lent_bytes + self.produced_bytes() <= self.spare_bytes;
        let mut spares = self.spares.0.lock().unwrap_or_else(PoisonError::into_inner);
        if is_usual && spares.len() < MOST_SPARE_FRAMES {
            spares.extend(self.frame.take());
        }
    }
}

impl Outcomes {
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
