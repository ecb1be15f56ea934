//! How many changes go into one commit, whose rows are all in memory.
//!
//! Markers count changes and not bytes. So a commit that turns out too large is given up while its changes
//! are read, and begun again with fewer epochs.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Epochs are committed together until they have this many changes.
const COMMIT_CHANGES: u64 = 100_000;
/// Only a single epoch may have more bytes of changes, as it cannot be split.
const COMMIT_BYTES: u64 = 128 << 20;

#[derive(Debug, thiserror::Error)]
#[error("these epochs' changes are too large for one commit")]
pub(super) struct TooWide;

pub(super) struct Room {
    most_changes: u64,
    /// How many epochs the present commit has.
    epochs: u64,
    /// What it has read so far.
    changes: AtomicU64,
    bytes: AtomicU64,
}

impl Default for Room {
    fn default() -> Room {
        Room { most_changes: COMMIT_CHANGES, epochs: 0, changes: 0.into(), bytes: 0.into() }
    }
}

impl Room {
    pub fn most_changes(&self) -> u64 {
        self.most_changes
    }

    pub fn begin(&mut self, epochs: u64) {
        *self = Room { most_changes: self.most_changes, epochs, ..Room::default() };
    }

    /// Counts a change, which needs so many more bytes than the one that it replaces.
    pub fn take(&self, bytes: usize) -> Result<(), TooWide> {
        self.changes.fetch_add(1, Relaxed);
        let before = self.bytes.fetch_add(bytes as u64, Relaxed);
        if before + bytes as u64 > COMMIT_BYTES && self.epochs > 1 { Err(TooWide) } else { Ok(()) }
    }

    /// Has the next commit aim at half of the room, with rows as wide as this one's.
    pub fn adapt(&mut self) {
        let fitting = *self.changes.get_mut() * (COMMIT_BYTES / 2) / (*self.bytes.get_mut()).max(1);
        let is_too_wide = *self.bytes.get_mut() > COMMIT_BYTES;
        // The last epoch may be what overflows, so each failure must lower the limit.
        let most = if is_too_wide { self.most_changes / 2 } else { COMMIT_CHANGES };
        if *self.changes.get_mut() > 0 {
            self.most_changes = fitting.min(most).max(1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The bytes of each commit of these epochs, each with so many changes of so many bytes.
    fn commits(mut epochs: &[(u64, usize)]) -> Vec<u64> {
        let mut room = Room::default();
        let mut commits = Vec::new();
        while !epochs.is_empty() {
            let mut changes = 0;
            let is_full = |epoch: &(u64, usize)| {
                changes += epoch.0;
                changes >= room.most_changes()
            };
            let count = epochs.iter().position(is_full).map_or(epochs.len(), |last| last + 1);
            room.begin(count as u64);
            let read = |&(changes, bytes)| (0..changes).try_for_each(|_| room.take(bytes));
            if epochs[..count].iter().try_for_each(read).is_ok() {
                commits.push(room.bytes.load(Relaxed));
                epochs = &epochs[count..];
            }
            room.adapt();
        }
        commits
    }

    #[test]
    fn a_backlog_of_wide_rows_takes_several_commits() {
        let commits = commits(&[(200, 32 << 10); 160]);
        assert!(commits.iter().all(|bytes| *bytes <= COMMIT_BYTES) && commits.len() < 20);
    }

    #[test]
    fn narrow_rows_fill_commits_again_after_an_epoch_that_is_too_wide() {
        let epochs = [&[(10, 100), (5000, 32 << 10)], &[(1000, 100); 300][..]].concat();
        let commits = commits(&epochs);
        assert_eq!(commits[..2], [1000, 5000 << 15]);
        assert!(commits.contains(&(COMMIT_CHANGES * 100)));
    }
}
