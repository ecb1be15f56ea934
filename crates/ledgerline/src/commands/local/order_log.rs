//! Waiting for a local cluster's log servers, unless no amount of waiting will help.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::Config;
use ledgerline_runtime::status::{LaneOverview, Overview, Surveyor};
use tokio::runtime::Handle;

use super::cluster::{Cluster, START_PATIENCE};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Waits until every lane can commit, if the order log has been created. This comes before the
/// nodes start, since they would wait for ever for a lane that is lost.
pub fn await_majorities(cluster: &Cluster) -> Result<()> {
    let config = Config::load(&cluster.config_file())?;
    let checkpoint_store = CheckpointStore::open(&config.checkpoints)?;
    match Handle::current().block_on(checkpoint_store.log_servers())?.is_some() {
        true => await_lanes(cluster, &config, LaneOverview::has_majority),
        false => Ok(()),
    }
}

/// Waits until every log server counts in its lanes. Nodes are ready once each lane has a
/// majority, but the cluster survives a further fault only with all of them.
pub fn await_every_server(cluster: &Cluster) -> Result<()> {
    let config = Config::load(&cluster.config_file())?;
    let replication = config.log_replication();
    await_lanes(cluster, &config, |lane| lane.is_whole() && lane.members.len() >= replication)
}

fn await_lanes(
    cluster: &Cluster,
    config: &Config,
    is_ready: impl Fn(&LaneOverview) -> bool,
) -> Result<()> {
    let (surveyor, deadline) = (Surveyor::new(config)?, Instant::now() + START_PATIENCE);
    let (dir, file) = (cluster.dir.display(), cluster.config_file());
    loop {
        let Overview { lanes, findings, .. } = Handle::current().block_on(surveyor.survey(&[]));
        if lanes.iter().all(&is_ready) {
            return Ok(());
        }
        ensure!(
            !lanes.iter().any(|lane| lane.missing),
            "the order log has lost every copy of a lane. Put the log servers' folders back in \
             {dir}, or save the last checkpoint's tables as \"Losing a majority\" in \
             docs/how-to/recover-order-log.md describes. The servers are still running"
        );
        ensure!(
            !lanes.iter().any(|lane| lane.majority_lost),
            "the order log has lost a majority of its disks. Put the log servers' folders back in \
             {dir}. Failing that, stop any nodes, run `order-log recover --config {} \
             --accept-data-loss`, and repeat this command; \"Losing a majority\" in \
             docs/how-to/recover-order-log.md says what that can lose. The servers are still running",
            file.display()
        );
        ensure!(
            !lanes.iter().any(|lane| lane.is_whole() && lane.assigned < config.log_replication()),
            "a log server was given up. Run `order-log apply --config {}` to take it in as a new \
             one, and repeat this command. The cluster is still running",
            file.display()
        );
        let findings = findings.join("\n");
        ensure!(Instant::now() < deadline, "some log server does not count yet.\n{findings}");
        std::thread::sleep(POLL_INTERVAL);
    }
}
