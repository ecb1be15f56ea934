//! The `backup` commands.

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ledgerline_backup::{Backup, Findings, Keep, Moment, Settings, Span};
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::{CheckpointsConfig, Config};
use ledgerline_protocol::{Build, Epoch};
use ledgerline_runtime::backup::{
    Positions, Restore, confirm_unfenced, end_lease, follow, grant_lease,
};

use super::failover::{self, Consent};
use crate::{Application, shutdown_signal};

const ARCHIVE_MIB_IN_A_BUCKET: u64 = 1 << 20;
/// A folder may share its disk with the ledger, which stalls once that is full.
const ARCHIVE_MIB_IN_A_FOLDER: u64 = 2048;
/// A renewal can take about half of this while a node is down.
const SHORTEST_LEASE: Duration = Duration::from_secs(10);

/// What to do with a backup.
#[derive(Debug, clap::Subcommand)]
pub enum BackupCommand {
    /// Keeps a backup current with the ledger's checkpoints and order log, until it is stopped. It may be
    /// killed at any point, or run twice.
    Follow {
        /// The ledger's configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// Where the backup goes: a URL or a folder that is empty at first, or a file whose [checkpoints]
        /// section describes one.
        #[arg(long, value_name = "URL")]
        to: String,
        /// For how long every moment stays restorable, as a number and one of s, m, h and d. The backup
        /// records it, and a shorter time needs --accept-data-loss [default: as recorded, or 35d]
        #[arg(long, value_name = "TIME", value_parser = duration)]
        keep: Option<Duration>,
        /// Shortens the recorded time to --keep, which deletes the older moments. Give it for one start only.
        #[arg(long, requires = "keep")]
        accept_data_loss: bool,
        /// For how long the ledger saves its order log in its own store while no follower copies it.
        #[arg(long, value_name = "TIME", default_value = "12h", value_parser = duration)]
        archive_for: Duration,
        /// How large that archive may get [default: 1048576, or 2048 if the ledger's store is a folder]
        #[arg(long, value_name = "MIB")]
        archive_mib: Option<u64>,
        /// Has the ledger answer only while a follower has reached this backup within this time, so that a
        /// failover can wait that out. It is at least 10s, and stays with the backup.
        #[arg(long, value_name = "TIME", value_parser = duration)]
        lease: Option<Duration>,
        /// Begins a backup without a lease, so that you must stop the old nodes before a failover. A new
        /// backup needs this or --lease. It ends no lease that the backup has.
        #[arg(long, conflicts_with = "lease")]
        no_lease: bool,
    },
    /// Says which moments a backup has, and which it lacks.
    List(Named),
    /// Proves a backup without its ledger: reads every file against its checksum, names those that are
    /// missing or damaged, and restores the latest moment in a temporary folder.
    Verify {
        #[command(flatten)]
        named: Named,
        /// Restores nothing, so it needs neither the ledger's application nor room for its tables.
        #[arg(long)]
        files_only: bool,
    },
    /// Ends a backup for good, so that a ledger that is restored from it can take its ledger's place. It
    /// needs no flag if that ledger was ended by `snapshot export --final`. It is safe to repeat.
    Fence {
        #[command(flatten)]
        named: Named,
        #[command(flatten)]
        consent: Consent,
    },
    /// Lets nodes start without having seen their backup, on your word that nobody has failed over to it.
    /// It counts for nodes that wait, or start within a minute.
    ConfirmUnfenced {
        /// The ledger's configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Releases a ledger from the lease of `backup follow --lease`. That backup can never have one again.
    EndLease {
        /// The ledger's configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// Its backup, as `backup follow --to` names it.
        #[arg(long, value_name = "URL", required_unless_present = "backup_lost")]
        from: Option<String>,
        /// Confirms that the backup is lost for good, so that nobody can fail over to it.
        #[arg(long, conflicts_with = "from")]
        backup_lost: bool,
    },
    /// Gives a backup that has lost its ledger's settings those of a file, so that it can be restored.
    ReplaceSettings {
        /// A configuration file with the original's retention and idempotency window.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// The backup, as `backup follow --to` names it.
        #[arg(long, value_name = "URL")]
        from: String,
    },
    /// Says at which epoch and offsets a restored ledger took over.
    Positions {
        /// The restored ledger's configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// Prints JSON.
        #[arg(long)]
        json: bool,
    },
    /// Prints the events that a ledger has beyond the fence of its backup, as lines of JSON. It needs that
    /// ledger's store and log servers, and no node.
    LostEvents {
        /// The old ledger's configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// Its backup, as `backup follow --to` names it.
        #[arg(long, value_name = "URL")]
        from: String,
    },
}

/// A backup that exists.
#[derive(Debug, clap::Args)]
pub struct Named {
    /// The backup, as `backup follow --to` names it.
    #[arg(long, aliases = ["from-backup", "backup", "to"], value_name = "URL")]
    from: String,
    /// A configuration file. A bucket is then reached as its [checkpoints] section says.
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
}

impl BackupCommand {
    pub(super) async fn run(self, application: Arc<Application>) -> Result<()> {
        match self {
            Self::Follow {
                config,
                to,
                keep,
                accept_data_loss,
                archive_for,
                archive_mib,
                lease,
                no_lease,
            } => {
                ensure!(
                    lease.is_none_or(|it| it >= SHORTEST_LEASE),
                    "--lease must be at least 10s"
                );
                ensure!(keep != Some(Duration::ZERO), "--keep must be at least 1s");
                let keep = match keep {
                    None => Keep::Unchanged,
                    Some(time) if accept_data_loss => Keep::Exactly(time),
                    Some(time) => Keep::AtLeast(time),
                };
                let config = Config::load(&config)?;
                let is_bucket = config.checkpoints.url.contains("://");
                let usual =
                    if is_bucket { ARCHIVE_MIB_IN_A_BUCKET } else { ARCHIVE_MIB_IN_A_FOLDER };
                let archive_bytes = archive_mib.unwrap_or(usual).saturating_mul(1 << 20);
                let has_chosen_on_lease = no_lease || lease.is_some();
                let settings = Settings { keep, archive_for, archive_bytes, has_chosen_on_lease };
                let to = location(&to, Some(&config.checkpoints))?;
                tokio::select! {
                    totals = follow(&config, &to, settings, shutdown_signal()) => println!("{}", totals?),
                    refused = grant_lease(&config, &to, lease) => match refused? {},
                }
                Ok(())
            }
            Self::List(named) => {
                let backup = named.open().await?;
                print_spans(&backup, &backup.spans().await?);
                if let Some(keep) = backup.keep().await? {
                    println!("It keeps every moment for {} s.", keep.as_secs());
                }
                if backup.awaits_word().await? {
                    println!("{}", failover::AWAITS_WORD);
                }
                if let Some(lease) = backup.lease().await? {
                    println!("Its ledger is bound by a lease of {} s.", lease.as_secs());
                }
                Ok(())
            }
            Self::Fence { named, consent } => {
                failover::fence(&application, named.open().await?, consent).await
            }
            Self::ConfirmUnfenced { config } => {
                let store = CheckpointStore::open(&CheckpointsConfig::load(&config)?)?;
                store.identity_in(0).await?;
                store.check_no_halt_marker().await?;
                confirm_unfenced(&store).await?;
                println!("The nodes may start without having seen the backup.");
                Ok(())
            }
            Self::EndLease { config, from, backup_lost: _ } => {
                let own = CheckpointsConfig::load(&config)?;
                let mut backup = None;
                if let Some(from) = from {
                    backup = Some(Backup::open(&location(&from, Some(&own))?).await?);
                }
                end_lease(&CheckpointStore::open(&own)?, backup.as_ref()).await?;
                println!("The ledger has no lease any more. Leave --lease out of `backup follow`.");
                Ok(())
            }
            Self::ReplaceSettings { config, from } => {
                let config = Config::load(&config)?;
                let backup = Backup::open(&location(&from, Some(&config.checkpoints))?).await?;
                backup.replace_settings(&config.ledger_settings()).await?;
                println!("A restore of {} now takes the settings of that file.", backup.url());
                Ok(())
            }
            Self::Positions { config, json } => {
                let store = CheckpointStore::open(&CheckpointsConfig::load(&config)?)?;
                let positions = Positions::load(&store).await?;
                match json {
                    true => println!("{}", serde_json::to_string(&positions)?),
                    false => println!("{positions}"),
                }
                Ok(())
            }
            Self::LostEvents { config, from } => {
                let config = Config::load(&config)?;
                let backup = Backup::open(&location(&from, Some(&config.checkpoints))?).await?;
                failover::list_lost_events(&application, &config, &backup).await
            }
            Self::Verify { named, files_only } => {
                verify(&application, named.open().await?, files_only).await
            }
        }
    }
}

impl Named {
    async fn open(&self) -> Result<Backup> {
        let usual = self.config.as_deref().map(CheckpointsConfig::load).transpose()?;
        Backup::open(&location(&self.from, usual.as_ref())?).await
    }
}

fn print_spans(backup: &Backup, spans: &[Span]) {
    let (url, application, ledger) = (backup.url(), backup.application(), backup.ledger());
    println!("{url} is the backup of ledger {ledger:016x} of `{application}`.");
    match spans {
        [] => println!("It has no moment yet."),
        spans => println!("{}", Span::describe(spans)),
    }
    if let Some(fence) = backup.fence() {
        println!("It is fenced after epoch {}.", fence.epoch());
    }
}

async fn print_builds(builds: &[(RangeInclusive<Epoch>, Build)]) -> Result<()> {
    let own = Build(ledgerline_runtime::poison::build().await?);
    for (epochs, build) in builds {
        let which = if *build == own { "this" } else { "another" };
        let (first, last) = (epochs.start(), epochs.end());
        println!("Epochs {first} to {last} need build {build}, which is {which} executable.");
    }
    if builds.iter().any(|(_, build)| *build != own) {
        println!(
            "Keep each of those executables. No other restores its epochs if the logic has changed."
        );
    }
    Ok(())
}

async fn verify(application: &Arc<Application>, backup: Backup, files_only: bool) -> Result<()> {
    let Findings { spans, problems, builds, points, files, bytes } = backup.verify().await?;
    print_spans(&backup, &spans);
    print_builds(&builds).await?;
    println!(
        "Read {points} checkpoints and their order log: {files} files of {} MiB.",
        bytes >> 20
    );
    let problems = String::from_iter(problems.iter().map(|problem| format!("\n  {problem}")));
    ensure!(problems.is_empty(), "the backup is damaged:{problems}");
    ensure!(!spans.is_empty(), "the backup has no moment yet; let `backup follow` run");
    if !files_only {
        let mut restore = Restore::find(application, backup, Moment::Latest).await?;
        restore.replay(&Default::default()).await?;
        println!("Restored {}.", restore.describe());
    }
    println!("The backup is whole.");
    Ok(())
}

/// The backup that a command line names. A bucket of the same cloud is reached as `usual` is.
pub(super) fn location(
    named: &str,
    usual: Option<&CheckpointsConfig>,
) -> Result<CheckpointsConfig> {
    let named = named.strip_prefix("file://").unwrap_or(named);
    let Some((cloud, _)) = named.split_once("://") else {
        if Path::new(named).is_file() {
            return CheckpointsConfig::load(named.as_ref());
        }
        let folder = std::path::absolute(named).context("the backup's URL is empty")?;
        return Ok(CheckpointsConfig { url: folder.display().to_string(), ..Default::default() });
    };
    let usual = usual.filter(|it| it.url.split_once("://").is_some_and(|own| own.0 == cloud));
    Ok(CheckpointsConfig {
        url: named.into(),
        more: Vec::new(),
        ..usual.cloned().unwrap_or_default()
    })
}

fn duration(text: &str) -> Result<Duration, &'static str> {
    let units = [('s', 1), ('m', 60), ('h', 3600), ('d', 86_400)];
    let seconds = units.iter().find_map(|&(unit, seconds)| {
        Some(u64::from(text.strip_suffix(unit)?.parse::<u32>().ok()?) * seconds)
    });
    seconds
        .map(Duration::from_secs)
        .ok_or("expected a whole number and a unit, as in 90s, 12h or 35d")
}
