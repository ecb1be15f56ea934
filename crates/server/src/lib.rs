//! What a process serves over HTTP: a node's API and console, and a log server's probes.
//!
//! A [`Server`] puts the API in front of the runtime's [`Node`](ledgerline_runtime::Node). The
//! [`embedded`] ledger is one such server with everything that it needs in one folder.

pub mod embedded;
mod http;
pub mod log_server;
mod server;

pub use http::probe::Probe;
pub use server::{Server, listen};
