//! The transactions that an executor has yet to run, and cutting the next slice from them.
//!
//! A slice is planned as an epoch is, but by the executor and for itself alone. It names a row to
//! its owner by an *address*: the row's place in the plan's loan or, if there is no plan, its key.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use hashbrown::HashTable;
use ledgerline_api::erased::{Declaration, EventPayload, StreamId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::executor::Stretch;
use super::plan::{RowRef, Use};
use crate::codec::{Malformed, Put, Reader};
use crate::guard::Origin;
use crate::transaction::{Key, Transaction};
use crate::{LaneId, Setup};

/// A slice ends at about this many keys, which bounds the memory that planning it takes.
const KEYS_PER_SLICE: usize = 1 << 16;

const NO_SUCH_ROW: Malformed = Malformed("a row is used that no lender has");

/// Transactions to run on one set of loans.
#[derive(Default)]
pub(super) struct Slice {
    pub stretches: Vec<Stretch>,
    /// As in a plan's [`Work`](super::plan::Work).
    pub uses: Bytes,
}

/// How many rows a slice needs of one lender, and their addresses.
pub(super) type Wanted = (usize, Vec<u8>);

pub(super) struct Remainder {
    /// What is left of each lane. Without a plan, a count and that many [`Key`]s precede each
    /// transaction.
    lanes: VecDeque<Stretch>,
    /// The uses that are left of the plan's, if there is one.
    planned: Option<Places>,
}

/// Follows a plan's uses, and tells where each row is in the loans.
struct Places {
    uses: Bytes,
    /// Each row so far, as its lender's index and its place in that loan.
    rows: Vec<(usize, u32)>,
    /// How many of those rows each lender has.
    lent: BTreeMap<usize, u32>,
}

impl Remainder {
    pub fn new(lanes: Vec<Stretch>, uses: Option<Bytes>) -> Remainder {
        let places = |uses| Places { uses, rows: Vec::new(), lent: BTreeMap::new() };
        Remainder { lanes: lanes.into(), planned: uses.map(places) }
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
        let next = self.read(&mut Reader(&stretch.transactions), drop)?;
        Ok(!matches!(next, Transaction::Read))
    }

    /// Forgets transactions that have run.
    pub fn skip(&mut self, count: usize) -> Result<(), Malformed> {
        for _ in 0..count {
            let stretch = self.lanes.pop_front().expect("only what was left has run");
            let mut reader = Reader(&stretch.transactions);
            self.read(&mut reader, drop)?;
            if stretch.count > 1 {
                let transactions = stretch.transactions.slice_ref(reader.0);
                self.lanes.push_front(Stretch {
                    count: stretch.count - 1,
                    transactions,
                    ..stretch
                });
            }
            if let Some(places) = &mut self.planned {
                let all = places.uses.clone();
                let mut uses = Reader(&all);
                places.follow(&mut uses, drop)?;
                places.uses = all.slice_ref(uses.0);
            }
        }
        Ok(())
    }

    /// Plans the next transactions, at least one and at most `most`, and leaves them in place.
    /// With `defers_reads`, only reads of a single row get it.
    pub fn cut(
        &mut self,
        setup: &Setup,
        lenders: usize,
        mut most: usize,
        defers_reads: bool,
    ) -> Result<(Slice, Vec<Wanted>), Malformed> {
        let mut cutting = Cutting::new(lenders, setup.ledger);
        let uses = self.planned.as_ref().map(|places| places.uses.clone()).unwrap_or_default();
        let known_rows = self.planned.as_ref().map_or(0, |places| places.rows.len());
        let (mut uses, mut stretches) = (Reader(&uses), Vec::new());
        let (mut declaration, mut parcel) = (Declaration::default(), Vec::new());
        for lane in self.lanes.clone() {
            let (mut reader, mut count) = (Reader(&lane.transactions), 0);
            let mut transactions = Vec::new();
            while count < lane.count && most > 0 {
                let (mut keys, mut places) = (Vec::new(), Vec::new());
                let mut transaction = self.read(&mut reader, |key| keys.push(key))?;
                if let Some(planned) = &mut self.planned {
                    planned.follow(&mut uses, |place| places.push(place))?;
                }
                match transaction {
                    Transaction::Undeclared(stream, record) => {
                        declare(setup, stream, record, &mut declaration, &mut parcel)?;
                        keys.extend(
                            declaration.keys().map(|(bytes, writes)| Key { bytes, writes }),
                        );
                        cutting.bytes += parcel.len().saturating_sub(record.len());
                        transaction = Transaction::Event(stream, &parcel);
                    }
                    Transaction::Read if defers_reads && keys.len() + places.len() > 1 => {
                        (transaction, keys, places) = (Transaction::DeferredRead, vec![], vec![]);
                    }
                    _ => {}
                }
                transaction.write(&mut transactions);
                cutting.uses.put_count(keys.len() + places.len());
                for Key { bytes, writes } in keys {
                    cutting.add(setup.layout.range_of(bytes).0.into(), bytes, writes)?;
                }
                for (lender, place, writes) in places {
                    cutting.add(lender, &place.to_le_bytes(), writes)?;
                }
                let is_full = cutting.bytes >= setup.layout.limits.slice_bytes / 2
                    || cutting.keys >= KEYS_PER_SLICE;
                (count, most) = (count + 1, if is_full { 0 } else { most - 1 });
            }
            let transactions = transactions.into();
            stretches.extend((count > 0).then_some(Stretch { count, transactions, ..lane }));
        }
        if let Some(places) = &mut self.planned {
            places.rewind(known_rows);
        }
        Ok((Slice { stretches, uses: cutting.uses.into() }, cutting.wanted))
    }

    /// Reads a transaction, and hands over the keys that came with it.
    fn read<'a>(
        &self,
        reader: &mut Reader<'a>,
        mut each: impl FnMut(Key<'a>),
    ) -> Result<Transaction<'a>, Malformed> {
        if self.planned.is_none() {
            (0..reader.count()?).try_for_each(|_| Key::read(reader).map(&mut each))?;
        }
        Transaction::read(reader)
    }
}

/// Declares an event as its sequencer did, which had no room to keep the keys. Fills in its
/// `parcel`. The call needs no guard, as it has returned once.
fn declare(
    setup: &Setup,
    stream: StreamId,
    record: &[u8],
    declaration: &mut Declaration,
    parcel: &mut Vec<u8>,
) -> Result<(), Malformed> {
    let mut record = Reader(record);
    let origin = Origin::read(stream, &mut record)?;
    if usize::from(stream.0) >= setup.application.streams().len() {
        return Err(Malformed("an event is of an unknown stream"));
    }
    setup.application.declare(stream, EventPayload::Value(record.0), declaration);
    if declaration.rejection().is_some() {
        return Err(Malformed("an event that was declared once cannot be declared again"));
    }
    parcel.clear();
    origin.write(parcel);
    parcel.extend_from_slice(declaration.packed());
    Ok(())
}

impl Places {
    /// Reads one transaction's uses, and gives each one's lender, place and whether it writes.
    fn follow(
        &mut self,
        uses: &mut Reader,
        mut each: impl FnMut((usize, u32, bool)),
    ) -> Result<(), Malformed> {
        for _ in 0..uses.count()? {
            let Use { row, writes } = Use::read(uses)?;
            let (lender, place) = match row {
                RowRef::Again(number) => *self.rows.get(number).ok_or(NO_SUCH_ROW)?,
                RowRef::NextFrom(lender) => {
                    let lent = self.lent.entry(lender).or_default();
                    *lent += 1;
                    self.rows.push((lender, *lent - 1));
                    (lender, *lent - 1)
                }
            };
            each((lender, place, writes));
        }
        Ok(())
    }

    /// Undoes [`Places::follow`], back to when it knew this many rows.
    fn rewind(&mut self, rows: usize) {
        for (lender, place) in self.rows.drain(rows..).rev() {
            self.lent.insert(lender, place);
        }
    }
}

/// A slice's plan, while it is being made.
struct Cutting {
    /// Each row's number, its lender, and where its address is among that lender's.
    rows: HashTable<(usize, usize, Range<usize>)>,
    seed: u64,
    wanted: Vec<Wanted>,
    uses: Vec<u8>,
    keys: usize,
    /// The bytes of the addresses, and what events have grown by in being packed.
    bytes: usize,
}

impl Cutting {
    fn new(lenders: usize, seed: u64) -> Cutting {
        let wanted = vec![(0, Vec::new()); lenders];
        Cutting { rows: HashTable::new(), seed, wanted, uses: Vec::new(), keys: 0, bytes: 0 }
    }

    fn add(&mut self, lender: usize, address: &[u8], writes: bool) -> Result<(), Malformed> {
        let Cutting { rows, seed, wanted, uses, .. } = self;
        let hash = |lender, address: &[u8]| xxh3_64_with_seed(address, *seed ^ lender as u64);
        let (count, addresses) = wanted.get_mut(lender).ok_or(NO_SUCH_ROW)?;
        self.keys += 1;
        let is_same =
            |it: &(_, usize, Range<usize>)| it.1 == lender && addresses[it.2.clone()] == *address;
        if let Some(&(number, ..)) = rows.find(hash(lender, address), is_same) {
            Use { row: RowRef::Again(number), writes }.write(uses);
            return Ok(());
        }
        *count += 1;
        addresses.put_bytes(address);
        self.bytes += address.len();
        let row = (rows.len(), lender, addresses.len() - address.len()..addresses.len());
        let rehash = |it: &(_, usize, Range<usize>)| hash(it.1, &wanted[it.1].1[it.2.clone()]);
        rows.insert_unique(hash(lender, address), row, rehash);
        Use { row: RowRef::NextFrom(lender), writes }.write(uses);
        Ok(())
    }
}
