//! The live rows of the tables that expire and have a change feed.
//!
//! No transaction sees a row expire, and a state store drops it whenever it pleases. But the shard
//! that holds a row's partition of the feed sees all of its writes, in order. So it keeps a copy of
//! the row, and publishes its deletion in the first epoch whose time has reached its deadline.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ledgerline_api::Application;
use ledgerline_api::erased::{LedgerTime, TableId, table_of};
use ledgerline_protocol::{Layout, Partition, ShardId};

use super::{envelope, holders};

/// One shard's copies of those rows.
#[derive(Default)]
pub struct ExpiringRows {
    rows: BTreeMap<Arc<[u8]>, Row>,
    /// Soonest first.
    deadlines: BTreeSet<(LedgerTime, Arc<[u8]>)>,
}

pub(super) struct Row {
    deadline: LedgerTime,
    pub partition: Partition,
    pub bytes: Box<[u8]>,
}

impl ExpiringRows {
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
        let key = self.remove(key).unwrap_or_else(|| key.into());
        self.deadlines.insert((deadline, key.clone()));
        self.rows.insert(key, Row { deadline, partition, bytes: row.into() });
    }

    pub(super) fn remove(&mut self, key: &[u8]) -> Option<Arc<[u8]>> {
        let (key, row) = self.rows.remove_entry(key)?;
        self.deadlines.take(&(row.deadline, key)).map(|(_, key)| key)
    }

    /// Removes the next row that has expired by `now`.
    pub(super) fn pop_expired(&mut self, now: LedgerTime) -> Option<(Arc<[u8]>, Row)> {
        self.deadlines.first().filter(|(deadline, _)| *deadline <= now)?;
        self.rows.remove_entry(&self.deadlines.pop_first()?.1)
    }
}
