//! A node's life: it starts, drives the engine, takes checkpoints, recovers and is reconfigured.
//!
//! A [`Node`] puts the parts together. An event that is posted to it passes through [`gateway`] and
//! [`log`] to the replica, which `driver` runs, and its result comes back by way of [`gateway`].

#[macro_use]
extern crate ledgerline_planted;

pub mod backup;
mod calendar;
pub mod checkpoint;
pub mod creation;
pub mod defaults;
mod driver;
pub mod gateway;
pub mod listener;
pub mod log;
mod memory;
pub mod metrics;
mod node;
pub mod poison;
mod reconfiguration;
pub mod replay;
pub mod samples;
mod schemas;
mod settings;
mod spill;
mod state_stores;
pub mod status;
pub mod stored_rows;
mod switch;
pub mod topics;
pub mod upgrade;
mod uptime;

pub use driver::SlowEpochs;
pub use memory::MemoryGauge;
pub use node::{Node, ORDER_LOG_FOLDER};
pub use state_stores::STATE_STORE_FOLDER;
