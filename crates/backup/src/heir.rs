//! The *heir* is the one ledger that takes over from a fenced backup, or from an ended ledger's store.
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

/// The record of an heir, in a backup or in the store of the ledger that it replaces.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct Heir {
    token: u64,
    store: String,
}

impl Heir {
    /// Whether a ledger has taken over from the one in this store, without a backup.
    pub async fn has_succeeded(store: &CheckpointStore) -> Result<bool> {
        Ok(Heir::of_backup(&store.files()).await?.is_some())
    }

    /// Whether this store has a token, without which a takeover that has begun cannot be repeated.
    pub async fn may_be_in(store: &CheckpointStore) -> Result<bool> {
        Ok(store.files().find::<Heir>(IN_LEDGER).await?.is_some())
    }

    /// Refuses if the files at `url` name an heir in any other store than `target`.
    pub async fn check_none_but(
        target: &CheckpointStore,
        (url, files): (&str, &Files),
    ) -> Result<()> {
        match Heir::of_backup(files).await? {
            Some(heir) => heir.check_is_in(target, (url, files)).await,
            None => Ok(()),
        }
    }

    /// Has the files at `url` name the ledger that is being created in `target`, unless they name another.
    pub async fn appoint(target: &CheckpointStore, (url, files): (&str, &Files)) -> Result<()> {
        let drawn = Heir { token: rand::random(), store: target.url().into() };
        let own = target.files().create(IN_LEDGER, Files::encode(&drawn)).await?;
        files.create(IN_BACKUP, own).await?;
        Heir::check_none_but(target, (url, files)).await
    }

    pub(crate) async fn of_backup(files: &Files) -> Result<Option<Heir>> {
        files.find(IN_BACKUP).await.map_err(of_backup)
    }

    async fn is_in(&self, store: &CheckpointStore) -> Result<bool> {
        Ok(store.files().find(IN_LEDGER).await?.as_ref() == Some(self))
    }

    /// Refuses unless this heir, which the backup at `url` names, is the ledger in `target`.
    pub(crate) async fn check_is_in(
        &self,
        target: &CheckpointStore,
        (url, files): (&str, &Files),
    ) -> Result<()> {
        ensure!(
            self.is_in(target).await?,
            "the ledger in {} has already taken over from {url}, and two must never both answer. To \
             make a copy, name a backup's moment with --epoch or --at, or load an export or a store \
             with --tables-only. If that ledger has answered nobody and never will, delete {}, and repeat this command",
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
        Heir::check_none_but(target, (self.url(), &self.files)).await?;
        self.check_heirs_of_others(target).await
    }

    /// Makes the ledger that is being created in `target` the heir, unless there is another. It writes
    /// before it reads, so of two takeovers from different backups, at least one sees the other.
    pub async fn appoint_heir(&self, target: &CheckpointStore) -> Result<()> {
        Heir::appoint(target, (self.url(), &self.files)).await?;
        self.check_heirs_of_others(target).await
    }
}
