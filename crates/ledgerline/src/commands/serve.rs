//! `serve`: a whole ledger in one process.

use std::sync::Arc;

use super::from_backup::FromBackup;
use crate::embedded::{EmbeddedLedger, Options};
use crate::reconfiguration::apply_change_feed;
use crate::{Application, shutdown_signal};

/// The arguments of `serve`.
#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("origin").args(["from", "from_backup"]))]
pub struct Serve {
    #[command(flatten)]
    options: Options,
    #[command(flatten)]
    backup: FromBackup,
}

pub(super) async fn run(command: Serve, application: Arc<Application>) -> anyhow::Result<()> {
    let (options, backup) = (command.options, command.backup.resolve(None)?);
    let name = application.name().to_owned();
    let ledger = EmbeddedLedger::open_or_restore(application.clone(), &options, backup).await?;
    let url = ledger.config().security.url(ledger.address());
    tracing::info!("serving {name} from {} at {url}", options.dir.display());
    if let Some(kafka) = &ledger.config().nodes[0].kafka {
        tracing::info!("serving its topics to Kafka clients at {kafka}");
    }
    #[cfg(feature = "mimalloc")]
    crate::memory::stay_within(ledger.memory());
    let config = ledger.config().clone();
    let feed = async {
        if let Err(error) = apply_change_feed(&application, &config, |_| {}).await {
            tracing::error!("the change feed stays as it was: {error:#}");
        }
        std::future::pending().await
    };
    tokio::select! {
        ended = ledger.run(shutdown_signal()) => ended,
        never = feed, if !options.change_feed.is_empty() => never,
    }
}
