//! Looking up many rows at once, so that their waits for memory overlap.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use super::{OCCUPIED, PackedRows, is_same};

/// How many lookups are worth loading into the CPU's cache together.
pub(crate) const WARMED_TOGETHER: usize = 64;

/// A key's hash, and a guess at its cell.
#[derive(Clone, Copy)]
pub(crate) struct Aim {
    pub hash: u64,
    cell: usize,
}

impl Aim {
    #[inline]
    pub fn at(hash: u64) -> Aim {
        Aim { hash, cell: 0 }
    }
}

/// Asks the CPU to load an item into its cache, if there is one at `index`. Where Rust has no
/// instruction for that, `load` reads it, which overlaps with less of the work that follows.
#[inline]
fn prefetch<T>(items: &[T], index: usize, load: impl Fn(&T) -> u32) {
    #[cfg(target_arch = "x86_64")]
    #[expect(unsafe_code, reason = "a prefetch is only a hint, and cannot fault at any address")]
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(items.as_ptr().wrapping_add(index).cast());
    }
    if cfg!(not(target_arch = "x86_64")) {
        std::hint::black_box(items.get(index).map(load));
    }
}

impl PackedRows {
    /// Begins to load its own fields. There are too many slots for those to stay in the CPU's cache.
    #[inline]
    pub(crate) fn prefetch_head(&self) {
        (0..2).for_each(|end| prefetch(std::slice::from_ref(self), end, |it| it.offset_mask));
    }

    /// Finds the cell that each lookup most likely wants, and begins to load its record into the
    /// CPU's cache. Each pass asks for what the next one reads, so the waits overlap.
    #[inline]
    pub(crate) fn aim(lookups: &mut [(&PackedRows, Aim)]) {
        for (rows, aim) in lookups.iter() {
            prefetch(&rows.cells, rows.first_cell(aim.hash), |cell| cell.load(Relaxed));
        }
        for (rows, aim) in lookups.iter_mut() {
            let (Ok(cell) | Err(cell)) = rows.search(aim.hash, |_| true);
            aim.cell = cell;
            let offset = (rows.bits_in(cell) & rows.offset_mask) as usize;
            prefetch(&rows.records.0, offset, |&byte| byte.into());
            prefetch(&rows.records.0, offset + 20, |&byte| byte.into());
        }
    }

    /// Where the value under `key` is, if the aim is true. It need not be, as two keys can have one
    /// tag, and the rows may have changed since.
    #[inline]
    fn value_at(&self, aim: Aim, key: &[u8]) -> Option<Range<usize>> {
        let bits = Some(self.bits_in(aim.cell)).filter(|bits| bits & OCCUPIED != 0)?;
        let found = self.records.part((bits & self.offset_mask) as usize);
        is_same(&self.records.0[found.clone()], key).then(|| self.records.part(found.end))
    }

    /// As [`PackedRows::get`].
    #[inline]
    pub(crate) fn get_aimed(&self, aim: Aim, key: &[u8]) -> Option<&[u8]> {
        match self.value_at(aim, key) {
            Some(value) => Some(&self.records.0[value]),
            None => self.get(aim.hash, key, false),
        }
    }

    /// Overwrites a value with one of the same length, if the aim is true, and says whether it did.
    #[inline]
    pub(crate) fn overwrite(&mut self, aim: Aim, key: &[u8], value: &[u8]) -> bool {
        let old = self.value_at(aim, key).filter(|old| old.len() == value.len());
        old.map(|old| self.records.0[old].copy_from_slice(value)).is_some()
    }
}
