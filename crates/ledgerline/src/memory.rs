//! The allocator, and a thread that pre-faults memory so that latency-critical threads seldom take
//! a page fault.
//!
//! The first write to a page makes the system find and zero it. For a huge page on a virtual machine
//! that takes up to 4 ms, and a pause of any node's is a pause of the whole epoch. So freed memory
//! is kept for reuse, and some more is touched ahead of need, for as long as the process stays
//! within its bound.

use std::collections::BTreeSet;
use std::hint::black_box;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use ledgerline_runtime::MemoryGauge;
use mimalloc::sys::{mi_option_arena_purge_min_size, mi_option_purge_delay};

/// Batches are allocated on one thread and freed on another, which the system allocator does slowly.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

static GAUGE: OnceLock<MemoryGauge> = OnceLock::new();

/// The allocator's purge delay. When it expires, all free memory is returned, even what was freed a
/// moment ago, so it is set very long.
const KEEP_FREED_MEMORY_MS: std::ffi::c_long = 20 * 24 * 3_600_000;
const LEAST_PURGE_KIB: std::ffi::c_long = 64;
const WATCH_INTERVAL: Duration = Duration::from_millis(100);
/// Many threads that copy large rows at once take fresh memory about this fast.
const FASTEST_GROWTH_BYTES_PER_MS: u64 = 4 << 20;
/// The process may grow this far past its high mark before that is seen.
const OVERSHOOT_BYTES: u64 = 24 << 20;

/// The allocator deals memory out in chunks of 32 MiB, and a block of this size takes exactly one. It
/// rounds a size up to whole MiB and then adds its header, so a larger block would take two chunks
/// and leave the second untouched.
const BLOCK_BYTES: usize = 31 << 20;
const MOST_BLOCKS_AHEAD: u64 = 8;
const PAGE_BYTES: usize = 4096;

pub(crate) fn start_keeping() {
    mimalloc::option_set(mi_option_purge_delay, KEEP_FREED_MEMORY_MS);
    if let Err(error) = std::thread::Builder::new().name("memory".into()).spawn(keep) {
        tracing::warn!(%error, "freed memory may take the process over its bound");
    }
}

/// From now on, gives freed memory back to the system whenever the process nears the node's bound,
/// and has the node make room if that is not enough.
pub(crate) fn stay_within(gauge: MemoryGauge) {
    GAUGE.get_or_init(|| gauge);
}

fn keep() {
    let (mut touched, mut cpu_before) = (BTreeSet::new(), None);
    while let Some(bytes) = resident_bytes() {
        let high_bytes = GAUGE.get().map_or(u64::MAX, MemoryGauge::high_bytes);
        let ahead_bytes = (bytes / 4).min((high_bytes / 7 * 6).saturating_sub(bytes));
        // A process that has hardly run has used up nothing of what was touched.
        let cpu = cpu_ticks();
        if std::mem::replace(&mut cpu_before, cpu) != cpu {
            touch_ahead(MOST_BLOCKS_AHEAD.min(ahead_bytes / BLOCK_BYTES as u64), &mut touched);
        }
        let give_back = || {
            // Otherwise only whole huge pages go back, and few of those are wholly free.
            mimalloc::option_set(mi_option_arena_purge_min_size, LEAST_PURGE_KIB);
            mimalloc::collect(true);
            // RocksDB uses the C library's allocator, which also keeps what is freed.
            #[cfg(all(target_os = "linux", target_env = "gnu"))]
            #[expect(unsafe_code, reason = "it takes no pointer, and locks what it trims")]
            let _ = unsafe { libc::malloc_trim(0) };
            touched.clear();
            resident_bytes().unwrap_or(bytes)
        };
        GAUGE.get().inspect(|gauge| gauge.report(bytes, give_back));
        wait_unless_growing_past(high_bytes);
    }
}

/// Waits until the next report is due, which is at once if the process grows past `high_bytes`. The
/// nearer it is to that, the more often it looks.
fn wait_unless_growing_past(high_bytes: u64) {
    let (due, mut bytes) = (Instant::now() + WATCH_INTERVAL, resident_bytes().unwrap_or(0));
    // A process that stays above it is not to be purged without a pause.
    let alarm_bytes = high_bytes.max(bytes + OVERSHOOT_BYTES / 2);
    while bytes <= alarm_bytes {
        let left = due.saturating_duration_since(Instant::now());
        let room_bytes = (alarm_bytes - bytes).saturating_add(OVERSHOOT_BYTES);
        let safe = Duration::from_millis(room_bytes / FASTEST_GROWTH_BYTES_PER_MS);
        std::thread::sleep(safe.min(left));
        if safe >= left {
            return;
        }
        bytes = resident_bytes().unwrap_or(0);
    }
}

/// Borrows the next free chunks, and touches those that are new. The others go back at once.
fn touch_ahead(blocks: u64, touched: &mut BTreeSet<usize>) {
    let mut blocks: Vec<Vec<u8>> = (0..blocks).map(|_| Vec::with_capacity(BLOCK_BYTES)).collect();
    blocks.retain(|block| touched.insert(block.as_ptr().addr()));
    // A kernel that is short of memory takes back pages that hold only zeros.
    for mut block in blocks {
        block
            .spare_capacity_mut()
            .iter_mut()
            .step_by(PAGE_BYTES)
            .for_each(|byte| _ = byte.write(1));
        black_box(block);
    }
}

/// The process's CPU time so far, in units of 10 ms.
fn cpu_ticks() -> Option<u64> {
    let stat = std::fs::read_to_string("/proc/self/stat").ok()?;
    let user_and_system = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    user_and_system.map(|ticks| ticks.parse::<u64>().ok()).sum()
}

/// `None` where the system does not say.
fn resident_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let field = status.lines().find_map(|line| line.strip_prefix("VmRSS:"))?;
    Some(field.split_whitespace().next()?.parse::<u64>().ok()? << 10)
}
