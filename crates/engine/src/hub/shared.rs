//! The hub's run of one epoch: the transactions that share rows, in their serial order.
//!
//! ```text
//! load -> wait for its turn -> carry rows over, apply -> hand the turn on -> finish
//! ```
//!
//! Only the middle step is serial. No thread waits for a turn: a run that is early is left at the
//! [`Turnstile`], and the thread that ends the turn before it goes straight on with it.
//!
//! A run keeps its turn while it asks for rows that were withheld, in a *round*. If it has too many
//! rows or outcomes to hold, it returns what it has and goes on with another [slice](super::slice).
//! Owners answer once the epoch before has settled, so what they give depends on no timing.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use ledgerline_api::erased::{Progress, Slot};
use ledgerline_protocol::codec::{Malformed, Put, Reader};
use ledgerline_protocol::{Epoch, LaneId};

use super::Product;
use super::cells::{LateReturn, Mention};
use super::facts::Facts;
use super::look_ups::LookedUp;
use super::runner::{Opened, Outcomes, Runner, SpareFrames};
use super::slice::{Carried, Slice, Work};
use crate::Setup;
use crate::guard::{Guard, Unfinished};

/// The slices of the window's epochs that had only one, oldest first.
type Kept = VecDeque<Arc<Slice>>;

/// Lets runs take their turns in order, on whichever threads they come.
#[derive(Clone)]
pub(super) struct Turnstile(Arc<Mutex<Turns>>);

struct Turns {
    next_ticket: u64,
    /// `None` while a run has its turn.
    kept: Option<Kept>,
    early: BTreeMap<u64, Box<Run>>,
}

impl Default for Turnstile {
    fn default() -> Turnstile {
        let turns = Turns { next_ticket: 0, kept: Some(Kept::new()), early: BTreeMap::new() };
        Turnstile(Arc::new(Mutex::new(turns)))
    }
}

impl Turnstile {
    fn lock(&self) -> MutexGuard<'_, Turns> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns the run if its turn has come.
    fn arrive(&self, ticket: u64, run: Box<Run>) -> Option<Box<Run>> {
        let mut turns = self.lock();
        turns.early.insert(ticket, run);
        turns.admit(self)
    }

    /// Ends a turn, and returns the next run if that is here.
    fn leave(&self, kept: Kept) -> Option<Box<Run>> {
        let mut turns = self.lock();
        turns.kept = Some(kept);
        turns.admit(self)
    }
}

impl Turns {
    fn admit(&mut self, turnstile: &Turnstile) -> Option<Box<Run>> {
        let is_next = |ticket| ticket == self.next_ticket || planted!("the-hub-runs-out-of-turn");
        let first = self.early.first_entry().filter(|it| self.kept.is_some() && is_next(*it.key()));
        let mut run = first?.remove();
        run.turn = self.kept.take().map(|kept| (turnstile.clone(), kept));
        self.next_ticket += 1;
        Some(run)
    }
}

pub(crate) struct Run {
    facts: Facts,
    spares: SpareFrames,
    work: Work,
    slice: Slice,
    /// The slots to fill from earlier epochs, until its turn has come.
    carried: Vec<Carried>,
    turn: Option<(Turnstile, Kept)>,
    /// The slots that each range has been asked for.
    asked: Vec<Vec<Slot>>,
    /// The size of the rows that rounds have brought for this slice.
    asked_bytes: usize,
    looked_up: LookedUp,
    /// How many rounds and later slices it has had.
    rounds: u32,
}

/// A run whose transactions have all been applied.
pub(crate) struct Applied {
    slice: Arc<Slice>,
    lanes: Vec<(LaneId, std::ops::Range<usize>)>,
}

/// What the hub sends at the end of a slice, or to begin a round.
pub(crate) struct Parcels {
    /// Each with whether the lane will get more.
    pub(super) outcomes: Vec<(LaneId, Outcomes, bool)>,
    /// For each range, its late return, and whether that holds anything.
    pub(super) returns: Vec<(Bytes, bool)>,
    /// How many transactions the hub has run in the epoch so far.
    pub(super) ran: usize,
}

/// Loads an epoch's run, and takes its turn if that has come.
pub(super) fn begin(
    (setup, guard): (&Setup, &dyn Guard),
    (facts, spares): (Facts, SpareFrames),
    (turnstile, ticket): (Turnstile, u64),
    (work, supplies): (Vec<(LaneId, Bytes)>, Vec<Bytes>),
) -> Result<Product, Unfinished> {
    let runner = Runner::new(setup, facts, &spares);
    let (mut slice, work, carried) = if facts.has_undeclared {
        let skip =
            |it: Opened, mentions: &mut Reader| it.each_key(|_| Mention::read(mentions).map(drop));
        let mut work = Work::read(work, skip)?;
        let all = 0..work.len();
        (Slice::cut(setup, runner, &mut work, all)?, work, Vec::new())
    } else {
        Slice::load(setup, runner, work, &supplies)?
    };
    if turnstile.lock().next_ticket < ticket {
        slice.runner.prepare(guard)?;
    }
    let (turn, asked, looked_up) = (None, Vec::new(), LookedUp::new(setup));
    let run = Run {
        facts,
        spares,
        work,
        slice,
        carried,
        turn,
        asked,
        asked_bytes: 0,
        looked_up,
        rounds: 0,
    };
    match turnstile.arrive(ticket, Box::new(run)) {
        Some(run) => run.take_turn(setup, guard),
        None => Ok(Product::Queued),
    }
}

impl Run {
    pub(super) fn epoch(&self) -> Epoch {
        self.facts.epoch
    }

    pub(super) fn take_turn(
        mut self: Box<Run>,
        setup: &Setup,
        guard: &dyn Guard,
    ) -> Result<Product, Unfinished> {
        let (_, kept) = self.turn.as_mut().expect("its turn has come");
        while kept.pop_front_if(|it| it.runner.facts.epoch <= self.facts.lent_after).is_some() {}
        let mut by_age = [None; 1 << u8::BITS];
        for slice in &*kept {
            by_age[(self.facts.epoch.0 - slice.runner.facts.epoch.0) as usize] = Some(&**slice);
        }
        for Carried { slot, epochs_ago, range, cell } in std::mem::take(&mut self.carried) {
            match by_age[usize::from(epochs_ago)] {
                Some(earlier) => self.slice.runner.set_row(slot, earlier.row_of(range, cell)?),
                None if planted!("a-row-of-a-sliced-epoch-is-absent") => {}
                None => self.slice.note_missing(slot),
            }
        }
        self.go_on(setup, guard)
    }

    /// Goes on after a round. There is an answer from each range that was asked.
    pub(super) fn resume(
        mut self: Box<Run>,
        answers: &[(usize, Bytes)],
        setup: &Setup,
        guard: &dyn Guard,
    ) -> Result<Product, Unfinished> {
        self.rounds += 1;
        if self.looked_up.has_asked() {
            self.looked_up.learn(answers, setup)?;
            return self.go_on(setup, guard);
        }
        let asked = std::mem::take(&mut self.asked);
        for (range, answer) in answers {
            let (mut reader, mut slots) = (Reader(Reader(answer).bytes()?), asked[*range].iter());
            while !reader.is_empty() {
                let slot = slots.next().ok_or(Malformed("the hub was given too many rows"))?;
                self.slice.fill(*slot, reader.optional()?);
            }
            self.asked_bytes += answer.len();
        }
        self.go_on(setup, guard)
    }

    fn go_on(mut self: Box<Run>, setup: &Setup, guard: &dyn Guard) -> Result<Product, Unfinished> {
        let limits = &setup.layout.limits;
        // Small rows and outcomes take no more than their keys do anyway.
        let room_bytes = limits.slice_bytes.max(2 * limits.small_row_bytes * self.slice.keys());
        let mut progress = Progress::Done;
        while progress == Progress::Done
            && let Some(until) = self.runnable(setup)?
        {
            let has_scopes = self.facts.has_undeclared || !self.facts.scoped.is_empty();
            let scopes = has_scopes.then_some((&self.looked_up, self.rounds));
            progress = self.slice.runner.run((until, room_bytes), scopes, setup, guard)?;
        }
        let (ran, first) = (self.slice.runner.ran(), self.slice.first);
        if first + ran == self.work.len() {
            return Ok(self.end_turn(setup));
        }
        let is_full = progress == Progress::Full
            || self.asked_bytes > limits.slice_bytes
            || self.looked_up.bytes > limits.looked_up_bytes();
        let mut outcomes = Vec::new();
        let mut returns = vec![LateReturn::default(); setup.layout.ranges().into()];
        if ran == self.slice.runner.len() || is_full && ran > 0 {
            outcomes = outcomes_of(&self.slice, &self.work.lanes, setup);
            returns = self.slice.returns(setup);
            let mut runner = Runner::new(setup, self.facts, &self.spares);
            runner.read_bytes = self.slice.runner.read_bytes;
            let next = first + ran..self.work.len().min(first + 3 * ran + 8);
            (self.slice, self.asked_bytes) = (Slice::cut(setup, runner, &mut self.work, next)?, 0);
            (self.looked_up, progress) = (LookedUp::new(setup), Progress::Done);
        }
        match progress {
            Progress::Missed => self.looked_up.ask(&mut returns, setup),
            _ => self.ask(&mut returns, setup)?,
        }
        let parcels = Parcels::new(outcomes, returns, first + ran);
        Ok(Product::Paused(self, parcels))
    }

    /// Up to which of the slice's transactions it can run now. `None` if not even the next.
    fn runnable(&mut self, setup: &Setup) -> Result<Option<usize>, Malformed> {
        let (slice, next) = (&self.slice, self.slice.runner.ran());
        let lacks_rows = |&it: &usize| slice.slots_of(it).iter().any(|&it| slice.is_missing(it));
        let all = next..if slice.missing_count > 0 { slice.runner.len() } else { next };
        let until = all.into_iter().find(lacks_rows).unwrap_or(slice.runner.len());
        if until > next || next == slice.runner.len() {
            return Ok((until > next).then_some(until));
        }
        if !self.lacks(next, setup)?.is_empty() {
            return Ok(None);
        }
        self.slice.runner.give_up_rows();
        Ok(Some(next + 1))
    }

    /// Whether one of the slice's transactions need not wait for its missing rows: an event whose rows at
    /// hand get it rejected already, or a read of several rows that has no room anyway.
    fn is_hopeless(&self, transaction: usize, opened: Opened, setup: &Setup) -> bool {
        let (runner, slots) = (&self.slice.runner, self.slice.slots_of(transaction));
        let bytes = |&slot: &Slot| runner.frame().value(slot).map_or(0, <[u8]>::len);
        match opened {
            // Earlier transactions may yet shrink the rows of a later one.
            Opened::Event(..) => {
                transaction == runner.ran()
                    && slots.iter().map(bytes).sum::<usize>()
                        > setup.layout.limits.transaction_bytes
            }
            _ => slots.len() > 1 && runner.defers_reads(setup),
        }
    }

    /// The missing rows that one of the slice's transactions needs, with their keys.
    fn lacks(&self, transaction: usize, setup: &Setup) -> Result<Vec<(Slot, &[u8])>, Malformed> {
        let (mut slots, mut lacks) = (self.slice.slots_of(transaction).iter(), Vec::new());
        let opened = self.slice.open(transaction, &self.work)?;
        let (application, is_hopeless) =
            (&setup.application, self.is_hopeless(transaction, opened, setup));
        opened.each_key(|key| {
            let slot = *slots.next().expect("each key has a slot");
            // Rejecting an event takes the rows of its id's outcome and of its timer.
            let is_needed = !is_hopeless
                || matches!(opened, Opened::Event(..))
                    && (application.is_outcome(key) || application.stream_of_timer(key).is_some());
            lacks.extend((is_needed && self.slice.is_missing(slot)).then_some((slot, key)));
            Ok(())
        })?;
        Ok(lacks)
    }

    /// Asks for the missing rows in the order of their use. Once it has many, it asks only for those of
    /// the next transaction.
    fn ask(&mut self, returns: &mut [LateReturn<Vec<u8>>], setup: &Setup) -> Result<(), Malformed> {
        let (limits, next) = (&setup.layout.limits, self.slice.runner.ran());
        let end =
            if self.asked_bytes > limits.slice_bytes { next + 1 } else { self.slice.runner.len() };
        let mut is_asked = vec![false; self.slice.runner.frame().slots()];
        let (mut asked, mut count) = (vec![Vec::new(); returns.len()], 0);
        for transaction in next..end {
            for (slot, key) in self.lacks(transaction, setup)? {
                if !std::mem::replace(&mut is_asked[slot.0 as usize], true) {
                    let range = usize::from(setup.layout.range_of(key).0);
                    returns[range].asked.put_bytes(key);
                    asked[range].push(slot);
                    count += 1;
                }
            }
        }
        for (late, slots) in returns.iter_mut().zip(&asked) {
            late.most_bytes = limits.loan_bytes(slots.len(), count, asked.len());
        }
        self.asked = asked;
        Ok(())
    }

    fn end_turn(self: Box<Run>, setup: &Setup) -> Product {
        let Run { work, slice, turn, .. } = *self;
        let (turnstile, mut kept) = turn.expect("it has had its turn");
        let applied = Applied { slice: Arc::new(slice), lanes: work.lanes };
        if applied.slice.has_all_cells() {
            kept.push_back(applied.slice.clone());
        }
        match turnstile.leave(kept) {
            Some(next) => Product::Applied(applied, Some(next)),
            None => Product::Finished(applied.finish(setup)),
        }
    }
}

impl Applied {
    pub(super) fn finish(self, setup: &Setup) -> Parcels {
        let outcomes = outcomes_of(&self.slice, &self.lanes, setup);
        Parcels::new(
            outcomes,
            self.slice.returns(setup),
            self.slice.first + self.slice.runner.ran(),
        )
    }
}

impl Parcels {
    pub(super) fn new(
        outcomes: Vec<(LaneId, Outcomes, bool)>,
        returns: Vec<LateReturn<Vec<u8>>>,
        ran: usize,
    ) -> Parcels {
        let piece = |late: LateReturn<Vec<u8>>| {
            let holds_any = !late.is_empty();
            (late.into_piece().into(), holds_any)
        };
        Parcels { outcomes, returns: returns.into_iter().map(piece).collect(), ran }
    }
}

/// The outcomes of a slice's transactions that have run, by lane.
fn outcomes_of(
    slice: &Slice,
    lanes: &[(LaneId, std::ops::Range<usize>)],
    setup: &Setup,
) -> Vec<(LaneId, Outcomes, bool)> {
    let (first, end) = (slice.first, slice.first + slice.runner.ran());
    let lanes = lanes.iter().filter(|(_, own)| own.start < end && own.end > first);
    let of_lane = |(lane, own): &(LaneId, std::ops::Range<usize>)| {
        let ran = own.start.max(first) - first..own.end.min(end) - first;
        (*lane, slice.runner.outcomes(ran, setup), own.end > end)
    };
    lanes.map(of_lane).collect()
}
