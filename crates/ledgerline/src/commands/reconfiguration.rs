//! `layout` and `version`: changing a ledger while it runs.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use futures::future::LocalBoxFuture;
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::Config;
use ledgerline_config::identity::SqlFile;
use ledgerline_release::Format;

use crate::reconfiguration::{Activation, Change, Start, activate_version, apply_change};
use crate::{Application, reconfiguration};

/// The least time before a line that only counts nodes.
const LINE_INTERVAL: Duration = Duration::from_secs(1);

/// What to do with the layout.
#[derive(Debug, clap::Subcommand)]
pub enum Layout {
    /// Adds or removes shards, replicas or lanes, or replaces nodes. Repeat it to resume.
    ///
    /// Start the nodes that are new with the same file, before or after; they stand by until the
    /// switch. Nodes that it does not list stop by themselves.
    Apply {
        /// A configuration file that lists the nodes that the ledger is to have.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// Also deals the source partitions out to the lanes by their recent load, if that relieves
        /// the busiest shard by a tenth or more.
        #[arg(long)]
        balance: bool,
        /// Confirms that the change feeds which the file leaves out are to be turned off.
        #[arg(long, conflicts_with = "balance")]
        accept_data_loss: bool,
    },
    /// Cancels a reconfiguration that is still being prepared.
    Cancel {
        /// The ledger's configuration file, old or new.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
}

/// What to do with the application's version.
#[derive(Debug, clap::Subcommand)]
pub enum Version {
    /// Switches to a later version, which every node's binary must hold. Repeat it to resume.
    Activate {
        /// The ledger's configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// The version. By default, the newest that this binary holds.
        #[arg(long, value_name = "NUMBER")]
        to: Option<u32>,
        #[command(flatten)]
        checks: Checks,
    },
    /// Lets this executable take over under the running version, though its logic differs.
    Hotfix {
        /// The ledger's configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Confirms, for a ledger of the earliest builds, that the application's types are those that it ran.
    ConfirmUnchanged {
        /// The ledger's configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Cancels a reconfiguration that is still being prepared.
    Cancel {
        /// The ledger's configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
}

/// What an activation accepts.
#[derive(Debug, clap::Args)]
pub struct Checks {
    /// Where the streams that it adds begin. It is required if their sources hold records.
    #[arg(long, value_name = "WHERE", value_parser = start_of_new_stream())]
    start: Option<Start>,
    /// Streams whose kept samples the new version may reject, as no such events come any more.
    #[arg(long, value_name = "STREAMS", value_delimiter = ',')]
    accept_rejections_in: Vec<String>,
    /// Refuses a version whose new indexes take longer than this to build, as events wait meanwhile.
    #[arg(long, value_name = "SECONDS", default_value_t = reconfiguration::USUAL_INDEX_PAUSE.as_secs())]
    max_index_pause_s: u64,
}

/// The side of `deploy` that needs no compiler.
#[derive(Debug, clap::Args)]
pub struct Deployment {
    /// The ledger's configuration file.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    #[command(flatten)]
    checks: Checks,
}

impl Deployment {
    /// The version that the ledger runs.
    pub async fn running(&self) -> Result<SqlFile> {
        let store = CheckpointStore::open(&Config::load(&self.config)?.checkpoints)?;
        let sql = store.for_a_long_command().current_identity().await?.sql();
        sql.context("the ledger runs an application in Rust; use `version activate`")
    }

    /// Switches the ledger to a version.
    #[inline(never)]
    pub fn run(self, version: Arc<Application>) -> LocalBoxFuture<'static, Result<()>> {
        Box::pin(async move {
            // The last release could not compile that argument, and the ledger may still go back to it.
            if version.streams().iter().any(|stream| stream.repeats_are_harmless) {
                let store = CheckpointStore::open(&Config::load(&self.config)?.checkpoints)?;
                anyhow::ensure!(
                    store.for_a_long_command().recorded_format().await? >= Format::NINTH,
                    "nothing is deployed, because `repeats_are_harmless` needs `upgrade finish` first. \
                     Until then, list the stream in `allow_repeated_events` under [topics]"
                );
            }
            self.checks.activate(&version, None, &self.config).await?;
            super::local::note_sql(&self.config, SqlFile::of(&version))
        })
    }
}

impl Checks {
    async fn activate(
        self,
        application: &Arc<Application>,
        version: Option<u32>,
        config: &Path,
    ) -> Result<()> {
        let Checks { start, accept_rejections_in, max_index_pause_s } = self;
        let max_index_pause = Some(Duration::from_secs(max_index_pause_s));
        let activation = Activation { version, start, accept_rejections_in, max_index_pause };
        let config = Config::load(config)?;
        match activate_version(application, &config, activation, show_progress()).await? {
            Some(version) => println!("The ledger runs version {version}."),
            None => println!("The ledger runs this version already."),
        }
        Ok(())
    }
}

impl Layout {
    pub(super) async fn run(self, application: Arc<Application>) -> Result<()> {
        let (config, change) = match self {
            Layout::Apply { config, balance: true, .. } => (config, Change::Balance),
            Layout::Apply { config, accept_data_loss: true, .. } => {
                (config, Change::AllAcceptingLoss)
            }
            Layout::Apply { config, .. } => (config, Change::All),
            Layout::Cancel { config } => return cancel(&application, &config).await,
        };
        match apply_change(&application, &Config::load(&config)?, change, show_progress()).await? {
            true => println!("The ledger runs on its new layout."),
            false => println!("The ledger has this layout already."),
        }
        Ok(())
    }
}

impl Version {
    pub(super) async fn run(self, application: Arc<Application>) -> Result<()> {
        match self {
            Version::Activate { config, to, checks } => {
                checks.activate(&application, to, &config).await
            }
            Version::Hotfix { config } => {
                let store = CheckpointStore::open(&Config::load(&config)?.checkpoints)?;
                let store = store.for_a_long_command();
                store.current_identity().await?.version_in(&application)?;
                let build = ledgerline_protocol::Build(ledgerline_runtime::poison::build().await?);
                store.allow_hotfix(build).await?;
                println!(
                    "Build {build} may take over with other logic. It changes no earlier answer."
                );
                Ok(())
            }
            Version::ConfirmUnchanged { config } => {
                let store = CheckpointStore::open(&Config::load(&config)?.checkpoints)?;
                store.for_a_long_command().confirm_forms(&application).await?;
                println!("The ledger knows how its columns are stored, and checks every build.");
                Ok(())
            }
            Version::Cancel { config } => cancel(&application, &config).await,
        }
    }
}

fn start_of_new_stream() -> impl TypedValueParser<Value = Start> {
    let start = |word: String| if word == "latest" { Start::Latest } else { Start::Earliest };
    PossibleValuesParser::new(["earliest", "latest"]).map(start)
}

async fn cancel(application: &Arc<Application>, config: &Path) -> Result<()> {
    match reconfiguration::cancel(application, &Config::load(config)?).await? {
        Some(described) => println!("Cancelled the reconfiguration to {described}."),
        None => println!("No reconfiguration is under way."),
    }
    Ok(())
}

/// Prints each step to standard error. Counts of nodes change quickly, so those are thinned out.
pub(super) fn show_progress() -> impl FnMut(&str) {
    let started = Instant::now();
    let (mut last_line, mut last_at) = (String::new(), started);
    move |line| {
        let is_count = line.starts_with(|first: char| first.is_ascii_digit());
        if line != last_line && (!is_count || last_at.elapsed() >= LINE_INTERVAL) {
            eprintln!("[{:6.1} s] {line}", started.elapsed().as_secs_f64());
            (last_line, last_at) = (line.to_owned(), Instant::now());
        }
    }
}
