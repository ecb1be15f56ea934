//! `layout apply`: working out the configuration that a file asks for.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use ledgerline_checkpoints::{CheckpointStore, Manifest};
use ledgerline_config::identity::{Identity, Member};
use ledgerline_config::{Config, check_topics};
use ledgerline_kafka_connector as kafka;
use ledgerline_protocol::Layout;
use ledgerline_runtime::log::order;

use super::{Reconfiguration, proposal};
use crate::Application;

/// Gives the ledger the shards, replicas, lanes and nodes that `config` lists, and returns once they
/// serve. If it `balances`, it also deals the source partitions out by their recent load.
/// `progress` is told what it waits for. Returns whether there was anything to change.
pub async fn apply_layout(
    application: &Arc<Application>,
    config: &Config,
    balances: bool,
    mut progress: impl FnMut(&str),
) -> Result<bool> {
    let reconfiguration = Reconfiguration::open(application, config).await?;
    let Reconfiguration { checkpoint_store: store, running, .. } = &reconfiguration;
    let version = running.version_in(application)?;
    let mut next = Identity {
        layout: config.layout(version).after(&running.layout),
        configuration: running.configuration.with_members(config),
        ..running.clone()
    };
    config.change_feed.check_tables(version)?;
    next.configure(config).check_zones()?;
    config.check_stream_names(application)?;
    check_topics((version, &next.layout), Some((version, &running.layout)))?;
    ledgerline_registry::settle_schemas(config, version, &mut next.layout).await?;
    // A proposal is resumed whole or not at all. No part of it goes into a new one.
    if let Some(pending) = store.proposal_after(running.configuration.number).await? {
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
    if !describes(config, version, running) {
        let mut fed = running.clone();
        fed.layout.outputs.clone_from(&next.layout.outputs);
        fed.layout.routes.clone_from(&next.layout.routes);
        ensure!(
            config.is_cluster() || describes(config, version, &fed),
            "an embedded ledger's layout cannot be changed, apart from its change feed, streams and schemas"
        );
        let history = store.all_identities().await?;
        let mut earlier =
            history.iter().filter(|it| it.configuration.number < running.configuration.number);
        ensure!(
            !balances || !earlier.any(|it| describes(config, version, it)),
            "this file describes an earlier layout of the ledger, and `--balance` does not undo a \
             change. Use the ledger's current file. To go back to this layout, first run `layout \
             apply` without `--balance`"
        );
        next.configuration.note_former_addresses(&running.configuration, &history);
    }
    if balances {
        next.layout = balance(store, next.layout, &mut progress).await?;
    }
    if next.layout == running.layout && next.configuration.has_members_of(&running.configuration) {
        return reconfiguration.find_nothing_to_do().await;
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

/// As [`apply_layout`], if the ledger's change feed is not the one that `config` describes.
pub(crate) async fn apply_change_feed(
    application: &Arc<Application>,
    config: &Config,
    progress: impl FnMut(&str),
) -> Result<bool> {
    let running = Reconfiguration::open(application, config).await?.running;
    let wanted = config.layout(running.version_in(application)?).after(&running.layout);
    Ok(wanted.outputs != running.layout.outputs
        && apply_layout(application, config, false, progress).await?)
}

/// Whether the file has this configuration's nodes and layout, apart from what no file says.
fn describes(config: &Config, version: &Application, identity: &Identity) -> bool {
    let Identity { layout, configuration, .. } = identity;
    let first_lanes = layout.first_lanes.clone();
    Layout { first_lanes, ..config.layout(version).after(layout) } == *layout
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
