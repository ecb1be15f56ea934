//! The thread that fills the cache from RocksDB whenever the tables have changed, and the one that
//! flattens the overlays of tables that don't fit. That is urgent, so it does not wait for a scan.

use std::sync::Arc;
use std::thread::JoinHandle;

use ledgerline_api::erased::TableId;
use ledgerline_support::background;
use parking_lot::{Condvar, Mutex};

use super::error::{Result, StateStoreError};
use super::tables::Tables;

pub(super) struct Warmer {
    signal: Arc<Signal>,
    flattening: Arc<Signal>,
    threads: Vec<JoinHandle<()>>,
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

    fn wake(&self) {
        self.update(|state| state.wanted = true);
    }

    fn is_busy(&self) -> bool {
        let state = self.state.lock();
        state.wanted || state.running
    }

    fn is_stopped(&self) -> bool {
        self.state.lock().stopped
    }

    fn wait_until_idle(&self) {
        self.changed.wait_while(&mut self.state.lock(), |state| state.wanted || state.running);
    }
}

impl Warmer {
    pub fn start(tables: Arc<Tables>, threads: usize) -> Warmer {
        let (signal, flattening): (Arc<Signal>, Arc<Signal>) = Default::default();
        let shared = || (tables.clone(), signal.clone(), flattening.clone());
        let warm = |(tables, signal, flattening): (Arc<Tables>, Arc<Signal>, Arc<Signal>)| {
            background::spawn("warm", move || {
                while signal.next_pass() {
                    if let Err(error) = warm(&tables, threads, &signal, &flattening) {
                        tracing::warn!(%error, "the cache stays cold until the next checkpoint");
                    }
                }
            })
        };
        let (tables, _, woken) = shared();
        let flatten = background::spawn("flatten", move || {
            while woken.next_pass() {
                flatten(&tables, threads, &woken);
            }
        });
        let threads = vec![warm(shared()), flatten];
        Warmer { signal, flattening, threads }
    }

    pub fn wake(&self) {
        self.signal.wake();
        self.flattening.wake();
    }

    pub fn wake_to_flatten(&self) {
        self.flattening.wake();
    }

    pub fn is_busy(&self) -> bool {
        self.signal.is_busy() || self.flattening.is_busy()
    }

    pub fn is_busy_with_small_tables(&self) -> bool {
        let state = self.signal.state.lock();
        let is_warming = (state.wanted || state.running) && !(state.running && state.is_long);
        is_warming || self.flattening.is_busy()
    }

    pub fn wait_until_idle(&self) {
        self.signal.wait_until_idle();
        self.flattening.wait_until_idle();
    }
}

impl Drop for Warmer {
    fn drop(&mut self) {
        for signal in [&self.signal, &self.flattening] {
            signal.update(|state| state.stopped = true);
        }
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

fn flatten(tables: &Tables, threads: usize, signal: &Signal) {
    for table in tables.database.tables().filter(|&table| tables.should_flatten(table)) {
        match tables.flatten(table, threads.div_ceil(2).max(1), || signal.is_stopped()) {
            Ok(()) | Err(StateStoreError::Superseded) => {}
            Err(error) => {
                tracing::warn!(%error, "a table's lookups stay slow until the next checkpoint")
            }
        }
    }
}

/// Memory is shared anew after each table, because only a scan tells a table's true size.
fn warm(tables: &Tables, threads: usize, signal: &Signal, flattening: &Signal) -> Result<()> {
    let mut done: Vec<TableId> = Vec::new();
    while let Some(table) = tables.rebalance().into_iter().find(|table| !done.contains(table)) {
        let is_long = tables.is_huge(table);
        signal.update(|state| state.is_long |= is_long);
        // Events run during a long scan, and need their share of the disk.
        let threads = if is_long { threads.div_ceil(2) } else { threads };
        let slots = tables.slots.clone().take_while(|_| !signal.is_stopped());
        background::share(threads, slots, |slot| tables.warm(table, slot, false))?;
        flattening.wake();
        done.push(table);
    }
    for table in tables.database.tables().filter(|&table| tables.expiry.begins_sweep(table)) {
        signal.update(|state| state.is_long = true);
        let mut slots = tables.slots.clone().take_while(|_| !signal.is_stopped());
        slots.try_for_each(|slot| tables.warm(table, slot, true))?;
    }
    Ok(())
}
