//! `init`: creates a cluster's ledger, or checks the one that is there.
//!
//! The topics come first, as they fail fastest, then the starting tables. The ledger exists only
//! once its identity is written, last of all, so an `init` that failed can simply be run again.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::ensure;
use ledgerline_checkpoints::{CheckpointStore, StartingTables};
use ledgerline_config::identity::Identity;
use ledgerline_config::{Config, NO_LOG_SERVERS};
use ledgerline_engine::Checkpoint;
use ledgerline_kafka_connector::{self as kafka, Start, TopicNames};
use ledgerline_tables as tables;
use tokio::task::spawn_blocking;

use super::checkpoints::open_store;
use super::origin::Origin;
use crate::Application;
use crate::snapshot::{self, MAY_LACK_EVENTS};

/// The arguments of `init`.
#[derive(Debug, clap::Args)]
pub struct Init {
    /// The ledger's configuration file.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// A folder with the starting tables, one CSV or Parquet file each. Without it, all are empty.
    #[arg(long, value_name = "TABLES")]
    from: Option<PathBuf>,
    /// Starts from the tables of another ledger, named by its configuration file. They are first
    /// brought up to date, as by `snapshot export`. With --accept-missing-events, the URL or folder
    /// of its checkpoint store will do.
    #[arg(long, value_name = "STORE", conflicts_with = "from")]
    from_store: Option<String>,
    /// Which of that ledger's checkpoints, as `checkpoints` lists them. By default, the newest.
    #[arg(long, requires = "from_store")]
    epoch: Option<u64>,
    /// Copies that checkpoint as it is, though it may lack events that were acknowledged.
    #[arg(long, requires = "from_store")]
    accept_missing_events: bool,
    /// Where to begin in the sources. It is required if any of them holds a record.
    #[arg(long, value_enum, value_name = "WHERE")]
    start: Option<Start>,
    /// First changes the unsafe settings of existing topics, instead of only listing them. Kafka's
    /// own `__transaction_state` is among them.
    #[arg(long)]
    fix_topics: bool,
}

impl Init {
    pub(super) async fn run(self, application: Arc<Application>) -> anyhow::Result<()> {
        let config = Config::load(&self.config)?;
        ensure!(
            config.is_cluster(),
            "{} has no [kafka] section and no [[log_servers]]; add them, or run an embedded ledger with `serve`",
            self.config.display()
        );
        if config.log_servers.is_empty() {
            tracing::warn!("no node can run yet: {NO_LOG_SERVERS}");
        }
        let checkpoint_store = CheckpointStore::open(&config.checkpoints)?.for_a_long_command();
        if let Some(brokers) = config.kafka.as_ref().filter(|_| self.fix_topics) {
            kafka::fix(brokers, &application).await?.iter().for_each(|it| println!("Set {it}"));
        }
        if checkpoint_store.identity().await?.is_some() {
            let identity = checkpoint_store.current_identity().await?;
            identity.check(&application, &config)?;
            identity.check_layout(&application, &config)?;
            self.check_tables_were_loaded(&application, &config, &checkpoint_store).await?;
            if let Some(brokers) = &config.kafka {
                let lost =
                    kafka::check(brokers, identity.version_in(&application)?, &identity).await?;
                lost.iter().for_each(|message| println!("Warning: {message}"));
            }
            let has_source = self.from.is_some() || self.from_store.is_some();
            let tables = if has_source { " No tables were loaded." } else { "" };
            println!(
                "{} holds this ledger already, and the topics that it has are in order.{tables}",
                checkpoint_store.url()
            );
            return Ok(());
        }

        checkpoint_store.claim().await?;
        let origin = match &self.from_store {
            Some(named) => {
                let old = open_store(named, &config.checkpoints)?.for_a_long_command();
                if !self.accept_missing_events && snapshot::has_run(&old).await? {
                    ensure!(
                        Path::new(named).is_file() && self.epoch.is_none(),
                        "name the old ledger's configuration file and no --epoch, and the copy \
                         will hold every event. {MAY_LACK_EVENTS}"
                    );
                    snapshot::open_up_to_date(&application, &Config::load(Path::new(named))?)
                        .await?;
                }
                Origin::Store(old, self.epoch)
            }
            None => Origin::Folder(self.from),
        };
        let Some(brokers) = &config.kafka else {
            let identity = Identity::draw(&application, &config, None);
            let (tables, _) =
                origin.load(&application, &identity.layout, &checkpoint_store).await?;
            let genesis = Checkpoint::genesis(&identity.layout, []);
            checkpoint_store.create_ledger(&identity, &genesis, &tables).await?;
            println!(
                "Created the ledger in {}. It takes only posted events.",
                checkpoint_store.url()
            );
            return Ok(());
        };
        let exported = origin.positions(&application).await?;
        let prepared = kafka::prepare(brokers, &application, &checkpoint_store).await?;
        let trimmed = &prepared.identity.created_sources;
        let starts_at = async |positions| {
            prepared
                .starts_at(brokers, &application, self.start, positions, &checkpoint_store)
                .await
        };
        let mut starts = starts_at(&exported).await?;
        let identity = Identity::draw(&application, &config, Some(prepared.identity.clone()));
        let (tables, loaded) =
            origin.load(&application, &identity.layout, &checkpoint_store).await?;
        if loaded != exported && self.start != Some(Start::Latest) {
            starts = starts_at(&loaded).await?;
        }
        let genesis = Checkpoint::genesis(&identity.layout, starts);
        checkpoint_store.create_ledger(&identity, &genesis, &tables).await?;

        println!("Created the ledger in {}", checkpoint_store.url());
        let names = TopicNames::new(brokers, &application);
        for stream in names.streams() {
            println!("  events: {}, results: {}", names.source(stream), names.results(stream));
            if !trimmed.contains(names.source(stream)) {
                println!("    The source existed already, so the ledger will never trim it.");
            }
        }
        Ok(())
    }

    /// An `init` may be repeated, also once its tables are gone. But one with other tables must not
    /// seem to have loaded them.
    async fn check_tables_were_loaded(
        &self,
        application: &Arc<Application>,
        config: &Config,
        checkpoint_store: &CheckpointStore,
    ) -> anyhow::Result<()> {
        let given = match (&self.from, &self.from_store) {
            (Some(folder), _) => {
                let (application, folder) = (application.clone(), folder.clone());
                spawn_blocking(move || tables::digest_of_tables(&application, &folder)).await?.ok()
            }
            (_, Some(named)) => match open_store(named, &config.checkpoints) {
                Ok(old) => old.identity_in(0).await.ok().as_ref().map(tables::digest_of_copy),
                Err(_) => None,
            },
            (None, None) => return Ok(()),
        };
        let loaded = checkpoint_store.starting_digest().await?;
        ensure!(
            loaded
                .is_none_or(|it| it != StartingTables::NOTHING_LOADED && given.unwrap_or(it) == it),
            "{} holds a ledger already, which did not start from these tables. No tables were \
             loaded. To start from them, name an empty checkpoint store. To only check the ledger \
             that is there, leave out --from and --from-store",
            checkpoint_store.url()
        );
        Ok(())
    }
}
