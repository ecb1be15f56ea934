//! Running a slice whose events have [scopes](table_scope), and so use keys that no plan names.
//!
//! ```text
//! executor --Return n, with what it has missed--> owner --Lend n + 1, with those rows--> executor
//! ```
//!
//! The planner has given this executor every transaction that could conflict within a scope. So any
//! row there is either the executor's own already, or is as its owner has it.
//!
//! - A write needs nothing from the owner, and travels with the slice's return.
//! - A read of a row that is not at hand is a *miss*. What the event did is discarded, and the slice
//!   pauses for a *round*, in which it keeps all its rows. Nothing overtakes the event meanwhile.
//! - Before a round, [scouts] run later events for their misses, so that an epoch needs only a few.
//!
//! Each step follows from the payloads before it, so all replicas have the same rounds.

mod keys;
mod ranges;
mod round;
mod scouts;
mod search;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};

use ledgerline_api::erased::{Effects, LookUps, PackedKeys, Span, table_of, table_scope};
use ledgerline_protocol::RangeId;
use ledgerline_protocol::codec::{Malformed, Put, Reader, is_stored_key};
use ledgerline_protocol::limits::KEY_OVERHEAD_BYTES;

use self::keys::RowKeys;
use self::ranges::Parents;
use self::round::{Asked, Missed};
use self::scouts::{Scouts, Turn};
use crate::Setup;
use crate::covered::Covered;
use crate::executor::call::{Caller, Event};
use crate::executor::run_loop::Stretch;
use crate::executor::worked::{NOT_LENT, Worked};
use crate::guard::{Attempt, Origin, Unfinished};
use crate::owner::lending::Unlent;
use crate::planner::plan::Use;
use crate::transaction::{Key, Transaction};

/// What such a slice knows beside its [`Worked`] rows.
pub(crate) struct Scoped {
    /// The number of the payloads that it has last been lent.
    pub round: u32,
    keys: RowKeys,
    /// The rows with lower numbers are in the slice's loans.
    lent: usize,
    /// For each range of slots, its index among the lenders.
    lenders: Vec<Option<usize>>,
    parents: RefCell<Parents>,
    covered: Covered,
    missed: RefCell<Missed>,
    /// For each lender.
    asked: Vec<Asked>,
    /// The memory that rounds and scouts have taken.
    fetched_bytes: usize,
    scouts: Scouts,
    /// The numbers of the last event's rows, and which of them it has written without naming them.
    numbers: Vec<u32>,
    written: Vec<usize>,
}

impl Scoped {
    /// Learns the keys of the rows that are to be lent, from the transactions that use them.
    pub fn new(
        setup @ Setup { application, layout, .. }: &Setup,
        (stretches, all_uses): (&[Stretch], &[u8]),
        ranges: &[RangeId],
    ) -> Result<Scoped, Malformed> {
        let (mut keys, mut scouts) = (RowKeys::new(setup, all_uses.len() / 2), Scouts::default());
        let (mut uses, mut first_use, mut has_scope) = (Reader(all_uses), 0, [false; 256]);
        for (index, stretch) in stretches.iter().enumerate() {
            let mut transactions = Reader(&stretch.transactions);
            for _ in 0..stretch.count {
                let offset = stretch.transactions.len() - transactions.0.len();
                let turn = Turn::new((index, offset), first_use);
                let (mut count, mut may_miss) = (uses.count()?, false);
                first_use += 1 + count;
                each_key(Transaction::read(&mut transactions)?, |key, reads| {
                    let (table, is_scope) = (table_of(key), application.is_scope(key));
                    has_scope[usize::from(table.0)] |= is_scope;
                    may_miss |= is_scope && (reads || layout.feed_of(table).is_some());
                    count = count.checked_sub(1).ok_or(NOT_LENT)?;
                    if matches!(Use::read(&mut uses)?, Use::NextFrom(_)) {
                        keys.push(if is_scope { &[] } else { key });
                    }
                    Ok(())
                })?;
                (count == 0).then_some(()).ok_or(NOT_LENT)?;
                scouts.add(turn, may_miss);
            }
        }
        keys.index_tables(&has_scope);
        let mut lenders = vec![None; layout.ranges().into()];
        (0..).zip(ranges).for_each(|(index, range)| lenders[usize::from(range.0)] = Some(index));
        Ok(Scoped {
            round: 0,
            lent: keys.len(),
            keys,
            lenders,
            parents: RefCell::default(),
            covered: Covered::default(),
            missed: RefCell::default(),
            asked: ranges.iter().map(|_| Asked::default()).collect(),
            fetched_bytes: 0,
            scouts,
            numbers: Vec::new(),
            written: Vec::new(),
        })
    }

    /// Replaces `effects` with an event's, and says whether they count. They don't after a miss.
    pub fn attempt(
        &self,
        (caller, event): (Caller, &Event),
        (declared, is_oversized): (&[u32], bool),
        rows: &Worked,
        effects: &mut Effects,
    ) -> Result<bool, Unfinished> {
        let view = View { setup: caller.setup, scoped: self, rows, has_missed: Cell::new(false) };
        let rows_at_hand = &|| view.copy_for(event);
        let (round, is_scout) = (self.round, self.scouts.are_running);
        let attempt = Attempt { round, is_scout, rows_at_hand };
        let row = |key: usize| rows.get(declared[key] as usize);
        caller.apply(
            event,
            (declared.len(), is_oversized),
            &row,
            Some((&attempt, &view)),
            effects,
        )?;
        // A change feed also needs the row that a write replaces.
        if caller.setup.layout.has_change_feed() && !planted!("the-feed-takes-a-put-for-an-insert")
        {
            let unnamed = effects.writes().filter(|&(key, _)| key >= declared.len());
            let keys = unnamed.map(|(key, _)| effects.key(key));
            let fed = keys.filter(|key| caller.setup.layout.feed_of(table_of(key)).is_some());
            fed.for_each(|key| _ = view.get(key));
        }
        Ok(!view.has_missed())
    }

    /// Makes an event's rows ready for its writes, and returns the number of each.
    pub fn prepare_commit(
        &mut self,
        declared: &[u32],
        effects: &Effects,
        rows: &mut Worked,
    ) -> &[u32] {
        self.number_rows(declared, effects, rows);
        for &key in &self.written {
            let bytes = effects.key(key).len() + KEY_OVERHEAD_BYTES;
            rows.prepare_write(self.numbers[key] as usize, bytes);
        }
        &self.numbers
    }

    /// The number of each of an event's rows. Those that it has written in its scopes get one now.
    fn number_rows(&mut self, declared: &[u32], effects: &Effects, rows: &mut Worked) -> &[u32] {
        let Scoped { keys, numbers, written, .. } = self;
        declared.clone_into(numbers);
        written.clear();
        written.extend(effects.writes().map(|(key, _)| key).filter(|&key| key >= declared.len()));
        numbers.resize(written.last().map_or(declared.len(), |last| last + 1), u32::MAX);
        // Numbers decide the order of a return, so they must not depend on that of the puts.
        written.sort_unstable_by_key(|&key| effects.key(key));
        for &key in &*written {
            numbers[key] = keys.find_or_add(effects.key(key), rows) as u32;
        }
        numbers
    }

    /// For each lender, the rows that have been written though it has not lent them.
    pub fn unlent_writes(
        &self,
        rows: &Worked,
        setup: &Setup,
    ) -> Result<Vec<Vec<Unlent>>, Malformed> {
        let mut all = Vec::from_iter(self.asked.iter().map(|_| BTreeMap::new()));
        for number in (self.lent..rows.len()).filter(|&number| rows.is_changed(number)) {
            let key = self.keys.get(number);
            let Unlent { keys, changes } =
                all[self.lender_of(key, setup)?].entry(table_of(key)).or_default();
            keys.put_bytes(key);
            changes.put_count(0);
            changes.put_optional(rows.get(number));
        }
        Ok(all.into_iter().map(|tables| tables.into_values().collect()).collect())
    }

    fn lender_of(&self, key: &[u8], setup: &Setup) -> Result<usize, Malformed> {
        let range = is_stored_key(key).then(|| setup.layout.range_of(key));
        range.and_then(|range| self.lenders[usize::from(range.0)]).ok_or(NOT_LENT)
    }
}

/// Gives `each` a transaction's keys, with whether it may read them.
fn each_key(
    transaction: Transaction,
    mut each: impl FnMut(&[u8], bool) -> Result<(), Malformed>,
) -> Result<(), Malformed> {
    match transaction {
        Transaction::Event(stream, parcel) => {
            let mut parcel = Reader(parcel);
            Origin::read(stream, &mut parcel)?;
            PackedKeys(parcel.0).with_reads().try_for_each(|(key, reads)| each(key, reads))?;
        }
        Transaction::Read(keys) => {
            Reader(keys).list(|it| each(Key::read(it)?.bytes, true))?;
        }
        Transaction::Undeclared(..) | Transaction::DeferredRead => {}
    }
    Ok(())
}

/// The rows at hand, as one attempt at an event sees them.
struct View<'a> {
    setup: &'a Setup,
    scoped: &'a Scoped,
    rows: &'a Worked,
    has_missed: Cell<bool>,
}

impl View<'_> {
    /// The rows in an event's scopes.
    #[cold]
    fn copy_for(&self, event: &Event) -> BTreeMap<Vec<u8>, Vec<u8>> {
        let declared = BTreeSet::from_iter(PackedKeys(event.packed).map(|(key, _)| key));
        let copy = |number| {
            let (key, row) = (self.scoped.keys.get(number), self.rows.get(number)?);
            let is_in_scope = declared.contains(&table_scope(table_of(key))[..])
                || self.setup.application.parent_of(key).is_some_and(|it| declared.contains(it));
            is_in_scope.then(|| (key.to_vec(), row.to_vec()))
        };
        (0..self.rows.len()).filter_map(copy).collect()
    }
}

impl LookUps for View<'_> {
    fn get(&self, key: &[u8]) -> Option<&[u8]> {
        let Scoped { keys, covered, missed, .. } = self.scoped;
        if let Some(number) = keys.find(key).filter(|&number| !self.rows.is_withheld(number)) {
            return self.rows.get(number);
        }
        if covered.end_from(key) == key {
            self.has_missed.set(true);
            missed.borrow_mut().add_key(key);
        }
        None
    }

    fn scan(&self, span: &Span) -> Vec<(&[u8], &[u8])> {
        let Scoped { keys, parents, covered, missed, .. } = self.scoped;
        let mut parents = parents.borrow_mut();
        let numbers = parents.within(span, keys, &self.setup.application);
        let (found, gap) = covered.scan(span, numbers, (keys, self.rows));
        if let Some(gap) = gap {
            self.has_missed.set(true);
            missed.borrow_mut().add_span(gap);
        }
        found
    }

    fn has_missed(&self) -> bool {
        self.has_missed.get()
    }
}
