//! Reconfiguration: changing a running ledger's layout, version or topics.
//!
//! A reconfiguration is proposed in the checkpoint store, approved there once every node that will
//! have a part is ready for it, and then finished by the nodes alone. The caller holds no state, so
//! calling again resumes a reconfiguration that was interrupted.

mod indexes;
mod layout;
mod readiness;
mod rounds;
mod rows;
mod samples;
mod version;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use ledgerline_checkpoints::{CheckpointStore, Proposal, Verdict};
use ledgerline_config::identity::Identity;
use ledgerline_config::security::{RenewedClient, Role};
use ledgerline_config::{Config, NodeConfig};
use ledgerline_kafka_connector as kafka;
pub use ledgerline_kafka_connector::Start;
use ledgerline_kafka_connector::{NewTopics, TopicNames};
use ledgerline_protocol::{Build, Epoch, StreamTopic};
use ledgerline_runtime::status::{Phase, Status, accepted, addressed_to};
use tokio::time::sleep;

pub use self::indexes::USUAL_INDEX_PAUSE;
pub use self::layout::apply_layout;
pub(crate) use self::layout::{Change, apply_change};
use self::readiness::{Surveyed, lack_of, waits_among};
use self::rounds::{SHORT_ROUND, are_enough};
pub use self::version::{Activation, activate_version};
use crate::{Application, snapshot};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const QUICK_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Each poll has every node ask the checkpoint store, from which they are loading. So while they
/// load, polls are this share of the time so far apart.
const LOADING_POLL_PARTS: u32 = 20;
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(2);
const NODE_PATIENCE: Duration = Duration::from_secs(2);
const SWITCH_PATIENCE: Duration = Duration::from_secs(120);
const REFUSED: &str = "nothing is activated, and the ledger stays as it was";
/// The nodes notice a lost topic within a few seconds.
const LOSS_PATIENCE: Duration = Duration::from_secs(20);
const LOSS_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Switches the ledger to new topics in place of those of `topics` that are lost, and returns once a
/// complete checkpoint says so. No node has anything to load first, so one replica of each shard
/// is enough.
pub async fn replace_topics(
    application: &Arc<Application>,
    config: &Config,
    topics: &[StreamTopic],
) -> Result<()> {
    let brokers = config.kafka.as_ref().context("this ledger has no topics in Kafka")?;
    let mut waiting_since = None;
    loop {
        let reconfiguration = Reconfiguration::open(application, config).await?;
        let Reconfiguration { checkpoint_store, running, .. } = &reconfiguration;
        let (number, version) = (running.configuration.number, running.version_in(application)?);
        if let Some(pending) = checkpoint_store.proposal_after(number).await? {
            let verdict = checkpoint_store.verdict(pending.configuration()).await?;
            if verdict.is_none() && pending.replacements.is_empty() {
                return Err(in_the_way(&pending));
            }
            // An earlier call was interrupted. Unless it got its approval, what it found is stale.
            let verdict = checkpoint_store.decide(pending.configuration(), Verdict::Cancelled);
            if verdict.await? == Verdict::Approved {
                reconfiguration.see_switch_through().await?;
            }
            continue;
        }
        // This shows that the ledger runs, and brings the list of its partitions up to date.
        snapshot::take_checkpoint(running, config).await?;
        let prepare = || NewTopics::prepare(brokers, version, running, checkpoint_store, topics);
        let new = kafka::patiently(prepare).await?;
        if new.replacements.is_empty() {
            return Ok(());
        }
        let names = TopicNames::new(brokers, version, &running.layout);
        let replaced = new.replacements.iter().map(|it| names.of(it.topic));
        if let Some(name) = reconfiguration.find_not_reported_lost(replaced.collect()).await {
            ensure!(
                waiting_since.get_or_insert_with(Instant::now).elapsed() < LOSS_PATIENCE,
                "no node says that topic `{name}` is lost, so it is not replaced. Check that \
                 `brokers` under [kafka] is what the nodes have, and that they reach Kafka. To move \
                 to another Kafka cluster, first restart them with its brokers"
            );
            sleep(LOSS_POLL_INTERVAL).await;
            continue;
        }
        let replacements = new.replacements.clone();
        let wanted = Proposal { replacements, ..proposal(new.identity.clone(), version) };
        let stored = checkpoint_store.propose(number, wanted).await?;
        if (&stored.replacements, &stored.identity.kafka)
            == (&new.replacements, &new.identity.kafka)
        {
            new.delete_strays().await?;
            checkpoint_store.decide(stored.configuration(), Verdict::Approved).await?;
        }
    }
}

/// Cancels the reconfiguration that is being prepared, and describes it; `None` if there is none.
pub async fn cancel(application: &Arc<Application>, config: &Config) -> Result<Option<String>> {
    let reconfiguration = Reconfiguration::open(application, config).await?;
    let Some(proposal) = reconfiguration
        .checkpoint_store
        .proposal_after(reconfiguration.running.configuration.number)
        .await?
    else {
        return Ok(None);
    };
    let described = describe(&proposal.identity);
    ensure!(
        reconfiguration
            .checkpoint_store
            .decide(proposal.configuration(), Verdict::Cancelled)
            .await?
            == Verdict::Cancelled,
        "the reconfiguration to {described} is approved, and can no longer be cancelled. Keep its nodes \
         running until they have finished it, and then make another reconfiguration"
    );
    reconfiguration.survey(&proposal.identity).await;
    Ok(Some(described))
}

pub(crate) fn proposal(identity: Identity, version: &Application) -> Proposal {
    let tables = version.tables().iter().map(|table| table.name().to_owned()).collect();
    Proposal {
        identity,
        tables,
        expiring: version.expiring_tables().collect(),
        starts: Vec::new(),
        replacements: Vec::new(),
        indexes: Vec::new(),
        checked: None,
    }
}

fn describe(Identity { layout, configuration, .. }: &Identity) -> String {
    let counted = |count: u16, noun| format!("{count} {noun}{}", if count == 1 { "" } else { "s" });
    let shards = counted(layout.shards, "shard");
    let feeds = layout.live_outputs().filter(|output| output.id.table().is_some());
    let feeds = String::from_iter(feeds.map(|feed| format!(" and {}", feed.name)));
    format!(
        "version {} on {shards} of {}, with {}{feeds}",
        configuration.version,
        counted(layout.replicas.into(), "replica"),
        counted(layout.lanes, "lane")
    )
}

struct Reconfiguration<'a> {
    config: &'a Config,
    checkpoint_store: CheckpointStore,
    running: Identity,
    client: RenewedClient,
}

impl<'a> Reconfiguration<'a> {
    async fn open(application: &Application, config: &'a Config) -> Result<Reconfiguration<'a>> {
        let checkpoint_store = CheckpointStore::open(&config.checkpoints)?.for_a_long_command();
        let running = checkpoint_store.current_identity().await?;
        running.check(application, config)?;
        running.check_not_ended()?;
        let client = RenewedClient::new(config.security.clone(), Role::Admin);
        client.current()?;
        Ok(Reconfiguration { config, checkpoint_store, running, client })
    }

    fn post(&self, url: String) -> Result<reqwest::RequestBuilder> {
        let request = self.client.current()?.post(url).timeout(NODE_PATIENCE);
        Ok(request.headers(addressed_to(self.running.ledger)))
    }

    /// Reports that nothing needs changing, or fails if a reconfiguration to something else is in
    /// progress.
    async fn find_nothing_to_do(&self) -> Result<bool> {
        match self.checkpoint_store.proposal_after(self.running.configuration.number).await? {
            Some(other) => Err(in_the_way(&other)),
            None => Ok(false),
        }
    }

    /// Returns once the approved successor of the running configuration has begun.
    async fn see_switch_through(&self) -> Result<()> {
        let (number, began_at) = (self.running.configuration.number, Instant::now());
        while self.checkpoint_store.newest_manifest().await?.configuration == number {
            ensure!(
                began_at.elapsed() < SWITCH_PATIENCE,
                "the change is approved, and the nodes will make it once every shard has a replica \
                 that runs. See `status`, and then run this command again"
            );
            tokio::join!(self.survey(&self.running), sleep(POLL_INTERVAL));
        }
        Ok(())
    }

    /// This command may be looking at another Kafka cluster than the nodes are.
    async fn find_not_reported_lost<'n>(&self, mut topics: Vec<&'n str>) -> Option<&'n str> {
        let statuses = self.survey(&self.running).await.into_iter().flat_map(|(_, it)| it);
        for alert in statuses.flat_map(|status| status.alerts) {
            topics.retain(|&name| alert.kind != "topic_lost" || alert.subject != name);
        }
        topics.pop()
    }

    /// The id that another registry has given a schema may mean another schema to consumers.
    async fn check_registry(&self, next: &Identity) -> Result<()> {
        let ids = |of: &Identity| {
            BTreeSet::from_iter(
                of.layout.schemas.iter().map(|own| (own.topic, own.target.id, own.origin)),
            )
        };
        if ids(next).is_subset(&ids(&self.running)) {
            return Ok(());
        }
        let record = self.checkpoint_store.settings().await?;
        let Some(url) = record.and_then(|record| record.current.schema_registry) else {
            return Ok(());
        };
        ensure!(
            self.config.ledger_settings().schema_registry.as_ref() == Some(&url),
            "this file changes [schemas], but the ledger's [schema_registry] is {url}. Use the \
             ledger's current file, or first run `settings apply`"
        );
        Ok(())
    }

    async fn carry_out(&self, wanted: Proposal, progress: impl FnMut(&str)) -> Result<()> {
        self.check_registry(&wanted.identity).await?;
        let proposal = self
            .checkpoint_store
            .propose(self.running.configuration.number, wanted.clone())
            .await?;
        self.carry_out_as(proposal, &wanted, progress).await
    }

    /// Sees the stored `proposal` through, if it is the reconfiguration that is wanted.
    async fn carry_out_as(
        &self,
        proposal: Proposal,
        wanted: &Proposal,
        progress: impl FnMut(&str),
    ) -> Result<()> {
        ensure!(is_same_change(&proposal, wanted), in_the_way(&proposal));
        self.see_through(&proposal, progress).await
    }

    /// Approves a stored proposal once its nodes are ready, and returns once they serve it.
    async fn see_through(&self, proposal: &Proposal, mut progress: impl FnMut(&str)) -> Result<()> {
        let next = &proposal.identity;
        progress(&format!("changing from {} to {}", describe(&self.running), describe(next)));
        self.prepare(next, &mut progress).await?;
        if self.checkpoint_store.verdict(proposal.configuration()).await?.is_none() {
            self.check_builds(proposal).await?;
            self.check_that_the_time_is_kept(next).await?;
        }
        ensure!(
            self.checkpoint_store.decide(proposal.configuration(), Verdict::Approved).await?
                == Verdict::Approved,
            "the reconfiguration was cancelled, and the ledger stays as it was"
        );
        progress("approved; the nodes finish the reconfiguration even if this command ends");
        let has_switched =
            |status: &Status| match status.configuration >= Some(next.configuration.number) {
                true if status.phase == Phase::Serving => None,
                true => Some(status.phase.to_string()),
                false => Some("switching".into()),
            };
        loop {
            let (_, waits) =
                tokio::join!(self.survey(&self.running), self.waits(next, has_switched));
            let Some(waits) = waits else { return Ok(()) };
            // The later configuration may have no part for a node that this one waits for.
            if self.has_approved_successor(next).await.unwrap_or(false) {
                progress("the switch is made, and a later reconfiguration has followed it");
                return Ok(());
            }
            progress(&waits);
            sleep(POLL_INTERVAL).await;
        }
    }

    /// New nodes that meet no old one believe the clocks, and so would fire the timers that are held back.
    async fn check_that_the_time_is_kept(&self, next: &Identity) -> Result<()> {
        let (mut doubt, mut is_kept) = (None, false);
        for (name, status) in self.survey(&self.running).await {
            let Ok(status) = status else { continue };
            is_kept |= next.configuration.id_of(&name).is_some();
            let mut alerts = status.alerts.into_iter();
            doubt =
                doubt.or(alerts.find(|it| ["time_held_back", "timers_held"].contains(&&*it.kind)));
        }
        match doubt.filter(|_| !is_kept) {
            None => Ok(()),
            Some(alert) => bail!(
                "this change keeps none of the nodes that know the time, and {}. The ledger stays as \
                 it was; run this command again afterwards",
                alert.message
            ),
        }
    }

    /// Refuses a configuration in which no one build would run in every shard, and a version that
    /// some node would run in another build than was checked.
    async fn check_builds(
        &self,
        Proposal { identity: next, checked, .. }: &Proposal,
    ) -> Result<()> {
        let build_in = |status: Result<Status, _>| status.ok()?.preparation?.build;
        let surveyed = self.survey(next).await.into_iter();
        let builds = Vec::from_iter(surveyed.map(|(name, status)| (name, build_in(status))));
        let checked = checked.map(|checked| Build(checked.build).to_string());
        for (name, build) in &builds {
            ensure!(
                build.as_ref().zip(checked.as_ref()).is_none_or(|(runs, checked)| runs == checked),
                "{REFUSED}: {name} now runs another build than this command has checked. Run one \
                 build on every node, and repeat the command with that"
            );
        }
        let mut shards_of = BTreeMap::<String, BTreeSet<_>>::new();
        for (name, build) in builds {
            // A node that has gone since it was ready may return with any build.
            let Some(build) = build else { return Ok(()) };
            shards_of
                .entry(build)
                .or_default()
                .extend(next.configuration.id_of(&name).map(|it| it.shard));
        }
        ensure!(
            shards_of.values().any(|shards| shards.len() == usize::from(next.layout.shards)),
            "no one build would run in every shard, so events would wait. The ledger stays as it was. \
             Start every node from the same file, and run this command again"
        );
        Ok(())
    }

    async fn has_approved_successor(&self, identity: &Identity) -> Result<bool> {
        let store = &self.checkpoint_store;
        let Some(later) = store.proposal_after(identity.configuration.number).await? else {
            return Ok(false);
        };
        Ok(store.verdict(later.configuration()).await? == Some(Verdict::Approved))
    }

    /// Returns once the next configuration's nodes are ready and close behind, or there is a
    /// verdict.
    async fn prepare(&self, next: &Identity, progress: &mut impl FnMut(&str)) -> Result<()> {
        let (mut rounds, mut begun_at) = (Vec::new(), None::<Instant>);
        let (mut previous, mut newest, proposed_at) = (Epoch(0), Epoch(0), Instant::now());
        while self.checkpoint_store.verdict(next.configuration.number).await?.is_none() {
            let lacks =
                |status: &Status| lack_of(status, next.configuration.number, (previous, newest));
            let statuses = self.survey(next).await;
            self.cancel_for_lack_of_room(next, &statuses).await?;
            if let Some(waits) = waits_among(statuses, lacks) {
                progress(&waits);
                let interval = match begun_at {
                    None => (proposed_at.elapsed() / LOADING_POLL_PARTS)
                        .clamp(POLL_INTERVAL, MAX_POLL_INTERVAL),
                    Some(at) if at.elapsed() < 2 * SHORT_ROUND => QUICK_POLL_INTERVAL,
                    Some(_) => POLL_INTERVAL,
                };
                sleep(interval).await;
                continue;
            }
            rounds.extend(begun_at.replace(Instant::now()).map(|at| at.elapsed()));
            if are_enough(&rounds) {
                break;
            }
            progress(&format!("taking checkpoint {}", rounds.len() + 1));
            let taken = snapshot::take_checkpoint(&self.running, self.config).await?;
            previous = std::mem::replace(&mut newest, taken);
        }
        Ok(())
    }

    /// Says which of a configuration's nodes still lack something, if any do.
    async fn waits(
        &self,
        configuration: &Identity,
        lack: impl Fn(&Status) -> Option<String>,
    ) -> Option<String> {
        waits_among(self.survey(configuration).await, lack)
    }

    /// Waiting would only keep every other node's disk full of rows that it may never need.
    async fn cancel_for_lack_of_room(&self, next: &Identity, statuses: &[Surveyed]) -> Result<()> {
        let number = next.configuration.number;
        let lack = |(name, status): &Surveyed| {
            let preparation = status.as_ref().ok()?.preparation.as_ref()?;
            let is_short = preparation.configuration == number && preparation.lacks_room;
            is_short.then(|| format!("{name}: {}", preparation.stage))
        };
        let lacks = Vec::from_iter(statuses.iter().filter_map(lack));
        if lacks.is_empty()
            || self.checkpoint_store.decide(number, Verdict::Cancelled).await? == Verdict::Approved
        {
            return Ok(());
        }
        self.survey(next).await;
        bail!(
            "the change does not fit and is cancelled, so the ledger stays as it was.\n{}",
            lacks.join("\n")
        )
    }

    /// Prompts a configuration's nodes to look at the checkpoint store, and returns what each says
    /// of itself.
    async fn survey(&self, configuration: &Identity) -> Vec<Surveyed> {
        let ask = async |NodeConfig { name, http, .. }| {
            let answer = async {
                let request =
                    self.post(format!("{}/v1/changes/look", self.config.security.url(&http)))?;
                let status: Status = accepted(request.send().await?)?.json().await?;
                ensure!(status.name == name, "`{}` answers there instead", status.name);
                Ok(status)
            };
            let silent = |error: anyhow::Error| {
                format!("does not answer at {http} ({}); start it", error.root_cause())
            };
            let status = answer.await.map_err(silent);
            (name, status)
        };
        join_all(configuration.configure(self.config).nodes.into_iter().map(ask)).await
    }
}

fn is_same_change(stored: &Proposal, wanted: &Proposal) -> bool {
    let [first, second] =
        [stored, wanted].map(|Proposal { identity, replacements, checked, .. }| {
            (identity.fingerprint, &identity.layout, replacements, checked)
        });
    first == second && stored.identity.configuration.has_members_of(&wanted.identity.configuration)
}

fn in_the_way(other: &Proposal) -> anyhow::Error {
    if !other.replacements.is_empty() {
        return anyhow::anyhow!("`topics replace` is under way; run it again to finish it");
    }
    anyhow::anyhow!(
        "another reconfiguration is under way, to {}. Finish it by repeating its command, or end it with \
         `layout cancel` or `version cancel`",
        describe(&other.identity)
    )
}
