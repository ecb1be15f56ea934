//! The threads that help the engine's own with the rows of a large epoch.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use ledgerline_engine::Threads;

/// The other cores declare, plan, execute and save meanwhile.
const CORES_PER_THREAD: usize = 2;
/// Waking a thread costs about as much as working on a few hundred rows.
const LEAST_ROWS_PER_TASK: usize = 2048;

/// The helpers that a node with so many cores and ranges of slots is worth. They start with the first
/// large epoch, and end with the replica.
pub(crate) fn start_threads(cores: usize, ranges: usize) -> Threads {
    let count = ranges.min(cores / CORES_PER_THREAD);
    if count <= 1 {
        return Threads::default();
    }
    // The engine's thread is one of the pool's. It thus takes back what it has offered to a helper
    // that is slow to wake, and waits only for those that have begun a task.
    let pool = LazyLock::new(move || {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(count).use_current_thread();
        let pool = pool.thread_name(|_| "owner".into()).build();
        pool.inspect_err(|error| tracing::warn!(%error, "one thread lends all rows")).ok()
    });
    Threads::new(
        count,
        ledgerline_protocol::trial('T').map_or(LEAST_ROWS_PER_TASK, |it| it as usize),
        move |tasks, run| {
            let Some(pool) = &*pool else { return (0..tasks).for_each(run) };
            let claimed = Vec::from_iter((0..tasks).map(|_| AtomicBool::new(false)));
            // A thread tries the same task first each time, as its core's cache may still have those rows.
            let work = || {
                let first = pool.current_thread_index().unwrap_or(0);
                let in_turn = (first..first + tasks).map(|task| task % tasks);
                in_turn.filter(|&task| !claimed[task].swap(true, Relaxed)).for_each(run);
            };
            pool.in_place_scope(|scope| {
                (1..tasks).for_each(|_| scope.spawn(|_| work()));
                work();
            });
        },
    )
}
