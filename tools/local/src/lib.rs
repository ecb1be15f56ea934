//! Fetches and runs Kafka and an S3 server as local processes.
//!
//! Ledgerline stands on real Kafka brokers and a real S3 server, in trials and in tests alike.
//! This crate needs only Java and Maven to provide both:
//!
//! - [`Jars`] fetches them once into a cache folder, and [mends](mend_kafka) Kafka's.
//! - A [`Server`] describes one broker, controller or S3 server, and [`Servers`] lays out a set.
//! - [`bring_up`] starts whichever [`Service`]s are down, and [`shut_down`] stops them.
//! - [`WriteBack`] keeps their writes from delaying one another on a shared disk.
//!
//! The feature `harness` is for tests, and stays out of the library that applications link:
//!
//! - `TestCluster` wraps all of that with free ports, faults and clean-up.
//! - `TestLedger` adds the nodes of an application.
//! - `rig` waits for conditions, and for signals to take effect.
//! - `TempDir` is a folder whose logs outlive a failed test.
//! - `Brakes` slows a broker's network, host or disk.

#[cfg(feature = "harness")]
mod acls;
#[cfg(feature = "harness")]
mod brakes;
mod child;
#[cfg(feature = "harness")]
mod harness;
mod jars;
#[cfg(feature = "harness")]
mod ledger;
mod mend;
mod notes;
mod ports;
mod process;
#[cfg(feature = "harness")]
pub mod rig;
mod secured;
mod server;
mod servers;
mod service;
mod settings;
#[cfg(feature = "harness")]
mod temp_dir;
mod write_back;

#[cfg(feature = "harness")]
pub use acls::{LIMITED_USER, Resource};
#[cfg(feature = "harness")]
pub use brakes::{Brakes, Slowness, build_preload_library};
pub use child::Child;
#[cfg(feature = "harness")]
pub use harness::{TestCluster, TestClusterBuilder};
pub use jars::{JARS_VARIABLE, Jars};
#[cfg(feature = "harness")]
pub use ledger::{TestLedger, TestNode, sorted_rows};
pub use mend::mend_kafka;
pub use notes::{lose_notes, remove_notes_under};
pub use ports::{Ports, port_is_free};
pub use process::{Process, Reaper};
#[cfg(feature = "harness")]
pub use rig::send_signal;
pub use secured::KAFKA_USER;
pub use server::{BUCKET, Role, Server, Size};
pub use servers::Servers;
pub use service::{Lifetime, Service, bring_up, find, log_tail, shut_down};
pub use settings::{MANY_CORES, cores};
#[cfg(feature = "harness")]
pub use temp_dir::TempDir;
pub use write_back::{Folder, WriteBack};
