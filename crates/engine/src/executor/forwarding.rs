//! Row forwarding between two large epochs: rows that both use go from executor to executor.
//!
//! ```text
//! owner --Redirect--> the last epoch's executor --Forward--> this epoch's executor
//! ```
//!
//! An owner can then lend all other rows while the last epoch still runs. So only applying, and one
//! small hop, are serial; lending and returning have two epochs' time. Which rows are redirected
//! follows from the two plans alone, and never from what happens to have come back already.
//!
//! A row that expires travels with its deadline, and the request gives the one that a `put` has set.
//! So a holder forwards it as absent exactly when its owner would have lent it so.
//!
//! A ledger of one shard forwards to itself, so that its owner and its executor work side by side.

use std::collections::BTreeMap;
use std::iter::Peekable;
use std::sync::Arc;

use hashbrown::HashTable;
use ledgerline_api::Application;
use ledgerline_api::erased::{Frame, LedgerTime, Slot, table_of};
use ledgerline_protocol::batch::Planning;
use ledgerline_protocol::codec::{Malformed, Put, Reader};
use ledgerline_protocol::spilled::Opened;
use ledgerline_protocol::{Epoch, ExecutorId, Layout, Name, Payload, RangeId, Step};

use crate::Setup;
use crate::executor::sieve::Sieve;
use crate::executor::worked::Worked;
use crate::owner::address::Addresses;
use crate::owner::lending::Lent;

/// Smaller epochs come back soon enough, and are spared the messages.
const LEAST_EXECUTORS_WORTH: usize = 3;

/// Whether the epoch after one of this size uses row forwarding, unless a checkpoint lies between.
pub(crate) fn is_worthwhile(setup: &Setup, planning: Planning, transactions: usize) -> bool {
    let share = setup.layout.events_per_executor as usize;
    // On one shard those messages stay in the process, and a replay gains by them.
    let least =
        if setup.layout.shards == 1 { share.div_ceil(2) } else { LEAST_EXECUTORS_WORTH * share };
    let is_ruled_out = planning == Planning::First
        && (setup.layout.has_relays() || setup.application.expiring_tables().next().is_some());
    transactions >= least && !is_ruled_out
}

/// The rows that a range has lent to an executor of the epoch before, and that may have changed.
pub(crate) type Away = (ExecutorId, Arc<Addresses>);

/// The rows of one loan that the executor gets from elsewhere.
#[derive(Default)]
pub(crate) struct Redirected {
    /// The last epoch's executors that have any.
    holders: Vec<ExecutorId>,
    /// In order, each row's place in the loan, and its holder's index.
    rows: Vec<(usize, usize)>,
}

/// Finds what is away of each of a range's loans, and asks every holder to forward that.
/// The times are those of the holders' epoch and of this one.
pub(crate) fn redirect<'a>(
    (epoch, range): (Epoch, RangeId),
    away: &[Away],
    (application, time_before, time): (&Application, LedgerTime, LedgerTime),
    loans: impl Iterator<Item = (ExecutorId, &'a Addresses, &'a mut Redirected)>,
) -> Vec<Payload> {
    if away.is_empty() {
        return Vec::new();
    }
    // Few rows are in both epochs, so two sieves leave little for the hash table.
    let mut maybe_away = Sieve::new(away.iter().map(|(_, loan)| loan.len()).sum());
    away.iter().for_each(|(_, loan)| loan.hashes().for_each(|hash| maybe_away.add(hash)));
    let loans = Vec::from_iter(loans.map(|loan| (maybe_away.places_in(loan.1), loan)));
    let common = loans.iter().map(|(places, _)| places.len()).sum();
    let mut maybe_wanted = Sieve::new(common);
    for (places, (_, loan, _)) in &loans {
        places.iter().for_each(|&place| maybe_wanted.add(loan.get(place as usize).hash));
    }
    // Each row as its holder's index, and its place in that holder's loan.
    let mut held = HashTable::with_capacity(2 * common);
    let address_at = |&(holder, at): &(u16, u32)| away[usize::from(holder)].1.get(at as usize);
    let most = if planted!("only-one-holder-is-searched") { 1 } else { usize::MAX };
    for (holder, (_, loan)) in (0..).zip(away).take(most) {
        for at in maybe_wanted.places_in(loan) {
            let address = loan.get(at as usize);
            let is_same = |it: &_| address_at(it).key == address.key;
            let entry = held.entry(address.table_hash(), is_same, |it| address_at(it).table_hash());
            // A row that several executors hold is written by none, so any copy will do.
            entry.or_insert((holder, at));
        }
    }
    let mut bodies = vec![Vec::new(); away.len()];
    bodies.iter_mut().for_each(|body| body.put_number(time.0));
    for (places, (executor, addresses, redirected)) in loans {
        let mut wanted = vec![Vec::new(); away.len()];
        for place in places.into_iter().map(|place| place as usize) {
            let address = addresses.get(place);
            let is_same = |it: &_| address_at(it).key == address.key;
            if let Some(&(holder, at)) = held.find(address.table_hash(), is_same) {
                let table = application.tables().get(usize::from(table_of(address.key).0));
                let renewed = table.and_then(|it| it.lifetime()).map(|it| time_before.plus(it));
                let places = &mut wanted[usize::from(holder)];
                places.put_number(u64::from(at) << 1 | u64::from(renewed.is_some()));
                renewed.into_iter().for_each(|deadline| places.put_number(deadline.0));
                redirected.add(place, away[usize::from(holder)].0);
            }
        }
        for (body, places) in bodies.iter_mut().zip(wanted).filter(|(_, it)| !it.is_empty()) {
            body.put_number(executor.0.into());
            body.put_bytes(&places);
        }
    }
    let name =
        |to: &ExecutorId| Name { epoch, slice: 0, step: Step::Redirect, from: range.0, to: to.0 };
    away.iter().zip(bodies).map(|((to, _), body)| Payload::new(name(to), body)).collect()
}

impl Redirected {
    fn add(&mut self, place: usize, holder: ExecutorId) {
        let index = self.holders.iter().position(|&known| known == holder).unwrap_or_else(|| {
            self.holders.push(holder);
            self.holders.len() - 1
        });
        self.rows.push((place, index));
    }

    /// A loan's body starts with its holders. Then comes, for each row, a [`Lent`] or a holder.
    pub fn write_holders(&self, body: &mut Vec<u8>) {
        body.put_list(&self.holders, |body, holder| body.put_number(holder.0.into()));
    }

    /// Says in a loan's body that the next row comes from the holder with this index.
    pub fn write_row(holder: usize, body: &mut Vec<u8>) {
        body.put_count((holder + 2) << 1 | 1);
    }

    /// The place and the holder's index of each row, from this place on.
    pub fn holders_from(&self, place: usize) -> Peekable<impl Iterator<Item = (usize, usize)>> {
        let start = self.rows.partition_point(|(at, _)| *at < place);
        self.rows[start..].iter().copied().peekable()
    }
}

/// A holder's answer to its lenders' requests: for each new executor, the rows of each owner.
pub(crate) fn forward<'a>(
    (epoch, holder): (Epoch, ExecutorId),
    (worked, frame): (&Worked, Option<&Frame>),
    requests: impl Iterator<Item = (RangeId, &'a [u8])>,
    layout: &Layout,
) -> Result<Vec<Payload>, Malformed> {
    let mut bodies: BTreeMap<u16, Vec<u8>> = BTreeMap::new();
    let mut rows = Vec::new();
    for (owner, request) in requests {
        let (loan, mut request) = (worked.loan_of(owner), Reader(request));
        let time = LedgerTime(request.number()?);
        while !request.is_empty() {
            let body = bodies.entry(request.below(layout.executors())?).or_default();
            let mut places = Reader(request.bytes()?);
            rows.clear();
            while !places.is_empty() {
                let bits: usize = places.number()?;
                let renewed =
                    (bits & 1 == 1).then(|| places.number().map(LedgerTime)).transpose()?;
                let row = loan(bits >> 1)?.map_or(Lent::Withheld, |number| {
                    let slot = Slot(number as u32);
                    let written = frame.filter(|frame| frame.is_changed(slot));
                    let is_put = written.is_some() || worked.is_changed(number);
                    let is_put = is_put || planted!("forwarding-renews-a-row");
                    let deadline = if is_put { renewed } else { worked.deadline(number) };
                    let row = written.map_or(worked.get(number), |frame| frame.value(slot));
                    match row.zip(deadline) {
                        Some((row, deadline)) if deadline > time => Lent::Expiring(row, deadline),
                        Some(_) => Lent::Row(None),
                        None => Lent::Row(row),
                    }
                });
                let has_room = body.len() + rows.len() < layout.limits.forward_bytes();
                if has_room { row } else { Lent::Withheld }.write(&mut rows);
            }
            body.put_number(owner.0.into());
            body.put_bytes(&rows);
        }
    }
    let name = |to| Name { epoch, slice: 0, step: Step::Forward, from: holder.0, to };
    Ok(bodies.into_iter().map(|(to, body)| Payload::new(name(to), body)).collect())
}

/// The executors that forward any rows of these loans.
pub(crate) fn holders_of(loans: &[Opened], executors: u16) -> Result<Vec<ExecutorId>, Malformed> {
    let mut holders = Vec::new();
    for loan in loans {
        holders.extend(Reader(loan).list(|item| item.below(executors).map(ExecutorId))?);
    }
    holders.sort_unstable();
    holders.dedup();
    Ok(holders)
}
