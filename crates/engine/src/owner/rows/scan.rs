//! Scanning an ordered table: the state store's rows, under the writes that it may lack.
//!
//! Replicas' state stores hold different checkpoints, and may take in another at any moment. Yet a
//! page must be the same everywhere. So a scan *pins* a copy of what the generations have written
//! within its bounds. That overrules the state store, whichever of those generations it holds by
//! the time it is read. Deletes and expiry apply before the limits do.
//!
//! The state store must take in nothing later while the scan is under way. A later checkpoint waits
//! for the scan's epoch to be done, and a flush for [`Rows::make_room`].

use std::fmt;
use std::sync::Arc;

use ledgerline_api::Application;
use ledgerline_api::erased::{LedgerTime, table_of};
use ledgerline_protocol::codec::{Put, Reader};
use ledgerline_protocol::{Epoch, Scan};

use super::{Fetch, Fetched, Rows};
use crate::Output;
use crate::context::Context;

/// A key and its stored row, or `None` if that was deleted.
pub(super) type Write<'a> = (&'a [u8], Option<&'a [u8]>);

/// A scan, with all that it needs but the state store's rows.
#[derive(Clone)]
pub struct PinnedScan {
    /// What to read from the state store.
    pub scan: Scan,
    epoch: Epoch,
    /// Its place among its shard's scans of that epoch.
    index: usize,
    time: LedgerTime,
    application: Arc<Application>,
    /// Each key's newest [`Write`] in the scan's order, as far as the page can reach.
    pinned: Vec<u8>,
}

impl fmt::Debug for PinnedScan {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.scan.fmt(formatter)
    }
}

impl Rows {
    /// Starts a scan of the rows as they are now. Returns the size of what it has pinned.
    pub fn start_scan(
        &mut self,
        scan: Scan,
        (epoch, index): (Epoch, usize),
        time: LedgerTime,
        context: &mut Context,
    ) -> usize {
        assert!(!self.is_flushing, "no epoch reserves during a flush");
        let (range, application) =
            (context.layout().range_of(&scan.start), context.setup.application.clone());
        let mut scan = PinnedScan { scan, epoch, index, time, application, pinned: Vec::new() };
        // The state store's rows can only make the page end sooner than these alone do.
        let (mut pinned, mut alone) = (Vec::new(), PageWriter::new(&scan));
        for (key, row) in self.range(range).generations.writes_within(&scan.scan) {
            if row.is_some() || !planted!("a-scan-misses-a-delete") {
                pinned.put_bytes(key);
                pinned.put_optional(row);
            }
            if !alone.push((key, row)) {
                break;
            }
        }
        let bytes = pinned.len();
        (scan.pinned, self.scanning) = (pinned, self.scanning + 1);
        context.output(Output::Fetch(Fetch { epoch, scan: Some(scan.into()), ..Fetch::default() }));
        bytes
    }

    /// The state store has answered a scan.
    pub fn end_scan(&mut self) {
        self.scanning -= 1;
    }
}

/// Merges runs of writes, each in the scan's order. Of equal keys, the last run's counts.
pub(super) fn merge<'a>(
    runs: impl Iterator<Item = impl Iterator<Item = Write<'a>>>,
    is_descending: bool,
) -> impl Iterator<Item = Write<'a>> {
    let mut runs: Vec<_> = runs.map(Iterator::peekable).collect();
    std::iter::from_fn(move || {
        let keys = runs.iter_mut().filter_map(|run| Some(run.peek()?.0));
        let next = if is_descending { keys.max() } else { keys.min() }?;
        runs.iter_mut().fold(None, |older, run| run.next_if(|(key, _)| *key == next).or(older))
    })
}

impl PinnedScan {
    /// Begins the answer.
    pub fn merge(&self) -> Merge<'_> {
        Merge { page: PageWriter::new(self), pinned: Reader(&self.pinned) }
    }
}

/// A page, while the state store gives it its rows.
pub struct Merge<'a> {
    page: PageWriter<'a>,
    pinned: Reader<'a>,
}

impl<'a> Merge<'a> {
    /// Takes the state store's next row within the scan's bounds, in the scan's order, and says
    /// whether it needs more.
    pub fn push(&mut self, key: &[u8], row: &[u8]) -> bool {
        let is_descending = self.page.of.scan.is_descending;
        let is_due = |pinned: &[u8]| if is_descending { pinned >= key } else { pinned <= key };
        while let Some(write) = self.next_pinned_if(is_due) {
            let needs_more = self.page.push(write);
            if !needs_more || write.0 == key {
                return needs_more;
            }
        }
        self.page.push((key, Some(row)))
    }

    /// The page needs no more rows, or the state store has no more.
    pub fn finish(mut self) -> Fetched {
        while self.next_pinned_if(|_| true).is_some_and(|write| self.page.push(write)) {}
        let PageWriter { of, mut bytes, has_more, .. } = self.page;
        bytes.put_bytes(&[]);
        bytes.push(has_more.into());
        Fetched { epoch: of.epoch, cells: Vec::new(), scan: Some(of.index), rows: bytes }
    }

    fn next_pinned_if(&mut self, is_due: impl Fn(&[u8]) -> bool) -> Option<Write<'a>> {
        let mut rest = self.pinned;
        let write = (rest.bytes().ok().filter(|key| is_due(key))?, rest.optional().ok()?);
        self.pinned = rest;
        Some(write)
    }
}

/// Applies deletes, expiry and then the limits.
struct PageWriter<'a> {
    of: &'a PinnedScan,
    bytes: Vec<u8>,
    rows: usize,
    has_more: bool,
}

impl<'a> PageWriter<'a> {
    fn new(of: &'a PinnedScan) -> PageWriter<'a> {
        PageWriter { of, bytes: Vec::new(), rows: 0, has_more: false }
    }

    /// Takes the next key's last write, and says whether it needs more.
    fn push(&mut self, (key, stored): Write) -> bool {
        let PinnedScan { scan, time, application, .. } = self.of;
        let table = &application.tables()[usize::from(table_of(key).0)];
        let Some(row) = stored.and_then(|stored| table.live_row(stored, *time)) else {
            self.rows += usize::from(stored.is_some() && planted!("expired-rows-fill-a-page"));
            return !self.has_more;
        };
        self.has_more = self.rows >= scan.most_rows || self.bytes.len() >= scan.most_bytes;
        if !self.has_more {
            self.rows += 1;
            self.bytes.put_bytes(key);
            self.bytes.put_bytes(row);
        }
        !self.has_more
    }
}
