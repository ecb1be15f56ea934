//! A ledger's side of its [backups](ledgerline_backup): feeding one, watching them, and restoring.

pub(crate) mod archiver;
mod beginning;
mod cold_start;
mod copying;
mod fence_watch;
mod lease;
pub(crate) mod log;
mod positions;
mod predecessor;
mod restore;
mod source;
mod stopwatch;
mod successor;
mod watch;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use ledgerline_backup::{Follower, Heir, Settings, Totals};
use ledgerline_checkpoints::{CheckpointStore, CheckpointStoreError, patiently};
use ledgerline_config::security::Role;
use ledgerline_config::{CheckpointsConfig, Config};
use tokio::time::{sleep, timeout};

pub use self::cold_start::confirm_unfenced;
pub(crate) use self::fence_watch::FenceWatch;
pub use self::lease::{LeaseRequest, end_lease, grant_lease};
pub use self::log::BackedUp;
pub use self::positions::Positions;
pub use self::predecessor::{Predecessor, StoredCheckpoint};
pub use self::restore::Restore;
pub use self::source::open_whole_log;
pub(crate) use self::successor::check_restored;
pub use self::watch::BackupStatus;
pub(crate) use self::watch::Backups;
use crate::status::addressed_to;

const NODE_PATIENCE: Duration = Duration::from_secs(3);
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// Keeps the backup at `location` current until `shutdown`. It needs no application.
pub async fn follow(
    config: &Config,
    location: &CheckpointsConfig,
    settings: Settings,
    shutdown: impl Future<Output = ()>,
) -> Result<Totals> {
    let store = CheckpointStore::open(&config.checkpoints)?;
    let mut shutdown = pin!(shutdown);
    let follower = tokio::select! {
        follower = start((config, &store), location, settings) => follower?,
        () = &mut shutdown => return Ok(Totals::default()),
    };
    let announce = async {
        follower.until_reported().await;
        if let Ok(Err(error)) = timeout(watch::LIST_EVERY, prompt_nodes(config, &store)).await {
            tracing::info!("the nodes will notice this backup within minutes: {error:#}");
        }
        std::future::pending().await
    };
    tokio::select! {
        totals = follower.run(shutdown) => totals,
        never = announce => never,
    }
}

/// It may be started before the ledger, or in an outage of either store. So it waits, as a node does.
async fn start(
    (config, store): (&Config, &CheckpointStore),
    location: &CheckpointsConfig,
    settings: Settings,
) -> Result<Arc<Follower>> {
    loop {
        let attempt = async {
            let ledger = store.identity_in(0).await?.ledger;
            ensure!(
                !Heir::has_succeeded(store).await?,
                "another ledger has taken over from that in {}; back up the new one",
                store.url()
            );
            if config.is_cluster() && store.log_servers().await?.is_none() {
                return Ok(None);
            }
            lease::check_grantor_is_there(store, location).await?;
            let log = Arc::from(source::open(config, ledger, store).await?);
            Follower::new((store.clone(), log), location, settings).await.map(Some)
        };
        match attempt.await {
            Ok(Some(follower)) => return Ok(follower),
            Ok(None) => tracing::info!("the backup waits for the nodes to create the order log"),
            Err(error)
                if error.is::<lease::NotTheGrantor>()
                    || error.downcast_ref().is_some_and(CheckpointStoreError::is_retryable) =>
            {
                tracing::warn!("the backup waits: {error:#}")
            }
            Err(error) => return Err(error),
        }
        sleep(RETRY_AFTER).await;
    }
}

/// Has every node look for new reports, and waits until all have heard. Until a node knows of a backup, it
/// would trim the order log and archive nothing.
pub async fn prompt_nodes(config: &Config, store: &CheckpointStore) -> Result<()> {
    let identity = patiently(|| store.current_identity()).await?;
    let client =
        config.security.client(Role::Admin)?.default_headers(addressed_to(identity.ledger));
    let client = &client.timeout(NODE_PATIENCE).build()?;
    let urls = identity.configure(config).nodes.into_iter().map(|it| config.security.url(&it.http));
    let prompt = async |url| {
        while client.post(format!("{url}/v1/changes/look")).send().await.is_err() {
            sleep(RETRY_AFTER).await;
        }
    };
    join_all(urls.map(prompt)).await;
    Ok(())
}
