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

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use ledgerline_config::identity::SqlFile;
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

/// If `dir` holds a cluster, its application's SQL, if that has any.
pub(super) fn sql_in(dir: &Path) -> Option<Option<SqlFile>> {
    let shape = cluster::Cluster::open(dir).ok()??.shape;
    // The next start removes a cluster that was never created, and may name another application.
    shape.created.then_some(shape.sql)
}

/// Brings the copy of the SQL up to date, if this is the configuration file of a local cluster.
pub(super) fn note_sql(config: &Path, sql: Option<SqlFile>) -> Result<()> {
    let config = std::path::absolute(config)?;
    let cluster = config.parent().map(cluster::Cluster::open).transpose()?.flatten();
    let Some(mut cluster) = cluster.filter(|cluster| cluster.config_file() == config) else {
        return Ok(());
    };
    cluster.shape.sql = sql;
    cluster.write_shape()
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
