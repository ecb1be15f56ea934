//! The one way from a configuration file to a ledger's next layout.
//!
//! A file may be older than its ledger. So each command takes from it only what that command is
//! there to change, and keeps all else as the ledger has it.

use anyhow::Result;
use ledgerline_api::Application;
use ledgerline_config::{Config, check_topics};
use ledgerline_protocol::{Layout, OutputId};

use crate::targets::{Settling, settle_schemas};

/// What a layout is derived for, and from which earlier one.
#[derive(Clone, Copy)]
pub enum Derivation<'a> {
    /// A new ledger takes everything from the file.
    New,
    /// So does `layout apply`, but it renames no topic.
    File(&'a Layout),
    /// Takes only the shards, replicas and lanes.
    Nodes(&'a Layout),
    /// Takes only the change feed.
    Feed(&'a Layout),
    /// Turns on the file's feeds that are off, and changes no other.
    MissingFeeds(&'a Layout),
    /// Takes only the topics that the earlier version lacks.
    Version(&'a Layout, &'a Application),
    /// Takes the shards, replicas and lanes, and whatever else the file mentions.
    Restore(&'a Layout),
}

/// The layout for a `version` of the `application`. It refuses one on which no ledger could run.
pub async fn derive_layout(
    config: &Config,
    (application, version): (&Application, &Application),
    derivation: Derivation<'_>,
) -> Result<Layout> {
    use Derivation::*;
    if matches!(derivation, New | File(_) | Version(..) | Restore(_)) {
        // No binary holds the later versions of an application in SQL.
        config.check_stream_names(if version.sql().is_some() { version } else { application })?;
    }
    if matches!(derivation, New | File(_) | Feed(_) | Restore(_)) {
        config.change_feed.check_tables(version)?;
    }
    let asked = config.layout(version);
    let (mut layout, settling) = match derivation {
        New => (asked, Some(Settling::All)),
        File(old) => (asked.after(old), Some(Settling::All)),
        Nodes(old) => (joined(asked.after(old), old), None),
        Feed(old) => (with_feeds(old, &asked.after(old), |_| true), None),
        MissingFeeds(old) => {
            let is_missing = |id| old.output(id).is_none_or(|output| output.is_off);
            (with_feeds(old, &asked.after(old), is_missing), None)
        }
        Version(old, earlier) => {
            let first_lanes = Layout::new(version, 1, 1, old.lanes).first_lanes;
            let grown = Layout { first_lanes, ..old.clone() }.with_outputs_of(version);
            let routed = config.route_streams(grown, version, earlier.streams().len());
            (routed, Some(Settling::AllBut(old.topic_names(earlier).into_keys().collect())))
        }
        Restore(old) => {
            (config.inheriting(old, version).layout(version).after(old), Some(Settling::Named))
        }
    };
    let fixed_names = match derivation {
        New | Restore(_) => None,
        File(old) | Nodes(old) | Feed(old) | MissingFeeds(old) => Some((version, old)),
        Version(old, earlier) => Some((earlier, old)),
    };
    check_topics((version, &layout), fixed_names)?;
    if let Some(settling) = settling {
        settle_schemas(config, version, &mut layout, &settling).await?;
    }
    Ok(layout)
}

/// The nodes and lanes of one layout with the topics of another. It names every field, so that a new
/// one must be given a side.
fn joined(nodes: Layout, topics: &Layout) -> Layout {
    Layout {
        shards: nodes.shards,
        replicas: nodes.replicas,
        lanes: nodes.lanes,
        first_lanes: nodes.first_lanes,
        moved: nodes.moved,
        retired_lanes: nodes.retired_lanes,
        deals_timers: nodes.deals_timers,
        lent_epochs: nodes.lent_epochs,
        limits: nodes.limits,
        outputs: topics.outputs.clone(),
        routes: topics.routes.clone(),
        schemas: topics.schemas.clone(),
    }
}

/// `old` with the chosen feeds as `asked` has them.
fn with_feeds(old: &Layout, asked: &Layout, is_chosen: impl Fn(OutputId) -> bool) -> Layout {
    let mut layout = old.clone();
    for output in &asked.outputs {
        let is_feed = output.id.table().is_some() || output.id == OutputId::MARKERS;
        if is_feed && is_chosen(output.id) {
            layout.set_output(output.clone());
        }
    }
    layout
}

/// What clients of the `running` layout would lose with the `next`, in words that follow "it".
pub fn withdrawals(version: &Application, running: &Layout, next: &Layout) -> Vec<String> {
    let mut found = Vec::new();
    for output in running.live_outputs() {
        match next.output(output.id).filter(|next| !next.is_off) {
            None => found.push(format!("stops writing `{}`", output.name)),
            Some(next) if next.has_schemas != output.has_schemas => {
                found.push(format!("changes the envelope of `{}`", output.name));
            }
            Some(_) => {}
        }
    }
    for route in &running.routes {
        let kept = next.routes.iter().find(|next| next.stream == route.stream);
        if route.uses_registry && kept.is_none_or(|kept| !kept.uses_registry) {
            found.push(format!("stops decoding `{}` by the schema registry", route.source));
        }
        let copied = next.copied_headers(route.stream);
        for header in route.copy_headers.iter().filter(|header| !copied.contains(header)) {
            found.push(format!("stops copying the header `{header}` of `{}`", route.source));
        }
    }
    for (topic, name) in running.topic_names(version) {
        let [before, after] = [running, next].map(|layout| {
            layout.schemas.iter().find(|schema| schema.topic == topic).map(|found| found.target.id)
        });
        match after {
            _ if before.is_none() || before == after => {}
            None => found.push(format!("writes `{name}` as plain JSON")),
            Some(id) => found.push(format!("writes `{name}` in schema {id}")),
        }
    }
    found
}

#[cfg(test)]
mod tests;
