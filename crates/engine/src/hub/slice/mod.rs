//! A slice: some of the hub's transactions in a frame, and where its rows belong.
//!
//! Nearly every epoch is one slice, whose rows have come by their cells. That may have several
//! [parts](super::parts). Later slices name their rows by key.

mod carrying;
mod kept;
mod loading;

use std::ops::Range;

use ledgerline_api::erased::{Frame, Front, Slot, capacity_bytes};
use ledgerline_protocol::LaneId;
use ledgerline_protocol::codec::{Malformed, Put, Reader};

pub(super) use self::carrying::{Carried, Carrier};
pub(super) use self::kept::Kept;
use super::cells::{Kind, LateReturn, Mention};
use super::facts::Facts;
use super::opened::Opened;
use super::runner::{Cursor, Outcomes, Runner};
use super::work::{CellNumbers, Work};
use crate::Setup;

pub(super) struct Slice {
    pub facts: Facts,
    /// How many of the epoch's transactions earlier slices have run.
    pub first: usize,
    /// One for each part, and the part of each transaction if there are several.
    pub runners: Vec<Runner>,
    part_of: Vec<u8>,
    /// The slot of each key of each transaction, and where each transaction's end.
    uses: Vec<Slot>,
    use_ends: Vec<u32>,
    /// The slots that are yet to get their rows. It is only as long as it needs to be.
    missing: Vec<bool>,
    pub missing_count: usize,
    /// The slots to fill from earlier epochs.
    pub carried: Vec<Carried>,
    /// The size of the rows that it has been sent.
    lent_bytes: usize,
    /// The slots after so many are of rows that no transaction names.
    named_slots: usize,
    homes: Homes,
}

/// What each slot stands for.
enum Homes {
    Cells(CellNumbers, Vec<Place>),
    Keys {
        keys: SlotKeys,
        /// Each transaction that its lane had not declared. It is empty for the others.
        declared_again: Vec<Box<[u8]>>,
    },
}

/// The key of each slot, end to end.
#[derive(Default)]
struct SlotKeys {
    bytes: Vec<u8>,
    ends: Vec<usize>,
}

impl SlotKeys {
    fn len(&self) -> usize {
        self.ends.len()
    }

    fn push(&mut self, key: &[u8]) {
        self.bytes.extend_from_slice(key);
        self.ends.push(self.bytes.len());
    }

    fn get(&self, Slot(slot): Slot) -> &[u8] {
        let start = slot.checked_sub(1).map_or(0, |before| self.ends[before as usize]);
        &self.bytes[start..self.ends[slot as usize]]
    }

    fn iter(&self) -> impl Iterator<Item = &[u8]> {
        (0..self.len() as u32).map(|slot| self.get(Slot(slot)))
    }
}

/// A part in the upper bits, and a slot there. For a row that every part has, it is an index among those.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Place(u32);

impl Place {
    const NOWHERE: Place = Place(u32::MAX);
    const SLOT_BITS: u32 = 29;

    #[inline]
    fn new(part: u8, Slot(slot): Slot) -> Place {
        assert!(slot >> Place::SLOT_BITS == 0, "an epoch has fewer keys");
        Place(u32::from(part) << Place::SLOT_BITS | slot)
    }

    #[inline]
    fn split(self) -> (usize, Slot) {
        ((self.0 >> Place::SLOT_BITS) as usize, Slot(self.0 & ((1 << Place::SLOT_BITS) - 1)))
    }
}

impl Slice {
    /// One of its transactions.
    pub fn open<'a>(&'a self, transaction: usize, work: &'a Work) -> Result<Opened<'a>, Malformed> {
        let number = self.first + transaction;
        match &self.homes {
            Homes::Keys { declared_again, .. } if !declared_again[transaction].is_empty() => {
                let (lane, ..) = work.find(number);
                Opened::read(lane, &mut Reader(&declared_again[transaction]))
            }
            _ => work.open(number),
        }
    }

    /// What an epoch's first slice has allocated, or keeps from being freed.
    fn memory_bytes(&self) -> usize {
        let frames: usize = self.runners.iter().map(Runner::memory_bytes).sum();
        let places = match &self.homes {
            Homes::Cells(_, places) => capacity_bytes(places),
            Homes::Keys { .. } => 0,
        };
        let uses = capacity_bytes(&self.uses) + capacity_bytes(&self.use_ends);
        frames + places + uses + self.part_of.capacity() + self.missing.capacity()
    }

    /// How many of its transactions have run.
    pub fn ran(&self) -> usize {
        self.runners.iter().map(Runner::ran).sum()
    }

    /// Whether it has the newest row of each of its epoch's shared and passed cells, and is small enough to keep.
    pub fn is_kept(&self, Setup { layout, .. }: &Setup) -> bool {
        let produced_bytes: usize = self.runners.iter().map(Runner::produced_bytes).sum();
        let event_bytes: usize = self.runners.iter().map(|runner| runner.event_bytes).sum();
        let most_bytes = layout.limits.kept_bytes(self.keys(), 1);
        matches!(self.homes, Homes::Cells(..))
            && self.missing_count == 0
            && self.lent_bytes + produced_bytes <= most_bytes
            && event_bytes <= most_bytes.max(layout.limits.slice_bytes)
    }

    /// How many keys its transactions declare.
    pub fn keys(&self) -> usize {
        self.uses.len()
    }

    /// The slots of one of its transactions.
    pub fn slots_of(&self, transaction: usize) -> &[Slot] {
        let start = transaction.checked_sub(1).map_or(0, |before| self.use_ends[before]);
        &self.uses[start as usize..self.use_ends[transaction] as usize]
    }

    pub fn is_missing(&self, slot: Slot) -> bool {
        self.missing.get(slot.0 as usize) == Some(&true)
    }

    pub fn note_missing(&mut self, slot: Slot) {
        self.missing.resize(self.missing.len().max(slot.0 as usize + 1), false);
        self.missing[slot.0 as usize] = true;
        self.missing_count += 1;
    }

    /// Gives the first few of these missing slots the rows that a round has brought.
    pub fn fill(&mut self, slots: &[Slot], mut rows: Reader) -> Result<(), Malformed> {
        const SLOTS_AHEAD: usize = 16;
        for (index, &slot) in slots.iter().enumerate() {
            if rows.is_empty() {
                break;
            }
            if let Some(&later) = slots.get(index + SLOTS_AHEAD) {
                self.runners[0].frame().prefetch_slot(later);
            }
            let all = rows.0;
            let bytes = rows.optional()?.map_or(0, <[u8]>::len);
            let row = Front::new(&all[all.len() - rows.0.len() - bytes..], bytes);
            self.runners[0].set_row(slot, row.expect("the row was just read"));
            self.lent_bytes += bytes;
            self.missing[slot.0 as usize] = false;
            self.missing_count -= 1;
        }
        rows.is_empty().then_some(()).ok_or(Malformed("the hub was given too many rows"))
    }

    /// The outcomes of its transactions that have run, by lane, each with whether the lane has more.
    pub fn outcomes(
        &self,
        lanes: &[(LaneId, Range<usize>)],
        setup: &Setup,
    ) -> Vec<(LaneId, Outcomes, bool)> {
        let (first, end) = (self.first, self.first + self.ran());
        let frames = || self.runners.iter().map(Runner::frame);
        let all_bytes = self.lent_bytes + frames().map(|it| it.produced_bytes()).sum::<usize>();
        let all_events = frames().map(|it| it.applied()).sum();
        let mut cursors = Vec::from_iter(self.runners.iter().map(Cursor::new));
        let lanes = lanes.iter().filter(|(_, own)| own.start < end && own.end > first);
        let of_lane = |(lane, own): &(LaneId, Range<usize>)| {
            let ran = own.start.max(first) - first..own.end.min(end) - first;
            let parts = ran.map(|it| self.part_of.get(it).map_or(0, |&part| part.into()));
            (
                *lane,
                Outcomes::of(&mut cursors, parts, (all_bytes, all_events), setup),
                own.end > end,
            )
        };
        lanes.map(of_lane).collect()
    }

    /// The rows that it has changed, for each range.
    pub fn returns(&self, setup @ Setup { layout, .. }: &Setup) -> Vec<LateReturn<Vec<u8>>> {
        let mut returns = vec![LateReturn::<Vec<u8>>::default(); layout.ranges().into()];
        let frames = Vec::from_iter(self.runners.iter().map(Runner::frame));
        let mut by_key = Vec::new();
        match &self.homes {
            Homes::Cells(cells, places) => {
                let bytes: usize = frames.iter().map(|frame| frame.produced_bytes()).sum();
                let usual_bytes = bytes * 2 / 3 / returns.len();
                for (range, LateReturn { by_cell, .. }) in returns.iter_mut().enumerate() {
                    by_cell.reserve(usual_bytes);
                    return_cells(&places[cells.of_range(range)], &frames, by_cell);
                }
            }
            Homes::Keys { keys, .. } => {
                let all = keys.iter().zip((0..).map(Slot));
                by_key.extend(all.filter(|&(_, slot)| frames[0].is_changed(slot)));
            }
        }
        let in_scopes = frames[0].changed_in_scopes();
        let unnamed = in_scopes.filter(|(_, slot)| slot.0 as usize >= self.named_slots);
        by_key.extend(unnamed);
        let range_of = |key| usize::from(layout.range_of(key).0);
        // A buffer that grows by doubling would take three times a huge event's rows.
        if setup.is_huge(frames[0].produced_bytes()) {
            let mut sizes = vec![0; returns.len()];
            for &(key, slot) in &by_key {
                sizes[range_of(key)] += key.len() + frames[0].front(slot).len() + size_of::<u64>();
            }
            returns.iter_mut().zip(sizes).for_each(|(late, size)| late.by_key.reserve_exact(size));
        }
        for (key, slot) in by_key {
            let out = &mut returns[range_of(key)].by_key;
            out.put_bytes(key);
            out.put_optional(frames[0].row(slot));
        }
        returns
    }
}

/// Appends a mention of each of a range's cells whose row has changed.
fn return_cells(places: &[Place], frames: &[&Frame], out: &mut Vec<u8>) {
    const BURST_CELLS: usize = 128;
    let mut burst = [(0, Place::NOWHERE); BURST_CELLS];
    for (first, places) in (0..).step_by(BURST_CELLS).zip(places.chunks(BURST_CELLS)) {
        let mut count = 0;
        for (cell, &place) in (first..).zip(places) {
            burst[count] = (cell, place);
            count += usize::from(place.split().0 < frames.len());
        }
        let rows = burst[..count].iter().map(|&(cell, place)| {
            let (part, slot) = place.split();
            (cell, frames[part], slot)
        });
        rows.clone().for_each(|(_, frame, slot)| frame.prefetch_slot(slot));
        rows.clone().for_each(|(_, frame, slot)| frame.prefetch_row(slot));
        for (cell, frame, slot) in rows.filter(|&(_, frame, slot)| frame.is_changed(slot)) {
            Mention { kind: Kind::Own, cell, row: frame.front(slot) }.write(out);
        }
    }
}
