//! A frame: some events in serial order, the rows that they use, and all that they have done.
//!
//! ```text
//! begin -> add_row, add_event -> prepare -> set_row, apply -> outcome, writes, digest, change
//! ```
//!
//! Only [`Frame::apply`] has to wait for earlier events. Rows lie in numbered [`Slot`]s, in their
//! stored form. A write never overwrites: it appends a value, and points the slot at it. So each
//! event's rows before and after stay at hand for digests and change feeds, and undoing is truncating.

mod ahead;
mod apply;
mod guard;
mod memory;
mod overlay;
mod scouts;
mod view;

use std::ops::Range;
use std::sync::{Arc, Mutex, PoisonError};

use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use self::guard::{FrameCall, FrameGuard, POISON, Ruling, Unguarded};
use self::memory::PackedEvents;
pub use self::memory::{Shelf, capacity_bytes};
pub(crate) use self::overlay::Overlay;
use self::scouts::Scouts;
use crate::erased::stream::{Runners, Work};
use crate::erased::{
    CalendarTime, Front, KEY_PREFIX_BYTES, LedgerTime, OutcomeFrame, PreparedEvent, StreamId,
    TableId, table_of,
};
use crate::values::Place;
use crate::{Application, short};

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

/// An event has an unknown stream, table or slot, or another number of slots than of keys.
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
    /// The key's place among those of its event.
    pub index: usize,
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

/// Events and their rows, applied in order. A frame may move between threads, and keeps its memory when it is reused.
pub struct Frame {
    application: Arc<Application>,
    settings: FrameSettings,
    events: Vec<Event>,
    packed: PackedEvents,
    /// The slot of each key that an event names. Those keys are the first of `work`.
    uses: Vec<Slot>,
    rows: Vec<Row>,
    work: Work,
    overlay: Overlay,
    scouts: Scouts,
    /// While scouts run, the rows as they were before each write.
    undo: Option<Vec<(Slot, Row)>>,
    outcomes: Vec<u8>,
    done: Vec<Done>,
    produced_bytes: usize,
    /// About what its events have left behind that they had only looked up, or had put and replaced.
    garbage_bytes: usize,
    expiring: TableSet,
    ordered: TableSet,
    /// Whether no write needs more than its slot to be pointed at it: it has no scopes, deadlines or feeds.
    is_plain: bool,
    /// It is never locked. It only lets other threads read the rest of the frame.
    runners: Mutex<Runners>,
}

struct Event {
    head: EventHead,
    /// Where its packed form is, on its shelf or else among the frame's own.
    packed: Range<u32>,
    shelf: u16,
    /// Where its keys end in its packed form.
    tail: u32,
    keys: Range<u32>,
    is_oversized: bool,
    prepared: Option<PreparedEvent>,
}

#[derive(Clone, Copy)]
pub(crate) struct Row {
    place: Place,
    /// Whether a deadline follows its value.
    expires: bool,
    is_changed: bool,
}

/// Where to find what an event did.
#[derive(Clone, Copy, Default)]
struct Done {
    first_key: u32,
    changes_end: u32,
    outcome_end: u32,
}

impl Frame {
    /// An empty frame. Call [`begin`](Self::begin) next.
    pub fn new(application: Arc<Application>) -> Frame {
        Frame {
            expiring: application.expiring_tables().collect(),
            ordered: application
                .tables()
                .iter()
                .filter(|table| table.is_ordered())
                .map(|table| table.id())
                .collect(),
            application,
            settings: FrameSettings::default(),
            events: Vec::new(),
            packed: PackedEvents::default(),
            uses: Vec::new(),
            rows: Vec::new(),
            work: Work::default(),
            overlay: Overlay::default(),
            scouts: Scouts::default(),
            undo: None,
            outcomes: Vec::new(),
            done: Vec::new(),
            produced_bytes: 0,
            garbage_bytes: 0,
            is_plain: false,
            runners: Mutex::default(),
        }
    }

    /// Forgets all events and rows.
    pub fn begin(&mut self, settings: FrameSettings) {
        self.settings = settings;
        self.events.clear();
        self.packed.clear();
        self.uses.clear();
        self.rows.clear();
        self.work.keys.clear();
        self.work.writes.clear();
        self.overlay.clear();
        self.scouts = Scouts::default();
        self.outcomes.clear();
        self.done.clear();
        self.produced_bytes = 0;
        self.garbage_bytes = 0;
        self.is_plain = self.expiring.is_empty() && settings.captured.is_empty();
        self.runners.get_mut().unwrap_or_else(PoisonError::into_inner).clear();
    }

    /// Adds a slot with a row as it is stored, which is with its deadline if the table expires. An
    /// expired row counts as absent. A scope needs a slot too, with no row.
    pub fn add_row(&mut self, table: TableId, stored: Option<&[u8]>) -> Slot {
        self.add_front(table, Front::of(stored))
    }

    /// The same for a row that lies in a payload.
    #[inline(always)]
    pub fn add_front(&mut self, table: TableId, stored: Front) -> Slot {
        let expires = self.expiring.contains(table);
        let place =
            self.work.writes.values.add_stored(stored, expires.then_some(self.settings.time));
        let slot = Slot(self.rows.len() as u32);
        self.rows.push(Row { place, expires, is_changed: false });
        slot
    }

    /// Adds a slot with a row that has no deadline, and has not expired.
    #[inline]
    pub fn add_value(&mut self, value: Option<&[u8]>) -> Slot {
        let place = self.work.writes.values.add(value);
        self.rows.push(Row { place, expires: false, is_changed: false });
        Slot(self.rows.len() as u32 - 1)
    }

    /// Replaces a slot's row, unless an event has written it. This is how a row is carried over from an
    /// earlier frame: `later.set_row(slot, earlier.row(its_slot))`.
    pub fn set_row(&mut self, slot: Slot, stored: Option<&[u8]>) {
        self.set_front(slot, Front::of(stored));
    }

    /// The same for a row that lies in a payload or another frame.
    #[inline(always)]
    pub fn set_front(&mut self, slot: Slot, stored: Front) {
        let row = &mut self.rows[slot.0 as usize];
        if !row.is_changed {
            let now = row.expires.then_some(self.settings.time);
            row.place = self.work.writes.values.add_stored(stored, now);
        }
    }

    /// Adds a [packed](crate::erased::Declaration::packed) event, with a slot for each of its
    /// [keys](crate::erased::PackedKeys), in their order. All events must give one key the same slot.
    /// None can be added once a frame with scopes has been prepared or applied.
    #[inline(always)]
    pub fn add_event(
        &mut self,
        head: EventHead,
        packed: &[u8],
        slots: impl IntoIterator<Item = Slot>,
    ) -> Result<(), Misfit> {
        let (first_use, extent) = (self.uses.len(), self.work.keys.extent());
        self.prefetch_room();
        self.uses.extend(slots);
        let Frame { application, overlay, work, uses, rows, ordered, is_plain, .. } = self;
        let mut last_table = 0;
        let (keys, tail) = work.keys.add_packed(packed, |key| {
            last_table = last_table.max(usize::from(table_of(key).0));
            let may_be_scope = key.len() == KEY_PREFIX_BYTES || ordered.contains(table_of(key));
            let is_scope = may_be_scope && application.is_scope(key);
            if is_scope {
                overlay.tables.insert(table_of(key));
                *is_plain = false;
            }
            is_scope
        });
        let fits = usize::from(head.stream.0) < application.streams().len()
            && keys == (first_use..uses.len())
            && (keys.is_empty() || last_table < application.tables().len())
            && uses[first_use..].iter().all(|slot| (slot.0 as usize) < rows.len())
            && !overlay.is_built;
        if !fits {
            uses.truncate(first_use);
            work.keys.truncate(extent);
            return Err(Misfit);
        }
        let start = self.packed.own.len();
        self.packed.own.extend_from_slice(packed);
        self.events.push(Event {
            head,
            packed: narrow(start..self.packed.own.len()),
            shelf: PackedEvents::NO_SHELF,
            tail: tail as u32,
            keys: narrow(keys),
            is_oversized: false,
            prepared: None,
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
        self.done.len()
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
        self.front(slot).row()
    }

    /// The same, to be copied into a payload.
    #[inline(always)]
    pub fn front(&self, slot: Slot) -> Front<'_> {
        let row = &self.rows[slot.0 as usize];
        self.work.writes.values.front(row.place, row.expires)
    }

    /// The same without any deadline, as a read gives it.
    #[inline]
    pub fn value(&self, slot: Slot) -> Option<&[u8]> {
        self.work.writes.values.get(self.rows[slot.0 as usize].place)
    }

    /// Whether an event of this frame has put or deleted a slot's row.
    #[inline]
    pub fn is_changed(&self, slot: Slot) -> bool {
        self.rows[slot.0 as usize].is_changed
    }

    /// The outcome of an event that has run.
    #[inline]
    pub fn outcome(&self, event: usize) -> OutcomeFrame<'_> {
        let place = self.before(event).outcome_end..self.done[event].outcome_end;
        OutcomeFrame(&self.outcomes[widen(&place)])
    }

    /// What an event that has run did to its rows.
    #[inline]
    pub fn writes(&self, event: usize) -> impl Iterator<Item = RowWrite<'_>> {
        let Work { keys, writes, .. } = &self.work;
        let (done, named) = (self.done[event], self.events[event].keys.len());
        let changes = &writes.all[widen(&(self.before(event).changes_end..done.changes_end))];
        let written = changes.iter().enumerate().filter(|(_, change)| change.is_written());
        written.map(move |(index, change)| RowWrite {
            index,
            key: keys.bytes_at(keys.among_all(done.first_key as usize + index)),
            before: writes.values.get(change.before),
            after: writes.values.get(change.after),
            is_named: index < named,
        })
    }

    /// The key and slot of each row that has changed in a table where some event has a scope. Every replica
    /// gives them in the same order, though their slots may differ. Among them are all that no event names:
    /// those have the slots after the ones that were added.
    pub fn changed_in_scopes(&self) -> impl Iterator<Item = (&[u8], Slot)> {
        self.overlay.changed.iter().map(|row| (self.work.keys.bytes_at(row.key), row.slot))
    }

    /// The digest of an event's writes. A receipt has the wrapping sum of these over its batch.
    #[inline]
    pub fn digest(&self, event: usize) -> u128 {
        self.prefetch_for_digests(event);
        let position = self.events[event].head.position;
        let mut sum = 0_u128;
        self.writes(event).for_each(|write| sum = sum.wrapping_add(write.digest(position)));
        sum
    }

    #[inline]
    fn before(&self, event: usize) -> Done {
        event.checked_sub(1).map_or(Done::default(), |before| self.done[before])
    }
}

impl RowWrite<'_> {
    /// It goes by the new value and the event's position, and its upper half also by the key. Receipts
    /// hold sums of these, so it never changes.
    #[inline(always)]
    pub fn digest(&self, position: u64) -> u128 {
        // Whether the old value of a row that the event has not named is known depends on the schedule.
        let is_same = match (self.before, self.after) {
            (Some(before), Some(after)) => short::are_equal(before, after),
            (before, after) => before.is_none() && after.is_none(),
        };
        if self.is_named && is_same {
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
