//! The threads that help the engine's own with the rows of a large epoch.
//!
//! Rayon would do this without `unsafe`, but its threads yield their cores again and again before they
//! sleep. On a busy machine each yield can cost the next epoch a whole time slice.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread::{self, Thread};

use anyhow::{Context, Result};
use ledgerline_engine::Threads;

/// The other cores declare, plan, execute and save meanwhile.
const CORES_PER_THREAD: usize = 2;
/// Waking a thread costs about as much as working on a few hundred rows.
const LEAST_ROWS_PER_TASK: usize = 512;

type Run<'a> = &'a (dyn Fn(usize) + Sync);

/// Starts the helpers that a node with so many cores and ranges of slots is worth. They end with
/// the replica.
pub(crate) fn start_threads(cores: usize, ranges: usize) -> Result<Threads> {
    let count = ranges.min(cores / CORES_PER_THREAD);
    if count <= 1 {
        return Ok(Threads::default());
    }
    let helpers = parking_lot::Mutex::new(Helpers::start(count - 1)?);
    Ok(Threads::new(count, LEAST_ROWS_PER_TASK, move |tasks, run| helpers.lock().share(tasks, run)))
}

#[derive(Default)]
struct Helpers {
    shared: Arc<Shared>,
    threads: Vec<Thread>,
}

#[derive(Default)]
struct Shared {
    step: Mutex<Step>,
    is_done: Condvar,
}

#[derive(Default)]
struct Step {
    unclaimed: Vec<(usize, Run<'static>)>,
    unfinished: usize,
    has_panicked: bool,
    is_closed: bool,
}

impl Helpers {
    fn start(count: usize) -> Result<Helpers> {
        let mut helpers = Helpers::default();
        for own_task in 1..=count {
            let shared = helpers.shared.clone();
            let thread = thread::Builder::new().name("owner".into()).spawn(move || {
                while !shared.work(own_task).is_closed {
                    thread::park();
                }
            });
            let thread = thread.context("could not start the owners' threads")?;
            helpers.threads.push(thread.thread().clone());
        }
        Ok(helpers)
    }

    /// This thread does the tasks of helpers that are slow to wake, and does not wait for those.
    fn share(&mut self, tasks: usize, run: Run) {
        #[expect(
            unsafe_code,
            reason = "this neither returns nor unwinds while a task is unfinished"
        )]
        let run = unsafe { std::mem::transmute::<Run, Run<'static>>(run) };
        let unclaimed = (0..tasks).map(|task| (task, run)).collect();
        *self.shared.lock() = Step { unclaimed, unfinished: tasks, ..Step::default() };
        self.threads.iter().take(tasks.saturating_sub(1)).for_each(Thread::unpark);
        let step = self.shared.is_done.wait_while(self.shared.work(0), |it| it.unfinished > 0);
        assert!(step.is_ok_and(|step| !step.has_panicked), "an owner's task panicked");
    }
}

impl Drop for Helpers {
    fn drop(&mut self) {
        self.shared.lock().is_closed = true;
        self.threads.iter().for_each(Thread::unpark);
    }
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, Step> {
        self.step.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Runs tasks until all are claimed. A thread tries the same one first each time, as its core's
    /// cache may still have those rows.
    fn work(&self, own_task: usize) -> MutexGuard<'_, Step> {
        let mut step = self.lock();
        while let Some(last) = step.unclaimed.len().checked_sub(1) {
            let own = step.unclaimed.iter().position(|&(task, _)| task == own_task);
            let (task, run) = step.unclaimed.remove(own.unwrap_or(last));
            drop(step);
            let has_panicked = catch_unwind(AssertUnwindSafe(|| run(task))).is_err();
            step = self.lock();
            step.has_panicked |= has_panicked;
            step.unfinished -= 1;
            if step.unfinished == 0 {
                self.is_done.notify_one();
            }
        }
        step
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;

    #[test]
    fn each_task_has_run_once_by_the_end_of_its_step_even_if_one_panics() {
        let mut helpers = Helpers::start(3).unwrap();
        for round in 0..3000 {
            let runs = Vec::from_iter((0..round % 9).map(|_| AtomicUsize::new(0)));
            let panics = round % 900 == 8;
            let run = |task: usize| {
                runs[task].fetch_add(1, Relaxed);
                assert!(!panics || task != round / 900);
            };
            let outcome = catch_unwind(AssertUnwindSafe(|| helpers.share(runs.len(), &run)));
            assert_eq!(outcome.is_err(), panics);
            assert!(runs.iter().all(|it| it.load(Relaxed) == 1));
        }
        let all_here = Barrier::new(4);
        helpers.share(4, &|_| _ = all_here.wait());
    }
}
