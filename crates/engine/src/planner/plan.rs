//! One shard's part of an epoch's plan, as the planner writes it and the shard reads it.

use bytes::Bytes;
use ledgerline_api::erased::{CalendarTime, LedgerTime};
use ledgerline_protocol::boundary::Boundary;
use ledgerline_protocol::codec::{Malformed, Put, Reader};
use ledgerline_protocol::limits::KEY_OVERHEAD_BYTES;
use ledgerline_protocol::{ExecutorId, LaneId, RangeId, Scan};

use crate::Setup;

#[derive(Default)]
pub(crate) struct Plan {
    pub boundary: Boundary,
    pub time: LedgerTime,
    pub calendar: CalendarTime,
    /// False, on every shard, if the epoch declares too much to be planned, or too many placed keys.
    /// One executor then runs all of it, and every shard lends to it.
    pub is_planned: bool,
    /// Whether the next epoch gets rows [forwarded](crate::executor::forwarding) from this one.
    pub forwards_rows: bool,
    /// How many transactions the whole epoch has, and its largest group.
    pub transactions: u32,
    pub largest_group: u32,
    /// As an owner: the rows to lend.
    pub loans: Vec<Loan>,
    /// As an owner: the scans to answer, each with the lane that asks.
    pub scans: Vec<(LaneId, Scan)>,
    /// As a sequencer: where each lane's transactions run.
    pub routes: Vec<Route>,
    /// What its executors run, if any has work.
    pub works: Vec<Work>,
}

/// The rows that one range lends to one executor.
pub(crate) struct Loan {
    pub range: RangeId,
    pub executor: ExecutorId,
    /// Whether any of them may be written.
    pub writes: bool,
    /// How many there are.
    pub rows: usize,
    /// Once those lent have this many bytes, the rest are withheld for a later slice.
    pub most_bytes: usize,
    /// The keys as byte strings, in the order in which the executor first uses them.
    pub keys: Bytes,
}

impl Loan {
    /// How much to prefetch for each row. One that takes no more than its cell is always worth it.
    pub fn row_bytes(&self) -> usize {
        self.most_bytes.div_ceil(self.rows.max(1)).max(KEY_OVERHEAD_BYTES)
    }
}

pub(crate) struct Route {
    pub lane: LaneId,
    /// Those that run any of the lane's transactions.
    pub executors: Vec<ExecutorId>,
    /// For each transaction, a number: its index into `executors`.
    pub executor_of: Bytes,
}

pub(crate) struct Work {
    pub executor: ExecutorId,
    /// That of its plan.
    pub calendar: CalendarTime,
    /// The lanes that send transactions, in order, and how many each sends.
    pub lanes: Vec<(LaneId, u32)>,
    /// The ranges that lend rows, and whether any of each one's may be written.
    pub lenders: Vec<(RangeId, bool)>,
    /// Whether any of its transactions declares a scope.
    pub has_scopes: bool,
    /// For each transaction, a count and that many [`Use`]s, one for each declared key. An
    /// epoch that is not planned has none.
    pub uses: Option<Bytes>,
}

/// Tells an executor which row a declared key stands for, so that it need not look keys up.
#[derive(Clone, Copy)]
pub(crate) enum Use {
    /// The next row from the lender with this index. Rows are numbered in order of first use.
    NextFrom(usize),
    /// The row with this number.
    Again(usize),
}

impl Use {
    #[inline]
    pub fn write(self, out: &mut Vec<u8>) {
        out.put_count(match self {
            Use::NextFrom(lender) => lender << 1,
            Use::Again(number) => number << 1 | 1,
        });
    }

    #[inline]
    pub fn read(reader: &mut Reader) -> Result<Use, Malformed> {
        let bits: usize = reader.number()?;
        Ok(if bits & 1 == 0 { Use::NextFrom(bits >> 1) } else { Use::Again(bits >> 1) })
    }
}

impl Plan {
    pub fn encode(&self) -> Vec<u8> {
        let key_bytes: usize = self.loans.iter().map(|loan| loan.keys.len()).sum();
        let route_bytes: usize = self.routes.iter().map(|route| route.executor_of.len()).sum();
        let use_bytes: usize = self.works.iter().flat_map(|work| &work.uses).map(Bytes::len).sum();
        let all_bytes = key_bytes + route_bytes + use_bytes;
        let mut out = Vec::with_capacity(all_bytes + 256);
        out.put_number(self.calendar.0);
        out.push(self.boundary as u8);
        out.put_number(self.time.0);
        out.push(self.is_planned.into());
        out.push(self.forwards_rows.into());
        out.put_number(self.transactions.into());
        out.put_number(self.largest_group.into());
        out.put_list(&self.loans, |out, loan| {
            out.put_number(loan.range.0.into());
            out.put_number(loan.executor.0.into());
            out.push(loan.writes.into());
            out.put_count(loan.rows);
            out.put_count(loan.most_bytes);
            out.put_bytes(&loan.keys);
        });
        out.put_list(&self.scans, |out, (lane, scan)| {
            out.put_number(lane.0.into());
            scan.write(out);
        });
        out.put_list(&self.routes, |out, route| {
            out.put_number(route.lane.0.into());
            out.put_list(&route.executors, |out, it| out.put_number(it.0.into()));
            out.put_bytes(&route.executor_of);
        });
        out.put_list(&self.works, |out, work| {
            out.put_number(work.executor.0.into());
            out.put_list(&work.lanes, |out, (lane, count)| {
                out.put_number(lane.0.into());
                out.put_number((*count).into());
            });
            out.put_list(&work.lenders, |out, (range, writes)| {
                out.put_number(range.0.into());
                out.push((*writes).into());
            });
            out.push(work.has_scopes.into());
            out.put_optional(work.uses.as_deref());
        });
        out
    }

    pub fn decode(body: &Bytes, setup: &Setup) -> Result<Plan, Malformed> {
        let Setup { layout, node, .. } = setup;
        let reader = &mut Reader(body);
        let range = |reader: &mut Reader| reader.below(layout.ranges()).map(RangeId);
        let executor = |reader: &mut Reader| reader.below(layout.executors()).map(ExecutorId);
        let lane = |reader: &mut Reader| reader.below(layout.lanes).map(LaneId);
        let bytes = |reader: &mut Reader| reader.bytes().map(|bytes| body.slice_ref(bytes));
        let calendar = CalendarTime(reader.number()?);
        Ok(Plan {
            calendar,
            boundary: Boundary::read(reader)?,
            time: LedgerTime(reader.number()?),
            is_planned: reader.flag()?,
            forwards_rows: reader.flag()?,
            transactions: reader.number()?,
            largest_group: reader.number()?,
            loans: reader.list(|item| {
                let (range, executor) = (range(item)?, executor(item)?);
                let (writes, rows) = (item.flag()?, item.number()?);
                let most_bytes = item.number::<u32>()? as usize;
                if layout.owner_of_range(range) != node.shard {
                    return Err(Malformed("a plan has another shard's loan"));
                }
                Ok(Loan { range, executor, writes, rows, most_bytes, keys: bytes(item)? })
            })?,
            scans: reader.list(|item| match (lane(item)?, Scan::read(item)?) {
                (_, it) if !setup.can_scan(&it) || layout.owner_of(&it.start) != node.shard => {
                    Err(Malformed("a plan has a scan that its shard cannot answer"))
                }
                scan => Ok(scan),
            })?,
            routes: reader.list(|item| {
                let lane = lane(item)?;
                Ok(Route { lane, executors: item.list(executor)?, executor_of: bytes(item)? })
            })?,
            works: reader.list(|work| {
                Ok(Work {
                    executor: executor(work)?,
                    calendar,
                    lanes: work.list(|item| Ok((lane(item)?, item.number()?)))?,
                    lenders: work.list(|item| Ok((range(item)?, item.flag()?)))?,
                    has_scopes: work.flag()?,
                    uses: work.optional()?.map(|uses| body.slice_ref(uses)),
                })
            })?,
        })
    }
}
