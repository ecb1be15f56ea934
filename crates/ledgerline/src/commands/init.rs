//! `init`: creates a cluster's ledger, or checks the one that is there.
//!
//! Whatever may be refused comes before any topic is created: the store, the topics that exist, and
//! the starting tables. The ledger exists only once its identity is written, last of all, so an
//! `init` that failed can simply be run again.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use ledgerline_checkpoints::{CheckpointStore, StartingTables};
use ledgerline_config::check_topics;
use ledgerline_config::identity::{Identity, KafkaIdentity};
use ledgerline_config::{Config, NO_LOG_SERVERS};
use ledgerline_kafka_connector::{self as kafka, Prepared, Start, TopicNames};
use ledgerline_protocol::{Checkpoint, Layout, Partition, Position};
use ledgerline_registry::{Derivation, derive_layout};
use ledgerline_runtime::backup::check_restored;
use ledgerline_tables as tables;
use tokio::task::spawn_blocking;

use super::checkpoints::open_store;
use super::from_backup::{self, FromBackup};
use super::origin::{Origin, Past, bequeath_sources};
use crate::snapshot::MAY_LACK_EVENTS;
use crate::{Application, inherited, snapshot};

/// The arguments of `init`.
#[derive(Debug, clap::Args)]
pub struct Init {
    /// The ledger's configuration file.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// A folder with the starting tables, as CSV or Parquet. Without it, all are empty.
    #[arg(long, value_name = "TABLES", conflicts_with = "from_backup")]
    from: Option<PathBuf>,
    /// Starts from the tables of another ledger, named by its configuration file. They are first
    /// brought up to date, as by `snapshot export`. With --accept-missing-events, the URL or folder
    /// of its checkpoint store will do, and --epoch may name one that `checkpoints` lists.
    #[arg(long, value_name = "STORE", conflicts_with_all = ["from", "from_backup"])]
    from_store: Option<String>,
    #[command(flatten)]
    backup: FromBackup,
    /// Goes on from a ledger that was not ended by `snapshot export --final`, though its export may
    /// lack events that were acknowledged. With --from-store, it copies a cluster's checkpoint as it is.
    #[arg(long)]
    accept_missing_events: bool,
    /// Replaces a ledger, though unread or unpublished records of its topics stay behind.
    #[arg(long)]
    accept_missing_results: bool,
    /// Does not wait out the idempotency window of the ledger that the tables are from, so a retry may run twice.
    #[arg(long)]
    accept_repeated_requests: bool,
    /// Inherits no streams, feeds or schemas from the ledger that the tables are from.
    #[arg(long)]
    accept_changed_topics: bool,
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
        let backup = match self.from_store {
            Some(_) => None,
            None => self.backup.resolve(Some(&config.checkpoints))?,
        };
        config.check_stream_names(&application)?;
        let layout = config.layout(&application);
        check_topics((&application, &layout), None)?;
        let checkpoint_store = CheckpointStore::open(&config.checkpoints)?.for_a_long_command();
        self.fix_topics(&config, &application, &layout).await?;
        if checkpoint_store.identity().await?.is_none() {
            let target = (&config, &checkpoint_store);
            let made = match &backup {
                Some(backup) => {
                    from_backup::init(
                        &application,
                        target,
                        backup,
                        (self.start, self.accept_missing_results),
                    )
                    .await
                }
                None => self.make(&application, &config, &checkpoint_store).await,
            };
            // The last request of an `init` that was killed may have reached the store only now.
            if made.is_ok() || !matches!(checkpoint_store.identity().await, Ok(Some(_))) {
                return made;
            }
        }
        if let Some((location, moment)) = &backup {
            let epoch = check_restored(&checkpoint_store, (location, *moment), false).await?.epoch;
            println!("It was restored before, as of epoch {epoch}.");
        }
        self.check_existing(&application, &config, &checkpoint_store).await
    }

    async fn fix_topics(
        &self,
        config: &Config,
        version: &Application,
        layout: &Layout,
    ) -> anyhow::Result<()> {
        if let Some(brokers) = config.kafka.as_ref().filter(|_| self.fix_topics) {
            let names = TopicNames::new(brokers, version, layout);
            let changed = kafka::patiently(|| kafka::fix(brokers, &names)).await?;
            changed.iter().for_each(|it| println!("Set {it}"));
        }
        Ok(())
    }

    async fn check_existing(
        &self,
        application: &Arc<Application>,
        config: &Config,
        checkpoint_store: &CheckpointStore,
    ) -> anyhow::Result<()> {
        let identity = checkpoint_store.current_identity().await?;
        identity.check(application, config)?;
        identity.check_not_ended()?;
        checkpoint_store.check_servers().await?;
        identity.check_layout(application, config)?;
        self.check_tables_were_loaded(application, config, checkpoint_store).await?;
        if let Some(brokers) = &config.kafka {
            let version = identity.version_in(application)?;
            let whole =
                inherited::complete((config, checkpoint_store), (version, &identity.layout))
                    .await?;
            let wanted = whole.layout(version).after(&identity.layout);
            check_topics((version, &wanted), Some((version, &identity.layout)))?;
            if whole.layout(version) != config.layout(version) {
                self.fix_topics(config, version, &identity.layout).await?;
            }
            let lost = kafka::patiently(|| kafka::check(brokers, version, &identity)).await?;
            lost.iter().for_each(|message| println!("Warning: {message}"));
        }
        let has_source = self.from.is_some() || self.from_store.is_some();
        let tables = if has_source { " No tables were loaded." } else { "" };
        println!(
            "{} holds this ledger already, and the topics that it has are in order.{tables}",
            checkpoint_store.url()
        );
        Ok(())
    }

    async fn make(
        &self,
        application: &Arc<Application>,
        config: &Config,
        checkpoint_store: &CheckpointStore,
    ) -> anyhow::Result<()> {
        config.change_feed.check_tables(application)?;
        checkpoint_store.claim().await?;
        let origin = match &self.from_store {
            Some(named) => {
                let old = open_store(named, &config.checkpoints)?.for_a_long_command();
                let can_update = Path::new(named).is_file() && self.backup.epoch.is_none();
                let update = async || {
                    let config = Config::load(Path::new(named))?;
                    snapshot::open_up_to_date(application, &config, false).await
                };
                if !self.accept_missing_events && snapshot::has_run(&old).await? {
                    ensure!(
                        can_update,
                        "name the old ledger's configuration file and no --epoch, and the copy \
                         will hold every event. {MAY_LACK_EVENTS}"
                    );
                    update().await?;
                } else if can_update
                    // Every copy of an embedded ledger needs the flag, though its order log is at hand.
                    && !old.identity_in(0).await?.is_cluster()
                    && let Err(error) = update().await
                {
                    tracing::warn!("copying the old ledger's last checkpoint as it is: {error:#}");
                }
                Origin::Store(old, self.backup.epoch)
            }
            None => Origin::Folder(self.from.clone()),
        };
        let exported = origin.past(application).await?;
        let (newest, application) = (application, exported.ledger.version_in(application));
        let old = exported.ledger.clone().giving_up_topics(self.accept_changed_topics);
        let whole = old.complete(config, application).map_err(|error| old.explain(error))?;
        let layout = derive_layout(&whole, (newest, application), Derivation::New).await;
        let layout = layout.map_err(|error| old.explain(error))?;
        let advice = match old.sections {
            Some(_) => {
                self.fix_topics(config, application, &layout).await?;
                inherited::note((config, checkpoint_store), (newest, application), &layout).await?
            }
            None => None,
        };
        let Some(brokers) = &config.kafka else {
            self.check_nothing_is_missing(&exported, None)?;
            let identity = Identity { layout, ..Identity::draw(application, config, None) };
            let loaded = origin.load(application, &identity.layout, checkpoint_store).await?;
            self.create(config, checkpoint_store, &identity, Vec::new(), loaded).await?;
            let intake = match config.serves_topics() {
                true => "Its nodes will serve its topics",
                false => "It takes only posted events",
            };
            println!("Created the ledger in {}. {intake}.", checkpoint_store.url());
            advice.inspect(|advice| println!("{advice}"));
            return Ok(());
        };
        let existing =
            kafka::prepare_existing(brokers, (application, &layout), checkpoint_store).await?;
        self.check_nothing_is_missing(&exported, Some(&existing.identity))?;
        let starts_at = async |topics: &Prepared, past: &Past| {
            let (start, at, store) = (self.start, &past.positions, checkpoint_store);
            kafka::patiently(|| topics.starts_at(brokers, application, start, at, store)).await
        };
        let mut starts = starts_at(&existing, &exported).await?;
        let loaded = origin.load(application, &layout, checkpoint_store).await?;
        self.check_nothing_is_missing(&loaded.1, Some(&existing.identity))?;
        if loaded.1.positions != exported.positions && self.start != Some(Start::Latest) {
            starts = starts_at(&existing, &loaded.1).await?;
        }

        let mut prepared =
            kafka::prepare(brokers, (application, &layout), checkpoint_store).await?;
        bequeath_sources(&exported.positions, self.start, &mut prepared.identity);
        let names = TopicNames::new(brokers, application, &layout);
        let is_as_before = |(partition, _): &(Partition, Position)| {
            let source = names.source(partition.stream);
            existing.identity.topic_ids.get(source) == prepared.identity.topic_ids.get(source)
        };
        starts.retain(is_as_before);
        prepared.starts.retain(|start| !is_as_before(start));
        starts.extend(starts_at(&prepared, &loaded.1).await?);
        starts.sort_by_key(|(partition, _)| *partition);
        let trimmed = &prepared.identity.created_sources;
        let identity = Identity::draw(application, config, Some(prepared.identity.clone()));
        let identity = Identity { layout, ..identity };
        self.create(config, checkpoint_store, &identity, starts, loaded).await?;

        println!("Created the ledger in {}", checkpoint_store.url());
        for stream in names.streams() {
            println!(
                "  events: {}, results: {}",
                names.source(stream),
                names.results(stream).unwrap_or("none")
            );
            if !trimmed.contains(names.source(stream)) {
                println!("    The source existed already, so the ledger will never trim it.");
            }
        }
        brokers.accepted_risks().iter().for_each(|risk| println!("Accepted risk: {risk}."));
        advice.inspect(|advice| println!("{advice}"));
        Ok(())
    }

    async fn create(
        &self,
        config: &Config,
        checkpoint_store: &CheckpointStore,
        identity: &Identity,
        starts: Vec<(Partition, Position)>,
        (tables, past): (StartingTables, Past),
    ) -> anyhow::Result<()> {
        // The export may have been replaced since it was first looked at.
        self.check_nothing_is_missing(&past, identity.kafka.as_ref())?;
        let mut genesis = Checkpoint::genesis(&identity.layout, starts);
        past.ledger.refuse_retries_in(&mut genesis);
        let settings = config.settings_after(past.ledger.settings.as_ref());
        let replaces_embedded = past.ledger.is_given_up && !past.ledger.has_log_servers;
        let replaces =
            replaces_embedded || past.is_continued_by(identity.kafka.as_ref(), self.start);
        if replaces && !self.accept_repeated_requests && !self.copies_embedded(&past).await? {
            spawn_blocking(move || past.ledger.wait_out_retries(Duration::ZERO)).await?;
        }
        checkpoint_store.begin_settings(settings, config).await?;
        Ok(checkpoint_store.create_ledger(identity, &genesis, &tables).await?)
    }

    /// Whether the tables are a plain export of an embedded ledger, or from one that still runs.
    async fn copies_embedded(&self, Past { ledger, .. }: &Past) -> anyhow::Result<bool> {
        if !ledger.is_embedded || ledger.is_final || ledger.is_given_up {
            return Ok(false);
        }
        let Some(named) = &self.from_store else { return Ok(true) };
        let Ok(old) = Config::load(Path::new(named)) else { return Ok(false) };
        let identity = CheckpointStore::open(&old.checkpoints)?.current_identity().await?;
        Ok(snapshot::has_running_node(&identity, &old).await)
    }

    fn check_nothing_is_missing(
        &self,
        past: &Past,
        kafka: Option<&KafkaIdentity>,
    ) -> anyhow::Result<()> {
        ensure!(
            past.ledger.is_final
                || self.accept_missing_events
                || !past.is_continued_by(kafka, self.start),
            "these tables are from a ledger that had not ended, so it may have acknowledged events \
             that they lack. To replace that ledger, end it with `snapshot export --final`, as \
             \"Starting over\" in docs/how-to/start-over.md says. To restore a backup or make a copy \
             without its later events, pass --accept-missing-events"
        );
        past.ledger.check_nothing_is_unread(self.accept_missing_results)
    }

    /// An `init` may be repeated, also once its tables are gone. But one with other tables must not
    /// seem to have loaded them.
    async fn check_tables_were_loaded(
        &self,
        application: &Arc<Application>,
        config: &Config,
        checkpoint_store: &CheckpointStore,
    ) -> anyhow::Result<()> {
        if self.from.is_none() && self.from_store.is_none() {
            return Ok(());
        }
        let Some(loaded) = checkpoint_store.starting_digest().await? else { return Ok(()) };
        let url = checkpoint_store.url();
        let way_out = "To only check the ledger that is there, leave out --from and --from-store";
        let is_same = loaded != StartingTables::NOTHING_LOADED && {
            let given = self.given_digest(application, config, loaded).await.with_context(|| {
                format!(
                    "{url} holds a ledger already, and these tables cannot be compared with those \
                     that it started from. No tables were loaded. {way_out}"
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
        &self,
        application: &Arc<Application>,
        config: &Config,
        loaded: u64,
    ) -> anyhow::Result<Option<u64>> {
        if let Some(folder) = self.from.clone() {
            let application = application.clone();
            let digest = move || match tables::digest_of_tables(&application, &folder) {
                Err(_) if tables::are_tables_gone(&application, &folder) => Ok(None),
                digest => digest.map(Some),
            };
            return spawn_blocking(digest).await?;
        }
        let may_exist = |named: &&String| {
            named.contains("://") || !matches!(Path::new(named).try_exists(), Ok(false))
        };
        let Some(named) = self.from_store.as_ref().filter(may_exist) else { return Ok(None) };
        let old = open_store(named, &config.checkpoints)?;
        if old.identity().await?.is_none() {
            return Ok(None);
        }
        let old = old.current_identity().await?;
        // A rehearsal's copy lacks the events that came between it and the ledger's end.
        let may_be_earlier = self.accept_missing_events || !old.configuration.has_ended;
        let is_earlier = loaded == tables::digest_of_copy(&old, false);
        Ok(Some(tables::digest_of_copy(&old, !(is_earlier && may_be_earlier))))
    }
}
