//! The live rows of the tables that expire and have a change feed.
//!
//! No transaction sees a row expire, and a state store drops it whenever it pleases. But the shard
//! that holds a row's partition of the feed sees all of its writes, in order. So it keeps a copy of
//! the row, and publishes its deletion in the first epoch whose time has reached its deadline.
//! Copies beyond a share of the memory go to the [`overflow`]. Where one lies changes no record.

mod overflow;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ledgerline_api::Application;
use ledgerline_api::erased::{LedgerTime, TableId, table_of};
use ledgerline_protocol::{Layout, Partition, ShardId};

use self::overflow::Overflow;
pub use self::overflow::SortedStore;
use super::{envelope, holders};

/// About what a copy takes in memory, beside its key and row.
const OVERHEAD_BYTES: usize = 200;

/// One shard's copies of those rows.
#[derive(Default)]
pub struct ExpiringRows {
    rows: BTreeMap<Arc<[u8]>, Row>,
    /// Soonest first.
    deadlines: BTreeSet<(LedgerTime, Arc<[u8]>)>,
    bytes: usize,
    /// With how many bytes may stay in memory.
    overflow: Option<(usize, Overflow)>,
}

pub(super) struct Row {
    deadline: LedgerTime,
    pub partition: Partition,
    pub bytes: Box<[u8]>,
}

impl ExpiringRows {
    /// Keeps up to `memory_bytes` of rows in memory, and the others in `store`, which is empty.
    pub fn within(memory_bytes: usize, store: impl SortedStore + 'static) -> ExpiringRows {
        let overflow = Some((memory_bytes, Overflow::new(Box::new(store))));
        ExpiringRows { overflow, ..ExpiringRows::default() }
    }

    /// Why the store has failed, if it has. Nothing that was made from these rows since then may be used.
    pub fn failure(&self) -> Option<&str> {
        self.overflow.as_ref()?.1.failure.as_deref()
    }

    /// The tables whose rows a replica of `shard` must be given before it resumes.
    pub fn tables((application, layout): (&Application, &Layout), shard: ShardId) -> Vec<TableId> {
        let holds =
            |&table: &TableId| holders(layout, |id| id.table() == Some(table)).contains(&shard);
        application.expiring_tables().filter(holds).collect()
    }

    /// Takes a row of one of those [tables](Self::tables), as the checkpoint of this `time` stores it.
    pub fn restore(
        &mut self,
        (application, layout): (&Application, &Layout),
        (shard, time): (ShardId, LedgerTime),
        key: &[u8],
        stored: &[u8],
    ) {
        let table = &application.tables()[usize::from(table_of(key).0)];
        let (Some(feed), Some(row)) = (layout.feed_of(table.id()), table.live_row(stored, time))
        else {
            return;
        };
        let mut json = Vec::new();
        envelope::put_key(table, key, &mut json);
        let partition = feed.partition_for(&json);
        if layout.sequencer_of(layout.lane_of(partition)) == shard {
            self.put(
                key,
                (row, LedgerTime::deadline_of(stored).expect("the row is live")),
                partition,
            );
        }
    }

    pub(super) fn put(
        &mut self,
        key: &[u8],
        (row, deadline): (&[u8], LedgerTime),
        partition: Partition,
    ) {
        self.remove(key);
        let bytes = self.bytes + key.len() + row.len() + OVERHEAD_BYTES;
        if let Some((_, overflow)) = self.overflow.as_mut().filter(|(most, _)| bytes > *most) {
            return overflow.add(key, (row, deadline), partition);
        }
        let key = Arc::<[u8]>::from(key);
        self.bytes = bytes;
        self.deadlines.insert((deadline, key.clone()));
        self.rows.insert(key, Row { deadline, partition, bytes: row.into() });
    }

    pub(super) fn remove(&mut self, key: &[u8]) {
        if let (None, Some((_, overflow))) = (self.take_from_memory(key), &mut self.overflow) {
            overflow.remove(key);
        }
    }

    fn take_from_memory(&mut self, key: &[u8]) -> Option<(Arc<[u8]>, Row)> {
        let (key, row) = self.rows.remove_entry(key)?;
        self.bytes -= key.len() + row.bytes.len() + OVERHEAD_BYTES;
        self.deadlines.take(&(row.deadline, key)).map(|(_, key)| (key, row))
    }

    /// Removes the next row that has expired by `now`, in the order of deadlines and then of keys.
    pub(super) fn pop_expired(&mut self, now: LedgerTime) -> Option<(Arc<[u8]>, Row)> {
        let in_memory = self.deadlines.first().filter(|(deadline, _)| *deadline <= now).cloned();
        let is_next = |deadline, key: &[u8]| {
            deadline <= now && in_memory.as_ref().is_none_or(|it| (deadline, key) < (it.0, &*it.1))
        };
        let overflowed = self.overflow.as_mut().and_then(|(_, it)| it.pop_if(is_next));
        overflowed.or_else(|| self.take_from_memory(&in_memory?.1))
    }
}
