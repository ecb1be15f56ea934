//! `order-log`: looking after the log servers.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, ensure};
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::Config;
use ledgerline_runtime::log::order::{self, Recovery};

use crate::Application;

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
    /// Lets the ledger go on after its order log has lost a majority, or has lost batches
    ///
    /// If one server is gone and the other disks are whole, name it with `--without`. That loses
    /// nothing, and the nodes keep running. Name a node in the same way, if it is gone and a lane waits for it.
    ///
    /// With no flag it gives up nothing. It lifts the ledger's halt if the order log holds all that
    /// Kafka, the checkpoint store and the halting nodes have seen, as when the newer disks are back.
    Recover {
        /// The ledger's configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// Gives up this log server's disk for good, and is refused if another copy is empty or
        /// damaged. With five copies, it may be given twice. With a node's name, it gives up what
        /// only that node's disk remembers of the order log.
        #[arg(long, value_name = "NAME", group = "terms")]
        without: Vec<String>,
        /// Your word that each node named with `--without` is stopped, and not just paused or cut off.
        /// Such a node could later answer from batches that the ledger has given up.
        #[arg(long, requires = "without")]
        node_stopped: bool,
        /// Makes lanes without a majority go on from their best copy, and accepts that results which
        /// neither Kafka nor a checkpoint holds may be lost or changed, though clients have seen them.
        /// Stop the nodes first, and any log server that is not to take part.
        #[arg(long, group = "terms")]
        accept_data_loss: bool,
    },
}

impl OrderLog {
    pub(super) async fn run(self, application: Arc<Application>) -> Result<()> {
        match self {
            OrderLog::Apply { config } => apply(&config).await,
            OrderLog::Recover { config, without, node_stopped, .. } if !without.is_empty() => {
                go_on_without(&config, &without, node_stopped).await
            }
            OrderLog::Recover { config, accept_data_loss, .. } => {
                recover(&config, &application, accept_data_loss).await
            }
        }
    }
}

async fn apply(file: &Path) -> Result<()> {
    let config = Config::load(file)?;
    let checkpoint_store = CheckpointStore::open(&config.checkpoints)?.for_a_long_command();
    order::apply(&config, &checkpoint_store).await?;
    print_servers(&config);
    Ok(())
}

fn print_servers(config: &Config) {
    let names: Vec<_> = config.log_servers.iter().map(|server| server.name.as_str()).collect();
    println!("Each lane is held by {} of {}.", config.log_replication(), names.join(", "));
}

async fn go_on_without(file: &Path, names: &[String], are_nodes_stopped: bool) -> Result<()> {
    let config = Config::load(file)?;
    let checkpoint_store = CheckpointStore::open(&config.checkpoints)?;
    let configuration = checkpoint_store.current_identity().await?.configuration;
    let (nodes, servers): (Vec<_>, Vec<_>) = names
        .iter()
        .cloned()
        .partition(|name| configuration.id_of(name).is_some() && config.log_server(name).is_err());
    ensure!(
        nodes.is_empty() || are_nodes_stopped,
        "node {} may only be paused or cut off, and could then answer from batches that the ledger \
         has given up. Nothing was given up. See to it that its process has ended, or that its \
         machine is off, and pass --node-stopped",
        nodes.join(" and ")
    );
    if !servers.is_empty() {
        go_on_without_servers(&config, &checkpoint_store, &servers).await?;
    }
    for node in nodes {
        order::go_on_without_node(&config, &checkpoint_store, &node).await?;
        println!(
            "No lane waits for node {node} until it runs again. It then halts the ledger if it \
             remembers batches that the order log lacks."
        );
    }
    Ok(())
}

async fn go_on_without_servers(
    config: &Config,
    checkpoint_store: &CheckpointStore,
    names: &[String],
) -> Result<()> {
    let has_successors = order::go_on_without(config, checkpoint_store, names).await?;
    println!(
        "The order log goes on without the disk of {}. The nodes check it against what they and \
         Kafka have seen, and halt if it differs. If a node is gone too, `status` says how to go on without it.",
        names.join(" and ")
    );
    match has_successors {
        true => print_servers(config),
        false => println!(
            "Its lanes have fewer copies now. List every server that is to stay in the file, with \
             a successor under any name and address, start that on an empty folder, and run `order-log apply`."
        ),
    }
    Ok(())
}

async fn recover(file: &Path, application: &Arc<Application>, accepts_loss: bool) -> Result<()> {
    let config = Config::load(file)?;
    let checkpoint_store = CheckpointStore::open(&config.checkpoints)?;
    let version = checkpoint_store.current_identity().await?.version_in(application)?;
    let Recovery { lanes, epoch } =
        order::recover(&config, version, &checkpoint_store, accepts_loss).await?;
    for lane in &lanes {
        println!("Lane {} goes on from the copy on {}.", lane.lane, lane.from_server);
    }
    println!(
        "The order log is whole up to epoch {epoch}, which covers every result in Kafka and every \
         checkpoint. Start the nodes."
    );
    if accepts_loss {
        println!(
            "A posted event whose result names a later epoch is either lost, or runs again and may \
             get another result: read the tables before you post it again."
        );
    }
    Ok(())
}
