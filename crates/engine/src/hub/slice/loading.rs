//! Making a slice: an epoch's first from what the lanes and owners have sent, and any other by its keys.

use std::ops::Range;

use bytes::Bytes;
use hashbrown::HashTable;
use ledgerline_api::erased::{Declaration, Front, Slot, TableId, prefetch_all, table_of};
use ledgerline_protocol::codec::{Malformed, Reader};
use ledgerline_protocol::{LaneId, Spillable};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Carried, Homes, Place, Slice, SlotKeys};
use crate::Setup;
use crate::hub::cells::{Kind, Mention, NO_SUCH_CELL, Source, Supplied};
use crate::hub::facts::Facts;
use crate::hub::opened::Opened;
use crate::hub::parts::{EVERY_PART, MOST_PARTS, Parting};
use crate::hub::runner::{Runner, SpareFrames};
use crate::hub::work::{CellNumbers, Work};
use crate::sequencer::events::declare_again;
use crate::transaction::Transaction;

/// A later slice ends at about this many keys.
const KEYS_PER_SLICE: usize = 1 << 16;

/// The frames of an epoch's first slice, while they are given their rows.
struct Loading {
    runners: Vec<Runner>,
    parting: Parting,
    /// For each cell.
    places: Vec<Place>,
    /// The slots of the rows that every part has.
    common: Vec<[Slot; MOST_PARTS]>,
    lent_bytes: usize,
}

impl Loading {
    #[inline(always)]
    fn add_row(&mut self, (cell, part): (usize, u8), table: TableId, row: Front) -> Slot {
        self.lent_bytes += row.len();
        let slot = match self.runners.get_mut(usize::from(part)) {
            Some(runner) => runner.add_row(table, row),
            None => {
                let mut added = self.runners.iter_mut().map(|runner| runner.add_row(table, row));
                self.common.push(std::array::from_fn(|_| added.next().unwrap_or(Slot(0))));
                Slot(self.common.len() as u32 - 1)
            }
        };
        self.places[cell] = Place::new(part, slot);
        slot
    }

    /// A cell's slot in a part that has it.
    #[inline]
    fn slot(&self, cell: usize, part: usize) -> Slot {
        let (own, slot) = self.places[cell].split();
        if own == usize::from(EVERY_PART) { self.common[slot.0 as usize][part] } else { slot }
    }

    fn parts_with(&self, cell: usize) -> Range<usize> {
        match self.parting.of_cell(cell) {
            EVERY_PART => 0..self.runners.len(),
            part => usize::from(part)..usize::from(part) + 1,
        }
    }
}

impl Slice {
    /// An epoch's first slice. It has all of the lanes' work, and a supply from each range.
    pub fn load(
        (setup, spares): (&Setup, &SpareFrames),
        (facts, may_part): (Facts, bool),
        pieces: Vec<(LaneId, Spillable)>,
        supplies: &[Bytes],
    ) -> Result<(Slice, Work), Malformed> {
        let cells = CellNumbers::of(supplies, facts.keys)?;
        let parting =
            if may_part { Parting::of(pieces.clone(), &cells)? } else { Parting::default() };
        let runners = (0..parting.parts()).map(|_| Runner::for_hub(setup, facts, spares)).collect();
        let (places, common) = (vec![Place::NOWHERE; cells.len()], Vec::new());
        let mut loading = Loading { runners, parting, places, common, lent_bytes: 0 };
        let (mut carried, mut withheld) = (Vec::new(), Vec::new());
        for (range, supply) in supplies.iter().enumerate() {
            prefetch_all(supply);
            let mut reader = Reader(supply);
            reader.number::<u32>()?;
            while !reader.is_empty() {
                let Supplied { cell, table, source } = Supplied::read(&mut reader)?;
                let own = cells.get(range, cell)?;
                let row = Front::of(if let Source::Here(row) = source { row } else { None });
                loading.add_row((own, loading.parting.of_cell(own)), table, row);
                let slots = loading.parts_with(own).map(|part| (part, loading.slot(own, part)));
                match source {
                    Source::Here(_) => {}
                    Source::Kept { epochs_ago, cell } => {
                        carried.extend(slots.map(|(part, slot)| Carried {
                            part: part as u8,
                            slot,
                            epochs_ago,
                            range: range as u16,
                            cell,
                        }));
                    }
                    Source::Withheld => withheld.extend(slots.map(|(_, slot)| slot)),
                }
            }
        }
        let (mut uses, mut use_ends) = (Vec::with_capacity(facts.keys), Vec::new());
        let work = Work::read(pieces, |transaction, reader, piece| {
            let part =
                loading.parting.of_transaction.get(use_ends.len()).map_or(0, |&it| it.into());
            let first_use = uses.len();
            transaction.each_key(
                #[inline(always)]
                |key| {
                    let Mention { kind, cell, row } = Mention::read(reader)?;
                    let (cell, table) = (cells.for_key(key, cell)?, table_of(key));
                    if kind == Kind::Own {
                        uses.push(loading.add_row((cell, part as u8), table, row));
                        return Ok(());
                    }
                    if loading.places[cell] == Place::NOWHERE {
                        let row = (kind == Kind::Copy).then_some(row).ok_or(NO_SUCH_CELL)?;
                        loading.add_row((cell, loading.parting.of_cell(cell)), table, row);
                    }
                    uses.push(loading.slot(cell, part));
                    Ok(())
                },
            )?;
            use_ends.push(uses.len() as u32);
            loading.runners[part].add_from(piece, transaction, &uses[first_use..], setup)
        })?;
        let Loading { runners, parting, places, lent_bytes, .. } = loading;
        let mut slice = Slice {
            facts,
            first: 0,
            named_slots: runners[0].frame().slots(),
            runners,
            part_of: parting.of_transaction,
            uses,
            use_ends,
            missing: Vec::new(),
            missing_count: 0,
            carried,
            lent_bytes,
            homes: Homes::Cells(cells, places),
        };
        withheld.into_iter().for_each(|slot| slice.note_missing(slot));
        Ok((slice, work))
    }

    /// A slice that names its rows by key, of at least the first of these transactions. All its rows are missing.
    pub fn cut(
        setup: &Setup,
        mut runner: Runner,
        work: &mut Work,
        numbers: Range<usize>,
    ) -> Result<Slice, Malformed> {
        let (mut keys, mut index) = (SlotKeys::default(), HashTable::<Slot>::new());
        let (mut uses, mut use_ends, first) = (Vec::new(), Vec::new(), numbers.start);
        let (mut declared_again, mut declaration, mut declared_bytes) =
            (Vec::new(), Declaration::default(), 0);
        let absent = Front::default();
        let hash = |key: &[u8]| xxh3_64_with_seed(key, setup.ledger);
        for number in numbers {
            let (lane, piece, place) = work.find(number);
            let (piece, mut declared) = (piece.clone(), Vec::new());
            let mut transaction = Opened::read(lane, &mut Reader(piece.part(place)))?;
            if let Opened::Undeclared(stream, record) = transaction {
                // The application is not to read bytes that may come from the disk again.
                let (record, mut parcel) = (piece.copy_of(record), Vec::new());
                declare_again(
                    setup,
                    (stream, &record),
                    (lane, &mut work.schemas),
                    &mut declaration,
                    &mut parcel,
                )?;
                Transaction::Event(stream, &parcel).write(&mut declared);
                declared_bytes += declared.len();
                transaction = Opened::read(lane, &mut Reader(&declared))?;
            }
            let first_use = uses.len();
            transaction.each_key(|key| {
                let key_of = |slot: &Slot| keys.get(*slot);
                let entry = index.entry(hash(key), |it| key_of(it) == key, |it| hash(key_of(it)));
                let slot = *entry.or_insert_with(|| runner.add_row(table_of(key), absent)).get();
                if slot.0 as usize == keys.len() {
                    keys.push(key);
                }
                uses.push(slot);
                Ok(())
            })?;
            match declared.is_empty() {
                true => runner.add_from(&piece, transaction, &uses[first_use..], setup)?,
                false => runner.add(transaction, &uses[first_use..], setup)?,
            }
            use_ends.push(uses.len() as u32);
            declared_again.push(declared.into_boxed_slice());
            if uses.len() >= KEYS_PER_SLICE || declared_bytes > setup.layout.limits.slice_bytes {
                break;
            }
        }
        let missing = Vec::from_iter(keys.iter().map(|key| !setup.application.is_scope(key)));
        let missing_count = missing.iter().filter(|&&is_missing| is_missing).count();
        Ok(Slice {
            facts: runner.facts,
            first,
            runners: vec![runner],
            part_of: Vec::new(),
            uses,
            use_ends,
            missing,
            missing_count,
            carried: Vec::new(),
            lent_bytes: 0,
            named_slots: keys.len(),
            homes: Homes::Keys { keys, declared_again },
        })
    }
}
