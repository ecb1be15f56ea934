//! Creating a new ledger's lanes, on the log servers that `init` has recorded.
//!
//! A node whose file lists other servers creates nothing, since either list may be the outdated one.
//! It waits for a node that agrees with the record, or for an operator's `order-log apply`.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use ledgerline_checkpoints::{CheckpointStore, patiently};
use ledgerline_config::identity::Identity;
use ledgerline_config::{Config, LogServers, zones_of};
use ledgerline_order_log::{Client, Plan};
use tokio::time::{Instant, sleep};

/// How long to wait for every log server of a new ledger before saying which are missing.
const CREATE_PATIENCE: Duration = Duration::from_secs(5);
const CREATE_RETRY: Duration = Duration::from_millis(200);

/// Returns once the order log exists.
pub(super) async fn find_or_create(
    client: &Client,
    config: &Config,
    identity: &Identity,
    store: &CheckpointStore,
) -> Result<()> {
    let (mut listed, mut warned_at) = (LogServers::listed_in(config), None::<Instant>);
    while patiently(|| store.log_servers()).await?.is_none() {
        let planned = patiently(|| store.planned_log_servers()).await?;
        if let Some(planned) = &planned {
            listed.current = planned.with_zones(&config.log_servers);
        }
        match planned.as_ref().map(describe).filter(|planned| *planned != describe(&listed)) {
            None => match create(client, &listed, identity, store, CREATE_PATIENCE).await {
                Ok(()) => break,
                Err(error) => tracing::warn!("waiting to create the order log: {error}"),
            },
            Some(planned) if warned_at.is_none_or(|at| at.elapsed() > CREATE_PATIENCE) => {
                warned_at = Some(Instant::now());
                tracing::warn!(
                    "waiting to create the order log: `init` has recorded {planned}, but this \
                     node's file has {}. Start a node with the file that `init` had. If the log \
                     servers have really changed, start them and run `order-log apply`",
                    describe(&listed)
                );
            }
            Some(_) => {}
        }
        sleep(CREATE_RETRY).await;
    }
    Ok(())
}

/// Creates the lanes on these servers, and records that unless somebody else has.
pub(super) async fn create(
    client: &Client,
    servers: &LogServers,
    identity: &Identity,
    store: &CheckpointStore,
    patience: Duration,
) -> Result<()> {
    let group_size = servers.replication.expect("a file's servers have a replication");
    let plan = Plan { group_size, lanes: identity.layout.lanes_ever() };
    client.clone().in_zones(zones_of(&servers.current)).create(&plan, patience).await?;
    patiently(|| store.mark_order_log(servers)).await
}

/// It leaves the addresses out, as a file may name a proxy, and a server answers only to its name.
fn describe(servers: &LogServers) -> String {
    let names = BTreeSet::from_iter(servers.current.iter().map(|server| server.name.as_str()));
    let replication = servers.replication.unwrap_or_default();
    format!("the log servers {} with replication {replication}", Vec::from_iter(names).join(", "))
}
