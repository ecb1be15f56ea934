//! `serve`: a whole ledger in one process.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_config::CheckpointsConfig;
use ledgerline_runtime::creation::StartingPoint;

use super::origin::{FromStores, refresh_old_store};
use crate::embedded::{EmbeddedLedger, Options};
use crate::reconfiguration::{Change, apply_change};
use crate::{Application, shutdown_signal};

const RETRY_AFTER: Duration = Duration::from_secs(2);

/// The arguments of `serve`.
#[derive(Debug, clap::Args)]
pub struct Serve {
    #[command(flatten)]
    options: Options,
    #[command(flatten)]
    stores: FromStores,
}

pub(super) async fn run(command: Serve, application: Arc<Application>) -> anyhow::Result<()> {
    let Serve { options, stores } = command;
    let from = stores.or_folder(options.from.as_deref(), None)?;
    if matches!(from, StartingPoint::Store(..)) && !EmbeddedLedger::exists_in(&options.dir).await? {
        let provenance = options.provenance(from.clone());
        refresh_old_store(&application, &provenance, &CheckpointsConfig::default()).await?;
    }
    let name = application.name().to_owned();
    let ledger = EmbeddedLedger::open_from(application.clone(), &options, from).await?;
    let url = ledger.config().security.url(ledger.address());
    tracing::info!("serving {name} from {} at {url}", options.dir.display());
    if let Some(kafka) = &ledger.config().nodes[0].kafka {
        tracing::info!("serving its topics to Kafka clients at {kafka}");
    }
    #[cfg(feature = "mimalloc")]
    crate::memory::stay_within(ledger.memory());
    let config = ledger.config().clone();
    let change = Change::of_feed(&options.change_feed);
    let apply = async || {
        let is_due = change.is_due(&application, &config).await?;
        anyhow::Ok(is_due && apply_change(&application, &config, change, |_| {}).await?)
    };
    // The node is not ready until its feeds are on.
    let feed = async {
        while let Err(error) = apply().await {
            tracing::error!("the change feed stays as it was, for now: {error:#}");
            tokio::time::sleep(RETRY_AFTER).await;
        }
        std::future::pending().await
    };
    tokio::select! {
        ended = ledger.run(shutdown_signal()) => ended,
        never = feed => never,
    }
}
