//! What a follower tells its ledger, through a document in the ledger's own store.

use ledgerline_checkpoints::{CheckpointStore, Result};
use ledgerline_protocol::Epoch;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

const REPORTS: &str = "backups/reports";

/// How far one backup reached when its follower last said so.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// Where the backup is.
    pub url: String,
    /// Its last epoch.
    pub epoch: Epoch,
    /// The epoch of its newest checkpoint, if it has one.
    #[serde(default)]
    pub checkpoint: Option<Epoch>,
    /// For each lane that there has been, the offset from which it lacks the records.
    pub offsets: Vec<i64>,
    /// It holds all that the ledger had answered by this time.
    pub current_to_ms: u64,
    /// When the follower wrote this, by the same clocks.
    pub written_ms: u64,
    /// Why that epoch cannot be restored, or not quickly, if that is so.
    pub problem: Option<String>,
    /// For how long the backup may lag before the ledger stops [archiving](crate::archive) for it.
    pub archive_seconds: u64,
    /// How large that archive may get.
    pub archive_bytes: u64,
}

impl Report {
    /// Where it lies in the ledger's store.
    pub fn path(&self) -> String {
        format!("{REPORTS}/{:016x}.json", xxh3_64(self.url.as_bytes()))
    }

    /// The paths of all that a ledger has.
    pub async fn list(store: &CheckpointStore) -> Result<Vec<String>> {
        Ok(store.files().list(REPORTS).await?.into_iter().map(|object| object.path).collect())
    }

    /// Those at these paths. A damaged one is left out, as its follower writes it again.
    pub async fn read(store: &CheckpointStore, paths: &[String]) -> Result<Vec<Report>> {
        let mut reports = Vec::new();
        for path in paths {
            match store.files().read(path).await {
                Err(error) if error.is_damage() => {}
                report => reports.push(report?),
            }
        }
        Ok(reports)
    }
}
