//! Reading rows from the state store, which happens beside the replica and ahead of need.

use ledgerline_protocol::codec::{Put, Reader};
use ledgerline_protocol::{Epoch, RangeId};

use super::generations::Era;
use super::{Asker, PinnedScan};

/// Distinct stored keys whose rows a replica needs, or else a [scan](Fetch::scan).
///
/// It does not matter whether the state store takes in a checkpoint meanwhile.
#[derive(Clone, Debug, Default)]
pub struct Fetch {
    pub(crate) epoch: Epoch,
    pub(super) purpose: Purpose,
    pub(crate) most_bytes: usize,
    pub(crate) count: usize,
    pub(crate) keys: Vec<u8>,
    pub(crate) scan: Option<Box<PinnedScan>>,
}

/// Where a fetch's answer goes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Purpose {
    /// It belongs to no replica.
    #[default]
    Unused,
    /// To the range that has sent for the rows in this era, ahead of need or else for a read.
    Rows { range: RangeId, era: Era, is_demand: bool },
    /// To whoever has started the scan with this index.
    Page(Asker, usize),
}

impl Fetch {
    /// A fetch that belongs to no replica, for testing and measuring a state store.
    pub fn of<'a>(keys: impl IntoIterator<Item = &'a [u8]>) -> Fetch {
        let mut fetch = Fetch { most_bytes: usize::MAX, ..Fetch::default() };
        keys.into_iter().for_each(|key| fetch.push(key));
        fetch
    }

    pub(crate) fn push(&mut self, key: &[u8]) {
        self.count += 1;
        self.keys.put_bytes(key);
    }

    /// The epoch that needs it. Earlier ones are more pressing.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// The scan that it asks for in place of any keys. Its [merge](PinnedScan::merge) makes the answer.
    pub fn scan(&self) -> Option<&PinnedScan> {
        self.scan.as_deref()
    }

    /// The keys, in no useful order.
    pub fn keys(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        let mut reader = Reader(&self.keys);
        (0..self.count).map(move |_| reader.bytes().expect("a fetch holds what was pushed"))
    }

    /// The answer should end once its rows have this many bytes, though keys are left.
    pub fn most_bytes(&self) -> usize {
        self.most_bytes
    }

    /// An empty answer, which must get a row for each key in the keys' order, or else for the first
    /// few: at least one, and at least [`Fetch::most_bytes`].
    pub fn answer(&self) -> Fetched {
        let rows = Vec::with_capacity(self.count * 16);
        Fetched { epoch: self.epoch, purpose: self.purpose, keys: self.keys.clone(), rows }
    }
}

/// The answer to a [`Fetch`].
#[derive(Clone, Debug)]
pub struct Fetched {
    pub(crate) epoch: Epoch,
    pub(super) purpose: Purpose,
    pub(super) keys: Vec<u8>,
    /// The rows, or a scan's page.
    pub(crate) rows: Vec<u8>,
}

impl Fetched {
    /// Adds the next key's row, or its absence.
    #[inline]
    pub fn push(&mut self, row: Option<&[u8]>) {
        self.rows.put_optional(row);
    }

    /// About the size of the rows pushed so far.
    pub fn bytes(&self) -> usize {
        self.rows.len()
    }

    /// The page, if it answers a scan.
    pub fn page(&self) -> Option<&[u8]> {
        matches!(self.purpose, Purpose::Page(..)).then_some(&self.rows)
    }

    /// The rows pushed so far.
    pub fn rows(&self) -> impl Iterator<Item = Option<&[u8]>> {
        let mut reader = Reader(&self.rows);
        std::iter::from_fn(move || reader.optional().ok())
    }
}
