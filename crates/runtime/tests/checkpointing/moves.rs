//! Log servers have one arbiter, at every step of a move of the checkpoint store.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::CheckpointsConfig;
use ledgerline_order_log::Label;
use ledgerline_runtime::log::order::ArbiterStore;
use tempfile::{TempDir, tempdir};

use crate::ledger::Ledger;

const OLD: &str = "checkpoints";
const NEW: &str = "moved";

/// A ledger whose store has been copied.
struct Site(TempDir, u64);

impl Site {
    async fn new() -> Site {
        let folder = tempdir().unwrap();
        let ledger = Ledger::create(folder.path(), 1).await.identity.ledger;
        let copied = Command::new("cp").args(["-r", OLD, NEW]).current_dir(&folder).status();
        assert!(copied.unwrap().success());
        Site(folder, ledger)
    }

    fn edit(&self, server: &str, url: &str) -> PathBuf {
        let file = self.0.path().join(server);
        fs::write(&file, format!("[checkpoints]\nurl = '{url}'\n")).unwrap();
        file
    }

    fn start(&self, server: &str, url: &str) -> ArbiterStore {
        let file = self.edit(server, url);
        let config = CheckpointsConfig::load(&file).unwrap();
        ArbiterStore::new(self.1, CheckpointStore::open(&config).unwrap(), &config, Some(&file))
    }
}

/// The lanes' label, once nodes have started on this copy.
async fn claim(store: &CheckpointStore) -> Label {
    store.mark_move(7).await.unwrap();
    7 << 64 | Label::from(store.address())
}

#[tokio::test]
async fn a_running_server_agrees_with_a_restarted_one_though_its_lane_has_missed_the_move() {
    let site = Site::new().await;
    let (running, restarted) = (site.start("a", OLD), site.start("b", NEW));
    site.edit("a", NEW);
    let label = claim(&restarted.store()).await;
    assert_eq!(restarted.settle(label, "first", "b's").await.unwrap(), "b's");
    assert_eq!(running.settle(label, "first", "a's").await.unwrap(), "b's");
    assert_ne!(running.settle(0, "first", "a's").await.unwrap(), "a's");
    assert_eq!(running.settle(0, "second", "a's").await.unwrap(), "a's");
    assert_eq!(restarted.settle(0, "second", "b's").await.unwrap(), "a's");
}

#[tokio::test]
async fn a_copy_that_was_left_settles_nothing_and_its_rulings_follow_the_server() {
    let site = Site::new().await;
    let (running, restarted) = (site.start("a", OLD), site.start("b", NEW));
    running.settle(0, "first", "a's").await.unwrap();
    let label = claim(&restarted.store()).await;
    site.edit("a", "mistyped");
    let refusal = running.settle(label, "second", "a's").await.unwrap_err();
    assert!(refusal.to_string().contains("has moved"), "{refusal}");
    assert!(!site.0.path().join("mistyped").exists());

    site.edit("a", NEW);
    running.until_moved(|| Some(label)).await;
    assert_eq!(running.store().url(), restarted.store().url());
    assert_eq!(restarted.settle(0, "first", "b's").await.unwrap(), "a's");
}
