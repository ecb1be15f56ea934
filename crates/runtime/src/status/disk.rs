//! What a node has to say about its own disk. It outlasts the replicas that the disk has ended.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use ledgerline_support::Alert;
use parking_lot::Mutex;

use super::Status;

/// The alert about corrupt tables lasts this long after the last of them.
const CORRUPTION_ALERT: Duration = Duration::from_secs(3600);
const OUT_OF_ROOM: &str = "it waits, as its memory is full and its disk takes no more; make room on \
    that disk, or raise `memory_mib`";

#[derive(Default)]
pub(crate) struct DiskTroubles {
    /// How often this process has set its tables aside, and when and why it last did.
    corruption: Mutex<Option<(u32, Instant, String)>>,
    /// Whether the replica is held, as neither its memory nor its disk has room.
    is_out_of_room: AtomicBool,
}

impl DiskTroubles {
    pub fn note_corruption(&self, problem: &str) {
        let last = &mut *self.corruption.lock();
        let count = last.as_ref().map_or(0, |(count, ..)| *count);
        *last = Some((count + 1, Instant::now(), problem.into()));
    }

    pub fn note_out_of_room(&self, is_out_of_room: bool) {
        self.is_out_of_room.store(is_out_of_room, Relaxed);
    }

    pub fn describe(&self, status: &mut Status) {
        if self.is_out_of_room.load(Relaxed) {
            status.problems.push(OUT_OF_ROOM.into());
        }
        if let Some((count, at, problem)) = &*self.corruption.lock()
            && at.elapsed() < CORRUPTION_ALERT
        {
            let times = if *count == 1 { "once".into() } else { format!("{count} times") };
            let message = format!(
                "its tables have proved corrupt {times} since it started, and it restores them from \
                 the checkpoint store each time. Check its disk and its memory: {problem}"
            );
            let subject = status.name.clone();
            status.alerts.push(Alert { kind: "tables_corrupt".into(), subject, message });
        }
    }
}
