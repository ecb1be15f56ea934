//! Which executable may answer for the ledger.
//!
//! Two builds of one version may differ in their logic, so the order log names one at a time. A
//! build takes the name by putting a higher [`Claim`] into every lane, after which no other build's
//! receipts count there. It answers only once it has matched all the receipts before those claims.
//! So the last build that answered anything can always replay every answer.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Epoch;

/// A digest of an executable.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Build(pub u64);

impl fmt::Display for Build {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// A build's bid for the name. In each lane the highest so far stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Claim {
    /// Rises with each bid. It is 0 until a ledger has named a build.
    pub term: u64,
    /// The build that bids.
    pub build: Build,
}

impl Claim {
    /// Whether no build has bid yet.
    pub fn is_first(&self) -> bool {
        self.term == 0
    }

    /// A bid of `build` that beats this one.
    pub fn outbid_by(self, build: Build) -> Claim {
        Claim { term: self.term.saturating_add(1), build }
    }
}

/// What a replica's payloads follow from, beside the order log. It comes with each of its messages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Pedigree {
    /// Its build.
    pub build: Build,
    /// The checkpoint that it started from.
    pub since: Epoch,
}

/// How far a replica is from answering for the ledger.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    /// Its build lacks a replica of some shard. So it runs on the named build's payloads, and only
    /// compares its own. It must start again from a checkpoint to do more.
    Shadowing,
    /// It runs with its own build's replicas, and must match the receipts of other builds.
    #[default]
    Trying,
    /// Its lanes hold its build's claim, and it has matched all their receipts before that.
    Cleared,
    /// A replica of every shard has been cleared, so it appends batches and receipts.
    Named,
}

/// What a replica tells its peers about its build.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Candidacy {
    /// The highest claim that it knows some lane to hold.
    pub claim: Claim,
    /// Where it stands under that claim.
    pub standing: Standing,
    /// Whether it finds that the build of that claim cannot go on.
    pub wants_name: bool,
    /// Whether it knows of another build, and so tells of its progress often.
    pub is_contested: bool,
    /// Whether its node is about to stop, so that no build should count on it.
    pub is_leaving: bool,
    /// Its build is known to match every lane's receipts after the first of these epochs, up to
    /// the second.
    pub agreed: (Epoch, Epoch),
}
