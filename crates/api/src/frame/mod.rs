//! A frame: some events in serial order, the rows that they use, and all that they have done.
//!
//! ```text
//! begin -> add_row, add_event -> prepare -> set_row, apply -> outcome, writes, digest, change
//! ```
//!
//! Only [`Frame::apply`] has to wait for earlier events. Rows lie in numbered [`Slot`]s, in their
//! stored form. A write never overwrites: it appends a value, and points the slot at it. So each
//! event's rows before and after stay at hand for digests and change feeds, and undoing is truncating.

mod apply;
mod guard;
mod values;

use std::ops::Range;
use std::sync::{Arc, Mutex};

use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use self::guard::{FrameCall, FrameGuard, POISON, Ruling, Unguarded};
use self::values::{Place, Values};
use crate::Application;
use crate::erased::{
    CalendarTime, Effects, LedgerTime, OutcomeFrame, PackedKeys, ParsedEvent, StreamId, TableId,
};

/// The number of one of a frame's rows. They count from 0, in the order in which they were added.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Slot(pub u32);

/// What all events of a frame have in common.
#[derive(Clone, Copy, Debug, Default)]
pub struct FrameSettings {
    /// Rows expire by this time, and their deadlines count from it.
    pub time: LedgerTime,
    /// What [`Transaction::now`](crate::Transaction::now) gives.
    pub calendar: CalendarTime,
    /// An event whose declared rows take more than this is rejected as `too_large`.
    pub transaction_bytes: usize,
    /// The tables with a change feed, which needs the row that each write replaces.
    pub captured: TableSet,
}

/// Some of an application's tables.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TableSet([u64; 4]);

impl TableSet {
    /// Whether it has this table.
    #[inline]
    pub fn contains(&self, table: TableId) -> bool {
        self.0[usize::from(table.0 / 64)] >> (table.0 % 64) & 1 == 1
    }

    /// Adds a table.
    #[inline]
    pub fn insert(&mut self, table: TableId) {
        self.0[usize::from(table.0 / 64)] |= 1 << (table.0 % 64);
    }

    /// Whether it has no table.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0 == [0; 4]
    }
}

impl FromIterator<TableId> for TableSet {
    fn from_iter<I: IntoIterator<Item = TableId>>(tables: I) -> TableSet {
        let mut set = TableSet::default();
        tables.into_iter().for_each(|table| set.insert(table));
        set
    }
}

/// Which event a packed one is.
#[derive(Clone, Copy, Debug)]
pub struct EventHead {
    /// Its stream.
    pub stream: StreamId,
    /// The `position` of its result. It seeds the digest of its writes.
    pub position: u64,
    /// The code of its source partition. Only a [guard](FrameGuard) looks at this.
    pub partition: u32,
    /// Its offset there. Likewise.
    pub offset: i64,
}

/// An event has an unknown stream or slot, or another number of slots than of keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Misfit;

/// Why [`Frame::apply`] has returned. [`Frame::applied`] says how far it got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    /// All the events that were asked for have run.
    Done,
    /// The frame has produced more than it has room for.
    Full,
    /// The next event has missed a look-up, and has left nothing behind.
    Missed,
    /// The guard has given the job up. Nothing may come of this frame.
    Held,
}

/// What one event did to one row. Neither row has a deadline.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowWrite<'a> {
    /// The stored key.
    pub key: &'a [u8],
    /// The row that it replaced. If the event has not named the key, this is known only in a
    /// [captured](FrameSettings::captured) table.
    pub before: Option<&'a [u8]>,
    /// `None` if it deleted the row.
    pub after: Option<&'a [u8]>,
    /// Whether the event has named the key, and not just a scope around it.
    pub is_named: bool,
}

/// See the [module](self). A frame may move between threads, and keeps its memory when it is reused.
pub struct Frame {
    application: Arc<Application>,
    settings: FrameSettings,
    events: Vec<Event>,
    /// The packed events, end to end.
    packed: Vec<u8>,
    /// The slot of each key of each event.
    uses: Vec<Slot>,
    rows: Vec<Row>,
    values: Values,
    writes: Vec<Write>,
    /// The stored key of each write.
    written_keys: Vec<u8>,
    outcomes: Vec<u8>,
    /// For each event that has run, where its writes and its outcome end.
    ends: Vec<(u32, u32)>,
    produced_bytes: usize,
    /// It is never locked. It only lets other threads read the rest of the frame.
    effects: Mutex<Effects>,
}

struct Event {
    head: EventHead,
    packed: Range<u32>,
    uses: Range<u32>,
    is_oversized: bool,
    parsed: Mutex<Option<ParsedEvent>>,
}

#[derive(Clone, Copy)]
struct Row {
    place: Place,
    /// Whether a deadline follows its value.
    expires: bool,
    is_changed: bool,
}

struct Write {
    key: Range<u32>,
    before: Place,
    after: Place,
    is_named: bool,
}

impl Frame {
    /// An empty frame. Call [`begin`](Self::begin) next.
    pub fn new(application: Arc<Application>) -> Frame {
        Frame {
            application,
            settings: FrameSettings::default(),
            events: Vec::new(),
            packed: Vec::new(),
            uses: Vec::new(),
            rows: Vec::new(),
            values: Values::default(),
            writes: Vec::new(),
            written_keys: Vec::new(),
            outcomes: Vec::new(),
            ends: Vec::new(),
            produced_bytes: 0,
            effects: Mutex::default(),
        }
    }

    /// Forgets all events and rows.
    pub fn begin(&mut self, settings: FrameSettings) {
        self.settings = settings;
        self.events.clear();
        self.packed.clear();
        self.uses.clear();
        self.rows.clear();
        self.values.clear();
        self.writes.clear();
        self.written_keys.clear();
        self.outcomes.clear();
        self.ends.clear();
        self.produced_bytes = 0;
    }

    /// Adds a slot with a row as it is stored, which is with its deadline if the table expires. An
    /// expired row counts as absent. A scope needs a slot too, with no row.
    #[inline]
    pub fn add_row(&mut self, table: TableId, stored: Option<&[u8]>) -> Slot {
        let schema = self.application.tables().get(usize::from(table.0));
        let expires = schema.is_some_and(|schema| schema.lifetime().is_some());
        let place = self.values.add_stored(stored, expires.then_some(self.settings.time));
        self.rows.push(Row { place, expires, is_changed: false });
        Slot(self.rows.len() as u32 - 1)
    }

    /// Replaces a slot's row, before any event has used it. This is how a row is carried over from an
    /// earlier frame: `later.set_row(slot, earlier.row(its_slot))`.
    #[inline]
    pub fn set_row(&mut self, slot: Slot, stored: Option<&[u8]>) {
        let row = &mut self.rows[slot.0 as usize];
        row.place = self.values.add_stored(stored, row.expires.then_some(self.settings.time));
    }

    /// Adds a [packed](crate::erased::Declaration::packed) event, with a slot for each of its
    /// [keys](PackedKeys), in their order. All events must give one key the same slot.
    #[inline]
    pub fn add_event(
        &mut self,
        head: EventHead,
        packed: &[u8],
        slots: impl IntoIterator<Item = Slot>,
    ) -> Result<(), Misfit> {
        let (first_use, start) = (self.uses.len(), self.packed.len());
        self.uses.extend(slots);
        let uses = &self.uses[first_use..];
        if usize::from(head.stream.0) >= self.application.streams().len()
            || uses.len() != PackedKeys(packed).count()
            || uses.iter().any(|slot| slot.0 as usize >= self.rows.len())
        {
            self.uses.truncate(first_use);
            return Err(Misfit);
        }
        self.packed.extend_from_slice(packed);
        self.events.push(Event {
            head,
            packed: narrow(start..self.packed.len()),
            uses: narrow(first_use..self.uses.len()),
            is_oversized: false,
            parsed: Mutex::default(),
        });
        Ok(())
    }

    /// Has an event rejected as if its rows were over [`FrameSettings::transaction_bytes`], so that they
    /// need not be borrowed. It still needs those of its id's outcome and of its timer.
    pub fn mark_oversized(&mut self, event: usize) {
        self.events[event].is_oversized = true;
    }

    /// What it has [begun](Self::begin) with.
    #[inline]
    pub fn settings(&self) -> &FrameSettings {
        &self.settings
    }

    /// How many events it has.
    pub fn events(&self) -> usize {
        self.events.len()
    }

    /// How many slots it has. A write to a key that no event names adds one.
    pub fn slots(&self) -> usize {
        self.rows.len()
    }

    /// How many of its events have run.
    #[inline]
    pub fn applied(&self) -> usize {
        self.ends.len()
    }

    /// The size of the outcomes, keys and rows that those have written. It is the same on every replica.
    #[inline]
    pub fn produced_bytes(&self) -> usize {
        self.produced_bytes
    }

    /// The head that an event was added with.
    #[inline]
    pub fn head(&self, event: usize) -> EventHead {
        self.events[event].head
    }

    /// A slot's row as it is to be stored, after the events that have run.
    #[inline]
    pub fn row(&self, slot: Slot) -> Option<&[u8]> {
        let row = &self.rows[slot.0 as usize];
        self.values.stored(row.place, row.expires)
    }

    /// The same without any deadline, as a read gives it.
    #[inline]
    pub fn value(&self, slot: Slot) -> Option<&[u8]> {
        self.values.get(self.rows[slot.0 as usize].place)
    }

    /// Whether an event of this frame has put or deleted a slot's row.
    #[inline]
    pub fn is_changed(&self, slot: Slot) -> bool {
        self.rows[slot.0 as usize].is_changed
    }

    /// The outcome of an event that has run.
    #[inline]
    pub fn outcome(&self, event: usize) -> OutcomeFrame<'_> {
        OutcomeFrame(&self.outcomes[self.start_of(event).1 as usize..self.ends[event].1 as usize])
    }

    /// What an event that has run did to its rows.
    #[inline]
    pub fn writes(&self, event: usize) -> impl Iterator<Item = RowWrite<'_>> {
        let writes = &self.writes[self.start_of(event).0 as usize..self.ends[event].0 as usize];
        writes.iter().map(|write| RowWrite {
            key: &self.written_keys[widen(&write.key)],
            before: self.values.get(write.before),
            after: self.values.get(write.after),
            is_named: write.is_named,
        })
    }

    /// The digest of an event's writes. A receipt has the wrapping sum of these over its batch.
    #[inline]
    pub fn digest(&self, event: usize) -> u128 {
        let position = self.events[event].head.position;
        self.writes(event).fold(0, |sum, write| sum.wrapping_add(write.digest(position)))
    }

    #[inline]
    fn start_of(&self, event: usize) -> (u32, u32) {
        event.checked_sub(1).map_or((0, 0), |before| self.ends[before])
    }
}

impl RowWrite<'_> {
    /// It goes by the new value and the event's position, and its upper half also by the key. Receipts
    /// hold sums of these, so it never changes.
    #[inline]
    pub fn digest(&self, position: u64) -> u128 {
        // Whether the old value of a row that the event has not named is known depends on the schedule.
        if self.is_named && self.before == self.after {
            return 0;
        }
        let seed = position << 1 | u64::from(self.after.is_some());
        let of_value = xxh3_64_with_seed(self.after.unwrap_or_default(), seed);
        u128::from(xxh3_64_with_seed(self.key, of_value)) << 64 | u128::from(of_value)
    }
}

#[inline]
fn narrow(range: Range<usize>) -> Range<u32> {
    range.start as u32..u32::try_from(range.end).expect("a frame holds under 4 GiB")
}

#[inline]
fn widen(range: &Range<u32>) -> Range<usize> {
    range.start as usize..range.end as usize
}
