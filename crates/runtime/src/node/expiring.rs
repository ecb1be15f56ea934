//! Restoring the rows whose expiry a replica must publish in the change feed.

use std::path::Path;

use ledgerline_api::erased::SLOTS;
use ledgerline_checkpoints::{CheckpointStore, CheckpointStoreError, patiently};
use ledgerline_engine::{ExpiringRows, Stop};
use ledgerline_protocol::Epoch;
use ledgerline_state::ScratchStore;
use tokio::task::spawn_blocking;

use super::start::Role;

/// Where those lie that do not fit in memory.
const FOLDER: &str = "expiring";

/// Reads them from the checkpoint of `epoch`. `None` if that is no longer kept. `room` is the node's
/// folder, and their share of its memory.
pub(super) async fn restore(
    role: &Role<'_>,
    store: &CheckpointStore,
    epoch: Epoch,
    room: (&Path, usize),
) -> anyhow::Result<Option<ExpiringRows>> {
    let rows = match patiently(|| read(role, store, epoch, room)).await {
        Err(_) if !patiently(|| store.checkpoints()).await?.contains(&epoch) => return Ok(None),
        rows => rows?,
    };
    match rows.failure() {
        Some(failure) => Err(Stop::ExpiringRowsLost(failure.into()).into()),
        None => Ok(Some(rows)),
    }
}

async fn read(
    role: &Role<'_>,
    store: &CheckpointStore,
    epoch: Epoch,
    room: (&Path, usize),
) -> Result<ExpiringRows, CheckpointStoreError> {
    let (application, layout) = (role.application.clone(), role.identity.layout.clone());
    let (shard, folder, memory_bytes) = (role.id.shard, room.0.join(FOLDER), room.1);
    let tables = ExpiringRows::tables((&application, &layout), shard);
    if tables.is_empty() {
        return Ok(ExpiringRows::default());
    }
    let manifest = store.manifest(epoch).await?;
    let from = |table| (!tables.contains(&table)).then_some(epoch);
    let plan = store.plan_by_table(0..SLOTS, from, &manifest).await?;
    let (store, time) = (store.clone(), manifest.checkpoint.time());
    let read = move || {
        let mut expiring =
            ExpiringRows::within(memory_bytes, ScratchStore::new(&folder, memory_bytes));
        for piece in &plan.pieces {
            let mut rows = store.read(piece);
            while let Some((key, row)) = rows.next_row()? {
                let restore =
                    |row| expiring.restore((&application, &layout), (shard, time), key, row);
                row.into_iter().for_each(restore);
            }
        }
        Ok::<_, CheckpointStoreError>((expiring, plan))
    };
    let (expiring, plan) = spawn_blocking(read).await.expect("reading rows does not panic")?;
    plan.finish().await;
    Ok(expiring)
}
