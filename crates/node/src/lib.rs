//! The shell around the engine: logs, store, checkpoints, mesh and HTTP.
