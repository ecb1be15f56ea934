//! Row forwarding between two large epochs: rows that both use go from executor to executor.
//!
//! ```text
//! owner --Redirect--> the last epoch's executor --Forward--> this epoch's executor
//! ```
//!
//! An owner can then lend all other rows while the last epoch still runs. So only running, and one
//! small hop, are serial; lending and returning have two epochs' time. Which rows are redirected
//! follows from the two plans alone, and never from what happens to have come back already.

use std::collections::BTreeMap;
use std::iter::Peekable;
use std::sync::Arc;

use bytes::Bytes;
use hashbrown::HashTable;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::lending::Lent;
use super::worked::Worked;
use crate::address::Addresses;
use crate::codec::{Malformed, Put, Reader};
use crate::{Epoch, Layout, Name, Payload, Setup, ShardId, Step};

/// Smaller epochs come back soon enough, and are spared the messages.
const LEAST_EXECUTORS_WORTH: usize = 3;

/// Whether the epoch after one of this size uses row forwarding, unless a checkpoint lies between.
pub(crate) fn is_worthwhile(setup: &Setup, transactions: usize) -> bool {
    let layout = &setup.layout;
    transactions >= LEAST_EXECUTORS_WORTH * layout.events_per_executor as usize
        && (2..=layout.relay_above_shards).contains(&layout.shards)
        // Only its owner can tell whether a row has expired from one epoch to the next.
        && setup.application.expiring_tables().next().is_none()
}

/// The rows that an owner has lent in one epoch and that may have changed.
pub(crate) struct Away {
    seed: u64,
    /// Each holder, with its loan.
    holders: Vec<(ShardId, Arc<Addresses>)>,
    /// Each row's holder's index, and its place in that loan.
    places: HashTable<(u16, u32)>,
}

/// The rows of one loan that the executor gets from elsewhere.
#[derive(Default)]
pub(crate) struct Redirected {
    /// The last epoch's executors that have any.
    holders: Vec<ShardId>,
    /// In order, each row's place in the loan, and its holder's index.
    rows: Vec<(usize, usize)>,
}

impl Away {
    /// `holders` have the loans whose rows may be written. `seed` is for hashing their keys.
    pub fn new(holders: Vec<(ShardId, Arc<Addresses>)>, seed: u64) -> Away {
        let mut places = HashTable::with_capacity(holders.iter().map(|it| it.1.len()).sum());
        let hash = |held: &(u16, u32)| xxh3_64_with_seed(key_at(&holders, *held), seed);
        for (index, (_, loan)) in (0..).zip(&holders) {
            for held in (0..loan.len() as u32).map(|place| (index, place)) {
                // A row that several executors hold is written by none, so any copy will do.
                let is_same = |other: &_| key_at(&holders, *other) == key_at(&holders, held);
                places.entry(hash(&held), is_same, hash).or_insert(held);
            }
        }
        Away { seed, holders, places }
    }

    /// Finds what is away of each of the next epoch's loans, and asks every holder to forward that.
    pub fn redirect<'a>(
        &self,
        (epoch, owner): (Epoch, ShardId),
        loans: impl Iterator<Item = (ShardId, &'a Addresses)>,
    ) -> (Vec<Redirected>, Vec<Payload>) {
        let mut bodies = vec![Vec::new(); self.holders.len()];
        let redirect_loan = |(executor, loan): (ShardId, &Addresses)| {
            let mut redirected = Redirected::default();
            let mut wanted = vec![Vec::new(); self.holders.len()];
            for place in 0..loan.len() {
                let key = loan.get(place).key;
                let is_same = |held: &_| key_at(&self.holders, *held) == key;
                if let Some(&(holder, held_at)) =
                    self.places.find(xxh3_64_with_seed(key, self.seed), is_same)
                {
                    wanted[usize::from(holder)].put_number(held_at.into());
                    redirected.add(place, self.holders[usize::from(holder)].0);
                }
            }
            for (body, places) in bodies.iter_mut().zip(wanted).filter(|(_, it)| !it.is_empty()) {
                body.put_number(executor.0.into());
                body.put_bytes(&places);
            }
            redirected
        };
        let redirected = loans.map(redirect_loan).collect();
        let name =
            |to: &ShardId| Name { epoch, slice: 0, step: Step::Redirect, from: owner.0, to: to.0 };
        let requests =
            self.holders.iter().zip(bodies).map(|((to, _), body)| Payload::new(name(to), body));
        (redirected, requests.collect())
    }
}

#[inline]
fn key_at(holders: &[(ShardId, Arc<Addresses>)], (holder, place): (u16, u32)) -> &[u8] {
    holders[usize::from(holder)].1.get(place as usize).key
}

impl Redirected {
    fn add(&mut self, place: usize, holder: ShardId) {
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
        body.put_count((holder + 1) << 1 | 1);
    }

    /// The place and the holder's index of each row, from this place on.
    pub fn holders_from(&self, place: usize) -> Peekable<impl Iterator<Item = (usize, usize)>> {
        let start = self.rows.partition_point(|(at, _)| *at < place);
        self.rows[start..].iter().copied().peekable()
    }

    pub fn has(&self, place: usize) -> bool {
        self.rows.binary_search_by_key(&place, |(at, _)| *at).is_ok()
    }
}

/// A holder's answer to its lenders' requests: for each new executor, the rows of each owner.
pub(crate) fn forward(
    (epoch, holder): (Epoch, ShardId),
    worked: &Worked,
    requests: impl Iterator<Item = (ShardId, Bytes)>,
    layout: &Layout,
) -> Result<Vec<Payload>, Malformed> {
    let mut bodies: BTreeMap<u16, Vec<u8>> = BTreeMap::new();
    let mut rows = Vec::new();
    for (owner, request) in requests {
        let (loan, mut request) = (worked.loan_of(owner), Reader(&request));
        while !request.is_empty() {
            let body = bodies.entry(request.below(layout.shards)?).or_default();
            let mut places = Reader(request.bytes()?);
            rows.clear();
            while !places.is_empty() {
                let row = loan(places.number()?)?;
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

/// The shards that forward any rows of these loans.
pub(crate) fn holders_of(loans: &[Bytes], shards: u16) -> Result<Vec<ShardId>, Malformed> {
    let mut holders = Vec::new();
    for loan in loans {
        holders.extend(Reader(loan).list(|item| item.below(shards).map(ShardId))?);
    }
    holders.sort_unstable();
    holders.dedup();
    Ok(holders)
}
