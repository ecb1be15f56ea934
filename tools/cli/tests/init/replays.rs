//! The export of a ledger whose nodes are stopped harms nothing, and always ends.

use std::fs;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use crate::site::{Running, Site};
use crate::starting_over::running_ledger;

const EXPORT: &str = "snapshot export --config old.toml --out export";

/// The error of an export that must fail, and not wait for ever.
fn error_of(site: &Site, mut export: Command) -> String {
    export.current_dir(site.path("")).args(EXPORT.split(' ')).stderr(Stdio::piped());
    let (mut export, began) = (Running(export.spawn().unwrap()), Instant::now());
    let said = export.0.stderr.take().unwrap();
    let said = std::thread::spawn(|| std::io::read_to_string(said).unwrap());
    while export.0.try_wait().unwrap().is_none() {
        assert!(began.elapsed() < Duration::from_secs(240), "the export does not end");
        std::thread::sleep(Duration::from_millis(100));
    }
    assert!(!export.0.wait().unwrap().success());
    said.join().unwrap().lines().last().unwrap().to_owned()
}

#[test]
fn an_export_that_cannot_write_its_scratch_files_fails() {
    let (site, _log, node) = running_ledger();
    drop(node);
    fs::remove_dir_all(site.path("old-node")).unwrap();
    // No file may grow, as on a full disk.
    let mut export = Command::new("sh");
    export.args(["-c", r#"trap '' XFSZ; ulimit -f 0; exec "$0" "$@""#]);
    export.arg(env!("CARGO_BIN_EXE_ledgerline"));
    crate::assert_says(error_of(&site, export), "File too large");
}

#[test]
fn an_export_that_cannot_write_its_checkpoint_fails() {
    let (site, _log, node) = running_ledger();
    drop(node);
    // Nobody can make a folder for the checkpoint's parts, not even root.
    let _ = fs::remove_dir(site.path("old/parts"));
    std::os::unix::fs::symlink("nowhere/parts", site.path("old/parts")).unwrap();
    let export = Command::new(env!("CARGO_BIN_EXE_ledgerline"));
    crate::assert_says(error_of(&site, export), "has failed for a minute");
}

#[test]
fn an_export_that_cannot_note_its_build_fails() {
    let (site, _log, node) = running_ledger();
    drop(node);
    fs::remove_dir_all(site.path("old/copies/builds")).unwrap();
    fs::remove_dir_all(site.path("old/builds")).unwrap();
    std::os::unix::fs::symlink("nowhere/builds", site.path("old/builds")).unwrap();
    let export = Command::new(env!("CARGO_BIN_EXE_ledgerline"));
    crate::assert_says(error_of(&site, export), "has failed for a minute");
}

#[test]
fn an_export_far_from_the_nodes_folders_writes_no_checkpoint_of_a_log_that_may_be_restored() {
    let (site, log, node) = running_ledger();
    drop((node, log));
    let copy = |from: &str, to: &str| {
        let copied = Command::new("cp").arg("-a").args([site.path(from), site.path(to)]).status();
        assert!(copied.unwrap().success());
    };
    copy("old-log", "backup");
    let running = ["log", "node"].map(|process| site.start("old", process));
    site.transfer("late", None);
    drop(running);
    fs::rename(site.path("old-log"), site.path("newer")).unwrap();
    copy("backup", "old-log");

    let log = site.start("old", "log");
    site.edit("old.toml", "'old-node'", "'elsewhere'");
    site.spares("old", EXPORT, "only the nodes' folders can show");
    site.edit("old.toml", "'elsewhere'", "'old-node'");

    drop(log);
    fs::remove_dir_all(site.path("old-log")).unwrap();
    copy("newer", "old-log");
    let _log = site.start("old", "log");
    site.succeeds(EXPORT);
    assert_eq!(ledgerline_local::sorted_rows(&site.path("export"), "entries").len(), 2);
}
