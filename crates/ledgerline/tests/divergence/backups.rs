//! A backup restores the moments around a change of logic, or names the build that does.

use std::fs;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use ledgerline_local::{Reaper, TempDir, TestLedger};
use serde_json::{Value, json};

use crate::builds::build;
use crate::replay::{
    ADD, CHANGED, Embedded, HOTFIX, allow_hotfix, checkpoint_only_on_request, wait_until,
};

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
        follow.args(["backup", "follow", "--no-lease", "--config"]).arg(config).arg("--to");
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

    fn location(&self) -> String {
        self.folder.path().join("backup").display().to_string()
    }

    /// What a command of `backup` prints for this one.
    fn run(&self, words: &[&str]) -> String {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.arg("backup").args(words).args(["--from", &self.location()]);
        let output = command.output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    /// Destroys the ledger and the follower as soon as the backup has this epoch, and fences it.
    fn fence_after(&mut self, site: &mut Embedded, epoch: u64) {
        wait_until("the backup has the epoch", || {
            let listed = self.run(&["list"]);
            let epochs = listed.split_once("It has epochs ").unwrap().1.split_once(',').unwrap().0;
            epochs.split_once(" to ").unwrap().1.parse::<u64>().unwrap() >= epoch
        });
        let _ = (self.follower.kill(), self.follower.wait());
        site.kill();
        fs::remove_dir_all(site.path("ledger")).unwrap();
        self.run(&["fence", "--accept-data-loss", "--old-ledger-stopped"]);
    }

    /// One that is being written also has a second name for a moment, which ends in a number.
    fn points(&self) -> usize {
        let files = fs::read_dir(self.folder.path().join("backup/points")).unwrap().flatten();
        files.filter(|file| file.path().extension().is_some_and(|it| it == "json")).count()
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

/// Returns the event's epoch.
fn add_one(site: &Embedded) -> u64 {
    let result = site.post(ADD, json!({"edit": site.path("edit")}).to_string());
    serde_json::from_str::<Value>(&result).unwrap()["epoch"].as_u64().unwrap()
}

pub fn a_hotfix_takes_over_from_a_backup_that_ends_at_its_first_event() {
    let mut site = Embedded::new();
    let (config, hotfix) = (site.path("ledger/ledgerline.toml"), build(&site.path(""), HOTFIX));
    allow_hotfix(&hotfix, &config);
    let mut backup = Followed::start(&config);
    // The follower rests after each checkpoint, and the next is the one that the hotfix starts from.
    let points = backup.points();
    add_one(&site);
    site.checkpoint();
    wait_until("the backup has that checkpoint", || backup.points() > points);
    add_one(&site);
    site.checkpoint();
    site.binary = hotfix;
    site.restart().unwrap();
    let epoch = add_one(&site);

    backup.fence_after(&mut site, epoch);
    site.restart_with(&["--from-backup", &backup.location()]).unwrap();
    assert_eq!(site.add(), 5);
}

pub fn changed_logic_takes_over_from_a_backup_only_on_the_operators_word() {
    let mut site = Embedded::new();
    let config = site.path("ledger/ledgerline.toml");
    add_one(&site);
    site.checkpoint();
    let mut backup = Followed::start(&config);
    // Two rounds of the follower leave no event to replay, and give it time for the samples.
    let mut epoch = 0;
    for _ in 0..2 {
        let points = backup.points();
        epoch = add_one(&site);
        site.checkpoint();
        wait_until("the backup has that checkpoint", || backup.points() > points);
    }
    backup.fence_after(&mut site, epoch);

    site.binary = build(&site.path(""), HOTFIX);
    let refusal = site.restart_with(&["--from-backup", &backup.location()]).unwrap_err();
    assert!(refusal.contains("a kept event of `adds`"), "{refusal}");
    allow_hotfix(&site.binary, &config);
    site.restart().unwrap();
    assert_eq!(site.add(), 5);
}
