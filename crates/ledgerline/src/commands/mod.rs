//! The commands that every application gets, one file each.

mod backup;
mod certificates;
mod checkpoints;
mod clocks;
mod doctor;
mod failover;
mod from_backup;
mod init;
mod kafka;
mod local;
mod log_server;
mod node;
mod order_log;
mod origin;
mod poison;
mod proxy;
mod reconfiguration;
mod reject_schemas;
mod results;
mod serve;
mod settings;
mod sink;
mod skip_input;
mod snapshot;
mod status;
mod stored_sql;
mod topics;
mod upgrade;
mod zones;

use std::sync::Arc;

use futures::future::LocalBoxFuture;

pub use self::reconfiguration::Deployment;
pub use self::stored_sql::{own_sql, sql_of_origin, sql_to_continue};
use crate::Application;

/// The engine's commands. Flatten this into a `clap` parser to offer them beside your own.
#[derive(Debug, clap::Subcommand)]
#[non_exhaustive]
pub enum Command {
    /// Creates or checks a cluster's topics, and loads its starting tables.
    Init(init::Init),
    /// Checks a deployment's speed, clocks, rights and settings, and says what p99 to expect and
    /// what to change first.
    Doctor(doctor::Doctor),
    /// Runs Kafka, an S3 server, log servers and nodes on this machine, for development and trials.
    #[command(subcommand)]
    Local(local::Local),
    /// Runs a durable ledger in this process, behind the HTTP API. It needs no other server.
    Serve(serve::Serve),
    /// Runs one node of a cluster.
    Node(node::Node),
    /// Runs one of the servers that hold a cluster's order log.
    LogServer(log_server::LogServer),
    /// Serves Kafka's protocol beside the clients, at addresses that keep serving when a node falls
    /// silent.
    Proxy(proxy::Proxy),
    /// Changes the log servers, or moves or recovers the order log.
    #[command(subcommand)]
    OrderLog(order_log::OrderLog),
    /// Shows the progress, lag and health of every node and log server.
    Status(status::Status),
    /// Releases a held source partition, by giving up offsets that were deleted or cannot be read.
    SkipInput(skip_input::SkipInput),
    /// Rejects the events that wait for a schema which the registry does not have.
    RejectSchemas(reject_schemas::RejectSchemas),
    /// Exports consistent snapshots of the tables.
    #[command(subcommand)]
    Snapshot(snapshot::Snapshot),
    /// Keeps a backup in a second store, from which any moment can be restored.
    #[command(subcommand)]
    Backup(backup::BackupCommand),
    /// Copies the tables that have a change feed into another database.
    #[command(subcommand)]
    Sink(sink::Sink),
    /// Acts on a results partition that is held, or on results that a replay would change.
    #[command(subcommand)]
    Results(results::Results),
    /// Acts on topics that were deleted or recreated.
    #[command(subcommand)]
    Topics(topics::Topics),
    /// Readies Kafka for a broker with an empty disk, or mends Kafka's jars.
    #[command(subcommand)]
    Kafka(kafka::Kafka),
    /// Lists the checkpoints that a checkpoint store keeps, from which `init --from-store` can
    /// start a ledger.
    Checkpoints(checkpoints::Checkpoints),
    /// Changes a running cluster's shards, replicas or nodes.
    #[command(subcommand)]
    Layout(reconfiguration::Layout),
    /// Shows or changes the settings that the ledger owns, such as its retention.
    #[command(subcommand)]
    Settings(settings::Settings),
    /// Confirms that the ledger's clocks are right, after a correction or a long outage.
    #[command(subcommand)]
    Clocks(clocks::Clocks),
    /// Gives a running cluster zones, or replaces a zone that will not return.
    #[command(subcommand)]
    Zones(zones::Zones),
    /// Switches a running ledger to a later version of its application.
    #[command(subcommand)]
    Version(reconfiguration::Version),
    /// Guides a running ledger to this release of Ledgerline, with no stop.
    #[command(subcommand)]
    Upgrade(upgrade::Upgrade),
    /// Gets a ledger past an event on which its application hangs or crashes.
    #[command(subcommand)]
    Poison(poison::Poison),
    /// Makes certificates and tokens for trying out security, and prints their configuration.
    Certificates(certificates::Certificates),
}

impl Command {
    /// Whether it depends on the application at all.
    pub fn uses_application(&self) -> bool {
        use local::Local::{Resize, Up};
        match self {
            Self::Local(command) => matches!(command, Up(_) | Resize(_)),
            Self::Certificates(_)
            | Self::Clocks(_)
            | Self::LogServer(_)
            | Self::Proxy(_)
            | Self::RejectSchemas(_)
            | Self::Results(_)
            | Self::Status(_)
            | Self::Upgrade(_) => false,
            _ => true,
        }
    }

    /// Carries out the command for `application`.
    // An `async fn` is compiled in the crate that polls it, which would compile the whole server again
    // in every binary. The box keeps that code in this crate.
    #[inline(never)]
    pub fn run(self, application: Arc<Application>) -> LocalBoxFuture<'static, anyhow::Result<()>> {
        Box::pin(self.dispatch(application))
    }

    async fn dispatch(self, application: Arc<Application>) -> anyhow::Result<()> {
        match self {
            Self::Certificates(command) => command.run(),
            Self::Checkpoints(command) => command.run(&application).await,
            Self::Clocks(command) => command.run().await,
            Self::Doctor(command) => command.run(application).await,
            Self::Init(command) => {
                application.check_overflow()?;
                command.run(application).await
            }
            Self::Kafka(command) => command.run(&application).await,
            Self::Local(command) => command.run(application).await,
            Self::Poison(command) => command.run(application).await,
            Self::Results(command) => command.run().await,
            Self::Topics(command) => command.run(application).await,
            Self::Backup(command) => command.run(application).await,
            Self::Serve(command) => serve::run(command, application).await,
            Self::Node(command) => command.run(application).await,
            Self::LogServer(command) => command.run().await,
            Self::Proxy(command) => command.run().await,
            Self::OrderLog(command) => command.run(application).await,
            Self::Status(command) => command.run().await,
            Self::RejectSchemas(command) => command.run().await,
            Self::SkipInput(command) => command.run(&application).await,
            Self::Layout(command) => command.run(application).await,
            Self::Settings(command) => command.run(&application).await,
            Self::Zones(command) => command.run(&application).await,
            Self::Version(command) => command.run(application).await,
            Self::Upgrade(command) => command.run().await,
            Self::Sink(command) => command.run(application).await,
            Self::Snapshot(command) => command.run(application).await,
        }
    }
}
