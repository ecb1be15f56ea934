//! Threads for work that no event waits for.
//!
//! Work that a checkpoint waits for keeps the usual priority. On busy cores it would otherwise
//! starve, and events would soon wait for it. Only work that may fall behind for minutes
//! [lowers its priority](lower_priority).

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, JoinHandle};

use parking_lot::Mutex;

/// Starts a thread.
pub fn spawn<T: Send + 'static>(
    name: &str,
    work: impl FnOnce() -> T + Send + 'static,
) -> JoinHandle<T> {
    thread::Builder::new().name(name.into()).spawn(work).expect("the system refused a new thread")
}

/// Runs `work` on a thread of its own, and waits for it without blocking the runtime.
pub async fn run<T: Send + 'static>(name: &str, work: impl FnOnce() -> T + Send + 'static) -> T {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    spawn(name, move || drop(sender.send(work())));
    receiver.await.expect("a background thread panicked")
}

/// Shares `items` among this thread and `threads - 1` others. The first error ends the work.
pub fn share<T: Send, E: Send>(
    threads: usize,
    items: impl IntoIterator<Item = T, IntoIter: Send>,
    work: impl Fn(T) -> Result<(), E> + Sync,
) -> Result<(), E> {
    let (items, failed) = (Mutex::new(items.into_iter()), AtomicBool::new(false));
    let next = || items.lock().next().filter(|_| !failed.load(Relaxed));
    let drain = || {
        std::iter::from_fn(next).try_for_each(&work).inspect_err(|_| failed.store(true, Relaxed))
    };
    thread::scope(|scope| {
        let others: Vec<_> = (1..threads).map(|_| scope.spawn(drain)).collect();
        let own = drain();
        others
            .into_iter()
            .try_for_each(|other| other.join().expect("a background thread panicked"))?;
        own
    })
}

/// Runs `work` at a low priority, and blocks until it is done. This thread keeps its own.
pub fn at_low_priority<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    let work = || {
        lower_priority();
        work()
    };
    thread::scope(|scope| scope.spawn(work).join()).expect("a background thread panicked")
}

/// From now on this thread gets about a tenth of a busy core, and so do those that it starts. It
/// cannot raise its priority again, so it must not start threads that other work will share.
pub fn lower_priority() {
    // Only on Linux does a thread have a priority of its own.
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::process::setpriority_process(Some(rustix::thread::gettid()), 10) {
        tracing::debug!(%error, "a background thread keeps its priority");
    }
}
