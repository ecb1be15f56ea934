//! Threads for work that no event waits for. They yield the CPU to the threads that events do.
//!
//! A thread inherits the priority of the one that starts it, and cannot raise it again. So code that
//! runs here must not start threads that foreground work will share.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, JoinHandle};

use parking_lot::Mutex;

/// Starts a thread of low priority.
pub fn spawn<T: Send + 'static>(
    name: &str,
    work: impl FnOnce() -> T + Send + 'static,
) -> JoinHandle<T> {
    let work = || {
        lower_priority();
        work()
    };
    thread::Builder::new().name(name.into()).spawn(work).expect("the system refused a new thread")
}

/// Runs `work` on a thread of low priority, and waits for it without blocking the runtime.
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

/// On a busy core such a thread gets about a tenth of the time. With less, checkpoints would starve
/// at the very load that needs them most.
pub fn lower_priority() {
    if crate::trial("usual-priority")
        && !matches!(thread::current().name(), Some("merge" | "image"))
    {
        return;
    }
    // Only on Linux does a thread have a priority of its own.
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::process::setpriority_process(Some(rustix::thread::gettid()), 10) {
        tracing::debug!(%error, "a background thread keeps its priority");
    }
}
