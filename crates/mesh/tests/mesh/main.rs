//! The mesh, on real sockets.

mod connections;
mod harness;
mod kept;
mod secured;
