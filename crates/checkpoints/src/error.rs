//! What can go wrong in the checkpoint store, grouped by what the caller should do about it.

use ledgerline_protocol::{Epoch, ShardId};
use ledgerline_release::{Format, Formats};

/// The result of a checkpoint store operation.
pub type Result<T, E = CheckpointStoreError> = std::result::Result<T, E>;

/// A failed checkpoint store operation. Every operation is safe to repeat.
#[derive(Debug, thiserror::Error)]
pub enum CheckpointStoreError {
    /// The checkpoint store is down, slow, full or refuses us. Wait, and try again.
    #[error(
        "cannot {action} {object}: {reason}; check that the checkpoint store is reachable and has room"
    )]
    Unavailable {
        /// What was being done.
        action: &'static str,
        /// The object or folder.
        object: String,
        /// What the checkpoint store said.
        reason: String,
    },
    /// Something is not there, most likely because it was collected. Start again from the newest
    /// checkpoint; if that is the one that fails, the checkpoint store has lost data.
    #[error("{what} is missing; unless it was just collected, restore it from a backup")]
    Missing {
        /// The object, or the rows that no object holds.
        what: String,
    },
    /// An object is not what was written. Trying again does not help.
    #[error("{object} is corrupt: {problem}; restore it from a backup of the checkpoint store")]
    Corrupt {
        /// The object.
        object: String,
        /// The check that failed.
        problem: String,
    },
    /// A merge wrote other rows than it read, and does not count. Try again.
    #[error(
        "rows changed in memory while they were merged, so that merge is discarded; check this \
         machine's memory"
    )]
    FaultyMemory,
    /// Two replicas computed different checkpoints. Halt the ledger.
    #[error(
        "the replicas of shard {} disagree on {what} at epoch {}; \
         the application is not deterministic, or a node's disk or memory is damaged",
        shard.0,
        epoch.0
    )]
    Diverged {
        /// The shard.
        shard: ShardId,
        /// The checkpoint.
        epoch: Epoch,
        /// The checkpoint before it.
        previous: Epoch,
        /// What differs.
        what: &'static str,
    },
    /// A part differs from the one that another build has saved.
    #[error("shard {shard} differs from another build's checkpoint {epoch} on {what}")]
    OfAnotherBuild {
        /// The shard.
        shard: ShardId,
        /// The checkpoint.
        epoch: Epoch,
        /// What differs.
        what: &'static str,
    },
    /// The checkpoint is complete only once another node has built an index.
    #[error("the checkpoint waits for a replica of shard 0 to build an index")]
    IndexAwaited,
    /// This binary is too old for the ledger.
    #[error(
        "{object} is in format {format}, but this binary reads formats up to {}; a later release has \
         used this ledger, so run that release or a newer one",
        Formats::own().newest
    )]
    LaterFormat {
        /// The document that shows it.
        object: String,
        /// The ledger's format.
        format: Format,
    },
    /// The checkpoint store cannot be used as asked until an operator acts.
    #[error("{0}")]
    Refused(String),
}

impl CheckpointStoreError {
    /// Whether the same call may succeed after a wait.
    pub fn is_retryable(&self) -> bool {
        matches!(self, Self::Unavailable { .. } | Self::FaultyMemory)
    }

    /// Whether an object is not as it should be, though it may only have been collected.
    pub fn is_damage(&self) -> bool {
        self.damaged().is_some()
    }

    /// What is missing or corrupt, if that is the trouble.
    pub fn damaged(&self) -> Option<&str> {
        match self {
            Self::Missing { what: object } | Self::Corrupt { object, .. } => Some(object),
            _ => None,
        }
    }

    /// Whether to start again from the newest checkpoint.
    pub fn is_missing(&self) -> bool {
        matches!(self, Self::Missing { .. })
    }
}
