//! How the order log's readers tell the monitor of the sources that replay is over.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use ledgerline_protocol::LaneId;

/// For each lane, whether the replica has been given all that the lane is known to hold.
#[derive(Clone)]
pub struct CaughtUp(Arc<[AtomicBool]>);

impl CaughtUp {
    /// No lane is caught up at first.
    pub fn new(lanes: u16) -> CaughtUp {
        CaughtUp((0..lanes).map(|_| AtomicBool::new(false)).collect())
    }

    /// Whether this lane is.
    pub fn includes(&self, lane: LaneId) -> bool {
        self.0[usize::from(lane.0)].load(Relaxed)
    }

    /// Says whether this lane is.
    pub fn set(&self, lane: LaneId, is_caught_up: bool) {
        self.0[usize::from(lane.0)].store(is_caught_up, Relaxed);
    }
}
