//! Finding each transaction's rows among a slice's loans. It does not need the forwarded rows, so it
//! can be done while those are on their way. So can parsing the events.

use std::collections::BTreeMap;

use ledgerline_protocol::codec::{Malformed, Reader};
use ledgerline_protocol::spilled::Opened;
use ledgerline_protocol::{ExecutorId, Limits, RangeId};

use crate::executor::scoped::Scoped;
use crate::executor::worked::{NOT_LENT, Worked};
use crate::owner::lending::Lent;
use crate::planner::plan::Use;

const NOT_FORWARDED: Malformed = Malformed("a row was redirected and not forwarded");

/// What executors of the epoch before have forwarded.
pub(crate) type Forwards = BTreeMap<ExecutorId, Opened>;

/// A slice's rows, and which transaction uses which.
#[derive(Default)]
pub(crate) struct Loaded {
    pub rows: Worked,
    /// For each transaction, a count and that many rows' numbers.
    pub uses: Vec<u32>,
    /// The size of the loans and forwards.
    pub lent_bytes: usize,
    pub has_withheld_rows: bool,
    pub scoped: Option<Box<Scoped>>,
    awaited: Vec<Awaited>,
}

/// The rows of one owner that one holder is to forward, in its order.
struct Awaited {
    owner: RangeId,
    holder: ExecutorId,
    rows: Vec<usize>,
}

impl Loaded {
    pub fn new(
        loans: &[(RangeId, Opened)],
        uses: &[u8],
        limits: &Limits,
    ) -> Result<Loaded, Malformed> {
        let lent_bytes: usize = loans.iter().map(|(_, loan)| loan.len()).sum();
        let room = (lent_bytes + limits.slice_bytes).min(4 * lent_bytes);
        let mut rows = Worked::new(loans.iter().map(|(owner, _)| *owner), uses.len(), room);
        let (mut lenders, mut awaited) = (Vec::new(), Vec::new());
        for &(owner, ref loan) in loans {
            let (mut unread, first_holder) = (Reader(loan), awaited.len());
            let holders = unread.list(|item| item.number().map(ExecutorId))?;
            awaited.extend(holders.into_iter().map(|holder| Awaited {
                owner,
                holder,
                rows: vec![],
            }));
            lenders.push((unread, rows.take_in(loan), first_holder..awaited.len()));
        }
        let (mut numbers, mut has_withheld_rows) = (Vec::with_capacity(uses.len()), false);
        let mut uses = Reader(uses);
        while !uses.is_empty() {
            let keys = uses.count()?;
            numbers.push(keys as u32);
            for _ in 0..keys {
                let number = match Use::read(&mut uses)? {
                    Use::Again(number) if number < rows.len() => number,
                    Use::Again(_) => return Err(NOT_LENT),
                    Use::NextFrom(lender) => {
                        let (unread, end, holders) = lenders.get_mut(lender).ok_or(NOT_LENT)?;
                        let number = rows.add(lender);
                        match Lent::read(unread)? {
                            Ok(lent) => {
                                has_withheld_rows |= matches!(lent, Lent::Withheld);
                                rows.fill(number, lent, *end - unread.0.len());
                            }
                            Err(holder) => {
                                let holder = awaited[holders.clone()].get_mut(holder);
                                holder.ok_or(NOT_FORWARDED)?.rows.push(number);
                            }
                        }
                        number
                    }
                };
                numbers.push(number as u32);
            }
        }
        Ok(Loaded { rows, uses: numbers, lent_bytes, has_withheld_rows, scoped: None, awaited })
    }

    /// Fills in the rows that were redirected, and returns their numbers.
    pub fn receive(&mut self, forwards: &Forwards) -> Result<Vec<usize>, Malformed> {
        let forwarded = self.awaited.iter().flat_map(|awaited| &awaited.rows).copied().collect();
        self.lent_bytes += forwards.values().map(|body| body.len()).sum::<usize>();
        for Awaited { owner, holder, rows } in std::mem::take(&mut self.awaited) {
            let mut sections = Reader(forwards.get(&holder).ok_or(NOT_FORWARDED)?);
            let mut unread = loop {
                let (from, section) = (RangeId(sections.number()?), sections.bytes()?);
                if from == owner {
                    break Reader(section);
                }
            };
            let end = self.rows.take_in(unread.0);
            for number in rows {
                let lent = Lent::read(&mut unread)?.map_err(|_| NOT_FORWARDED)?;
                self.has_withheld_rows |= matches!(lent, Lent::Withheld);
                self.rows.fill(number, lent, end - unread.0.len());
            }
        }
        forwards.values().for_each(Opened::check_again);
        Ok(forwarded)
    }
}

/// Takes the next transaction's rows off the front of [`Loaded::uses`].
#[inline]
pub(crate) fn next_rows<'a>(uses: &mut &'a [u32]) -> Result<&'a [u32], Malformed> {
    let keys = *uses.split_off_first().ok_or(NOT_LENT)?;
    uses.split_off(..keys as usize).ok_or(NOT_LENT)
}
