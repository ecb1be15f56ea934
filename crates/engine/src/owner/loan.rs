//! The rows that one range of slots lends to one executor in one epoch, slice after slice.
//!
//! Rows are lent in the order asked for until they fill the loan's share of the slice, and the rest
//! are withheld. That depends on their values alone, and not on which of them are in memory: a row
//! that the prefetch had no room for is fetched now, lent, and kept only if it is small.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use ledgerline_api::erased::LedgerTime;
use ledgerline_protocol::codec::{Malformed, Put};
use ledgerline_protocol::limits::KEY_OVERHEAD_BYTES;
use ledgerline_protocol::{Epoch, ExecutorId, RangeId, Scan};

use crate::executor::forwarding::Redirected;
use crate::owner::lending::{Ask, Lent, Request};
use crate::owner::rounds::Pages;
use crate::owner::rows::{Addresses, SlotRange};
use crate::planner::plan;
use crate::shard::Shard;

/// How far ahead to look for further rows that must be fetched, once one must.
const ROWS_PER_FETCH: usize = 1024;

pub(crate) struct Loan {
    pub range: RangeId,
    pub executor: ExecutorId,
    /// Whether any of the plan's rows may be written.
    pub writes: bool,
    /// Keys that are yet to be reserved, and about how much to prefetch for each.
    pub keys: Bytes,
    row_bytes: usize,
    /// The places of the reserved rows that are yet to be prefetched.
    unfilled: Vec<usize>,
    /// The rows of the current slice or round.
    pub rows: Arc<Addresses>,
    /// During a round, those of its slice, and the pages that it owes.
    paused: Option<Arc<Addresses>>,
    pub pages: Pages,
    /// Whether `keys` get [late cells](super::late_cells), and whether the plan's are gone.
    pub reserves_late: bool,
    has_lost_cells: bool,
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
    /// The places of the rows that the state store is being asked for.
    awaited: Vec<usize>,
    /// Rows from the state store that are yet to be lent, each with its place.
    fetched: VecDeque<(usize, Option<Bytes>)>,
}

impl Loan {
    pub fn new(planned: plan::Loan, forwards_rows: bool) -> Loan {
        let most_bytes =
            if planted!("no-row-is-withheld") { usize::MAX } else { planned.most_bytes };
        let (row_bytes, ask) = (planned.row_bytes(), Ask::Rows(most_bytes));
        let plan::Loan { range, executor, writes, keys, .. } = planned;
        let (unfilled, rows, redirected, writing) = Default::default();
        let is_passed_on = forwards_rows && writes;
        Loan {
            range,
            executor,
            writes,
            keys,
            row_bytes,
            unfilled,
            rows,
            paused: None,
            reserves_late: false,
            has_lost_cells: false,
            pages: Pages::default(),
            redirected,
            is_passed_on,
            ask,
            writing,
        }
    }

    /// Finds the cells of its keys.
    pub fn reserve(&mut self, range: &mut SlotRange) -> Result<(), Malformed> {
        let (keys, is_late) =
            (std::mem::take(&mut self.keys), std::mem::take(&mut self.reserves_late));
        let (addresses, unfilled) = range.reserve(keys, is_late)?;
        if is_late && self.ask.most_bytes() < usize::MAX {
            self.row_bytes = self.row_bytes.max(self.ask.most_bytes() / addresses.len().max(1));
        }
        (self.rows, self.unfilled) = (Arc::new(addresses), unfilled);
        Ok(())
    }

    /// Sends for the reserved rows that are in the state store.
    pub fn prefetch(&mut self, epoch: Epoch, Shard { rows, context, .. }: &mut Shard) {
        let unfilled = self.unfilled.drain(..).map(|place| self.rows.get(place)).collect();
        rows.prefetch(self.range, unfilled, (epoch, self.row_bytes), context);
    }

    /// Goes on writing the current slice's body, and says whether it has every row for that.
    pub fn write(&mut self, range: &SlotRange, time: LedgerTime) -> bool {
        let Writing { body, rows, row_bytes, fetched, .. } = &mut self.writing;
        let (most_bytes, wants_rows) = (self.ask.most_bytes(), matches!(self.ask, Ask::Rows(_)));
        if body.is_empty() && wants_rows {
            body.reserve(self.rows.len() * 16);
            self.redirected.write_holders(body);
        }
        let mut holders = self.redirected.holders_from(*rows);
        let cold = range.get_each(&self.rows, *rows, |place, stored| {
            if let Some((_, holder)) = holders.next_if(|(at, _)| *at == place) {
                Redirected::write_row(holder, body);
                return true;
            }
            if *row_bytes >= most_bytes {
                Lent::Withheld.write(body);
                return true;
            }
            let fetched = fetched.pop_front_if(|(at, _)| *at == place);
            let fetched = fetched.as_ref().map(|(_, row)| row.as_deref());
            let Some(stored) = stored.or(fetched) else { return false };
            let row = stored.and_then(|stored| range.live(self.rows.get(place).key, stored, time));
            *row_bytes += row.map_or(0, <[u8]>::len);
            let passed_on = row.zip(stored).filter(|_| self.is_passed_on);
            let expiring = passed_on.and_then(|(row, stored)| {
                Some(Lent::Expiring(row, LedgerTime::deadline_of(&stored[row.len()..])?))
            });
            if wants_rows {
                expiring.unwrap_or(Lent::Row(row)).write(body);
            }
            true
        });
        *rows = cold.unwrap_or(self.rows.len());
        cold.is_none()
    }

    /// Returns the current slice's body, or else gets as far as it can and asks the state store for rows.
    pub fn finish(&mut self, epoch: Epoch, time: LedgerTime, shard: &mut Shard) -> Option<Vec<u8>> {
        if let Some(fetched) = shard.rows.take_demanded(epoch) {
            let rows = fetched.rows().map(|row| row.map(Bytes::copy_from_slice));
            self.writing.fetched = self.writing.awaited.drain(..).zip(rows).collect();
            for (place, row) in &self.writing.fetched {
                shard.rows.range(self.range).keep_if_small(self.rows.get(*place), row.as_deref());
            }
        }
        let range = &*shard.rows.range(self.range);
        if self.write(range, time) {
            let Writing { mut body, row_bytes, .. } = std::mem::take(&mut self.writing);
            if matches!(self.ask, Ask::Size) {
                body.put_count(row_bytes);
            }
            std::mem::take(&mut self.pages).write(&mut body);
            return Some(body);
        }
        let Writing { rows: first, row_bytes, awaited, .. } = &mut self.writing;
        let ahead = *first..self.rows.len().min(*first + ROWS_PER_FETCH);
        let is_cold = |&at: &usize| range.is_cold(self.rows.get(at)) && !self.redirected.has(at);
        *awaited = ahead.filter(is_cold).collect();
        let addresses = awaited.iter().map(|&at| self.rows.get(at));
        shard.rows.demand(epoch, addresses, self.ask.most_bytes() - *row_bytes, &mut shard.context);
        None
    }

    /// Its executor has returned the current slice's rows, and asks for others. If the epoch has a
    /// plan, they are reserved already, unless this is a round. Returns the scans of that.
    pub fn renew(
        &mut self,
        request: Request,
        is_planned: bool,
        shard: &mut Shard,
    ) -> Result<Vec<Scan>, Malformed> {
        self.paused = request.round.is_some().then(|| self.rows.clone());
        let (scans, setup) = (request.round.unwrap_or_default(), &shard.context.setup);
        if !scans
            .iter()
            .all(|it| setup.can_scan(it) && setup.layout.range_of(&it.start) == self.range)
        {
            return Err(Malformed("a round has a scan that its range cannot answer"));
        }
        self.pages = Pages::of(&scans);
        self.reserves_late = self.is_in_round() || is_planned && self.has_lost_cells;
        match is_planned && !self.reserves_late {
            true => self.rows = Arc::new(shard.rows.range(self.range).addresses(request.keys)?),
            false => (self.keys, self.row_bytes) = (request.keys, KEY_OVERHEAD_BYTES),
        }
        (self.redirected, self.ask) = (Redirected::default(), request.ask);
        self.is_passed_on = false;
        Ok(scans)
    }

    pub fn give_up_cells(&mut self) {
        let paused = self.paused.as_mut().filter(|_| !planted!("a-flush-leaves-a-round-its-cells"));
        for rows in paused.into_iter().chain([&mut self.rows]) {
            Arc::make_mut(rows).forget_cells();
        }
        if !self.reserves_late {
            self.keys = self.rows.keys();
        }
        (self.reserves_late, self.has_lost_cells) = (true, true);
    }

    pub fn is_in_round(&self) -> bool {
        self.paused.is_some()
    }

    /// Its executor has answered, and means the rows of the slice.
    pub fn end_round(&mut self) {
        self.paused.take().into_iter().for_each(|rows| self.rows = rows);
    }
}
