//! What the sink does about each failure: load anew, connect anew, or end.

use std::error::Error;
use std::io;

use ledgerline_checkpoints::CheckpointStoreError;
use tokio::time::error::Elapsed;

use crate::snapshot::NoCheckpoint;

/// The beginnings of the SQLSTATEs that may pass: connections, a standby that is not promoted yet,
/// conflicts, resources, locks, a server's restart, and its disk.
const PASSING_STATES: [&str; 7] = ["08", "25", "40", "53", "55", "57", "58"];

/// The feed cannot bring the copy up to date, so the sink loads a snapshot.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(super) struct MustLoad(pub String);

/// Something that the sink gets past by beginning again, with new connections.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(super) struct Passing(pub &'static str);

/// Whether time can cure this. Before the first connection, more is put down to wrong settings.
pub(super) fn may_pass(error: &anyhow::Error, has_connected: bool) -> bool {
    let of_store = |error: &CheckpointStoreError| {
        error.is_retryable() || (has_connected && error.is_missing())
    };
    let of_postgres = |error: &tokio_postgres::Error| match error.code() {
        Some(state) => PASSING_STATES.iter().any(|class| state.code().starts_with(class)),
        None => {
            // That is how a certificate is refused.
            let is_outage = |cause: &io::Error| cause.kind() != io::ErrorKind::InvalidData;
            let cause = error.source().and_then(|cause| cause.downcast_ref());
            has_connected || error.is_closed() || cause.is_some_and(is_outage)
        }
    };
    error.is::<Passing>()
        || error.chain().any(|cause| {
            cause.is::<Elapsed>()
                || cause.downcast_ref().is_some_and(|nodes: &NoCheckpoint| !nodes.is_refused)
                || cause.downcast_ref().is_some_and(of_store)
                || cause.downcast_ref().is_some_and(of_postgres)
        })
}
