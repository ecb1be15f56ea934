//! Overlapping the waits for memory. Rows are far larger than the CPU's caches, so keys are dealt with
//! in *bursts*: one pass asks for the memory that each will need, and the next pass uses it.

/// How many keys make a burst.
pub(super) const BURST_KEYS: usize = 64;

/// Asks the CPU to load an item into its cache. `index` may be out of bounds.
#[inline(always)]
pub(super) fn prefetch<T>(items: &[T], index: usize) {
    let address = items.as_ptr().wrapping_add(index);
    #[cfg(target_arch = "x86_64")]
    #[expect(unsafe_code, reason = "a prefetch is only a hint, and cannot fault at any address")]
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T1>(address.cast());
    }
    #[cfg(target_arch = "aarch64")]
    #[expect(unsafe_code, reason = "a prefetch is only a hint, and cannot fault at any address")]
    unsafe {
        std::arch::asm!("prfm pldl2keep, [{}]", in(reg) address, options(nostack, readonly));
    }
    let _ = address;
}
