//! The rows that an executor has borrowed, with what its transactions have made of them.

use std::ops::Range;

use super::lending::Lent;
use crate::ShardId;
use crate::codec::{Malformed, Put};

pub(super) const NOT_LENT: Malformed = Malformed("a row is used that was not lent");

/// An executor's rows, once a slice has run.
#[derive(Default)]
pub(crate) struct Worked {
    /// The rows as each [strand](super::strands) left them. A serial run is one strand.
    pub(super) strands: Vec<Rows>,
    /// For each lender, the numbers of its rows. Empty if all rows have gone back to their owners.
    pub(super) loans: Vec<(ShardId, Vec<u32>)>,
}

/// One strand's rows. It has an entry for every row of the slice, and the values of those it uses.
#[derive(Default)]
pub(super) struct Rows {
    /// In order of first use.
    pub entries: Vec<Borrowed>,
    pub values: Vec<u8>,
}

pub(super) struct Borrowed {
    /// Where its value is. That is empty if it is absent, withheld, or only another strand's.
    place: Range<u32>,
    is_present: bool,
    changed: bool,
    pub withheld: bool,
    /// The strand that uses it first. No other can write it.
    strand: u8,
}

impl Rows {
    /// Adds a row that `strand` is the first to use, with its value if that is needed here.
    #[inline(always)]
    pub fn add(&mut self, lent: Lent, strand: u8, is_needed: bool) {
        let (value, withheld) = match lent {
            Lent::Row(value) => (value.filter(|_| is_needed), false),
            Lent::Withheld => (None, true),
        };
        let place = value.map_or(0..0, |value| append(&mut self.values, value));
        let is_present = value.is_some();
        self.entries.push(Borrowed { place, is_present, changed: false, withheld, strand });
    }

    #[inline]
    pub fn get(&self, number: usize) -> Option<&[u8]> {
        let Borrowed { place, is_present, .. } = &self.entries[number];
        is_present.then(|| &self.values[place.start as usize..place.end as usize])
    }

    /// Puts a value where the old one was if it fits, and otherwise at the end.
    #[inline]
    pub fn set(&mut self, number: usize, value: Option<&[u8]>) {
        let row = &mut self.entries[number];
        (row.is_present, row.changed) = (value.is_some(), true);
        let value = value.unwrap_or_default();
        if value.len() <= row.place.len() {
            row.place.end = row.place.start + value.len() as u32;
            self.values[row.place.start as usize..row.place.end as usize].copy_from_slice(value);
        } else {
            row.place = append(&mut self.values, value);
        }
    }
}

#[inline]
fn append(values: &mut Vec<u8>, value: &[u8]) -> Range<u32> {
    values.extend_from_slice(value);
    let end = u32::try_from(values.len()).expect("a slice and one event's rows are under 4 GiB");
    end - value.len() as u32..end
}

impl Worked {
    /// Looks an owner's rows up by their place in its loan.
    pub(crate) fn loan_of<'a>(
        &'a self,
        owner: ShardId,
    ) -> impl Fn(usize) -> Result<Lent<'a>, Malformed> {
        let loan = self.loans.iter().find(|(lender, _)| *lender == owner);
        move |place| {
            if self.loans.is_empty() {
                return Ok(Lent::Withheld);
            }
            let number =
                *loan.and_then(|(_, numbers)| numbers.get(place)).ok_or(NOT_LENT)? as usize;
            let rows = self.rows_with(number);
            Ok(match rows.entries[number].withheld {
                true => Lent::Withheld,
                false => Lent::Row(rows.get(number)),
            })
        }
    }

    /// Appends a lender's changed rows: how many lent rows to skip, and then the new value.
    pub(crate) fn put_changes(&self, lender: usize, body: &mut Vec<u8>) {
        let Some((_, loan)) = self.loans.get(lender) else { return };
        let bytes: usize = self.strands.iter().map(|rows| rows.values.len()).sum();
        body.reserve(3 * bytes / (2 * self.loans.len()));
        let mut skipped = 0;
        for number in loan.iter().map(|&number| number as usize) {
            let rows = self.rows_with(number);
            if rows.entries[number].changed {
                body.put_count(std::mem::take(&mut skipped));
                body.put_optional(rows.get(number));
            } else {
                skipped += 1;
            }
        }
    }

    /// The strand's rows that hold this row's last value.
    #[inline]
    fn rows_with(&self, number: usize) -> &Rows {
        &self.strands[usize::from(self.strands[0].entries[number].strand)]
    }
}
