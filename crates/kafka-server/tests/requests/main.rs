//! The protocol's promises, request by request. No test here has a socket or a real clock.

mod access;
mod fetch;
mod fuzz;
mod groups;
mod memory;
#[path = "../memory_ledger/mod.rs"]
mod memory_ledger;
mod metadata;
mod produce;
mod repeats;
mod rig;
mod stalls;
