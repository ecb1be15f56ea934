//! `log-server`: one member of the groups that hold a cluster's order log.

use std::path::PathBuf;

use ledgerline_config::Config;

use crate::shutdown_signal;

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
        let config = Config::load(&self.config)?;
        let own = config.log_server(&self.name)?;
        let listener = ledgerline_server::listen(self.listen.as_ref().unwrap_or(&own.http)).await?;
        ledgerline_server::log_server::run(&config, &self.name, listener, shutdown_signal()).await
    }
}
