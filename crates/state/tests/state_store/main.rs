//! The state store against a model.

mod cache;
mod filter;
mod fixture;
mod folder;
mod resident;
#[cfg(target_os = "linux")]
mod syncs;
