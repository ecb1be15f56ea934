//! The calendar time at which this machine booted, by the log servers' clocks.
//!
//! It is kept in the node's folder, so that the next process can count on from it. That process may
//! hear only two clocks that disagree. No wall clock enters it, and a reboot voids it.

use std::fs;
use std::path::{Path, PathBuf};

use super::TOLERATED_MS;
use crate::uptime::since_boot;

const FILE: &str = "boot-time";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

pub(super) struct BootTime {
    path: PathBuf,
    boot_id: Option<String>,
    /// Milliseconds since 1970.
    booted_ms: Option<u64>,
}

impl BootTime {
    /// A file that is missing, damaged or of another boot says nothing.
    pub fn read(folder: &Path) -> BootTime {
        let (path, boot_id) = (folder.join(FILE), fs::read_to_string(BOOT_ID).ok());
        let text = fs::read_to_string(&path).unwrap_or_default();
        let booted_ms = boot_id.as_ref().and_then(|id| text.strip_prefix(id)?.parse().ok());
        BootTime { path, boot_id, booted_ms }
    }

    /// The calendar time by now.
    pub fn count_on_ms(&self) -> Option<u64> {
        self.booted_ms.map(|ms| ms.saturating_add(since_boot().as_millis() as u64))
    }

    /// Notes that it is this time now. It writes only when the clocks have been set or have drifted.
    pub fn note(&mut self, time_ms: u64) {
        if self.count_on_ms().is_some_and(|ms| ms.abs_diff(time_ms) <= TOLERATED_MS / 2) {
            return;
        }
        let booted_ms = time_ms.saturating_sub(since_boot().as_millis() as u64);
        self.booted_ms = Some(booted_ms);
        if let Some(id) = &self.boot_id
            && let Err(error) = fs::write(&self.path, format!("{id}{booted_ms}"))
        {
            tracing::warn!("cannot note the time in {}: {error}", self.path.display());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_time_of_another_boot_says_nothing() {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join(FILE), "another boot\n1800000000000").unwrap();
        assert_eq!(BootTime::read(folder.path()).count_on_ms(), None);
    }
}
