//! Writing a table that the checkpoint store has lost back to it, from a replica that runs on.

use std::time::Duration;

use anyhow::Result;
use crossbeam_channel::{Receiver, Sender, bounded};
use ledgerline_api::erased::TableId;
use ledgerline_checkpoints::{CheckpointStore, Stamp, block_on};
use ledgerline_protocol::Epoch;
use ledgerline_state::StateStore;

use super::imager::{Request, copy_slots};

const MOVE_POLL: Duration = Duration::from_millis(50);
/// A table that is on its way between the engine and RocksDB is waited for this often.
const MOST_MOVE_POLLS: u32 = 1200;

/// The imager's ways to its replica.
pub(super) struct Salvager<'a> {
    pub state_store: &'a StateStore,
    pub checkpoint_store: &'a CheckpointStore,
    pub asker: &'a Sender<Request>,
    pub checkpoints: &'a Receiver<(Epoch, Stamp)>,
}

impl Salvager<'_> {
    /// Writes a new base of each table that is known to be damaged. `stored` follows the replica.
    pub fn salvage_all(&self, stored: &mut (Epoch, Stamp)) -> Result<()> {
        let slots = self.state_store.slots();
        // A sibling or an operator may have mended them meanwhile.
        if self.checkpoint_store.damaged_tables().is_empty()
            || !block_on(self.checkpoint_store.review_damage(&slots))?
        {
            return Ok(());
        }
        for table in self.checkpoint_store.damaged_tables() {
            tracing::warn!(table = table.0, "writing a new base from this node's own rows");
            self.salvage(table, stored)?;
        }
        Ok(block_on(self.checkpoint_store.review_damage(&slots)).map(drop)?)
    }

    fn salvage(&self, table: TableId, stored: &mut (Epoch, Stamp)) -> Result<()> {
        *stored = self.checkpoints.try_iter().last().unwrap_or(*stored);
        let (mut slots, mut polls) = (self.state_store.slots(), 0);
        let mut salvage = self.checkpoint_store.salvage(table, slots.clone(), stored.0);
        while !slots.is_empty() {
            if let Some(copies) = copy_slots(self.asker, table, slots.clone()) {
                for (copy, slot) in copies.slots.iter().zip(&mut slots) {
                    let mut rows = Vec::from_iter(copy.iter());
                    rows.sort_by_key(|&(key, _)| key);
                    for (rest, row) in rows {
                        salvage.push(&[&[table.0][..], &slot.to_be_bytes(), rest].concat(), row)?;
                    }
                }
            } else if self
                .state_store
                .scan_slot(table, slots.start, |key, row| anyhow::Ok(salvage.push(key, row)?))?
            {
                slots.start += 1;
            } else {
                polls += 1;
                anyhow::ensure!(polls < MOST_MOVE_POLLS, "the table is moving");
                std::thread::sleep(MOVE_POLL);
            }
        }
        // Rows may be from any epoch that has begun, so the base must be at a later checkpoint.
        let (answer, answered) = bounded(1);
        self.ask(Request::Begun(answer))?;
        let begun = answered.recv().map_err(|_| ended())?;
        while stored.0 < begun {
            *stored = self.checkpoints.recv().map_err(|_| ended())?;
        }
        Ok(salvage.finish()?)
    }

    fn ask(&self, request: Request) -> Result<()> {
        self.asker.send(request).map_err(|_| ended())
    }
}

fn ended() -> anyhow::Error {
    anyhow::anyhow!("the replica has ended")
}
