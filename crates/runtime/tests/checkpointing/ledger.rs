//! A checkpoint store in a folder, and replicas whose engine is played by the test.

use std::io::Write;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Once};

use crossbeam_channel::{Receiver, Sender};
use ledgerline_checkpoints::{CheckpointStore, Retention, SortedPart, StartingTables};
use ledgerline_config::CheckpointsConfig;
use ledgerline_config::identity::Identity;
use ledgerline_engine::{Input, Part};
use ledgerline_protocol::{Checkpoint, Epoch, NodeId, ShardId};
use ledgerline_runtime::checkpoint::{Checkpointer, Setup, restore};
use ledgerline_state::StateStore;
use ledgerline_support::Inputs;

use crate::fixture::*;

const NUMBERS: u64 = 4000;

/// A part of the checkpoint at `epoch` that has no lanes and no rows.
pub fn empty_part(epoch: u64) -> Part {
    Part {
        topics: None,
        build: Some(Default::default()),
        epoch: Epoch(epoch),
        previous: Epoch(epoch - 1),
        time: ledgerline_api::erased::LedgerTime::START,
        ends_configuration: false,
        lanes: Vec::new(),
        results: Vec::new(),
        keys: Vec::new(),
        silent_replicas: Vec::new(),
        rows: ledgerline_engine::Changes::of([]),
    }
}

/// What shard 0 changes in the checkpoint at `epoch`. Every epoch is a checkpoint.
pub fn changes_at(epoch: u64) -> Changes {
    random_changes(epoch, NUMBERS, 1500)
}

/// Checks that a state store holds exactly the checkpoint at `epoch`.
pub fn check_holds(state_store: &StateStore, epoch: u64) {
    assert_eq!(state_store.epoch(), Some(Epoch(epoch)));
    let mut model = Model::new();
    (1..=epoch).for_each(|epoch| apply(&mut model, &changes_at(epoch)));
    check(state_store, &model, &all_keys(NUMBERS));
}

/// The checkpoint store's row files, if the ledger has one shard.
pub fn row_files(folder: &Path) -> Vec<PathBuf> {
    let files = std::fs::read_dir(folder.join("checkpoints/data/0000-4096")).unwrap();
    files.map(|entry| entry.unwrap().path()).collect()
}

pub struct Ledger {
    pub folder: PathBuf,
    pub identity: Identity,
    pub checkpoint_store: CheckpointStore,
}

impl Ledger {
    pub fn open(folder: &Path, shards: u16) -> Ledger {
        let url = folder.join("checkpoints").to_str().unwrap().into();
        let checkpoint_store =
            CheckpointStore::open(&CheckpointsConfig { url, ..CheckpointsConfig::default() })
                .unwrap();
        Ledger { folder: folder.into(), identity: identity(shards), checkpoint_store }
    }

    pub async fn create(folder: &Path, shards: u16) -> Ledger {
        let ledger = Ledger::open(folder, shards);
        let layout = &ledger.identity.layout;
        let tables = StartingTables::empty(["first", "second", "third"], layout);
        let genesis = Checkpoint::genesis(layout, []);
        ledger.checkpoint_store.create_ledger(&ledger.identity, &genesis, &tables).await.unwrap();
        ledger
    }

    pub fn part(&self, epoch: u64, changes: &Changes) -> Part {
        let lanes = Checkpoint::genesis(&self.identity.layout, []).lanes;
        Part { lanes, rows: ledgerline_engine::Changes::of(rows(changes)), ..empty_part(epoch) }
    }

    /// Uploads shard 0's parts, as a replica elsewhere would.
    pub async fn upload(&self, epochs: impl IntoIterator<Item = u64>) {
        for epoch in epochs {
            self.upload_changes(epoch, &changes_at(epoch)).await;
        }
    }

    /// Uploads these changes as the checkpoint at `epoch`.
    pub async fn upload_changes(&self, epoch: u64, changes: &Changes) {
        let part = SortedPart::new(&self.part(epoch, changes));
        self.checkpoint_store.upload_part(ShardId(0), &part).await.unwrap();
    }

    /// Merges what is due for shard 0.
    pub async fn merge(&self) {
        let (checkpoint_store, node) =
            (self.checkpoint_store.clone(), NodeId { shard: ShardId(0), replica: 0 });
        let newest = checkpoint_store.newest_manifest().await.unwrap();
        let merge =
            move || checkpoint_store.merge_layers(node, &newest, |_, _| ControlFlow::Continue(()));
        tokio::task::spawn_blocking(merge).await.unwrap().unwrap();
    }

    /// Merges what is due, and collects all but the newest checkpoint.
    pub async fn compact_and_collect(&self) {
        self.merge().await;
        let retention = Retention { checkpoints: 1, ..Retention::default() };
        self.checkpoint_store.collect_garbage(ShardId(0), retention).await.unwrap();
    }

    pub fn store(&self, name: &str) -> Arc<StateStore> {
        open(&self.folder.join(name), &self.identity, AMPLE_BYTES).unwrap()
    }

    pub async fn restore(&self, state_store: &Arc<StateStore>) -> u64 {
        restore(state_store, &self.checkpoint_store, 0).await.unwrap().unwrap().epoch.0
    }

    /// Restores and starts a replica of shard 0.
    pub async fn replica(&self, replica: u8) -> Replica {
        let state_store = self.store(&format!("replica-{replica}"));
        self.restore(&state_store).await;
        let ((inputs, received), (retire, retired)) =
            (Inputs::new(), crossbeam_channel::unbounded());
        let checkpointer = Checkpointer::start(Setup {
            state_store: state_store.clone(),
            checkpoint_store: self.checkpoint_store.clone(),
            layout: self.identity.layout.clone(),
            node: NodeId { shard: ShardId(0), replica },
            outage_dir: self.folder.join("kept"),
            catalogs: Vec::new(),
            adopt_catalogs: Box::new(|_, _| {}),
            retention: Retention::default(),
            samples: ledgerline_runtime::samples::Samples::new("node", 1).into(),
            inputs,
            retire: Box::new(move |oldest| retire.send(oldest.epoch.0).unwrap_or(())),
        });
        Replica { state_store, checkpointer, received, retired }
    }
}

pub struct Replica {
    pub state_store: Arc<StateStore>,
    pub checkpointer: Checkpointer,
    pub received: Receiver<anyhow::Result<Input>>,
    pub retired: Receiver<u64>,
}

impl Replica {
    /// Waits for the next stored checkpoint, or for the error that stops the node.
    pub async fn stored(&self) -> anyhow::Result<u64> {
        loop {
            if let Input::CheckpointStored(epoch) = next(&self.received).await? {
                return Ok(epoch.0);
            }
        }
    }
}

pub async fn next<T: Send + 'static>(receiver: &Receiver<T>) -> T {
    let receiver = receiver.clone();
    tokio::task::spawn_blocking(move || receiver.recv_timeout(PATIENCE)).await.unwrap().unwrap()
}

/// The warnings that this thread logs, so that a test can mend a fault once it has been met.
pub struct Warnings(Receiver<String>);

thread_local! {
    static LINES: (Sender<String>, Receiver<String>) = crossbeam_channel::unbounded();
}

/// Each with the niceness of the thread that logged it.
static ALL_LINES: parking_lot::Mutex<Vec<(String, i32)>> = parking_lot::Mutex::new(Vec::new());

/// This thread's. A higher one gets less of a busy core.
pub fn niceness() -> i32 {
    rustix::process::getpriority_process(Some(rustix::thread::gettid())).unwrap()
}

struct ToThisThread;

impl Write for ToThisThread {
    fn write(&mut self, line: &[u8]) -> std::io::Result<usize> {
        ALL_LINES.lock().push((String::from_utf8_lossy(line).into(), niceness()));
        let _ = LINES.try_with(|lines| lines.0.send(String::from_utf8_lossy(line).into()));
        Ok(line.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

impl Warnings {
    pub fn capture() -> Warnings {
        static SUBSCRIBE: Once = Once::new();
        SUBSCRIBE.call_once(|| tracing_subscriber::fmt().with_writer(|| ToThisThread).init());
        Warnings(LINES.with(|lines| lines.1.clone()))
    }

    /// `text` must be unique to one test.
    pub async fn wait_on_any_thread_for(&self, text: &str) {
        wait_until(|| self.niceness_of(text).is_some()).await;
    }

    /// The niceness of the thread that first logged `text`, if one has.
    pub fn niceness_of(&self, text: &str) -> Option<i32> {
        ALL_LINES.lock().iter().find(|(line, _)| line.contains(text)).map(|&(_, nice)| nice)
    }

    pub async fn wait_for(&self, text: &str) {
        while !next(&self.0).await.contains(text) {}
    }
}

/// Puts a file where a folder should be, which fails every use of it, until this is dropped.
pub struct Obstacle(PathBuf);

impl Obstacle {
    pub fn at(folder: PathBuf) -> Obstacle {
        std::fs::create_dir_all(&folder).unwrap();
        std::fs::rename(&folder, folder.with_extension("away")).unwrap();
        std::fs::write(&folder, "").unwrap();
        Obstacle(folder)
    }
}

impl Drop for Obstacle {
    fn drop(&mut self) {
        let (folder, away) = (&self.0, self.0.with_extension("away"));
        // In one step, or a retry could find the folder missing and make an empty one.
        let (here, swap) = (rustix::fs::CWD, rustix::fs::RenameFlags::EXCHANGE);
        rustix::fs::renameat_with(here, folder, here, &away, swap).unwrap();
        std::fs::remove_file(away).unwrap();
    }
}
