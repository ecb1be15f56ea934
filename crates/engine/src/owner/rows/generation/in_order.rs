//! The cells of a generation that scans must find: the writes to ordered tables.
//!
//! Putting a row into a large tree costs more than all else that is done with it, and most appended rows
//! are never scanned before their checkpoint. So a cell first only *waits* in an unsorted list. It goes
//! into a tree once a scan may meet it, or its list is long.

use std::collections::BTreeMap;

use ledgerline_api::erased::{KEY_PREFIX_BYTES, slot_of, table_of};
use ledgerline_protocol::Scan;
use ledgerline_protocol::saved::Row;

use super::{CellId, Generation, Order, State, cell_mut};
use crate::owner::rows::scan::{Run, in_order_of, merge};
use crate::owner::rows::sort_key::SortKey;

/// A table's slots share so many lists. A range seldom has more slots.
const LISTS: usize = 256;
/// Each scan reads its slot's whole list, so a list that is longer or more often read is sorted.
const LONGEST_LIST: usize = 8192;
const MOST_SCANS_OF_A_LIST: u32 = 32;

#[derive(Default)]
pub(super) struct InOrder {
    /// Deletes are apart, so that a scan can find its last row without passing them all.
    rows: BTreeMap<SortKey, CellId>,
    deletes: BTreeMap<SortKey, CellId>,
    /// By table, and then by slot.
    lists: Vec<Vec<List>>,
    /// The memory that it takes once no cell waits.
    pub bytes: usize,
}

#[derive(Default)]
struct List {
    /// Each with its key's [`head_of`].
    cells: Vec<(u64, CellId)>,
    scans: u32,
}

/// The first bytes after the table and slot, as a number that never falls as the keys of a slot rise.
#[inline]
fn head_of(key: &[u8]) -> u64 {
    let rest = &key[KEY_PREFIX_BYTES..];
    let padded = || std::array::from_fn(|index| rest.get(index).copied().unwrap_or(0));
    u64::from_be_bytes(rest.first_chunk().copied().unwrap_or_else(padded))
}

/// Tells whether a key with some head may be within a scan's bounds.
fn may_reach(scan: &Scan) -> impl Fn(u64) -> bool {
    let is_end_in_slot = scan.end.starts_with(&scan.start[..KEY_PREFIX_BYTES]);
    let last = if is_end_in_slot { head_of(&scan.end) } else { u64::MAX };
    let heads = head_of(&scan.start)..=last;
    move |head| heads.contains(&head)
}

impl Generation {
    /// Lets scans find a cell that has just been given a row, or deleted.
    pub(super) fn keep_in_order(&mut self, id: CellId, had_row: bool) {
        let cell = cell_mut(&mut self.cells, id);
        let (key, has_row) =
            (self.keys.get(cell.key, cell.key_bytes.into()), cell.state == State::Present);
        match cell.order {
            Order::Nowhere => {
                cell.order = Order::Waiting;
                let overflowed = self.ordered.add(key, id);
                self.sort_in(overflowed);
            }
            Order::Sorted if has_row != had_row => self.ordered.change_trees(key, has_row),
            Order::Waiting | Order::Sorted => {}
        }
    }

    #[inline]
    fn sort_in(&mut self, cells: Vec<CellId>) {
        for id in cells {
            let cell = cell_mut(&mut self.cells, id);
            cell.order = Order::Sorted;
            let key = self.keys.get(cell.key, cell.key_bytes.into());
            self.ordered.sort_in(key, id, cell.state == State::Present);
        }
    }

    /// Sorts the cells that a scan may meet.
    pub fn prepare_for(&mut self, scan: &Scan) {
        let waiting = self.ordered.take_waiting(scan);
        self.sort_in(waiting);
    }

    /// The writes within a scan's bounds, in its order.
    pub fn writes_within<'a>(&'a self, scan: &'a Scan) -> impl Iterator<Item = Row<'a>> {
        let waiting =
            self.ordered.waiting(scan).filter(|_| !planted!("a-scan-misses-unsorted-writes"));
        let waiting = waiting.map(|cell| self.write_in(self.cell(cell)));
        let bounds = &scan.start[..]..&scan.end[..];
        let mut waiting = Vec::from_iter(waiting.filter(|(key, _)| bounds.contains(key)));
        waiting.sort_unstable_by_key(|&(key, _)| key);
        let runs: [Run; 3] = [
            Box::new(self.within(&self.ordered.rows, scan)),
            Box::new(self.within(&self.ordered.deletes, scan)),
            Box::new(in_order_of(scan, waiting.into_iter())),
        ];
        merge(runs.into_iter(), scan.is_descending)
    }

    /// The same without the deletes, for a scan that it has been [prepared for](Self::prepare_for).
    pub fn rows_within<'a>(&'a self, scan: &'a Scan) -> impl Iterator<Item = Row<'a>> {
        self.within(&self.ordered.rows, scan)
    }

    fn within<'a>(
        &'a self,
        cells: &'a BTreeMap<SortKey, CellId>,
        scan: &'a Scan,
    ) -> impl Iterator<Item = Row<'a>> {
        let cells = cells.range(SortKey::new(&scan.start)..SortKey::new(&scan.end));
        in_order_of(scan, cells).map(|(_, &cell)| self.write_in(self.cell(cell)))
    }
}

impl InOrder {
    /// Adds a cell. Returns those of its list that must now be [sorted](InOrder::sort_in), if any.
    #[inline]
    fn add(&mut self, key: &[u8], cell: CellId) -> Vec<CellId> {
        self.bytes += SortKey::bytes_in_tree(key);
        let table = usize::from(table_of(key).0);
        if self.lists.get(table).is_none_or(Vec::is_empty) {
            self.lists.resize_with(self.lists.len().max(table + 1), Vec::new);
            self.lists[table].resize_with(LISTS, List::default);
        }
        let list = &mut self.lists[table][usize::from(slot_of(key)) % LISTS];
        list.cells.push((head_of(key), cell));
        if list.cells.len() < LONGEST_LIST { Vec::new() } else { list.take(|_| true) }
    }

    /// Gives up the waiting cells that a scan may meet. They must then be [sorted](InOrder::sort_in).
    fn take_waiting(&mut self, scan: &Scan) -> Vec<CellId> {
        let lists = self.lists.get_mut(usize::from(table_of(&scan.start).0));
        let list = lists.and_then(|it| it.get_mut(usize::from(slot_of(&scan.start)) % LISTS));
        let Some(list) = list else { return Vec::new() };
        list.scans += 1;
        if list.scans < MOST_SCANS_OF_A_LIST {
            list.take(may_reach(scan))
        } else {
            list.take(|_| true)
        }
    }

    /// The waiting cells that a scan may meet, and some others.
    fn waiting(&self, scan: &Scan) -> impl Iterator<Item = CellId> {
        let lists = self.lists.get(usize::from(table_of(&scan.start).0));
        let list = lists.and_then(|it| it.get(usize::from(slot_of(&scan.start)) % LISTS));
        let (cells, may_reach) = (list.into_iter().flat_map(|list| &list.cells), may_reach(scan));
        cells.filter(move |(head, _)| may_reach(*head)).map(|&(_, cell)| cell)
    }

    /// Puts a cell that has waited into its tree.
    fn sort_in(&mut self, key: &[u8], cell: CellId, has_row: bool) {
        if has_row { &mut self.rows } else { &mut self.deletes }.insert(SortKey::new(key), cell);
    }

    /// Moves a sorted cell to the other tree, as it gets a row or loses it.
    fn change_trees(&mut self, key: &[u8], gets_row: bool) {
        let InOrder { rows, deletes, .. } = self;
        let (to, from) = if gets_row { (rows, deletes) } else { (deletes, rows) };
        to.extend(from.remove_entry(&SortKey::new(key)));
    }
}

impl List {
    /// They come nearly in the order of their keys, in which a tree takes them fastest.
    fn take(&mut self, is_taken: impl Fn(u64) -> bool) -> Vec<CellId> {
        let mut taken = Vec::from_iter(self.cells.extract_if(.., |(head, _)| is_taken(*head)));
        taken.sort_unstable();
        if self.cells.is_empty() {
            self.scans = 0;
        }
        taken.into_iter().map(|(_, cell)| cell).collect()
    }
}
