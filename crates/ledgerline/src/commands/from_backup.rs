//! `--from-backup`, for the commands that start a ledger or export one.

use std::process;
use std::sync::Arc;

use anyhow::{Result, ensure};
use ledgerline_backup::{Backup, Moment};
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::{CheckpointsConfig, Config};
use ledgerline_kafka_connector::{self as kafka, Prepared, Start, TopicNames};
use ledgerline_protocol::Epoch;
use ledgerline_runtime::backup::{Positions, Restore};
use ledgerline_tables::source_positions;

use super::backup::location;
use super::origin::bequeath_sources;
use crate::{Application, Timestamp};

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
                "--epoch needs --from-backup, or for `init`, --from-store"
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

/// Creates the cluster's ledger that `config` describes. As in any `init`, no topic is created until
/// all else has succeeded, and the identity comes last.
pub(super) async fn init(
    application: &Arc<Application>,
    (config, target): (&Config, &CheckpointStore),
    (location, moment): &(CheckpointsConfig, Moment),
    (start, accepts_missing_results): (Option<Start>, bool),
) -> Result<()> {
    target.check_vacant().await?;
    let backup = Backup::open(location).await?;
    let mut restore = Restore::find(application, backup, *moment).await?;
    let (old, layout) = (restore.identity().await?, restore.layout(config).await?);
    let version = old.version_in(application)?;
    restore.claim(target).await?;
    let mut existing = None;
    if let Some(brokers) = &config.kafka {
        existing =
            Some((brokers, kafka::prepare_existing(brokers, (version, &layout), target).await?));
    }
    restore.replay(&config.tuning, Some(target)).await?;
    if !accepts_missing_results {
        restore.check_leaves_nothing_unread(config).await?;
    }

    let mut topics = None;
    if let Some((brokers, existing)) = existing {
        let checkpoint = restore.store().newest_manifest().await?.checkpoint;
        let applied = &source_positions(version, &old, &checkpoint);
        let starts_at = async |topics: &Prepared| {
            kafka::patiently(|| topics.starts_at(brokers, version, start, applied, target)).await
        };
        starts_at(&existing).await?;
        let mut prepared = kafka::prepare(brokers, (version, &layout), target).await?;
        // A mere copy must not delete records that the original or its heir may need.
        if restore.is_original_gone().await? {
            bequeath_sources(applied, start, &mut prepared.identity);
        }
        let names = TopicNames::new(brokers, version, &layout);
        for source in names.streams().map(|stream| names.source(stream)) {
            if !prepared.identity.created_sources.contains(source) {
                println!("The source {source} existed already, so the ledger will never trim it.");
            }
        }
        let starts = starts_at(&prepared).await?;
        topics = Some((prepared.identity, starts));
    }
    restore.create_ledger((config, target), rand::random(), topics).await?;
    println!("Restored {}.\nCreated the ledger in {}.", restore.describe(), target.url());
    println!("{}", Positions::load(target).await?);
    if !restore.takes_over() {
        println!(
            "It is a copy, and another ledger may answer too. To take over, run `backup fence`, and restore \
             without --epoch or --at."
        );
    }
    Ok(())
}
