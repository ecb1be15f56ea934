//! `log-server`: one member of the groups that hold a cluster's order log.

use std::path::PathBuf;

use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::{Config, LogServerConfig};

use crate::process::shutdown_of_a_service;

/// An append is many short steps. With threads to spare, each step would wake another one.
const LANES_PER_THREAD: usize = 4;

/// Which log server to run.
#[derive(Debug, clap::Args)]
pub struct LogServer {
    /// The ledger's configuration file.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The log server's name in that file.
    #[arg(long)]
    name: String,
    /// Binds its probes and metrics here instead of at its `http`, such as 0.0.0.0:7072.
    #[arg(long, value_name = "ADDR")]
    listen: Option<String>,
}

impl LogServer {
    pub(super) async fn run(self) -> anyhow::Result<()> {
        let mut config = Config::load(&self.config)?;
        if let Err(unlisted) = config.log_server(&self.name) {
            let own = as_recorded(&config, &self.name).await.ok_or(unlisted)?;
            config.log_servers.push(own);
        }
        let own = config.log_server(&self.name)?;
        let listener = ledgerline_server::listen(self.listen.as_ref().unwrap_or(&own.http)).await?;
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let threads = usize::from(config.lanes()).div_ceil(LANES_PER_THREAD).clamp(1, cores);
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let runtime = runtime.worker_threads(threads).thread_name("lanes").enable_all().build()?;
        let serve = async move {
            ledgerline_server::log_server::run(
                &config,
                Some(&self.config),
                &self.name,
                listener,
                shutdown_of_a_service(),
            )
            .await
        };
        let outcome = runtime.spawn(serve).await;
        runtime.shutdown_background();
        outcome?
    }
}

/// A file loses a server before `order-log apply` removes it, and until then its lanes may need it.
/// The recorded folder must exist, as it may be a path of the machine that made the record.
async fn as_recorded(config: &Config, name: &str) -> Option<LogServerConfig> {
    let servers = CheckpointStore::open(&config.checkpoints).ok()?.log_servers().await.ok()??;
    let own = servers.current.into_iter().find(|it| it.name == name && it.dir.is_dir())?;
    tracing::warn!(
        "the configuration file lacks `{name}`, which the ledger still has; following the ledger"
    );
    Some(own)
}
