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
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, anyhow, ensure};
use futures::future::LocalBoxFuture;
use ledgerline_api::Application;
use ledgerline_checkpoints::{CheckpointStore, StartingTables};
use ledgerline_config::identity::Identity;
use ledgerline_config::security::SecurityConfig;
use ledgerline_config::{CheckpointsConfig, Config, NodeConfig, Tuning};
pub use ledgerline_runtime::creation::StartingPoint;
use ledgerline_runtime::creation::{CreationPlan, NewLedger, Provenance, Succession, load};
use ledgerline_runtime::log::embedded::Segments;
use ledgerline_runtime::{ORDER_LOG_FOLDER, STATE_STORE_FOLDER};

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
    /// A folder with the starting tables, as CSV or Parquet. An export continues its ledger, from the
    /// checkpoint store that it names. Only a new ledger reads it.
    #[arg(long, value_name = "TABLES")]
    pub from: Option<PathBuf>,
    /// Loads only the tables of an export or a store, without idempotency keys, records, groups or
    /// settings. A retry of a request to the old ledger runs again.
    #[arg(long)]
    pub tables_only: bool,
    /// Continues a ledger that has not ended, or a backup that is not fenced, though the original may
    /// have acknowledged later events. Nothing stops that original.
    #[arg(long)]
    pub accept_missing_events: bool,
    /// Replaces a ledger, though unread or unpublished records of its topics stay behind.
    #[arg(long)]
    pub accept_missing_results: bool,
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
    /// For benchmarks: a line for the file's `[tuning]` section. It may be repeated, and is remembered.
    #[arg(long, value_name = "NAME=VALUE", hide = true)]
    pub tune: Vec<String>,
    /// Publishes these tables' changes, each to `TABLE.changes`. It is remembered.
    #[arg(long, value_name = "TABLES", value_delimiter = ',')]
    pub change_feed: Vec<String>,
    /// Confirms, for a ledger of the earliest builds, that the application's types are those that it ran.
    #[arg(long)]
    pub application_unchanged: bool,
}

impl Options {
    /// What these say about a new ledger that starts `from` there.
    pub fn provenance(&self, from: StartingPoint) -> Provenance {
        Provenance {
            from,
            is_tables_only: self.tables_only,
            accepts_missing_events: self.accept_missing_events,
            accepts_missing_results: self.accept_missing_results,
        }
    }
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
        let from = options.from.clone().map_or(StartingPoint::Nothing, StartingPoint::Folder);
        Self::open_from(application, options, from).await
    }

    /// As [`Self::open`], but a new ledger starts `from` there, whatever [`Options::from`] says.
    // The box keeps this code from being compiled again in each crate that awaits it.
    #[inline(never)]
    pub fn open_from(
        application: Arc<Application>,
        options: &Options,
        from: StartingPoint,
    ) -> LocalBoxFuture<'_, Result<Self>> {
        Box::pin(Self::lock_and_open(application, options, from))
    }

    async fn lock_and_open(
        application: Arc<Application>,
        options: &Options,
        from: StartingPoint,
    ) -> Result<Self> {
        let folder = Folder::lock(&options.dir)?;
        match Self::open_in(&folder, application, options, &options.provenance(from)).await {
            Ok((node, config, address)) => Ok(Self { node, config, address, _folder: folder }),
            Err(error) => {
                if !folder.may_hold_an_heir().await {
                    folder.leave_as_found();
                }
                Err(error)
            }
        }
    }

    /// Whether `dir` holds a ledger.
    pub async fn exists_in(dir: &Path) -> Result<bool> {
        let Some(store) = folder::store_in(dir)? else { return Ok(false) };
        Ok(store.identity().await?.is_some())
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
        provenance: &Provenance,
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
        wanted.tuning = wanted.tuning.with_lines(&options.tune)?;
        wanted.tuning.memory_mib = options.memory_mib.or(wanted.tuning.memory_mib);
        if !options.change_feed.is_empty() {
            wanted.change_feed.tables.clone_from(&options.change_feed);
            wanted.change_feed.check_tables(&application)?;
        }
        wanted.check_memory(application.tables().len())?;
        // A binary that is too old for the ledger fails here, before it has changed anything.
        Self::exists_in(&options.dir).await?;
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
            Box::pin(create(&application, (folder, &config), &checkpoint_store, provenance))
                .await?;
            config = Config::load(&folder.config_file())?;
            node.node.reread(config.clone());
        } else if let Some(epoch) =
            provenance.check_succeeded((&config.checkpoints, &checkpoint_store), true).await?
        {
            tracing::info!("the ledger exists already, and was restored as of epoch {epoch}");
        } else if let Some(from) = provenance.from.tables() {
            // A restart repeats the first command, whatever has become of its tables since. So only
            // a ledger that was made without any shows that they are meant to be loaded now.
            ensure!(
                checkpoint_store.starting_digest().await? != Some(StartingTables::NOTHING_LOADED),
                "{} holds a ledger already, which started empty. No tables were loaded. To start \
                 from {from}, name another --dir. To run the ledger that is there, leave out --from",
                options.dir.display(),
            );
            tracing::warn!("the ledger exists already, so {from} is not loaded");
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
    application: &Arc<Application>,
    (home, config): (&Folder, &Config),
    checkpoint_store: &CheckpointStore,
    provenance: &Provenance,
) -> Result<()> {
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
    match !matches!(provenance.from, StartingPoint::Nothing) {
        true => File::create(&loading).and_then(|_| File::open(folder)?.sync_all())?,
        false => ensure!(
            !loading.exists(),
            "{} was interrupted while it loaded its starting tables; pass --from again, \
             --from-store or --from-backup",
            folder.display(),
        ),
    }
    let id = Identity::draw(application, config, None).ledger;
    let store = checkpoint_store;
    let new = NewLedger { application, config, store, id, start: None, fixes_topics: false };
    let plan = provenance.plan(new).await?;
    remove(&order_log)?;
    Segments::create(&order_log, id)?;
    match plan {
        CreationPlan::Load(tables) => load(new, tables).await?,
        CreationPlan::Succeed(old) => {
            let next = Succession::prepare(new, old, provenance.accepts_missing_results).await?;
            // A later `layout apply` would take away whatever the file leaves out.
            let whole = next.predecessor.complete(&home.written_config()?, &next.layout).await?;
            home.update_config(&whole)?;
            let account = next.finish().await?;
            tracing::info!("{account}");
        }
    }
    // Once the ledger exists, nothing looks at this file.
    let _ = fs::remove_file(loading);
    Ok(())
}
