//! An allocator that counts what each simulated node holds. Unlike resident memory, that is the same in every run.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

pub const MOST_NODES: usize = 16;
/// The account of the test itself, and of the nodes' disks.
const OUTSIDE: usize = MOST_NODES;

thread_local! {
    static PAYER: Cell<usize> = const { Cell::new(OUTSIDE) };
    /// What each account holds, and the most that it has held.
    static ACCOUNTS: [Cell<(usize, usize)>; MOST_NODES + 1] =
        const { [const { Cell::new((0, 0)) }; MOST_NODES + 1] };
}

/// Charges all that `work` allocates to a node, until it is freed by anyone.
pub fn as_node<T>(node: usize, work: impl FnOnce() -> T) -> T {
    let earlier = PAYER.replace(node);
    let done = work();
    PAYER.set(earlier);
    done
}

/// Charges it to no node.
pub fn outside<T>(work: impl FnOnce() -> T) -> T {
    as_node(OUTSIDE, work)
}

/// The most that a node has held since the last call.
pub fn take_peak_bytes(node: usize) -> usize {
    ACCOUNTS.with(|all| all[node].replace((all[node].get().0, 0)).1)
}

/// Each block has its payer's number before it. One that grows is copied, so both sizes count for a moment.
struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

fn with_payer(block: Layout) -> (Layout, usize) {
    Layout::new::<usize>().extend(block).expect("no block is that large")
}

fn change(payer: usize, by: impl FnOnce(usize) -> usize) {
    ACCOUNTS.with(|all| {
        let (bytes, peak_bytes) = all[payer].get();
        let bytes = by(bytes);
        all[payer].set((bytes, peak_bytes.max(bytes)));
    });
}

#[expect(unsafe_code, reason = "it passes on the system's blocks, less an aligned header")]
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, block: Layout) -> *mut u8 {
        let (whole, offset) = with_payer(block);
        let start = unsafe { System.alloc(whole) };
        if start.is_null() {
            return start;
        }
        change(PAYER.get(), |bytes| bytes.wrapping_add(block.size()));
        unsafe {
            start.cast::<usize>().write(PAYER.get());
            start.add(offset)
        }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, block: Layout) {
        let (whole, offset) = with_payer(block);
        unsafe {
            let start = pointer.sub(offset);
            change(start.cast::<usize>().read(), |bytes| bytes.wrapping_sub(block.size()));
            System.dealloc(start, whole);
        }
    }
}
