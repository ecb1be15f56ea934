//! A client's *search*: one read of a page of an index's entries, and of the rows that they name.
//!
//! It declares the scopes that an event would for the same value, and misses rows as an event does. So
//! it has one place in the serial order, however busy the value is.

use ledgerline_api::Application;
use ledgerline_api::erased::{IndexSchema, LookUps, Span, end_of};
use ledgerline_protocol::Scan;
use ledgerline_protocol::codec::{Malformed, Put, Reader};

use crate::transaction::{Key, Transaction};

/// Appends a search's keys, and its transaction. One that this version has no index for is deferred.
pub(crate) fn declare(
    application: &Application,
    scan: &Scan,
    keys: &mut Vec<u8>,
    transactions: &mut Vec<u8>,
) {
    let Some(scopes) = scopes_of(scan, application) else {
        keys.put_count(0);
        return Transaction::DeferredRead.write(transactions);
    };
    let mut read = Vec::new();
    read.put_list(&scopes, |out, bytes| Key { bytes, writes: false }.write(out));
    keys.extend_from_slice(&read);
    scan.write(&mut read);
    Transaction::Read(&read).write(transactions);
}

fn scopes_of(scan: &Scan, application: &Application) -> Option<[Vec<u8>; 2]> {
    application.scopes_of_entries(&scan.start).filter(|[parent, _]| scan.end <= end_of(parent))
}

/// The scan of a [`Transaction::Read`], if it is a search.
pub(crate) fn scan_of(read: &[u8], application: &Application) -> Result<Option<Scan>, Malformed> {
    let mut read = Reader(read);
    (0..read.count()?).try_for_each(|_| Key::read(&mut read).map(drop))?;
    if read.is_empty() {
        return Ok(None);
    }
    let scan = Scan::read(&mut read)?;
    scopes_of(&scan, application).ok_or(Malformed("a search is of no index"))?;
    Ok(Some(scan))
}

/// Returns a [`Found`](ledgerline_protocol::Found), without its epoch and position.
pub(crate) fn find(scan: Scan, view: &impl LookUps) -> Result<Vec<u8>, Malformed> {
    let Scan { start, end, is_descending, most_rows, most_bytes } = scan;
    // One more entry shows whether another page follows.
    let span = Span { start, end, is_descending, most_rows: most_rows + 1 };
    let entries = if span.start < span.end { view.scan(&span) } else { Vec::new() };
    let (mut outcome, mut taken) = (Vec::new(), 0);
    while taken < entries.len().min(most_rows) && outcome.len() < most_bytes {
        let key = IndexSchema::key_in(entries[taken].1).ok_or(Malformed("an entry has no key"))?;
        if let Some(row) = view.get(key) {
            outcome.put_bytes(key);
            outcome.put_bytes(row);
        }
        taken += 1;
    }
    outcome.put_bytes(&[]);
    outcome.put_optional((taken < entries.len()).then(|| entries[taken - 1].0));
    Ok(outcome)
}
