//! Sidelining a broker and bringing it back, on real Kafka under load.
//!
//! The tests judge by what Kafka itself says. Throughout each, a watcher checks that no partition is
//! left with fewer than two in-sync replicas, and that `min.insync.replicas` stays as it is.

#![cfg(target_os = "linux")]

mod lost_disk;
mod nodes;
mod refusals;
mod rig;
mod starting_over;
mod state;
mod steps;
