//! The copies of expiring rows that do not fit in memory. Each has two entries in a sorted store:
//!
//! ```text
//! 0 | key             ->  deadline
//! 1 | deadline | key  ->  u32 partition | row
//! ```
//!
//! Numbers are big-endian. The store ends with its replica, so it needs no version.

use std::io;
use std::sync::Arc;

use ledgerline_api::erased::{LedgerTime, table_of};
use ledgerline_protocol::{OutputId, Partition};

use super::Row;

const BY_KEY: &[u8] = &[0];
const BY_DEADLINE: &[u8] = &[1];

/// A sorted map on disk, which the shell provides. Only jobs and the shell call it.
pub trait SortedStore: Send {
    /// The value of a key.
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>>;
    /// The first entry whose key is not before this one.
    fn first_from(&self, key: &[u8]) -> io::Result<Option<[Vec<u8>; 2]>>;
    /// Puts or deletes an entry.
    fn set(&mut self, key: &[u8], value: Option<&[u8]>) -> io::Result<()>;
}

pub(super) struct Overflow {
    store: Box<dyn SortedStore>,
    count: u64,
    /// No row sorts before this, so a search need not pass the ones that are gone.
    soonest: (LedgerTime, Vec<u8>),
    pub failure: Option<String>,
}

impl Overflow {
    pub fn new(store: Box<dyn SortedStore>) -> Overflow {
        Overflow { store, count: 0, soonest: Default::default(), failure: None }
    }

    /// Takes a row whose key it does not hold.
    pub fn add(&mut self, key: &[u8], (row, deadline): (&[u8], LedgerTime), partition: Partition) {
        if self.count == 0 || (deadline, key) < (self.soonest.0, &self.soonest.1[..]) {
            self.soonest = (deadline, key.into());
        }
        self.count += 1;
        let value = [&partition.index.to_be_bytes(), row].concat();
        self.attempt(|it| it.set(&deadline.0.to_be_bytes(), key, Some(&value)));
    }

    pub fn remove(&mut self, key: &[u8]) {
        self.attempt(|it| {
            let Some(deadline) = it.store.get(&[BY_KEY, key].concat())? else { return Ok(()) };
            it.count -= 1;
            it.set(&deadline, key, None)
        });
    }

    /// Removes the first row, if that is wanted. Whatever sorts before a wanted row must be wanted too.
    pub fn pop_if(
        &mut self,
        is_wanted: impl Fn(LedgerTime, &[u8]) -> bool,
    ) -> Option<(Arc<[u8]>, Row)> {
        if !is_wanted(self.soonest.0, &self.soonest.1) {
            return None;
        }
        self.attempt(|it| {
            let from = [BY_DEADLINE, &it.soonest.0.0.to_be_bytes(), &it.soonest.1].concat();
            let first = it.store.first_from(&from)?.and_then(|[name, value]| read(&name, &value));
            let (key, row) = first.ok_or_else(|| io::Error::other("some of them are gone"))?;
            it.soonest = (row.deadline, key.to_vec());
            if !is_wanted(row.deadline, &key) {
                return Ok(None);
            }
            it.count -= 1;
            it.set(&row.deadline.0.to_be_bytes(), &key, None).map(|()| Some((key, row)))
        })?
    }

    fn set(&mut self, deadline: &[u8], key: &[u8], value: Option<&[u8]>) -> io::Result<()> {
        self.store.set(&[BY_KEY, key].concat(), value.and(Some(deadline)))?;
        self.store.set(&[BY_DEADLINE, deadline, key].concat(), value)
    }

    /// Does nothing if there are no rows, or after a failure.
    fn attempt<T>(&mut self, work: impl FnOnce(&mut Self) -> io::Result<T>) -> Option<T> {
        if self.count == 0 || self.failure.is_some() {
            return None;
        }
        work(self).map_err(|error| self.failure = Some(error.to_string())).ok()
    }
}

fn read(name: &[u8], value: &[u8]) -> Option<(Arc<[u8]>, Row)> {
    let (deadline, key) = name.strip_prefix(BY_DEADLINE)?.split_first_chunk()?;
    let (index, row) = value.split_first_chunk()?;
    let partition = OutputId::changes(table_of(key)).partition(u32::from_be_bytes(*index));
    let deadline = LedgerTime(u64::from_be_bytes(*deadline));
    Some((key.into(), Row { deadline, partition, bytes: row.into() }))
}
