//! `settings`: showing and changing the settings that the ledger owns.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::{Config, LedgerSettings, SettingsRecord};

use crate::Application;

const UNSETTLED: &str =
    "The ledger has yet to see every node's file, and deletes no old records until it has.";

/// What to do with the ledger's settings.
#[derive(Debug, clap::Subcommand)]
pub enum Settings {
    /// Prints the ledger's settings, and where the file differs.
    Show {
        /// The ledger's configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Gives the ledger the file's settings, and says what changes. No node needs to run or restart.
    Apply {
        /// A configuration file with the settings that the ledger is to have.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// Confirms a change after which the ledger keeps less. Without it, the command only says what
        /// would be lost.
        #[arg(long)]
        accept_data_loss: bool,
    },
}

impl Settings {
    pub(super) async fn run(self, application: &Application) -> Result<()> {
        let (Settings::Show { config } | Settings::Apply { config, .. }) = &self;
        let config = Config::load(config)?;
        let store = CheckpointStore::open(&config.checkpoints)?.for_a_long_command();
        store.current_identity().await?.check(application, &config)?;
        let (record, file) = (store.settings().await?, config.ledger_settings());
        match self {
            Settings::Show { .. } => show(record, &file),
            Settings::Apply { accept_data_loss, .. } => {
                apply(&store, record, file, accept_data_loss).await?;
            }
        }
        Ok(())
    }
}

fn show(record: Option<SettingsRecord>, file: &LedgerSettings) {
    let listed = record.iter().flat_map(|record| record.current.listed());
    for ((name, value), (_, own)) in listed.zip(file.listed()) {
        let note = if own == value { String::new() } else { format!(" (the file has {own})") };
        println!("{name}: {value}{note}");
    }
    if record.is_none_or(|record| record.is_provisional) {
        println!("{UNSETTLED}");
    }
}

async fn apply(
    store: &CheckpointStore,
    record: Option<SettingsRecord>,
    wanted: LedgerSettings,
    accepts_loss: bool,
) -> Result<()> {
    let before = record.as_ref().map(|record| record.current.clone());
    let changes = before.as_ref().map(|before| before.changes_to(&wanted)).unwrap_or_default();
    let lines = String::from_iter(changes.iter().map(|change| format!("  {change}\n")));
    ensure!(
        accepts_loss || changes.iter().all(|change| change.loss.is_none()),
        "nothing was changed, because the ledger would keep less with this file:\n{lines}Check that \
         the file is current. To go ahead, pass --accept-data-loss"
    );
    ensure!(
        accepts_loss
            || record.as_ref().is_none_or(|record| !record.is_registry_outdated_in(&wanted)),
        "nothing was changed, because this file names a former schema registry or none, so valid \
         events could be rejected or wait:\n{lines}Check that the file is current. To go ahead, pass \
         --accept-data-loss"
    );
    ensure!(
        accepts_loss || record.is_some_and(|record| !record.is_provisional),
        "nothing was changed. {UNSETTLED} Start every node first. To delete by this file, though \
         another may keep more, pass --accept-data-loss"
    );
    let replace = |found: Option<SettingsRecord>| {
        let is_as_shown = found.as_ref().map(|found| &found.current) == before.as_ref();
        let mut record = found.unwrap_or_else(|| SettingsRecord::provisional(wanted.clone()));
        if is_as_shown {
            record.replace(wanted.clone());
        }
        record
    };
    ensure!(
        store.update_settings(replace).await?.for_deleting().as_ref() == Some(&wanted),
        "the settings were changed meanwhile; run this command again"
    );
    match changes.is_empty() {
        true => println!("The ledger has this file's settings."),
        false => {
            println!("The ledger has new settings, which its nodes follow within 10 s:\n{lines}")
        }
    }
    Ok(())
}
