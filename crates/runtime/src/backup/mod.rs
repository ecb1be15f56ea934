//! A ledger's side of its [backups](ledgerline_backup): feeding one, watching them, and restoring.

pub(crate) mod archiver;
pub(crate) mod log;
mod restore;
mod source;
mod successor;
mod watch;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use ledgerline_backup::{Follower, Settings, Totals};
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::security::Role;
use ledgerline_config::{CheckpointsConfig, Config};

pub use self::log::BackedUp;
pub use self::restore::Restore;
pub use self::successor::check_restored;
pub use self::watch::BackupStatus;
pub(crate) use self::watch::Backups;
use crate::status::addressed_to;

const NODE_PATIENCE: Duration = Duration::from_secs(3);

/// Keeps the backup at `location` current until `shutdown`. It needs no application.
pub async fn follow(
    config: &Config,
    location: &CheckpointsConfig,
    settings: Settings,
    shutdown: impl Future<Output = ()>,
) -> Result<Totals> {
    let store = CheckpointStore::open(&config.checkpoints)?;
    let log = source::open(config, store.identity_in(0).await?.ledger, &store).await?;
    let follower = Follower::new((store.clone(), Arc::from(log)), location, settings).await?;
    let announce = async {
        follower.until_reported().await;
        if let Err(error) = prompt_nodes(config, &store).await {
            tracing::info!("the nodes will notice this backup within minutes: {error:#}");
        }
        std::future::pending().await
    };
    tokio::select! {
        totals = follower.run(shutdown) => totals,
        never = announce => never,
    }
}

/// A node that is down looks when it starts.
async fn prompt_nodes(config: &Config, store: &CheckpointStore) -> Result<()> {
    let identity = store.current_identity().await?;
    let client =
        config.security.client(Role::Admin)?.default_headers(addressed_to(identity.ledger));
    let client = client.timeout(NODE_PATIENCE).build()?;
    let urls = identity.configure(config).nodes.into_iter().map(|it| config.security.url(&it.http));
    join_all(urls.map(|url| client.post(format!("{url}/v1/changes/look")).send())).await;
    Ok(())
}
