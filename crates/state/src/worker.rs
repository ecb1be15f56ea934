//! A background thread that makes a pass over the tables whenever it is woken.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::JoinHandle;

use ledgerline_support::background;

pub(super) struct Worker {
    thread: Option<(SyncSender<()>, JoinHandle<()>)>,
    /// How many passes are wanted or under way.
    passes: Arc<AtomicUsize>,
    is_stopped: Arc<AtomicBool>,
}

impl Worker {
    /// A pass should end soon once its argument is true.
    pub fn start(name: &str, pass: impl Fn(&AtomicBool) + Send + 'static) -> Worker {
        let (wake, woken) = sync_channel(1);
        let (passes, is_stopped): (Arc<AtomicUsize>, Arc<AtomicBool>) = Default::default();
        let shared = (passes.clone(), is_stopped.clone());
        let thread = background::spawn(name, move || {
            for () in woken {
                pass(&shared.1);
                shared.0.fetch_sub(1, SeqCst);
            }
        });
        Worker { thread: Some((wake, thread)), passes, is_stopped }
    }

    pub fn wake(&self) {
        self.passes.fetch_add(1, SeqCst);
        if self.thread.as_ref().is_none_or(|(wake, _)| wake.try_send(()).is_err()) {
            self.passes.fetch_sub(1, SeqCst);
        }
    }

    pub fn is_busy(&self) -> bool {
        self.passes.load(SeqCst) > 0
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.is_stopped.store(true, SeqCst);
        drop(self.thread.take().map(|(_, thread)| thread).map(JoinHandle::join));
    }
}
