//! Running one large group on several cores, with exactly the result of a serial run.
//!
//! A [schedule](crate::executor::schedule) deals the transactions out to a few *tracks*, and there is a job
//! for each. A track runs until it needs a row that another has yet to hand over. Its job then
//! spins for a moment, but never depends on that: any job can run any track that is free, and a job
//! that has waited in vain ends, unless it is the last. The job that finishes the last track joins
//! their rows and outcomes.
//!
//! Nodes differ in their cores, and compare their payloads. So tracks give up if a serial run might
//! have ended its slice or deferred a read, and the slice then runs serially. They also do once a
//! track has handed over more than a slice holds.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Release};
use std::sync::{Arc, Mutex, OnceLock};

use bytes::Bytes;
use ledgerline_protocol::Epoch;
use ledgerline_protocol::codec::{Malformed, Put, Reader};

use crate::Setup;
use crate::executor::hand_over::HandOver;
use crate::executor::run_loop::{Borrowing, Caller, Ran, Runner, Stretch};
use crate::executor::schedule::{Schedule, Source, Step};
use crate::executor::slices::{Executed, Slices};
use crate::executor::worked::Worked;
use crate::guard::{Guard, Unfinished};
use crate::owner::lending::Lent;
use crate::planner::plan::Work;
use crate::transaction::Transaction;

/// After so many tries in vain, which take some tens of nanoseconds each, a job looks at another
/// track. That one's job may have lost its core.
const TRIES_AT_ONE_TRACK: u32 = 1 << 10;
/// After so many, it leaves the work to the other jobs.
const MOST_TRIES: u32 = 1 << 14;

/// The schedule of one executor's epoch. Whichever job needs it first makes it.
pub(crate) struct Deal {
    uses: Bytes,
    pub tracks: usize,
    schedule: OnceLock<Option<Schedule>>,
}

impl Deal {
    /// `None` unless this executor is the one that its epoch would wait for.
    pub fn of(work: &Work, largest_group: u32, setup: &Setup) -> Option<Arc<Deal>> {
        // Both numbers are a peer's word.
        let count: u64 = work.lanes.iter().map(|&(_, count)| u64::from(count)).sum();
        let tracks = setup.threads.tracks;
        let is_worthwhile = tracks > 1
            && largest_group >= setup.layout.least_group_on_tracks()
            && (largest_group.into()..2 * u64::from(largest_group)).contains(&count);
        let uses = work.uses.clone().filter(|_| is_worthwhile)?;
        Some(Arc::new(Deal { uses, tracks, schedule: OnceLock::new() }))
    }

    pub fn make(&self, setup: &Setup) {
        self.schedule(setup);
    }

    fn schedule(&self, setup: &Setup) -> Option<&Schedule> {
        let make = || Schedule::new(&self.uses, self.tracks, setup.threads.hand_over_delay);
        self.schedule.get_or_init(make).as_ref()
    }
}

/// What the jobs of one executor's first slice share.
pub(crate) struct Tracks {
    epoch: Epoch,
    calendar: ledgerline_api::erased::CalendarTime,
    deal: Arc<Deal>,
    borrowing: Borrowing,
    stretches: Vec<Stretch>,
    /// The job that takes this makes the slice's payloads.
    slices: Mutex<Option<Box<Slices>>>,
    run: OnceLock<Option<Run>>,
}

struct Run {
    /// The rows as they were lent.
    lent: Worked,
    tracks: Vec<Apart<Mutex<Track>>>,
    hand_overs: Vec<HandOver>,
    jobs: AtomicUsize,
    /// How many tracks have transactions left. A track that fails sets it to zero.
    unfinished: AtomicUsize,
}

/// Shares no cache line with its neighbours.
#[repr(align(128))]
struct Apart<T>(T);

#[derive(Default)]
struct Track {
    runner: Runner,
    /// How many transactions of all tracks it has passed, and how many of its own steps.
    passed: usize,
    steps: usize,
    /// The stretch that it is in, and how many transactions and bytes of that it has passed.
    place: (usize, u32, usize),
    /// Whether it has come to a call that is held, or has given up.
    has_failed: bool,
    outcomes: Vec<u8>,
    /// Its part of each stretch's [weight](Ran::weight).
    weights: Vec<usize>,
    /// Likewise of their [writes](Ran::writes).
    writes: Vec<u128>,
    /// What the rows that it has handed over take. They stay until all tracks end.
    given_bytes: usize,
}

/// Why the tracks cannot finish.
enum Failure {
    /// The slice must run serially.
    GivenUp,
    Held,
}

impl From<Unfinished> for Failure {
    fn from(error: Unfinished) -> Failure {
        match error {
            Unfinished::Held => Failure::Held,
            Unfinished::Malformed(_) => Failure::GivenUp,
        }
    }
}

impl From<Malformed> for Failure {
    fn from(_: Malformed) -> Failure {
        Failure::GivenUp
    }
}

impl Tracks {
    pub fn new(epoch: Epoch, deal: Arc<Deal>, slices: Box<Slices>, borrowing: Borrowing) -> Tracks {
        let stretches = slices.next_stretches().to_vec();
        let calendar = slices.calendar;
        let (slices, run) = (Mutex::new(Some(slices)), OnceLock::new());
        Tracks { epoch, calendar, deal, borrowing, stretches, slices, run }
    }

    /// One job's work, which begins at the track `home`. Exactly one of the jobs has a product.
    pub fn work(
        &self,
        home: usize,
        (setup, guard): (&Setup, &dyn Guard),
    ) -> Result<Option<Executed>, Unfinished> {
        let caller = Caller { setup, guard, epoch: self.epoch, calendar: self.calendar };
        let joined = self.deal.schedule(setup).ok_or(Failure::GivenUp).and_then(|schedule| {
            let run = self.run.get_or_init(|| self.start(schedule, setup));
            let run = run.as_ref().ok_or(Failure::GivenUp)?;
            let is_last = self.take_turns(home, run, schedule, caller);
            if matches!(is_last, Err(Failure::Held)) {
                self.run_what_is_not_held(run, schedule, caller)?;
            }
            is_last?.then(|| self.join(run, schedule, setup)).transpose()
        });
        let joined = match joined {
            Ok(None) => return Ok(None),
            Err(Failure::Held) => return Err(Unfinished::Held),
            Err(Failure::GivenUp) => None,
            Ok(joined) => joined,
        };
        let slices = self.slices.lock().expect("nothing panics with it").take();
        let finish = |slices: Box<Slices>| match joined {
            Some((worked, all_ran)) => {
                self.borrowing.check(&self.stretches);
                Ok(Executed { is_from_tracks: true, ..slices.hand_on(setup, worked, all_ran)? })
            }
            None => slices.run((setup, guard), &self.borrowing),
        };
        slices.map(finish).transpose()
    }

    /// Reads the loans. `None` if they are large, or a row is withheld.
    fn start(&self, schedule: &Schedule, setup: &Setup) -> Option<Run> {
        let bytes = self.borrowing.bytes();
        if bytes > setup.layout.limits.slice_bytes / 2 {
            return None;
        }
        let mut lenders = self.borrowing.readers().ok()?;
        let mut lent = Worked::new(self.borrowing.lenders(), schedule.rows.len(), bytes);
        for lender in schedule.rows.iter().map(|row| row.lender as usize) {
            match lenders.get_mut(lender)?.next_row().ok()? {
                Lent::Withheld => return None,
                row => lent.add(lender, row),
            };
        }
        let event_bytes: usize = self.stretches.iter().map(|it| it.transactions.len()).sum();
        let track = |steps: &Vec<Step>| {
            let rows = Worked::new([].into_iter(), steps.len(), 2 * bytes);
            let outcomes = Vec::with_capacity(event_bytes / 2);
            let (runner, weights) = (Runner::new(rows), vec![0; self.stretches.len()]);
            let writes = vec![0; self.stretches.len()];
            Apart(Mutex::new(Track { runner, outcomes, weights, writes, ..Track::default() }))
        };
        Some(Run {
            lent,
            tracks: schedule.steps.iter().map(track).collect(),
            hand_overs: (0..schedule.hand_overs).map(|_| HandOver::default()).collect(),
            jobs: AtomicUsize::new(0),
            unfinished: AtomicUsize::new(schedule.steps.len()),
        })
    }

    /// Runs tracks for as long as that is of use, and says whether it finished the last.
    fn take_turns(
        &self,
        mut at: usize,
        run: &Run,
        schedule: &Schedule,
        caller: Caller,
    ) -> Result<bool, Failure> {
        let Run { jobs, unfinished, .. } = run;
        let count_down = |count: &AtomicUsize, least: usize| {
            count.fetch_update(AcqRel, Acquire, |count| (count > least).then(|| count - 1))
        };
        jobs.fetch_add(1, AcqRel);
        let mut tries = 0;
        loop {
            let track = run.tracks[at].0.try_lock().ok();
            // This is read under the lock, so that nobody goes on with a track that has failed.
            let (mut left, mut is_waiting) = (unfinished.load(Acquire), false);
            if left == 0 {
                return Ok(false);
            }
            if let Some(mut track) = track.filter(|it| it.place.0 < self.stretches.len()) {
                let steps = track.steps;
                let advanced = track.advance(at, &self.stretches, (run, schedule), caller);
                track.has_failed = advanced.is_err();
                is_waiting = !advanced.inspect_err(|_| unfinished.store(0, Release))?;
                if !is_waiting {
                    match count_down(unfinished, 0) {
                        Ok(before @ 2..) => left = before - 1,
                        before => return Ok(before == Ok(1)),
                    }
                }
                tries = if track.steps == steps { tries } else { 0 };
            }
            tries += 1;
            // A job that is not needed ends, but never the last.
            let needed = if tries > MOST_TRIES { 1 } else { left };
            if (!is_waiting || tries > MOST_TRIES) && count_down(jobs, needed).is_ok() {
                return Ok(false);
            }
            if !is_waiting || jobs.load(Acquire) < left || tries % TRIES_AT_ONE_TRACK == 0 {
                at = (at + 1) % run.tracks.len();
            }
            std::hint::spin_loop();
        }
    }

    /// Runs each track until it comes to a held call, or waits for one. Nothing comes of that. But
    /// several tracks can hang at once, and each event can be judged only if a replay comes to it.
    ///
    /// Gives up as tracks always do, since a serial run may have answered the slices before the call.
    #[cold]
    fn run_what_is_not_held(
        &self,
        run: &Run,
        schedule: &Schedule,
        caller: Caller,
    ) -> Result<(), Failure> {
        let (mut before, mut outcome) = (None, Ok(()));
        loop {
            let mut passed = 0;
            for (at, track) in run.tracks.iter().enumerate() {
                let Ok(mut track) = track.0.lock() else { continue };
                if !track.has_failed {
                    let advanced = track.advance(at, &self.stretches, (run, schedule), caller);
                    track.has_failed = advanced.is_err();
                    if matches!(advanced, Err(Failure::GivenUp)) {
                        outcome = Err(Failure::GivenUp);
                    }
                }
                passed += track.passed;
            }
            if before.replace(passed) == Some(passed) {
                let tracks: Vec<_> = run.tracks.iter().flat_map(|it| it.0.lock()).collect();
                return outcome.and(check_room(tracks.iter().map(|track| &**track), caller.setup));
            }
        }
    }

    /// Puts the tracks' rows and outcomes together as a serial run would have left them.
    fn join(
        &self,
        run: &Run,
        schedule: &Schedule,
        setup: &Setup,
    ) -> Result<(Worked, Vec<Ran>), Failure> {
        let tracks: Vec<_> = run.tracks.iter().map(|it| it.0.lock().expect("it ran")).collect();
        if !planted!("tracks-outgrow-a-slice") {
            check_room(tracks.iter().map(|track| &**track), setup)?;
        }
        let mut worked = run.lent.clone();
        for (number, row) in schedule.rows.iter().enumerate() {
            let Some(track) = row.writer.map(|(track, _)| usize::from(track)) else { continue };
            let (rows, copy) = (&tracks[track].runner.rows, row.copies[track] as usize);
            if rows.is_changed(copy) {
                worked.set(number, rows.get(copy));
            }
        }
        let mut outcomes: Vec<_> = tracks.iter().map(|track| Reader(&track.outcomes)).collect();
        let (mut transactions, mut all_ran) = (schedule.transactions.iter(), Vec::new());
        for (index, stretch) in self.stretches.iter().enumerate() {
            let weight = tracks.iter().map(|track| track.weights[index]).sum();
            let writes = tracks.iter().map(|track| track.writes[index]).fold(0, u128::wrapping_add);
            let room = Vec::with_capacity(stretch.transactions.len());
            let mut ran = Ran { count: stretch.count, outcomes: room, weight, writes };
            for &(track, _) in transactions.by_ref().take(stretch.count as usize) {
                ran.outcomes.put_bytes(outcomes[usize::from(track)].bytes()?);
            }
            all_ran.push(ran);
        }
        Ok((worked, all_ran))
    }
}

/// Fails unless a serial run is sure to have had room for all that these tracks hold.
#[inline]
fn check_room<'a>(tracks: impl Iterator<Item = &'a Track>, setup: &Setup) -> Result<(), Failure> {
    let (bytes, read_bytes) = tracks.fold((0, 0), |(bytes, read_bytes), track| {
        (bytes + track.bytes(), read_bytes + track.runner.read_bytes)
    });
    let limits = &setup.layout.limits;
    let has_room = bytes <= limits.slice_bytes && read_bytes < limits.read_bytes;
    if has_room { Ok(()) } else { Err(Failure::GivenUp) }
}

impl Track {
    #[inline]
    fn bytes(&self) -> usize {
        self.runner.rows.bytes() + self.outcomes.len()
    }

    /// Runs until it lacks a row, and says whether it came to its end instead.
    fn advance(
        &mut self,
        this: usize,
        stretches: &[Stretch],
        (run, schedule): (&Run, &Schedule),
        caller: Caller,
    ) -> Result<bool, Failure> {
        while let Some(stretch) = stretches.get(self.place.0) {
            let (index, count, bytes) = self.place;
            if count == stretch.count {
                self.place = (index + 1, 0, 0);
                continue;
            }
            let &(track, keys) = schedule.transactions.get(self.passed).ok_or(Failure::GivenUp)?;
            let mut rest = Reader(&stretch.transactions[bytes..]);
            let transaction = Transaction::read(&mut rest)?;
            if usize::from(track) == this {
                let steps = &schedule.steps[this][self.steps..][..keys as usize];
                if !steps.iter().all(|step| run.has_row_for(step)) {
                    return Ok(false);
                }
                let first_bytes = self.find_rows(steps, run);
                let before = self.bytes();
                self.runner.run(caller, (stretch.lane, transaction), true, &mut self.outcomes)?;
                if matches!(transaction, Transaction::Event(..)) {
                    self.weights[index] += first_bytes + self.bytes() - before;
                }
                let writes = std::mem::take(&mut self.runner.writes);
                self.writes[index] = self.writes[index].wrapping_add(writes);
                check_room([&*self].into_iter(), caller.setup)?;
                self.hand_over(steps, run);
                if self.given_bytes > caller.setup.layout.limits.slice_bytes {
                    return Err(Failure::GivenUp);
                }
                self.steps += steps.len();
            }
            self.place = (index, count + 1, stretch.transactions.len() - rest.0.len());
            self.passed += 1;
        }
        Ok(true)
    }

    /// Gets a transaction's rows ready, and returns the size of those that no earlier one uses.
    #[inline]
    fn find_rows(&mut self, steps: &[Step], run: &Run) -> usize {
        let (Runner { rows, declared, .. }, mut first_bytes) = (&mut self.runner, 0);
        declared.clear();
        declared.extend(steps.iter().map(|step| match step.source {
            Source::Copy(number) => number as usize,
            Source::Lent { row, is_first } => {
                let value = run.lent.get(row as usize);
                let is_first = is_first || planted!("each-track-weighs-a-row-anew");
                first_bytes += value.filter(|_| is_first).map_or(0, <[u8]>::len);
                rows.add_copy(value, false)
            }
            Source::HandOver(number) => {
                run.hand_overs[number as usize].take(|value, changed| rows.add_copy(value, changed))
            }
        }));
        first_bytes
    }

    #[inline]
    fn hand_over(&mut self, steps: &[Step], run: &Run) {
        let Runner { rows, declared, .. } = &self.runner;
        for (step, &row) in steps.iter().zip(declared) {
            if let Some(number) = step.hand_over {
                let hand_over = &run.hand_overs[number as usize];
                self.given_bytes += hand_over.give(rows.get(row), rows.is_changed(row));
            }
        }
    }
}

impl Run {
    #[inline]
    fn has_row_for(&self, step: &Step) -> bool {
        let Source::HandOver(number) = step.source else { return true };
        self.hand_overs[number as usize].is_given()
    }
}
