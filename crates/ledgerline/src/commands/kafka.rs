//! `kafka sideline`, `kafka restore` and `kafka lost-disk`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use ledgerline_config::Config;
use ledgerline_kafka_connector::{TopicNames, sideline};

use crate::Application;

/// What to do about a broker.
#[derive(Debug, clap::Subcommand)]
pub enum Kafka {
    /// Takes a slow broker out of the in-sync replicas of the ledger's partitions, so that writes no
    /// longer wait for it. It keeps its data, and the nodes bring it back if another broker of its
    /// triple fails. It is safe to interrupt and repeat.
    Sideline {
        /// The broker's id, as `status` names it.
        broker: i32,
        /// The ledger's configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Brings a sidelined broker back, and returns once it is in sync and leads again. It needs
    /// neither a node nor the checkpoint store, and is safe to interrupt and repeat.
    Restore {
        /// The broker's id; every sidelined broker if left out.
        broker: Option<i32>,
        /// The ledger's configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Run this before you start a broker on an empty disk, and start it only if this succeeds.
    /// Kafka would elect the empty broker wherever it was the last in sync, and so erase those
    /// partitions. This gives each of them to the other replica that has the most. It is safe to
    /// interrupt and repeat.
    LostDisk {
        /// The id of each broker whose disk is lost. They must be down.
        #[arg(required = true)]
        brokers: Vec<i32>,
        /// The ledger's configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
}

impl Kafka {
    pub(super) async fn run(self, application: &Application) -> Result<()> {
        let (Self::Sideline { config, .. }
        | Self::Restore { config, .. }
        | Self::LostDisk { config, .. }) = &self;
        let kafka = Config::load(config)?.kafka.context("this ledger has no section [kafka]")?;
        let (client, names) = (kafka.client()?, TopicNames::new(&kafka, application));
        let progress = &|line: &str| eprintln!("{line}");
        let report = match self {
            Self::Sideline { broker, .. } => {
                sideline::sideline(&client, &names, broker, progress).await?
            }
            Self::Restore { broker, .. } => {
                sideline::restore(&client, &names, broker, progress).await?
            }
            Self::LostDisk { brokers, .. } => {
                sideline::give_up_disks(&client, &names, &brokers.into_iter().collect()).await?
            }
        };
        println!("{report}");
        Ok(())
    }
}
