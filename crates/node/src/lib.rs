//! The shell around the engine: logs, store, checkpoints, mesh and HTTP.

pub mod archive;
pub mod config;
pub mod identity;
mod inputs;
pub mod tables;

pub use inputs::Inputs;
