//! Every value that a frame's rows have had, end to end.
//!
//! Eight bytes follow each. They hold its deadline if it has one, and let it be read a word at a time.

use crate::erased::LedgerTime;
use crate::stored::{PADDING_BYTES, Padded};
use crate::{Record, short, stored};

const TRAILER_BYTES: usize = PADDING_BYTES;

/// Where a value is, without its trailer. No slice begins after its end, so such places are marks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Place {
    start: u32,
    end: u32,
}

impl Place {
    pub const ABSENT: Place = Place { start: u32::MAX, end: 0 };
    /// In place of a write that has not been made, or of a row that has not been looked up.
    pub const NONE: Place = Place { start: u32::MAX - 1, end: 0 };

    #[inline]
    pub fn bytes(self) -> usize {
        self.end.saturating_sub(self.start) as usize
    }
}

#[derive(Default)]
pub(crate) struct Values(Vec<u8>);

impl Values {
    #[inline]
    pub fn len(&self) -> usize {
        self.0.len()
    }

    #[inline]
    pub fn truncate(&mut self, bytes: usize) {
        self.0.truncate(bytes);
    }

    #[inline(always)]
    pub fn get(&self, place: Place) -> Option<&[u8]> {
        self.0.get(place.start as usize..place.end as usize)
    }

    #[inline(always)]
    pub fn with_trailer(&self, place: Place) -> Option<Padded<'_>> {
        self.0.get(place.start as usize..place.end as usize + TRAILER_BYTES).and_then(Padded::new)
    }

    /// Checks that the value of an `R` reads back as it was written.
    #[inline(never)]
    pub fn check_readable<R: Record>(&self, place: Place) -> Result<(), &'static str> {
        stored::check_readable::<R>(self.with_trailer(place).expect("it is a value"))
    }

    /// Adds a row in its stored form. It ends with a deadline if there is a time to expire by.
    #[inline]
    pub fn add_stored(&mut self, stored: Option<&[u8]>, now: Option<LedgerTime>) -> Place {
        match (stored, now) {
            (Some(stored), Some(now)) if !now.has_expired(stored) => {
                let start = self.0.len();
                self.0.extend_from_slice(stored);
                self.place_from(start)
            }
            (_, Some(_)) => Place::ABSENT,
            (value, None) => self.add(value),
        }
    }

    #[inline]
    pub fn add(&mut self, value: Option<&[u8]>) -> Place {
        let Some(value) = value else { return Place::ABSENT };
        self.add_by(|out| short::append(out, value)).0
    }

    /// Adds the value that `append` writes.
    #[inline(always)]
    pub fn add_by<T>(&mut self, append: impl FnOnce(&mut Vec<u8>) -> T) -> (Place, T) {
        let start = self.0.len();
        let appended = append(&mut self.0);
        short::append_array(&mut self.0, [0; TRAILER_BYTES]);
        (self.place_from(start), appended)
    }

    /// Removes the value that was added last.
    pub fn take_back(&mut self, place: Place) {
        self.0.truncate(place.start as usize);
    }

    #[inline]
    pub fn set_deadline(&mut self, place: Place, deadline: LedgerTime) {
        if place != Place::ABSENT {
            self.0[place.end as usize..][..TRAILER_BYTES]
                .copy_from_slice(&deadline.0.to_le_bytes());
        }
    }

    #[inline(always)]
    fn place_from(&self, start: usize) -> Place {
        let end = u32::try_from(self.0.len()).expect("a frame holds under 4 GiB");
        Place { start: start as u32, end: end.wrapping_sub(TRAILER_BYTES as u32) }
    }
}
