//! `snapshot export`.

use std::path::PathBuf;
use std::sync::Arc;

use ledgerline_config::Config;

use crate::Application;
use crate::snapshot::{self, Format, MAY_LACK_EVENTS};

/// What to do with snapshots.
#[derive(Debug, clap::Subcommand)]
pub enum Snapshot {
    /// Writes every table as of one epoch, with every event that was acknowledged before this call.
    /// Without --final, a running ledger runs on. If no node runs, this replays the order log itself, which needs
    /// the log servers, and Kafka only if those have restarted since the nodes ran.
    Export {
        /// The ledger's configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// The folder for the table files and `snapshot.json`. An earlier export of the same ledger
        /// is replaced once this one is whole. A folder with any other tables is refused.
        #[arg(long, value_name = "DIR", required_unless_present = "is_final")]
        out: Option<PathBuf>,
        /// The form of the table files.
        #[arg(long, value_enum, default_value_t)]
        format: Format,
        /// Needs nothing but the checkpoint store. If the ledger has ever run, this is refused
        /// without --accept-missing-events.
        #[arg(long)]
        last_checkpoint: bool,
        /// Exports the last checkpoint as it is, though it may lack events that were acknowledged.
        /// If the ledger is halted because its order log has lost batches, this first replays those
        /// that are left, unless --last-checkpoint is given.
        #[arg(long)]
        accept_missing_events: bool,
        /// First ends the ledger for good, so that a new one can take its place. No node of it ever
        /// runs again. Without --out it does only that, as `init --from-store` needs.
        #[arg(long = "final", conflicts_with_all = ["last_checkpoint", "accept_missing_events"])]
        is_final: bool,
        /// Goes on without Kafka, even if the order log has yet to be checked against the results there.
        /// With --final, the results that Kafka lacks are never published.
        #[arg(long)]
        accept_missing_results: bool,
    },
}

impl Snapshot {
    pub(super) async fn run(self, application: Arc<Application>) -> anyhow::Result<()> {
        let Self::Export {
            config,
            out,
            format,
            last_checkpoint,
            accept_missing_events,
            is_final,
            accept_missing_results,
        } = self;
        let config = Config::load(&config)?;
        if is_final {
            snapshot::end_ledger(&application, &config, accept_missing_results).await?;
            println!("The ledger has ended.");
        }
        let Some(out) = out else { return Ok(()) };
        if last_checkpoint && !accept_missing_events {
            let (checkpoint_store, _) = snapshot::open(&application, &config).await?;
            anyhow::ensure!(
                !snapshot::has_run(&checkpoint_store).await?,
                "leave out --last-checkpoint, and the export will hold every event, also if no \
                 node runs. {MAY_LACK_EVENTS}"
            );
        }
        let snapshot = if last_checkpoint {
            snapshot::export_accepting_missing_events(application, &config, &out, format).await?
        } else if accept_missing_events {
            snapshot::export_what_is_left(application, &config, &out, format).await?
        } else if accept_missing_results {
            snapshot::export_accepting_missing_results(application, &config, &out, format).await?
        } else {
            snapshot::export(application, &config, &out, format).await?
        };
        let rows: u64 = snapshot.rows.values().sum();
        println!("Exported {rows} rows as of epoch {} to {}", snapshot.epoch, out.display());
        Ok(())
    }
}
