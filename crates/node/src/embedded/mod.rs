//! The embedded ledger: one node, with everything that it needs in one folder.
//!
//! ```text
//! ledgerline.toml   the configuration, for `status` and `snapshot export`, and for tuning
//! checkpoints/      the archive; the ledger exists once its identity is there
//! order-log/        every event since the oldest kept checkpoint
//! store/            the tables, which are only a copy of the newest checkpoint
//! ```

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use ledgerline_api::Application;
use ledgerline_engine::Checkpoint;
use tokio::task::spawn_blocking;

use crate::archive::Archive;
use crate::config::{Config, NodeConfig, StoreConfig, Tuning};
use crate::identity::{Era, Identity};
use crate::lock::lock_patiently;
use crate::log::embedded::Segments;
use crate::node::{self, Node, ORDER_LOG_FOLDER};
use crate::security::SecurityConfig;
use crate::stores::STORE_FOLDER;
use crate::tables;

/// Where an embedded ledger listens unless told otherwise.
pub const DEFAULT_ADDRESS: &str = "127.0.0.1:7070";

const CONFIG_FILE: &str = "ledgerline.toml";
const NEXT_CONFIG_FILE: &str = "ledgerline.toml.next";
const ARCHIVE_FOLDER: &str = "checkpoints";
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
    /// The address of the HTTP API. It is remembered, and is 127.0.0.1:7070 at first.
    #[arg(long, value_name = "ADDR")]
    pub listen: Option<String>,
    /// Sets `allow_insecure_network`: lets anyone who reaches that address use the ledger.
    #[arg(long)]
    pub allow_insecure_network: bool,
    /// The memory to use. It is remembered, and is half of the machine's at first.
    #[arg(long, value_name = "MIB", value_parser = clap::value_parser!(u64).range(64..1 << 30))]
    pub memory_mib: Option<u64>,
}

/// An embedded ledger whose folder this process has locked.
pub struct EmbeddedLedger {
    node: Node,
    config: Config,
    address: SocketAddr,
    _folder: Folder,
}

impl EmbeddedLedger {
    /// Opens the ledger in a folder, or makes it. If making it fails, the folder is left as it was.
    pub async fn open(application: Arc<Application>, options: &Options) -> Result<Self> {
        let folder = Folder::lock(&options.dir)?;
        match Self::open_in(&folder, application, options).await {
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

    /// Runs until `shutdown`, or an error that waiting does not cure.
    pub async fn run(self, shutdown: impl Future<Output = ()>) -> Result<()> {
        self.node.run(shutdown).await
    }

    async fn open_in(
        folder: &Folder,
        application: Arc<Application>,
        options: &Options,
    ) -> Result<(Node, Config, SocketAddr)> {
        let found = folder.read_config()?;
        let mut wanted = found.clone().unwrap_or_else(first_config);
        let listener =
            node::listen(options.listen.as_ref().unwrap_or(&wanted.nodes[0].http)).await?;
        let address = listener.local_addr()?;
        wanted.security.allow_insecure_network |= options.allow_insecure_network;
        let checked = wanted.security.check_http(address);
        checked.map_err(|error| anyhow!("{error}, as --allow-insecure-network does"))?;
        wanted.nodes[0].http = address.to_string();
        wanted.tuning.memory_mib = options.memory_mib.or(wanted.tuning.memory_mib);
        // An unchanged file keeps its comments, and needs no room on a full disk.
        if found.as_ref().map(toml::to_string).transpose()? != Some(toml::to_string(&wanted)?) {
            folder.write_config(&wanted)?;
        }

        let config = Config::load(&folder.path.join(CONFIG_FILE))?;
        let node = Node::new(application.clone(), config.clone(), &config.nodes[0].name, listener)?;
        let archive = Archive::open(&config.store)?;
        if archive.identity().await?.is_none() {
            create(application, &config, archive, options.from.clone()).await?;
        } else if let Some(from) = &options.from {
            tracing::info!("the ledger exists already, so {} is not loaded", from.display());
        }
        Ok((node, config, address))
    }
}

fn first_config() -> Config {
    let (name, dir, http) = (NODE_NAME.into(), ".".into(), DEFAULT_ADDRESS.into());
    Config {
        store: StoreConfig { url: ARCHIVE_FOLDER.into(), ..StoreConfig::default() },
        kafka: None,
        security: SecurityConfig::default(),
        tuning: Tuning::default(),
        nodes: vec![NodeConfig { name, shard: 0, dir, mesh: None, http }],
    }
}

/// Makes a new ledger. Its identity comes last, so a kill at any point leaves none.
async fn create(
    application: Arc<Application>,
    config: &Config,
    archive: Archive,
    from: Option<PathBuf>,
) -> Result<()> {
    let folder = &config.nodes[0].dir;
    let order_log = folder.join(ORDER_LOG_FOLDER);
    ensure!(
        !folder.join(STORE_FOLDER).exists() && !Segments::was_opened(&order_log),
        "{} held a ledger, but its checkpoints at {} are missing. Restore the folder from a \
         backup, or name another",
        folder.display(),
        archive.url(),
    );
    let identity = Identity {
        ledger: rand::random(),
        application: application.name().into(),
        fingerprint: application.fingerprint(),
        layout: config.layout(&application),
        kafka: None,
        era: Era::first(&application, config),
    };
    remove(&order_log)?;
    Segments::create(&order_log, identity.ledger)?;
    let (layout, target) = (identity.layout.clone(), archive.clone());
    let import = move || tables::import(&application, &layout, from.as_deref(), &target);
    let tables = spawn_blocking(import).await??;
    let genesis = Checkpoint::genesis(&identity.layout, []);
    Ok(archive.create_ledger(&identity, &genesis, &tables).await?)
}

/// A ledger's folder, locked against other processes.
struct Folder {
    path: PathBuf,
    existed: bool,
    held_a_config: bool,
    handle: File,
}

impl Folder {
    fn lock(path: &Path) -> Result<Folder> {
        let shown = path.display();
        let existed = path.exists();
        let handle = create_durably(path)
            .and_then(|()| File::open(path))
            .with_context(|| format!("cannot open the folder {shown}"))?;
        match lock_patiently(&handle) {
            Err(TryLockError::WouldBlock) => {
                bail!("{shown} is in use by another process; stop that one, or name another folder")
            }
            locked => locked.with_context(|| format!("cannot lock {shown}"))?,
        }
        let held_a_config = path.join(CONFIG_FILE).exists();
        if !held_a_config {
            let entries = fs::read_dir(path).with_context(|| format!("cannot list {shown}"))?;
            let mut names = entries.flatten().map(|entry| entry.file_name());
            if let Some(name) = names.find(|name| !is_harmless(&name.to_string_lossy())) {
                bail!(
                    "{shown} is not a ledger's folder: it holds {} and no {CONFIG_FILE}. \
                     Name a new or empty folder",
                    name.display()
                );
            }
        }
        Ok(Folder { path: path.into(), existed, held_a_config, handle })
    }

    /// The configuration as it is written, with its relative paths.
    fn read_config(&self) -> Result<Option<Config>> {
        if !self.held_a_config {
            return Ok(None);
        }
        let file = self.path.join(CONFIG_FILE);
        ensure!(
            Config::load(&file)?.kafka.is_none(),
            "{} describes a cluster; run it with `node` or `local up`",
            file.display()
        );
        Ok(Some(toml::from_str(&fs::read_to_string(file)?)?))
    }

    fn write_config(&self, config: &Config) -> Result<()> {
        let (text, next) = (toml::to_string(config)?, self.path.join(NEXT_CONFIG_FILE));
        let write = || {
            let mut file = File::create(&next)?;
            file.write_all(text.as_bytes())?;
            file.sync_all()?;
            fs::rename(&next, self.path.join(CONFIG_FILE))?;
            self.handle.sync_all()
        };
        write().with_context(|| format!("cannot write {}", next.display()))
    }

    /// Removes what this process put into a folder that held nothing of a ledger before.
    fn leave_as_found(&self) {
        if self.held_a_config {
            return;
        }
        for name in [ARCHIVE_FOLDER, ORDER_LOG_FOLDER] {
            let _ = remove(&self.path.join(name));
        }
        for name in [NEXT_CONFIG_FILE, CONFIG_FILE] {
            let _ = fs::remove_file(self.path.join(name));
        }
        if !self.existed {
            let _ = fs::remove_dir(&self.path);
        }
    }
}

/// A new volume has `lost+found`, and a shell may have sent this process's output to the folder.
fn is_harmless(name: &str) -> bool {
    name == "lost+found" || name == NEXT_CONFIG_FILE || name.ends_with(".log")
}

/// Syncs each new folder's name, without which a power cut could take the whole ledger.
fn create_durably(folder: &Path) -> io::Result<()> {
    let folder = std::path::absolute(folder)?;
    let missing = folder.ancestors().take_while(|it| !it.exists()).count();
    fs::create_dir_all(&folder)?;
    let mut parents = folder.ancestors().skip(1).take(missing);
    parents.try_for_each(|parent| File::open(parent)?.sync_all())
}

fn remove(folder: &Path) -> Result<()> {
    match fs::remove_dir_all(folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed.with_context(|| format!("cannot remove {}", folder.display())),
    }
}
