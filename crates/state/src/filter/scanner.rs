//! The thread that rebuilds a table's saved filter from its rows, while checkpoints go on.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::JoinHandle;

use ledgerline_api::erased::TableId;
use ledgerline_support::background;

use crate::error::{Result, StateStoreError};
use crate::tables::Tables;

pub(crate) struct Scanner {
    thread: Option<(SyncSender<()>, JoinHandle<()>)>,
    shared: Arc<Shared>,
}

#[derive(Default)]
struct Shared {
    /// How many passes are wanted or under way.
    passes: AtomicUsize,
    is_stopped: AtomicBool,
}

impl Scanner {
    pub fn start(tables: Arc<Tables>) -> Scanner {
        let ((wake, woken), shared) = (sync_channel(1), Arc::<Shared>::default());
        let own = shared.clone();
        let thread = background::spawn("filter", move || {
            for () in woken {
                for table in tables.database.tables() {
                    if tables.filters.begin_scan(table, tables.database.size(table).rows as u64) {
                        let outcome = scan(&tables, table, &own.is_stopped);
                        tables.filters.end_scan(table, outcome.is_ok());
                        match outcome {
                            Ok(()) => tables.fit_filters(),
                            Err(StateStoreError::Superseded) => {}
                            Err(error) => {
                                tracing::warn!(%error, "a filter waits for the next checkpoint")
                            }
                        }
                    }
                }
                own.passes.fetch_sub(1, SeqCst);
            }
        });
        Scanner { thread: Some((wake, thread)), shared }
    }

    /// Has it look for tables that need a scan.
    pub fn wake(&self) {
        self.shared.passes.fetch_add(1, SeqCst);
        if self.thread.as_ref().is_none_or(|(wake, _)| wake.try_send(()).is_err()) {
            self.shared.passes.fetch_sub(1, SeqCst);
        }
    }

    pub fn is_busy(&self) -> bool {
        self.shared.passes.load(SeqCst) > 0
    }
}

impl Drop for Scanner {
    fn drop(&mut self) {
        self.shared.is_stopped.store(true, SeqCst);
        drop(self.thread.take().map(|(_, thread)| thread).map(JoinHandle::join));
    }
}

/// Events run meanwhile, and keep half of the cores.
fn scan(tables: &Tables, table: TableId, is_stopped: &AtomicBool) -> Result<()> {
    tracing::debug!(table = table.0, "scanning a table for its filter");
    let slots: Vec<u16> = tables.slots.clone().collect();
    let threads = tables.cores.div_ceil(2);
    background::share(threads, slots.chunks(slots.len().div_ceil(threads)), |slots| {
        let mut adder = tables.filters.adder(table);
        let mut cursor = tables.database.scan(table, &(slots[0]..slots[slots.len() - 1] + 1));
        let mut rows = 0u64;
        while let Some((key, row)) = cursor.item() {
            if !tables.expiry.may_drop(table, row) {
                adder.push(key, true);
            }
            if rows.is_multiple_of(4096)
                && (is_stopped.load(SeqCst) || !tables.filters.is_scanning(table))
            {
                return Err(StateStoreError::Superseded);
            }
            rows += 1;
            cursor.next();
        }
        adder.flush();
        cursor.status().map_err(|error| tables.folder.tables_error("scan a table", error))
    })
}
