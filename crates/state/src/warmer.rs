//! The thread that fills the cache from RocksDB, whenever the tables have changed.

use std::sync::Arc;
use std::thread::JoinHandle;

use ledgerline_api::erased::TableId;
use ledgerline_support::background;
use parking_lot::{Condvar, Mutex};

use super::error::Result;
use super::tables::Tables;

pub(super) struct Warmer {
    signal: Arc<Signal>,
    thread: Option<JoinHandle<()>>,
}

#[derive(Default)]
struct Signal {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    wanted: bool,
    running: bool,
    /// Whether the pass has come to a table that is far larger than the whole cache.
    is_long: bool,
    stopped: bool,
}

impl Signal {
    fn update(&self, update: impl FnOnce(&mut State)) {
        update(&mut self.state.lock());
        self.changed.notify_all();
    }

    /// Waits until a pass is wanted, or returns false when the state store closes.
    fn next_pass(&self) -> bool {
        self.update(|state| state.running = false);
        let mut state = self.state.lock();
        self.changed.wait_while(&mut state, |state| !state.wanted && !state.stopped);
        (state.wanted, state.running, state.is_long) = (false, true, false);
        !state.stopped
    }
}

impl Warmer {
    pub fn start(tables: Arc<Tables>, threads: usize) -> Warmer {
        let signal = Arc::new(Signal::default());
        let shared = signal.clone();
        let thread = background::spawn("warm", move || {
            while shared.next_pass() {
                if let Err(error) = warm(&tables, threads, &shared) {
                    tracing::warn!(%error, "the cache stays cold until the next checkpoint");
                }
            }
        });
        Warmer { signal, thread: Some(thread) }
    }

    pub fn wake(&self) {
        self.signal.update(|state| state.wanted = true);
    }

    pub fn is_busy(&self) -> bool {
        let state = self.signal.state.lock();
        state.wanted || state.running
    }

    pub fn is_busy_with_small_tables(&self) -> bool {
        let state = self.signal.state.lock();
        (state.wanted || state.running) && !(state.running && state.is_long)
    }

    pub fn wait_until_idle(&self) {
        let mut state = self.signal.state.lock();
        self.signal.changed.wait_while(&mut state, |state| state.wanted || state.running);
    }
}

impl Drop for Warmer {
    fn drop(&mut self) {
        self.signal.update(|state| state.stopped = true);
        if let Some(thread) = self.thread.take() {
            let _ = thread.join();
        }
    }
}

/// Memory is shared anew after each table, because only a scan tells a table's true size.
fn warm(tables: &Tables, threads: usize, signal: &Signal) -> Result<()> {
    let mut done: Vec<TableId> = Vec::new();
    while let Some(table) = tables.rebalance().into_iter().find(|table| !done.contains(table)) {
        let is_long = tables.is_huge(table);
        signal.update(|state| state.is_long |= is_long);
        // Events run during a long scan, and need their share of the disk.
        let threads = if is_long { threads.div_ceil(2) } else { threads };
        let slots = tables.slots.clone().take_while(|_| !signal.state.lock().stopped);
        background::share(threads, slots, |slot| tables.warm(table, slot, false))?;
        done.push(table);
    }
    for table in tables.database.tables().filter(|&table| tables.expiry.begins_sweep(table)) {
        signal.update(|state| state.is_long = true);
        let mut slots = tables.slots.clone().take_while(|_| !signal.state.lock().stopped);
        slots.try_for_each(|slot| tables.warm(table, slot, true))?;
    }
    Ok(())
}
