//! What every shard learns of an epoch, from the first piece of each lane's keys.

use ledgerline_api::erased::{CalendarTime, LedgerTime};
use ledgerline_protocol::boundary::Boundary;
use ledgerline_protocol::codec::{Malformed, Put, Reader};
use ledgerline_protocol::{Epoch, Scan};

/// What holds for a whole epoch, or a batch's share in that.
#[derive(Clone, Copy, Default)]
pub(super) struct Facts {
    pub epoch: Epoch,
    /// The epoch is lent once this one has settled. The marks of those between the two count.
    pub lent_after: Epoch,
    pub boundary: Boundary,
    pub time: LedgerTime,
    pub calendar: CalendarTime,
    pub transactions: usize,
    /// How many keys those declare.
    pub keys: usize,
}

impl Facts {
    /// Writes a batch's facts, with its scans of one shard's rows.
    pub fn write(&self, scans: &[&Scan]) -> Vec<u8> {
        let mut out = vec![self.boundary as u8];
        out.put_number(self.time.0);
        out.put_number(self.calendar.0);
        out.put_count(self.transactions);
        out.put_count(self.keys);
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
        Ok((transactions, reader.list(Scan::read)?))
    }
}
