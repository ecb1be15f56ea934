//! Asking the processor for memory before it is needed.
//!
//! An epoch's buffers pass from core to core, and together they are far larger than any cache. So the first
//! use of nearly every line would wait for memory. None of this changes any value.

const LINE_BYTES: usize = 64;
/// How far ahead of its use a buffer that is taken in order is asked for.
const AHEAD_BYTES: usize = 768;
/// More than this would push its own beginning out of the cache.
const MOST_BYTES_AT_ONCE: usize = 256 << 10;

/// Asks for an item. `index` may be out of bounds.
#[inline(always)]
pub fn prefetch<T>(items: &[T], index: usize) {
    prefetch_address(items.as_ptr().wrapping_add(index).cast());
}

/// Asks for so many lines of what lies a little after an item, in a buffer that is read or written in order.
#[inline(always)]
pub fn prefetch_after<T>(items: &[T], index: usize, lines: usize) {
    let first = items.as_ptr().wrapping_add(index).cast::<u8>().wrapping_add(AHEAD_BYTES);
    for line in 0..lines {
        prefetch_address(first.wrapping_add(line.wrapping_mul(LINE_BYTES)));
    }
}

/// Asks for all of a small buffer, or for the beginning of a large one.
#[inline]
pub fn prefetch_all<T>(items: &[T]) {
    for offset in (0..size_of_val(items).min(MOST_BYTES_AT_ONCE)).step_by(LINE_BYTES) {
        prefetch_address(items.as_ptr().cast::<u8>().wrapping_add(offset));
    }
}

/// Asks for the line at any address.
#[inline(always)]
pub fn prefetch_address(address: *const u8) {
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
