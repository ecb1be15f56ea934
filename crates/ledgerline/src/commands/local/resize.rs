//! `local resize`: `layout apply` for a local cluster, with its nodes started and cleared away.
//!
//! The shape that it aims at is written down first, so that `local up` can finish the job.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use ledgerline_checkpoints::{CheckpointStore, Verdict};
use ledgerline_config::Config;
use ledgerline_local::{Lifetime, bring_up, shut_down};
use tokio::runtime::Handle;

use super::cluster::{Cluster, START_PATIENCE, STOP_PATIENCE, lock, no_cluster_in};
use super::node::Node;
use crate::commands::reconfiguration::show_progress;
use crate::{Application, reconfiguration};

#[derive(Debug, clap::Args)]
pub struct Resize {
    /// The cluster's folder
    #[arg(long)]
    dir: PathBuf,
    /// How many shards it is to have [default: as many as now]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=256))]
    shards: Option<u16>,
    /// How many nodes are to hold each shard [default: as many as now]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=3))]
    replicas: Option<u16>,
    /// How many lanes the order log is to have [default: as many as now]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=1024))]
    lanes: Option<u16>,
}

impl Resize {
    pub fn run(self, application: &Arc<Application>) -> Result<()> {
        let (dir, _lock) = lock(&self.dir)?;
        let created = Cluster::open(&dir)?.filter(|it| it.shape.created);
        let mut cluster = created.ok_or_else(|| no_cluster_in(&dir))?;
        ensure!(
            cluster.before_its_move()?.is_none(),
            "{} has moved since its cluster was started; run `local up` first",
            dir.display()
        );
        cluster.start_servers()?;
        let aim = cluster.shape.next.as_deref().unwrap_or(&cluster.shape);
        let (shards, replicas, lanes) = (self.shards, self.replicas, self.lanes);
        let aim = (aim.shards, aim.replicas, aim.lanes);
        let shape = (shards.unwrap_or(aim.0), replicas.unwrap_or(aim.1), lanes.unwrap_or(aim.2));
        if cluster.shape.next.is_some() && shape != aim {
            cluster = give_up(cluster, application)?;
        }
        if cluster.shape.next.is_none() {
            cluster.shape.next = Some(Box::new(cluster.shape.resized(shape)?));
            cluster.write_shape()?;
        }
        let Cluster { shape, .. } = finish(cluster, application)?;
        println!("The cluster has {} shards of {} replicas.", shape.shards, shape.replicas);
        Ok(())
    }
}

/// Takes a cluster whose servers run to its next shape, if it has one, from wherever it has got to.
pub fn finish(old: Cluster, application: &Arc<Application>) -> Result<Cluster> {
    let Some(shape) = old.shape.next.clone() else { return Ok(old) };
    let new = Cluster::new(&old.dir, *shape);
    // A node reads the configuration only as it starts, and must find itself there.
    // The switch needs a replica of each old shard, also once it is approved.
    if progress(&new, application)? != Progress::Switched {
        old.write_members()?;
        // A node that leaves exits at the switch, perhaps before it was seen to run.
        if let Err(error) = start_without_waiting(&old.nodes)
            && progress(&new, application)? != Progress::Switched
        {
            return Err(error);
        }
    }
    new.write_members()?;
    start_without_waiting(&new.nodes)?;
    new.write_listing()?;
    let config = Config::load(&new.config_file())?;
    Handle::current().block_on(reconfiguration::apply_change(
        application,
        &config,
        reconfiguration::Change::Nodes,
        show_progress(),
    ))?;
    settle_on(new, &old)
}

/// Cancels an interrupted resize, or finishes it if it is too late for that.
fn give_up(mut old: Cluster, application: &Arc<Application>) -> Result<Cluster> {
    let new = Cluster::new(&old.dir, *old.shape.next.clone().context("nothing was interrupted")?);
    if progress(&new, application)? != Progress::Unapproved {
        return finish(old, application);
    }
    Handle::current()
        .block_on(reconfiguration::cancel(application, &Config::load(&old.config_file())?))?;
    (old.shape.next, old.shape.ports) = (None, new.shape.ports.clone());
    old.write_members()?;
    settle_on(old, &new)
}

#[derive(PartialEq)]
enum Progress {
    Unapproved,
    Approved,
    Switched,
}

/// How far the ledger has got toward this cluster's layout.
fn progress(new: &Cluster, application: &Application) -> Result<Progress> {
    let config = Config::load(&new.config_file())?;
    let checkpoint_store = CheckpointStore::open(&config.checkpoints)?;
    Handle::current().block_on(async {
        let mut identity = checkpoint_store.current_identity().await?;
        identity.check(application, &config)?;
        let mut progress = Progress::Switched;
        if let Some(next) = checkpoint_store.proposal_after(identity.configuration.number).await?
            && checkpoint_store.verdict(next.configuration()).await? == Some(Verdict::Approved)
        {
            (identity, progress) = (next.identity, Progress::Approved);
        }
        let (has, wanted) = (identity.layout, &new.shape);
        let is_wanted = (has.shards, has.replicas.into(), has.lanes)
            == (wanted.shards, wanted.replicas, wanted.lanes);
        Ok(if is_wanted { progress } else { Progress::Unapproved })
    })
}

/// Starts nodes without waiting for them to be ready. A standby node becomes ready only at the
/// switch, which comes after this.
fn start_without_waiting(nodes: &[Node]) -> Result<()> {
    let nodes: Vec<_> =
        nodes.iter().map(|node| Node { probe: "/healthz", ..node.clone() }).collect();
    bring_up(&nodes, Lifetime::Detached, START_PATIENCE)
}

/// Clears away the nodes that only `other` has, and makes `kept` the cluster.
fn settle_on(kept: Cluster, other: &Cluster) -> Result<Cluster> {
    let is_spare = |node: &&Node| kept.nodes.iter().all(|it| it.name != node.name);
    let spare: Vec<_> = other.nodes.iter().filter(is_spare).cloned().collect();
    shut_down(&spare, STOP_PATIENCE);
    for Node { dir, .. } in spare.iter().filter(|node| node.dir.exists()) {
        fs::remove_dir_all(dir).with_context(|| format!("can't delete {}", dir.display()))?;
    }
    kept.write_shape()?;
    kept.write_listing()?;
    Ok(kept)
}
