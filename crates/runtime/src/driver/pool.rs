//! Threads that work beside the engine's, and sleep when there is nothing to do.
//!
//! A task wakes the thread that went to sleep last, whose core and allocator still have warm
//! caches. So a light load uses the same few threads, however many there are. No thread spins or
//! yields before it sleeps, since the next task is usually milliseconds away.
//!
//! Waking a thread takes as long as a small task does. So whoever queues many tasks wakes only the first few
//! threads, and each of those wakes more if tasks are still left.

use std::collections::VecDeque;
use std::sync::Arc;
use std::thread::{self, Thread};

use anyhow::Result;
use ledgerline_engine::Input;
use ledgerline_support::Inputs;
use parking_lot::{Mutex, MutexGuard};

/// Turns tasks into inputs, on any of its threads. They end soon after it is dropped.
///
/// The replica bounds the queue: it gives out work only for the epochs in its window.
pub(super) struct Pool<Task>(Arc<Mutex<Queue<Task>>>);

struct Queue<Task> {
    tasks: VecDeque<Task>,
    /// The threads that wait for a task, the most recent last.
    sleepers: Vec<Thread>,
    /// How many have been woken, and have yet to look for a task.
    waking: usize,
    is_closed: bool,
}

/// No more threads than this are being woken at once.
const MOST_WAKING: usize = 3;

impl<Task> Queue<Task> {
    /// A thread to wake, if a task has none on its way.
    fn next_to_wake(&mut self) -> Option<Thread> {
        let is_needed = self.waking < self.tasks.len().min(MOST_WAKING);
        self.sleepers.pop_if(|_| is_needed).inspect(|_| self.waking += 1)
    }
}

impl<Task: Send + 'static> Pool<Task> {
    /// An error or a panic in `work` stops the node.
    pub fn start(
        name: &'static str,
        threads: usize,
        inputs: &Inputs,
        work: impl Fn(Task) -> Result<Option<Input>> + Clone + Send + 'static,
    ) -> Result<Self> {
        let queue =
            Queue { tasks: VecDeque::new(), sleepers: Vec::new(), waking: 0, is_closed: false };
        let pool = Pool(Arc::new(Mutex::new(queue)));
        for _ in 0..threads {
            let (queue, work, answers) = (pool.0.clone(), work.clone(), inputs.clone());
            inputs.spawn(name, move || {
                while let Some(task) = wait_for_task(&queue) {
                    work(task)?.into_iter().for_each(|input| answers.send(input));
                }
                Ok(())
            })?;
        }
        Ok(pool)
    }

    pub fn run(&self, task: Task) {
        self.run_before(task, |_| false);
    }

    /// The same, ahead of the last tasks in the queue that `can_wait`.
    pub fn run_before(&self, task: Task, can_wait: impl Fn(&Task) -> bool) {
        let mut queue = self.0.lock();
        let place = queue.tasks.iter().rposition(|it| !can_wait(it)).map_or(0, |last| last + 1);
        queue.tasks.insert(place, task);
        let sleeper = queue.next_to_wake();
        drop(queue);
        sleeper.inspect(Thread::unpark);
    }
}

impl<Task> Drop for Pool<Task> {
    fn drop(&mut self) {
        let mut queue = self.0.lock();
        queue.is_closed = true;
        queue.sleepers.iter().for_each(Thread::unpark);
    }
}

/// `None` once the pool is dropped and has no task left.
fn wait_for_task<Task>(queue: &Mutex<Queue<Task>>) -> Option<Task> {
    let (this, mut queue) = (thread::current(), queue.lock());
    while queue.tasks.is_empty() && !queue.is_closed {
        queue.sleepers.push(this.clone());
        MutexGuard::unlocked(&mut queue, thread::park);
        // A thread may also wake for no reason.
        match queue.sleepers.iter().position(|sleeper| sleeper.id() == this.id()) {
            Some(place) => drop(queue.sleepers.remove(place)),
            None => queue.waking -= 1,
        }
    }
    let task = queue.tasks.pop_front();
    let helpers = [(); 2].map(|()| queue.next_to_wake());
    drop(queue);
    helpers.iter().flatten().for_each(Thread::unpark);
    task
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn tasks_run_side_by_side_and_the_threads_end_with_the_pool() {
        const THREADS: usize = 4;
        const ROUNDS: usize = 2000;
        let ((inputs, answers), all_here) = (Inputs::new(), Arc::new(Barrier::new(THREADS)));
        let meet = move |()| Ok(Some(Input::Backlog(all_here.wait().is_leader())));
        let pool = Pool::start("test", THREADS, &inputs, meet).unwrap();
        for _ in 0..ROUNDS {
            (0..THREADS).for_each(|_| pool.run(()));
            assert_eq!(answers.iter().take(THREADS).count(), THREADS);
        }
        drop((pool, inputs));
        assert_eq!(answers.iter().count(), 0);
    }
}
