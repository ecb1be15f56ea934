//! Which builds have disagreed with a cluster, and which have answered for it before.
//!
//! A build is compared only on the events since the last checkpoint, and a clean stop takes one. So
//! without this record, a build that was refused could take over at a second try. No answer depends
//! on it, and of two nodes that write it at once, one's note may be lost.

use ledgerline_protocol::Build;
use serde::{Deserialize, Serialize};

use super::{CheckpointStore, Result, document};

const PATH: &str = "answers/builds.json";
/// Each list keeps this many of its newest builds.
const KEPT: usize = 32;

/// What a cluster remembers of builds other than its named one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownBuilds {
    /// Those that have disagreed, each with the version that the ledger ran, and the reason.
    refused: Vec<(Build, u32, String)>,
    /// Those that were named when another one started.
    former: Vec<Build>,
}

impl KnownBuilds {
    /// Notes that `own` starts from a checkpoint in which `named` has the claim.
    pub fn note_start(&mut self, own: Build, named: Build) {
        if own == named {
            self.refused.retain(|(build, ..)| *build != own);
        } else if !self.former.contains(&named) {
            self.former.insert(0, named);
            self.former.truncate(KEPT);
        }
    }

    /// Notes that a build has disagreed with this version of the ledger.
    pub fn note_refusal(&mut self, build: Build, version: u32, reason: &str) {
        self.refused.retain(|(other, ..)| *other != build);
        self.refused.insert(0, (build, version, reason.into()));
        self.refused.truncate(KEPT);
    }

    /// Why a build may not take over, even if it has nothing to be compared on. A former one may.
    pub fn refusal_of(&self, build: Build, version: u32) -> Option<&str> {
        let found = self.refused.iter().find(|refusal| (refusal.0, refusal.1) == (build, version));
        found.filter(|_| !self.former.contains(&build)).map(|(.., reason)| &**reason)
    }

    /// Whether a former build has tried to come back to this version, and disagreed with its successor.
    pub fn awaits_rollback(&self, version: u32) -> bool {
        self.refused.iter().any(|refusal| refusal.1 == version && self.former.contains(&refusal.0))
    }
}

impl CheckpointStore {
    /// Changes the record of builds, and returns it. It writes only if there is a difference.
    pub async fn update_builds(&self, change: impl Fn(&mut KnownBuilds)) -> Result<KnownBuilds> {
        let found = self.known_builds().await?;
        let mut changed = found.clone();
        change(&mut changed);
        if changed != found {
            self.objects.put(PATH, document::encode(&changed)).await?;
        }
        Ok(changed)
    }

    /// The record of builds. It is empty if it was lost.
    pub async fn known_builds(&self) -> Result<KnownBuilds> {
        Ok(self.objects.find_whole(PATH).await?.unwrap_or_default())
    }

    /// Gives every build another try, as an operator has made way for changed logic.
    pub async fn forget_refused_builds(&self) -> Result<()> {
        self.update_builds(|builds| builds.refused.clear()).await.map(drop)
    }
}
