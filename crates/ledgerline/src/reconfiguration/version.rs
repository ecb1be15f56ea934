//! `version activate`: checking a version, and proposing it.
//!
//! The checks run in this process, so every node must run this very build. They run again whenever
//! the command is repeated before the approval, since the ledger and the build may have changed.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ledgerline_checkpoints::{Checked, Proposal, Verdict};
use ledgerline_config::Config;
use ledgerline_config::identity::Identity;
use ledgerline_kafka_connector::{self as kafka, Start};
use ledgerline_protocol::Build;
use ledgerline_registry::{Derivation, derive_layout};
use ledgerline_release::Format;
use ledgerline_runtime::{defaults, poison};

use super::{
    REFUSED, Reconfiguration, USUAL_INDEX_PAUSE, in_the_way, indexes, is_same_change, proposal,
};
use crate::Application;

/// What [`activate_version`] is asked for.
#[derive(Clone, Debug, Default)]
pub struct Activation {
    /// By default, the newest that the application holds.
    pub version: Option<u32>,
    /// It is required if the source of a stream that the version adds holds records.
    pub start: Option<Start>,
    /// Streams whose kept samples the version may reject.
    pub accept_rejections_in: Vec<String>,
    /// How long a trial of building its new indexes may take. By default, [`USUAL_INDEX_PAUSE`].
    pub max_index_pause: Option<Duration>,
}

/// Switches the ledger to a later version that `application` holds, and returns that version's
/// number once the nodes serve it; `None` if they ran it already. Every node must run this process's
/// executable.
pub async fn activate_version(
    application: &Arc<Application>,
    config: &Config,
    activation: Activation,
    mut progress: impl FnMut(&str),
) -> Result<Option<u32>> {
    application.check_overflow()?;
    let reconfiguration = Reconfiguration::open(application, config).await?;
    let Reconfiguration { checkpoint_store: store, running, .. } = &reconfiguration;
    let (current, number) = (running.version_in(application)?, running.configuration.number);
    let version = activation.version.unwrap_or(application.version());
    if version == current.version() {
        ensure!(
            version != application.version() || application.sql() == current.sql(),
            "another version {version} has just been deployed; look at it, and run this command again"
        );
        activation.check_start(store.checked_for(number).await?)?;
        return reconfiguration.find_nothing_to_do().await.map(|_| None);
    }
    ensure!(
        version > current.version(),
        "the ledger runs version {}, whose rows version {version} may not be able to read; release \
         the old logic as a new version instead",
        current.version()
    );
    let next = application.versions().find(|held| held.version() == version);
    let next = next.with_context(|| format!("this binary does not hold version {version}"))?;

    let pending = store.proposal_after(number).await?;
    let mut is_approved = false;
    if let Some(pending) = &pending {
        ensure!(pending.identity.is_of(next), in_the_way(pending));
        is_approved = store.verdict(pending.configuration()).await? == Some(Verdict::Approved);
    }
    let proposal = match pending {
        Some(approved) if is_approved => approved,
        pending => {
            let versions = (application, current, next);
            reconfiguration.propose_version(versions, &activation, pending, &mut progress).await?
        }
    };
    activation.check_start(proposal.checked)?;
    reconfiguration.see_through(&proposal, &mut progress).await?;
    reconfiguration.check_indexes_built().await?;
    let has_compared = proposal.identity.configuration.rows_compared.is_some();
    reconfiguration.end_comparing(has_compared, progress).await;
    Ok(Some(version))
}

impl Activation {
    fn skips_records(&self) -> Option<bool> {
        self.start.map(|start| start == Start::Latest)
    }

    /// Fails if an activation that is past changing was asked to start elsewhere.
    fn check_start(&self, settled: Option<Checked>) -> Result<()> {
        let settled = settled.and_then(|checked| checked.skips_records);
        let Some((asked, settled)) = self.skips_records().zip(settled) else { return Ok(()) };
        ensure!(
            asked == settled,
            "this version was approved with `--start {}`, which can no longer be changed",
            if settled { "latest" } else { "earliest" }
        );
        Ok(())
    }
}

impl Reconfiguration<'_> {
    /// Checks the `next` version, and returns its stored proposal. One that is `pending` is replaced,
    /// unless it was made by this build for the same start.
    async fn propose_version(
        &self,
        (application, current, next): (&Arc<Application>, &Arc<Application>, &Arc<Application>),
        activation: &Activation,
        pending: Option<Proposal>,
        progress: &mut impl FnMut(&str),
    ) -> Result<Proposal> {
        let (store, build) = (&self.checkpoint_store, poison::build().await?);
        self.check_nodes_hold(next, Build(build)).await?;
        if next.sql().is_some() {
            self.config.check_memory(next.tables().len()).context(REFUSED)?;
        }
        let rows_compared = self.compare_rows((current, next), progress).await?;
        self.try_samples((current, next), &activation.accept_rejections_in, progress).await?;
        let indexes = indexes::added_indexes(current, next);
        let longest_pause = activation.max_index_pause.unwrap_or(USUAL_INDEX_PAUSE);
        self.try_indexes((next, &indexes), longest_pause, progress).await?;

        let mut identity = self.identity_with(application, (current, next)).await?;
        identity.configuration.rows_compared = rows_compared;
        let earlier_choice = pending.as_ref().and_then(|pending| pending.checked?.skips_records);
        let skips_records = activation.skips_records().or(earlier_choice);
        // No other build could mend a text that has begun to run.
        let tries_timers = next.sql().is_some()
            && current.has_timers()
            && store.recorded_format().await? >= Format::NINTH;
        let checked = Some(Checked { build, skips_records, tries_timers });
        let mut wanted = Proposal { indexes, checked, ..proposal(identity, next) };
        if let Some(brokers) = &self.config.kafka {
            let layout = &wanted.identity.layout;
            let prepare = || kafka::prepare_next(brokers, (next, layout), &self.running, store);
            let (prepared, exported) = (kafka::patiently(prepare).await?, Default::default());
            let starts = || prepared.starts_at(brokers, next, activation.start, &exported, store);
            wanted.starts = match &pending {
                // Producers may have begun to write since that choice was first made.
                Some(pending) if skips_records == earlier_choice => pending.starts.clone(),
                _ => kafka::patiently(starts).await?,
            };
            wanted.identity.kafka = Some(prepared.identity);
        }

        if let Some(pending) = pending.filter(|pending| pending.checked != wanted.checked) {
            ensure!(
                store.decide(pending.configuration(), Verdict::Cancelled).await?
                    == Verdict::Cancelled,
                "another command has just had this version approved; run this one again"
            );
        }
        let stored = store.propose(self.running.configuration.number, wanted.clone()).await?;
        ensure!(is_same_change(&stored, &wanted), in_the_way(&stored));
        defaults::record(store, next).await?;
        Ok(stored)
    }

    /// The running identity, with the `next` version in place of the `current` one.
    async fn identity_with(
        &self,
        application: &Application,
        (current, next): (&Arc<Application>, &Arc<Application>),
    ) -> Result<Identity> {
        let Reconfiguration { config, running, .. } = self;
        let derivation = Derivation::Version(&running.layout, current);
        let layout = derive_layout(config, (application, next), derivation).await?;
        let configuration = running.configuration.with_version(next);
        Ok(Identity { fingerprint: next.fingerprint(), layout, configuration, ..running.clone() })
    }

    async fn check_nodes_hold(&self, next: &Application, build: Build) -> Result<()> {
        let (version, mut lacking) = (next.version(), String::new());
        for (name, status) in self.survey(&self.running).await {
            let lack = match status {
                // Nodes get a version in SQL from the proposal.
                Ok(status) if next.sql().is_none() && !status.versions.contains(&version) => {
                    format!("holds only {:?}", status.versions)
                }
                // A node that has no replica just now is asked again before the approval.
                Ok(status) => match status.engine.filter(|node| node.build != build.to_string()) {
                    Some(node) => format!("runs another build, {}", node.build),
                    None => continue,
                },
                Err(problem) => problem,
            };
            lacking += &format!("\n  {name} {lack}");
        }
        ensure!(
            lacking.is_empty(),
            "this command checks version {version} in its own executable, build {build}. First run \
             that on every node:{lacking}"
        );
        Ok(())
    }
}
