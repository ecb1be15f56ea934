//! `init`: creates a cluster's ledger, or checks the one that is there.
//!
//! The topics come first, as they fail fastest, then the starting tables. The ledger exists only
//! once its identity is written, last of all, so an `init` that failed can simply be run again.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use ledgerline_engine::Checkpoint;
use ledgerline_node::archive::Archive;
use ledgerline_node::config::Config;
use ledgerline_node::identity::Identity;
use ledgerline_node::log::kafka::{self, TopicNames};
use ledgerline_node::tables;

use crate::Application;

/// The arguments of `init`.
#[derive(Debug, clap::Args)]
pub struct Init {
    /// The ledger's configuration file.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// A folder with the starting tables, one CSV or Parquet file each. Without it, all are empty.
    #[arg(long, value_name = "TABLES")]
    from: Option<PathBuf>,
}

impl Init {
    pub(super) async fn run(self, application: Arc<Application>) -> anyhow::Result<()> {
        let config = Config::load(&self.config)?;
        let brokers = config.kafka.as_ref().with_context(|| {
            let file = self.config.display();
            format!(
                "{file} has no [kafka] section; add one, or run an embedded ledger with `serve`"
            )
        })?;
        let archive = Archive::open(&config.store)?;
        if let Some(identity) = archive.identity().await? {
            identity.check(&application, &config)?;
            kafka::check(brokers, &application, &identity).await?;
            let tables = if self.from.is_some() { " No tables were loaded." } else { "" };
            println!(
                "{} holds this ledger already, and its topics are in order.{tables}",
                archive.url()
            );
            return Ok(());
        }

        let prepared = kafka::prepare(brokers, &application).await?;
        let identity = Identity {
            ledger: rand::random(),
            application: application.name().to_owned(),
            fingerprint: application.fingerprint(),
            layout: config.layout(&application),
            kafka: Some(prepared.identity),
        };
        let import = {
            let (application, layout, archive) =
                (application.clone(), identity.layout.clone(), archive.clone());
            move || tables::import(&application, &layout, self.from.as_deref(), &archive)
        };
        let tables = tokio::task::spawn_blocking(import).await??;
        let genesis = Checkpoint::genesis(&identity.layout, prepared.starts);
        archive.create_ledger(&identity, &genesis, &tables).await?;

        println!("Created the ledger in {}", archive.url());
        let names = TopicNames::new(brokers, &application);
        for stream in names.streams() {
            println!("  events: {}, results: {}", names.source(stream), names.results(stream));
        }
        Ok(())
    }
}
