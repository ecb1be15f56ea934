//! What each sink last said of its copy. Only `status` and the alerts depend on it.

use ledgerline_protocol::Epoch;
use ledgerline_release::Release;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{CheckpointStore, Result, document};

const FOLDER: &str = "sinks";

/// How far a sink's copy of the tables is. Its times are by the sink's clock.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SinkReport {
    /// What the operator calls the copy.
    pub name: String,
    /// The epoch that the copy holds, or 0 before its first load.
    pub epoch: Epoch,
    /// The copy has every change that was published before then.
    pub current_to_ms: u64,
    /// When this was written.
    pub written_ms: u64,
    /// The error that interrupted the sink, unless it has gone on since.
    pub problem: Option<String>,
    /// Whether the sink exited with that error.
    pub has_ended: bool,
    /// What it runs. Earlier releases do not say.
    #[serde(default)]
    pub release: Option<Release>,
}

fn path_of(name: &str) -> String {
    format!("{FOLDER}/{:016x}.json", xxh3_64(name.as_bytes()))
}

impl CheckpointStore {
    /// Replaces a sink's report.
    pub async fn put_sink_report(&self, report: &SinkReport) -> Result<()> {
        self.objects.put(&path_of(&report.name), document::encode(report)).await
    }

    /// The last report of each sink that has not been forgotten.
    pub async fn sink_reports(&self) -> Result<Vec<SinkReport>> {
        let mut reports = Vec::new();
        for listed in self.objects.list(FOLDER).await? {
            reports.extend(self.objects.find_whole(&listed.path).await?);
        }
        Ok(reports)
    }

    /// Deletes a sink's report.
    pub async fn forget_sink(&self, name: &str) -> Result<()> {
        self.objects.delete(vec![path_of(name)]).await
    }
}
