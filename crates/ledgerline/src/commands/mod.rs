//! The commands that every application gets, one file each.

mod init;
mod local;
mod snapshot;

use std::sync::Arc;

use crate::Application;

/// The engine's commands. Flatten this into a `clap` parser to offer them beside your own.
#[derive(Debug, clap::Subcommand)]
#[non_exhaustive]
pub enum Command {
    /// Creates or checks a cluster's topics, and loads its starting tables.
    Init(init::Init),
    /// Runs Kafka, an S3 server and nodes on this machine, for development and trials.
    #[command(subcommand)]
    Local(local::Local),
    /// Exports consistent snapshots of the tables.
    #[command(subcommand)]
    Snapshot(snapshot::Snapshot),
}

impl Command {
    /// Carries out the command for `application`.
    pub async fn run(self, application: Arc<Application>) -> anyhow::Result<()> {
        match self {
            Self::Init(command) => command.run(application).await,
            Self::Local(command) => command.run().await,
            Self::Snapshot(command) => command.run(application).await,
        }
    }
}
