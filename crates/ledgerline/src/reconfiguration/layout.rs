//! `layout apply`: working out the configuration that a file asks for.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use ledgerline_checkpoints::{CheckpointStore, Manifest};
use ledgerline_config::Config;
use ledgerline_config::identity::{Identity, Member};
use ledgerline_kafka_connector as kafka;
use ledgerline_protocol::Layout;
use ledgerline_registry::{Derivation, derive_layout, withdrawals};
use ledgerline_runtime::log::order;

use super::{Reconfiguration, proposal};
use crate::Application;

const OUTDATED: &str = "and `--balance` does not undo a change. Use the ledger's current file. To \
    take this one, first run `layout apply` without `--balance`";

/// What a command takes from its file. The ledger keeps all else.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Change {
    /// Everything, unless that turns a change feed off.
    All,
    /// Everything.
    AllAcceptingLoss,
    /// The nodes and lanes, with the partitions dealt out anew. The file must not be outdated.
    Balance,
    /// The nodes and lanes.
    Nodes,
    /// The change feed.
    Feed,
    /// The feeds that are off.
    MissingFeeds,
}

impl Change {
    /// That of `serve` and `local up`, which turn a feed off only if `--change-feed` names these tables.
    pub(crate) fn of_feed(named: &[String]) -> Change {
        if named.is_empty() { Change::MissingFeeds } else { Change::Feed }
    }

    async fn derive(
        self,
        application: &Arc<Application>,
        config: &Config,
        running: &Identity,
    ) -> Result<Identity> {
        let (kept, listed) = (&running.configuration, running.configuration.with_members(config));
        let (derivation, configuration) = match self {
            Change::All | Change::AllAcceptingLoss | Change::Balance => {
                (Derivation::File(&running.layout), listed)
            }
            Change::Nodes => (Derivation::Nodes(&running.layout), listed),
            Change::Feed => (Derivation::Feed(&running.layout), kept.clone()),
            Change::MissingFeeds => (Derivation::MissingFeeds(&running.layout), kept.clone()),
        };
        let version = running.version_in(application)?;
        let layout = derive_layout(config, (application, version), derivation).await?;
        Ok(Identity { layout, configuration, ..running.clone() })
    }

    /// Whether it would give the ledger another layout.
    pub(crate) async fn is_due(
        self,
        application: &Arc<Application>,
        config: &Config,
    ) -> Result<bool> {
        if self == Change::MissingFeeds && config.change_feed.tables.is_empty() {
            return Ok(false);
        }
        let running = Reconfiguration::open(application, config).await?.running;
        Ok(self.derive(application, config, &running).await?.layout != running.layout)
    }
}

/// Gives the ledger the shards, replicas, lanes and nodes that `config` lists, and returns once they
/// serve. If it `balances`, it also deals the source partitions out by their recent load.
/// `progress` is told what it waits for. Returns whether there was anything to change. It turns no
/// change feed off.
pub async fn apply_layout(
    application: &Arc<Application>,
    config: &Config,
    balances: bool,
    progress: impl FnMut(&str),
) -> Result<bool> {
    let change = if balances { Change::Balance } else { Change::All };
    apply_change(application, config, change, progress).await
}

/// As [`apply_layout`], for a part of the file.
pub(crate) async fn apply_change(
    application: &Arc<Application>,
    config: &Config,
    change: Change,
    mut progress: impl FnMut(&str),
) -> Result<bool> {
    let reconfiguration = Reconfiguration::open(application, config).await?;
    let Reconfiguration { checkpoint_store: store, running, .. } = &reconfiguration;
    let (version, balances) = (running.version_in(application)?, change == Change::Balance);
    let takes_all = matches!(change, Change::All | Change::AllAcceptingLoss);
    let pending = store.proposal_after(running.configuration.number).await?;
    // Schemas that an earlier release has compiled are compiled again, unless a resumed proposal keeps them.
    let mut kept = running.clone();
    kept.layout.schemas.retain(|schema| {
        !takes_all
            || !schema.target.schema.is_outdated()
            || pending.as_ref().is_some_and(|next| next.identity.layout.schemas.contains(schema))
    });
    let mut next = change.derive(application, config, &kept).await?;
    next.configure(config).check_zones()?;
    // A proposal is resumed whole or not at all. No part of it goes into a new one.
    if let Some(pending) = pending {
        // The release that made the proposal chose this, and not the operator.
        next.layout.deals_timers = pending.identity.layout.deals_timers;
        if balances {
            // A command that is repeated would measure other numbers than its proposal has.
            next.layout.moved.clone_from(&pending.identity.layout.moved);
        }
        if store.verdict(pending.configuration()).await?.is_none() {
            check_newcomers(running, &pending.identity, &next)?;
        }
        let wanted = proposal(next, version);
        return reconfiguration.carry_out_as(pending, &wanted, progress).await.map(|()| true);
    }
    let topics = |Layout { outputs, routes, schemas, .. }: Layout| (outputs, routes, schemas);
    ensure!(
        !balances || topics(next.layout.clone()) == topics(running.layout.clone()),
        "this file has other [streams], [schemas] or [change_feed] than the ledger, {OUTDATED}"
    );
    let withdrawn = withdrawals(version, &running.layout, &next.layout).join(", and ");
    if takes_all {
        crate::inherited::check((config, store), (version, &running.layout), &withdrawn).await?;
    }
    let takes_nodes = !matches!(change, Change::Feed | Change::MissingFeeds);
    if takes_nodes && !describes(config, version, running) {
        ensure!(
            config.is_cluster(),
            "an embedded ledger's layout cannot be changed, apart from its change feed, streams and schemas"
        );
        ensure!(
            withdrawn.is_empty(),
            "this file changes the nodes or lanes, but may be outdated, as it also {withdrawn}. Give \
             it the ledger's [streams], [schemas] and [change_feed]. If you mean both changes, apply \
             one after the other"
        );
        let history = store.all_identities().await?;
        let mut earlier =
            history.iter().filter(|it| it.configuration.number < running.configuration.number);
        ensure!(
            !balances || !earlier.any(|it| describes(config, version, it)),
            "this file describes an earlier layout of the ledger, {OUTDATED}"
        );
        next.configuration.note_former_addresses(&running.configuration, &history);
    }
    if change == Change::All {
        check_feeds_stay(version, &running.layout, &next.layout)?;
    }
    if balances {
        next.layout = balance(store, next.layout, &mut progress).await?;
    }
    if next.layout == running.layout && next.configuration.has_members_of(&running.configuration) {
        return reconfiguration.find_nothing_to_do().await;
    }
    if !withdrawn.is_empty() {
        progress(&format!("with this change, the ledger {withdrawn}"));
    }
    check_addresses(&running.configure(config), &next.configure(config))?;
    if next.layout.lanes > running.layout.lanes_ever() {
        progress("creating the new lanes");
        order::add_lanes(config, store, running, &next.layout).await?;
        if let Some(brokers) = &config.kafka {
            kafka::patiently(|| kafka::prepare_lanes(brokers, version, &next)).await?;
        }
    }
    if let Some(brokers) = &config.kafka
        && next.layout.outputs.len() > running.layout.outputs.len()
    {
        let prepare = || kafka::prepare_next(brokers, (version, &next.layout), running, store);
        next.kafka = Some(kafka::patiently(prepare).await?.identity);
    }
    reconfiguration.carry_out(proposal(next, version), progress).await.map(|()| true)
}

/// A feed that is turned on again lacks the changes in between, and nothing can publish them later.
fn check_feeds_stay(version: &Application, running: &Layout, next: &Layout) -> Result<()> {
    let dropped = version.tables().iter().filter(|table| next.feed_of(table.id()).is_none());
    let dropped = dropped.filter_map(|table| running.feed_of(table.id()));
    let topics = Vec::from_iter(dropped.map(|feed| format!("`{}`", feed.name)));
    ensure!(
        topics.is_empty(),
        "nothing was changed, because this file would turn off the change feed {}, whose readers \
         would miss all later changes. Check its `tables` under [change_feed]. To go ahead, pass \
         --accept-data-loss",
        topics.join(" and ")
    );
    Ok(())
}

/// Whether the file has this configuration's nodes and lanes, whatever topics either has.
fn describes(config: &Config, version: &Application, identity: &Identity) -> bool {
    let Identity { layout, configuration, .. } = identity;
    let shape = |of: &Layout| (of.shards, of.replicas, of.lanes, of.lent_epochs);
    shape(&config.layout(version)) == shape(layout)
        && configuration.with_members(config).has_members_of(configuration)
}

/// Nodes whose files do not list a new node will look for it where the proposal says.
fn check_newcomers(running: &Identity, pending: &Identity, wanted: &Identity) -> Result<()> {
    for Member { name, mesh, http, .. } in &pending.configuration.members {
        let is_new = running.configuration.id_of(name).is_none();
        let listed = wanted.configuration.member(name);
        ensure!(
            !is_new || listed.is_none_or(|it| (&it.mesh, &it.http) == (mesh, http)),
            "another reconfiguration is under way, which has `{name}` at other addresses than this \
             file. End it with `layout cancel`, and run this command again"
        );
    }
    Ok(())
}

/// Old and new nodes run side by side for a while, so no two of them can share an address.
fn check_addresses(old: &Config, new: &Config) -> Result<()> {
    for node in &new.nodes {
        let mut others = old.nodes.iter().chain(&new.nodes).filter(|it| it.name != node.name);
        if let Some(other) = others.find(|it| it.mesh == node.mesh || it.http == node.http) {
            bail!("`{}` has an address of `{}`; give it its own", node.name, other.name);
        }
    }
    Ok(())
}

/// Deals the partitions out by the events between the oldest and the newest kept checkpoint, if
/// that relieves the busiest shard by a tenth.
async fn balance(
    store: &CheckpointStore,
    layout: Layout,
    progress: &mut impl FnMut(&str),
) -> Result<Layout> {
    let counts = |manifest: Manifest| {
        let sources = manifest.checkpoint.lanes.into_iter().flat_map(|lane| lane.sources);
        sources.map(|source| (source.partition, source.results))
    };
    let kept = store.checkpoints().await?;
    let mut events = BTreeMap::from_iter(counts(store.newest_manifest().await?));
    for epoch in kept {
        match store.manifest(epoch).await {
            Err(error) if error.is_missing() => continue,
            oldest => counts(oldest?).for_each(|(partition, count)| {
                events.entry(partition).and_modify(|it| *it = it.saturating_sub(count));
            }),
        }
        break;
    }
    let balanced = layout.clone().balanced(&events);
    let [all, before, after] =
        [events.values().sum(), layout.busiest_share(&events), balanced.busiest_share(&events)];
    progress(&format!(
        "of the last {all} events from Kafka, the busiest shard would take {after} if they were \
             balanced, and otherwise {before}"
    ));
    Ok(if after < before - before / 10 { balanced } else { layout })
}
