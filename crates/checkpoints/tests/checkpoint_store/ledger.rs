//! A made-up ledger: random changes go to the checkpoint store as checkpoints, and to a model.

use std::collections::BTreeMap;
use std::future::Future;
use std::ops::{ControlFlow, Range};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_api::erased::{SLOTS, StreamId, slot_of};
use ledgerline_checkpoints::{
    CheckpointStore, Delta, Merged, Plan, Result, Retention, SortedPart, StartingTables,
};
use ledgerline_config::CheckpointsConfig;
use ledgerline_config::identity::Identity;
use ledgerline_protocol::{
    Checkpoint, Epoch, LaneState, Layout, NodeId, Partition, Position, Results, ShardId,
    SourceState,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;

pub type Tables = BTreeMap<Vec<u8>, Vec<u8>>;
pub type Changes = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

pub const PARTITION: Partition = Partition::of_source(StreamId(0), 0);
pub const RESULTS_PER_CHECKPOINT: u64 = 5;
pub const PATIENT: Retention = Retention { checkpoints: 3, grace: Duration::from_secs(3600) };
pub const IMPATIENT: Retention = Retention { checkpoints: 2, grace: Duration::ZERO };
/// Checkpoints are this many epochs apart.
const STRIDE: u64 = 10;

pub fn wait<T>(work: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(work)
}

pub fn open_folder(path: &Path) -> CheckpointStore {
    CheckpointStore::open(&CheckpointsConfig {
        url: path.display().to_string(),
        ..Default::default()
    })
    .unwrap()
}

pub fn identity(ledger: u64, shards: u16) -> Identity {
    let layout = Layout { shards, replicas: 2, ..Layout::default() };
    let application = "test".into();
    Identity {
        ledger,
        application,
        fingerprint: 0,
        layout,
        kafka: None,
        configuration: Default::default(),
    }
}

pub fn create(checkpoint_store: &CheckpointStore, identity: &Identity) -> Result<()> {
    let tables = StartingTables::empty(["accounts", "history"], &identity.layout);
    wait(checkpoint_store.create_ledger(
        identity,
        &Checkpoint::genesis(&identity.layout, []),
        &tables,
    ))
}

/// Keys share long prefixes and differ in length, to exercise every way of comparing them.
pub fn key(table: u8, number: u32) -> Vec<u8> {
    let slot = (number / 3).wrapping_mul(2_654_435_761) as u16 % SLOTS;
    let name = format!("{}{number}", if number.is_multiple_of(7) { "" } else { "a long prefix " });
    [&[table], &slot.to_be_bytes()[..], name.as_bytes()].concat()
}

/// Every file under a folder, by its path within it.
pub fn files_under(folder: &Path) -> Vec<PathBuf> {
    let entries = std::fs::read_dir(folder).into_iter().flatten().map(|it| it.unwrap().path());
    let mut files: Vec<_> = entries
        .flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] })
        .collect();
    files.sort();
    files
}

pub struct Ledger {
    pub checkpoint_store: CheckpointStore,
    pub layout: Layout,
    /// The tables as of each checkpoint.
    pub history: BTreeMap<Epoch, Tables>,
    pub random: StdRng,
    /// Whether the next checkpoint is the last of its configuration.
    pub ends_configuration: bool,
    folder: Option<TempDir>,
}

impl Ledger {
    pub fn new(checkpoint_store: CheckpointStore, shards: u16, seed: u64) -> Self {
        let identity = identity(1, shards);
        create(&checkpoint_store, &identity).unwrap();
        let history = BTreeMap::from([(Epoch(0), Tables::new())]);
        let random = StdRng::seed_from_u64(seed);
        Self {
            checkpoint_store,
            layout: identity.layout,
            history,
            random,
            ends_configuration: false,
            folder: None,
        }
    }

    pub fn in_folder(shards: u16, seed: u64) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let ledger = Self::new(open_folder(folder.path()), shards, seed);
        Self { folder: Some(folder), ..ledger }
    }

    pub fn folder(&self) -> &Path {
        self.folder.as_ref().unwrap().path()
    }

    pub fn newest(&self) -> Epoch {
        *self.history.keys().next_back().unwrap()
    }

    /// Updates and deletions in table 0, and new rows in table 1.
    pub fn random_changes(&mut self, rows: u32, value_bytes: usize) -> Changes {
        let mut changes = Changes::new();
        for _ in 0..rows {
            let mut value = vec![0; self.random.random_range(1..=2 * value_bytes)];
            self.random.fill(&mut value[..]);
            let updated = self.random.random_bool(0.8).then(|| vec![value[0]; 20]);
            changes.insert(key(0, self.random.random_range(0..300)), updated);
            changes.insert(key(1, self.random.random()), Some(value));
        }
        changes
    }

    /// Each shard's part of the next checkpoint.
    pub fn parts(&self, changes: &Changes) -> Vec<(ShardId, SortedPart)> {
        let (previous, epoch) = (self.newest(), self.newest().plus(STRIDE));
        let count = self.result_count();
        let texts: Vec<_> =
            (count..count + RESULTS_PER_CHECKPOINT).map(|n| n.to_string()).collect();
        let results =
            Results::new(PARTITION, epoch, count, texts.iter().map(|n| (None, n.as_bytes())));
        let source =
            SourceState { partition: PARTITION, position: Position::START, results: results.end() };
        let parts = self.layout.all_shards().map(|shard| {
            let owned = changes.iter().rev().filter(|(key, _)| self.layout.owner_of(key) == shard);
            let delta = Delta::new(owned.map(|(key, value)| (&key[..], value.as_deref())));
            let log_offset = epoch.0 as i64;
            let state = |lane| LaneState {
                log_offset,
                digest: 7,
                sources: vec![source],
                ..LaneState::empty(lane)
            };
            let lanes: Vec<_> = self.layout.lanes_of(shard).map(state).collect();
            let results = lanes.iter().map(|_| results.clone()).collect();
            let (ends_configuration, delta) = (self.ends_configuration, Arc::new(delta));
            (
                shard,
                SortedPart {
                    on_disk: None,
                    build: Some(Default::default()),
                    epoch,
                    previous,
                    ends_configuration,
                    lanes,
                    results,
                    topics: None,
                    keys: Vec::new(),
                    delta,
                },
            )
        });
        parts.collect()
    }

    pub fn result_count(&self) -> u64 {
        self.newest().0 / STRIDE * RESULTS_PER_CHECKPOINT
    }

    pub fn checkpoint(&mut self, changes: Changes) -> Epoch {
        for (shard, part) in self.parts(&changes) {
            wait(self.checkpoint_store.upload_part(shard, &part)).unwrap();
        }
        let mut tables = self.history[&self.newest()].clone();
        for (key, value) in changes {
            apply(&mut tables, &key, value.as_deref());
        }
        self.history.insert(self.newest().plus(STRIDE), tables);
        self.newest()
    }

    pub fn run(&mut self, checkpoints: usize) {
        for _ in 0..checkpoints {
            let changes = self.random_changes(30, 20);
            self.checkpoint(changes);
        }
    }

    pub fn merge(&self, shard: ShardId) -> Merged {
        let newest = wait(self.checkpoint_store.newest_manifest()).unwrap();
        let node = NodeId { shard, replica: 0 };
        self.checkpoint_store.merge_layers(node, &newest, |_, _| ControlFlow::Continue(())).unwrap()
    }

    /// Does what every shard does after a checkpoint, with all results published.
    pub fn compact_and_collect(&self, retention: Retention) {
        self.checkpoint_store.release_results(PARTITION, self.result_count());
        for shard in self.layout.all_shards() {
            self.merge(shard);
            wait(self.checkpoint_store.collect_garbage(shard, retention)).unwrap();
        }
    }

    pub fn plan(&self, slots: Range<u16>, from: Option<Epoch>, to: Epoch) -> Result<Plan> {
        wait(async {
            self.checkpoint_store
                .plan(slots, from, &self.checkpoint_store.manifest(to).await?)
                .await
        })
    }

    pub fn model(&self, slots: &Range<u16>, epoch: Epoch) -> Tables {
        let rows = self.history[&epoch].iter().filter(|(key, _)| slots.contains(&slot_of(key)));
        rows.map(|(key, value)| (key.clone(), value.clone())).collect()
    }

    /// What a node would hold after restoring these slots.
    pub fn restore(&self, slots: Range<u16>, from: Option<Epoch>, to: Epoch) -> Result<Tables> {
        let start = from.map(|from| self.model(&slots, from)).unwrap_or_default();
        follow(&self.checkpoint_store, self.plan(slots, from, to)?, start)
    }

    #[track_caller]
    pub fn assert_restores(&self, slots: Range<u16>, from: Option<Epoch>, to: Epoch) {
        let restored = self.restore(slots.clone(), from, to).unwrap();
        assert!(restored == self.model(&slots, to), "slots {slots:?} from {from:?} to {to}");
    }

    #[track_caller]
    pub fn assert_kept_checkpoints_restore(&self) {
        let kept = wait(self.checkpoint_store.checkpoints()).unwrap();
        assert_eq!(kept.last(), Some(&self.newest()));
        kept.into_iter().for_each(|epoch| self.assert_restores(0..SLOTS, None, epoch));
    }
}

pub fn follow(
    checkpoint_store: &CheckpointStore,
    plan: Plan,
    mut tables: Tables,
) -> Result<Tables> {
    let mut last_key = Vec::new();
    for piece in &plan.pieces {
        let is_within = |key: &[u8]| key[0] == piece.table.0 && piece.slots.contains(&slot_of(key));
        tables.retain(|key, _| !(piece.replaces && is_within(key)));
        let mut rows = checkpoint_store.read(piece);
        while let Some((key, value)) = rows.next_row()? {
            assert!(is_within(key) && *key > *last_key, "rows come in order, each once");
            last_key = key.to_vec();
            apply(&mut tables, key, value);
        }
    }
    wait(plan.finish());
    Ok(tables)
}

fn apply(tables: &mut Tables, key: &[u8], value: Option<&[u8]>) {
    match value {
        Some(value) => tables.insert(key.to_vec(), value.to_vec()),
        None => tables.remove(key),
    };
}
