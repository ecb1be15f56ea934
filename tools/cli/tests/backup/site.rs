//! A folder with ledgers and their backups, whose processes end with the test.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};
use std::sync::mpsc;
use std::time::Duration;

use ledgerline_config::Config;
use ledgerline_local::{Ports, Reaper, TempDir, sorted_rows};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::traffic::{Balances, STARTING_BALANCE, WALLETS};

/// Only a failing test waits this long.
pub const PATIENCE: Duration = Duration::from_secs(240);
/// Small nodes that save often, so that they soon merge, collect and trim.
pub const SMALL: &str = "--tune memory_mib=1024 --tune checkpoint_interval_ms=300";
pub const FENCE: &str = "backup fence --from backup --accept-data-loss --old-ledger-stopped";
pub const LEDGERLINE: &str = env!("CARGO_BIN_EXE_ledgerline");
const PORTS_PER_LEDGER: u16 = 32;

#[track_caller]
pub fn eventually<T>(what: &str, look: impl FnMut() -> Option<T>) -> T {
    ledgerline_local::rig::wait_for(what, PATIENCE, look)
}

#[track_caller]
pub fn assert_holds(text: &str, part: &str) {
    assert!(text.contains(part), "`{part}` is not in:\n{text}");
}

pub fn json(text: &str) -> Value {
    serde_json::from_str(text).unwrap_or_else(|error| panic!("{error}: {text}"))
}

/// Every file under a folder, in order.
pub fn files_in(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let mut all =
        Vec::from_iter(entries.flat_map(|it| if it.is_dir() { files_in(&it) } else { vec![it] }));
    all.sort();
    all
}

/// Dropping it is `kill -9`.
pub struct Process(pub Child);

impl Process {
    pub fn signal(&self, signal: Signal) {
        assert!(ledgerline_local::rig::signal(self.0.id(), signal));
    }

    pub fn stop(mut self) {
        self.signal(Signal::TERM);
        assert!(self.0.wait().unwrap().success());
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

pub struct Site {
    reaper: Reaper,
    root: TempDir,
    ports: Ports,
    ledgers: AtomicU16,
}

impl Site {
    /// With starting tables in `tables`.
    pub fn new() -> Site {
        let (root, ports) =
            (TempDir::new().unwrap(), Ports::reserve(4 * PORTS_PER_LEDGER).unwrap());
        let site = Site { reaper: Reaper::start().unwrap(), root, ports, ledgers: 0.into() };
        ["tables", "tmp"].iter().for_each(|name| fs::create_dir(site.path(name)).unwrap());
        let rows =
            String::from_iter((0..WALLETS).map(|id| format!("{id},USD,{STARTING_BALANCE}\n")));
        fs::write(site.path("tables/wallets.csv"), format!("id,currency,balance\n{rows}")).unwrap();
        site
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    /// Deletes a document of a store or a backup for good, or a folder of them.
    pub fn delete_both(&self, store: &str, path: &str) {
        for doomed in [format!("{store}/copies/{path}"), format!("{store}/{path}")] {
            let doomed = self.path(&doomed);
            fs::remove_file(&doomed).or_else(|_| fs::remove_dir_all(&doomed)).unwrap();
        }
    }

    pub fn copy(&self, from: &str, to: &str) {
        let copied = Command::new("cp").arg("-r").args([self.path(from), self.path(to)]).status();
        assert!(copied.unwrap().success());
    }

    pub fn rename(&self, from: &str, to: &str) {
        fs::rename(self.path(from), self.path(to)).unwrap();
    }

    /// Deletes every copy of the files under `folder` whose paths end with `name`.
    pub fn lose(&self, folder: &str, name: &str) {
        let files = files_in(&self.path(folder));
        files
            .iter()
            .filter(|file| file.ends_with(name))
            .for_each(|file| fs::remove_file(file).unwrap());
    }

    pub fn config(&self, ledger: &str) -> Config {
        Config::load(&self.path(ledger).join("ledgerline.toml")).unwrap()
    }

    /// The HTTP address of a ledger's first node.
    pub fn url(&self, ledger: &str) -> String {
        format!("http://{}", self.config(ledger).nodes[0].http)
    }

    fn command(&self, words: &str) -> Command {
        self.complete(Command::new(LEDGERLINE), words)
    }

    fn complete(&self, mut command: Command, words: &str) -> Command {
        command.args(words.split_whitespace()).env("TMPDIR", self.path("tmp"));
        self.reaper.adopt(command.current_dir(&self.root).env_remove("LEDGERLINE_LOG"));
        command
    }

    /// Starts a command, which adds its output to `NAME.log`.
    pub fn start(&self, name: &str, words: &str) -> Process {
        self.start_as(Command::new(LEDGERLINE), name, words)
    }

    /// The same, with another executable or environment.
    pub fn start_as(&self, program: Command, name: &str, words: &str) -> Process {
        let log = File::options().create(true).append(true).open(self.path(&format!("{name}.log")));
        let log = log.unwrap();
        let mut command = self.complete(program, words);
        Process(command.stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap())
    }

    /// All that a command prints, as an error if it fails.
    pub fn run(&self, words: &str) -> Result<String, String> {
        Site::outcome(self.command(words).output().unwrap())
    }

    fn outcome(output: Output) -> Result<String, String> {
        let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        assert!(!text.contains("no receipts to check") && !text.contains("panicked"), "{text}");
        if output.status.success() { Ok(text) } else { Err(text) }
    }

    #[track_caller]
    pub fn succeeds(&self, words: &str) -> String {
        self.run(words).unwrap_or_else(|error| panic!("`{words}` failed:\n{error}"))
    }

    /// A command that is not refused may serve for ever, so this kills it after a while, and fails.
    #[track_caller]
    pub fn refuses(&self, words: &str, reason: &str) -> String {
        let mut command = self.command(words);
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let child = command.spawn().unwrap();
        let (pid, (ended, end)) = (Pid::from_child(&child), mpsc::channel());
        std::thread::spawn(move || ended.send(child.wait_with_output().unwrap()));
        let Ok(output) = end.recv_timeout(PATIENCE) else {
            _ = kill_process(pid, Signal::KILL);
            panic!("`{words}` was not refused, and ran for {PATIENCE:?}");
        };
        let text = Site::outcome(output).expect_err(words);
        assert_holds(&text, reason);
        text
    }

    pub fn next_ports(&self) -> u16 {
        self.ports.port(self.ledgers.fetch_add(1, Relaxed) * PORTS_PER_LEDGER)
    }

    /// Starts a cluster in the folder `ledger`.
    pub fn up(&self, ledger: &str, flags: &str) -> String {
        self.succeeds(&format!("local up --dir {ledger} --port-base {} {flags}", self.next_ports()))
    }

    /// Starts an embedded ledger in the folder `ledger`, and waits until it is ready.
    pub fn serve(&self, ledger: &str, flags: &str) -> Process {
        let mut process = self.start(ledger, &Site::serve_words(ledger, flags));
        eventually("the ledger is ready", || {
            assert_eq!(
                process.0.try_wait().unwrap(),
                None,
                "{}",
                self.read(&format!("{ledger}.log"))
            );
            self.status(ledger).contains("Every node is ready").then_some(())
        });
        process
    }

    /// As [`Self::refuses`] for `serve`, which would not end if it were not refused.
    #[track_caller]
    pub fn refuses_to_serve(&self, ledger: &str, flags: &str, reason: &str) {
        _ = fs::remove_file(self.path("refused.log"));
        let mut process = self.start("refused", &Site::serve_words(ledger, flags));
        let exit = eventually("it is refused", || {
            assert!(!self.status(ledger).contains("Every node is ready"), "{ledger} serves");
            process.0.try_wait().unwrap()
        });
        assert!(!exit.success());
        assert_holds(&self.read("refused.log"), reason);
    }

    pub fn serve_words(ledger: &str, flags: &str) -> String {
        let ports = "--listen 127.0.0.1:0 --kafka-listen 127.0.0.1:0";
        format!("serve --dir {ledger} {ports} --memory-mib 512 {flags}")
    }

    pub fn status(&self, ledger: &str) -> String {
        self.run(&format!("status --config {ledger}/ledgerline.toml")).unwrap_or_default()
    }

    pub fn start_follower(&self, ledger: &str, flags: &str) -> Process {
        let choice = if flags.contains("--lease") { "" } else { "--no-lease" };
        let words = format!("backup follow --config {ledger}/ledgerline.toml {flags} {choice}");
        self.start("follower", &words)
    }

    /// Follows a ledger into the folder `backup`, and waits until that has a moment.
    pub fn follow(&self, ledger: &str, backup: &str) -> Process {
        let follower = self.start_follower(ledger, &format!("--to {backup}"));
        self.await_epoch(backup, 0);
        follower
    }

    /// The epochs that `backup list` names.
    pub fn spans(&self, backup: &str) -> Vec<RangeInclusive<u64>> {
        let text = self.run(&format!("backup list --from {backup}")).unwrap_or_default();
        let spans = text.lines().filter_map(|line| {
            let (first, last) =
                line.strip_prefix("It has epochs ")?.split_once(',')?.0.split_once(" to ")?;
            Some(first.parse().ok()?..=last.parse().ok()?)
        });
        spans.collect()
    }

    pub fn await_epoch(&self, backup: &str, epoch: u64) {
        let reaches = || self.spans(backup).pop().filter(|span| *span.end() >= epoch);
        eventually(&format!("the backup has epoch {epoch}"), reaches);
    }

    /// Exports a snapshot, and returns its epoch, its balances and its number of entries.
    #[track_caller]
    pub fn export(&self, flags: &str) -> (u64, Balances, usize) {
        self.try_export(flags).unwrap_or_else(|error| panic!("exporting {flags} failed:\n{error}"))
    }

    pub fn try_export(&self, flags: &str) -> Result<(u64, Balances, usize), String> {
        let out = tempfile::tempdir_in(&self.root).unwrap();
        self.run(&format!("snapshot export --out {} {flags}", out.path().display()))?;
        let about = json(&fs::read_to_string(out.path().join("snapshot.json")).unwrap());
        let balances = sorted_rows(out.path(), "wallets").into_iter().map(|row| {
            let (id, balance) = row.split_once(",USD,").unwrap();
            (id.parse().unwrap(), balance.parse().unwrap())
        });
        let entries = sorted_rows(out.path(), "entries").len();
        Ok((about["epoch"].as_u64().unwrap(), BTreeMap::from_iter(balances), entries))
    }

    /// Kills all of a cluster's processes at once, and deletes all their data.
    pub fn destroy(&self, ledger: &str) {
        let listing = json(&self.read(&format!("{ledger}/cluster.json")));
        for process in listing["processes"].as_array().unwrap() {
            let pid = process["pid"].as_i64().and_then(|pid| Pid::from_raw(pid as i32));
            pid.inspect(|&pid| _ = kill_process(pid, Signal::KILL));
        }
        self.succeeds(&format!("local down --dir {ledger}"));
        fs::remove_dir_all(self.path(ledger)).unwrap();
    }
}

impl Drop for Site {
    /// A cluster's processes leave the reaper's group.
    fn drop(&mut self) {
        for entry in fs::read_dir(&self.root).into_iter().flatten().flatten() {
            if entry.path().join("cluster.json").exists() {
                let _ = self.command("local down --dir").arg(entry.path()).output();
            }
        }
        if std::thread::panicking() {
            eprintln!("{}", fs::read_to_string(self.path("follower.log")).unwrap_or_default());
        }
    }
}
