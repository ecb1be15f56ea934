//! Which builds have disagreed with a cluster, which have answered for it before, and which one an
//! operator has allowed to change the logic.
//!
//! A build is compared only on the events since the last checkpoint, and a clean stop takes one. So
//! without this record, a build that was refused could take over at a second try. No answer depends
//! on it, and of two nodes that write it at once, one's note may be lost.

use ledgerline_protocol::{Build, Epoch};
use serde::{Deserialize, Serialize};

use super::{CheckpointStore, Result, document};

const PATH: &str = "answers/builds.json";
/// Each list keeps this many of its newest builds.
const KEPT: usize = 32;

/// What a cluster remembers of builds other than its named one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownBuilds {
    /// The tries that have ended in a disagreement, each with its reason.
    refused: Vec<(BuildStart, String)>,
    /// Those that were named when another one started.
    former: Vec<Build>,
    /// The last that an operator has called a hotfix.
    #[serde(default)]
    hotfix: Option<Build>,
    /// The newest checkpoint when an operator last accepted changed results.
    #[serde(default)]
    accepted_at: Option<Epoch>,
}

/// One start of a build's replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BuildStart {
    /// The build.
    pub build: Build,
    /// The version that the ledger ran.
    pub version: u32,
    /// The checkpoint that it started from.
    pub since: Epoch,
}

impl KnownBuilds {
    /// Notes that `own` starts from a checkpoint in which `named` has the claim.
    pub fn note_start(&mut self, own: Build, named: Build) {
        if own == named {
            self.refused.retain(|(start, _)| start.build != own);
        } else if !self.former.contains(&named) {
            self.former.insert(0, named);
            self.former.truncate(KEPT);
        }
    }

    /// Notes that a build has disagreed after this start.
    pub fn note_refusal(&mut self, start: BuildStart, reason: &str) {
        self.refused.retain(|(other, _)| other.build != start.build);
        self.refused.insert(0, (start, reason.into()));
        self.refused.truncate(KEPT);
    }

    /// Whether an operator has allowed this start to take over with other logic.
    pub fn may_change_logic(&self, start: BuildStart) -> bool {
        self.hotfix == Some(start.build) || Some(start.since) <= self.accepted_at
    }

    /// Whether this build may have been allowed other logic than the one before it. Only the last
    /// hotfix is remembered, so that goes for every former build too.
    pub fn may_differ(&self, build: Build) -> bool {
        self.hotfix == Some(build) || self.former.contains(&build)
    }

    /// Only what an operator has allowed.
    pub(super) fn permissions(&self) -> KnownBuilds {
        KnownBuilds { hotfix: self.hotfix, accepted_at: self.accepted_at, ..Default::default() }
    }

    /// Why a build may not take over. A former one may, and so may one that is about to be compared on
    /// the same events again.
    pub fn refusal_of(&self, start: BuildStart) -> Option<&str> {
        let (earlier, reason) =
            self.refused.iter().find(|(other, _)| other.build == start.build)?;
        let stands = earlier.version == start.version && earlier.since < start.since;
        (stands && !self.former.contains(&start.build)).then_some(reason)
    }

    /// Whether a former build has tried to come back to this version, and disagreed with its successor.
    pub fn awaits_rollback(&self, version: u32) -> bool {
        let mut starts = self.refused.iter().map(|(start, _)| start);
        starts.any(|start| start.version == version && self.former.contains(&start.build))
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

    /// Lets this build take over though its logic differs, and no earlier hotfix any more.
    pub async fn allow_hotfix(&self, build: Build) -> Result<()> {
        let allow = |builds: &mut KnownBuilds| {
            builds.hotfix = Some(build);
            builds.refused.retain(|(start, _)| start.build == build);
        };
        self.update_builds(allow).await.map(drop)
    }

    /// Lets any build take over that starts from the `newest` checkpoint, or an earlier one.
    pub(super) async fn allow_any_build(&self, newest: Epoch) -> Result<()> {
        let allow = |builds: &mut KnownBuilds| {
            (builds.hotfix, builds.accepted_at) = (None, Some(newest));
            builds.refused.clear();
        };
        self.update_builds(allow).await.map(drop)
    }
}
