//! The threads that carry the mesh and the order log's client.
//!
//! An epoch is many small messages, and waking a thread costs more than handling one. A runtime that
//! steals work wakes a second thread for nearly each, to look for more. So each of these few threads is a
//! runtime of its own, and a connection stays on one. Their tasks must not block or compute for long.

use std::sync::OnceLock;

use tokio::runtime::{Builder, Handle, Runtime};

/// How many such threads a process has at most.
pub const MOST_WIRES: usize = 6;

static RUNTIMES: [OnceLock<Runtime>; MOST_WIRES] = [const { OnceLock::new() }; MOST_WIRES];

/// The thread with this number, which starts when it is first asked for.
pub fn wire(number: usize) -> &'static Handle {
    let start = || {
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(1).thread_name("wire").enable_all();
        builder.build().expect("a thread for connections can be started")
    };
    RUNTIMES[number].get_or_init(start).handle()
}
