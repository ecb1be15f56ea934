//! Restoring the state store and letting its cache load, before a process runs its first replica.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::Config;
use ledgerline_config::identity::Identity;
use ledgerline_protocol::{Epoch, NodeId};
use ledgerline_state::StateStore;
use ledgerline_support::background;
use tokio::time::{sleep, timeout};

use super::Ledger;
use crate::checkpoint;
use crate::status::Surveyor;

const WARMING_PATIENCE: Duration = Duration::from_secs(8);
/// A new ledger has no clients to keep waiting, and its first ones should find it at full speed.
const FIRST_WARMING_PATIENCE: Duration = Duration::from_secs(40);
const STATE_STORE_POLL: Duration = Duration::from_millis(10);
/// While a sibling serves, nobody waits for this node. But the shard has no spare either.
const PATIENCE_BESIDE_A_SIBLING: Duration = Duration::from_secs(90);
const SIBLING_POLL: Duration = Duration::from_millis(250);

/// Warms the state store, and starts over once if it turns out to be corrupt. Most corruption shows
/// only when the tables are read, and reopening a corrupt state store sets its tables aside.
pub(super) async fn warm_up_or_start_over(
    ledger: &Ledger,
    config: &Config,
    identity: &Identity,
    id: NodeId,
) -> Result<()> {
    let Ledger { checkpoint_store, state_stores, .. } = ledger;
    let warm_up = async |state_store: &Arc<StateStore>| {
        warm_small_tables(state_store, identity, checkpoint_store).await?;
        let rest = warm_beside_sibling(state_store, config, identity, id, checkpoint_store);
        timeout(PATIENCE_BESIDE_A_SIBLING, rest).await.unwrap_or(Ok(()))
    };
    let state_store = state_stores.of(identity, id.shard).await?;
    let warmed = warm_up(&state_store).await;
    if !state_store.is_corrupt() || !identity.is_cluster() {
        return warmed;
    }
    drop(state_store);
    state_stores.clone().close().await;
    warm_up(&state_stores.of(identity, id.shard).await?).await
}

/// A replay on a cold cache reads rows from RocksDB one by one, and starves the scans that load
/// them far more cheaply. The smallest tables are loaded first, so a short wait gains most.
async fn warm_small_tables(
    state_store: &Arc<StateStore>,
    identity: &Identity,
    checkpoint_store: &CheckpointStore,
) -> Result<()> {
    // Building a huge table's filter takes the cores, while restoring mostly waits for the store.
    let filtered = state_store.clone();
    let filters = background::run("filter", move || filtered.load_filters());
    let restore = checkpoint::restore(state_store, checkpoint_store, identity.configuration.number);
    tokio::join!(filters, restore).1?;
    let warm = async {
        while state_store.is_worth_waiting_for() {
            sleep(STATE_STORE_POLL).await;
        }
    };
    let is_new = state_store.epoch() == Some(Epoch(0));
    let _ = timeout(if is_new { FIRST_WARMING_PATIENCE } else { WARMING_PATIENCE }, warm).await;
    Ok(())
}

/// Delays this replica's start while a sibling serves, and follows the checkpoints meanwhile. A
/// replica whose key filters are not loaded yet is slow, and would delay its peers: they wait
/// briefly for each of its payloads before they take its sibling's.
async fn warm_beside_sibling(
    state_store: &Arc<StateStore>,
    config: &Config,
    identity: &Identity,
    id: NodeId,
    checkpoint_store: &CheckpointStore,
) -> Result<()> {
    let config = identity.configure(config);
    let siblings = config.members().filter(|(other, _)| other.shard == id.shard && *other != id);
    let siblings: Vec<_> = siblings.map(|(_, node)| node.clone()).collect();
    // Asking the siblings takes a token, which this machine may not have.
    let Ok(surveyor) = Surveyor::new(&Config { log_servers: Vec::new(), ..config }) else {
        return Ok(());
    };
    while state_store.report().warming {
        let Ok(overview) = timeout(SIBLING_POLL * 2, surveyor.survey(&siblings)).await else {
            break;
        };
        let ready = overview.nodes.into_iter().filter(|node| node.ready);
        let engines = ready.filter_map(|node| node.status?.engine);
        let Some(complete) = engines.map(|engine| engine.complete).max() else { break };
        if state_store.epoch() < Some(complete)
            && checkpoint::restore(state_store, checkpoint_store, identity.configuration.number)
                .await?
                .is_none()
        {
            break;
        }
        sleep(SIBLING_POLL).await;
    }
    Ok(())
}
