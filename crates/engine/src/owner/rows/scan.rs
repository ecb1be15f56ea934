//! Scanning an ordered table. Unless it is resident, that means the state store's rows, under the
//! writes that it may lack.
//!
//! Replicas' state stores hold different checkpoints, and may take in another at any moment. Yet a
//! page must be the same everywhere. So a scan *pins* the generations, which overrule the state store
//! whichever of them it holds by the time it is read. Deletes and expiry apply before the limits do.
//!
//! The state store must take in nothing later while the scan is under way. A later checkpoint waits
//! for the scan's epoch to be done, and a flush for [`Rows::make_room`](super::Rows::make_room).

use std::fmt;
use std::iter::Peekable;
use std::sync::Arc;

use ledgerline_api::Application;
use ledgerline_api::erased::{LedgerTime, Span, TableSchema, table_of};
use ledgerline_protocol::codec::Put;
use ledgerline_protocol::saved::Row;
use ledgerline_protocol::{Epoch, Scan};

use super::fetch::Purpose;
use super::generation::Generation;
use super::{Fetch, Fetched, RangeRows};

/// Lets a rising scan run on to the first row after its end, which it returns. The hub then knows that
/// none lie between, and needs no further round if it appends some and scans those too.
pub(crate) fn run_on(scan: &mut Scan, application: &Application) -> Option<Vec<u8>> {
    let parent = application.parent_of(&scan.start).filter(|_| !scan.is_descending)?;
    Some(std::mem::replace(&mut scan.end, ledgerline_api::erased::end_of(parent)))
}

type Copied = (Box<[u8]>, Option<Box<[u8]>>);
pub(super) type Run<'a> = Box<dyn Iterator<Item = Row<'a>> + 'a>;

/// Whom a scan is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Asker {
    /// A client reads a page.
    Client,
    /// Events look rows up. A rising scan then runs on to the first row after its end.
    Round,
}

/// A scan's answer.
pub(crate) struct Page {
    pub epoch: Epoch,
    pub asker: Asker,
    pub index: usize,
    pub bytes: Vec<u8>,
}

/// A scan, with all that it needs but the state store's rows.
#[derive(Clone)]
pub struct PinnedScan {
    /// What to read from the state store.
    pub scan: Scan,
    epoch: Epoch,
    purpose: Purpose,
    /// The page ends with the first row from this key on.
    enough: Option<Vec<u8>>,
    time: LedgerTime,
    application: Arc<Application>,
    /// Oldest first.
    frozen: Vec<Arc<Generation>>,
    /// The writes since those, by rising key, as far as any of the epoch's pages can reach.
    newest: Arc<[Copied]>,
}

impl fmt::Debug for PinnedScan {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.scan.fmt(formatter)
    }
}

impl RangeRows {
    /// Scans the rows as they are now. Each scan has an index of the asker's choice. Returns the pages
    /// that are at hand, and the others come from the state store.
    pub fn scan(
        &mut self,
        (epoch, time): (Epoch, LedgerTime),
        asker: Asker,
        scans: Vec<(usize, Scan)>,
    ) -> Vec<Option<Vec<u8>>> {
        let (indexes, scans): (Vec<_>, Vec<_>) = scans.into_iter().unzip();
        let scans = Vec::from_iter(scans.into_iter().map(|mut scan| {
            let enough = (asker == Asker::Round).then(|| run_on(&mut scan, &self.application));
            (scan, enough.flatten())
        }));
        for (scan, _) in &scans {
            if self.resident(table_of(&scan.start)).is_none() {
                self.generations.open.prepare_for(scan);
            }
        }
        let mut newest = None;
        let mut pages = Vec::new();
        for (index, (scan, enough)) in indexes.into_iter().zip(&scans) {
            if let Some(resident) = self.resident(table_of(&scan.start)) {
                let mut page = PageWriter::new((scan, enough), &self.application, time);
                resident.scan(scan, |key, row| page.push((key, Some(row))));
                pages.push(Some(page.finish()));
                continue;
            }
            let newest = newest.get_or_insert_with(|| self.copy_newest(&scans, time));
            let (scan, enough) = (scan.clone(), enough.clone());
            let frozen = self.generations.frozen.iter();
            let frozen = frozen.filter(|_| !planted!("a-scan-misses-a-frozen-generation"));
            let frozen = frozen.map(|(_, rows)| rows.clone()).collect();
            let (application, newest) = (self.application.clone(), newest.clone());
            let purpose = Purpose::Page(asker, index);
            let scan =
                PinnedScan { scan, epoch, purpose, enough, time, application, frozen, newest };
            let scan = Some(scan.into());
            self.cold.fetches.push(Fetch { epoch, purpose, scan, ..Fetch::default() });
            pages.push(None);
        }
        pages
    }

    /// Gives `each` a span's keys and rows, without deadlines, if its table is resident. Says whether it is.
    pub fn scan_resident(
        &self,
        span: &Span,
        now: LedgerTime,
        mut each: impl FnMut(&[u8], &[u8]),
    ) -> bool {
        let Some(resident) = self.resident(table_of(&span.start)) else { return false };
        let table = &self.application.tables()[usize::from(table_of(&span.start).0)];
        let Span { start, end, is_descending, mut most_rows } = span.clone();
        resident.scan(
            &Scan { start, end, is_descending, most_rows, most_bytes: usize::MAX },
            |key, stored| {
                if let Some(row) = table.live_row(stored, now).filter(|_| most_rows > 0) {
                    each(key, row);
                    most_rows -= 1;
                }
                most_rows > 0
            },
        );
        true
    }

    /// Copies the writes that any of these pages can reach from the generation that still changes.
    /// Pages may pass very many deletes, so each write is copied once.
    fn copy_newest(&self, scans: &[(Scan, Option<Vec<u8>>)], time: LedgerTime) -> Arc<[Copied]> {
        let rows = &self.generations.open;
        let stored =
            scans.iter().filter(|(scan, _)| self.resident(table_of(&scan.start)).is_none());
        let (mut copy, mut copied_to) = (Vec::new(), Vec::new());
        let mut reaches = Vec::from_iter(stored.map(|(scan, enough)| {
            // Older rows can only make the page end sooner than these alone do.
            let mut alone = PageWriter::new((scan, enough), &self.application, time);
            let mut reach = Scan { is_descending: false, ..scan.clone() };
            match rows.rows_within(scan).find(|&write| !alone.push(write)) {
                Some((last, _)) if scan.is_descending => reach.start_at(last),
                Some((last, _)) => reach.end_at(last),
                None => {}
            }
            reach
        }));
        reaches.sort_unstable_by(|one, other| one.start.cmp(&other.start));
        for mut reach in reaches {
            reach.start_at(&copied_to);
            copy.extend(
                rows.writes_within(&reach).map(|(key, row)| (key.into(), row.map(Box::from))),
            );
            copied_to = copied_to.max(reach.end);
        }
        copy.into()
    }
}

/// Merges runs of writes, each in the scan's order. Of equal keys, the last run's counts.
pub(super) fn merge<'a>(
    runs: impl Iterator<Item = impl Iterator<Item = Row<'a>>>,
    is_descending: bool,
) -> impl Iterator<Item = Row<'a>> {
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
        let PinnedScan { scan, newest, .. } = self;
        let [start, end] =
            [&scan.start, &scan.end].map(|bound| newest.partition_point(|it| *it.0 < **bound));
        let copied = newest[start..end].iter().map(|(key, row)| (&key[..], row.as_deref()));
        let frozen = self.frozen.iter().map(|rows| Box::new(rows.writes_within(scan)) as Run);
        let runs = frozen.chain([Box::new(in_order_of(scan, copied)) as Run]);
        let pinned: Run = Box::new(merge(runs, scan.is_descending));
        let page = PageWriter::new((scan, &self.enough), &self.application, self.time);
        Merge { of: self, page, pinned: pinned.peekable() }
    }
}

/// Turns rising items round, if the scan descends.
pub(super) fn in_order_of<T>(
    scan: &Scan,
    mut rising: impl DoubleEndedIterator<Item = T>,
) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || if scan.is_descending { rising.next_back() } else { rising.next() })
}

/// A page, while the state store gives it its rows.
pub struct Merge<'a> {
    of: &'a PinnedScan,
    page: PageWriter<'a>,
    pinned: Peekable<Run<'a>>,
}

impl Merge<'_> {
    /// Takes the state store's next row within the scan's bounds, in the scan's order, and says
    /// whether it needs more.
    pub fn push(&mut self, key: &[u8], row: &[u8]) -> bool {
        let is_descending = self.of.scan.is_descending;
        let is_due = |&(it, _): &Row| if is_descending { it >= key } else { it <= key };
        while let Some(write) = self.pinned.next_if(is_due) {
            let needs_more = self.page.push(write);
            let overrules = write.1.is_some() || !planted!("a-scan-misses-a-delete");
            if !needs_more || write.0 == key && overrules {
                return needs_more;
            }
        }
        self.page.push((key, Some(row)))
    }

    /// The page needs no more rows, or the state store has no more.
    pub fn finish(mut self) -> Fetched {
        while self.pinned.next().is_some_and(|write| self.page.push(write)) {}
        let bytes = self.page.finish();
        Fetched { epoch: self.of.epoch, purpose: self.of.purpose, keys: Vec::new(), rows: bytes }
    }
}

/// Applies deletes, expiry and then the limits.
struct PageWriter<'a> {
    scan: &'a Scan,
    enough: Option<&'a [u8]>,
    table: &'a TableSchema,
    time: LedgerTime,
    bytes: Vec<u8>,
    rows: usize,
    has_more: bool,
}

impl<'a> PageWriter<'a> {
    fn new(
        (scan, enough): (&'a Scan, &'a Option<Vec<u8>>),
        application: &'a Application,
        time: LedgerTime,
    ) -> PageWriter<'a> {
        let table = &application.tables()[usize::from(table_of(&scan.start).0)];
        PageWriter {
            scan,
            enough: enough.as_deref(),
            table,
            time,
            bytes: Vec::new(),
            rows: 0,
            has_more: false,
        }
    }

    fn finish(mut self) -> Vec<u8> {
        self.bytes.put_bytes(&[]);
        self.bytes.push(self.has_more.into());
        self.bytes
    }

    /// Takes the next key's last write, and says whether it needs more.
    fn push(&mut self, (key, stored): Row) -> bool {
        let PageWriter { scan, table, time, .. } = *self;
        let Some(row) = stored.and_then(|stored| table.live_row(stored, time)) else {
            self.rows += usize::from(stored.is_some() && planted!("expired-rows-fill-a-page"));
            return !self.has_more;
        };
        self.has_more = self.rows >= scan.most_rows || self.bytes.len() >= scan.most_bytes;
        if !self.has_more {
            let is_enough = self.enough.is_some_and(|enough| key >= enough);
            self.rows = if is_enough { scan.most_rows } else { self.rows + 1 };
            self.bytes.put_bytes(key);
            self.bytes.put_bytes(row);
        }
        !self.has_more
    }
}
