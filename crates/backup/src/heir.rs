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
struct Heir {
    token: u64,
    store: String,
}

impl Backup {
    /// Whether the ledger in this store has taken over from the backup.
    pub async fn is_heir(&self, store: &CheckpointStore) -> Result<bool> {
        let heir = self.files.find::<Heir>(IN_BACKUP).await.map_err(of_backup)?;
        Ok(heir.is_some() && heir == store.files().find(IN_LEDGER).await?)
    }

    /// Refuses if a ledger in any other store has taken over.
    pub async fn check_no_other_heir(&self, target: &CheckpointStore) -> Result<()> {
        if let Some(heir) = self.files.find::<Heir>(IN_BACKUP).await.map_err(of_backup)? {
            ensure!(
                self.is_heir(target).await?,
                "the ledger in {} has already taken over from {}, and two must never both answer. To \
                 restore a copy, name its moment with --epoch or --at. If that ledger has answered \
                 nobody and never will, delete {}, and repeat this command",
                heir.store,
                self.url(),
                self.files.locate(IN_BACKUP)
            );
        }
        Ok(())
    }

    /// Makes the ledger that is being created in `target` the heir, unless there is another.
    pub async fn appoint_heir(&self, target: &CheckpointStore) -> Result<()> {
        let drawn = Heir { token: rand::random(), store: target.url().into() };
        let own = target.files().create(IN_LEDGER, Files::encode(&drawn)).await?;
        self.files.create(IN_BACKUP, own).await?;
        self.check_no_other_heir(target).await
    }
}
