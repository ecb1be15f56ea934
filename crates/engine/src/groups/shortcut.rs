//! The short cut between two large epochs: rows that both use go from executor to executor.
//!
//! ```text
//! owner --Redirect--> the last epoch's executor --Forward--> this epoch's executor
//! ```
//!
//! An owner can then lend all other rows while the last epoch still runs. So only running, and one
//! small hop, are serial; lending and returning have two epochs' time. Which rows are redirected
//! follows from the two plans alone, and never from what happens to have come back already.

use std::collections::BTreeMap;

use bytes::Bytes;
use hashbrown::HashTable;

use super::executor::Worked;
use crate::codec::{Malformed, Put, Reader};
use crate::index::CellId;
use crate::{Data, Epoch, Name, Setup, ShardId, Step};

/// Smaller epochs come back soon enough, and are spared the messages.
const LEAST_EXECUTORS_WORTH: usize = 3;

/// Whether the epoch after one of this size takes the short cut, unless a checkpoint lies between.
pub(super) fn is_worthwhile(setup: &Setup, transactions: usize) -> bool {
    let layout = &setup.layout;
    transactions >= LEAST_EXECUTORS_WORTH * layout.events_per_executor as usize
        && (2..=layout.relay_above_shards).contains(&layout.shards)
        // Only its owner can tell whether a row has expired from one epoch to the next.
        && setup.application.expiring_tables().next().is_none()
}

/// The rows that an owner has lent in one epoch and that may have changed.
#[derive(Default)]
pub(super) struct Away {
    holders: Vec<ShardId>,
    /// Each cell, with its holder's index and its place in that loan.
    places: HashTable<(CellId, u16, u32)>,
}

/// The rows of one loan that the executor gets from elsewhere.
#[derive(Default)]
pub(super) struct Redirected {
    /// The last epoch's executors that have any.
    holders: Vec<ShardId>,
    /// In order, each row's place in the loan, and its holder's index.
    rows: Vec<(usize, usize)>,
}

impl Away {
    /// `loans` are those that will be returned.
    pub fn new<'a>(loans: impl Iterator<Item = (ShardId, &'a [CellId])> + Clone) -> Away {
        let count = loans.clone().map(|(_, cells)| cells.len()).sum();
        let mut away = Away { holders: Vec::new(), places: HashTable::with_capacity(count) };
        for (index, (executor, cells)) in (0..).zip(loans) {
            away.holders.push(executor);
            for (place, &cell) in (0..).zip(cells) {
                // A row that several executors hold is written by none, so any copy will do.
                let entry = away.places.entry(hash(cell), |it| it.0 == cell, |it| hash(it.0));
                entry.or_insert((cell, index, place));
            }
        }
        away
    }

    /// Finds what is away of each of the next epoch's loans, and asks every holder to forward that.
    pub fn redirect<'a>(
        &self,
        (epoch, owner): (Epoch, ShardId),
        loans: impl Iterator<Item = (ShardId, &'a [CellId])>,
    ) -> (Vec<Redirected>, Vec<Data>) {
        let mut bodies = vec![Vec::new(); self.holders.len()];
        let redirect_loan = |(executor, cells): (ShardId, &[CellId])| {
            let mut redirected = Redirected::default();
            let mut wanted = vec![Vec::new(); self.holders.len()];
            for (place, &cell) in cells.iter().enumerate() {
                if let Some(&(_, holder, held_at)) = self.places.find(hash(cell), |it| it.0 == cell)
                {
                    wanted[usize::from(holder)].put_number(held_at.into());
                    redirected.add(place, self.holders[usize::from(holder)]);
                }
            }
            for (body, places) in bodies.iter_mut().zip(wanted).filter(|(_, it)| !it.is_empty()) {
                body.put_number(executor.0.into());
                body.put_bytes(&places);
            }
            redirected
        };
        let redirected = loans.map(redirect_loan).collect();
        let name = |to: &ShardId| Name { epoch, step: Step::Redirect, from: owner.0, to: to.0 };
        let requests = self.holders.iter().zip(bodies).map(|(to, body)| Data::new(name(to), body));
        (redirected, requests.collect())
    }
}

#[inline]
fn hash(cell: CellId) -> u64 {
    u64::from(cell).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

impl Redirected {
    fn add(&mut self, place: usize, holder: ShardId) {
        let index = self.holders.iter().position(|&known| known == holder).unwrap_or_else(|| {
            self.holders.push(holder);
            self.holders.len() - 1
        });
        self.rows.push((place, index));
    }

    /// A loan's body: its holders, and then for each cell either the row or its holder's index.
    pub fn write_loan<'a>(
        &self,
        cells: &[CellId],
        row_of: impl Fn(CellId) -> Option<&'a [u8]>,
    ) -> Vec<u8> {
        let mut body = Vec::with_capacity(cells.len() * 16);
        body.put_list(&self.holders, |body, holder| body.put_number(holder.0.into()));
        let mut redirected = self.rows.iter().peekable();
        for (place, &cell) in cells.iter().enumerate() {
            if let Some((_, holder)) = redirected.next_if(|(at, _)| *at == place) {
                body.put_count(holder << 1 | 1);
            } else {
                let row = row_of(cell);
                body.put_count(row.map_or(0, |row| row.len() + 1) << 1);
                body.extend_from_slice(row.unwrap_or_default());
            }
        }
        body
    }
}

/// A holder's answer to its lenders' requests: for each new executor, the rows of each owner.
pub(super) fn forward(
    (epoch, holder): (Epoch, ShardId),
    worked: &Worked,
    requests: impl Iterator<Item = (ShardId, Bytes)>,
    shards: u16,
) -> Result<Vec<Data>, Malformed> {
    let mut bodies: BTreeMap<u16, Vec<u8>> = BTreeMap::new();
    let mut rows = Vec::new();
    for (owner, request) in requests {
        let (loan, mut request) = (worked.loan_of(owner), Reader(&request));
        while !request.is_empty() {
            let body = bodies.entry(request.below(shards)?).or_default();
            let mut places = Reader(request.bytes()?);
            rows.clear();
            while !places.is_empty() {
                rows.put_optional(loan(places.number()?)?);
            }
            body.put_number(owner.0.into());
            body.put_bytes(&rows);
        }
    }
    let name = |to| Name { epoch, step: Step::Forward, from: holder.0, to };
    Ok(bodies.into_iter().map(|(to, body)| Data::new(name(to), body)).collect())
}

/// The shards that forward any rows of these loans.
pub(super) fn holders_of(loans: &[Bytes], shards: u16) -> Result<Vec<ShardId>, Malformed> {
    let mut holders = Vec::new();
    for loan in loans {
        holders.extend(Reader(loan).list(|item| item.below(shards).map(ShardId))?);
    }
    holders.sort_unstable();
    holders.dedup();
    Ok(holders)
}

/// Reads one loan's rows in order, wherever they came from.
pub(super) struct LoanReader<'a> {
    lent: Reader<'a>,
    forwarded: Vec<Reader<'a>>,
}

impl<'a> LoanReader<'a> {
    pub fn new(
        owner: ShardId,
        loan: &'a [u8],
        forwards: &'a BTreeMap<ShardId, Bytes>,
    ) -> Result<LoanReader<'a>, Malformed> {
        let mut lent = Reader(loan);
        let forwarded = lent.list(|item| {
            let body = forwards.get(&ShardId(item.number()?)).ok_or(NOT_FORWARDED)?;
            let mut sections = Reader(body);
            loop {
                let (from, rows) = (ShardId(sections.number()?), sections.bytes()?);
                if from == owner {
                    return Ok(Reader(rows));
                }
            }
        })?;
        Ok(LoanReader { lent, forwarded })
    }

    #[inline]
    pub fn next_row(&mut self) -> Result<Option<&'a [u8]>, Malformed> {
        match self.lent.number::<usize>()? {
            0 => Ok(None),
            bits if bits & 1 == 0 => self.lent.take((bits >> 1) - 1).map(Some),
            bits => self.forwarded.get_mut(bits >> 1).ok_or(NOT_FORWARDED)?.optional(),
        }
    }
}

const NOT_FORWARDED: Malformed = Malformed("a row was redirected and not forwarded");
