//! Every value that a frame's rows have had, end to end.

use crate::erased::LedgerTime;

const DEADLINE_BYTES: usize = size_of::<u64>();

/// Where a value is, without its deadline.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Place {
    start: u32,
    end: u32,
}

impl Place {
    /// No slice begins after its end.
    pub const ABSENT: Place = Place { start: 1, end: 0 };

    #[inline]
    pub fn bytes(self) -> usize {
        self.end.saturating_sub(self.start) as usize
    }
}

#[derive(Default)]
pub(crate) struct Values(Vec<u8>);

impl Values {
    pub fn clear(&mut self) {
        self.0.clear();
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.0.len()
    }

    #[inline]
    pub fn get(&self, place: Place) -> Option<&[u8]> {
        self.0.get(place.start as usize..place.end as usize)
    }

    /// A value with its deadline, if it has one.
    #[inline]
    pub fn stored(&self, place: Place, expires: bool) -> Option<&[u8]> {
        let deadline_bytes = if expires && place != Place::ABSENT { DEADLINE_BYTES } else { 0 };
        self.0.get(place.start as usize..place.end as usize + deadline_bytes)
    }

    /// Adds a row in its stored form. It ends with a deadline if there is a time to expire by.
    #[inline]
    pub fn add_stored(&mut self, stored: Option<&[u8]>, now: Option<LedgerTime>) -> Place {
        match (stored, now) {
            (Some(value), None) => self.add(value),
            (Some(stored), Some(now)) if !now.has_expired(stored) => {
                let place = self.add(stored);
                Place { end: place.end - DEADLINE_BYTES as u32, ..place }
            }
            _ => Place::ABSENT,
        }
    }

    /// Adds a value.
    #[inline]
    pub fn add(&mut self, value: &[u8]) -> Place {
        self.0.extend_from_slice(value);
        let end = u32::try_from(self.0.len()).expect("a frame holds under 4 GiB");
        Place { start: end - value.len() as u32, end }
    }

    /// Gives the value that was added last its deadline.
    #[inline]
    pub fn add_deadline(&mut self, deadline: LedgerTime) {
        self.0.extend_from_slice(&deadline.0.to_le_bytes());
    }
}
