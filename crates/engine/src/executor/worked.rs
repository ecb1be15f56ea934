//! The rows that an executor has borrowed, with what its transactions have made of them.

use std::ops::Range;

use ledgerline_api::erased::LedgerTime;
use ledgerline_protocol::RangeId;
use ledgerline_protocol::codec::{Malformed, Put};

use crate::owner::lending::Lent;

pub(crate) const NOT_LENT: Malformed = Malformed("a row is used that was not lent");

/// What it takes to undo one write.
const GUESS_BYTES: usize = 24;

/// The rows of an executor's slice.
#[derive(Default)]
pub(crate) struct Worked {
    /// In order of first use, which gives them their numbers.
    rows: Vec<Borrowed>,
    /// The loans as they came, and then the values that did not fit where the old ones were.
    values: Vec<u8>,
    /// For each lender, the numbers of its rows. Empty if all rows have gone back to their owners.
    loans: Vec<(RangeId, Vec<u32>)>,
    /// The deadlines that rows were lent with, as far as the last row that has one.
    deadlines: Vec<Option<LedgerTime>>,
    /// How many rows the run loop has come to.
    reached: usize,
    bytes: usize,
}

#[derive(Clone, Default)]
struct Borrowed {
    /// Where its value is. That is empty if it is absent or withheld.
    place: Range<u32>,
    is_present: bool,
    changed: bool,
    withheld: bool,
}

/// What undoes the writes of [scouts](crate::executor::scoped).
pub(crate) struct Guesses {
    replaced: Vec<(usize, Borrowed)>,
    value_bytes: usize,
}

impl Worked {
    /// Has room for about so many rows, and bytes of their values.
    pub fn new(
        lenders: impl ExactSizeIterator<Item = RangeId>,
        rows: usize,
        bytes: usize,
    ) -> Worked {
        let rows_each = rows / lenders.len().max(1);
        let loans = lenders.map(|owner| (owner, Vec::with_capacity(rows_each))).collect();
        let (rows, values) = (Vec::with_capacity(rows), Vec::with_capacity(bytes));
        Worked { rows, values, loans, ..Worked::default() }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.rows.len()
    }

    /// What the values of the [reached](Self::reach) rows take, those that were outgrown included.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Copies a body that has rows in it, and returns where it ends.
    pub fn take_in(&mut self, body: &[u8]) -> usize {
        append(&mut self.values, body).end as usize
    }

    /// Adds the next row of the lender with this index, and returns its number.
    #[inline(always)]
    pub fn add(&mut self, lender: usize) -> usize {
        self.loans[lender].1.push(self.rows.len() as u32);
        self.rows.push(Borrowed::default());
        self.rows.len() - 1
    }

    /// Gives a row what was lent for it, which ends there in a body that was [taken in](Self::take_in).
    #[inline(always)]
    pub fn fill(&mut self, number: usize, lent: Lent, end: usize) {
        let row = &mut self.rows[number];
        match lent {
            Lent::Row(Some(value)) | Lent::Expiring(value, _) => {
                (row.place, row.is_present) = ((end - value.len()) as u32..end as u32, true);
            }
            Lent::Row(None) => {}
            Lent::Withheld => row.withheld = true,
        }
        if let Lent::Expiring(_, deadline) = lent {
            self.deadlines.resize(self.deadlines.len().max(number + 1), None);
            self.deadlines[number] = Some(deadline);
        }
    }

    /// The deadline that a row was lent with.
    pub fn deadline(&self, number: usize) -> Option<LedgerTime> {
        *self.deadlines.get(number)?
    }

    pub fn is_changed(&self, number: usize) -> bool {
        self.rows[number].changed
    }

    /// The next transaction uses this row.
    #[inline]
    pub fn reach(&mut self, number: usize) {
        if number == self.reached {
            self.bytes += self.rows[number].place.len();
            self.reached += 1;
        }
    }

    pub fn is_withheld(&self, number: usize) -> bool {
        self.rows[number].withheld
    }

    #[inline]
    pub fn get(&self, number: usize) -> Option<&[u8]> {
        let Borrowed { place, is_present, .. } = &self.rows[number];
        is_present.then(|| &self.values[place.start as usize..place.end as usize])
    }

    /// Puts a value where the old one was if it fits, and otherwise at the end.
    #[inline]
    pub fn set(&mut self, number: usize, value: Option<&[u8]>) {
        let row = &mut self.rows[number];
        (row.is_present, row.changed) = (value.is_some(), true);
        let value = value.unwrap_or_default();
        if value.len() <= row.place.len() {
            row.place.end = row.place.start + value.len() as u32;
            self.values[row.place.start as usize..row.place.end as usize].copy_from_slice(value);
        } else {
            row.place = append(&mut self.values, value);
            self.bytes += value.len();
        }
    }

    /// The size of these rows.
    pub fn size_of(&self, numbers: &[u32]) -> usize {
        numbers.iter().filter_map(|&number| self.get(number as usize)).map(<[u8]>::len).sum()
    }

    /// Whether that is over so many bytes.
    pub fn are_over(&self, numbers: &[u32], most_bytes: usize) -> bool {
        self.values.len() > most_bytes && self.size_of(numbers) > most_bytes
    }

    /// Adds a row that no loan names, as withheld, and returns its number.
    #[inline]
    pub fn add_unknown(&mut self) -> usize {
        self.rows.push(Borrowed { withheld: true, ..Borrowed::default() });
        self.rows.len() - 1
    }

    /// Gives a withheld row the value that its owner has.
    #[inline]
    pub fn learn(&mut self, number: usize, value: Option<&[u8]>) {
        let place = append(&mut self.values, value.unwrap_or_default());
        self.rows[number] = Borrowed { place, is_present: value.is_some(), ..Borrowed::default() };
    }

    /// A row that may be withheld is about to be set. Returning it takes so many bytes beside its value.
    #[inline]
    pub fn prepare_write(&mut self, number: usize, bytes: usize) {
        let row = &mut self.rows[number];
        row.withheld = false;
        self.bytes += if row.changed { 0 } else { bytes + row.place.len() };
    }

    pub fn begin_guesses(&self) -> Guesses {
        Guesses { replaced: Vec::new(), value_bytes: self.values.len() }
    }

    /// Sets a row until the guesses are [undone](Self::undo).
    pub fn guess(&mut self, number: usize, value: Option<&[u8]>, guesses: &mut Guesses) {
        guesses.replaced.push((number, self.rows[number].clone()));
        self.learn(number, value);
    }

    /// About the memory that guesses take.
    pub fn bytes_of(&self, guesses: &Guesses) -> usize {
        self.values.len() - guesses.value_bytes + guesses.replaced.len() * GUESS_BYTES
    }

    pub fn undo(&mut self, Guesses { mut replaced, value_bytes }: Guesses) {
        if planted!("a-scout-overtakes-its-turn") {
            replaced.pop();
        } else {
            self.values.truncate(value_bytes);
        }
        replaced.into_iter().rev().for_each(|(number, row)| self.rows[number] = row);
    }

    /// Looks up the numbers of an owner's rows by their place in its loan. `None` if one is not here.
    pub fn loan_of(&self, owner: RangeId) -> impl Fn(usize) -> Result<Option<usize>, Malformed> {
        let loan = self.loans.iter().find(|(lender, _)| *lender == owner);
        move |place| {
            if self.loans.is_empty() {
                return Ok(None);
            }
            let number =
                *loan.and_then(|(_, numbers)| numbers.get(place)).ok_or(NOT_LENT)? as usize;
            Ok((!self.is_withheld(number)).then_some(number))
        }
    }

    /// Appends a lender's changed rows: how many lent rows to skip, and then the new value.
    pub fn put_changes(&self, lender: usize, body: &mut Vec<u8>) {
        let Some((_, loan)) = self.loans.get(lender) else { return };
        body.reserve(3 * self.bytes() / (2 * self.loans.len()));
        let mut skipped = 0;
        for number in loan.iter().map(|&number| number as usize) {
            if self.rows[number].changed {
                body.put_count(std::mem::take(&mut skipped));
                body.put_optional(self.get(number));
            } else {
                skipped += 1;
            }
        }
    }
}

#[inline]
fn append(values: &mut Vec<u8>, value: &[u8]) -> Range<u32> {
    values.extend_from_slice(value);
    let end = u32::try_from(values.len()).expect("a slice and one event's rows are under 4 GiB");
    end - value.len() as u32..end
}
