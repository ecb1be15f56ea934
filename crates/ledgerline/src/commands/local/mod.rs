//! `local`: a whole cluster on one machine, or one of its servers, as separate processes.

mod cluster;
mod log_server;
mod node;
mod order_log;
mod resize;
mod shape;
mod single;
mod up;
mod write_back;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use ledgerline_local::Jars;

use crate::Application;

#[derive(Debug, clap::Subcommand)]
pub enum Local {
    /// Starts a cluster, or whatever of it is down, and returns when it serves
    Up(up::Up),
    /// Changes a running cluster's shards or replicas, without stopping it
    Resize(resize::Resize),
    /// Stops a cluster, and keeps its data
    Down {
        /// The cluster's folder
        #[arg(long)]
        dir: PathBuf,
    },
    /// Fetches the jars of Kafka and S3Proxy, and prints their folder
    ///
    /// The folder can be copied to machines without Maven, and named there in LEDGERLINE_JARS.
    Fetch,
    /// Paces what a cluster's processes write to their disk and free on it; `local up` starts it
    #[command(hide = true)]
    WriteBack {
        /// The cluster's folder
        #[arg(long)]
        dir: PathBuf,
    },
    #[command(flatten)]
    Single(single::Single),
}

impl Local {
    pub(crate) async fn run(self, application: Arc<Application>) -> Result<()> {
        let runtime = tokio::runtime::Handle::current();
        let run = move || match self {
            Local::Up(up) => runtime.block_on(up.run(application)),
            Local::Resize(resize) => resize.run(&application),
            Local::Down { dir } => up::down(&dir),
            Local::Fetch => Jars::locate()?.fetch().map(|dir| println!("{}", dir.display())),
            Local::WriteBack { dir } => write_back::run(&dir),
            Local::Single(single) => single.run(),
        };
        tokio::task::spawn_blocking(run).await?
    }
}
