//! `snapshot export`.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use ledgerline_backup::Backup;
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::Config;
use ledgerline_runtime::backup::Restore;
use ledgerline_tables::check_export;
use tokio::time::timeout;

use super::from_backup::FromBackup;
use crate::Application;
use crate::snapshot::{self, Format, MAY_LACK_EVENTS, Selection};

const STORE_PATIENCE: Duration = Duration::from_secs(1);

/// What to do with snapshots.
#[derive(Debug, clap::Subcommand)]
pub enum Snapshot {
    /// Writes every table as of one epoch, with every event that was acknowledged before this call.
    /// Without --final, a running ledger runs on. If no node runs, this replays the order log itself, which needs
    /// the log servers, and Kafka only if those have restarted since the nodes ran.
    Export {
        /// The ledger's configuration file. With --from-backup, the ledger itself is not needed.
        #[arg(long, value_name = "FILE", required_unless_present = "from_backup")]
        config: Option<PathBuf>,
        #[command(flatten)]
        backup: FromBackup,
        /// The folder for the table files and `snapshot.json`. An earlier export of the same ledger
        /// is replaced once this one is whole. A folder with any other tables is refused.
        #[arg(long, value_name = "DIR", required_unless_present = "is_final")]
        out: Option<PathBuf>,
        /// The form of the table files.
        #[arg(long, value_enum, default_value_t)]
        format: Format,
        /// Exports only these tables. Such an export cannot be loaded with --tables-only.
        #[arg(long, value_name = "NAME,...", value_delimiter = ',', requires = "out")]
        tables: Vec<String>,
        /// Needs nothing but the checkpoint store. If the ledger has ever run, this is refused
        /// without --accept-missing-events.
        #[arg(long, conflicts_with = "from_backup")]
        last_checkpoint: bool,
        /// Exports the last checkpoint as it is, though it may lack events that were acknowledged.
        /// If the ledger is halted because its order log has lost batches, this first replays those
        /// that are left, unless --last-checkpoint is given.
        #[arg(long, conflicts_with = "from_backup")]
        accept_missing_events: bool,
        /// First ends the ledger for good, so that a new one can take its place. No node of it ever
        /// runs again. Without --out it does only that, as `init --from-store` needs.
        #[arg(long = "final", conflicts_with_all = ["last_checkpoint", "accept_missing_events", "from_backup"])]
        is_final: bool,
        /// Goes on without Kafka, even if the order log has yet to be checked against the results there.
        /// With --final, it gives up the results that Kafka lacks.
        #[arg(long, conflicts_with = "from_backup")]
        accept_missing_results: bool,
    },
}

impl Snapshot {
    pub(super) async fn run(self, application: Arc<Application>) -> anyhow::Result<()> {
        let Self::Export {
            config,
            backup,
            out,
            format,
            tables,
            last_checkpoint,
            accept_missing_events,
            is_final,
            accept_missing_results,
        } = self;
        let selection = Selection { format, tables };
        let config = config.as_deref().map(Config::load).transpose()?;
        let backup = backup.resolve(config.as_ref().map(|config| &config.checkpoints))?;
        if let Some(((location, moment), out)) = backup.zip(out.as_deref()) {
            let backup = Backup::open(&location).await?;
            if let Some(config) = &config {
                check_is_of(&backup, config).await?;
            }
            let mut restore = Restore::find(&application, backup, moment).await?;
            let tuning = config.map(|config| config.tuning).unwrap_or_default();
            // If the moment is a checkpoint, the export is the first to read its rows.
            let snapshot = loop {
                restore.replay(&tuning).await?;
                let store = restore.store().clone();
                match snapshot::write(application.clone(), (store, None), out, selection.clone())
                    .await
                {
                    Ok(snapshot) => break snapshot,
                    Err(error) => restore.fall_back(error).await?,
                }
            };
            println!("Restored {}.", restore.describe());
            report(&snapshot, out);
            return Ok(());
        }
        let config = config.context("pass --config")?;
        if is_final {
            // Ending cannot be undone, so the export's refusals come first.
            let (store, identity) = snapshot::open(&application, &config).await?;
            selection.check(identity.version_in(&application)?)?;
            if let Some(out) = out.clone() {
                let application = application.clone();
                let selection = selection.clone();
                let check = move || check_export(&application, &store, &out, &selection);
                tokio::task::spawn_blocking(check).await??;
            }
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
            snapshot::export_accepting_missing_events(application, &config, &out, selection).await?
        } else if accept_missing_events {
            snapshot::export_what_is_left(application, &config, &out, selection).await?
        } else if accept_missing_results {
            snapshot::export_accepting_missing_results(application, &config, &out, selection)
                .await?
        } else {
            snapshot::export(application, &config, &out, selection).await?
        };
        report(&snapshot, &out);
        Ok(())
    }
}

fn report(snapshot: &snapshot::Snapshot, out: &Path) {
    let rows: u64 = snapshot.rows.values().sum();
    println!("Exported {rows} rows as of epoch {} to {}", snapshot.epoch, out.display());
}

/// Refuses the backup of a ledger that is unrelated to the file's, if that one's store is still there.
async fn check_is_of(backup: &Backup, Config { checkpoints, .. }: &Config) -> anyhow::Result<()> {
    // Opening a folder that is missing would create it.
    if !checkpoints.url.contains("://") && !Path::new(&checkpoints.url).is_dir() {
        return Ok(());
    }
    let identity = async { CheckpointStore::open(checkpoints)?.identity().await };
    let Ok(Ok(Some(identity))) = timeout(STORE_PATIENCE, identity).await else { return Ok(()) };
    let ancestors =
        identity.configuration.ancestry.into_iter().flat_map(|it| [it.parent, it.founder]);
    anyhow::ensure!(
        ancestors.chain([identity.ledger]).any(|ledger| ledger == backup.ledger()),
        "{} holds the backup of another ledger than that at {}; to export it anyway, leave out --config",
        backup.url(),
        checkpoints.url
    );
    Ok(())
}
