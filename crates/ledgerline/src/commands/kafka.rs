//! `kafka sideline`, `kafka restore`, `kafka lost-disk` and `kafka mend`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::{Config, KafkaConfig};
use ledgerline_kafka::Client;
use ledgerline_kafka_connector::{TopicNames, sideline};
use tokio::time::timeout;

use crate::Application;

/// A store that is down must not keep Kafka from being repaired.
const STORE_PATIENCE: Duration = Duration::from_secs(3);

/// What to do about a broker.
#[derive(Debug, clap::Subcommand)]
pub enum Kafka {
    /// Takes a slow broker out of the in-sync replicas of the ledger's partitions, so that writes no
    /// longer wait for it. It keeps its data, and the nodes bring it back if another broker of its
    /// triple fails. It is safe to interrupt and repeat.
    Sideline {
        /// The broker's id, as `status` names it.
        broker: i32,
        /// The ledger's configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Brings a sidelined broker back, and returns once it is in sync and leads again. It needs
    /// neither a node nor the checkpoint store, and is safe to interrupt and repeat.
    Restore {
        /// The broker's id; every sidelined broker if left out.
        broker: Option<i32>,
        /// The ledger's configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Unless Kafka is mended, run this before you start a broker on an empty disk, and start it only if this succeeds.
    /// Kafka would elect the empty broker wherever it was the last in sync, and so erase those
    /// partitions. This gives each of them to the other replica that has the most. It is safe to
    /// interrupt and repeat.
    LostDisk {
        /// The id of each broker whose disk is lost. They must be down.
        #[arg(required = true)]
        brokers: Vec<i32>,
        /// The ledger's configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Writes mended copies of Kafka's jars, to put in place of the originals on every broker and
    /// controller. Without them, Kafka can lose acknowledged records when leaders change quickly, or when
    /// a broker returns with an empty, old or damaged disk. It takes only Kafka 3.9.1, 4.2.2 and 4.4.0.
    Mend {
        /// The folder with Kafka's jars, which its download calls `libs`. It is not changed.
        libs: PathBuf,
        /// The folder for the copies.
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
    },
}

impl Kafka {
    pub(super) async fn run(self, application: &Application) -> Result<()> {
        let open = |config: &Config| {
            let kafka = config.kafka.as_ref().context("this ledger has no section [kafka]")?;
            anyhow::Ok((kafka.client()?, TopicNames::new(kafka, application)))
        };
        let progress = &|line: &str| eprintln!("{line}");
        let report = match self {
            Self::Sideline { broker, config } => {
                let (client, names) = open(&Config::load(&config)?)?;
                sideline::sideline(&client, &names, broker, progress).await?
            }
            Self::Restore { broker, config } => {
                let (client, names) = open(&Config::load(&config)?)?;
                sideline::restore(&client, &names, broker, progress).await?
            }
            Self::LostDisk { brokers, config } => {
                let config = Config::load(&config)?;
                let (client, names) = open(&config)?;
                if is_before_init(&config, &client, &names).await {
                    "There is no ledger yet, so a broker may start on an empty disk.".to_owned()
                } else {
                    sideline::give_up_disks(&client, &names, &brokers.into_iter().collect()).await?
                }
            }
            Self::Mend { libs, out } => {
                tokio::task::spawn_blocking(move || mend(&libs, &out)).await??
            }
        };
        println!("{report}");
        Ok(())
    }
}

/// Undoes the sidelines of a ledger that will not run again. Nobody would end them, and their throttles
/// also hold back a healthy broker that restarts. Kafka may be gone for good, so a failure is only reported.
pub(super) async fn undo_sidelines(kafka: &KafkaConfig, application: &Application) {
    let undo = async {
        let (client, names) = (kafka.client()?, TopicNames::new(kafka, application));
        if sideline::is_anything_to_undo(&client, &names).await? {
            eprintln!("The old ledger has sidelined a broker, so this process brings it back.");
            let progress = &|line: &str| eprintln!("{line}");
            eprintln!("{}", sideline::restore(&client, &names, None, progress).await?);
        }
        anyhow::Ok(())
    };
    if let Err(error) = undo.await {
        eprintln!(
            "Warning: if a broker is sidelined, run `kafka restore --config FILE`, or partitions \
             may stall when another restarts. This command could not see to that: {error:#}"
        );
    }
}

/// The first broker of a new cluster has no other to ask, so the checkpoint store must say so.
/// Kafka overrules it, since a wrong `url` looks like an empty store.
async fn is_before_init(config: &Config, client: &Client, names: &TopicNames) -> bool {
    let Ok(store) = CheckpointStore::open(&config.checkpoints) else { return false };
    if !matches!(timeout(STORE_PATIENCE, store.identity()).await, Ok(Ok(None))) {
        return false;
    }
    let existing = client.topic_names().await.unwrap_or_default();
    !names.topics().any(|topic| existing.iter().any(|it| it == names.of(topic)))
}

fn mend(libs: &Path, out: &Path) -> Result<String> {
    let copies = ledgerline_local::mend_kafka(libs, out)?;
    let mut report: String = copies.iter().map(|it| format!("Wrote {}\n", it.display())).collect();
    report += "Stop one server at a time, put these in place of its jars of the same names, and start it. \
               Do the brokers first, and then the controllers.";
    if copies.len() == 1 {
        report += "\nKafka 3 still elects a broker with an empty disk, so keep running `kafka lost-disk`.";
    }
    Ok(report)
}
