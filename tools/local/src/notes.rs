//! What a reboot takes from a log server, beside its process.

use std::fs::{self, File};
use std::path::Path;

/// Deletes the notes that a dead log server left in the default tmpfs, so that it cannot prove its
/// disk whole. `folder` is the server's own, and must not have been wiped yet.
pub fn lose_notes(folder: &Path, name: &str) {
    if let Ok(ledger) = fs::read_to_string(folder.join("ledger-id")) {
        _ = fs::remove_file(format!("/dev/shm/ledgerline-{}-{name}.notes", ledger.trim()));
    }
}

/// Deletes the notes of every ledger that has a folder under `root`, which would otherwise stay until
/// the next reboot. A log server that runs keeps its own, as it may belong to a copy of that ledger.
pub fn remove_notes_under(root: &Path) {
    let mut prefixes = Vec::new();
    find_ledgers(root, 3, &mut prefixes);
    let files = (!prefixes.is_empty()).then(|| fs::read_dir("/dev/shm").ok()).flatten();
    for entry in files.into_iter().flatten().flatten() {
        if prefixes.iter().any(|it| entry.file_name().to_string_lossy().starts_with(it))
            && let Ok(file) = File::open(entry.path())
            && file.try_lock().is_ok()
        {
            _ = fs::remove_file(entry.path());
        }
    }
}

fn find_ledgers(folder: &Path, depth: u8, prefixes: &mut Vec<String>) {
    if let Ok(ledger) = fs::read_to_string(folder.join("ledger-id")) {
        prefixes.push(format!("ledgerline-{}-", ledger.trim()));
    } else if depth > 0 {
        let entries = fs::read_dir(folder).into_iter().flatten().flatten();
        let folders = entries.filter(|it| it.file_type().is_ok_and(|kind| kind.is_dir()));
        folders.for_each(|it| find_ledgers(&it.path(), depth - 1, prefixes));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::TempDir;

    #[test]
    fn a_tests_folder_takes_the_notes_of_its_stopped_log_servers_with_it() {
        let folder = TempDir::new().unwrap();
        let ledger = folder.path().file_name().unwrap().display().to_string();
        fs::create_dir_all(folder.path().join("cluster/log-0")).unwrap();
        fs::write(folder.path().join("cluster/log-0/ledger-id"), &ledger).unwrap();
        let paths = ["-log-0", "-log-1", "0-log-0"];
        let paths = paths.map(|rest| format!("/dev/shm/ledgerline-{ledger}{rest}.notes"));
        let [_stopped, running, _foreign] = paths.each_ref().map(|it| File::create(it).unwrap());
        running.lock().unwrap();
        drop(folder);
        assert_eq!(paths.map(|path| fs::remove_file(path).is_ok()), [false, true, true]);
    }
}
