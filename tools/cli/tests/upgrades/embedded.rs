//! An embedded ledger has one process, so it restarts. Its way back lasts until `upgrade finish` too.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use ledgerline_local::TempDir;

use crate::support::{Site, TRANSFER, fails, succeeds, transfer};
use crate::{OLD, next_release};

fn serve(binary: &Path, site: &Site) -> Command {
    let mut command = Command::new(binary);
    command.args(site.serve_command().get_args());
    command
}

fn command(binary: &Path, words: &str, site: &Site) -> Command {
    let mut command = Command::new(binary);
    command.args(words.split(' ')).arg("--config").arg(site.config());
    command
}

fn files_in(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let files = paths.flat_map(|path| match path.is_dir() {
        true => files_in(&path),
        false => BTreeMap::from([(path.clone(), fs::read(path).unwrap())]),
    });
    files.collect()
}

pub fn an_embedded_ledger_can_go_back_until_it_is_finished_and_then_turns_old_binaries_away() {
    let (site, folder) = (Site::with_vectors(), TempDir::new().unwrap());
    let (old, new) = (Path::new(OLD), &*next_release(folder.path()));
    let mut answers = Vec::new();
    // Each process is killed with one event in a checkpoint, and one only in the order log.
    let mut run = |binary, meanwhile: &dyn Fn()| {
        let server = Site::serve_by(serve(binary, &site));
        let post = |number: usize| {
            let (key, event) = (number.to_string(), transfer(&format!("t{number}"), 1, 2, 1));
            let (status, answer) =
                server.client.post_with(TRANSFER, &[("Idempotency-Key", &key)], &event);
            assert!(status.is_success(), "{answer}");
            answer
        };
        assert_eq!(Vec::from_iter((0..answers.len()).map(post)), answers);
        meanwhile();
        answers.push(post(answers.len()));
        server.client.post("/v1/checkpoints?wait_ms=100000", "");
        answers.push(post(answers.len()));
        assert_eq!(server.client.balance(2), 500 + answers.len() as i64);
    };
    let refuses = |binary, reason: &str| {
        let refusal = fails(&mut command(binary, "upgrade finish", &site));
        assert!(refusal.contains("nothing was changed") && refusal.contains(reason), "{refusal}");
    };
    run(old, &|| refuses(new, "with the new release"));
    refuses(new, "does not answer");
    run(new, &|| refuses(old, "a later release than this binary"));
    run(old, &|| _ = succeeds(&mut command(old, "upgrade finish", &site)));
    run(new, &|| _ = succeeds(&mut command(new, "upgrade finish", &site)));

    let files = files_in(&site.dir());
    let mut export = command(old, "snapshot export", &site);
    export.arg("--out").arg(folder.path().join("export"));
    for mut command in [serve(old, &site), export, command(old, "upgrade finish", &site)] {
        let refusal = fails(&mut command);
        assert!(refusal.contains("a later release has used this ledger"), "{command:?}: {refusal}");
        assert!(files_in(&site.dir()) == files, "{command:?} has changed the ledger's folder");
    }
    run(new, &|| ());
}

pub fn a_ledger_that_the_next_release_creates_has_its_format() {
    let (site, folder) = (Site::with_vectors(), TempDir::new().unwrap());
    drop(Site::serve_by(serve(&next_release(folder.path()), &site)));
    assert!(fails(&mut site.serve_command()).contains("a later release has used this ledger"));
}

pub fn version_and_status_tell_builds_apart() {
    let (site, folder) = (Site::with_vectors(), TempDir::new().unwrap());
    let binaries = [OLD.into(), next_release(folder.path())];
    let versions = binaries.map(|binary: PathBuf| {
        let version = succeeds(Command::new(&binary).arg("--version"));
        let version = version.trim_end().strip_prefix("ledgerline ").unwrap().to_owned();
        let _server = Site::serve_by(serve(&binary, &site));
        for words in ["status", "upgrade status"] {
            let said = succeeds(&mut command(Path::new(OLD), words, &site));
            assert!(said.contains(&version), "`{words}` lacks {version}: {said}");
        }
        version
    });
    let [old, new] = versions.each_ref().map(|version| version.split_once(", build ").unwrap());
    assert!(old.0 != new.0 && old.1 != new.1, "{versions:?}");
}
