//! The rows of one slot of a resident table, in the form that suits the table.

use ledgerline_api::erased::KEY_PREFIX_BYTES;
use ledgerline_protocol::Scan;

use super::hashed_rows::HashedRows;
use super::ordered_rows::OrderedRows;

/// The rows of one table and slot, by their keys without the table and slot.
///
/// Where a method takes a `stagger`, neighbouring slots should differ in it, so that they don't all
/// grow at the same moment.
#[derive(Clone)]
#[repr(align(64))]
pub struct SlotRows(pub(super) Form);

#[derive(Clone)]
pub(super) enum Form {
    Hashed(HashedRows),
    Ordered(OrderedRows),
}

const _: () = assert!(size_of::<SlotRows>() == 64, "a look-up loads one cache line of it");

impl SlotRows {
    /// A slot without rows, of a table that is ordered or not.
    pub fn empty(is_ordered: bool) -> SlotRows {
        SlotRows::of(std::iter::empty(), is_ordered, 0)
    }

    /// Rows whose keys all differ, with room to grow.
    pub fn of<'a>(
        rows: impl Iterator<Item = (&'a [u8], &'a [u8])> + Clone,
        is_ordered: bool,
        stagger: usize,
    ) -> SlotRows {
        SlotRows(match is_ordered {
            true => Form::Ordered(OrderedRows::of(rows)),
            false => Form::Hashed(HashedRows::of(rows, stagger)),
        })
    }

    /// Whether its table is ordered.
    pub fn is_ordered(&self) -> bool {
        matches!(self.0, Form::Ordered(_))
    }

    /// How many rows there are.
    #[inline]
    pub fn len(&self) -> usize {
        match &self.0 {
            Form::Hashed(rows) => rows.len(),
            Form::Ordered(rows) => rows.len(),
        }
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// What the rows take, with their room to grow.
    #[inline]
    pub fn memory_bytes(&self) -> usize {
        match &self.0 {
            Form::Hashed(rows) => rows.memory_bytes(),
            Form::Ordered(rows) => rows.memory_bytes(),
        }
    }

    /// Every key and row. Unless the table is ordered, their order differs from process to process.
    pub fn iter(&self) -> Box<dyn Iterator<Item = (&[u8], &[u8])> + '_> {
        match &self.0 {
            Form::Hashed(rows) => Box::new(rows.iter()),
            Form::Ordered(rows) => Box::new(rows.iter()),
        }
    }

    /// The row under `key`.
    pub fn get(&self, key: &[u8]) -> Option<&[u8]> {
        match &self.0 {
            Form::Hashed(rows) => rows.get(key),
            Form::Ordered(rows) => rows.get(key),
        }
    }

    /// Sets or deletes a row.
    pub fn set(&mut self, key: &[u8], row: Option<&[u8]>, stagger: usize) {
        self.set_all(&[(key, row)], stagger);
    }

    /// Sets or deletes many rows, in order.
    pub fn set_all(&mut self, writes: &[(&[u8], Option<&[u8]>)], stagger: usize) {
        match &mut self.0 {
            Form::Hashed(rows) => rows.set_all(writes, stagger),
            Form::Ordered(rows) => writes.iter().for_each(|&(key, row)| rows.set(key, row)),
        }
    }

    /// Gives `each` the whole keys and the rows within the bounds of a scan of this slot, in the scan's
    /// order, until it returns false. The table must be ordered.
    pub fn scan(&self, scan: &Scan, mut each: impl FnMut(&[u8], &[u8]) -> bool) {
        let Form::Ordered(rows) = &self.0 else { panic!("only an ordered table is scanned") };
        let (prefix, start) = scan.start.split_at(KEY_PREFIX_BYTES);
        let mut key = prefix.to_vec();
        // An end without the prefix lies in the next slot.
        rows.scan(start, scan.end.strip_prefix(prefix), scan.is_descending, |rest, row| {
            key.truncate(KEY_PREFIX_BYTES);
            key.extend_from_slice(rest);
            each(&key, row)
        });
    }
}
