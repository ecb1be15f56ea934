//! A backup restores the moments around a change of logic, or names the build that does.

use std::fs;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use ledgerline_local::{Reaper, TempDir, TestLedger};
use serde_json::{Value, json};

use crate::builds::build;
use crate::replay::{ADD, CHANGED, Embedded, HOTFIX, checkpoint_only_on_request, wait_until};

/// A backup of the ledger with this file, and its follower.
struct Followed<'a> {
    config: &'a Path,
    follower: Child,
    folder: TempDir,
    _reaper: Reaper,
}

impl<'a> Followed<'a> {
    fn start(config: &'a Path) -> Self {
        let (folder, reaper) = (TempDir::new().unwrap(), Reaper::start().unwrap());
        let mut follow = Command::new(std::env::current_exe().unwrap());
        follow.args(["backup", "follow", "--config"]).arg(config).arg("--to");
        reaper.adopt(follow.arg(folder.path().join("backup")).stderr(Stdio::null()));
        let backup =
            Followed { config, follower: follow.spawn().unwrap(), folder, _reaper: reaper };
        backup.await_words("It has epochs");
        backup
    }

    fn verify(&self, binary: &Path) -> String {
        let mut verify = Command::new(binary);
        verify.args(["backup", "verify", "--config"]).arg(self.config).arg("--from");
        let output = verify.arg(self.folder.path().join("backup")).output().unwrap();
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    }

    /// What `backup verify` says, once it has these words.
    fn await_words(&self, words: &str) -> String {
        let mut said = String::new();
        wait_until(&format!("`backup verify` says `{words}`"), || {
            said = self.verify(&std::env::current_exe().unwrap());
            said.contains(words)
        });
        assert!(!said.contains("no receipts to check"), "{said}");
        said
    }
}

impl Drop for Followed<'_> {
    fn drop(&mut self) {
        let _ = (self.follower.kill(), self.follower.wait());
    }
}

pub fn the_moments_after_accepted_changes_are_restored_and_checked() {
    let mut site = Embedded::new();
    let config = site.path("ledger/ledgerline.toml");
    let backup = Followed::start(&config);
    let add = |site: &Embedded| {
        let result = site.post(ADD, json!({"edit": site.path("edit")}).to_string());
        format!("as of epoch {},", serde_json::from_str::<Value>(&result).unwrap()["epoch"])
    };
    add(&site);
    let before = add(&site);
    backup.await_words(&before);
    site.kill();
    fs::write(site.path("edit"), "row").unwrap();
    backup.await_words(CHANGED);

    let mut accept = Command::new(std::env::current_exe().unwrap());
    assert!(
        accept
            .args(["results", "accept-changes", "--config"])
            .arg(&config)
            .status()
            .unwrap()
            .success()
    );
    site.restart().unwrap();
    backup.await_words("The backup is whole");
    backup.await_words(&add(&site));
    fs::remove_file(site.path("edit")).unwrap();
    backup.await_words(CHANGED);
}

pub fn a_restore_by_other_logic_names_the_build_that_it_needs_and_halts_nothing() {
    let (binary, no_tables) = (std::env::current_exe().unwrap(), TempDir::new().unwrap());
    let ledger = TestLedger::create(binary, 2, 1, no_tables.path());
    let folder = ledger.kafka.dir();
    let config = folder.join("ledgerline.toml");
    checkpoint_only_on_request(&config);
    ledger.start();
    let backup = Followed::start(&config);
    ledger.nodes[0].post(ADD, &json!({"edit": folder.join("edit")}).to_string());
    backup.await_words("which is this executable");

    let said = backup.verify(&build(folder, HOTFIX));
    assert!(said.contains("which is another executable") && said.contains("Keep each"), "{said}");
    assert!(said.contains("restore with that executable") && !said.contains("halt"), "{said}");
}
