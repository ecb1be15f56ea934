//! The shell around the engine: logs, store, checkpoints, mesh and HTTP.

pub mod archive;
mod background;
pub mod checkpoint;
pub mod config;
pub mod identity;
mod inputs;
pub mod log;
pub mod mesh;
pub mod store;
pub mod tables;

pub use inputs::Inputs;
