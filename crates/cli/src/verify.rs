//! `verify`: a ledger's inputs, results and snapshots against the serial model.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use ledgerline::Application;
use ledgerline::snapshot::{self, Format};
use ledgerline_node::config::Config;
use ledgerline_trials::model::Model;
use ledgerline_trials::verify::kafka::Topics;
use ledgerline_trials::verify::{SerialRun, Snapshot, recording};

use crate::progress::ProgressLine;

#[derive(clap::Args)]
pub struct Verify {
    /// The ledger's configuration file
    #[arg(long, value_name = "FILE", required_unless_present = "recording")]
    config: Option<PathBuf>,
    /// The starting tables, as CSV
    #[arg(long, value_name = "TABLES")]
    from: PathBuf,
    /// What `bench --record` wrote, in place of Kafka's topics; an embedded ledger needs it
    #[arg(long, value_name = "DIR")]
    recording: Option<PathBuf>,
    /// A CSV snapshot to check; may be repeated
    #[arg(long = "snapshot", value_name = "DIR")]
    snapshots: Vec<PathBuf>,
    /// Afterwards, exports a snapshot of the running ledger to this folder, and checks it
    #[arg(long, value_name = "DIR", requires = "config")]
    final_snapshot: Option<PathBuf>,
    /// How many seconds to wait for a missing result or a silent broker
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    patience: u32,
}

impl Verify {
    pub async fn run(self, application: Arc<Application>) -> Result<()> {
        let started = Instant::now();
        let config = self.config.as_deref().map(Config::load).transpose()?;
        let mut run = tokio::task::block_in_place(|| self.replay(config.as_ref()))?;
        if let Some((config, folder)) = config.zip(self.final_snapshot) {
            eprintln!("Exporting and checking a final snapshot");
            snapshot::export(application, &config, &folder, Format::Csv).await?;
            tokio::task::block_in_place(|| run.check_final(&Snapshot::open(&folder)?))?;
        }
        println!("verify passed: {}, in {} s", run.checked(), started.elapsed().as_secs());
        Ok(())
    }

    fn replay(&self, config: Option<&Config>) -> Result<SerialRun> {
        let snapshots = self.snapshots.iter().map(|folder| Snapshot::open(folder));
        let snapshots = snapshots.collect::<Result<_>>()?;
        let (histories, topics) = match &self.recording {
            Some(folder) => (recording::histories(folder)?, None),
            None => {
                let kafka = config.and_then(|config| config.kafka.as_ref()).context(
                    "an embedded ledger has no topics; give the --recording of `bench --record`",
                )?;
                let patience = Duration::from_secs(self.patience.into());
                let (brokers, security) = (kafka.brokers.join(","), kafka.security()?);
                let topics = Topics::open(&brokers, &security, &kafka.topic_prefix, patience)?;
                (topics.histories(), Some(topics))
            }
        };
        eprintln!("Reading the starting tables");
        let mut run = SerialRun::new(Model::load(&self.from)?);
        eprintln!("Running every event serially");
        let mut line = ProgressLine::new();
        let verdict = run.replay(histories, snapshots, |checked| line.show(checked));
        topics.as_ref().map(Topics::ensure_quiet).transpose()?;
        verdict.map(|()| run)
    }
}
