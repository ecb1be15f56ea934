//! Taking over a local cluster that Ledgerline 0.1 made, by the steps in docs/order-log.md.

use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::Config;
use ledgerline_local::Child;
use tokio::runtime::Handle;

use super::cluster::{Cluster, STOP_PATIENCE};
use super::node::this_executable;
use crate::commands::order_log::migrate;

/// Stops the old release's processes, and gives the cluster log servers. The shape comes last, so an
/// interruption leaves a cluster that still needs this.
pub fn add_log_servers(old: Cluster, count: u16) -> Result<Cluster> {
    ensure!(
        old.shape.next.is_none(),
        "Ledgerline 0.1 was resizing this cluster; finish that with its own `local up` first"
    );
    eprintln!("Ledgerline 0.1 made this cluster, so it is being upgraded");
    old.stop(STOP_PATIENCE);
    let new = Cluster::new(&old.dir, old.shape.with_log_servers(count)?);
    if new.config_file().exists() {
        new.write_members()?;
    }
    new.write_shape().map(|()| new)
}

/// Moves the order log of a cluster whose servers run, if it is still in Kafka.
pub fn finish(cluster: &Cluster) -> Result<()> {
    let checkpoint_store =
        CheckpointStore::open(&Config::load(&cluster.config_file())?.checkpoints)?;
    let runtime = Handle::current();
    let is_old = runtime.block_on(checkpoint_store.identity_in(0))?.order_log_topic().is_some();
    if !is_old || runtime.block_on(checkpoint_store.order_log_origin())?.is_some() {
        return Ok(());
    }
    let mut init = this_executable()?;
    init.args(["init", "--fix-topics", "--config"]).arg(cluster.config_file()).stdin(Stdio::null());
    let status = Child::spawn(&mut init).and_then(Child::wait).context("can't run `init`")?.status;
    ensure!(status.success(), "`init` failed ({status}); its error is above");
    runtime.block_on(migrate(&cluster.config_file()))
}
