//! One tuned server in the foreground, for trials on separate machines.
//!
//! These servers ask for no credentials and encrypt nothing, so they belong on a private network.

use std::fs;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use ledgerline_local::{Role, Server, Service, Size};

#[derive(Debug, clap::Subcommand)]
pub enum Single {
    /// Runs one Kafka broker in the foreground, for trials on separate machines
    Broker {
        /// Its number, from 0
        #[arg(long)]
        id: u32,
        /// How many brokers there are
        #[arg(long)]
        brokers: u32,
        /// Every controller, in the same order on every machine
        #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', required = true)]
        controllers: Vec<String>,
        /// Lets Kafka 3.9 start on an empty folder: the cluster is new, or `kafka lost-disk` has run
        #[arg(long)]
        empty_disk_is_safe: bool,
        #[command(flatten)]
        place: ServerOptions,
    },
    /// Runs one Kafka controller in the foreground, for trials on separate machines
    Controller {
        /// Every controller, this one included, in the same order on every machine
        #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', required = true)]
        controllers: Vec<String>,
        #[command(flatten)]
        place: ServerOptions,
    },
    /// Runs an S3 server with the bucket `ledgerline` in the foreground, open to anyone
    S3 {
        #[command(flatten)]
        place: ServerOptions,
    },
}

#[derive(Debug, clap::Args)]
pub struct ServerOptions {
    /// The folder for its settings and data
    #[arg(long)]
    dir: PathBuf,
    /// The name by which other machines reach this one
    #[arg(long)]
    host: String,
    /// The port to listen on
    #[arg(long)]
    port: u16,
    /// A setting of the server's own, which overrides ours; may be repeated
    #[arg(long = "set", value_name = "NAME=VALUE")]
    settings: Vec<String>,
    /// Leaves out our tuning, so that the server runs with its own defaults
    #[arg(long)]
    untuned: bool,
}

impl Single {
    /// Becomes the server, and so returns only with an error.
    pub fn run(self) -> Result<()> {
        let may_be_empty = matches!(self, Single::Broker { empty_disk_is_safe: true, .. });
        let (role, ServerOptions { dir, host, port, settings, untuned }) = match self {
            Single::Broker { id, brokers, controllers, place, .. } => {
                (Role::Broker { id, controllers, brokers }, place)
            }
            Single::Controller { controllers, place } => {
                let address = format!("{}:{}", place.host, place.port);
                let id = controllers.iter().position(|listed| *listed == address);
                let id = id.with_context(|| format!("--controllers must include {address}"))?;
                (Role::Controller { id: id as u32, controllers }, place)
            }
            Single::S3 { place } => (Role::S3, place),
        };
        fs::create_dir_all(&dir).with_context(|| format!("can't create {}", dir.display()))?;
        let server = Server {
            role,
            host,
            port,
            dir: dir.canonicalize()?,
            size: if untuned { Size::Untuned } else { Size::Full },
            settings,
            secured: None,
            port_behind_relay: None,
            absent_brokers: 0,
            version: None,
            environment: Vec::new(),
        };
        ensure!(
            may_be_empty || !server.may_erase_its_peers(),
            "{} is empty, and Kafka 3.9 can elect such a broker, which erases the other copies of its \
             partitions. Unless the cluster is new, first run `kafka lost-disk BROKER --config FILE`. \
             Then pass --empty-disk-is-safe, for this one start. Kafka 4 needs neither step",
            dir.display()
        );
        let error = server.prepare()?.args(server.signature()).exec();
        Err(error).context("can't run `java`; install Java 17 or newer, or set JAVA_HOME")
    }
}
