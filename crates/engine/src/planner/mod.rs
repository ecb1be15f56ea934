//! Planning an epoch: from every lane's declared keys to every shard's part. It reads no table.

pub(crate) mod conflicts;
pub(crate) mod packing;
pub(crate) mod plan;
pub(crate) mod remainder;
pub(crate) mod scopes;

use ledgerline_api::erased::KEY_PREFIX_BYTES;
use ledgerline_protocol::codec::{Malformed, Put};
use ledgerline_protocol::{Epoch, ExecutorId, LaneId, Layout, Name, Payload, RangeId, Step};

use crate::Setup;
use crate::executor::forwarding;
use crate::planner::conflicts::Conflicts;
use crate::planner::packing::Packing;
use crate::planner::plan::{Loan, Plan, Route, Use, Work};

/// With relays, the same executors run so many epochs in a row.
const EPOCHS_PER_TURN: u64 = 32;

pub(crate) struct Planned {
    /// One for each shard.
    pub(crate) parts: Vec<Payload>,
    /// The written keys of a few transactions.
    pub(crate) sample: Vec<Vec<Vec<u8>>>,
}

pub(crate) fn plan(
    setup: &Setup,
    epoch: Epoch,
    declarations: &[&[u8]],
) -> Result<Planned, Malformed> {
    let layout = &setup.layout;
    let conflicts = Conflicts::read(declarations, setup)?;
    let is_planned = !conflicts.is_incomplete;
    let packing = match is_planned {
        true => conflicts.groups().pack(layout.executors().into(), layout, conflicts.planning),
        false => Packing::as_one_group(conflicts.transactions()),
    };
    // Nobody knows beforehand which rows of a scope will be away.
    let forwards_rows = is_planned
        && (conflicts.in_scopes.is_none() || planted!("rows-are-lent-beside-a-scope"))
        && !conflicts.boundary.is_checkpoint()
        && forwarding::is_worthwhile(setup, conflicts.planning, conflicts.transactions());
    let blank = |_| Plan {
        is_planned,
        forwards_rows,
        boundary: conflicts.boundary,
        time: conflicts.time,
        calendar: conflicts.calendar,
        transactions: conflicts.transactions() as u32,
        largest_group: packing.largest_group,
        ..Plan::default()
    };
    let mut planner = Planner {
        layout,
        is_planned,
        executors: choose_executors(layout, epoch, packing.bins),
        plans: layout.all_shards().map(blank).collect(),
        numbers: vec![(u16::MAX, 0); conflicts.rows.len()],
        conflicts: &conflicts,
        packing: &packing,
    };
    layout.all_lanes().for_each(|lane| planner.route(lane));
    (0..packing.bins).for_each(|executor| planner.assign(executor as u16));
    for it @ (_, scan) in &conflicts.scans {
        planner.plans[usize::from(layout.owner_of(&scan.start).0)].scans.push(it.clone());
    }

    let from = setup.node.shard.0;
    let name = |to| Name { epoch, slice: 0, step: Step::Plan, from, to };
    let parts = (0..).zip(&planner.plans).map(|(to, plan)| Payload::new(name(to), plan.encode()));
    Ok(Planned { parts: parts.collect(), sample: conflicts.sample(epoch) })
}

/// Executors are evenly spaced, and move on by one shard each epoch, as the planner does.
///
/// With relays they only swap their bins, and move on now and then. What a relay has for a holder
/// then shares a bundle with its next loans.
fn choose_executors(layout: &Layout, epoch: Epoch, bins: usize) -> Vec<ExecutorId> {
    let (shards, all) = (usize::from(layout.shards), usize::from(layout.executors()));
    if layout.has_relays() {
        // A few more bins or fewer leave the others where they are.
        let places = bins.next_power_of_two().min(all);
        let first = (epoch.0 / EPOCHS_PER_TURN % all as u64) as usize;
        let place = |bin: usize| (bin + (epoch.0 % bins as u64) as usize) % bins;
        let executor = |bin| ExecutorId(((first + place(bin) * all / places) % all) as u16);
        return (0..bins).map(executor).collect();
    }
    let first = (usize::from(layout.planner_of(epoch).0) + shards - 1) * (all / shards);
    let spread = if planted!("two-bins-share-an-executor") { shards } else { all };
    (0..bins).map(|bin| ExecutorId(((first + bin * spread / bins) % all) as u16)).collect()
}

struct Planner<'a> {
    layout: &'a Layout,
    is_planned: bool,
    conflicts: &'a Conflicts<'a>,
    packing: &'a Packing,
    /// Each bin's executor.
    executors: Vec<ExecutorId>,
    /// Each shard's part.
    plans: Vec<Plan>,
    /// For each row, the last executor that it was lent to, and its number there.
    numbers: Vec<(u16, u32)>,
}

impl Planner<'_> {
    /// Tells a lane's sequencer where its transactions go.
    fn route(&mut self, lane: LaneId) {
        let transactions = self.conflicts.lanes[usize::from(lane.0)].clone();
        let mut executors = FirstSeen::new(self.packing.bins);
        let mut executor_of = Vec::with_capacity(transactions.len());
        for &executor in &self.packing.bin_of[transactions] {
            executor_of.put_count(executors.index_of(executor));
        }
        let executors =
            executors.seen.iter().map(|&seen| self.executors[usize::from(seen)]).collect();
        let route = Route { lane, executors, executor_of: executor_of.into() };
        self.plans[usize::from(self.layout.sequencer_of(lane).0)].routes.push(route);
    }

    /// Tells an executor what to run, and the owners what to lend to it.
    fn assign(&mut self, executor: u16) {
        let mut assignment = Assignment::new(executor, self.layout);
        let (mut lanes, is_planned) = (Vec::new(), self.is_planned);
        for (lane, transactions) in self.layout.all_lanes().zip(&self.conflicts.lanes) {
            let mut count = 0;
            for transaction in transactions.clone() {
                if self.packing.bin_of[transaction] == executor {
                    count += 1;
                    if is_planned {
                        self.borrow_rows(transaction, &mut assignment);
                    }
                }
            }
            lanes.extend((count > 0).then_some((lane, count)));
        }
        let executor = self.executors[usize::from(executor)];
        if !is_planned || assignment.has_whole_table {
            (0..self.layout.ranges()).for_each(|range| _ = assignment.loan_from(RangeId(range)));
        }
        let (mut lenders, count) = (Vec::new(), assignment.loans.len());
        for (&range, (keys, rows, writes)) in assignment.lenders.seen.iter().zip(assignment.loans) {
            let range = RangeId(range);
            lenders.push((range, writes));
            let most_bytes = self.layout.limits.loan_bytes(rows, assignment.rows as usize, count);
            let loan = Loan { range, executor, writes, rows, most_bytes, keys: keys.into() };
            self.plans[usize::from(self.layout.owner_of_range(range).0)].loans.push(loan);
        }
        let has_work = !lanes.is_empty();
        let work = Work {
            executor,
            calendar: self.conflicts.calendar,
            lanes,
            lenders,
            has_scopes: assignment.has_scopes,
            uses: is_planned.then(|| assignment.uses.into()),
        };
        let plan = &mut self.plans[usize::from(self.layout.shard_of(executor).0)];
        plan.works.extend(has_work.then_some(work));
    }

    #[inline]
    fn borrow_rows(&mut self, transaction: usize, assignment: &mut Assignment) {
        let keys = self.conflicts.keys_of(transaction);
        assignment.uses.put_count(keys.len());
        for row in keys {
            let (lent_to, number) = &mut self.numbers[row];
            if *lent_to == assignment.executor {
                Use::Again(*number as usize).write(&mut assignment.uses);
                continue;
            }
            (*lent_to, *number) = (assignment.executor, assignment.rows);
            assignment.rows += 1;
            let row = &self.conflicts.rows[row];
            if row.is_scope {
                assignment.has_scopes = true;
                assignment.has_whole_table |= row.key.len() == KEY_PREFIX_BYTES;
            }
            let lender = assignment.loan_from(self.layout.range_of(row.key));
            let (loan_keys, loan_rows, loan_writes) = &mut assignment.loans[lender];
            loan_keys.put_bytes(row.key);
            *loan_rows += 1;
            *loan_writes |= row.written;
            Use::NextFrom(lender).write(&mut assignment.uses);
        }
    }
}

/// What one executor borrows, while that is being worked out.
struct Assignment {
    executor: u16,
    rows: u32,
    lenders: FirstSeen,
    /// For each lender, the keys, their number, and whether any is written.
    loans: Vec<(Vec<u8>, usize, bool)>,
    uses: Vec<u8>,
    has_scopes: bool,
    /// Whether one of them is a table, so that it may need any range's rows.
    has_whole_table: bool,
}

impl Assignment {
    fn new(executor: u16, layout: &Layout) -> Assignment {
        let lenders = FirstSeen::new(layout.ranges().into());
        let (rows, loans, uses, has_scopes, has_whole_table) = Default::default();
        Assignment { executor, rows, lenders, loans, uses, has_scopes, has_whole_table }
    }

    /// The index of a range's loan, which is begun if there is none.
    #[inline]
    fn loan_from(&mut self, range: RangeId) -> usize {
        let lender = self.lenders.index_of(range.0);
        if lender == self.loans.len() {
            self.loans.push(Default::default());
        }
        lender
    }
}

/// Numbers small values in the order in which they are first seen.
struct FirstSeen {
    seen: Vec<u16>,
    indexes: Vec<Option<u16>>,
}

impl FirstSeen {
    fn new(values: usize) -> FirstSeen {
        FirstSeen { seen: Vec::new(), indexes: vec![None; values] }
    }

    #[inline]
    fn index_of(&mut self, value: u16) -> usize {
        let index = self.indexes[usize::from(value)].get_or_insert_with(|| {
            self.seen.push(value);
            (self.seen.len() - 1) as u16
        });
        usize::from(*index)
    }
}
