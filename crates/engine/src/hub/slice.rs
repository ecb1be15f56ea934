//! A slice: some of the hub's transactions in one frame, and where its rows belong.
//!
//! Nearly every epoch is one slice, whose rows have come by their cells. Later ones name theirs by key.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use hashbrown::HashTable;
use ledgerline_api::erased::{Declaration, Slot, slot_of, table_of};
use ledgerline_protocol::codec::{Malformed, Put, Reader};
use ledgerline_protocol::{LaneId, range_of_slot};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::cells::{Cell, LateReturn, Mention, NO_SUCH_CELL, Source, Supplied};
use super::runner::{Opened, Runner};
use crate::Setup;
use crate::schemas::undeclared::ReceivedSchemas;
use crate::sequencer::events::declare_again;
use crate::transaction::Transaction;

const NO_SLOT: Slot = Slot(u32::MAX);
/// A later slice ends at about this many keys.
const KEYS_PER_SLICE: usize = 1 << 16;

/// All transactions that the hub has been passed in an epoch, in their serial order.
#[derive(Default)]
pub(super) struct Work {
    pieces: Vec<(LaneId, Bytes)>,
    /// Each transaction's piece, and where it starts there.
    places: Vec<(u32, u32)>,
    /// The lanes that have any, each with its own.
    pub lanes: Vec<(LaneId, Range<usize>)>,
    schemas: ReceivedSchemas,
}

impl Work {
    pub fn len(&self) -> usize {
        self.places.len()
    }

    /// Finds the transactions in the lanes' pieces. It gives `each` of them, with the reader of its mentions.
    #[inline(always)]
    pub fn read(
        pieces: Vec<(LaneId, Bytes)>,
        mut each: impl FnMut(Opened, &mut Reader) -> Result<(), Malformed>,
    ) -> Result<Work, Malformed> {
        let mut work = Work::default();
        for (index, (lane, piece)) in (0..).zip(&pieces) {
            let (mut reader, first) = (Reader(piece), work.len());
            while !reader.is_empty() {
                work.places.push((index, (piece.len() - reader.0.len()) as u32));
                each(Opened::read(*lane, &mut reader)?, &mut reader)?;
            }
            let end = work.len();
            match work.lanes.last_mut().filter(|(last, _)| last == lane) {
                Some((_, own)) => own.end = end,
                None => work.lanes.extend((first < end).then_some((*lane, first..end))),
            }
        }
        Ok(Work { pieces, ..work })
    }

    /// A transaction's lane, and bytes that begin with it.
    fn get(&self, transaction: usize) -> (LaneId, Bytes) {
        let (piece, start) = self.places[transaction];
        let (lane, piece) = &self.pieces[piece as usize];
        (*lane, piece.slice(start as usize..))
    }
}

pub(super) struct Slice {
    /// How many of the epoch's transactions earlier slices have run.
    pub first: usize,
    pub runner: Runner,
    /// The slot of each key of each transaction, and where each transaction's end.
    uses: Vec<Slot>,
    use_ends: Vec<u32>,
    /// The slots that are yet to get their rows. It is only as long as it needs to be.
    missing: Vec<bool>,
    pub missing_count: usize,
    homes: Homes,
}

/// What each slot stands for.
enum Homes {
    Cells {
        of_slot: Vec<(u16, Cell)>,
        /// The slots of all ranges' cells, and where each range's begin and the last one's end.
        slots: Vec<Slot>,
        starts: Vec<usize>,
    },
    /// Such a slice also has its own copy of each transaction, since some were not declared before.
    Keys { keys: Vec<Bytes>, transactions: Vec<(LaneId, Bytes)> },
}

/// A slot whose row is as the hub left a cell in an earlier epoch.
pub(super) struct Carried {
    pub slot: Slot,
    pub epochs_ago: u8,
    pub range: u16,
    pub cell: Cell,
}

impl Slice {
    /// An epoch's first slice. It has all of the lanes' work, and a supply from each range.
    pub fn load(
        setup: &Setup,
        mut runner: Runner,
        pieces: Vec<(LaneId, Bytes)>,
        supplies: &[Bytes],
    ) -> Result<(Slice, Work, Vec<Carried>), Malformed> {
        let (mut slots, mut starts, mut of_slot) = (Vec::new(), vec![0], Vec::new());
        let (mut carried, mut withheld) = (Vec::new(), Vec::new());
        let most_cells = runner.facts.keys;
        slots.reserve(most_cells);
        of_slot.reserve(most_cells);
        for (range, supply) in (0..).zip(supplies) {
            let (mut reader, start) = (Reader(supply), slots.len());
            let end = start.checked_add(reader.number()?).filter(|&end| end <= most_cells);
            slots.resize(end.ok_or(NO_SUCH_CELL)?, NO_SLOT);
            starts.push(slots.len());
            while !reader.is_empty() {
                let Supplied { cell, table, source } = Supplied::read(&mut reader)?;
                let slot =
                    runner.add_row(table, if let Source::Here(row) = source { row } else { None });
                *slots[start..].get_mut(cell as usize).ok_or(NO_SUCH_CELL)? = slot;
                of_slot.push((range, cell));
                match source {
                    Source::Here(_) => {}
                    Source::Kept { epochs_ago, cell } => {
                        carried.push(Carried { slot, epochs_ago, range, cell });
                    }
                    Source::Withheld => withheld.push(slot),
                }
            }
        }
        let (mut uses, mut use_ends) = (Vec::with_capacity(most_cells), Vec::new());
        let work = Work::read(pieces, |transaction, reader| {
            let first_use = uses.len();
            transaction.each_key(|key| {
                let Mention { cell, row } = Mention::read(reader)?;
                let range = range_of_slot(slot_of(key), supplies.len() as u16).0;
                let cells = starts[usize::from(range)]..starts[usize::from(range) + 1];
                let slot = slots[cells].get_mut(cell as usize).ok_or(NO_SUCH_CELL)?;
                if *slot == NO_SLOT {
                    *slot = runner.add_row(table_of(key), row.ok_or(NO_SUCH_CELL)?);
                    of_slot.push((range, cell));
                }
                uses.push(*slot);
                Ok(())
            })?;
            use_ends.push(uses.len() as u32);
            runner.add(transaction, &uses[first_use..], setup)
        })?;
        let homes = Homes::Cells { of_slot, slots, starts };
        let mut slice = Slice {
            first: 0,
            runner,
            uses,
            use_ends,
            missing: Vec::new(),
            missing_count: 0,
            homes,
        };
        withheld.into_iter().for_each(|slot| slice.note_missing(slot));
        Ok((slice, work, carried))
    }

    /// A slice that names its rows by key, of at least the first of these transactions. All its rows are missing.
    pub fn cut(
        setup: &Setup,
        mut runner: Runner,
        work: &mut Work,
        numbers: Range<usize>,
    ) -> Result<Slice, Malformed> {
        let (mut keys, mut index) = (Vec::<Bytes>::new(), HashTable::<Slot>::new());
        let (mut uses, mut use_ends, first) = (Vec::new(), Vec::new(), numbers.start);
        let (mut transactions, mut declaration, mut declared_bytes) =
            (Vec::new(), Declaration::default(), 0);
        let hash = |key: &[u8]| xxh3_64_with_seed(key, setup.ledger);
        for number in numbers {
            let (lane, mut bytes) = work.get(number);
            if let Opened::Undeclared(stream, record) = Opened::read(lane, &mut Reader(&bytes))? {
                let (mut parcel, mut declared) = (Vec::new(), Vec::new());
                declare_again(
                    setup,
                    (stream, record),
                    (lane, &mut work.schemas),
                    &mut declaration,
                    &mut parcel,
                )?;
                Transaction::Event(stream, &parcel).write(&mut declared);
                declared_bytes += declared.len();
                bytes = declared.into();
            }
            let (transaction, first_use) = (Opened::read(lane, &mut Reader(&bytes))?, uses.len());
            transaction.each_key(|key| {
                let key_of = |slot: &Slot| &keys[slot.0 as usize][..];
                let entry = index.entry(hash(key), |it| key_of(it) == key, |it| hash(key_of(it)));
                let slot = *entry.or_insert_with(|| runner.add_row(table_of(key), None)).get();
                if slot.0 as usize == keys.len() {
                    keys.push(bytes.slice_ref(key));
                }
                uses.push(slot);
                Ok(())
            })?;
            runner.add(transaction, &uses[first_use..], setup)?;
            use_ends.push(uses.len() as u32);
            transactions.push((lane, bytes));
            if uses.len() >= KEYS_PER_SLICE || declared_bytes > setup.layout.limits.slice_bytes {
                break;
            }
        }
        let missing = Vec::from_iter(keys.iter().map(|key| !setup.application.is_scope(key)));
        let missing_count = missing.iter().filter(|&&is_missing| is_missing).count();
        let homes = Homes::Keys { keys, transactions };
        Ok(Slice { first, runner, uses, use_ends, missing, missing_count, homes })
    }

    /// One of its transactions.
    pub fn open<'a>(&'a self, transaction: usize, work: &'a Work) -> Result<Opened<'a>, Malformed> {
        let (lane, bytes) = match &self.homes {
            Homes::Keys { transactions, .. } => {
                (transactions[transaction].0, &transactions[transaction].1[..])
            }
            Homes::Cells { .. } => {
                let (piece, start) = work.places[transaction];
                let (lane, piece) = &work.pieces[piece as usize];
                (*lane, &piece[start as usize..])
            }
        };
        Opened::read(lane, &mut Reader(bytes))
    }

    /// Whether it has the newest row of each of its epoch's shared and passed cells.
    pub fn has_all_cells(&self) -> bool {
        matches!(self.homes, Homes::Cells { .. }) && self.missing_count == 0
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

    /// Gives a missing slot its row.
    pub fn fill(&mut self, slot: Slot, row: Option<&[u8]>) {
        self.runner.set_row(slot, row);
        self.missing[slot.0 as usize] = false;
        self.missing_count -= 1;
    }

    /// Fills those of the `carried` slots whose epochs are among the `kept` slices, and leaves the others.
    pub fn carry(
        &mut self,
        carried: &mut Vec<Carried>,
        kept: &[Arc<Slice>],
    ) -> Result<(), Malformed> {
        let mut by_age = [None; 1 << u8::BITS];
        for slice in kept {
            let age = self.runner.facts.epoch.0 - slice.runner.facts.epoch.0;
            by_age.get_mut(age as usize).into_iter().for_each(|place| *place = Some(&**slice));
        }
        let is_here = |it: &mut Carried| by_age[usize::from(it.epochs_ago)].is_some();
        // Finding all rows first lets their loads from memory overlap.
        let mut rows = Vec::with_capacity(carried.len());
        for Carried { slot, epochs_ago, range, cell } in carried.extract_if(.., is_here) {
            let earlier: &Slice = by_age[usize::from(epochs_ago)].expect("it is here");
            rows.push((slot, earlier.row_of(range, cell)?));
        }
        rows.into_iter().for_each(|(slot, row)| self.runner.set_row(slot, row));
        Ok(())
    }

    /// The row that an epoch's only slice has left in a cell.
    #[inline]
    fn row_of(&self, range: u16, cell: Cell) -> Result<Option<&[u8]>, Malformed> {
        let Homes::Cells { slots, starts, .. } = &self.homes else { return Err(NO_SUCH_CELL) };
        let cells = starts[usize::from(range)]..starts[usize::from(range) + 1];
        let slot = slots[cells].get(cell as usize).filter(|&&slot| slot != NO_SLOT);
        Ok(self.runner.frame().row(*slot.ok_or(NO_SUCH_CELL)?))
    }

    /// The rows that it has changed, for each range.
    pub fn returns(&self, Setup { layout, .. }: &Setup) -> Vec<LateReturn<Vec<u8>>> {
        let mut returns = vec![LateReturn::<Vec<u8>>::default(); layout.ranges().into()];
        let frame = self.runner.frame();
        let changed = |(slot, _): &(Slot, _)| frame.is_changed(*slot);
        let (mut by_key, named_slots) = match &self.homes {
            Homes::Cells { of_slot, .. } => {
                let usual_bytes = frame.produced_bytes() / 2 / returns.len();
                returns.iter_mut().for_each(|late| late.by_cell.reserve(usual_bytes));
                for (slot, &(range, cell)) in (0..).map(Slot).zip(of_slot).filter(changed) {
                    let out = &mut returns[usize::from(range)].by_cell;
                    out.put_number(cell.into());
                    out.put_optional(frame.row(slot));
                }
                (Vec::new(), of_slot.len())
            }
            Homes::Keys { keys, .. } => {
                let all = keys.iter().map(|key| &key[..]).zip((0..).map(Slot));
                (all.filter(|&(_, slot)| frame.is_changed(slot)).collect(), keys.len())
            }
        };
        let in_scopes = frame.changed_in_scopes().into_iter();
        by_key.extend(in_scopes.filter(|(_, slot)| slot.0 as usize >= named_slots));
        for (key, slot) in by_key {
            let out = &mut returns[usize::from(layout.range_of(key).0)].by_key;
            out.put_bytes(key);
            out.put_optional(frame.row(slot));
        }
        returns
    }
}
