//! Finding an epoch's groups.

use std::ops::Range;

use hashbrown::HashTable;
use ledgerline_api::erased::{CalendarTime, LedgerTime};
use ledgerline_protocol::batch::Planning;
use ledgerline_protocol::boundary::Boundary;
use ledgerline_protocol::codec::{Malformed, Reader};
use ledgerline_protocol::{Epoch, LaneId, Scan};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Setup;
use crate::planner::packing::Groups;
use crate::planner::scopes;
use crate::report::{SAMPLED_KEYS, sampled_places};
use crate::transaction::Key;

/// Which transaction declares which row. Both are numbered in order of appearance.
#[derive(Default)]
pub(crate) struct Conflicts<'a> {
    pub planning: Planning,
    pub boundary: Boundary,
    pub time: LedgerTime,
    pub calendar: CalendarTime,
    /// Whether some lane had no room for all of its keys.
    pub is_incomplete: bool,
    pub scans: Vec<(LaneId, Scan)>,
    pub rows: Vec<Row<'a>>,
    /// If any of them is a scope, each scope and row within it that conflict.
    pub in_scopes: Option<Vec<(usize, usize)>>,
    /// The transactions of each lane.
    pub lanes: Vec<Range<usize>>,
    /// Every declared key, as its row's number.
    declared: Vec<u32>,
    /// Where in `declared` each transaction's keys start, and where the last one's end.
    starts: Vec<u32>,
}

pub(crate) struct Row<'a> {
    pub key: &'a [u8],
    /// Whether any transaction declares that it writes it.
    pub written: bool,
    pub is_scope: bool,
    /// Whether it conflicts with a scope around it, or with a row within it.
    is_joined: bool,
    first_user: u32,
}

impl<'a> Conflicts<'a> {
    /// Reads each lane's declaration: a boundary, two times, scans, whether keys are left out, and the keys.
    pub fn read(declarations: &[&'a [u8]], setup: &Setup) -> Result<Conflicts<'a>, Malformed> {
        let seed = setup.ledger;
        let expected_keys = declarations.iter().map(|it| it.len()).sum::<usize>() / 12;
        let mut this = Conflicts {
            rows: Vec::with_capacity(expected_keys),
            declared: Vec::with_capacity(expected_keys),
            starts: vec![0],
            ..Conflicts::default()
        };
        let mut index = HashTable::with_capacity(expected_keys);
        for declaration in declarations {
            let mut reader = Reader(declaration);
            let planning = reader.one_of([Planning::First, Planning::Second])?;
            if this.lanes.is_empty() {
                this.planning = planning;
            }
            this.boundary = this.boundary.max(Boundary::read(&mut reader)?);
            this.time = this.time.max(LedgerTime(reader.number()?));
            this.calendar = this.calendar.max(CalendarTime(reader.number()?));
            let lane = LaneId(this.lanes.len() as u16);
            this.scans.extend(reader.list(|it| Ok((lane, Scan::read(it)?)))?);
            this.is_incomplete |= reader.flag()?;
            let first = this.transactions();
            while !reader.is_empty() {
                for _ in 0..reader.count()? {
                    this.declare(Key::read(&mut reader)?, &mut index, seed);
                }
                this.starts.push(this.declared.len() as u32);
            }
            this.lanes.push(first..this.transactions());
        }
        this.in_scopes = scopes::find_conflicts(&mut this.rows, &setup.application, |rows, key| {
            let is_same = |&row: &u32| rows[row as usize].key == key;
            Some(*index.find(xxh3_64_with_seed(key, seed), is_same)? as usize)
        });
        for &(scope, row) in this.in_scopes.iter().flatten() {
            (this.rows[scope].is_joined, this.rows[row].is_joined) = (true, true);
        }
        Ok(this)
    }

    #[inline]
    fn declare(&mut self, key: Key<'a>, index: &mut HashTable<u32>, seed: u64) {
        let first_user = self.transactions() as u32;
        let rows = &mut self.rows;
        let hash = |bytes| xxh3_64_with_seed(bytes, seed);
        let entry = index.entry(
            hash(key.bytes),
            |&row| rows[row as usize].key == key.bytes,
            |&row| hash(rows[row as usize].key),
        );
        let row = *entry.or_insert(rows.len() as u32).get();
        match rows.get_mut(row as usize) {
            Some(known) if planted!("readers-join-no-group") => known.written &= key.writes,
            Some(known) => known.written |= key.writes,
            None => rows.push(Row {
                key: key.bytes,
                written: key.writes,
                is_scope: false,
                is_joined: false,
                first_user,
            }),
        }
        self.declared.push(row);
    }

    pub fn transactions(&self) -> usize {
        self.starts.len() - 1
    }

    /// A transaction's rows.
    #[inline]
    pub fn keys_of(&self, transaction: usize) -> impl ExactSizeIterator<Item = usize> {
        let keys = self.starts[transaction] as usize..self.starts[transaction + 1] as usize;
        self.declared[keys].iter().map(|&row| row as usize)
    }

    /// The written keys of a few evenly spaced transactions, from which a shell finds hot keys.
    pub fn sample(&self, epoch: Epoch) -> Vec<Vec<Vec<u8>>> {
        let written_keys = |transaction| {
            let rows = self.keys_of(transaction).map(|row| &self.rows[row]);
            let written = rows.filter(|row| row.written && !row.is_scope);
            written.take(SAMPLED_KEYS).map(|row| row.key.into()).collect()
        };
        sampled_places(epoch, self.transactions()).map(written_keys).collect()
    }

    /// Joins the transactions that use a row which any of them writes.
    pub fn groups(&self) -> Groups {
        let mut groups = Groups::new(self.transactions());
        for transaction in 0..self.transactions() {
            for row in self.keys_of(transaction) {
                let Row { written, is_joined, first_user, .. } = self.rows[row];
                if (written || is_joined) && first_user as usize != transaction {
                    groups.join(transaction as u32, first_user);
                }
            }
        }
        for &(scope, row) in self.in_scopes.iter().flatten() {
            groups.join(self.rows[scope].first_user, self.rows[row].first_user);
        }
        groups
    }
}
