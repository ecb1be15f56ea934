//! A node's life: it starts, drives the engine, takes checkpoints, recovers and is reconfigured.
//!
//! A [`Node`] puts the parts together. An event that is posted to it passes through [`desk`] and
//! [`log`] to the replica, which `driver` runs, and its result comes back by way of [`desk`].

mod changes;
pub mod checkpoint;
pub mod desk;
mod driver;
pub mod log;
mod memory;
pub mod metrics;
mod node;
pub mod poison;
mod spill;
pub mod status;
mod stores;

pub use memory::MemoryGauge;
pub use node::{Node, ORDER_LOG_FOLDER};
pub use stores::STORE_FOLDER;
