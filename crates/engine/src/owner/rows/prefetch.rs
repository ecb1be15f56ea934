//! Overlapping the waits for memory. Rows are far larger than the CPU's caches, so keys are dealt with
//! in *bursts*: one pass asks for the memory that each will need, and the next pass uses it.

/// How many keys make a burst.
pub(super) const BURST_KEYS: usize = 128;

/// Memory that a burst will need.
///
/// A prefetch holds up the CPU until it has the address's page. So prefetches overlap only if nothing
/// else lies between them, which takes a third off a look-up (journal/rows-in-memory.md).
pub(super) struct Loads(Vec<*const u8>);

impl Loads {
    pub fn new() -> Loads {
        Loads(Vec::with_capacity(2 * BURST_KEYS))
    }

    /// Adds the items at two indexes, which may be out of bounds.
    #[inline(always)]
    pub fn add<T>(&mut self, items: &[T], indexes: [usize; 2]) {
        self.0.extend(indexes.map(|index| items.as_ptr().wrapping_add(index).cast()));
    }

    /// Begins to load all that has been added, and forgets it.
    #[inline(never)]
    pub fn start(&mut self) {
        self.0.drain(..).for_each(load);
    }
}

/// Asks the CPU to load an item into its cache. `index` may be out of bounds.
#[inline(always)]
pub fn prefetch<T>(items: &[T], index: usize) {
    load(items.as_ptr().wrapping_add(index).cast());
}

#[inline(always)]
fn load(address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    #[expect(unsafe_code, reason = "a prefetch is only a hint, and cannot fault at any address")]
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(address.cast());
    }
    #[cfg(target_arch = "aarch64")]
    #[expect(unsafe_code, reason = "a prefetch is only a hint, and cannot fault at any address")]
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address, options(nostack, readonly));
    }
    let _ = address;
}
