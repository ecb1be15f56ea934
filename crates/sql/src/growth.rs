//! Arrays and texts that grow in place, so that a loop which appends to one takes memory in proportion to its
//! length, and not to the square of that.
//!
//! A value never changes. But the bytes after the longest value of a buffer belong to none, so that one can be
//! extended without a copy, while the shorter ones remain its prefixes.

#![expect(unsafe_code, reason = "a buffer is written beyond the slices that are borrowed from it")]

use std::alloc::Layout;
use std::cell::Cell;
use std::ptr::NonNull;

use bumpalo::Bump;

/// So many values can grow side by side.
const BUFFERS: usize = 16;
/// Shorter values are simply copied.
const LEAST_BYTES: usize = 256;

/// An allocator that knows which of its latest values have room behind them.
#[derive(Debug, Default)]
pub(crate) struct Heap {
    bump: Bump,
    /// The most recently used come first. All lie in `bump`.
    buffers: Cell<[Option<Buffer>; BUFFERS]>,
    has_buffers: Cell<bool>,
}

#[derive(Clone, Copy, Debug)]
struct Buffer {
    start: NonNull<u8>,
    used_bytes: usize,
    bytes: usize,
}

// SAFETY: a buffer is used only through the heap whose memory it points into, and moves with that.
unsafe impl Send for Buffer {}

impl std::ops::Deref for Heap {
    type Target = Bump;

    #[inline(always)]
    fn deref(&self) -> &Bump {
        &self.bump
    }
}

impl Heap {
    #[inline]
    pub fn reset(&mut self) {
        if self.has_buffers.take() {
            self.buffers.take();
        }
        self.bump.reset();
    }

    pub fn join_texts<'a>(&'a self, front: &str, back: &str) -> &'a str {
        // SAFETY: two texts in a row are UTF-8.
        unsafe { str::from_utf8_unchecked(self.join(front.as_bytes(), back.as_bytes())) }
    }

    /// The items of both slices in a row.
    pub fn join<'a, T: Copy>(&'a self, front: &[T], back: &[T]) -> &'a [T] {
        let count = front.len() + back.len();
        let (start, is_extension) = match size_of_val(front) < LEAST_BYTES {
            true => (self.allocate::<T>(count), false),
            false => self.room_behind(front, count),
        };
        // SAFETY: there is room for `count` items, which lasts until the heap is reset. If it begins with `front`,
        // no slice reaches beyond that, and otherwise it is new. So nothing that is borrowed is written.
        unsafe {
            if !is_extension {
                start.as_ptr().copy_from_nonoverlapping(front.as_ptr(), front.len());
            }
            start.add(front.len()).as_ptr().copy_from_nonoverlapping(back.as_ptr(), back.len());
            std::slice::from_raw_parts(start.as_ptr(), count)
        }
    }

    fn allocate<T>(&self, count: usize) -> NonNull<T> {
        self.bump.alloc_layout(Layout::array::<T>(count).expect("a value is limited")).cast()
    }

    /// Takes room for `count` items, and says whether `front` is at its start already.
    fn room_behind<T>(&self, front: &[T], count: usize) -> (NonNull<T>, bool) {
        let used_bytes = count * size_of::<T>();
        let mut buffers = self.buffers.get();
        let ends_in_front = |buffer: &Buffer| {
            buffer.start.as_ptr().addr() == front.as_ptr().addr()
                && buffer.used_bytes == size_of_val(front)
        };
        let found = buffers.iter().position(|buffer| buffer.as_ref().is_some_and(ends_in_front));
        let roomy =
            found.and_then(|place| buffers[place]).filter(|buffer| used_bytes <= buffer.bytes);
        let buffer = roomy.unwrap_or_else(|| {
            // Only a value that has grown before gets room to spare.
            let count = if found.is_some() { count + count / 4 } else { count };
            Buffer {
                start: self.allocate::<T>(count).cast(),
                used_bytes,
                bytes: count * size_of::<T>(),
            }
        });
        buffers[..=found.unwrap_or(BUFFERS - 1)].rotate_right(1);
        buffers[0] = Some(Buffer { used_bytes, ..buffer });
        self.buffers.set(buffers);
        self.has_buffers.set(true);
        (buffer.start.cast(), roomy.is_some())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_that_grow_side_by_side_take_memory_in_proportion_to_their_lengths() {
        let heap = Heap::default();
        let (mut numbers, mut text) = (&[][..], "");
        for number in 0..10_000_u64 {
            numbers = heap.join(numbers, &[number]);
            text = heap.join_texts(text, "ab");
        }
        assert!(numbers.iter().copied().eq(0..10_000) && text == "ab".repeat(10_000));
        assert!(heap.allocated_bytes() < 20 * 100_000, "{}", heap.allocated_bytes());
    }

    #[test]
    fn a_value_stays_as_it_is_whichever_others_are_made_from_it() {
        let mut heap = Heap::default();
        for _ in 0..2 {
            let mut made = vec![(&[7_usize; 40][..], vec![7; 40])];
            for step in 0..2000 {
                let (front, expected) = &made[made.len().saturating_sub(1 + step % 7 / 5)];
                let back = if step % 50 == 0 { *front } else { &[step][..] };
                let back = &back[..back.len().min(30)];
                made.push((heap.join(front, back), [&expected[..], back].concat()));
            }
            assert!(made.iter().all(|(value, expected)| value == expected));
            heap.reset();
        }
    }
}
