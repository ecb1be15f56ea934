//! The real log server, as processes, under faults.
//!
//! The test binary is also the server: it starts itself again for each. Between them stand
//! proxies that can cut or delay either direction, and under them a disk that notes what was
//! fsynced, so that a power loss can drop the rest.

mod basics;
mod disks;
mod failover;
mod founders;
mod harness;
mod membership;
mod mistakes;
mod old_disks;
mod pairs;
mod proofs;
mod restarts;
mod seeded;
mod speed;
mod strangers;
mod traffic;
