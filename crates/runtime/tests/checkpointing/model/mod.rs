//! Every mode of the state store together, against a model, through restarts and old or lost files.
//!
//! The seed draws the changes and the faults. When a filter is renewed or a file is compacted also depends
//! on the state store's threads, so a run goes on until each mode has been seen.

mod load;
mod node;

use std::collections::BTreeSet;
use std::fs;

use ledgerline_api::erased::{SLOTS, TableId};
use ledgerline_checkpoints::{Retention, Stamp};
use ledgerline_protocol::ShardId;
use ledgerline_state::StateStoreError;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use self::load::{ACCOUNTS, COUNTERS, ENTRIES, IDS, NOTES, TABLES};
use self::node::{Node, replace};
use crate::fixture::{Changes, fetch};
use crate::ledger::row_files;

const MODES: [&str; 11] = [
    "a table is only in memory",
    "a table is in RocksDB",
    "rows are appended",
    "row files are folded",
    "a row file expires",
    "a filter rules out new keys",
    "a key that the cache holds and the filter has forgotten is appended",
    "an image is loaded",
    "a table is written out",
    "an old file is refused",
    "an old file does no harm",
];
const MOST_CHECKPOINTS: u64 = 1000;
/// With one image after each checkpoint, every table has its turn within so many.
const MOST_CHECKPOINTS_WITHOUT_IMAGE: u64 = TABLES as u64 + 1;

#[derive(Clone, Copy, Debug)]
enum Fault {
    /// A long stretch without a restart.
    Calm,
    /// The node dies while it stores a checkpoint.
    Crash,
    /// It dies with rows on its disk that no checkpoint will hold.
    CrashAhead,
    LoseOwn(&'static str),
    /// This file or folder goes back by a checkpoint.
    PutBack(&'static str),
    /// The checkpoint store loses the files of the newest checkpoint.
    LoseNewest,
}

const FAULTS: [Fault; 12] = [
    Fault::Calm,
    Fault::Crash,
    Fault::CrashAhead,
    Fault::LoseOwn("images"),
    Fault::LoseOwn("filters"),
    Fault::PutBack("label"),
    Fault::PutBack("tables"),
    Fault::PutBack("rows"),
    Fault::PutBack("filters"),
    Fault::PutBack("images"),
    Fault::PutBack(""),
    Fault::LoseNewest,
];

struct Run {
    node: Node,
    random: StdRng,
    seen: BTreeSet<&'static str>,
    /// For how many checkpoints the accounts have been only in memory.
    checkpoints_without_image: u64,
}

impl Run {
    fn note(&mut self, mode: &'static str, has_run: bool) {
        assert!(MODES.contains(&mode));
        self.seen.extend(has_run.then_some(mode));
    }

    fn draw(&mut self) -> Changes {
        load::draw(&mut self.random, self.node.epoch + 1)
    }

    async fn checkpoints(&mut self, count: u64) {
        for _ in 0..count {
            self.checkpoint().await;
        }
    }

    async fn checkpoint(&mut self) {
        let changes = self.draw();
        let before = self.node.store().report().tables;
        let reused = load::reused_ids();
        let written =
            Vec::from_iter(reused.iter().filter(|&key| changes.contains_key(key)).cloned());
        let keys = Vec::from_iter(written.iter().map(Vec::as_slice));
        let are_absent = self.node.store().key_filter().rule_out(&keys);
        let mut cached = fetch(self.node.store(), &written).into_iter().zip(&are_absent);
        let is_forgotten = cached.any(|(row, &is_absent)| row.is_some() && is_absent);

        self.node.checkpoint(&changes).await;
        self.node.check(reused.iter());
        let store = &self.node.ledger.checkpoint_store;
        if self.node.epoch.is_multiple_of(8) {
            self.node.ledger.merge().await;
            store.collect_garbage(ShardId(0), Retention::default()).await.unwrap();
        }

        let after = self.node.store().report().tables;
        let files = |table: u8| [&before, &after].map(|all| all[usize::from(table)].row_files);
        let (accounts, notes) = (&after[usize::from(ACCOUNTS)], &after[usize::from(NOTES)]);
        let is_only_in_memory = accounts.resident && accounts.sorted_files == 0;
        self.note("a table is only in memory", is_only_in_memory);
        self.note("a table is in RocksDB", !notes.resident && notes.sorted_files > 0);
        self.note("rows are appended", files(IDS)[1] > 0 && files(ENTRIES)[1] > 0);
        self.note("row files are folded", matches!(files(ENTRIES), [(1..), 0]));
        self.note(
            "a row file expires",
            matches!(files(IDS), [old, new] if (1..old).contains(&new)),
        );
        self.note("a filter rules out new keys", are_absent.contains(&true));
        self.note(
            "a key that the cache holds and the filter has forgotten is appended",
            is_forgotten && files(IDS)[0] > 0,
        );

        let has_copy =
            self.node.write_image() == Some(TableId(ACCOUNTS)) || accounts.disk_bytes > 0;
        self.checkpoints_without_image =
            if has_copy { 0 } else { self.checkpoints_without_image + 1 };
        assert!(
            self.checkpoints_without_image <= MOST_CHECKPOINTS_WITHOUT_IMAGE,
            "the busy tables take every image"
        );
    }

    async fn restart(&mut self) {
        self.node.restart().await;
        self.checkpoints_without_image = 0;
        self.note("an image is loaded", self.node.table(COUNTERS.start).image_bytes > 0);
    }

    async fn suffer(&mut self, fault: Fault) {
        println!("checkpoint {}: {fault:?}", self.node.epoch);
        match fault {
            Fault::Calm => {
                // The tables then go back into memory, where none has an image.
                self.node.evict();
                self.note("a table is written out", self.node.table(ACCOUNTS).sorted_files > 0);
                self.node.check_sample();
                self.checkpoints(30).await;
            }
            Fault::Crash => {
                let changes = self.draw();
                self.node.run(&changes).await;
                let tables = self.random.random_range(0..=TABLES);
                drop(self.node.ingest(&changes, self.node.stamp().await, tables));
                self.restart().await;
            }
            Fault::CrashAhead => {
                let lost = self.draw();
                self.node.engine.run(self.node.epoch + 1, &lost);
                self.node.evict();
                if self.random.random() {
                    drop(self.node.ingest(&lost, Stamp::UNCONFIRMED, TABLES));
                }
                self.restart().await;
                self.node.check(lost.keys().filter(|key| key[0] > ENTRIES));
            }
            Fault::LoseOwn(name) => {
                self.node.kill();
                fs::remove_dir_all(self.node.path("own").join(name)).unwrap();
                self.restart().await;
            }
            Fault::PutBack(name) => self.put_back(name).await,
            Fault::LoseNewest => self.lose_newest().await,
        }
    }

    /// The copy is from when RocksDB had every table, and some leave it before the copy is put back.
    async fn put_back(&mut self, name: &str) {
        let (own, copy) = (self.node.path("own"), self.node.path("copy"));
        self.node.evict();
        self.node.engine.review(self.node.store());
        self.checkpoint().await;
        // Row files that are gone leave the label, or their absence alone would give an old one away.
        self.restart().await;
        assert!(self.node.table(ACCOUNTS).sorted_files > 0);
        self.node.kill();
        replace(&own, &copy);
        self.restart().await;
        self.checkpoint().await;
        self.node.kill();
        replace(&copy.join(name), &own.join(name));
        match self.node.start().await {
            Ok(()) => self.note("an old file does no harm", true),
            Err(refusal) => {
                assert!(matches!(refusal, StateStoreError::Corrupt { .. }), "{refusal}");
                assert!(["label", "tables", "rows"].contains(&name), "{refusal}");
                self.note("an old file is refused", true);
                fs::remove_dir_all(own).unwrap();
                self.restart().await;
            }
        }
        self.checkpoints_without_image = 0;
    }

    /// No event comes meanwhile, so each round also loses the bases that the round before has written.
    async fn lose_newest(&mut self) {
        // The restart must then read the changes since each table's image.
        while self.node.write_image().is_some() {}
        self.checkpoint().await;
        let store = self.node.ledger.checkpoint_store.clone();
        let newest = format!("/{:020}_", self.node.epoch);
        for round in 0..3 {
            let mut lost = row_files(&self.node.path(""));
            lost.retain(|file| {
                let name = file.to_str().unwrap();
                let is_large =
                    [IDS, ENTRIES].iter().any(|id| name.contains(&format!("-4096_{id}_")));
                name.contains(&newest) && (round == 0 || !is_large)
            });
            lost.iter().try_for_each(fs::remove_file).unwrap();
            store.patrol(0..SLOTS).step(Stamp::default(), |_| 1).await.unwrap();
            assert!(store.damaged_tables().contains(&TableId(ACCOUNTS)));
            for table in store.damaged_tables() {
                self.node.salvage(table).await;
            }
            assert!(!store.review_damage(&(0..SLOTS)).await.unwrap(), "one try mends the store");
        }
        self.restart().await;
    }
}

async fn run(seed: u64) {
    let mut run = Run {
        node: Node::new().await,
        random: StdRng::seed_from_u64(seed),
        seen: BTreeSet::new(),
        checkpoints_without_image: 0,
    };
    run.checkpoints(12).await;
    let mut faults = FAULTS;
    faults.shuffle(&mut run.random);
    for fault in faults {
        run.suffer(fault).await;
        let checkpoints = run.random.random_range(1..4);
        run.checkpoints(checkpoints).await;
    }
    while let Some(unseen) = MODES.iter().find(|mode| !run.seen.contains(*mode)) {
        assert!(run.node.epoch < MOST_CHECKPOINTS, "it never happened that {unseen}");
        println!("checkpoint {}: waiting until {unseen}", run.node.epoch);
        run.checkpoints(40).await;
        run.restart().await;
    }
    run.node.check(run.node.model.keys());
    run.node.kill();
    fs::remove_dir_all(run.node.path("own")).unwrap();
    run.node.start().await.unwrap();
}

/// `LEDGERLINE_MODEL_SEEDS=100` runs more seeds.
#[tokio::test]
async fn every_mode_of_the_state_store_keeps_every_row_through_restarts_and_old_or_lost_files() {
    let seeds = std::env::var("LEDGERLINE_MODEL_SEEDS").map_or(1, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        println!("seed {seed}");
        run(seed).await;
    }
}
