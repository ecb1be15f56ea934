//! What a reboot takes from a log server, beside its process.

use std::fs;
use std::path::Path;

/// Deletes the notes that a dead log server left in the default tmpfs, so that it cannot prove its
/// disk whole. `folder` is the server's own, and must not have been wiped yet.
pub fn lose_notes(folder: &Path, name: &str) {
    if let Ok(ledger) = fs::read_to_string(folder.join("ledger-id")) {
        _ = fs::remove_file(format!("/dev/shm/ledgerline-{}-{name}.notes", ledger.trim()));
    }
}
