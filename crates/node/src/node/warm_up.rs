//! Restoring the store and letting its cache load, before a process runs its first replica.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use ledgerline_engine::{Epoch, NodeId};
use tokio::time::{sleep, timeout};

use super::Ledger;
use crate::archive::Archive;
use crate::checkpoint;
use crate::identity::Identity;
use crate::store::Store;

const WARMING_PATIENCE: Duration = Duration::from_secs(8);
/// A new ledger has no clients to keep waiting, and its first ones should find it at full speed.
const FIRST_WARMING_PATIENCE: Duration = Duration::from_secs(40);
const STORE_POLL: Duration = Duration::from_millis(10);

/// Most corruption shows only once the tables are read. Opening them again sets them aside.
pub(super) async fn warm_up_or_start_over(
    ledger: &Ledger,
    identity: &Identity,
    id: NodeId,
) -> Result<()> {
    let Ledger { archive, stores } = ledger;
    let store = stores.of(identity, id.shard).await?;
    let warmed = warm_up(&store, identity, archive).await;
    if !store.is_corrupt() || identity.kafka.is_none() {
        return warmed;
    }
    drop(store);
    stores.clone().close().await;
    warm_up(&stores.of(identity, id.shard).await?, identity, archive).await
}

/// A replay on a cold cache reads rows from RocksDB one by one, and starves the scans that load
/// them far more cheaply. The smallest tables are loaded first, so a short wait gains most.
async fn warm_up(store: &Arc<Store>, identity: &Identity, archive: &Archive) -> Result<()> {
    checkpoint::restore(store, archive, identity.era.number).await?;
    let warm = async {
        while store.is_worth_waiting_for() {
            sleep(STORE_POLL).await;
        }
    };
    let is_new = store.epoch() == Some(Epoch(0));
    let _ = timeout(if is_new { FIRST_WARMING_PATIENCE } else { WARMING_PATIENCE }, warm).await;
    Ok(())
}
