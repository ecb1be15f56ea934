//! The embedded ledger as its users see it: the real binary, over HTTP, on a real disk.

mod api;
mod bad_input;
#[cfg(target_os = "linux")]
mod clocks;
mod crashes;
mod hostile;
mod idempotency;
mod limits;
mod mending;
mod operations;
mod requests;
mod support;
mod traffic;
mod trials;
