//! Finding out whether the application's own crate is compiled with overflow checks.
//!
//! Stable Rust has no `cfg` for that, and this crate's setting may be another. But the standard
//! library's integer operators take the setting of whichever crate generates their machine code, and
//! for a generic function that is the crate which names its type.

use std::hint::black_box;
use std::ops::Add;

use crate::panics;

/// Whether an overflow can end only its event, in the crate that adds the stream of `E`.
pub(crate) fn is_caught<E>() -> bool {
    // The trial would end a process that aborts on a panic.
    cfg!(panic = "unwind") && panics::reporting(false, || panics::contain(overflow::<E>)).is_err()
}

#[inline(never)]
fn overflow<E>() -> u8 {
    black_box(std::any::type_name::<E>());
    black_box(Add::add(black_box(u8::MAX), 1))
}
