//! The ledger's format, which covers all that it stores, here and on its machines' disks.
//!
//! It is recorded as the version of the identity, so a binary that is too old refuses the ledger at its
//! first read. A process stores in the newest format that it has seen recorded. One that has yet to hear
//! of a raise does no harm, since every later release reads what it writes.

use std::time::Duration;

use bytes::Bytes;
use ledgerline_release::{Format, Formats};
use serde::Serialize;
use serde::de::IgnoredAny;
use serde_json::value::RawValue;
use tokio::sync::watch;
use tokio::time::sleep;

use super::configurations::proposal_path;
use super::objects::Objects;
use super::{CheckpointStore, CheckpointStoreError, IDENTITY, Result, document};

/// How often a process looks while its release is newer than the ledger's format, or that is unknown.
const EAGER_POLL: Duration = Duration::from_secs(1);
/// Any other process can only find that it is too old, which the next batch shows to a node.
const CALM_POLL: Duration = Duration::from_secs(300);

impl Objects {
    pub fn format(&self) -> Format {
        *self.known_format.borrow()
    }

    pub fn note_format(&self, seen: Format) {
        if seen > self.format() {
            self.known_format.send_modify(|known| *known = seen.max(*known));
        }
    }

    /// Gives a document that holds an identity this format at least, and leaves its content as it is.
    /// Says whether it wrote.
    pub async fn raise_format(&self, path: &str, format: Format) -> Result<bool> {
        let bytes = self.get(path).await?.ok_or_else(|| self.missing(path))?;
        let (content, found) = self.decode_with_version::<Box<RawValue>>(path, &bytes)?;
        if found < format {
            tracing::info!("raising {} to format {format}", self.locate(path));
            // This comes first, so that it is repeated if it is interrupted.
            if path == IDENTITY && found < Format::FIRST {
                self.mend_all_copies().await?;
            }
            self.put(path, document::encode_identity(format, &content)).await?;
        }
        Ok(found < format)
    }
}

impl CheckpointStore {
    /// The format to store in: the newest that any read has shown, or else this binary's oldest.
    pub fn format(&self) -> Format {
        self.objects.format()
    }

    /// Tells of each change in [`Self::format`].
    pub fn format_changes(&self) -> watch::Receiver<Format> {
        self.objects.known_format.subscribe()
    }

    /// Reads which format the ledger records.
    pub async fn recorded_format(&self) -> Result<Format> {
        let bytes = self.objects.get(IDENTITY).await?.ok_or_else(|| self.holds_no_ledger())?;
        Ok(self.objects.decode_with_version::<IgnoredAny>(IDENTITY, &bytes)?.1)
    }

    /// Keeps [`Self::format`] current. It ends only if the ledger has left this binary behind.
    pub async fn follow_format(&self) -> CheckpointStoreError {
        loop {
            match self.recorded_format().await {
                Err(error @ CheckpointStoreError::LaterFormat { .. }) => return error,
                Ok(format) if format == Formats::own().newest => sleep(CALM_POLL).await,
                _ => sleep(EAGER_POLL).await,
            }
        }
    }

    /// Records this format at least, which keeps all binaries that lack it away for good. They read the
    /// first identity or the running `configuration`'s, and refuse it.
    pub async fn raise_format(&self, configuration: u32, format: Format) -> Result<()> {
        if self.objects.raise_format(IDENTITY, format).await? {
            self.apply_amendments().await?;
        }
        // Reading an identity renews its spare, which must not bring the earlier format back.
        self.identity_in(0).await?;
        if configuration > 0 {
            self.objects.raise_format(&proposal_path(configuration), self.format()).await?;
            self.identity_in(configuration).await?;
        }
        Ok(())
    }

    pub(super) fn encode_identity(&self, content: &impl Serialize) -> Bytes {
        document::encode_identity(self.format(), content)
    }
}
