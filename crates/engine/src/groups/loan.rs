//! The rows that one owner lends to one executor in one epoch, slice after slice.
//!
//! Rows are lent in the order asked for until they fill the loan's share of the slice, and the rest
//! are withheld. That depends on their values alone, and not on which of them are in memory: a row
//! that the prefetch had no room for is fetched now, lent, and kept only if it is small.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use ledgerline_api::erased::{LedgerTime, slot_of, table_of};

use crate::codec::{Malformed, Put, Reader};
use crate::jobs::forwarding::Redirected;
use crate::jobs::lending::{Ask, Lent, Request};
use crate::jobs::plan;
use crate::limits::KEY_OVERHEAD_BYTES;
use crate::rows::Addresses;
use crate::rows::Rows;
use crate::shard::Shard;
use crate::{Epoch, ExecutorId, Threads};

/// How far ahead to look for further rows that must be fetched, once one must.
const ROWS_PER_FETCH: usize = 1024;

/// Reserving goes in steps of this many keys for each thread, so that rows that come back don't
/// wait for it.
const KEYS_PER_STEP: usize = 4096;

pub(super) struct Loan {
    pub executor: ExecutorId,
    /// Whether any of the plan's rows may be written.
    pub writes: bool,
    /// The plan's rows. They are shared only once all are reserved.
    pub planned: Arc<Addresses>,
    /// About how much to prefetch for each of them.
    row_bytes: usize,
    pub redirected: Redirected,
    /// The rows of the current slice, unless it is the first.
    asked: Option<Addresses>,
    writing: Writing,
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
            row_bytes: planned.row_bytes(),
            planned: Arc::new(Addresses::new(planned.keys)),
            redirected: Redirected::default(),
            asked: None,
            writing: Writing::new(Ask::Rows(planned.most_bytes)),
        }
    }

    pub fn is_reserved(&self) -> bool {
        self.asked.as_ref().unwrap_or(&self.planned).are_placed()
    }

    /// Finds the cells of one step's keys.
    pub fn reserve_some(&mut self, epoch: Epoch, shard: &mut Shard) -> Result<(), Malformed> {
        if let Some(asked) = &mut self.asked {
            // The state store finds very many rows several times faster in the order of their keys.
            return asked.place_more(usize::MAX, |keys| {
                let mut order: Vec<_> = (0..keys.len()).collect();
                order.sort_unstable_by_key(|&place| (table_of(keys[place]), slot_of(keys[place])));
                let sorted: Vec<_> = order.iter().map(|&place| keys[place]).collect();
                let found =
                    shard.rows.reserve(&sorted, (epoch, KEY_OVERHEAD_BYTES), &mut shard.context);
                let mut cells = vec![None; keys.len()];
                order.into_iter().zip(found).for_each(|(place, cell)| cells[place] = cell);
                cells
            });
        }
        let planned = Arc::get_mut(&mut self.planned).expect("it is not shared yet");
        planned.place_more(KEYS_PER_STEP * shard.context.setup.threads.count(), |keys| {
            shard.rows.reserve(keys, (epoch, self.row_bytes), &mut shard.context)
        })
    }

    /// Goes on writing the current slice's body. Returns it, unless rows must be fetched first.
    pub fn write(&mut self, epoch: Epoch, time: LedgerTime, shard: &mut Shard) -> Option<Vec<u8>> {
        let Loan { asked, planned, redirected, writing, .. } = self;
        let named = asked.as_ref().unwrap_or(planned);
        if let Some(fetched) = shard.rows.take_demanded(epoch) {
            let rows = fetched.rows().map(|row| row.map(Bytes::copy_from_slice));
            writing.fetched = writing.awaited.drain(..).zip(rows).collect();
            for (place, row) in &writing.fetched {
                shard.rows.keep_if_small(named.get(*place), row.as_deref());
            }
        }
        let count = named.len();
        let most_bytes =
            if let Ask::Rows(most_bytes) = writing.ask { most_bytes } else { usize::MAX };
        if writing.body.is_empty() && matches!(writing.ask, Ask::Rows(_)) {
            redirected.write_holders(&mut writing.body);
            let lender = Lender { named, redirected, rows: &shard.rows, time };
            lender.write_in_pieces(writing, most_bytes, &shard.context.setup.threads);
        }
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
            let address = named.get(place);
            let fetched = writing.fetched.pop_front_if(|(at, _)| *at == place);
            let fetched = fetched.as_ref().map(|(_, row)| row.as_deref());
            let Some(stored) = shard.rows.get(address).or(fetched) else {
                writing.rows = place;
                let ahead = place..count.min(place + ROWS_PER_FETCH);
                let is_cold = |&at: &usize| shard.rows.get(named.get(at)).is_none();
                writing.awaited = ahead.filter(is_cold).filter(|&at| !redirected.has(at)).collect();
                let addresses = writing.awaited.iter().map(|&at| named.get(at));
                let room_bytes = most_bytes - writing.row_bytes;
                shard.rows.demand(epoch, addresses, room_bytes, &mut shard.context);
                return None;
            };
            let row = stored.and_then(|stored| shard.rows.live(address.key, stored, time));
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
        (epoch, time): (Epoch, LedgerTime),
        shard: &mut Shard,
    ) -> Result<bool, Malformed> {
        let mut reader = Reader(body);
        let request = Request::read(body, &mut reader)?;
        let named = self.asked.as_ref().unwrap_or(&self.planned);
        shard.rows.set_all(named, reader.0, (epoch, time), &mut shard.context)?;
        let Some(Request { ask, addresses }) = request else { return Ok(false) };
        self.asked = Some(match is_planned {
            true => read_asked(&addresses, &self.planned)?,
            false => Addresses::new(addresses),
        });
        (self.redirected, self.writing) = (Redirected::default(), Writing::new(ask));
        Ok(true)
    }
}

/// The rows that an executor asks for by their places in the plan's loan.
fn read_asked(addresses: &[u8], planned: &Addresses) -> Result<Addresses, Malformed> {
    const NOT_PLANNED: Malformed = Malformed("a row is asked for that is not in the plan");
    let (mut reader, mut places) = (Reader(addresses), Vec::new());
    while !reader.is_empty() {
        let place = reader.bytes()?.try_into().map_err(|_| NOT_PLANNED)?;
        places.push(u32::from_le_bytes(place) as usize);
    }
    planned.select(places.into_iter()).ok_or(NOT_PLANNED)
}

/// The quick way through a loan, for as long as its rows are in memory and none is withheld.
struct Lender<'a> {
    named: &'a Addresses,
    redirected: &'a Redirected,
    rows: &'a Rows,
    time: LedgerTime,
}

impl Lender<'_> {
    /// Each thread writes a piece of the body, within an even share of `most_bytes`. The first
    /// piece that it does not manage is left to the slow way, with all after it.
    fn write_in_pieces(&self, writing: &mut Writing, most_bytes: usize, threads: &Threads) {
        let (count, shares) = (self.named.len(), threads.worth(self.named.len()));
        let places = |piece| count * piece / shares..count * (piece + 1) / shares;
        let mut pieces: Vec<_> = (0..shares).map(|piece| (places(piece), None)).collect();
        threads.for_each(shares, &mut pieces, |(places, written)| {
            *written = self.write_piece(places.clone(), most_bytes / shares);
        });
        writing.body.reserve(count * 16);
        for (places, written) in pieces {
            let Some((body, row_bytes)) = written else { break };
            writing.body.extend_from_slice(&body);
            (writing.rows, writing.row_bytes) = (places.end, writing.row_bytes + row_bytes);
        }
    }

    /// Returns a piece of the body, and the size of its rows.
    fn write_piece(&self, places: Range<usize>, most_bytes: usize) -> Option<(Vec<u8>, usize)> {
        let (mut body, mut row_bytes) = (Vec::with_capacity(places.len() * 16), 0);
        let mut holders = self.redirected.holders_from(places.start);
        self.rows.get_each(self.named, places, |place, stored| {
            if let Some((_, holder)) = holders.next_if(|(at, _)| *at == place) {
                Redirected::write_row(holder, &mut body);
                return Some(());
            }
            let live = |stored| self.rows.live(self.named.get(place).key, stored, self.time);
            let row = stored?.and_then(live);
            row_bytes += row.map_or(0, <[u8]>::len);
            (row_bytes < most_bytes).then(|| Lent::Row(row).write(&mut body))
        })?;
        Some((body, row_bytes))
    }
}
