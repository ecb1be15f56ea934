//! The rows that one owner lends to one executor in one epoch, slice after slice.
//!
//! Rows are lent in the order asked for until they fill the loan's share of the slice, and the rest
//! are withheld. That depends on their values alone, and not on which of them are in memory: a row
//! that the prefetch had no room for is fetched now, lent, and kept only if it is small.

use std::collections::VecDeque;

use bytes::Bytes;
use ledgerline_api::erased::LedgerTime;

use crate::codec::{Malformed, Put, Reader};
use crate::index::CellId;
use crate::jobs::forwarding::Redirected;
use crate::jobs::lending::{Ask, Lent, Request};
use crate::jobs::plan;
use crate::rows::{Address, Rows};
use crate::shard::Shard;
use crate::{Epoch, ShardId};

/// How far ahead to look for further rows that must be fetched, once one must.
const ROWS_PER_FETCH: usize = 1024;

pub(super) struct Loan {
    pub executor: ShardId,
    /// Whether any of the plan's rows may be written.
    pub writes: bool,
    /// The cells of the plan's rows.
    pub cells: Vec<CellId>,
    /// The plan's keys that have no cell yet.
    pub keys_left: Bytes,
    /// About how much to prefetch for each of them.
    pub row_bytes: usize,
    pub redirected: Redirected,
    /// The rows of the current slice.
    named: Named,
    writing: Writing,
}

enum Named {
    Planned,
    Cells(Vec<CellId>),
    Keys(Vec<Bytes>),
}

/// A loan's body, while it waits for the state store.
struct Writing {
    ask: Ask,
    body: Vec<u8>,
    /// How many rows it has dealt with, and the size of those that it lent.
    rows: usize,
    row_bytes: usize,
    /// The places of the rows that the state store is being asked for.
    awaited: Vec<usize>,
    /// Rows from the state store that are yet to be lent, each with its place.
    fetched: VecDeque<(usize, Option<Bytes>)>,
}

impl Writing {
    fn new(ask: Ask) -> Writing {
        let (body, awaited, fetched) = Default::default();
        Writing { ask, body, rows: 0, row_bytes: 0, awaited, fetched }
    }
}

impl Loan {
    pub fn new(planned: plan::Loan) -> Loan {
        Loan {
            executor: planned.executor,
            writes: planned.writes,
            cells: Vec::new(),
            row_bytes: planned.row_bytes(),
            keys_left: planned.keys,
            redirected: Redirected::default(),
            named: Named::Planned,
            writing: Writing::new(Ask::Rows(planned.most_bytes)),
        }
    }

    pub fn parts(&self) -> (ShardId, &[CellId]) {
        (self.executor, &self.cells)
    }

    /// Goes on writing the current slice's body. Returns it, unless rows must be fetched first.
    pub fn write(&mut self, epoch: Epoch, time: LedgerTime, shard: &mut Shard) -> Option<Vec<u8>> {
        let Loan { named, cells, redirected, writing, .. } = self;
        if let Some(fetched) = shard.rows.take_demanded(epoch) {
            let rows = fetched.rows().map(|row| row.map(Bytes::copy_from_slice));
            writing.fetched = writing.awaited.drain(..).zip(rows).collect();
            for (place, row) in &writing.fetched {
                shard.rows.keep_if_small(named.address(cells, *place), row.as_deref());
            }
        }
        let count = named.count(cells);
        if writing.body.is_empty() && matches!(writing.ask, Ask::Rows(_)) {
            writing.body.reserve(count * 16);
            redirected.write_holders(&mut writing.body);
        }
        let most_bytes =
            if let Ask::Rows(most_bytes) = writing.ask { most_bytes } else { usize::MAX };
        let mut holders = redirected.holders_from(writing.rows);
        for place in writing.rows..count {
            if let Some((_, holder)) = holders.next_if(|(at, _)| *at == place) {
                Redirected::write_row(holder, &mut writing.body);
                continue;
            }
            if writing.row_bytes >= most_bytes {
                Lent::Withheld.write(&mut writing.body);
                continue;
            }
            let address = named.address(cells, place);
            let fetched = writing.fetched.pop_front_if(|(at, _)| *at == place);
            let fetched = fetched.as_ref().map(|(_, row)| row.as_deref());
            let Some(stored) = shard.rows.get(address).or(fetched) else {
                writing.rows = place;
                let ahead = place..count.min(place + ROWS_PER_FETCH);
                let is_cold = |&at: &usize| shard.rows.get(named.address(cells, at)).is_none();
                writing.awaited = ahead.filter(is_cold).filter(|&at| !redirected.has(at)).collect();
                let addresses = writing.awaited.iter().map(|&at| named.address(cells, at));
                let room_bytes = most_bytes - writing.row_bytes;
                shard.rows.demand(epoch, addresses, room_bytes, &mut shard.context);
                return None;
            };
            let row = stored.and_then(|stored| shard.rows.live(address, stored, time));
            writing.row_bytes += row.map_or(0, <[u8]>::len);
            if matches!(writing.ask, Ask::Rows(_)) {
                Lent::Row(row).write(&mut writing.body);
            }
        }
        let Writing { ask, mut body, row_bytes, .. } =
            std::mem::replace(writing, Writing::new(Ask::Size));
        if matches!(ask, Ask::Size) {
            body.put_count(row_bytes);
        }
        Some(body)
    }

    /// Takes the current slice's rows back, and says whether the executor asks for another slice.
    pub fn take_back(
        &mut self,
        body: &Bytes,
        is_planned: bool,
        time: LedgerTime,
        rows: &mut Rows,
    ) -> Result<bool, Malformed> {
        let mut reader = Reader(body);
        let request = Request::read(body, &mut reader)?;
        let mut places = 0..self.named.count(&self.cells);
        while !reader.is_empty() {
            let place = places.nth(reader.number()?);
            let place = place.ok_or(Malformed("a row was returned that was not lent"))?;
            rows.set(self.named.address(&self.cells, place), reader.optional()?, time);
        }
        let Some(Request { ask, addresses }) = request else { return Ok(false) };
        self.named = Named::read(&addresses, is_planned.then_some(&self.cells))?;
        (self.redirected, self.writing) = (Redirected::default(), Writing::new(ask));
        Ok(true)
    }
}

impl Named {
    fn read(addresses: &Bytes, planned: Option<&Vec<CellId>>) -> Result<Named, Malformed> {
        let (mut reader, mut cells, mut keys) = (Reader(addresses), Vec::new(), Vec::new());
        while !reader.is_empty() {
            let Some(planned) = planned else {
                keys.push(addresses.slice_ref(reader.stored_key()?));
                continue;
            };
            let place = reader.bytes()?.try_into().ok().map(u32::from_le_bytes);
            let cell = place.and_then(|place| planned.get(place as usize));
            cells.push(*cell.ok_or(Malformed("a row is asked for that is not in the plan"))?);
        }
        Ok(if planned.is_some() { Named::Cells(cells) } else { Named::Keys(keys) })
    }

    fn count(&self, planned: &[CellId]) -> usize {
        match self {
            Named::Planned => planned.len(),
            Named::Cells(cells) => cells.len(),
            Named::Keys(keys) => keys.len(),
        }
    }

    #[inline]
    fn address(&self, planned: &[CellId], place: usize) -> Address<'_> {
        match self {
            Named::Planned => Address::Cell(planned[place]),
            Named::Cells(cells) => Address::Cell(cells[place]),
            Named::Keys(keys) => Address::Key(&keys[place]),
        }
    }
}
