//! A node's stores: one for its slots, and during a change another for those that it is to have.
//!
//! The slots that a node was created with lie in `store/`, and any others in `store-FIRST-END/`.
//! Each store has room for the tables of the binary's newest version, so an upgrade keeps it.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use ledgerline_api::Application;
use ledgerline_config::identity::Identity;
use ledgerline_engine::ShardId;
use ledgerline_state::{Resources, Store};
use ledgerline_support::background;
use parking_lot::Mutex;
use tokio::task::spawn_blocking;

/// Where a node keeps its state store, within its folder.
pub const STORE_FOLDER: &str = "store";
const RELEASE_POLL: Duration = Duration::from_millis(10);

pub(crate) struct Stores {
    dir: PathBuf,
    ledger: u64,
    /// The node's slots in the ledger's first era, if it had any.
    first_slots: Option<Range<u16>>,
    application: Arc<Application>,
    resources: Resources,
    /// What all caches may take together. It is less than their share while memory is short.
    cache_bytes: AtomicU64,
    open: Mutex<Vec<Arc<Store>>>,
    /// Held while stores are closed or deleted.
    tidying: Mutex<()>,
}

impl Stores {
    pub fn new(
        dir: PathBuf,
        ledger: u64,
        first_slots: Option<Range<u16>>,
        application: Arc<Application>,
        resources: Resources,
    ) -> Arc<Stores> {
        let (open, tidying) = Default::default();
        let cache_bytes = resources.memory_bytes.into();
        Arc::new(Stores {
            dir,
            ledger,
            first_slots,
            application,
            resources,
            cache_bytes,
            open,
            tidying,
        })
    }

    /// The store for a shard of an era. It is opened or made if need be.
    pub async fn of(self: &Arc<Self>, identity: &Identity, shard: ShardId) -> Result<Arc<Store>> {
        let (this, identity) = (self.clone(), identity.clone());
        let find_or_open = move || {
            let (slots, mut open) = (identity.layout.slots_of(shard), this.open.lock());
            if let Some(store) = open.iter().find(|store| store.slots() == slots) {
                return Ok(store.clone());
            }
            let folder = this.folder_of(&slots);
            let store = Store::open(&folder, &identity, shard, &this.application, this.resources)?;
            open.push(store.clone());
            this.share_memory(&open);
            Ok(store)
        };
        spawn_blocking(find_or_open).await?
    }

    /// Closes and deletes this ledger's stores for any other slots than these.
    pub async fn keep_only(self: &Arc<Self>, kept: Vec<Range<u16>>) {
        let this = self.clone();
        let tidy = move || {
            let _alone = this.tidying.lock();
            this.close_all_but(&kept);
            let kept: Vec<_> = kept.iter().map(|slots| this.folder_of(slots)).collect();
            let entries = std::fs::read_dir(&this.dir).into_iter().flatten().flatten();
            for entry in entries.filter(|entry| !kept.contains(&entry.path())) {
                if entry.file_name().to_string_lossy().starts_with(STORE_FOLDER)
                    && let Err(error) = Store::discard(&entry.path(), this.ledger)
                {
                    tracing::warn!("tables that are no longer needed stay for now: {error}");
                }
            }
        };
        background::run("discard", tidy).await;
    }

    /// Closes every store, so that RocksDB is not running if the process tears down its globals.
    pub async fn close(self: Arc<Self>) {
        let close = move || {
            let _alone = self.tidying.lock();
            self.close_all_but(&[]);
        };
        let _ = spawn_blocking(close).await;
    }

    /// Frees so much of the caches at once, but leaves them `least_bytes`. It blocks, and says
    /// whether there was anything to free.
    pub fn shrink_caches(&self, by_bytes: u64, least_bytes: u64) -> bool {
        // Opening a store takes a while, and the caller will be back.
        let Some(open) = self.open.try_lock() else { return false };
        let used_bytes: u64 = open.iter().map(|store| store.cache_bytes()).sum();
        if used_bytes <= least_bytes {
            return false;
        }
        self.cache_bytes.fetch_min(used_bytes.saturating_sub(by_bytes).max(least_bytes), Relaxed);
        self.share_memory(&open);
        open.iter().for_each(|store| store.trim_cache());
        true
    }

    /// Keeps the caches from growing beyond this, until they are let grow again.
    pub fn limit_caches(&self, most_bytes: u64) {
        if let Some(open) = self.open.try_lock()
            && self.cache_bytes.fetch_min(most_bytes, Relaxed) > most_bytes
        {
            self.share_memory(&open);
            open.iter().for_each(|store| store.trim_cache());
        }
    }

    /// Lets caches that were shrunk take so much more, from the next checkpoint on.
    pub fn grow_caches(&self, by_bytes: u64) {
        if self.cache_bytes.load(Relaxed) < self.resources.memory_bytes
            && let Some(open) = self.open.try_lock()
        {
            self.cache_bytes.fetch_add(by_bytes, Relaxed);
            self.share_memory(&open);
        }
    }

    /// The caches share their memory by their slots, so that each holds as much of a table.
    fn share_memory(&self, open: &[Arc<Store>]) {
        let all_slots = open.iter().map(|store| store.slots().len()).sum();
        open.iter().for_each(|store| store.share_cache(all_slots, self.cache_bytes.load(Relaxed)));
    }

    /// Waits for the threads that still use a store.
    fn close_all_but(&self, kept: &[Range<u16>]) {
        let is_spare = |store: &mut Arc<Store>| !kept.contains(&store.slots());
        let spare: Vec<_> = self.open.lock().extract_if(.., is_spare).collect();
        for store in spare {
            while Arc::strong_count(&store) > 1 {
                std::thread::sleep(RELEASE_POLL);
            }
        }
        self.share_memory(&self.open.lock());
    }

    fn folder_of(&self, slots: &Range<u16>) -> PathBuf {
        match self.first_slots.as_ref() == Some(slots) {
            true => self.dir.join(STORE_FOLDER),
            false => self.dir.join(format!("{STORE_FOLDER}-{}-{}", slots.start, slots.end)),
        }
    }
}
