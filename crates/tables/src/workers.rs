//! A few threads that take jobs in order, one each at a time, which bounds their memory.

use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Result;
use parking_lot::Mutex;

/// More threads add memory but little speed, as the disks then set the pace.
const MAX_THREADS: usize = 16;

pub(super) fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from).min(MAX_THREADS)
}

/// Does every job, and returns each thread's state.
///
/// No job is begun after one has failed, and the error is that of the earliest job that failed, so
/// a file with several mistakes always reports its first.
pub(super) fn run<Job, State: Default + Send>(
    threads: usize,
    jobs: impl Iterator<Item = Job> + Send,
    work: impl Fn(&mut State, Job) -> Result<()> + Sync,
) -> Result<Vec<State>> {
    let jobs = Mutex::new(jobs.enumerate());
    let has_failed = AtomicBool::new(false);
    let next = || if has_failed.load(Ordering::Relaxed) { None } else { jobs.lock().next() };
    let worker = || {
        let mut state = State::default();
        while let Some((index, job)) = next() {
            if let Err(error) = work(&mut state, job) {
                has_failed.store(true, Ordering::Relaxed);
                return Err((index, error));
            }
        }
        Ok(state)
    };
    let mut outcomes: Vec<_> = std::thread::scope(|scope| {
        let workers: Vec<_> = (0..threads).map(|_| scope.spawn(worker)).collect();
        let joined = workers.into_iter().map(|worker| worker.join());
        joined.map(|it| it.unwrap_or_else(|panic| std::panic::resume_unwind(panic))).collect()
    });
    outcomes.sort_by_key(|outcome| outcome.as_ref().err().map(|(index, _)| *index));
    outcomes.into_iter().map(|outcome| outcome.map_err(|(_, error)| error)).collect()
}
