//! `topics replace`.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use ledgerline_config::Config;
use ledgerline_kafka_connector::TopicNames;
use ledgerline_protocol::{Checkpoint, StreamTopic};

use crate::{Application, reconfiguration, snapshot};

/// What to do about the ledger's topics.
#[derive(Debug, clap::Subcommand)]
pub enum Topics {
    /// Goes on with a new topic in place of one that was deleted, and says what is lost with the
    /// old one. It creates the topic, unless somebody has. It is safe to interrupt and repeat.
    Replace {
        /// The ledger's configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// The topic as `status` names it, such as `transfers.results`; may be repeated.
        #[arg(long, value_name = "NAME", required = true)]
        topic: Vec<String>,
    },
}

impl Topics {
    pub(super) async fn run(self, application: Arc<Application>) -> Result<()> {
        let Self::Replace { config, topic: wanted } = self;
        let config = Config::load(&config)?;
        let (checkpoint_store, identity) = snapshot::open(&application, &config).await?;
        let kafka = config.kafka.as_ref().context("this ledger has no topics in Kafka")?;
        let names = TopicNames::new(kafka, identity.version_in(&application)?, &identity.layout);
        let find = |name: &String| {
            let topic = names.topics().find(|&topic| names.of(topic) == name);
            topic.with_context(|| format!("`{name}` is not a topic of this ledger"))
        };
        let topics = wanted.iter().map(find).collect::<Result<Vec<_>>>()?;
        reconfiguration::replace_topics(&application, &config, &topics).await?;
        let checkpoint = checkpoint_store.newest_manifest().await?.checkpoint;
        topics.into_iter().for_each(|topic| report(names.of(topic), topic, &checkpoint));
        Ok(())
    }
}

/// It goes by the checkpoint alone, so that a repeated command says the same.
fn report(name: &str, topic: StreamTopic, checkpoint: &Checkpoint) {
    let lanes = checkpoint.lanes.iter().flat_map(|lane| &lane.replacements);
    let replacements: Vec<_> = lanes.filter(|it| it.topic == topic).collect();
    if replacements.is_empty() {
        return println!("`{name}` is the topic that the ledger has always had. Nothing changed.");
    }
    if let StreamTopic::Source(_) = topic {
        println!(
            "The ledger reads the new `{name}` from its beginning. It may never have read what the \
             old topic held from these offsets on. Send again the events that have no result."
        );
        let mut read_to: Vec<_> = replacements.iter().flat_map(|it| &it.read_to).collect();
        read_to.sort();
        return read_to
            .iter()
            .for_each(|(of, offset)| println!("  {name}-{}: offsets {offset}..", of.index));
    }
    let origins = replacements.iter().flat_map(|it| &it.origins);
    let mut lost: Vec<_> = origins.map(|(of, origin)| (of.index, origin.count)).collect();
    lost.retain(|(_, count)| *count > 0);
    lost.sort();
    println!(
        "The ledger publishes to the new `{name}`, beginning with the oldest results that it still \
         has, so consumers may get some a second time. {} results are too old to be published again.",
        lost.iter().map(|(_, count)| count).sum::<u64>(),
    );
    lost.iter().for_each(|(index, count)| println!("  {name}-{index}: results 0..{count}"));
}
