//! `--from-backup`, for the commands that start a ledger or export one.

use std::process;

use anyhow::{Result, ensure};
use ledgerline_backup::Moment;
use ledgerline_config::CheckpointsConfig;
use ledgerline_protocol::Epoch;

use super::backup::location;
use crate::Timestamp;

/// A moment of a backup, if the command line names one.
#[derive(Clone, Debug, clap::Args)]
pub struct FromBackup {
    /// Restores this backup, as `backup follow --to` names it. Without --epoch or --at, to its latest moment.
    #[arg(long, value_name = "URL")]
    from_backup: Option<String>,
    /// The last epoch to include.
    #[arg(long)]
    pub(super) epoch: Option<u64>,
    /// Includes the epochs up to this time, such as 2027-01-31T23:59:59.999+01:00.
    #[arg(long, value_name = "TIME", requires = "from_backup", conflicts_with = "epoch")]
    at: Option<Timestamp>,
}

impl FromBackup {
    /// The backup and the moment. A bucket is reached as `usual` is.
    pub(super) fn resolve(
        &self,
        usual: Option<&CheckpointsConfig>,
    ) -> Result<Option<(CheckpointsConfig, Moment)>> {
        let Some(named) = &self.from_backup else {
            ensure!(
                self.epoch.is_none(),
                "--epoch needs --from-backup, or for a new ledger, --from-store"
            );
            return Ok(None);
        };
        let moment = self.epoch.map(|it| Moment::Epoch(Epoch(it))).or(self.at.map(Moment::At));
        Ok(Some((location(named, usual)?, moment.unwrap_or(Moment::Latest))))
    }

    /// Gives another command the same arguments.
    pub(super) fn pass_to(&self, command: &mut process::Command) {
        command.args(self.from_backup.iter().map(|url| format!("--from-backup={url}")));
        command.args(self.epoch.map(|epoch| format!("--epoch={epoch}")));
        command.args(self.at.map(|time| format!("--at={time}")));
    }
}
