//! What a ledger hands on, so that its successor refuses a build with other logic as it would itself.

use std::collections::BTreeSet;

use ledgerline_protocol::Build;
use serde::{Deserialize, Serialize};

use super::samples::{Conduct, INHERITED, Sample};
use super::{CheckpointStore, KnownBuilds, Result};

/// All nodes' samples with their conduct, and the changes of logic that an operator has allowed.
#[derive(Default, Serialize, Deserialize)]
pub struct Evidence {
    /// One for each build and version. Those of the latest members come first.
    trials: Vec<(Conduct, Vec<Sample>)>,
    builds: KnownBuilds,
}

impl Evidence {
    fn add(&mut self, conduct: Conduct, samples: Vec<Sample>) {
        let author = |conduct: &Conduct| (conduct.build, conduct.version);
        let known = self.trials.iter_mut().find(|(known, _)| author(known) == author(&conduct));
        let Some((known, kept)) = known else {
            self.trials.push((conduct, samples));
            return;
        };
        known.digests.extend(conduct.digests);
        // A shard's replicas keep the same samples.
        let name = |sample: &Sample| {
            (sample.stream.0, sample.number, sample.epoch, sample.position, sample.rows.is_some())
        };
        let names = BTreeSet::from_iter(kept.iter().map(name));
        kept.extend(samples.into_iter().filter(|sample| !names.contains(&name(sample))));
    }
}

impl CheckpointStore {
    /// What this ledger would hand on now.
    pub async fn evidence(&self) -> Result<Evidence> {
        let mut evidence = Evidence { trials: Vec::new(), builds: self.known_builds().await? };
        for node in self.samplers().await? {
            if let Some(conduct) = self.conduct_of(&node).await? {
                evidence.add(conduct, self.samples_of(&node).await?);
            }
        }
        Ok(evidence)
    }

    /// Gives a ledger that is being created its predecessor's evidence of this `version`: that of the
    /// `named` build, or the latest if the predecessor had not named one yet.
    pub async fn inherit(
        &self,
        evidence: Evidence,
        version: u32,
        named: Option<Build>,
    ) -> Result<()> {
        let counts = |conduct: &Conduct| {
            conduct.version == version && named.is_none_or(|named| named.0 == conduct.build)
        };
        let Some((conduct, samples)) = evidence.trials.iter().find(|trial| counts(&trial.0)) else {
            return Ok(());
        };
        self.update_builds(|builds| *builds = evidence.builds.permissions()).await?;
        self.save_samples(INHERITED, samples).await?;
        self.save_conduct(INHERITED, conduct).await
    }
}
