//! The embedded ledger: one node, with everything that it needs in one folder.
//!
//! ```text
//! ledgerline.toml   the configuration, for `status` and `snapshot export`, and for tuning
//! checkpoints/      the checkpoint store; the ledger exists once its identity is there
//! order-log/        every event since the oldest kept checkpoint
//! order-log.end     how far that was synced
//! store/            the tables, which are only a copy of the newest checkpoint
//! ```

mod folder;

use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, anyhow, ensure};
use futures::future::LocalBoxFuture;
use ledgerline_api::Application;
use ledgerline_backup::{Backup, Moment};
use ledgerline_checkpoints::{CheckpointStore, StartingTables};
use ledgerline_config::identity::Identity;
use ledgerline_config::security::SecurityConfig;
use ledgerline_config::{CheckpointsConfig, Config, LONGEST_RECEIPT, NodeConfig, Tuning};
use ledgerline_protocol::Checkpoint;
use ledgerline_registry::{Derivation, derive_layout};
use ledgerline_runtime::backup::{ONLY_A_COPY, Restore, check_restored};
use ledgerline_runtime::log::embedded::Segments;
use ledgerline_runtime::{ORDER_LOG_FOLDER, STATE_STORE_FOLDER};
use ledgerline_tables::{self as tables, Snapshot};
use tokio::task::spawn_blocking;

use self::folder::{CHECKPOINTS_FOLDER, Folder, LOADING_FILE, remove};
use crate::{Server, listen};

/// Where an embedded ledger listens unless told otherwise.
pub const DEFAULT_ADDRESS: &str = "127.0.0.1:7070";

const NODE_NAME: &str = "embedded";

/// What to open.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Options {
    /// The ledger's folder. A new ledger is made there if it is missing or empty.
    #[arg(long, value_name = "DIR")]
    pub dir: PathBuf,
    /// A folder with the starting tables, as CSV or Parquet. Only a new ledger reads it.
    #[arg(long, value_name = "TABLES")]
    pub from: Option<PathBuf>,
    /// Replaces a ledger, though unread or unpublished records of its topics stay behind.
    #[arg(long)]
    pub accept_missing_results: bool,
    /// Does not wait out the idempotency window of the ledger that the tables are from, so a retry may run twice.
    #[arg(long)]
    pub accept_repeated_requests: bool,
    /// Inherits no streams, feeds or schemas from the ledger that the tables are from.
    #[arg(long)]
    pub accept_changed_topics: bool,
    /// The address of the HTTP API. It is remembered, and is 127.0.0.1:7070 at first.
    #[arg(long, value_name = "ADDR")]
    pub listen: Option<String>,
    /// Serves the ledger's topics to Kafka clients here, such as 127.0.0.1:9092. It is remembered.
    #[arg(long, value_name = "ADDR")]
    pub kafka_listen: Option<String>,
    /// Sets `allow_insecure_network`: lets anyone who reaches those addresses use the ledger.
    #[arg(long)]
    pub allow_insecure_network: bool,
    /// The memory to use, at least 512. It is remembered, and is half of the machine's at first.
    #[arg(long, value_name = "MIB", value_parser = clap::value_parser!(u64).range(64..1 << 30))]
    pub memory_mib: Option<u64>,
    /// Publishes these tables' changes, each to `TABLE.changes`. It is remembered.
    #[arg(long, value_name = "TABLES", value_delimiter = ',')]
    pub change_feed: Vec<String>,
    /// Confirms, for a ledger of the earliest builds, that the application's types are those that it ran.
    #[arg(long)]
    pub application_unchanged: bool,
}

/// An embedded ledger whose folder this process has locked.
pub struct EmbeddedLedger {
    node: Server,
    config: Config,
    address: SocketAddr,
    _folder: Folder,
}

impl EmbeddedLedger {
    /// Opens the ledger in a folder, or makes it. If making it fails, the folder is left as it was.
    pub async fn open(application: Arc<Application>, options: &Options) -> Result<Self> {
        Self::open_or_restore(application, options, None).await
    }

    /// As [`Self::open`], but a new ledger is restored from a moment of a backup, if one is named.
    // The box keeps this code from being compiled again in each crate that awaits it.
    #[inline(never)]
    pub fn open_or_restore(
        application: Arc<Application>,
        options: &Options,
        backup: Option<(CheckpointsConfig, Moment)>,
    ) -> LocalBoxFuture<'_, Result<Self>> {
        Box::pin(Self::lock_and_open(application, options, backup))
    }

    async fn lock_and_open(
        application: Arc<Application>,
        options: &Options,
        backup: Option<(CheckpointsConfig, Moment)>,
    ) -> Result<Self> {
        let folder = Folder::lock(&options.dir)?;
        match Self::open_in(&folder, application, options, backup).await {
            Ok((node, config, address)) => Ok(Self { node, config, address, _folder: folder }),
            Err(error) => {
                folder.leave_as_found();
                Err(error)
            }
        }
    }

    /// The address of the HTTP API.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// The ledger's configuration.
    pub fn config(&self) -> &Config {
        &self.config
    }

    /// Where to report the process's size, if it holds nothing but this ledger.
    pub fn memory(&self) -> ledgerline_runtime::MemoryGauge {
        self.node.memory()
    }

    /// Runs until `shutdown`, or an error that waiting does not cure.
    pub async fn run(self, shutdown: impl Future<Output = ()>) -> Result<()> {
        self.node.run(shutdown).await
    }

    async fn open_in(
        folder: &Folder,
        application: Arc<Application>,
        options: &Options,
        backup: Option<(CheckpointsConfig, Moment)>,
    ) -> Result<(Server, Config, SocketAddr)> {
        let mut wanted = folder.read_config()?.unwrap_or_else(first_config);
        let named = options.listen.as_ref().unwrap_or(&wanted.nodes[0].http);
        let listener = listen(named).await?;
        let address = listener.local_addr()?;
        wanted.security.allow_insecure_network |= options.allow_insecure_network;
        let or_the_flag = |error| anyhow!("{error}, as --allow-insecure-network does");
        wanted.security.check_http(address).map_err(or_the_flag)?;
        wanted.nodes[0].http = with_port(named, address);
        let mut kafka_listener = None;
        if let Some(named) = options.kafka_listen.as_ref().or(wanted.nodes[0].kafka.as_ref()) {
            let address = kafka_listener.insert(listen(named).await?).local_addr()?;
            wanted.security.check_client_port("the Kafka port", address).map_err(or_the_flag)?;
            wanted.nodes[0].kafka = Some(with_port(named, address));
        }
        wanted.tuning.memory_mib = options.memory_mib.or(wanted.tuning.memory_mib);
        if !options.change_feed.is_empty() {
            wanted.change_feed.tables.clone_from(&options.change_feed);
            wanted.change_feed.check_tables(&application)?;
        }
        wanted.check_memory(application.tables().len())?;
        folder.update_config(&wanted)?;

        let mut config = Config::load(&folder.config_file())?;
        let checkpoint_store = CheckpointStore::open(&config.checkpoints)?;
        let identity = checkpoint_store.identity().await?;
        // A file that was written again may name the only node differently. It would stand by.
        if let Some(identity) = identity.as_ref().filter(|it| !it.is_cluster())
            && let [member] = &identity.configuration.members[..]
            && member.name != config.nodes[0].name
        {
            tracing::warn!("the ledger's node is `{}`; naming it so in the file", member.name);
            wanted.nodes[0].name.clone_from(&member.name);
            folder.update_config(&wanted)?;
            config = Config::load(&folder.config_file())?;
        }
        if options.application_unchanged && identity.is_some() {
            checkpoint_store.confirm_forms(&application).await?;
        }
        let mut node =
            Server::new(application.clone(), config.clone(), &config.nodes[0].name, listener)?;
        kafka_listener.map(|listener| node.serve_topics(listener)).transpose()?;
        if identity.is_none() {
            let origin = (options, backup);
            create(application, (folder, &config), checkpoint_store, origin).await?;
            config = Config::load(&folder.config_file())?;
            node.node.reread(config.clone());
        } else if let Some((location, moment)) = &backup {
            let epoch = check_restored(&checkpoint_store, (location, *moment), true).await?.epoch;
            tracing::info!("the ledger exists already, and was restored as of epoch {epoch}");
        } else if let Some(from) = &options.from {
            // A restart repeats the first command, whatever has become of its tables since. So only
            // a ledger that was made without any shows that they are meant to be loaded now.
            ensure!(
                checkpoint_store.starting_digest().await? != Some(StartingTables::NOTHING_LOADED),
                "{} holds a ledger already, which started empty. No tables were loaded. To start \
                 from {}, name another --dir. To run the ledger that is there, leave out --from",
                options.dir.display(),
                from.display(),
            );
            tracing::warn!("the ledger exists already, so {} is not loaded", from.display());
        }
        Ok((node, config, address))
    }
}

/// Keeps the host as it was given, since clients use that name. The port is the socket's, since the
/// system may have chosen it.
fn with_port(named: &str, bound: SocketAddr) -> String {
    format!("{}:{}", named.rsplit_once(':').map_or(named, |(host, _)| host), bound.port())
}

fn first_config() -> Config {
    let (name, dir, http) = (NODE_NAME.into(), ".".into(), DEFAULT_ADDRESS.into());
    Config {
        checkpoints: CheckpointsConfig {
            url: CHECKPOINTS_FOLDER.into(),
            ..CheckpointsConfig::default()
        },
        kafka: None,
        streams: Default::default(),
        schema_registry: None,
        schemas: Default::default(),
        order_log: Default::default(),
        log_servers: Vec::new(),
        change_feed: Default::default(),
        topics: Default::default(),
        security: SecurityConfig::default(),
        tuning: Tuning::default(),
        nodes: vec![NodeConfig { name, shard: 0, zone: None, dir, mesh: None, http, kafka: None }],
    }
}

/// Makes a new ledger. Its identity comes last, so a kill at any point leaves none.
async fn create(
    application: Arc<Application>,
    (home, config): (&Folder, &Config),
    checkpoint_store: CheckpointStore,
    (options, backup): (&Options, Option<(CheckpointsConfig, Moment)>),
) -> Result<()> {
    let (from, accepts_loss) = (&options.from, options.accept_missing_results);
    let folder = &config.nodes[0].dir;
    let order_log = folder.join(ORDER_LOG_FOLDER);
    ensure!(
        !folder.join(STATE_STORE_FOLDER).exists() && !Segments::was_opened(&order_log),
        "{} held a ledger, but its checkpoints at {} are missing. Restore the folder from a \
         backup, or name another",
        folder.display(),
        checkpoint_store.url(),
    );
    let loading = folder.join(LOADING_FILE);
    match from.is_some() || backup.is_some() {
        true => File::create(&loading).and_then(|_| File::open(folder)?.sync_all())?,
        false => ensure!(
            !loading.exists(),
            "{} was interrupted while it loaded its starting tables; pass --from again, or \
             --from-backup",
            folder.display(),
        ),
    }
    let export = from.as_deref().map(Snapshot::of_folder).transpose()?.flatten();
    let origin = export.and_then(|export| export.origin);
    origin.iter().try_for_each(|old| old.check_nothing_is_unread(accepts_loss))?;
    let version = origin.as_ref().map_or(&application, |old| old.version_in(&application)).clone();
    let mut identity = Identity::draw(&version, config, None);
    if backup.is_none() {
        let versions = (&*application, &*version);
        let origin = origin.unwrap_or_default().giving_up_topics(options.accept_changed_topics);
        let whole = origin.complete(config, &version).map_err(|error| origin.explain(error))?;
        let layout = derive_layout(&whole, versions, Derivation::New).await;
        identity.layout = layout.map_err(|error| origin.explain(error))?;
    }
    remove(&order_log)?;
    Segments::create(&order_log, identity.ledger)?;
    match backup {
        Some(backup) => {
            let place = (home, config, &checkpoint_store);
            Box::pin(restore(application, place, identity.ledger, backup, accepts_loss)).await?
        }
        None => import(version, (home, config), &checkpoint_store, &identity, options).await?,
    }
    // Once the ledger exists, nothing looks at this file.
    let _ = fs::remove_file(loading);
    Ok(())
}

async fn restore(
    application: Arc<Application>,
    (folder, config, target): (&Folder, &Config, &CheckpointStore),
    ledger: u64,
    (location, moment): (CheckpointsConfig, Moment),
    accepts_missing_results: bool,
) -> Result<()> {
    let mut restore = Restore::find(&application, Backup::open(&location).await?, moment).await?;
    let layout = restore.layout(config).await?;
    restore.claim(target).await?;
    restore.replay(&config.tuning, Some(target)).await?;
    if !accepts_missing_results {
        restore.check_leaves_nothing_unread(config).await?;
    }
    // A later `layout apply` would take away whatever the file leaves out.
    folder.update_config(&restore.complete(&folder.written_config()?, &layout).await?)?;
    restore.create_ledger((config, target), ledger, None).await?;
    tracing::info!("restored {}", restore.describe());
    if !restore.takes_over() {
        tracing::warn!("{ONLY_A_COPY}");
    }
    Ok(())
}

async fn import(
    application: Arc<Application>,
    (folder, config): (&Folder, &Config),
    checkpoint_store: &CheckpointStore,
    identity: &Identity,
    options: &Options,
) -> Result<()> {
    let (layout, target) = (identity.layout.clone(), checkpoint_store.clone());
    let (version, from) = (application.clone(), options.from.clone());
    let waits = !options.accept_repeated_requests;
    let import = move || {
        let tables = tables::import(&version, &layout, from.as_deref(), &target)?;
        let mut genesis = Checkpoint::genesis(&layout, []);
        let export = from.as_deref().map(Snapshot::of_folder).transpose()?.flatten();
        let origin = export.and_then(|export| export.origin).unwrap_or_default();
        origin.refuse_retries_in(&mut genesis);
        if waits && (origin.is_final || origin.is_given_up) {
            origin.wait_out_retries(LONGEST_RECEIPT);
        }
        anyhow::Ok((tables, genesis, origin))
    };
    let (tables, genesis, origin) = spawn_blocking(import).await??;
    let origin = origin.giving_up_topics(options.accept_changed_topics);
    // A later `layout apply` would take away whatever the file leaves out.
    folder.update_config(&origin.complete(&folder.written_config()?, &application)?)?;
    let settings = config.settings_after(origin.settings.as_ref());
    checkpoint_store.begin_settings(settings, config).await?;
    Ok(checkpoint_store.create_ledger(identity, &genesis, &tables).await?)
}
