//! Every value that a frame's rows have had, end to end.
//!
//! Eight bytes follow each. They hold its deadline if it has one, and let it be read a word at a time.

use std::hint::select_unpredictable;

use crate::erased::{Front, LedgerTime, prefetch, prefetch_after};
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

    pub fn memory_bytes(&self) -> usize {
        self.0.capacity()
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
    #[inline(always)]
    pub fn add_stored(&mut self, stored: Front, now: Option<LedgerTime>) -> Place {
        let start = self.0.len();
        let Some(now) = now else {
            stored.append_padded(&mut self.0);
            return select_unpredictable(stored.is_empty(), Place::ABSENT, self.place_from(start));
        };
        if stored.row().is_none_or(|stored| now.has_expired(stored)) {
            return Place::ABSENT;
        }
        stored.append_to(&mut self.0);
        self.place_from(start)
    }

    #[inline]
    pub fn add(&mut self, value: Option<&[u8]>) -> Place {
        let Some(value) = value else { return Place::ABSENT };
        self.add_by(|out| short::append(out, value)).0
    }

    /// A value and so many bytes of its trailer. It is empty if there is none.
    #[inline(always)]
    pub fn front(&self, place: Place, has_deadline: bool) -> Front<'_> {
        let trailer_bytes = if has_deadline { TRAILER_BYTES } else { 0 };
        let present = (place.start as usize, place.bytes().wrapping_add(trailer_bytes));
        let (start, bytes) = select_unpredictable(place.start <= place.end, present, (0, 0));
        Front::new(&self.0[start..], bytes).expect("a value has its trailer")
    }

    #[inline(always)]
    pub fn prefetch(&self, place: Place) {
        let start = place.start.min(place.end) as usize;
        prefetch(&self.0, start);
        prefetch(&self.0, start.wrapping_add(31));
    }

    /// Asks for the memory that the next values will take.
    #[inline(always)]
    pub fn prefetch_room(&self) {
        prefetch_after(&self.0, self.0.len(), 2);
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
