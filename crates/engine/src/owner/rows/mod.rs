//! A shard's rows, behind one interface. An owner [reserves](SlotRange::reserve) an epoch's rows,
//! [reads](SlotRange::get_each) them to lend them, and [writes](Rows::set_all) those that come back.
//!
//! Each table has one home, which no result and no payload depends on.
//!
//! - A [resident] table is all here, and changes in place.
//! - Any other is in the state store. The rows that epochs have touched since its last checkpoint
//!   are in [generations], which are also what a checkpoint saves. A new row needs no fetch, as a
//!   [filter](key_filter) knows that the state store lacks it.
//!
//! A table [moves] between the two under load. An ordered one is never resident, and can be [scanned](scan).
//!
//! Rows of expiring tables get their deadlines here, and lose them as they are lent. An expired
//! one is lent as absent, so nobody can tell whether this replica's state store has dropped it yet.
//!
//! The shards of a small ledger are cut into several ranges of slots. Each has its own loans and
//! generations, so [`Threads`] can work on them side by side, and share nothing.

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
mod scan;
mod sort_key;
mod write_log;

use std::collections::BTreeMap;

use ledgerline_api::erased::{LedgerTime, slot_of, table_of};
use ledgerline_protocol::codec::Malformed;
use ledgerline_protocol::{Epoch, RangeId};

pub(crate) use self::address::{Address, Addresses};
pub use self::changes::Changes;
pub use self::fetch::{Fetch, Fetched};
use self::generations::Generations;
pub use self::key_filter::KeyFilter;
use self::moves::Moves;
pub(crate) use self::range::SlotRange;
use self::range::read_returned;
pub use self::resident::{
    EvictedTable, MOST_RESIDENT_ROW_BYTES, MOST_RESIDENT_SLOT_BYTES, ResidentTable,
};
pub(crate) use self::scan::Asker;
pub use self::scan::{Merge, PinnedScan};
use crate::context::Context;
use crate::{Output, Setup, Threads};

/// Fetches are split so that several threads can share an epoch's cold reads.
const KEYS_PER_FETCH: usize = 256;

/// Every frozen generation makes lookups slower, so only a few may wait for the state store.
const MOST_UNSTORED: usize = 4;

pub(crate) struct Rows {
    ranges: Vec<SlotRange>,
    first_range: RangeId,
    threads: Threads,
    moves: Moves,
    /// Whether the state store is taking in a flush, so that it must not be read.
    is_flushing: bool,
    /// The last part that is set aside and not yet stored. No flush may overtake it.
    set_aside: Option<Epoch>,
    /// The last epoch that has written any row.
    written: Epoch,
    /// Keys that have a cell and are not yet asked for.
    fetch: Fetch,
    /// The epoch of every fetch under way.
    fetching: Vec<Epoch>,
    /// How many scans are under way.
    scanning: usize,
    /// For each epoch, rows that a loan has asked for and has yet to take.
    demanded: BTreeMap<Epoch, Fetched>,
}

/// Gives `each` the keys and rows that [`Rows::set_all`] would write.
pub(crate) fn each_returned(
    returns: &[(RangeId, &Addresses, &[u8])],
    mut each: impl FnMut(&[u8], Option<&[u8]>),
) -> Result<(), Malformed> {
    for &(_, addresses, body) in returns {
        let rows = read_returned(addresses, body)?;
        rows.into_iter().for_each(|(place, row)| each(addresses.get(place).key, row));
    }
    Ok(())
}

impl Rows {
    pub fn new(setup: &Setup) -> Rows {
        let ranges: Vec<_> = setup.layout.ranges_of(setup.node.shard).collect();
        let range = |(_, slots): &(_, std::ops::Range<u16>)| {
            SlotRange::new(setup, slots.clone(), ranges.len())
        };
        Rows {
            ranges: ranges.iter().map(range).collect(),
            first_range: ranges[0].0,
            threads: setup.threads.clone(),
            moves: Moves::default(),
            is_flushing: false,
            set_aside: None,
            written: Epoch(0),
            fetch: Fetch::default(),
            fetching: Vec::new(),
            scanning: 0,
            demanded: BTreeMap::new(),
        }
    }

    /// One of this shard's ranges.
    pub fn range(&mut self, range: RangeId) -> &mut SlotRange {
        &mut self.ranges[usize::from(range.0 - self.first_range.0)]
    }

    /// Has every range work on its own items, on as many threads as so many rows are worth.
    pub fn in_each_range<Item: Send, Answer: Send>(
        &mut self,
        items: impl Iterator<Item = (RangeId, Item)>,
        rows: usize,
        work: impl Fn(RangeId, &mut SlotRange, Vec<Item>) -> Answer + Sync,
    ) -> Vec<Answer> {
        let ids = (self.first_range.0..).map(RangeId);
        let mut tasks: Vec<_> =
            ids.zip(&mut self.ranges).map(|it| (it, Vec::new(), None)).collect();
        items.for_each(|(id, item)| tasks[usize::from(id.0 - self.first_range.0)].1.push(item));
        self.threads.for_each(
            self.threads.worth(rows),
            &mut tasks,
            |((id, range), items, answer)| {
                *answer = Some(work(*id, range, std::mem::take(items)));
            },
        );
        tasks.into_iter().filter_map(|(.., answer)| answer).collect()
    }

    fn generations(&self) -> impl Iterator<Item = &Generations> {
        self.ranges.iter().map(|range| &range.generations)
    }

    fn generations_mut(&mut self) -> impl Iterator<Item = &mut Generations> {
        self.ranges.iter_mut().map(|range| &mut range.generations)
    }

    /// Fetches reserved rows that no generation had, up to `row_bytes` a row on average. Epochs
    /// reserve in order, each ending with [`Rows::fetch_reserved`].
    pub fn prefetch(
        &mut self,
        range: RangeId,
        mut unfilled: Vec<Address>,
        (epoch, row_bytes): (Epoch, usize),
        context: &mut Context,
    ) {
        // The state store finds very many rows several times faster in the order of their keys.
        if unfilled.len() > 16 * KEYS_PER_FETCH {
            unfilled.sort_unstable_by_key(|address| (table_of(address.key), slot_of(address.key)));
        }
        for Address { key, cell, .. } in unfilled {
            let cell = cell.expect("only a cell can be unfilled");
            self.fetch.cells.push((range, cell));
            self.fetch.push(key);
            self.fetch.most_bytes += row_bytes;
            if self.fetch.count == KEYS_PER_FETCH {
                self.fetch_reserved(epoch, context);
            }
        }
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
            let generation = self.range(range).generations.generation_of(fetched.epoch);
            match rows.next() {
                // An earlier epoch has written it meanwhile, in a scope.
                _ if !generation.is_unfilled(cell)
                    && !planted!("a-prefetch-overwrites-an-append") => {}
                Some(row) => generation.fill(cell, row),
                None => generation.leave_in_store(cell),
            }
        }
    }

    /// Whether every row reserved up to this epoch has its value.
    pub fn are_fetched(&self, epoch: Epoch) -> bool {
        self.fetching.iter().all(|&fetching| fetching > epoch)
    }

    /// Writes the rows that have come back for these addresses.
    pub fn set_all(
        &mut self,
        returns: &[(RangeId, &Addresses, &[u8])],
        (epoch, now): (Epoch, LedgerTime),
        context: &mut Context,
    ) -> Result<(), Malformed> {
        let bytes: usize = returns.iter().map(|(.., body)| body.len()).sum();
        let slice_bytes = context.layout().limits.slice_bytes;
        // Huge returns could overfill one slot together, so a table may leave between any two.
        for returns in returns.chunks(if bytes > 4 * slice_bytes { 1 } else { usize::MAX }) {
            // Large rows could take a table far past its room at once, so it leaves before they come.
            let mut growth = [0; 256];
            for &(_, addresses, body) in returns.iter().filter(|_| bytes > slice_bytes / 4) {
                for (place, row) in read_returned(addresses, body)? {
                    growth[usize::from(table_of(addresses.get(place).key).0)] +=
                        row.map_or(0, <[u8]>::len);
                }
            }
            self.evict_unfit(&growth, context);
            self.written = epoch;
            let rows = returns.iter().map(|(_, addresses, _)| addresses.len()).sum();
            let returns =
                returns.iter().map(|&(range, addresses, body)| (range, (addresses, body)));
            let written = self.in_each_range(returns, rows, |_, range, returns| {
                returns.into_iter().try_for_each(|(addresses, body)| {
                    read_returned(addresses, body).map(|rows| range.set_all(addresses, &rows, now))
                })
            });
            written.into_iter().collect::<Result<(), _>>()?;
        }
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
    pub fn freeze(&mut self, checkpoint: Epoch) {
        assert!(self.are_fetched(checkpoint));
        self.generations_mut().for_each(|range| range.freeze(checkpoint));
    }

    /// The changes that ended at this epoch, if it was a checkpoint.
    pub fn frozen_at(&self, epoch: Epoch, context: &Context) -> Option<Changes> {
        let frozen = |range: &Generations| Some(range.frozen().find(|it| it.0 == epoch)?.1.clone());
        let generations = self.generations().map(frozen).collect::<Option<_>>()?;
        Some(Changes { generations, spill: context.setup.spill.clone() })
    }

    /// The writes that the state store may lack, of which a key's last counts. `None` during a flush.
    pub fn unstored(&self) -> Option<impl Iterator<Item = (&[u8], Option<&[u8]>)>> {
        (!self.is_flushing).then(|| self.generations().flat_map(Generations::all_writes))
    }

    /// Drops the generations that the state store has taken in.
    pub fn forget_stored(&mut self, stored: Epoch) {
        self.generations_mut().for_each(|range| range.forget_stored(stored));
        self.set_aside.take_if(|last| *last <= stored);
    }

    /// The same for a part whose rows the state store has taken in ahead of their checkpoint.
    pub fn forget_set_aside(&mut self, part: Epoch) {
        self.forget_stored(part);
        self.set_aside = Some(part);
    }

    /// While this holds, no further epoch may reserve, and one without a plan gets no further slice.
    /// Backpressure keeps steady traffic well below it.
    pub fn need_room(&self, context: &Context) -> bool {
        self.is_flushing || self.moves.are_due() || self.fill_the_memory(context)
    }

    pub fn fill_the_memory(&self, context: &Context) -> bool {
        let memory_bytes: u64 = self.generations().map(Generations::memory_bytes).sum();
        memory_bytes / 2 > context.settings().unsaved_bytes
    }

    /// Goes on as if no epoch had reserved, unless a fetch is under way. Says whether it does.
    pub fn give_up_cells(&mut self) -> bool {
        if self.fetching.is_empty() {
            self.generations_mut().for_each(Generations::reopen);
        }
        self.fetching.is_empty()
    }

    /// Moves tables or else flushes, and says whether it could. No loan may have cells.
    pub fn make_room(&mut self, context: &mut Context) -> bool {
        if self.is_flushing || self.scanning > 0 && !planted!("a-flush-overtakes-a-scan") {
            return false;
        }
        assert!(self.fetching.is_empty(), "a fetched row could be stale by the time it came");
        if self.moves.are_due() {
            self.handle_idle(context);
            return true;
        }
        // The state store takes changes in order, and an earlier checkpoint may free enough.
        self.is_flushing =
            self.set_aside.is_none() && self.ranges[0].generations.frozen().next().is_none();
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
            self.ranges[0].generations.frozen().filter(|(at, _)| *at <= context.complete).count();
        unstored >= MOST_UNSTORED
            || (unstored > 0 && self.bytes_after(Epoch(0)) > context.settings().unsaved_bytes)
    }
}
