//! An owner's part in each epoch: reserve rows ahead, lend them, and take them back once their
//! executors have run.
//!
//! This is where epochs wait for each other. An epoch lends only when the one before has had its
//! rows returned, or with [row forwarding](crate::executor::forwarding), the one before that. An
//! executor that needs several [slices](crate::executor::slices) gets the later ones only once its
//! epoch is the oldest. So it does what it asks for in [rounds].

pub(crate) mod address;
pub(crate) mod lending;
pub(crate) mod loan;
pub(crate) mod postponed;
mod returns;
pub(crate) mod rounds;
pub(crate) mod rows;
pub(crate) mod scans;

use std::collections::{BTreeMap, VecDeque};

use ledgerline_api::erased::LedgerTime;
use ledgerline_protocol::codec::{Malformed, Reader};
use ledgerline_protocol::{Epoch, Name, Payload, RangeId, Spillable, Step};

use crate::Stop;
use crate::exchange::Gather;
use crate::executor::forwarding;
use crate::executor::forwarding::Away;
use crate::owner::address::Addresses;
use crate::owner::lending::{Request, Unlent};
use crate::owner::loan::Loan;
use crate::owner::postponed::Postponed;
use crate::owner::returns::Return;
use crate::owner::rows::Asker;
use crate::owner::scans::Scans;
use crate::planner::plan::Plan;
use crate::shard::Shard;

/// Only for judging how many threads some keys are worth.
const USUAL_KEY_BYTES: usize = 12;

pub(crate) struct Owner {
    /// The last epoch whose rows have all come back.
    pub returned: Epoch,
    /// Some of those rows, if they have yet to be written.
    postponed: Option<Postponed>,
    pub scans: Scans,
    /// Epochs that have yet to reserve.
    planned: BTreeMap<Epoch, Lending>,
    /// The epochs right after `returned`.
    reserved: VecDeque<Lending>,
    /// What the last epoch to reserve lends, if rows are forwarded from it.
    away: Vec<(RangeId, Away)>,
    /// That epoch's time.
    away_since: LedgerTime,
}

struct Lending {
    epoch: Epoch,
    time: LedgerTime,
    checkpoint: bool,
    /// Whether the next epoch gets rows forwarded from this one.
    forwards_rows: bool,
    /// Whether the plan names its rows. If not, they are reserved slice by slice.
    is_planned: bool,
    /// Whether its events have used rows that they did not name.
    has_used_scopes: bool,
    /// The loans whose executors have yet to return the last slice.
    loans: Vec<Loan>,
    slice: u32,
    /// The bodies of the first few loans for this slice, while the next waits for the state store.
    written: Vec<Payload>,
    /// Its requests to holders, if they are to go through a relay along with the loans.
    redirects: Vec<Payload>,
    stage: Stage,
    returns: Option<Gather>,
    /// Their bodies, once all are here.
    collected: Option<Vec<Spillable>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// An epoch without a plan has had a slice returned, and reserves anew for the next.
    BetweenSlices,
    /// The scopes of a planned epoch have filled the memory.
    Full,
    Fetching,
    Lent,
}

impl Owner {
    pub fn new(returned: Epoch) -> Owner {
        let (planned, reserved, away, away_since) = Default::default();
        Owner {
            returned,
            postponed: None,
            scans: Scans::default(),
            planned,
            reserved,
            away,
            away_since,
        }
    }

    /// Takes a plan's loans.
    pub fn handle_plan(&mut self, epoch: Epoch, plan: &mut Plan) {
        self.scans.handle_plan(epoch, plan);
        let lending = Lending {
            epoch,
            time: plan.time,
            checkpoint: plan.boundary.is_checkpoint(),
            forwards_rows: plan.forwards_rows,
            is_planned: plan.is_planned,
            has_used_scopes: false,
            loans: plan.loans.drain(..).map(|it| Loan::new(it, plan.forwards_rows)).collect(),
            slice: 0,
            written: Vec::new(),
            redirects: Vec::new(),
            stage: Stage::Fetching,
            returns: None,
            collected: None,
        };
        self.planned.insert(epoch, lending);
    }

    /// Takes a page of the oldest epoch's round.
    pub fn handle_page(&mut self, index: usize, page: Vec<u8>) {
        self.reserved.front_mut().expect("its epoch waits for it").handle_page(index, page);
    }

    /// Takes the most pressing step, and says whether there was one to take. `is_awaited` says whether
    /// one of this shard's executors has yet to get all its loans for a slice or round.
    pub fn step(
        &mut self,
        is_awaited: impl Fn(Epoch, u32) -> bool,
        shard: &mut Shard,
    ) -> Result<bool, Stop> {
        let has_stepped = match self.postponed.is_some() {
            true => self.lend(shard)? || self.catch_up(is_awaited, shard)?,
            false => {
                self.lend(shard)?
                    || self.scan(shard)?
                    || self.take_back(shard)?
                    || self.reserve(shard)?
            }
        };
        if has_stepped {
            shard.tend_ranges();
        }
        Ok(has_stepped)
    }

    /// Reserves the next epoch's or slice's rows, and says whether there was anything to do for that.
    fn reserve(&mut self, shard: &mut Shard) -> Result<bool, Stop> {
        if let Some(full) = self.reserved.front_mut().filter(|it| it.stage == Stage::Full) {
            if shard.rows.need_room(&shard.context) {
                return Ok(shard.rows.make_room(&mut shard.context));
            }
            full.stage = Stage::Fetching;
            return Ok(true);
        }
        let between = self.reserved.back_mut().filter(|it| it.stage == Stage::BetweenSlices);
        let Some(only) = between else { return self.reserve_next_epoch(shard) };
        if shard.rows.need_room(&shard.context) {
            return Ok(shard.rows.make_room(&mut shard.context));
        }
        only.stage = Stage::Fetching;
        reserve(only, (Vec::new(), self.away_since), shard).map(|()| true)
    }

    /// Goes on lending the next epoch's or slice's rows, and says whether it could.
    fn lend(&mut self, shard: &mut Shard) -> Result<bool, Stop> {
        let is_ahead = self.reserved.front().is_some_and(|it| {
            let ignores_plan = planted!("a-small-epoch-is-overtaken");
            it.stage == Stage::Lent && if ignores_plan { !it.checkpoint } else { it.forwards_rows }
        });
        let Some(next) = self.reserved.get_mut(usize::from(is_ahead)) else { return Ok(false) };
        if !is_ahead
            && next.stage == Stage::Fetching
            && next.loans.iter().any(|it| it.reserves_late)
        {
            next.reserve_late(shard)?;
            return Ok(true);
        }
        let ready = next.stage == Stage::Fetching
            && !(is_ahead && self.postponed.is_some())
            && shard.rows.are_fetched(next.epoch)
            && next.loans.iter().all(|loan| loan.pages.are_here());
        if ready {
            next.lend(shard)?;
        }
        Ok(ready)
    }

    /// Starts the oldest epoch's scans, and says whether it had any. It must come before any return.
    fn scan(&mut self, shard: &mut Shard) -> Result<bool, Stop> {
        let most = if planted!("a-scan-overtakes-a-return") { 2 } else { 1 };
        for oldest in self.reserved.iter().take(most) {
            if self.scans.start(oldest.epoch, shard)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Takes a slice of the oldest epoch's rows back, and says whether it could.
    fn take_back(&mut self, shard: &mut Shard) -> Result<bool, Stop> {
        let mut reserved = self.reserved.iter_mut();
        let oldest = reserved.next().filter(|oldest| oldest.stage == Stage::Lent);
        let Some(oldest) = oldest else { return Ok(false) };
        let epoch = oldest.epoch;
        let Some(bodies) = oldest.collect_returns(shard).take() else { return Ok(false) };
        let next = reserved.next().filter(|_| !oldest.checkpoint).map(|next| &next.loans[..]);
        let postponed = Spillable::read_all(&bodies, |it| oldest.take_back(it, next, shard))?;
        self.postponed = self.postponed.take().or(postponed);
        if !oldest.loans.is_empty() {
            oldest.slice += 1;
            let is_round = oldest.loans.iter().all(Loan::is_in_round);
            let is_full = oldest.has_used_scopes && shard.rows.fill_the_memory(&shard.context);
            oldest.stage = match (is_round, oldest.is_planned) {
                (false, false) => Stage::BetweenSlices,
                (false, true) if is_full => Stage::Full,
                _ => Stage::Fetching,
            };
            let trace = shard.context.trace(epoch);
            *if is_round { &mut trace.rounds } else { &mut trace.later_slices } += 1;
            oldest.await_returns(shard);
            return Ok(true);
        }
        if oldest.checkpoint {
            shard
                .rows
                .in_each_range(std::iter::empty::<(_, ())>(), 0, |_, rows, _| rows.save(epoch));
        }
        shard.context.trace(epoch).returned = Some(shard.context.now);
        self.returned = epoch;
        self.reserved.pop_front();
        Ok(true)
    }

    fn reserve_next_epoch(&mut self, shard: &mut Shard) -> Result<bool, Stop> {
        if shard.rows.need_room(&shard.context) {
            return Ok(self.reserved.is_empty() && shard.rows.make_room(&mut shard.context));
        }
        let epoch = self.returned.plus(self.reserved.len() as u64).next();
        if !self.planned.contains_key(&epoch)
            || shard.context.is_beyond_configuration(epoch)
            || shard.context.builds.cut.is_some_and(|cut| epoch > cut)
            || shard.rows.must_await_store(&shard.context)
            || shard.context.awaits_uploads
            // An epoch without a plan reserves again for each slice.
            || self.reserved.back().is_some_and(|last| !last.is_planned)
        {
            return Ok(false);
        }
        let mut lending = self.planned.remove(&epoch).expect("it was there just now");
        lending.await_returns(shard);
        if planted!("a-returned-row-is-not-redirected") && self.reserved.is_empty() {
            self.away.iter_mut().for_each(|it| it.1.1 = Default::default());
        }
        reserve(&mut lending, (std::mem::take(&mut self.away), self.away_since), shard)?;
        self.away_since = lending.time;
        let away = lending.loans.iter().filter(|loan| loan.writes && lending.forwards_rows);
        self.away = away.map(|loan| (loan.range, (loan.executor, loan.rows.clone()))).collect();
        self.reserved.push_back(lending);
        Ok(true)
    }
}

/// Sends for the loans' rows that are in the state store or away.
fn reserve(
    &mut Lending { epoch, time, ref mut loans, ref mut redirects, .. }: &mut Lending,
    (away, away_since): (Vec<(RangeId, Away)>, LedgerTime),
    shard: &mut Shard,
) -> Result<(), Stop> {
    let keys = loans.iter().map(|loan| loan.keys.len() / USUAL_KEY_BYTES).sum();
    let by_range = loans.iter_mut().map(|loan| (loan.range, loan));
    let expiry = (&*shard.context.setup.application, away_since, time);
    let requests = shard.rows.in_each_range(by_range, keys, |id, range, mut loans| {
        loans.iter_mut().try_for_each(|loan| loan.reserve(epoch, range))?;
        let away: Vec<_> = away.iter().filter(|it| it.0 == id).map(|it| it.1.clone()).collect();
        let loans = loans.into_iter().map(|it| (it.executor, &*it.rows, &mut it.redirected));
        Ok::<_, Malformed>(forwarding::redirect((epoch, id), &away, expiry, loans))
    });
    for requests in requests {
        redirects.extend(requests?);
    }
    if !shard.context.layout().has_relays() {
        redirects.drain(..).try_for_each(|request| shard.send(request))?;
    }
    Ok(())
}

impl Lending {
    /// Sends for the rows of a round.
    fn reserve_late(&mut self, shard: &mut Shard) -> Result<(), Malformed> {
        let (epoch, loans) = (self.epoch, self.loans.iter_mut().filter(|loan| loan.reserves_late));
        let loans = Vec::from_iter(loans.map(|loan| (loan.range, loan)));
        let keys = loans.iter().map(|(_, loan)| loan.keys.len() / USUAL_KEY_BYTES).sum();
        let reserved = shard.rows.in_each_range(loans.into_iter(), keys, |_, range, loans| {
            loans.into_iter().try_for_each(|loan| loan.reserve(epoch, range))
        });
        reserved.into_iter().collect()
    }

    /// Takes a page of its round. Those of all its loans are numbered together.
    fn handle_page(&mut self, mut index: usize, page: Vec<u8>) {
        for loan in &mut self.loans {
            if index < loan.pages.len() {
                return loan.pages.handle_page(index, page);
            }
            index -= loan.pages.len();
        }
    }

    /// Even an executor that only reads answers, as it may need another slice.
    fn await_returns(&mut self, shard: &mut Shard) {
        let (epoch, slice, step) = (self.epoch, self.slice, Step::Return);
        let name = |it: &Loan| Name { epoch, slice, step, from: it.executor.0, to: it.range.0 };
        self.returns = Some(shard.gather(self.loans.iter().map(name)));
    }

    fn collect_returns(&mut self, shard: &mut Shard) -> &mut Option<Vec<Spillable>> {
        self.collected =
            self.collected.take().or_else(|| shard.exchange.collect(&mut self.returns));
        &mut self.collected
    }

    /// Lends the current slice, or else gets as far as it can and asks the state store for rows.
    fn lend(&mut self, shard: &mut Shard) -> Result<(), Stop> {
        let Lending { epoch, slice, time, .. } = *self;
        // The loans of later slices may be huge, so only one of those is in memory at a time.
        if slice == 0 && self.written.is_empty() {
            let rows = self.loans.iter().map(|loan| loan.rows.len()).sum();
            let loans = self.loans.iter_mut().map(|loan| (loan.range, loan));
            let at = (&*shard.context.setup.application, epoch, time);
            shard.rows.in_each_range(loans, rows, |_, range, loans| {
                loans.into_iter().for_each(|loan| _ = loan.write(range, at, false));
            });
        }
        for loan in &mut self.loans[self.written.len()..] {
            let Some(body) = loan.finish(epoch, time, shard) else { return Ok(()) };
            let name =
                Name { epoch, slice, step: Step::Lend, from: loan.range.0, to: loan.executor.0 };
            self.written.push(shard.context.setup.payload(name, body));
        }
        let mut loans = std::mem::take(&mut self.redirects);
        loans.append(&mut self.written);
        self.stage = Stage::Lent;
        if slice > 0 {
            return loans.into_iter().try_for_each(|loan| shard.send(loan));
        }
        shard.context.trace(epoch).lent = Some(shard.context.now);
        shard.exchange.lend(epoch, loans, &mut shard.context)
    }

    /// Takes the current slice's rows back, and keeps the loans whose executors ask for another.
    /// Returns the rows that can wait for the `next` epoch's loans.
    fn take_back(
        &mut self,
        bodies: &[&[u8]],
        next: Option<&[Loan]>,
        shard: &mut Shard,
    ) -> Result<Option<Postponed>, Stop> {
        let (mut requests, mut returns, mut unlent) = (Vec::new(), Vec::new(), Vec::new());
        self.loans.iter_mut().for_each(Loan::end_round);
        for (loan, body) in self.loans.iter().zip(bodies) {
            let mut reader = Reader(body);
            let request = Request::read(&mut reader)?;
            for (keys, changes) in reader.list(Unlent::read)? {
                unlent.push((
                    loan.range,
                    Addresses::read(keys, shard.rows.slots_of(loan.range))?,
                    changes,
                ));
            }
            if request.as_ref().is_none_or(|request| request.round.is_none()) {
                let Loan { range, rows: addresses, handles, .. } = loan;
                returns.push(Return { range: *range, addresses, handles, body: reader.0 });
            }
            requests.push(request);
        }
        self.has_used_scopes |= !unlent.is_empty() || returns.len() < bodies.len();
        let setup = &shard.context.setup;
        let bytes: usize = unlent.iter().map(|(.., changes)| changes.len()).sum();
        let can_copy = (1..=setup.layout.limits.slice_bytes).contains(&bytes);
        let next = next.filter(|_| can_copy && requests.iter().all(Option::is_none));
        let written = (&mut unlent, (self.epoch, self.time));
        let postponed =
            next.and_then(|it| Postponed::take_from(written, (self.slice, it), &setup.application));
        let unlent = unlent.iter();
        returns.extend(unlent.map(|&(range, ref addresses, body)| Return {
            range,
            addresses,
            handles: &[],
            body,
        }));
        returns::write_all(&returns, (self.epoch, self.time), shard)?;
        let mut scans = Vec::new();
        for (mut loan, request) in std::mem::take(&mut self.loans).into_iter().zip(requests) {
            if let Some(request) = request {
                scans.extend(loan.renew(request, self.is_planned, shard)?);
                self.loans.push(loan);
            }
        }
        if !scans.is_empty() {
            let pages = scans::scan(scans, (self.epoch, self.time), Asker::Round, shard);
            pages.into_iter().for_each(|(index, page)| self.handle_page(index, page));
        }
        Ok(postponed)
    }
}
