//! The allocator, which keeps freed memory for reuse as long as the process stays within its bound.

use std::time::Duration;

use mimalloc::sys::{mi_option_arena_purge_min_size, mi_option_purge_delay};

/// Batches are allocated on one thread and freed on another, which the system allocator does slowly.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// What one checkpoint frees, the next one needs. Getting it back from the system, zeroed, would
/// take a quarter of a node's CPU time.
const KEEP_FREED_MEMORY_MS: std::ffi::c_long = 30_000;
const LEAST_PURGE_KIB: std::ffi::c_long = 64;
const WATCH_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) fn keep_freed() {
    mimalloc::option_set(mi_option_purge_delay, KEEP_FREED_MEMORY_MS);
}

/// From now on, gives freed memory back to the system whenever the process nears `bound_bytes`.
pub(crate) fn stay_within(bound_bytes: u64) {
    let watch = move || {
        while let Some(bytes) = resident_bytes() {
            if bytes > bound_bytes / 8 * 7 {
                // Otherwise only whole huge pages go back, and few of those are wholly free.
                mimalloc::option_set(mi_option_arena_purge_min_size, LEAST_PURGE_KIB);
                mimalloc::collect(true);
            }
            std::thread::sleep(WATCH_INTERVAL);
        }
    };
    if let Err(error) = std::thread::Builder::new().name("memory".into()).spawn(watch) {
        tracing::warn!(%error, "freed memory may take the process over its bound");
    }
}

/// `None` where the system does not say.
fn resident_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let field = status.lines().find_map(|line| line.strip_prefix("VmRSS:"))?;
    Some(field.split_whitespace().next()?.parse::<u64>().ok()? << 10)
}
