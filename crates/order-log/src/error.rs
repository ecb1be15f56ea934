//! What can go wrong, grouped by what the caller should do.

use std::io;
use std::path::{Path, PathBuf};

use ledgerline_security::resources::{SHORTAGE_ADVICE, is_shortage};
use serde::{Deserialize, Serialize};

use crate::Lane;

/// Why a server cannot run, or a call did not succeed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The configuration or the arguments are wrong. Trying again will not help.
    #[error("{0}")]
    Invalid(String),
    /// The servers could not do it in time. It may have been done in part, and is safe to repeat.
    #[error("{0}")]
    Unavailable(String),
    /// The server's folder cannot be used.
    #[error(
        "the log server cannot use {}: {cause}. Repair the disk. If that fails, and `status` shows \
         that every lane has a leader without this server, start it on an empty folder, which the \
         other log servers will fill",
        path.display()
    )]
    Disk {
        /// The folder.
        path: PathBuf,
        /// What the operating system said.
        cause: io::Error,
    },
}

impl Error {
    /// Blames the disk only if it can be at fault.
    pub(crate) fn of_folder(path: &Path, cause: io::Error) -> Error {
        if !is_shortage(&cause) {
            return Error::Disk { path: path.into(), cause };
        }
        let path = path.display();
        Error::Unavailable(format!("the log server cannot open {path}: {cause}. {SHORTAGE_ADVICE}"))
    }
}

/// Why a [`crate::Reader`] cannot go on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ReadError {
    /// The records that were asked for are no longer kept.
    #[error(
        "lane {lane} of the order log is trimmed below offset {first}; \
         go on from the newest checkpoint"
    )]
    Trimmed {
        /// The lane that was read.
        lane: Lane,
        /// The lowest offset that can still be read.
        first: i64,
    },
    /// The log ends before what the reader has seen, or holds something else there.
    #[error(
        "lane {lane} of the order log has lost committed records: offset {wanted} was reached \
         earlier, but the log now ends at {end} or holds other records there. A majority of its \
         disks was lost or restored from a backup; see docs/how-to/recover-order-log.md"
    )]
    Lost {
        /// The lane that was read.
        lane: Lane,
        /// The offset that the reader had come to.
        wanted: i64,
        /// One past the last committed offset.
        end: i64,
    },
}
