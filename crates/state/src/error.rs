//! What can go wrong in the state store, grouped by what the caller should do about it.

use std::path::PathBuf;

/// The result of a state store operation.
pub type Result<T, E = StateStoreError> = std::result::Result<T, E>;

/// A failed store operation.
#[derive(Clone, Debug, thiserror::Error)]
pub enum StateStoreError {
    /// Another process has the folder open.
    #[error("{} is in use by another process; stop that one, or name another folder", .0.display())]
    Locked(PathBuf),
    /// The folder is somebody else's.
    #[error("{} holds {holds}; name another folder, or empty this one", folder.display())]
    Foreign {
        /// The state store's folder.
        folder: PathBuf,
        /// What is there instead.
        holds: String,
    },
    /// The folder's files are not what was written. The node must stop.
    #[error(
        "the tables in {} are corrupt: {problem}. They are only a copy: check the disk, move that \
         folder away and start again, and they are restored from the newest checkpoint \
         (a cluster's node moves it by itself)",
        folder.display()
    )]
    Corrupt {
        /// The state store's folder.
        folder: PathBuf,
        /// The check that failed.
        problem: String,
    },
    /// The disk is full or failing. A change is safe to repeat.
    #[error("cannot {action} in {}: {reason}; check that the disk has room", folder.display())]
    Disk {
        /// The state store's folder.
        folder: PathBuf,
        /// What was being done.
        action: &'static str,
        /// What the system said.
        reason: String,
    },
    /// RocksDB failed to take a change, and may refuse all others until the state store is opened
    /// again.
    #[error("the tables in {} took no more changes: {reason}; check the disk", folder.display())]
    Jammed {
        /// The state store's folder.
        folder: PathBuf,
        /// What RocksDB said.
        reason: String,
    },
    /// A newer [`Writer`](super::Writer) has taken over, and this one must do no more.
    #[error("the state store has a newer writer")]
    Superseded,
}

impl StateStoreError {
    /// Whether room on the disk would cure it. RocksDB gives the system's reason only as text.
    pub fn is_full_disk(&self) -> bool {
        let StateStoreError::Disk { reason, .. } = self else { return false };
        ["No space left", "quota exceeded", "File too large"].iter().any(|it| reason.contains(it))
    }
}
