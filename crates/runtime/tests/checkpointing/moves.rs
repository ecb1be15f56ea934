//! Log servers have one arbiter, at every step of a move of the checkpoint store.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::CheckpointsConfig;
use ledgerline_order_log::{Label, Question};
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

fn question(label: Label, name: &str, proposal: &str) -> Question {
    Question { lane: 0, label, name: name.into(), proposal: proposal.into(), is_seconded: false }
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
    assert_eq!(restarted.settle(&question(label, "first", "b's")).await.unwrap().proposal, "b's");
    assert_eq!(running.settle(&question(label, "first", "a's")).await.unwrap().proposal, "b's");
    assert_ne!(running.settle(&question(0, "first", "a's")).await.unwrap().proposal, "a's");
    assert_eq!(running.settle(&question(0, "second", "a's")).await.unwrap().proposal, "a's");
    assert_eq!(restarted.settle(&question(0, "second", "b's")).await.unwrap().proposal, "a's");
}

#[tokio::test]
async fn a_copy_that_was_left_settles_nothing_and_its_rulings_follow_the_server() {
    let site = Site::new().await;
    let (running, restarted) = (site.start("a", OLD), site.start("b", NEW));
    running.settle(&question(0, "first", "a's")).await.unwrap();
    let label = claim(&restarted.store()).await;
    site.edit("a", "mistyped");
    let refusal = running.settle(&question(label, "second", "a's")).await.unwrap_err();
    assert!(refusal.to_string().contains("has moved"), "{refusal}");
    assert!(!site.0.path().join("mistyped").exists());

    site.edit("a", NEW);
    running.until_moved(|| Some(label)).await;
    assert_eq!(running.store().url(), restarted.store().url());
    assert_eq!(restarted.settle(&question(0, "first", "b's")).await.unwrap().proposal, "a's");
}

#[tokio::test]
async fn a_server_with_the_old_address_still_tells_a_founder_of_the_rulings_there() {
    let site = Site::new().await;
    let (stale, founder) = (site.start("a", OLD), site.start("b", NEW));
    stale.settle(&question(0, "first", "a's")).await.unwrap();
    let asked = question(claim(&founder.store()).await, "first", "b's");
    assert_eq!(
        stale.settle(&Question { is_seconded: true, ..asked }).await.unwrap().proposal,
        "a's"
    );
}

#[tokio::test]
async fn the_new_copy_allows_no_founding_on_a_log_that_has_missed_the_move() {
    let site = Site::new().await;
    let (old, new) = (site.start("a", OLD), site.start("b", NEW));
    let before = Label::from(old.store().address());
    old.settle(&question(before, "first", "a's")).await.unwrap();
    new.store().retire_label(0, before).await.unwrap();
    let asked = question(before, "first", "b's");
    assert_ne!(new.settle(&asked).await.unwrap().proposal, "b's");
    assert_eq!(new.settle(&Question { lane: 1, ..asked }).await.unwrap().proposal, "b's");
}

#[tokio::test]
async fn every_spelling_of_a_folder_is_one_arbiter_and_its_copy_is_another() {
    let site = Site::new().await;
    std::os::unix::fs::symlink(OLD, site.0.path().join("link")).unwrap();
    let address_of = async |url| {
        let ruling = site.start("a", url).settle(&question(0, "first", "a's")).await;
        ruling.unwrap().address
    };
    let home = address_of(OLD).await;
    for spelling in ["./checkpoints", "moved/../checkpoints", "link"] {
        assert_eq!(address_of(spelling).await, home, "{spelling}");
    }
    assert_ne!(address_of(NEW).await, home);
}
