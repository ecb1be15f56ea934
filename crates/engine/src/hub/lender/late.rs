//! A range's dealings with the hub in its oldest epoch: storing late returns, and answering rounds.

use std::ops::Range;

use bytes::Bytes;
use ledgerline_api::erased::slot_of;
use ledgerline_protocol::codec::{Malformed, Put, Reader};
use ledgerline_protocol::{Epoch, Scan};

use super::{Lender, Made, SCANS_PER_RANGE};
use crate::hub::cells::LateReturn;
use crate::hub::facts::Facts;
use crate::hub::loans::Reading;
use crate::owner::rows::{Asker, RangeRows, RowHandle};

/// What the hub has asked for, while that is being read.
pub(super) struct Answer {
    pub keys: Vec<(Bytes, RowHandle)>,
    most_bytes: usize,
    pub reading: Reading,
    rows: Vec<u8>,
    pub pages: Vec<OwedPage>,
}

/// The most that a scan's page may take, and that page once it is here.
type OwedPage = (usize, Option<Vec<u8>>);

impl Answer {
    pub fn can_go_on(&self) -> bool {
        !self.reading.is_cold && self.pages.iter().all(|(_, page)| page.is_some())
    }
}

impl Lender {
    /// Stores some of the oldest epoch's large early returns. All lanes' together may not fit into memory.
    pub(super) fn store_early(&mut self, rows: &mut RangeRows) -> Result<(), Malformed> {
        let marked = self.marks.of_mut(self.settled.next());
        marked.store_large_early(rows, self.setup.layout.limits.stored_bytes())?;
        self.awaits_room = !marked.unstored.is_empty();
        Ok(())
    }

    /// The last epoch of whose early returns no more than one step is left to store.
    pub fn stored(&self) -> Epoch {
        let oldest = self.settled.next();
        let is_stored = oldest <= self.returned && self.marks.of(oldest).unstored.is_empty();
        if is_stored { oldest } else { self.settled }
    }

    /// Stores what the oldest epoch has written so far. It has then settled, or the hub asks for rows.
    pub(super) fn take_late(&mut self, rows: &mut RangeRows) -> Result<(), Malformed> {
        let epoch = self.settled.next();
        let (piece, is_last) = self.late.remove(&epoch).expect("it has come");
        let marked = self.marks.of_mut(epoch);
        let facts = marked.facts;
        if let Some(piece) = piece {
            let late = LateReturn::read(&piece)?;
            marked.store(late.by_cell, rows)?;
            let (mut reader, mut by_key) = (Reader(late.by_key), Vec::new());
            while !reader.is_empty() {
                let key = read_key(&mut reader, &self.slots)?;
                by_key.push((key, RowHandle::default(), reader.optional()?));
            }
            rows.write(epoch, by_key.into_iter());
            let (mut reader, mut keys) = (Reader(late.asked), Vec::new());
            while !reader.is_empty() {
                let key = piece.slice_ref(read_key(&mut reader, &self.slots)?);
                keys.push((key, RowHandle::default()));
            }
            if !is_last {
                let row_bytes = late.most_bytes / keys.len().max(1);
                rows.find(epoch, keys.iter_mut().map(|(key, it)| (&key[..], it)), row_bytes);
                let (most_bytes, reading) = (late.most_bytes, Reading::default());
                let pages = self.start_scans(late.scans, facts, rows)?;
                self.answering =
                    Some(Answer { keys, most_bytes, reading, rows: Vec::new(), pages });
            }
        }
        if is_last {
            if facts.boundary.is_checkpoint() {
                rows.save(epoch);
            }
            let marked = self.marks.of_mut(epoch);
            if marked.is_large {
                marked.rows = Vec::new();
            }
            self.settled = epoch;
        }
        Ok(())
    }

    /// Starts the scans that the hub asks for. A page's last row may go over its share, and only the first
    /// page may do so by more than that share.
    fn start_scans(
        &self,
        asked: &[u8],
        facts: Facts,
        rows: &mut RangeRows,
    ) -> Result<Vec<OwedPage>, Malformed> {
        let (mut reader, mut scans, mut shares) = (Reader(asked), Vec::new(), Vec::new());
        while !reader.is_empty() {
            let scan = Scan::read(&mut reader)?;
            if !(self.setup.can_scan(&scan) && self.slots.contains(&slot_of(&scan.start))) {
                return Err(Malformed("a round has a scan that its range cannot answer"));
            }
            shares.push(if scans.is_empty() { usize::MAX } else { 2 * scan.most_bytes + 2 });
            scans.push((usize::from(self.id.0) * SCANS_PER_RANGE + scans.len(), scan));
        }
        Ok(shares
            .into_iter()
            .zip(rows.scan((facts.epoch, facts.time), Asker::Round, scans))
            .collect())
    }

    pub(super) fn answer(&mut self, rows: &mut RangeRows) {
        let Facts { epoch, time, .. } = self.marks.of(self.settled.next()).facts;
        let Some(Answer { keys, most_bytes, reading, rows: out, .. }) = &mut self.answering else {
            return;
        };
        let unread = keys[reading.next..].iter_mut().map(|(key, handle)| (&key[..], handle));
        // The first row is answered even with no room, and a read without any would never send for it.
        let room_bytes = most_bytes.saturating_sub(reading.spent_bytes).max(1);
        let read = rows.read((epoch, time), unread, room_bytes, |_, row| {
            out.put_optional(row);
            reading.next += 1;
            reading.spent_bytes += row.map_or(0, <[u8]>::len);
            reading.spent_bytes < *most_bytes
        });
        reading.is_cold = read.is_err();
        if let Some(answer) = self.answering.take_if(|answer| !answer.reading.is_cold) {
            let mut out = Vec::with_capacity(answer.rows.len() + 4);
            out.put_bytes(&answer.rows);
            for (most_bytes, page) in answer.pages {
                out.put_optional(page.as_deref().filter(|page| page.len() <= most_bytes));
            }
            self.made.push((epoch, Made::Supply(out.into())));
        }
    }
}

fn read_key<'a>(reader: &mut Reader<'a>, slots: &Range<u16>) -> Result<&'a [u8], Malformed> {
    let key = Some(reader.stored_key()?).filter(|key| slots.contains(&slot_of(key)));
    key.ok_or(Malformed("a key has come to another range"))
}
