//! Finding a shard's earliest timers among all that it has, beside the replica.

use hashbrown::HashTable;
use ledgerline_api::erased::TableId;
use ledgerline_protocol::codec::{Put, Reader};

use super::earliest::Earliest;

/// Writes to tables of timers, in order.
#[derive(Default)]
pub(super) struct Writes(pub Vec<u8>);

impl Writes {
    pub fn push(&mut self, key: &[u8], row: Option<&[u8]>) {
        self.0.put_bytes(key);
        self.0.put_optional(row);
    }

    pub fn iter(&self) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        let mut reader = Reader(&self.0);
        std::iter::from_fn(move || Some((reader.bytes().ok()?, reader.optional().ok()?)))
    }
}

/// A search for a shard's earliest timers. It takes seconds if there are millions.
pub struct TimerSearch {
    pub(super) earliest: Box<Earliest>,
    /// The tables to read. There are none if it only catches up with an earlier search.
    pub(super) tables: Vec<TableId>,
    /// What those tables, or that search, may lack.
    pub(super) writes: Writes,
}

/// What a [`TimerSearch`] has found.
pub struct FoundTimers(pub(super) Box<Earliest>);

impl TimerSearch {
    /// `scan` must give every row that the state store has of a table, once and in any order. It does
    /// not matter whether the state store takes in checkpoints or flushes meanwhile.
    pub fn run<E>(
        self,
        mut scan: impl FnMut(TableId, &mut dyn FnMut(&[u8], &[u8])) -> Result<(), E>,
    ) -> Result<FoundTimers, E> {
        let TimerSearch { mut earliest, tables, writes } = self;
        // A row that has been replaced must not take the room of one that counts.
        let mut latest = HashTable::<(u64, &[u8], Option<&[u8]>)>::new();
        for (key, row) in writes.iter() {
            let hash = earliest.hash(key);
            latest.entry(hash, |it| it.1 == key, |it| it.0).insert((hash, key, row));
        }
        latest.iter().for_each(|(_, key, _)| earliest.set(key, None));
        latest.iter().for_each(|(_, key, row)| earliest.set(key, *row));
        for table in tables {
            scan(table, &mut |key, row| {
                if latest.find(earliest.hash(key), |it| it.1 == key).is_none() {
                    earliest.add(key, row);
                }
            })?;
        }
        Ok(FoundTimers(earliest))
    }
}
