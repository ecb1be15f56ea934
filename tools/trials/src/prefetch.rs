//! Asking the processor for memory before it is needed. It changes no value.

const LINE_BYTES: usize = 64;

/// Asks for so many lines of memory to be brought into the CPU's cache, and does not wait.
#[inline(always)]
pub(crate) fn prefetch<T: Copy>(first: &T, lines: usize) {
    for line in 0..lines {
        let _address = std::ptr::from_ref(first).cast::<i8>().wrapping_add(line * LINE_BYTES);
        #[cfg(target_arch = "x86_64")]
        #[expect(
            unsafe_code,
            reason = "a prefetch is only a hint, and cannot fault at any address"
        )]
        unsafe {
            std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_address);
        }
    }
    #[cfg(not(target_arch = "x86_64"))]
    std::hint::black_box(*first);
}
