//! What every shard learns of an epoch, from the first piece of each lane's keys.

use ledgerline_api::erased::{
    CalendarTime, KEY_PREFIX_BYTES, LedgerTime, TableId, TableSet, table_of,
};
use ledgerline_protocol::boundary::Boundary;
use ledgerline_protocol::codec::{Malformed, Put, Reader};
use ledgerline_protocol::{Epoch, Scan};
use ledgerline_release::Format;

/// What holds for a whole epoch, or a batch's share in that.
#[derive(Clone, Copy, Default)]
pub(super) struct Facts {
    pub epoch: Epoch,
    /// The epoch is lent once this one has settled. The marks of those between the two count.
    pub lent_after: Epoch,
    /// That of lane 0's batch. Only the hub knows it, which is that lane's sequencer.
    pub format: Format,
    pub boundary: Boundary,
    pub time: LedgerTime,
    pub calendar: CalendarTime,
    pub transactions: usize,
    /// How many keys those declare.
    pub keys: usize,
    /// Their size, which is about the most that the hub can be sent of them.
    pub bytes: usize,
    /// The tables in which any of them has a scope, in which any has the whole table's, and in which any
    /// may write through that.
    pub scoped: TableSet,
    pub wholly_scoped: TableSet,
    pub wholly_written: TableSet,
    /// Whether a lane had no room for some events' keys. Those may write any row.
    pub has_undeclared: bool,
}

impl Facts {
    /// Notes that a transaction declares this scope.
    pub fn add_scope(&mut self, key: &[u8], writes: bool) {
        self.scoped.insert(table_of(key));
        if key.len() == KEY_PREFIX_BYTES {
            self.wholly_scoped.insert(table_of(key));
            if writes {
                self.wholly_written.insert(table_of(key));
            }
        }
    }

    /// Whether any transaction may use rows that it does not name.
    pub fn may_have_scopes(&self) -> bool {
        self.has_undeclared || !self.scoped.is_empty()
    }

    /// Adds what another chunk or batch of the epoch declares.
    pub fn join(&mut self, other: &Facts) {
        self.transactions += other.transactions;
        self.keys += other.keys;
        self.bytes += other.bytes;
        self.has_undeclared |= other.has_undeclared;
        for (own, others) in self.table_sets_mut().into_iter().zip(other.table_sets()) {
            tables_in(others).for_each(|table| own.insert(table));
        }
    }

    fn table_sets(&self) -> [TableSet; 3] {
        [self.scoped, self.wholly_scoped, self.wholly_written]
    }

    fn table_sets_mut(&mut self) -> [&mut TableSet; 3] {
        [&mut self.scoped, &mut self.wholly_scoped, &mut self.wholly_written]
    }

    /// Writes a batch's facts, with its scans of one shard's rows.
    pub fn write(&self, scans: &[&Scan]) -> Vec<u8> {
        let mut out = vec![self.boundary as u8];
        out.put_number(self.time.0);
        out.put_number(self.calendar.0);
        out.put_count(self.transactions);
        out.put_count(self.keys);
        out.put_count(self.bytes);
        out.push(self.has_undeclared.into());
        for tables in self.table_sets() {
            out.put_bytes(&Vec::from_iter(tables_in(tables).map(|table| table.0)));
        }
        out.put_list(scans, |out, scan| scan.write(out));
        out
    }

    /// Adds a batch's facts, and returns its number of transactions and its scans.
    pub fn add(&mut self, written: &[u8]) -> Result<(usize, Vec<Scan>), Malformed> {
        let reader = &mut Reader(written);
        self.boundary = self.boundary.max(Boundary::read(reader)?);
        self.time = self.time.max(LedgerTime(reader.number()?));
        self.calendar = self.calendar.max(CalendarTime(reader.number()?));
        let transactions = reader.number::<u32>()? as usize;
        self.transactions += transactions;
        self.keys += reader.number::<u32>()? as usize;
        self.bytes += reader.number::<u32>()? as usize;
        self.has_undeclared |= reader.flag()?;
        for tables in self.table_sets_mut() {
            reader.bytes()?.iter().for_each(|&table| tables.insert(TableId(table)));
        }
        Ok((transactions, reader.list(Scan::read)?))
    }
}

pub(super) fn tables_in(set: TableSet) -> impl Iterator<Item = TableId> {
    let count = if set.is_empty() { 0 } else { usize::MAX };
    (0..=u8::MAX).take(count).map(TableId).filter(move |&table| set.contains(table))
}
