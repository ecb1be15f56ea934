//! The state store against a model.

mod appended;
mod cache;
mod filter;
mod fixture;
mod folder;
mod ordered;
mod resident;
mod scratch;
#[cfg(target_os = "linux")]
mod syncs;
