//! Keeping a shard's rows within their memory, and the other rare steps that need all ranges at home.
//! None of them needs the epochs in flight to end.

use ledgerline_api::erased::TableId;
use ledgerline_protocol::Epoch;
use ledgerline_protocol::saved::Row;

use super::{Changes, Home, Rows};
use crate::Output;
use crate::context::Context;

/// Every frozen generation makes lookups slower, so only a few may wait for the state store.
const MOST_UNSTORED: usize = 4;

impl Rows {
    /// While this holds, no further epoch may find its rows, and none gets a further slice.
    /// Backpressure keeps steady traffic well below it.
    pub fn need_room(&self, context: &Context) -> bool {
        self.is_flushing || self.moves.is_offered || self.fill_the_memory(context)
    }

    /// While this holds, no range may be taken or used.
    pub fn wants_all_home(&self, context: &Context) -> bool {
        self.is_flushing
            || self.is_search_due
            || self.moves.is_any_leaving()
            || self.can_offer()
            || self.can_flush(context)
    }

    pub fn fill_the_memory(&self, context: &Context) -> bool {
        let memory_bytes = |home: &Home| {
            let frozen = home.frozen.iter().map(|(_, rows)| rows.memory_bytes());
            home.open_memory_bytes + frozen.sum::<u64>()
        };
        self.homes.iter().map(memory_bytes).sum::<u64>() / 2 > context.settings().unsaved_bytes
    }

    /// The state store must not be asked for rows of a table that it has handed over.
    fn can_offer(&self) -> bool {
        self.moves.is_offered && self.fetching.is_empty() && self.scanning == 0
    }

    /// The state store takes changes in order, and an earlier checkpoint may free enough.
    fn can_flush(&self, context: &Context) -> bool {
        (self.scanning == 0 || planted!("a-flush-overtakes-a-scan"))
            && self.set_aside.is_none()
            && self.homes.iter().all(|home| home.frozen.is_empty())
            && self.fill_the_memory(context)
    }

    /// Moves tables or else flushes, if that is due and all ranges are at home. Says whether it did.
    pub fn make_room(&mut self, context: &mut Context) -> bool {
        if self.is_flushing || !self.are_all_home() {
            return false;
        }
        if self.moves.is_any_leaving() {
            self.evict_unfit(&[], context);
        } else if self.can_offer() {
            self.moves.is_offered = false;
            context.output(Output::ReadyForTables);
        } else if self.can_flush(context) {
            let flush = |home: &mut Home| (home.slots.clone(), home.rows().flush());
            let generations = self.homes.iter_mut().map(flush).collect();
            (0..self.homes.len()).for_each(|index| self.measure(index));
            let spill = context.setup.spill.clone();
            context.output(Output::Flush(Changes { generations, spill }));
            self.is_flushing = true;
        } else {
            return false;
        }
        true
    }

    pub fn handle_flushed(&mut self) {
        self.is_flushing = false;
    }

    /// Whether [`Rows::unstored`] has been asked in vain, and can answer now.
    pub fn can_search(&self) -> bool {
        self.is_search_due && !self.is_flushing && self.are_all_home()
    }

    /// The writes to some tables that the state store may lack, of which a key's last counts. `None`
    /// during a flush, or while a range is away. Then it must be asked again, as the ranges wait for that.
    pub fn unstored<'a>(
        &'a mut self,
        tables: &'a [TableId],
    ) -> Option<impl Iterator<Item = Row<'a>>> {
        self.is_search_due = self.is_flushing || !self.are_all_home();
        let homes = (!self.is_search_due).then(|| self.homes.iter_mut())?;
        Some(homes.flat_map(|home| home.rows().generations.writes_to(|it| tables.contains(&it))))
    }

    /// The size of the generations after a checkpoint.
    pub fn bytes_after(&self, checkpoint: Epoch) -> u64 {
        let bytes = |home: &Home| {
            let frozen = home.frozen.iter().filter(|(epoch, _)| *epoch > checkpoint);
            home.open_bytes + frozen.map(|(_, rows)| rows.bytes()).sum::<u64>()
        };
        self.homes.iter().map(bytes).sum()
    }

    /// Whether the state store is so far behind the complete checkpoints that no more epochs may
    /// begin. That is this node's own trouble, so it only falls behind, and holds up nobody else.
    pub fn must_await_store(&self, context: &Context) -> bool {
        let frozen = self.homes[0].frozen.iter();
        let unstored = frozen.filter(|(epoch, _)| *epoch <= context.complete).count();
        unstored >= MOST_UNSTORED
            || (unstored > 0 && self.bytes_after(Epoch(0)) > context.settings().unsaved_bytes)
    }
}
