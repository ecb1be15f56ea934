//! Writing the rows that executors have returned.

use ledgerline_api::Application;
use ledgerline_api::erased::{LedgerTime, table_of};
use ledgerline_protocol::codec::{Malformed, Reader};
use ledgerline_protocol::{Epoch, RangeId};

use crate::owner::address::Addresses;
use crate::owner::rows::{RangeRows, RowHandle};
use crate::shard::Shard;

/// The rows that have come back for some addresses.
#[derive(Clone, Copy)]
pub(crate) struct Return<'a> {
    pub range: RangeId,
    pub addresses: &'a Addresses,
    /// There are none if the rows were not lent.
    pub handles: &'a [RowHandle],
    /// For each row, how many of the addresses to skip, and then the row.
    pub body: &'a [u8],
}

pub(crate) fn write_all(
    returns: &[Return],
    (epoch, now): (Epoch, LedgerTime),
    shard: &mut Shard,
) -> Result<(), Malformed> {
    let bytes: usize = returns.iter().map(|it| it.body.len()).sum();
    let slice_bytes = shard.context.layout().limits.slice_bytes;
    // Huge returns could overfill one slot together, so a table may leave between any two.
    for returns in returns.chunks(if bytes > 4 * slice_bytes { 1 } else { usize::MAX }) {
        let mut growth = [0; 256];
        for returned in returns.iter().filter(|_| bytes > slice_bytes / 4) {
            for (place, row) in returned.rows()? {
                let table = table_of(returned.addresses.get(place).key);
                growth[usize::from(table.0)] += row.map_or(0, <[u8]>::len);
            }
        }
        shard.rows.evict_unfit(&growth, &mut shard.context);
        let rows = returns.iter().map(|it| it.addresses.len()).sum();
        let application = &*shard.context.setup.application;
        let by_range = returns.iter().map(|it| (it.range, it));
        let written = shard.rows.in_each_range(by_range, rows, |_, range, returns| {
            returns.into_iter().try_for_each(|it| it.write(range, application, (epoch, now)))
        });
        shard.tend_ranges();
        written.into_iter().collect::<Result<(), _>>()?;
    }
    Ok(())
}

/// A row or its deletion, with its place among the addresses.
type Placed<'a> = (usize, Option<&'a [u8]>);

impl<'a> Return<'a> {
    fn rows(&self) -> Result<Vec<Placed<'a>>, Malformed> {
        let mut rows = Vec::with_capacity(self.addresses.len());
        let (mut reader, mut next) = (Reader(self.body), 0usize);
        while !reader.is_empty() {
            let place = next.saturating_add(reader.number()?);
            if place >= self.addresses.len() {
                return Err(Malformed("a row was returned that was not lent"));
            }
            rows.push((place, reader.optional()?));
            next = place + 1;
        }
        Ok(rows)
    }

    /// Rows of expiring tables get their deadlines here.
    fn write(
        &self,
        range: &mut RangeRows,
        application: &Application,
        (epoch, now): (Epoch, LedgerTime),
    ) -> Result<(), Malformed> {
        let (mut stamped, mut ends) = (Vec::new(), Vec::new());
        let mut rows = self.rows()?;
        if application.expiring_tables().next().is_some() {
            for &(place, row) in &rows {
                let table = table_of(self.addresses.get(place).key);
                stamped.extend_from_slice(row.unwrap_or_default());
                let schema = application.tables().get(usize::from(table.0));
                schema.filter(|_| row.is_some()).inspect(|it| it.add_deadline(&mut stamped, now));
                ends.push(stamped.len());
            }
            let mut start = 0;
            for ((_, row), end) in rows.iter_mut().zip(ends) {
                *row = row.and(Some(&stamped[std::mem::replace(&mut start, end)..end]));
            }
        }
        let handle = |place: usize| self.handles.get(place).copied().unwrap_or_default();
        let key = |place| self.addresses.get(place).key;
        range.write(epoch, rows.into_iter().map(|(place, row)| (key(place), handle(place), row)));
        Ok(())
    }
}
