//! `snapshot export`.

use std::path::PathBuf;
use std::sync::Arc;

use ledgerline_config::Config;

use crate::Application;
use crate::snapshot::{self, Format};

/// What to do with snapshots.
#[derive(Debug, clap::Subcommand)]
pub enum Snapshot {
    /// Writes every table as of one epoch, no older than this call, while the ledger runs on.
    Export {
        /// The ledger's configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// The folder for the table files and `snapshot.json`. An earlier export there is replaced
        /// once this one is whole.
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
        /// The form of the table files.
        #[arg(long, value_enum, default_value_t)]
        format: Format,
        /// Exports the last checkpoint without asking a node for a new one. It works on a stopped
        /// ledger, and may lack the latest events.
        #[arg(long)]
        last_checkpoint: bool,
    },
}

impl Snapshot {
    pub(super) async fn run(self, application: Arc<Application>) -> anyhow::Result<()> {
        let Self::Export { config, out, format, last_checkpoint } = self;
        let config = Config::load(&config)?;
        let snapshot = if last_checkpoint {
            snapshot::export_last_checkpoint(application, &config, &out, format).await?
        } else {
            snapshot::export(application, &config, &out, format).await?
        };
        let rows: u64 = snapshot.rows.values().sum();
        println!("Exported {rows} rows as of epoch {} to {}", snapshot.epoch, out.display());
        Ok(())
    }
}
