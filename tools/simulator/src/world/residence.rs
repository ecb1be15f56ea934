//! The state store's part in resident tables. Each process has its own habits: some are never given
//! a table, and others have theirs come and go all the time.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use ledgerline_api::erased::{KEY_PREFIX_BYTES, TableId, slot_of, table_of};
use ledgerline_engine::{EvictedTable, Input, MOST_RESIDENT_SLOT_BYTES, ResidentTable, SlotRows};

use super::World;
use super::process::ProcessId;
use crate::dice::{Dice, millis};
use crate::model::Tables;
use crate::verdict::{Verdict, check};

pub struct Residence {
    dice: Dice,
    /// The chance that tables are offered at a start or a checkpoint, and that one is recalled.
    hand_over_percent: u64,
    recall_percent: u64,
    resident: BTreeSet<u8>,
    /// Only these tables may have a key more than twice in a checkpoint's part.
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

    /// The rows that the cache has of a table, if it has the table.
    pub fn cached_table(&self, table: TableId) -> Option<&Tables> {
        self.cached.get(&table.0)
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
    /// Offers a replica tables, now and then. It is polled later.
    pub(super) fn offer_tables(&mut self, id: ProcessId) {
        let residence = &mut self.process(id).residence;
        if residence.dice.percent(residence.hand_over_percent) {
            self.queue(id, Input::TablesOffered, millis(0));
        }
    }

    /// Hands a replica some tables, as its state store has them now.
    pub(super) fn hand_over_tables(&mut self, id: ProcessId) {
        let (node, machine) = (self.process(id).node, self.process(id).machine);
        let disk = self.machines[machine].disk.expect("a process starts on a full disk");
        let owned = self.layout_of(id).slots_of(node.shard);
        for table in (0..self.application.tables().len() as u8).map(TableId) {
            if self.application.timer_tables().any(|it| it == table) {
                continue;
            }
            let process = self.processes[id].as_mut().expect("it is live");
            let (residence, flushed) = (&mut process.residence, &process.checkpointer.flushed);
            if residence.resident.contains(&table.0) || residence.dice.one_in(4) {
                continue;
            }
            let cached = residence.cached.get(&table.0);
            let stored = cached.unwrap_or(self.checkpoint_store.tables(disk));
            let flushed = flushed.iter().filter(|_| cached.is_none());
            let rows = stored.iter().map(|(key, row)| (key, Some(row)));
            let is_ordered = self.application.tables()[usize::from(table.0)].is_ordered();
            let mut slots: Vec<_> = owned.clone().map(|_| SlotRows::empty(is_ordered)).collect();
            for (key, row) in rows.chain(flushed.map(|(key, row)| (key, row.as_ref()))) {
                if table_of(key) == table && owned.contains(&slot_of(key)) {
                    let slot = &mut slots[usize::from(slot_of(key) - owned.start)];
                    slot.set(&key[KEY_PREFIX_BYTES..], row.map(|row| &row[..]), 0);
                }
            }
            let spare_bytes = residence.dice.pick(&[0, 300, 5_000, 1 << 30, 1 << 30]);
            let is_settled = residence.dice.one_in(2);
            let most_slot_bytes = MOST_RESIDENT_SLOT_BYTES;
            let offer = ResidentTable { table, slots, spare_bytes, most_slot_bytes, is_settled };
            if process.replica.adopt(offer).is_err() {
                self.coverage.note("resident tables refused");
                continue;
            }
            residence.cached.remove(&table.0);
            residence.resident.insert(table.0);
            residence.ever_resident.insert(table.0);
            self.coverage.note("tables made resident");
            if is_ordered {
                self.coverage.note("ordered tables made resident");
            }
            if residence.dice.percent(residence.recall_percent) {
                let after = residence.dice.any_scale_up_to(millis(3_000));
                let spare_bytes = residence.dice.pick(&[None, None, Some(0), Some(5_000)]);
                self.give_later(id, after, Input::Room(table, spare_bytes));
            }
        }
    }

    /// From now on the table is read from the rows that came back, and never from the disk's.
    pub(super) fn take_back_table(&mut self, id: ProcessId, evicted: EvictedTable) -> Verdict {
        let node = self.process(id).node;
        let was_resident = self.process(id).residence.resident.remove(&evicted.table.0);
        check!(was_resident, Conduct, "{node} gave back a table that it did not have");
        let rows = rows_of(&evicted, self.layout_of(id).slots_of(node.shard).start);
        self.coverage.note("resident tables evicted");
        if evicted.epoch > self.process(id).done {
            self.coverage.note("resident tables evicted within an epoch");
        }
        self.process(id).residence.cached.insert(evicted.table.0, rows);
        Ok(())
    }

    /// The state store has nothing of a resident table.
    pub(super) fn check_fetchable(&mut self, id: ProcessId, key: &[u8]) -> Verdict {
        let is_resident = self.process(id).residence.resident.contains(&table_of(key).0);
        check!(!is_resident, Conduct, "{} fetched a resident row", self.process(id).node);
        Ok(())
    }
}

fn rows_of(EvictedTable { table, slots, .. }: &EvictedTable, first_slot: u16) -> Tables {
    let rows = (first_slot..).zip(slots).flat_map(|(slot, rows)| {
        rows.iter().map(move |(key, row)| {
            let key = [&[table.0][..], &slot.to_be_bytes(), key].concat();
            (key.into(), Bytes::copy_from_slice(row))
        })
    });
    rows.collect()
}
