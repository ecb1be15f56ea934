//! Row forwarding between two large epochs: rows that both use go from executor to executor.
//!
//! ```text
//! owner --Redirect--> the last epoch's executor --Forward--> this epoch's executor
//! ```
//!
//! An owner can then lend all other rows while the last epoch still runs. So only running, and one
//! small hop, are serial; lending and returning have two epochs' time. Which rows are redirected
//! follows from the two plans alone, and never from what happens to have come back already.
//!
//! A ledger of one shard forwards to itself, so that its owner and its executor work side by side.

use std::collections::BTreeMap;
use std::iter::Peekable;
use std::sync::Arc;

use bytes::Bytes;
use hashbrown::HashTable;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::lending::Lent;
use super::worked::Worked;
use crate::codec::{Malformed, Put, Reader};
use crate::rows::Addresses;
use crate::{Epoch, ExecutorId, Layout, Name, Payload, Setup, ShardId, Step, Threads};

/// Smaller epochs come back soon enough, and are spared the messages.
const LEAST_EXECUTORS_WORTH: usize = 3;

/// Whether the epoch after one of this size uses row forwarding, unless a checkpoint lies between.
pub(crate) fn is_worthwhile(setup: &Setup, transactions: usize) -> bool {
    let layout = &setup.layout;
    transactions >= LEAST_EXECUTORS_WORTH * layout.events_per_executor as usize
        && layout.shards <= layout.relay_above_shards
        // Only its owner can tell whether a row has expired from one epoch to the next.
        && setup.application.expiring_tables().next().is_none()
}

/// The rows that an owner has lent in one epoch and that may have changed.
pub(crate) struct Away {
    seed: u64,
    /// Each holder, with its loan.
    holders: Vec<(ExecutorId, Arc<Addresses>)>,
}

/// The rows of one loan that the executor gets from elsewhere.
#[derive(Default)]
pub(crate) struct Redirected {
    /// The last epoch's executors that have any.
    holders: Vec<ExecutorId>,
    /// In order, each row's place in the loan, and its holder's index.
    rows: Vec<(usize, usize)>,
}

/// A row that is away, and that the next epoch needs. They sort into the order of the loans.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Common {
    loan: usize,
    place: usize,
    /// Its holder's index, and its place in that holder's loan.
    held: (u16, u32),
}

impl Away {
    /// `holders` have the loans whose rows may be written. `seed` is for hashing their keys.
    pub fn new(holders: Vec<(ExecutorId, Arc<Addresses>)>, seed: u64) -> Away {
        Away { seed, holders }
    }

    /// Finds what is away of each of the next epoch's loans, and asks every holder to forward that.
    pub fn redirect(
        &self,
        (epoch, owner): (Epoch, ShardId),
        loans: &[(ExecutorId, &Addresses)],
        threads: &Threads,
    ) -> (Vec<Redirected>, Vec<Payload>) {
        let shares = threads.worth(loans.iter().map(|(_, loan)| loan.len()).sum());
        let shares = 1 << shares.ilog2();
        let mut found: Vec<_> = (0..shares).map(|share| (share, Vec::new())).collect();
        threads.for_each(shares, &mut found, |(share, common)| {
            *common = self.find_common(loans, *share, shares);
        });
        let mut common: Vec<_> = found.into_iter().flat_map(|(_, common)| common).collect();
        common.sort();

        let mut common = common.into_iter().peekable();
        let mut bodies = vec![Vec::new(); self.holders.len()];
        let redirect_loan = |(loan, (executor, _)): (usize, &(ExecutorId, _))| {
            let mut redirected = Redirected::default();
            let mut wanted = vec![Vec::new(); self.holders.len()];
            while let Some(Common { place, held: (holder, held_at), .. }) =
                common.next_if(|row| row.loan == loan)
            {
                wanted[usize::from(holder)].put_number(held_at.into());
                redirected.add(place, self.holders[usize::from(holder)].0);
            }
            for (body, places) in bodies.iter_mut().zip(wanted).filter(|(_, it)| !it.is_empty()) {
                body.put_number(executor.0.into());
                body.put_bytes(&places);
            }
            redirected
        };
        let redirected = loans.iter().enumerate().map(redirect_loan).collect();
        let name = |to: &ExecutorId| Name {
            epoch,
            slice: 0,
            step: Step::Redirect,
            from: owner.0,
            to: to.0,
        };
        let requests =
            self.holders.iter().zip(bodies).map(|((to, _), body)| Payload::new(name(to), body));
        (redirected, requests.collect())
    }

    /// Joins the two epochs' keys in one share of the slots. `shares` is a power of two.
    fn find_common(
        &self,
        loans: &[(ExecutorId, &Addresses)],
        share: usize,
        shares: usize,
    ) -> Vec<Common> {
        let is_ours = |slot: u16| usize::from(slot) & (shares - 1) == share;
        let key_at = |&(holder, place): &(u16, u32)| {
            self.holders[usize::from(holder)].1.get(place as usize).key
        };
        let hash = |key: &[u8]| xxh3_64_with_seed(key, self.seed);
        let rows: usize = self.holders.iter().map(|(_, loan)| loan.len()).sum();
        let mut away = HashTable::with_capacity(rows / shares * 9 / 8);
        for (holder, (_, loan)) in (0..).zip(&self.holders) {
            for place in loan.places_where(is_ours) {
                let key = loan.get(place as usize).key;
                // A row that several executors hold is written by none, so any copy will do.
                let entry = away.entry(hash(key), |it| key_at(it) == key, |it| hash(key_at(it)));
                entry.or_insert((holder, place));
            }
        }
        let mut common = Vec::new();
        for (loan, (_, addresses)) in loans.iter().enumerate() {
            for place in addresses.places_where(is_ours).into_iter().map(|it| it as usize) {
                let key = addresses.get(place).key;
                let held = away.find(hash(key), |it| key_at(it) == key);
                common.extend(held.map(|&held| Common { loan, place, held }));
            }
        }
        common
    }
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
    (epoch, holder): (Epoch, ExecutorId),
    worked: &Worked,
    requests: impl Iterator<Item = (ShardId, Bytes)>,
    layout: &Layout,
) -> Result<Vec<Payload>, Malformed> {
    let mut bodies: BTreeMap<u16, Vec<u8>> = BTreeMap::new();
    let mut rows = Vec::new();
    for (owner, request) in requests {
        let (loan, mut request) = (worked.loan_of(owner), Reader(&request));
        while !request.is_empty() {
            let body = bodies.entry(request.below(layout.executors())?).or_default();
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

/// The executors that forward any rows of these loans.
pub(crate) fn holders_of(loans: &[Bytes], executors: u16) -> Result<Vec<ExecutorId>, Malformed> {
    let mut holders = Vec::new();
    for loan in loans {
        holders.extend(Reader(loan).list(|item| item.below(executors).map(ExecutorId))?);
    }
    holders.sort_unstable();
    holders.dedup();
    Ok(holders)
}
