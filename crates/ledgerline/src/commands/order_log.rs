//! `order-log`: looking after the log servers.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::Config;
use ledgerline_runtime::log::order::{self, Recovery};

use crate::Application;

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
    /// Makes lanes that have lost their majority for good go on from the best copy that is left
    ///
    /// Stop the nodes first, and any log server that is not to take part. The ledger may start again
    /// only if that copy covers every result in Kafka and every checkpoint; otherwise it stays halted.
    Recover {
        /// The ledger's configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// Accepts that results which Kafka does not hold may be lost or changed, though clients have
        /// seen them.
        #[arg(long, required = true)]
        accept_data_loss: bool,
    },
}

impl OrderLog {
    pub(super) async fn run(self, application: Arc<Application>) -> Result<()> {
        match self {
            OrderLog::Apply { config } => apply(&config).await,
            OrderLog::Recover { config, .. } => recover(&config, &application).await,
        }
    }
}

async fn apply(file: &Path) -> Result<()> {
    let config = Config::load(file)?;
    let checkpoint_store = CheckpointStore::open(&config.checkpoints)?;
    let client = config.log_client(checkpoint_store.identity_in(0).await?.ledger)?;
    ensure!(
        checkpoint_store.has_order_log().await?,
        "the order log does not exist yet; start the log servers and the nodes, which create it"
    );
    let (members, replication) = (config.log_members(), config.log_replication());
    ensure!(
        replication > 1 || config.order_log.replication.is_some(),
        "{} lists one log server, whose disk would then hold the only copy of the order log. List \
         every server that is to stay, or for a trial set `replication = 1` under [order_log]",
        file.display()
    );
    client.set_servers(&members, replication, APPLY_PATIENCE).await?;
    let names: Vec<_> = members.iter().map(|member| member.name.as_str()).collect();
    println!("Each lane is held by {replication} of {}.", names.join(", "));
    Ok(())
}

async fn recover(file: &Path, application: &Arc<Application>) -> Result<()> {
    let config = Config::load(file)?;
    let checkpoint_store = CheckpointStore::open(&config.checkpoints)?;
    let version = checkpoint_store.current_identity().await?.version_in(application)?;
    let Recovery { lanes, epoch } = order::recover(&config, version, &checkpoint_store).await?;
    for lane in &lanes {
        println!("Lane {} goes on from the copy on {}.", lane.lane, lane.from_server);
    }
    println!(
        "The order log is whole up to epoch {epoch}, which covers every result in Kafka and every \
         checkpoint. A posted event whose result names a later epoch is either lost, or runs again \
         and may get another result: read the tables before you post it again. Start the nodes."
    );
    Ok(())
}
