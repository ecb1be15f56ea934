//! Writing a table that the checkpoint store has lost back to it, from a replica that runs on.
//!
//! Until that is done, a restart can lose the table. So this has a thread of its own, which unlike those of
//! images and merges keeps the priority of events.

use std::time::Duration;

use anyhow::{Context, Result};
use ledgerline_api::erased::TableId;
use ledgerline_checkpoints::{CheckpointStore, Salvage, Salvaged, block_on};
use ledgerline_state::StateStore;

use super::copying::Source;

/// An idle ledger stores no checkpoint, and must still be salvaged.
const DAMAGE_POLL: Duration = Duration::from_secs(2);
const MOVE_POLL: Duration = Duration::from_millis(50);
/// A table that is on its way between the engine and RocksDB is waited for this often.
const MOST_MOVE_POLLS: u32 = 1200;
const ENDED: &str = "the replica has ended";

/// Runs until the replica ends.
pub(super) fn run(
    state_store: &StateStore,
    checkpoint_store: &CheckpointStore,
    mut source: Source,
) {
    loop {
        salvage_all(state_store, checkpoint_store, &mut source).unwrap_or_else(warn);
        source.stored();
        if source.rest(DAMAGE_POLL).is_none() {
            return;
        }
    }
}

fn warn(error: anyhow::Error) {
    tracing::warn!("cannot mend the checkpoint store yet: {error:#}");
}

/// Writes a new base of each table that is known to be damaged. One that fails holds up no other.
fn salvage_all(
    state_store: &StateStore,
    checkpoint_store: &CheckpointStore,
    source: &mut Source,
) -> Result<()> {
    let slots = state_store.slots();
    // A sibling or an operator may have mended them meanwhile.
    if checkpoint_store.damaged_tables().is_empty()
        || !block_on(checkpoint_store.review_damage(&slots))?
    {
        return Ok(());
    }
    let mut copied = Vec::new();
    for table in checkpoint_store.damaged_tables() {
        tracing::warn!(table = table.0, "writing a new base from this node's own rows");
        let salvage = checkpoint_store.salvage(table, slots.clone(), source.stored());
        copied.extend(copy(state_store, table, source, salvage).map_err(warn));
    }
    // Rows may be from any epoch that has begun, so the bases must be at a later checkpoint.
    let begun = source.begun().context(ENDED)?;
    source.until_stored(begun).context(ENDED)?;
    for table in copied {
        table.finish().unwrap_or_else(|error| warn(error.into()));
    }
    Ok(block_on(checkpoint_store.review_damage(&slots)).map(drop)?)
}

fn copy(
    state_store: &StateStore,
    table: TableId,
    source: &Source,
    mut salvage: Salvage,
) -> Result<Salvaged> {
    let (mut slots, mut polls) = (state_store.slots(), 0);
    while !slots.is_empty() {
        if let Some(copies) = source.copy_slots(table, slots.clone()) {
            for (copy, slot) in copies.slots.iter().zip(&mut slots) {
                let mut rows = Vec::from_iter(copy.iter());
                rows.sort_by_key(|&(key, _)| key);
                for (rest, row) in rows {
                    salvage.push(&[&[table.0][..], &slot.to_be_bytes(), rest].concat(), row)?;
                }
            }
        } else if state_store
            .scan_slot(table, slots.start, |key, row| anyhow::Ok(salvage.push(key, row)?))?
        {
            slots.start += 1;
        } else {
            source.begun().context(ENDED)?;
            polls += 1;
            anyhow::ensure!(polls < MOST_MOVE_POLLS, "the table is moving");
            std::thread::sleep(MOVE_POLL);
        }
    }
    Ok(salvage.end()?)
}
