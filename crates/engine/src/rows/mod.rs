//! A shard's rows, behind one interface. An owner [reserves](Rows::reserve) an epoch's rows,
//! [reads](Rows::get_each) them to lend them, and [writes](Rows::set_all) those that come back.
//!
//! Each table has one home, which no result and no payload depends on.
//!
//! - A [resident] table is all here, and changes in place.
//! - Any other is in the state store. The rows that epochs have touched since its last checkpoint
//!   are in [generations], which are also what a checkpoint saves. A new row needs no fetch, as a
//!   [filter](key_filter) knows that the state store lacks it.
//!
//! A table [moves] between the two under load.
//!
//! Rows of expiring tables get their deadlines here, and lose them as they are lent. An expired
//! one is lent as absent, so nobody can tell whether this replica's state store has dropped it yet.
//!
//! The shard's slots are cut into one range for each of the [`Threads`], and every range has
//! generations of its own. This file deals keys out to the ranges, and puts their answers back in
//! order.

mod address;
mod changes;
mod fetch;
mod generation;
mod generations;
mod index;
mod key_filter;
mod moves;
pub mod packed;
mod range;
mod resident;
mod write_log;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use ledgerline_api::Application;
use ledgerline_api::erased::{KEY_PREFIX_BYTES, LedgerTime, SLOTS, slot_of, table_of};

pub(crate) use self::address::{Address, Addresses};
pub use self::changes::Changes;
pub use self::fetch::{Fetch, Fetched};
use self::generations::{Generations, Reserved};
use self::index::CellId;
pub use self::key_filter::KeyFilter;
use self::moves::Moves;
use self::packed::{PackedRows, WARMED_TOGETHER};
use self::range::{SlotRange, schema_of};
pub use self::resident::{
    EvictedTable, MOST_RESIDENT_ROW_BYTES, MOST_RESIDENT_SLOT_BYTES, ResidentTable,
};
use crate::codec::{Malformed, Reader};
use crate::context::Context;
use crate::{Epoch, Output, Setup, Threads};

/// Fetches are split so that several threads can share an epoch's cold reads.
const KEYS_PER_FETCH: usize = 256;

const MOST_KEPT_ROW_BYTES: usize = 128;

/// Every sealed generation makes lookups slower, so only a few may wait for the state store.
const MOST_UNSTORED: usize = 4;

pub(crate) struct Rows {
    ranges: Vec<SlotRange>,
    /// By slot, the number of its range.
    range_numbers: Box<[u8; SLOTS as usize]>,
    threads: Threads,
    moves: Moves,
    /// Whether the state store is taking in a flush, so that it must not be read.
    is_flushing: bool,
    /// The last epoch that has written any row.
    written: Epoch,
    /// Keys that have a cell and are not yet asked for.
    fetch: Fetch,
    /// The epoch of every fetch under way.
    fetching: Vec<Epoch>,
    /// For each epoch, rows that a loan has asked for and has yet to take.
    demanded: BTreeMap<Epoch, Fetched>,
    /// The application, if any of its tables expires.
    expiring: Option<Arc<Application>>,
}

impl Rows {
    pub fn new(setup: &Setup) -> Rows {
        let Setup { application, layout, node, threads, .. } = setup;
        let slots = layout.slots_of(node.shard);
        let count = threads.count().min(slots.len()).min(u8::MAX.into());
        let mut range_numbers = Box::new([0; SLOTS as usize]);
        for (index, slot) in slots.clone().enumerate() {
            range_numbers[usize::from(slot)] = (index * count / slots.len()) as u8;
        }
        Rows {
            ranges: (0..count).map(|_| SlotRange::new(setup, count)).collect(),
            range_numbers,
            threads: threads.clone(),
            moves: Moves::new(slots),
            is_flushing: false,
            written: Epoch(0),
            fetch: Fetch::default(),
            fetching: Vec::new(),
            demanded: BTreeMap::new(),
            expiring: application.expiring_tables().next().map(|_| application.clone()),
        }
    }

    #[inline]
    fn range_number(&self, key: &[u8]) -> u8 {
        self.range_numbers[usize::from(slot_of(key))]
    }

    fn generations(&self) -> impl Iterator<Item = &Generations> {
        self.ranges.iter().map(|range| &range.generations)
    }

    fn generations_mut(&mut self) -> impl Iterator<Item = &mut Generations> {
        self.ranges.iter_mut().map(|range| &mut range.generations)
    }

    /// An empty list for each range, with room for its share of so many items.
    fn shares<T>(&self, items: usize) -> Vec<Vec<T>> {
        let share = items / self.ranges.len();
        self.ranges.iter().map(|_| Vec::with_capacity(share + share / 8 + 16)).collect()
    }

    /// Finds or makes each key's cell, which is good for this epoch, unless its table is resident.
    /// Epochs reserve in order, each ending with [`Rows::fetch_reserved`]. It prefetches up to
    /// `row_bytes` a row, on average.
    pub fn reserve(
        &mut self,
        keys: &[&[u8]],
        (epoch, row_bytes): (Epoch, usize),
        context: &mut Context,
    ) -> Vec<Option<CellId>> {
        let mut shares = self.shares(keys.len());
        let stored = keys.iter().filter(|key| self.moves.has_cells(table_of(key)));
        stored.for_each(|&key| shares[usize::from(self.range_number(key))].push(key));
        let threads = self.threads.worth(shares.iter().map(Vec::len).sum());
        let ranges = self.ranges.iter_mut().zip(shares);
        let mut tasks: Vec<_> = ranges.map(|(range, keys)| (range, keys, Vec::new())).collect();
        let reserve = |(range, keys, reserved): &mut (&mut SlotRange, Vec<&[u8]>, _)| {
            *reserved = range.generations.reserve(keys);
        };
        self.threads.for_each(threads, &mut tasks, reserve);

        let mut reserved: Vec<_> = tasks.into_iter().map(|(.., it)| it.into_iter()).collect();
        let cell_of = |&key: &&[u8]| {
            if !self.moves.has_cells(table_of(key)) {
                return None;
            }
            let range = self.range_number(key);
            let next = reserved[usize::from(range)].next();
            let Reserved { cell, is_unfilled } = next.expect("a range answers each of its keys");
            if is_unfilled {
                self.fetch.cells.push((range, cell));
                self.fetch.push(key);
                self.fetch.most_bytes += row_bytes;
                if self.fetch.count == KEYS_PER_FETCH {
                    self.fetch_reserved(epoch, context);
                }
            }
            Some(cell)
        };
        keys.iter().map(cell_of).collect()
    }

    /// Asks the state store for the reserved rows that no generation had.
    pub fn fetch_reserved(&mut self, epoch: Epoch, context: &mut Context) {
        if self.fetch.count > 0 {
            self.fetch.epoch = epoch;
            self.fetching.push(epoch);
            context.output(Output::Fetch(std::mem::take(&mut self.fetch)));
        }
    }

    /// Asks the state store for rows that are not in memory, up to about this size.
    pub fn demand<'a>(
        &mut self,
        epoch: Epoch,
        addresses: impl Iterator<Item = Address<'a>>,
        most_bytes: usize,
        context: &mut Context,
    ) {
        let most_bytes = most_bytes.min(context.layout().limits.slice_bytes);
        let mut fetch = Fetch { epoch, most_bytes, ..Fetch::default() };
        addresses.for_each(|address| fetch.push(address.key));
        self.fetching.push(epoch);
        context.output(Output::Fetch(fetch));
    }

    pub fn take_demanded(&mut self, epoch: Epoch) -> Option<Fetched> {
        self.demanded.remove(&epoch)
    }

    /// Gives a cell the row that was demanded for it, if that takes little more than the cell does.
    pub fn keep_if_small(&mut self, address: Address, row: Option<&[u8]>) {
        if let Some(cell) = address.cell
            && row.is_none_or(|row| row.len() <= MOST_KEPT_ROW_BYTES)
        {
            let range = usize::from(self.range_number(address.key));
            self.ranges[range].generations.keep(cell, row);
        }
    }

    pub fn fill(&mut self, fetched: Fetched) {
        assert!(fetched.bytes() > 0, "the state store must answer the first key of a fetch");
        let index = self.fetching.iter().position(|&epoch| epoch == fetched.epoch);
        self.fetching.swap_remove(index.expect("a fetch is answered once"));
        if fetched.cells.is_empty() {
            self.demanded.insert(fetched.epoch, fetched);
            return;
        }
        let mut rows = fetched.rows();
        for &(range, cell) in &fetched.cells {
            let generation =
                self.ranges[usize::from(range)].generations.generation_of(fetched.epoch);
            match rows.next() {
                Some(row) => generation.fill(cell, row),
                None => generation.leave_in_store(cell),
            }
        }
    }

    /// Whether every row reserved up to this epoch has its value.
    pub fn are_fetched(&self, epoch: Epoch) -> bool {
        self.fetching.iter().all(|&fetching| fetching > epoch)
    }

    /// A row as it is stored, or its absence. `None` if only the state store knows.
    #[inline]
    pub fn get(&self, address: Address) -> Option<Option<&[u8]>> {
        self.ranges[usize::from(self.range_number(address.key))].get(address)
    }

    /// Gives `each` what [`Rows::get`] would for some places, until it returns `None`. The waits
    /// for resident rows overlap.
    #[inline]
    pub fn get_each<'a>(
        &'a self,
        addresses: &Addresses,
        places: Range<usize>,
        mut each: impl FnMut(usize, Option<Option<&'a [u8]>>) -> Option<()>,
    ) -> Option<()> {
        let mut lookups = Vec::with_capacity(WARMED_TOGETHER);
        for first in places.clone().step_by(WARMED_TOGETHER) {
            let (places, mut in_place) = (first..places.end.min(first + WARMED_TOGETHER), 0u64);
            for place in places.clone() {
                let address = addresses.get(place);
                let range = &self.ranges[usize::from(self.range_number(address.key))];
                if let Some(lookup) = range.locate(address.key) {
                    lookups.push(lookup);
                    in_place |= 1 << (place - first);
                }
            }
            PackedRows::aim(&mut lookups);
            let mut lookups = lookups.drain(..);
            for place in places {
                let address = addresses.get(place);
                let lookup = (in_place >> (place - first) & 1 == 1).then(|| lookups.next());
                let row = match lookup.flatten() {
                    Some((slot, aim)) => {
                        Some(slot.get_aimed(aim, &address.key[KEY_PREFIX_BYTES..]))
                    }
                    None => self.get(address),
                };
                each(place, row)?;
            }
        }
        Some(())
    }

    /// A stored row without its deadline, unless that has passed.
    #[inline]
    pub fn live<'a>(&self, key: &[u8], stored: &'a [u8], now: LedgerTime) -> Option<&'a [u8]> {
        let Some(application) = &self.expiring else { return Some(stored) };
        schema_of(application, key)?.live_row(stored, now)
    }

    /// Writes the rows that have come back for these addresses. For each, `returned` has how many
    /// addresses to skip, and then the row. After an error none is written.
    pub fn set_all(
        &mut self,
        addresses: &Addresses,
        returned: &[u8],
        (epoch, now): (Epoch, LedgerTime),
        context: &mut Context,
    ) -> Result<(), Malformed> {
        let (mut shares, mut reader, mut next) =
            (self.shares(addresses.len()), Reader(returned), 0usize);
        while !reader.is_empty() {
            let place = next.saturating_add(reader.number()?);
            if place >= addresses.len() {
                return Err(Malformed("a row was returned that was not lent"));
            }
            let range = self.range_numbers[usize::from(addresses.slot(place))];
            shares[usize::from(range)].push((place, reader.optional()?));
            next = place + 1;
        }
        // Large rows could take a table far past its room at once, so it leaves before they come.
        let mut bytes = [0; 256];
        if returned.len() > context.layout().limits.slice_bytes / 8 {
            for &(place, row) in shares.iter().flatten() {
                bytes[usize::from(table_of(addresses.get(place).key).0)] +=
                    row.map_or(0, <[u8]>::len);
            }
        }
        self.evict_unfit(&bytes, context);
        let threads = self.threads.worth(shares.iter().map(Vec::len).sum());
        let mut tasks: Vec<_> = self.ranges.iter_mut().zip(shares).collect();
        self.threads
            .for_each(threads, &mut tasks, |(range, rows)| range.set_all(addresses, rows, now));
        self.written = epoch;
        self.evict_unfit(&[0; 256], context);
        Ok(())
    }

    /// Does a little of what the next checkpoint will need. It is called once an epoch.
    pub fn prepare_for_checkpoint(&mut self) {
        self.generations_mut().for_each(Generations::prepare_for_checkpoint);
    }

    /// A checkpoint's epoch has all its cells. Says whether later epochs may now reserve, which
    /// they can't while an earlier checkpoint is still closing.
    pub fn close(&mut self, checkpoint: Epoch) -> bool {
        self.generations_mut().all(|range| range.close(checkpoint))
    }

    /// A checkpoint's rows have all come back.
    pub fn seal(&mut self, checkpoint: Epoch) {
        assert!(self.are_fetched(checkpoint));
        self.generations_mut().for_each(|range| range.seal(checkpoint));
    }

    /// The changes that ended at this epoch, if it was a checkpoint.
    pub fn sealed_at(&self, epoch: Epoch, context: &Context) -> Option<Changes> {
        let sealed = |range: &Generations| Some(range.sealed().find(|it| it.0 == epoch)?.1.clone());
        let generations = self.generations().map(sealed).collect::<Option<_>>()?;
        Some(Changes { generations, spill: context.setup.spill.clone() })
    }

    /// Drops the generations that the state store has taken in.
    pub fn forget_stored(&mut self, stored: Epoch) {
        self.generations_mut().for_each(|range| range.forget_stored(stored));
    }

    /// While this holds, no further epoch may reserve, and one without a plan gets no further slice.
    /// Backpressure keeps steady traffic well below it.
    pub fn need_room(&self, context: &Context) -> bool {
        let memory_bytes: u64 = self.generations().map(Generations::memory_bytes).sum();
        self.is_flushing
            || self.moves.are_due()
            || memory_bytes / 2 > context.settings().unsaved_bytes
    }

    /// Moves tables or else flushes, and says whether it could. No loan may have cells.
    pub fn make_room(&mut self, context: &mut Context) -> bool {
        // A speculative fetch would fill its cells with rows that may be stale by then.
        if self.is_flushing || !self.fetching.is_empty() {
            return false;
        }
        if self.moves.are_due() {
            self.moves.handle_idle(context);
            return true;
        }
        // The state store takes changes in order, and an earlier checkpoint may free enough.
        self.is_flushing = self.ranges[0].generations.sealed().next().is_none();
        if self.is_flushing {
            let generations = self.generations_mut().map(Generations::flush).collect();
            let spill = context.setup.spill.clone();
            context.output(Output::Flush(Changes { generations, spill }));
        }
        self.is_flushing
    }

    pub fn handle_flushed(&mut self) {
        self.is_flushing = false;
    }

    /// The size of the generations after a checkpoint.
    pub fn bytes_after(&self, checkpoint: Epoch) -> u64 {
        self.generations().map(|range| range.bytes_after(checkpoint)).sum()
    }

    /// Whether the state store is so far behind the complete checkpoints that no more epochs may
    /// reserve. That is this node's own trouble, so it only falls behind, and holds up nobody else.
    pub fn must_await_store(&self, context: &Context) -> bool {
        let unstored =
            self.ranges[0].generations.sealed().filter(|(at, _)| *at <= context.complete).count();
        unstored >= MOST_UNSTORED
            || (unstored > 0 && self.bytes_after(Epoch(0)) > context.settings().unsaved_bytes)
    }
}
