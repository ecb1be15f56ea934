//! `order-log`: looking after the log servers.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use ledgerline_node::archive::Archive;
use ledgerline_node::config::Config;

/// A new log server has to copy each of its lanes, which hold some tens of seconds of events.
const APPLY_PATIENCE: Duration = Duration::from_secs(600);

/// What to do with the order log.
#[derive(Debug, clap::Subcommand)]
pub enum OrderLog {
    /// Adds, removes or replaces log servers, so that exactly those in the file hold the lanes
    ///
    /// Start the new ones first. The ledger keeps running, and the command is safe to interrupt and
    /// to repeat. Once it has returned, those that are no longer listed can be stopped and wiped.
    Apply {
        /// The ledger's configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
}

impl OrderLog {
    pub(super) async fn run(self) -> Result<()> {
        match self {
            OrderLog::Apply { config } => apply(&config).await,
        }
    }
}

async fn apply(file: &Path) -> Result<()> {
    let config = Config::load(file)?;
    let archive = Archive::open(&config.store)?;
    let client = config.log_client(archive.identity_in(0).await?.ledger)?;
    ensure!(
        archive.order_log_origin().await?.is_some(),
        "the order log does not exist yet; start the log servers and the nodes, which create it"
    );
    let (members, replication) = (config.log_members(), config.log_replication());
    client.set_servers(&members, replication, APPLY_PATIENCE).await?;
    let names: Vec<_> = members.iter().map(|member| member.name.as_str()).collect();
    println!("Each lane is held by {replication} of {}.", names.join(", "));
    Ok(())
}
