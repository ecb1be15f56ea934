//! `serve`: a whole ledger in one process.

use std::sync::Arc;

use crate::embedded::{EmbeddedLedger, Options};
use crate::{Application, shutdown_signal};

pub(super) async fn run(options: Options, application: Arc<Application>) -> anyhow::Result<()> {
    let name = application.name().to_owned();
    let ledger = EmbeddedLedger::open(application, &options).await?;
    let url = ledger.config().security.url(ledger.address());
    tracing::info!("serving {name} from {} at {url}", options.dir.display());
    if let Some(kafka) = &ledger.config().nodes[0].kafka {
        tracing::info!("serving its topics to Kafka clients at {kafka}");
    }
    #[cfg(feature = "mimalloc")]
    crate::memory::stay_within(ledger.memory());
    ledger.run(shutdown_signal()).await
}
