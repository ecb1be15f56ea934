//! The rows that one range of slots lends to one executor in one epoch, slice after slice.
//!
//! Rows are lent in the order asked for until they fill the loan's share of the slice, and the rest
//! are withheld. That depends on their values alone, and not on which of them are in memory: a row
//! that the prefetch had no room for is fetched now.

use std::sync::Arc;

use bytes::Bytes;
use ledgerline_api::Application;
use ledgerline_api::erased::{LedgerTime, table_of};
use ledgerline_protocol::codec::{Malformed, Put};
use ledgerline_protocol::limits::KEY_OVERHEAD_BYTES;
use ledgerline_protocol::{Epoch, ExecutorId, RangeId, Scan};

use crate::executor::forwarding::Redirected;
use crate::owner::address::Addresses;
use crate::owner::lending::{Ask, Lent, Request};
use crate::owner::rounds::Pages;
use crate::owner::rows::{RangeRows, RowHandle};
use crate::planner::plan;
use crate::shard::Shard;

pub(crate) struct Loan {
    pub range: RangeId,
    pub executor: ExecutorId,
    /// Whether any of the plan's rows may be written.
    pub writes: bool,
    /// Keys that are yet to be reserved, and about how much to prefetch for each.
    pub keys: Bytes,
    row_bytes: usize,
    /// The rows of the current slice or round.
    pub rows: Arc<Addresses>,
    pub handles: Vec<RowHandle>,
    /// During a round, those of its slice, and the pages that it owes.
    paused: Option<(Arc<Addresses>, Vec<RowHandle>)>,
    pub pages: Pages,
    /// Whether `keys` are a round's, and so are reserved only once its epoch is the oldest.
    pub reserves_late: bool,
    pub redirected: Redirected,
    /// Whether its executor may forward the current slice's rows, and so needs their deadlines.
    is_passed_on: bool,
    ask: Ask,
    writing: Writing,
}

/// A loan's body, while it waits for the state store.
#[derive(Default)]
struct Writing {
    body: Vec<u8>,
    /// How many rows it has dealt with, and the size of those that it lent.
    rows: usize,
    row_bytes: usize,
}

impl Loan {
    pub fn new(planned: plan::Loan, forwards_rows: bool) -> Loan {
        let most_bytes =
            if planted!("no-row-is-withheld") { usize::MAX } else { planned.most_bytes };
        let (row_bytes, ask) = (planned.row_bytes(), Ask::Rows(most_bytes));
        let plan::Loan { range, executor, writes, keys, .. } = planned;
        let (handles, rows, redirected, writing) = Default::default();
        let is_passed_on = forwards_rows && writes;
        Loan {
            range,
            executor,
            writes,
            keys,
            row_bytes,
            handles,
            rows,
            paused: None,
            reserves_late: false,
            pages: Pages::default(),
            redirected,
            is_passed_on,
            ask,
            writing,
        }
    }

    /// Reads its keys, and sends for the rows that are in the state store.
    pub fn reserve(&mut self, epoch: Epoch, range: &mut RangeRows) -> Result<(), Malformed> {
        self.set_rows(Addresses::read(self.keys.clone(), range.slots())?);
        self.keys.clear();
        if std::mem::take(&mut self.reserves_late) && self.ask.most_bytes() < usize::MAX {
            self.row_bytes = self.row_bytes.max(self.ask.most_bytes() / self.rows.len().max(1));
        }
        range.find(epoch, self.rows.iter().map(|it| it.key).zip(&mut self.handles), self.row_bytes);
        Ok(())
    }

    fn set_rows(&mut self, rows: Addresses) {
        self.handles = vec![RowHandle::default(); rows.len()];
        self.rows = Arc::new(rows);
    }

    /// Goes on writing the current slice's body, and says whether it has every row for that. If not, it
    /// `demands` them or else leaves that for later.
    pub fn write(
        &mut self,
        range: &mut RangeRows,
        (application, epoch, time): (&Application, Epoch, LedgerTime),
        demands: bool,
    ) -> bool {
        let Writing { body, rows: next, row_bytes } = &mut self.writing;
        let (most_bytes, wants_rows) = (self.ask.most_bytes(), matches!(self.ask, Ask::Rows(_)));
        if body.is_empty() && wants_rows {
            body.reserve(self.rows.len() * 16);
            self.redirected.write_holders(body);
        }
        let mut holders = self.redirected.holders_from(*next);
        let mut pass_redirected = |next: &mut usize, body: &mut Vec<u8>| {
            while let Some((_, holder)) = holders.next_if(|(at, _)| at == next) {
                Redirected::write_row(holder, body);
                *next += 1;
            }
        };
        pass_redirected(next, body);
        if *row_bytes < most_bytes {
            let mut redirected = self.redirected.holders_from(*next);
            let own = self.handles.iter_mut().enumerate().skip(*next);
            let own = own.filter(|(place, _)| redirected.next_if(|(at, _)| at == place).is_none());
            let keys = own.map(|(place, handle)| (self.rows.get(place).key, handle));
            let any_expires = application.expiring_tables().next().is_some();
            let demanded_bytes = if demands { most_bytes - *row_bytes } else { 0 };
            let read = range.read((epoch, time), keys, demanded_bytes, |_, stored| {
                let table =
                    || application.tables().get(usize::from(table_of(self.rows.get(*next).key).0));
                let row = stored.and_then(|it| {
                    if any_expires { table()?.live_row(it, time) } else { Some(it) }
                });
                *row_bytes += row.map_or(0, <[u8]>::len);
                let passed_on = row.zip(stored).filter(|_| self.is_passed_on);
                let expiring = passed_on.and_then(|(row, stored)| {
                    Some(Lent::Expiring(row, LedgerTime::deadline_of(&stored[row.len()..])?))
                });
                if wants_rows {
                    expiring.unwrap_or(Lent::Row(row)).write(body);
                }
                *next += 1;
                pass_redirected(next, body);
                *row_bytes < most_bytes
            });
            if read.is_err() {
                return false;
            }
        }
        while *next < self.rows.len() {
            Lent::Withheld.write(body);
            *next += 1;
            pass_redirected(next, body);
        }
        true
    }

    /// Returns the current slice's body, or else gets as far as it can and asks the state store for rows.
    pub fn finish(&mut self, epoch: Epoch, time: LedgerTime, shard: &mut Shard) -> Option<Vec<u8>> {
        let at = (&*shard.context.setup.application, epoch, time);
        if !self.write(shard.rows.range(self.range), at, true) {
            return None;
        }
        let Writing { mut body, row_bytes, .. } = std::mem::take(&mut self.writing);
        if matches!(self.ask, Ask::Size) {
            body.put_count(row_bytes);
        }
        std::mem::take(&mut self.pages).write(&mut body);
        Some(body)
    }

    /// Its executor has returned the current slice's rows, and asks for others. If the epoch has a
    /// plan, they are reserved already, unless this is a round. Returns the scans of that.
    pub fn renew(
        &mut self,
        request: Request,
        is_planned: bool,
        shard: &mut Shard,
    ) -> Result<Vec<Scan>, Malformed> {
        self.paused =
            request.round.is_some().then(|| (self.rows.clone(), std::mem::take(&mut self.handles)));
        let (scans, setup) = (request.round.unwrap_or_default(), &shard.context.setup);
        if !scans
            .iter()
            .all(|it| setup.can_scan(it) && setup.layout.range_of(&it.start) == self.range)
        {
            return Err(Malformed("a round has a scan that its range cannot answer"));
        }
        self.pages = Pages::of(&scans);
        self.reserves_late = self.is_in_round();
        match is_planned && !self.reserves_late {
            true => self.set_rows(Addresses::read(request.keys, shard.rows.slots_of(self.range))?),
            false => (self.keys, self.row_bytes) = (request.keys, KEY_OVERHEAD_BYTES),
        }
        (self.redirected, self.ask) = (Redirected::default(), request.ask);
        self.is_passed_on = false;
        Ok(scans)
    }

    pub fn is_in_round(&self) -> bool {
        self.paused.is_some()
    }

    /// Its executor has answered, and means the rows of the slice.
    pub fn end_round(&mut self) {
        self.paused.take().into_iter().for_each(|paused| (self.rows, self.handles) = paused);
    }
}
