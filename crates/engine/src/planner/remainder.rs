//! The transactions that an executor has yet to run, and cutting the next slice from them.
//!
//! A slice is planned as an epoch is, but by the executor and for itself alone. It names rows to
//! their owners by key.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use hashbrown::HashTable;
use ledgerline_api::erased::{Declaration, PackedKeys};
use ledgerline_protocol::codec::{Malformed, Put, Reader, is_stored_key};
use ledgerline_protocol::{LaneId, RangeId, Spillable};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Setup;
use crate::executor::run_loop::Stretch;
use crate::guard::Origin;
use crate::planner::plan::Use;
use crate::schemas::undeclared::ReceivedSchemas;
use crate::sequencer::events::declare_again;
use crate::transaction::{Key, Transaction};

/// A slice ends at about this many keys, which bounds the memory that planning it takes.
const KEYS_PER_SLICE: usize = 1 << 16;

const NO_SUCH_ROW: Malformed = Malformed("a row is used that no lender has");

/// Transactions to run on one set of loans.
#[derive(Default)]
pub(crate) struct Slice {
    pub stretches: Vec<Stretch>,
    /// As in a plan's [`Work`](crate::planner::plan::Work).
    pub uses: Bytes,
    pub has_scopes: bool,
}

/// How many rows a slice needs of one lender, and their keys.
pub(crate) type Wanted = (usize, Vec<u8>);

pub(crate) struct Remainder {
    /// What is left of each lane.
    pub lanes: VecDeque<Stretch>,
    schemas: ReceivedSchemas,
}

impl Remainder {
    pub fn new(lanes: Vec<Stretch>) -> Remainder {
        Remainder { lanes: lanes.into(), schemas: ReceivedSchemas::default() }
    }

    pub fn count_of(&self, lane: LaneId) -> u32 {
        self.lanes.iter().find(|stretch| stretch.lane == lane).map_or(0, |stretch| stretch.count)
    }

    pub fn is_left_after(&self, count: usize) -> bool {
        self.lanes.iter().map(|stretch| stretch.count as usize).sum::<usize>() > count
    }

    /// Whether the next transaction is one that its size can reject. A read is never so large.
    pub fn next_may_be_too_large(&self) -> Result<bool, Malformed> {
        let Some(stretch) = self.lanes.front() else { return Ok(false) };
        let next = Transaction::read(&mut Reader(&stretch.transactions))?;
        Ok(!matches!(next, Transaction::Read(_)))
    }

    /// Forgets transactions that have run.
    pub fn skip(&mut self, count: usize) -> Result<(), Malformed> {
        for _ in 0..count {
            let stretch = self.lanes.pop_front().expect("only what was left has run");
            let mut reader = Reader(&stretch.transactions);
            Transaction::read(&mut reader)?;
            if stretch.count > 1 {
                let transactions = stretch.transactions.slice_ref(reader.0);
                self.lanes.push_front(Stretch {
                    count: stretch.count - 1,
                    transactions,
                    ..stretch
                });
            }
        }
        Ok(())
    }

    /// Plans the next transactions, at least one and at most `most`, and leaves them in place.
    /// With `defers_reads`, only reads of a single row get it. An event that `is_oversized` gets only
    /// the rows that rejecting it takes.
    pub fn cut(
        &mut self,
        setup: &Setup,
        lenders: &[RangeId],
        mut most: usize,
        defers_reads: bool,
        is_oversized: bool,
    ) -> Result<(Slice, Vec<Wanted>), Malformed> {
        let (mut cutting, mut stretches) = (Cutting::new(setup, lenders), Vec::new());
        let (mut declaration, mut parcel) = (Declaration::default(), Vec::new());
        let mut has_scopes = false;
        for lane in &self.lanes {
            let (mut reader, mut count) = (Reader(&lane.transactions), 0);
            let mut transactions = Vec::new();
            while count < lane.count && most > 0 {
                let mut transaction = Transaction::read(&mut reader)?;
                if let Transaction::Undeclared(stream, record) = transaction {
                    let schemas = (lane.lane, &mut self.schemas);
                    declare_again(setup, (stream, record), schemas, &mut declaration, &mut parcel)?;
                    cutting.bytes += parcel.len().saturating_sub(record.len());
                    transaction = Transaction::Event(stream, &parcel);
                }
                let mut keys = keys_of(transaction)?;
                if matches!(transaction, Transaction::Read(_)) && defers_reads && keys.len() > 1 {
                    (transaction, keys) = (Transaction::DeferredRead, Vec::new());
                }
                if is_oversized {
                    keys = keys_to_reject(setup, transaction, &keys);
                }
                has_scopes |= keys.iter().any(|key| setup.application.is_scope(key));
                transaction.write(&mut transactions);
                cutting.uses.put_count(keys.len());
                keys.into_iter().try_for_each(|key| cutting.add(key))?;
                let is_full = cutting.bytes >= setup.layout.limits.slice_bytes / 2
                    || cutting.keys >= KEYS_PER_SLICE;
                (count, most) = (count + 1, if is_full { 0 } else { most - 1 });
            }
            // The slice runs a copy, which no later check would reach.
            let copied = &lane.transactions[..lane.transactions.len() - reader.0.len()];
            lane.transactions.slice_ref(copied).check_again();
            let transactions = Spillable::from(transactions).open();
            stretches.extend((count > 0).then_some(Stretch { count, transactions, ..*lane }));
        }
        Ok((Slice { stretches, uses: cutting.uses.into(), has_scopes }, cutting.wanted))
    }
}

fn keys_of(transaction: Transaction<'_>) -> Result<Vec<&[u8]>, Malformed> {
    match transaction {
        Transaction::Event(stream, parcel) => {
            let mut parcel = Reader(parcel);
            Origin::read(stream, &mut parcel)?;
            Ok(PackedKeys(parcel.0).map(|(key, _)| key).collect())
        }
        Transaction::Read(keys) => Reader(keys).list(|it| Ok(Key::read(it)?.bytes)),
        Transaction::Undeclared(..) | Transaction::DeferredRead => Ok(Vec::new()),
    }
}

/// The timer that has fired an event, and its id's outcome. One of them stands for each other key.
fn keys_to_reject<'a>(setup: &Setup, transaction: Transaction, keys: &[&'a [u8]]) -> Vec<&'a [u8]> {
    let Transaction::Event(stream, parcel) = transaction else { return Vec::new() };
    let mut parcel = Reader(parcel);
    let timer = Origin::read(stream, &mut parcel).ok();
    let timer = timer.and_then(|_| keys.get(PackedKeys(parcel.0).into_timer()?));
    let stand_in = keys.iter().find(|key| setup.application.is_outcome(key)).or(timer);
    keys.iter()
        .filter_map(|key| timer.filter(|timer| *timer == key).or(stand_in))
        .copied()
        .collect()
}

/// A slice's plan, while it is being made.
struct Cutting<'a> {
    setup: &'a Setup,
    /// For each range of slots, its index among the lenders.
    lenders: Vec<Option<usize>>,
    /// Each row's number, and where its key is among its lender's.
    rows: HashTable<(usize, usize, Range<usize>)>,
    wanted: Vec<Wanted>,
    uses: Vec<u8>,
    keys: usize,
    /// The bytes of the keys, and what events have grown by in being packed.
    bytes: usize,
}

impl<'a> Cutting<'a> {
    fn new(setup: &'a Setup, ranges: &[RangeId]) -> Cutting<'a> {
        let mut lenders = vec![None; setup.layout.ranges().into()];
        (0..).zip(ranges).for_each(|(index, range)| lenders[usize::from(range.0)] = Some(index));
        let (wanted, (rows, uses)) = (vec![(0, Vec::new()); ranges.len()], Default::default());
        Cutting { setup, lenders, rows, wanted, uses, keys: 0, bytes: 0 }
    }

    fn add(&mut self, key: &[u8]) -> Result<(), Malformed> {
        let Cutting { setup, lenders, rows, wanted, uses, .. } = self;
        let range = is_stored_key(key).then(|| setup.layout.range_of(key));
        let lender = range.and_then(|range| lenders[usize::from(range.0)]).ok_or(NO_SUCH_ROW)?;
        let hash = |key: &[u8]| xxh3_64_with_seed(key, setup.ledger);
        let (count, keys) = &mut wanted[lender];
        self.keys += 1;
        let is_same = |it: &(_, usize, Range<usize>)| it.1 == lender && keys[it.2.clone()] == *key;
        if let Some(&(number, ..)) = rows.find(hash(key), is_same) {
            Use::Again(number).write(uses);
            return Ok(());
        }
        *count += 1;
        keys.put_bytes(key);
        self.bytes += key.len();
        let row = (rows.len(), lender, keys.len() - key.len()..keys.len());
        rows.insert_unique(hash(key), row, |it| hash(&wanted[it.1].1[it.2.clone()]));
        Use::NextFrom(lender).write(uses);
        Ok(())
    }
}
