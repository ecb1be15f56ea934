//! `results release` and `results accept-changes`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::Config;
use ledgerline_kafka_connector::Published;
use ledgerline_protocol::Decision;
use ledgerline_publisher::{Doubt, Hold};
use ledgerline_runtime::status::{Status, Surveyor, listening};
use ledgerline_support::HeldResults;
use tokio::time::{sleep, timeout};

use crate::decisions;

/// Long enough for Kafka to refuse the next result a few times, which brings a hold back.
const RETURN_TIME: Duration = Duration::from_secs(2);
const KAFKA_PATIENCE: Duration = Duration::from_secs(60);

/// What to do about results.
#[derive(Debug, clap::Subcommand)]
pub enum Results {
    /// Lets a held results partition go on, from a count of results that the ledger cannot prove.
    Release {
        /// The ledger's configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// The partition as `status` names it, such as `transfers.results-3`.
        #[arg(long, value_name = "TOPIC-N")]
        partition: String,
        /// How many results the partition has had. With too few some are published twice, and
        /// with too many some are never published.
        #[arg(long, value_name = "N")]
        count: u64,
    },
    /// Lets the next replay change results that clients have had, if no build gives them any more.
    AcceptChanges {
        /// The ledger's configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
}

impl Results {
    pub(super) async fn run(self) -> Result<()> {
        match self {
            Self::Release { config, partition, count } => {
                Self::release(&config, partition, count).await
            }
            Self::AcceptChanges { config } => Self::accept_changes(&config).await,
        }
    }

    async fn accept_changes(config: &Path) -> Result<()> {
        let config = Config::load(config)?;
        let checkpoint_store = CheckpointStore::open(&config.checkpoints)?;
        ensure!(
            checkpoint_store.identity().await?.is_some(),
            "{} holds no ledger",
            checkpoint_store.url()
        );
        // A node that runs on would keep writing receipts that no longer count.
        let identity = checkpoint_store.current_identity().await?;
        let nodes = identity.configure(&config).nodes;
        let running = listening(nodes.iter().map(|it| &it.http)).await;
        ensure!(running.is_empty(), "stop every node first; some run at {}", running.join(", "));
        let mut ends = Vec::new();
        if identity.kafka.is_some() && identity.layout.live_outputs().next().is_some() {
            let kafka =
                config.kafka.as_ref().context("the file lacks the ledger's [kafka] section")?;
            let read = timeout(KAFKA_PATIENCE, Published::ends_of_outputs(kafka, &identity)).await;
            ends = read.context(
                "nothing was accepted, because the ends of the outputs' topics cannot be read, and later \
                 records must follow those. Start every broker, and run this command again",
            )??;
        }
        let unchanged = checkpoint_store.accept_changed_results(&ends).await?;
        println!(
            "The next start keeps whatever the events after epoch {unchanged} do then. Clients may \
             have had other results for them."
        );
        Ok(())
    }

    async fn release(config: &Path, name: String, count: u64) -> Result<()> {
        let config = Config::load(config)?;
        let overview = Surveyor::survey_ledger(&config).await?;
        let statuses: Vec<&Status> = overview.nodes.iter().flat_map(|it| &it.status).collect();
        ensure!(!statuses.is_empty(), "no node answers; start the ledger, and try again");
        let holds = statuses.iter().flat_map(|status| &status.held_results);
        // Of the replicas that hold the partition, trust the one whose proof reaches furthest, as
        // it leaves the least room for a wrong count.
        let best = (holds.filter(|held| held.name == name))
            .max_by_key(|HeldResults { hold, .. }| (hold.least, hold.most));
        let &HeldResults { partition, hold: hold @ Hold { resume, least, most, .. }, .. } = best
            .with_context(|| format!("no node holds {name}; `status` lists those that are held"))?;
        let offset = resume.place.offset;
        if !(least..=most).contains(&count) {
            bail!(
                "{name} has had from {least} to {most} results before offset {offset}, so it \
                 cannot be {count}. If the nodes are still catching up, try again afterwards"
            );
        }
        let mark = hold.release(count);
        let decision = Decision::ReleaseResults { partition, mark };
        decisions::record(&config, overview.ledger, &decision).await?;
        sleep(RETURN_TIME).await;
        let overview = Surveyor::survey_ledger(&config).await?;
        let statuses = overview.nodes.iter().flat_map(|it| &it.status);
        ensure!(
            !statuses.flat_map(|status| &status.held_results).any(|held| {
                held.name == name && held.hold.doubt == Doubt::Refused && held.hold.least == count
            }),
            "{name} is held again, because {}. Move its leadership to another replica, or restart \
             its leader, and the nodes try again by themselves. No result is lost meanwhile",
            Doubt::Refused
        );
        println!("Released {name}: result number {count} is the next, after offset {offset}");
        Ok(())
    }
}
