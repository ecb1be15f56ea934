//! The hub's run of one epoch: the transactions that share rows, in their serial order.
//!
//! ```text
//! load -> wait for its turn -> carry rows over, apply -> hand the turn on -> finish
//! ```
//!
//! Only the middle step is serial, and a [`Turnstile`] orders it.
//!
//! A run keeps its turn while it asks for rows that were withheld, in a *round*. If it has too many
//! rows or outcomes to hold, it returns what it has and goes on with another [slice](super::slice).
//! Owners answer once the epoch before has settled, so what they give depends on no timing.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use ledgerline_api::erased::{Progress, Slot};
use ledgerline_protocol::codec::{Malformed, Put, Reader};
use ledgerline_protocol::{Epoch, LaneId, Spillable};
use ledgerline_release::Format;

use super::cells::{LateReturn, Mention};
use super::facts::Facts;
use super::look_ups::LookedUp;
use super::opened::Opened;
use super::parts::Fork;
use super::runner::{Outcomes, Runner, SpareFrames};
use super::scoped::Scopes;
use super::slice::{Carried, Kept, Slice};
use super::turnstile::Turnstile;
use super::work::Work;
use super::{Product, calls};
use crate::guard::{Guard, Unfinished};
use crate::owner::rows::LentRange;
use crate::{Setup, jobs};

/// Only for judging how much work the lanes have sent.
const USUAL_BYTES_PER_KEY: usize = 48;

pub(crate) struct Run {
    facts: Facts,
    spares: SpareFrames,
    work: Work,
    slice: Slice,
    /// Each range's, until the turn has shown that the slice need not be loaded again.
    supplies: Vec<Bytes>,
    /// It is here while the run has its turn.
    pub(super) turn: Option<Turnstile>,
    /// The slots that each range has been asked for.
    asked: Vec<Vec<Slot>>,
    /// The size of the rows that rounds have brought for this slice.
    asked_bytes: usize,
    /// Before which transaction it last forgot what it had looked up.
    forgot_at: usize,
    looked_up: LookedUp,
    /// How many rounds and later slices it has had.
    rounds: u32,
}

/// A run whose transactions have all been applied.
pub(crate) struct Applied {
    slice: Arc<Slice>,
    lanes: Vec<(LaneId, Range<usize>)>,
    /// Whether it is finished in two halves. After an epoch with scopes the next run must wait until its rows
    /// are stored, so the thread that has them in its cache returns them at once.
    pub(super) has_halves: bool,
    /// The slices that have left the window. They are freed with it, and not in a turn.
    _needless: Vec<Kept>,
    turnstile: Turnstile,
}

/// What the hub sends at the end of a slice, or to begin a round.
pub(crate) struct Parcels {
    /// Each with whether the lane will get more.
    pub(super) outcomes: Vec<(LaneId, Outcomes, bool)>,
    /// For each range, its late return, and whether that holds anything.
    pub(super) returns: Vec<(Bytes, bool)>,
    /// How many transactions the hub has run in the epoch so far.
    pub(super) ran: usize,
    /// Whether they are only a run's last outcomes, or only its last returns.
    pub(super) is_half: bool,
}

/// Loads an epoch's run, and takes its turn if that has come.
pub(super) fn begin(
    (setup, guard): (&Setup, &dyn Guard),
    (facts, spares): (Facts, SpareFrames),
    (turnstile, ticket): (Turnstile, u64),
    (work, supplies): (Vec<(LaneId, Spillable)>, Vec<Bytes>),
) -> Result<Product, Unfinished> {
    let (mut slice, work) = if facts.has_undeclared {
        let skip = |transaction: Opened, mentions: &mut Reader, _: &Spillable| {
            transaction.each_key(|_| Mention::read(mentions).map(drop))
        };
        let mut work = Work::read(work, skip)?;
        let all = 0..work.len();
        (Slice::cut(setup, Runner::for_hub(setup, facts, &spares), &mut work, all)?, work)
    } else {
        let bytes: usize = work.iter().map(|(_, piece)| piece.len()).sum();
        let is_large = bytes / USUAL_BYTES_PER_KEY >= setup.settings.rows_per_job;
        // A part could come to a held event that lies beyond the end of the slice. The replay would then
        // not give the answers that a run without parts gave before it hung.
        let holds_any = || guard.held_calls().iter().any(|call| call.epoch == facts.epoch);
        let may_part =
            is_large && !facts.may_have_scopes() && turnstile.is_early(ticket) && !holds_any();
        Slice::load((setup, &spares), (facts, may_part), work, &supplies)?
    };
    if turnstile.is_early(ticket) {
        slice.runners.iter_mut().try_for_each(|runner| runner.prepare(guard))?;
        slice.take_carried(turnstile.kept()).fill_all(&mut slice.runners)?;
    }
    let (turn, asked, looked_up) = (None, Vec::new(), LookedUp::new(setup));
    let run = Run {
        facts,
        spares,
        work,
        slice,
        supplies,
        turn,
        asked,
        asked_bytes: 0,
        forgot_at: 0,
        looked_up,
        rounds: 0,
    };
    match turnstile.arrive(ticket, Box::new(run)) {
        Some(run) => run.take_turn(setup, guard),
        None => Ok(Product::Nothing),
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
        let kept = self.turn.as_ref().expect("its turn has come").kept();
        let carrier = self.slice.take_carried(kept);
        // The rest are of epochs that were too large to keep, and have returned them.
        for Carried { slot, .. } in std::mem::take(&mut self.slice.carried) {
            if !planted!("a-row-of-a-sliced-epoch-is-absent") {
                self.slice.note_missing(slot);
            }
        }
        match (self.slice.runners.len(), self.slice.missing_count) {
            (1, _) => {
                carrier.fill_all(&mut self.slice.runners)?;
                self.go_on(&[], setup, guard)
            }
            (_, 0) => {
                let (room_bytes, runners) =
                    (self.room_bytes(setup), std::mem::take(&mut self.slice.runners));
                Ok(Product::Forked(Fork::new(self, (runners, carrier), room_bytes)))
            }
            _ => self.begin_again(setup, guard),
        }
    }

    /// Goes on once its parts have been applied.
    pub(super) fn join(
        mut self: Box<Run>,
        runners: Vec<Runner>,
        setup: &Setup,
        guard: &dyn Guard,
    ) -> Result<Product, Unfinished> {
        let produced_bytes: usize = runners.iter().map(Runner::produced_bytes).sum();
        self.slice.runners = runners;
        if produced_bytes > self.room_bytes(setup) && !planted!("rows-leave-before-the-last-event")
        {
            return self.begin_again(setup, guard);
        }
        Ok(self.end_turn(setup))
    }

    /// Loads its slice again in one part. Rounds and further slices show in the payloads, so they must be
    /// those of a replica that never had parts.
    fn begin_again(
        mut self: Box<Run>,
        setup: &Setup,
        guard: &dyn Guard,
    ) -> Result<Product, Unfinished> {
        self.slice.runners.clear();
        let pieces = std::mem::take(&mut self.work.pieces);
        (self.slice, self.work) =
            Slice::load((setup, &self.spares), (self.facts, false), pieces, &self.supplies)?;
        self.take_turn(setup, guard)
    }

    /// What a slice may produce. Small rows and outcomes take no more than their keys do anyway.
    fn room_bytes(&self, Setup { layout, .. }: &Setup) -> usize {
        if planted!("outcomes-never-end-a-slice") {
            return usize::MAX;
        }
        layout.limits.slice_bytes.max(2 * layout.limits.small_row_bytes * self.slice.keys())
    }

    /// Goes on after a round. There is an answer from each range that was asked, and if look-ups are
    /// [calls], the ranges themselves.
    pub(super) fn resume(
        mut self: Box<Run>,
        (answers, ranges): (&[(usize, Bytes)], &[LentRange]),
        setup: &Setup,
        guard: &dyn Guard,
    ) -> Result<Product, Unfinished> {
        self.rounds += 1;
        if self.looked_up.has_asked() {
            self.looked_up.learn(answers, setup)?;
            return self.go_on(ranges, setup, guard);
        }
        let asked = std::mem::take(&mut self.asked);
        for (range, answer) in answers {
            self.slice.fill(&asked[*range], Reader(Reader(answer).bytes()?))?;
            self.asked_bytes += answer.len();
        }
        self.go_on(ranges, setup, guard)
    }

    fn go_on(
        mut self: Box<Run>,
        ranges: &[LentRange],
        setup: &Setup,
        guard: &dyn Guard,
    ) -> Result<Product, Unfinished> {
        let limits = &setup.layout.limits;
        let room_bytes = self.room_bytes(setup);
        let mut progress = Progress::Done;
        while progress == Progress::Done
            && let Some(until) = self.runnable(setup)?
        {
            let scopes = self.facts.may_have_scopes().then(|| {
                Scopes::new((&self.looked_up, ranges), (&self.facts, self.rounds), setup, guard)
            });
            progress =
                self.slice.runners[0].run((until, room_bytes), scopes.as_ref(), setup, guard)?;
        }
        self.looked_up.check_used();
        let (ran, first) = (self.slice.runners[0].ran(), self.slice.first);
        if first + ran == self.work.len() {
            return Ok(self.end_turn(setup));
        }
        let knows_too_much = self.looked_up.bytes > limits.looked_up_bytes();
        // What a call misses depends on the node's memory. Where a slice ends must not, as it shows in
        // the checkpoint's sum of writes. So the hub forgets the rows that it has fetched, and goes on.
        let makes_calls = calls::are_made(&setup.layout, &self.facts);
        let has_missed = progress == Progress::Missed;
        if makes_calls && has_missed && knows_too_much && first + ran > self.forgot_at {
            (self.looked_up, self.forgot_at) = (LookedUp::new(setup), first + ran);
            return self.go_on(ranges, setup, guard);
        }
        let has_asked_much = self.asked_bytes > limits.slice_bytes;
        let is_full = progress == Progress::Full
            || if makes_calls {
                has_asked_much && !has_missed
            } else {
                has_asked_much || knows_too_much
            };
        let mut outcomes = Vec::new();
        let mut returns = vec![LateReturn::default(); setup.layout.ranges().into()];
        if ran == self.slice.runners[0].len() || is_full && ran > 0 {
            outcomes = self.slice.outcomes(&self.work.lanes, setup);
            returns = self.slice.returns(setup);
            let mut runner = Runner::for_hub(setup, self.facts, &self.spares);
            if !(planted!("the-hub-forgets-its-reads") && setup.node.replica > 0) {
                runner.read_bytes = self.slice.runners[0].read_bytes;
            }
            let next = first + ran..self.work.len().min(first + 3 * ran + 8);
            (self.slice, self.asked_bytes) = (Slice::cut(setup, runner, &mut self.work, next)?, 0);
            if !planted!("a-page-outlives-its-slice") {
                self.looked_up = LookedUp::new(setup);
            }
            progress = Progress::Done;
        }
        // What it asks for shows in the payloads, but a lone node has nobody to agree with.
        let takes_turns = makes_calls || self.facts.format >= Format::NINTH;
        match progress {
            Progress::Missed => self.looked_up.ask(&mut returns, takes_turns, setup),
            _ => self.ask(&mut returns, setup)?,
        }
        let parcels = Parcels::new(outcomes, returns, first + ran);
        Ok(Product::Paused(self, parcels))
    }

    /// Up to which of the slice's transactions it can run now. `None` if not even the next.
    fn runnable(&mut self, setup: &Setup) -> Result<Option<usize>, Malformed> {
        let (slice, next) = (&self.slice, self.slice.runners[0].ran());
        let most = if planted!("a-withheld-row-is-absent") { 2 } else { usize::MAX };
        let lacks_rows =
            |&it: &usize| slice.slots_of(it).iter().take(most).any(|&it| slice.is_missing(it));
        let all = next..if slice.missing_count > 0 { slice.runners[0].len() } else { next };
        let until = all.into_iter().find(lacks_rows).unwrap_or(slice.runners[0].len());
        if until > next || next == slice.runners[0].len() {
            return Ok((until > next).then_some(until));
        }
        if !self.lacks(next, setup)?.is_empty() {
            return Ok(None);
        }
        self.slice.runners[0].give_up_rows();
        Ok(Some(next + 1))
    }

    /// Whether one of the slice's transactions need not wait for its missing rows: an event whose rows at
    /// hand get it rejected already, or a read of several rows that has no room anyway.
    fn is_hopeless(&self, transaction: usize, opened: Opened, setup: &Setup) -> bool {
        let (runner, slots) = (&self.slice.runners[0], self.slice.slots_of(transaction));
        let bytes = |&slot: &Slot| runner.frame().value(slot).map_or(0, <[u8]>::len);
        match opened {
            // Earlier transactions may yet shrink the rows of a later one.
            Opened::Event(..) if transaction != runner.ran() => false,
            Opened::Event(..) => {
                let own = slots.iter().map(bytes).sum();
                let size =
                    if planted!("a-size-depends-on-neighbours") { runner.lent_bytes } else { own };
                size > setup.layout.limits.transaction_bytes
            }
            _ => slots.len() > 1 && runner.defers_reads(),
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
        let (limits, next) = (&setup.layout.limits, self.slice.runners[0].ran());
        let end = if self.asked_bytes > limits.slice_bytes {
            next + 1
        } else {
            self.slice.runners[0].len()
        };
        let mut is_asked = vec![false; self.slice.runners[0].frame().slots()];
        let (mut asked, mut count) = (vec![Vec::new(); returns.len()], 0);
        let slice = &self.slice;
        let lacks_rows =
            |&one: &usize| slice.slots_of(one).iter().any(|&slot| slice.is_missing(slot));
        for transaction in (next..end).filter(lacks_rows) {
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
        let Run { facts, work, slice, turn, .. } = *self;
        let slice = Arc::new(slice);
        let kept = slice.is_kept(setup).then(|| slice.clone());
        let window_start = facts.epoch.next().minus(setup.layout.lent_epochs.into());
        let turnstile = turn.expect("it has had its turn");
        let (_needless, next) = turnstile.leave(kept, window_start);
        let has_halves = facts.may_have_scopes() && facts.keys >= setup.settings.rows_per_job;
        let applied = Applied { slice, lanes: work.lanes, has_halves, _needless, turnstile };
        match next.is_some() || has_halves {
            true => Product::Applied(applied, next),
            false => Product::Finished(applied.finish(setup)),
        }
    }
}

impl Applied {
    /// Makes its outcomes, and its returns unless it has halves.
    pub(super) fn finish(self, setup: &Setup) -> Parcels {
        let outcomes = self.slice.outcomes(&self.lanes, setup);
        let returns = if self.has_halves { Vec::new() } else { self.slice.returns(setup) };
        let ran = self.slice.first + self.slice.ran();
        self.turnstile.make_room(&self.slice, setup);
        Parcels { is_half: self.has_halves, ..Parcels::new(outcomes, returns, ran) }
    }

    /// The job that makes the other half, and its epoch.
    pub(super) fn returning(&self) -> (Epoch, jobs::Work) {
        let slice = self.slice.clone();
        let epoch = slice.facts.epoch;
        let work: jobs::Work = Box::new(move |setup, _| {
            let parcels = Parcels::new(Vec::new(), slice.returns(setup), slice.first + slice.ran());
            Ok(Product::Finished(Parcels { is_half: true, ..parcels }).into())
        });
        (epoch, work)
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
        Parcels { outcomes, returns: returns.into_iter().map(piece).collect(), ran, is_half: false }
    }
}
