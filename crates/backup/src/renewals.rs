//! Each renewal of a lease leaves a numbered *stub* in the backup, and the ledger keeps the last number.
//!
//! An older copy of the backup lacks that stub. A follower that goes on in such a copy overwrites every
//! other sign of its age. But it writes only the stub after the ledger's, which vouches for nothing yet.

use anyhow::Result;
use ledgerline_checkpoints::{CheckpointStore, Files};
use serde::Deserialize;

use crate::Backup;

/// In the ledger's store: the last renewal of its lease.
pub const RENEWAL: &str = "backups/renewal.json";
const STUBS: &str = "renewals";

/// As much of that document as concerns the stubs.
#[derive(Deserialize)]
struct LastRenewal {
    terms: Grantor,
    #[serde(default)]
    number: u64,
}

#[derive(Deserialize)]
struct Grantor {
    backup: String,
    #[serde(default)]
    token: Option<u64>,
}

fn stub_path(number: u64) -> String {
    format!("{STUBS}/{number:020}.json")
}

impl Backup {
    async fn stubs(&self) -> Result<Vec<u64>> {
        let listed = self.files.list(STUBS).await?;
        Ok(listed.iter().filter_map(|object| object.stem().parse().ok()).collect())
    }

    /// The number of the last renewal that the ledger has had from this backup, or 0.
    async fn last_renewal(&self, store: &CheckpointStore) -> Result<u64> {
        let renewal = match store.files().once().find::<LastRenewal>(RENEWAL).await {
            Err(error) if error.is_damage() => None,
            found => found?,
        };
        let is_own = |last: &LastRenewal| {
            (last.terms.backup.as_str(), last.terms.token) == (self.url(), self.token())
        };
        Ok(renewal.filter(is_own).map_or(0, |last| last.number))
    }

    /// Whether it lacks the last renewal that it has given the ledger in `store`, as an older copy does.
    pub async fn lacks_last_renewal(&self, store: &CheckpointStore) -> Result<bool> {
        let last = self.last_renewal(store).await?;
        Ok(last > 0 && !vouch_for(&self.stubs().await?, last))
    }

    /// Witnesses the ledger's next renewal, and returns its number. `None` if it lacks the last.
    pub async fn witness_renewal(&self, store: &CheckpointStore) -> Result<Option<u64>> {
        let last = self.last_renewal(store).await?;
        // It writes before it reads, so no copy that is mounted in between gets the stub unnoticed.
        self.files.put(&stub_path(last + 1), Files::encode(&(last + 1))).await?;
        let stubs = self.stubs().await?;
        let Some(&newest) = stubs.last().filter(|_| vouch_for(&stubs, last)) else {
            return Ok(None);
        };
        let spent = stubs.iter().filter(|&&number| number + 1 < newest);
        self.files.delete(spent.map(|&number| stub_path(number)).collect()).await?;
        Ok(Some(newest))
    }
}

/// A stub is deleted once there is one two places after it, as a second follower may have written.
fn vouch_for(stubs: &[u64], renewal: u64) -> bool {
    renewal == 0 || stubs.iter().any(|&number| number == renewal || number > renewal + 1)
}
