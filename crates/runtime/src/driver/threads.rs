//! The threads that help the engine's own with the rows of a large epoch.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use anyhow::{Context, Result};
use ledgerline_engine::Threads;

/// The other cores declare, plan, execute and save meanwhile.
const CORES_PER_THREAD: usize = 2;
/// Waking a thread costs about as much as working on a few hundred rows.
const LEAST_ROWS_PER_TASK: usize = 2048;

/// Starts the helpers that a node with so many cores and ranges of slots is worth. They end with
/// the replica.
pub(crate) fn start_threads(cores: usize, ranges: usize) -> Result<Threads> {
    let count = ranges.min(cores / CORES_PER_THREAD);
    if count <= 1 {
        return Ok(Threads::default());
    }
    let helpers = rayon::ThreadPoolBuilder::new().num_threads(count - 1);
    let helpers = helpers.thread_name(|_| "owner".into()).build();
    let helpers = helpers.context("could not start the owners' threads")?;
    Ok(Threads::new(count, LEAST_ROWS_PER_TASK, move |tasks, run| {
        // Tasks are claimed, so the engine's thread does those of a helper that is slow to wake.
        let next = AtomicUsize::new(0);
        let claim = || Some(next.fetch_add(1, Relaxed)).filter(|&task| task < tasks);
        let work = || std::iter::from_fn(claim).for_each(run);
        helpers.in_place_scope(|scope| {
            (1..tasks).for_each(|_| scope.spawn(|_| work()));
            work();
        });
    }))
}
