//! `upgrade`: which release each process runs, and the last step of a rolling upgrade.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::Config;
use ledgerline_release::{Formats, Release};
use ledgerline_runtime::upgrade::{self, Process, Rollout, Step};

use super::status::table;

const HEADINGS: [&str; 4] = ["ROLE", "NAME", "RELEASE", "STORES IN"];

/// What to do about an upgrade.
#[derive(Debug, clap::Subcommand)]
pub enum Upgrade {
    /// Says which release each process runs, and what to do next. Run it with the new binary.
    Status {
        /// The ledger's configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Raises the ledger's format to this binary's, once every process runs the new release. There is no
    /// way back afterwards. It is safe to repeat.
    Finish {
        /// The ledger's configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
}

impl Upgrade {
    pub(super) async fn run(self) -> Result<()> {
        let (Self::Status { config } | Self::Finish { config }) = &self;
        let config = Config::load(config)?;
        // Opening a folder that is missing would create it.
        let url = &config.checkpoints.url;
        ensure!(url.contains("://") || Path::new(url).is_dir(), "{url} holds no ledger");
        let store = CheckpointStore::open(&config.checkpoints)?;
        match self {
            Self::Status { .. } => print!("{}", describe(&Rollout::survey(&config, &store).await?)),
            Self::Finish { .. } => {
                let format = upgrade::finish(&config, &store).await?;
                println!(
                    "The ledger has format {format}, and every node and log server stores in it."
                );
            }
        }
        Ok(())
    }
}

fn describe(rollout: &Rollout) -> String {
    let step = match rollout.next_step(Formats::own()) {
        Step::Nothing => "There is nothing to finish".into(),
        Step::Finish => {
            "Every process runs the new release. Run `upgrade finish`, which ends the way back"
                .into()
        }
        Step::First(advice) => advice,
    };
    format!(
        "{}\nThe ledger has format {}. This binary is {}.\n{step}.\n",
        table(HEADINGS, rollout.processes.iter().map(row)),
        rollout.format,
        Release::own()
    )
}

fn row(process: &Process) -> [String; HEADINGS.len()] {
    let release = match (&process.release, &process.error) {
        (Some(release), _) => release.to_string(),
        (None, Some(_)) => "unreachable".into(),
        (None, None) => "too old to say".into(),
    };
    let format = process.format.map_or("-".into(), |format| format!("format {format}"));
    [process.role.to_string(), process.name.clone(), release, format]
}
