//! The checkpoint store of the ledger that a follower copies.
//!
//! A follower may outlive its ledger, and another ledger may be created in the same location at any
//! moment, even in the middle of a copy. So the follower reaches that store only through [`OwnStore`],
//! which compares the ledger's id after every read and before every write.

use anyhow::{Result, anyhow};
use ledgerline_checkpoints::{CheckpointStore, Files};
use tokio_util::sync::CancellationToken;

use crate::fence::{OtherLedger, Replaced};

pub(super) struct OwnStore {
    store: CheckpointStore,
    ledger: u64,
    has_other_ledger: CancellationToken,
}

impl OwnStore {
    pub fn new(store: CheckpointStore, ledger: u64) -> OwnStore {
        OwnStore { store, ledger, has_other_ledger: CancellationToken::new() }
    }

    /// What `read` finds, provided that the store still holds the ledger afterwards. Its errors are
    /// checked too, as a file that another ledger lacks is not lost.
    pub async fn read<'a, T, E: Into<anyhow::Error>, F: Future<Output = Result<T, E>>>(
        &'a self,
        read: impl FnOnce(&'a CheckpointStore) -> F,
    ) -> Result<T> {
        let found = read(&self.store).await.map_err(Into::into);
        self.check().await?;
        found
    }

    /// Where to write at once, provided that the store holds the ledger now.
    pub async fn for_writing(&self) -> Result<Files> {
        self.check().await.map(|()| self.store.files())
    }

    /// Only for bytes that identify themselves: by a checksum that is already known, or by the ledger's id.
    pub fn unchecked_files(&self) -> Files {
        self.store.files()
    }

    /// As [`Replaced::halt`], for the backup at `url`, whose `report` lies at that path.
    pub async fn halt(&self, url: &str, report: &str) -> Result<()> {
        Replaced::new((&self.store, self.ledger), url, report).halt(&self.store).await
    }

    /// Returns once any request has met another ledger.
    pub async fn until_replaced(&self) -> OtherLedger {
        self.has_other_ledger.cancelled().await;
        OtherLedger(self.store.url().into())
    }

    async fn check(&self) -> Result<()> {
        // A store without a ledger may only lack its mount, so that is neither lasting nor damage.
        let identity = self.store.identity_in(0).await.map_err(|error| anyhow!("{error}"))?;
        if identity.ledger != self.ledger {
            self.has_other_ledger.cancel();
            return Err(OtherLedger(self.store.url().into()).into());
        }
        Ok(())
    }
}
