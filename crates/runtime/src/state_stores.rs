//! A node's state stores: one for its slots, and during a reconfiguration another for those that it
//! is to have.
//!
//! The slots that a node was created with lie in `store/`, and any others in `store-FIRST-END/`.
//! Each state store has room for the tables of the binary's newest version, so an upgrade keeps it.
//! A version in SQL is not known in advance. If it adds tables, the state store is opened again.

use std::convert::Infallible;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use ledgerline_api::Application;
use ledgerline_config::identity::Identity;
use ledgerline_protocol::ShardId;
use ledgerline_state::{Resources, StateStore};
use ledgerline_support::background;
use parking_lot::Mutex;
use tokio::task::spawn_blocking;

use crate::checkpoint::Room;
use crate::status::DiskTroubles;

/// Where a node keeps its state store, within its folder.
pub const STATE_STORE_FOLDER: &str = "store";
const RELEASE_POLL: Duration = Duration::from_millis(10);
const ROOM_POLL: Duration = Duration::from_secs(1);

pub(crate) struct StateStores {
    dir: PathBuf,
    ledger: u64,
    /// The node's slots in the ledger's first configuration, if it had any.
    first_slots: Option<Range<u16>>,
    application: Arc<Application>,
    resources: Resources,
    troubles: Arc<DiskTroubles>,
    /// What all caches may take together. It is less than their share while memory is short.
    cache_bytes: AtomicU64,
    open: Mutex<Vec<Arc<StateStore>>>,
    /// Held while stores are closed or deleted.
    closing: Mutex<()>,
}

impl StateStores {
    pub fn new(
        dir: PathBuf,
        ledger: u64,
        first_slots: Option<Range<u16>>,
        application: Arc<Application>,
        resources: Resources,
        troubles: Arc<DiskTroubles>,
    ) -> Arc<StateStores> {
        let (open, closing) = Default::default();
        let cache_bytes = resources.memory_bytes.into();
        Arc::new(StateStores {
            dir,
            ledger,
            first_slots,
            application,
            resources,
            troubles,
            cache_bytes,
            open,
            closing,
        })
    }

    /// The state store for a shard of a configuration. It is opened or made if need be.
    pub async fn of(
        self: &Arc<Self>,
        identity: &Identity,
        shard: ShardId,
    ) -> Result<Arc<StateStore>> {
        let (this, identity) = (self.clone(), identity.clone());
        let find_or_open = move || {
            let slots = identity.layout.slots_of(shard);
            let application = match this.application.sql() {
                Some(_) => identity.version_in(&this.application)?,
                None => &this.application,
            };
            let is_outgrown = |state_store: &StateStore| {
                state_store.slots() == slots && state_store.tables() < application.tables().len()
            };
            if this.open.lock().iter().any(|state_store| is_outgrown(state_store)) {
                let _alone = this.closing.lock();
                this.close_where(is_outgrown);
            }
            let mut open = this.open.lock();
            if let Some(state_store) = open.iter().find(|state_store| state_store.slots() == slots)
            {
                return Ok(state_store.clone());
            }
            let folder = this.folder_of(&slots);
            let state_store =
                StateStore::open(&folder, &identity, shard, application, this.resources)?;
            state_store.set_aside().inspect(|problem| this.troubles.note_corruption(problem));
            open.push(state_store.clone());
            this.share_memory(&open);
            Ok(state_store)
        };
        spawn_blocking(find_or_open).await?
    }

    /// Closes and deletes this ledger's state stores for any other slots than these.
    pub async fn keep_only(self: &Arc<Self>, kept: Vec<Range<u16>>) {
        let this = self.clone();
        let discard = move || {
            let _alone = this.closing.lock();
            this.close_where(|state_store| !kept.contains(&state_store.slots()));
            let kept: Vec<_> = kept.iter().map(|slots| this.folder_of(slots)).collect();
            let entries = std::fs::read_dir(&this.dir).into_iter().flatten().flatten();
            for entry in entries.filter(|entry| !kept.contains(&entry.path())) {
                if entry.file_name().to_string_lossy().starts_with(STATE_STORE_FOLDER)
                    && let Err(error) = StateStore::discard(&entry.path(), this.ledger)
                {
                    tracing::warn!("tables that are no longer needed stay for now: {error}");
                }
            }
        };
        background::run("discard", discard).await;
    }

    /// The room for further tables, beside those that a node with these slots serves.
    pub async fn room_beside(self: &Arc<Self>, served: Option<Range<u16>>) -> Room {
        let this = self.clone();
        let measure = move || {
            let open = this.open.lock().clone();
            let served = open.iter().find(|state_store| Some(state_store.slots()) == served);
            Room::beside(this.dir.clone(), served.map_or(0, |served| served.disk_bytes()))
        };
        background::run("room", measure).await
    }

    /// For as long as a replica with these slots is being started, it frees all other tables whenever the disk is short.
    pub async fn give_way_to(self: &Arc<Self>, slots: Range<u16>) -> Infallible {
        let room = Room::beside(self.dir.clone(), 0);
        loop {
            if !room.is_spare() {
                self.keep_only(vec![slots.clone()]).await;
            }
            tokio::time::sleep(ROOM_POLL).await;
        }
    }

    /// Closes every state store, so that RocksDB is not running if the process tears down its
    /// globals.
    pub async fn close(self: Arc<Self>) {
        let close = move || {
            let _alone = self.closing.lock();
            self.close_where(|_| true);
        };
        let _ = spawn_blocking(close).await;
    }

    /// Frees so much of the caches at once, but leaves them `least_bytes`. It blocks, and says
    /// whether there was anything to free.
    pub fn shrink_caches(&self, by_bytes: u64, least_bytes: u64) -> bool {
        // The lock is held while a state store is opened, which takes a while. Don't wait: the
        // caller tries again soon.
        let Some(open) = self.open.try_lock() else { return false };
        let used_bytes: u64 = open.iter().map(|state_store| state_store.cache_bytes()).sum();
        if used_bytes <= least_bytes {
            return false;
        }
        self.cache_bytes.fetch_min(used_bytes.saturating_sub(by_bytes).max(least_bytes), Relaxed);
        self.share_memory(&open);
        open.iter().for_each(|state_store| state_store.trim_cache());
        true
    }

    /// Keeps the caches from growing beyond this, until they are let grow again.
    pub fn limit_caches(&self, most_bytes: u64) {
        if let Some(open) = self.open.try_lock()
            && self.cache_bytes.fetch_min(most_bytes, Relaxed) > most_bytes
        {
            self.share_memory(&open);
            open.iter().for_each(|state_store| state_store.trim_cache());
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
    fn share_memory(&self, open: &[Arc<StateStore>]) {
        let all_slots = open.iter().map(|state_store| state_store.slots().len()).sum();
        open.iter().for_each(|state_store| {
            state_store.share_cache(all_slots, self.cache_bytes.load(Relaxed))
        });
    }

    /// Waits for the threads that still use a state store.
    fn close_where(&self, is_spare: impl Fn(&StateStore) -> bool) {
        let spare: Vec<_> = self.open.lock().extract_if(.., |each| is_spare(each)).collect();
        for state_store in spare {
            while Arc::strong_count(&state_store) > 1 {
                std::thread::sleep(RELEASE_POLL);
            }
        }
        self.share_memory(&self.open.lock());
    }

    fn folder_of(&self, slots: &Range<u16>) -> PathBuf {
        match self.first_slots.as_ref() == Some(slots) {
            true => self.dir.join(STATE_STORE_FOLDER),
            false => self.dir.join(format!("{STATE_STORE_FOLDER}-{}-{}", slots.start, slots.end)),
        }
    }
}
