//! `kafka lost-disk` and `kafka mend`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::Config;
use ledgerline_config::identity::Identity;
use ledgerline_kafka::Client;
use ledgerline_kafka_connector::{TopicNames, give_up_disks};
use tokio::time::timeout;

use crate::Application;

/// A store that is down must not keep Kafka from being repaired.
const STORE_PATIENCE: Duration = Duration::from_secs(3);

/// What to do about a broker.
#[derive(Debug, clap::Subcommand)]
pub enum Kafka {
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
        let report = match self {
            Self::LostDisk { brokers, config } => {
                let config = Config::load(&config)?;
                let kafka = config.kafka.as_ref().context("this ledger has no section [kafka]")?;
                let identity = stored_identity(&config).await;
                let layout = match &identity {
                    Some(Some(identity)) => identity.layout.clone(),
                    _ => config.layout(application),
                };
                let (client, names) =
                    (kafka.client()?, TopicNames::new(kafka, application, &layout));
                if matches!(identity, Some(None)) && is_before_init(&client, &names).await {
                    "There is no ledger yet, so a broker may start on an empty disk.".to_owned()
                } else {
                    give_up_disks(&client, &names, &brokers.into_iter().collect()).await?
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

/// What the checkpoint store holds, if it answers.
async fn stored_identity(config: &Config) -> Option<Option<Identity>> {
    let store = CheckpointStore::open(&config.checkpoints).ok()?;
    let read = async {
        match store.identity().await? {
            Some(_) => store.current_identity().await.map(Some),
            None => Ok(None),
        }
    };
    timeout(STORE_PATIENCE, read).await.ok()?.ok()
}

/// The first broker of a new cluster has no other to ask, so the checkpoint store must say so.
/// Kafka overrules it, since a wrong `url` looks like an empty store.
async fn is_before_init(client: &Client, names: &TopicNames) -> bool {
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
