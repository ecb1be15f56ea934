//! `init`: creates a cluster's ledger, or checks the one that is there.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use ledgerline_checkpoints::{CheckpointStore, StartingTables};
use ledgerline_config::{Config, NO_LOG_SERVERS, check_topics};
use ledgerline_kafka_connector::{self as kafka, Start, TopicNames};
use ledgerline_runtime::creation::{
    CreationPlan, NewLedger, Provenance, StartingPoint, Succession, check_same_start, fix_topics,
    load, open_store,
};
use ledgerline_tables as tables;
use tokio::task::spawn_blocking;

use super::origin::{OriginFlags, refresh_old_store};
use crate::{Application, inherited};

/// The arguments of `init`.
#[derive(Debug, clap::Args)]
pub struct Init {
    /// The ledger's configuration file.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    #[command(flatten)]
    origin: OriginFlags,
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
            "{} has no [[log_servers]]; add them for a cluster, or run an embedded ledger with `serve`",
            self.config.display()
        );
        if config.log_servers.is_empty() {
            tracing::warn!("no node can run yet: {NO_LOG_SERVERS}");
        }
        let provenance = self.origin.resolve(Some(&config.checkpoints))?;
        config.check_stream_names(&application)?;
        let layout = config.layout(&application);
        check_topics((&application, &layout), None)?;
        let store = &CheckpointStore::open(&config.checkpoints)?.for_a_long_command();
        if self.fix_topics {
            fix_topics(&config, &application, &layout).await?;
        }
        if store.identity().await?.is_none() {
            let new = NewLedger {
                application: &application,
                config: &config,
                store,
                id: rand::random(),
                start: self.start,
                fixes_topics: self.fix_topics,
            };
            let made = create(new, &provenance).await;
            // The last request of an `init` that was killed may have reached the store only now.
            if made.is_ok() || !matches!(store.identity().await, Ok(Some(_))) {
                return made;
            }
        }
        self.check_existing(&application, (&config, store), &provenance).await
    }

    async fn check_existing(
        &self,
        application: &Arc<Application>,
        (config, checkpoint_store): (&Config, &CheckpointStore),
        provenance: &Provenance,
    ) -> anyhow::Result<()> {
        let restored =
            provenance.check_succeeded((&config.checkpoints, checkpoint_store), false).await?;
        let identity = checkpoint_store.current_identity().await?;
        identity.check(application, config)?;
        identity.check_not_ended()?;
        check_same_start(checkpoint_store, self.start).await?;
        checkpoint_store.check_servers().await?;
        identity.check_layout(application, config)?;
        match restored {
            Some(epoch) => println!("It was restored before, as of epoch {epoch}."),
            None => check_were_loaded(application, (config, checkpoint_store), provenance).await?,
        }
        if let Some(brokers) = &config.kafka {
            let version = identity.version_in(application)?;
            let whole =
                inherited::complete((config, checkpoint_store), (version, &identity.layout))
                    .await?;
            let wanted = whole.layout(version).after(&identity.layout);
            check_topics((version, &wanted), Some((version, &identity.layout)))?;
            if self.fix_topics && whole.layout(version) != config.layout(version) {
                fix_topics(config, version, &identity.layout).await?;
            }
            let lost = kafka::patiently(|| kafka::check(brokers, version, &identity)).await?;
            lost.iter().for_each(|message| println!("Warning: {message}"));
        }
        let has_source = provenance.from.tables().is_some();
        let tables = if has_source { " No tables were loaded." } else { "" };
        println!(
            "{} holds this ledger already, and the topics that it has are in order.{tables}",
            checkpoint_store.url()
        );
        Ok(())
    }
}

async fn create(new: NewLedger<'_>, provenance: &Provenance) -> anyhow::Result<()> {
    let NewLedger { application, config, store, .. } = new;
    store.check_vacant().await?;
    refresh_old_store(application, provenance, &config.checkpoints).await?;
    let mut advice = None;
    match provenance.plan(new).await? {
        CreationPlan::Load(tables) => load(new, tables).await?,
        CreationPlan::Succeed(old) => {
            let next = Succession::prepare(new, old, provenance.accepts_missing_results).await?;
            let versions = (&**application, &**next.version);
            advice = inherited::note((config, store), versions, &next.layout).await?;
            println!("{}", next.finish().await?);
        }
    }
    report(new).await?;
    advice.inspect(|advice| println!("{advice}"));
    Ok(())
}

/// Says where the new ledger is, and where its events come from.
async fn report(NewLedger { application, config, store, .. }: NewLedger<'_>) -> anyhow::Result<()> {
    let identity = store.identity_in(0).await?;
    let Some((brokers, topics)) = config.kafka.as_ref().zip(identity.kafka.as_ref()) else {
        let intake = match config.serves_topics() {
            true => "Its nodes will serve its topics",
            false => "It takes only posted events",
        };
        println!("Created the ledger in {}. {intake}.", store.url());
        return Ok(());
    };
    println!("Created the ledger in {}", store.url());
    let names = TopicNames::new(brokers, identity.version_in(application)?, &identity.layout);
    for stream in names.streams() {
        let source = names.source(stream);
        println!("  events: {source}, results: {}", names.results(stream).unwrap_or("none"));
        if !topics.created_sources.contains(source) {
            println!("    The source existed already, so the ledger will never trim it.");
        }
    }
    brokers.accepted_risks().iter().for_each(|risk| println!("Accepted risk: {risk}."));
    Ok(())
}

/// An `init` may be repeated, also once its tables are gone. But one with other tables must not seem
/// to have loaded them.
async fn check_were_loaded(
    application: &Arc<Application>,
    (config, checkpoint_store): (&Config, &CheckpointStore),
    provenance: &Provenance,
) -> anyhow::Result<()> {
    if provenance.from.tables().is_none() {
        return Ok(());
    }
    let Some(loaded) = checkpoint_store.starting_digest().await? else { return Ok(()) };
    let url = checkpoint_store.url();
    let way_out = "To only check the ledger that is there, leave out --from and --from-store";
    let is_same = loaded != StartingTables::NOTHING_LOADED && {
        let given = given_digest(application, config, provenance, loaded).await.with_context(|| {
            format!(
                "{url} holds a ledger already, and these tables cannot be compared with those that \
                 it started from. No tables were loaded. {way_out}"
            )
        })?;
        given.is_none_or(|given| given == loaded)
    };
    ensure!(
        is_same,
        "{url} holds a ledger already, which did not start from these tables. No tables were \
         loaded. To start from them, name an empty checkpoint store. {way_out}"
    );
    Ok(())
}

/// The digest of the tables that the command names, or `None` if they are gone.
async fn given_digest(
    application: &Arc<Application>,
    config: &Config,
    provenance: &Provenance,
    loaded: u64,
) -> anyhow::Result<Option<u64>> {
    match provenance.from.clone() {
        StartingPoint::Folder(folder) => {
            let application = application.clone();
            let digest = move || match tables::digest_of_tables(&application, &folder) {
                Err(_) if tables::are_tables_gone(&application, &folder) => Ok(None),
                digest => digest.map(Some),
            };
            spawn_blocking(digest).await?
        }
        StartingPoint::Store(named, _)
            if named.contains("://") || !matches!(Path::new(&named).try_exists(), Ok(false)) =>
        {
            let old = open_store(&named, &config.checkpoints)?;
            if old.identity().await?.is_none() {
                return Ok(None);
            }
            let old = old.current_identity().await?;
            // A rehearsal's copy lacks the events that came between it and the ledger's end.
            let may_be_earlier = provenance.accepts_missing_events || !old.configuration.has_ended;
            let is_earlier = loaded == tables::digest_of_copy(&old, false);
            Ok(Some(tables::digest_of_copy(&old, !(is_earlier && may_be_earlier))))
        }
        _ => Ok(None),
    }
}
