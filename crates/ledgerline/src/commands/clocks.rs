//! `clocks`: telling a ledger that its clocks are right.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::future::join_all;
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::security::Role;
use ledgerline_config::{Config, NodeConfig};
use ledgerline_runtime::status::{accepted, addressed_to};

const PATIENCE: Duration = Duration::from_secs(15);

/// What to do about the ledger's clocks.
#[derive(Debug, clap::Subcommand)]
pub enum Clocks {
    /// Makes the running nodes take the time that the clocks show now, and fire every timer that is due
    /// by it. Check the clocks first, as a timer cannot be unfired.
    Confirm {
        /// The ledger's configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
}

impl Clocks {
    pub(super) async fn run(self) -> Result<()> {
        let Clocks::Confirm { config } = self;
        let config = Config::load(&config)?;
        let identity = CheckpointStore::open(&config.checkpoints)?.current_identity().await?;
        let config = identity.configure(&config);
        let client = config.security.client(Role::Admin)?.timeout(PATIENCE);
        let client = client.default_headers(addressed_to(identity.ledger)).build()?;
        let confirm = async |node: &NodeConfig| {
            let url = format!("{}/v1/clocks/confirm", config.security.url(&node.http));
            let response = client.post(url).send().await?;
            if response.status() == reqwest::StatusCode::SERVICE_UNAVAILABLE {
                bail!("it hears no majority of clocks that agree");
            }
            anyhow::Ok(accepted(response)?.text().await?)
        };
        let answers = join_all(config.nodes.iter().map(confirm)).await;
        for (node, answer) in config.nodes.iter().zip(&answers) {
            match answer {
                Ok(time) => println!("{} counts on from {}.", node.name, time.trim()),
                Err(error) => println!("{} was not told: {error}.", node.name),
            }
        }
        ensure!(
            answers.iter().any(Result::is_ok),
            "no node has taken the clocks' time; see `status`, and run this command again"
        );
        if answers.iter().any(Result::is_err) {
            println!("The nodes that were not told will take the time from the others.");
        }
        Ok(())
    }
}
