//! `node`: one replica of one shard of a cluster.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::ensure;
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::Config;

use crate::Application;
use crate::process::shutdown_of_a_service;

/// Which node to run.
#[derive(Debug, clap::Args)]
pub struct Node {
    /// The ledger's configuration file.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The node's name in that file.
    #[arg(long)]
    name: String,
    /// Binds the HTTP API here instead of at the node's `http`, such as 0.0.0.0:7070.
    #[arg(long, value_name = "ADDR")]
    listen: Option<String>,
    /// Binds the port for Kafka clients here instead of at the node's `kafka`, such as 0.0.0.0:9092.
    #[arg(long, value_name = "ADDR")]
    kafka_listen: Option<String>,
}

impl Node {
    pub(super) async fn run(self, application: Arc<Application>) -> anyhow::Result<()> {
        let mut config = Config::load(&self.config)?;
        ensure!(
            config.is_cluster(),
            "{} has neither [[log_servers]] nor [kafka]; run an embedded ledger with `serve`",
            self.config.display()
        );
        if let Err(unlisted) = config.member(&self.name) {
            config = as_recorded(&config, &self.name).await.ok_or(unlisted)?;
        }
        let (_, own) = config.member(&self.name)?;
        let listener = ledgerline_server::listen(self.listen.as_ref().unwrap_or(&own.http)).await?;
        tracing::info!("{} is at {}", self.name, config.security.url(listener.local_addr()?));
        ensure!(
            self.kafka_listen.is_none() || own.kafka.is_some(),
            "--kafka-listen needs a `kafka` under each of [[nodes]], which is where clients are sent"
        );
        let kafka = self.kafka_listen.or(own.kafka.clone());
        let mut node = ledgerline_server::Server::new(application, config, &self.name, listener)?;
        if let Some(address) = kafka {
            node.serve_topics(ledgerline_server::listen(&address).await?)?;
        }
        #[cfg(feature = "mimalloc")]
        crate::memory::stay_within(node.memory());
        node.run(shutdown_of_a_service()).await
    }
}

/// A file loses a node before `layout apply` removes it, and until then the ledger may need that
/// node. The recorded folder must exist, as it may be a path of the machine that made the record.
async fn as_recorded(config: &Config, name: &str) -> Option<Config> {
    let identity =
        CheckpointStore::open(&config.checkpoints).ok()?.current_identity().await.ok()?;
    let config = identity.configure(config);
    config.member(name).ok().filter(|(_, own)| own.dir.is_dir())?;
    tracing::warn!(
        "the configuration file lacks `{name}`, which the ledger still has; following the ledger"
    );
    Some(config)
}
