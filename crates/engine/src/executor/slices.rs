//! An executor's epoch, in as many slices as its bytes need. Nearly always that is one.
//!
//! ```text
//! owner --Lend 0--> executor --Return 0, with a request--> owner --Lend 1--> executor --Return 1--> ...
//! ```
//!
//! Only owners know how large rows are, and only running shows what transactions write. So nobody
//! plans the slices. An owner withholds the rows that are over its share, and the executor runs
//! until it lacks a row or is full. It then returns every changed row, sends the outcomes so far,
//! forgets all rows, and asks for those of the next few transactions. No other executor needs to
//! know, as they share no written row, and the next epoch waits for the last return as it would for
//! the only one. Each step follows from the payloads before it, so all replicas cut the same
//! slices.

use ledgerline_api::erased::CalendarTime;
use ledgerline_protocol::codec::{Malformed, Put, Reader};
use ledgerline_protocol::spilled::Opened;
use ledgerline_protocol::{Epoch, ExecutorId, LaneId, Name, Payload, RangeId, Spillable, Step};

use crate::Setup;
use crate::executor::ahead::Ahead;
use crate::executor::call::Caller;
use crate::executor::loading::Loaded;
use crate::executor::run_loop::{Executor, Ran, Stretch};
use crate::executor::scoped::Scoped;
use crate::executor::worked::Worked;
use crate::guard::{Guard, Unfinished};
use crate::owner::lending::{Ask, Request, Unlent};
use crate::planner::plan::Work;
use crate::planner::remainder::{Remainder, Slice};

/// An executor's work in one epoch, between two slices.
pub(crate) struct Slices {
    epoch: Epoch,
    calendar: CalendarTime,
    pub(crate) executor: ExecutorId,
    pub(crate) lenders: Vec<RangeId>,
    /// The number of the slice or round that runs next.
    pub(crate) number: u32,
    next: Slice,
    stage: Stage,
    /// What is known of the next slice before its loans, if it has scopes.
    prepared: Option<Box<Scoped>>,
    /// During a [round](crate::executor::scoped), the slice's rows, and what it has come to so far.
    paused: Option<Loaded>,
    ran: Vec<Ran>,
    /// What the last [`Stage::Sizes`] found.
    is_oversized: bool,
    remainder: Remainder,
    /// The last lane that was sent outcomes, and how many times.
    outcomes_sent: Option<(LaneId, u32)>,
    read_bytes: usize,
}

/// What the owners have been asked for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// Their shares of a slice.
    Shares,
    /// The size of one event's rows, which did not fit into those shares.
    Sizes,
    /// All the rows of one transaction.
    Whole,
    /// Only the outcome of one event's id, since its rows are over the limit.
    Oversized,
}

/// What a slice gave.
pub(crate) struct Executed {
    pub executor: ExecutorId,
    /// Returns, and then outcomes.
    pub payloads: Vec<Payload>,
    /// The rows to forward to the next epoch's executors.
    pub worked: Worked,
    pub rest: Option<Box<Slices>>,
}

/// What ends a body of outcomes.
#[derive(Clone, Copy)]
pub(crate) struct Trailer {
    /// The bytes of the events' rows and outcomes, by which the sequencer sizes later batches.
    pub weight: u64,
    /// A digest of the rows that they changed.
    pub writes: u128,
    /// Whether the same executor sends more outcomes to this lane.
    pub has_more: bool,
}

impl Trailer {
    /// Cuts it off the end of a body.
    pub fn take(body: &mut Spillable) -> Result<Trailer, Malformed> {
        let at = body.len().checked_sub(24).ok_or(Malformed("outcomes are cut short"))?;
        let mut reader = Reader(body.part(at..body.len()));
        let (writes, bits) = (reader.fixed_wide()?, reader.fixed()?);
        *body = body.slice(0..at);
        Ok(Trailer { weight: bits >> 1, writes, has_more: bits & 1 == 1 })
    }
}

impl Slices {
    /// `events` has a body for each of the work's lanes.
    pub(crate) fn new(epoch: Epoch, work: Work, events: &[Opened]) -> Result<Slices, Malformed> {
        let stretch = |(&(lane, count), body): (&(LaneId, u32), &Opened)| Stretch {
            lane,
            count,
            transactions: body.clone(),
        };
        let stretches: Vec<_> = work.lanes.iter().zip(events).map(stretch).collect();
        let planned = work.uses.map(|uses| Slice {
            stretches: stretches.clone(),
            uses,
            has_scopes: work.has_scopes,
        });
        Ok(Slices {
            epoch,
            calendar: work.calendar,
            executor: work.executor,
            remainder: Remainder::new(stretches),
            lenders: work.lenders.into_iter().map(|(owner, _)| owner).collect(),
            number: 0,
            next: planned.unwrap_or_default(),
            stage: Stage::Shares,
            prepared: None,
            paused: None,
            ran: Vec::new(),
            is_oversized: false,
            outcomes_sent: None,
            read_bytes: 0,
        })
    }

    pub(crate) fn next_stretches(&self) -> &[Stretch] {
        &self.next.stretches
    }

    pub(crate) fn caller<'a>(&self, setup: &'a Setup, guard: &'a dyn Guard) -> Caller<'a> {
        Caller { setup, guard, epoch: self.epoch, calendar: self.calendar }
    }

    /// Learns the keys of the next slice if it has scopes, unless that is done.
    pub(crate) fn prepare(&mut self, setup: &Setup) -> Result<(), Malformed> {
        let Slice { stretches, uses, has_scopes } = &self.next;
        if *has_scopes && self.prepared.is_none() {
            self.prepared = Some(Scoped::new(setup, (stretches, uses), &self.lenders)?.into());
        }
        Ok(())
    }

    /// Reads what the lenders have sent for the next slice.
    pub(crate) fn load(
        &mut self,
        loans: &[(RangeId, Opened)],
        setup: &Setup,
    ) -> Result<Loaded, Malformed> {
        let limits = &setup.layout.limits;
        if self.stage == Stage::Sizes {
            self.is_oversized = sum_of_sizes(loans)? > limits.transaction_bytes;
            return Ok(Loaded::default());
        }
        let paused = self.paused.take();
        let mut loaded = paused.map_or_else(|| Loaded::new(loans, &self.next.uses, limits), Ok)?;
        if let Some(scoped) = &mut loaded.scoped {
            scoped.receive(loans, &mut loaded.rows, setup)?;
        } else {
            self.prepare(setup)?;
            loaded.scoped = self.prepared.take();
        }
        loaded.scoped.iter_mut().for_each(|scoped| scoped.round = self.number);
        Ok(loaded)
    }

    /// Runs the next slice to its end, or to its next round.
    pub(crate) fn run(
        mut self: Box<Self>,
        (setup, guard): (&Setup, &dyn Guard),
        mut loaded: Loaded,
        ahead: Ahead,
    ) -> Result<Executed, Unfinished> {
        let (slice, mut all_ran) = (&self.next, Vec::new());
        if self.stage != Stage::Sizes {
            let (caller, mut before) =
                (self.caller(setup, guard), std::mem::take(&mut self.ran).into_iter());
            let mut executor = Executor::new(caller, &mut loaded, ahead);
            executor.read_bytes = self.read_bytes;
            executor.is_oversized = self.stage == Stage::Oversized;
            if planted!("an-executor-forgets-its-reads") {
                executor.read_bytes *= usize::from(setup.node.replica);
            }
            for stretch in &slice.stretches {
                all_ran.push(executor.run(stretch, before.next().unwrap_or_default())?);
                if all_ran.last().is_some_and(|ran| ran.count < stretch.count) {
                    break;
                }
            }
            self.read_bytes = executor.read_bytes;
            let count: usize = all_ran.iter().map(|ran| ran.count as usize).sum();
            if let Some(effects) = executor.into_miss()
                && let Some(scoped) = &mut loaded.scoped
                && (count == 0 || !scoped.is_full(&setup.layout.limits))
            {
                let all = (&slice.stretches[..], &loaded.uses[..]);
                scoped.scout(caller, all, (count, effects), &mut loaded.rows)?;
                slice.stretches.iter().for_each(|stretch| stretch.transactions.check_again());
                let (executor, worked) = (self.executor, Worked::default());
                let payloads = self.returns(setup, &scoped.requests(setup)?, (&[], &worked));
                (self.paused, self.ran, self.number) = (Some(loaded), all_ran, self.number + 1);
                return Ok(Executed { executor, payloads, worked, rest: Some(self) });
            }
        }
        slice.stretches.iter().for_each(|stretch| stretch.transactions.check_again());
        Ok(self.hand_on(setup, loaded, all_ran)?)
    }

    /// Makes the payloads of the slice that has run.
    fn hand_on(
        mut self: Box<Self>,
        setup: &Setup,
        Loaded { rows: mut worked, scoped, .. }: Loaded,
        all_ran: Vec<Ran>,
    ) -> Result<Executed, Malformed> {
        let slice = std::mem::take(&mut self.next);
        let count: usize = all_ran.iter().map(|ran| ran.count as usize).sum();
        let outcomes = self.outcomes(&slice, all_ran);
        let requests = match self.remainder.is_left_after(count) {
            true => self.prepare_next(setup, count)?,
            false => Vec::new(),
        };

        // Rows go first, since later epochs wait for them.
        let unlent = scoped.map(|scoped| scoped.unlent_writes(&worked, setup)).transpose()?;
        let mut payloads = self.returns(setup, &requests, (&unlent.unwrap_or_default(), &worked));
        payloads.extend(outcomes);
        let is_over = self.next.stretches.is_empty();
        let is_sliced = self.number > 0 || !(is_over || planted!("a-sliced-epoch-forwards-rows"));
        if is_sliced || worked.bytes() > setup.layout.limits.held_bytes() {
            worked = Worked::default();
        }
        self.number += 1;
        let (executor, rest) = (self.executor, (!is_over).then_some(self));
        Ok(Executed { executor, payloads, worked, rest })
    }

    /// One return for each lender, with its request and its rows, where there are any.
    fn returns(
        &self,
        setup: &Setup,
        requests: &[Request],
        (unlent, worked): (&[Vec<Unlent>], &Worked),
    ) -> Vec<Payload> {
        let payload = |(index, owner): (usize, &RangeId)| {
            let mut body = Vec::new();
            Request::write(requests.get(index), &mut body);
            body.put_list(unlent.get(index).map_or(&[], Vec::as_slice), |body, it| it.write(body));
            worked.put_changes(index, &mut body);
            setup.payload(self.name(Step::Return, owner.0, self.number), body)
        };
        self.lenders.iter().enumerate().map(payload).collect()
    }

    fn outcomes(&mut self, slice: &Slice, all_ran: Vec<Ran>) -> Vec<Payload> {
        let mut all = Vec::new();
        for (stretch, Ran { count, mut outcomes, weight, writes, .. }) in
            slice.stretches.iter().zip(all_ran)
        {
            if count == 0 {
                continue;
            }
            let has_more = count < self.remainder.count_of(stretch.lane);
            outcomes.extend_from_slice(&writes.to_le_bytes());
            outcomes.put_fixed((weight as u64) << 1 | u64::from(has_more));
            let sent = self.outcomes_sent.filter(|(lane, _)| *lane == stretch.lane);
            let sent = sent.map_or(0, |(_, times)| times);
            self.outcomes_sent = Some((stretch.lane, sent + 1));
            all.push(Payload::new(self.name(Step::Outcomes, stretch.lane.0, sent), outcomes));
        }
        all
    }

    /// Moves on by `count` transactions, and says what to ask of each lender for the next slice.
    fn prepare_next(&mut self, setup: &Setup, count: usize) -> Result<Vec<Request>, Malformed> {
        self.remainder.skip(count)?;
        self.stage = match self.stage {
            _ if count > 0 || self.number == 0 => Stage::Shares,
            Stage::Shares if self.remainder.next_may_be_too_large()? => Stage::Sizes,
            Stage::Sizes if self.is_oversized => Stage::Oversized,
            Stage::Shares | Stage::Sizes => Stage::Whole,
            Stage::Whole | Stage::Oversized => {
                return Err(Malformed("rows are withheld that were all asked for"));
            }
        };
        // Naming rows that are then withheld is wasted, so the last slice sizes the next.
        let most = match self.stage {
            Stage::Shares if self.number == 0 => usize::MAX,
            Stage::Shares => 2 * count,
            Stage::Sizes | Stage::Whole | Stage::Oversized => 1,
        };
        let defers_reads = self.read_bytes >= setup.layout.limits.read_bytes;
        let is_oversized = self.stage == Stage::Oversized;
        let (slice, wanted) =
            self.remainder.cut(setup, &self.lenders, most, defers_reads, is_oversized)?;
        self.next = slice;
        let (all_rows, lenders) = (wanted.iter().map(|it| it.0).sum(), wanted.len());
        let request = |(rows, keys): (usize, Vec<u8>)| {
            let ask = match self.stage {
                Stage::Shares => Ask::Rows(setup.layout.limits.loan_bytes(rows, all_rows, lenders)),
                Stage::Sizes => Ask::Size,
                Stage::Whole | Stage::Oversized => Ask::Rows(usize::MAX),
            };
            Request { ask, keys: keys.into(), round: None }
        };
        Ok(wanted.into_iter().map(request).collect())
    }

    fn name(&self, step: Step, to: u16, slice: u32) -> Name {
        Name { epoch: self.epoch, slice, step, from: self.executor.0, to }
    }
}

/// The bytes of the rows that the owners have measured.
fn sum_of_sizes(loans: &[(RangeId, Opened)]) -> Result<usize, Malformed> {
    let mut bytes = 0usize;
    for (_, size) in loans {
        bytes = bytes.saturating_add(Reader(size).number()?);
    }
    Ok(bytes)
}
