//! The *heir* is the one ledger that takes over from a fenced backup.
//!
//! A restore draws a random token and saves it in the new ledger's store, so that a repeated restore
//! finds the same one. It then writes that token into the backup, unless one is there already. A URL
//! alone would not do, as two machines can have folders of the same name.

use anyhow::{Result, ensure};
use ledgerline_checkpoints::{CheckpointStore, Files};
use serde::{Deserialize, Serialize};

use crate::{Backup, of_backup};

const IN_BACKUP: &str = "heir.json";
const IN_LEDGER: &str = "backups/heir.json";

#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) struct Heir {
    token: u64,
    store: String,
}

impl Heir {
    pub async fn of_backup(files: &Files) -> Result<Option<Heir>> {
        files.find(IN_BACKUP).await.map_err(of_backup)
    }

    async fn is_in(&self, store: &CheckpointStore) -> Result<bool> {
        Ok(store.files().find(IN_LEDGER).await?.as_ref() == Some(self))
    }

    /// Refuses unless this heir, which the backup at `url` names, is the ledger in `target`.
    pub async fn check_is_in(
        &self,
        target: &CheckpointStore,
        (url, files): (&str, &Files),
    ) -> Result<()> {
        ensure!(
            self.is_in(target).await?,
            "the ledger in {} has already taken over from {url}, and two must never both answer. To \
             restore a copy, name its moment with --epoch or --at. If that ledger has answered \
             nobody and never will, delete {}, and repeat this command",
            self.store,
            files.locate_both(IN_BACKUP)
        );
        Ok(())
    }
}

impl Backup {
    /// Whether the ledger in this store has taken over from the backup.
    pub async fn is_heir(&self, store: &CheckpointStore) -> Result<bool> {
        let Some(heir) = Heir::of_backup(&self.files).await? else { return Ok(false) };
        heir.is_in(store).await
    }

    /// Refuses if a ledger in any other store has taken over, from this backup or from another of its
    /// ledger's that can be read.
    pub async fn check_no_other_heir(&self, target: &CheckpointStore) -> Result<()> {
        if let Some(heir) = Heir::of_backup(&self.files).await? {
            heir.check_is_in(target, (self.url(), &self.files)).await?;
        }
        self.check_heirs_of_others(target).await
    }

    /// Makes the ledger that is being created in `target` the heir, unless there is another. It writes
    /// before it reads, so of two takeovers from different backups, at least one sees the other.
    pub async fn appoint_heir(&self, target: &CheckpointStore) -> Result<()> {
        let drawn = Heir { token: rand::random(), store: target.url().into() };
        let own = target.files().create(IN_LEDGER, Files::encode(&drawn)).await?;
        self.files.create(IN_BACKUP, own).await?;
        self.check_no_other_heir(target).await
    }
}
