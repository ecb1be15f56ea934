//! Overlapping the waits for memory. Rows are far larger than the CPU's caches, so keys are dealt with
//! in *bursts*: one pass asks for the memory that each will need, and the next pass uses it.

pub use ledgerline_api::erased::prefetch;
use ledgerline_api::erased::prefetch_address;

/// How many keys make a burst.
pub(super) const BURST_KEYS: usize = 128;

/// Memory that a burst will need.
///
/// A prefetch holds up the CPU until it has the address's page. So prefetches overlap only if nothing
/// else lies between them, which takes a third off a look-up (journal/rows-in-memory.md).
pub(super) struct Loads {
    addresses: [*const u8; MOST_LOADS],
    count: usize,
}

/// A burst needs no more lines than this. Further ones would take the places of the first.
const MOST_LOADS: usize = 4 * BURST_KEYS;

impl Loads {
    pub fn new() -> Loads {
        Loads { addresses: [std::ptr::null(); MOST_LOADS], count: 0 }
    }

    /// Adds the items at some indexes, which may be out of bounds.
    #[inline(always)]
    pub fn add<T, const COUNT: usize>(&mut self, items: &[T], indexes: [usize; COUNT]) {
        for index in indexes {
            self.addresses[self.count % MOST_LOADS] = items.as_ptr().wrapping_add(index).cast();
            self.count = self.count.wrapping_add(1);
        }
    }

    /// Begins to load all that has been added, and forgets it.
    #[inline(never)]
    pub fn start(&mut self) {
        let count = std::mem::take(&mut self.count).min(MOST_LOADS);
        self.addresses[..count].iter().copied().for_each(prefetch_address);
    }
}
