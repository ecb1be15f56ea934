//! `zones`: changing the log servers and the nodes together, as a change of zones needs.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::Config;
use ledgerline_runtime::log::order;
use ledgerline_runtime::status::listening;

use super::reconfiguration::show_progress;
use crate::Application;
use crate::reconfiguration::{Change, apply_change};

/// What to do with the zones.
#[derive(Debug, clap::Subcommand)]
pub enum Zones {
    /// Gives a running ledger the file's nodes and log servers, in the file's zones
    ///
    /// This is `order-log apply` and then `layout apply`. It is safe to interrupt and to repeat.
    Apply {
        /// The ledger's configuration file, with a `zone` for every node and log server.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Gives up the nodes and log servers of a zone that will not return, and takes in their successors
    ///
    /// Start the successors with the same file, on empty folders. It is safe to interrupt and to repeat.
    Replace {
        /// A configuration file that lists the successors in place of the lost processes.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// The zone that is lost. Its disks are given up for good.
        #[arg(long, value_name = "ZONE")]
        lost: String,
    },
}

impl Zones {
    pub(super) async fn run(self, application: &Arc<Application>) -> Result<()> {
        let (file, lost) = match self {
            Zones::Apply { config } => (config, None),
            Zones::Replace { config, lost } => (config, Some(lost)),
        };
        let config = Config::load(&file)?;
        let listed = processes(&config);
        if let Some(Process { name, .. }) = listed.iter().find(|it| it.zone.is_none()) {
            bail!(
                "{}: `{name}` has no zone; give every node and log server a `zone`",
                file.display()
            );
        }
        let store = CheckpointStore::open(&config.checkpoints)?.for_a_long_command();
        let running = store.current_identity().await?;
        running.check(application, &config)?;
        let mut progress = show_progress();
        if let Some(zone) = &lost {
            give_up(zone, &config, &store, &mut progress).await?;
        }
        progress("moving the lanes; every new log server must run");
        order::apply(&config, &store).await?;
        apply_change(application, &config, Change::Nodes, progress).await?;
        let zones = Vec::from_iter(config.zones()).join(", ");
        println!("The ledger runs in zones {zones}, and bears the loss of any one.");
        Ok(())
    }
}

/// A node or a log server.
struct Process<'a> {
    is_node: bool,
    name: &'a String,
    zone: Option<&'a str>,
    http: &'a String,
}

fn processes(config: &Config) -> Vec<Process<'_>> {
    let nodes = config.nodes.iter().map(|it| (true, &it.name, &it.zone, &it.http));
    let servers = config.log_servers.iter().map(|it| (false, &it.name, &it.zone, &it.http));
    let all = nodes.chain(servers);
    all.map(|(is_node, name, zone, http)| Process { is_node, name, zone: zone.as_deref(), http })
        .collect()
}

/// Lets the lanes go on without the zone's processes, which they wait for if they have had to resume.
async fn give_up(
    zone: &str,
    config: &Config,
    store: &CheckpointStore,
    progress: &mut impl FnMut(&str),
) -> Result<()> {
    let servers = store.log_servers().await?.context("the ledger has never run")?;
    let unlisted = Config { nodes: Vec::new(), log_servers: servers.current, ..config.clone() };
    let recorded = store.current_identity().await?.configure(&unlisted);
    let (known, listed) = (processes(&recorded), processes(config));
    let successor =
        |old: &Process| listed.iter().find(|it| (it.is_node, it.name) == (old.is_node, old.name));
    let (inside, outside): (Vec<_>, Vec<_>) = known.iter().partition(|it| it.zone == Some(zone));
    if let Some(Process { name, .. }) = outside.iter().find(|it| successor(it).is_none()) {
        bail!(
            "the file leaves out `{name}`, which the ledger does not have in zone `{zone}`. Name the \
             lost zone as `status` does, and list every process of the others. In a ledger without \
             zones, use `order-log recover --without` and `layout apply`"
        );
    }
    // A successor with its predecessor's name and address joins by itself.
    let is_gone = |old: &&Process| successor(old).is_none_or(|new| new.http != old.http);
    let gone = Vec::from_iter(inside.into_iter().filter(is_gone));
    if let Some(Process { name, .. }) = gone.iter().find(|it| it.is_node && successor(it).is_some())
    {
        bail!(
            "node `{name}` has a new address, which its peers would not dial; give it a new name too"
        );
    }
    let unused = gone.iter().map(|it| it.http).filter(|at| listed.iter().all(|it| it.http != *at));
    let running = listening(unused).await;
    ensure!(
        running.is_empty(),
        "zone `{zone}` is not lost, as something listens at {}. To leave a zone that runs, use \
         `zones apply`",
        running.join(" and ")
    );
    let (nodes, servers): (Vec<&Process>, Vec<_>) = gone.iter().partition(|it| it.is_node);
    for Process { name, .. } in nodes {
        progress(&format!("giving up node {name}"));
        order::go_on_without_node(&recorded, store, name).await?;
    }
    let names = Vec::from_iter(servers.iter().map(|it| it.name.clone()));
    if !names.is_empty() {
        progress(&format!("giving up log server {}", names.join(" and ")));
        order::go_on_without(config, store, &names).await?;
    }
    Ok(())
}
