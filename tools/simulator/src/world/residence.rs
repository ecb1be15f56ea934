//! The state store's part in resident tables. Each process has its own habits: some are never given
//! a table, and others have theirs come and go all the time.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use ledgerline_api::erased::{KEY_PREFIX_BYTES, TableId, slot_of, table_of};
use ledgerline_engine::packed::{PackedRows, key_hash};
use ledgerline_engine::{EvictedTable, Input, ResidentTable};

use super::World;
use super::process::ProcessId;
use crate::dice::{Dice, millis};
use crate::model::Tables;
use crate::verdict::{Verdict, check};

pub struct Residence {
    dice: Dice,
    /// The chance that a table is handed over at a start or a checkpoint, and then recalled.
    hand_over_percent: u64,
    recall_percent: u64,
    resident: BTreeSet<u8>,
    /// Only these tables may have a key twice in a checkpoint's part.
    pub ever_resident: BTreeSet<u8>,
    /// The tables that came back with their rows, which follow the disk's checkpoints from then on.
    cached: BTreeMap<u8, Tables>,
}

impl Residence {
    pub fn new(seed: u64, id: ProcessId) -> Residence {
        let mut dice = Dice::new(!seed.rotate_left(32) ^ id as u64);
        let (resident, ever_resident, cached) = Default::default();
        let (hand_over_percent, recall_percent) =
            (dice.pick(&[0, 0, 30, 100]), dice.pick(&[0, 30, 90]));
        Residence { dice, hand_over_percent, recall_percent, resident, ever_resident, cached }
    }

    /// The row that the cache has, if it has the table.
    pub fn cached_row(&self, key: &[u8]) -> Option<Option<Bytes>> {
        Some(self.cached.get(&table_of(key).0)?.get(key).cloned())
    }

    /// The disk has taken in these changes.
    pub fn follow(&mut self, changes: &BTreeMap<Bytes, Option<Bytes>>) {
        for (key, row) in changes {
            let Some(table) = self.cached.get_mut(&table_of(key).0) else { continue };
            match row {
                Some(row) => table.insert(key.clone(), row.clone()),
                None => table.remove(key),
            };
        }
    }
}

impl World<'_> {
    /// Hands a replica some tables, as its state store has them now. It is polled later.
    pub(super) fn hand_over_tables(&mut self, id: ProcessId) {
        let (node, machine) = (self.process(id).node, self.process(id).machine);
        let disk = self.machines[machine].disk.expect("a process starts on a full disk");
        let owned = self.layout_of(id).slots_of(node.shard);
        for table in (0..self.application.tables().len() as u8).map(TableId) {
            let residence = &mut self.processes[id].as_mut().expect("it is live").residence;
            if residence.resident.contains(&table.0)
                || !residence.dice.percent(residence.hand_over_percent)
            {
                continue;
            }
            let cached = residence.cached.remove(&table.0);
            let mut slots: Vec<_> = owned.clone().map(|_| PackedRows::default()).collect();
            for (key, row) in cached.as_ref().unwrap_or(self.checkpoint_store.tables(disk)) {
                if table_of(key) == table && owned.contains(&slot_of(key)) {
                    let slot = &mut slots[usize::from(slot_of(key) - owned.start)];
                    let key = &key[KEY_PREFIX_BYTES..];
                    assert!(slot.set(key_hash(key), key, row, 0));
                }
            }
            let spare_bytes = residence.dice.pick(&[0, 300, 5_000, 1 << 30, 1 << 30]);
            let is_recalled = residence.dice.percent(residence.recall_percent);
            let recall_after = residence.dice.any_scale_up_to(millis(3_000));
            residence.resident.insert(table.0);
            residence.ever_resident.insert(table.0);
            self.coverage.note("tables made resident");
            let input = Input::Resident(ResidentTable { table, slots, spare_bytes });
            self.queue(id, input, millis(0));
            if is_recalled {
                self.give_later(id, recall_after, Input::Evict(table));
            }
        }
    }

    pub(super) fn take_back_table(&mut self, id: ProcessId, evicted: EvictedTable) -> Verdict {
        let node = self.process(id).node;
        let was_resident = self.process(id).residence.resident.remove(&evicted.table.0);
        check!(was_resident, Conduct, "{node} gave back a table that it did not have");
        let first_slot = self.layout_of(id).slots_of(node.shard).start;
        let Some(rows) = rows_of(&evicted, first_slot) else {
            self.coverage.note("resident tables overflowed");
            return Ok(());
        };
        self.coverage.note("resident tables evicted");
        self.process(id).residence.cached.insert(evicted.table.0, rows);
        Ok(())
    }
}

fn rows_of(EvictedTable { table, slots, .. }: &EvictedTable, first_slot: u16) -> Option<Tables> {
    let slots = (first_slot..).zip(slots.as_ref()?);
    let rows = slots.flat_map(|(slot, rows)| {
        rows.iter().map(move |(key, row)| {
            let key = [&[table.0][..], &slot.to_be_bytes(), key].concat();
            (key.into(), Bytes::copy_from_slice(row))
        })
    });
    Some(rows.collect())
}
