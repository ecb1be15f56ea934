//! An owner's part in each epoch, on the engine's thread: it deals payloads out to its ranges, gives those
//! that have work to jobs, and joins what they make. It never looks at a key or a row.

use std::collections::BTreeMap;

use bytes::Bytes;
use ledgerline_api::erased::{TableId, TableSet};
use ledgerline_protocol::codec::Malformed;
use ledgerline_protocol::{Epoch, LaneId, Name, RangeId, Scan, Spillable, Step};

use super::cells::LateReturn;
use super::facts::{Facts, tables_in};
use super::lender::{Delivery, Lender, Made, SCANS_PER_RANGE};
use super::mail::{Awaited, MISSHAPEN, Mail, Pieces, deal, name};
use super::{Product, take_all};
use crate::context::Urgency;
use crate::owner::rows::{Asker, LentRange};
use crate::owner::scans::Scans;
use crate::shard::Shard;
use crate::{Fetched, Stop};

/// What a range answers if it is asked for nothing: no rows, and no pages.
const NO_ANSWER: &[u8] = &[0];
/// About what a range takes for each key of an epoch, beside its bytes and with a small row.
const MARKED_KEY_BYTES: usize = 96;
/// Only for judging how many of an epoch's keys have come to this shard.
const SHORT_KEY_BYTES: usize = 6;

pub(super) struct Owner {
    ranges: Vec<Home>,
    /// The last epoch whose keys the ranges have been given.
    admitted: Epoch,
    /// The last epoch that they have all settled.
    pub settled: Epoch,
    epochs: BTreeMap<Epoch, Owed>,
    pub scans: Scans,
    /// Whether the hub has the rows of all ranges, for its [calls](super::calls).
    is_lent_to_hub: bool,
}

/// What stays of a range while it is in a job.
struct Home {
    id: RangeId,
    lender: Option<Box<Lender>>,
    inbox: Vec<Delivery>,
    settled: Epoch,
    /// As [`Lender::stored`].
    stored: Epoch,
}

/// A range on its way into a job, or back.
pub(crate) struct Travelling {
    index: usize,
    lender: Box<Lender>,
    rows: LentRange,
}

/// One epoch, from when its keys are here until it has settled.
struct Owed {
    facts: Facts,
    /// The lanes that have keys here, each with its number of chunks.
    borrowers: Vec<(LaneId, usize)>,
    /// For each range, until the epoch is admitted.
    keys: Vec<Delivery>,
    /// About what the ranges' marks take.
    marked_bytes: usize,
    /// The size of the keys and early returns that it has been given in memory.
    held_bytes: usize,
    /// Whether its early returns may take a range several steps to store, which is so until they have come.
    may_store_in_steps: bool,
    /// The tables that it may write here. They are known once it is lent.
    written: TableSet,
    /// What each range has made of the payloads that are being joined.
    loans: Vec<Option<Pieces>>,
    supplies: Vec<Option<Bytes>>,
    /// The number of the next supply.
    slice: u32,
    early: Option<Awaited>,
    late: Option<Awaited>,
}

impl Owner {
    pub fn new(Shard { context, .. }: &Shard) -> Owner {
        let settled = context.done;
        let ranges = context.layout().ranges_of(context.shard()).map(|(id, slots)| {
            let lender = Some(Box::new(Lender::new(&context.setup, (id, slots), settled)));
            Home { id, lender, inbox: Vec::new(), settled, stored: settled }
        });
        let (epochs, scans) = (BTreeMap::new(), Scans::default());
        Owner {
            ranges: ranges.collect(),
            admitted: settled,
            settled,
            epochs,
            scans,
            is_lent_to_hub: false,
        }
    }

    /// Takes each lane's keys for the next epoch, and their scans.
    pub fn handle_keys(
        &mut self,
        facts: Facts,
        (mut lanes, scans): (Vec<Vec<Spillable>>, Vec<(LaneId, Scan)>),
        shard: &Shard,
    ) -> Result<(), Malformed> {
        let count = self.ranges.len();
        let bytes: usize = lanes.iter().flatten().map(Spillable::len).sum();
        let marked_bytes = bytes + facts.keys.min(bytes / SHORT_KEY_BYTES) * MARKED_KEY_BYTES;
        let held_bytes = self.hold(&mut lanes, shard);
        let (mut keys, mut borrowers) = (vec![Vec::new(); count], Vec::new());
        for (lane, pieces) in (0..).map(LaneId).zip(&lanes).filter(|it| !it.1.is_empty()) {
            deal(pieces, &mut keys)?;
            borrowers.push((lane, pieces.len() / count));
        }
        self.scans.expect(facts.epoch, scans.iter().map(|&(lane, _)| lane));
        let mut scans_of = vec![Vec::new(); count];
        for (number, (_, scan)) in scans.into_iter().enumerate() {
            let setup = &shard.context.setup;
            let range = setup.can_scan(&scan).then(|| setup.layout.range_of(&scan.start));
            let index = self.ranges.iter().position(|home| Some(home.id) == range);
            scans_of[index.ok_or(Malformed("a scan is not for this shard"))?].push((number, scan));
        }
        let keys = keys.into_iter().zip(scans_of);
        let owed = Owed {
            facts,
            may_store_in_steps: !borrowers.is_empty(),
            borrowers,
            keys: keys.map(|(keys, scans)| Delivery::Keys(facts, keys, scans)).collect(),
            marked_bytes,
            held_bytes,
            written: facts.wholly_written,
            loans: vec![None; count],
            supplies: vec![None; count],
            slice: 0,
            early: None,
            late: None,
        };
        self.epochs.insert(facts.epoch, owed);
        Ok(())
    }

    /// Spills the lanes' pieces of an epoch if the unsettled ones have no room left. Returns what stays in memory.
    fn hold(&self, lanes: &mut [Vec<Spillable>], Shard { context, .. }: &Shard) -> usize {
        let held_bytes = self.epochs.values().map(|owed| owed.held_bytes).sum();
        let room_bytes = context.settings().window_bytes.saturating_sub(held_bytes);
        let loose = Vec::from_iter(lanes.iter_mut().flatten().filter(|piece| !piece.is_spilled()));
        let bytes = loose.iter().map(|piece| piece.len()).sum();
        context.setup.spill.keep_together(loose, room_bytes);
        if bytes > room_bytes { 0 } else { bytes }
    }

    /// Returns may have come for an epoch.
    pub fn handle_payloads(
        &mut self,
        epoch: Epoch,
        mail: &mut Mail,
        shard: &mut Shard,
    ) -> Result<(), Malformed> {
        let Some(owed) = self.epochs.get_mut(&epoch) else { return Ok(()) };
        let mut held_bytes = 0;
        if let Some(mut lanes) = mail.collect_in_place(&mut owed.early, shard)? {
            let bytes = lanes.iter().flatten().map(Spillable::len).sum();
            owed.may_store_in_steps = bytes > shard.context.layout().limits.stored_bytes();
            owed.make_way(bytes, shard);
            held_bytes = self.hold(&mut lanes, shard);
            let mut early = vec![Vec::new(); self.ranges.len()];
            lanes.iter().try_for_each(|pieces| deal(pieces, &mut early))?;
            for (home, pieces) in self.ranges.iter_mut().zip(early) {
                home.inbox.push(Delivery::Early(epoch, pieces));
            }
        }
        let owed = self.epochs.get_mut(&epoch).expect("it was there just now");
        owed.held_bytes += held_bytes;
        if let Some(mut pieces) = mail.collect(&mut owed.late, shard)?.and_then(|mut it| it.pop()) {
            owed.make_way(pieces.iter().map(Bytes::len).sum(), shard);
            // The hub adds an empty piece if it asks for rows.
            let is_last = pieces.pop_if(|last| last.is_empty()).is_none();
            (pieces.len() == self.ranges.len()).then_some(()).ok_or(MISSHAPEN)?;
            let all = || pieces.iter().map(|piece| LateReturn::read(piece).map(|it| it.is_empty()));
            // A round wakes only the ranges that it concerns. The first also waits for the epoch before.
            let may_skip =
                !is_last && owed.slice > 1 && all().any(|is_empty| is_empty == Ok(false));
            let homes = self.ranges.iter_mut().zip(&mut owed.supplies);
            for ((home, supply), (piece, is_empty)) in homes.zip(pieces.iter().zip(all())) {
                match may_skip && is_empty? {
                    true => *supply = Some(Bytes::from_static(NO_ANSWER)),
                    false => home.inbox.push(Delivery::Late(epoch, Some(piece.clone()), is_last)),
                }
            }
        }
        Ok(())
    }

    /// Sets the ranges to work that can, and says whether there was anything to do.
    pub fn step(&mut self, mail: &mut Mail, shard: &mut Shard) -> Result<bool, Stop> {
        if self.is_lent_to_hub {
            return Ok(false);
        }
        while self.admit(shard) {}
        let needs_room = shard.rows.need_room(&shard.context);
        let rows_per_job = shard.context.settings().rows_per_job;
        let held_back = self.checkpoint_held_back();
        let (mut group, mut group_rows, mut has_spawned) = (Vec::new(), 0, false);
        for (index, home) in self.ranges.iter_mut().enumerate() {
            let Some(lender) = &mut home.lender else { continue };
            // An epoch may have any number of slices, so those wait while the rows fill the memory.
            let can_come = |delivery: &mut _| match *delivery {
                Delivery::Late(_, _, false) => !needs_room,
                Delivery::Late(epoch, _, true) => held_back.is_none_or(|first| epoch < first),
                _ => true,
            };
            home.inbox.extract_if(.., can_come).for_each(|delivery| lender.deliver(delivery));
            lender.awaits_room &= needs_room;
            lender.review_fetches(|epoch| shard.rows.are_fetched(epoch));
            let Some(pending_rows) = lender.pending_rows() else { continue };
            let lender = home.lender.take().expect("it was here just now");
            let rows = shard.rows.take(home.id).expect("rows travel only with their lender");
            group.push(Travelling { index, lender, rows });
            group_rows += pending_rows;
            if group_rows > rows_per_job {
                spawn(std::mem::take(&mut group), shard);
                (group_rows, has_spawned) = (0, true);
            }
        }
        if group.is_empty() {
            return Ok(has_spawned);
        }
        // So little is done in less time than it takes to wake a thread for it.
        if group_rows <= rows_per_job / 4 {
            work(&mut group)?;
            self.handle_back(group, mail, shard)?;
        } else {
            spawn(group, shard);
        }
        Ok(true)
    }

    /// The first checkpoint that no range may settle yet. A range that stores in steps may wait for a flush,
    /// and there can be none once another has saved its rows for a checkpoint that waits for the first.
    fn checkpoint_held_back(&self) -> Option<Epoch> {
        let stored = self.ranges.iter().map(|home| home.stored).min()?;
        let unstored = self.epochs.range(stored.next()..);
        let mut later = unstored.skip_while(|(_, owed)| !owed.may_store_in_steps);
        later.find(|(_, owed)| owed.facts.boundary.is_checkpoint()).map(|(&epoch, _)| epoch)
    }

    /// The rows of all ranges, once those are all at home.
    pub fn lend_all(&mut self, Shard { rows, .. }: &mut Shard) -> Option<Vec<LentRange>> {
        self.is_lent_to_hub = self.ranges.iter().all(|home| home.lender.is_some());
        let take = |home: &Home| rows.take(home.id).expect("its lender is at home");
        self.is_lent_to_hub.then(|| self.ranges.iter().map(take).collect())
    }

    pub fn take_all_back(&mut self, ranges: Vec<LentRange>, shard: &mut Shard) {
        ranges.into_iter().for_each(|range| shard.put_back(range));
        self.is_lent_to_hub = false;
    }

    /// Gives the ranges the next epoch's keys, and says whether it could.
    fn admit(&mut self, Shard { context, rows, .. }: &Shard) -> bool {
        let epoch = self.admitted.next();
        let marked_bytes: usize =
            self.epochs.range(..epoch).map(|(_, owed)| owed.marked_bytes).sum();
        let Some(owed) = self.epochs.get_mut(&epoch) else { return false };
        if context.builds.cut.is_some_and(|cut| epoch > cut)
            || marked_bytes > context.settings().window_bytes
            || rows.need_room(context)
            || rows.must_await_store(context)
            || context.awaits_uploads
        {
            return false;
        }
        for (home, keys) in self.ranges.iter_mut().zip(owed.keys.drain(..)) {
            home.inbox.push(keys);
            if owed.facts.transactions == 0 {
                home.inbox.push(Delivery::Late(epoch, None, true));
            }
            if owed.borrowers.is_empty() {
                home.inbox.push(Delivery::Early(epoch, Vec::new()));
            }
        }
        self.admitted = epoch;
        true
    }

    /// Some ranges have done what they could.
    pub fn handle_back(
        &mut self,
        group: Vec<Travelling>,
        mail: &mut Mail,
        shard: &mut Shard,
    ) -> Result<(), Stop> {
        for Travelling { index, mut lender, rows } in group {
            shard.put_back(rows);
            for (epoch, made) in lender.made.drain(..) {
                let owed = self.epochs.get_mut(&epoch).expect("an epoch stays until it settles");
                match made {
                    Made::Loans(loans, written) => {
                        tables_in(written).for_each(|table| owed.written.insert(table));
                        owed.handle_loans(index, loans, mail, shard)?;
                    }
                    Made::Supply(supply) => owed.handle_supply(index, supply, mail, shard)?,
                    Made::Page(number, page) => {
                        self.scans.handle_page((epoch, number), page, shard)?
                    }
                }
            }
            let home = &mut self.ranges[index];
            home.stored = lender.stored();
            (home.settled, home.lender) = (lender.settled, Some(lender));
        }
        self.settled = self.ranges.iter().map(|home| home.settled).min().unwrap_or(self.settled);
        while let Some(owed) = self.epochs.first_entry().filter(|it| *it.key() <= self.settled) {
            shard.context.trace(owed.remove_entry().0).returned = Some(shard.context.now);
        }
        Ok(())
    }

    /// The state store has read rows, or a page.
    pub fn handle_fetched(&mut self, fetched: Fetched, shard: &mut Shard) -> Result<(), Stop> {
        let Some(page) = shard.rows.fill(fetched) else { return Ok(()) };
        if page.asker == Asker::Round {
            let index = page.index / SCANS_PER_RANGE - usize::from(self.ranges[0].id.0);
            self.ranges[index].inbox.push(Delivery::Page(page.index, page.bytes));
            return Ok(());
        }
        self.scans.handle_page((page.epoch, page.index), page.bytes, shard)
    }
}

fn spawn(mut group: Vec<Travelling>, shard: &mut Shard) {
    // No range can settle beyond this epoch's end before the job is back.
    let epoch = group.iter().map(|range| range.lender.settled.next()).min();
    shard.context.spawn(epoch.expect("a job has a range"), Urgency::RunsBeside, move |_| {
        work(&mut group)?;
        Ok(Product::Ranges(group).into())
    });
}

fn work(group: &mut [Travelling]) -> Result<(), Malformed> {
    group.iter_mut().try_for_each(|range| range.lender.work(&mut range.rows.lock()))
}

impl Owed {
    /// Large returns could take a resident table far past its room at once, so it leaves before they are stored.
    fn make_way(&self, bytes: usize, Shard { rows, context, .. }: &mut Shard) {
        if bytes > context.layout().limits.slice_bytes / 2 {
            let may_write =
                |table| self.facts.has_undeclared || self.written.contains(TableId(table));
            let by_table = (0..=u8::MAX).map(|table| if may_write(table) { bytes } else { 0 });
            rows.evict_unfit(&Vec::from_iter(by_table), context);
        }
    }

    /// Takes one range's loans. With the last, each lane gets its own.
    fn handle_loans(
        &mut self,
        range: usize,
        loans: Pieces,
        mail: &mut Mail,
        shard: &mut Shard,
    ) -> Result<(), Stop> {
        self.loans[range] = Some(loans);
        let Some(by_range) = take_all(&mut self.loans) else { return Ok(()) };
        let (epoch, this) = (self.facts.epoch, shard.context.shard().0);
        shard.context.trace(epoch).lent = Some(shard.context.now);
        let mut chunks = 0..;
        for &(lane, count) in &self.borrowers {
            let of_chunk = |chunk: usize| by_range.iter().map(move |loans| loans[chunk].clone());
            let pieces = chunks.by_ref().take(count).flat_map(of_chunk).collect();
            mail.send(name(epoch, Step::Loan, this, lane.0), pieces, shard)?;
        }
        let returns = self.borrowers.iter().map(|it| name(epoch, Step::EarlyReturn, it.0.0, this));
        self.early = (!self.borrowers.is_empty()).then(|| mail.expect(returns, shard));
        Ok(())
    }

    /// Takes one range's supply. With the last, the hub gets them all.
    fn handle_supply(
        &mut self,
        range: usize,
        supply: Bytes,
        mail: &mut Mail,
        shard: &mut Shard,
    ) -> Result<(), Stop> {
        self.supplies[range] = Some(supply);
        let pieces = take_all(&mut self.supplies).filter(|_| self.facts.transactions > 0);
        let Some(pieces) = pieces else { return Ok(()) };
        let (this, hub) = (shard.context.shard().0, shard.context.layout().hub().0);
        let (epoch, slice) = (self.facts.epoch, self.slice);
        mail.send(Name { epoch, slice, step: Step::Supply, from: this, to: hub }, pieces, shard)?;
        let late = Name { epoch, slice, step: Step::LateReturn, from: hub, to: this };
        (self.late, self.slice) = (Some(mail.expect([late], shard)), slice + 1);
        Ok(())
    }
}
