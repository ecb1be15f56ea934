//! The shell around the engine: logs, store, checkpoints, mesh and HTTP.

pub mod config;
pub mod identity;
mod inputs;

pub use inputs::Inputs;
