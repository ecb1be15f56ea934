//! `floor`: what Kafka alone costs, for comparison with a ledger on the same brokers.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use ledgerline::Application;
use ledgerline_config::Config;
use ledgerline_kafka_connector as kafka;
use ledgerline_trials::bench::{KafkaClient, KafkaTarget, Part, run_floor};

/// It follows the ledger's own prefix, so that the floor never writes to a ledger's topics.
pub const FLOOR_PREFIX: &str = "floor.";

#[derive(clap::Args)]
pub struct Floor {
    /// A ledger's configuration file. The floor gets topics like that ledger's, under `floor.`
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Copies only this share of the partitions, from 0/N
    #[arg(long, value_name = "INDEX/COUNT", default_value = "0/1")]
    part: Part,
}

impl Floor {
    pub async fn run(self, application: Arc<Application>) -> Result<()> {
        let config = Config::load(&self.config)?;
        let layout = config.layout(&application);
        let mut brokers = config.kafka.context("the configuration has no [kafka] section")?;
        brokers.topic_prefix += FLOOR_PREFIX;
        kafka::create_for_trial(&brokers, &application, &layout).await?;
        let target = KafkaTarget {
            brokers: brokers.brokers.join(","),
            security: brokers.security()?,
            topic_prefix: brokers.topic_prefix,
            client: KafkaClient::Own { compress: true },
            producers: NonZeroUsize::MIN,
            is_native: false,
            uses_groups: false,
        };
        let fetch_interval = Duration::from_millis(brokers.fetch_interval_ms.unwrap_or(5));
        let ready = || println!("The floor is ready for `bench --floor`.");
        run_floor(&target, self.part, fetch_interval, ready).await
    }
}
