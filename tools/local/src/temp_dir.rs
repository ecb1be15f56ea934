//! A test's folder, whose logs outlive a failure.

use std::path::Path;
use std::{fs, io, thread};

/// Like [`tempfile::TempDir`], but a test that fails keeps the logs and settings in it, and says where.
#[derive(Debug)]
pub struct TempDir(tempfile::TempDir);

impl TempDir {
    /// A new, empty folder.
    pub fn new() -> io::Result<TempDir> {
        TempDir::with_prefix("ledgerline-test-")
    }

    /// A new, empty folder whose name begins with `prefix`.
    pub fn with_prefix(prefix: &str) -> io::Result<TempDir> {
        tempfile::TempDir::with_prefix(prefix).map(TempDir)
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        self.0.path()
    }
}

impl AsRef<Path> for TempDir {
    fn as_ref(&self) -> &Path {
        self.path()
    }
}

impl Drop for TempDir {
    fn drop(&mut self) {
        crate::remove_notes_under(self.path());
        if thread::panicking() && prune(self.path()) {
            self.0.disable_cleanup(true);
            eprintln!("The logs of this failed test are in {}", self.path().display());
        }
    }
}

/// Deletes the data, which can be gigabytes, and says whether anything is left.
fn prune(folder: &Path) -> bool {
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        let path = entry.path();
        if entry.file_type().is_ok_and(|kind| kind.is_dir()) {
            prune(&path);
        } else if !is_evidence(&path) {
            let _ = fs::remove_file(path);
        }
    }
    fs::remove_dir(folder).is_err()
}

fn is_evidence(file: &Path) -> bool {
    let name = file.file_name().unwrap_or_default().to_string_lossy();
    let (stem, extension) = name.rsplit_once('.').unwrap_or_default();
    // Kafka and RocksDB name their data so, as in `000012.log`.
    let is_segment = stem.len() > 5 && stem.bytes().all(|byte| byte.is_ascii_digit());
    ["log", "txt", "toml", "json", "properties"].contains(&extension) && !is_segment
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Fills a folder, fails or passes, and returns where the folder was.
    fn run(fails: bool) -> std::path::PathBuf {
        let folder = TempDir::new().unwrap();
        let path = folder.path().to_owned();
        for file in ["logs/node.log", "data/00000000000000000000.log", "data/table.sst"] {
            fs::create_dir_all(path.join(file).parent().unwrap()).unwrap();
            fs::write(path.join(file), "text").unwrap();
        }
        let test = thread::spawn(move || assert!(folder.path().exists() && !fails, "on purpose"));
        assert_eq!(test.join().is_err(), fails);
        path
    }

    #[test]
    fn a_failed_test_keeps_its_logs_but_not_its_data_and_a_passed_one_keeps_nothing() {
        assert!(!run(false).exists());
        let kept = run(true);
        assert!(kept.join("logs/node.log").exists() && !kept.join("data").exists());
        fs::remove_dir_all(kept).unwrap();
    }
}
