//! Restoring the rows whose expiry a replica must publish in the change feed.

use ledgerline_api::erased::SLOTS;
use ledgerline_checkpoints::{CheckpointStore, CheckpointStoreError, patiently};
use ledgerline_engine::ExpiringRows;
use ledgerline_protocol::Epoch;
use tokio::task::spawn_blocking;

use super::start::Role;

/// Reads them from the checkpoint of `epoch`. `None` if that is no longer kept.
pub(super) async fn restore(
    role: &Role<'_>,
    store: &CheckpointStore,
    epoch: Epoch,
) -> anyhow::Result<Option<ExpiringRows>> {
    match patiently(|| read(role, store, epoch)).await {
        Err(_) if !patiently(|| store.checkpoints()).await?.contains(&epoch) => Ok(None),
        rows => rows.map(Some),
    }
}

async fn read(
    role: &Role<'_>,
    store: &CheckpointStore,
    epoch: Epoch,
) -> Result<ExpiringRows, CheckpointStoreError> {
    let (application, layout) = (role.application.clone(), role.identity.layout.clone());
    let (shard, mut expiring) = (role.id.shard, ExpiringRows::default());
    let tables = ExpiringRows::tables((&application, &layout), shard);
    if tables.is_empty() {
        return Ok(expiring);
    }
    let manifest = store.manifest(epoch).await?;
    let from = |table| (!tables.contains(&table)).then_some(epoch);
    let plan = store.plan_by_table(0..SLOTS, from, &manifest).await?;
    let (store, time) = (store.clone(), manifest.checkpoint.time());
    let read = move || {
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
