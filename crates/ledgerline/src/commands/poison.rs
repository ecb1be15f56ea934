//! `poison reject`.

use std::path::PathBuf;
use std::sync::Arc;

use ledgerline_config::Config;

use crate::{Application, poison};

/// What to do about an event on which the application hangs or crashes.
#[derive(Debug, clap::Subcommand)]
pub enum Poison {
    /// Rejects the event for good, with the reason `poison`. Repeat it if it was interrupted.
    ///
    /// Every node must be running this same executable. The command refuses unless the event fails
    /// again in a trial, and no result or checkpoint depends on it.
    Reject(Reject),
    /// Runs the trial, in a child process of `reject`.
    #[command(hide = true)]
    Try,
}

/// The arguments of `poison reject`.
#[derive(Debug, clap::Args)]
pub struct Reject {
    /// The ledger's configuration file.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    #[command(flatten)]
    options: poison::Options,
}

impl Poison {
    pub(super) async fn run(self, application: Arc<Application>) -> anyhow::Result<()> {
        let Poison::Reject(Reject { config, options }) = self else {
            return poison::trial::run(application).await;
        };
        poison::reject(&application, &Config::load(&config)?, &options, |it| println!("{it}")).await
    }
}
