//! The shell around the engine: logs, store, checkpoints, mesh and HTTP.
//!
//! A [`Node`] puts them together. An event that is posted to it passes through `http`, `desk` and
//! [`log`] to the replica, which `driver` runs, and its result comes back by way of `desk`.

pub mod archive;
mod background;
mod changes;
pub mod checkpoint;
pub mod config;
mod desk;
mod driver;
pub mod embedded;
mod folders;
mod http;
pub mod identity;
mod inputs;
pub mod log;
pub mod log_server;
mod memory;
pub mod mesh;
mod metrics;
mod node;
mod pace;
pub mod poison;
pub mod security;
mod spill;
pub mod status;
pub mod store;
mod stores;
pub mod tables;

pub use inputs::Inputs;
pub use memory::MemoryGauge;
pub use node::{Node, listen};
pub use pace::Pace;
