//! How far a build was found to place the stored keys as they are stored.
//!
//! Each build has a document `placements/BUILD.json`. Losing one costs only another check.

use ledgerline_protocol::Epoch;
use serde::{Deserialize, Serialize};

use super::{CheckpointStore, Result, document};

const PLACEMENTS: &str = "placements";

/// What is known of one build.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PlacementsChecked {
    /// It finds every row of this checkpoint.
    pub through: Epoch,
    /// The version that ran then, if no node ran another build. What that stores needs no check.
    pub alone_in: Option<u32>,
}

fn path(build: u64) -> String {
    format!("{PLACEMENTS}/{build:016x}.json")
}

impl CheckpointStore {
    /// What was [noted](Self::note_placements) of `build`, unless another has been noted since.
    pub async fn placements_of(&self, build: u64) -> Result<Option<PlacementsChecked>> {
        let bytes = self.objects.get(&path(build)).await?;
        Ok(bytes.and_then(|it| self.objects.decode(&path(build), &it).ok()))
    }

    /// Notes how far `build` is checked. Other builds may not find the rows that it adds.
    pub async fn note_placements(&self, build: u64, checked: PlacementsChecked) -> Result<()> {
        let listed = self.objects.list(PLACEMENTS).await?;
        let builds = listed.iter().filter_map(|object| {
            u64::from_str_radix(object.stem(), 16).ok().filter(|&it| object.path == path(it))
        });
        self.objects.delete(builds.filter(|&it| it != build).map(path).collect()).await?;
        self.objects.put(&path(build), document::encode(&checked)).await
    }
}
