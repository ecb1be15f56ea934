//! Scouting: once an event has missed a row, running later ones only to learn what they will miss.
//!
//! A scout sees the writes of the scouts before it, and all of those are undone afterwards. So no
//! result depends on anything here, only the number of rounds.
//!
//! A handler that reads in a scope may take a missed row for absent, and then write rows that no serial
//! order could commit. Such rows are *doubtful*. Only those handlers have promised to end on impossible
//! data, so any other event is not scouted while one of its rows is doubtful.
//!
//! Usually only the events that read in a scope are scouted, each until it misses nothing. The others
//! then run just once, but what they write may send a later event elsewhere than its scout went.
//! While such surprises come close together, every event is scouted, over a distance that grows.

use std::collections::{BTreeSet, VecDeque};

use ledgerline_api::Application;
use ledgerline_api::erased::{Effects, MAX_LOOK_UPS, PackedKeys, Rules, Status, quietly, table_of};
use ledgerline_protocol::Limits;
use ledgerline_protocol::codec::Reader;
use ledgerline_protocol::limits::KEY_OVERHEAD_BYTES;

use super::Scoped;
use crate::executor::call::Caller;
use crate::executor::loading::next_rows;
use crate::executor::run_loop::Stretch;
use crate::executor::worked::{Guesses, Worked};
use crate::guard::Unfinished;
use crate::transaction::Transaction;

/// About so many events take as long as a round.
const ROUND_EVENTS: usize = 64;
const LONGEST_DISTANCE: usize = 4096;
/// Enough to follow the longest chain. It bounds the waste on events that keep changing their keys.
const MOST_SCOUTINGS: usize = MAX_LOOK_UPS + 28;

/// Where a transaction is in its slice.
#[derive(Clone, Copy)]
pub(super) struct Turn {
    stretch: u16,
    scoutings: u16,
    offset: u32,
    first_use: u32,
}

impl Turn {
    pub fn new((stretch, offset): (usize, usize), first_use: usize) -> Turn {
        let (stretch, offset) = (stretch as u16, offset as u32);
        Turn { stretch, scoutings: 0, offset, first_use: first_use as u32 }
    }
}

/// Which transactions to scout. They are numbered from the start of the slice.
#[derive(Default)]
pub(super) struct Scouts {
    turns: Vec<Turn>,
    /// Those that are expected to miss, in order.
    expected: VecDeque<usize>,
    /// The last one that the slice has paused for.
    paused_at: Option<usize>,
    /// Before this one, the unexpected are scouted too. It was once so far ahead.
    all_until: usize,
    distance: usize,
    pub are_running: bool,
}

/// The numbers of the guessed rows that may be impossible.
#[derive(Default)]
struct Doubts(BTreeSet<u32>);

impl Doubts {
    /// Whether a packed event with these rows may be scouted.
    fn admit(&self, application: &Application, packed: &[u8], declared: &[u32]) -> bool {
        !declared.iter().any(|row| self.0.contains(row))
            || reads_in_scope(application, packed)
            || PackedKeys(packed).rules() == Rules::First
    }

    /// Notes the writes of an attempt, whose rows have these `numbers`.
    fn note(
        &mut self,
        (application, packed): (&Application, &[u8]),
        (effects, has_missed): (&Effects, bool),
        numbers: &[u32],
    ) {
        let is_applied = effects.outcome().read().is_some_and(|end| end.status == Status::Applied);
        let may_be_misled = has_missed || !self.0.is_empty();
        if has_missed && !is_applied || may_be_misled && reads_in_scope(application, packed) {
            self.0.extend(effects.writes().map(|(key, _)| numbers[key]));
        }
    }
}

/// Whether an event's handler may itself look rows up. A scope of an index alone only serves its upkeep.
fn reads_in_scope(application: &Application, packed: &[u8]) -> bool {
    let is_index = |key| application.tables()[usize::from(table_of(key).0)].index().is_some();
    let mut keys = PackedKeys(packed).with_reads();
    keys.any(|(key, reads)| reads && application.is_scope(key) && !is_index(key))
}

impl Scouts {
    pub fn add(&mut self, turn: Turn, may_miss: bool) {
        self.expected.extend(may_miss.then_some(self.turns.len()));
        self.turns.push(turn);
    }

    /// The slice pauses for this transaction. Returns the one before which all are to be scouted.
    fn pause_at(&mut self, at: usize) -> usize {
        self.expected.drain(..self.expected.partition_point(|&it| it < at));
        let was_expected = self.expected.pop_front_if(|it| *it == at).is_some();
        if self.paused_at.replace(at) == Some(at) || was_expected {
            let within = self.expected.partition_point(|&it| it < self.all_until);
            return within.checked_sub(1).map_or(0, |last| self.expected[last]);
        }
        self.distance = match at < self.all_until + ROUND_EVENTS {
            true => (4 * self.distance).clamp(ROUND_EVENTS, LONGEST_DISTANCE),
            false => 0,
        };
        self.all_until = self.turns.len().min(at + self.distance);
        self.all_until
    }
}

impl Scoped {
    /// Where the rows of the transaction that the slice has paused for are among its uses.
    pub fn resumes_at(&self) -> Option<usize> {
        self.scouts.paused_at.map(|at| self.scouts.turns[at].first_use as usize)
    }

    /// Whether rounds have brought so much that the slice should end rather than pause.
    pub fn is_full(&self, limits: &Limits) -> bool {
        self.fetched_bytes > limits.looked_up_bytes()
    }

    /// Scouts beyond transaction `at`, which has just missed a row and has these `effects`.
    pub fn scout(
        &mut self,
        caller: Caller,
        (stretches, uses): (&[Stretch], &[u32]),
        (at, mut effects): (usize, Effects),
        rows: &mut Worked,
    ) -> Result<(), Unfinished> {
        let (application, limits) = (&*caller.setup.application, &caller.setup.layout.limits);
        let transaction_of = |turn: Turn| {
            let stretch = &stretches[usize::from(turn.stretch)];
            let mut transactions = Reader(&stretch.transactions[turn.offset as usize..]);
            Transaction::read(&mut transactions).map(|transaction| (stretch.lane, transaction))
        };
        let rows_of = |turn: Turn| next_rows(&mut &uses[turn.first_use as usize..]);
        let (mut guesses, known, mut still_expected) = (rows.begin_guesses(), rows.len(), vec![]);
        let (paused, mut doubts) = (self.scouts.turns[at], Doubts::default());
        self.guess(rows_of(paused)?, &effects, (rows, &mut guesses));
        if let (lane, Transaction::Event(stream, parcel)) = transaction_of(paused)? {
            let event = caller.read((lane, stream), parcel)?;
            doubts.note((application, event.packed), (&effects, true), &self.numbers);
        }
        self.scouts.are_running = true;
        let mut all = at + 1..self.scouts.pause_at(at);
        while !self.is_full(limits)
            && !self.missed.get_mut().fills_a_round(limits)
            && rows.bytes_of(&guesses) <= limits.slice_bytes
            && let Some(next) = all.next().or(self.scouts.expected.front().copied())
        {
            let turn = self.scouts.turns[next];
            let declared = rows_of(turn)?;
            if declared.iter().any(|&row| rows.is_withheld(row as usize)) {
                break;
            }
            let expected = self.scouts.expected.pop_front_if(|it| *it == next);
            let (lane, transaction) = transaction_of(turn)?;
            if let Transaction::Read(read) = transaction
                && usize::from(turn.scoutings) < MOST_SCOUTINGS
                && self.search(read, rows, caller.setup)?.is_some_and(|it| it.has_missed)
            {
                self.scouts.turns[next].scoutings += 1;
                still_expected.push(next);
            }
            let turn = &mut self.scouts.turns[next];
            if let Transaction::Event(stream, parcel) = transaction
                && usize::from(turn.scoutings) < MOST_SCOUTINGS
            {
                turn.scoutings += 1;
                let event = caller.read((lane, stream), parcel)?;
                if !doubts.admit(application, event.packed, declared) {
                    still_expected.extend(expected);
                    continue;
                }
                let its_rows = (declared, rows.are_over(declared, limits.transaction_bytes));
                let has_missed =
                    !quietly(|| self.attempt((caller, &event), its_rows, rows, &mut effects))?;
                still_expected.extend(has_missed.then_some(next));
                self.guess(declared, &effects, (rows, &mut guesses));
                doubts.note((application, event.packed), (&effects, has_missed), &self.numbers);
            }
        }
        self.scouts.are_running = false;
        still_expected.into_iter().rev().for_each(|it| self.scouts.expected.push_front(it));
        let added = (known..rows.len()).map(|it| self.keys.get(it).len() + KEY_OVERHEAD_BYTES);
        self.fetched_bytes += added.sum::<usize>();
        rows.undo(guesses);
        Ok(())
    }

    /// Lets later scouts see an event's writes.
    fn guess(
        &mut self,
        declared: &[u32],
        effects: &Effects,
        (rows, guesses): (&mut Worked, &mut Guesses),
    ) {
        let numbers = self.number_rows(declared, effects, rows);
        effects.writes().for_each(|(key, value)| rows.guess(numbers[key] as usize, value, guesses));
    }
}
