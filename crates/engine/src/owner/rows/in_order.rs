//! The cells of a generation that scans must find: the writes to ordered tables.
//!
//! Putting a row into a large tree costs more than all else that is done with it, and most appended rows
//! are never scanned before their checkpoint. So a cell first only *waits* in an unsorted list. It goes
//! into a tree once a scan may meet it, or its list is long.

use std::collections::BTreeMap;

use ledgerline_api::erased::{KEY_PREFIX_BYTES, slot_of, table_of};
use ledgerline_protocol::Scan;

use super::generation::CellId;
use super::sort_key::SortKey;

/// A table's slots share so many lists. A range seldom has more slots.
const LISTS: usize = 256;
/// Each scan reads its slot's whole list, so a list that is longer or more often read is sorted.
const LONGEST_LIST: usize = 8192;
const MOST_SCANS_OF_A_LIST: u32 = 32;

#[derive(Default)]
pub(super) struct InOrder {
    /// Deletes are apart, so that a scan can find its last row without passing them all.
    pub rows: BTreeMap<SortKey, CellId>,
    pub deletes: BTreeMap<SortKey, CellId>,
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

impl InOrder {
    /// Adds a cell. Returns those of its list that must now be [sorted](InOrder::sort_in), if any.
    #[inline]
    pub fn add(&mut self, key: &[u8], cell: CellId) -> Vec<CellId> {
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
    pub fn take_waiting(&mut self, scan: &Scan) -> Vec<CellId> {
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
    pub fn waiting(&self, scan: &Scan) -> impl Iterator<Item = CellId> {
        let lists = self.lists.get(usize::from(table_of(&scan.start).0));
        let list = lists.and_then(|it| it.get(usize::from(slot_of(&scan.start)) % LISTS));
        let (cells, may_reach) = (list.into_iter().flat_map(|list| &list.cells), may_reach(scan));
        cells.filter(move |(head, _)| may_reach(*head)).map(|&(_, cell)| cell)
    }

    /// Puts a cell that has waited into its tree.
    pub fn sort_in(&mut self, key: &[u8], cell: CellId, has_row: bool) {
        if has_row { &mut self.rows } else { &mut self.deletes }.insert(SortKey::new(key), cell);
    }

    /// Moves a sorted cell to the other tree, as it gets a row or loses it.
    pub fn change_trees(&mut self, key: &[u8], gets_row: bool) {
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
