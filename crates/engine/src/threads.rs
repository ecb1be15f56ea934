//! The threads that share a step of the engine's work, which the engine waits for.
//!
//! Finding, lending and taking back rows is most of what the engine's thread does, and it is mostly
//! waiting for memory. So each such step is cut into tasks that share nothing that changes. What
//! the step comes to depends neither on how it is cut, nor on the order in which its tasks run.

use std::sync::{Arc, Mutex};

type Share = dyn Fn(usize, &(dyn Fn(usize) + Sync)) + Send + Sync;

/// Lets the shell run tasks side by side. By default there is only the engine's own thread.
#[derive(Clone)]
pub struct Threads {
    count: usize,
    least_rows: usize,
    share: Arc<Share>,
}

impl Default for Threads {
    fn default() -> Threads {
        Threads::new(1, usize::MAX, |tasks, run| (0..tasks).for_each(run))
    }
}

impl Threads {
    /// There are `count` threads, and a task is worth one if it has `least_rows`. Given a number of
    /// tasks, `share` must run each once, on any thread and in any order, before it returns.
    pub fn new(
        count: usize,
        least_rows: usize,
        share: impl Fn(usize, &(dyn Fn(usize) + Sync)) + Send + Sync + 'static,
    ) -> Threads {
        assert!(count > 0 && least_rows > 0);
        Threads { count, least_rows, share: Arc::new(share) }
    }

    /// How many threads are worth waking for so many rows.
    pub(crate) fn worth(&self, rows: usize) -> usize {
        (rows / self.least_rows).clamp(1, self.count)
    }

    /// Works on every item, as up to `tasks` tasks of neighbouring items.
    pub(crate) fn for_each<T: Send>(
        &self,
        tasks: usize,
        items: &mut [T],
        work: impl Fn(&mut T) + Sync,
    ) {
        if tasks <= 1 || items.len() <= 1 {
            return items.iter_mut().for_each(work);
        }
        let tasks: Vec<_> = items.chunks_mut(items.len().div_ceil(tasks)).map(Mutex::new).collect();
        (self.share)(tasks.len(), &|task| {
            tasks[task].lock().expect("a task runs once").iter_mut().for_each(&work);
        });
    }
}
