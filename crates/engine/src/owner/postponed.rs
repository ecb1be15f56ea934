//! Appends that the next epoch need not wait for.
//!
//! Putting new rows in order is most of the work of taking them back. If the next epoch names no row
//! of their table, it is lent its rows first, and they are written while its executors run.
//! That is after as many rounds as the last epoch had. Only loans and rounds on other tables come between.

use std::collections::BTreeSet;

use bytes::Bytes;
use ledgerline_api::Application;
use ledgerline_api::erased::{LedgerTime, TableSchema, table_of};
use ledgerline_protocol::codec::{Malformed, Reader};
use ledgerline_protocol::{Epoch, RangeId, Spillable};

use super::{Owner, Stage};
use crate::Stop;
use crate::owner::address::Addresses;
use crate::owner::lending::Request;
use crate::owner::loan::Loan;
use crate::owner::returns::{self, Return};
use crate::shard::Shard;

/// What has been written in the scopes of one table and range: the keys, and their changes.
pub(crate) type Writes<Changes> = (RangeId, Addresses, Changes);

pub(crate) struct Postponed {
    written_at: (Epoch, LedgerTime),
    all: Vec<Writes<Bytes>>,
    /// How many rounds or later slices their epoch had.
    pub rounds: u32,
}

impl Postponed {
    /// Takes those of an epoch's last writes that can wait until `next` is lent, if any can.
    pub fn take_from(
        (writes, written_at): (&mut Vec<Writes<&[u8]>>, (Epoch, LedgerTime)),
        (rounds, next): (u32, &[Loan]),
        application: &Application,
    ) -> Option<Postponed> {
        let mut can_wait = Vec::from_iter(application.tables().iter().map(TableSchema::is_ordered));
        can_wait.resize(256, false);
        let table = |key: &[u8]| usize::from(table_of(key).0);
        let named = next.iter().flat_map(|loan| loan.rows.iter());
        let named = named
            .filter(|it| application.parent_of(it.key).is_some() && !application.is_scope(it.key));
        named.for_each(|it| can_wait[table(it.key)] &= planted!("a-loan-overtakes-an-append"));
        let taken = writes.extract_if(.., |it| it.1.iter().all(|it| can_wait[table(it.key)]));
        let all = Vec::from_iter(taken.map(|it| (it.0, it.1, Bytes::copy_from_slice(it.2))));
        (!all.is_empty()).then_some(Postponed { written_at, all, rounds })
    }

    /// Whether a return only asks for a round, which none of the writes concerns.
    pub fn lets_pass(&self, body: &[u8]) -> bool {
        let Ok(Some(Request { keys, round: Some(scans), .. })) = Request::read(&mut Reader(body))
        else {
            return false;
        };
        let mut keys = Reader(&keys);
        let keys = std::iter::from_fn(|| keys.stored_key().ok()).map(table_of);
        let mut asked = keys.chain(scans.iter().map(|scan| table_of(&scan.start)));
        let own = self.all.iter().filter_map(|(_, rows, _)| rows.iter().next());
        let own = BTreeSet::from_iter(own.map(|first| table_of(first.key)));
        !asked.any(|table| own.contains(&table)) || planted!("a-round-overtakes-an-append")
    }

    pub fn write(self, shard: &mut Shard) -> Result<(), Malformed> {
        let all = self.all.iter().map(|&(range, ref addresses, ref body)| Return {
            range,
            addresses,
            handles: &[],
            body,
        });
        returns::write_all(&Vec::from_iter(all), self.written_at, shard)
    }
}

impl Owner {
    /// Writes the postponed rows once that delays no executor, or they are needed. Until then it takes
    /// the requests of rounds. Says whether it did either.
    pub(super) fn catch_up(
        &mut self,
        is_awaited: impl Fn(Epoch, u32) -> bool,
        shard: &mut Shard,
    ) -> Result<bool, Stop> {
        let oldest = self.reserved.front_mut().filter(|oldest| oldest.stage == Stage::Lent);
        let Some((oldest, postponed)) = oldest.zip(self.postponed.as_ref()) else {
            return Ok(false);
        };
        let is_due = oldest.slice >= postponed.rounds && !is_awaited(oldest.epoch, oldest.slice);
        let can_pass = |body: &Spillable| body.read(|body| postponed.lets_pass(body));
        match oldest.collect_returns(shard) {
            Some(bodies) if !bodies.is_empty() && bodies.iter().all(can_pass) => {
                self.take_back(shard)
            }
            None if !is_due => Ok(false),
            _ => Ok(self.postponed.take().map(|it| it.write(shard)).transpose()?.is_some()),
        }
    }
}
